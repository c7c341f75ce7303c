// Each process has its own protections of inherited pages. The test requires two children to fault.
// fallback: a change of memory mappings
#include "test_processes.h"

static atomic_int step_count;
static volatile char* reserved_page;
static volatile char* writable_page;

static void commit_page(char value) {
  mprotect((void*)reserved_page, 4096, PROT_READ | PROT_WRITE);
  assert(*reserved_page == 0);
  *reserved_page = value;
  ++step_count;
  assert(*reserved_page == value);
}

static void write_page(void) { *writable_page = 3; }
static void read_reserved_page(void) { (void)*reserved_page; }

static void run_child(void) {
  mprotect((void*)writable_page, 4096, PROT_NONE);
  commit_page(1);
  assert(WTERMSIG(wait_for_status(start_child(write_page))) == SIGSEGV);
}

int main(void) {
  const int flags = MAP_PRIVATE | MAP_ANONYMOUS;
  reserved_page = mmap(NULL, 4096, PROT_NONE, flags, -1, 0);
  writable_page = mmap(NULL, 4096, PROT_READ | PROT_WRITE, flags, -1, 0);
  const pid_t child = start_child(run_child);
  const pid_t reader = start_child(read_reserved_page);
  commit_page(2);
  write_page();
  join_child(child);
  assert(WTERMSIG(wait_for_status(reader)) == SIGSEGV);
  *reserved_page += *writable_page;
  assert(*reserved_page == 5);
}
