// /proc/self is a link to /proc/PID, which exists until the process is reaped.
#include <limits.h>
#include <stdio.h>
#include <string.h>
#include <sys/stat.h>

#include "test_processes.h"

static int has_directory(pid_t process) {
  char path[32];
  snprintf(path, sizeof path, "/proc/%d", process);
  struct stat status;
  return lstat(path, &status) == 0 && S_ISDIR(status.st_mode);
}

static void check_own_directory(void) {
  char text[PATH_MAX] = "";
  assert(readlink("/proc/self", text, sizeof text) > 0 && atoi(text) == getpid());
  snprintf(text, sizeof text, "/proc/%d/fd/1", getpid());
  assert(access(text, F_OK) == 0);

  FILE* status = fopen("/proc/self/status", "r");
  while (fgets(text, sizeof text, status) != NULL && strncmp(text, "Pid:", 4) != 0) continue;
  fclose(status);
  assert(atoi(text + 4) == getpid());
}

static char executable_path[PATH_MAX];

static void check_child(void) {
  check_own_directory();
  assert(has_directory(getppid()));
  char path[PATH_MAX];
  assert(realpath(executable_path, path) != NULL && access(path, X_OK) == 0);
}

int main(void) {
  check_own_directory();
  assert(realpath("/proc/self/exe", executable_path) != NULL);
  const pid_t child = start_child(check_child);
  assert(has_directory(child));
  join_child(child);
  assert(!has_directory(child));
}
