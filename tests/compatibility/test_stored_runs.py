"""What an earlier release stored gives the answers that the release gave.

record_release.py writes the fixtures in releases/. Add two for each release, and change none.
"""

import json
import os
import signal
import subprocess
from contextlib import suppress
from pathlib import Path

import pytest

from support.client import Client

RELEASES = ["e4369ce"]


def load_fixture(name):
    return json.loads((Path(__file__).with_name("releases") / f"{name}.json").read_text())


def restore_store(lines, directory):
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


def test_migration_may_be_killed(tmp_path):
    """Kills the server at its first write. CatalogTest has a crash after every call."""
    fixture = load_fixture(RELEASES[-1])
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
    client = restore_data_directory(load_fixture(RELEASES[-1]), tmp_path)
    content = (tmp_path / "metadata").read_bytes()[:-1] + b"?"
    (tmp_path / "metadata").write_bytes(content)
    assert "metadata is damaged" in client.run_command("list", exit_codes=(4,)).stderr
    assert (tmp_path / "metadata").read_bytes() == content
