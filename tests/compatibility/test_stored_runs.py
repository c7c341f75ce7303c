"""What an earlier release stored gives the answers that the release gave.

record_release.py writes the fixtures in releases/. Add two for each release, and change none.
"""

import json
import os
import shutil
import signal
import subprocess
from contextlib import suppress
from pathlib import Path

import pytest

from compatibility.record_release import BLOCK_KEY_PREFIX, compile_recorded_program
from support.client import Client, run_heddle
from support.etcd_data import open_etcd_data
from support.local_cluster import start_cluster

# Of the release that can execute the runs of each release.
SEMANTICS_VERSIONS = {"e4369ce": 2, "27a20d6": 2, "f811b3c": 3, "c361bf4": 4, "e407710": 5}
RELEASES = list(SEMANTICS_VERSIONS)
LAST_RELEASE_WITH_METADATA_FILE = "27a20d6"
REFERENCE_COUNT_KEY_PREFIX = "0x6E"  # "n" in the output of `ldb dump --hex`.


def load_fixture(name):
    return json.loads((Path(__file__).with_name("releases") / f"{name}.json").read_text())


def restore_store(lines, directory):
    """A block that the fixture omits gets no reference count, so that a new run can upload it."""
    keys = {line.split()[0] for line in lines}
    lines = [
        line
        for line in lines
        if line.split()[0].replace(REFERENCE_COUNT_KEY_PREFIX, BLOCK_KEY_PREFIX) in keys
    ]
    directory.mkdir()
    command = ["ldb", f"--db={directory}/store", "--create_if_missing", "load", "--hex"]
    subprocess.run(command, input="\n".join(lines), text=True, check=True)


def restore_data_directory(fixture, directory):
    restore_store(fixture["store"], directory / "storage")
    for name, content in fixture["files"].items():
        (directory / name).write_bytes(bytes.fromhex(content))
    return Client("--data-dir", directory)


def remove_added_keys(value, expected):
    """Returns the JSON `value` without the keys that `expected` lacks: a release may add keys."""
    if isinstance(value, dict) and isinstance(expected, dict):
        return {
            key: remove_added_keys(value[key], expected[key]) for key in value if key in expected
        }
    if isinstance(value, list) and isinstance(expected, list) and len(value) == len(expected):
        return list(map(remove_added_keys, value, expected))
    return value


def check_answers(client, fixture):
    for command, expected in fixture["answers"].items():
        output = client.run_command(*command.split(), "--format=json", exit_codes=(0,)).stdout
        is_listing = isinstance(expected, list)
        answer = list(map(json.loads, output.splitlines())) if is_listing else json.loads(output)
        assert remove_added_keys(answer, expected) == expected, command


@pytest.mark.parametrize("release", RELEASES)
def test_data_directory_gives_the_same_answers(release, tmp_path):
    fixture = load_fixture(release)
    check_answers(restore_data_directory(fixture, tmp_path), fixture)


@pytest.mark.parametrize("release", RELEASES)
def test_stored_run_serves_as_a_baseline_and_in_diff(release, tmp_path):
    fixture = load_fixture(release)
    client = restore_data_directory(fixture, tmp_path)
    old_run_id = fixture["answers"]["list"]["runs"][-1]["run_id"]
    (old_program,) = fixture["answers"][f"report {old_run_id}"]["programs"]
    options = ("--bound=1", "--jobs=1", f"--baseline={old_run_id}")
    run = client.explore_program(compile_recorded_program(tmp_path), 2, 0, options=options)
    program = run.get_program()
    assert (program["status"], program["reused_from"]) == ("complete", None)
    assert [bug["baseline_status"] for bug in program["bugs"]] == ["known"] * len(
        old_program["bugs"]
    )

    diff = client.run_command("diff", "--format=json", old_run_id, run.run_id, exit_codes=(0,))
    (changes,) = json.loads(diff.stdout)["programs"]
    assert len(changes["known"]) == len(old_program["bugs"])
    assert changes["new"] == changes["fixed"] == []


@pytest.mark.parametrize("release", RELEASES)
def test_run_of_other_rules_is_neither_resumed_nor_replayed(release, tmp_path):
    fixture = load_fixture(release)
    client = restore_data_directory(fixture, tmp_path)
    run_id = fixture["answers"]["list"]["runs"][0]["run_id"]
    for command in (["resume"], ["replay", "--prefix=root"]):
        message = client.run_command(*command, run_id, exit_codes=(2,)).stderr
        assert f'--version says "semantics {SEMANTICS_VERSIONS[release]}"' in message
        assert "heddle export" in message


def test_report_of_other_rules_advises_only_commands_that_work(tmp_path):
    fixture = load_fixture("c361bf4")
    client = restore_data_directory(fixture, tmp_path)
    runs = fixture["answers"]["list"]["runs"]
    text = "".join(client.run_command("report", run["run_id"]).stdout for run in runs)
    assert "Stop reason" in text
    assert "heddle resume" not in text
    assert "heddle replay" not in text
    assert "heddle export" in text
    assert '--version says "semantics 4"' in text


@pytest.mark.parametrize("release", RELEASES)
def test_refused_resume_leaves_the_record_for_its_release(release, tmp_path):
    fixture = load_fixture(release)
    client = restore_data_directory(fixture, tmp_path)
    run_id = fixture["answers"]["list"]["runs"][0]["run_id"]
    client.run_command("list", exit_codes=(0,))
    command = ["ldb", f"--db={tmp_path}/storage/store", "get", "--value_hex", f"kruns/{run_id}"]
    record = subprocess.check_output(command)
    client.run_command("resume", run_id, exit_codes=(2,))
    assert subprocess.check_output(command) == record


def test_migration_may_be_killed(tmp_path):
    """Kills the server at its first write. CatalogTest has a crash after every call."""
    fixture = load_fixture(LAST_RELEASE_WITH_METADATA_FILE)
    client = restore_data_directory(fixture, tmp_path)
    old_logs = set(tmp_path.glob("storage/store/*.log"))

    def has_written():
        return any(
            path.stat().st_size for path in set(tmp_path.glob("storage/store/*.log")) - old_logs
        )

    with subprocess.Popen(client.make_command("dashboard", "--listen=127.0.0.1:0")) as process:
        while not has_written():
            assert process.poll() is None
        process.kill()
        with suppress(ProcessLookupError):
            os.kill(int((tmp_path / "server/pid").read_text()), signal.SIGKILL)
    check_answers(client, fixture)


def test_damaged_metadata_is_refused_and_kept(tmp_path):
    client = restore_data_directory(load_fixture(LAST_RELEASE_WITH_METADATA_FILE), tmp_path)
    content = (tmp_path / "metadata").read_bytes()[:-1] + b"?"
    (tmp_path / "metadata").write_bytes(content)
    assert "metadata is damaged" in client.run_command("list", exit_codes=(4,)).stderr
    assert (tmp_path / "metadata").read_bytes() == content


@pytest.mark.parametrize("release", RELEASES)
def test_cluster_gives_the_same_answers_and_then_needs_no_etcd_data(release, tmp_path):
    fixture = load_fixture(f"{release}_cluster")
    with start_cluster(tmp_path, "--workers=0") as cluster:
        cluster.stop_nodes()
        for directory in tmp_path.glob("*/data"):
            shutil.rmtree(directory)
        for index, lines in enumerate(fixture["stores"]):
            restore_store(lines, tmp_path / f"storage-{index}/data")
        with open_etcd_data(cluster) as call_etcd:
            for key, value in fixture["etcd"].items():
                call_etcd("kv/put", key=key, value=value)
        cluster.start_nodes()

        run_heddle("cluster", "add-user", tmp_path, "alice", exit_codes=(0,))
        user = Client("--cluster", tmp_path / "users/alice/cluster.toml")
        for run_id, schedules in fixture["running"].items():
            run = cluster.client.read_report("wait", run_id)
            assert run.report["status"] == "incomplete"
            assert set(map(tuple, schedules)) <= set(run.list_schedules())
            user.run_command("delete", run_id, exit_codes=(4,))
            cluster.client.run_command("delete", run_id, exit_codes=(0,))
        cluster.stop_nodes()
        shutil.rmtree(tmp_path / "etcd-0/data")
        cluster.start_nodes("--storage-groups=2")
        check_answers(cluster.client, fixture)
