"""A robust mutex is abandoned although its owner's thread number lives on."""

import pytest

from support.compiler import compile_text
from support.executors import explore_with_both_executors

HEADER = """#include <fcntl.h>
#include "test_processes.h"
static void initialize_mutex(pthread_mutex_t* mutex, int type) {
  pthread_mutexattr_t attributes;
  pthread_mutexattr_init(&attributes);
  pthread_mutexattr_settype(&attributes, type);
  pthread_mutexattr_setpshared(&attributes, PTHREAD_PROCESS_SHARED);
  pthread_mutexattr_setrobust(&attributes, PTHREAD_MUTEX_ROBUST);
  pthread_mutex_init(mutex, &attributes);
}
"""

# The parent may already wait for the first mutex at the exec.
EXEC = """int main(int count, char** arguments) {
  if (count > 1) return pause();
  struct { pthread_mutex_t mutexes[3]; int value; }* state = map_shared_memory(4096);
  for (int index = 0; index < 3; ++index) {
    initialize_mutex(&state->mutexes[index], index ? PTHREAD_MUTEX_RECURSIVE : 0);
  }
  int channel[2];
  assert(pipe(channel) == 0);
  const pid_t child = fork();
  if (child == 0) {
    for (int index = 0; index < 4; ++index) pthread_mutex_lock(&state->mutexes[(index + 1) / 2]);
    pthread_mutex_unlock(&state->mutexes[2]);
    assert(write(channel[1], "x", 1) == 1);
    state->value = 1;
    execl(arguments[0], arguments[0], "pause", NULL);
    abort();
  }
  assert(receive_byte(channel[0]));
  for (int index = 0; index < 2; ++index) {
    assert(pthread_mutex_lock(&state->mutexes[index]) == EOWNERDEAD && state->value == 1);
    assert(pthread_mutex_consistent(&state->mutexes[index]) == 0);
    assert(pthread_mutex_unlock(&state->mutexes[index]) == 0);
    assert(pthread_mutex_trylock(&state->mutexes[index]) == 0);
  }
  assert(pthread_mutex_trylock(&state->mutexes[2]) == 0);
  kill_child(child);
}"""

REUSED_NUMBER = """static pthread_mutex_t mutex;
static void lock_mutex(void) { pthread_mutex_lock(&mutex); }
static void return_at_once(void) {}
static void wait_for_signal(void) { pause(); }
int main(void) {
  initialize_mutex(&mutex, 0);
  RUN_THREADS(lock_mutex);
  for (int index = 0; index < 253; ++index) RUN_THREADS(return_at_once);
  start_thread(wait_for_signal);
  assert(pthread_mutex_lock(&mutex) == EOWNERDEAD);
}"""

DESTROYED_MUTEXES = """static pthread_mutex_t mutex;
static void lock_mutex(void) { pthread_mutex_lock(&mutex); }
int main(void) {
  for (int index = 0; index < 300; ++index) {
    initialize_mutex(&mutex, 0);
    RUN_THREADS(lock_mutex);
    pthread_mutex_destroy(&mutex);
  }
}"""

MANY_MUTEXES = """int main(int count, char** arguments) {
  pthread_mutex_t* mutexes = map_shared_memory(4096);
  for (int index = 0; index < 17; ++index) {
    initialize_mutex(&mutexes[index], 0);
    pthread_mutex_lock(&mutexes[index]);
  }
  if (count == 1) execl(arguments[0], arguments[0], "again", NULL);
}"""


@pytest.mark.parametrize(
    "source, bound",
    [(EXEC, 2), (REUSED_NUMBER, 0), (DESTROYED_MUTEXES, 0)],
    ids=["exec", "reused_number", "destroyed_mutexes"],
)
def test_abandoned_mutex_is_no_bug(client, tmp_path, source, bound):
    entry = {"command": [compile_text(HEADER + source)], "bound": bound, "max_switches": 2 * bound}
    program = explore_with_both_executors(client, tmp_path, entry).get_program()
    assert (program["status"], program["bugs"], program["blocked"]) == ("complete", [], [])


def test_exec_with_too_many_mutexes_is_blocked(client):
    result = client.run_command("run", "--", compile_text(HEADER + MANY_MUTEXES), exit_codes=(3,))
    assert "more than 16 robust mutexes" in result.stdout
