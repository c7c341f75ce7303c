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


def test_recovery_gets_the_output_of_an_unsynchronized_cout(client):
    program = compile_text(EARLY_ACKNOWLEDGEMENT, "program.cpp")
    options = ["--jobs=1", "--bound=1", "--faults=power_loss", "--recovery-argument=recover"]
    result = client.run_command("run", *options, "--", program, exit_codes=(1,))
    assert "assertion failed: lseek" in result.stdout
