"""A client that takes run after run of one suite through every command."""

import os
from contextlib import suppress
from functools import partial

from faults.recording_client import FULL_VARIANT, UnknownRunError
from support.background_run import wait_until
from support.compiler import compile_program

DEADLINES = ("20ms", "200ms", "1s")


class Workload:
    """Each `_run_*` method returns the ID of a run that has ended, and the run's variant."""

    def __init__(self, client, load, generator):
        self._client = client
        self._load = load
        self._generator = generator
        self._finished_runs = []
        library_path = compile_program(
            "fixtures/backdated_clock.c", flags=("-shared", "-fPIC"), instrument=False
        )
        # A new leader deletes an unsubmitted upload at once if its run ID has an old date.
        self._environments = [os.environ, os.environ | {"LD_PRELOAD": str(library_path)}]

    def send_requests(self, stop_event):
        lifecycles = [self._run_detached, self._run_with_cancel] * 3 + [
            self._run_attached,
            self._run_with_deadline,
            self._run_with_fail_fast,
            self._run_with_raised_bound,
            self._run_samples,
            self._run_samples_with_deadline,
        ]
        while True:
            for run_lifecycle in self._generator.sample(lifecycles, len(lifecycles)):
                if stop_event.is_set():
                    return
                self._finish_run(*run_lifecycle())
                if self._draw_boolean(0.1):
                    self._interrupt_submission()
                if self._draw_boolean(0.3):
                    self._read_finished_run(*self._generator.choice(self._finished_runs))

    def _run_detached(self):
        run_id = self._submit_run()
        self._wait_until_stopped(run_id)
        return run_id, FULL_VARIANT

    def _run_attached(self):
        return self._submit_run(waits=True), FULL_VARIANT

    def _run_with_cancel(self):
        run_id = self._submit_run()
        if self._draw_boolean(0.7):
            self._client.poll_status(
                run_id, lambda status: any(status["counts"]), reads_records=True
            )
        self._client.repeat_command("cancel", run_id)
        return self._resume_run(run_id, waits_for_seal=self._draw_boolean(0.7))

    def _run_with_deadline(self):
        deadline = self._generator.choice(DEADLINES)
        return self._resume_run(self._submit_run("--deadline", deadline))

    def _run_with_fail_fast(self):
        return self._resume_run(self._submit_run("--fail-fast"))

    def _run_with_raised_bound(self):
        run_id = self._submit_run(variant="bound 1")
        wait_until(lambda: self._client.record_final_report(run_id, "bound 1"))
        return self._resume_run(run_id, "--bound=2", waits_for_seal=False)

    def _run_samples(self):
        run_id = self._submit_run(variant="sample")
        self._wait_until_stopped(run_id)
        return run_id, "sample"

    def _run_samples_with_deadline(self):
        run_id = self._submit_run("--deadline", self._generator.choice(DEADLINES), variant="sample")
        self._resume_run(run_id)
        return run_id, "sample"

    def _try_submission(self, *options, **settings):
        environment = self._generator.choice(self._environments)
        return self._client.submit_run(
            self._load.suite_path, *self._load.options, *options, env=environment, **settings
        )

    def _interrupt_submission(self):
        """Kills the client after a random time, possibly during its upload."""
        if run_id := self._try_submission(timeout=self._generator.uniform(0, 0.3)):
            self._finish_run(run_id, FULL_VARIANT)

    def _submit_run(self, *options, **settings):
        run_id = wait_until(lambda: self._try_submission(*options, **settings))
        if self._draw_boolean(0.5):
            self._client.list_runs()
        return run_id

    def _wait_until_stopped(self, run_id):
        self._client.poll_status(
            run_id, lambda status: status["status"] != "running", reads_records=True
        )

    def _resume_run(self, run_id, *options, waits_for_seal=True):
        if waits_for_seal:
            self._wait_until_stopped(run_id)
            wait_until(lambda: self._client.record_sealed_report(run_id))
            self._client.get_status(run_id, "report")
        self._client.repeat_command("resume", run_id, "--detach", *options)
        self._wait_until_stopped(run_id)
        return run_id, FULL_VARIANT

    def _finish_run(self, run_id, variant):
        report = wait_until(lambda: self._client.record_final_report(run_id, variant))["report"]
        for program in report["programs"]:
            for bug in program["bugs"]:
                wait_until(partial(self._client.replay_bug, run_id, program["name"], bug))
        self._finished_runs.append((run_id, variant))
        if self._draw_boolean(self._load.deletion_probability):
            with suppress(UnknownRunError):  # An attempt without an answer may have deleted it.
                self._client.repeat_command("delete", run_id)
            self._client.list_runs()
            self._read_finished_run(run_id, variant)

    def _read_finished_run(self, run_id, variant):
        with suppress(UnknownRunError):
            self._client.get_status(run_id)
            self._client.record_final_report(run_id, variant)

    def _draw_boolean(self, probability):
        return self._generator.random() < probability


def finish_unattended_runs(client, history):
    """A submission that was refused or killed may have created a run, which must be whole."""
    requests = {event["label"]: event for event in history.list_events("request")}
    accepted_run_ids = {event["run_id"] for event in history.list_events("submission")}
    listed = wait_until(client.list_runs)
    for run_id, label in zip(listed["run_ids"], listed["labels"], strict=True):
        if run_id in accepted_run_ids:
            continue
        try:
            client.repeat_command("resume", run_id, "--detach")
        except UnknownRunError:
            continue  # It has expired since the list.
        client.record_submission(requests[label], run_id)
        wait_until(partial(client.record_final_report, run_id, requests[label]["variant"]))
