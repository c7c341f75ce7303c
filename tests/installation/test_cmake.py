"""heddle_add_test, with the build directory as the installation."""

import subprocess
import tomllib

import pytest

from installation.cmake_projects import configure_project
from support.compiler import COMPILERS

PROJECT_HEADER = """
cmake_minimum_required(VERSION 3.14)
project(Layers C)
enable_testing()
find_package(Heddle REQUIRED)
"""

LIBRARY_SOURCE = "#include <stdatomic.h>\nvoid FUNCTION(atomic_int* total) { *total += 1; }\n"

# Each library has an atomic operation, so the program is refused unless all are instrumented.
LAYERED_PROJECT = {
    "CMakeLists.txt": PROJECT_HEADER
    + """
        add_subdirectory(library)
        add_executable(layers main.c)
        target_link_libraries(layers PRIVATE interface)
        target_link_libraries(static PRIVATE $<$<BOOL:ON>:shared>)
        heddle_add_test(layers NAME "layers/é" ARGS [[a "b" \\c]] BOUND 1 MAX_SWITCHES 3
          DEADLINE 1h FILES input.txt WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR}
          ENVIRONMENT LEVEL=a=b NO_RACE_CHECK SUITE nightly.toml)
        heddle_add_test(layers NAME second SUITE nightly.toml)
    """,
    "library/CMakeLists.txt": """
        add_custom_command(OUTPUT generated.c
          COMMAND ${CMAKE_COMMAND} -E copy ${CMAKE_CURRENT_SOURCE_DIR}/add.c generated.c)
        add_library(shared SHARED generated.c)
        target_compile_definitions(shared PRIVATE FUNCTION=add_in_shared)
        add_library(objects OBJECT $<$<BOOL:ON>:add.c>)
        target_compile_options(objects PRIVATE -DFUNCTION=add_in_object)
        add_library(static STATIC static.c $<TARGET_OBJECTS:objects>)
        set_source_files_properties(static.c PROPERTIES COMPILE_DEFINITIONS FUNCTION=add_in_static)
        add_library(interface INTERFACE)
        target_link_libraries(interface INTERFACE $<BUILD_INTERFACE:static>)
        target_compile_definitions(interface INTERFACE EXPECTED_TOTAL=3)
    """,
    "library/add.c": LIBRARY_SOURCE,
    "library/static.c": LIBRARY_SOURCE,
    "input.txt": "",
    "main.c": r"""
        #include <assert.h>
        #include <stdatomic.h>
        #include <stdio.h>
        #include <stdlib.h>
        #include <string.h>
        void add_in_shared(atomic_int*), add_in_object(atomic_int*), add_in_static(atomic_int*);
        int main(int argc, char** argv) {
          atomic_int total = 0;
          add_in_shared(&total);
          add_in_object(&total);
          add_in_static(&total);
          assert(total == EXPECTED_TOTAL);
          assert(argc == 2 && strcmp(argv[1], "a \"b\" \\c") == 0);
          assert(strcmp(getenv("LEVEL"), "a=b") == 0);
          assert(fopen("input.txt", "r") != NULL);
        }
    """,
}


@pytest.mark.parametrize("compiler", COMPILERS)
def test_all_library_kinds_and_options(tmp_path, compiler):
    result = configure_project(tmp_path, LAYERED_PROJECT, compiler)
    assert (result.returncode, result.stderr) == (0, "")
    build = tmp_path / "build"
    subprocess.run(["ninja", "-j1"], cwd=build, check=True)
    ctest = ["ctest", "-R", "heddle.layers", "--no-tests=error", "--output-on-failure"]
    subprocess.run(ctest, cwd=build, check=True)

    first, second = tomllib.loads((build / "nightly.toml").read_text())["program"]
    assert (first["name"], second["name"]) == ("layers/é", "second")
    assert (first["bound"], first["max_switches"], first["race_check"]) == (1, 3, False)
    assert b"__tsan" not in (build / "layers").read_bytes()


@pytest.mark.parametrize(
    ("arguments", "cause"),
    [
        ("missing", '"missing" is not an executable target'),
        ("program BOND 2", "unknown arguments: BOND"),
        ("program BOUND two", "BOUND must be a number"),
    ],
)
def test_invalid_arguments(tmp_path, arguments, cause):
    text = f"{PROJECT_HEADER}add_executable(program main.c)\nheddle_add_test({arguments})"
    result = configure_project(tmp_path, {"CMakeLists.txt": text, "main.c": ""})
    assert result.returncode != 0
    assert cause in result.stderr


def test_generator_expression_keeps_its_value(tmp_path):
    value = "a\\tb \"c\" 'd'"
    text = f"""{PROJECT_HEADER}add_executable(program main.c)
        set_property(TARGET program PROPERTY PATTERN [=[{value}]=])
        set(pattern "$<TARGET_PROPERTY:program,PATTERN>")
        heddle_add_test(program ARGS "${{pattern}}" "$<0:x>" ENVIRONMENT "PATTERN=${{pattern}}")"""
    result = configure_project(tmp_path, {"CMakeLists.txt": text, "main.c": ""})
    assert (result.returncode, result.stderr) == (0, "")
    for name in ("heddle.toml", "heddle-tests/program.toml"):
        (program,) = tomllib.loads((tmp_path / "build" / name).read_text())["program"]
        assert (program["command"][1:], program["env"]) == ([value, ""], {"PATTERN": value})


@pytest.mark.parametrize("expression", ["FILE_DIR:program", "PROPERTY:program,BINARY_DIR"])
def test_working_directory_may_be_that_of_a_target(tmp_path, expression):
    text = f"""{PROJECT_HEADER}add_executable(program main.c)
        heddle_add_test(program WORKING_DIRECTORY $<TARGET_{expression}>/data)"""
    result = configure_project(tmp_path, {"CMakeLists.txt": text, "main.c": ""})
    assert (result.returncode, result.stderr) == (0, "")
    (program,) = tomllib.loads((tmp_path / "build/heddle.toml").read_text())["program"]
    assert program["working_directory"] == str(tmp_path / "build/data")


def test_arguments_and_environment_keep_their_text(tmp_path):
    argument_lists = [[""], ["", "a;b", "[", "c;;", "\\", "]", 'd"\t\x1b', "é", "OFF", ""]]
    text = f"{PROJECT_HEADER}add_executable(program main.c)\n"
    for index, arguments in enumerate(argument_lists):
        words = " ".join(f"[=[{argument}]=]" for argument in arguments)
        text += f"heddle_add_test(program NAME {index} ARGS {words} BOUND 1\n"
        text += '  ENVIRONMENT "PEERS=a;b" "EMPTY=" "BRACKET=[" "LAST=1" FILES "a.txt;b.txt")\n'
    result = configure_project(tmp_path, {"CMakeLists.txt": text, "main.c": ""})
    assert (result.returncode, result.stderr) == (0, "")
    programs = tomllib.loads((tmp_path / "build/heddle.toml").read_text())["program"]
    assert [program["command"][1:] for program in programs] == argument_lists
    for program in programs:
        assert program["env"] == {"PEERS": "a;b", "EMPTY": "", "BRACKET": "[", "LAST": "1"}
        assert program["files"] == ["a.txt", "b.txt"]
        test_suite = tmp_path / f"build/heddle-tests/{program['name']}.toml"
        assert tomllib.loads(test_suite.read_text())["program"] == [program]


def test_generator_expression_may_span_list_elements(tmp_path):
    plain_values = ["a>\x1b", "b>" + "'" * 3, 'c>\\"']
    words = " ".join(f"[=[{value}]=]" for value in plain_values)
    text = f"""{PROJECT_HEADER}add_executable(program main.c)
        set_property(TARGET program PROPERTY PATTERN [=[a\\tb]=])
        heddle_add_test(program ARGS $<0:--level;1> $<1:--level;2>
          "$<TARGET_PROPERTY:program,PATTERN>->c" {words})"""
    result = configure_project(tmp_path, {"CMakeLists.txt": text, "main.c": ""})
    assert (result.returncode, result.stderr) == (0, "")
    (program,) = tomllib.loads((tmp_path / "build/heddle.toml").read_text())["program"]
    assert program["command"][1:] == ["", "--level", "2", "a\\tb->c", *plain_values]
