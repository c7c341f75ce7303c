"""`heddle report --timing` says where the time of a run went."""

import pytest


def get_activity_seconds(run):
    activities = run.report["statistics"]["timing"]["activities"]
    return {activity["name"]: activity["core_seconds"] for activity in activities}


@pytest.mark.usefixtures("unconditional_memoization")
def test_report_has_phases_activities_and_programs(client, counter_program):
    run = client.explore_program(counter_program, 3, 4, options=["--jobs=2"])
    timing = run.report["statistics"]["timing"]
    assert [phase["name"] for phase in timing["phases"]] == [
        "first range started",
        "last range with 0 preemptions ended",
        "last range with 1 preemption ended",
        "last range with 2 preemptions ended",
        "last range ended",
    ]
    assert timing["costliest_programs"][0]["schedule_count"] == 2322
    seconds = get_activity_seconds(run)
    assert all(seconds[name] > 0 for name in ("new_work", "cached_work", "replay"))

    text = client.run_command("report", "--timing", run.run_id, exit_codes=(0,)).stdout
    for row in timing["phases"]:
        assert row["name"] in text
    for row in timing["activities"]:
        assert row["description"] in text
    assert run.get_program()["name"] in text


def test_replay_executor_has_no_cached_work(client, counter_program):
    run = client.explore_program(counter_program, 2, 2, options=["--executor=replay"])
    seconds = get_activity_seconds(run)
    assert seconds["replay"] > 0
    assert seconds["new_work"] == seconds["cached_work"] == 0


def test_reused_program_takes_no_time(client, counter_program):
    client.explore_program(counter_program, 2, 2)
    run = client.explore_program(counter_program, 2, 2, options=["--baseline=latest"])
    assert run.get_program()["reused_from"]
    assert run.report["statistics"]["timing"] is None
    assert "no timing figures" in client.run_command("report", "--timing", run.run_id).stdout
