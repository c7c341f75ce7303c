#!/usr/bin/env python3
"""Runs predict_suite of two checkouts in turn on equal chains, and prints core-ms per schedule.

Each checkout needs the target `predict_suite` and the suite's programs. Further options, such as
--samples, go to predict_suite.
"""

import argparse
import statistics
import subprocess
import tempfile
from collections import defaultdict
from pathlib import Path

from benchmark import SOURCE_DIRECTORY, Table, load_programs, measure_native_run

MEAN_NAME = "geometric mean"


def measure_costs(checkout: Path, suite: Path, options: list[str]) -> dict[str, float]:
    """Returns the core-ms per schedule of each program, and their geometric mean."""
    command = [str(checkout / "build/bin/predict_suite"), str(checkout / suite), *options]
    lines = subprocess.check_output(command, text=True).splitlines()
    costs = {}
    for name, _, core_ms, _, _, replayed_count, _ in map(str.split, lines[1:-2]):
        costs[name] = float(core_ms)
        if int(replayed_count) > 0:
            print(f"{checkout}: {name}: {replayed_count} schedules fell back to replay")
    return costs | {MEAN_NAME: statistics.geometric_mean(costs.values())}


def measure_native_costs(programs: list[Table]) -> dict[str, float]:
    costs = {entry["name"]: 1000 * measure_native_run(entry, "native", 5) for entry in programs}
    return costs | {MEAN_NAME: statistics.geometric_mean(costs.values())}


def format_costs(costs: list[float]) -> str:
    return f"{statistics.median(costs):.3g} ({min(costs):.3g} to {max(costs):.3g})"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("baseline", type=Path, help="the checkout to compare this one with")
    parser.add_argument("suite", type=Path, help="relative to both checkouts")
    parser.add_argument("--rounds", type=int, default=3)
    arguments, options = parser.parse_known_args()
    baseline_costs: dict[str, list[float]] = defaultdict(list)
    own_costs: dict[str, list[float]] = defaultdict(list)
    builds = [(SOURCE_DIRECTORY, own_costs), (arguments.baseline, baseline_costs)]
    with tempfile.TemporaryDirectory(prefix="heddle-samples-") as directory:
        options.append(f"--sample-directory={directory}")
        for checkout, costs in builds * arguments.rounds:
            for name, cost in measure_costs(checkout, arguments.suite, options).items():
                costs[name].append(cost)
    programs = load_programs(SOURCE_DIRECTORY / arguments.suite, list(own_costs))
    print(f"{'program':24}{'baseline':28}{'this checkout':28}ratio  native ms")
    for name, native_ms in measure_native_costs(programs).items():
        ratio = statistics.median(own_costs[name]) / statistics.median(baseline_costs[name])
        print(
            f"{name:24}{format_costs(baseline_costs[name]):28}{format_costs(own_costs[name]):28}"
            f"{ratio:5.2f}{native_ms:11.1f}"
        )


if __name__ == "__main__":
    main()
