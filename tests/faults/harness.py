"""Connects a cluster, the suites, the history and its checker."""

from collections import Counter

from faults.checker import list_violations
from faults.cluster import FaultCluster
from faults.history import History
from faults.recording_client import FULL_VARIANT, RecordingClient
from support.client import Client, write_suite
from support.compiler import compile_program

# Each schedule then takes about a millisecond, so small suites last long enough to be disturbed.
SLOW_EXECUTION = ("--executor", "replay")


class Harness:
    def __init__(self, directory, worker_count, retention_seconds, group_count):
        self.directory = directory
        self.history = History(directory / "history.jsonl")
        self.cluster = FaultCluster(
            directory / "cluster", self.history, worker_count, retention_seconds, group_count
        )
        self.client = RecordingClient(self.cluster.client, self.history)

    def write_suite(self, name, counter_sizes, bound=2):
        """Returns a suite of a buggy program, and a counter per (threads, operations) pair."""
        commands = [[compile_program("buggy/atomics/lost_update.c")]]
        counter_program = compile_program("fixtures/counter.c")
        commands += [[counter_program, *size] for size in counter_sizes]
        return self.write_commands(name, commands, bound)

    def write_commands(self, name, commands, bound=2):
        """Returns a suite with one program per command."""
        programs = [
            {"name": f"program_{index}", "command": command}
            for index, command in enumerate(commands)
        ]
        return write_suite(self.directory / f"{name}.toml", programs, bound=bound)

    def record_reference(self, suite_path, variant=FULL_VARIANT):
        reference_client = Client("--data-dir", self.directory / "reference")
        self.client.record_reference(reference_client, suite_path, variant)

    def check_history(self):
        """Stops the cluster, which must have no fault left, and checks the promises."""
        cluster = self.cluster
        cluster.wait_until_healthy()
        cluster.cut_power(*cluster.list_names("storage"))
        cluster.record_stored_chunks()
        for acknowledgement in cluster.list_acknowledgements():
            self.history.record_event("acknowledgement", **acknowledgement)
        event_counts = Counter(event["kind"] for event in self.history.events)
        print("events:", dict(sorted(event_counts.items())))
        assert event_counts["acknowledgement"] > 0
        violations = list_violations(self.history.events)
        assert not violations, "\n".join(violations)
