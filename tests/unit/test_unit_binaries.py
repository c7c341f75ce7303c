"""Runs each case of the GoogleTest binaries that CTest lists, in the pool of the other tests."""

import json
import subprocess

import pytest

from support.client import COMMAND_TIMEOUT_SECONDS
from support.paths import BUILD_DIRECTORY


def list_case_names(binary):
    listing = subprocess.check_output([binary, "--gtest_list_tests"], text=True)
    for line in listing.splitlines():
        if not line.startswith(" "):
            suite_name = line.split()[0]
        elif "DISABLED_" not in (case_name := suite_name + line.split()[0]):
            yield case_name


def list_case_parameters():
    command = ["ctest", "--test-dir", BUILD_DIRECTORY, "--show-only=json-v1"]
    for test in json.loads(subprocess.check_output(command))["tests"]:
        assert "command" in test, f"{test['name']}_test is missing; build the target unit_tests"
        (binary,) = test["command"]
        for case_name in list_case_names(binary):
            yield pytest.param(binary, case_name, id=f"{test['name']}-{case_name}")


@pytest.mark.parametrize(("binary", "case_name"), list_case_parameters())
def test_case(binary, case_name, tmp_path):
    result = subprocess.run(
        [binary, f"--gtest_filter={case_name}"],
        cwd=tmp_path,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
        errors="replace",
        timeout=COMMAND_TIMEOUT_SECONDS,
    )
    print(result.stdout)
    assert result.returncode == 0
    if "[  SKIPPED ]" in result.stdout:
        pytest.skip(result.stdout)
    assert "[  PASSED  ] 1 test." in result.stdout
