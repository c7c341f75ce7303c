// Calls on different files, pipes and sockets do not order the threads in any schedule.
// bound: 1
// outcomes: data_race
#include <fcntl.h>
#include <sys/socket.h>
#include <unistd.h>

#include "test_threads.h"

int counter;

static void transfer_byte(int input, int output) {
  char byte;
  assert(write(output, "x", 1) == 1 && read(input, &byte, 1) == 1);
  // This closes the files and keeps their numbers, whose reuse would order the threads.
  assert(dup2(STDIN_FILENO, input) == input && dup2(STDIN_FILENO, output) == output);
}

static void use_descriptors(const char* path) {
  int pair[2] = {creat(path, 0600)};
  transfer_byte(open(path, O_RDONLY), pair[0]);
  assert(unlink(path) == 0 && pipe(pair) == 0);
  transfer_byte(pair[0], pair[1]);
  assert(socketpair(AF_UNIX, SOCK_STREAM, 0, pair) == 0);
  transfer_byte(pair[0], pair[1]);
}

static void count_first(void) {
  ++counter;  // finding
  use_descriptors("first");
}

static void count_last(void) {
  use_descriptors("second");
  ++counter;  // finding
}

int main(void) { RUN_THREADS(count_first, count_last); }
