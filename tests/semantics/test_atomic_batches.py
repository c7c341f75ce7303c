"""The end of a very long schedule runs in batches."""

import pytest

from support.compiler import compile_text
from support.executors import explore_with_both_executors

MAX_STEPS = 1000
CAVEAT = "races and memory errors are not checked beyond 8 times max_steps"

# Each workload has more than 64 times MAX_STEPS atomic operations.
SOURCE = r"""
#include <string.h>
#include <unistd.h>
#include "test_threads.h"
enum { kCount = 30000 };
atomic_int lock, turn, thread_count, is_stopped;
atomic_schar small_count;
_Atomic __int128 large_count;
long count, unprotected_count, assembly_count;
const char* mode;

static void count_under_lock(void) {
  if (strcmp(mode, "early_race") == 0) unprotected_count = 2;
  for (int index = 0; index < kCount; ++index) {
    for (int expected = 0; !atomic_compare_exchange_weak(&lock, &expected, 1);) expected = 0;
    ++count;
    atomic_store_explicit(&lock, 0, memory_order_release);
    --small_count;
    large_count += (__int128)1 << 63;
    __asm__ volatile("lock incq %0" : "+m"(assembly_count) : : "memory");
  }
}

static void take_turns(void) {
  const int own_turn = thread_count++;
  for (int index = 0; index < 8000; ++index) {
    while (turn != own_turn) continue;
    for (int update = 0; update < 5; ++update) ++small_count;
    turn = 1 - own_turn;
  }
}

static void wait_for_stop(void) {
  if (strcmp(mode, "early_race") == 0) unprotected_count = 1;
  while (!is_stopped) continue;
}
static void count_then_stop(void) {
  count_under_lock();
  usleep(1000);
  is_stopped = strcmp(mode, "late_hang") != 0;
}
static void count_forever(void) { while (1) ++thread_count; }

int main(int argument_count, char** arguments) {
  mode = arguments[1];
  if (strcmp(mode, "turns") == 0) {
    RUN_THREADS(take_turns, take_turns);
    return small_count != (signed char)80000;
  }
  if (strcmp(mode, "endless") == 0) RUN_THREADS(count_forever, count_forever);
  RUN_THREADS(wait_for_stop, count_under_lock, count_then_stop);
  assert(count == 2 * kCount && assembly_count == count && small_count == (signed char)-count);
  assert(large_count == (__int128)count << 63);
  assert(strcmp(mode, "late_assertion") != 0);
}
"""


def explore_mode(client, directory, mode):
    command = [compile_text(SOURCE, flags=("-O1", "-latomic")), mode]
    entry = {"command": command, "max_steps": MAX_STEPS, "max_switch_step": 3, "bound": 1}
    return explore_with_both_executors(client, directory, entry)


@pytest.mark.parametrize(
    ("mode", "bug_kinds"),
    [
        ("lock", []),
        ("turns", []),
        ("early_race", ["data_race"]),
        ("late_assertion", ["assertion"]),
        ("late_hang", ["hang"]),
    ],
)
def test_very_long_test_has_its_verdict_and_a_caveat(client, tmp_path, mode, bug_kinds):
    run = explore_mode(client, tmp_path, mode)
    program = run.get_program()
    assert (program["status"], program["has_batched_atomics"]) == ("complete", True)
    assert program["schedule_count"] > 1
    assert [bug["kind"] for bug in program["bugs"]] == bug_kinds
    assert CAVEAT in client.run_command("report", run.run_id).stdout


def test_endless_test_is_blocked(client, tmp_path):
    (group,) = explore_mode(client, tmp_path, "endless").get_program()["blocked"]
    assert f"exceeds 64 times max_steps = {MAX_STEPS}" in group["cause"]


def test_contended_spin_lock_is_not_taken_for_a_hang(client):
    binary = compile_text("""
        #include <sched.h>
        #include "test_threads.h"
        atomic_int lock;
        static void hold_lock_often(void) {
          for (int index = 0; index < 20; ++index) {
            for (int attempt = 0; lock != 0 || atomic_exchange(&lock, 1) != 0;) {
              __asm__ volatile("" : "+r"(attempt));
              ++attempt;
            }
            for (int pause = 0; pause < 5; ++pause) sched_yield();
            lock = 0;
            sched_yield();
          }
        }
        int main(void) { RUN_THREADS(hold_lock_often, hold_lock_often, hold_lock_often); }""")
    run = client.explore_program(binary, options=["--max-switches", 0, "--max-steps", 8000])
    assert run.exit_code == 0
