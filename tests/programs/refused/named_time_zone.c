// Without its file, the zone would silently be UTC.
// cause: `files`.*/usr/share/zoneinfo/Asia/Tokyo
#include <stdlib.h>
#include <time.h>

int main(void) {
  setenv("TZ", "Asia/Tokyo", 1);
  return localtime(&(time_t){0})->tm_hour != 9;
}
