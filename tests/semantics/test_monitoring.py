"""A program with uninstrumented code is complete unless its threads communicate through it."""

import pytest

from support.compiler import compile_program, compile_text
from support.executors import compare_executors

CONFLICT_CAUSE = "threads share memory through it"
OUTCOMES_BY_SCENARIO = {
    "computation": "pass",
    "zlib": "pass",
    "mutex": "pass",
    "file": "pass",
    "data_race": "data_race",
    "crash": "crash",
}
CAUSES_BY_SCENARIO = {
    "queue": CONFLICT_CAUSE,
    "lost_update": CONFLICT_CAUSE,
    "string_instruction": CONFLICT_CAUSE,
    "instrumented_store": CONFLICT_CAUSE,
    "first_step_of_main": CONFLICT_CAUSE,
    "preemption": CONFLICT_CAUSE,
    "waiting_loop": "a step that does not end",
    "waiting_on_stack": "a step that does not end",
    "ignored_region": CONFLICT_CAUSE,
    "counting_loop": "other steps when its writes are visible",
    "unsupported_instruction": "cannot be checked in a schedule that executes pushfq",
}


def build_program(library_name):
    flags = ["-O2", "-c"]
    if library_name == "libplain.so":
        flags = ["-O0", "-shared", "-fPIC", "-Wl,-soname,libplain.so"]
    library = compile_program(
        "fixtures/monitored_library.c", flags=flags, output_name=library_name, instrument=False
    )
    link_flags = ["-O1", "-lz", f"-Wl,-rpath,{library.parent}"]
    if library_name == "stripped.o":
        link_flags.append("-Wl,--strip-all")
    return compile_program("fixtures/monitored_main.c", library, flags=link_flags)


@pytest.fixture(params=["plain.o", "stripped.o", "libplain.so"])
def library_name(request):
    return request.param


@pytest.fixture
def binary(library_name):
    return build_program(library_name)


def make_entry(binary, scenario, **settings):
    return {"name": scenario, "command": [binary, scenario], "bound": 1} | settings


def test_code_without_hidden_communication_is_complete(client, tmp_path, binary, library_name):
    patterns = {"plain.o": "monitored_library.c", "stripped.o": binary.name}
    pattern = patterns.get(library_name, library_name)
    (tmp_path / "rules.txt").write_text(f"race:{binary.name}\n")
    entries = [make_entry(binary, scenario) for scenario in OUTCOMES_BY_SCENARIO]
    entries += [
        make_entry(binary, "data_race", name="suppressed", suppressions="rules.txt"),
        make_entry(binary, "preemption", bound=0),
        make_entry(binary, "queue", allow_uninstrumented=[pattern]),
    ]
    comparison = compare_executors(client, tmp_path, entries)
    for name in (entry["name"] for entry in entries):
        program = comparison.run.get_program(name)
        assert program["status"] == "complete", program
        outcomes = {record["outcome"] for record in comparison.check_program(name)}
        assert outcomes == {OUTCOMES_BY_SCENARIO.get(name, "pass")}, name


def test_hidden_communication_is_blocked(client, tmp_path, binary, library_name):
    code_name = "functions without symbols" if library_name == "stripped.o" else "increment_count"
    entries = [make_entry(binary, scenario) for scenario in CAUSES_BY_SCENARIO]
    entries.append(make_entry(binary, "queue", name="no_race_check", race_check=False))
    comparison = compare_executors(client, tmp_path, entries)
    for name in (entry["name"] for entry in entries):
        comparison.check_program(name)
        program = comparison.run.get_program(name)
        assert (program["status"], program["bugs"]) == ("incomplete", []), name
        assert program["blocked"] == comparison.reference_run.get_program(name)["blocked"]
        (blocked,) = program["blocked"]
        assert CAUSES_BY_SCENARIO.get(name, CONFLICT_CAUSE) in blocked["cause"], name
        assert code_name in blocked["cause"]


def test_standard_template_of_uninstrumented_object_is_monitored(client):
    plain_object = compile_text(
        "#include <utility>\nint exchange_value(int* value) { return std::exchange(*value, 1); }",
        file_name="exchange.cpp",
        flags=("-c", "-O0", "-fomit-frame-pointer"),
        output_name="exchange.o",
        instrument=False,
    )
    main_source = """#include "test_threads.h"
        int exchange_value(int* value);
        static int value;
        static void call_library() { exchange_value(&value); }
        int main() { RUN_THREADS(call_library, call_library); }"""
    run = client.explore_program(compile_text(main_source, "main.cpp", flags=(plain_object,)))
    (blocked,) = run.get_program()["blocked"]
    assert CONFLICT_CAUSE in blocked["cause"]


def test_temporary_block_of_monitored_code_is_no_write_after_a_fallback(client):
    library_source = """#include <stdlib.h>
        void use_temporary_block(void) {
          volatile int* block = malloc(32);
          *block = 1;
          free((void*)block);
        }"""
    library = compile_text(library_source, "library.c", flags=["-O2", "-c"], instrument=False)
    # The memoizing monitor cannot execute the mmap.
    source = """#include <sys/mman.h>
        #include "test_threads.h"
        void use_temporary_block(void);
        static atomic_bool is_ready;
        static void prepare_table(void) {
          is_ready = mmap(NULL, 4096, PROT_READ, MAP_SHARED | MAP_ANONYMOUS, -1, 0) != NULL;
        }
        int main(void) {
          const pthread_t thread = start_thread(prepare_table);
          while (!is_ready) use_temporary_block();
          join_thread(thread);
        }"""
    run = client.explore_program(compile_text(source, flags=["-O2", str(library)]))
    assert (run.exit_code, run.get_program()["status"]) == (0, "complete")


def compile_with_local_static(statement):
    """Two threads run `statement` in uninstrumented code, and then use a local static."""
    library_source = f"""#include <unistd.h>
        volatile int call_count;
        extern "C" void read_size() {{
          {statement}
          static volatile long size = sysconf(_SC_PAGESIZE);
          +size;
        }}"""
    library = compile_text(library_source, "library.cpp", flags=["-c"], instrument=False)
    source = """#include <thread>
        extern "C" void read_size();
        int main() { std::thread thread(read_size); read_size(); thread.join(); read_size(); }"""
    return compile_text(source, "program.cpp", flags=[str(library)])


def test_local_static_of_uninstrumented_code_is_synchronized(client):
    run = client.explore_program(compile_with_local_static(""))
    assert (run.exit_code, run.get_program()["status"]) == (0, "complete")


def test_local_static_does_not_order_earlier_accesses_of_its_segment(client):
    run = client.explore_program(compile_with_local_static("call_count = call_count + 1;"))
    (blocked,) = run.get_program()["blocked"]
    assert "root" in blocked.values()
    assert CONFLICT_CAUSE in blocked["cause"]
