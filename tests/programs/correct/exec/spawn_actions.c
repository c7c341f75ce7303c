// posix_spawn applies its actions and attributes in the child, and returns the child's errors.
// bound: 1
#include <assert.h>
#include <fcntl.h>
#include <spawn.h>
#include <stdio.h>
#include <string.h>
#include <sys/stat.h>

#include "test_processes.h"

static int run_child(void) {
  assert(getpgrp() == getpid() && signal(SIGUSR1, SIG_DFL) == SIG_DFL);
  assert(fcntl(3, F_GETFD) == -1 && write(9, "file", 4) == 4);
  return printf("output") == 6 ? 5 : 1;
}

int main(int argument_count, char** arguments) {
  if (argument_count == 2) return run_child();
  if (argument_count == 3) return 6;
  int ends[2];
  assert(pipe(ends) == 0 && mkdir("inner", 0700) == 0);
  signal(SIGUSR1, SIG_IGN);
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, ends[1], STDOUT_FILENO);
  posix_spawn_file_actions_addclose(&actions, ends[0]);
  posix_spawn_file_actions_addchdir_np(&actions, "inner");
  posix_spawn_file_actions_addopen(&actions, 9, "log", O_WRONLY | O_CREAT | O_EXCL, 0600);
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  sigset_t signals;
  sigfillset(&signals);
  posix_spawnattr_setsigdefault(&attributes, &signals);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSIGDEF | POSIX_SPAWN_SETPGROUP);

  char* words[] = {"child", "spawned", NULL};
  pid_t child = 0;
  assert(posix_spawn(&child, "/proc/self/exe", &actions, &attributes, words, environ) == 0);
  assert(access("inner/log", F_OK) == 0);
  char text[8] = "";
  assert(read(ends[0], text, sizeof text) == 6 && strcmp(text, "output") == 0);
  assert(WEXITSTATUS(wait_for_status(child)) == 5);

  assert(posix_spawn(&child, "/proc/self/exe", &actions, NULL, words, environ) == EEXIST);
  assert(posix_spawnp(&child, "./missing", NULL, NULL, words, environ) == ENOENT);
  assert(wait(NULL) == -1 && errno == ECHILD);
  posix_spawn_file_actions_destroy(&actions);

  if ((child = vfork()) == 0) {
    execl(arguments[0], "child", "of", "vfork", NULL);
    _exit(1);
  }
  assert(WEXITSTATUS(wait_for_status(child)) == 6);
}
