"""The options of another kind of build change neither a verdict nor its locations."""

import pytest

from support.client import write_suite
from support.compiler import COMPILERS, compile_text

# A location omits the frames of the standard library, so it needs the inlined calls.
SOURCE = """#include "test_threads.h"
#line 1 "/usr/include/c++/12/bits/move.h"
static inline void increment_value(int* value) { ++*value; }
#line 4 "program.c"
int total;
atomic_int call_count;
static void update_total(void) {
  if (++call_count > 0) increment_value(&total);
}
int main(void) { RUN_THREADS(update_total, update_total); }
"""
COMMON_OPTIONS = [
    "-gsplit-dwarf",
    "-fprofile-generate",
    "-fno-asynchronous-unwind-tables -fno-unwind-tables",
    "@{directory}/options.rsp",
]
GCC_OPTIONS = ["-gtoggle", "-fsanitize-coverage=trace-pc"]
CLANG_OPTIONS = [
    "-fsanitize=integer -fsanitize-ignorelist={directory}/ignore.txt",
    "-Xclang -fsanitize-ignorelist={directory}/ignore.txt",
    "-mllvm -tsan-instrument-memory-accesses=0",
    "-fprofile-instr-generate -fcoverage-mapping",
    "-gno-inline-line-tables",
]


@pytest.mark.parametrize("compiler", COMPILERS)
def test_options_do_not_change_the_report(client, tmp_path, compiler):
    (tmp_path / "ignore.txt").write_text("src:*\n")
    (tmp_path / "options.rsp").write_text(f"'-DTEXT=a b' \"@{tmp_path}/inner file.rsp\"")
    (tmp_path / "inner file.rsp").write_text("--coverage\n-fsanitize=address\n")
    option_sets = COMMON_OPTIONS + (CLANG_OPTIONS if "clang" in compiler else GCC_OPTIONS)
    entries = []
    for options in ["-g", *option_sets]:
        flags = ["-O2", *options.format(directory=tmp_path).split()]
        binary = compile_text(SOURCE, compiler=compiler, flags=flags)
        entries.append({"name": options, "command": [binary], "bound": 1})
    run = client.explore_suite(write_suite(tmp_path / "suite.toml", entries))

    def summarize_program(name):
        program = run.get_program(name)
        bugs = [(bug["kind"], bug["location"]) for bug in program["bugs"]]
        return program["status"], program["schedule_count"], bugs

    expected = summarize_program("-g")
    assert expected[2] == [("data_race", "program.c:7")]
    summaries = {options: summarize_program(options) for options in option_sets}
    assert summaries == dict.fromkeys(option_sets, expected)
