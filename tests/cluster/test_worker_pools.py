import os
import shlex
import signal
import subprocess
from contextlib import suppress
from pathlib import Path

import pytest

from support.background_run import (
    list_counter_schedules,
    make_counter_run_arguments,
    make_endless_run_arguments,
    start_run,
    wait_for_schedules,
    wait_until,
)
from support.client import COMMAND_TIMEOUT_SECONDS, run_heddle
from support.local_cluster import start_cluster
from support.paths import BINARY_DIRECTORY, SOURCE_DIRECTORY
from support.worker_pool import create_pool


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with start_cluster(tmp_path_factory.mktemp("pools"), "--workers", 0) as started_cluster:
        yield started_cluster


def list_workers(cluster, pool_name):
    workers = cluster.get_status()["workers"]
    return {node["name"]: node for node in workers if node["name"].startswith(pool_name)}


def list_process_tree(process_id):
    """Returns the descendants, then the process."""
    process_ids = []
    for task in Path(f"/proc/{process_id}/task").glob("*"):
        with suppress(FileNotFoundError, ProcessLookupError):
            for child_id in (task / "children").read_text().split():
                process_ids += list_process_tree(int(child_id))
    return [*process_ids, process_id]


def test_workers_of_one_bundle_complete_a_run_and_can_be_drained(cluster, counter_program):
    with create_pool(cluster, "day") as pool:
        worker_ids = {pool.start_worker() for _ in range(2)}
        wait_until(lambda: len(list_workers(cluster, "day")) == 2)
        assert set(list_workers(cluster, "day")) == worker_ids
        drained_id = worker_ids.pop()
        cluster.client.run_command("drain", drained_id, exit_codes=(0,))
        arguments = make_counter_run_arguments(counter_program, 0)
        run = cluster.client.read_report("wait", start_run(cluster.client, *arguments))
        assert run.get_program()["status"] == "complete"
        assert run.get_program()["schedule_count"] == len(list_counter_schedules(0))
        cluster.client.run_command("drain", "day-unknown", exit_codes=(2,))


def test_drain_outlasts_the_restart_of_a_worker_and_spares_the_others(cluster):
    def get_health(worker_id):
        return wait_until(lambda: list_workers(cluster, "night").get(worker_id))["health"]

    with create_pool(cluster, "night") as pool:
        first_id = pool.start_worker()
        wait_until(lambda: get_health(first_id) == "healthy")
        cluster.client.run_command("drain", first_id, exit_codes=(0,))
        pool.processes[first_id].terminate()
        pool.processes[first_id].wait()
        second_id, other_id = pool.start_worker(), pool.start_worker()
        assert second_id != first_id
        wait_until(lambda: get_health(second_id) == "drained")
        wait_until(lambda: get_health(other_id) == "healthy")
        cluster.client.run_command("drain", "--undo", first_id, exit_codes=(0,))
        wait_until(lambda: get_health(second_id) == "healthy")


def test_resume_without_a_worker_repeats_its_work(cluster, counter_program):
    with create_pool(cluster, "old") as pool:
        worker_id = pool.start_worker()
        run_id = start_run(cluster.client, *make_counter_run_arguments(counter_program, 0))
        cluster.client.run_command("wait", run_id, exit_codes=(0,))
        refusal = cluster.client.run_command(
            "resume", run_id, "--without-worker", "x", exit_codes=(2,)
        )
        assert 'no result of a worker "x"' in refusal.stderr

        arguments = ("resume", run_id, "--detach", "--without-worker", worker_id)
        cluster.client.run_command(*arguments, exit_codes=(0,))
        assert cluster.client.read_report("report", run_id).get_program()["schedule_count"] == 0
        pool.start_worker()
        report = cluster.client.run_command("wait", run_id, exit_codes=(0,)).stdout
        assert f"The results of worker {worker_id} are set aside." in report


def test_sigterm_to_all_processes_is_no_bug_of_the_program(cluster, counter_program):
    """Slurm and systemd signal the test processes too."""
    with create_pool(cluster, "spot") as pool:
        process = pool.processes[pool.start_worker()]
        run_id = start_run(cluster.client, *make_endless_run_arguments(counter_program))
        wait_for_schedules(cluster.client, run_id, 100)
        for process_id in list_process_tree(process.pid):
            with suppress(ProcessLookupError):
                os.kill(process_id, signal.SIGTERM)
        assert process.wait(COMMAND_TIMEOUT_SECONDS) == 0
        wait_until(lambda: not list_workers(cluster, "spot"))
        assert not list(pool.bundle.glob("workers/*/0/data/spool/*"))
        cluster.client.run_command("cancel", run_id, exit_codes=(0,))
        program = cluster.client.read_report("wait", run_id).get_program()
        assert (program["bugs"], program["divergences"]) == ([], [])


def test_slurm_example_starts_a_worker(cluster, tmp_path):
    (tmp_path / "srun").write_text(
        '#!/bin/sh\nwhile [ "$1" != heddle ]; do shift; done\nexec "$@"\n'
    )
    (tmp_path / "srun").chmod(0o755)
    environment = os.environ | {
        "PATH": f"{tmp_path}:{BINARY_DIRECTORY}:{os.environ['PATH']}",
        "SLURM_CPUS_PER_TASK": "2",
        "TMPDIR": tmp_path,
    }
    with create_pool(cluster, "batch") as pool:
        command = ["bash", SOURCE_DIRECTORY / "packaging/slurm/workers.sh", pool.bundle]
        process = pool.processes["script"] = subprocess.Popen(command, env=environment)
        (worker,) = wait_until(lambda: list_workers(cluster, "batch")).values()
        assert worker["core_count"] == 2
        process.terminate()
        assert process.wait(COMMAND_TIMEOUT_SECONDS) == 0


def test_init_writes_rotates_and_revokes_pool_bundles(tmp_path):
    hosts = ("db1", "db2", "db3")
    run_heddle("cluster", "init", tmp_path, *hosts, "--pool", "a", "--pool", "b", exit_codes=(0,))
    assert "worker" not in (tmp_path / "cluster.toml").read_text()
    assert [path.name for path in (tmp_path / "pools/a").rglob("*.key")] == ["pool.a.key"]

    certificate_path = tmp_path / "pools/b/certificates/pool.b.crt"
    certificate = certificate_path.read_text()
    run_heddle("cluster", "init", tmp_path, "--pool", "b", exit_codes=(0,))
    assert certificate_path.read_text() == certificate
    run_heddle("cluster", "rotate", tmp_path, exit_codes=(0,))
    assert certificate_path.read_text() != certificate

    certificate = certificate_path.read_text()
    run_heddle("cluster", "init", tmp_path, "--remove-pool", "b", exit_codes=(0,))
    assert certificate in (tmp_path / "hosts/db1/certificates/revoked.pem").read_text()
    assert [path.name for path in (tmp_path / "pools").iterdir()] == ["a"]


@pytest.mark.parametrize(
    ("command", "message"),
    [
        ("cluster init {} --pool ../x", 'invalid pool name "../x"'),
        ("cluster init {} --remove-pool b", 'there is no pool "b"'),
        ("node --cluster {}/pools/a/cluster.toml --pool b", "use the bundle pools/b"),
        ("node --cluster {}/pools/a/cluster.toml", "--name or --pool is required"),
        ("node --cluster {}/cluster.toml --pool a --name storage-0", "excludes"),
    ],
)
def test_invalid_pool_arguments_are_refused(tmp_path, command, message):
    run_heddle("cluster", "init", tmp_path, "db1", "--pool", "a", exit_codes=(0,))
    arguments = shlex.split(command.format(shlex.quote(str(tmp_path))))
    assert message in run_heddle(*arguments, exit_codes=(2,)).stderr
