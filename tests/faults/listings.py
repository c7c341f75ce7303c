"""Reduces listings, which are too large for the history, to what the checker compares.

The programs must be deterministic and named program_0, program_1 and so on. `reference` maps each
line of a complete fault-free listing to its Record.
"""

import hashlib
import json
from collections import Counter, defaultdict
from typing import NamedTuple


class Record(NamedTuple):
    program_index: int
    prefix: str
    preemption_count: int
    bug_groups: tuple  # Of (kind, location).

    def get_key(self):
        return self.program_index, self.prefix

    def has_parent_in(self, keys):
        parent_prefix = self.prefix.rpartition(",")[0] or "root"
        return self.prefix == "root" or (self.program_index, parent_prefix) in keys


def compute_digest(text):
    return hashlib.sha256(text.encode()).hexdigest()


def parse_record(line):
    fields = json.loads(line)
    bug_groups = tuple({(finding["kind"], finding["location"]) for finding in fields["findings"]})
    return Record(
        _get_program_index(fields), fields["prefix"], fields["preemption_count"], bug_groups
    )


def summarize_listing(lines, reference):
    """Counts the schedules by program, and the defective lines. `reference` may be empty."""
    records = _parse_listing(lines, reference)
    keys = {record.get_key() for record in records}
    counts = Counter(record.program_index for record in records)
    return {
        "counts": [counts[index] for index in range(max(counts, default=0) + 1)],
        "defect_counts": {
            "duplicates": len(records) - len(keys),
            "records without a parent": sum(not record.has_parent_in(keys) for record in records),
            "wrong records": sum(line not in reference for line in lines) if reference else 0,
        },
    }


def summarize_report(report, unexplored_lines):
    """Returns what a sealed report and its unexplored listing state about each program."""
    unexplored = defaultdict(list)
    for fields in map(json.loads, unexplored_lines):
        unexplored[_get_program_index(fields)].append((fields["prefix"], fields["state"]))
    return [
        {
            "status": program["status"],
            "completed_bound": program["completed_bound"],
            "completed_switches": program["completed_switches"],
            "schedule_count": program["schedule_count"],
            "schedule_counts_by_preemptions": program["schedule_counts_by_preemptions"],
            "unexplored_prefix_count": program["unexplored_prefix_count"],
            "unexplored_digest": compute_digest(
                repr(sorted(prefix for prefix, _ in unexplored[index]))
            ),
            "unexplained_state_counts": _count_unexplained_states(program, unexplored[index]),
            "bugs": sorted(
                [bug["kind"], bug["location"], bug["schedule_count"], bug["preemption_count"]]
                for bug in program["bugs"]
            ),
        }
        for index, program in enumerate(report["programs"])
    ]


def derive_report_summary(lines, reference, bound):
    """Returns what summarize_report must give if `lines` are the explored schedules."""
    records = _parse_listing(lines, reference)
    keys = {record.get_key() for record in records}
    frontier = [
        record
        for record in reference.values()
        if record.preemption_count <= bound
        and record.get_key() not in keys
        and record.has_parent_in(keys)
    ]
    return [
        _derive_program_summary(
            [record for record in records if record.program_index == index],
            [record for record in frontier if record.program_index == index],
            bound,
        )
        for index in sorted({record.program_index for record in records + frontier})
    ]


def _count_unexplained_states(program, unexplored):
    """A prefix is pending, or is blocked by a fault whose cause the report gives (invariant 6)."""
    counts = Counter(state for _, state in unexplored if state != "pending")
    counts["blocked"] -= sum(
        group["prefix_count"] for group in program["blocked"] if group["cause"]
    )
    return {state: count for state, count in counts.items() if count != 0}


def _derive_program_summary(records, frontier, bound):
    counts = Counter(record.preemption_count for record in records)
    preemption_counts_by_bug = defaultdict(list)
    for record in records:
        for group in record.bug_groups:
            preemption_counts_by_bug[group].append(record.preemption_count)
    open_bound = min((record.preemption_count for record in frontier), default=bound + 1)
    open_length = min((record.prefix.count(":") for record in frontier), default=0)
    unexplored = sorted(record.prefix for record in frontier)
    return {
        "status": "incomplete" if frontier else "complete",
        "completed_bound": open_bound - 1 if open_bound > 0 else None,
        "completed_switches": open_length - 1 if open_length > 0 else None,
        "schedule_count": len(records),
        "schedule_counts_by_preemptions": [counts[index] for index in range(bound + 1)],
        "unexplored_prefix_count": len(frontier),
        "unexplored_digest": compute_digest(repr(unexplored)),
        "unexplained_state_counts": {},
        "bugs": sorted(
            [*group, len(values), min(values)] for group, values in preemption_counts_by_bug.items()
        ),
    }


def _parse_listing(lines, reference):
    return [reference.get(line) or parse_record(line) for line in lines]


def _get_program_index(fields):
    return int(fields["program"].split("_")[1])
