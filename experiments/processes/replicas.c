// A leader sends kEntryCount entries to two followers, which log and acknowledge each. The replicas
// are processes, or threads with -DUSES_THREADS. With any argument, each follower process prints
// the size of the pages that it no longer shares with the leader.
//
//   gcc -O2 replicas.c -o replicas && perf stat -r 200 -e task-clock ./replicas
//   heddle-cc -O2 replicas.c -o replicas && heddle run -- ./replicas

#include <assert.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

enum { kFollowerCount = 2, kEntryCount = 20, kEntrySize = 64 };

static void append_entry(FILE* log_file, const char* entry) {
  assert(fwrite(entry, kEntrySize, 1, log_file) == 1 && fflush(log_file) == 0);
}

static void* run_follower(void* socket_pointer) {
  const int descriptor = *(int*)socket_pointer;
  FILE* log_file = tmpfile();
  for (int index = 0; index < kEntryCount; ++index) {
    char entry[kEntrySize];
    assert(recv(descriptor, entry, sizeof entry, 0) == sizeof entry);
    append_entry(log_file, entry);
    assert(send(descriptor, entry, 1, 0) == 1);
  }
  fclose(log_file);
  return NULL;
}

static void run_leader(int sockets[kFollowerCount][2]) {
  FILE* log_file = tmpfile();
  for (int index = 0; index < kEntryCount; ++index) {
    char entry[kEntrySize] = {(char)index};
    append_entry(log_file, entry);
    for (int follower = 0; follower < kFollowerCount; ++follower) {
      assert(send(sockets[follower][0], entry, sizeof entry, 0) == sizeof entry);
    }
    for (int follower = 0; follower < kFollowerCount; ++follower) {
      assert(recv(sockets[follower][0], entry, 1, 0) == 1 && entry[0] == index);
    }
  }
  fclose(log_file);
}

#ifdef USES_THREADS
static void run_replicas(int sockets[kFollowerCount][2], int prints_memory) {
  (void)prints_memory;
  pthread_t threads[kFollowerCount];
  for (int follower = 0; follower < kFollowerCount; ++follower) {
    assert(pthread_create(&threads[follower], NULL, run_follower, &sockets[follower][1]) == 0);
  }
  run_leader(sockets);
  for (int follower = 0; follower < kFollowerCount; ++follower)
    pthread_join(threads[follower], NULL);
}
#else
static void print_private_memory(void) {
  FILE* file = fopen("/proc/self/smaps_rollup", "r");
  for (char line[256]; fgets(line, sizeof line, file) != NULL;) {
    if (strstr(line, "Private_Dirty") != NULL) fputs(line, stderr);
  }
  fclose(file);
}

static void run_replicas(int sockets[kFollowerCount][2], int prints_memory) {
  for (int follower = 0; follower < kFollowerCount; ++follower) {
    const pid_t child = fork();
    assert(child >= 0);
    if (child != 0) continue;
    run_follower(&sockets[follower][1]);
    if (prints_memory) print_private_memory();
    _exit(0);
  }
  run_leader(sockets);
  for (int status = 0; wait(&status) > 0;) assert(status == 0);
}
#endif

int main(int argument_count, char** arguments) {
  (void)arguments;
  int sockets[kFollowerCount][2];
  for (int follower = 0; follower < kFollowerCount; ++follower) {
    assert(socketpair(AF_UNIX, SOCK_SEQPACKET, 0, sockets[follower]) == 0);
  }
  run_replicas(sockets, argument_count > 1);
}
