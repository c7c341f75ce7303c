// The accesses of any function of libc or libm are checked, also after it has called malloc, a
// callback or the kernel.
// outcomes: data_race
// bound: 0
// schedule_counts: 1
// flags: -lm
#include <arpa/inet.h>
#include <fnmatch.h>
#include <math.h>
#include <regex.h>
#include <search.h>

#include "test_threads.h"

regex_t pattern;
regmatch_t match;
char address_text[16];
char file_name[8] = "log.txt";
int keys[2];
size_t key_count = 1;
int exponent;
unsigned short generator[3];
double (*volatile generate_number)(unsigned short*) = erand48;
volatile double sink = 8;

static int compare_keys(const void* left, const void* right) { return left != right; }

static void call_libc(void) {
  const int key = 7;
  regexec(&pattern, "baa", 1, &match, 0);                       // finding
  inet_ntop(AF_INET, &key, address_text, sizeof address_text);  // finding
  lsearch(&key, keys, &key_count, sizeof key, compare_keys);    // finding
  sink = frexp(sink, &exponent);                                // finding
  sink = fnmatch("l?g.*", file_name, 0);                        // finding
  generate_number(generator);                                   // finding
}

int main(void) {
  regcomp(&pattern, "a+", REG_EXTENDED);
  const pthread_t thread = start_thread(call_libc);
  match.rm_eo = 9;        // finding
  address_text[2] = 'x';  // finding
  keys[1] = 1;            // finding
  exponent = 1;           // finding
  file_name[1] = 'a';     // finding
  generator[2] = 1;       // finding
  join_thread(thread);
}
