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
        "kill_between_stores",
        "plain stores are no switch points",
        definitions="static void store_pair(void) { shared[0] = 1; shared[1] = 1; }",
        body="kill(start_child(store_pair), SIGKILL); wait(NULL); assert(shared[0] == shared[1]);",
    ),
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
        "kill_after_second_page",
        "a kill ends a write only at its first page boundary",
        definitions="""static char data[1 << 16];
            static int file, channel[2];
            static void write_data(void) { send_byte(channel[1]); write(file, data, 1 << 16); }""",
        body="""file = creat("log", 0644);
            assert(pipe(channel) == 0);
            const pid_t child = start_child(write_data);
            receive_byte(channel[0]);
            kill(child, SIGKILL);
            wait(NULL);
            assert(lseek(file, 0, SEEK_END) != 8192);""",
    ),
    define_case(
        "file_mapping_of_child",
        "the processes share one address space",
        definitions="""static int channel[2];
            static void publish_mapping(void) {
              const int file = open("data", O_RDWR | O_CREAT, 0600);
              assert(ftruncate(file, 4096) == 0);
              *(int* volatile*)shared = mmap(NULL, 4096, PROT_WRITE, MAP_PRIVATE, file, 0);
              send_byte(channel[1]);
              pause();
            }""",
        body="""assert(pipe(channel) == 0);
            start_child(publish_mapping);
            receive_byte(channel[0]);
            assert(**(int* volatile*)shared == 0);""",
    ),
    define_case(
        "kill_of_spinning_child",
        "a loop of plain accesses never lets the parent run",
        definitions="static void spin_forever(void) { for (;;) *shared = 1; }",
        body="const pid_t child = start_child(spin_forever); usleep(1000); kill_child(child);",
        has_bug=False,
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
    define_case(
        "command_with_ignored_sigchld",
        "a command is no child of the program",
        body="""signal(SIGCHLD, SIG_IGN); assert(system("true") == 0);""",
    ),
]


@pytest.mark.parametrize("source, has_bug", CASES)
def test_verdict_agrees_with_linux(client, source, has_bug):
    options = ["--jobs=1", "--max-step-accesses=100000"]
    result = client.run_command("run", *options, "--", compile_text(source), exit_codes=(0, 1))
    if result.returncode != int(has_bug):
        raise WrongVerdictError(result.stdout)
