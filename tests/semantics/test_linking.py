"""Verdicts do not depend on how a program is divided into objects and libraries."""

import shutil
import subprocess

import pytest

from support.compiler import COMPILERS, compile_program, compile_text
from support.executors import collect_exit_codes, explore_with_both_executors

pytestmark = pytest.mark.parametrize("compiler", COMPILERS)
LIBRARY_KINDS = ("object", "static", "shared")


def build_library(directory, source, kind, **options):
    if kind == "shared":
        flags = ["-O2", "-shared", "-fPIC", "-Wl,-soname,libsubject.so"]
        return compile_program(source, flags=flags, output_name="libsubject.so", **options)
    object_path = compile_program(source, flags=["-O2", "-c"], output_name="subject.o", **options)
    if kind == "object":
        return object_path
    subprocess.run(["ar", "rcs", directory / "libsubject.a", object_path], check=True)
    return directory / "libsubject.a"


def link_program(source, library, compiler):
    main = compile_program(source, flags=["-O2", "-c"], output_name="main.o", compiler=compiler)
    return compile_program(main, library, flags=[f"-Wl,-rpath,{library.parent}"], compiler=compiler)


def check_lost_update(run):
    """Asserts the tree of two threads with two operations each, and the one bug."""
    program = run.get_program()
    assert program["status"] == "complete"
    assert program["schedule_counts_by_preemptions"] == [3, 9, 20]
    assert [(bug["kind"], bug["preemption_count"]) for bug in program["bugs"]] == [("assertion", 1)]


@pytest.mark.parametrize("kind", LIBRARY_KINDS)
def test_instrumented_library_is_explored(client, tmp_path, compiler, kind):
    library = build_library(tmp_path, "fixtures/increment_library.c", kind, compiler=compiler)
    binary = link_program("fixtures/increment_main.c", library, compiler)
    check_lost_update(explore_with_both_executors(client, tmp_path, {"command": [binary]}))


@pytest.mark.parametrize("kind", LIBRARY_KINDS)
def test_uninstrumented_atomics_are_refused(client, tmp_path, compiler, kind):
    source = "fixtures/increment_library.c"
    library = build_library(tmp_path, source, kind, compiler=compiler, instrument=False)
    binary = link_program("fixtures/increment_main.c", library, compiler)
    result = client.run_command("run", "--", binary, exit_codes=(2, 3))
    assert "increment_counter" in result.stdout + result.stderr


@pytest.mark.parametrize("kind", LIBRARY_KINDS)
def test_state_in_monitored_library(client, tmp_path, compiler, kind):
    source = "fixtures/digits_library.c"
    library = build_library(tmp_path, source, kind, compiler=compiler, instrument=False)
    binary = link_program("fixtures/digits_main.c", library, compiler)
    run = explore_with_both_executors(client, tmp_path, {"command": [binary]})
    assert run.get_program()["status"] == "complete"
    assert collect_exit_codes(run.list_records()) == {112, 121, 211}


def test_state_in_allowed_library(client, tmp_path, compiler):
    source = "fixtures/digits_library.c"
    library = build_library(tmp_path, source, "shared", compiler=compiler, instrument=False)
    binary = link_program("fixtures/digits_main.c", library, compiler)
    entry = {"command": [binary], "allow_uninstrumented": ["libsubject.so"]}
    run = explore_with_both_executors(client, tmp_path, entry)
    assert run.get_program()["uninstrumented_functions"] == ["all functions in libsubject.so"]
    assert collect_exit_codes(run.list_records()) == {112, 121, 211}


@pytest.mark.parametrize(
    "flags", ["-flto", "-fno-pie -no-pie", "-s --coverage", "-fno-plt -Wl,-z,now -Xlinker -E"]
)
def test_link_options(client, tmp_path, compiler, flags):
    sources = ("fixtures/increment_main.c", "fixtures/increment_library.c")
    binary = compile_program(*sources, flags=["-O2", *flags.split()], compiler=compiler)
    check_lost_update(explore_with_both_executors(client, tmp_path, {"command": [binary]}))


def test_response_file_cannot_disable_instrumentation(client, tmp_path, compiler):
    response_file = tmp_path / "options"
    response_file.write_text("-fno-sanitize=all")
    sources = ("fixtures/increment_main.c", "fixtures/increment_library.c")
    binary = compile_program(*sources, flags=["-O2", f"@{response_file}"], compiler=compiler)
    check_lost_update(explore_with_both_executors(client, tmp_path, {"command": [binary]}))


@pytest.mark.parametrize("instrument", [True, False])
def test_loaded_library_never_passes_silently(client, tmp_path, compiler, instrument):
    source = "fixtures/increment_library.c"
    library = build_library(tmp_path, source, "shared", compiler=compiler, instrument=instrument)
    shutil.copy(library, tmp_path)
    binary = compile_program("fixtures/increment_loader.c", compiler=compiler)
    arguments = ("--file", library.name, "--", binary, f"./{library.name}")
    result = client.run_command("run", *arguments, exit_codes=(1, 2, 3), cwd=tmp_path)
    output = result.stdout + result.stderr
    if result.returncode == 1:
        assert "get_counter() == 2" in output
    else:
        assert "dlopen" in output or "increment_counter" in output


@pytest.mark.parametrize(("is_required", "exit_code"), [(0, 0), (1, 3)])
def test_library_that_is_not_linked_is_absent_and_named(client, compiler, is_required, exit_code):
    binary = compile_text(
        f"""
        #include <assert.h>
        #include <dlfcn.h>
        #include <stddef.h>
        int main(void) {{
          assert(dlopen("libc.so.6", RTLD_NOW) != NULL && dlopen(NULL, RTLD_NOW) != NULL);
          assert(dlopen("libqueried.so", RTLD_NOW | RTLD_NOLOAD) == NULL);
          assert(dlopen("libz.so.1", RTLD_NOW) == NULL && dlerror() != NULL);
          return {is_required};
        }}""",
        compiler=compiler,
    )
    report = client.run_command("run", "--", binary, exit_codes=(exit_code,)).stdout
    assert "libz.so.1 (for dlopen, link against it)" in report
    assert "libqueried" not in report
