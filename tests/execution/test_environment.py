"""What a test process sees of its machine."""

import os
import shutil
import subprocess
import tempfile
from pathlib import Path

import pytest

from support.client import Client, write_suite
from support.compiler import compile_text
from support.paths import BINARY_DIRECTORY

ADDRESS_PROGRAM = """
#include <errno.h>
#include <stdio.h>
#include <sys/auxv.h>
#include <unistd.h>
#include <exception>
#include "test_threads.h"

extern "C" int __lsan_is_turned_off() { return 1; }
static const void* sink;
static void publish_value(const void* value) { __atomic_store_n(&sink, value, __ATOMIC_SEQ_CST); }
static void publish_text(const char* text) {
  unsigned long hash = 0;
  while (*text != 0) hash = hash * 31 + *text++;
  publish_value((void*)hash);
}
static void publish_addresses() {
  int local = 0;
  const void* addresses[] = {&local, &errno, stdout, (void*)std::terminate, malloc(1)};
  for (const void* address : addresses) publish_value(address);
}
int main(int, char** arguments, char** environment) {
  RUN_THREADS(publish_addresses);
  publish_addresses();
  publish_value(arguments);
  publish_value(*(void**)getauxval(AT_RANDOM));
  publish_text(arguments[0]);
  publish_text(getcwd(nullptr, 0));
  while (*environment != nullptr) publish_text(*environment++);
}
"""

FILE_PROGRAM = """
#include <fcntl.h>
#include <stdio.h>
#include <sys/stat.h>
#include <unistd.h>
#include "test_threads.h"

static void do_nothing(void) {}
int main(void) {
  RUN_THREADS(do_nothing, do_nothing);
  char content[8];
  assert(read(open("../data/nested/input", O_RDONLY), content, sizeof content) == 5);
  assert(truncate("../data/nested/input", 1) == 0);
  assert(mkdir("output", 0700) == 0 && mkdir("../output", 0700) == 0);
  assert(tmpfile() != NULL);
  assert(open("../absent", O_RDONLY) < 0);
}
"""


@pytest.fixture
def memory_directory():
    with tempfile.TemporaryDirectory(dir="/dev/shm", prefix="another path é ") as directory:
        yield Path(directory)


def test_records_do_not_depend_on_paths_environment_or_file_system(
    client, memory_directory, monkeypatch
):
    binary = compile_text(ADDRESS_PROGRAM, file_name="addresses.cpp")
    expected = client.explore_program(binary)
    assert expected.exit_code == 0

    # Unlike a disk file system, tmpfs does not align large mappings.
    copy = shutil.copy(binary, memory_directory)
    monkeypatch.setenv("EXTRA_VARIABLE", "x" * 1000)
    actual = Client("--data-dir", memory_directory / "data").explore_program(copy)
    assert actual.list_records() == expected.list_records()


@pytest.mark.parametrize("executor", ["auto", "replay"])
def test_schedules_change_only_copies_of_declared_files(client, tmp_path, executor):
    (tmp_path / "project/data/nested").mkdir(parents=True)
    (tmp_path / "project/data/nested/input").write_text("12345")
    (tmp_path / "project/build").mkdir()

    options = ("--executor", executor, "--file", "../data")
    binary = compile_text(FILE_PROGRAM)
    working_directory = tmp_path / "project/build"
    client.run_command("run", *options, "--", binary, cwd=working_directory, exit_codes=(0,))
    assert (tmp_path / "project/data/nested/input").read_text() == "12345"
    assert os.listdir(working_directory) == []


PATH_PROGRAM = """
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

int main(int argument_count, char** arguments) {
  const char *call = arguments[1], *path = arguments[2];
  if (strcmp(call, "access") == 0) return access(path, F_OK) == 0;
  if (strcmp(call, "rename") == 0) return rename(path, "target") == 0;
  if (strcmp(call, "create") == 0) return creat(path, 0600) < 0 || access(path, F_OK) != 0;
  if (strcmp(call, "open_or_create") == 0) return open(path, O_CREAT | O_RDWR, 0600) < 0;
  if (strcmp(call, "unlink") == 0) unlink(path);
  return open(path, O_RDONLY) >= 0;
}
"""


@pytest.mark.parametrize(
    ("call", "path", "is_refused"),
    [
        ("open", "sibling", True),
        ("access", "sibling", True),
        ("rename", "sibling", True),
        ("open_or_create", "sibling", True),
        ("open", "fixtures/table", True),
        ("open", "../private", True),
        ("open", "../data/second", True),
        ("open", "../../other_project", True),
        ("open", "absent", False),
        ("open", "../data/absent", False),
        ("create", "sibling", False),
        ("open_or_create", "fixtures", False),
        ("unlink", "sibling", False),
    ],
)
def test_undeclared_file_is_refused_by_name(client, tmp_path, call, path, is_refused):
    for name in ("build/sibling", "build/fixtures/table", "private", "data/first", "data/second"):
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).touch()
    arguments = ("--file", "../data/first", "--", compile_text(PATH_PROGRAM), call, path)
    exit_codes = (3 if is_refused else 0,)
    result = client.run_command("run", *arguments, cwd=tmp_path / "build", exit_codes=exit_codes)
    assert (f"): {path}" in result.stdout) == is_refused


def test_undeclared_file_does_not_prevent_reuse_of_a_baseline(client, tmp_path):
    (tmp_path / "suite").mkdir()
    entry = {"command": [compile_text(PATH_PROGRAM), "open", "absent"]}
    suite = write_suite(tmp_path / "suite/suite.toml", [entry])
    baseline = client.explore_suite(suite)
    (tmp_path / "suite/report.json").touch()
    program = client.explore_suite(suite, ["--baseline", baseline.run_id]).get_program()
    assert program["reused_from"] == baseline.run_id
    assert program["program_id"] == baseline.get_program()["program_id"]


def test_inputs_keep_empty_directories_links_and_modes(client, tmp_path):
    inputs = tmp_path / "suite/inputs"
    (inputs / "empty").mkdir(parents=True)
    (inputs / "empty").chmod(0o710)
    (inputs / "table").write_text("rows")
    (inputs / "table").chmod(0o444)
    (inputs / "current").symlink_to("table")
    (inputs / "lock").symlink_to("owner:1")
    (inputs / "cycle").symlink_to(".")
    (tmp_path / "outside").write_text("12345")
    (inputs / "external").symlink_to(tmp_path / "outside")
    binary = compile_text("""
        #include <assert.h>
        #include <sys/stat.h>
        #include <unistd.h>
        int main(void) {
          struct stat status;
          char target[16];
          assert(stat("inputs/empty", &status) == 0 && status.st_mode == (S_IFDIR | 0710));
          assert(stat("inputs/cycle/current", &status) == 0 && status.st_mode == (S_IFREG | 0444));
          assert(readlink("inputs/current", target, sizeof target) == 5);
          assert(readlink("inputs/lock", target, sizeof target) == 7);
          assert(lstat("inputs/external", &status) == 0 && S_ISREG(status.st_mode));
          assert(status.st_size == 5);
        }
    """)
    entry = {"command": [binary], "files": ["inputs/"]}
    run = client.explore_suite(write_suite(tmp_path / "suite/suite.toml", [entry]))
    assert run.exit_code == 0, run.get_program()

    export = client.run_command("export", run.run_id, tmp_path / "exported", exit_codes=(0,))
    environment = os.environ | {"PATH": str(BINARY_DIRECTORY)}
    subprocess.run(["/bin/bash", "-c", export.stdout], env=environment, check=True)


def test_file_outside_the_sandbox_is_refused_and_unchanged(client, memory_directory):
    private_file = memory_directory / "private"  # The runtime redirects paths in /tmp.
    private_file.write_text("private")
    binary = compile_text("""
        #include <stdio.h>
        int main(int argc, char** argv) { return fopen(argv[1], "w") == NULL; }
    """)
    report = client.run_command("run", "--", binary, private_file, exit_codes=(3,)).stdout
    assert str(private_file) in report
    assert private_file.read_text() == "private"


@pytest.mark.parametrize("link_style", ["runpath", "rpath", "absolute_name"])
def test_stored_library_is_used_instead_of_the_installed_one(client, tmp_path, link_style):
    library = tmp_path / "libvalue.so"
    search_flags = (f"-L{tmp_path}", "-lvalue", f"-Wl,-rpath,{tmp_path}")
    flags = {
        "runpath": search_flags,
        "rpath": (*search_flags, "-Wl,--disable-new-dtags"),
        "absolute_name": (library,),
    }[link_style]
    shutil.copy(compile_text("int value = 0;", flags=("-shared", "-fPIC")), library)
    binary = compile_text("extern int value; int main(void) { return value; }", flags=flags)
    run = client.explore_program(binary)
    assert run.exit_code == 0

    shutil.copy(compile_text("int value = 1;", flags=("-shared", "-fPIC")), library)
    client.run_command("replay", "--prefix", "root", run.run_id, exit_codes=(0,))
    assert client.explore_program(binary).exit_code == 1


@pytest.mark.parametrize(
    "statement",
    [
        'write(open("log", O_WRONLY | O_CREAT | O_APPEND, 0600), data, sizeof data)',
        "write(fileno(tmpfile()), data, sizeof data)",
    ],
    ids=["named", "unlinked"],
)
def test_files_beyond_the_memory_limit_block_the_schedule(client, statement):
    binary = compile_text(f"""
        #include <fcntl.h>
        #include <stdio.h>
        #include <unistd.h>
        char data[4 << 20];
        int main(void) {{
          for (int index = 0; index < 150; ++index) {statement};
        }}
    """)
    run = client.explore_program(binary, options=["--memory-limit-mib", 32])
    assert (run.exit_code, run.get_program()["bugs"]) == (3, [])
    assert "files exceed memory_limit_mib (32)" in run.get_program()["blocked"][0]["cause"]


def test_baseline_is_not_reused_after_a_missed_file_appears(client, tmp_path):
    (tmp_path / "suite").mkdir()
    entry = {"command": [compile_text(PATH_PROGRAM), "open", "options"]}
    suite = write_suite(tmp_path / "suite/suite.toml", [entry])
    baseline = client.explore_suite(suite)
    unchanged_run = client.explore_suite(suite, ["--baseline", baseline.run_id])
    assert unchanged_run.get_program()["reused_from"] == baseline.run_id
    (tmp_path / "suite/options").touch()
    run = client.explore_suite(suite, ["--baseline", baseline.run_id])
    assert (baseline.exit_code, run.exit_code) == (0, 3)


def test_input_directory_omits_a_data_directory(client, counter_program, tmp_path):
    entry = {"command": [counter_program, 1, 1], "files": ["."]}
    suite = write_suite(tmp_path / "suite.toml", [entry])
    first_run, second_run = (client.explore_suite(suite) for _ in range(2))
    assert second_run.exit_code == 0
    assert second_run.get_program()["program_id"] == first_run.get_program()["program_id"]
