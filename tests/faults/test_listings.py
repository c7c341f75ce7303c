"""The summaries of listings expose each kind of wrong listing or report."""

import json

import pytest

from faults import listings


def make_line(prefix, preemption_count=0, **fields):
    record = {"program": "program_0", "prefix": prefix, "preemption_count": preemption_count}
    return json.dumps({**record, "findings": [], **fields})


FINDING = {"kind": "crash", "location": "a.c:1"}
ROOT, CHILD, GRANDCHILD = make_line("root"), make_line("2:1", 1), make_line("2:1,4:0", 2)
BUGGY_CHILD = make_line("1:1", 1, findings=[FINDING])
REFERENCE = {
    line: listings.parse_record(line)
    for line in (ROOT, CHILD, GRANDCHILD, BUGGY_CHILD, make_line("1:1,3:0", 2))
}
BUG = FINDING | {"schedule_count": 1, "preemption_count": 1}
PROGRAM_REPORT = {
    "status": "incomplete",
    "completed_bound": 0,
    "completed_switches": 0,
    "schedule_count": 2,
    "schedule_counts_by_preemptions": [1, 1, 0],
    "unexplored_prefix_count": 2,
    "bugs": [BUG],
    "blocked": [],
}


def is_consistent(changes, unexplored_prefixes=("2:1", "1:1,3:0"), state="pending"):
    unexplored = [make_line(prefix, state=state) for prefix in unexplored_prefixes]
    reported = listings.summarize_report({"programs": [PROGRAM_REPORT | changes]}, unexplored)
    return reported == listings.derive_report_summary([ROOT, BUGGY_CHILD], REFERENCE, bound=2)


@pytest.mark.parametrize(
    ("lines", "expected_defects"),
    [
        ([ROOT, CHILD, GRANDCHILD], []),
        ([ROOT, CHILD, CHILD], ["duplicates"]),
        ([ROOT, GRANDCHILD], ["records without a parent"]),
        ([ROOT, make_line("2:1", 1, findings=[FINDING])], ["wrong records"]),
    ],
)
def test_defective_lines_are_counted(lines, expected_defects):
    summary = listings.summarize_listing(lines, REFERENCE)
    assert summary["counts"] == [len(lines)]
    assert [name for name, count in summary["defect_counts"].items() if count] == expected_defects


def test_correct_report_follows_from_its_schedules():
    assert is_consistent({})


@pytest.mark.parametrize(
    "changes",
    [
        {"status": "complete"},
        {"completed_bound": 1},
        {"completed_switches": 1},
        {"schedule_count": 3},
        {"schedule_counts_by_preemptions": [1, 0, 1]},
        {"unexplored_prefix_count": 1},
        {"bugs": []},
        {"bugs": [BUG | {"schedule_count": 2}]},
        {"bugs": [BUG | {"preemption_count": 2}]},
    ],
)
def test_wrong_report_is_inconsistent(changes):
    assert not is_consistent(changes)


def test_wrong_unexplored_listing_is_inconsistent():
    assert not is_consistent({}, ["2:1"])
    assert not is_consistent({}, ["2:1", "1:1,3:0", "2:1,4:0"])
    assert not is_consistent({}, state="blocked")


def test_blocked_prefixes_need_a_cause_in_the_report():
    group = {"cause": "No space left on device", "prefix_count": 2}
    assert is_consistent({"blocked": [group]}, state="blocked")
    assert not is_consistent({"blocked": [group]})
    assert not is_consistent({"blocked": [group]}, state="diverged")
    assert not is_consistent({"blocked": [group | {"cause": ""}]}, state="blocked")
