"""Programs that cannot be loaded get exit code 2 and a message that names the cause."""

import os
import re
import shutil
from pathlib import Path

import pytest

from support.client import write_suite
from support.compiler import COMPILERS, compile_program, compile_text
from support.paths import BUILD_DIRECTORY

EMPTY_PROGRAM = "int main(void) { return 0; }"


def get_load_error(client, *arguments, **options):
    return client.run_command("run", *arguments, exit_codes=(2,), **options).stderr


def test_missing_and_malformed_executables(client, tmp_path, counter_program):
    (tmp_path / "script").write_text("#!/bin/sh\n")
    (tmp_path / "truncated").write_bytes(counter_program.read_bytes()[:2000])
    for path, cause in [
        (tmp_path / "missing", "does not exist"),
        (tmp_path, "is not a regular file"),
        (tmp_path / "script", "is not an x86-64 ELF"),
        (tmp_path / "truncated", "is truncated"),
        (compile_text(EMPTY_PROGRAM, instrument=False), "has no Heddle runtime"),
        (compile_text(EMPTY_PROGRAM, flags=("-shared", "-fPIC")), "is a shared library"),
    ]:
        assert f"{path} {cause}" in get_load_error(client, "--", path)


def test_executable_that_was_only_linked_with_the_wrapper(client):
    plain_object = compile_text(EMPTY_PROGRAM, flags=("-c",), output_name="a.o", instrument=False)
    assert "no instrumented code" in get_load_error(client, "--", compile_program(plain_object))


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root, for chown")
def test_root_loads_a_library_from_the_private_directory_of_another_user(client, tmp_path):
    directory = tmp_path / "private"
    directory.mkdir(mode=0o700)
    for path, value in ((directory, 1), (tmp_path, 2)):
        library = compile_text(f"int value = {value};", flags=("-shared", "-fPIC"))
        shutil.copy(library, path / "libvalue.so")
    os.chown(directory, 12345, 12345)
    flags = (f"-L{tmp_path}", "-lvalue", f"-Wl,-rpath,{directory}:{tmp_path}")
    binary = compile_text("extern int value; int main(void) { return value != 1; }", flags=flags)
    assert client.explore_program(binary).exit_code == 0


def test_missing_shared_library(client, tmp_path):
    library = tmp_path / "libvalue.so"
    shutil.copy(compile_text("int value;", flags=("-shared", "-fPIC")), library)
    binary = compile_text(
        "extern int value; int main(void) { return value; }", flags=(f"-L{tmp_path}", "-lvalue")
    )
    assert "libvalue.so, which was not found" in get_load_error(client, "--", binary)
    options = ("--env", f"LD_LIBRARY_PATH={tmp_path}")
    assert client.explore_program(binary, options=options).exit_code == 0


@pytest.mark.parametrize(
    ("options", "cause"),
    [
        (("--file", "missing.bin"), "missing.bin does not exist"),
        (("--file", "/absolute.bin"), "does not exist"),
        (("--file", "/=."), "would replace a part of the sandbox"),
        (("--env", "LD_PRELOAD=libother.so"), "LD_PRELOAD"),
        (("--suppressions", "rules.txt"), 'rules.txt:2: "memory:main" is not a suppression rule'),
    ],
)
def test_invalid_program_options(client, tmp_path, counter_program, options, cause):
    (tmp_path / "rules.txt").write_text("race:main\nmemory:main\n")
    assert cause in get_load_error(client, *options, "--", counter_program, cwd=tmp_path)


def test_report_names_allowed_source_file(client):
    plain_object = compile_text(
        "#include <stdatomic.h>\n"
        "void set_flag(atomic_int* flag) { atomic_store_explicit(flag, 1, memory_order_release); }",
        file_name="flag.c",
        flags=("-c", "-O2"),
        output_name="flag.o",
        instrument=False,
    )
    binary = compile_text(EMPTY_PROGRAM, flags=(plain_object,))
    arguments = ("--allow-uninstrumented", "flag.c", "--", binary)
    assert "flag.c" in client.run_command("run", *arguments, exit_codes=(0,)).stdout


def test_empty_pattern_accepts_no_code(client, tmp_path):
    options = {"flags": ("-c", "-O2"), "output_name": "add.o", "instrument": False}
    plain_object = compile_text("void add(_Atomic int* count) { ++*count; }", "add.c", **options)
    binary = compile_text(EMPTY_PROGRAM, flags=(plain_object,))
    entry = {"command": [binary], "allow_uninstrumented": [""]}
    suite = write_suite(tmp_path / "suite.toml", [entry])
    assert "allow_uninstrumented" in client.run_command("run", suite, exit_codes=(2,)).stderr


@pytest.mark.parametrize("compiler", COMPILERS)
def test_report_names_allowed_functions(client, compiler):
    options = {"flags": ("-c", "-g0"), "output_name": "plain.o", "instrument": False}
    plain_object = compile_text("int get_value(int* p) { return *p; }", "plain.c", **options)
    binary = compile_text(EMPTY_PROGRAM, "main.c", compiler=compiler, flags=(plain_object,))
    # A part of the executable's name does not accept its functions.
    arguments = ("--allow-uninstrumented", "mai", "--allow-uninstrumented", "get_*", "--", binary)
    report = client.run_command("run", *arguments, exit_codes=(0,)).stdout
    assert re.findall(r"not switch points: (.*)", report) == [
        "the functions that match get_* in main"
    ]


def test_executable_with_fixed_address(client):
    flags = ("-no-pie", "-Wl,--no-as-needed", BUILD_DIRECTORY / "lib/libheddle_runtime.so")
    binary = compile_text(EMPTY_PROGRAM, flags=flags, instrument=False)
    assert "is not position-independent" in get_load_error(client, "--", binary)


@pytest.mark.parametrize("executor", ["auto", "replay"])
def test_instruction_that_cpu_lacks_is_not_a_crash(client, executor):
    def run_instruction(mnemonic, exit_code):
        binary = compile_text(f'int main(void) {{ __asm__("{mnemonic}"); }}')
        arguments = ("run", "--executor", executor, "--", binary)
        return client.run_command(*arguments, exit_codes=(exit_code,)).stdout

    # No CPU with AVX2 has 3DNow!.
    assert "CPU lacks an instruction" in run_instruction("femms", exit_code=3)
    assert "crash" in run_instruction("ud2", exit_code=1)


def copy_with_earlier_markers(path, directory):
    """Returns a copy of the binary `path` with the function markers of the earlier releases."""
    marker_prefix = b"\x0f\x1f\x80HDL"
    copy = Path(shutil.copy(path, directory))
    copy.write_bytes(path.read_bytes().replace(marker_prefix + b"\x88", marker_prefix + b"\x80"))
    assert marker_prefix + b"\x80" in copy.read_bytes()
    return copy


def link_with_earlier_code(directory, compiler, library_name, link_flags=()):
    flags = ("-c",) if library_name.endswith(".o") else ("-shared", "-fPIC")
    source = "int value; int get_value(void) { return value; }"
    library = compile_text(source, compiler=compiler, flags=flags, output_name=library_name)
    main_source = "int get_value(void); int main(void) { return get_value(); }"
    library = copy_with_earlier_markers(library, directory)
    return compile_text(main_source, flags=(library, *link_flags))


@pytest.mark.parametrize(
    ("library_name", "link_flags", "code_name"),
    [
        ("value.o", (), "get_value"),
        ("libvalue.so", (), "get_value"),
        ("value.o", ("-Wl,--strip-all",), "functions without symbols"),
    ],
)
def test_code_of_the_faulty_gcc_plugin(client, tmp_path, library_name, link_flags, code_name):
    binary = link_with_earlier_code(tmp_path, "gcc", library_name, link_flags)
    message = get_load_error(client, "--allow-uninstrumented", "*", "--", binary)
    assert code_name in message
    assert "rebuild" in message


def test_code_of_the_earlier_clang_plugin_counts_as_instrumented(client, tmp_path):
    binary = link_with_earlier_code(tmp_path, "clang", "value.o")
    run = client.explore_program(binary, options=("--allow-uninstrumented", "get_value"))
    assert (run.exit_code, run.get_program()["uninstrumented_functions"]) == (0, [])


@pytest.mark.parametrize("search_path", ["lib", "missing;./lib"])
def test_relative_search_path_of_the_shell_starts_at_its_directory(client, tmp_path, search_path):
    for directory, exit_code in (("suite/lib", 0), ("lib", 1)):
        library = compile_text(
            f"int get_exit_code(void) {{ return {exit_code}; }}",
            flags=["-shared", "-fPIC"],
            output_name="libcode.so",
        )
        (tmp_path / directory).mkdir(parents=True)
        shutil.copy(library, tmp_path / directory)
    source = "int get_exit_code(void);\nint main(void) { return get_exit_code(); }"
    binary = compile_text(source, flags=[f"-L{library.parent}", "-lcode"])
    suite = write_suite(tmp_path / "suite/suite.toml", [{"command": [binary]}])
    environment = os.environ | {"LD_LIBRARY_PATH": search_path}
    client.run_command("run", suite, cwd=tmp_path, env=environment, exit_codes=(1,))
