"""Scenarios with a worker that computes wrong records."""

import os

from faults.fault_kinds import cut_power, kill_nodes
from faults.harness import SLOW_EXECUTION
from support.background_run import start_run, wait_until
from support.client import write_suite
from support.compiler import compile_program
from support.worker_pool import create_pool


def make_faulty_environment():
    library_path = compile_program(
        "fixtures/stuck_environment_bit.c", flags=("-shared", "-fPIC"), instrument=False
    )
    return os.environ | {"LD_PRELOAD": str(library_path)}


def write_two_programs(harness):
    """Only conflicts in two programs name a worker."""
    command = [compile_program("fixtures/counter_from_environment.c")]
    programs = [
        {"name": f"program_{index}", "command": command, "env": {"OPERATION_COUNT": str(count)}}
        for index, count in enumerate((2, 4))
    ]
    return write_suite(harness.directory / "two.toml", programs, bound=2)


def replace_results_of_faulty_worker(harness):
    """Its name and its drain outlast restarts of itself, the coordinators and the storage nodes."""
    cluster, client = harness.cluster, harness.client
    suite_path = write_two_programs(harness)
    harness.record_reference(suite_path)
    with create_pool(cluster) as pool:
        cluster.pools.append(pool)
        faulty_id = pool.start_worker(environment=make_faulty_environment())
        pool.start_worker()
        wait_until(lambda: list(cluster.get_health().values()).count("healthy") == 11)

        # The history omits these answers, since a divergence lowers the counts. A run names no
        # worker if the faulty one has run none of it, or a whole program unchecked.
        def run_until_named():
            run_id = start_run(cluster.client, *SLOW_EXECUTION, suite_path)
            report = cluster.client.read_report("wait", run_id).report
            assert report["faulty_workers"] in ([], [faulty_id])
            return report if report["faulty_workers"] else None

        report = wait_until(run_until_named)
        assert report["status"] == "incomplete"
        pool.processes[faulty_id].kill()
        pool.processes[faulty_id].wait()
        with (
            kill_nodes(cluster, cluster.list_names("coordinator")),
            cut_power(cluster, cluster.list_names("storage")),
        ):
            restarted_id = pool.start_worker(environment=make_faulty_environment())
        wait_until(lambda: cluster.get_health().get(restarted_id) == "faulty")

        run_id = report["run_id"]
        request = harness.history.record_event(
            "request", label=suite_path.name, suite=suite_path.stem, variant="bound 2", options=()
        )
        client.record_submission(request, run_id)
        client.repeat_command("resume", run_id, "--detach", "--without-worker", faulty_id)
        assert wait_until(lambda: client.record_final_report(run_id))
        assert "chunk acknowledged" not in pool.log_paths[restarted_id].read_text()
