// A program may close all descriptors that it did not open.
#include <unistd.h>

int main(void) {
  for (int descriptor = 3; descriptor < 256; ++descriptor) close(descriptor);
}
