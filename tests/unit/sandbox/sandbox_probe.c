// `sandbox_probe ACTION ARGUMENT` performs one action and exits with its errno, or 0.
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <errno.h>
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/auxv.h>
#include <sys/ptrace.h>
#include <sys/stat.h>
#include <unistd.h>

static int connect_to_loopback(int port) {
  const struct sockaddr_in address = {AF_INET, htons(port), {htonl(INADDR_LOOPBACK)}};
  const int descriptor = socket(AF_INET, SOCK_STREAM, 0);
  return descriptor < 0 ? -1 : connect(descriptor, &address, sizeof address);
}

static int print_layout(void) {
  static __thread int thread_variable;
  int stack_variable = 0;
  return printf("%p %p %p %p %p %lx %lx %lx", (void*)stdout, (void*)&thread_variable,
                (void*)&stack_variable, (void*)print_layout, sbrk(0), getauxval(AT_BASE),
                *(const unsigned long*)getauxval(AT_RANDOM), getauxval(AT_SYSINFO_EHDR));
}

static long perform_action(const char* action, const char* argument) {
  const int number = atoi(argument);
  if (strcmp(action, "read") == 0) return open(argument, O_RDONLY);
  if (strcmp(action, "write") == 0) return open(argument, O_WRONLY | O_CREAT, 0644);
  if (strcmp(action, "open_truncating") == 0) return open(argument, O_RDONLY | O_TRUNC);
  if (strcmp(action, "truncate") == 0) return truncate(argument, 0);
  if (strcmp(action, "unlink") == 0) return unlink(argument);
  if (strcmp(action, "link") == 0) return link(argument, "link");
  if (strcmp(action, "chmod") == 0) return chmod(argument, 0);
  if (strcmp(action, "connect") == 0) return connect_to_loopback(number);
  if (strcmp(action, "signal") == 0) return kill(number, 0);
  if (strcmp(action, "trace") == 0) return ptrace(PTRACE_SEIZE, number, NULL, NULL);
  if (strcmp(action, "use_descriptor") == 0) return fcntl(number, F_GETFD);
  if (strcmp(action, "print_layout") == 0) return print_layout();
  if (strcmp(action, "orphan") == 0) return fork() == 0 ? pause() : 0;
  if (strcmp(action, "pause") == 0) return pause();
  abort();
}

int main(int argc, char** argv) {
  return argc == 3 && perform_action(argv[1], argv[2]) >= 0 ? 0 : errno;
}
