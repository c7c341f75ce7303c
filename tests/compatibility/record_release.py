"""Prints a fixture for releases/: the data that a release stored, and its answers.

    HEDDLE_BUILD_DIRECTORY=RELEASE/build PYTHONPATH=tests python3 -m compatibility.record_release

The fixture omits the stored program and its libraries.
"""

import argparse
import json
import shutil
import subprocess
import tempfile
from contextlib import chdir
from pathlib import Path

from support.background_run import start_run, wait_for_schedules
from support.client import Client
from support.etcd_data import open_etcd_data
from support.local_cluster import start_cluster
from support.paths import BINARY_DIRECTORY

RUN_COMMANDS = [
    "run --bound 1 -- ./program 2 0",
    "run --deadline 3s --executor replay -- ./program 4 60000000",
    "sample --count 8 -- ./program 2 0",
]
ENDLESS_RUN_ARGUMENTS = "--executor replay -- ./program 4 60000000"
BLOCK_KEY_PREFIX = "0x62"  # "b" in the output of `ldb dump --hex`.
MAX_BLOCK_LINE_LENGTH = 8192  # Manifests, results and chunk sets are smaller; binaries are larger.


def record_answers(client: Client) -> dict[str, object]:
    def read_answer(subcommand: str, *arguments: str) -> str:
        return client.run_command(
            subcommand, "--format=json", *arguments, exit_codes=(0, 1, 3)
        ).stdout

    answers = {}
    for subcommand, *arguments in map(str.split, RUN_COMMANDS):
        run_id = json.loads(read_answer(subcommand, "--jobs=1", *arguments))["run_id"]
        for query in ("status", "report"):
            answers[f"{query} {run_id}"] = json.loads(read_answer(query, run_id))
        for query in ("schedules", "unexplored"):
            lines = read_answer(query, run_id).splitlines()
            answers[f"{query} {run_id}"] = list(map(json.loads, lines))
    read_answer("delete", client.explore_program("./program", 1, 0).run_id)
    answers["list"] = json.loads(read_answer("list"))
    return answers


def dump_store(store_directory: Path) -> list[str]:
    command = ["ldb", f"--db={store_directory}", "dump", "--hex"]
    return [
        line
        for line in subprocess.check_output(command, text=True).splitlines()
        if "==>" in line
        and not (line.startswith(BLOCK_KEY_PREFIX) and len(line) > MAX_BLOCK_LINE_LENGTH)
    ]


def record_data_directory() -> dict[str, object]:
    answers = record_answers(Client("--data-dir", "data"))
    return {
        "files": {path.name: path.read_bytes().hex() for path in Path("data").glob("metadata")},
        "store": dump_store(Path("data/storage/store")),
        "answers": answers,
    }


def record_cluster() -> dict[str, object]:
    """The cluster stops while one more run is running."""
    with start_cluster(Path("cluster").absolute(), "--workers=1") as cluster:
        answers = record_answers(cluster.client)
        run_id = start_run(cluster.client, *ENDLESS_RUN_ARGUMENTS.split())
        running_schedules = wait_for_schedules(cluster.client, run_id).list_schedules()
    with open_etcd_data(cluster) as call_etcd:
        entries = call_etcd("kv/range", key="AA==", range_end="AA==")["kvs"]
    return {
        "etcd": {entry["key"]: entry["value"] for entry in entries},
        "stores": [
            dump_store(path) for path in sorted(cluster.directory.glob("storage-*/data/store"))
        ],
        "answers": answers,
        "running": {run_id: running_schedules},
    }


def compile_recorded_program(directory: Path) -> Path:
    shutil.copy(Path(__file__).with_name("recorded_program.c"), directory / "program.c")
    flags = ["-O1", "-pthread", f"-ffile-prefix-map={directory}=."]
    subprocess.run(
        [BINARY_DIRECTORY / "heddle-cc", *flags, "program.c", "-o", "program"],
        cwd=directory,
        check=True,
    )
    return directory / "program"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cluster", action="store_true", help="instead of a data directory")
    record_fixture = record_cluster if parser.parse_args().cluster else record_data_directory
    with tempfile.TemporaryDirectory() as directory, chdir(directory):
        compile_recorded_program(Path(directory))
        print(json.dumps(record_fixture(), separators=(",", ":")))


if __name__ == "__main__":
    main()
