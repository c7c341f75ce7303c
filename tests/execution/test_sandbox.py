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


def test_debug_information_cannot_make_a_worker_open_a_file(client, tmp_path, lost_update_program):
    """DW_AT_name gets DW_FORM_strp_sup, so libdw opens the file of .gnu_debugaltlink: a FIFO."""

    def run_objcopy(*options):
        command = ["objcopy", *options, lost_update_program, "program"]
        subprocess.run(command, cwd=tmp_path, check=True)

    run_objcopy("--dump-section=.debug_abbrev=abbreviations")
    abbreviations = tmp_path / "abbreviations"
    abbreviations.write_bytes(abbreviations.read_bytes().replace(b"\x03\x0e", b"\x03\x1d"))
    os.mkfifo(tmp_path / "fifo")
    (tmp_path / "link").write_bytes(bytes(tmp_path / "fifo") + b"\0" + b"\1" * 20)
    run_objcopy(
        "--update-section=.debug_abbrev=abbreviations", "--add-section=.gnu_debugaltlink=link"
    )
    run = client.explore_program(tmp_path / "program", options=("--deadline", "30s"))
    assert (run.exit_code, run.report["status"]) == (1, "complete")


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
