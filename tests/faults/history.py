"""Records what clients sent and were told, as JSON lines."""

import hashlib
import json
import re
import threading
import time
from collections import Counter
from functools import partial
from itertools import cycle

from support.background_run import wait_until
from support.client import remove_run_details

LISTED_PROGRAM_PATTERN = re.compile(r'^\{"program":"program_(\d+)"', re.MULTILINE)


class History:
    def __init__(self, path):
        self.events = []
        self._path = path
        self._lock = threading.Lock()

    def record_event(self, kind, **fields):
        event = {"kind": kind, "time": time.time(), **fields}
        with self._lock, self._path.open("a") as output:
            self.events.append(event)
            print(json.dumps(event), file=output)
        return event


class RecordingClient:
    """Methods that send a request return None if the cluster is unavailable."""

    def __init__(self, client, history):
        self._client = client
        self._history = history

    def run_command(self, subcommand, *arguments):
        start_time = time.time()
        result = self._client.run_command(subcommand, *arguments)
        self._history.record_event(
            "command",
            start_time=start_time,
            arguments=[subcommand, *map(str, arguments)],
            exit_code=result.returncode,
            error=result.stderr[-500:],
        )
        return result.stdout if result.returncode in (0, 1, 3) else None

    def repeat_command(self, *arguments):
        wait_until(lambda: self.run_command(*arguments) is not None)

    def submit_run(self, suite_path, *options):
        output = self.run_command("run", "--detach", *options, suite_path)
        if output is None:
            return None
        self._history.record_event("submission", run_id=output.strip(), suite=suite_path.stem)
        return output.strip()

    def get_status(self, run_id, subcommand="status"):
        start_time = time.time()
        output = self.run_command(subcommand, "--format", "json", run_id)
        if output is None:
            return None
        report = json.loads(output)
        return self._history.record_event(
            "status",
            start_time=start_time,
            run_id=run_id,
            status=report["status"],
            counts=[program["schedule_count"] for program in report["programs"]],
        )

    def record_listed_counts(self, run_id):
        output = self.run_command("schedules", "--format", "json", run_id)
        if output is not None:
            counts = Counter(map(int, LISTED_PROGRAM_PATTERN.findall(output)))
            assert counts.total() == output.count("\n")
            self._history.record_event(
                "status",
                run_id=run_id,
                status="listed",
                counts=[counts[index] for index in range(max(counts, default=0) + 1)],
            )

    def poll_status(self, run_id, condition, reads_records=False):
        """Returns the first status that satisfies `condition`.

        With `reads_records`, a report or a listing precedes each status request.
        """
        readers = cycle([partial(self.get_status, subcommand="report"), self.record_listed_counts])

        def get_matching_status():
            time.sleep(0.3)
            if reads_records:
                next(readers)(run_id)
            status = self.get_status(run_id)
            return status if status and condition(status) else None

        return wait_until(get_matching_status)

    def record_final_report(self, run_id, kind="report", **fields):
        """Waits for the run. Records its report and a digest of its records in listing order."""
        report = self.run_command("wait", "--format", "json", run_id)
        records = report and self.run_command("schedules", "--format", "json", run_id)
        if records is None:
            return None
        return self._history.record_event(
            kind,
            run_id=run_id,
            report=remove_run_details(json.loads(report)),
            record_count=records.count("\n"),
            record_digest=hashlib.sha256(records.encode()).hexdigest(),
            **fields,
        )
