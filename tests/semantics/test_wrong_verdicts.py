"""Programs whose verdict is still wrong; docs/users/known-issues.md lists them.

Each source has two variants. Heddle judges the one with IS_AFFECTED=0 correctly, which shows that
the other one fails only for the stated reason.
"""

import pytest

from support.compiler import compile_text

HEADERS = """#include <dirent.h>
    #include <fcntl.h>
    #include <semaphore.h>
    #include <stdio.h>
    #include <string.h>
    #include "linux_aio.h"
    #include "test_deadline.h"
    #include "test_processes.h"
    static void* volatile escaped;
"""


class WrongVerdictError(Exception):
    """Only this error is expected, so a case that does not compile fails."""


def define_cases(name, reason, source, *, expected_kinds, options=("--max-switches=0",), rule=""):
    arguments = (HEADERS + source, expected_kinds, options, rule)
    mark = pytest.mark.xfail(reason=reason, raises=WrongVerdictError)
    return [
        pytest.param(0, *arguments, id=f"{name}-control"),
        pytest.param(1, *arguments, id=name, marks=mark),
    ]


CASES = [
    *define_cases(
        "loop_variable_saved_by_inlined_function",
        "GCC's plugin follows only a pointer variable",
        """static volatile int iteration_count = 3;
        __attribute__((noinline)) void increment_target(void) { ++*(int*)escaped; }
        static inline void save_pointer(int** output, int* pointer) { *output = pointer; }
        int main(void) {
          int* saved = NULL;
          for (int index = 0, count = iteration_count; index < count; ++index) {
            int variable = 0;
        #if IS_AFFECTED
            save_pointer(&saved, &variable);
        #else
            saved = &variable;
        #endif
            escaped = saved;
            increment_target();
          }
          escaped = saved;
          increment_target();
        }""",
        expected_kinds=["use_after_free"],
    ),
    *define_cases(
        "aba_between_container_nodes",
        "after over 16 frees, a call that fills containers gets the lowest free block",
        """static void* volatile nodes[40];
        static atomic_int step_count;
        __attribute__((noinline)) static void allocate_nodes(int count) {
          for (int index = 0; index < count; ++index) nodes[index] = malloc(24);
        }
        static volatile int node_counts[] = {40, 1};
        int main(void) {
          for (volatile int round = 0; round < 2; ++round) {
            allocate_nodes(node_counts[round]);
            ++step_count;
            if (round == 1) break;
            for (int index = IS_AFFECTED ? 0 : 30; index < 40; ++index) free(nodes[index]);
            ++step_count;
          }
          assert(nodes[0] != nodes[39]);
        }""",
        expected_kinds=["assertion"],
        options=["--no-leak-check"],
    ),
    *define_cases(
        "race_with_earlier_holder_of_thread_number",
        "a thread continues the clock of the thread whose number it gets",
        """static volatile int value;
        static void store_value(void) { value = 1; }
        static void return_at_once(void) {}
        int main(void) {
          pthread_detach(start_thread(store_value));
          for (int index = 0; index < (IS_AFFECTED ? 253 : 252); ++index) {
            start_thread(return_at_once);
          }
          sleep(1);
          RUN_THREADS(store_value);
        }""",
        expected_kinds=["data_race"],
    ),
    *define_cases(
        "race_between_aio_submitters",
        "a thread of the kernel model passes its clock on to later completions",
        """static volatile int value;
        static aio_context_t contexts[2];
        static int files[2];
        static void sync_file(int index) {
          struct iocb request = make_request(IOCB_CMD_FSYNC, files[index], NULL, 0, 0);
          struct io_event event;
          assert(submit_request(contexts[index], &request) == 1);
          assert(get_events(contexts[index], 1, 1, &event, NULL) == 1);
        }
        static void store_and_sync(void) { value = 1; sync_file(0); }
        static void sync_and_store(void) { sleep(1); if (IS_AFFECTED) sync_file(1); value = 2; }
        int main(void) {
          for (int index = 0; index < 2; ++index) {
            files[index] = creat(index ? "second" : "first", 0600);
            assert(set_up_context(1, &contexts[index]) == 0);
          }
          RUN_THREADS(store_and_sync, sync_and_store);
        }""",
        expected_kinds=["data_race"],
    ),
    *define_cases(
        "race_in_batches",
        "the detector is off from the first batch on",
        """static volatile int value;
        static atomic_int count;
        static void count_and_store(void) {
          for (int index = 0; index < (IS_AFFECTED ? 30000 : 30); ++index) {
            atomic_fetch_add_explicit(&count, 1, memory_order_relaxed);
          }
          value = 1;
        }
        int main(void) { RUN_THREADS(count_and_store, count_and_store); }""",
        expected_kinds=["data_race"],
        options=["--max-switches=0", "--max-switch-step=4", "--max-steps=1000"],
    ),
    *define_cases(
        "race_behind_many_suppressed_findings",
        "after 1,024 findings, each pair of instructions has one pair of stacks",
        f"""static volatile long* shared;
        __attribute__((noinline)) void store_word(volatile long* word) {{ *word = 1; }}
        __attribute__((noinline)) void store_accepted(volatile long* word, bool is_repeated) {{
          store_word(word);
          if (is_repeated) {{ {"store_word(word);" * 200} }}
        }}
        static void clear_words(void) {{ {"shared[0] = 0;" * 8} shared[2] = 0; }}
        int main(void) {{
          volatile long words[3];
          shared = words;
          const pthread_t thread = start_thread(clear_words);
          store_accepted(&words[0], IS_AFFECTED);
          store_accepted(&words[2], false);
          store_word(&words[2]);
          store_accepted(&words[2], false);
          join_thread(thread);
        }}""",
        expected_kinds=["data_race"],
        rule="race:store_accepted",
    ),
    *define_cases(
        "plain_uninitialized_read",
        "only atomic reads are checked",
        """int main(void) {
          int* value = escaped = malloc(sizeof *value);
          if ((IS_AFFECTED ? *(volatile int*)value : *(atomic_int*)value) == 1) puts("set");
        }""",
        expected_kinds=["uninitialized_read"],
    ),
    *define_cases(
        "uninitialized_read_of_reused_block",
        "a reused block keeps its bytes",
        """int main(void) {
          *(volatile int*)(escaped = malloc(4)) = 0;
          if (IS_AFFECTED) free(escaped);
          ++*(atomic_int*)(escaped = malloc(4));
        }""",
        expected_kinds=["uninitialized_read"],
        options=["--no-leak-check"],
    ),
    *define_cases(
        "discarded_uninitialized_read",
        "only a failed compare-exchange shows that a value is discarded",
        """static atomic_int version = 1;
        int main(void) {
          const int value = *(atomic_int*)(escaped = malloc(4));
          int expected = 0;
          if (IS_AFFECTED ? version == 0 : atomic_compare_exchange_strong(&version, &expected, 2)) {
            return value;
          }
        }""",
        expected_kinds=[],
    ),
    *define_cases(
        "leaked_result_of_unjoined_thread",
        "the result of a thread is a root until the thread is joined",
        """static void* allocate_result(void* unused) { return malloc(8); }
        int main(void) {
          pthread_t thread;
          pthread_create(&thread, NULL, allocate_result, NULL);
          sleep(1);
          if (!IS_AFFECTED) join_thread(thread);
        }""",
        expected_kinds=["memory_leak"],
    ),
    *define_cases(
        "leaked_stream_buffer",
        "the address of a setvbuf buffer stays a root",
        """int main(void) {
          FILE* stream = fopen("/dev/null", "w");
          escaped = malloc(256);
          if (IS_AFFECTED) setvbuf(stream, escaped, _IOFBF, 256);
          fclose(stream);
          escaped = NULL;
        }""",
        expected_kinds=["memory_leak"],
    ),
    *define_cases(
        "leak_after_exec",
        "the blocks of the former program would look like leaks",
        """int main(int argument_count, char** arguments) {
          if (IS_AFFECTED && argument_count == 1) execl(arguments[0], "test", "again", NULL);
          escaped = malloc(8);
          escaped = NULL;
        }""",
        expected_kinds=["memory_leak"],
    ),
    *define_cases(
        "freed_buffer_of_stderr",
        "the buffer of stderr is not checked",
        """int main(void) {
          FILE* stream = IS_AFFECTED ? stderr : fopen("/dev/null", "w");
          setvbuf(stream, escaped = malloc(256), _IOFBF, 256);
          free(escaped);
          putc(0, stream);
          fclose(stream);
        }""",
        expected_kinds=["use_after_free"],
    ),
    *define_cases(
        "reaped_shell",
        "a command is no child of the program",
        """int main(void) {
        #if IS_AFFECTED
          FILE* command = popen("true", "r");
          wait(NULL);
          assert(pclose(command) == 0);
        #else
          const pid_t child = fork();
          if (child == 0) _exit(0);
          wait(NULL);
          assert(waitpid(child, NULL, 0) == child);
        #endif
        }""",
        expected_kinds=["assertion"],
    ),
    *define_cases(
        "torn_page",
        "the unit of data is a page of 4 KiB",
        """enum { kSize = IS_AFFECTED ? 4096 : 8192 };
        static char data[kSize];
        int main(int argument_count, char** arguments) {
          const int file = open("data", O_RDWR | O_CREAT, 0600);
          if (argument_count > 1) {
            if (read(file, data, kSize) == kSize) assert(data[0] == data[kSize - 1]);
            return 0;
          }
          assert(write(file, data, kSize) == kSize && fsync(file) == 0);
          assert(pwrite(file, memset(data, 1, kSize), kSize, 0) == kSize);
        }""",
        expected_kinds=["assertion"],
        options=["--bound=1", "--faults=power_loss", "--recovery-argument=recover"],
    ),
    *define_cases(
        "long_bounded_loop_of_clock_readings",
        "after 62,500 short readings, a thread counts as waiting for a time",
        """int main(void) {
          const long start_us = read_time_us();
          for (int index = 0; index < (IS_AFFECTED ? 80000 : 50000); ++index) read_time_us();
          assert(read_time_us() - start_us < 1000000);
        }""",
        expected_kinds=[],
    ),
    *define_cases(
        "server_that_outlasts_slow_time",
        "slow time ends at three quarters of max_steps",
        """enum { kEventCount = IS_AFFECTED ? 600 : 24 };
        static atomic_int log_level, event_count;
        static void serve_events(void) {
          for (int event = 0; event < kEventCount; ++event) {
            usleep(100000);
            for (int index = 0; index < 1500; ++index) escaped = (void*)(long)(index + log_level);
            ++event_count;
          }
        }
        int main(void) {
          const pthread_t server = start_thread(serve_events);
          for (int tick = 0; tick < kEventCount; ++tick) usleep(120000);
          assert(event_count == kEventCount);
          join_thread(server);
        }""",
        expected_kinds=[],
        options=["--max-switches=0", "--max-switch-step=4", "--executor=replay"],
    ),
    *define_cases(
        "kill_of_child_in_private_loop",
        "a loop of private accesses never lets the parent run",
        """static volatile int* counter;
        static void count_forever(void) { for (;;) *counter = *counter + 1; }
        int main(void) {
          static int private_counter;
          counter = IS_AFFECTED ? &private_counter : map_shared_memory(4096);
          const pid_t child = start_child(count_forever);
          usleep(1000);
          kill_child(child);
        }""",
        expected_kinds=[],
        options=["--max-switches=0", "--max-step-accesses=100000"],
    ),
    *define_cases(
        "inode_number_after_crash",
        "the crash image has no inode numbers, so that more schedules share a recovery run",
        """#include <sys/stat.h>
        int main(int count, char** arguments) {
          struct stat status;
          assert(fstat(open("data", O_RDWR | O_CREAT, 0600), &status) == 0);
          const long identity = IS_AFFECTED ? status.st_ino : status.st_mtime;
          long earlier_identity = 0;
          if (scanf("%ld", &earlier_identity) == 1) assert(identity == earlier_identity);
          printf("%ld", identity);
        }""",
        expected_kinds=[],
        options=["--bound=1", "--faults=crash", "--recovery-argument=recover"],
    ),
    *define_cases(
        "fraction_of_file_time_after_crash",
        "the crash image has whole seconds, so that more schedules share a recovery run",
        """#include <sys/stat.h>
        int main(int count, char** arguments) {
          struct stat status;
          usleep(500000);
          assert(fstat(open("data", O_RDWR | O_CREAT, 0600), &status) == 0);
          const long time = IS_AFFECTED ? status.st_mtim.tv_nsec : status.st_mtim.tv_sec;
          long earlier_time = 0;
          if (scanf("%ld", &earlier_time) == 1) assert(time == earlier_time);
          printf("%ld", time);
        }""",
        expected_kinds=[],
        options=["--bound=1", "--faults=crash", "--recovery-argument=recover"],
    ),
    *define_cases(
        "monotonic_clock_after_power_loss",
        "a power loss does not reset the monotonic clock",
        """int main(int count, char** arguments) {
          struct timespec now;
          if (count == 1) sleep(1000);
          clock_gettime(CLOCK_MONOTONIC, &now);
          if (count == 1) return printf("%ld", now.tv_sec) < 0;
          long saved_seconds = 0;
          if (scanf("%ld", &saved_seconds) == 1) assert(IS_AFFECTED && now.tv_sec >= saved_seconds);
        }""",
        expected_kinds=["assertion"],
        options=["--bound=1", "--faults=power_loss", "--recovery-argument=recover"],
    ),
    *define_cases(
        "long_step_in_recovery_from_partial_state",
        "only the recovery runs after the root's last crash point show that a step is long",
        """static volatile long byte_count;
        int main(int count, char** arguments) {
          const int file = open("log", O_RDWR | O_CREAT, 0600);
          if (count == 1) return write(file, "a", 1) + write(file, "b", 1) != 2;
          const bool is_partial = lseek(file, 0, SEEK_END) == 1;
          while (is_partial && byte_count < (IS_AFFECTED ? 1000000 : 1000)) ++byte_count;
        }""",
        expected_kinds=[],
        options=[
            "--bound=1",
            "--max-step-accesses=100000",
            "--faults=crash",
            "--recovery-argument=recover",
        ],
    ),
    *define_cases(
        "abort_of_child_after_fault",
        "only the root schedule shows which deaths the test expects",
        """static void write_log(void) {
          if (write(creat("log", 0600), "x", 1) != 1) IS_AFFECTED ? abort() : _exit(1);
        }
        int main(void) {
          if (wait_for_status(start_child(write_log)) != 0) unlink("log");
        }""",
        expected_kinds=[],
        options=["--bound=1", "--faults=write"],
    ),
]


@pytest.mark.parametrize(("is_affected", "source", "expected_kinds", "options", "rule"), CASES)
def test_verdict(client, tmp_path, is_affected, source, expected_kinds, options, rule):
    (tmp_path / "rules").write_text(rule)
    binary = compile_text(source, flags=["-O2", f"-DIS_AFFECTED={is_affected}"])
    options = ["--jobs=1", "--suppressions", tmp_path / "rules", *options]
    program = client.explore_program(binary, options=options).get_program()
    kinds = sorted({bug["kind"] for bug in program["bugs"]})
    if kinds != expected_kinds or program["blocked"]:
        raise WrongVerdictError(program["bugs"], program["blocked"])
