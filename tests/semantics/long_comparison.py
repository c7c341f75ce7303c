"""Compares the executors on many generated programs, beyond what the tests have time for.

Usage, in tests/: python3 -m semantics.long_comparison FIRST_BATCH END_BATCH [FAMILY...]

Each batch of each family runs once under `replay`, and under each configuration of `auto`.
The suites with a difference stay in the temporary directory.
"""

import os
import re
import shutil
import sys
import tempfile
from collections import Counter, defaultdict
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from semantics.batches import list_batch_seeds, make_compile_options
from semantics.search_programs import generate_searches
from support.client import Client, write_suite
from support.compiler import compile_program, write_source

# The number of jobs, HEDDLE_JOB_MEMORY_MIB, and whether measured costs may select replays, for each
# configuration of `auto`. Only those costs start a small tree from a checkpoint.
CONFIGURATIONS = {
    "default": (1, 1024, True),
    "memoized": (1, 1024, False),
    "tiny_cache": (1, 8, False),
    "three_jobs": (3, 1024, False),
}


def list_conflict_programs(batch_index):
    binary = compile_program("fixtures/random_conflicts.c", **make_compile_options(batch_index % 8))
    thread_count, max_switches = [(2, 2), (3, 1), (2, 1)][batch_index % 3]
    settings = {"bound": 3, "max_switches": max_switches, "allow_uninstrumented": ["copy_hidden"]}
    return [
        {"command": [binary, seed, thread_count, 0]} | settings
        for seed in list_batch_seeds(batch_index, 23)
    ]


def list_library_programs(batch_index):
    options = make_compile_options(batch_index % 8)
    binary = compile_program("fixtures/random_library_calls.cpp", **options)
    # Each program leaks, and a schedule with a leak is never predicted.
    settings = {"bound": 1, "leak_check": batch_index % 3 == 0}
    return [
        {"command": [binary], "env": {"SEED": str(seed)}} | settings
        for seed in list_batch_seeds(batch_index, 20)
    ]


def list_operation_programs(batch_index):
    binary = compile_program(
        "fixtures/random_operations.c", **make_compile_options(batch_index % 8)
    )
    return [{"command": [binary, seed]} for seed in list_batch_seeds(batch_index, 6)]


def list_hidden_state_programs(batch_index):
    binary = compile_program("fixtures/random_hidden_state.c", flags=["-O2"])
    return [{"command": [binary, seed]} for seed in list_batch_seeds(batch_index, 6)]


def list_memory_programs(batch_index):
    flags = ("-mavx2", "-mcx16", f"-DSCALE={8 if batch_index % 4 in (0, 3) else 1}")
    options = make_compile_options(batch_index % 8, *flags)
    binary = compile_program("fixtures/random_memory.c", **options)
    return [
        {"command": [binary, batch_index, defect], "bound": 1}
        for defect in ("pass", "data_race", "use_after_free")
    ]


def list_helper_programs(batch_index):
    options = make_compile_options(batch_index % 8)
    binary = compile_program("fixtures/random_helper_calls.cpp", **options)
    return [{"command": [binary, seed], "bound": 1} for seed in list_batch_seeds(batch_index, 8)]


def list_process_programs(batch_index):
    binary = compile_program("fixtures/random_processes.c", **make_compile_options(batch_index % 8))
    return [{"command": [binary, seed]} for seed in list_batch_seeds(batch_index, 10)]


def list_stripe_programs(batch_index):
    options = make_compile_options(batch_index % 8)
    binary = compile_program("fixtures/random_lock_stripes.c", **options)
    settings = {"bound": 1, "max_switches": 2, "max_switch_step": 12}
    return [{"command": [binary, seed]} | settings for seed in list_batch_seeds(batch_index, 4)]


def list_search_programs(batch_index):
    assembly = write_source(generate_searches(batch_index, function_count=60), "searches.s")
    binary = compile_program("fixtures/generated_searches.c", assembly, flags=["-O2"])
    return [{"command": [binary, batch_index], "bound": 0, "allow_uninstrumented": ["search_*"]}]


def list_allocation_programs(batch_index):
    options = make_compile_options(batch_index % 8)
    binary = compile_program("fixtures/random_long_allocations.c", **options)
    return [{"command": [binary, batch_index], "max_switches": 2}]


def list_recovery_programs(batch_index):
    options = make_compile_options(batch_index % 8)
    binary = compile_program("fixtures/random_recoveries.c", **options)
    faults = [["crash"], ["power_loss"], ["write", "sync", "power_loss"], ["metadata", "crash"]]
    return [
        {
            "command": [binary, seed],
            "recovery_arguments": [seed, "recover"],
            "faults": faults[seed % 4],
            "file_system": "posix" if seed % 3 == 0 else "ordered",
            "bound": 2 if seed % 5 < 2 else 1,
        }
        for seed in list_batch_seeds(batch_index, 10)
    ]


FAMILIES = {
    "conflicts": list_conflict_programs,
    "library_calls": list_library_programs,
    "operations": list_operation_programs,
    "hidden_state": list_hidden_state_programs,
    "helpers": list_helper_programs,
    "processes": list_process_programs,
    "stripes": list_stripe_programs,
    "searches": list_search_programs,
    "allocations": list_allocation_programs,
    "recoveries": list_recovery_programs,
    "memory": list_memory_programs,
}


def explore_suite(suite, executor, job_count, job_memory_mib, compares_costs):
    """Returns the records by program, the programs that diverged or are incomplete, and the number
    of schedules that fell back to `replay`.
    """
    os.environ["HEDDLE_IGNORE_MEMOIZATION_COST"] = "1"
    if compares_costs:
        del os.environ["HEDDLE_IGNORE_MEMOIZATION_COST"]
    os.environ["HEDDLE_JOB_MEMORY_MIB"] = str(job_memory_mib)
    client = Client("--data-dir", suite.parent / "data")
    run = client.explore_suite(suite, ["--jobs", job_count, "--executor", executor])
    records = defaultdict(list)
    for record in run.list_records():
        records[record["program"]].append(record)
    failed_names = {
        program["name"]
        for program in run.report["programs"]
        if program["divergences"]
        or program["status"] != "complete"
        or any("differs" in reason["cause"] for reason in program["statistics"]["fallback_reasons"])
    }
    fallback_count = sum(
        reason["schedule_count"]
        for program in run.report["programs"]
        for reason in program["statistics"]["fallback_reasons"]
    )
    return records, failed_names, fallback_count


def compare_batch(family, batch_index):
    """Returns counts of what was compared, and prints each difference."""
    entries = FAMILIES[family](batch_index)
    entries = [{"name": f"program_{index}"} | entry for index, entry in enumerate(entries)]
    directory = Path(tempfile.mkdtemp(prefix=f"{family}_{batch_index}_"))
    suite = write_suite(directory / "suite.toml", entries)
    counts = Counter({f"{family} programs": len(entries)})
    expected, failed_names, _ = explore_suite(suite, "replay", *CONFIGURATIONS["default"])
    failures = [("replay", name) for name in sorted(failed_names)]
    for configuration, resources in CONFIGURATIONS.items():
        actual, failed_names, fallback_count = explore_suite(suite, "auto", *resources)
        counts[f"fallbacks with {configuration}"] = fallback_count
        failed_names |= {name for name in {*expected, *actual} if actual[name] != expected[name]}
        failures += [(configuration, name) for name in sorted(failed_names)]
    for configuration, name in failures:
        print(f"FAILED: {suite}: {name} with {configuration}", flush=True)
    if not failures:
        shutil.rmtree(directory)

    counts["failures"] = len(failures)
    for records in expected.values():
        counts[f"{family} schedules"] += len(records)
        prefixes = " ".join(record["prefix"] for record in records)
        counts.update({f"programs with :{kind}" for kind in re.findall(":([a-z_]+)", prefixes)})
        counts.update({f"programs with {record['outcome']}" for record in records})
    print(f"{family} {batch_index}: {dict(counts)}", flush=True)
    return counts


def main():
    first_batch, end_batch, *families = sys.argv[1:]
    batches = [
        (family, batch_index)
        for batch_index in range(int(first_batch), int(end_batch))
        for family in families or FAMILIES
    ]
    with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as executor:
        totals = sum(executor.map(compare_batch, *zip(*batches, strict=True)), Counter())
    for name, count in sorted(totals.items()):
        print(f"{count:10} {name}")
    return 1 if totals["failures"] else 0


if __name__ == "__main__":
    sys.exit(main())
