"""Leaks and uninitialized reads, under both executors."""

import re

import pytest

from support.compiler import compile_program, compile_text
from support.executors import compare_executors, explore_with_both_executors
from support.paths import PROGRAMS_DIRECTORY

SOURCE = PROGRAMS_DIRECTORY / "fixtures/leak_scenarios.c"
SCENARIOS = re.findall(r"SCENARIO\((?!function)(\w+)\)", SOURCE.read_text())


def list_marked_lines(scenario):
    lines = enumerate(SOURCE.read_text().splitlines(), start=1)
    return {f"{SOURCE.name}:{number}" for number, line in lines if line.endswith(f": {scenario}")}


def list_bugs(program):
    return {(bug["kind"], bug["location"]) for bug in program["bugs"]}


@pytest.mark.parametrize("arguments", [[], ["early"]], ids=["in_thread", "before_snapshot"])
def test_exactly_the_marked_blocks_leak(client, tmp_path, arguments):
    binary = compile_program(SOURCE)
    entries = [
        {"name": name, "command": [binary, name, *arguments], "bound": 1} for name in SCENARIOS
    ]
    comparison = compare_executors(client, tmp_path, entries)
    for name in SCENARIOS:
        comparison.check_program(name)
        expected = {("memory_leak", line) for line in list_marked_lines(name)}
        assert list_bugs(comparison.run.get_program(name)) == expected, name
        causes = comparison.list_fallback_causes(name)
        assert [cause for cause in causes if "possible" in cause] == [], name


@pytest.mark.parametrize("setting", ["leak_check", "race_check"])
def test_setting_turns_the_check_off(client, setting):
    options = ["--no-" + setting.replace("_", "-"), "--bound", 0]
    run = client.explore_program(compile_program(SOURCE), "drop_list", options=options)
    assert (run.exit_code, run.get_program()["leak_check"]) == (0, False)


@pytest.mark.parametrize(
    ("rule", "bug_count"), [("leak:drop_blocks", 0), ("leak:strdup", 6), ("race:drop_blocks", 7)]
)
def test_suppression_matches_the_allocation(client, tmp_path, rule, bug_count):
    (tmp_path / "rules").write_text(rule)
    options = ["--suppressions", tmp_path / "rules", "--bound", 0]
    run = client.explore_program(compile_program(SOURCE), "drop_blocks", options=options)
    assert len(run.get_program()["bugs"]) == bug_count


def test_witness_of_another_schedule_hides_no_leak(client, tmp_path):
    """Each schedule ends with two blocks in use. A lost update makes one of them unreachable."""
    binary = compile_text("""
        #include "test_threads.h"
        static void* _Atomic head;
        static void push_node(void) {
          void** node = malloc(sizeof *node);
          *node = head;
          head = node;
        }
        int main(void) { RUN_THREADS(push_node, push_node); }""")
    run = explore_with_both_executors(client, tmp_path, {"command": [binary]})
    outcomes = {(row.preemption_count > 0, row.outcome) for row in run.list_schedules()}
    assert outcomes == {(False, "pass"), (True, "pass"), (True, "memory_leak")}


@pytest.mark.usefixtures("unconditional_memoization")
def test_witness_in_an_unmapped_page_hides_no_leak(client, tmp_path):
    binary = compile_text("""
        #include <sanitizer/lsan_interface.h>
        #include <sys/mman.h>
        #include "test_threads.h"
        static void** region;
        static atomic_int is_closing, step_count;
        static void unmap_if_closing(void) {
          *region = malloc(8);
          munmap(region + (is_closing ? 0 : 512), 4096);
        }
        static void start_closing(void) { is_closing = 1; }
        int main(void) {
          region = mmap(NULL, 8192, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
          __lsan_register_root_region(region, 8);
          RUN_THREADS(unmap_if_closing, start_closing);
          for (int index = 0; index < 10; ++index) ++step_count;
        }""")
    run = explore_with_both_executors(client, tmp_path, {"command": [binary]})
    assert {row.outcome for row in run.list_schedules()} == {"pass", "memory_leak"}
    assert run.get_program()["statistics"]["fallback_reasons"] == []


@pytest.mark.parametrize(
    ("initialization", "access", "is_bug"),
    [
        ("", "atomic_load(&node->count)", True),
        ("", "atomic_fetch_add(&node->count, 1)", True),
        ("node->count = 0", "atomic_load(&node->flag)", True),
        ("node->count = 0", "atomic_load(&node->count)", False),
        ("", "atomic_exchange(&node->count, 1)", False),
        ("node->count = 0xbebebebe", "atomic_load(&node->count)", False),
        ("memset(node, 0xbe, sizeof *node)", "atomic_load(&node->flag)", False),
    ],
)
def test_atomic_read_of_unwritten_bytes(client, tmp_path, initialization, access, is_bug):
    binary = compile_text(f"""
        #include <string.h>
        #include "test_threads.h"
        static struct {{ atomic_uint count; atomic_uchar flag; }}* node;
        static void create_node(void) {{ node = malloc(sizeof *node); {initialization}; }}
        static void access_node(void) {{ (void){access}; }}
        int main(int argument_count, char** arguments) {{
          argument_count > 1 ? create_node() : join_thread(start_thread(create_node));
          RUN_THREADS(access_node, access_node);
          free(node);
        }}""")
    entries = [
        {"name": name, "command": [binary, *arguments], "bound": 0}
        for name, arguments in [("late", []), ("early", ["early"])]
    ]
    comparison = compare_executors(client, tmp_path, entries)
    for name in ("late", "early"):
        comparison.check_program(name)
        expected = {("uninitialized_read", "program.c:6")} if is_bug else set()
        assert list_bugs(comparison.run.get_program(name)) == expected


SPECULATIVE_LOAD = """
    #include "test_threads.h"
    static atomic_int top, version, *_Atomic elements;
    static void steal_element(void) {
      int index = top;
      int element = atomic_load(&elements)[index];
      atomic_thread_fence(memory_order_seq_cst);
      if (VALIDATION) assert(element == 1);
    }
    static void pop_and_grow(void) {
      ++top;
      atomic_int* grown = malloc(2 * sizeof *grown);
      grown[1] = 1;
      elements = grown;
    }
    int main(int argument_count, char** arguments) {
      static atomic_int initial[] = {1, 1};
      elements = initial;
      if (argument_count > 1) start_thread(steal_element), pop_and_grow(), exit(0);
      RUN_THREADS(steal_element, pop_and_grow);
    }"""


@pytest.mark.parametrize(
    ("validation", "rule", "is_bug"),
    [
        ("atomic_compare_exchange_strong(&top, &index, index)", "", False),
        ("atomic_compare_exchange_weak(&top, &index, index + version)", "", False),
        ("atomic_compare_exchange_strong(&version, &(int){0}, 1) && 0", "", True),
        ("atomic_compare_exchange_strong(&top, &element, 1) && 0", "", True),
        ("top == index", "", True),
        ("top == index", "race:steal_element", True),
        ("top == index", "uninitialized:steal_element", False),
    ],
    ids=["strong", "weak", "success", "compared", "load", "race_rule", "uninitialized_rule"],
)
def test_speculative_load_of_unwritten_bytes(client, tmp_path, validation, rule, is_bug):
    binary = compile_text(SPECULATIVE_LOAD.replace("VALIDATION", validation))
    (tmp_path / "rules").write_text(rule)
    entries = [{"name": "joined", "command": [binary], "suppressions": "rules"}]
    if validation.endswith("index)"):  # The process may exit before the compare-exchange.
        entries.append({"name": "running", "command": [binary, "exit"], "bound": 3})
    comparison = compare_executors(client, tmp_path, entries)
    for name in (entry["name"] for entry in entries):
        comparison.check_program(name)
        expected = {("uninitialized_read", "program.c:6")} if is_bug else set()
        assert list_bugs(comparison.run.get_program(name)) == expected, name


@pytest.mark.parametrize(
    "statement",
    [
        "std::thread([] { free(slot.exchange(malloc(8))); }).detach(); slot.load()",
        'setvbuf(stdout, (char*)malloc(4096), _IOFBF, 4096); puts("text")',
        'arguments[0] = strdup("name")',
        "slot = new std::string[0]",
        "sigevent event{{.sival_ptr = malloc(8)}, 0, SIGEV_THREAD};"
        "event.sigev_notify_function = [](sigval) {};"
        "timer_t timer; timer_create(CLOCK_MONOTONIC, &event, &timer)",
    ],
    ids=["pending_operand", "stream_buffer", "argument", "empty_array", "timer_value"],
)
def test_block_without_a_pointer_in_memory_is_no_leak(client, tmp_path, statement):
    source = tmp_path / "program.cpp"
    source.write_text(f"""
        #include <bits/stdc++.h>
        std::atomic<void*> slot;
        int main(int, char** arguments) {{ std::thread([=] {{ {statement}; }}).join(); }}""")
    binary = compile_program(source, flags=("-O2",))
    run = explore_with_both_executors(client, tmp_path, {"command": [binary]})
    assert list_bugs(run.get_program()) == set()


def test_block_leaks_once_the_kernel_forgets_its_pointer(client, tmp_path):
    binary = compile_program("fixtures/kernel_pointers.c", flags=["-O1", "-luring"])
    stage_counts = [2, 2, 2, 3, 2, 2, 2, 2]  # By the index of the holder.
    outcomes = {
        (holder, stage): {"memory_leak" if stage == count - 1 else "pass"}
        for holder, count in enumerate(stage_counts)
        for stage in range(count)
    }
    entries = [{"name": "{}_{}".format(*key), "command": [binary, *key]} for key in outcomes]
    comparison = compare_executors(client, tmp_path, [entry | {"bound": 1} for entry in entries])
    assert outcomes == {
        key: {record["outcome"] for record in comparison.check_program(entry["name"])}
        for key, entry in zip(outcomes, entries, strict=True)
    }
