"""The wrappers preserve the behaviour of a valid program."""

import subprocess

import pytest

from semantics.batches import list_batch_indexes
from semantics.sequential_programs import generate_program
from support.compiler import COMPILERS, compile_text


def list_output_lines(source, compiler, level, instrument):
    flags = [level, "-mavx2", "-w", "-latomic"]
    binary = compile_text(source, compiler=compiler, flags=flags, instrument=instrument)
    return subprocess.run([binary], capture_output=True, text=True, check=True).stdout.splitlines()


@pytest.mark.parametrize("compiler", COMPILERS)
@pytest.mark.parametrize("level", ["-O0", "-O1", "-O2", "-O3", "-Os", "-Og"])
@pytest.mark.parametrize("seed", list_batch_indexes(1))
def test_output_equals_that_of_the_plain_compiler(compiler, level, seed):
    source = generate_program(seed)
    expected_lines = list_output_lines(source, compiler, "-O0", instrument=False)
    assert len(expected_lines) == source.count("printf(")
    assert list_output_lines(source, compiler, level, instrument=True) == expected_lines
