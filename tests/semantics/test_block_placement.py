"""Heap addresses depend little on a thread's history, and still repeat where that exposes a bug."""

import pytest

from support.compiler import compile_text
from support.executors import collect_exit_codes, explore_with_both_executors, read_profile_column

HEADER = """
    #include <malloc.h>
    #include <stdint.h>
    #include "test_threads.h"
    enum { kCount = 100 };
    static atomic_int step_counter;
    static void end_step(void) { ++step_counter; }
    __attribute__((noinline, unused))
    static void fill_container(void* volatile* blocks, int count, size_t size) {
      for (int index = 0; index < count; ++index) blocks[index] = malloc(size);
    }
"""


def list_exit_codes(client, directory, source, **settings):
    entry = {"command": [compile_text(HEADER + source)], "bound": 1, "leak_check": False} | settings
    run = explore_with_both_executors(client, directory, entry)
    assert run.report["status"] == "complete"
    return collect_exit_codes(run.list_records())


def test_addresses_of_a_container_do_not_depend_on_the_order_of_earlier_frees(client, tmp_path):
    source = """int main(void) {
        void* volatile blocks[3][kCount];
        for (int round = 0; round < 3; ++round) {
          fill_container(blocks[round], kCount, 48);
          end_step();
          for (int index = 0; index < kCount; ++index) free(blocks[round][index * 37 % kCount]);
        }
        int equal_count = 0;
        for (int index = 0; index < kCount; ++index)
          equal_count += blocks[0][index] == blocks[2][index];
        return equal_count;
      }"""
    # The deviation that suspends reuse gives only new addresses.
    assert list_exit_codes(client, tmp_path, source) == {100, 0}


def test_block_of_another_size_moves_no_address(client, tmp_path):
    source = """int main(void) {
        char* volatile blocks[3] = {malloc(200), malloc(200)};
        void* volatile other_block = malloc(3000);
        blocks[2] = malloc(200);
        return blocks[2] - blocks[1] != blocks[1] - blocks[0];
      }"""
    assert list_exit_codes(client, tmp_path, source) == {0}


def test_transferred_block_changes_no_other_address(client, tmp_path):
    source = """static void* volatile freed_block;
      static void free_block(void) { free(freed_block); }
      int main(void) {
        char* volatile blocks[3] = {malloc(200)};
        freed_block = malloc(200);
        const intptr_t stride = (char*)freed_block - blocks[0];
        RUN_THREADS(free_block);
        blocks[1] = malloc(200);
        const int is_transferred = blocks[1] == freed_block;
        end_step();
        blocks[2] = malloc(200);
        assert(blocks[2] == blocks[0] + 3 * stride || blocks[2] == freed_block);
        return is_transferred;
      }"""
    assert list_exit_codes(client, tmp_path, source) == {0, 1}


def test_temporary_does_not_use_up_a_transferred_block(client, tmp_path):
    source = """static void* volatile freed_block;
      static void free_block(void) { free(freed_block); }
      int main(void) {
        freed_block = malloc(200);
        RUN_THREADS(free_block);
        void* volatile block = malloc(200);
        free(block);
        block = malloc(200);
        return block == freed_block;
      }"""
    assert list_exit_codes(client, tmp_path, source) == {0, 1}


def test_transferred_blocks_of_one_step_are_not_one_segment_each(client, tmp_path):
    source = """static void* volatile blocks[2][kCount];
      static void replace_container(void) {
        fill_container(blocks[0], kCount, 48);
        end_step();
        for (int index = 0; index < kCount; ++index) free(blocks[0][index]);
      }
      int main(void) {
        RUN_THREADS(replace_container);
        // Only a segment with few allocations is offered a source thread, for the rest of its step.
        blocks[1][0] = malloc(48);
        atomic_thread_fence(memory_order_acquire);
        fill_container(blocks[1] + 1, kCount - 1, 48);
        int transferred_count = 0;
        for (int index = 0; index < kCount * kCount; ++index)
          transferred_count += blocks[1][index / kCount] == blocks[0][index % kCount];
        return transferred_count;
      }"""
    assert list_exit_codes(client, tmp_path, source) == {0, 100}
    [miss_count] = read_profile_column(tmp_path, "misses")
    [schedule_count] = read_profile_column(tmp_path, "schedules")
    assert miss_count * schedule_count < 50


@pytest.mark.parametrize(
    "statement", ["replace_element();", "RUN_THREADS(replace_element);"], ids=["own", "other"]
)
def test_element_of_a_container_is_reused_without_a_deviation(client, tmp_path, statement):
    source = f"""static void* volatile blocks[kCount];
      static void replace_element(void) {{
        free(blocks[50]);
        end_step();
        exit(malloc(48) == blocks[50]);
      }}
      int main(void) {{
        fill_container(blocks, kCount, 48);
        end_step();
        {statement}
      }}"""
    assert list_exit_codes(client, tmp_path, source, bound=0) == {1}


def test_containers_that_other_threads_free_need_bounded_memory(client, tmp_path):
    source = """static void* volatile blocks[2][kCount];
      static pthread_barrier_t barrier;
      static void exchange_containers(int own) {
        for (int round = 0; round < 20; ++round) {
          fill_container(blocks[own], kCount, 20000);
          pthread_barrier_wait(&barrier);
          for (int index = 0; index < kCount; ++index) free(blocks[!own][index]);
          pthread_barrier_wait(&barrier);
        }
      }
      static void run_peer(void) { exchange_containers(1); }
      int main(void) {
        pthread_barrier_init(&barrier, NULL, 2);
        const pthread_t peer = start_thread(run_peer);
        exchange_containers(0);
        join_thread(peer);
      }"""
    settings = {"bound": 0, "max_switches": 0, "memory_limit_mib": 16}
    assert list_exit_codes(client, tmp_path, source, **settings) == {0}


def test_blocks_beyond_a_full_pool_are_distinct_and_counted(client, tmp_path):
    source = """enum { kBlockCount = 300000 };
      static void* volatile blocks[kBlockCount];
      int main(void) {
        const size_t initial_bytes = mallinfo2().uordblks;
        fill_container(blocks, kBlockCount, 16);
        for (int index = 0; index < kBlockCount; ++index) *(int*)blocks[index] = index;
        assert(mallinfo2().uordblks == initial_bytes + 16 * kBlockCount);
        for (int index = 0; index < kBlockCount; ++index) {
          assert(*(int*)blocks[index] == index);
          free(blocks[index]);
        }
        assert(mallinfo2().uordblks == initial_bytes);
      }"""
    assert list_exit_codes(client, tmp_path, source, bound=0) == {0}


def test_underflow_of_the_first_block_of_a_size_is_reported(client):
    source = """int main(void) {
        volatile char* volatile block = malloc(7000);
        block[-1];
        free((void*)block);
      }"""
    program = client.explore_program(compile_text(HEADER + source)).get_program()
    assert [bug["kind"] for bug in program["bugs"]] == ["buffer_overflow"]


def test_aligned_blocks_of_a_page_or_more_are_reused_and_checked(client):
    source = """int main(void) {
        void* volatile blocks[2];
        for (size_t alignment = 16; alignment <= 8192; alignment *= 2) {
          for (int index = 0; index < 2; ++index) {
            blocks[index] = aligned_alloc(alignment, 8192);
            assert((uintptr_t)blocks[index] % alignment == 0);
            assert(malloc_usable_size(blocks[index]) == 8192);
            free(blocks[index]);
          }
          assert(blocks[0] == blocks[1]);
        }
        free(blocks[1]);
      }"""
    program = client.explore_program(compile_text(HEADER + source)).get_program()
    assert [bug["kind"] for bug in program["bugs"]] == ["use_after_free"]


def test_block_that_a_transferred_one_has_replaced_has_no_stale_red_zone(client, tmp_path):
    source = """static void* volatile freed_block;
      static void free_block(void) { free(freed_block); }
      int main(void) {
        freed_block = malloc(40000);
        RUN_THREADS(free_block);
        char* volatile block = malloc(40000);
        const int is_transferred = block == freed_block;
        end_step();
        free(block);
        block = malloc(40900);
        block[40100] = 1;
        return is_transferred;
      }"""
    assert list_exit_codes(client, tmp_path, source) == {0, 1}


@pytest.mark.parametrize("freed_block", ["other_block", "blocks[50]"])
def test_bulk_site_reuses_the_single_block_that_was_freed_last(client, tmp_path, freed_block):
    source = f"""static void* volatile blocks[kCount];
      static void* volatile other_block;
      static void replace_block(void) {{
        fill_container(blocks, kCount, 48);
        end_step();
        free(blocks[3]);
        free({freed_block});
        end_step();
        fill_container(blocks, 1, 48);
        exit(blocks[0] == {freed_block});
      }}
      int main(void) {{
        other_block = malloc(48);
        RUN_THREADS(replace_block);
      }}"""
    assert list_exit_codes(client, tmp_path, source, bound=0) == {1}
