"""Each check accepts a real history, and refuses it after one change."""

import copy
import json
import shutil

import pytest

from faults.history import History
from faults.team_scenarios import add_user
from independent.checker import list_violations
from independent.command_checks import CLUSTER_CHECKS, RUN_CHECKS
from independent.model import Model
from independent.recorder import OutputStore, Recorder
from independent.recording import record_references
from independent.result_checks import RESULT_CHECKS
from independent.suites import Suite
from independent.users import JSON_FORMAT
from support.client import write_suite
from support.local_cluster import start_cluster


def record_commands(cluster, suite, alice, bob):
    """Each event has a `step`, by which the tests find it."""

    def submit_run(recorder, step, *options):
        path = shutil.copy(suite.path, suite.path.with_name(f"{suite.name}.{step}.toml"))
        result = recorder.run_command(
            "run", None, "--detach", *options, path, label=path.name, step=step
        )
        return result.stdout.strip()

    def read_results(stage):
        for name in ("wait", "schedules", "unexplored", "ranges", "status"):
            subcommand, *options = ("unexplored", "--ranges") if name == "ranges" else (name,)
            bob.run_command(subcommand, run_id, JSON_FORMAT, *options, step=f"{stage} {name}")

    run_id = submit_run(alice, "first")
    bob.run_command("resume", run_id, "--detach", step="refusal")
    alice.run_command("cancel", run_id, JSON_FORMAT, step="cancel")
    read_results("cancelled")
    cluster.start_nodes("--workers=1")
    bob.run_command("drain", None, "worker-0", step="drain")
    alice.run_command("resume", run_id, "--detach", step="resume")
    read_results("complete")
    report = json.loads(bob.run_command("report", run_id, JSON_FORMAT, step="report").stdout)
    bob.run_command("schedules", run_id, JSON_FORMAT, step="last listing")
    prefix_option = f"--prefix={report['programs'][0]['bugs'][0]['prefix']}"
    bob.run_command(
        "replay", run_id, JSON_FORMAT, "--program=program_0", prefix_option, step="replay"
    )
    second_id = submit_run(bob, "second", f"--baseline={run_id}")
    bob.run_command("wait", second_id, JSON_FORMAT, step="reuse")
    bob.run_command("diff", run_id, second_id, JSON_FORMAT, step="diff")
    bob.run_command("list", None, JSON_FORMAT, step="list")
    bob.run_command("delete", second_id, step="delete")
    bob.run_command("status", second_id, JSON_FORMAT, step="unknown")
    return run_id


@pytest.fixture(scope="module")
def recording(tmp_path_factory, lost_update_program):
    """Returns the events and their OutputStore."""
    directory = tmp_path_factory.mktemp("recording")
    history, outputs = History(directory / "history.jsonl"), OutputStore(directory / "outputs")
    programs = [{"name": "program_0", "command": [lost_update_program]}]
    suite = Suite(write_suite(directory / "small.toml", programs), ("--bound=2",))
    record_references([suite], directory, history, outputs)
    options = ("--storage=1", "--coordinators=1", "--workers=0")
    with start_cluster(directory / "cluster", *options) as cluster:
        recorders = []
        for name in ("alice", "bob"):
            history.record_event("user", name=name, team=name, is_administrator=False)
            recorders.append(Recorder(name, add_user(cluster, name, name), history, outputs))
        run_id = record_commands(cluster, suite, *recorders)
    history.record_event("configuration", retention_seconds=86_400)
    history.record_event("export", run_id=run_id, is_equal=True, step="export")
    history.record_event("acknowledgement", run_id=run_id, chunk_id="chunk")
    history.record_event("disks", chunk_ids_by_node={"storage-0": ["chunk"]}, step="disks")
    return history.events, outputs


def set_field(key, value):
    return lambda event, _outputs: event.update({key: value})


def change_output(change_text):
    def apply_change(event, outputs):
        event["output"] = outputs.add_text(change_text(outputs.read_text(event["output"])))

    return apply_change


def set_json_value(path, value):
    """`path` has the keys and indexes, separated by dots."""

    def change_text(text):
        parent = document = json.loads(text)
        *keys, last_key = (int(key) if key.isdigit() else key for key in path.split("."))
        for key in keys:
            parent = parent[key]
        parent[last_key] = value
        return json.dumps(document)

    return change_output(change_text)


DROP_LAST_LINE = change_output(lambda text: "".join(text.splitlines(keepends=True)[:-1]))
DEFECTS = [
    ("check_existence", "list", set_json_value("runs", [])),
    ("check_existence", "delete", set_field("exit_code", 2)),
    ("check_liveness", "reuse", set_json_value("status", "incomplete")),
    ("check_permissions", "refusal", set_field("exit_code", 0)),
    ("check_permissions", "refusal", set_field("user", "alice")),
    ("check_ownership", "report", set_json_value("statistics.team", "bob")),
    ("check_generations", "report", set_json_value("statistics.generation", 1)),
    ("check_generations", "report", set_json_value("statistics.wall_seconds", -1)),
    ("check_generations", "resume", set_field("user", "bob")),
    ("check_stop_reasons", "cancel", set_field("user", "bob")),
    ("check_stop_reasons", "cancel", set_json_value("status", "running")),
    ("check_verdicts", "complete wait", set_field("exit_code", 0)),
    ("check_verdicts", "cancelled wait", set_field("exit_code", 0)),
    ("check_counts_never_fall", "report", set_json_value("programs.0.schedule_count", 1)),
    ("check_counts_never_fall", "last listing", DROP_LAST_LINE),
    ("check_bugs_stay", "report", set_json_value("programs.0.bugs", [])),
    ("check_listed_schedules", "last listing", DROP_LAST_LINE),
    ("check_listed_schedules", "last listing", change_output(lambda text: text * 2)),
    (
        "check_listed_schedules",
        "complete schedules",
        change_output(lambda text: text.replace('"pass"', '"crash"', 1)),
    ),
    ("check_claimed_coverage", "cancel", set_json_value("status", "complete")),
    ("check_claimed_coverage", "cancel", set_json_value("programs.0.completed_bound", 0)),
    ("check_claimed_coverage", "cancel", set_json_value("programs.0.completed_switches", 0)),
    ("check_claimed_coverage", "report", set_json_value("programs.0.bugs.0.kind", "crash")),
    ("check_claimed_coverage", "report", set_json_value("programs.0.divergence_count", 1)),
    ("check_complete_reports", "reuse", set_json_value("programs.0.bugs.0.prefix", "root")),
    ("check_partition", "cancelled unexplored", DROP_LAST_LINE),
    ("check_partition", "cancelled ranges", DROP_LAST_LINE),
    ("check_partition", "complete schedules", DROP_LAST_LINE),
    ("check_replays", "replay", set_json_value("findings", [])),
    ("check_replays", "export", set_field("is_equal", False)),
    ("check_baseline", "reuse", set_json_value("baseline", None)),
    ("check_baseline", "reuse", set_json_value("programs.0.schedule_count", 1)),
    ("check_baseline", "reuse", set_json_value("programs.0.bugs.0.baseline_status", "new")),
    ("check_baseline", "second", set_field("options", ["--detach", "--baseline=latest"])),
    ("check_diffs", "diff", set_json_value("programs.0.fixed", ["bug"])),
    ("check_timing", "report", set_json_value("statistics.timing.phases.0.last_seconds", -1)),
    ("check_faulty_workers", "report", set_json_value("faulty_workers", ["worker-0"])),
    ("check_errors", "unknown", set_field("exit_code", 4)),
    ("check_errors", "unknown", set_field("error", "out of memory")),
    ("check_errors", "unknown", set_field("exit_code", -11)),
    ("check_user_rights", "drain", set_field("exit_code", 0)),
    ("check_submissions", "second", set_field("exit_code", 2)),
    ("check_disks", "disks", set_field("chunk_ids_by_node", {"storage-0": []})),
]


def test_real_history_has_no_violation(recording):
    assert list_violations(Model(*recording)) == []


def test_each_check_has_a_defect():
    checks = (*RUN_CHECKS, *RESULT_CHECKS, *CLUSTER_CHECKS)
    assert {check.__name__ for check in checks} == {name for name, _, _ in DEFECTS}


@pytest.mark.parametrize(("check_name", "step", "apply_change"), DEFECTS)
def test_check_finds_a_defect(recording, check_name, step, apply_change):
    events, outputs = copy.deepcopy(recording)
    if check_name == "check_liveness":  # A deleted run need not complete.
        events = [event for event in events if event.get("step") not in ("delete", "unknown")]
    (event,) = (event for event in events if event.get("step") == step)
    apply_change(event, outputs)
    assert check_name in dict(list_violations(Model(events, outputs)))
