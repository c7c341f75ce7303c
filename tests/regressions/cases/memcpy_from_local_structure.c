// A correct program: a record header is copied from a local structure into a buffer. With FIXED,
// the structure is static. `gcc -O2` passes both.
#include <assert.h>
#include <pthread.h>
#include <string.h>

struct Header {
  long sequence_number, term, size, checksum, flags;
};

char log_buffer[64];

static void* encode_header(void* sequence_number) {
#ifdef FIXED
  static struct Header header;
#else
  struct Header header;
#endif
  header.sequence_number = (long)sequence_number;
  header.term = 2;
  header.size = 3;
  header.checksum = 4;
  header.flags = 5;
  memcpy(log_buffer + 1, &header, sizeof header);
  return NULL;
}

int main(void) {
  pthread_t writer;
  pthread_create(&writer, NULL, encode_header, (void*)1);
  pthread_join(writer, NULL);
  assert(log_buffer[1 + 8] == 2);
}
