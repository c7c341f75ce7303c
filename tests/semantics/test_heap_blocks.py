"""Memory errors that depend on how the runtime's allocator treats a block."""

import pytest

from support.compiler import compile_text

HEADER = '#include "test_threads.h"\n'


def list_bug_kinds(client, source, file_name="program.c"):
    program = client.explore_program(compile_text(HEADER + source, file_name)).get_program()
    return [bug["kind"] for bug in program["bugs"]]


def test_first_realloc_of_a_block_moves_it_after_many_other_moves(client):
    source = """int main(void) {
        char* volatile block = malloc(1 << 20);
        for (int index = 0; index < 8; ++index) block = realloc(block, 1 << 20);
        block = malloc(1000);
        volatile char* stale_pointer = block;
        block = realloc(block, 1008);
        *stale_pointer = 1;
      }"""
    assert list_bug_kinds(client, source) == ["use_after_free"]


def test_uninitialized_mutex_behind_a_large_member(client):
    source = """struct Log { char buffer[100000]; pthread_mutex_t mutex; };
      int main(void) {
        struct Log* log = malloc(sizeof *log);
        pthread_mutex_lock(&log->mutex);
      }"""
    assert list_bug_kinds(client, source) == ["crash"]


def test_allocation_by_nothrow_new_is_a_write(client):
    source = """#include <new>
      int* block;
      static void publish_block() {
        __atomic_store_n(&block, new (std::nothrow) int, __ATOMIC_RELAXED);
      }
      static void fill_block() {
        if (int* published = __atomic_load_n(&block, __ATOMIC_RELAXED)) *published = 1;
      }
      int main() { RUN_THREADS(publish_block, fill_block); }"""
    assert list_bug_kinds(client, source, "program.cpp") == ["data_race"]


@pytest.mark.xfail(reason="only 16 KiB at each end of a new block have a pattern")
def test_uninitialized_mutex_between_large_members(client):
    source = """struct Log { char input[100000]; pthread_mutex_t mutex; char output[100000]; };
      int main(void) {
        struct Log* log = malloc(sizeof *log);
        pthread_mutex_lock(&log->mutex);
      }"""
    assert list_bug_kinds(client, source) == ["crash"]


@pytest.mark.parametrize(
    ("job_count", "free_count"),
    [
        (16, 0),
        (17, 0),
        (17, 15),
        pytest.param(17, 16, marks=pytest.mark.xfail(reason="a bulk site skips the free list")),
    ],
)
def test_aba_after_many_allocations_of_the_same_size(client, job_count, free_count):
    source = """#include <atomic>
        #include <cassert>
        #include <cstdlib>
        #include <thread>
        struct Configuration { int value; };
        struct Job { int id; };
        std::atomic<Configuration*> current;
        std::atomic<int> version;
        Job* volatile jobs[32];
        int main(int, char** arguments) {
          const int job_count = std::atoi(arguments[1]);
          const int free_count = std::atoi(arguments[2]);
          Configuration* const first = current = new Configuration{1};
          std::thread writer([=] {
            for (int index = 0; index < job_count; ++index) jobs[index] = new Job{index};
            Configuration* const previous = current.exchange(nullptr);
            for (int index = 0; index < free_count; ++index) delete jobs[index];
            delete previous;
            ++version;
            current = new Configuration{2};
          });
          assert(version == 0 || current != first);
          writer.join();
        }"""
    run = client.explore_program(compile_text(source, "program.cpp"), job_count, free_count)
    assert [bug["kind"] for bug in run.get_program()["bugs"]] == ["assertion"]
