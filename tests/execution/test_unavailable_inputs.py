"""A test whose real input is unavailable in a schedule does not pass without it."""

import pytest

from support.compiler import compile_text

# It fails if it finds its input.
SOURCE = """#include <glob.h>
#include <libgen.h>
#include <stdio.h>
#include <string.h>
int main(int count, char** arguments) {
  char path[4096];
  glob_t matches;
  if (strcmp(arguments[1], "listing") == 0) return glob("*.scenario", 0, NULL, &matches) == 0;
  if (strcmp(arguments[1], "standard_input") == 0) return getchar() != EOF;
  if (strcmp(arguments[1], "sibling") == 0) return fopen("../notify/a.scenario", "r") != NULL;
  sprintf(path, "%s/%s", dirname(arguments[0]), "a.scenario");
  return fopen(path, "r") != NULL;
}
"""


def make_known_issue(lookup, reason):
    return pytest.param(lookup, marks=pytest.mark.xfail(reason=reason))


@pytest.mark.parametrize(
    "lookup",
    [
        "beside_executable",
        make_known_issue("listing", "a directory listing omits undeclared files"),
        make_known_issue("standard_input", "the standard input is always empty"),
        make_known_issue("sibling", "a path that starts with ../not counts as absent"),
    ],
)
def test_missing_input_is_no_pass(client, tmp_path, lookup):
    for name in ("build", "notify"):
        (tmp_path / name).mkdir()
        (tmp_path / name / "a.scenario").write_text("2")
    (tmp_path / "build/test").write_bytes(compile_text(SOURCE).read_bytes())
    (tmp_path / "build/test").chmod(0o755)
    arguments = ("run", "--", "./test", lookup)
    client.run_command(*arguments, cwd=tmp_path / "build", input="2", exit_codes=(1, 3))


def test_libraries_with_one_file_name_are_refused(client):
    libraries = [
        compile_text(f"int {name};", flags=["-shared", "-fPIC"], output_name="libcases.so")
        for name in ("queue", "stack")
    ]
    binary = compile_text(
        "extern int queue, stack;\nint main(void) { return queue + stack; }", flags=libraries
    )
    result = client.run_command("run", "--", binary, exit_codes=(2,))
    assert "two shared libraries with the file name libcases.so" in result.stderr
