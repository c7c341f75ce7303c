import hashlib
import re
import shlex
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from support.background_run import (
    FINITE_BOUND,
    list_counter_schedules,
    make_counter_run_arguments,
    start_run,
    wait_until,
)
from support.client import remove_run_details, run_heddle
from support.local_cluster import start_cluster
from support.paths import BUILD_DIRECTORY

WORKER_NAMES = [f"worker-{index}" for index in range(4)]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("local cluster")
    with start_cluster(directory, "--workers", len(WORKER_NAMES), "--etcd", 3) as started_cluster:
        yield started_cluster


def test_new_worker_has_its_own_libc_and_runtime_in_the_artifact_cache(cluster):
    mappings = Path(f"/proc/{cluster.get_process_id('worker-3')}/maps").read_text().split()
    libc_path = Path(next(field for field in mappings if field.endswith("/libc.so.6")))
    libc_hash = hashlib.sha256(libc_path.read_bytes()).hexdigest()
    assert (cluster.directory / "worker-3/data/artifacts" / libc_hash).is_file()
    runtime_path = BUILD_DIRECTORY / "lib/libheddle_runtime.so"
    runtime_hash = hashlib.sha256(runtime_path.read_bytes()).hexdigest()
    assert (cluster.directory / "worker-3/data/artifacts" / runtime_hash).is_file()


def start_run_and_pause_workers(cluster, arguments, worker_names):
    """Returns the run ID if a paused worker holds a range of it, or None if it finished first."""
    run_id = start_run(cluster.client, *arguments)

    def has_busy_worker():
        workers = cluster.get_status()["workers"]
        return any(node["busy_core_count"] for node in workers if node["name"] in worker_names)

    def is_explored():
        program = cluster.client.read_report("status", run_id).get_program()
        return program["completed_bound"] == program["bound"]

    wait_until(lambda: has_busy_worker() or is_explored())
    for name in worker_names:
        cluster.signal_node(name, signal.SIGSTOP)
    if has_busy_worker() and not is_explored():
        return run_id
    for name in worker_names:
        cluster.signal_node(name, signal.SIGCONT)
    cluster.client.read_report("wait", run_id)
    return None


def test_report_survives_the_loss_of_nodes_of_each_role(cluster, client, counter_program):
    *killed_names, survivor_name = WORKER_NAMES
    arguments = make_counter_run_arguments(counter_program, FINITE_BOUND)
    # The survivor gets no work before the kill, so the run ends only if lost ranges are recovered.
    cluster.client.run_command("drain", survivor_name, exit_codes=(0,))
    run_id = wait_until(lambda: start_run_and_pause_workers(cluster, arguments, killed_names))
    for name in ("etcd-0", "storage-0", "coordinator-0", *killed_names):
        cluster.signal_node(name)
    cluster.client.run_command("drain", survivor_name, "--undo", exit_codes=(0,))

    run = cluster.client.read_report("wait", run_id)
    assert run.exit_code == 0
    assert run.list_schedules() == list_counter_schedules(FINITE_BOUND)
    expected = client.read_report("run", *arguments)
    assert remove_run_details(run.report) == remove_run_details(expected.report)

    health = cluster.get_health()
    assert health["storage-0"] == health["etcd-0"] == "unreachable"
    wait_until(lambda: cluster.get_health()["etcd-1"] == "healthy")
    surviving_process_id = cluster.get_process_id("storage-1")
    cluster.start_nodes()
    assert cluster.get_process_id("storage-1") == surviving_process_id
    assert list(cluster.get_health().values()) == ["healthy"] * 12


def test_runs_survive_a_restart_of_the_cluster(cluster, lost_update_program):
    run = cluster.client.explore_program(lost_update_program)
    cluster.stop_nodes()
    run_heddle("cluster", "status", cluster.directory, exit_codes=(4,))
    health = cluster.get_health()
    assert health["etcd-0"] == health["worker-0"] == "unknown"
    cluster.start_nodes()
    assert cluster.client.read_report("report", run.run_id).report == run.report
    prefix = run.get_program()["bugs"][0]["prefix"]
    cluster.client.run_command("replay", "--prefix", prefix, run.run_id, exit_codes=(1,))


def test_simultaneous_resumes_all_succeed(cluster, counter_program):
    run_id = cluster.client.explore_program(counter_program, 2, 2).run_id
    with ThreadPoolExecutor() as executor:
        runs = executor.map(lambda _: cluster.client.read_report("resume", run_id), range(4))
        assert [run.exit_code for run in runs] == [0] * 4
    assert cluster.client.read_report("wait", run_id).report["statistics"]["generation"] == 5


@pytest.mark.parametrize("function_name", ["get_status", "submit_run"])
def test_run_starts_although_its_latest_baseline_is_deleted(
    cluster, counter_program, function_name
):
    """gdb stops the client at `function_name`, after it has selected the baseline."""
    client, command = cluster.client, (counter_program, 2, 1)
    older_id, latest_id = (client.explore_program(*command).run_id for _ in range(2))
    gdb_commands = [
        "set auto-solib-add off",
        f"tbreak -qualified heddle::Client::{function_name}",
        "run",
        f"shell {shlex.join(client.make_command('delete', latest_id))}",
        "continue",
    ]
    gdb_options = ["--batch", "--nx", "--readnever", "--return-child-result"]
    gdb_options += [f"--ex={text}" for text in gdb_commands]
    run_command = client.make_command("run", "--detach", "--baseline=latest", "--", *command)
    output = subprocess.check_output(["gdb", *gdb_options, "--args", *run_command], text=True)

    (run_id,) = re.findall(r"(?m)^\d{8}-\w{10}$", output)
    run = client.read_report("wait", run_id)
    assert run.exit_code == 0
    expected_id = older_id if function_name == "get_status" else latest_id
    assert run.report["baseline"] == expected_id


def test_drained_worker_returns_to_service(cluster):
    cluster.client.run_command("drain", "worker-1", exit_codes=(0,))
    assert cluster.get_health()["worker-1"] == "drained"
    cluster.client.run_command("drain", "worker-1", "--undo", exit_codes=(0,))
    wait_until(lambda: cluster.get_health()["worker-1"] == "healthy")


def test_second_instance_of_a_node_is_refused(cluster):
    process_id = cluster.get_process_id("storage-1")
    result = cluster.client.run_command("node", "--name", "storage-1", exit_codes=(2,))
    assert "already running" in result.stderr
    assert cluster.get_process_id("storage-1") == process_id


def test_storage_node_count_cannot_change(cluster):
    nodes = cluster.list_nodes()
    result = run_heddle("cluster", "up", cluster.directory, "--storage", 5, exit_codes=(2,))
    assert "has 3 storage nodes" in result.stderr
    assert cluster.list_nodes() == nodes
