"""A verdict follows from the source, whatever the optimizer and the sanitizer pass do with it."""

import re
from pathlib import Path

import pytest

from support.client import write_suite
from support.compiler import COMPILERS, compile_program
from support.paths import PROGRAMS_DIRECTORY

SOURCE = PROGRAMS_DIRECTORY / "fixtures/optimized_accesses.c"


@pytest.mark.parametrize("compiler", COMPILERS)
@pytest.mark.parametrize("optimization", ["-O0", "-O3"])
def test_verdict_of_each_scenario(client, tmp_path, compiler, optimization):
    flags = ["-rdynamic", optimization]
    if compiler == "clang":
        flags += ["-fno-sanitize-thread-atomics", "-fno-sanitize-thread-memory-access"]
    binary = compile_program(SOURCE, compiler=compiler, flags=flags)
    scenarios = re.findall(r"^SCENARIO\((\w+), (\w+)\)", SOURCE.read_text(), re.MULTILINE)
    has_avx512 = "avx512f" in Path("/proc/cpuinfo").read_text()
    expected = {
        name: ("complete", {outcome} - {"pass"})
        for name, outcome in scenarios
        if has_avx512 or "avx512" not in name
    }
    settings = {"bound": 1}
    entries = [{"name": name, "command": [binary, name]} | settings for name in expected]
    run = client.explore_suite(write_suite(tmp_path / "suite.toml", entries))
    assert {
        program["name"]: (program["status"], {bug["kind"] for bug in program["bugs"]})
        for program in run.report["programs"]
    } == expected
