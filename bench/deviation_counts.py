#!/usr/bin/env python3
"""Prints by how much each kind of deviation multiplies the schedule counts of a finished run.

The schedules without a deviation are the tree of the rules without deviations. A schedule with
several kinds counts for each of them.
"""

import argparse
import json
import re
import subprocess
from collections import Counter

KINDS = ("stale", "delay", "spurious", "yields", "reuse", "stall")


def count_schedules(command: list[str]) -> Counter[str]:
    """Return the number of schedules in the listing for each kind, for "all" and for "none"."""
    counts: Counter[str] = Counter()
    for line in subprocess.check_output(command, text=True).splitlines():
        counts.update({"all", *(re.findall(r":([a-z]+)", line) or ["none"])})
    return counts


def format_row(name: str, counts: Counter[str]) -> str:
    ratios = [f"{counts[kind] / counts['none']:.2f}" for kind in ("all", *KINDS)]
    return f"| {name} | {counts['none']:,} | {counts['all']:,} | {' | '.join(ratios)} |"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("run_id")
    parser.add_argument("--heddle", default="build/bin/heddle")
    parser.add_argument("--data-dir", default=".heddle")
    arguments = parser.parse_args()
    run_arguments = ["--data-dir", arguments.data_dir, arguments.run_id]
    report_command = [arguments.heddle, "report", "--format", "json", *run_arguments]
    report = json.loads(subprocess.run(report_command, stdout=subprocess.PIPE, check=False).stdout)

    print(f"| Program | Without | With | Factor | {' | '.join(KINDS)} |")
    print("|---" * (4 + len(KINDS)) + "|")
    total: Counter[str] = Counter()
    for program in report["programs"]:
        name = program["name"]
        counts = count_schedules([arguments.heddle, "schedules", *run_arguments, "--program", name])
        print(format_row(name, counts), flush=True)
        total += counts
    print(format_row("Total", total))


if __name__ == "__main__":
    main()
