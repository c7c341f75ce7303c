"""The history checker accepts a correct history, and finds each kind of violation."""

import pytest

from faults.checker import list_violations

PROGRAM = {"bound": 2, "schedule_count": 9, "schedule_counts_by_preemptions": [1, 3, 5]}
REPORT = {"status": "complete", "programs": [PROGRAM]}
RUNNING_PROGRAM = {
    "status": "running",
    "completed_bound": None,
    "schedule_counts_by_preemptions": [1, 3, 1],
}
RESULT = {"variant": "bound 2", "report": REPORT, "record_count": 9, "record_digest": "d"}
SAMPLE_RESULT = RESULT | {"variant": "sample", "report": REPORT | {"status": "incomplete"}}
ON_MAJORITY = {"0": ["c"], "1": [], "2": ["c"]}
ON_MINORITY = {"0": ["c", "c"], "1": [], "2": []}
ALL_DAMAGED = {"damaged_ids_by_node": ON_MAJORITY}
IN_TWO_GROUPS = ON_MINORITY | {"3": ["c"], "4": [], "5": []}
TWO_GROUPS = {"group_numbers": {"3": 1, "4": 1, "5": 1}}


def make_command(subcommand, exit_code=0):
    fields = {"subcommand": subcommand, "options": ["--detach"], "exit_code": exit_code}
    return {"kind": "command", "error": "", "has_started_run": False, **fields}


def make_status(status, count, generation=1, **fields):
    defaults = {"variant": "bound 2", "stop_reason": None, "has_bug": False, "verdict": None}
    state = {"status": status, "counts": [count], "generation": generation, "digest": status}
    return {"kind": "status", "programs": [RUNNING_PROGRAM], **defaults, **state, **fields}


CORRECT_EVENTS = {
    "configuration": {"kind": "configuration", "retention_seconds": 100},
    "reference": {"kind": "reference", "suite": "suite", **RESULT},
    "sample_reference": {"kind": "reference", "suite": "suite", **SAMPLE_RESULT},
    "refusal": make_command("run", 4) | {"run_id": None},
    "request": {"kind": "request", "label": "label", "suite": "suite", "options": []},
    "submission": {"kind": "submission", "label": "label"},
    "list": {"kind": "list", "run_ids": ["run"], "labels": ["label"]},
    "acknowledgement": {"kind": "acknowledgement", "chunk_id": "c"},
    "status_command": make_command("status"),
    "first_status": make_status("running", 5, programs=[RUNNING_PROGRAM | {"completed_bound": 1}]),
    "listing": {"kind": "listing", "counts": [6], "defect_counts": {"duplicates": 0}},
    "second_status": make_status("running", 7),
    "cancel": make_command("cancel"),
    "stopped_status": make_status("incomplete", 8, stop_reason="cancelled", verdict=3),
    "seal": {"kind": "seal", "reported": [{"bugs": []}], "derived": [{"bugs": []}]},
    "resume": make_command("resume"),
    "resumed_status": make_status("running", 8, 2),
    "complete_status": make_status("complete", 9, 2, verdict=0),
    "last_status": make_status("complete", 9, 2),
    "report": {"kind": "report", **RESULT},
    "replay_command": make_command("replay", 1),
    "replay": {"kind": "replay", "bug": ["crash", "a.c:1"], "findings": [["crash", "a.c:1"]]},
    "disks": {"kind": "disks", "chunk_ids_by_node": ON_MAJORITY},
    "delete": make_command("delete"),
    "command_after_delete": make_command("status", 2),
    "list_after_delete": {"kind": "list", "run_ids": [], "labels": []},
    "disks_after_delete": {"kind": "disks", "chunk_ids_by_node": ON_MINORITY},
}
REMOVED = {"kind": "other"}
UNFINISHED = {"complete_status": REMOVED, "last_status": REMOVED}


def check_changed_history(changes):
    return list_violations(
        {"start_time": index - 0.5, "time": index, "run_id": "run"} | event | changes.get(name, {})
        for index, (name, event) in enumerate(CORRECT_EVENTS.items())
    )


def test_correct_history_has_no_violation():
    assert check_changed_history({}) == []


def test_expired_run_may_vanish():
    changes = {"delete": REMOVED, "disks": {"chunk_ids_by_node": ON_MINORITY}}
    assert len(check_changed_history(changes)) == 4
    assert check_changed_history(changes | {"configuration": {"retention_seconds": 18}}) == []


def test_unconfirmed_run_keeps_its_chunks_until_it_expires():
    changes = {"submission": REMOVED, "disks": {"chunk_ids_by_node": ON_MINORITY}}
    for retention_seconds, violation_count in ((100, 2), (19, 1), (18, 0)):
        configuration = {"configuration": {"retention_seconds": retention_seconds}}
        assert check_changed_history(changes | configuration) == (
            ["acknowledged chunk c is on 1 disks"] * violation_count
        )


@pytest.mark.parametrize(
    ("changes", "expected_text"),
    [
        ({"refusal": {"exit_code": 2}}, "run exited with 2"),
        ({"refusal": {"exit_code": 1}}, "run exited with 1"),
        ({"refusal": {"options": [], "has_started_run": True}}, "run exited with 4"),
        ({"status_command": {"exit_code": -11}}, "status exited with -11"),
        ({"status_command": {"exit_code": 3}}, "status exited with 3"),
        ({"replay_command": {"exit_code": 0}}, "replay exited with 0"),
        (
            {
                "delete": make_command("report", 2),
                "list_after_delete": REMOVED,
                "disks_after_delete": REMOVED,
                "command_after_delete": REMOVED,
            },
            "was accepted, but report exited with 2",
        ),
        ({"command_after_delete": {"exit_code": 0}}, "was removed, but answered"),
        ({"second_status": {"counts": [5]}}, "fell from [6] to [5]"),
        ({"listing": {"counts": []}}, "fell from [5] to []"),
        ({"resumed_status": {"counts": [7]}}, "fell from [8] to [7]"),
        ({"resumed_status": {"counts": [10]}, **UNFINISHED}, "running with [10] of [9]"),
        ({"resumed_status": {"status": "complete"}, **UNFINISHED}, "complete with [8] of [9]"),
        ({"last_status": {"variant": "sample"}}, "complete with [9] of [9]"),
        (
            {"first_status": {"programs": [RUNNING_PROGRAM | {"completed_bound": 2}]}},
            "claims bound 2",
        ),
        (
            {"first_status": {"programs": [RUNNING_PROGRAM | {"status": "complete"}]}},
            "claims bound 2",
        ),
        ({"first_status": {"variant": "sample"}}, "claims bound 1"),
        ({"listing": {"defect_counts": {"duplicates": 1}}}, "lists 1 duplicates"),
        ({"seal": {"derived": [{"bugs": ["crash"]}]}}, "its schedules imply"),
        ({"last_status": {"digest": "other"}}, "changed the sealed report"),
        ({"last_status": make_status("running", 9, 2)}, "changed the sealed report"),
        ({"resume": {"exit_code": 4}, "last_status": {"generation": 1}}, "returned to generation"),
        ({"last_status": {"generation": 3}}, "generation 3 after 1 resumes"),
        ({"stopped_status": REMOVED, "resumed_status": {"generation": 1}}, "generation 1 after 1"),
        ({"cancel": REMOVED}, "stop reason cancelled"),
        ({"stopped_status": {"stop_reason": None}}, "stop reason None"),
        ({"stopped_status": {"stop_reason": "deadline"}}, "stop reason deadline"),
        (
            {"resumed_status": {"status": "incomplete", "stop_reason": "cancelled"}, **UNFINISHED},
            "stop reason cancelled",
        ),
        ({"stopped_status": {"verdict": 0}}, "incomplete with the exit code 0"),
        ({"complete_status": {"has_bug": True}}, "complete with the exit code 0"),
        ({"first_status": {"verdict": 3}}, "running with the exit code 3"),
        ({"replay": {"findings": [["crash", "a.c:2"]]}}, "its replay found"),
        ({"report": REMOVED}, "no final report"),
        ({"report": {"report": {}}}, "has the report"),
        ({"report": {"record_digest": "e"}}, "has the record_digest"),
        ({"list": {"run_ids": [], "labels": []}}, "lacks the accepted run"),
        ({"list": {"run_ids": ["run", "run"], "labels": ["label"] * 2}}, "has a run twice"),
        ({"list": {"run_ids": ["run", "copy"], "labels": ["label"] * 2}}, "created the runs"),
        ({"list_after_delete": CORRECT_EVENTS["list"]}, "has the deleted run"),
        (
            {"delete": {"exit_code": 4}, "list_after_delete": CORRECT_EVENTS["list"]},
            "has the deleted run",
        ),
        ({"disks": {"chunk_ids_by_node": ON_MINORITY}}, "chunk c is on 1 disks"),
        ({"disks_after_delete": {"chunk_ids_by_node": ON_MAJORITY}}, "deleted run is on 2 disks"),
        ({"disks": {"damaged_ids_by_node": {"2": ["c"]}}}, "chunk c is on 1 disks"),
        ({"disks": {"chunk_ids_by_node": IN_TWO_GROUPS, **TWO_GROUPS}}, "chunk c is on 1 disks"),
        (
            {"disks_after_delete": {"chunk_ids_by_node": ON_MAJORITY, **ALL_DAMAGED}},
            "deleted run is on 2 disks",
        ),
    ],
)
def test_violation_is_found(changes, expected_text):
    (violation,) = check_changed_history(changes)
    assert expected_text in violation
