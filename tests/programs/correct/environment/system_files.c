// The default time zone, time zone rules, the C locale and the user database work.
#include <locale.h>
#include <pwd.h>
#include <time.h>
#include <unistd.h>

#include "test_threads.h"

static int get_epoch_hour(const char* zone) {
  if (zone != NULL) setenv("TZ", zone, 1);
  return localtime(&(time_t){0})->tm_hour;
}

int main(void) {
  assert(get_epoch_hour(NULL) == 0 && get_epoch_hour("UTC") == 0);
  assert(get_epoch_hour("CET-1CEST,M3.5.0,M10.5.0/3") == 1);
  assert(setlocale(LC_ALL, "") != NULL && getpwuid(getuid()) != NULL);
  assert(access("/nonexistent/file", F_OK) != 0);
}
