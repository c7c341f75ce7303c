"""A replay has the verdict and the values of the run."""

import shlex
import subprocess

from support.client import run_heddle
from support.compiler import compile_text


def check_replay_is_refused(run, prefix):
    assert (prefix, "blocked") in run.list_unexplored()
    result = run.client.run_command("replay", "--prefix", prefix, run.run_id, exit_codes=(2,))
    assert any(group["cause"] in result.stderr for group in run.get_program()["blocked"])


def test_schedule_that_a_limit_blocks(client):
    """In batches, 32 operations count as one step. The root uses over half of the 6,400 steps."""
    binary = compile_text("""#include "test_threads.h"
        static atomic_int is_started, count;
        static void start_helper(void) { is_started = 1; }
        static void do_nothing(void) {}
        int main(void) {
          start_thread(start_helper);
          start_thread(do_nothing);
          for (int index = is_started ? 300000 : 100000; index > 0; --index) ++count;
        }""")
    run = client.explore_program(
        binary, options=["--bound=1", "--max-steps=100", "--max-switch-step=2"]
    )
    check_replay_is_refused(run, "1:1")


def test_schedule_that_a_limit_blocks_outside_of_batches(client):
    """The root uses over a quarter of the accesses of one step."""
    binary = compile_text("""#include "test_threads.h"
        static atomic_int is_started;
        static volatile int count;
        static void start_helper(void) { is_started = 1; }
        static void do_nothing(void) {}
        int main(void) {
          start_thread(start_helper);
          start_thread(do_nothing);
          for (int index = is_started ? 120000 : 40000; index > 0; --index) count = index;
        }""")
    run = client.explore_program(binary, options=["--bound=1", "--max-step-accesses=100000"])
    check_replay_is_refused(run, "1:1")


def test_schedule_that_monitored_code_blocks(client):
    counter = compile_text(
        "long count;\nvoid increment_count(void) { ++count; }",
        flags=["-O1", "-fPIC", "-c"],
        output_name="counter.o",
        instrument=False,
    )
    source = """#include "test_threads.h"
        void increment_count(void);
        int main(void) { RUN_THREADS(increment_count, increment_count); }"""
    check_replay_is_refused(client.explore_program(compile_text(source, flags=[counter])), "root")


def test_delayed_store_shows_its_own_value(client):
    binary = compile_text("""#include "test_threads.h"
        atomic_int x, y;
        #define STORE(object, value) atomic_store_explicit(&object, value, memory_order_relaxed)
        static void run_first(void) { STORE(x, 11), STORE(y, 12); }
        static void run_second(void) { STORE(y, 21), STORE(x, 22); }
        int main(void) {
          RUN_THREADS(run_first, run_second);
          assert(!(x == 11 && y == 21));
        }""")
    (bug,) = client.explore_program(binary).get_program()["bugs"]
    trace = run_heddle("replay", "--prefix", bug["prefix"], "--", binary, exit_codes=(1,)).stdout
    for store in ("x: 11", "y: 12", "y: 21", "x: 22"):
        assert f"store {store} (relaxed)" in trace


def test_command_of_a_long_sampled_prefix_fits_a_command_line(client):
    binary = compile_text("""#include "test_threads.h"
        static pthread_barrier_t barrier;
        static void run_rounds(void) {
          for (int round = 0; round < 25000; ++round) pthread_barrier_wait(&barrier);
        }
        int main(void) {
          pthread_barrier_init(&barrier, 0, 4);
          RUN_THREADS(run_rounds, run_rounds, run_rounds, run_rounds);
          abort();
        }""")
    report = client.run_command("sample", "--count=1", "--seed=1", "--", binary).stdout
    command = report.partition("replay: ")[2].splitlines()[0]
    assert len(command) < 4096
    assert subprocess.run(shlex.split(command), stdout=subprocess.DEVNULL).returncode == 1
