"""Suppression files match what they match in ThreadSanitizer."""

import pytest

from support.compiler import compile_text

SOURCE = """#include <string.h>
    #include "test_threads.h"
    char text[64] = "text";
    volatile size_t size = 3;
    static void copy_text(void) { memcpy(text, "new", size); }
    static void measure_text(void) { volatile size_t length = strlen(text); }
    int main(void) { RUN_THREADS(copy_text, measure_text); }"""


@pytest.mark.parametrize(
    ("rules", "is_suppressed"),
    [
        ("race:^memcpy$", True),
        ("race_top:memmove", True),
        ("race_top:^strlen$", True),
        ("race_top:copy_text\nrace_top:measure_text", False),
        ("race:heddle_run_thread\nrace:strings.cpp", False),
        ("# A comment.\rrace:copy_text\r", True),
    ],
)
def test_rule(client, tmp_path, rules, is_suppressed):
    (tmp_path / "rules").write_bytes(rules.encode())
    options = ["--bound", 0, "--jobs", 1, "--suppressions", tmp_path / "rules"]
    run = client.explore_program(compile_text(SOURCE), options=options)
    assert run.exit_code == (0 if is_suppressed else 1)
