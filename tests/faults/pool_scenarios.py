"""Scenarios with the workers of a pool."""

from faults.fault_kinds import kill_nodes, partition_nodes
from faults.harness import SLOW_EXECUTION
from support.background_run import wait_until
from support.worker_pool import create_pool


def replace_pool_workers(harness):
    """One worker is stopped, one is stopped without storage, and one is killed."""
    cluster, client = harness.cluster, harness.client
    suite_path = harness.write_suite("finite", [(3, 4)])
    harness.record_reference(suite_path)
    with kill_nodes(cluster, cluster.list_names("worker")), create_pool(cluster) as pool:
        cluster.pools.append(pool)
        stopped, cut_off, killed = (pool.processes[pool.start_worker()] for _ in range(3))
        run_id = wait_until(lambda: client.submit_run(suite_path, *SLOW_EXECUTION))
        wait_until(cluster.list_acknowledgements)
        stopped.terminate()
        assert stopped.wait() == 0
        with partition_nodes(cluster, cluster.list_names("storage")):
            killed.kill()
            cut_off.terminate()
            assert cut_off.wait() in (0, 4)
        for _ in range(2):
            pool.start_worker()
        assert wait_until(lambda: client.record_final_report(run_id))
