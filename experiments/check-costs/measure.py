#!/usr/bin/python3
"""Measures what the fault hooks, the heap pattern and the leak check cost a schedule.

`measure.py build` builds a runtime library without each of them, and draws the sampled keys.
Each `measure.py run` times all variants once, in random order, and prints all ratios so far.
"""

import json
import os
import random
import shutil
import statistics
import subprocess
import sys
import tomllib
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from math import exp, log, sqrt
from pathlib import Path

DIRECTORY = Path("build/check-costs").resolve()
SUITES = ["bench", "storage", "replication", "libraries"]
TIMEOUT_SECONDS = 25
# A file below src/runtime, and its replacements. "control" measures the noise.
VARIANTS: dict[str, tuple[str, dict[str, str]]] = {
    "without_fault_hooks": (
        "guest/kernel/faults/fault_policy.h",
        {
            "guest_configuration.settings.faults != 0": "false",
            "guest_configuration.settings.has_crash_faults()": "false",
        },
    ),
    "without_pattern": ("guest/heap/allocator.cpp", {"!is_for_libc) fill_": "false) fill_"}),
    "without_leak_check": (
        "guest/sanitizer/leak_interface.cpp",
        {"guest_configuration.settings.checks_leaks()": "false"},
    ),
    "control": ("exports.map", {}),
    "default": ("exports.map", {}),
}


def build_variant(name: str) -> None:
    file_name, replacements = VARIANTS[name]
    path = Path("src/runtime") / file_name
    text = original_text = path.read_text()
    for original, replacement in replacements.items():
        assert original in text, original
        text = text.replace(original, replacement)
    try:
        path.write_text(text)
        subprocess.run(["ninja", "-C", "build", "heddle_runtime"], check=True)
    finally:
        path.write_text(original_text)
    shutil.copytree("build/lib", DIRECTORY / name, symlinks=True, dirs_exist_ok=True)


def measure_program(suite: str, program: str, variant: str) -> tuple[float, str] | None:
    """Returns the core-ms per schedule and the record hash, or None after a timeout."""
    command = ["build/bin/predict_suite", f"examples/{suite}.toml", "--program", program]
    command += ["--jobs", "1", "--samples", "2", "--sample-directory", str(DIRECTORY / suite)]
    environment = os.environ | {"LD_LIBRARY_PATH": str(DIRECTORY / variant)}
    try:
        output = subprocess.check_output(command, env=environment, timeout=TIMEOUT_SECONDS)
    except subprocess.TimeoutExpired:
        return None
    columns = output.decode().splitlines()[1].split()
    return float(columns[2]), columns[-1]


def print_ratios(rounds: list[dict[str, dict[str, tuple[float, str]]]]) -> None:
    for variant in VARIANTS.keys() - {"default"}:
        logarithms = defaultdict(list)
        for results in rounds:
            for program, costs in results.items():
                if {variant, "default"} <= costs.keys():
                    logarithms[program].append(log(costs["default"][0] / costs[variant][0]))
        values = [value for series in logarithms.values() for value in series]
        error = statistics.stdev(values) / sqrt(len(values))
        medians = sorted((statistics.median(series), name) for name, series in logarithms.items())
        highest = ", ".join(f"{name} {exp(median):.3f}" for median, name in medians[-3:])
        print(f"default / {variant}: {exp(statistics.mean(values)):.4f} +- {error:.4f}", end=" ")
        print(f"in {len(values)} pairs of {len(medians)} programs; highest medians: {highest}")
    hashes: dict[str, set[str]] = defaultdict(set)
    for results in rounds:
        for program, costs in results.items():
            hashes[program] |= {record_hash for _, record_hash in costs.values()}
    print("programs with unequal records:", [name for name in hashes if len(hashes[name]) > 1])


def main() -> None:
    path = DIRECTORY / "results.json"
    if sys.argv[1] == "build":
        for variant in VARIANTS:
            build_variant(variant)
        programs = [
            [suite, program["name"]]
            for suite in SUITES
            for program in tomllib.loads(Path(f"examples/{suite}.toml").read_text())["program"]
        ]
        with ThreadPoolExecutor(os.cpu_count()) as executor:
            costs = executor.map(
                lambda pair: measure_program(pair[0], pair[1], "default"), programs
            )
        programs = [pair for pair, cost in zip(programs, costs, strict=True) if cost]
        path.write_text(json.dumps([programs, []]))
        return
    programs, rounds = json.loads(path.read_text())
    jobs = [(suite, program, variant) for suite, program in programs for variant in VARIANTS]
    random.shuffle(jobs)
    results: dict[str, dict[str, tuple[float, str]]] = defaultdict(dict)
    with ThreadPoolExecutor(os.cpu_count()) as executor:
        for job, cost in zip(
            jobs, executor.map(lambda job: measure_program(*job), jobs), strict=True
        ):
            if cost:
                results[job[1]][job[2]] = cost
    path.write_text(json.dumps([programs, [*rounds, results]]))
    print_ratios([*rounds, results])


if __name__ == "__main__":
    main()
