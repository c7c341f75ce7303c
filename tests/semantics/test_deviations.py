"""Stale reads and delayed stores in each command, and where other deviations are offered."""

import json
import re

import pytest

from support.client import write_suite
from support.compiler import compile_text
from support.executors import collect_exit_codes, explore_with_both_executors

SOURCE = """#include "test_orders.h"
static int data, flag;
static void write_data(void) {
  STORE(data, 1, RELEASE);
  STORE(data, 2, RELAXED);
  STORE(flag, 1, RELAXED);
}
static void read_data(void) {
  if (!LOAD(flag, RELAXED)) return;
  const int value = LOAD(data, ACQUIRE);
  assert(value != 1);
}
int main(void) { RUN_THREADS(write_data, read_data); }
"""
EXPLANATION = (
    r"stale read: the acquire load of thread 2 at \S+:10 \(step 9\) "
    r"reads the release store of thread 1 at \S+:4 \(step 3\) "
    r"instead of the relaxed store of thread 1 at \S+:5 \(step 4\)"
)


@pytest.fixture(scope="module")
def binary():
    return compile_text(SOURCE)


def test_report_and_trace_explain_a_stale_read(client, binary):
    run = client.explore_program(binary, options=["--bound", "1"])
    (bug,) = run.get_program()["bugs"]
    assert run.get_program()["memory_model"] == "c++20"
    assert (bug["prefix"], bug["preemption_count"], bug["deviation_count"]) == ("9:stale0", 1, 1)
    assert re.fullmatch(EXPLANATION, *bug["deviations"])
    assert "stale read" not in bug["output"]
    assert re.search(EXPLANATION, client.run_command("report", run.run_id).stdout)
    replay = client.run_command("replay", "--prefix", bug["prefix"], run.run_id, exit_codes=(1,))
    assert re.search(EXPLANATION, replay.stdout)


@pytest.mark.parametrize("prefix", ["9:stale2", "9:delay0", "3:stale0"])
def test_impossible_deviation_diverges(client, binary, prefix):
    result = client.run_command("replay", "--prefix", prefix, "--", binary, exit_codes=(3,))
    assert "is not possible" in result.stdout


def test_sequential_consistency_has_no_stale_read(client, binary):
    run = client.explore_program(binary, options=["--memory-model", "sequential_consistency"])
    assert (run.exit_code, run.get_program()["memory_model"]) == (0, "sequential_consistency")


@pytest.mark.parametrize("setting", [{"memory_model": "tso"}, {"max_stall": "forever"}])
def test_invalid_setting_is_refused(client, tmp_path, binary, setting):
    suite = write_suite(tmp_path / "suite.toml", [{"command": [binary]} | setting])
    ((key, value),) = setting.items()
    message = client.run_command("run", suite, exit_codes=(2,)).stderr
    assert re.search(rf'suite.toml:\d+: "{key}": .*"{value}"', message)


def test_sample_takes_deviations(client, binary):
    arguments = ("--count", "200", "--seed", "1", "--format", "json", "--", binary)
    report = json.loads(client.run_command("sample", *arguments, exit_codes=(1,)).stdout)
    assert ":stale0" in report["programs"][0]["bugs"][0]["prefix"]


def test_estimate_counts_deviations(client, binary):
    run = client.explore_program(binary, options=["--bound", "1"])
    result = client.run_command("estimate", "--bound", "1", "--format", "json", "--", binary)
    estimate = json.loads(result.stdout)["programs"][0]
    assert estimate["bounds"][1]["schedule_count"] == run.get_program()["schedule_count"]


@pytest.mark.parametrize("compiler", ["gcc", "clang"])
@pytest.mark.parametrize(("file_name", "qualifier"), [("swap.c", ""), ("swap.cpp", "::")])
def test_sync_builtins_compile_without_warnings(compiler, file_name, qualifier):
    source = f"""int swap_word(int* word) {{
      {qualifier}__sync_lock_release(word);
      {qualifier}__sync_add_and_fetch(word, 1);
      return {qualifier}__sync_lock_test_and_set(word, __sync_fetch_and_or(word, 2));
    }}\n"""
    flags = ["-c", "-Wall", "-Wextra", "-Wpedantic", "-Wredundant-decls", "-Werror"]
    object_file = compile_text(source, file_name, compiler=compiler, flags=flags)
    assert b"__heddle_announce_sync_builtin" in object_file.read_bytes()


def test_block_of_a_cleared_container_reaches_another_thread(client):
    binary = compile_text("""#include "test_threads.h"
        void* volatile blocks[20];
        static void free_blocks(void) { for (int n = 0; n < 20; ++n) free(blocks[n]); }
        static void allocate_block(void) {
          void* volatile block = malloc(8);
          assert(block != blocks[19]);
        }
        int main(void) {
          for (int n = 0; n < 20; ++n) blocks[n] = malloc(8);
          RUN_THREADS(free_blocks, allocate_block);
        }""")
    assert client.explore_program(binary, options=["--bound", 1]).exit_code == 1


@pytest.mark.parametrize(
    "statement",
    ["RUN_THREADS(do_nothing);", ""],
    ids=["after_first_thread", "before_first_thread"],
)
def test_short_transfer_of_main_is_explored(client, statement):
    binary = compile_text(f"""#include <sys/socket.h>
        #include "test_threads.h"
        void do_nothing(void) {{}}
        int main(void) {{
          {statement}
          static char message[2000];
          int sockets[2];
          socketpair(AF_UNIX, SOCK_STREAM, 0, sockets);
          send(sockets[0], message, sizeof message, 0);
          return recv(sockets[1], message, sizeof message, 0) == 1448;
        }}""")
    assert client.explore_program(binary, options=["--bound", 1]).exit_code == 1


@pytest.mark.parametrize("executor", ["auto", "replay"])
@pytest.mark.parametrize(
    ("kind", "expression"),
    [
        ("short", "write(sockets[0], data, 2000), read(sockets[1], data, 2000) == 1448"),
        ("spurious", "pthread_cond_timedwait(&condition, &mutex, &deadline) == 0"),
        ("late", "measure_interval_ns() > 500000000"),
        ("equal", "measure_interval_ns() == 1"),
    ],
)
def test_deviation_before_the_first_thread_has_a_subtree(client, executor, kind, expression):
    binary = compile_text(f"""#include <sys/socket.h>
        #include "test_threads.h"
        pthread_mutex_t mutex;
        pthread_cond_t condition;
        struct timespec deadline = {{1900000000}}, begin, end;
        char data[2000];
        int sockets[2];
        atomic_int count;
        long measure_interval_ns(void) {{
          clock_gettime(CLOCK_MONOTONIC, &begin);
          clock_gettime(CLOCK_MONOTONIC, &end);
          return (end.tv_sec - begin.tv_sec) * 1000000000 + end.tv_nsec - begin.tv_nsec;
        }}
        void increment_count(void) {{ count = count + 1; }}
        int main(void) {{
          socketpair(AF_UNIX, SOCK_STREAM, 0, sockets);
          pthread_mutex_lock(&mutex);
          const bool has_deviated = ({expression});
          RUN_THREADS(increment_count, increment_count);
          assert(!has_deviated || count == 2);
        }}""")
    run = client.explore_program(binary, options=["--bound", 2, "--executor", executor])
    (bug,) = run.get_program()["bugs"]
    assert re.match(rf"\d+:{kind}0,", bug["prefix"])
    assert run.get_program()["unexplored_prefix_count"] == 0


@pytest.mark.usefixtures("unconditional_memoization")
def test_subtrees_of_deviations_before_the_first_thread_are_memoized(client):
    binary = compile_text("""#include <time.h>
        #include "test_threads.h"
        atomic_long sum;
        long interval_seconds;
        void add_intervals(void) { for (int i = 0; i < 8; ++i) sum += interval_seconds + 1; }
        int main(void) {
          const time_t begin = time(NULL);
          interval_seconds = time(NULL) - begin;
          if (interval_seconds != 0) sum = 1;
          RUN_THREADS(add_intervals, add_intervals, add_intervals);
        }""")
    memoized, replayed = (
        client.explore_program(
            binary, options=["--max-switches", 2, "--executor", executor, "--jobs", 1]
        ).get_program()
        for executor in ("auto", "replay")
    )
    assert (memoized["status"], memoized["divergence_count"]) == ("complete", 0)
    assert memoized["schedule_count"] == replayed["schedule_count"]
    causes = [reason["cause"] for reason in memoized["statistics"]["fallback_reasons"]]
    assert causes == ["a prefix that ends before the first thread creation"]


@pytest.mark.parametrize("condition", ["is_late() && is_reused()", "is_reused() && is_late()"])
def test_deviation_that_depends_on_another_of_its_step_is_explored(client, condition):
    binary = compile_text(f"""#include <time.h>
        #include "test_threads.h"
        void *volatile freed_block, *volatile new_block;
        bool is_late(void) {{
          const time_t begin = time(NULL);
          return time(NULL) != begin;
        }}
        bool is_reused(void) {{ return new_block = malloc(8), new_block == freed_block; }}
        void free_block(void) {{ free(freed_block); }}
        void check_condition(void) {{ assert(!({condition})); }}
        int main(void) {{
          freed_block = malloc(8);
          RUN_THREADS(free_block, check_condition);
        }}""")
    program = client.explore_program(binary, options=["--bound", 3]).get_program()
    assert [bug["deviation_count"] for bug in program["bugs"]] == [2]
    assert (program["divergence_count"], program["unexplored_prefix_count"]) == (0, 0)


@pytest.mark.parametrize("statement", ["RUN_THREADS(do_nothing);", ""], ids=["threads", "start"])
@pytest.mark.parametrize(
    ("first_kind", "second_kind"), [("late", "equal"), ("equal", "late"), ("equal", "equal")]
)
def test_two_deviations_of_one_step_are_explored(client, statement, first_kind, second_kind):
    binary = compile_text(f"""#include <time.h>
        #include "test_threads.h"
        void do_nothing(void) {{}}
        bool is_late(long interval_ns) {{ return interval_ns >= 500000000; }}
        bool is_equal(long interval_ns) {{ return interval_ns == 1; }}
        long read_clock_ns(void) {{
          struct timespec now;
          clock_gettime(CLOCK_MONOTONIC, &now);
          return now.tv_sec * 1000000000 + now.tv_nsec;
        }}
        int main(void) {{
          {statement}
          const long first = read_clock_ns();
          const long second = read_clock_ns();
          const long third = read_clock_ns();
          return is_{first_kind}(second - first) && is_{second_kind}(third - second);
        }}""")
    assert client.explore_program(binary, options=["--bound", 2]).exit_code == 1


def test_mutex_of_one_thread_does_not_prevent_a_stale_read(client):
    binary = compile_text("""
        #include "test_threads.h"
        static atomic_int payload, is_published;
        static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
        static void use_mutex(void) { pthread_mutex_lock(&mutex); pthread_mutex_unlock(&mutex); }
        static void publish_payload(void) { payload = 1; is_published = 1; }
        int main(void) {
          start_thread(publish_payload);
          use_mutex();
          if (!atomic_load_explicit(&is_published, memory_order_relaxed)) return 0;
          use_mutex();
          assert(payload == 1);
        }""")
    (bug,) = client.explore_program(binary).get_program()["bugs"]
    assert bug["prefix"].endswith("stale0")


@pytest.mark.parametrize("old_size", [0, 5000, 14000])
def test_read_tears_at_each_page_boundary(client, tmp_path, old_size):
    """The exit code is the number of whole pages with the new bytes."""
    binary = compile_text("""
        #include <fcntl.h>
        #include <string.h>
        #include <unistd.h>
        #include "test_threads.h"
        static int descriptor;
        static char new_bytes[16384], buffer[sizeof new_bytes + 1];
        static void write_pages(void) { pwrite(descriptor, new_bytes, sizeof new_bytes, 0); }
        int main(int argument_count, char** arguments) {
          const size_t old_size = atoi(arguments[1]);
          descriptor = open("pages", O_CREAT | O_RDWR, 0600);
          write(descriptor, memset(new_bytes, 'o', old_size), old_size);
          memset(new_bytes, 'n', sizeof new_bytes);
          start_thread(write_pages);
          const size_t size = pread(descriptor, buffer, sizeof new_bytes, 0);
          const size_t new_size = strspn(buffer, "n");
          assert(size == (new_size > old_size ? new_size : old_size) && new_size % 4096 == 0);
          assert(strspn(buffer + new_size, "o") == size - new_size);
          return new_size / 4096;
        }""")
    run = explore_with_both_executors(client, tmp_path, {"command": [binary, old_size]})
    assert collect_exit_codes(run.list_records()) == {0, 1, 2, 3, 4}


@pytest.mark.xfail(reason="a thread saves 256 KiB of the bytes that it has overwritten")
def test_read_tears_behind_many_later_writes(client):
    binary = compile_text("""#include <fcntl.h>
        #include <string.h>
        #include <unistd.h>
        #include "test_threads.h"
        static int descriptor;
        static char new_bytes[1 << 19], buffer[8192];
        static void write_pages(void) {
          pwrite(descriptor, new_bytes, sizeof buffer, 0);
          pwrite(descriptor, new_bytes, sizeof new_bytes, sizeof buffer);
        }
        int main(void) {
          descriptor = open("pages", O_CREAT | O_RDWR, 0600);
          ftruncate(descriptor, 1 << 20);
          memset(new_bytes, 'n', sizeof new_bytes);
          start_thread(write_pages);
          pread(descriptor, buffer, sizeof buffer, 0);
          assert(buffer[0] == buffer[sizeof buffer - 1]);
        }""")
    assert client.explore_program(binary, options=["--bound", 2]).exit_code == 1


@pytest.mark.parametrize(
    ("loaded_member", "store_count"),
    [("low_half", 20), ("word", 200)],
)
def test_stale_read_reaches_an_old_store(client, loaded_member, store_count):
    binary = compile_text(f"""#include "test_orders.h"
        static union {{ int word; short low_half; }} count;
        static int flag;
        static void store_counts(void) {{
          for (int value = 1; value <= {store_count}; ++value) STORE(count.word, value, RELAXED);
          STORE(flag, 1, RELAXED);
        }}
        static void check_count(void) {{
          if (LOAD(flag, RELAXED)) assert(LOAD(count.{loaded_member}, RELAXED) != 2);
        }}
        int main(void) {{ RUN_THREADS(store_counts, check_count); }}""")
    assert client.explore_program(binary, options=["--max-switches", 1]).exit_code == 1


def test_stale_reads_beyond_the_indexes_of_one_entry(client):
    """A second entry selects a pair of the omitted stores, and a third one the newer of the two."""
    store_count = 400
    binary = compile_text(f"""#include <stdio.h>
        #include "test_orders.h"
        static int count, flag;
        static void store_counts(void) {{
          for (int value = 1; value <= {store_count}; ++value) STORE(count, value, RELAXED);
          STORE(flag, 1, RELAXED);
        }}
        int main(void) {{
          start_thread(store_counts);
          while (!LOAD(flag, RELAXED)) {{}}
          char text[16];
          sprintf(text, "%d", LOAD(count, RELAXED));
          __assert_fail(text, __FILE__, __LINE__, __func__);
        }}""")
    run = client.explore_program(binary, options=["--max-switches", 2])
    prefixes_by_value = {
        int(record["findings"][0]["message"].split()[-1]): record["prefix"]
        for record in run.list_records()
    }
    assert set(prefixes_by_value) == {0, *range(1, 145, 2), *range(145, store_count + 1)}
    prefix = prefixes_by_value[1]
    prefix += f",{prefix.split(':')[0]}:stale127"
    result = client.run_command("replay", "--prefix", prefix, run.run_id, exit_codes=(1,))
    assert "assertion failed: 2\n" in result.stdout


@pytest.mark.xfail(reason="a signal handler runs only before a visible operation")
def test_signal_arrives_between_two_plain_statements(client):
    binary = compile_text("""#include <signal.h>
        #include "test_threads.h"
        static volatile sig_atomic_t debit, credit;
        static void check_balance(int signal_number) { assert(debit == credit); }
        static void transfer_amount(void) { debit = 1; credit = 1; }
        int main(void) {
          signal(SIGUSR1, check_balance);
          const pthread_t thread = start_thread(transfer_amount);
          pthread_kill(thread, SIGUSR1);
          join_thread(thread);
        }""")
    assert client.explore_program(binary).exit_code == 1
