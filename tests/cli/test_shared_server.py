"""The end of one local command does not disturb the others that share its server."""

import fcntl
import json
import os
import signal
import subprocess
from functools import partial
from pathlib import Path

from support.background_run import make_endless_run_arguments, start_foreground_run, wait_until


def test_finished_command_does_not_cancel_a_later_resume(client, counter_program):
    read_end, write_end = os.pipe()
    padding_bytes = fcntl.fcntl(write_end, fcntl.F_GETPIPE_SZ)
    os.write(write_end, b" " * padding_bytes)
    arguments = ("--deadline=1ms", "--format=json", *make_endless_run_arguments(counter_program))
    command = client.make_command("run", *arguments)
    with (
        subprocess.Popen(command, stdout=write_end, stderr=subprocess.PIPE, text=True) as process,
        open(read_end) as output,
    ):
        os.close(write_end)
        run_id = process.stderr.readline().split()[-1]
        # System call 1 is write, and its first argument is standard output.
        wait_until(lambda: Path(f"/proc/{process.pid}/syscall").read_text().startswith("1 0x1 "))
        client.run_command("resume", "--detach", "--jobs=1", run_id, exit_codes=(0,))
        assert json.load(output)["stop_reason"] == "deadline"
    status = client.read_report("status", run_id).report["status"]
    client.run_command("cancel", run_id, exit_codes=(0,))
    assert status == "running"


def test_server_is_no_descendant_of_its_first_command(client, counter_program, tmp_path):
    """CTest kills all descendants of a test that times out."""
    with start_foreground_run(client, make_endless_run_arguments(counter_program)) as (process, _):
        process_id = int((tmp_path / "data/server/pid").read_text())
        while process_id > 1:
            assert process_id != process.pid
            process_id = int(
                Path(f"/proc/{process_id}/stat").read_text().rpartition(")")[2].split()[1]
            )


def test_run_works_if_its_parent_ignores_sigchld(client, counter_program):
    ignore_sigchld = partial(signal.signal, signal.SIGCHLD, signal.SIG_IGN)
    client.run_command(
        "run", "--", counter_program, 2, 1, exit_codes=(0,), preexec_fn=ignore_sigchld
    )
