import json
import os
import shlex
import shutil
import subprocess
from xml.etree import ElementTree

import pytest

from support.client import remove_run_details, run_heddle, write_suite
from support.compiler import compile_text


def test_help_has_examples_and_version_has_protocol():
    for subcommand in ("", "run", "replay", "cluster init"):
        output = run_heddle(*subcommand.split(), "--help", exit_codes=(0,)).stdout
        assert f"  heddle {subcommand}" in output.partition("Examples:")[2]
    assert "protocol" in run_heddle("--version", exit_codes=(0,)).stdout


def test_suite_file_encodings_give_one_report(client, counter_program, tmp_path):
    directory = tmp_path / "größe 日本"
    directory.mkdir()
    shutil.copy(counter_program, directory / "zähler test")
    programs = [{"name": "zähler 二", "command": ["zähler test", 2, 2]}]
    suite = write_suite(directory / "my suite.toml", programs, bound=1)
    expected = client.explore_suite(suite)
    assert len(expected.list_schedules("zähler 二")) == 12
    suite.write_text(suite.read_text(), encoding="utf-8-sig", newline="\r\n")
    assert remove_run_details(client.explore_suite(suite).report) == remove_run_details(
        expected.report
    )


def test_printed_replay_command_reproduces_the_bug(client, lost_update_program):
    report = client.run_command("run", "--", lost_update_program, exit_codes=(1,)).stdout
    (line,) = (line for line in report.splitlines() if " replay " in line)
    words = shlex.split(line)
    assert "assertion" in run_heddle(*words[words.index("replay") :], exit_codes=(1,)).stdout


def test_wait_exits_as_run_and_report_exits_with_zero(client, lost_update_program):
    run_id = client.explore_program(lost_update_program).run_id
    assert client.read_report("wait", run_id).exit_code == 1
    junit = client.run_command("report", run_id, "--format", "junit", exit_codes=(0,)).stdout
    assert ElementTree.fromstring(junit).find(".//failure") is not None


def test_fail_fast_stops_the_other_programs(client, counter_program, lost_update_program, tmp_path):
    programs = [{"command": [lost_update_program]}, {"command": [counter_program, 14, 5]}]
    run = client.explore_suite(write_suite(tmp_path / "suite.toml", programs), ["--fail-fast"])
    assert (run.exit_code, run.report["status"]) == (1, "incomplete")
    assert run.report["stop_reason"] == "fail_fast"


def test_resume_raises_the_bound(client, counter_program):
    run = client.explore_program(counter_program, 2, 2, options=["--bound", 1])
    resumed = client.read_report("resume", run.run_id, "--bound", 2)
    assert resumed.exit_code == 0
    assert resumed.get_program()["schedule_counts_by_preemptions"] == [3, 9, 20]


def test_deleted_run_leaves_the_list(client, counter_program):
    deleted, kept = (client.explore_program(counter_program, 2, 1) for _ in range(2))
    client.run_command("delete", deleted.run_id, exit_codes=(0,))
    runs = json.loads(client.run_command("list", "--format", "json").stdout)["runs"]
    assert [run["run_id"] for run in runs] == [kept.run_id]
    assert deleted.run_id in client.run_command("report", deleted.run_id, exit_codes=(2,)).stderr
    client.run_command("replay", "--prefix", "root", kept.run_id, exit_codes=(0,))


def test_estimate_of_a_small_tree_is_exact(client, counter_program):
    result = client.run_command("estimate", "--format", "json", "--", counter_program, 2, 2)
    (program,) = json.loads(result.stdout)["programs"]
    assert [row["schedule_count"] for row in program["bounds"]] == [3, 12, 32]


def test_estimate_keeps_going_without_the_programs_that_cannot_run(
    client, counter_program, tmp_path
):
    (tmp_path / "input").write_text("undeclared")
    reader = compile_text('#include <stdio.h>\nint main(void) { return !fopen("input", "r"); }')
    programs = [
        {"name": "missing", "command": ["missing"]},
        {"name": "counter", "command": [counter_program, 2, 2]},
        {"name": "blocked", "command": [reader]},
    ]
    arguments = ("estimate", "--keep-going", write_suite(tmp_path / "suite.toml", programs))
    estimate = json.loads(client.run_command(*arguments, "--format=json", exit_codes=(0,)).stdout)
    assert [(item["name"], item["schedule_count"]) for item in estimate["programs"]] == [
        ("counter", 32)
    ]
    causes = {item["name"]: item["cause"] for item in estimate["omitted_programs"]}
    assert "does not exist" in causes["missing"]
    assert "undeclared file" in causes["blocked"]
    assert "blocked: not estimated: " in client.run_command(*arguments, exit_codes=(0,)).stdout
    result = client.run_command(*arguments, "--program=blocked", exit_codes=(2,))
    assert "undeclared file" in result.stderr


def test_sample_is_never_complete(client, counter_program):
    run = client.read_report("sample", "--count", 50, "--", counter_program, 2, 1)
    assert (run.exit_code, run.get_program()["schedule_count"]) == (3, 0)


def test_adjacent_seeds_give_independent_samples(client, lost_update_program):
    failure_counts = []
    for seed in range(4):
        options = ("--count", 4_000, "--seed", seed)
        run = client.read_report("sample", *options, "--", lost_update_program)
        assert run.report["sample"]["seed"] == seed
        failure_counts.append(run.get_program()["bugs"][0]["schedule_count"])
    # A shift of the sample by one schedule per seed would change the count by at most 3.
    assert max(failure_counts) - min(failure_counts) > 3


@pytest.mark.parametrize("subcommand", ["schedules", "report"])
def test_closed_pipe_is_silent_and_full_disk_is_an_error(client, counter_program, subcommand):
    run_id = client.explore_program(counter_program, 2, 1).run_id
    command = client.make_command(subcommand, run_id)
    read_end, write_end = os.pipe()
    os.close(read_end)
    with open(write_end, "wb") as closed_pipe, open("/dev/full", "wb") as full_disk:
        pipe_result, disk_result = (
            subprocess.run(command, stdout=output, stderr=subprocess.PIPE, text=True)
            for output in (closed_pipe, full_disk)
        )
    assert (pipe_result.returncode, pipe_result.stderr) == (0, "")
    assert disk_result.returncode == 4
    assert "No space left on device" in disk_result.stderr


def test_list_creates_no_data_directory(tmp_path):
    result = run_heddle("list", "--format", "json", cwd=tmp_path, exit_codes=(0,))
    assert (json.loads(result.stdout)["runs"], os.listdir(tmp_path)) == ([], [])


def test_exit_does_not_free_the_state_of_openssl():
    """A thread of gRPC may still use that state."""
    source = """
        #include <openssl/crypto.h>
        #include <unistd.h>
        static void report_cleanup(void) { _exit(99); }
        __attribute__((constructor)) static void add_handler(void) {
          OPENSSL_init_crypto(OPENSSL_INIT_NO_LOAD_CONFIG, NULL);
          OPENSSL_atexit(report_cleanup);
        }
    """
    library = compile_text(source, flags=("-shared", "-fPIC", "-lcrypto"), instrument=False)
    environment = os.environ | {"LD_PRELOAD": str(library)}
    assert subprocess.run(["true"], env=environment).returncode == 99
    assert "protocol" in run_heddle("--version", env=environment, exit_codes=(0,)).stdout
