"""On generated programs, the schedules and the states after a crash are those of fault_oracle."""

import os
import random
import re
from collections import defaultdict

import pytest

from semantics.fault_oracle import INPUT_CONTENT, enumerate_schedules, generate_script
from support.compiler import compile_program
from support.executors import explore_with_both_executors

pytestmark = pytest.mark.usefixtures("unconditional_memoization")

# A soak run sets a higher count.
SEED_COUNT = int(os.environ.get("HEDDLE_FAULT_SEED_COUNT", "2"))


def check_scripts(client, directory, scripts, faults, file_system, bound):
    (directory / "input").write_bytes(INPUT_CONTENT)
    arguments = ["".join(f"{operation}," for operation in script) for script in scripts]
    entry = {
        "command": [compile_program("fixtures/file_script.c"), *arguments],
        "files": ["input"],
        "faults": faults,
        "file_system": file_system,
        "recovery_arguments": ["dump"],
        "bound": bound,
    }
    prefixes, states = set(), defaultdict(list)
    for record in explore_with_both_executors(client, directory, entry).list_records():
        if crash := re.fullmatch(r"(.*(?:crash|power_loss))\d+", record["prefix"]):
            (finding,) = record["findings"]
            states[crash[1]].append(finding["message"].removeprefix("assertion failed: "))
        else:
            assert record["findings"] == []
            prefixes.add(record["prefix"])
    expected_prefixes, expected_states = enumerate_schedules(scripts, faults, file_system, bound)
    assert prefixes == expected_prefixes
    assert {prefix: sorted(texts) for prefix, texts in states.items()} == expected_states


@pytest.mark.parametrize("file_system", ["ordered", "posix"])
@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_power_loss_after_a_long_history(client, tmp_path, seed, file_system):
    generator = random.Random(seed)
    scripts = [["mkdir d", *generate_script(generator, 9)], [], []]
    check_scripts(client, tmp_path, scripts, ["power_loss"], file_system, bound=1)


@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_pairs_of_faults_and_preemptions(client, tmp_path, seed):
    generator = random.Random(seed)
    scripts = [generate_script(generator, 1) for _ in range(3)]
    faults = ["write", "sync", "metadata", generator.choice(["crash", "power_loss", "power_loss"])]
    check_scripts(
        client, tmp_path, scripts, faults, generator.choice(["ordered", "posix"]), bound=2
    )


def test_failed_sync_leaves_its_pages_out_of_later_syncs(client, tmp_path):
    writes = ["pwrite 0 0 6000 x", "fsync 0", "pwrite 0 5000 50 y", "fsync 0"]
    scripts = [[], [f"open 0 input {os.O_RDWR}", *writes], []]
    check_scripts(client, tmp_path, scripts, ["sync", "power_loss"], "ordered", bound=2)
