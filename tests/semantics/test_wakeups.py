"""Each event that lets a waiting or spinning thread continue enables it, and no other wait."""

import pytest

from support.compiler import compile_text
from support.executors import explore_with_both_executors

HEADER = """
#include <errno.h>
#include <fcntl.h>
#include <semaphore.h>
#include <signal.h>
#include <stdio.h>
#include <sys/mman.h>
#include <unistd.h>
#include "test_deadline.h"
#include "test_futex.h"
#include "test_threads.h"
"""


def check_source_passes(client, directory, source, **settings):
    entry = {"command": [compile_text(HEADER + source)], "bound": 1, "max_steps": 20_000}
    run = explore_with_both_executors(client, directory, entry | settings)
    assert run.exit_code == 0, run.get_program()


@pytest.mark.parametrize(
    "statements",
    [
        "pthread_cond_signal(&condition); pthread_kill(waiter, SIGUSR1);",
        "pthread_kill(waiter, SIGUSR1); usleep(500); pthread_cond_signal(&condition);",
    ],
    ids=["before_handler", "during_handler"],
)
def test_waits_of_a_handler_neither_see_nor_lose_a_wakeup(client, tmp_path, statements):
    source = f"""
        static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
        static pthread_cond_t condition = PTHREAD_COND_INITIALIZER;
        static atomic_int word, is_ready;
        static void pause_thread(int signal_number) {{
          wait_on_futex(&word, 0, &(struct timespec){{.tv_nsec = 1000000}});
          usleep(1000);
        }}
        static void wait_until_ready(void) {{
          pthread_mutex_lock(&mutex);
          while (!is_ready) pthread_cond_wait(&condition, &mutex);
          pthread_mutex_unlock(&mutex);
        }}
        int main(void) {{
          signal(SIGUSR1, pause_thread);
          const pthread_t waiter = start_thread(wait_until_ready);
          usleep(1000);
          pthread_mutex_lock(&mutex);
          is_ready = 1;
          {statements}
          pthread_mutex_unlock(&mutex);
          join_thread(waiter);
        }}"""
    check_source_passes(client, tmp_path, source)


@pytest.mark.parametrize(
    ("condition", "change"),
    [
        ("*word != 0", "assert(ftruncate(descriptor, 1) == 0);"),
        (
            "pthread_rwlock_tryrdlock(&lock) != 0",
            "pthread_rwlock_timedwrlock(&lock, get_deadline(CLOCK_REALTIME));",
        ),
    ],
    ids=["truncation", "writer_timeout"],
)
def test_spinning_thread_sees_a_change_without_an_operation(client, tmp_path, condition, change):
    source = f"""
        pthread_rwlock_t lock = PTHREAD_RWLOCK_WRITER_NONRECURSIVE_INITIALIZER_NP;
        static atomic_int* word;
        static int descriptor;
        static sem_t finished;
        static void make_change(void) {{ usleep(1000); {change} }}
        static void poll_condition(void) {{
          usleep({2000 if "lock" in condition else 0});
          while ({condition}) usleep(100);
          sem_post(&finished);
        }}
        int main(void) {{
          descriptor = fileno(tmpfile());
          assert(write(descriptor, (int[]){{1, 1}}, 8) == 8);
          word = (atomic_int*)mmap(NULL, 8, PROT_READ, MAP_SHARED, descriptor, 0) + 1;
          sem_init(&finished, 0, 0);
          pthread_rwlock_rdlock(&lock);
          start_thread(make_change);
          start_thread(poll_condition);
          assert(sem_timedwait(&finished, &(struct timespec){{time(NULL) + 7200}}) == 0);
        }}"""
    check_source_passes(client, tmp_path, source)


@pytest.mark.parametrize(
    ("increment", "pause", "awaited_count"),
    [(1, "sched_yield();", 0), (-1, ";", 0), (1, ";", 2)],
    ids=["yields", "negative_count", "raised_count"],
)
def test_readers_that_back_off_let_a_spinning_thread_proceed(
    client, tmp_path, increment, pause, awaited_count
):
    source = f"""
        static atomic_int reader_count, has_writer = 1;
        static void enter_reader(void) {{
          while (reader_count += {increment}, has_writer) {{ reader_count -= {increment}; {pause} }}
        }}
        int main(void) {{
          start_thread(enter_reader);
          start_thread(enter_reader);
          while (reader_count != {awaited_count}) {pause}
        }}"""
    # Each round before the count is raised has free switches.
    settings = {"max_switches": 1} if awaited_count != 0 else {}
    check_source_passes(client, tmp_path, source, **settings)
