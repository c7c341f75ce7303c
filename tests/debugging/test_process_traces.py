"""Traces and gdb show the process of each thread."""

import json

from debugging.test_gdb import run_gdb_commands
from support.client import run_heddle
from support.compiler import compile_text

SOURCE = """#include "test_processes.h"
volatile int value = 1;
static void check_value(void) { assert(value == 1); }
static void run_child(void) { value = 2; RUN_THREADS(check_value); }
int main(void) {
  const pid_t child = start_child(run_child);
  value = 3;
  join_child(child);
}"""


def replay_root(binary, *options):
    return run_heddle("replay", "--prefix", "root", *options, "--", binary, exit_codes=(1,)).stdout


def test_trace_names_the_process_of_each_thread():
    binary = compile_text(SOURCE)
    text = replay_root(binary)
    processes, threads = text.splitlines()[:2]
    columns = [threads.index(f"thread {thread}") for thread in range(3)]
    assert [processes[column:][:8] for column in columns] == ["pid 1000", "pid 1001", "pid 1001"]
    assert "fork process 1001 (thread 1)" in text
    assert "thread 2 of process 1001:" in text

    trace = json.loads(replay_root(binary, "--format", "json"))
    pairs = {(step["thread"], step["process"]) for step in trace["steps"]}
    assert pairs == {(0, 1000), (1, 1001), (2, 1001)}
    assert trace["findings"][0]["sites"][0]["process"] == 1001


def test_trace_with_narrow_columns_lists_the_processes():
    children = "static void run(void) {} int main(void) { for (int count = 0; count < 9; ++count)"
    source = f'#include "test_processes.h"\n{children} join_child(start_child(run)); abort(); }}'
    rows = [row.strip() for row in replay_root(compile_text(source)).splitlines()]
    assert rows[:10] == [f"pid {1000 + thread}: T{thread}" for thread in range(10)]


def test_gdb_reads_the_memory_of_each_process():
    failure, own_value, parent_value, parent_backtrace, restored_value = run_gdb_commands(
        "root",
        [compile_text(SOURCE)],
        "print value",
        "heddle-apply 1 print value",
        "heddle-apply 1 backtrace",
        "print value",
    )
    assert "failure in thread 2 of process 1001 (gdb thread 3)" in failure
    assert own_value.endswith("= 2\n") and "= 2\n" in restored_value
    assert "thread 0 of process 1000" in parent_value and parent_value.endswith("= 3\n")
    assert " join_child (" in parent_backtrace and " run_child (" not in parent_backtrace
