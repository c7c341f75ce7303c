import os
import shutil
import subprocess

import pytest

from support.client import write_suite
from support.compiler import compile_text
from support.paths import BINARY_DIRECTORY

SOURCE = """
#include <assert.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

int main(int argc, char** argv) {
  assert(argc == 2 && strcmp(argv[1], "it's $HOME") == 0 && getenv("LEVEL"));
  assert(fgetc(fopen("../shared input", "r")) == 's' && fgetc(fopen("data/own", "r")) == 'o');
}
"""


def test_exported_program_runs_with_the_printed_command(client, tmp_path):
    program = compile_text(SOURCE)
    (tmp_path / "suite/data").mkdir(parents=True)
    (tmp_path / "shared input").write_text("s")
    (tmp_path / "suite/data/own").write_text("o")
    entry = {
        "command": [program, "it's $HOME"],
        "files": ["../shared input", "data"],
        "env": {"LEVEL": "a b"},
    }
    run = client.explore_suite(write_suite(tmp_path / "suite/suite.toml", [entry]))
    assert run.exit_code == 0

    output_directory = tmp_path / "exports/first one"
    command = client.run_command("export", run.run_id, output_directory, exit_codes=(0,)).stdout
    assert list((tmp_path / "exports").iterdir()) == [output_directory]
    assert (output_directory / "bin/program").read_bytes() == program.read_bytes()
    assert (output_directory / "lib/libheddle_runtime.so").is_file()
    environment = os.environ | {"PATH": str(BINARY_DIRECTORY)}
    subprocess.run(["/bin/bash", "-c", command], env=environment, check=True)

    refusal = client.run_command("export", run.run_id, output_directory, exit_codes=(2,))
    assert "not an empty directory" in refusal.stderr


def run_exported_command(run, directory):
    directory /= "12:30"
    command = run.client.run_command("export", run.run_id, directory, exit_codes=(0,)).stdout
    environment = os.environ | {"PATH": str(BINARY_DIRECTORY)}
    return subprocess.run(["/bin/sh", "-c", command], env=environment).returncode


def compile_library(source, **options):
    return compile_text(
        source, flags=["-O1", "-shared", "-fPIC"], output_name="libqueue.so", **options
    )


CALLER_SOURCE = "int get_result(void), result;\nint main(void) { return result + get_result(); }"


def test_exported_program_loads_the_stored_library(client, tmp_path):
    old_library, new_library = (
        compile_library(f"int get_result(void) {{ return {result}; }}") for result in (1, 0)
    )
    library = shutil.copy(old_library, tmp_path)
    run = client.explore_program(compile_text(CALLER_SOURCE, flags=[library]))
    shutil.copy(new_library, library)
    assert run_exported_command(run, tmp_path / "exported") == run.exit_code == 1


@pytest.mark.parametrize("pattern", ["libqueue.so", "count_c*"])
def test_exported_program_keeps_its_accepted_code(client, tmp_path, pattern):
    source = """int count;
        __attribute__((noinline)) void count_call(void) { __sync_fetch_and_add(&count, 1); }
        int get_result(void) { count_call(); return 0; }"""
    binary = compile_text(CALLER_SOURCE, flags=[compile_library(source, instrument=False)])
    run = client.explore_program(binary, options=["--allow-uninstrumented", pattern])
    assert run_exported_command(run, tmp_path / "exported") == run.exit_code == 0
