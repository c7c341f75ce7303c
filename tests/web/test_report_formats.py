"""The text, JSON and JUnit formats, on synthetic reports."""

import json
import subprocess
import unicodedata
from xml.etree import ElementTree

import pytest

from web.synthetic import MARKUP_TEXT, format_report

UNPRINTABLE_BYTES = b"a\x1b[2J\x07\r\xff\xc2\x9b\xe2\x80\xae\xef\xbf\xbfz"


def test_json_has_the_documented_fields():
    report = json.loads(format_report("json", "complete", "log"))
    assert list(report.items())[:3] == [
        ("format_version", 1),
        ("run_id", "complete"),
        ("status", "complete"),
    ]
    expected_bug = {"kind": "assertion", "prefix": "7:2,11:1", "preemption_count": 2}
    expected_bug |= {"schedule_count": 14, "message": "log", "location": "log", "output": "log"}
    expected_bug |= {"id": "0edc0cd5fd37", "baseline_status": None}
    expected_bug |= {"deviation_count": 0, "deviations": []}
    expected = {
        "name": "log",
        "status": "complete",
        "bound": 2,
        "max_switches": None,
        "completed_bound": 2,
        "memory_model": "c++20",
        "race_check": True,
        "schedule_count": 2322,
        "schedule_counts_by_preemptions": [13, 213, 2096],
        "unexplored_prefix_count": 0,
        "divergences": [],
        "bugs": [expected_bug],
    }
    program = report["programs"][0]
    assert {key: program[key] for key in expected} == expected
    expected_statistics = {"repeated_count": 0, "reused_count": 0, "cpu_seconds": 1.9}
    assert program["statistics"].items() >= expected_statistics.items()


def test_json_of_many_programs_is_one_evenly_indented_document():
    text = format_report("json", "suite-600", '\n  "programs": null')
    report = json.loads(text)
    assert [program["name"][:11] for program in report["programs"]] == [
        f"case_{index:06}" for index in range(600)
    ]
    assert text == json.dumps(report, indent=2) + "\n"


def test_json_states_why_a_program_is_incomplete():
    report = json.loads(format_report("json", "incomplete", "x"))
    program = report["programs"][1]
    assert (report["status"], report["stop_reason"]) == ("incomplete", "deadline")
    assert (program["status"], program["completed_bound"]) == ("incomplete", 1)
    assert program["blocked"] == [{"cause": "x", "prefix_count": 7, "first_prefix": "5:2"}]
    assert program["divergences"] == [
        {"prefix": "3:1", "step": 9, "expected": "x", "actual": "x"},
        {"prefix": "2:1", "step": None, "expected": "x", "actual": "x"},
    ]


@pytest.mark.parametrize("report_format", ["text", "junit"])
@pytest.mark.parametrize(
    ("run_id", "statement"),
    [
        ("complete", "program_1: complete at bound 2, max_switches 3: 2,322 schedules"),
        ("complete", "memory model: c++20; race check: on; later spurious wakeups: none"),
        ("complete", "race check: off; later spurious wakeups: up to 1 per schedule"),
        ("complete", "Fairness excluded choices"),
        ("complete", "Suppressed in 5 schedules: sample text"),
        ("complete", "not switch points: sample text"),
        ("complete", "Nothing ran concurrently"),
        ("complete", "      | sample text"),
        ("incomplete", "40 unexplored prefixes; covered up to bound 1, max_switches 3"),
        ("incomplete", "Prefix 3:1 diverged at step 9"),
        ("incomplete", "7 prefixes blocked (first: 5:2): sample text"),
        ("running", "bound 2, max_switches 2 would fit"),
    ],
)
def test_report_states_each_limit_on_coverage(report_format, run_id, statement):
    assert statement in format_report(report_format, run_id)


def test_run_summary_names_max_switches():
    summary = format_report("text", "complete").splitlines()[-1]
    assert "complete at bound 2 (49 programs) and bound 2, max_switches 3 (1 program)" in summary


def test_sampling_is_never_called_complete():
    text = format_report("text", "sampled")
    assert "complete" not in text
    assert "do not count as coverage" in text


@pytest.mark.parametrize(
    ("run_id", "error_count", "skipped_count"),
    [("complete", 0, 0), ("incomplete", 1, 0), ("running", 0, 1), ("sampled", 0, 49)],
)
def test_junit_passes_only_complete_programs_without_bugs(run_id, error_count, skipped_count):
    (suite,) = ElementTree.fromstring(format_report("junit", run_id, MARKUP_TEXT))
    expected_counts = [50, 1, error_count, skipped_count]
    tags = ("testcase", "failure", "error", "skipped")
    assert [len(suite.findall(f".//{tag}")) for tag in tags] == expected_counts
    attributes = ("tests", "failures", "errors", "skipped")
    assert [int(suite.get(attribute)) for attribute in attributes] == expected_counts
    assert suite.find("testcase").get("name") == MARKUP_TEXT
    assert "replay --prefix 7:2,11:1" in suite.find("testcase/failure").text


@pytest.mark.parametrize(
    ("report_format", "parse_report"),
    [("text", str), ("json", json.loads), ("junit", ElementTree.fromstring), ("html", str)],
)
def test_control_characters_and_invalid_utf8_are_escaped(report_format, parse_report):
    text = format_report(report_format, "incomplete", UNPRINTABLE_BYTES)
    parse_report(text)
    categories = {unicodedata.category(character) for character in set(text) - {"\n"}}
    assert not categories & {"Cc", "Cf"}


@pytest.mark.parametrize("name", [MARKUP_TEXT.encode(), UNPRINTABLE_BYTES])
def test_replay_command_is_quoted_for_a_shell(name):
    text = format_report("text", "complete", name)
    command = text.partition("    replay: ")[2].partition("\n")[0]
    script = 'heddle() { printf "%s\\0" "$@"; }; ' + command
    arguments = subprocess.run(["bash", "-c", script], capture_output=True, check=True).stdout
    expected = b"replay|--prefix|7:2,11:1|--data-dir|my data|complete|--program|" + name + b"|"
    assert arguments.replace(b"\0", b"|") == expected
