// A command whose output is not read gets SIGPIPE if pclose comes first.
// outcomes: pass assertion
#include <assert.h>
#include <stdio.h>

int main(void) {
  assert(pclose(popen("echo text", "r")) == 0);  // finding
}
