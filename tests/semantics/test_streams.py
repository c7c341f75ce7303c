"""Only a FILE that several threads use adds switch points."""

from support.compiler import compile_text

SOURCE = """#include <stdio.h>
    #include <string.h>
    #include "test_threads.h"
    FILE* _Atomic shared_stream;
    FILE* guarded_stream;
    pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
    int value;
    static FILE* write_bytes(FILE* stream, int count) {{
      while (count-- > 0) fputc('a', stream);
      return stream;
    }}
    static FILE* open_stream(void) {{ return fmemopen(NULL, 1 << 20, "w+"); }}
    static void run_first(void) {{ {} }}
    static void run_second(void) {{ {} }}
    int main(void) {{ RUN_THREADS(run_first, run_second); }}"""


def explore_threads(client, first_code, second_code, options=()):
    return client.explore_program(
        compile_text(SOURCE.format(first_code, second_code)), options=options
    ).get_program()


def list_bug_kinds(program):
    return [bug["kind"] for bug in program["bugs"]]


def test_private_and_standard_streams_add_no_switch_points(client):
    code = "write_bytes(open_stream(), 100000); write_bytes(stdout, 2); write_bytes(stderr, 2);"
    program = explore_threads(client, code, code)
    assert (program["status"], program["reached_loop_limit"]) == ("complete", False)
    assert program["schedule_count"] == explore_threads(client, "", "")["schedule_count"]


def test_waiting_loop_that_logs_is_a_spin(client):
    code = "FILE* log = tmpfile(); while (!shared_stream) write_bytes(log, 1);"
    program = explore_threads(client, code, "shared_stream = stdout;")
    assert (program["status"], program["reached_loop_limit"]) == ("complete", False)


def test_standard_output_orders_nothing(client):
    program = explore_threads(
        client, "value = 1; fputc('a', stdout);", "fputc('b', stdout); ++value;"
    )
    assert {bug["prefix"] for bug in program["bugs"]} == {"root"}


def test_calls_without_steps_on_a_shared_stream_name_the_loop_limit(client):
    program = explore_threads(
        client,
        "shared_stream = write_bytes(open_stream(), 1000);",
        "if (shared_stream) write_bytes(shared_stream, 1);",
    )
    assert (program["bugs"], program["reached_loop_limit"]) == ([], True)


def test_unlocked_call_races_with_locked_call(client):
    program = explore_threads(
        client,
        "write_bytes(shared_stream = open_stream(), 1);",
        "if (shared_stream) fflush_unlocked(shared_stream);",
    )
    assert list_bug_kinds(program) == ["data_race"]


def test_published_stream_that_is_shared_only_after_a_preemption(client):
    program = explore_threads(
        client,
        "write_bytes(shared_stream = open_stream(), 2); shared_stream = NULL;",
        "FILE* stream = shared_stream; assert(!stream || ftell(stream) != 1);",
    )
    assert list_bug_kinds(program) == ["assertion"]


def test_stream_that_is_published_under_a_mutex_after_its_header(client):
    def assign_under_mutex(assignment):
        return f"pthread_mutex_lock(&mutex); {assignment}; pthread_mutex_unlock(&mutex);"

    program = explore_threads(
        client,
        "FILE* stream = write_bytes(open_stream(), 10);"
        + assign_under_mutex("guarded_stream = stream")
        + "write_bytes(stream, 2);"
        + assign_under_mutex("guarded_stream = NULL"),
        assign_under_mutex("FILE* stream = guarded_stream")
        + "assert(!stream || ftell(stream) != 11);",
    )
    assert list_bug_kinds(program) == ["assertion"]


def explore_long_publication(client, *options):
    return explore_threads(
        client,
        "write_bytes(shared_stream = open_stream(), 6); shared_stream = NULL;",
        "FILE* stream = shared_stream; assert(!stream || ftell(stream) != 5);",
        options,
    )


def test_max_loop_iterations_adds_preemptions_on_a_published_stream(client):
    program = explore_long_publication(client, "--max-loop-iterations", 5)
    assert list_bug_kinds(program) == ["assertion"]


def test_late_call_on_a_published_stream_names_the_loop_limit(client):
    assert explore_long_publication(client)["reached_loop_limit"]
