"""Damaged or removed files of a running worker change no verdict."""

import hashlib
import re
import shutil
import subprocess
from pathlib import Path

import pytest

from support.background_run import ENDLESS_BOUND, start_run, wait_for_schedules, wait_until
from support.compiler import compile_text
from support.local_cluster import start_cluster

CHECKING_PROGRAM = r"""
#include <stdio.h>
#include <stdlib.h>
#include "test_threads.h"

static int counter;
static void increment_counter(void) {
  for (int index = 0; index < 3; ++index) __atomic_fetch_add(&counter, 1, __ATOMIC_SEQ_CST);
}
int main(void) {
  RUN_THREADS(increment_counter, increment_counter, increment_counter, increment_counter);
  int (*volatile get_magnitude)(int) = abs;
  assert(get_magnitude(-5) == 5 && fgetc(fopen("input", "r")) == 'i');
}
"""
INPUT_TEXT = b"intact input"
NEGATE_EAX = b"\xf7\xd8"
INVERT_EAX = b"\xf7\xd0"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    options = ("--workers", 1, "--storage", 1, "--coordinators", 1)
    with start_cluster(tmp_path_factory.mktemp("cluster"), *options) as cluster:
        yield cluster


@pytest.fixture
def arguments(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    Path("input").write_bytes(INPUT_TEXT)
    return ("--executor", "replay", "--file", "input", "--", compile_text(CHECKING_PROGRAM))


def overwrite_bytes(path, old_bytes, new_bytes, start_offset=0):
    path.chmod(0o700)
    with open(path, "r+b") as file:
        file.seek(file.read().index(old_bytes, start_offset))
        file.write(new_bytes)


def damage_libc(data_directory):
    libc = Path("/lib/x86_64-linux-gnu/libc.so.6")
    symbols = subprocess.check_output(["nm", "-D", libc], text=True)
    abs_offset = int(re.search(r"(\w+) T abs@", symbols)[1], 16)
    cached_libc = data_directory / "artifacts" / hashlib.sha256(libc.read_bytes()).hexdigest()
    overwrite_bytes(cached_libc, NEGATE_EAX, INVERT_EAX, abs_offset)


def damage_input_copies(data_directory):
    paths = list(data_directory.glob(f"work/*/{hashlib.sha256(INPUT_TEXT).hexdigest()}"))
    assert paths
    for path in paths:
        overwrite_bytes(path, INPUT_TEXT, b"x")


def remove_cached_files(data_directory):
    shutil.rmtree(data_directory / "artifacts")


@pytest.mark.parametrize("damage_files", [damage_input_copies, damage_libc])
def test_damage_during_a_run(cluster, arguments, damage_files):
    client = cluster.client
    data_directory = cluster.directory / "worker-0/data"
    run_id = start_run(client, "--bound", ENDLESS_BOUND, *arguments)
    try:
        wait_for_schedules(client, run_id, 100)
        executable = next(data_directory.glob("work/*/bin/*"))
        damage_files(data_directory)

        def has_reacted():
            program = client.read_report("status", run_id).get_program()
            return not executable.exists() or program["bugs"] or program["divergence_count"]

        wait_until(has_reacted)
        assert not executable.exists()
        count = client.read_report("status", run_id).get_program()["schedule_count"]
        wait_for_schedules(client, run_id, count + 100)
    finally:
        program = client.read_report("cancel", run_id).get_program()
    assert (program["bugs"], program["divergence_count"], program["blocked"]) == ([], 0, [])


@pytest.mark.parametrize("damage_files", [damage_libc, remove_cached_files, shutil.rmtree])
def test_damage_between_runs(cluster, arguments, damage_files):
    assert cluster.client.read_report("run", "--bound", 0, *arguments).exit_code == 0
    damage_files(cluster.directory / "worker-0/data")
    assert cluster.client.read_report("run", "--bound", 0, *arguments).exit_code == 0
