// The accesses of input and output functions race with another thread's.
// bound: 0
// settings: max_switches = 0
// outcomes: data_race
#include <stdio.h>
#include <sys/random.h>
#include <sys/stat.h>
#include <sys/uio.h>

#include "test_library_accesses.h"

static void call_library(void) {
  FILE* file = fopen("lines", "w+");
  size_t capacity = 64;
  char* line = WRITE("", 4);
  fputs(READ("ab\n", 4), file);                                // finding
  fwrite_unlocked(READ("cd\nefghijklmnop", 12), 1, 12, file);  // finding
  rewind(file);
  result = getline(&line, &capacity, file);                                 // finding
  result = (long)fgets(WRITE("", 4), 64, file);                             // finding
  result = fread(WRITE("", 9), 1, 64, file);                                // finding
  result = writev(fileno(file), &(struct iovec){READ("abc", 2), 2}, 1);     // finding
  result = preadv(fileno(file), &(struct iovec){WRITE("", 7), 64}, 1, 10);  // finding
  fstat(fileno(file), WRITE("", sizeof(struct stat)));                      // finding
  fclose(fopen(READ("lines", 6), "r"));                                     // finding
  result = getrandom(WRITE("", 5), 5, 0);                                   // finding
  puts(READ("ab", 3));                                                      // finding
  perror(READ("ab", 3));                                                    // finding
}
