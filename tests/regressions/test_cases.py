"""Each program of cases.json, which once had a wrong verdict, gets the right one.

| Key | Meaning |
|---|---|
| `expected` | The kind of each bug, "pass", "no_bug" (a pass or a refusal) or "same_as_replay" |
| `has_fix` | The variant with -DFIXED passes |
| `may_refuse` | A blocked schedule is right too |
| `known_issue` | The verdict is still wrong, for this reason |
| `compiler`, `flags`, `options`, `arguments` | For the wrapper, `heddle run` and the program |
"""

import json
from pathlib import Path

import pytest

from support.client import Run
from support.compiler import compile_program

CASE_DIRECTORY = Path(__file__).with_name("cases")
CASES = json.loads(Path(__file__).with_name("cases.json").read_text())


def format_case_id(case):
    return "".join([case["file"], *case.get("flags", []), *case.get("options", [])])


def list_case_parameters():
    for case in CASES:
        reason = case.get("known_issue")
        marks = [pytest.mark.xfail(reason=reason)] if reason else []
        yield pytest.param(case, marks=marks, id=format_case_id(case))


def explore_case(client, case, flags=(), options=()):
    flags = ["-O2", *case.get("flags", []), *flags]
    compiler = case.get("compiler", "gcc")
    binary = compile_program(CASE_DIRECTORY / case["file"], compiler=compiler, flags=flags)
    options = ["--format=json", "--jobs=1", *case.get("options", []), *options]
    command = [binary, *case.get("arguments", [])]
    result = client.run_command("run", *options, "--", *command, exit_codes=(0, 1, 2, 3))
    return Run(client, result.returncode, json.loads(result.stdout or '{"programs": []}'))


@pytest.mark.parametrize("case", list_case_parameters())
def test_verdict(client, case):
    run = explore_case(client, case)
    kinds = sorted(bug["kind"] for program in run.report["programs"] for bug in program["bugs"])
    expected = case["expected"]
    if case.get("may_refuse") and run.exit_code == 3:
        assert "blocked" in dict(run.list_unexplored()).values()
    elif expected == "same_as_replay":
        reference_run = explore_case(client, case, options=["--executor=replay"])
        assert run.list_records() == reference_run.list_records() != []
    elif expected == "pass":
        assert run.exit_code == 0, run.report
    elif expected == "no_bug":
        assert kinds == [], run.report
    else:
        assert kinds == sorted(expected), run.report
    if case.get("has_fix"):
        fixed_run = explore_case(client, case, flags=["-DFIXED"])
        assert fixed_run.exit_code == 0, fixed_run.report
