"""The summary with which the text report of a suite opens."""

import contextlib
import os
import pty
import re
import subprocess

import pytest

from support.client import write_suite
from support.compiler import compile_text
from web.synthetic import format_report


@pytest.mark.parametrize("program_count", [20, 200, 20_000])
def test_first_40_lines_have_every_part_in_order(program_count):
    text = format_report("text", f"suite-{program_count}", "long\n" * 100)
    opening = "\n".join(text.splitlines()[:40])
    count = program_count // 20
    expected_parts = [
        f"{10 * count:,} complete, {10 * count:,} incomplete ({3 * count:,} blocked, ",
        f"{count + 1:,} new, 1 known; since the baseline previous, 1 fixed and 1 unverified",
        "New bugs",
        f"in {count:,} program",
        "Causes of blocking",
        f"{2 * count:,} programs: not supported: fork at test_8.c:9, or similar",
        "long long long",
        f"{2 * count:,} programs: covered 1 switch; reaching 2 switches takes",
        f"{5 * count:,} programs: covered 2 switches",
        "In 1 of them, a thread is delayed",
        "Set --cpu-count 2",
        "set --max-switches 1, which all of them have covered",
        f"heddle resume --data-dir 'my data' suite-{program_count} --deadline 90s",
    ]
    assert re.search(".*".join(map(re.escape, expected_parts)), opening, re.DOTALL), opening
    locations = re.findall(r"(?m)^  assertion at (\S+) \(ID", text)
    assert len(locations) == len(set(locations)) == count + 4
    assert locations[-3:] == ["known.c:1", "unverified.c:1", "fixed.c:1"]


def test_advice_on_max_switches_separates_the_programs_that_it_would_not_complete():
    text = format_report("text", "shallow")
    assert "which 4 of 7 unfinished programs covered. The cheapest 2 of the rest would take" in text
    assert "about 2.0s of core time" in text
    assert "Shorten 1 program for which one switch takes over 90s" in text


def test_stopped_run_can_go_on_although_its_incomplete_program_is_also_blocked():
    assert "Go deeper, keeping all results: heddle resume" in format_report("text", "incomplete")


SOURCE = """#include <sys/inotify.h>
#include "test_threads.h"
int main(int count, char** arguments) {
  if (*arguments[1] == 'f') inotify_init();
  assert(*arguments[1] != 'a');
}"""


def test_commands_of_a_real_summary_work(client, tmp_path):
    binary = compile_text(SOURCE)
    names = ["a 1", "a 2", "fork's", *(f"pass {index}" for index in range(50))]
    entries = [{"name": name, "command": [binary, name]} for name in names]
    run = client.explore_suite(write_suite(tmp_path / "suite.toml", entries, executor="replay"))
    status = client.run_command("status", run.run_id).stdout
    assert "1 distinct bug" in status and "in 2 programs: a 1, a 2" in status
    assert "pass 7" not in status
    for marker, expected in (("replay: ", "assertion"), ("whole text: ", "fork's: incomplete")):
        command = status.partition(marker)[2].splitlines()[0]
        assert (
            expected in subprocess.run(command, shell=True, capture_output=True, text=True).stdout
        )

    summary = status.partition("\nAll bugs and programs")[0]
    text = client.run_command("report", run.run_id).stdout
    assert text.startswith(summary) and "pass 7: complete" in text
    primary, terminal = pty.openpty()
    with subprocess.Popen(client.make_command("report", run.run_id), stdout=terminal):
        os.close(terminal)
        screen = b""
        # Reading fails once the command has closed the terminal.
        with contextlib.suppress(OSError):
            while part := os.read(primary, 1 << 16):
                screen += part
    os.close(primary)
    assert screen.decode().replace("\r\n", "\n") == status

    text = client.run_command("report", run.run_id, "--program=a *").stdout
    assert re.findall(r"(?m)^(\S.*?): ", text) == ["a 1", "a 2"]
    for options in (["--program=absent"], ["--program=a 1", "--format=json"]):
        client.run_command("report", run.run_id, *options, exit_codes=(2,))
