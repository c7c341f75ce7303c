"""Control schedules decide whether a check that fails after more than max_stall is a bug."""

import json

import pytest

from support.compiler import compile_program, compile_text

WATCHDOG_SOURCE = "correct/time/watchdog_timeout.c"


def test_timing_assumption_is_reported_and_replayed(client):
    run = client.explore_program(compile_program(WATCHDOG_SOURCE), options=["--fail-fast"])
    program = run.get_program()
    assert (run.exit_code, program["status"], program["bugs"]) == (0, "complete", [])
    (group,) = program["timing_assumptions"]
    assert (group["kind"], group["location"]) == ("timing_assumption", "watchdog_timeout.c:18")
    assert (group["prefix"], 1, "timing_assumption") in run.list_schedules()

    for report_format in ("text", "junit", "html"):
        result = client.run_command("report", "--format", report_format, run.run_id)
        assert f"replay --prefix {group['prefix']}" in result.stdout
        assert "<failure" not in result.stdout
    arguments = ("--format", "json", "--prefix", group["prefix"], run.run_id)
    trace = json.loads(client.run_command("replay", *arguments, exit_codes=(0,)).stdout)
    assert trace["outcome"] == "timing_assumption"


@pytest.mark.parametrize(
    ("source", "max_stall", "is_bug"),
    [
        (WATCHDOG_SOURCE, "59m", False),
        (WATCHDOG_SOURCE, "1h", True),
        (WATCHDOG_SOURCE, "unlimited", True),
        ("buggy/time/retries_with_sleeps_exhausted.c", "799ms", False),
        ("buggy/time/retries_with_sleeps_exhausted.c", "800ms", True),
    ],
)
def test_max_stall_decides_between_bug_and_timing_assumption(client, source, max_stall, is_bug):
    options = ["--bound", 1, "--max-stall", max_stall]
    program = client.explore_program(compile_program(source), options=options).get_program()
    assert (len(program["bugs"]), len(program["timing_assumptions"])) == (is_bug, not is_bug)


def test_finding_before_the_stall_remains_a_bug(client):
    binary = compile_text("""
        #include <unistd.h>
        #include "test_threads.h"
        volatile int racy_value;
        static atomic_bool is_ready;
        static void set_ready(void) { racy_value = 1; is_ready = true; }
        int main(void) { start_thread(set_ready); racy_value = 2; sleep(5); assert(is_ready); }""")
    run = client.explore_program(binary, options=["--bound", 1])
    (record,) = (record for record in run.list_records() if record["prefix"] == "2:stall0")
    assert [finding["kind"] for finding in record["findings"]] == ["timing_assumption", "data_race"]
    client.run_command("replay", "--prefix", "2:stall0", run.run_id, exit_codes=(1,))


@pytest.mark.parametrize(
    ("rule", "is_bug"), [("timing:between_updates.c", False), ("timing:transfer_amount", True)]
)
def test_bug_names_its_stall_unless_a_rule_matches(client, tmp_path, rule, is_bug):
    (tmp_path / "rules").write_text(rule)
    binary = compile_program("buggy/time/long_timer_between_updates.c")
    options = ["--bound", 1, "--suppressions", tmp_path / "rules"]
    run = client.explore_program(binary, options=options)
    (record,) = (record for record in run.list_records() if record["findings"])
    assert record["outcome"] == ("assertion" if is_bug else "timing_assumption")
    assert record["matched_suppressions"] == ([] if is_bug else [rule])
    stall = "after a stall of 3600.0 s in the wait of thread 0 at long_timer_between_updates.c:23"
    assert (stall in record["findings"][0]["message"]) == is_bug


@pytest.mark.parametrize(
    ("statements", "bug_kinds"),
    [
        ("if (is_timeout()) { use_after_free(); fail_check(); }", {"use_after_free"}),
        ("if (is_timeout()) { fail_check(); use_after_free(); }", set()),
        ("fail_check(); if (is_timeout()) use_after_free();", {"exit_code", "use_after_free"}),
    ],
)
def test_framework_check_fails_when_it_prints(client, statements, bug_kinds):
    binary = compile_text(f"""
        #include <semaphore.h>
        #include <stdio.h>
        #include <stdlib.h>
        #include "test_deadline.h"
        #include "test_threads.h"
        const char framework_signature[] = "[ RUN      ]";
        static sem_t finished;
        static int exit_code;
        volatile int* volatile block;
        static void post_semaphore(void) {{ sem_post(&finished); }}
        static bool is_timeout(void) {{
          return sem_timedwait(&finished, get_deadline(CLOCK_REALTIME)) != 0;
        }}
        static void use_after_free(void) {{ free((void*)block); *block = 1; }}
        static void fail_check(void) {{
          printf("test.cpp:1: Failure\\ntimeout\\n");
          fflush(stdout);
          exit_code = 1;
        }}
        int main(void) {{
          sem_init(&finished, 0, 0);
          block = malloc(sizeof *block);
          start_thread(post_semaphore);
          {statements}
          return exit_code;
        }}""")
    program = client.explore_program(binary, options=["--bound", 1]).get_program()
    assert {bug["kind"] for bug in program["bugs"]} == bug_kinds
    assert bool(program["timing_assumptions"]) == ("exit_code" not in bug_kinds)


@pytest.mark.parametrize(
    "condition", ["!is_cancelled", "read_time_us() < start_us + 3000000"], ids=["flag", "clock"]
)
def test_root_is_blocked_if_it_passes_once_its_threads_work_on(client, condition):
    binary = compile_text(f"""
        #include <unistd.h>
        #include "test_deadline.h"
        #include "test_threads.h"
        static atomic_int is_cancelled, item_count;
        static void cancel_later(void) {{ sleep(4); is_cancelled = 1; }}
        static void process_items(void) {{
          const long start_us = read_time_us();
          for (int index = 0; index < 15000 && {condition}; ++index) ++item_count;
        }}
        int main(void) {{
          start_thread(cancel_later);
          RUN_THREADS(process_items);
          assert(item_count == 15000);
        }}""")
    run = client.explore_program(binary, options=["--max-switches", 0])
    assert (run.get_program()["bugs"], run.list_unexplored()) == ([], [("root", "blocked")])
    assert "raise max_steps" in run.get_program()["blocked"][0]["cause"]
    options = ["--max-switches", 0, "--max-steps", 20_000_000]
    assert client.explore_program(binary, options=options).exit_code == 0


WATCHDOG_MAIN = "start_thread(cancel_later); RUN_THREADS(process_items, process_items);"
JOINED_SLEEPER_MAIN = "RUN_THREADS(cancel_later, process_items, process_items);"
SLEEPING_MAIN = "pthread_t id = start_thread(process_items); cancel_later(); join_thread(id);"


def explore_cancelled_work(client, statements, item_limit, condition):
    """Runs the root with a max_steps of 50,000, so its control schedule has 800,000 steps."""
    binary = compile_text(f"""
        #include <unistd.h>
        #include "test_threads.h"
        static atomic_int is_cancelled, item_count;
        static void cancel_later(void) {{ sleep(4); is_cancelled = 1; }}
        static void process_items(void) {{
          while (!is_cancelled && ++item_count < {item_limit}) {{}}
        }}
        int main(void) {{
          {statements}
          assert({condition});
        }}""")
    return client.explore_program(binary, options=["--max-switches", 0, "--max-steps", 50_000])


@pytest.mark.parametrize(
    ("statements", "item_limit"),
    [
        ("start_thread(cancel_later); process_items();", 50_000),
        (JOINED_SLEEPER_MAIN, 50_000),
        (SLEEPING_MAIN, 50_000),
        (WATCHDOG_MAIN, 1_000_000_000),
    ],
    ids=["watchdog", "joined_sleeper", "sleeping_main", "beyond_control_schedule"],
)
def test_cancelled_work_beyond_max_steps_is_no_bug(client, statements, item_limit):
    run = explore_cancelled_work(client, statements, item_limit, f"item_count >= {item_limit}")
    assert (run.get_program()["bugs"], run.list_unexplored()) == ([], [("root", "blocked")])
    assert "raise max_steps" in run.get_program()["blocked"][0]["cause"]


STRESS_TEST_MAINS = {
    "watchdog": WATCHDOG_MAIN,
    "joined_sleeper": JOINED_SLEEPER_MAIN,
    "sleeping_main": SLEEPING_MAIN,
}


@pytest.mark.parametrize("statements", STRESS_TEST_MAINS.values(), ids=STRESS_TEST_MAINS)
def test_failing_root_of_a_stress_test_is_a_bug(client, statements):
    run = explore_cancelled_work(client, statements, 1_000_000_000, "item_count < 10")
    program = run.get_program()
    assert ([bug["kind"] for bug in program["bugs"]], program["blocked"]) == (["assertion"], [])


@pytest.mark.parametrize("statements", STRESS_TEST_MAINS.values(), ids=STRESS_TEST_MAINS)
def test_check_that_may_need_longer_work_is_blocked_by_name(client, statements):
    condition = "item_count >= 1000000000"
    run = explore_cancelled_work(client, statements, 1_000_000_000, condition)
    assert (run.exit_code, run.list_unexplored()) == (3, [("root", "blocked")])
    assert f"assertion failed: {condition}" in run.get_program()["blocked"][0]["cause"]


@pytest.mark.parametrize("min_item_count", [0, 100, 150])
def test_cancelled_work_behind_a_progress_check_is_no_bug(client, min_item_count):
    statements = f"{SLEEPING_MAIN} assert(item_count > {min_item_count});"
    run = explore_cancelled_work(client, statements, 1_000_000, "item_count >= 1000000")
    assert run.get_program()["bugs"] == []
    assert "item_count >= 1000000" in run.get_program()["blocked"][0]["cause"]


def test_failing_stress_test_behind_a_progress_check_is_a_bug(client):
    statements = f"{SLEEPING_MAIN} assert(item_count > 70);"
    run = explore_cancelled_work(client, statements, 1_000_000, "item_count < 150")
    assert [bug["kind"] for bug in run.get_program()["bugs"]] == ["assertion"]
