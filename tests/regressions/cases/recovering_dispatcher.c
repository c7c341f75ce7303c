// One handler serves three signals, and recovers from a write fault. The program is correct.
#ifndef _GNU_SOURCE
#define _GNU_SOURCE
#endif
#include <assert.h>
#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>
#ifndef __cplusplus
#include <stdatomic.h>
#endif
#include <signal.h>
static volatile char* page;
static void dispatch_signal(int number) {
  if (number != SIGSEGV) _exit(1);
  mprotect((void*)page, 4096, PROT_READ | PROT_WRITE);
}
int main(void) {
  signal(SIGSEGV, dispatch_signal);
  signal(SIGABRT, dispatch_signal);
#ifndef CONTROL
  signal(SIGTERM, dispatch_signal);
#endif
  page = mmap(NULL, 4096, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  page[0] = 1;
}
