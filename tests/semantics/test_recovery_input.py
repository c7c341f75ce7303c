"""What a recovery run gets: the earlier standard output and the files."""

import pytest

from support.compiler import compile_text
from support.executors import explore_with_both_executors

EARLY_ACKNOWLEDGEMENT = """#include <fcntl.h>
#include <unistd.h>
#include <cassert>
#include <iostream>
int main(int count, char**) {
  std::ios::sync_with_stdio(false);
  const int file = open("log", O_RDWR | O_CREAT, 0600);
  if (count > 1) {
    if (char letter = 0; std::cin >> letter) assert(lseek(file, 0, SEEK_END) == 1);
    return 0;
  }
  if (write(file, "x", 1) == 1) std::cout << "x";
  fsync(file);
}"""

STORE_OF_CHILD = """#include <fcntl.h>
#include <stdio.h>
#include "test_processes.h"
static atomic_int* value;
static void store_value(void) { *value = 1; }
int main(int count, char** arguments) {
  const int file = open("data", O_RDWR | O_CREAT, 0600);
  assert(ftruncate(file, 4096) == 0);
  value = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
  if (count > 1) return *value == 1 && getchar() != 'x';
  putchar('x');
  join_child(start_child(store_value));
}"""


def test_crash_after_a_store_of_a_child_keeps_the_output_of_its_parent(client):
    options = ["--jobs=1", "--bound=1", "--faults=crash", "--recovery-argument=recover"]
    result = client.run_command("run", *options, "--", compile_text(STORE_OF_CHILD))
    assert "no bugs" in result.stdout


def test_recovery_gets_the_output_of_an_unsynchronized_cout(client):
    program = compile_text(EARLY_ACKNOWLEDGEMENT, "program.cpp")
    options = ["--jobs=1", "--bound=1", "--faults=power_loss", "--recovery-argument=recover"]
    result = client.run_command("run", *options, "--", program, exit_codes=(1,))
    assert "assertion failed: lseek" in result.stdout


PREALLOCATED_FILE = """#include <fcntl.h>
#include <stdio.h>
#include "test_processes.h"
int main(int count, char** arguments) {
  const off_t offset = 1L << 35;
  const int file = open("data", O_RDWR | O_CREAT, 0600);
  char bytes[2] = "";
  if (count > 1 && getchar() != EOF) {
    assert(lseek(file, 8192, SEEK_DATA) == offset && lseek(file, 0, SEEK_END) == 2 * offset);
    assert(pread(file, bytes, 2, offset - 1) == 2 && bytes[0] == 0 && bytes[1] == 'x');
    assert(pwrite(file, "y", 1, 4096) == 1);
  }
  if (count > 1) return 0;
  assert(ftruncate(file, 2 * offset) == 0 && pwrite(file, "x", 1, offset) == 1 && fsync(file) == 0);
  putchar('x');
}"""


def test_large_holes_outlast_two_power_losses(client):
    options = ["--jobs=1", "--faults=power_loss", "--recovery-argument=recover"]
    result = client.run_command("run", *options, "--", compile_text(PREALLOCATED_FILE))
    assert "no bugs" in result.stdout


LARGE_SET_UP = """#include <fcntl.h>
#include <stdio.h>
#include "test_processes.h"
__attribute__((noinline)) void create_files(void) {
  for (int index = 0; index < 100; ++index) {
    char name[8];
    snprintf(name, sizeof name, "%d", index);
    close(creat(name, 0600));
  }
}
int main(int count, char** arguments) {
  if (count == 1) create_files();
  return 0;
}"""


def test_power_loss_after_a_suppressed_set_up_has_all_its_states(client, tmp_path):
    (tmp_path / "rules").write_text("fault:create_files")
    options = ["--jobs=1", "--bound=1", "--faults=power_loss", "--recovery-argument=recover"]
    options += ["--suppressions", tmp_path / "rules"]
    run = client.explore_program(compile_text(LARGE_SET_UP), options=options)
    assert run.get_program()["schedule_counts_by_preemptions"] == [1, 101]


HELD_MUTEX = """#include <fcntl.h>
#include <stdio.h>
#include "test_processes.h"
static struct { pthread_mutex_t mutex; atomic_int first, second; }* state;
static void update_pair(void) {
  if (pthread_mutex_lock(&state->mutex) == EOWNERDEAD) {
    state->second = state->first;
    assert(pthread_mutex_consistent(&state->mutex) == 0);
  }
  assert(state->first == state->second);
  ++state->first;
  ++state->second;
  assert(pthread_mutex_unlock(&state->mutex) == 0);
}
int main(int count, char** arguments) {
  const int file = open("data", O_RDWR | O_CREAT, 0600);
  assert(ftruncate(file, 4096) == 0);
  state = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
  if (count == 1) {
    pthread_mutexattr_t attributes;
    pthread_mutexattr_init(&attributes);
    pthread_mutexattr_setpshared(&attributes, PTHREAD_PROCESS_SHARED);
    pthread_mutexattr_setrobust(&attributes, PTHREAD_MUTEX_ROBUST);
    pthread_mutex_init(&state->mutex, &attributes);
    putchar('x');
    join_thread(start_thread(update_pair));
  } else if (getchar() != EOF) {
    update_pair();
  }
}"""


@pytest.mark.parametrize("fault, has_bug", [("crash", False), ("power_loss", True)])
def test_only_a_crash_releases_a_robust_mutex_in_a_file(client, tmp_path, fault, has_bug):
    entry = {
        "command": [compile_text(HELD_MUTEX)],
        "faults": [fault],
        "recovery_arguments": ["recover"],
    }
    program = explore_with_both_executors(client, tmp_path, entry).get_program()
    assert (program["status"], bool(program["bugs"])) == ("complete", has_bug)


LONG_SLEEP = """#include <stdio.h>
#include <time.h>
#include <unistd.h>
int main(void) {
  for (long earlier_time = 0; scanf("%ld", &earlier_time) == 1;) {
    if (time(NULL) <= earlier_time) return 1;
  }
  sleep(7 * 86400);
  printf("%ld\\n", time(NULL));
}"""


def test_clock_does_not_run_backward_after_a_week(client):
    options = ["--jobs=1", "--faults=crash", "--recovery-argument=recover"]
    assert "no bugs" in client.run_command("run", *options, "--", compile_text(LONG_SLEEP)).stdout


# The child inherits the unflushed text, which the recovery run must get once.
WIDE_OUTPUT = """#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <wchar.h>
#include "test_processes.h"
static void acknowledge_and_sync(void) {
  wprintf(L"de");
  fsync(open("log", O_RDWR));
}
int main(int count, char** arguments) {
  close(creat("log", 0600));
  char text[16] = "";
  if (count > 1) return fgets(text, sizeof text, stdin) && strcmp(text, "abcde") == 0 ? 7 : 0;
  fputws(FIRST_TEXT, stdout);
  join_child(start_child(acknowledge_and_sync));
}"""


@pytest.mark.parametrize(
    "text, exit_code, message", [("abc", 1, "exit code 7"), ("\\u00e4", 3, "that is not ASCII")]
)
def test_recovery_gets_unflushed_wide_output(client, text, exit_code, message):
    program = compile_text(WIDE_OUTPUT.replace("FIRST_TEXT", f'L"{text}"'))
    options = ["--jobs=1", "--bound=1", "--faults=crash", "--recovery-argument=recover"]
    result = client.run_command("run", *options, "--", program, exit_codes=(exit_code,))
    assert message in result.stdout
