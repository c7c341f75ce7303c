// The command reads a pipe whose other end the program keeps open.
// outcomes: deadlock
#include <stdlib.h>
#include <unistd.h>

int main(void) {
  int ends[2];
  if (pipe(ends) != 0) return 1;
  return system("cat <&3");  // finding
}
