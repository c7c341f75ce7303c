#!/usr/bin/env python3
"""Compares `heddle estimate` with a complete run of each program of a suite."""

import argparse
import json
import os
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from benchmark import SOURCE_DIRECTORY, Table, format_toml_pairs, load_programs


def compare_program(arguments: argparse.Namespace, program: Table) -> str:
    with tempfile.TemporaryDirectory(prefix="heddle-estimate-") as directory:
        suite_path = Path(directory) / "suite.toml"
        suite_path.write_text("\n".join(["[[program]]", *format_toml_pairs(program)]))

        def read_program(*subcommand: str) -> Table:
            command = [arguments.heddle, *subcommand, f"--jobs={arguments.jobs}", "--format=json"]
            output = subprocess.check_output([*command, f"--data-dir={directory}", suite_path])
            result: Table = json.loads(output)["programs"][0]
            return result

        start_time = time.monotonic()
        estimate = read_program("estimate")
        estimate_seconds = time.monotonic() - start_time
        report = read_program("run", "--quiet")
    cpu_seconds = report["statistics"]["cpu_seconds"]
    return (
        f"{program['name']:20}{estimate_seconds:11.1f}{cpu_seconds:11.1f}"
        f"{estimate['schedule_count'] / report['schedule_count']:13.2f}"
        f"{estimate['core_hours'] * 3600 / cpu_seconds:12.2f}"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_argument = parser.add_argument
    add_argument("suite", nargs="?", type=Path, default=SOURCE_DIRECTORY / "examples/bench.toml")
    add_argument("--program", action="append", metavar="PATTERN", help="select names; repeatable")
    add_argument("--jobs", type=int, default=2, help="cores per program")
    add_argument("--heddle", type=Path, default=SOURCE_DIRECTORY / "build/bin/heddle")
    arguments = parser.parse_args()
    programs = load_programs(arguments.suite, arguments.program or ["*"])
    print(f"{'program':20} estimate s  run CPU s  count ratio  time ratio")
    with ThreadPoolExecutor(max(1, len(os.sched_getaffinity(0)) // arguments.jobs)) as pool:
        for line in pool.map(partial(compare_program, arguments), programs):
            print(line, flush=True)


if __name__ == "__main__":
    main()
