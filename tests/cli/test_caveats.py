"""Each format's verdict says that NDEBUG has removed assertions."""

from xml.etree import ElementTree

import pytest

from support.client import write_suite
from support.compiler import COMPILERS, compile_text

CAVEAT = "assertions are compiled out (NDEBUG)"
MAIN_SOURCE = "#include <assert.h>\nint main(void) { assert(1); }"


@pytest.mark.parametrize("subcommand", ["run", "sample"])
def test_every_format_has_the_caveat(client, subcommand):
    options = ["--count=1"] if subcommand == "sample" else []
    run = client.read_report(
        subcommand, *options, "--", compile_text(MAIN_SOURCE, flags=["-DNDEBUG"])
    )
    assert run.get_program()["caveats"] == [CAVEAT]
    for query in ("report", "status"):
        lines = client.run_command(query, run.run_id).stdout.splitlines()
        verdicts = [line for line in lines if "no bugs" in line]
        assert [line.endswith(CAVEAT) for line in verdicts] == [True, True]
    junit = ElementTree.fromstring(
        client.run_command("report", run.run_id, "--format=junit").stdout
    )
    assert junit.find(".//testcase//property[@name='caveat']").get("value") == CAVEAT


@pytest.mark.parametrize("compiler", COMPILERS)
def test_caveat_follows_the_state_of_ndebug(client, tmp_path, compiler):
    library = compile_text(
        "int size;", "library.c", flags=["-c", "-DNDEBUG"], output_name="library.o"
    )
    cases = [
        (MAIN_SOURCE, [], []),
        (MAIN_SOURCE, ["-DNDEBUG", "-UNDEBUG"], []),
        ("#include <stdio.h>\n#undef NDEBUG\n" + MAIN_SOURCE, ["-DNDEBUG"], []),
        ("#include <stdio.h>\n#define NDEBUG\n" + MAIN_SOURCE, [], [CAVEAT]),
        ("#include <assert.h>\n#undef NDEBUG\nint main(void) {}", ["-DNDEBUG"], [CAVEAT]),
        ("int main(void) {}", ["-DNDEBUG"], [CAVEAT]),
        (MAIN_SOURCE, ["-DNDEBUG", "-include", "stdint.h", "-fmacro-prefix-map=/=/x/"], [CAVEAT]),
        (MAIN_SOURCE, ["-DNDEBUG", "-no-integrated-cpp"], [CAVEAT]),
        (MAIN_SOURCE, [library], [CAVEAT + " in 1 of 2 source files"]),
    ]
    entries = [
        {"name": str(index), "command": [compile_text(source, compiler=compiler, flags=flags)]}
        for index, (source, flags, _) in enumerate(cases)
    ]
    run = client.explore_suite(write_suite(tmp_path / "suite.toml", entries))
    assert [program["caveats"] for program in run.report["programs"]] == [case[2] for case in cases]
    text = client.run_command("report", run.run_id).stdout
    assert text.splitlines()[-1].endswith(CAVEAT + " in 6 of 9 programs")
