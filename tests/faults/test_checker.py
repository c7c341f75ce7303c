"""The history checker accepts a correct history, and finds each kind of violation."""

import pytest

from faults.checker import list_violations

RESULT = {"report": {"programs": [{"schedule_count": 9}]}, "record_count": 9, "record_digest": "d"}
CORRECT_EVENTS = {
    "reference": {"kind": "reference", "suite": "suite", **RESULT},
    "command": {"kind": "command", "arguments": ["run"], "exit_code": 4, "error": ""},
    "submission": {"kind": "submission", "suite": "suite"},
    "acknowledgement": {"kind": "acknowledgement", "chunk_id": "c"},
    "first_status": {"kind": "status", "status": "running", "counts": [5]},
    "second_status": {"kind": "status", "status": "running", "counts": [7]},
    "report": {"kind": "report", **RESULT},
    "disks": {"kind": "disks", "chunk_ids_by_node": {"0": ["c"], "1": [], "2": ["c"]}},
}


def check_events(events):
    return list_violations(
        {"time": index, "run_id": "run", **event} for index, event in enumerate(events.values())
    )


def test_correct_history_has_no_violation():
    assert check_events(CORRECT_EVENTS) == []


@pytest.mark.parametrize(
    ("event_name", "changes", "expected_text"),
    [
        ("command", {"exit_code": 2}, "exited with 2"),
        ("second_status", {"counts": [4]}, "fell from [5] to [4]"),
        ("second_status", {"status": "listed", "counts": []}, "fell from [5] to []"),
        ("second_status", {"counts": [10]}, "running with [10] of [9]"),
        ("second_status", {"status": "complete"}, "complete with [7] of [9]"),
        ("report", {"kind": "other"}, "no final report"),
        ("report", {"report": {}}, "has the report"),
        ("report", {"record_digest": "e"}, "has the record_digest"),
        ("disks", {"chunk_ids_by_node": {"0": ["c", "c"], "1": [], "2": []}}, "on 1 disks"),
    ],
)
def test_violation_is_found(event_name, changes, expected_text):
    (violation,) = check_events(CORRECT_EVENTS | {event_name: CORRECT_EVENTS[event_name] | changes})
    assert expected_text in violation
