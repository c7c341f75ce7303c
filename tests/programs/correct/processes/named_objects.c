// Two processes open a semaphore and a shared-memory object by name.
#include <fcntl.h>
#include <semaphore.h>
#include <stdio.h>

#include "test_processes.h"

static char name[32];

static int increment_count(void) {
  sem_t* semaphore = sem_open(name, O_CREAT, 0600, 1);
  assert(semaphore != SEM_FAILED && sem_wait(semaphore) == 0);
  const int file = shm_open(name, O_RDWR, 0);
  int* count = mmap(NULL, sizeof *count, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
  const int result = ++*count;
  assert(sem_post(semaphore) == 0 && sem_close(semaphore) == 0);
  munmap(count, sizeof *count);
  return result;
}

static void run_child(void) { _exit(increment_count()); }

int main(void) {
  snprintf(name, sizeof name, "/heddle-test-%d", getpid());
  assert(ftruncate(shm_open(name, O_CREAT | O_RDWR, 0600), sizeof(int)) == 0);
  const pid_t child = start_child(run_child);
  const int own_result = increment_count();
  assert(own_result + WEXITSTATUS(wait_for_status(child)) == 3);
  assert(sem_unlink(name) == 0 && shm_unlink(name) == 0);
}
