"""Runs that a test observes or disturbs while they are going."""

import subprocess
import time
from contextlib import contextmanager

from support.client import COMMAND_TIMEOUT_SECONDS
from support.enumerator import generate_schedules, make_counter_program

COUNTER_SIZE = (4, 3)  # The thread count, and the operation count of each thread.
FINITE_BOUND = 1  # 1,855 schedules.
ENDLESS_BOUND = 12  # More than 10^9 schedules.


def wait_until(condition):
    """Polls `condition` and returns its first true value."""
    deadline = time.monotonic() + COMMAND_TIMEOUT_SECONDS
    while not (value := condition()):
        assert time.monotonic() < deadline, (
            f"{condition} stayed false for {COMMAND_TIMEOUT_SECONDS} s"
        )
        time.sleep(0.05)
    return value


def make_counter_run_arguments(counter_program, bound):
    return ("--executor", "replay", "--bound", bound, "--", counter_program, *COUNTER_SIZE)


def make_endless_run_arguments(counter_program):
    """No delay of the test lets this run finish."""
    return make_counter_run_arguments(counter_program, ENDLESS_BOUND)


def list_counter_schedules(bound, parent_prefixes=None):
    """Returns the sorted schedules of the runs above. See generate_schedules."""
    program = make_counter_program(*COUNTER_SIZE)
    return sorted(generate_schedules(program, bound, parent_prefixes=parent_prefixes))


def start_run(client, *arguments):
    """Submits a detached run and returns its ID."""
    return client.run_command("run", "--detach", *arguments, exit_codes=(0,)).stdout.strip()


def wait_for_schedules(client, run_id, min_count=1):
    """Returns the status once the run has stored `min_count` schedules."""

    def get_started_status():
        run = client.read_report("status", run_id)
        return run if run.get_program()["schedule_count"] >= min_count else None

    return wait_until(get_started_status)


@contextmanager
def start_foreground_run(client, arguments):
    """Yields the process and the run ID once the run has stored a schedule."""
    command = client.make_command("run", "--jobs", 1, "--format", "json", *arguments)
    pipe = subprocess.PIPE
    with subprocess.Popen(command, stdout=pipe, stderr=pipe, text=True, process_group=0) as process:
        try:
            run_id = process.stderr.readline().split()[-1]
            wait_for_schedules(client, run_id)
            yield process, run_id
        finally:
            process.kill()
