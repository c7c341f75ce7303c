"""Runs commands as a new user would: without root, and with a clean environment."""

import os
import pwd
import subprocess

from support.client import COMMAND_TIMEOUT_SECONDS


class User:
    def __init__(self, home):
        self.home = home
        self.identity = {}
        if os.geteuid() == 0:
            account = pwd.getpwnam("nobody")
            self.identity = {"user": account.pw_uid, "group": account.pw_gid, "extra_groups": []}
            os.chown(home, account.pw_uid, account.pw_gid)

    def run_command(self, *command, binary_directory="/usr/bin", exit_code=0):
        """Returns the standard output of `command`, which has `binary_directory` in its PATH."""
        result = subprocess.run(
            command,
            cwd=self.home,
            env={"HOME": str(self.home), "PATH": f"{binary_directory}:/usr/bin:/bin"},
            capture_output=True,
            text=True,
            timeout=COMMAND_TIMEOUT_SECONDS,
            **self.identity,
        )
        assert result.returncode == exit_code, f"{command}:\n{result.stdout}\n{result.stderr}"
        return result.stdout
