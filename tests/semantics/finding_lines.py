"""Compares the bugs of a program with the `// finding` comments of its source."""

import re


def check_finding_lines(run, source, expected_kind):
    bugs = run.get_program()["bugs"]
    expected_lines = [n for n, line in enumerate(source.splitlines(), 1) if "// finding" in line]
    lines = sorted(int(re.search(r":(\d+)", bug["location"])[1]) for bug in bugs)
    assert lines == expected_lines, f"bugs are on lines {lines}, not {expected_lines}"
    assert {bug["kind"] for bug in bugs} == {expected_kind}, bugs
