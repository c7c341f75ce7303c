"""Models of reported defects fail as stated, and have no bug when FIXED is defined."""

import pytest

from semantics.expectations import ProgramCase
from support.compiler import compile_program
from support.paths import PROGRAMS_DIRECTORY

SOURCES = [
    pytest.param(source, id=source.stem)
    for source in sorted((PROGRAMS_DIRECTORY / "fixtures/storage_defects").iterdir())
]


@pytest.mark.parametrize("source", SOURCES)
def test_only_the_defective_variant_has_a_bug(client, source):
    case = ProgramCase(source, "gcc", optimization_level=1)

    def collect_bug_kinds(*flags):
        binary = compile_program(source, flags=["-O1", *flags])
        run = client.explore_program(binary, options=["--jobs", 1, "--bound", case.bound])
        assert run.report["status"] == "complete"
        return {bug["kind"] for bug in run.get_program()["bugs"]}

    assert collect_bug_kinds("-DFIXED") == set()
    assert collect_bug_kinds() == set(case.values["outcomes"].split()) - {"pass"}
