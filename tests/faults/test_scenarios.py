import os
import subprocess

import pytest

from faults.group_scenarios import GROUP_SCENARIOS
from faults.scenarios import SCENARIOS
from support.paths import SOURCE_DIRECTORY

pytestmark = pytest.mark.skipif(
    not os.access("/dev/loop-control", os.W_OK) and "CI" not in os.environ,
    reason="needs root, for loop devices",
)


def run_scenario(*arguments):
    subprocess.run([SOURCE_DIRECTORY / "scripts" / "run_faults.sh", *arguments], check=True)


@pytest.mark.parametrize("name", SCENARIOS | GROUP_SCENARIOS)
def test_scenario_keeps_the_promises(name, tmp_path):
    run_scenario(name, tmp_path / "scenario")


def test_random_faults_keep_the_promises(tmp_path):
    run_scenario("random", tmp_path / "scenario", "--seed=1", "--seconds=20")
