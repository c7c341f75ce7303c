"""Paths under /sys and /proc that the model lacks, and inputs with absolute paths."""

import subprocess
import tempfile
from pathlib import Path

import pytest

from support.compiler import compile_text
from support.executors import explore_with_both_executors
from support.paths import BINARY_DIRECTORY

SOURCE = """
    #include <stdio.h>
    #include <unistd.h>
    #include "test_threads.h"
    static atomic_int has_started;
    static int read_number(const char* path) {
      FILE* file = fopen(path, "r");
      int number = 0;
      if (file != NULL) fscanf(file, "%d", &number), fclose(file);
      return number;
    }
    static void note_start(void) { has_started = 1; }
    int main(int argc, char** argv) {
      assert(read_number(argv[1]) == atoi(argv[2]));
      const pthread_t thread = start_thread(note_start);
      if (has_started) read_number("/proc/loadavg");
      join_thread(thread);
    }"""
OPTIONAL_PATH = "/sys/kernel/mm/page_size"


def explore_reader(client, directory, path, number, files=()):
    entry = {"command": [compile_text(SOURCE), path, number], "files": list(files)}
    return explore_with_both_executors(client, directory, entry)


def test_report_lists_the_absent_paths_of_all_schedules(client, tmp_path):
    run = explore_reader(client, tmp_path, OPTIONAL_PATH, 0)
    assert run.exit_code == 0
    assert run.get_program()["absent_paths"] == ["/proc/loadavg", OPTIONAL_PATH]
    assert OPTIONAL_PATH in client.run_command("report", run.run_id).stdout


def test_root_that_fails_after_an_absent_path_is_blocked(client, tmp_path):
    program = explore_reader(client, tmp_path, OPTIONAL_PATH, 7).get_program()
    (group,) = program["blocked"]
    assert program["bugs"] == []
    assert OPTIONAL_PATH in group["cause"] and "assertion failed" in group["cause"]


def test_absolute_path_into_a_project_in_tmp_is_blocked_until_it_is_declared(client):
    with tempfile.TemporaryDirectory(dir="/tmp") as directory:
        path = Path(directory) / "size"
        path.write_text("7")
        program = explore_reader(client, path.parent, path, 7).get_program()
        assert program["bugs"] == [] and str(path) in program["blocked"][0]["cause"]
        assert explore_reader(client, path.parent, path, 7, files=[str(path)]).exit_code == 0


def test_sample_that_fails_like_the_blocked_root_is_no_bug(client):
    binary = compile_text(SOURCE.replace("join_thread(thread);", "join_thread(thread); abort();"))
    run = client.read_report("sample", "--count=50", "--", binary, OPTIONAL_PATH, 0)
    program = run.get_program()
    assert program["bugs"] == []
    assert OPTIONAL_PATH in program["blocked"][0]["cause"]


@pytest.mark.parametrize(
    "path",
    [
        "/proc/self/cwd/size",
        "/proc/self/root/srv/size",
        "/proc/thread-self/fd/0",
        "/proc/1000/fd/201/bin/size",
        "/dev/fd/201/bin/size",
        "/proc/../srv/size",
    ],
)
def test_path_through_proc_to_an_ordinary_file_is_blocked(client, tmp_path, path):
    (group,) = explore_reader(client, tmp_path, path, 0).get_program()["blocked"]
    assert "a file outside the sandbox" in group["cause"]


def test_file_is_supplied_at_an_absolute_path(client, tmp_path):
    (tmp_path / "size").write_text("7")
    run = explore_reader(client, tmp_path, OPTIONAL_PATH, 7, [f"{OPTIONAL_PATH}=size"])
    assert (run.exit_code, run.get_program()["absent_paths"]) == (0, ["/proc/loadavg"])


def test_absolute_path_without_a_source_is_copied(client, tmp_path):
    path = tmp_path / "size"
    path.write_text("7")
    assert explore_reader(client, tmp_path, path, 7, [str(path)]).exit_code == 0


def test_directory_is_merged_and_exported(client, tmp_path):
    (tmp_path / "settings/store").mkdir(parents=True)
    (tmp_path / "settings/store/size").write_text("7")
    (tmp_path / "hosts").write_text("8")
    files = ["/etc=settings", "/etc/hosts=hosts"]
    assert explore_reader(client, tmp_path, "/etc/hosts", 8, files).exit_code == 0
    assert explore_reader(client, tmp_path, "/etc/unlisted", 0, files).exit_code == 0
    run = explore_reader(client, tmp_path, "/etc/store/size", 7, files)
    assert run.exit_code == 0
    output = client.run_command("export", run.run_id, tmp_path / "export").stdout
    (command,) = (line for line in output.splitlines() if "--file" in line)
    subprocess.run(command, shell=True, check=True, env={"PATH": str(BINARY_DIRECTORY)})
