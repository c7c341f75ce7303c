"""Heddle works without root under a container's default seccomp filter, or names the remedy."""

import json
import shutil

import pytest

from support.compiler import compile_program
from support.paths import BINARY_DIRECTORY, BUILD_DIRECTORY, EXAMPLES_DIRECTORY, SOURCE_DIRECTORY

HEDDLE = ("env", "LD_LIBRARY_PATH=../lib", "./heddle")


@pytest.fixture(scope="module", autouse=True)
def install_demo(user):
    launcher = compile_program("fixtures/container_filter.c", flags=["-lseccomp"], instrument=False)
    programs = ("commit_index_test", "log_append_test", "seqlock_bug")
    for directory, paths in {
        ".": [launcher, BINARY_DIRECTORY / "heddle"],
        "lib": [BUILD_DIRECTORY / "lib/libheddle_runtime.so"],
        "examples": [SOURCE_DIRECTORY / "examples/demo.toml"],
        "build/examples": [EXAMPLES_DIRECTORY / name for name in programs],
    }.items():
        (user.home / directory).mkdir(parents=True, exist_ok=True)
        for path in paths:
            shutil.copy(path, user.home / directory)


def list_demo_records(user, *launcher):
    command = (*launcher, *HEDDLE, "run", "--format=json", "examples/demo.toml")
    report = json.loads(user.run_command(*command, exit_code=1))
    assert report["status"] == "complete"
    listing = user.run_command(*launcher, *HEDDLE, "schedules", "--format=json", report["run_id"])
    return sorted(listing.splitlines())


def test_filter_and_inherited_listener_change_no_record(user):
    assert list_demo_records(user, "./container_filter", "listener") == list_demo_records(user)


@pytest.mark.parametrize(
    ("launcher", "remedy"),
    [
        ("./container_filter ptrace", "permit ptrace of child processes"),
        ("./container_filter landlock_create_ruleset", "HEDDLE_SANDBOX=off"),
        ("./container_filter seccomp", "container's seccomp profile"),
        ("prlimit --as=64000000000", "ulimit -v unlimited"),
        ("prlimit --stack=4194304", "ulimit -s"),
    ],
)
def test_unusable_environment_is_refused_before_the_run(user, launcher, remedy):
    command = f"{launcher} {' '.join(HEDDLE)} run --data-dir refused examples/demo.toml 2>&1"
    assert remedy in user.run_command("sh", "-c", command, exit_code=4)
    assert not (user.home / "refused").exists()
