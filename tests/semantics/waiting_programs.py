"""Seeded random programs that wait for each other, as C and as instructions of waiting_model."""

import random
from typing import NamedTuple

from semantics.waiting_model import HANG, search_outcomes

# A program's short durations sum to less than the default max_stall of 1 s, and sums of its long
# durations differ by 0 or by more than that.
SHORT_DURATIONS_MS = [20, 50]
LONG_DURATIONS_MS = [3000, 6000]
POLL_INTERVAL_MS = 90

C_DECLARATIONS = """
#include <sched.h>
#include <time.h>
#include <unistd.h>

atomic_int x, y, spin_lock;
pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
pthread_cond_t condition = PTHREAD_COND_INITIALIZER;
_Thread_local volatile unsigned attempt_count;
_Thread_local int flag;
_Thread_local long deadline_ns;

static long read_clock_ns(void) {
  struct timespec now;
  clock_gettime(CLOCK_REALTIME, &now);
  return now.tv_sec * 1000000000 + now.tv_nsec;
}
static void set_deadline(long duration_ms) {
  deadline_ns = read_clock_ns() + duration_ms * 1000000;
}
// Reads the clock up to 100 times, which keeps the step count of a polling loop small.
static int is_before_deadline(void) {
  for (int index = 0; index < 100; ++index) {
    if (read_clock_ns() >= deadline_ns) return 0;
  }
  return 1;
}
static int wait_until_deadline(void) {
  const struct timespec deadline = {deadline_ns / 1000000000, deadline_ns % 1000000000};
  return pthread_cond_timedwait(&condition, &mutex, &deadline);
}
static int load_under_mutex(atomic_int* location) {
  pthread_mutex_lock(&mutex);
  const int value = *location;
  pthread_mutex_unlock(&mutex);
  return value;
}
"""


class Statement(NamedTuple):
    """In `c_text`, RESULT stands for the variable that the "record" instruction sets."""

    c_text: str
    instructions: list


def join_statements(*statements):
    instructions = [entry for statement in statements for entry in statement.instructions]
    return Statement(" ".join(statement.c_text for statement in statements), instructions)


def make_sleep(duration_ms):
    instructions = [("set_timer", duration_ms), ("wait_for_timer",)]
    return Statement(f"usleep({duration_ms}000);", instructions)


def make_deadline(duration_ms):
    return Statement(f"set_deadline({duration_ms});", [("set_timer", duration_ms)])


def make_store(location, value):
    return Statement(f"{location} = {value};", [("store", location, value)])


def make_test(location, value):
    return Statement(f"flag = {location} == {value};", [("test", location, value)])


LOCK = Statement("pthread_mutex_lock(&mutex);", [("lock", "mutex")])
UNLOCK = Statement("pthread_mutex_unlock(&mutex);", [("store", "mutex", 0)])
RECORD = Statement("RESULT = flag;", [("record",)])
BUSY_PAUSES = [
    Statement(text, [])
    for text in (";", "sched_yield();", "{ ++attempt_count; sched_yield(); }", "++attempt_count;")
]


def make_spin(location, value, pause, is_under_mutex):
    load = f"load_under_mutex(&{location})" if is_under_mutex else location
    instructions = [("spin", location, value)]
    if is_under_mutex:
        test = [*LOCK.instructions, ("test", location, value), *UNLOCK.instructions]
        instructions += [*test, ("jump_if", False, -4)]
    return Statement(f"while ({load} != {value}) {pause.c_text}", instructions)


def make_sleeping_poll(location, value):
    # Once the condition holds, any part of the current sleep may remain.
    remaining_sleep = [("set_timer", *range(0, POLL_INTERVAL_MS + 1, 10)), ("wait_for_timer",)]
    retry = [("test", location, value), ("jump_if", False, -4)]
    text = f"while ({location} != {value}) {make_sleep(POLL_INTERVAL_MS).c_text}"
    return Statement(text, [("spin", location, value), *remaining_sleep, *retry])


def make_bounded_poll(location, value, pause, iteration_count):
    text = (
        f"for (int n = 0; !(flag = {location} == {value}) && n < {iteration_count}; ++n) "
        + pause.c_text
    )
    # Without a sleep, only the last test of the loop has an effect.
    instructions = [("test", location, value)]
    for _ in range(iteration_count if pause.instructions else 0):
        rest = [*pause.instructions, *instructions]
        instructions = [("test", location, value), ("jump_if", True, len(rest) + 1), *rest]
    return join_statements(Statement(text, instructions), RECORD)


def make_deadline_poll(location, value, pause, duration_ms):
    text = f"while (!(flag = {location} == {value}) && is_before_deadline()) "
    loop = Statement(text + pause.c_text, [("timed_spin", location, value)])
    return join_statements(make_deadline(duration_ms), loop, RECORD)


def make_condition_wait(location, value, duration_ms, is_loop):
    """`duration_ms` is None for a wait without a timeout."""
    is_timed = duration_ms is not None
    call = "wait_until_deadline()" if is_timed else "pthread_cond_wait(&condition, &mutex)"
    wait = [("begin_wait",), ("end_wait", is_timed), *LOCK.instructions]
    wait += [("jump_if", True, -5)] * is_loop
    body = Statement(
        f"{'while' if is_loop else 'if'} ({location} != {value} && {call} == 0) {{}}",
        [("test", location, value), ("jump_if", True, len(wait) + 1), *wait],
    )
    deadline = [make_deadline(duration_ms)] if is_timed else []
    return join_statements(*deadline, LOCK, body, make_test(location, value), RECORD, UNLOCK)


def draw_duration_ms(generator):
    return generator.choice(SHORT_DURATIONS_MS + LONG_DURATIONS_MS)


def draw_wait(generator, location, value):
    pause = generator.choice(BUSY_PAUSES)
    duration_ms = draw_duration_ms(generator)
    return generator.choice(
        [
            make_spin(location, value, pause, is_under_mutex=False),
            # A loop that locks and counts without yielding has thousands of switch points.
            make_spin(location, value, generator.choice(BUSY_PAUSES[:-1]), is_under_mutex=True),
            make_bounded_poll(location, value, pause, generator.choice([0, 1, 3])),
            make_bounded_poll(location, value, pause, generator.choice([5, 12])),
            make_bounded_poll(
                location, value, make_sleep(POLL_INTERVAL_MS), generator.randint(1, 4)
            ),
            make_sleeping_poll(location, value),
            make_deadline_poll(location, value, pause, duration_ms),
            make_condition_wait(location, value, None, is_loop=generator.random() < 0.7),
            make_condition_wait(location, value, duration_ms, is_loop=True),
            make_condition_wait(location, value, duration_ms, is_loop=False),
        ]
    )


def draw_update(generator, location, value):
    statements = [make_store(location, value)]
    if generator.random() < 0.2:
        statements += [make_store(location, 1 - value), make_store(location, value)]
    pause = generator.choice(BUSY_PAUSES).c_text
    try_lock = Statement(f"while (pthread_mutex_trylock(&mutex)) {pause}", [("spin_lock", "mutex")])
    exchange = Statement(
        f"while (atomic_exchange(&spin_lock, 1)) {pause}", [("spin_lock", "spin_lock")]
    )
    locks = [
        (LOCK, UNLOCK),
        (LOCK, UNLOCK),
        (try_lock, UNLOCK),
        (exchange, make_store("spin_lock", 0)),
    ]
    if generator.random() < 0.5:
        lock, unlock = generator.choice(locks)
        statements = [lock, *statements, unlock]
    if name := generator.choice([None, "signal", "broadcast"]):
        statements.append(Statement(f"pthread_cond_{name}(&condition);", [(name,)]))
    return join_statements(*statements)


def draw_threads(generator):
    threads = [[] for _ in range(generator.choice([2, 2, 3]))]

    def insert_statement(thread, statement):
        thread.insert(generator.randint(0, len(thread)), statement)

    for location in "xy" if len(threads) == 2 else "x":
        writer, *readers = generator.sample(threads, len(threads))
        insert_statement(writer, draw_update(generator, location, 1))
        for reader in readers:
            insert_statement(reader, draw_wait(generator, location, 1))
    for _ in range(generator.randint(0, 4 - len(threads))):
        location, value = generator.choice("xy"), generator.randint(0, 1)
        sleep = make_sleep(draw_duration_ms(generator))
        test = join_statements(make_test(location, 1), RECORD)
        statement = generator.choice([sleep, sleep, test, draw_update(generator, location, value)])
        insert_statement(generator.choice(threads), statement)
    return threads


class WaitingProgram(NamedTuple):
    """`threads` has a list of Statement per thread. Each outcome set contains the previous one."""

    threads: list
    outcomes_without_stall: set
    outcomes_with_short_stalls: set
    all_outcomes: set


def make_waiting_program(seed):
    """Returns the first drawn program that has several outcomes."""
    generator = random.Random(seed)
    while True:
        threads = draw_threads(generator)
        instructions = [join_statements(*thread).instructions for thread in threads]
        resolutions_ms = (1, min(LONG_DURATIONS_MS), max(LONG_DURATIONS_MS) + 1)
        outcomes = [search_outcomes(instructions, resolution) for resolution in resolutions_ms]
        # A hang may take max_steps to detect, so most programs that have one are skipped.
        if len(outcomes[-1]) > 1 and (HANG not in outcomes[-1] or generator.random() < 0.3):
            return WaitingProgram(threads, *outcomes)


def format_c_threads(threads):
    """Returns the C statements of each thread, and the C expressions of the recorded results."""
    c_threads, results = [], []
    for thread in threads:
        c_threads.append([])
        for statement in thread:
            result = f"results[{len(results)}]"
            c_threads[-1].append(statement.c_text.replace("RESULT", result))
            results += [result] * statement.c_text.count("RESULT")
    return c_threads, results
