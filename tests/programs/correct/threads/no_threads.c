// Allocation and output add no switch points.
// schedule_counts: 1 0 0
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

int main(void) {
  char* text = strdup("text");
  puts(text);
  free(text);
}
