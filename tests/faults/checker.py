"""Checks a recorded history against the promises. It uses nothing but the events.

The requests for one run must not overlap, and its programs must be deterministic. An event's
`time` is when its answer arrived.
"""

import math
from collections import Counter, defaultdict
from functools import reduce
from itertools import pairwise, zip_longest

STOP_OPTIONS = {"deadline": "--deadline", "fail_fast": "--fail-fast"}


class RunHistory:
    """The events of one accepted run."""

    def __init__(self, submission, request, events, references, retention_seconds):
        self.run_id = submission["run_id"]
        self.acceptance_time = submission["time"]
        self.options = request["options"]
        self.references = {
            event["variant"]: event for event in references if event["suite"] == request["suite"]
        }
        self._events = events
        deletions = self.list_commands("delete")
        # The run must exist before the first time, and must not exist after the second.
        self.earliest_removal_time = min(
            [
                request["time"] + retention_seconds,
                *(event["start_time"] for event in deletions),
                *(event["time"] for event in self.list_events("disk_limit_expiry")),
            ]
        )
        self.deletion_time = min(
            (event["time"] for event in deletions if event["exit_code"] == 0), default=math.inf
        )
        # Exit code 2 also reveals an expiry, or a deletion whose answer was lost.
        unknown_times = [
            event["time"] for event in self.list_events("command") if event["exit_code"] == 2
        ]
        self.observed_removal_time = min([self.deletion_time, *unknown_times])

    def list_events(self, *kinds):
        return [event for event in self._events if event["kind"] in kinds]

    def list_commands(self, subcommand):
        return [event for event in self.list_events("command") if event["subcommand"] == subcommand]


def list_violations(events):
    events_by_kind, events_by_run_id = defaultdict(list), defaultdict(list)
    for event in sorted(events, key=lambda event: event["time"]):
        events_by_kind[event["kind"]].append(event)
        events_by_run_id[event.get("run_id")].append(event)
    requests = {event["label"]: event for event in events_by_kind["request"]}
    (configuration,) = events_by_kind["configuration"]
    runs = [
        RunHistory(
            event,
            requests[event["label"]],
            events_by_run_id[event["run_id"]],
            events_by_kind["reference"],
            configuration["retention_seconds"],
        )
        for event in events_by_kind["submission"]
    ]
    violations = [
        f"run {run.run_id} {text}" for run in runs for check in RUN_CHECKS for text in check(run)
    ]
    return violations + [text for check in CLUSTER_CHECKS for text in check(events_by_kind, runs)]


def _check_existence(run):
    """An accepted run is known until it is deleted or expires, and unknown ever after."""
    for event in run.list_events("command"):
        if event["exit_code"] == 2:
            if event["time"] < run.earliest_removal_time:
                yield f"was accepted, but {event['subcommand']} exited with 2: {event['error']}"
        elif event["exit_code"] != 4 and event["start_time"] > run.observed_removal_time:
            yield f"was removed, but answered {event['subcommand']}"


def _check_final_reports(run):
    """P2, P3 and P4: each accepted run ends with the fault-free report and records."""
    if run.references and not run.list_events("report"):
        yield "was accepted, but has no final report"
    for event in run.list_events("report"):
        for key in ("report", "record_count", "record_digest"):
            expected = run.references[event["variant"]][key]
            if event[key] != expected:
                yield f"has the {key} {event[key]}; expected {expected}"


def _check_counts_never_fall(run):
    """This spans `status`, `report`, `wait` and `schedules`, which omits trailing zero counts."""
    for previous, event in pairwise(run.list_events("status", "listing")):
        pairs = zip_longest(event["counts"], previous["counts"], fillvalue=0)
        if any(count < previous_count for count, previous_count in pairs):
            yield f"has counts that fell from {previous['counts']} to {event['counts']}"


def _check_completeness(run):
    """Counts never exceed the space, and only the whole space is complete. Samples are neither."""
    for event in run.list_events("status") if run.references else ():
        reference, counts = run.references[event["variant"]]["report"], event["counts"]
        totals = [program["schedule_count"] for program in reference["programs"]]
        may_be_complete = counts == totals and reference["status"] == "complete"
        if any(map(int.__gt__, counts, totals)) or (
            event["status"] == "complete" and not may_be_complete
        ):
            yield f"is {event['status']} with {counts} of {totals} schedules"


def _check_completed_bounds(run):
    """P3, also while the run explores: a program has every schedule up to its `completed_bound`."""
    for event in run.list_events("status") if run.references else ():
        references = run.references[event["variant"]]["report"]["programs"]
        for program, reference in zip(event["programs"], references, strict=True):
            bound = program["completed_bound"]
            if program["status"] == "complete":
                bound = reference["bound"]
            if bound is None:
                continue
            counts, totals = (
                item["schedule_counts_by_preemptions"][: bound + 1] for item in (program, reference)
            )
            if counts != totals or event["variant"] == "sample":
                yield f"claims bound {bound} for a program with {counts} of {totals} schedules"


def _check_listings(run):
    """P2, and invariants 2 and 6, for running and sealed runs."""
    for event in run.list_events("listing"):
        for defect, count in event["defect_counts"].items():
            if count > 0:
                yield f"lists {count} {defect}"


def _check_seals(run):
    """P3: a sealed report and its unexplored prefixes follow from its listed schedules."""
    for event in run.list_events("seal"):
        for reported, derived in zip_longest(event["reported"], event["derived"]):
            if reported != derived:
                yield f"is sealed with {reported}, but its schedules imply {derived}"


def _check_generations(run):
    """Invariant 4: a sealed report never changes, and only `resume` opens a new generation."""
    statuses = run.list_events("status")
    for previous, event in pairwise(statuses):
        if event["generation"] < previous["generation"]:
            yield f"returned to generation {event['generation']}"
        if previous["status"] != "running" and (
            event["generation"] == previous["generation"] and event["digest"] != previous["digest"]
        ):
            yield f"changed the sealed report of generation {event['generation']}"
    resumes = run.list_commands("resume")
    for event in statuses:
        started_count = sum(resume["start_time"] < event["time"] for resume in resumes)
        confirmed_count = len(_list_confirmed_commands(resumes, event))
        if not confirmed_count <= event["generation"] - 1 <= started_count:
            yield f"has generation {event['generation']} after {confirmed_count} resumes"


def _check_stop_reasons(run):
    """A run stops early only on request, and `resume` ends all earlier requests."""
    resumes, cancels = run.list_commands("resume"), run.list_commands("cancel")
    for event in run.list_events("status"):
        if event["status"] != "incomplete":
            continue
        resume_times = [resume["time"] for resume in _list_confirmed_commands(resumes, event)]
        reason = event["stop_reason"]
        if reason is None:
            is_permitted = event["variant"] == "sample"
        elif reason == "cancelled":
            resume_time = max(resume_times, default=-math.inf)
            is_permitted = any(resume_time < item["start_time"] < event["time"] for item in cancels)
        else:
            is_permitted = STOP_OPTIONS[reason] in run.options and not resume_times
        if not is_permitted:
            yield f"is incomplete with the stop reason {reason}, which nobody requested"


def _list_confirmed_commands(commands, answer):
    """Returns those that had succeeded before `answer` was requested."""
    return [
        event
        for event in commands
        if event["exit_code"] == 0 and event["time"] <= answer["start_time"]
    ]


def _check_verdicts(run):
    """`run` and `wait` return only a sealed report, with the exit code that belongs to it."""
    for event in run.list_events("status"):
        expected = 1 if event["has_bug"] else 0 if event["status"] == "complete" else 3
        if event["verdict"] is not None and (
            event["verdict"] != expected or event["status"] == "running"
        ):
            yield f"is {event['status']} with the exit code {event['verdict']}"


def _check_replays(run):
    """P4: the prefix of a bug reproduces it with the stored program."""
    for event in run.list_events("replay"):
        if event["bug"] not in event["findings"]:
            yield f"has the bug {event['bug']}, but its replay found {event['findings']}"


def _check_exit_codes(events, _runs):
    """A fault may make the cluster unavailable. Other checks cover verdicts and unknown runs.

    Once `run` has started its run, it waits through any outage.
    """
    for event in events["command"]:
        subcommand = event["subcommand"]
        gives_verdict = subcommand in ("run", "wait") and "--detach" not in event["options"]
        exit_codes = {0, 1, 3} if gives_verdict else {1} if subcommand == "replay" else {0}
        if not event["has_started_run"]:
            exit_codes |= {4} if event["run_id"] is None else {2, 4}
        if event["exit_code"] not in exit_codes:
            yield f"{subcommand} exited with {event['exit_code']}: {event}"


def _check_run_lists(events, runs):
    """`list` has each accepted run until its removal. A submission creates at most one run."""
    run_ids_by_label = defaultdict(set)
    for event in events["submission"]:
        run_ids_by_label[event["label"]].add(event["run_id"])
    for event in events["list"]:
        run_ids = set(event["run_ids"])
        if len(run_ids) < len(event["run_ids"]):
            yield f"the list at {event['time']} has a run twice"
        for label, run_id in zip(event["labels"], event["run_ids"], strict=True):
            run_ids_by_label[label].add(run_id)
        start_time, end_time = event["start_time"], event["time"]
        for run in runs:
            if run.run_id in run_ids:
                if start_time > run.observed_removal_time:
                    yield f"the list at {end_time} has the deleted run {run.run_id}"
            elif run.acceptance_time < start_time and end_time < run.earliest_removal_time:
                yield f"the list at {end_time} lacks the accepted run {run.run_id}"
    for label, run_ids in run_ids_by_label.items():
        if len(run_ids) > 1:
            yield f"the submission of {label} created the runs {sorted(run_ids)}"


def _get_expiry_times(events):
    """Covers each listed run, also one whose client was killed before it learned the run ID."""
    (configuration,) = events["configuration"]
    request_times = {event["label"]: event["time"] for event in events["request"]}
    return {
        run_id: request_times.get(label, math.inf) + configuration["retention_seconds"]
        for event in events["list"]
        for label, run_id in zip(event["labels"], event["run_ids"], strict=True)
    }


def _count_copies(disks, omitted_ids_by_node):
    """Returns the most copies that one group has of each chunk."""
    counts_by_group = defaultdict(Counter)
    for name, chunk_ids in disks["chunk_ids_by_node"].items():
        counts = counts_by_group[disks.get("group_numbers", {}).get(name, 0)]
        counts.update(set(chunk_ids).difference(omitted_ids_by_node.get(name, ())))
    return reduce(Counter.__or__, counts_by_group.values())


def _check_stored_chunks(events, runs):
    """P1: a majority of one group has each acknowledged chunk, exactly until its run is removed.

    A damaged chunk is no copy before the removal, but is one after it. All groups have one size.
    """
    runs_by_id = {run.run_id: run for run in runs}
    removal_times = _get_expiry_times(events) | {
        run.run_id: run.earliest_removal_time for run in runs
    }
    for disks in events["disks"]:
        group_numbers = disks.get("group_numbers", {})
        group_size = sum(group_numbers.get(name, 0) == 0 for name in disks["chunk_ids_by_node"])
        key_counts = _count_copies(disks, {})
        intact_counts = _count_copies(disks, disks.get("damaged_ids_by_node", {}))
        for event in events["acknowledgement"]:
            run, chunk_id = runs_by_id.get(event["run_id"]), event["chunk_id"]
            if run and run.deletion_time < disks["time"] and 2 * key_counts[chunk_id] > group_size:
                yield f"chunk {chunk_id} of a deleted run is on {key_counts[chunk_id]} disks"
            removal_time = removal_times.get(event["run_id"], math.inf)
            copy_count = intact_counts[chunk_id]
            if event["time"] <= disks["time"] < removal_time and 2 * copy_count <= group_size:
                yield f"acknowledged chunk {chunk_id} is on {copy_count} disks"


RUN_CHECKS = (
    _check_existence,
    _check_final_reports,
    _check_counts_never_fall,
    _check_completeness,
    _check_completed_bounds,
    _check_listings,
    _check_seals,
    _check_generations,
    _check_stop_reasons,
    _check_verdicts,
    _check_replays,
)
CLUSTER_CHECKS = (_check_exit_codes, _check_run_lists, _check_stored_chunks)
