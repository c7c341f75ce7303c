"""What a recovery run learns of the earlier standard output."""

from support.compiler import compile_text

EARLY_ACKNOWLEDGEMENT = """#include <fcntl.h>
#include <unistd.h>
#include <cassert>
#include <iostream>
int main(int count, char**) {
  std::ios::sync_with_stdio(false);
  const int file = open("log", O_RDWR | O_CREAT, 0600);
  if (count > 1) {
    if (char letter = 0; std::cin >> letter) assert(lseek(file, 0, SEEK_END) == 1);
    return 0;
  }
  if (write(file, "x", 1) == 1) std::cout << "x";
  fsync(file);
}"""

STORE_OF_CHILD = """#include <fcntl.h>
#include <stdio.h>
#include "test_processes.h"
static atomic_int* value;
static void store_value(void) { *value = 1; }
int main(int count, char** arguments) {
  const int file = open("data", O_RDWR | O_CREAT, 0600);
  assert(ftruncate(file, 4096) == 0);
  value = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
  if (count > 1) return *value == 1 && getchar() != 'x';
  putchar('x');
  join_child(start_child(store_value));
}"""


def test_crash_after_a_store_of_a_child_keeps_the_output_of_its_parent(client):
    options = ["--jobs=1", "--bound=1", "--faults=crash", "--recovery-argument=recover"]
    result = client.run_command("run", *options, "--", compile_text(STORE_OF_CHILD))
    assert "no bugs" in result.stdout


def test_recovery_gets_the_output_of_an_unsynchronized_cout(client):
    program = compile_text(EARLY_ACKNOWLEDGEMENT, "program.cpp")
    options = ["--jobs=1", "--bound=1", "--faults=power_loss", "--recovery-argument=recover"]
    result = client.run_command("run", *options, "--", program, exit_codes=(1,))
    assert "assertion failed: lseek" in result.stdout
