// The accesses of printf, scanf and their relatives race with another thread's.
// bound: 0
// settings: max_switches = 0
// outcomes: data_race
#include <stdio.h>
#include <wchar.h>

#include "test_library_accesses.h"

int __lsan_is_turned_off(void) { return 1; }

static void call_library(void) {
  char text[64];
  wchar_t wide_text[64];
  char* allocated;
  int number;
  printf("%s!", (char*)READ("abc", 4));                                    // finding
  printf(READ("%d", 3), 1);                                                // finding
  printf("%%%5.1f %Lf %*d %.2s", 1.0, 2.0L, 3, 4, (char*)READ("abc", 2));  // finding
  printf("%.*s", 3, (char*)READ("abcdef", 3));                             // finding
  printf("%3$.*2$s %1$g", 1.0, 1, (char*)READ("abc", 1));                  // finding
  printf("%d%d%d%d%d%Lf%s", 1, 2, 3, 4, 5, 6.0L, (char*)READ("a", 2));     // finding
  printf("%ls", (wchar_t*)READ(L"ab", 12));                                // finding
  printf("%m%hn", (short*)WRITE("", 2));                                   // finding
  fprintf(stderr, "%-8s", (char*)READ("abc", 4));                          // finding
  dprintf(2, "%s", (char*)READ("abc", 4));                                 // finding
  sprintf(text, "<%s>", (char*)READ("abc", 4));                            // finding
  sprintf(WRITE("", 3), "%d", 12);                                         // finding
  snprintf(text, sizeof text, "<%s>", (char*)READ("abc", 4));              // finding
  result = asprintf(&allocated, "%s", (char*)READ("abc", 4));              // finding
  swprintf(wide_text, 64, L"%s", (char*)READ("abc", 4));                   // finding
  swprintf(WRITE("", 12), 8, L"%d", 12);                                   // finding
  sscanf(READ("12", 3), "%d", &number);                                    // finding
  sscanf("1 2", "%*d %hhd", (signed char*)WRITE("", 1));                   // finding
  sscanf("1", "%f", (float*)WRITE("", 4));                                 // finding
  sscanf("1", "%lf", (double*)WRITE("", 8));                               // finding
  sscanf("1", "%lld", (long long*)WRITE("", 8));                           // finding
  sscanf("]% ab", "%[]%] %s", text, (char*)WRITE("", 3));                  // finding
  sscanf("1 abc", "%2$d %1$2c", (char*)WRITE("", 2), &number);             // finding
  swscanf(L"1", L"%d", (int*)WRITE("", 4));                                // finding
}
