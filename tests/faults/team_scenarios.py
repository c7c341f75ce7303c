"""Scenarios with the bundles of users who are no administrators."""

from faults.fault_kinds import cut_power, kill_nodes
from faults.harness import SLOW_EXECUTION
from faults.recording_client import FULL_VARIANT, RecordingClient
from support.background_run import wait_until
from support.client import Client, run_heddle


def add_user(cluster, name, team_name):
    run_heddle("cluster", "add-user", cluster.directory, name, "--team", team_name, exit_codes=(0,))
    return Client("--cluster", cluster.directory / "users" / name / "cluster.toml")


def wait_for_refusals(client, run_id):
    """An outage has the same exit code, but another message."""
    for command in (["resume", "--detach"], ["delete"]):

        def is_refused(command=command):
            result = client.run_command(*command, run_id, exit_codes=(4,))
            return "belongs to alice of team a" in result.stderr

        wait_until(is_refused)


def keep_teams_apart_during_outages(harness):
    """A user reads a running run without a storage node, although it may write no chunk back."""
    cluster = harness.cluster
    alice = RecordingClient(add_user(cluster, "alice", "a"), harness.history)
    bob = add_user(cluster, "bob", "b")
    suite_path = harness.write_suite("finite", [(3, 4)])
    alice.record_reference(
        Client("--data-dir", harness.directory / "reference"), suite_path, FULL_VARIANT
    )
    with kill_nodes(cluster, ["storage-0"]):
        run_id = wait_until(lambda: alice.submit_run(suite_path, *SLOW_EXECUTION))
        alice.poll_status(run_id, lambda status: any(status["counts"]), reads_records=True)
        cluster.kill_processes("worker-0")
        assert alice.get_status(run_id, "report")
        assert alice.read_schedules(run_id)
    with (
        kill_nodes(cluster, cluster.list_names("coordinator")),
        cut_power(cluster, cluster.list_names("storage")),
    ):
        pass
    wait_for_refusals(bob, run_id)
    cluster.start_processes("worker-0")
    assert wait_until(lambda: alice.record_final_report(run_id))
    wait_for_refusals(bob, run_id)
