// A child is killed while its threads block. That releases its locks and closes its descriptors.
// bound: 1
#include <fcntl.h>
#include <netinet/in.h>
#include <stdio.h>
#include <sys/file.h>

#include "test_processes.h"

static pthread_mutex_t* mutex;
static char path[] = "/tmp/lock-XXXXXX";
static int ready_pipe[2], idle_pipe[2];
static struct sockaddr_in address = {.sin_family = AF_INET};
static const struct flock kWriteLock = {.l_type = F_WRLCK};

static void read_idle_pipe(void) { receive_byte(idle_pipe[0]); }

static void run_child(void) {
  const int file = open(path, O_RDWR);
  assert(flock(file, LOCK_EX) == 0 && fcntl(file, F_SETLK, &kWriteLock) == 0);
  assert(connect(socket(AF_INET, SOCK_STREAM, 0), (void*)&address, sizeof address) == 0);
  pthread_mutex_lock(mutex);
  start_thread(read_idle_pipe);
  send_byte(ready_pipe[1]);
  pause();
}

int main(void) {
  mutex = map_shared_memory(sizeof *mutex);
  pthread_mutexattr_t attributes;
  pthread_mutexattr_init(&attributes);
  pthread_mutexattr_setpshared(&attributes, PTHREAD_PROCESS_SHARED);
  pthread_mutexattr_setrobust(&attributes, PTHREAD_MUTEX_ROBUST);
  pthread_mutex_init(mutex, &attributes);
  const int file = mkstemp(path);
  const int listener = socket(AF_INET, SOCK_STREAM, 0);
  socklen_t size = sizeof address;
  address.sin_addr.s_addr = htonl(INADDR_LOOPBACK);
  assert(bind(listener, (void*)&address, size) == 0 && listen(listener, 1) == 0);
  assert(getsockname(listener, (void*)&address, &size) == 0);
  assert(pipe(ready_pipe) == 0 && pipe(idle_pipe) == 0);
  signal(SIGPIPE, SIG_IGN);

  const pid_t child = start_child(run_child);
  close(ready_pipe[1]);
  close(idle_pipe[0]);
  assert(receive_byte(ready_pipe[0]));
  unlink(path);
  const int connection = accept(listener, NULL, NULL);
  send_byte(connection);
  struct flock lock = kWriteLock;
  assert(fcntl(file, F_GETLK, &lock) == 0 && lock.l_pid == child);
  assert(flock(file, LOCK_EX | LOCK_NB) == -1);

  kill_child(child);
  assert(flock(file, LOCK_EX | LOCK_NB) == 0 && fcntl(file, F_SETLK, &kWriteLock) == 0);
  assert(pthread_mutex_lock(mutex) == EOWNERDEAD);
  assert(!receive_byte(connection) && errno == ECONNRESET);
  assert(!receive_byte(ready_pipe[0]));
  assert(write(idle_pipe[1], "x", 1) == -1 && errno == EPIPE);
}
