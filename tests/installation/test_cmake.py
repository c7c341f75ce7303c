"""heddle_add_test, with the build directory as the installation."""

import os
import subprocess
import tomllib

import pytest

from support.compiler import COMPILERS
from support.paths import BUILD_DIRECTORY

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


def configure_project(directory, files, compiler="gcc"):
    for name, text in files.items():
        (directory / name).parent.mkdir(exist_ok=True)
        (directory / name).write_text(text)
    command = ["cmake", "-GNinja", "-Bbuild", f"-DCMAKE_PREFIX_PATH={BUILD_DIRECTORY}"]
    environment = os.environ | {"CC": compiler}
    return subprocess.run(command, cwd=directory, env=environment, capture_output=True, text=True)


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
