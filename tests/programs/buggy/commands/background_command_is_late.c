// The program may continue before a command that outlasts its shell.
// outcomes: pass assertion
#include <assert.h>
#include <stdlib.h>
#include <unistd.h>

int main(void) {
  assert(system("touch done &") == 0);
  assert(access("done", F_OK) == 0);  // finding
}
