"""The promises about a run's results. Each check yields the text of each violation.

Requests may overlap, so one answer precedes another only if it arrived before the other's start.
"""

import bisect
import json
import operator
from collections import defaultdict
from itertools import accumulate

from faults import listings
from independent.model import get_limits, get_option, parse_listing_line
from support.client import remove_run_details

# Two complete reports may differ in these, besides `run_id` and `statistics`.
VARYING_KEYS = ("baseline", "reused_from", "baseline_status", "sampled_bugs")
CATCH_UP_SECONDS = 3


def list_regressions(answers, merge_values):
    """Yields each event whose value is not the merge of itself and all that precede it.

    `answers` has (event, value) pairs, in the order of their arrival.
    """
    end_times = [event["time"] for event, _ in answers]
    merged_values = list(accumulate((value for _, value in answers), merge_values))
    for event, value in answers:
        count = bisect.bisect_left(end_times, event["start_time"])
        if count > 0 and merge_values(merged_values[count - 1], value) != value:
            yield event


def describe_event(event):
    return f"{event['subcommand']} by {event['user']} at {event['start_time']:.3f}"


def check_counts_never_fall(run):
    """P1: this spans all users, the dashboard, listings, cancellations and resumptions."""
    reference = run.get_widest_reference()
    answers = [
        (event, [program["schedule_count"] for program in report["programs"]])
        for event, report in run.list_reports()
    ]
    for event in run.list_listings("schedules"):
        lines_by_program = _split_listing(run, event, reference)
        answers.append((event, list(map(len, lines_by_program))))
    answers.sort(key=lambda answer: answer[0]["time"])
    for event in list_regressions(answers, lambda *counts: list(map(max, *counts))):
        yield f"{describe_event(event)} counts fewer schedules than an earlier answer"


def list_bug_ids(program):
    return {bug["id"] for bug in program["bugs"] + program["sampled_bugs"]}


def check_bugs_stay(run):
    """P1: a reported bug, also one that only a sample found, is in each later report."""
    answers = [
        (event, {(item["name"], key) for item in report["programs"] for key in list_bug_ids(item)})
        for event, report in run.list_reports()
    ]
    for event in list_regressions(answers, operator.or_):
        yield f"{describe_event(event)} lacks a bug of an earlier answer"


def check_listed_schedules(run):
    """P1 and P2: each line is right, occurs once, has its parent, and stays in later listings."""
    records = run.get_widest_reference().records
    answers, lines_by_digest = [], {}
    for event in run.list_listings("schedules"):
        if event["output"] not in lines_by_digest:
            lines = run.model.read_text(event["output"]).splitlines()
            lines_by_digest[event["output"]] = set(lines)
            for defect, count in _count_defects(lines, records).items():
                if count > 0:
                    yield f"{describe_event(event)} lists {count} {defect}"
        answers.append((event, lines_by_digest[event["output"]]))
    for event in list_regressions(answers, operator.or_):
        yield f"{describe_event(event)} lacks a schedule of an earlier listing"


def _count_defects(lines, records):
    known_lines = [line for line in lines if line in records]
    counts = listings.summarize_listing(known_lines, records)["defect_counts"]
    return counts | {"wrong records": len(lines) - len(known_lines)}


def check_claimed_coverage(run):
    """P3, also while the run explores: no count, bound, length or bug exceeds the evidence."""
    for event, report in run.list_reports():
        reference = run.references[get_limits(report)]
        for program, expected, counts_by_length in zip(
            report["programs"],
            reference.report["programs"],
            reference.counts_by_length,
            strict=True,
        ):
            for defect in _list_coverage_defects(report, program, expected, counts_by_length):
                yield f"{describe_event(event)}: {program['name']} {defect}"


def _list_coverage_defects(report, program, expected, counts_by_length):
    counts, totals = (item["schedule_counts_by_preemptions"] for item in (program, expected))
    if sum(counts) != program["schedule_count"] or any(map(operator.gt, counts, totals)):
        yield f"counts {program['schedule_count']} = {counts} of {totals} schedules"
    bound = program["completed_bound"]
    if "complete" in (report["status"], program["status"]):
        bound = program["bound"]
    if bound is not None and counts[: bound + 1] != totals[: bound + 1]:
        yield f"claims bound {bound} with {counts} of {totals} schedules"
    length = program["completed_switches"]
    if length is not None and sum(counts) < sum(
        map(counts_by_length.__getitem__, range(length + 1))
    ):
        yield f"claims {length} switches with {counts} schedules"
    bug_counts = {(bug["kind"], bug["location"]): bug["schedule_count"] for bug in expected["bugs"]}
    for bug in program["bugs"]:
        if bug["schedule_count"] > bug_counts.get((bug["kind"], bug["location"]), 0):
            yield f"has {bug['schedule_count']} schedules with a {bug['kind']} at {bug['location']}"
    if program["divergence_count"] > 0:
        yield f"is deterministic, but has the divergences {program['divergences']}"


def check_complete_reports(run):
    """P2: a complete report equals that of the undisturbed run."""
    for event, report in run.list_reports():
        if report["status"] == "complete" and "route" not in event:
            actual = _remove_varying_keys(remove_run_details(report))
            reference = run.references[get_limits(report)]
            expected = _remove_varying_keys(remove_run_details(reference.report))
            if actual != expected:
                yield f"{describe_event(event)} differs: {_find_difference(actual, expected)}"


def _remove_varying_keys(value):
    if isinstance(value, list):
        return list(map(_remove_varying_keys, value))
    if isinstance(value, dict):
        return {key: _remove_varying_keys(value[key]) for key in value if key not in VARYING_KEYS}
    return value


def _find_difference(actual, expected):
    if isinstance(actual, list) and isinstance(expected, list) and len(actual) == len(expected):
        actual, expected = dict(enumerate(actual)), dict(enumerate(expected))
    if isinstance(actual, dict) and isinstance(expected, dict) and actual.keys() == expected.keys():
        key = next(key for key in actual if actual[key] != expected[key])
        return f"{key}: {_find_difference(actual[key], expected[key])}"
    return f"{actual!r:.300}; expected {expected!r:.300}"


def list_sealed_listings(run):
    """Yields (report, events) for each sealed generation that encloses a listing of each kind."""
    answers_by_generation = defaultdict(list)
    for event, report in run.list_reports():
        if report["status"] != "running" and "route" not in event:
            answers_by_generation[report["statistics"]["generation"]].append(event)
    for answers in answers_by_generation.values():
        start_time = min(event["time"] for event in answers)
        end_time = max(event["start_time"] for event in answers)
        events = {
            event["subcommand"] if get_option(event, "ranges") is None else "ranges": event
            for event in run.list_listings("schedules") + run.list_listings("unexplored")
            if start_time < event["start_time"] and event["time"] < end_time
        }
        if len(events) == 3:
            yield run.model.read_json(answers[0]["output"]), events


def check_partition(run):
    """P3: the unexplored prefixes are exactly the unexplored children of the listed schedules."""
    for report, events in list_sealed_listings(run):
        reference = run.references[get_limits(report)]
        unexplored_lines = run.model.read_text(events["unexplored"]["output"]).splitlines()
        for program, reported, lines, records in zip(
            report["programs"],
            listings.summarize_report(report, unexplored_lines),
            _split_listing(run, events["schedules"], reference),
            reference.records_by_program,
            strict=True,
        ):
            known_lines = [line for line in lines if line in records]
            (derived,) = listings.derive_report_summary(known_lines, records, program["bound"])
            if reported != derived or known_lines != lines:
                yield f"{program['name']} is sealed with {reported}, but its listing has {derived}"
        ranges = list(map(json.loads, run.model.read_text(events["ranges"]["output"]).splitlines()))
        prefixes = {(item["program"], item["prefix"]) for item in map(json.loads, unexplored_lines)}
        ends = {
            (item["program"], item[key])
            for item in ranges
            for key in ("first_prefix", "last_prefix")
        }
        if sum(item["prefix_count"] for item in ranges) != len(prefixes) or ends - prefixes:
            yield f"{describe_event(events['ranges'])} has ranges of other prefixes"


def _split_listing(run, event, reference):
    lines_by_program = [[] for _ in reference.report["programs"]]
    for line in run.model.read_text(event["output"]).splitlines():
        record = reference.records.get(line) or parse_listing_line(line)
        lines_by_program[record.program_index].append(line)
    return lines_by_program


def check_replays(run):
    """P4: the prefix of each bug reproduces it, from the stored program."""
    bugs = defaultdict(set)
    for _, report in run.list_reports():
        for program in report["programs"]:
            for bug in program["bugs"] + program["sampled_bugs"]:
                bugs[program["name"], bug["prefix"]].add((bug["kind"], bug["location"]))
    for event in run.list_invocations("replay"):
        if event["exit_code"] in (0, 1, 3):
            findings = run.model.read_json(event["output"])["findings"]
            expected = bugs[get_option(event, "program"), get_option(event, "prefix")]
            if not expected <= {(finding["kind"], finding["location"]) for finding in findings}:
                yield f"{describe_event(event)} does not reproduce {expected}"
    for event in run.model.events["export"]:
        if event["run_id"] == run.run_id and not event["is_equal"]:
            yield "exported another executable than the submitted one"


def check_baseline(run):
    """The baseline is the requested one, and gives its results and the status of each bug."""
    requested_id = get_option(run.submission, "baseline")
    for event, report in run.list_reports():
        baseline = run.model.runs.get(report["baseline"])
        if requested_id not in ("latest", report["baseline"]):
            yield f"has the baseline {report['baseline']}; expected {requested_id}"
        elif baseline and requested_id == "latest" and not run.is_permitted(baseline.submission):
            yield f"has the run {baseline.run_id} of another team's user as its latest baseline"
        elif baseline and baseline.trusted_time < run.submission["start_time"]:
            for defect in _list_baseline_defects(run, report, baseline):
                yield f"{describe_event(event)}: {defect}"


def _list_baseline_defects(run, report, baseline):
    """The baseline had at least its last earlier answer, and at most its whole space."""
    start_time = run.submission["start_time"]
    earlier_events = [event for event, _ in baseline.list_reports() if event["time"] < start_time]
    earlier = {}
    if earlier_events:
        latest_event = max(earlier_events, key=lambda event: event["start_time"])
        programs = run.model.read_json(latest_event["output"])["programs"]
        earlier = {program["name"]: program for program in programs}
    may_omit_results = _may_group_refuse_writes(run.model, run.submission)
    for program in report["programs"]:
        old = earlier.get(program["name"], {"schedule_count": 0, "bugs": [], "sampled_bugs": []})
        has_old_results = program["schedule_count"] >= old["schedule_count"] and (
            list_bug_ids(program) >= list_bug_ids(old)
        )
        if program["reused_from"] and (
            (program["reused_from"], run.suite_name) != (baseline.run_id, baseline.suite_name)
            or not (has_old_results or may_omit_results)
        ):
            yield f"{program['name']} lacks the results of {program['reused_from']}"
        for bug in program["bugs"]:
            is_known = bug["id"] in list_bug_ids(old)
            is_new = run.suite_name != baseline.suite_name
            if bug["baseline_status"] in (None, is_known and "new", is_new and "known"):
                yield f"{program['name']} has a bug with the status {bug['baseline_status']}"


def _may_group_refuse_writes(model, submission):
    """A baseline's results in a storage group that takes no writes run again."""

    def list_overlapping(events, margin_seconds=0):
        return [
            event
            for event in events
            if event["start_time"] < submission["time"]
            and event["time"] + margin_seconds > submission["start_time"]
        ]

    faults = list_overlapping(model.events["fault_end"], CATCH_UP_SECONDS)
    names = {name for event in faults for name in event["nodes"] if name.startswith("storage")}
    commands = list_overlapping(model.invocations)
    return len(names) > 1 or any(get_option(event, "storage-group") for event in commands)


def check_diffs(run):
    """Two runs of one suite have the same programs, so no bug is fixed between them."""
    for event in run.list_listings("diff"):
        for program in run.model.read_json(event["output"])["programs"]:
            if program["fixed"]:
                yield f"{describe_event(event)} calls a bug of {program['name']} fixed"


def check_timing(run):
    """The phases are ordered, and the time before the tail is part of the whole."""
    for event, report in run.list_reports():
        timing = report["statistics"].get("timing") or {"phases": [], "activities": []}
        series = [
            (phase["median_seconds"], phase["percentile_90_seconds"], phase["last_seconds"])
            for phase in timing["phases"]
        ] + [
            (activity["core_seconds_before_tail"], activity["core_seconds"])
            for activity in timing["activities"]
        ]
        for values in series:
            if sorted((0, *values)) != [0, *values]:
                yield f"{describe_event(event)} has the timing figures {values}"


def check_faulty_workers(run):
    """Only a worker that computes wrong records is named, and no later run reuses that run."""
    faulty_names = {event["name"] for event in run.model.events["faulty_worker"]}
    for event, report in run.list_reports(includes_untrusted=True):
        if names := set(report["faulty_workers"]) - faulty_names:
            yield f"{describe_event(event)} names the correct workers {names}"
        baseline = run.model.runs.get(report["baseline"])
        if baseline and any(program["reused_from"] for program in report["programs"]):
            for old_event, old_report in baseline.list_reports(includes_untrusted=True):
                if (
                    old_report["faulty_workers"]
                    and old_event["time"] < run.submission["start_time"]
                ):
                    yield f"reuses {baseline.run_id}, which names a faulty worker"


RESULT_CHECKS = (
    check_counts_never_fall,
    check_bugs_stay,
    check_listed_schedules,
    check_claimed_coverage,
    check_complete_reports,
    check_partition,
    check_replays,
    check_baseline,
    check_diffs,
    check_timing,
    check_faulty_workers,
)
