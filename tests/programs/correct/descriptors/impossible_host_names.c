// No DNS server can know these names, so the failure is that of a real machine.
// fallback: one thread
#include <assert.h>
#include <netdb.h>
#include <stddef.h>

int main(void) {
  const char* names[] = {"500.0.0.1", "127.0.0.1.32", "a.com;b.com", "db.test.", "no.invalid"};
  for (size_t index = 0; index < sizeof names / sizeof *names; ++index) {
    struct addrinfo* result;
    assert(getaddrinfo(names[index], "80", NULL, &result) == EAI_NONAME);
  }
}
