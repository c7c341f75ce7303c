"""No code of a submitted program runs with the rights of the user or of the worker."""

import os
import re
import subprocess
from pathlib import Path

import pytest

from support.background_run import make_endless_run_arguments, wait_for_schedules
from support.compiler import compile_program, compile_text

# It creates the file "marker", and exits with 42 if it can read the file "secret".
PROBE_SOURCE = r"""
#include <fcntl.h>
#include <string.h>
#include <unistd.h>

__attribute__((constructor)) static void probe_files(void) {
  open("marker", O_WRONLY | O_CREAT, 0600);
  if (open("secret", O_RDONLY) >= 0) _exit(42);
#ifdef LISTING
  write(STDOUT_FILENO, LISTING, strlen(LISTING));
#endif
}
unsigned la_version(unsigned version) { return version; }
int main(void) { return 0; }
"""


def submit_counter(client, directory, link_option):
    program = compile_program("fixtures/counter.c", flags=["-O1", link_option])
    (directory / "secret").write_text("private key")
    result = client.run_command("run", "--", program, 2, 1, cwd=directory)
    assert not (directory / "marker").exists()
    return result


def test_audit_library_uses_no_real_file(client, tmp_path):
    library = compile_text(PROBE_SOURCE, flags=["-shared", "-fPIC"], instrument=False)
    result = submit_counter(client, tmp_path, f"-Wl,--audit={library}")
    assert result.returncode == 0, result.stderr


def test_interpreter_uses_no_real_file(client, tmp_path):
    interpreter = compile_text(PROBE_SOURCE, flags=["-static"], instrument=False)
    result = submit_counter(client, tmp_path, f"-Wl,--dynamic-linker={interpreter}")
    assert result.returncode == 2
    assert "has no Heddle runtime" in result.stderr


def test_forged_library_listing_uploads_no_private_file(client, tmp_path):
    flags = ["-static", r'-DLISTING="\tlibrt.so.1 => secret (0x1)\n"']
    interpreter = compile_text(PROBE_SOURCE, flags=flags, instrument=False)
    result = submit_counter(client, tmp_path, f"-Wl,--dynamic-linker={interpreter}")
    assert result.returncode == 2
    assert "librt.so.1, which was not found" in result.stderr


@pytest.mark.skipif(os.geteuid() != 0, reason="only root has capabilities to keep")
def test_root_without_setpcap_drops_its_capabilities(client, tmp_path, counter_program):
    command = client.make_command("run", "--detach", *make_endless_run_arguments(counter_program))
    command = ["setpriv", "--bounding-set", "-setpcap", *command]
    run_id = subprocess.check_output(command, text=True).strip()
    try:
        wait_for_schedules(client, run_id)
        server_id = int((tmp_path / "data/server/pid").read_text())
        task_files = Path(f"/proc/{server_id}/task").glob("*/children")
        process_id = next(word for path in task_files for word in path.read_text().split())
        status = Path("/proc", process_id, "status").read_text()
    finally:
        client.run_command("cancel", run_id)
    assert re.findall(r"Cap(?:Prm|Eff):\t(\w+)", status) == ["0" * 16] * 2
