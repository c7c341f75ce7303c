"""Heap pools, dead registers and reductions change no record (docs/contributors/executors.md)."""

import pytest

from semantics.batches import list_batch_indexes
from semantics.reduction_programs import generate_assembly
from support.compiler import COMPILERS, compile_program, compile_text
from support.executors import compare_executors, explore_with_both_executors, read_profile_column

BUFFER_SIZE = 3 * 4096  # Of checksum_loops.c.
# The arguments of checksum_loops.c, and the outcomes of their schedules.
CHECKSUM_SCENARIOS = {
    ("locked_write", 5000): {"pass"},
    ("own_write", 5000): {"pass"},
    ("unlocked_write", -1): {"pass"},
    ("unlocked_write", 5000): {"pass", "data_race"},
    ("unlocked_write", BUFFER_SIZE - 2): {"pass", "data_race"},
    ("unlocked_write", BUFFER_SIZE): {"pass"},
    ("free", 0): {"pass", "use_after_free"},
    ("unmapped", 4096): {"crash"},
    ("returned_frame", 0): {"use_after_free"},
    ("access_limit", 0): {"pass", "hang"},
}

pytestmark = pytest.mark.usefixtures("unconditional_memoization")


@pytest.mark.parametrize("seed", list_batch_indexes(1))
def test_generated_reductions_change_no_record(client, tmp_path, seed):
    assembly = tmp_path / "loops.s"
    assembly.write_text(generate_assembly(seed, family_count=40))
    binary = compile_program("fixtures/generated_reductions.c", assembly)
    entry = {"command": [binary], "bound": 0, "allow_uninstrumented": ["reduce_*"]}
    run = explore_with_both_executors(client, tmp_path, entry)
    assert run.report["status"] == "complete"
    assert run.get_program()["statistics"]["fallback_reasons"] == []


@pytest.mark.parametrize("compiler", COMPILERS)
def test_checksum_reductions_change_no_record(client, tmp_path, compiler):
    binary = compile_program("fixtures/checksum_loops.c", compiler=compiler, flags=["-O2"])
    names = {scenario: "{}_{}".format(*scenario) for scenario in CHECKSUM_SCENARIOS}
    entries = [
        {"name": name, "command": [binary, *scenario], "bound": 1, "max_step_accesses": 10**6}
        | {"leak_check": False}
        for scenario, name in names.items()
    ]
    comparison = compare_executors(client, tmp_path, entries)
    assert {
        scenario: {record["outcome"] for record in comparison.check_program(name)}
        for scenario, name in names.items()
    } == CHECKSUM_SCENARIOS


def test_dead_register_causes_no_miss(client, tmp_path):
    """rbx holds a ticket that differs between schedules, and the long segment overwrites it."""
    assembly = tmp_path / "worker.s"
    assembly.write_text("""
        .globl run_worker
        .type run_worker, @function
        run_worker:
          push %rbx
          call take_ticket
          mov %eax, %ebx
          lea ticket_counter(%rip), %rdi
          mov $5, %esi
          call __tsan_atomic32_store@PLT
          xor %ebx, %ebx
          call do_work
          pop %rbx
          ret
        .size run_worker, . - run_worker
        .section .note.GNU-stack, "", @progbits
        """)
    source = tmp_path / "main.c"
    source.write_text("""
        #include "test_threads.h"
        atomic_int ticket_counter, increment_counter;
        void run_worker(void);
        int take_ticket(void) { return increment_counter; }
        void do_work(void) {
          static volatile int sum;
          for (int index = 0; index < 10000; ++index) sum += index;
        }
        static void increment(void) {
          for (int index = 0; index < 20; ++index) ++increment_counter;
        }
        int main(void) { RUN_THREADS(increment, run_worker); }""")
    entry = {"command": [compile_program(source, assembly)], "bound": 1}
    run = explore_with_both_executors(client, tmp_path, entry | {"allow_uninstrumented": ["run_*"]})
    executed_percent = read_profile_column(tmp_path, "executed")[0]
    assert executed_percent / 100 * run.get_program()["schedule_count"] < 5


def test_frame_pointer_is_no_dead_register(client, tmp_path):
    """A race in a library header is located at its caller, which the unwinder finds through rbp."""
    source = """
        #include "test_threads.h"
        static atomic_int flag;
        int shared_value;
        #line 1 "/usr/include/c++/12/bits/library.h"
        __attribute__((noinline)) static void write_value(void) {
          atomic_load_explicit(&flag, memory_order_relaxed);
          shared_value = 1;
        }
        #line 100 "program.c"
        static void call_writer(void) {
          write_value();
          atomic_load_explicit(&flag, memory_order_relaxed);
        }
        int main(void) { RUN_THREADS(call_writer, call_writer); }"""
    binary = compile_text(source, flags=["-O1", "-fno-omit-frame-pointer"])
    entry = {"command": [binary], "bound": 1}
    program = explore_with_both_executors(client, tmp_path, entry).get_program()
    assert [bug["kind"] for bug in program["bugs"]] == ["data_race"]
    assert program["statistics"]["fallback_reasons"] == []
