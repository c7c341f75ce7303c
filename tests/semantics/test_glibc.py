"""A newer glibc gives the same verdicts, and one that the runtime does not know is refused."""

import re

import pytest

from semantics.expectations import require_toolchain
from support.client import write_suite
from support.compiler import compile_program, compile_text
from support.paths import PROGRAMS_DIRECTORY


@require_toolchain("gcc+debian-13")
def test_redirected_and_new_functions_are_checked(client, tmp_path):
    source = PROGRAMS_DIRECTORY / "fixtures/glibc_versions.c"
    binary = compile_program(source, compiler="gcc+debian-13", flags=["-O2", "-rdynamic"])
    scenarios = dict(re.findall(r"^SCENARIO\((\w+), (\w+)\)", source.read_text(), re.MULTILINE))
    entries = [{"name": name, "command": [binary, name], "bound": 1} for name in scenarios]
    run = client.explore_suite(write_suite(tmp_path / "suite.toml", entries))
    assert {
        program["name"]: (program["status"], {bug["kind"] for bug in program["bugs"]})
        for program in run.report["programs"]
    } == {name: ("complete", {outcome} - {"pass"}) for name, outcome in scenarios.items()}


@pytest.mark.parametrize(
    ("definition", "cause"),
    [
        ('const char* gnu_get_libc_version(void) { return "2.33"; }', "glibc 2.33, which"),
        ("const unsigned _thread_db_sizeof_pthread = 8192;", "thread descriptor"),
    ],
)
def test_different_glibc_is_refused(client, definition, cause):
    binary = compile_text(definition + "\nint main(void) {}", flags=["-O1", "-rdynamic"])
    assert cause in client.run_command("run", "--", binary, exit_codes=(3,)).stdout
