"""Checks a recorded history against the promises. It uses nothing but the events."""

from collections import Counter, defaultdict
from itertools import zip_longest


def list_violations(events):
    events_by_kind = defaultdict(list)
    for event in sorted(events, key=lambda event: event["time"]):
        events_by_kind[event["kind"]].append(event)
    checks = (_check_exit_codes, _check_reports, _check_statuses, _check_acknowledged_chunks)
    return [violation for check in checks for violation in check(events_by_kind)]


def _get_references_by_run_id(events):
    references = {event["suite"]: event for event in events["reference"]}
    submissions = (event for event in events["submission"] if event["suite"] in references)
    return {event["run_id"]: references[event["suite"]] for event in submissions}


def _check_exit_codes(events):
    """A fault may make the cluster unavailable, but never a run unknown or a client crash."""
    for event in events["command"]:
        if event["exit_code"] not in (0, 1, 3, 4):
            yield f"{event['arguments']} exited with {event['exit_code']}: {event['error']}"


def _check_reports(events):
    """P2, P3 and P4: each accepted run ends with the fault-free report and records."""
    references = _get_references_by_run_id(events)
    for run_id in references.keys() - {event["run_id"] for event in events["report"]}:
        yield f"run {run_id} was accepted, but has no final report"
    for event in events["report"]:
        for key in ("report", "record_count", "record_digest"):
            expected = references[event["run_id"]][key]
            if event[key] != expected:
                yield f"run {event['run_id']} has the {key} {event[key]}; expected {expected}"


def _check_statuses(events):
    """Counts never fall or exceed the space, and only the whole space is complete.

    The events come from `status`, `report` and `schedules`; the last omits trailing zero counts.
    The requests of one run must not overlap, and its programs must be deterministic.
    """
    references = _get_references_by_run_id(events)
    previous_counts = {}
    for event in events["status"]:
        run_id, counts = event["run_id"], event["counts"]
        previous = previous_counts.get(run_id, counts)
        if any(count < earlier for count, earlier in zip_longest(counts, previous, fillvalue=0)):
            yield f"the counts of run {run_id} fell from {previous} to {counts}"
        previous_counts[run_id] = counts
        if run_id not in references:
            continue
        totals = [program["schedule_count"] for program in references[run_id]["report"]["programs"]]
        if any(map(int.__gt__, counts, totals)) or (
            event["status"] == "complete" and counts != totals
        ):
            yield f"run {run_id} is {event['status']} with {counts} of {totals} schedules"


def _check_acknowledged_chunks(events):
    """P1: whenever the disks are read, a majority has each chunk that was acknowledged before."""
    for disks in events["disks"]:
        stores = disks["chunk_ids_by_node"].values()
        copy_counts = Counter(chunk_id for store in stores for chunk_id in set(store))
        for event in events["acknowledgement"]:
            copy_count = copy_counts[event["chunk_id"]]
            if event["time"] <= disks["time"] and 2 * copy_count <= len(stores):
                yield f"acknowledged chunk {event['chunk_id']} is on {copy_count} disks"
