"""systemd accepts the unit, and `heddle node` accepts its command line."""

import re
import subprocess

from support.client import run_heddle
from support.paths import BINARY_DIRECTORY, SOURCE_DIRECTORY

UNIT_TEXT = (SOURCE_DIRECTORY / "packaging/systemd/heddle-node@.service").read_text()


def test_systemd_has_no_warning(tmp_path):
    unit_path = tmp_path / "heddle-node@.service"
    unit_path.write_text(UNIT_TEXT.replace("=heddle node", f'="{BINARY_DIRECTORY}/heddle" node'))
    command = ["systemd-analyze", "verify", "--recursive-errors=no", unit_path]
    result = subprocess.run(command, capture_output=True, text=True)
    assert (result.returncode, result.stderr) == (0, "")


def test_configuration_error_prevents_a_restart(tmp_path):
    settings = dict(re.findall(r"^(\w+)=(.*)", UNIT_TEXT, re.MULTILINE))
    _, *arguments = settings["ExecStart"].replace("/etc/heddle/", "").split()
    exit_code = int(settings["RestartPreventExitStatus"])
    result = run_heddle(*arguments, cwd=tmp_path, exit_codes=(exit_code,))
    assert "cluster.toml: No such file" in result.stderr
