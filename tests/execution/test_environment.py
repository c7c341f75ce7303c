"""What a test process sees of its machine."""

import os
import shutil
import tempfile
from pathlib import Path

import pytest

from support.client import Client
from support.compiler import compile_text

ADDRESS_PROGRAM = """
#include <errno.h>
#include <stdio.h>
#include <sys/auxv.h>
#include <unistd.h>
#include <exception>
#include "test_threads.h"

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
  assert(open("../private", O_RDONLY) < 0);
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
def test_schedules_see_only_declared_files(client, tmp_path, executor):
    (tmp_path / "project/data/nested").mkdir(parents=True)
    (tmp_path / "project/data/nested/input").write_text("12345")
    (tmp_path / "project/build").mkdir()
    (tmp_path / "project/private").touch()

    options = ("--executor", executor, "--file", "../data")
    binary = compile_text(FILE_PROGRAM)
    working_directory = tmp_path / "project/build"
    client.run_command("run", *options, "--", binary, cwd=working_directory, exit_codes=(0,))
    assert (tmp_path / "project/data/nested/input").read_text() == "12345"
    assert os.listdir(working_directory) == []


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
