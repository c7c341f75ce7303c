"""Writes to a file that a kill interrupts."""

import pytest

from support.compiler import compile_text
from support.executors import explore_with_both_executors

SOURCE = """#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/uio.h>
#include "test_processes.h"
static char data[20000];
static int file, channel[2];
static void write_data(void) {
  memset(data, 'x', sizeof data);
  const struct iovec parts[] = {{data, 100}, {data, sizeof data - 100}};
  send_byte(channel[1]);
  WRITE;
}
static void write_in_thread(void) { join_thread(start_thread(write_data)); }
int main(int count, char** arguments) {
  if (count > 1) return 0;
  file = open("log", O_RDWR | O_CREAT, 0600);
  assert(write(file, "header", 6) == 6 && pipe(channel) == 0);
  const pid_t child = start_child(CHILD);
  receive_byte(channel[0]);
  kill(child, SIGKILL);
  wait(NULL);
  const off_t size = lseek(file, 0, SEEK_END);
  if (size == 6 || size == FULL_SIZE) return 0;
  char last = 0;
  assert(size % 4096 == 0 && pread(file, &last, 1, size - 1) == 1 && last == 'x');
  return 1;
}"""


def explore_writer(client, directory, call, full_size, child="write_data", **settings):
    flags = ["-O1", f"-DWRITE={call}", f"-DFULL_SIZE={full_size}", f"-DCHILD={child}"]
    entry = {"command": [compile_text(SOURCE, flags=flags)], **settings}
    run = explore_with_both_executors(client, directory, entry)
    assert run.get_program()["status"] == "complete"
    return run


@pytest.mark.parametrize(
    "call, full_size, child",
    [
        ("write(file, data, 4091)", 4097, "write_data"),
        ("pwrite(file, data, 2, 8191)", 8193, "write_data"),
        ("writev(file, parts, 2)", 20006, "write_in_thread"),
        ('fwrite(data, 1, 8192, fopen("log", "a"))', 8198, "write_data"),
    ],
)
def test_kill_ends_a_write_at_a_page_boundary(client, tmp_path, call, full_size, child):
    run = explore_writer(client, tmp_path, call, full_size, child)
    assert [bug["kind"] for bug in run.get_program()["bugs"]] == ["exit_code"]
    assert "ends a pending write" in client.run_command("report", run.run_id).stdout


def test_write_within_one_page_is_atomic(client, tmp_path):
    assert explore_writer(client, tmp_path, "write(file, data, 4090)", 4096).exit_code == 0


def test_partial_write_combines_with_faults(client, tmp_path):
    settings = {"faults": ["crash", "power_loss"], "recovery_arguments": ["recover"], "bound": 3}
    run = explore_writer(client, tmp_path, "write(file, data, 5000)", 5006, **settings)
    assert [bug["kind"] for bug in run.get_program()["bugs"]] == ["exit_code"]
