// The array's scope has no reachable end.
#include <stdio.h>
#include <stdlib.h>
int main(int argc, char** argv) {
  char name[8];
  snprintf(name, 10 + argc, "%s", "0123456789");
#ifndef CONTROL
  exit(0);
#endif
}
