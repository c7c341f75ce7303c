// An exec would end the other threads.
// cause: exec while other threads run
#include <unistd.h>

#include "test_threads.h"

static void wait_forever(void) { pause(); }

int main(int argument_count, char** arguments) {
  start_thread(wait_forever);
  return argument_count == 1 ? execl(arguments[0], "again", "again", NULL) : 0;
}
