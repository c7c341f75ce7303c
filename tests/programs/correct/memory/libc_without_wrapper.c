// The functions of libc without a wrapper give their usual results. The data that libc locks itself
// has no races, and neither have the bytes that a vectorized search reads past a string.
// bound: 1
// flags: -lm
// settings: leak_check = false
#include <arpa/inet.h>
#include <fnmatch.h>
#include <libgen.h>
#include <math.h>
#include <regex.h>
#include <search.h>
#include <stdio.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

#include "test_threads.h"

regex_t shared_pattern;
char stream_buffer[64];
volatile long double mixed_number = 2.25;

static int compare_strings(const void* left, const void* right) { return strcmp(left, right); }

static void call_libc(void) {
  char* path = strdup("dir/baaa");
  regmatch_t match;
  assert(regexec(&shared_pattern, path, 1, &match, 0) == 0 && match.rm_so == 5 && match.rm_eo == 8);
  assert(fnmatch("*/b[a-c]*", path, 0) == 0);
  assert(strcmp(dirname(path), "dir") == 0);

  void* tree = NULL;
  tsearch(path, &tree, compare_strings);
  assert(tfind("dir", &tree, compare_strings) != NULL &&
         tfind("x", &tree, compare_strings) == NULL);
  tdestroy(tree, free);

  struct in6_addr address;
  char text[64];
  assert(inet_pton(AF_INET6, "1:0::2", &address) == 1);
  assert(strcmp(inet_ntop(AF_INET6, &address, text, sizeof text), "1::2") == 0);
  struct tm date = {.tm_year = 70, .tm_mday = 2};
  tzset();
  assert(timegm(&date) == 86400 && getpid() > 0);
  long double* integer = malloc(sizeof *integer);
  assert(modfl(mixed_number, integer) == 0.25 && *integer == 2);
  srand(1);
  putchar('x');
}

int main(void) {
  setvbuf(stdout, stream_buffer, _IOLBF, sizeof stream_buffer);
  regcomp(&shared_pattern, "a+", REG_EXTENDED);
  RUN_THREADS(call_libc, call_libc);
}
