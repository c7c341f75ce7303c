"""A copy of heddle_add_test is built as heddle-cc would build its original."""

import json
import os
import re
import shlex
import subprocess
from pathlib import Path

import pytest

from installation.cmake_projects import configure_project
from support.paths import BINARY_DIRECTORY

# Appends each command line to a file, as the compiler gets it.
LOGGING_COMPILER = """#!/bin/bash
echo "${@@Q}" >> "$0.log"
exec gcc "$@"
"""

INCREMENT_SOURCE = "#include <stdatomic.h>\nvoid FUNCTION(atomic_int* total) { ++*total; }\n"

# Each library has an atomic operation, so the program is refused unless all are instrumented.
PROJECT = {
    "CMakeLists.txt": """
        cmake_minimum_required(VERSION 3.20)
        project(Layers C)
        enable_testing()
        set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
        set(CMAKE_C_FLAGS --coverage)
        add_library(parent STATIC increment.c)
        add_subdirectory(library)
        add_subdirectory(tests)
        add_compile_definitions(FUNCTION=increment_in_parent)
    """,
    "increment.c": INCREMENT_SOURCE,
    "library/CMakeLists.txt": r"""
        find_package(Threads REQUIRED)
        add_library(math INTERFACE IMPORTED)
        target_link_libraries(math INTERFACE m)
        target_compile_definitions(math INTERFACE HAS_MATH)
        target_include_directories(math INTERFACE ${CMAKE_CURRENT_SOURCE_DIR}/imported)
        set(CMAKE_INCLUDE_CURRENT_DIR ON)
        string(APPEND CMAKE_C_FLAGS " -funsigned-char")
        add_compile_definitions(FAST_PATH [[TEXT="a b"]])
        add_definitions(-fwrapv "-DFIRST -DSECOND" -include stddef.h)
        add_custom_target(header COMMAND ${CMAKE_COMMAND} -E touch generated.h)

        add_library(static STATIC static.c)
        add_dependencies(static header)
        target_link_libraries(static PUBLIC Threads::Threads PRIVATE math)
        target_include_directories(static SYSTEM PRIVATE vendor)
        set_source_files_properties(static.c PROPERTIES
          COMPILE_DEFINITIONS FUNCTION=increment_in_static COMPILE_OPTIONS -g0)

        add_library(shared SHARED shared.c)
        target_compile_definitions(shared PRIVATE FUNCTION=increment_in_shared INTERFACE IS_CLIENT)
        target_link_libraries(shared PRIVATE $<$<BOOL:ON>:math>)
        target_link_options(shared PRIVATE LINKER:--no-undefined)
        add_library(Layers::shared ALIAS shared)
    """,
    "library/static.c": f"""#include <math.h>
        #include "generated.h"
        {INCREMENT_SOURCE}double get_sine(double angle) {{ return sin(angle); }}
    """,
    "library/shared.c": f"""#include <math.h>
        {INCREMENT_SOURCE}double get_cosine(double angle) {{ return cos(angle); }}
    """,
    "library/imported/imported.h": "",
    "library/vendor/vendor.h": "",
    "tests/CMakeLists.txt": """
        add_compile_definitions(IS_TEST)
        add_definitions(-UNDEBUG -include limits.h)
        string(APPEND CMAKE_C_FLAGS " -fsanitize=undefined")
        add_library(checked STATIC ../increment.c)
        set_source_files_properties(../increment.c PROPERTIES COMPILE_DEFINITIONS HAS_CHECKS)

        add_executable(layers main.c)
        target_link_libraries(layers PRIVATE parent "$<$<BOOL:ON>:static;Layers::shared>")
        find_package(Heddle REQUIRED)
        heddle_add_test(layers BOUND 0)
        target_compile_definitions(layers PRIVATE EXPECTED_TOTAL=6)
    """,
    "tests/main.c": """
        #include <assert.h>
        #include <pthread.h>
        #include <stdatomic.h>
        typedef void Increment(atomic_int*);
        Increment increment_in_parent, increment_in_static, increment_in_shared;
        static void* increment_total(void* total) {
          increment_in_parent(total);
          increment_in_static(total);
          increment_in_shared(total);
          return NULL;
        }
        int main(void) {
          atomic_int total = 0;
          pthread_t thread;
          pthread_create(&thread, NULL, increment_total, &total);
          increment_total(&total);
          pthread_join(thread, NULL);
          assert(total == EXPECTED_TOTAL);
        }
    """,
}
COPIED_TARGETS = ["layers", "parent", "shared", "static"]


def list_effective_options(arguments):
    """Returns the options of a compile command, in a form that is equal for equal effects."""
    words = []
    for argument in arguments:
        is_response_file = argument.startswith("@")
        words += shlex.split(Path(argument[1:]).read_text()) if is_response_file else [argument]
    options = re.split(r"\n(?=-)", "\n".join(words))
    system_directories = [option for option in options if option.startswith("-isystem")]
    ignored = ("-M", "-o\n", "-isystem", "-idirafter", "-includeheddle_builtins.h")
    return system_directories + [
        option
        for option in options
        if not option.startswith(ignored) and f"-isystem\n{option[2:]}" not in system_directories
    ]


def find_command(commands, target):
    (command,) = (line for line in commands if re.search(rf"/{target}\.dir/.* '?-c'? ", line))
    return shlex.split(command)


@pytest.mark.parametrize("generator", ["Ninja", "Unix Makefiles", "Ninja Multi-Config"])
def test_copies_have_the_commands_of_their_originals(tmp_path, generator):
    compiler = tmp_path / "compiler"
    compiler.write_text(LOGGING_COMPILER)
    compiler.chmod(0o755)
    log = compiler.with_suffix(".log")
    project = tmp_path / "a project"
    result = configure_project(project, PROJECT, str(compiler), generator)
    assert (result.returncode, result.stderr) == (0, "")
    build = project / "build"
    subprocess.run(["cmake", "--build", build, "-j1", "--target", "layers_heddle"], check=True)
    ctest = ["ctest", "-C", "Debug", "-L", "heddle", "--no-tests=error", "--output-on-failure"]
    subprocess.run(ctest, cwd=build, check=True)

    commands = log.read_text().splitlines()
    for target in COPIED_TARGETS:
        log.unlink()
        wrapper = [BINARY_DIRECTORY / "heddle-cc", "-###", *find_command(commands, target)]
        environment = os.environ | {"HEDDLE_CC": str(compiler)}
        subprocess.run(wrapper, env=environment, capture_output=True, check=True)
        expected = list_effective_options(find_command(log.read_text().splitlines(), target)[1:])
        assert list_effective_options(find_command(commands, f"{target}_heddle")) == expected

    entries = json.loads((build / "compile_commands.json").read_text())
    checked_commands = [
        entry["command"] for entry in entries if "/checked.dir/" in entry["command"]
    ]
    assert {"-DHAS_CHECKS" in command for command in checked_commands} == {True}


PROJECT_WITH_PROPERTIES = {
    "CMakeLists.txt": """
        cmake_minimum_required(VERSION 3.24)
        project(Plugins C)
        enable_testing()
        add_subdirectory(library)
        add_executable(plugins main.c)
        target_link_libraries(plugins PRIVATE
          selector overridden $<LINK_LIBRARY:WHOLE_ARCHIVE,whole>)
        set_target_properties(plugins PROPERTIES
          HAS_PLUGINS ON LINK_LIBRARY_OVERRIDE_overridden WHOLE_ARCHIVE)
        find_package(Heddle REQUIRED)
        heddle_add_test(plugins)
        target_compile_definitions(plugins_heddle PRIVATE SUCCESS=0)
    """,
    "library/CMakeLists.txt": """
        add_custom_command(OUTPUT ${CMAKE_CURRENT_SOURCE_DIR}/generated.c
          COMMAND ${CMAKE_COMMAND} -E copy plugin.c generated.c
          WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
        add_library(whole STATIC generated.c)
        add_library(objects OBJECT plugin.c)
        add_library(Local::imported INTERFACE IMPORTED)
        target_link_libraries(whole INTERFACE Local::imported $<TARGET_OBJECTS:objects>)
        target_precompile_headers(whole PRIVATE <stdatomic.h>)
        add_library(overridden STATIC plugin.c)
        set_target_properties(overridden PROPERTIES UNITY_BUILD ON)
        add_library(direct OBJECT plugin.c)
        add_library(selector INTERFACE)
        set(condition $<BOOL:$<TARGET_PROPERTY:HAS_PLUGINS>>)
        target_compile_definitions(selector INTERFACE $<${condition}:PLUGIN_COUNT=4>)
        set_target_properties(selector PROPERTIES
          INTERFACE_LINK_LIBRARIES_DIRECT $<${condition}:direct>)
    """,
    "library/plugin.c": """extern _Atomic int plugin_count;
        __attribute__((constructor)) static void register_plugin(void) { ++plugin_count; }
    """,
    "main.c": """_Atomic int plugin_count;
        #ifndef SUCCESS
        #define SUCCESS 2
        #endif
        int main(void) { return plugin_count == PLUGIN_COUNT ? SUCCESS : 1; }
    """,
}


def test_copies_have_the_properties_that_select_code(tmp_path):
    check_project(tmp_path, PROJECT_WITH_PROPERTIES)


def check_project(directory, files):
    result = configure_project(directory, files)
    assert (result.returncode, result.stderr) == (0, "")
    subprocess.run(["ninja", "-j1"], cwd=directory / "build", check=True)
    ctest = ["ctest", "--no-tests=error", "--output-on-failure"]
    subprocess.run(ctest, cwd=directory / "build", check=True)


def test_deferred_call_in_project_with_linter(tmp_path):
    files = {
        "CMakeLists.txt": """
            cmake_minimum_required(VERSION 3.20)
            project(Counter C)
            enable_testing()
            find_package(Heddle REQUIRED)
            set(CMAKE_C_CLANG_TIDY clang-tidy -checks=-*,bugprone-branch-clone)
            cmake_language(DEFER CALL heddle_add_test counter_test)
            add_subdirectory(library)
            add_executable(counter_test main.c)
            target_link_libraries(counter_test PRIVATE counter)
            add_library(in_place OBJECT main.c)
            heddle_instrument_target(in_place)
        """,
        "library/CMakeLists.txt": "add_definitions(-DCOUNT=1)\nadd_library(counter counter.c)",
        "library/counter.c": "_Atomic int count = COUNT; int decrement(void) { return --count; }",
        "main.c": "int decrement(void); int main(void) { return decrement(); }",
    }
    check_project(tmp_path, files)


def test_deferred_call_keeps_the_source_properties_of_a_native_target(tmp_path):
    files = {
        "CMakeLists.txt": """
            cmake_minimum_required(VERSION 3.20)
            project(Counter C)
            enable_testing()
            find_package(Heddle REQUIRED)
            cmake_language(DEFER CALL heddle_add_test counter_test ARGS 1)
            add_subdirectory(library)
            add_executable(counter_test main.c)
            target_link_libraries(counter_test PRIVATE counter)
            add_executable(native_test main.c library/counter.c)
            set_property(SOURCE library/counter.c PROPERTY COMPILE_DEFINITIONS COUNT=3 STEP=1)
            add_test(NAME native COMMAND native_test 2)
        """,
        "library/CMakeLists.txt": """
            add_library(counter counter.c)
            set_property(SOURCE counter.c PROPERTY COMPILE_DEFINITIONS COUNT=6 $<1:STEP=5>)
        """,
        "library/counter.c": "_Atomic int count = COUNT; int decrement() { return count -= STEP; }",
        "main.c": """int decrement();
            int main(int count, char** arguments) { return decrement() != *arguments[1] - '0'; }""",
    }
    check_project(tmp_path, files)
