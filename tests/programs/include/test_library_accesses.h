// The main function of a program that checks which bytes library functions access. One thread runs
// call_library. Another makes a conflicting access to the last byte of each buffer's expected range
// or, if ACCESS_OUTSIDE is defined, to the byte after it.
#pragma once

#include <string.h>

#include "test_threads.h"

// Each returns a new buffer with the literal `content`. The call must access its first `size`
// bytes.
#define READ(content, size) get_buffer(content, sizeof(content), size, false)
#define WRITE(content, size) get_buffer(content, sizeof(content), size, true)

static struct {
  const void* content;
  size_t content_size;
  size_t size;
  bool is_write;
} expected_accesses[64];
static _Alignas(16) char buffers[64][256];
static _Thread_local size_t next_buffer_index;
static size_t buffer_count;
static volatile long result;

__attribute__((noinline)) static void* get_buffer(const void* content, size_t content_size,
                                                  size_t size, bool is_write) {
  const size_t index = next_buffer_index++;
  if (buffer_count != 0) return buffers[index];
  expected_accesses[index].content = content;
  expected_accesses[index].content_size = content_size;
  expected_accesses[index].size = size;
  expected_accesses[index].is_write = is_write;
  return memcpy(buffers[index], content, content_size);
}

static void access_buffers(void) {
  for (size_t index = 0; index < buffer_count; ++index) {
    volatile char* last_byte = &buffers[index][expected_accesses[index].size - 1];
    const bool is_write = expected_accesses[index].is_write;
#ifdef ACCESS_OUTSIDE
    if (!is_write) (void)*last_byte;
    last_byte[1] = last_byte[1];
#else
    const char value = *last_byte;
    if (!is_write) *last_byte = value;
#endif
  }
}

static void call_library(void);

int main(void) {
  call_library();  // Fills expected_accesses.
  buffer_count = next_buffer_index;
  for (size_t index = 0; index < buffer_count; ++index) {
    memcpy(buffers[index], expected_accesses[index].content, expected_accesses[index].content_size);
  }
  RUN_THREADS(call_library, access_buffers);
}
