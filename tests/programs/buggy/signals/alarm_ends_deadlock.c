// A deadlock under a watchdog is reported where the program waits.
// bound: 0
// outcomes: crash
#include <semaphore.h>
#include <unistd.h>

int main(void) {
  sem_t reply;
  sem_init(&reply, 0, 0);
  alarm(60);
  sem_wait(&reply);  // finding
}
