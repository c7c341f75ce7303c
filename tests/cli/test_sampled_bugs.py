"""A program that cannot complete gets random schedules beside its passes."""

import pytest

from support.background_run import start_run, wait_until
from support.client import run_heddle
from support.compiler import compile_text

# A lost update needs a preemption, and the free switches of 20 threads cannot be finished.
SOURCE = """#include <assert.h>
    #include <pthread.h>
    _Atomic int counter;
    static void* increment(void* unused) {
      counter = counter + 1;
      return unused;
    }
    int main(void) {
      pthread_t threads[20];
      for (int index = 0; index < 20; ++index) pthread_create(&threads[index], 0, increment, 0);
      for (int index = 0; index < 20; ++index) pthread_join(threads[index], 0);
      assert(counter == 20);
    }"""


@pytest.mark.parametrize("executor", ["auto", "replay"])
def test_bug_beyond_the_bound_is_listed_apart_and_is_no_coverage(client, executor):
    program = compile_text(SOURCE)
    run_id = start_run(client, "--bound=0", "--jobs=1", f"--executor={executor}", "--", program)
    try:
        wait_until(lambda: client.read_report("status", run_id).get_program()["sampled_bugs"])
    finally:
        client.run_command("cancel", run_id)
    run = client.read_report("report", run_id)
    result = run.get_program()
    (bug,) = result["sampled_bugs"]
    assert (result["bugs"], result["sample_count"], bug["kind"]) == ([], 0, "assertion")
    assert bug["preemption_count"] > 0
    assert "counter == 20" in bug["message"] + bug["output"]
    assert result["statistics"]["sample_count"] > 0
    assert len(run.list_schedules()) == result["schedule_count"]
    run_heddle("replay", "--prefix", bug["prefix"], "--", program, exit_codes=(1,))

    text = client.run_command("wait", run.run_id, exit_codes=(1,)).stdout
    assert "found only by random schedules" in text
    assert "<failure" in client.run_command("report", "--format=junit", run.run_id).stdout
