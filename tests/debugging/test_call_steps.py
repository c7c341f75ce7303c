"""The step table of `replay` names file calls, their files, and faults."""

import re

from support.compiler import compile_text

PROGRAM = """
    #include <fcntl.h>
    #include <stdio.h>
    #include <unistd.h>
    #include "test_threads.h"
    static int descriptors[2];
    static FILE* stream;
    static void read_pipe(void) { fputs("a", stream); read(descriptors[0], &(char){0}, 1); }
    static void write_pipe(void) { fputs("b", stream); write(descriptors[1], "a", 1); }
    int main(int argument_count, char** arguments) {
      if (argument_count > 1) return unlinkat(AT_FDCWD, "log", 0), 0;
      fsync(open("new\\033", O_CREAT | O_WRONLY, 0600));
      rename("new\\033", "log");
      stream = fopen("text", "w");
      pipe(descriptors);
      RUN_THREADS(read_pipe, write_pipe);
    }"""


def test_steps_name_their_calls(client):
    binary = compile_text(PROGRAM, flags=["-O1", "-w"])
    options = ["--faults", "sync,crash", "--recovery-argument", "recover"]
    run = client.explore_program(binary, options=options)
    prefixes = " ".join(row.prefix for row in run.list_schedules())
    exit_step = max(map(int, re.findall(r"\b1:sync0,(\d+):crash0", prefixes)))
    prefix = f"1:sync0,{exit_step}:crash0"
    output = client.run_command("replay", "--prefix", prefix, run.run_id, exit_codes=(0,)).stdout
    actions = re.findall(r"^ +\d+  program\.c:\d+ [ |]*(.*)", output, re.MULTILINE)
    assert actions[:3] == ['openat "new\\x1b"', 'fsync "new\\x1b"', 'rename "new\\x1b", "log"']
    assert {
        'stream_call "text"',
        "read descriptor 5 (pipe)",
        "write descriptor 6 (pipe)",
        "read_resume descriptor 5 (pipe)",
    } <= set(actions)
    assert actions[-1] == 'unlinkat "log"'
    assert "=== sync fault (thread 0 at program.c:12, step 1) ===" in output
