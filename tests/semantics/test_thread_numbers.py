"""After 255 threads, a new thread gets the number of one that is joined, or detached and ended."""

import pytest

from support.compiler import compile_text
from support.executors import explore_with_both_executors


def explore_threads(client, directory, loop_body, ending="", **settings):
    """Main creates 600 threads, each of which checks that it starts afresh."""
    binary = compile_text(f"""
        #include <semaphore.h>
        #include "test_threads.h"
        static pthread_key_t key;
        static sem_t finished;
        _Thread_local int local_value = 7;
        int shared_count;
        static void* run_task(void* argument) {{
          assert(local_value++ == 7 && pthread_getspecific(key) == NULL);
          pthread_setspecific(key, &key);
          ++shared_count;
          sem_post(&finished);
          return argument;
        }}
        static void add_one(void) {{ ++shared_count; }}
        int main(void) {{
          pthread_key_create(&key, NULL);
          pthread_t first_thread;
          pthread_create(&first_thread, NULL, run_task, &key);
          sem_wait(&finished);
          for (int index = 0; index < 600; ++index) {{
            pthread_t thread;
            pthread_create(&thread, NULL, run_task, NULL);
            sem_wait(&finished);
            {loop_body}
          }}
          void* result;
          assert(pthread_join(first_thread, &result) == 0 && result == &key);
          assert(shared_count == 601);
          {ending}
        }}""")
    entry = {"command": [binary], "bound": 0, "max_switches": 0, **settings}
    return explore_with_both_executors(client, directory, entry)


@pytest.mark.parametrize("release", ["pthread_join(thread, NULL);", "pthread_detach(thread);"])
def test_released_threads_do_not_count(client, tmp_path, release):
    settings = {"bound": 1, "max_switches": 1, "max_switch_step": 12}
    assert explore_threads(client, tmp_path, release, **settings).exit_code == 0


def test_race_between_threads_with_reused_numbers_is_found(client, tmp_path):
    run = explore_threads(
        client, tmp_path, "join_thread(thread);", "RUN_THREADS(add_one, add_one);"
    )
    assert [bug["kind"] for bug in run.get_program()["bugs"]] == ["data_race"]


def test_unjoined_threads_keep_their_numbers(client, tmp_path):
    (group,) = explore_threads(client, tmp_path, "").get_program()["blocked"]
    assert "more than 255 threads that are running or not yet joined" in group["cause"]
