"""Every view of a running run gives the cause of a stall, and no finish past the deadline."""

import itertools
import json
import subprocess

from support.local_cluster import start_cluster
from web.pages import read_texts
from web.synthetic import MARKUP_TEXT, SYNTHETIC_REPORTS, format_report


def test_status_gives_the_cause_in_place_of_an_estimate():
    text = format_report("text", "stalled", "full\x1b[2J")
    assert "The run is stalled: full" in text
    assert "\x1b" not in text and "Estimated finish" not in text
    statistics = json.loads(format_report("json", "stalled", "full"))["statistics"]
    assert (statistics["stall_cause"], statistics["estimated_remaining_seconds"]) == ("full", None)


def test_status_names_the_deadline_that_ends_the_run():
    assert "incomplete at its deadline, in 10m00s" in format_report("text", "late")


def test_dashboard_gives_the_cause(browser, start_dashboard):
    browser.get(start_dashboard(SYNTHETIC_REPORTS, MARKUP_TEXT, "serve") + "#runs/stalled")
    assert "stalled" in read_texts(browser, ".metrics strong")
    assert f"The run is stalled: {MARKUP_TEXT}." in read_texts(browser, "main")[0]


def test_progress_line_gives_the_cause(tmp_path, counter_program):
    with start_cluster(tmp_path, "--workers=0", "--coordinators=1", "--storage=1") as cluster:
        command = cluster.client.make_command("run", "--", counter_program, 2, 1)
        with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as process:
            try:
                lines = list(itertools.islice(process.stderr, 3))
                assert any(
                    "stalled at 0 schedules: waiting for a worker" in line for line in lines
                ), lines
            finally:
                process.kill()
