// The second alternative of a template and a fence on the stack are modelled in Intel syntax.
// flags: -masm=intel
#include "test_threads.h"

static atomic_int is_ready;
static int message;

static void send_message(void) {
  message = 1;
  __asm__ volatile("{lock incl (%0)|lock inc dword ptr [%0]}" : : "r"(&is_ready) : "memory");
}

static void receive_message(void) {
  if (!atomic_load_explicit(&is_ready, memory_order_relaxed)) return;
  __asm__ volatile("lock or dword ptr [rsp], 0" : : : "memory");
  assert(message == 1);
}

int main(void) { RUN_THREADS(send_message, receive_message); }
