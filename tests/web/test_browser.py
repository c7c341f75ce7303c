"""The dashboard and the HTML report in headless Chromium."""

import pytest
from selenium.webdriver.common.by import By

from support.client import write_suite
from support.compiler import compile_text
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


def read_texts(browser, selector):
    """Waits until `selector` matches, and returns the text of each match."""
    browser.find_element(By.CSS_SELECTOR, selector)
    script = "return [...document.querySelectorAll(arguments[0])].map(node => node.textContent)"
    return browser.execute_script(script, selector)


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


def check_bug_view(browser):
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
    assert cells[:6] == [
        "program_1",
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
    assert read_texts(browser, "#error:not(:empty)") == ["Cannot update: no run has the ID unknown"]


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
