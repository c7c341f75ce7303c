"""The kernel model: its agreement with the real kernel, its reports and its memoization."""

import subprocess
import tempfile

import pytest

from semantics.batches import list_batch_indexes
from support.compiler import compile_program

SOURCE = "fixtures/random_system_calls.c"
BATCH_SIZE = 300


@pytest.mark.parametrize("batch_index", list_batch_indexes(1))
def test_model_agrees_with_kernel(client, tmp_path, batch_index):
    seeds = [str(batch_index * BATCH_SIZE), str(BATCH_SIZE)]
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
        command = [compile_program(SOURCE, instrument=False), *seeds]
        transcript = subprocess.check_output(command, cwd=directory, stdin=subprocess.DEVNULL)
    assert transcript.count(b"\n") > 400 * BATCH_SIZE
    (tmp_path / "transcript").write_bytes(transcript)
    command = [compile_program(SOURCE), *seeds, "transcript"]
    options = ["--executor", "replay", "--file", "transcript"]
    client.run_command("run", *options, "--", *command, cwd=tmp_path, exit_codes=(0,))


def test_deadlock_report_names_the_descriptors(client):
    run = client.explore_program(compile_program("buggy/descriptors/undrained_edge.c"))
    (bug,) = run.get_program()["bugs"]
    assert "epoll_wait on descriptor 5 (epoll), descriptor 3 (socket)" in bug["message"]


@pytest.mark.parametrize("name", ["observed_calls_order_threads", "loopback_transfer"])
def test_schedules_with_system_calls_are_memoized(client, name):
    binary = compile_program(f"correct/descriptors/{name}.c")
    program = client.explore_program(binary, options=["--jobs", 1]).get_program()
    assert program["statistics"]["reused_count"] >= 0.95 * program["schedule_count"]


def test_program_started_directly_uses_real_files_and_modelled_pipes(tmp_path):
    for name in ("rename_during_read", "undrained_edge", "lost_pipe_wakeup"):
        subprocess.run([compile_program(f"correct/descriptors/{name}.c")], cwd=tmp_path, check=True)
    assert (tmp_path / "manifest").read_text() == "1 2"
