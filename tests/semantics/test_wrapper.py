"""heddle-cc works in the ways in which build systems call a compiler."""

import os
import subprocess

import pytest

from support.compiler import COMPILERS
from support.paths import BINARY_DIRECTORY
from support.toolchains import get_compiler_variables


def run_wrapper(compiler, source, *options, **variables):
    return subprocess.run(
        [BINARY_DIRECTORY / "heddle-cc", *options, "-xc", "-", "-o", "-"],
        input=source,
        env=os.environ | {"HEDDLE_CC": str(compiler)} | variables,
        capture_output=True,
        text=True,
    )


@pytest.mark.parametrize("compiler", COMPILERS)
def test_compiler_is_recognized_under_another_name(tmp_path, compiler):
    script = tmp_path / "cc"
    script.write_text(f'#!/bin/sh\nexec {compiler} "$@"\n')
    script.chmod(0o755)
    result = run_wrapper(script, "void clear(int* word) { *word = 0; }", "-S")
    assert "__tsan_write4" in result.stdout, result.stderr


@pytest.mark.parametrize("compiler", COMPILERS)
def test_preprocessing_adds_no_text(compiler):
    result = run_wrapper(compiler, "ENTRY(NAME)", "-E", "-P", "-DNAME=start")
    assert result.stdout.strip() == "ENTRY(start)"


@pytest.mark.parametrize(
    ("version", "remedy"),
    [
        ("clang version 13.0.1", "GCC 11 to 16 or Clang 14 to 22"),
        ("gcc (GCC) 17.1.0", "GCC 11 to 16 or Clang 14 to 22"),
        ("tcc version 0.9.27", "set HEDDLE_CC"),
        ("Ubuntu clang version 18.1.3 (1ubuntu1)", "install llvm-18-dev"),
        ("cc (Ubuntu 13.3.0-6ubuntu2) 13.3.0", "install gcc-13-plugin-dev"),
    ],
)
def test_compiler_without_a_plugin_is_refused(tmp_path, version, remedy):
    script = tmp_path / "cc"
    script.write_text(f"#!/bin/sh\necho '{version}'\n")
    script.chmod(0o755)
    result = run_wrapper(script, "int value;", "-S", HEDDLE_PLUGIN_CACHE=str(tmp_path))
    assert result.returncode == 2
    assert remedy in result.stderr


@pytest.mark.parametrize("compiler", COMPILERS)
@pytest.mark.parametrize("options", [[], ["-I", ".", "-o", "header.pch"]])
def test_header_is_precompiled(tmp_path, compiler, options):
    (tmp_path / "header.hpp").write_text("struct Queue {};\n")
    command = [BINARY_DIRECTORY / "heddle-c++", "header.hpp", *options]
    environment = os.environ | get_compiler_variables(compiler)
    subprocess.run(command, cwd=tmp_path, env=environment, check=True)
    (output,) = (path for path in tmp_path.iterdir() if path.name != "header.hpp")
    assert output.suffix in (".gch", ".pch")


def test_response_file_that_includes_itself(tmp_path):
    path = tmp_path / "options.rsp"
    path.write_text(f"@{path}")
    result = run_wrapper("gcc", "", f"@{path}")
    assert result.returncode == 2
    assert "too many response files" in result.stderr
