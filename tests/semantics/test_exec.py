"""exec and posix_spawn: agreement with the real kernel, death tests and declared executables."""

import shutil
import subprocess

import pytest

from support.client import write_suite
from support.compiler import COMPILERS, compile_program, compile_text
from support.executors import explore_with_both_executors
from support.paths import PROGRAMS_DIRECTORY

DEATH_TEST_SOURCE = """
#include <gtest/gtest.h>
#include <atomic>
#include <thread>

static void abort_if_thread_is_late() {
  std::atomic<bool> has_run{false};
  std::thread thread([&] { has_run = true; });
  if (!has_run) abort();
  thread.join();
}

TEST(DeathTest, Passing) {
  std::thread thread([] {});
  thread.join();
  EXPECT_DEATH(std::thread([] { throw std::runtime_error("text"); }).join(), "text");
  EXPECT_EXIT(exit(3), testing::ExitedWithCode(3), "");
}
TEST(DeathTest, Racy) { EXPECT_DEATH(abort_if_thread_is_late(), ""); }
"""


def list_bug_kinds(run):
    assert run.get_program()["status"] == "complete", run.get_program()["blocked"]
    return [bug["kind"] for bug in run.get_program()["bugs"]]


@pytest.mark.parametrize(
    "source",
    sorted((PROGRAMS_DIRECTORY / "correct/exec").iterdir()),
    ids=lambda source: source.stem,
)
def test_correct_program_passes_on_the_real_kernel(tmp_path, source):
    subprocess.run([compile_program(source, instrument=False)], cwd=tmp_path, check=True)


@pytest.mark.parametrize(("case", "expected_kinds"), [("Passing", []), ("Racy", ["exit_code"])])
def test_threadsafe_death_test_is_judged_by_its_parent(client, tmp_path, case, expected_kinds):
    flags = ["-O1", "-lgtest", "-lgtest_main"]
    binary = compile_text(DEATH_TEST_SOURCE, "program.cpp", flags=flags)
    arguments = [f"--gtest_filter=*.{case}", "--gtest_death_test_style=threadsafe"]
    entry = {"command": [binary, *arguments], "bound": 1}
    assert list_bug_kinds(explore_with_both_executors(client, tmp_path, entry)) == expected_kinds


def compile_pair(parent_text, child_text, **options):
    """Returns the entry of a C++ program that declares the executable "child"."""
    parent = compile_text(parent_text, "parent.cpp", **options)
    return {"command": [parent], "commands": [compile_text(child_text, "child.cpp", **options)]}


@pytest.mark.parametrize("compiler", COMPILERS)
@pytest.mark.parametrize("parent_source", ["exec_parent.cpp", "exec_parent.c"])
def test_child_executable_agrees_with_kernel(client, tmp_path, parent_source, compiler):
    def compile_both(instrument):
        sources = (parent_source, "exec_child.cpp")
        return [
            compile_program(f"fixtures/{name}", compiler=compiler, instrument=instrument)
            for name in sources
        ]

    native = subprocess.run(compile_both(False), cwd=tmp_path, capture_output=True, text=True)
    assert native.stdout.count("child destructor") == 2
    parent, child = compile_both(True)
    entry = {"command": [parent, "bin/exec_child"], "commands": [child], "bound": 1}
    program = explore_with_both_executors(client, tmp_path, entry).get_program()
    assert program["status"] == "complete" and program["schedule_count"] > 1, program["blocked"]
    (bug,) = program["bugs"]
    assert (bug["output"], bug["schedule_count"]) == (native.stdout, program["schedule_count"])


SPAWNING_PARENT = """
#include <spawn.h>
#include "test_processes.h"
int main(int, char** arguments) {
  pid_t child = 0;
  assert(posix_spawnp(&child, "child", nullptr, nullptr, arguments, environ) == 0);
  join_child(child);
}"""


def test_race_in_child_executable_has_its_source_line(client, tmp_path):
    child_text = """#include <thread>
        volatile int value;
        int main() { std::thread thread([] { value = 1; }); value = 2; thread.join(); }"""
    run = explore_with_both_executors(client, tmp_path, compile_pair(SPAWNING_PARENT, child_text))
    (bug,) = run.get_program()["bugs"]
    assert (bug["kind"], bug["location"]) == ("data_race", "child.cpp:3")

    export = client.run_command("export", run.run_id, tmp_path / "export", exit_codes=(0,))
    assert f"--command={tmp_path}/export/lib/child" in export.stdout


COUNTER_TEXT = """
#include <cstdio>
inline int& get_count() { static int count = 0; return count; }
int increment_in_library();
"""


def test_each_executable_initializes_and_binds_its_own_libraries(client, tmp_path):
    def compile_library(name, text=""):
        text += f"""#include <cstdio>
            [[gnu::constructor]] static void report() {{ puts("{name}"); fflush(stdout); }}"""
        flags = ["-shared", "-fPIC", f"-Wl,-soname,lib{name}.so"]
        return compile_text(text, f"{name}.cpp", flags=flags, output_name=f"lib{name}.so")

    def compile_executable(name, text):
        libraries = [shared, compile_library(f"only_{name}")]
        paths = [f"-Wl,-rpath,{library.parent}" for library in libraries]
        flags = ["-Wl,--no-as-needed", *map(str, libraries), *paths]
        return compile_text(COUNTER_TEXT + text, f"{name}.cpp", flags=flags)

    shared = compile_library(
        "shared", COUNTER_TEXT + "int increment_in_library() { return ++get_count(); }\n"
    )
    check = "get_count() = 4; assert(increment_in_library() == 5 && get_count() == 5);"
    child = compile_executable("child", f"#include <cassert>\nint main() {{ {check} }}")
    parent = compile_executable(
        "parent",
        SPAWNING_PARENT.replace("join_child(child);", f"join_child(child); {check} return 1;"),
    )
    run = explore_with_both_executors(client, tmp_path, {"command": [parent], "commands": [child]})
    (bug,) = run.get_program()["bugs"]
    assert bug["kind"] == "exit_code"
    assert bug["output"].split() == ["only_parent", "shared", "only_child", "shared"]


def test_executable_input_file_can_be_executed(client, tmp_path):
    shutil.copy(compile_text("int main() {}", "child.cpp"), tmp_path / "child")
    entry = {"command": [compile_text(SPAWNING_PARENT, "parent.cpp")], "files": ["child"]}
    assert list_bug_kinds(explore_with_both_executors(client, tmp_path, entry)) == []


def test_child_executable_runs_a_command(client, tmp_path):
    child_text = """#include <cstdlib>
        int main() { return std::system("test -z \\"$(ls 2>&1)\\""); }"""
    entry = compile_pair(SPAWNING_PARENT, child_text) | {"working_directory": "empty"}
    (tmp_path / "empty").mkdir()
    assert list_bug_kinds(explore_with_both_executors(client, tmp_path, entry)) == []


@pytest.mark.parametrize("command", ["arguments[0]", '"child"', '"./child"'])
def test_shell_cannot_start_an_executable_with_the_runtime(client, tmp_path, command):
    text = f"#include <cstdlib>\nint main(int, char** arguments) {{ return system({command}); }}"
    suite = write_suite(
        tmp_path / "suite.toml", [compile_pair(text, "int main() {}") | {"name": "a"}]
    )
    (blocked,) = client.explore_suite(suite).get_program()["blocked"]
    assert "start it with exec or posix_spawn" in blocked["cause"]
