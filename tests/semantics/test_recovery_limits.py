"""A recovery run that meets a limit of Heddle has no bug; one that never ends has."""

import pytest

from support.compiler import compile_text
from support.executors import explore_with_both_executors

# The recovery run finds 0, 1 or 2 bytes. The last is the state after the root.
SOURCE = """#include <fcntl.h>
#include <stdio.h>
#include "test_processes.h"
static atomic_int record_count;
static volatile long byte_count;
static void read_records(void) {
  for (int index = 0; index < RECORD_COUNT; ++index) ++record_count;
}
static bool read_optional_file(void) { return open("/proc/sys/vm/swappiness", O_RDONLY) >= 0; }
int main(int count, char** arguments) {
  const int file = open("log", O_RDWR | O_CREAT, 0600);
  if (count == 1) return write(file, "a", 1) + write(file, "b", 1) != 2;
  const long size = lseek(file, 0, SEEK_END);
  RECOVERY
}"""


def explore_recovery(client, tmp_path, recovery, *, record_count=2000, fault="crash"):
    source = SOURCE.replace("RECOVERY", recovery).replace("RECORD_COUNT", str(record_count))
    entry = {
        "command": [compile_text(source)],
        "bound": 1,
        "max_steps": 1000,
        "max_step_accesses": 100_000,
        "faults": [fault],
        "recovery_arguments": ["recover"],
    }
    return explore_with_both_executors(client, tmp_path, entry).get_program()


def list_bug_kinds(program):
    return [bug["kind"] for bug in program["bugs"]]


@pytest.mark.parametrize("size", [1, 2])
def test_long_recovery_run_finishes(client, tmp_path, size):
    recovery = f"if (size == {size}) {{ RUN_THREADS(read_records, read_records); return 7; }}"
    program = explore_recovery(client, tmp_path, recovery + " return 0;")
    assert (list_bug_kinds(program), program["blocked"]) == (["exit_code"], [])


def test_long_recovery_run_finishes_after_a_switch(client):
    recovery = "RUN_THREADS(read_records, read_records);"
    binary = compile_text(SOURCE.replace("RECOVERY", recovery).replace("RECORD_COUNT", "2000"))
    options = ["--jobs=1", "--max-steps=1000", "--max-switch-step=6", "--faults=crash"]
    options += ["--recovery-argument=recover"]
    program = client.explore_program(binary, options=options).get_program()
    assert (program["bugs"], program["blocked"]) == ([], [])
    assert program["schedule_counts_by_preemptions"][2] > 0


@pytest.mark.parametrize("fault", ["crash", "power_loss"])
@pytest.mark.parametrize(
    "work, setting",
    [
        ("read_records();", "max_steps"),
        ("while (byte_count < 1000000) ++byte_count;", "max_step_accesses"),
    ],
)
def test_recovery_run_beyond_a_limit_is_blocked(client, tmp_path, work, setting, fault):
    recovery = f"if (size != 0) {work}"
    program = explore_recovery(client, tmp_path, recovery, record_count=10**8, fault=fault)
    assert program["bugs"] == []
    assert f"root schedule is near that limit; if it ends by itself, raise {setting}:" in str(
        program["blocked"]
    )


@pytest.mark.parametrize("counter", ["record_count", "byte_count"])
def test_endless_recovery_from_a_partial_state_is_a_hang(client, tmp_path, counter):
    program = explore_recovery(client, tmp_path, f"while (size == 1) ++{counter};")
    assert (list_bug_kinds(program), program["blocked"]) == (["hang"], [])


@pytest.mark.parametrize("condition", ["true", "size == 1"])
def test_recovery_run_that_needs_an_absent_file_is_blocked(client, tmp_path, condition):
    program = explore_recovery(client, tmp_path, f"if ({condition}) assert(read_optional_file());")
    assert program["bugs"] == []
    assert "run fails after it has not found /proc/sys/vm/swappiness" in str(program["blocked"])


def test_optional_file_hides_no_bug_of_a_recovery_run(client, tmp_path):
    program = explore_recovery(client, tmp_path, "read_optional_file(); assert(size != 1);")
    assert (list_bug_kinds(program), program["blocked"]) == (["assertion"], [])
