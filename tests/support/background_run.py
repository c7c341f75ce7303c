"""Runs that a test observes or disturbs while they are going."""

import time

from support.client import COMMAND_TIMEOUT_SECONDS
from support.enumerator import enumerate_schedules, make_counter_program


def wait_until(condition):
    """Polls `condition` and returns its first true value."""
    deadline = time.monotonic() + COMMAND_TIMEOUT_SECONDS
    while not (value := condition()):
        assert time.monotonic() < deadline, "timed out waiting for a condition"
        time.sleep(0.05)
    return value


def make_slow_run_arguments(counter_program):
    """Returns the arguments of a run that stores its first results after 4% of its work."""
    return ("--executor", "replay", "--bound", 1, "--", counter_program, 4, 3)


def list_slow_run_schedules():
    return enumerate_schedules(make_counter_program(4, 3), bound=1)


def make_endless_run_arguments(counter_program):
    return ("--executor", "replay", "--bound", 5, "--", counter_program, 12, 5)


def start_run(client, *arguments):
    """Submits a detached run and returns its ID."""
    return client.run_command("run", "--detach", *arguments, exit_codes=(0,)).stdout.strip()


def wait_for_schedules(client, run_id):
    """Returns the status once the run has stored a schedule."""

    def get_started_status():
        run = client.read_report("status", run_id)
        return run if run.get_program()["schedule_count"] > 0 else None

    return wait_until(get_started_status)
