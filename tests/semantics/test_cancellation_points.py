"""A call acts on a pending cancellation request exactly if it does so in a native run."""

import subprocess

import pytest

from support.compiler import compile_text
from support.executors import collect_exit_codes

CALLS = {
    "fflush": 'fputs("x", stream); fflush(stream);',
    "fprintf": 'fprintf(stderr, "%d\\n", descriptor);',
    "fgets": "fgets(buffer, sizeof buffer, stream);",
    "fgets_unlocked": "fgets_unlocked(buffer, sizeof buffer, stream);",
    "inline_getc": "getc_unlocked(stream);",
    "fopen": 'fopen("/dev/null", "r");',
    "freopen": 'freopen("/dev/null", "r", stream);',
    "tmpfile": "tmpfile();",
    "mode_c": """FILE* file = fopen("/dev/null", "r+c");
        getc_unlocked(file); setbuf(file, NULL);
        putc_unlocked(0, file); fputs_unlocked(name, file);""",
    "fallocate": "fallocate(descriptor, 0, 0, 4096);",
    "fortified_open": '__open_2("/dev/null", O_RDONLY);',
    "fortified_read": "__read_chk(descriptor, buffer, 1, sizeof buffer);",
    "buffered_fputs": 'fputs("x", stream);',
    "syscall": "syscall(SYS_fdatasync, descriptor);",
    "tzset": "tzset();",
}
STATEMENTS = "\n".join(
    f'if (strcmp(name, "{name}") == 0) {{ {call} }}' for name, call in CALLS.items()
)
# The exit code is 1 if the call has cancelled its thread. The streams must then be unlocked.
SOURCE = f"""#include <fcntl.h>
    #include <pthread.h>
    #include <stdio.h>
    #include <string.h>
    #include <sys/syscall.h>
    #include <unistd.h>
    int __open_2(const char*, int);
    ssize_t __read_chk(int, void*, size_t, size_t);
    static FILE* stream;
    static void* run_call(void* name) {{
      char buffer[8];
      const int descriptor = fileno(stream);
      pthread_cancel(pthread_self());
      {STATEMENTS}
      return NULL;
    }}
    int main(int argument_count, char** arguments) {{
      pthread_t thread;
      void* result;
      stream = tmpfile();
      pthread_create(&thread, NULL, run_call, arguments[1]);
      pthread_join(thread, &result);
      fputs("end\\n", stderr);
      fclose(stream);
      return result == PTHREAD_CANCELED;
    }}"""


@pytest.mark.parametrize("name", CALLS)
def test_call_is_cancelled_as_in_a_native_run(client, name):
    native_result = subprocess.run([compile_text(SOURCE, instrument=False), name])
    run = client.explore_program(compile_text(SOURCE), name, options=["--bound", 0])
    assert collect_exit_codes(run.list_records()) == {native_result.returncode}
