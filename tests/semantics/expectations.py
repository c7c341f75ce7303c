"""Reads the expectations in the comments of a test program. tests/programs/README.md lists them."""

import os
import re
import tomllib
import zlib
from dataclasses import dataclass
from pathlib import Path

import pytest

from support.compiler import COMPILERS, compile_program
from support.paths import PROGRAMS_DIRECTORY
from support.toolchains import SELECTED_TOOLCHAINS, has_system_headers, is_installed

KEYS = {
    "bound",
    "cause",
    "fallback",
    "flags",
    "minimum_preemptions",
    "outcomes",
    "results",
    "schedule_counts",
    "settings",
    "status",
}
MAX_SUITE_PROGRAM_COUNT = 8
# The programs that each test run also builds with other toolchains.
COMMON_SAMPLES = {"variable_after_block", "reentered_scopes", "structure_copy", "string_operands"}
TOOLCHAIN_SAMPLES = {
    "gcc-16+glibc-2.34": COMMON_SAMPLES | {"latch"},
    "clang-19+libc++": COMMON_SAMPLES | {"string_append", "weak_pointer", "promise_exception"},
    "gcc+debian-13": {"formatted_operands", "string_operands"},
}


def make_suite_name(source, compiler):
    """One process runs a whole suite, so a large directory has several."""
    index = sorted(source.parent.glob("*.c*")).index(source) // MAX_SUITE_PROGRAM_COUNT
    return "-".join([*source.parts[-3:-1], compiler, str(index)])


@dataclass
class ProgramCase:
    source: Path
    compiler: str
    optimization_level: int

    def __post_init__(self):
        self.text = self.source.read_text()
        self.values = dict(re.findall(r"^// ([a-z_]+): (.*)$", self.text, re.MULTILINE))
        assert self.values.keys() <= KEYS, f"{self.source}: unknown {self.values.keys() - KEYS}"
        comments = " ".join(re.findall(r"^//.*", self.text, re.MULTILINE))
        misplaced_keys = {key for key in KEYS - self.values.keys() if f" {key}: " in comments}
        assert not misplaced_keys, f"{self.source}: {misplaced_keys} must start a comment line"
        self.name = f"{self.source.stem}-O{self.optimization_level}"
        self.suite_name = make_suite_name(self.source, self.compiler)
        self.bound = int(self.values.get("bound", 2))

    def get_integers(self, key):
        return [int(word) for word in self.values[key].split()]

    def get_passing_result(self):
        """Returns the result with exit code 0: the first under GCC and the last under Clang."""
        results = self.get_integers("results") if "results" in self.values else [0]
        return results[0 if self.compiler == "gcc" else -1]

    def list_finding_locations(self):
        lines = enumerate(self.text.splitlines(), start=1)
        return [f"{self.source.name}:{number}" for number, line in lines if "// finding" in line]

    def make_suite_entry(self):
        """Compiles the program and returns its [[program]] table."""
        flags = [f"-O{self.optimization_level}", *self.values.get("flags", "").split()]
        binary = compile_program(self.source, compiler=self.compiler, flags=flags)
        entry = {"name": self.name, "command": [binary], "bound": self.bound}
        entry["env"] = {"PASSING_RESULT": str(self.get_passing_result())}
        if "results" in self.values:  # The exit code is an observation, and no failed check.
            entry["max_stall"] = "unlimited"
        return entry | tomllib.loads(self.values.get("settings", ""))


def has_one_compiler(source):
    """Returns whether `source` takes so long to compile that one compiler is the default."""
    return source.parent.name in ("cpp", "libraries") or source.match("public_reports/*.cpp")


def needs_system_headers(source):
    return source.parent.name == "libraries" or re.search("<(ck_|urcu)", source.read_text())


def require_toolchain(name):
    """Returns a mark that skips a test unless the toolchain is installed. CI must have it."""
    is_skipped = not is_installed(name) and "CI" not in os.environ
    return pytest.mark.skipif(is_skipped, reason=f"{name} is not installed")


def make_parameter(case, test_id, *marks):
    """One process runs the cases of a suite, since they share the fixture `comparison`."""
    return pytest.param(case, id=test_id, marks=[pytest.mark.xdist_group(case.suite_name), *marks])


def parametrize_programs(directory_name):
    """Passes `case` for each program below tests/programs/`directory_name` and each compiler.

    The program's name selects one of -O0 to -O3, and one compiler for the C++ directories.
    HEDDLE_ALL_OPTIMIZATION_LEVELS selects all combinations.
    """
    directory = PROGRAMS_DIRECTORY / directory_name
    parameters = []
    for source in sorted(directory.rglob("*.c*")):
        name = source.relative_to(directory).with_suffix("")
        for index, compiler in enumerate(COMPILERS):
            if needs_system_headers(source) and not has_system_headers(compiler):
                continue
            levels = [(zlib.crc32(source.name.encode()) + 2 * index) % 4]
            if has_one_compiler(source) and levels[0] % 2 != index and not SELECTED_TOOLCHAINS:
                levels = []
            for level in range(4) if "HEDDLE_ALL_OPTIMIZATION_LEVELS" in os.environ else levels:
                case = ProgramCase(source, compiler, level)
                parameters.append(make_parameter(case, f"{name}-{compiler}-O{level}"))
        for toolchain, stems in TOOLCHAIN_SAMPLES.items():
            if source.stem in stems and not SELECTED_TOOLCHAINS:
                case = ProgramCase(source, toolchain, 2)
                mark = require_toolchain(toolchain)
                parameters.append(make_parameter(case, f"{name}-{toolchain}-O2", mark))
    return pytest.mark.parametrize("case", parameters)
