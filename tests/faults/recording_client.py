"""Runs client commands, and records what they sent and were told."""

import itertools
import json
import shutil
import subprocess
import sys
import time
from functools import partial

from faults import listings
from support.background_run import wait_until
from support.client import remove_run_details

# A variant names the options on which the result of a suite depends.
FULL_VARIANT = "bound 2"
SAMPLE_SEED = 7  # Not the default, so a node that loses the seed draws other samples.
VARIANT_COMMANDS = {
    FULL_VARIANT: ("run",),
    "bound 1": ("run", "--bound=1"),
    "sample": ("sample", "--count=100", f"--seed={SAMPLE_SEED}"),
}
START_MESSAGE = "started run "
COVERAGE_KEYS = ("status", "completed_bound", "schedule_counts_by_preemptions")


class UnknownRunError(Exception):
    """A command exited with code 2. That is correct only for a deleted or expired run."""


class RecordingClient:
    """Methods that send a request return None if the cluster is unavailable."""

    def __init__(self, client, history):
        self._client = client
        self._history = history
        self._submission_numbers = itertools.count()
        self._records_by_suite = {}
        self._suites_by_run_id = {}

    def record_reference(self, reference_client, suite_path, variant):
        """Runs the suite without faults and without memoization. Later runs must agree."""
        run = reference_client.read_report(
            *VARIANT_COMMANDS[variant], "--executor=replay", suite_path
        )
        assert run.report["status"] == ("incomplete" if variant == "sample" else "complete")
        records = reference_client.run_command(
            "schedules", "--format=json", run.run_id, exit_codes=(0,)
        ).stdout
        if variant == FULL_VARIANT:
            self._records_by_suite[suite_path.stem] = {
                line: listings.parse_record(line) for line in records.splitlines()
            }
        self._record_result(
            "reference", run.report, records, suite=suite_path.stem, variant=variant
        )

    def run_command(self, subcommand, run_id, *options):
        """Returns the standard output. `run_id` is None for a command that takes no run."""
        result = self._record_command(subcommand, run_id, *options)
        return None if result.returncode == 4 else result.stdout

    def repeat_command(self, *arguments):
        wait_until(lambda: self.run_command(*arguments) is not None)

    def submit_run(self, suite_path, *options, variant=FULL_VARIANT, waits=False, **run_options):
        """Returns the run ID. `run_options` are those of subprocess.run.

        Each submission has its own copy of the suite file, whose name labels the run.
        """
        label = f"{suite_path.stem}-{next(self._submission_numbers)}.toml"
        copy_path = shutil.copy(suite_path, suite_path.with_name(label))
        request = self._history.record_event(
            "request", label=label, suite=suite_path.stem, variant=variant, options=options
        )
        subcommand, *arguments = VARIANT_COMMANDS[variant]
        arguments += [*options, "--format=json" if waits else "--detach", copy_path]
        try:
            result = self._record_command(subcommand, None, *arguments, **run_options)
        except subprocess.TimeoutExpired:
            if "timeout" not in run_options:
                raise
            return None
        finally:
            copy_path.unlink()
        if result.returncode == 4:
            return None
        run_id = json.loads(result.stdout)["run_id"] if waits else result.stdout.strip()
        self.record_submission(request, run_id)
        if waits:
            assert START_MESSAGE + run_id in result.stderr, result.stderr
            self._record_status(result.stdout, request["time"], verdict=result.returncode)
        return run_id

    def record_submission(self, request, run_id):
        self._suites_by_run_id[run_id] = request["suite"]
        self._history.record_event("submission", run_id=run_id, label=request["label"])

    def list_runs(self):
        start_time = time.time()
        output = self.run_command("list", None, "--format=json")
        if output is None:
            return None
        runs = json.loads(output)["runs"]
        return self._history.record_event(
            "list",
            start_time=start_time,
            run_ids=[sys.intern(run["run_id"]) for run in runs],
            labels=[sys.intern(run["label"]) for run in runs],
        )

    def get_status(self, run_id, subcommand="status"):
        start_time = time.time()
        output = self.run_command(subcommand, run_id, "--format=json")
        return None if output is None else self._record_status(output, start_time)

    def read_schedules(self, run_id):
        output = self.run_command("schedules", run_id, "--format=json")
        if output is not None:
            summary = listings.summarize_listing(output.splitlines(), self._get_records(run_id))
            self._history.record_event("listing", run_id=run_id, **summary)
        return output

    def poll_status(self, run_id, condition, reads_records=False):
        """Returns the first status that satisfies `condition`.

        With `reads_records`, a report or a listing precedes each status request.
        """
        readers = itertools.cycle(
            [partial(self.get_status, subcommand="report"), self.read_schedules]
        )

        def get_matching_status():
            time.sleep(0.3)
            if reads_records:
                next(readers)(run_id)
            status = self.get_status(run_id)
            return status if status and condition(status) else None

        return wait_until(get_matching_status)

    def record_sealed_report(self, run_id):
        """Waits for the run, and reads both listings. Returns the report and the records."""
        start_time = time.time()
        result = self._record_command("wait", run_id, "--format=json")
        if result.returncode == 4:
            return None
        self._record_status(result.stdout, start_time, verdict=result.returncode)
        records = self.read_schedules(run_id)
        unexplored = self.run_command("unexplored", run_id, "--format=json")
        if records is None or unexplored is None:
            return None
        report = json.loads(result.stdout)
        if not report["sample"]:
            self._history.record_event(
                "seal",
                run_id=run_id,
                blocked=[program["blocked"] for program in report["programs"]],
                reported=listings.summarize_report(report, unexplored.splitlines()),
                derived=listings.derive_report_summary(
                    records.splitlines(), self._get_records(run_id), report["programs"][0]["bound"]
                ),
            )
        return report, records

    def record_final_report(self, run_id, variant=FULL_VARIANT):
        """As record_sealed_report, for a run that must equal the reference of `variant`."""
        sealed = self.record_sealed_report(run_id)
        return sealed and self._record_result("report", *sealed, run_id=run_id, variant=variant)

    def replay_bug(self, run_id, program_name, bug):
        options = (f"--prefix={bug['prefix']}", f"--program={program_name}", "--format=json")
        output = self.run_command("replay", run_id, *options)
        if output is None:
            return None
        return self._history.record_event(
            "replay",
            run_id=run_id,
            bug=[bug["kind"], bug["location"]],
            findings=[[item["kind"], item["location"]] for item in json.loads(output)["findings"]],
        )

    def _get_records(self, run_id):
        return self._records_by_suite.get(self._suites_by_run_id[run_id], {})

    def _record_command(self, subcommand, run_id, *options, **run_options):
        start_time = time.time()
        arguments = options if run_id is None else (*options, run_id)
        result = self._client.run_command(subcommand, *arguments, **run_options)
        event = self._history.record_event(
            "command",
            start_time=start_time,
            subcommand=subcommand,
            run_id=run_id,
            options=list(map(str, options)),
            exit_code=result.returncode,
            has_started_run=START_MESSAGE in result.stderr,
            error=result.stderr[-500:],
        )
        if result.returncode == 2:
            raise UnknownRunError(event)
        assert result.returncode in (0, 1, 3, 4), event
        return result

    def _record_status(self, output, start_time, verdict=None):
        """`verdict` is the exit code, if the command is one that gives a verdict."""
        report = json.loads(output)
        programs = report["programs"]
        return self._history.record_event(
            "status",
            start_time=start_time,
            run_id=report["run_id"],
            variant="sample" if report["sample"] else f"bound {programs[0]['bound']}",
            generation=report["statistics"]["generation"],
            status=report["status"],
            stop_reason=report["stop_reason"],
            counts=[program["schedule_count"] for program in programs],
            programs=[{key: program[key] for key in COVERAGE_KEYS} for program in programs],
            has_bug=any(program["bugs"] for program in programs),
            verdict=verdict,
            digest=listings.compute_digest(output),
        )

    def _record_result(self, kind, report, records, **fields):
        return self._history.record_event(
            kind,
            report=remove_run_details(report),
            record_count=records.count("\n"),
            record_digest=listings.compute_digest(records),
            **fields,
        )
