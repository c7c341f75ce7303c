"""Each way to read the number of CPUs gives cpu_count."""

import json

import pytest

from support.client import run_heddle
from support.compiler import compile_text
from support.executors import explore_with_both_executors

SOURCE = """
    #include <cpuid.h>
    #include <sched.h>
    #include <stdio.h>
    #include <sys/sysinfo.h>
    #include <unistd.h>
    #include "test_threads.h"
    static int expected_count;
    static void check_cpu(void) { assert(sched_getcpu() < expected_count); }
    int main(int argc, char** argv) {
      expected_count = atoi(argv[1]);
      assert(get_nprocs() == expected_count && sysconf(_SC_NPROCESSORS_CONF) == expected_count);
      unsigned eax, ebx, ecx, edx;
      __cpuid_count(0xb, 1, eax, ebx, ecx, edx);
      assert(ebx == expected_count && 1 << eax >= expected_count);
      int last_cpu = 0;
      fscanf(fopen("/sys/devices/system/cpu/online", "r"), "0-%d", &last_cpu);
      assert(last_cpu == expected_count - 1);
      cpu_set_t cpus;
      assert(sched_getaffinity(0, sizeof cpus, &cpus) == 0 && CPU_COUNT(&cpus) == expected_count);
      RUN_THREADS(check_cpu, check_cpu);
      CPU_ZERO(&cpus);
      CPU_SET(last_cpu, &cpus);
      CPU_SET(last_cpu + 1, &cpus);
      assert(sched_setaffinity(0, sizeof cpus, &cpus) == 0 && sched_getcpu() == last_cpu);
    }"""


@pytest.mark.parametrize("cpu_count", [None, 1, 3, 64])
def test_program_sees_cpu_count(client, tmp_path, cpu_count):
    entry = {"command": [compile_text(SOURCE), cpu_count or 8], "bound": 0}
    if cpu_count is not None:
        entry["cpu_count"] = cpu_count
    run = explore_with_both_executors(client, tmp_path, entry)
    assert (run.exit_code, run.get_program()["cpu_count"]) == (0, cpu_count or 8)


@pytest.mark.parametrize("cpu_count", [0, 65])
def test_cpu_count_out_of_range_is_refused(client, cpu_count):
    arguments = ("--cpu-count", cpu_count, "--", compile_text(SOURCE))
    assert "--cpu-count" in client.run_command("run", *arguments, exit_codes=(2,)).stderr


def compile_pool(thread_count):
    return compile_text(f"""
        #include <unistd.h>
        #include "test_threads.h"
        static atomic_int task_count;
        static void run_task(void) {{ ++task_count; }}
        int main(void) {{
          pthread_t threads[64];
          const int count = {thread_count};
          for (int index = 0; index < count; ++index) threads[index] = start_thread(run_task);
          for (int index = 0; index < count; ++index) join_thread(threads[index]);
        }}""")


@pytest.mark.parametrize("thread_count", ["sysconf(_SC_NPROCESSORS_ONLN)", "8"])
def test_incomplete_report_says_whether_the_count_was_read(client, thread_count):
    arguments = ("--deadline", "2s", "--", compile_pool(thread_count))
    output = client.run_command("run", *arguments, exit_codes=(3,)).stdout
    assert ("has read the CPU count (8)" in output) == (thread_count != "8")


def test_estimate_gives_the_cost_with_two_cpus(client):
    binary = compile_pool("sysconf(_SC_NPROCESSORS_ONLN)")
    output = run_heddle("estimate", "--jobs", 1, "--format", "json", "--", binary).stdout
    (program,) = json.loads(output)["programs"]
    expected = client.explore_program(binary, options=["--cpu-count", 2]).get_program()
    assert program["reduced_cpu_count"]["schedule_count"] == expected["schedule_count"]
