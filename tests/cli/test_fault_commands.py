"""Faults in the commands around `run`: invalid settings, replay, sample, export and gdb."""

import pytest

from cli.test_export import run_exported_command
from debugging.test_gdb import run_gdb_commands
from support.client import run_heddle, write_suite
from support.paths import BUILD_DIRECTORY, SOURCE_DIRECTORY

LOG = BUILD_DIRECTORY / "examples/group_commit_log"
POWER_LOSS = ["--faults", "power_loss", "--recovery-argument=--recover"]
KNOWN_KINDS = "write, sync, read, metadata, connection, reordering, loss, crash, power_loss"


@pytest.mark.parametrize(
    ("options", "message"),
    [
        (["--faults", "write,stale"], f'"stale" is no kind of fault; the kinds are {KNOWN_KINDS}'),
        (["--faults", "write,"], '"" is no kind of fault'),
        (["--faults", "crash"], "set recovery_arguments or --recovery-argument"),
        (["--file-system", "ext4"], 'write "ordered" or "posix"'),
    ],
)
def test_invalid_option_is_refused(client, options, message):
    assert message in client.run_command("run", *options, "--", LOG, exit_codes=(2,)).stderr


def test_unknown_kind_in_a_suite_names_its_line(client, tmp_path):
    suite = write_suite(tmp_path / "suite.toml", [{"command": [LOG], "faults": ["disk"]}])
    error = client.run_command("run", suite, exit_codes=(2,)).stderr
    assert "suite.toml:3" in error
    assert KNOWN_KINDS in error


def test_option_turns_off_the_faults_of_a_suite(client, tmp_path):
    suite = write_suite(tmp_path / "suite.toml", [{"command": [LOG]}], faults=["crash"], bound=0)
    assert client.explore_suite(suite, ["--faults", "none"]).get_program()["faults"] == []


def test_examples_have_their_seeded_bugs(client, tmp_path):
    text = (SOURCE_DIRECTORY / "examples/faults.toml").read_text()
    suite = tmp_path / "faults.toml"
    suite.write_text(text.replace("../build/", f"{BUILD_DIRECTORY}/"))
    for program in client.explore_suite(suite).report["programs"]:
        assert (program["status"], program["divergences"]) == ("complete", [])
        assert len(program["bugs"]) == (not program["name"].endswith("_fixed")), program["name"]


def test_stored_program_keeps_its_settings(client, tmp_path, capfd):
    options = [*POWER_LOSS, "--file-system", "posix", "--bound", 1]
    run = client.explore_program(LOG, "--skip-directory-sync", options=options)
    program = client.read_report("report", run.run_id).get_program()
    assert (program["faults"], program["file_system"]) == (["power_loss"], "posix")

    arguments = ("--prefix", program["bugs"][0]["prefix"], run.run_id)
    trace = client.run_command("replay", *arguments, exit_codes=(1,)).stdout
    assert 'it loses the creation of "log" (thread 0 at group_commit_log.cpp:' in trace
    assert "check_acknowledged_values" in trace

    assert run_exported_command(run, tmp_path / "export") == run.exit_code == 1
    assert f"{program['schedule_count']:,} schedules, 1 bug" in capfd.readouterr().out


def test_sample_injects_and_shrinks_faults(client):
    options = ["--faults", "sync", *POWER_LOSS, "--count", 400, "--depth", 4, "--seed", 1]
    (bug,) = client.read_report("sample", *options, "--", LOG, "--retry-sync").get_program()["bugs"]
    assert (bug["preemption_count"], bug["deviation_count"]) == (2, 2)


def test_prefix_with_a_fault_that_is_off_diverges():
    output = run_heddle("replay", "--prefix", "0:crash0", "--", LOG, exit_codes=(3,)).stdout
    assert "crash 0 is not possible" in output


def test_gdb_debugs_the_recovery_run(client):
    options = [*POWER_LOSS, "--file-system=posix"]
    run = client.explore_program(LOG, "--skip-directory-sync", options=[*options, "--bound", 1])
    prefix = run.get_program()["bugs"][0]["prefix"]
    _, backtrace = run_gdb_commands(
        prefix, [LOG, "--skip-directory-sync"], "backtrace", replay_options=options
    )
    assert "check_acknowledged_values" in backtrace
