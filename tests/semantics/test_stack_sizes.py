"""A thread that passes its requested stack size is refused, and one that stays within it is not."""

import pytest

from support.compiler import compile_text

SOURCE = """#include <stdio.h>
#include <unistd.h>
#include "test_threads.h"
char* volatile escaped;
__attribute__((noinline)) static void recurse_to_address(char* limit) {
  if ((char*)__builtin_frame_address(0) > limit) recurse_to_address(limit);
  escaped = limit;
}
__attribute__((noinline)) static void use_start_of_buffer(void) {
  volatile char buffer[20 << 10];
  buffer[0] = 1;
}
__attribute__((noinline)) static void skip_buffer(void) {
  if (escaped != NULL) { char buffer[20 << 10]; escaped = buffer; usleep(1); }
}
__attribute__((noinline)) static void recurse_with_arrays(int depth) {
  char a[1], b[1], c[1], d[1], e[1], f[1], g[1], h[1];
  escaped = a, escaped = b, escaped = c, escaped = d;
  if (depth != 0) recurse_with_arrays(depth - 1);
  escaped = e, escaped = f, escaped = g, escaped = h;
}
static void* use_stack(void* mode) {
  pthread_attr_t attributes;
  void* limit;
  size_t size;
  pthread_getattr_np(pthread_self(), &attributes);
  pthread_attr_getstack(&attributes, &limit, &size);
  if (*(char*)mode == 'f') recurse_to_address((char*)limit + 1024);
  if (*(char*)mode == 'r') recurse_to_address((char*)&size - (256 << 10));
  if (*(char*)mode == 's') recurse_to_address((char*)limit - (16 << 10));
  if (*(char*)mode == 'e') { recurse_to_address((char*)&size - (256 << 10)); pause(); }
  if (*(char*)mode == 'q') recurse_with_arrays(128);
  if (*(char*)mode == 'b') use_start_of_buffer();
  if (*(char*)mode == 'u') skip_buffer();
  fclose(fopen("/tmp/file", "w"));
  return NULL;
}
int main(int argc, char** argv) {
  pthread_attr_t attributes;
  pthread_attr_init(&attributes);
  pthread_attr_setstacksize(&attributes, 16 << 10);
  pthread_t thread;
  pthread_create(&thread, &attributes, use_stack, argv[1]);
  if (*argv[1] != 'e') join_thread(thread);
}"""


@pytest.mark.parametrize(
    ("mode", "exit_code"),
    [
        ("fitting", 0),
        ("quarter", 0),
        ("recursion", 3),
        ("buffer", 3),
        ("endless_thread", 3),
        pytest.param("unused_buffer", 0, marks=pytest.mark.xfail(reason="it is checked on entry")),
        pytest.param("small_excess", 3, marks=pytest.mark.xfail(reason="the runtime has a margin")),
    ],
)
def test_requested_stack_size(client, mode, exit_code):
    result = client.run_command("run", "--", compile_text(SOURCE), mode, exit_codes=(exit_code,))
    assert ("a possible stack overflow" in result.stdout) == (exit_code == 3)
