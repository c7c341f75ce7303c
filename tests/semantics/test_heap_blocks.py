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
        static char* volatile small_block;
        small_block = malloc(1000);
        volatile char* stale_pointer = small_block;
        small_block = realloc(small_block, 1008);
        *stale_pointer = 1;
        free(block);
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
    [(16, 0), (17, 0), (17, 15), (17, 16), (32, 32)],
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


def test_aba_after_reclaiming_many_single_blocks(client):
    source = """static void* nodes[40];
      static void* volatile cache[17];
      static void* head;
      static int version;
      __attribute__((noinline)) static void fill_cache(int count) {
        for (int index = 0; index < count; ++index) cache[index] = malloc(24);
      }
      static void replace_head(void) {
        fill_cache(17);
        __atomic_store_n(&head, NULL, __ATOMIC_SEQ_CST);
        for (int index = 0; index < 40; ++index) free(nodes[index]);
        __atomic_store_n(&version, 1, __ATOMIC_SEQ_CST);
        fill_cache(1);
        __atomic_store_n(&head, cache[0], __ATOMIC_SEQ_CST);
      }
      int __lsan_is_turned_off(void) { return 1; }
      static void compare_head(void) {
        if (__atomic_load_n(&version, __ATOMIC_SEQ_CST) == 0) return;
        assert(__atomic_load_n(&head, __ATOMIC_SEQ_CST) != nodes[39]);
      }
      int main(void) {
        for (int index = 0; index < 40; ++index) {
          __atomic_store_n(&head, nodes[index] = malloc(24), __ATOMIC_SEQ_CST);
        }
        RUN_THREADS(replace_head, compare_head);
      }"""
    assert list_bug_kinds(client, source) == ["assertion"]


@pytest.mark.parametrize(("block_count", "stale_index"), [(2, 0), (3, 1), (40, 0), (40, 38)])
def test_temporaries_are_reused_last_in_first_out(client, block_count, stale_index):
    source = f"""static char* volatile blocks[{block_count}];
      __attribute__((noinline)) static void allocate_blocks(char* volatile* array, int count) {{
        for (int index = 0; index < count; ++index) array[index] = malloc(24);
      }}
      static void use_stale_pointer(void) {{
        char* volatile new_blocks[{block_count}];
        allocate_blocks(blocks, {block_count});
        for (int index = 0; index < {block_count}; ++index) free(blocks[index]);
        allocate_blocks(new_blocks, {block_count - stale_index - 1});
        *blocks[{stale_index}] = 1;
      }}
      static void do_nothing(void) {{}}
      int main(void) {{ RUN_THREADS(use_stale_pointer, do_nothing); }}"""
    assert list_bug_kinds(client, source) == ["use_after_free"]
