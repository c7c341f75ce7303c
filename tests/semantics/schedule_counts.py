"""The pinned schedule count of each test program. scripts/pin_schedule_counts.sh rewrites them."""

import fcntl
import functools
import os
import subprocess

from support.paths import PROGRAMS_DIRECTORY

COUNTS_PATH = PROGRAMS_DIRECTORY / "schedule_counts.txt"


def parse_counts(text):
    """Returns the counts by (source, compiler, optimization flag)."""
    return {tuple(key): int(count) for *key, count in map(str.split, text.splitlines())}


def write_count(key, schedule_count):
    """Also drops the counts of deleted programs."""
    with open(COUNTS_PATH, "r+") as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        counts = parse_counts(file.read()) | {key: schedule_count}
        file.seek(0)
        file.truncate()
        for (source, *variant), count in sorted(counts.items()):
            if (PROGRAMS_DIRECTORY / source).exists():
                print(source, *variant, count, file=file)


@functools.cache
def get_versioned_name(compiler):
    version = subprocess.check_output([compiler, "-dumpversion"], text=True)
    return f"{compiler}-{version.strip().split('.')[0]}"


def check_schedule_count(case, schedule_count):
    """A count depends on the compiled code, so it holds for one compiler version and level."""
    if case.compiler not in ("gcc", "clang"):
        return
    source = str(case.source.relative_to(PROGRAMS_DIRECTORY))
    key = (source, get_versioned_name(case.compiler), f"-O{case.optimization_level}")
    if "HEDDLE_PIN_SCHEDULE_COUNTS" in os.environ:
        write_count(key, schedule_count)
        return
    expected_count = parse_counts(COUNTS_PATH.read_text()).get(key, schedule_count)
    assert schedule_count == expected_count, (
        f"{' '.join(key)} has {schedule_count} schedules, and {COUNTS_PATH.name} has"
        f" {expected_count}; if that is intended, run scripts/pin_schedule_counts.sh"
        f" -k {case.source.stem}"
    )


def list_unpinned_sources():
    pinned = {PROGRAMS_DIRECTORY / key[0] for key in parse_counts(COUNTS_PATH.read_text())}
    return [
        source.name
        for directory in ("correct", "buggy")
        for source in sorted((PROGRAMS_DIRECTORY / directory).rglob("*.c*"))
        if source not in pinned
    ]
