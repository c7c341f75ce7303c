"""A new thread may get the thread-local storage of a joined one, with its initial values."""

import pytest

from support.compiler import compile_text
from support.executors import collect_exit_codes, explore_with_both_executors

REUSING_SOURCE = """#include <ctype.h>
#include <errno.h>
#include "test_threads.h"
int destructor_count, reuse_count;
struct Owner { int value = 7; ~Owner() { ++destructor_count; } };
thread_local Owner owner;
thread_local int counter;
int* published;
static void increment_counter() { ++*published; }
static void use_storage() {
  assert(owner.value++ == 7 && counter == 0 && errno == 0 && isdigit('0' + counter));
  errno = EINTR;
  reuse_count += published == &counter;
  published = &counter;
  RUN_THREADS(increment_counter);
  assert(__atomic_fetch_add(&counter, 1, __ATOMIC_RELAXED) == 1);
  pthread_exit(nullptr);
}
int main() {
  for (int index = 0; index < 3; ++index) RUN_THREADS(use_storage);
  assert(destructor_count == 3);
  return reuse_count;
}"""


def test_reused_storage_is_initialized_and_accessible(client, tmp_path):
    binary = compile_text(REUSING_SOURCE, "reuse.cpp")
    run = explore_with_both_executors(client, tmp_path, {"command": [binary], "bound": 2})
    assert collect_exit_codes(run.list_records()) == {0, 1, 2}


@pytest.mark.parametrize(
    ("owner_statements", "main_statements"),
    [("", "read_variable();"), ("start_thread(read_variable); usleep(1);", "")],
    ids=["after_end", "unordered_with_end"],
)
def test_reused_storage_ends_with_its_thread(client, tmp_path, owner_statements, main_statements):
    source = f"""#include <unistd.h>
        #include "test_threads.h"
        _Thread_local int variable;
        int *published, is_reused, result;
        static void read_variable(void) {{ if (is_reused) result = *published; }}
        static void publish_variable(void) {{ published = &variable; }}
        static void reuse_variable(void) {{
          is_reused = published == &variable;
          {owner_statements}
        }}
        int main(void) {{
          RUN_THREADS(publish_variable);
          RUN_THREADS(reuse_variable);
          {main_statements}
        }}"""
    entry = {"command": [compile_text(source)], "bound": 1}
    run = explore_with_both_executors(client, tmp_path, entry)
    assert [bug["kind"] for bug in run.get_program()["bugs"]] == ["use_after_free"]


def test_storage_of_each_joined_thread_is_reused_in_reverse_order(client, tmp_path):
    source = """#include "test_threads.h"
        _Thread_local int variable;
        size_t addresses[4];
        #define SAVE(n) static void save##n(void) { addresses[n] = (size_t)&variable; }
        SAVE(0) SAVE(1) SAVE(2) SAVE(3)
        int main(void) {
          RUN_THREADS(save0, save1);
          RUN_THREADS(save2, save3);
          return (addresses[2] == addresses[1]) + 2 * (addresses[3] == addresses[0]);
        }"""
    entry = {"command": [compile_text(source)], "bound": 2}
    run = explore_with_both_executors(client, tmp_path, entry)
    assert collect_exit_codes(run.list_records()) == {0, 1, 3}


@pytest.mark.xfail(reason="only a joined thread's storage is offered")
def test_reuse_of_the_storage_of_a_detached_thread(client):
    source = """#include <unistd.h>
        #include "test_threads.h"
        _Thread_local int variable;
        atomic_size_t owner;
        static void claim_slot(void) {
          assert(atomic_exchange(&owner, (size_t)&variable) != (size_t)&variable);
        }
        int main(void) {
          pthread_detach(start_thread(claim_slot));
          sleep(1);
          RUN_THREADS(claim_slot);
        }"""
    assert client.explore_program(compile_text(source)).exit_code == 1


@pytest.mark.xfail(reason="the reuse of this address is not offered")
@pytest.mark.parametrize("variable", ["errno", "local"])
def test_reuse_of_other_addresses_of_a_thread(client, variable):
    source = f"""#include <errno.h>
        #include "test_threads.h"
        size_t owner;
        static void claim_slot(void) {{
          int local;
          assert(owner != (size_t)&{variable});
          owner = (size_t)&{variable};
        }}
        int main(void) {{ RUN_THREADS(claim_slot); RUN_THREADS(claim_slot); }}"""
    bugs = client.explore_program(compile_text(source)).get_program()["bugs"]
    assert [bug["kind"] for bug in bugs] == ["assertion"]
