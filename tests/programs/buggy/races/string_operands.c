// The accesses of string functions and conversions race with another thread's.
// bound: 0
// flags: -fno-inline
// settings: max_switches = 0
// outcomes: data_race
#include <time.h>
#include <wchar.h>

#include "test_library_accesses.h"

static void call_library(void) {
  char text[64];
  wchar_t wide_text[64];
  char* rest;
  const time_t seconds = 0;
  result = (long)strstr(READ("abcdef", 4), "cd");                   // finding
  result = (long)strcasestr(READ("abc", 4), "XY");                  // finding
  result = (long)memmem(READ("abcdef", 4), 6, "cd", 2);             // finding
  result = (long)strpbrk(READ("abcdef", 3), "cd");                  // finding
  result = (long)strchrnul(READ("abc", 2), 'b');                    // finding
  result = (long)memrchr(READ("abc", 3), 'b', 3);                   // finding
  result = strspn(READ("abcdef", 3), "ab");                         // finding
  result = strcspn(READ("abcdef", 3), "cd");                        // finding
  result = strcasecmp(READ("abcdef", 3), "ABX");                    // finding
  result = strncasecmp(READ("abcdef", 2), "ABX", 2);                // finding
  result = strcoll(READ("abcdef", 3), "abx");                       // finding
  result = (long)memccpy(WRITE("", 2), "abc", 'b', 3);              // finding
  result = (long)stpncpy(WRITE("", 5), strcpy(text, "ab"), 5);      // finding
  explicit_bzero(WRITE("", 5), 5);                                  // finding
  result = (long)strtok(WRITE("ab,c", 3), ",");                     // finding
  result = (long)strtok_r(WRITE("ab,c", 3), ",", &rest);            // finding
  result = strtol(READ("12 34", 3), NULL, 10);                      // finding
  result = strtoull("1", WRITE("", 8), 10);                         // finding
  result = strtod(READ("1.5 2", 4), NULL);                          // finding
  result = atoi(READ("12 34", 3));                                  // finding
  result = wcstol(READ(L"1 2", 8), NULL, 10);                       // finding
  result = wcslen(READ(L"ab", 12));                                 // finding
  result = wcscmp(READ(L"abc", 8), L"ax");                          // finding
  result = (long)wcschr(READ(L"abc", 8), L'b');                     // finding
  result = (long)wcscpy(WRITE("", 12), L"ab");                      // finding
  result = (long)wcscat(WRITE(L"a", 12), L"b");                     // finding
  result = (long)wmemcpy(wide_text, READ(L"abc", 8), 2);            // finding
  result = (long)wmemset(WRITE("", 8), L'a', 2);                    // finding
  result = mbstowcs(WRITE("", 12), "ab", 8);                        // finding
  result = rand_r(WRITE("", 4));                                    // finding
  result = (long)gmtime_r(&seconds, WRITE("", sizeof(struct tm)));  // finding
  result = strftime(WRITE("", 5), 64, "%Y", gmtime(&seconds));      // finding
  clock_gettime(CLOCK_MONOTONIC, WRITE("", 16));                    // finding
}
