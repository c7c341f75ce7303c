"""Programs with processes or commands whose verdict is still wrong; see known-issues.md."""

import pytest

from support.compiler import compile_text

SOURCE = """#include <fcntl.h>
#include <stdio.h>
#include "test_processes.h"
static volatile int* shared;
DEFINITIONS
int main(void) { shared = map_shared_memory(4096); BODY }
"""


class WrongVerdictError(Exception):
    """Only this error is expected, so a case that does not compile or is blocked fails."""


def define_case(name, reason, *, definitions="", body, has_bug=True):
    source = SOURCE.replace("DEFINITIONS", definitions).replace("BODY", body)
    mark = pytest.mark.xfail(reason=reason, raises=WrongVerdictError)
    return pytest.param(source, has_bug, id=name, marks=mark)


CASES = [
    define_case(
        "fork_between_stores",
        "plain stores are no switch points",
        definitions="""static volatile int first, second;
            static void store_pair(void) { first = 1; second = 1; }
            static void check_pair(void) { assert(first == second); }
            static void fork_checker(void) { join_child(start_child(check_pair)); }""",
        body="RUN_THREADS(store_pair, fork_checker);",
    ),
    define_case(
        "death_outside_root",
        "only the root schedule shows which deaths the test requires",
        definitions="""static atomic_int has_started;
            static void start_late(void) { has_started = 1; }
            static void require_death(void) {
              if (has_started) assert(WIFSIGNALED(wait_for_status(start_child(abort))));
            }""",
        body="RUN_THREADS(require_death, start_late);",
        has_bug=False,
    ),
    define_case(
        "thread_during_command",
        "a command is one step",
        definitions="""static void rotate_log(void) { assert(rename("log", "old") == 0); }
            static void copy_log(void) { assert(system("test ! -e log || cat log") == 0); }""",
        body="""close(creat("log", 0644)); RUN_THREADS(copy_log, rotate_log);""",
    ),
]


@pytest.mark.parametrize("source, has_bug", CASES)
def test_verdict_agrees_with_linux(client, source, has_bug):
    result = client.run_command("run", "--jobs=1", "--", compile_text(source), exit_codes=(0, 1))
    if result.returncode != int(has_bug):
        raise WrongVerdictError(result.stdout)


@pytest.mark.xfail(reason="the runtime's fatal message is lost", raises=WrongVerdictError)
def test_exceeded_mapping_limit_is_named(client):
    """Each written page adds two mappings, and the kernel's default limit is 65,530."""
    definitions = """static void write_alternate_pages(void) {
        static volatile char pages[40000][2][4096];
        for (int index = 0; index < 40000; ++index) pages[index][0][0] = 1;
    }"""
    body = "join_child(start_child(write_alternate_pages));"
    binary = compile_text(SOURCE.replace("DEFINITIONS", definitions).replace("BODY", body))
    options = ["--jobs=1", "--max-switches=0", "--deadline=5s"]
    result = client.run_command("run", *options, "--", binary, exit_codes=(0, 3))
    if "vm.max_map_count" not in result.stdout:
        raise WrongVerdictError(result.stdout)
