"""A data directory of an earlier release gives the answers that the release gave.

record_release.py writes the fixtures in releases/. Add one for each release, and change none.
"""

import json
import subprocess
from pathlib import Path

import pytest

from support.client import Client

FIXTURE_PATHS = sorted(Path(__file__).with_name("releases").glob("*.json"))


def restore_data_directory(fixture, directory):
    (directory / "storage").mkdir()
    for name, content in fixture["files"].items():
        (directory / name).write_bytes(bytes.fromhex(content))
    command = ["ldb", f"--db={directory}/storage/store", "--create_if_missing", "load", "--hex"]
    subprocess.run(command, input="\n".join(fixture["store"]), text=True, check=True)


def remove_added_keys(value, expected):
    """Returns the JSON `value` without the keys that `expected` lacks: a release may add keys."""
    if isinstance(value, dict) and isinstance(expected, dict):
        return {
            key: remove_added_keys(value[key], expected[key]) for key in value if key in expected
        }
    if isinstance(value, list) and isinstance(expected, list) and len(value) == len(expected):
        return list(map(remove_added_keys, value, expected))
    return value


@pytest.mark.parametrize("fixture_path", FIXTURE_PATHS, ids=lambda path: path.stem)
def test_data_directory_of_a_release_gives_the_same_answers(fixture_path, tmp_path):
    fixture = json.loads(fixture_path.read_text())
    restore_data_directory(fixture, tmp_path)
    client = Client("--data-dir", tmp_path)
    for command, expected in fixture["answers"].items():
        output = client.run_command(*command.split(), "--format=json", exit_codes=(0,)).stdout
        is_listing = isinstance(expected, list)
        answer = list(map(json.loads, output.splitlines())) if is_listing else json.loads(output)
        assert remove_added_keys(answer, expected) == expected, command
