"""A recorded history, arranged by run. It holds no rule of the checker."""

import json
import math
from collections import defaultdict
from functools import cached_property, lru_cache

from faults.listings import Record, parse_record
from independent.suites import ENVIRONMENT_SUITE_NAME

REPORTING_SUBCOMMANDS = ("run", "status", "report", "wait", "cancel")
CHANGING_SUBCOMMANDS = ("cancel", "resume", "delete")
SUCCESS_EXIT_CODES = (0, 1, 3)


def get_limits(report):
    return report["programs"][0]["bound"], report["programs"][0]["max_switches"]


def get_team_suffix(run_id):
    """Returns "" for the run of an administrator."""
    return "".join(run_id.split("-", 2)[2:])


def get_option(event, name):
    """Returns the value of `--NAME=VALUE`, "" for `--NAME`, and None without the option."""
    parts = (option.partition("=") for option in event["options"])
    return next((value for key, _, value in parts if key == f"--{name}"), None)


def get_effect_time(event):
    """The latest time at which a change can take effect. Without a definite answer, it is any."""
    return math.inf if event["exit_code"] in (4, None) else event["time"]


def parse_listing_line(line):
    if line.startswith("{"):
        return parse_record(line)
    prefix, preemption_count, _outcome = line.split("\t")
    return Record(0, prefix, int(preemption_count), ())


class Reference:
    """An undisturbed run of a suite with one choice of limits."""

    def __init__(self, report, listing):
        self.report = report
        self.records = {line: parse_listing_line(line) for line in listing.splitlines()}

    @cached_property
    def records_by_program(self):
        records = [{} for _ in self.report["programs"]]
        for line, record in self.records.items():
            records[record.program_index][line] = record
        return records

    @cached_property
    def counts_by_length(self):
        """For each program, the number of schedules of each prefix length."""
        counts = [defaultdict(int) for _ in self.report["programs"]]
        for record in self.records.values():
            counts[record.program_index][record.prefix.count(":")] += 1
        return counts


class Run:
    def __init__(self, model, run_id, submission):
        self.model = model
        self.run_id = run_id
        self.submission = submission
        self.suite_name = submission["label"].partition(".")[0]
        self.references = model.references[self.suite_name]
        self.events = [submission]

    def is_permitted(self, event):
        """Whether the event's user may change this run."""
        user, owner = (self.model.users[item["user"]] for item in (event, self.submission))
        return user["is_administrator"] or user["team"] == owner["team"]

    def list_invocations(self, *subcommands):
        return [event for event in self.events if event["subcommand"] in subcommands]

    def list_changes(self, subcommand):
        """Returns the permitted requests that have, or may have, taken effect."""
        return [
            event
            for event in self.list_invocations(subcommand)
            if self.is_permitted(event) and event["exit_code"] != 2
        ]

    @cached_property
    def trusted_time(self):
        """Answers that start before this time may hold the records of a faulty worker."""
        if self.suite_name != ENVIRONMENT_SUITE_NAME:
            return -math.inf
        exclusions = (
            event
            for event in self.list_invocations("resume")
            if get_option(event, "without-worker")
        )
        return min(map(get_effect_time, exclusions), default=math.inf)

    def list_reports(self, includes_untrusted=False):
        """Yields (event, report) for each answer that is a JSON report."""
        for event in self.list_invocations(*REPORTING_SUBCOMMANDS):
            if (
                event["exit_code"] in SUCCESS_EXIT_CODES
                and get_option(event, "format") == "json"
                and (includes_untrusted or event["start_time"] > self.trusted_time)
            ):
                yield event, self.model.read_json(event["output"])

    def list_listings(self, subcommand):
        return [
            event
            for event in self.list_invocations(subcommand)
            if event["exit_code"] == 0 and event["start_time"] > self.trusted_time
        ]

    def get_widest_reference(self):
        return max(self.references.values(), key=lambda reference: len(reference.records))


class Model:
    def __init__(self, events, outputs):
        self.read_text = outputs.read_text
        self.read_json = lru_cache(64)(lambda digest: json.loads(outputs.read_text(digest)))
        self.events = defaultdict(list)
        for event in sorted(events, key=lambda event: event["time"]):
            self.events[event["kind"]].append(event)
        self.invocations = self.events["invocation"]
        self.users = {event["name"]: event for event in self.events["user"]}
        self.references = defaultdict(dict)
        for event in self.events["reference"]:
            report = self.read_json(event["report"])
            reference = Reference(report, self.read_text(event["listing"]))
            self.references[event["suite"]][get_limits(report)] = reference
        self.lists = [
            (event, self.read_json(event["output"])["runs"])
            for event in self.invocations
            if (event["subcommand"], event["exit_code"]) == ("list", 0)
        ]
        self.runs = self._find_runs()
        for event in self.invocations:
            if event["run_id"] in self.runs:
                self.runs[event["run_id"]].events.append(event)

    def _find_runs(self):
        """A run is known from its submission's answer, or else from a list."""
        submissions = {event["label"]: event for event in self.invocations if "label" in event}
        labels = {run["run_id"]: run["label"] for _, runs in self.lists for run in runs}
        for label, event in submissions.items():
            if event["exit_code"] in SUCCESS_EXIT_CODES:
                text = self.read_text(event["output"]).strip()
                labels[json.loads(text)["run_id"] if text.startswith("{") else text] = label
        return {run_id: Run(self, run_id, submissions[label]) for run_id, label in labels.items()}
