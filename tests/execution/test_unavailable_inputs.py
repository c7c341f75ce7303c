"""A test whose real input is unavailable in a schedule does not pass without it."""

import shutil
import subprocess

import pytest

from support.compiler import compile_text

# It fails if it finds its input.
SOURCE = """#include <dirent.h>
#include <fcntl.h>
#include <glob.h>
#include <libgen.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <unistd.h>
static int read_first_match(const char* pattern) {
  glob_t matches;
  return glob(pattern, 0, NULL, &matches) == 0 && fopen(matches.gl_pathv[0], "r") != NULL;
}
static int find_subdirectory(void) {
  struct stat status;
  static DIR* volatile directory;
  directory = opendir(".");
  for (struct dirent* entry; (entry = readdir(directory)) != NULL;) {
    if (strcmp(entry->d_name, "cases") == 0) return lstat(entry->d_name, &status) == 0;
  }
  return 0;
}
int main(int count, char** arguments) {
  char path[4096];
  const char* lookup = arguments[1];
  if (strcmp(lookup, "listing") == 0) return read_first_match("*.scenario");
  if (strcmp(lookup, "parent_listing") == 0) return read_first_match("../*.scenario");
  if (strcmp(lookup, "tree_walk") == 0) return find_subdirectory();
  if (strcmp(lookup, "lstat") == 0) return lstat("a.scenario", &(struct stat){0}) == 0;
  if (strcmp(lookup, "realpath") == 0) return realpath("a.scenario", path) != NULL;
  if (strcmp(lookup, "no_follow") == 0) return open("a.scenario", O_NOFOLLOW) >= 0;
  if (strcmp(lookup, "standard_input") == 0) return getchar() != EOF;
  if (strcmp(lookup, "input_device") == 0) return getc(fopen("/dev/stdin", "r")) != EOF;
  struct stat status = {0};
  if (strcmp(lookup, "input_size") == 0) return fstat(0, &status) == 0 && !S_ISCHR(status.st_mode);
  if (strcmp(lookup, "input_offset") == 0) return lseek(0, 0, SEEK_END) != 0;
  if (strcmp(lookup, "input_count") == 0) return ioctl(0, FIONREAD, &(int){0}) == 0;
  if (strcmp(lookup, "sibling") == 0) return fopen("../notify/a.scenario", "r") != NULL;
  sprintf(path, "%s/%s", dirname(arguments[0]), "a.scenario");
  return fopen(path, "r") != NULL;
}
"""
DECIDABLE_LOOKUPS = [
    *("listing", "tree_walk", "lstat", "realpath", "no_follow"),
    *("standard_input", "input_device", "input_size", "input_offset", "input_count", "sibling"),
]


def run_lookup(client, directory, lookup, **options):
    arguments = ("run", "--baseline", "latest", "--", "./test", lookup)
    return client.run_command(*arguments, cwd=directory / "build", **options)


@pytest.mark.parametrize("lookup", ["beside_executable", "parent_listing", *DECIDABLE_LOOKUPS])
def test_missing_input_is_no_pass(client, tmp_path, lookup):
    (tmp_path / "build").mkdir()
    shutil.copy(compile_text(SOURCE), tmp_path / "build/test")
    if lookup in DECIDABLE_LOOKUPS:
        run_lookup(client, tmp_path, lookup, stdin=subprocess.DEVNULL, exit_codes=(0,))
    for name in (".", "build", "build/cases", "notify"):
        (tmp_path / name).mkdir(exist_ok=True)
        (tmp_path / name / "a.scenario").write_text("2")
    run_lookup(client, tmp_path, lookup, input="2", exit_codes=(3,))


@pytest.mark.xfail(reason="the root directory stands for every directory above the inputs")
def test_absent_absolute_path_ignores_ancestors_of_the_working_directory(client, tmp_path):
    for name in ("build", "foo"):
        (tmp_path / name).mkdir()
    binary = compile_text('#include <unistd.h>\nint main(void) { return !access("/foo/bar", 0); }')
    client.run_command("run", "--", binary, cwd=tmp_path / "build", exit_codes=(0,))


def test_removal_of_earlier_output_is_not_blocked(client, tmp_path):
    (tmp_path / "database").mkdir()
    (tmp_path / "log").touch()
    source = """#include <filesystem>
        int main() {
          for (const char* name : {"database", "log"}) {
            std::filesystem::remove_all(name);
            std::filesystem::create_directory(name);
          }
        }"""
    binary = compile_text(source, "program.cpp")
    client.run_command("run", "--", binary, cwd=tmp_path, exit_codes=(0,))


def test_listed_undeclared_file_can_be_removed(client, tmp_path):
    (tmp_path / "old.log").touch()
    binary = compile_text("""#include <glob.h>
        #include <unistd.h>
        int main(void) {
          glob_t matches;
          if (glob("*.log", 0, NULL, &matches) != 0 || unlink(matches.gl_pathv[0]) != 0) return 1;
          globfree(&matches);
          return glob("*.log", 0, NULL, &matches) != GLOB_NOMATCH;
        }""")
    client.run_command("run", "--", binary, cwd=tmp_path, exit_codes=(0,))


def test_libraries_with_one_file_name_are_refused(client):
    libraries = [
        compile_text(f"int {name};", flags=["-shared", "-fPIC"], output_name="libcases.so")
        for name in ("queue", "stack")
    ]
    binary = compile_text(
        "extern int queue, stack;\nint main(void) { return queue + stack; }", flags=libraries
    )
    result = client.run_command("run", "--", binary, exit_codes=(2,))
    assert "two shared libraries with the file name libcases.so" in result.stderr
