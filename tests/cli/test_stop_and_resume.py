"""However a run on one machine stops, its report is exact and `resume` continues it."""

import json
import os
import signal
from concurrent.futures import ThreadPoolExecutor

from support.background_run import (
    ENDLESS_BOUND,
    FINITE_BOUND,
    list_counter_schedules,
    make_counter_run_arguments,
    make_endless_run_arguments,
    start_foreground_run,
    start_run,
    wait_for_schedules,
    wait_until,
)
from support.client import COMMAND_TIMEOUT_SECONDS, Client


def check_partition(run, bound):
    """Asserts that the explored schedules and the unexplored subtrees partition the tree."""
    assert run.report["status"] == "incomplete"
    explored = run.list_schedules()
    unexplored = [prefix for prefix, _ in run.list_unexplored()]
    assert run.get_program()["schedule_count"] == len(explored)
    assert run.get_program()["unexplored_prefix_count"] == len(unexplored) > 0
    explored_prefixes = {schedule.prefix for schedule in explored}
    expected = list_counter_schedules(bound, parent_prefixes=explored_prefixes)
    assert explored == [schedule for schedule in expected if schedule[0] in explored_prefixes]
    assert unexplored == [prefix for prefix, *_ in expected if prefix not in explored_prefixes]


def check_resume_completes(client, run_id, *options):
    resumed = client.read_report("resume", run_id, *options)
    assert resumed.exit_code == 0
    assert resumed.list_schedules() == list_counter_schedules(FINITE_BOUND)


def check_stopped_endless_run(client, run_id):
    stopped = client.read_report("report", run_id)
    check_partition(stopped, ENDLESS_BOUND)
    stopped_schedules = set(stopped.list_schedules())
    client.run_command("resume", "--detach", "--jobs=1", run_id, exit_codes=(0,))
    wait_for_schedules(client, run_id, min_count=len(stopped_schedules) + 1)
    resumed = client.read_report("cancel", run_id)
    check_partition(resumed, ENDLESS_BOUND)
    assert stopped_schedules < set(resumed.list_schedules())


def test_interrupt_prints_an_exact_report(client, counter_program):
    with start_foreground_run(client, make_endless_run_arguments(counter_program)) as started:
        process, run_id = started
        os.killpg(process.pid, signal.SIGINT)
        output, _ = process.communicate(timeout=COMMAND_TIMEOUT_SECONDS)
    assert process.returncode == 3
    assert json.loads(output) == client.read_report("report", run_id).report
    check_stopped_endless_run(client, run_id)


def test_killed_server_leaves_a_resumable_run(client, counter_program, tmp_path):
    run_id = start_run(client, "--jobs", 1, *make_endless_run_arguments(counter_program))
    count = wait_for_schedules(client, run_id).get_program()["schedule_count"]
    os.kill(int((tmp_path / "data/server/pid").read_text()), signal.SIGKILL)
    assert client.read_report("status", run_id).get_program()["schedule_count"] >= count
    check_stopped_endless_run(client, run_id)


def test_killed_command_stops_its_run(client, counter_program):
    with start_foreground_run(client, make_endless_run_arguments(counter_program)) as started:
        process, run_id = started
        process.kill()
    assert client.read_report("wait", run_id).exit_code == 3


def test_deadline_stops_a_run(client, counter_program):
    run = client.read_report(
        "run", "--deadline", "300ms", *make_endless_run_arguments(counter_program)
    )
    assert (run.exit_code, run.report["stop_reason"]) == (3, "deadline")
    check_partition(run, ENDLESS_BOUND)


def test_resume_ends_the_deadline_and_keeps_the_bound(client, counter_program):
    # The worker shares the coordinator's event loop, so it cannot run far past the deadline.
    arguments = make_counter_run_arguments(counter_program, FINITE_BOUND)
    run = client.read_report("run", "--deadline", "1ms", *arguments)
    check_partition(run, FINITE_BOUND)
    check_resume_completes(client, run.run_id)


def test_other_commands_work_beside_a_detached_run(client, counter_program, tmp_path):
    run_id = start_run(client, *make_endless_run_arguments(counter_program))
    try:
        assert client.explore_program(counter_program, 2, 2).exit_code == 0
        assert client.read_report("status", run_id).report["status"] == "running"
        client.run_command("delete", run_id, exit_codes=(2,))
    finally:
        client.run_command("cancel", run_id, exit_codes=(0,))
    assert client.read_report("wait", run_id).exit_code == 3
    wait_until(lambda: not (tmp_path / "data/server/session").exists())


def test_simultaneous_runs_share_a_long_data_directory(counter_program, tmp_path):
    client = Client("--data-dir", tmp_path / ("long name " * 20))
    with ThreadPoolExecutor(4) as pool:
        runs = list(pool.map(lambda _: client.explore_program(counter_program, 2, 2), range(8)))
    assert [run.get_program()["schedule_count"] for run in runs] == [32] * 8
    assert len({run.run_id for run in runs}) == 8


def test_resume_refuses_a_lower_limit(client, lost_update_program):
    run = client.explore_program(lost_update_program)
    for option in ("--bound=0", "--max-switches=5"):
        assert (
            "can only raise"
            in client.run_command("resume", run.run_id, option, exit_codes=(2,)).stderr
        )
    assert client.read_report("report", run.run_id).report == run.report


def test_damaged_store_is_refused_with_a_remedy_that_works(client, counter_program, tmp_path):
    run_id = client.explore_program(counter_program, 2, 1).run_id
    store_directory = tmp_path / "data/storage/store"
    (store_directory / "CURRENT").write_text("damaged")
    message = client.run_command("report", run_id, exit_codes=(4,)).stderr
    assert str(store_directory) in message
    assert "move it away" in message
    store_directory.rename(tmp_path / "damaged")
    assert client.explore_program(counter_program, 2, 1).exit_code == 0


def test_killed_server_is_reported_with_the_remedy(client, counter_program, tmp_path):
    with start_foreground_run(client, make_endless_run_arguments(counter_program)) as (process, _):
        os.kill(int((tmp_path / "data/server/pid").read_text()), signal.SIGKILL)
        _, message = process.communicate(timeout=COMMAND_TIMEOUT_SECONDS)
    assert process.returncode == 4
    assert "heddle-server was killed" in message
    assert "heddle resume" in message


def test_resume_completes_a_run_after_its_server_is_killed(client, counter_program, tmp_path):
    arguments = make_counter_run_arguments(counter_program, FINITE_BOUND)
    with start_foreground_run(client, make_endless_run_arguments(counter_program)) as (process, _):
        run_id = start_run(client, *arguments)
        wait_for_schedules(client, run_id)
        os.kill(int((tmp_path / "data/server/pid").read_text()), signal.SIGKILL)
        process.communicate(timeout=COMMAND_TIMEOUT_SECONDS)
    check_resume_completes(client, run_id)
