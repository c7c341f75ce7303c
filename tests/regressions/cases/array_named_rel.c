// GCC has shared sections named .data.rel and .data.rel.local.
#include <assert.h>
#include <stdio.h>
#include <stdlib.h>
int (*first)(const char*) = puts;
int (*local[2])(const char*) = {puts, atoi};
const char* name = "a";
const char* name2 = "b";
int rel[4] = {1, 2, 3, 4};
int (*second)(const char*) = puts;
int main() {
  first(name);
  second(name2);
  local[0]("x");
  return rel[0] - 1;
}
