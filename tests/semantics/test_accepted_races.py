"""The accesses of accepted races are steps, and the verdict names those that are not."""

import pytest

from support.client import run_heddle, write_suite
from support.compiler import COMPILERS, compile_text
from support.executors import collect_exit_codes, compare_executors

LOST_UPDATE = """#include "test_threads.h"
    #ifndef ATTRIBUTE
    #define ATTRIBUTE
    #endif
    int reference_count;
    ATTRIBUTE static void add_reference(void) { ++reference_count; }
    __attribute__((noinline)) void copy_handle(void) { add_reference(); }
    static void run_worker(void) { copy_handle(); }
    int main(void) {
      RUN_THREADS(run_worker, run_worker);
      return reference_count;
    }"""
NO_SANITIZE = '__attribute__((no_sanitize("thread")))'
BUILDS = [("gcc", "-O0"), ("gcc", "-O3"), ("clang", "-O0"), ("clang", "-O2")]


def explore_cases(client, directory, cases):
    """`cases` maps a name to a binary and its rules. Both executors must agree."""
    entries = []
    for index, (name, (binary, rules)) in enumerate(cases.items()):
        (directory / f"rules-{index}").write_text(rules)
        entries.append({"name": name, "command": [binary], "suppressions": f"rules-{index}"})
    comparison = compare_executors(client, directory, entries)
    for name in cases:
        comparison.check_program(name)
        assert comparison.list_fallback_causes(name) == [], name
    return comparison


@pytest.mark.parametrize(("compiler", "level"), [*BUILDS, ("gcc-16", "-O2"), ("clang-19", "-O1")])
def test_lost_update_is_found(client, tmp_path, unconditional_memoization, compiler, level):
    binary = compile_text(LOST_UPDATE, compiler=compiler, flags=[level, "-fno-plt"])
    cases = {
        "function": (binary, "race:add_reference"),
        "top": (binary, "race_top:^add_reference$"),
        "caller": (binary, "race:^run_worker$"),
        "variable": (binary, "race:^reference_count$"),
        "file": (binary, "race:program.c"),
        "module": (binary, "race:^program$"),
        "attribute": (
            compile_text(
                LOST_UPDATE, compiler=compiler, flags=[level, f"-DATTRIBUTE={NO_SANITIZE}"]
            ),
            "",
        ),
    }
    comparison = explore_cases(client, tmp_path, cases)
    for name in cases:
        assert collect_exit_codes(comparison.records[name]) == {1, 2}, name
        assert comparison.run.get_program(name)["caveats"] == [], name
    # Two threads with two steps each have the tree of the test vector T=2, K=2.
    for name in ("function", "top", "caller", "attribute"):
        assert comparison.run.get_program(name)["schedule_counts_by_preemptions"] == [3, 9, 20], (
            name
        )


@pytest.mark.parametrize(("compiler", "level"), BUILDS)
def test_only_covered_accesses_are_steps(compiler, level, tmp_path):
    source = """#include <string.h>
        #include "test_threads.h"
        struct Header { long words[8]; } header;
        volatile int covered, uncovered;
        volatile size_t size = 3;
        __attribute__((noinline)) void set_value(volatile int* value) { *value = 1; }
        void (*volatile setter)(volatile int*) = set_value;
        __attribute__((noinline)) void read_header(void) {
          int local;
          set_value(&local);
          setter(&covered);
          struct Header copy;
          memcpy(&copy, &header, size);
          set_value((int*)&copy);
        }
        void run_worker(void) { set_value(&uncovered), read_header(), set_value(&uncovered); }
        int main(void) { read_header(); RUN_THREADS(run_worker); }"""
    (tmp_path / "rules").write_text("race:read_header")
    binary = compile_text(source, compiler=compiler, flags=[level])
    arguments = ("--prefix=root", "--suppressions", tmp_path / "rules", "--", binary)
    lines = run_heddle("replay", *arguments, exit_codes=(0,)).stdout.splitlines()
    assert [line.split("|")[-1].strip() for line in lines if "(plain)" in line] == [
        "load setter: &set_value (plain)",
        "store covered (plain)",
        "load size: 3 (plain)",
        "load header (plain)",
    ]


@pytest.mark.parametrize("compiler", COMPILERS)
def test_verdict_names_races_that_are_not_interleaved(
    client, tmp_path, unconditional_memoization, compiler
):
    source = """#include "test_threads.h"
        volatile int value, observed;
        ATTRIBUTE static void read_value(void) { observed = value; }
        static void write_value(void) { value = 1; }
        int main(void) { RUN_THREADS(read_value, write_value); }"""
    binary = compile_text(source, compiler=compiler, flags=["-O1", "-DATTRIBUTE="])
    marked = compile_text(source, compiler=compiler, flags=["-O1", f"-DATTRIBUTE={NO_SANITIZE}"])
    cases = {
        "one": (binary, "race:read_value"),
        "both": (binary, "race:_value$"),
        "marked": (marked, ""),
    }
    run = explore_cases(client, tmp_path, cases).run
    assert run.exit_code == 0
    caveat = "the suppressed race at program.c:3, program.c:4 is not fully interleaved"
    assert [run.get_program(name)["caveats"] for name in cases] == [[caveat], [], [caveat]]
    assert run.get_program("marked")["suppressions"][0]["rule"] == 'no_sanitize("thread")'
    lines = client.run_command("report", run.run_id).stdout.splitlines()
    assert any(line.startswith("one:") and line.endswith(caveat) for line in lines)
    assert lines[-1].endswith("not fully interleaved in 2 of 3 programs")


@pytest.mark.parametrize("compiler", COMPILERS)
def test_accepted_flag_ends_a_spin_and_orders_nothing(
    client, tmp_path, unconditional_memoization, compiler
):
    source = """#include "test_threads.h"
        volatile int is_ready, payload;
        __attribute__((noinline)) void set_flag(void) { is_ready = 1; }
        __attribute__((noinline)) void await_flag(void) { while (!is_ready) {} }
        static void produce(void) { payload = 1, set_flag(); }
        static void consume(void) { await_flag(); assert(payload == 1); }
        int main(void) { RUN_THREADS(consume, produce); }"""
    binary = compile_text(source, compiler=compiler)
    cases = {"both": (binary, "race:_flag$"), "reader": (binary, "race:await_flag")}
    run = explore_cases(client, tmp_path, cases).run
    for name in cases:
        program = run.get_program(name)
        assert [bug["location"] for bug in program["bugs"]] == ["program.c:5, program.c:6"]
        assert (program["status"], program["restricted_loops"]) == ("complete", [])


@pytest.mark.parametrize(("compiler", "level"), BUILDS)
def test_attribute_covers_neither_callees_nor_memory_errors(client, compiler, level):
    source = f"""#include "test_threads.h"
        volatile int own_count, callee_count, address_count, *block;
        static void count_in_callee() {{ callee_count = 1; }}
        __attribute__((no_sanitize("address"))) static void count_address() {{ address_count = 1; }}
        struct Worker {{
          template <int kValue> {NO_SANITIZE} static void run() {{
            own_count = kValue, count_in_callee();
            if (*block == 1) count_address();
          }}
        }};
        static void run_worker() {{ Worker::run<1>(), count_address(); }}
        int main() {{
          free((void*)(block = (int*)calloc(1, 4)));
          RUN_THREADS(run_worker, run_worker);
        }}"""
    binary = compile_text(source, "program.cpp", compiler=compiler, flags=[level])
    bugs = client.explore_program(binary, options=["--bound=0"]).get_program()["bugs"]
    assert [(bug["kind"], bug["location"]) for bug in bugs] == [
        ("data_race", "program.cpp:3"),
        ("data_race", "program.cpp:4"),
        ("use_after_free", "program.cpp:13, program.cpp:8"),
    ]


def test_rule_covers_a_shared_library_and_samples(client, tmp_path):
    library = compile_text(
        "void add_reference(int* count) { ++*count; }",
        flags=["-O2", "-shared", "-fPIC"],
        output_name="libcount.so",
    )
    source = """#include "test_threads.h"
        void add_reference(int* count);
        int count;
        static void run_worker(void) { add_reference(&count); }
        int main(void) { RUN_THREADS(run_worker, run_worker); assert(count == 2); }"""
    (tmp_path / "rules").write_text("race:libcount.so")
    options = ("--count=100", "--suppressions", tmp_path / "rules", "--no-race-check")
    run = client.read_report("sample", *options, "--", compile_text(source, flags=[library]))
    assert [bug["kind"] for bug in run.get_program()["bugs"]] == ["assertion"]


@pytest.mark.parametrize("race_check", [True, False])
def test_removing_the_rule_fixes_nothing(client, tmp_path, race_check):
    binary = compile_text(
        LOST_UPDATE.replace("return reference_count", "assert(reference_count == 2)")
    )
    entry = {
        "name": "count",
        "command": [binary],
        "race_check": race_check,
        "suppressions": "rules",
    }
    run_ids = []
    for rules in ("race:add_reference", ""):
        (tmp_path / "rules").write_text(rules)
        run_ids.append(client.explore_suite(write_suite(tmp_path / "suite.toml", [entry])).run_id)
    assert "1 unverified" in client.run_command("diff", *run_ids).stdout


@pytest.mark.parametrize(
    ("statement", "expected_kinds"),
    [
        ("*old_block", []),
        ("*old_block = 1", ["use_after_free"]),
        ("free((int*)old_block)", ["use_after_free"]),
    ],
)
def test_rule_hides_no_heap_corruption(client, tmp_path, statement, expected_kinds):
    source = f"""#include "test_threads.h"
        int* block;
        void use_block(void) {{
          volatile int* old_block = block;
          block = 0;
          if (old_block) {statement};
        }}
        void free_block(void) {{ int* old_block = block; block = 0; free(old_block); }}
        int main(void) {{ block = calloc(1, 4); RUN_THREADS(use_block, free_block); }}"""
    (tmp_path / "rules").write_text("race:_block$")
    options = ["--suppressions", tmp_path / "rules", "--no-leak-check"]
    run = client.explore_program(compile_text(source), options=options)
    assert [bug["kind"] for bug in run.get_program()["bugs"]] == expected_kinds


@pytest.mark.parametrize(("compiler", "level"), [*BUILDS, ("gcc-16", "-O2")])
def test_lost_update_between_bit_fields_is_found(client, tmp_path, compiler, level):
    source = """#include "test_threads.h"
        struct { unsigned first : 4, second : 4; } flags;
        ATTRIBUTE static void set_first(void) { flags.first = 1; }
        ATTRIBUTE static void set_second(void) { flags.second = 1; }
        int main(void) {
          RUN_THREADS(set_first, set_second);
          assert(flags.first == 1 && flags.second == 1);
        }"""
    for attribute, rules in [("", "race:set_"), (NO_SANITIZE, "")]:
        (tmp_path / "rules").write_text(rules)
        binary = compile_text(source, compiler=compiler, flags=[level, f"-DATTRIBUTE={attribute}"])
        run = client.explore_program(binary, options=["--suppressions", tmp_path / "rules"])
        assert [bug["kind"] for bug in run.get_program()["bugs"]] == ["assertion"], attribute


@pytest.mark.parametrize(("compiler", "level"), [*BUILDS[:2], ("gcc-16", "-O2")])
def test_bit_field_store_preserves_other_members(client, compiler, level):
    source = """#include "test_threads.h"
        #define FIELDS { char before; unsigned low:3; long wide:42; _Bool flag:1; char after; }
        #define CHECK(type) { \\
          type* volatile pointer = malloc(sizeof(type)); \\
          type* object = pointer; \\
          object->low = 5, object->before = 1, object->after = 2; \\
          object->flag = 1, object->wide = -77, object = pointer; \\
          assert(object->before == 1 && object->low == 5 && object->wide == -77); \\
          assert(object->flag && object->after == 2); \\
          free((void*)object); \\
        }
        struct Plain FIELDS;
        struct __attribute__((packed)) Packed FIELDS;
        struct __attribute__((scalar_storage_order("big-endian"))) Reversed FIELDS;
        struct Packed shared;
        static void set_fields(void) { shared.low = 1, shared.flag = 1; }
        static void set_neighbors(void) { shared.before = 1, shared.after = 1; }
        int main(void) {
          CHECK(struct Plain) CHECK(volatile struct Plain)
          CHECK(struct Packed) CHECK(struct Reversed)
          RUN_THREADS(set_fields, set_neighbors);
        }"""
    flags = [level, "-Wall", "-Werror", "-Wno-scalar-storage-order", "-fchecking"]
    program = client.explore_program(
        compile_text(source, compiler=compiler, flags=flags)
    ).get_program()
    assert (program["status"], program["bugs"]) == ("complete", [])


@pytest.mark.parametrize(
    "copy",
    [
        "memcpy(&(to), &(from), size)",
        pytest.param(
            "to = from",
            marks=pytest.mark.xfail(strict=True, reason="GCC's assignment is one step per side"),
        ),
    ],
)
def test_torn_structure_copy_is_found(client, tmp_path, copy):
    source = f"#define COPY(to, from) {copy}\n"
    source += """#include <string.h>
        #include "test_threads.h"
        size_t size = 32;
        struct { long words[4]; } shared, ones = {{1, 1, 1, 1}}, copy;
        static void write_structure(void) { COPY(shared, ones); }
        static void read_structure(void) { COPY(copy, shared); }
        int main(void) {
          RUN_THREADS(write_structure, read_structure);
          assert(copy.words[0] == copy.words[3]);
        }"""
    (tmp_path / "rules").write_text("race:_structure$")
    run = client.explore_program(
        compile_text(source, compiler="gcc"), options=["--suppressions", tmp_path / "rules"]
    )
    assert [bug["kind"] for bug in run.get_program()["bugs"]] == ["assertion"]
