"""ThreadSanitizer's mutex annotations hide the races of a mutex's own code, and nothing else."""

from semantics.finding_lines import check_finding_lines
from support.compiler import compile_text
from support.executors import explore_with_both_executors

PROLOGUE = """#include <sanitizer/tsan_interface.h>
#include "test_threads.h"
static int lock_word;
static volatile int hint, predicate_count, outside_count;
"""


def test_only_accesses_between_annotations_are_ignored(client, tmp_path):
    source = f"""{PROLOGUE}static void use_mutex(void) {{
      __tsan_mutex_pre_signal(&lock_word, 0);
      ++hint;
      __tsan_mutex_post_signal(&lock_word, 0);
      __tsan_mutex_pre_lock(&lock_word, __tsan_mutex_try_lock);
      ++hint;
      __tsan_mutex_pre_divert(&lock_word, 0);
      ++predicate_count;  // finding
      __tsan_mutex_post_divert(&lock_word, 0);
      __atomic_fetch_add(&hint, 1, __ATOMIC_RELAXED);
      __tsan_mutex_post_lock(&lock_word, __tsan_mutex_try_lock | __tsan_mutex_try_lock_failed, 0);
      __tsan_mutex_pre_unlock(&lock_word, 0);
      ++hint;
      __tsan_mutex_post_unlock(&lock_word, 0);
      ++outside_count;  // finding
    }}
    static void write_hint(void) {{ hint = 0; }}
    int main(void) {{ RUN_THREADS(use_mutex, use_mutex, write_hint); }}"""
    run = explore_with_both_executors(
        client, tmp_path, {"command": [compile_text(source)], "bound": 0}
    )
    check_finding_lines(run, source, "data_race")


def test_atomic_access_between_annotations_needs_valid_memory(client):
    source = f"""{PROLOGUE}int main(void) {{
      int* volatile word = calloc(1, sizeof *word);
      free(word);
      __tsan_mutex_pre_unlock(word, 0);
      __atomic_store_n(word, 0, __ATOMIC_RELEASE);
      __tsan_mutex_post_unlock(word, 0);
    }}"""
    (bug,) = client.explore_program(compile_text(source)).get_program()["bugs"]
    assert bug["kind"] == "use_after_free"
