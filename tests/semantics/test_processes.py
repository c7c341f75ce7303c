"""Programs that fork: their agreement with the real kernel, and which failures are bugs."""

import subprocess

import pytest

from semantics.batches import list_batch_indexes, list_batch_seeds
from support.compiler import compile_program, compile_text
from support.executors import compare_executors, explore_with_both_executors
from support.paths import PROGRAMS_DIRECTORY

CALL_SEED_COUNT = 100
MEMORY_SEED_COUNT = 3

DEATH_TEST_SOURCE = """
#include <gtest/gtest.h>
#include <atomic>
#include <cassert>
#include <thread>

static int recurse(volatile int depth) { return depth < 0 ? 0 : recurse(depth + 1) + depth; }

static void abort_if_thread_is_late() {
  std::atomic<bool> has_run{false};
  std::thread thread([&] { has_run = true; });
  if (!has_run) abort();
  thread.join();
}

TEST(DeathTest, Passing) {
  int value = 1;
  EXPECT_DEATH({ value = 2; assert(value == 1); }, "value == 1");
  EXPECT_EXIT(*static_cast<volatile int*>(nullptr) = 0, testing::KilledBySignal(SIGSEGV), "");
  EXPECT_EXIT(exit(3), testing::ExitedWithCode(3), "");
  EXPECT_DEATH(std::thread([] { throw std::runtime_error("text"); }).join(), "text");
  EXPECT_EQ(value, 1);
}
TEST(DeathTest, Surviving) { EXPECT_DEATH({}, ""); }
TEST(DeathTest, Overflow) { EXPECT_DEATH(recurse(0), ""); }
TEST(DeathTest, Racy) { EXPECT_DEATH(abort_if_thread_is_late(), ""); }
"""

CHILD_SOURCE = """#include "test_processes.h"
static atomic_int* flag;
static void fail_assertion(void) { assert(flag == NULL); }
static void fail_if_early(void) { assert(*flag); }
static void await_alarm(void) { alarm(1); pause(); }
static void fault(void) { *(volatile int*)8 = 0; }
int main(void) { flag = map_shared_memory(sizeof *flag); BODY }
"""


def list_bug_kinds(run):
    assert run.get_program()["status"] == "complete"
    return [bug["kind"] for bug in run.get_program()["bugs"]]


@pytest.mark.parametrize(
    "source",
    sorted((PROGRAMS_DIRECTORY / "correct/processes").iterdir()),
    ids=lambda source: source.stem,
)
def test_correct_program_passes_on_the_real_kernel(source):
    subprocess.run([compile_program(source, instrument=False)], check=True)


@pytest.mark.parametrize(
    "case, expected_kinds",
    [("Passing", []), ("Overflow", []), ("Racy", ["exit_code"]), ("Surviving", ["exit_code"])],
)
def test_death_test_is_judged_by_its_parent(client, tmp_path, case, expected_kinds):
    flags = ["-O1", "-lgtest", "-lgtest_main"]
    binary = compile_text(DEATH_TEST_SOURCE, "program.cpp", flags=flags)
    entry = {"command": [binary, f"--gtest_filter=*.{case}"], "bound": 1}
    assert list_bug_kinds(explore_with_both_executors(client, tmp_path, entry)) == expected_kinds


@pytest.mark.parametrize(
    "body, expected_lines",
    [
        pytest.param(
            """assert(WTERMSIG(wait_for_status(start_child(fail_assertion))) == SIGABRT);
               assert(WTERMSIG(wait_for_status(start_child(fault))) == SIGSEGV);
               assert(WTERMSIG(wait_for_status(start_child(await_alarm))) == SIGALRM);""",
            [],
            id="required",
        ),
        pytest.param("wait_for_status(start_child(fail_assertion));", [3], id="ignored"),
        pytest.param("join_child(start_child(fail_assertion));", [3], id="rejected"),
        pytest.param(
            "if (WIFSIGNALED(wait_for_status(start_child(fault)))) *flag = 1;", [6], id="tolerated"
        ),
        pytest.param(
            """assert(wait_for_status(start_child(fail_assertion)) != 0);
               const pid_t child = start_child(fail_if_early);
               *flag = 1;
               wait_for_status(child);""",
            [4],
            id="other_fork_site",
        ),
        pytest.param(
            """const pid_t child = fork();
               if (child == 0) { fail_if_early(); fault(); }
               *flag = 1;
               assert(WIFSIGNALED(wait_for_status(child)));""",
            [4],
            id="other_failure",
        ),
    ],
)
def test_death_is_expected_only_if_the_root_requires_it(client, tmp_path, body, expected_lines):
    binary = compile_text(CHILD_SOURCE.replace("BODY", body))
    program = explore_with_both_executors(client, tmp_path, {"command": [binary]}).get_program()
    assert program["status"] == "complete"
    locations = [bug["location"].split()[0] for bug in program["bugs"]]
    assert locations == [f"program.c:{line}" for line in expected_lines]


@pytest.mark.parametrize("batch_index", list_batch_indexes(1))
def test_random_calls_agree_with_the_real_kernel(client, tmp_path, batch_index):
    source = "fixtures/random_process_calls.c"
    seeds = [str(batch_index * CALL_SEED_COUNT), str(CALL_SEED_COUNT)]
    transcript = subprocess.check_output([compile_program(source, instrument=False), *seeds])
    assert transcript.count(b"\n") > 100 * CALL_SEED_COUNT
    (tmp_path / "transcript").write_bytes(transcript)
    options = ["--executor", "replay", "--bound", 0, "--max-switches", 0, "--file", "transcript"]
    command = [compile_program(source), *seeds, "transcript"]
    client.run_command("run", *options, "--", *command, cwd=tmp_path, exit_codes=(0,))


@pytest.mark.parametrize("batch_index", list_batch_indexes(1))
def test_each_process_keeps_its_memory_in_both_executors(client, tmp_path, batch_index):
    binary = compile_program("fixtures/random_process_memory.c")
    seeds = list_batch_seeds(batch_index, MEMORY_SEED_COUNT)
    limits = {"bound": 1, "max_switches": 1}
    entries = [{"name": str(seed), "command": [binary, str(seed)], **limits} for seed in seeds]
    comparison = compare_executors(client, tmp_path, entries)
    for seed in seeds:
        comparison.check_program(str(seed))
        program = comparison.run.get_program(str(seed))
        defects = {"data_race", "use_after_free"} if seed % 2 != 0 else set()
        assert program["status"] == "complete"
        assert {bug["kind"] for bug in program["bugs"]} - defects == {"exit_code"}, seed


LOG_SOURCE = """#include <fcntl.h>
#include <stdio.h>
#include "test_processes.h"
static int acknowledgements[2];
static void append_record(void) {
  const int file = open("log", O_WRONLY | O_APPEND);
  if (write(file, "x", 1) == 1 && (!SYNCS || fsync(file) == 0)) send_byte(acknowledgements[1]);
}
int main(int count, char** arguments) {
  if (count > 1) { assert(getchar() == EOF || receive_byte(open("log", O_RDONLY))); return 0; }
  assert(pipe(acknowledgements) == 0);
  const pid_t child = start_child(append_record);
  close(acknowledgements[1]);
  if (receive_byte(acknowledgements[0])) puts("acknowledged");
  join_child(child);
}"""


@pytest.mark.parametrize("syncs, expected_kinds", [(1, []), (0, ["assertion"])])
def test_power_loss_and_failed_calls_reach_a_child(client, tmp_path, syncs, expected_kinds):
    (tmp_path / "log").touch()
    entry = {
        "command": [compile_text(LOG_SOURCE, flags=["-O1", f"-DSYNCS={syncs}"])],
        "files": ["log"],
        "faults": ["write", "sync", "crash", "power_loss"],
        "recovery_arguments": ["recover"],
    }
    run = explore_with_both_executors(client, tmp_path, entry)
    assert list_bug_kinds(run) == expected_kinds
    assert any("write" in schedule.prefix for schedule in run.list_schedules())


BUFFER_SOURCE = """#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include "test_processes.h"
static int channel[2];
static void create_file(void) {
  printf("child,");
  receive_byte(channel[0]);
  open("log", O_WRONLY | O_CREAT, 0600);
  fflush(stdout);
}
int main(int count, char** arguments) {
  if (count > 1) {
    char text[100] = "";
    fread(text, 1, sizeof text - 1, stdin);
    // The child's flush repeats the inherited text.
    assert(!strcmp(text, "before,after,child,") || !strcmp(text, "before,child,before,after,"));
    return 0;
  }
  assert(pipe(channel) == 0);
  printf("before,");
  const pid_t child = start_child(create_file);
  printf("after,");
  send_byte(channel[1]);
  join_child(child);
}"""


def test_recovery_reads_the_buffered_output_of_each_process_once(client, tmp_path):
    binary = compile_text(BUFFER_SOURCE)
    entry = {"command": [binary], "faults": ["crash"], "recovery_arguments": ["recover"]}
    run = explore_with_both_executors(client, tmp_path, entry)
    assert list_bug_kinds(run) == []
    assert any("crash" in schedule.prefix for schedule in run.list_schedules())


def test_proc_entry_of_another_process_is_blocked(client, tmp_path):
    body = 'if (fork() == 0) _exit(0); assert(access("/proc/1001/stat", F_OK) == 0);'
    entry = {"command": [compile_text(CHILD_SOURCE.replace("BODY", body))]}
    (group,) = explore_with_both_executors(client, tmp_path, entry).get_program()["blocked"]
    assert "/proc/PID of another process: stat" in group["cause"]
