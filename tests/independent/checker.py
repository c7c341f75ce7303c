"""Applies all checks to a history, and counts what they had to judge."""

import json
from collections import Counter

from independent.command_checks import CLUSTER_CHECKS, RUN_CHECKS
from independent.model import Model
from independent.recorder import OutputStore
from independent.result_checks import RESULT_CHECKS, list_sealed_listings


def load_history(directory):
    with (directory / "history.jsonl").open() as lines:
        return Model(list(map(json.loads, lines)), OutputStore(directory / "outputs"))


def list_violations(model):
    """Returns (name of the check, text) pairs."""
    violations = [
        (check.__name__, f"run {run.run_id} ({run.submission['label']}): {text}")
        for run in model.runs.values()
        for check in RUN_CHECKS + RESULT_CHECKS
        for text in check(run)
    ]
    return violations + [
        (check.__name__, text) for check in CLUSTER_CHECKS for text in check(model)
    ]


def count_evidence(model):
    """Returns Counters that show which cases the history has reached."""
    runs = Counter(total=len(model.runs))
    for run in model.runs.values():
        cases = set()
        for _, report in run.list_reports(includes_untrusted=True):
            conditions = {
                "complete": report["status"] == "complete",
                "named a faulty worker": report["faulty_workers"],
                "excluded a worker": report["statistics"]["excluded_workers"],
                "reused a baseline": any(item["reused_from"] for item in report["programs"]),
                "had a sampled bug": any(item["sampled_bugs"] for item in report["programs"]),
            }
            cases.update(case for case, holds in conditions.items() if holds)
        runs.update(cases)
        runs.update(f"{report['status']} listings" for report, _ in list_sealed_listings(run))
        runs["deleted"] += any(event["exit_code"] == 0 for event in run.list_changes("delete"))
        runs["changes by other teams"] += sum(
            not run.is_permitted(event)
            for event in run.list_invocations("cancel", "resume", "delete")
        )
    return {
        "events": Counter({kind: len(events) for kind, events in model.events.items()}),
        "commands": Counter(event.get("route", event["subcommand"]) for event in model.invocations),
        "exit codes": Counter(event["exit_code"] for event in model.invocations),
        "faults": Counter(event["name"] for event in model.events["fault"]),
        "faults in drains": Counter(event["stage"] for event in model.events["drain_fault"]),
        "runs": runs,
    }
