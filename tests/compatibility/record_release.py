#!/usr/bin/env python3
"""Prints a fixture for releases/: a data directory that a release wrote, and its answers.

The fixture omits the stored program and its libraries, so its runs cannot resume or replay.
"""

import argparse
import json
import shutil
import subprocess
import tempfile
from pathlib import Path

RUN_COMMANDS = [
    "run --bound 1 -- ./program 2 0",
    "run --deadline 1s --executor replay -- ./program 4 60000000",
    "sample --count 8 -- ./program 2 0",
]
BLOCK_KEY_PREFIX = "0x62"  # "b" in the output of `ldb dump --hex`.
MAX_BLOCK_LINE_LENGTH = 8192  # Manifests, results and chunk sets are smaller; binaries are larger.


def record_release(binary_directory: Path, directory: Path) -> dict[str, object]:
    def read_output(*command: str | Path) -> list[str]:
        result = subprocess.run(command, cwd=directory, capture_output=True, text=True)
        assert result.stdout or result.returncode == 0, result.stderr
        return result.stdout.splitlines()

    def read_answer(subcommand: str, *arguments: str) -> list[str]:
        return read_output(binary_directory / "heddle", subcommand, "--format=json", *arguments)

    shutil.copy(Path(__file__).with_name("recorded_program.c"), directory / "program.c")
    flags = ["-O1", "-pthread", f"-ffile-prefix-map={directory}=."]
    read_output(binary_directory / "heddle-cc", *flags, "program.c", "-o", "program")
    answers = {}
    for subcommand, *arguments in map(str.split, RUN_COMMANDS):
        run_id = json.loads("".join(read_answer(subcommand, "--jobs=1", *arguments)))["run_id"]
        for query in ("status", "report"):
            answers[f"{query} {run_id}"] = json.loads("".join(read_answer(query, run_id)))
        for query in ("schedules", "unexplored"):
            answers[f"{query} {run_id}"] = list(map(json.loads, read_answer(query, run_id)))
    answers["list"] = json.loads("".join(read_answer("list")))

    data_directory = directory / ".heddle"
    paths = [data_directory / "metadata", *filter(Path.is_file, data_directory.glob("storage/*"))]
    return {
        "files": {str(path.relative_to(data_directory)): path.read_bytes().hex() for path in paths},
        "store": [
            line
            for line in read_output("ldb", "--db=.heddle/storage/store", "dump", "--hex")
            if "==>" in line
            and not (line.startswith(BLOCK_KEY_PREFIX) and len(line) > MAX_BLOCK_LINE_LENGTH)
        ],
        "answers": answers,
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary_directory", type=Path, help="the bin/ directory of the release")
    binary_directory = parser.parse_args().binary_directory.resolve()
    with tempfile.TemporaryDirectory() as directory:
        print(json.dumps(record_release(binary_directory, Path(directory)), separators=(",", ":")))


if __name__ == "__main__":
    main()
