"""Exceptions whose texts differ anywhere, except in numbers, are different bugs."""

import pytest

from support.client import write_suite
from support.compiler import compile_text

PROLOGUES = {
    "gtest": "#include <gtest/gtest.h>\n#define CASE TEST(Log, Append)",
    "doctest": """#define DOCTEST_CONFIG_IMPLEMENT_WITH_MAIN
        #include <doctest/doctest.h>
        #define CASE TEST_CASE("append")""",
}
# The throw is unknown after too many earlier exceptions.
SOURCE = """
    #include <fstream>
    CASE {
      const auto read_word = [](const char* name) {
        std::string word;
        std::ifstream(name) >> word;
        return word;
      };
      for (int count = atoi(getenv("EARLIER_COUNT")); count > 0; --count) {
        try { throw 0; } catch (int) {}
      }
      std::string text;
      for (int count = atoi(getenv("LINE_COUNT")); count > 0; --count) text += "paragraph\\n\\n";
      throw std::runtime_error(text + read_word("ending"));
    }"""


@pytest.mark.parametrize("framework", PROLOGUES)
def test_only_an_equal_text_is_known(client, tmp_path, framework):
    flags = ["-O0", "-g1", *(["-lgtest_main", "-lgtest"] if framework == "gtest" else [])]
    binary = compile_text(PROLOGUES[framework] + SOURCE, "log.cpp", flags=flags)
    entries = [
        {
            "name": f"{line_count}-{earlier_count}",
            "command": [binary],
            "files": ["ending"],
            "env": {"LINE_COUNT": str(line_count), "EARLIER_COUNT": str(earlier_count)},
            "max_step_accesses": 10_000_000,
        }
        for line_count, earlier_count in [(1, 0), (300, 0), (2000, 0), (20, 100)]
    ]
    directory = tmp_path / "suite"
    directory.mkdir()
    suite = write_suite(directory / "suite.toml", entries)
    ids = []
    for ending in ("full:1", "full:22", "closed:1"):
        (directory / "ending").write_text(ending)
        programs = client.explore_suite(suite).report["programs"]
        ids.append([bug["id"] for program in programs for bug in program["bugs"]])
    assert len(ids[0]) == len(entries)
    assert ids[0] == ids[1]
    assert set(ids[0]).isdisjoint(ids[2])
