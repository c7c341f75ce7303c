"""Schedules with many bugs and much output."""

import pytest

from support.compiler import compile_text


def compile_racing_program(race_count, output_bytes):
    stores = "".join(f"  fields[{index}] = 1;\n" for index in range(race_count))
    return compile_text(f"""
#include <stdio.h>
#include "test_threads.h"
volatile long fields[{race_count}];
static void write_fields(void) {{
{stores}}}
int main(void) {{
  printf("%{output_bytes}s", "end");
  fflush(stdout);
  RUN_THREADS(write_fields, write_fields);
}}
""")


@pytest.mark.parametrize(("race_count", "output_bytes"), [(20, 1 << 20), (1100, 16 << 10)])
def test_outputs_of_one_schedules_bugs_exceed_the_chunk_limit(client, race_count, output_bytes):
    program = compile_racing_program(race_count, output_bytes)
    options = ("--bound", 0, "--max-output-bytes", output_bytes, "--deadline", "60s", "--detach")
    run_id = client.run_command("run", *options, "--", program, exit_codes=(0,)).stdout.strip()
    client.run_command("wait", run_id, exit_codes=(1,))
    run = client.read_report("status", run_id)
    assert run.report["status"] == "complete"
    outputs = [bug["output"] for bug in run.get_program()["bugs"]]
    assert len(outputs) == race_count
    assert set(outputs) == {"end".rjust(output_bytes)}
