"""The dashboard and the HTML report in headless Chromium."""

import os
import re
import subprocess

import pytest
from selenium.webdriver.common.by import By

from support.background_run import wait_until
from support.client import Client, write_suite
from support.compiler import compile_text
from web.pages import read_texts, replace_responses
from web.synthetic import MARKUP_TEXT, SYNTHETIC_REPORTS, format_report

# Bounds the rendering cost independently of the machine's speed.
MAX_ELEMENT_COUNT = 3000

PRINTING_PROGRAM = """
#include <assert.h>
#include <stdatomic.h>
#include <stdio.h>
#include "test_threads.h"

static atomic_int counter;
static void increment_counter(void) { counter = counter + 1; }

int main(int argc, char** argv) {
  fputs(argv[argc - 1], stderr);
  RUN_THREADS(increment_counter, increment_counter);
  assert(counter == 2);
}
"""


def check_page(browser):
    """Asserts that no text became markup, that all assets are inline and that no script failed."""
    assert browser.execute_script("return typeof window.injected") == "undefined"
    assert browser.execute_script("return document.scripts.length") == 1
    assert browser.execute_script("return document.all.length") < MAX_ELEMENT_COUNT
    assert browser.execute_script(
        "return performance.getEntriesByType('resource')"
        ".every(entry => entry.name.startsWith(location.origin + '/api/'))"
    )
    assert browser.get_log("browser") == []


def show_first_bug(browser):
    card = browser.find_element(By.CSS_SELECTOR, ".bug")
    browser.execute_script("arguments[0].scrollIntoView()", card)


def check_bug_view(browser):
    show_first_bug(browser)
    assert len(read_texts(browser, ".timeline .preemption")) == 1
    assert len(read_texts(browser, ".timeline circle.failure")) == 1
    assert read_texts(browser, ".bug h3") == [MARKUP_TEXT]
    assert read_texts(browser, ".bug .output")[0].startswith(MARKUP_TEXT)
    check_page(browser)


@pytest.fixture(autouse=True)
def reset_browser(browser):
    browser.get("about:blank")
    browser.get_log("browser")


@pytest.fixture
def dashboard_url(start_dashboard):
    return start_dashboard(SYNTHETIC_REPORTS, MARKUP_TEXT, "serve")


@pytest.mark.parametrize("status", ["complete", "incomplete", "running", "sampled"])
def test_html_report_shows_50_programs(browser, tmp_path, status):
    path = tmp_path / "report.html"
    path.write_text(format_report("html", status, MARKUP_TEXT))
    browser.get(path.as_uri())
    assert read_texts(browser, "h1") == [MARKUP_TEXT]
    assert read_texts(browser, "h1 ~ .badge") == [status, "1 bug"]
    assert len(read_texts(browser, "#programs tbody tr")) == 50
    assert read_texts(browser, ".bug .message") == [MARKUP_TEXT]
    check_bug_view(browser)


def test_dashboard_links_a_run_to_its_progress(browser, dashboard_url):
    browser.get(dashboard_url)
    assert read_texts(browser, "tbody .name") == [MARKUP_TEXT] * 4
    assert "max_switches 3" in read_texts(browser, "tbody tr:last-child")[0]
    browser.find_element(By.LINK_TEXT, "running").click()
    cells = read_texts(browser, "#programs tr:nth-child(2) td")
    assert cells[:7] == [
        "program_1",
        "",
        "running",
        "bound 2, max_switches 3",
        "13 ✓",
        "213 ✓",
        "2,096",
    ]
    assert read_texts(browser, ".chart text")[:3] == ["0", "1,000", "2,000"]
    assert "10m 0s" in read_texts(browser, ".metrics strong")
    check_bug_view(browser)


def test_dashboard_shows_1000_workers_with_unhealthy_ones_first(browser, dashboard_url):
    browser.get(dashboard_url + "#nodes")
    assert len(read_texts(browser, ".node")) == 1000
    assert len(read_texts(browser, ".node.failure")) == 1
    assert read_texts(browser, ".card:first-child .badge") == [
        "healthy",
        "recovering",
        "unreachable",
    ]
    assert read_texts(browser, ".card:nth-child(3) td") == ["etcd-0", "recovering", MARKUP_TEXT]
    assert read_texts(browser, ".card:last-child td")[:2] == [MARKUP_TEXT, "faulty"]
    check_page(browser)


def test_dashboard_shows_a_failed_request(browser, dashboard_url):
    browser.get(dashboard_url + "#runs/unknown")
    assert read_texts(browser, "#placeholder p") == ["no run has the ID unknown"]
    expected = ["Cannot update: no run has the ID unknown"]
    wait_until(lambda: read_texts(browser, "#error") == expected)


def test_real_bug_has_a_timeline(browser, client, start_dashboard, tmp_path):
    program = {"name": MARKUP_TEXT, "command": [compile_text(PRINTING_PROGRAM), MARKUP_TEXT]}
    run = client.explore_suite(write_suite(tmp_path / "suite.toml", [program], bound=1))

    path = tmp_path / "report.html"
    path.write_text(client.run_command("report", run.run_id, "--format", "html").stdout)
    url = start_dashboard(*client.make_command("dashboard", "--listen", "127.0.0.1:0"))
    for page_url in (path.as_uri(), f"{url}#runs/{run.run_id}"):
        browser.get(page_url)
        check_bug_view(browser)
        (bug,) = run.get_program()["bugs"]
        assert read_texts(browser, ".timeline .preemption") == [f"▼ {bug['prefix']}"]
        assert any("program.c:8" in title for title in read_texts(browser, ".timeline title"))


def test_update_keeps_the_selection_and_the_scroll_position(browser, dashboard_url):
    browser.get(dashboard_url + "#runs/running")
    table = browser.find_element(By.CSS_SELECTOR, "#programs .scroll")
    browser.execute_script(
        "document.querySelector('main').style.width = '500px'; arguments[0].scrollLeft = 50;"
        "getSelection().selectAllChildren(arguments[0].querySelectorAll('.name')[1])",
        table,
    )
    replace_responses(browser, "view", "text => text.replaceAll('program_49', 'renamed')")
    browser.find_element(By.CSS_SELECTOR, ".name[title=renamed]")
    assert browser.execute_script("return getSelection().toString()") == "program_1"
    assert table.get_property("scrollLeft") == 50


def test_run_list_has_the_totals_of_a_running_run(browser, dashboard_url):
    browser.get(dashboard_url)
    browser.find_element(By.CSS_SELECTOR, "tbody tr:first-child .failure")
    assert read_texts(browser, "tbody tr:first-child td")[2:6] == [
        "running",
        "1 bug",
        "50",
        "116,100",
    ]


def test_failed_timeline_is_retried(browser, dashboard_url):
    browser.get(dashboard_url)
    replace_responses(
        browser,
        "trace",
        "text => { if (window.isUp) return text; window.isUp = true; throw Error('outage'); }",
    )
    browser.find_element(By.LINK_TEXT, "complete").click()
    check_bug_view(browser)
    assert browser.execute_script("return window.isUp")


def test_chart_has_no_throughput_while_a_run_was_stopped(browser, dashboard_url):
    browser.get(dashboard_url)
    points = [(0, 0), (2, 200), (9, 200), (11, 600)]
    samples = [{"unix_time_ms": 1000 * time, "schedule_count": count} for time, count in points]
    changes = {"throughput": samples, "start_unix_time_ms": 8900}
    replace_responses(
        browser, "view", f"text => JSON.stringify({{...JSON.parse(text), ...{changes}}})"
    )
    browser.find_element(By.LINK_TEXT, "complete").click()
    path = browser.find_element(By.CSS_SELECTOR, ".chart .line").get_attribute("d")
    # The rates 0, 100 and 200 are at the heights 110, 59 and 8.
    assert [point.split()[1] for point in path.split("L")[1:]] == ["59", "110", "110", "8", "8"]


def test_program_table_shows_each_verdict(browser, dashboard_url):
    browser.get(dashboard_url + "#runs/incomplete")
    badge = browser.find_element(By.CSS_SELECTOR, "#programs .badge.failure").rect
    assert badge["x"] + badge["width"] < 640
    name = browser.find_element(By.CSS_SELECTOR, "#programs .name")
    assert name.get_property("scrollWidth") <= name.get_property("clientWidth")
    assert read_texts(browser, ".cause.warning")[:2] == ["stopped: deadline", "nondeterministic"]


def test_run_shows_its_submission_time_and_deadline(browser, client, counter_program, tmp_path):
    path = tmp_path / "report.html"
    arguments = ("--deadline=400d", "--format=html", "--", counter_program, 1, 1)
    path.write_text(client.run_command("run", *arguments).stdout)
    browser.get(path.as_uri())
    (line,) = (text for text in read_texts(browser, "main p") if text.startswith("Submitted"))
    submitted_year, deadline_year = map(int, re.findall(r"\d{4}", line))
    assert deadline_year > submitted_year


def test_copied_replay_command_works_in_another_directory(
    browser, start_dashboard, lost_update_program, tmp_path
):
    client = Client("--data-dir", os.path.relpath(tmp_path / "data"))
    run = client.explore_program(lost_update_program)
    url = start_dashboard(*client.make_command("dashboard", "--listen", "127.0.0.1:0"))
    browser.get(f"{url}#runs/{run.run_id}")
    directory = tmp_path / "a/b/c/d/e"
    directory.mkdir(parents=True)
    result = subprocess.run(
        read_texts(browser, ".command")[0], shell=True, cwd=directory, capture_output=True
    )
    assert result.returncode == 1, result.stderr


@pytest.mark.parametrize(
    ("kind", "expected_sites", "blocked_count"),
    [
        ("data_race", ["thread 1: write of 4 bytes (value) at program.c:", "thread 2: write"], 0),
        ("deadlock", ["thread 0: ", "thread 2: mutex_lock"], 2),
    ],
)
def test_timeline_marks_the_threads_of_a_finding(
    browser, client, tmp_path, kind, expected_sites, blocked_count
):
    statement = "value = 1" if kind == "data_race" else "pthread_mutex_lock(&mutex)"
    program = compile_text(
        '#include "test_threads.h"\n'
        "int value;\npthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;\n"
        f"static void run_thread(void) {{ {statement}; }}\n"
        "int main(void) { RUN_THREADS(run_thread, run_thread); }\n"
    )
    path = tmp_path / "report.html"
    path.write_text(
        client.run_command("run", "--format=html", "--max-switches=0", "--", program).stdout
    )
    browser.get(path.as_uri())
    show_first_bug(browser)
    sites = sorted(read_texts(browser, ".trace .site"))
    for site, expected in zip(sites, expected_sites, strict=True):
        assert site.startswith(f"{kind}: {expected}")
    assert len(read_texts(browser, ".timeline .involved")) == 2
    assert (
        browser.execute_script("return document.querySelectorAll('circle.failure').length")
        == blocked_count
    )


def test_timeline_names_the_process_of_each_thread(browser, client, tmp_path):
    program = compile_text(
        '#include "test_processes.h"\nint main(void) { join_child(start_child(abort)); }'
    )
    path = tmp_path / "report.html"
    path.write_text(client.run_command("run", "--format=html", "--", program).stdout)
    browser.get(path.as_uri())
    show_first_bug(browser)
    labels = read_texts(browser, ".timeline-frame > svg text")
    assert labels == ["main, pid 1000", "thread 1, pid 1001", "step"]
