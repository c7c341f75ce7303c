import os
import subprocess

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
