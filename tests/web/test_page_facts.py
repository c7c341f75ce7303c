"""The dashboard and the HTML report state what the JSON report states."""

import json
import os
import subprocess
from xml.etree import ElementTree

import pytest
from selenium.webdriver.common.by import By

from support.client import Client, write_suite
from support.compiler import compile_text
from web.pages import read_texts, replace_responses
from web.synthetic import SYNTHETIC_REPORTS, format_report


def show_report(browser, run, directory):
    path = directory / "report.html"
    path.write_text(run.client.run_command("report", run.run_id, "--format=html").stdout)
    browser.get(path.as_uri())


def show_changed_run(browser, start_dashboard, statements):
    """Shows a synthetic incomplete run after `statements` have changed the variable `report`."""
    browser.get(start_dashboard(SYNTHETIC_REPORTS, "text", "serve"))
    replace_responses(
        browser,
        "view",
        f"text => {{ const report = JSON.parse(text); {statements};"
        "return JSON.stringify(report); }",
    )
    browser.execute_script("location.hash = '#runs/incomplete'")


def test_card_has_only_the_evidence_of_its_bug(browser, client, tmp_path):
    binary = compile_text("""#include "test_threads.h"
        int alpha, beta;
        static void write_alpha(void) { alpha = 1; }
        static void write_beta(void) { beta = 1; }
        int main(void) {
          RUN_THREADS(write_alpha, write_alpha, write_beta, write_beta);
          abort();
        }""")
    show_report(browser, client.explore_program(binary, options=["--max-switches=0"]), tmp_path)
    for number, variable in ((2, "alpha"), (3, "beta")):
        card = browser.find_element(By.CSS_SELECTOR, f".bug:nth-of-type({number})")
        browser.execute_script("arguments[0].scrollIntoView()", card)
        sites = read_texts(browser, f".bug:nth-of-type({number}) .site")
        assert [variable in site for site in sites] == [True, True]
    assert len(read_texts(browser, ".site")) == 4
    assert len(read_texts(browser, "circle.failure")) == 1


def test_row_of_a_skipped_program_says_so(browser, client, tmp_path):
    binary = compile_text("int main(void) { return 77; }")
    show_report(browser, client.explore_program(binary, options=["--skip-exit-code=77"]), tmp_path)
    assert read_texts(browser, "#programs .cause") == ["skipped"]


def test_deviation_is_named_and_marked(browser, client, tmp_path):
    binary = compile_text("""#include "test_threads.h"
        atomic_int payload, flag;
        static void publish(void) {
          payload = 1;
          atomic_store_explicit(&flag, 1, memory_order_relaxed);
        }
        static void consume(void) {
          if (flag) assert(atomic_load_explicit(&payload, memory_order_relaxed));
        }
        int main(void) { RUN_THREADS(publish, consume); }""")
    show_report(browser, client.explore_program(binary), tmp_path)
    assert read_texts(browser, ".bug-count")[0].startswith("0 preemptions and 1 deviation;")
    assert len(read_texts(browser, ".timeline .deviation")) == 1


def test_command_of_an_exported_page_works_in_another_directory(
    browser, lost_update_program, tmp_path
):
    client = Client("--data-dir", os.path.relpath(tmp_path / "data"))
    show_report(browser, client.explore_program(lost_update_program), tmp_path)
    directory = tmp_path / "a/b/c/d/e"
    directory.mkdir(parents=True)
    command = read_texts(browser, ".command")[0]
    assert subprocess.run(command, shell=True, cwd=directory, capture_output=True).returncode == 1


@pytest.mark.skipif(len(os.sched_getaffinity(0)) < 2, reason="the test needs two CPUs")
def test_timeline_of_a_diverged_replay_has_a_warning(browser, client, tmp_path):
    # The limit of this segment is the number of the real CPU, which stands for another machine.
    binary = compile_text("""#include "test_threads.h"
        atomic_int cpu_number;
        int main(void) {
          int number = 0;
          __asm__ volatile("lsl %1, %0" : "+r"(number) : "r"(0x7b) : "cc");
          cpu_number = number;
          abort();
        }""")
    run_cpu, report_cpu, *_ = os.sched_getaffinity(0)

    def run_on_cpu(cpu, *arguments):
        return client.run_command(
            *arguments, preexec_fn=lambda: os.sched_setaffinity(0, {cpu})
        ).stdout

    run_id = json.loads(run_on_cpu(run_cpu, "run", "--format=json", "--", binary))["run_id"]
    path = tmp_path / "report.html"
    path.write_text(run_on_cpu(report_cpu, "report", "--format=html", run_id))
    browser.get(path.as_uri())
    assert "The replay diverged: expected the stored fingerprint" in read_texts(browser, ".bug")[0]


def test_bug_with_a_long_prefix_has_a_timeline(browser, start_dashboard):
    browser.get(start_dashboard(SYNTHETIC_REPORTS, "text", "serve") + "#runs/long_prefix")
    assert "hash:" in read_texts(browser, ".command")[0]
    assert read_texts(browser, ".bug .timeline")


def test_diff_names_a_sampling_run(client, lost_update_program):
    old_run = client.explore_program(lost_update_program)
    new_run = client.read_report("sample", "--count=1", "--", lost_update_program)
    text = client.run_command("diff", old_run.run_id, new_run.run_id).stdout
    assert "sampled, 1 random schedule" in text


def test_blocked_samples_do_not_look_clean(browser, client, tmp_path):
    binary = compile_text("#include <sys/inotify.h>\nint main(void) { inotify_init(); }")
    run = client.read_report("sample", "--count=3", "--", binary)
    text = client.run_command("report", run.run_id).stdout
    assert text.count("0 random schedules, no bugs, 3 blocked") == 2
    junit = client.run_command("report", run.run_id, "--format=junit").stdout
    assert ElementTree.fromstring(junit).get("errors") == "1"
    show_report(browser, run, tmp_path)
    assert "blocked: not supported" in read_texts(browser, "#programs table")[0]


def test_estimate_marks_each_lower_bound():
    assert "Total: 2 core-hours, 2h" in format_report("estimate", "exact")
    text = format_report("estimate", "lower_bound")
    assert text.splitlines()[1].count("over ") == 3
    assert "Total: over 2 core-hours, over 2h" in text


def test_run_names_the_loop_limit_that_was_reached(client, counter_program, tmp_path):
    binary = compile_text("""#include <sched.h>
        #include "test_threads.h"
        atomic_int is_done, poll_count;
        static void poll_flag(void) { while (!is_done) ++poll_count; }
        static void finish_work(void) { is_done = 1; }
        int main(void) { RUN_THREADS(poll_flag, finish_work); }""")
    entries = [
        {"command": [binary], "max_loop_iterations": 2},
        {"command": [counter_program, 1, 1], "max_loop_iterations": 1},
    ]
    run = client.explore_suite(write_suite(tmp_path / "suite.toml", entries, bound=1))
    assert [program["reached_loop_limit"] for program in run.report["programs"]] == [True, False]
    for command in (["list"], ["report", run.run_id]):
        text = client.run_command(*command).stdout
        assert text.count("max_loop_iterations 2") == text.count(", max_loop_iterations") > 0


def test_blocked_program_is_not_stopped_by_the_deadline(browser, start_dashboard):
    browser.get(
        start_dashboard(SYNTHETIC_REPORTS, "text", "serve") + "#runs/suite-20?filter=blocked"
    )
    assert [cause.split(":")[0] for cause in read_texts(browser, ".cause")] == ["blocked"] * 3


def test_timing_assumption_keeps_its_deviations_and_is_no_bug(browser, start_dashboard):
    change = json.dumps(
        {"kind": "timing_assumption", "status": "timing_assumption", "deviations": ["a stall"]}
    )
    show_changed_run(browser, start_dashboard, f"Object.assign(report.bugs[0][0], {change})")
    (card,) = read_texts(browser, ".bug")
    assert "(no bug)" in card
    assert "a stall" in card


def test_chart_names_its_missing_history(browser, start_dashboard):
    show_changed_run(browser, start_dashboard, "report.statistics.submit_unix_time_ms -= 111000")
    assert "lacks the first 1m 51s" in read_texts(browser, ".card:has(.chart)")[0]


def test_large_counts_are_not_clipped(browser, start_dashboard):
    # The keys are indexes in the program's row.
    change = {
        0: "replicated_log_with_snapshots_and_compaction_40",
        8: 2,
        9: [1_000_000, 40_464_726, 200_000_000],
        10: 241_464_726,
        11: 1_241_464_726,
    }
    statements = f"""Object.assign(report.programs[1], {json.dumps(change)});
        report.texts[report.programs[1][2]] += ', max_loop_iterations 3'"""
    show_changed_run(browser, start_dashboard, statements)
    table = browser.find_element(By.CSS_SELECTOR, "#programs .scroll")
    assert table.get_property("scrollWidth") <= table.get_property("clientWidth")


def test_slow_replay_takes_one_connection(browser, start_dashboard):
    statements = """report.bugs = ['1', '2', '3'].map(id => [{ ...report.bugs[0][0], id }]);
        window.routes = [];
        window.fetch = url => new Promise(() => window.routes.push(url.split('?')[0]))"""
    show_changed_run(browser, start_dashboard, statements)
    browser.find_element(By.CSS_SELECTOR, ".bug")
    # The next poll follows the requests of all visible cards.
    routes = browser.execute_async_script(
        "setInterval(() => window.routes.includes('api/view') && arguments[0](window.routes), 50)"
    )
    assert routes.count("api/trace") == 1


def test_verdict_names_compiled_out_assertions(browser, client, tmp_path):
    binary = compile_text("#include <assert.h>\nint main(void) { assert(0); }", flags=["-DNDEBUG"])
    show_report(browser, client.explore_program(binary), tmp_path)
    assert read_texts(browser, ".cause") == ["assertions are compiled out (NDEBUG)"]
    assert "no bugs; assertions are compiled out" in read_texts(browser, "p.muted")[0]
