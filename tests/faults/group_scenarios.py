"""Scenarios with several storage groups. The harness starts only the first.

Their runs are small, so they reach another group only while their own take no writes.
"""

from concurrent.futures import ThreadPoolExecutor
from functools import partial

from faults.breakpoints import pause_at_functions
from faults.fault_kinds import cut_power, kill_nodes, partition_nodes, wipe_disk
from faults.harness import SLOW_EXECUTION
from faults.scenario_steps import finish_run, write_small_suite
from support.background_run import wait_until

FIRST_GROUP_NAMES = ["storage-0", "storage-1", "storage-2"]


def count_objects(cluster, names):
    nodes = cluster.get_status()["storage_nodes"]
    return min(node["object_count"] for node in nodes if node["name"] in names)


def fill_first_group(cluster):
    for name in FIRST_GROUP_NAMES:
        cluster.disks[name].fill_space_to_reserve()


def release_first_group(cluster):
    for name in FIRST_GROUP_NAMES:
        cluster.disks[name].release_space()


def start_endless_run_in_group(harness, names):
    """Returns the ID of a run with results in the first group and in the group of `names`."""
    cluster, client = harness.cluster, harness.client
    suite_path = harness.write_suite("endless", [(12, 5)], bound=5)
    run_id = wait_until(lambda: client.submit_run(suite_path, *SLOW_EXECUTION))
    client.poll_status(run_id, lambda status: status["counts"][1] > 0)
    earlier_count = count_objects(cluster, names)
    fill_first_group(cluster)
    wait_until(lambda: count_objects(cluster, names) > earlier_count + 1)
    release_first_group(cluster)
    return run_id


def stop_run(client, run_id):
    """The checker compares the last status and the listing with all earlier answers."""
    client.repeat_command("cancel", run_id)
    client.poll_status(run_id, lambda status: status["status"] == "incomplete")
    wait_until(lambda: client.read_schedules(run_id))


def add_group_to_full_cluster(harness):
    """A node of the new group loses power while the group joins."""
    cluster = harness.cluster
    suite_path = write_small_suite(harness)
    fill_first_group(cluster)
    names = cluster.start_group(1)
    with kill_nodes(cluster, ["coordinator-0"]), cut_power(cluster, names[:1]):
        pass
    finish_run(harness, suite_path)
    assert count_objects(cluster, FIRST_GROUP_NAMES) < count_objects(cluster, names[1:])
    release_first_group(cluster)


def seal_run_while_group_is_added(harness):
    """The leader is about to add a group to a run. It returns after its successor's seal."""
    cluster, client = harness.cluster, harness.client
    cluster.kill_processes("coordinator-1")
    suite_path = harness.write_suite("endless", [(12, 5)], bound=5)
    run_id = wait_until(lambda: client.submit_run(suite_path, *SLOW_EXECUTION))
    client.poll_status(run_id, lambda status: status["counts"][1] > 0)
    with pause_at_functions(cluster, "coordinator-0", "Catalog::update_run") as wait_for_pause:
        fill_first_group(cluster)
        names = cluster.start_group(1)
        wait_for_pause()
        release_first_group(cluster)
        with kill_nodes(cluster, names):
            cluster.start_processes("coordinator-1")
            stop_run(client, run_id)
        digest = client.poll_status(run_id, bool)["digest"]
    cluster.wait_until_healthy()
    assert "adding storage groups" in cluster.read_log("coordinator-0")
    assert client.poll_status(run_id, bool)["digest"] == digest


def cut_off_whole_group(harness):
    """Its run goes on but has no status, and other runs do not need it."""
    cluster, client = harness.cluster, harness.client
    names = cluster.start_group(1)
    cluster.wait_until_healthy()
    run_id = start_endless_run_in_group(harness, names)
    client.poll_status(run_id, bool)
    with partition_nodes(cluster, names):
        earlier_count = count_objects(cluster, FIRST_GROUP_NAMES)
        wait_until(lambda: count_objects(cluster, FIRST_GROUP_NAMES) > earlier_count)
        # The first listing after the cut may outlast the client's attempt, which then has no cause.
        read_status = partial(cluster.client.run_command, "status", run_id, exit_codes=(4,))
        wait_until(lambda: "storage nodes of group 1" in read_status().stderr)
        finish_run(harness, write_small_suite(harness))
    stop_run(client, run_id)


def drain_group_during_faults(harness):
    """The drain starts without a source node, and then loses its leader and a target's power."""
    cluster, client = harness.cluster, harness.client
    names = cluster.start_group(1)
    cluster.wait_until_healthy()
    suite_path = write_small_suite(harness)
    fill_first_group(cluster)
    sealed_id = finish_run(harness, suite_path)
    release_first_group(cluster)
    run_id = start_endless_run_in_group(harness, names)
    target_names = cluster.start_group(2)
    cluster.wait_until_healthy()

    def drain_group():
        result = cluster.client.run_command("drain", "--storage-group=1", exit_codes=(0, 4))
        return result.returncode == 0

    with ThreadPoolExecutor() as pool:
        with wipe_disk(cluster, names[:1]):
            drain = pool.submit(wait_until, drain_group)
            wait_until(lambda: cluster.get_health()[names[1]] != "healthy")
            with kill_nodes(cluster, ["coordinator-0"]), cut_power(cluster, target_names):
                pass
        client.poll_status(run_id, bool)
        drain.result()
    cluster.remove_nodes(names)
    stop_run(client, run_id)
    assert wait_until(lambda: client.record_final_report(sealed_id))


GROUP_SCENARIOS = {
    scenario.__name__: scenario
    for scenario in (
        add_group_to_full_cluster,
        seal_run_while_group_is_added,
        cut_off_whole_group,
        drain_group_during_faults,
    )
}
