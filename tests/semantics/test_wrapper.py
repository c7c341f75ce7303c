"""heddle-cc works in the ways in which build systems call a compiler."""

import os
import subprocess

import pytest

from support.compiler import COMPILERS
from support.paths import BINARY_DIRECTORY


def run_wrapper(compiler, source, *options):
    return subprocess.run(
        [BINARY_DIRECTORY / "heddle-cc", *options, "-xc", "-", "-o", "-"],
        input=source,
        env=os.environ | {"HEDDLE_CC": str(compiler)},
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


def test_other_clang_version_is_refused():
    result = run_wrapper("clang", "int value;", "-S", "-U__clang_major__", "-D__clang_major__=15")
    assert result.returncode != 0
    assert "needs Clang 14" in result.stderr
