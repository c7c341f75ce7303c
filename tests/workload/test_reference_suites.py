"""The reference suites and the benchmark script."""

import json
import subprocess
import sys
import tomllib
from pathlib import Path

import pytest

from support.client import run_heddle, write_suite
from support.local_cluster import reserve_loopback_ports
from support.paths import BINARY_DIRECTORY, EXAMPLES_DIRECTORY, SOURCE_DIRECTORY


def load_programs(suite_name):
    """Returns the programs of a suite, with the paths of this build's executables."""
    programs = tomllib.loads((SOURCE_DIRECTORY / "examples" / suite_name).read_text())["program"]
    for program in programs:
        program["command"][0] = EXAMPLES_DIRECTORY / Path(program["command"][0]).name
    return programs


def load_small_programs(suite_name):
    """Returns the programs of a suite with their last argument, the data size, set to 2."""
    programs = load_programs(suite_name)
    for program in programs:
        program["command"][-1] = 2
    return programs


def run_benchmark(tmp_path, programs, *options):
    """Returns the exit code and the JSON results of bench/benchmark.py."""
    results_path = tmp_path / "results.json"
    command = [sys.executable, SOURCE_DIRECTORY / "bench" / "benchmark.py", "--jobs", "1"]
    command += ["--heddle", BINARY_DIRECTORY / "heddle", "--json", results_path, *options]
    process = subprocess.run([*command, write_suite(tmp_path / "suite.toml", programs)])
    return process.returncode, json.loads(results_path.read_text())


def test_benchmark_programs_pass_with_one_forced_switch(tmp_path):
    programs = [entry | {"max_switches": 1} for entry in load_small_programs("bench.toml")]
    with reserve_loopback_ports():
        exit_code, results = run_benchmark(tmp_path, programs, "--single-run", "--cluster")
    rows, total = results["programs"], results["total"]
    assert (exit_code, len(rows)) == (0, 12)
    assert total["schedule_count"] == sum(row["schedule_count"] for row in rows)
    assert total["ratio"] == pytest.approx(total["native_ms"] / total["core_ms_per_schedule"])
    assert 0 < total["utilization"] <= 1
    assert 0 < results["server_cpu_fraction"] < 1


def test_nightly_configurations_pass_natively():
    programs = load_small_programs("nightly.toml")
    assert len(programs) == 50
    assert 3 * sum("max_switches" not in program for program in programs) >= len(programs)
    for program in programs:
        path, *arguments = program["command"]
        subprocess.run([path.parent / "native" / path.name, *map(str, arguments)], check=True)


@pytest.mark.parametrize(
    ("command", "minimum_step_count"),
    [
        pytest.param(program["command"], step_count, id=program["name"])
        for suite_name, step_count in (("replication.toml", 1_000), ("libraries.toml", 10_000))
        for program in load_programs(suite_name)
    ],
)
def test_root_schedule_passes_and_has_the_documented_size(command, minimum_step_count):
    arguments = ("--format", "json", "--prefix", "root", "--", *command)
    trace = json.loads(run_heddle("replay", *arguments, exit_codes=(0,)).stdout)
    assert trace["outcome"] == "pass"
    assert 8 <= trace["thread_count"] <= 40
    assert trace["step_count"] > minimum_step_count


def test_benchmark_fails_if_a_selected_program_has_a_bug(tmp_path):
    names = ("seqlock_test", "seqlock_bug", "commit_index_bug")
    programs = [{"name": name, "command": [EXAMPLES_DIRECTORY / name]} for name in names]
    options = ("--program", "seqlock_*", "--native-directory", ".")
    exit_code, results = run_benchmark(tmp_path, programs, *options)
    assert exit_code == 1
    assert [row["name"] for row in results["programs"]] == ["seqlock_test", "seqlock_bug"]
    assert [failure.partition(":")[0] for failure in results["failures"]] == ["seqlock_bug"]
