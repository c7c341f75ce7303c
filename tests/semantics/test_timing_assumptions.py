"""A check that fails after a stall longer than max_stall is listed, and is no bug."""

import json

import pytest

from support.compiler import compile_program, compile_text

WATCHDOG_SOURCE = "correct/time/watchdog_timeout.c"


def test_timing_assumption_is_reported_and_replayed(client):
    run = client.explore_program(compile_program(WATCHDOG_SOURCE), options=["--fail-fast"])
    program = run.get_program()
    assert (run.exit_code, program["status"], program["bugs"]) == (0, "complete", [])
    (group,) = program["timing_assumptions"]
    assert (group["kind"], group["location"]) == ("timing_assumption", "watchdog_timeout.c:18")
    assert (group["prefix"], 1, "timing_assumption") in run.list_schedules()

    for report_format in ("text", "junit", "html"):
        result = client.run_command("report", "--format", report_format, run.run_id)
        assert f"replay --prefix {group['prefix']}" in result.stdout
        assert "<failure" not in result.stdout
    arguments = ("--format", "json", "--prefix", group["prefix"], run.run_id)
    trace = json.loads(client.run_command("replay", *arguments, exit_codes=(0,)).stdout)
    assert trace["outcome"] == "timing_assumption"


@pytest.mark.parametrize(
    ("source", "max_stall", "is_bug"),
    [
        (WATCHDOG_SOURCE, "59m", False),
        (WATCHDOG_SOURCE, "1h", True),
        (WATCHDOG_SOURCE, "unlimited", True),
        ("buggy/time/retries_with_sleeps_exhausted.c", "799ms", False),
        ("buggy/time/retries_with_sleeps_exhausted.c", "800ms", True),
    ],
)
def test_max_stall_decides_between_bug_and_timing_assumption(client, source, max_stall, is_bug):
    options = ["--bound", 1, "--max-stall", max_stall]
    program = client.explore_program(compile_program(source), options=options).get_program()
    assert (len(program["bugs"]), len(program["timing_assumptions"])) == (is_bug, not is_bug)


def test_finding_before_the_stall_remains_a_bug(client):
    binary = compile_text("""
        #include <unistd.h>
        #include "test_threads.h"
        volatile int racy_value;
        static atomic_bool is_ready;
        static void set_ready(void) { racy_value = 1; is_ready = true; }
        int main(void) { start_thread(set_ready); racy_value = 2; sleep(5); assert(is_ready); }""")
    run = client.explore_program(binary, options=["--bound", 1])
    (record,) = (record for record in run.list_records() if record["prefix"] == "2:stall0")
    assert [finding["kind"] for finding in record["findings"]] == ["timing_assumption", "data_race"]
    client.run_command("replay", "--prefix", "2:stall0", run.run_id, exit_codes=(1,))
