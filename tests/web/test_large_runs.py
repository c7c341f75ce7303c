"""The pages of a run of many programs, and what an update or an outage does to a page."""

import json

import pytest
from selenium.webdriver.common.by import By

from support.background_run import wait_until
from web.pages import read_texts, replace_responses
from web.synthetic import MARKUP_TEXT, SYNTHETIC_REPORTS, format_report

MAX_ELEMENT_COUNT = 4000


@pytest.fixture
def dashboard_url(browser, start_dashboard):
    browser.get("about:blank")
    browser.get_log("browser")
    return start_dashboard(SYNTHETIC_REPORTS, MARKUP_TEXT, "serve")


@pytest.fixture(params=["dashboard", "report"])
def suite_url(request, dashboard_url, tmp_path):
    if request.param == "dashboard":
        return dashboard_url + "#runs/suite-400"
    path = tmp_path / "report.html"
    path.write_text(format_report("html", "suite-400", MARKUP_TEXT))
    return path.as_uri() + "#"


def follow_link(browser, text):
    """Returns once the page has handled the change of its fragment."""
    link = browser.find_element(By.PARTIAL_LINK_TEXT, text)
    browser.execute_async_script(
        "addEventListener('hashchange', () => arguments[1](), { once: true });arguments[0].click()",
        link,
    )


def read_names(browser):
    return read_texts(browser, "#programs td .name")


def is_in_viewport(browser, element):
    return browser.execute_script(
        "const { left, top, width, height } = arguments[0].getBoundingClientRect();"
        "return document.elementFromPoint(left + width / 2, top + height / 2) === arguments[0]",
        element,
    )


def test_page_of_20000_programs_opens_with_the_summary(browser, dashboard_url):
    browser.get(dashboard_url + "#runs/suite-20000")
    assert len(read_names(browser)) == 100
    assert browser.execute_script("return document.all.length") < MAX_ELEMENT_COUNT
    heading = browser.find_element(By.CSS_SELECTOR, ".bug h3")
    assert heading.text == "1,000 programs" and is_in_viewport(browser, heading)
    assert read_texts(browser, "main h2")[:5] == [
        "Bugs",
        "Causes of blocking",
        "Depth of the unfinished programs",
        "Next steps",
        "Programs",
    ]
    assert read_texts(browser, "#cause-groups td")[2:] == ["1,000 programs", MARKUP_TEXT]
    assert browser.execute_script("return typeof window.injected") == "undefined"
    assert browser.get_log("browser") == []


def test_programs_are_sorted_filtered_and_paged(browser, suite_url):
    browser.get(suite_url)
    assert read_names(browser)[:2] == ["case_000018", "case_000019" + MARKUP_TEXT]
    follow_link(browser, "Program")
    assert read_names(browser)[0] == "case_000000"
    follow_link(browser, "Next")
    assert read_names(browser)[0] == "case_000100"
    follow_link(browser, "Program")
    assert read_names(browser)[0] == "case_000399"
    follow_link(browser, "reused 20")
    assert read_texts(browser, "#programs .cause") == ["reused"] * 20
    browser.find_element(By.CSS_SELECTOR, "input").send_keys("E_00005")
    assert read_names(browser) == ["case_000050"]
    browser.refresh()
    assert read_names(browser) == ["case_000050"]


def test_bugs_of_the_baseline_are_listed_by_status(browser, suite_url):
    browser.get(suite_url)
    for status in ("known", "unverified", "fixed"):
        follow_link(browser, f"{status} 1")
        (title,) = read_texts(browser, ".bug > summary")
        assert title.startswith(f"{status}assertion{status}.c:120 programs")
    follow_link(browser, "new 21")
    follow_link(browser, "Show more")
    assert len(read_texts(browser, ".bug")) == 21


def test_bug_program_and_cause_have_urls(browser, suite_url):
    browser.get(suite_url)
    bug_url = browser.find_element(By.CSS_SELECTOR, ".bug-id a").get_property("href")
    cause_url = browser.find_element(By.CSS_SELECTOR, "#cause-groups a").get_property("href")
    browser.get("about:blank")
    browser.get(bug_url)
    assert len(read_texts(browser, ".bug[open] .timeline")) == 1
    assert len(read_names(browser)) == 20
    program_urls = [
        link.get_property("href") for link in browser.find_elements(By.CSS_SELECTOR, "td > a")[:2]
    ]
    for url, name in zip(program_urls, ["case_000019" + MARKUP_TEXT, "case_000039"], strict=True):
        browser.get("about:blank")
        browser.get(url)
        assert read_names(browser) == read_texts(browser, ".bug h3") == [name]
        assert name[:11] in read_texts(browser, ".command")[0]
    browser.get("about:blank")
    browser.get(cause_url)
    assert len(read_names(browser)) == 40


def test_view_of_a_sealed_run_is_fetched_again_only_for_another_version(browser, dashboard_url):
    browser.get(dashboard_url + "#runs/suite-20")
    read_names(browser)
    replace_responses(browser, "view", "text => text.replaceAll('case_000018', 'renamed')")
    replace_responses(browser, "version", "text => (window.count = (window.count ?? 0) + 1, text)")
    wait_until(lambda: browser.execute_script("return window.count >= 2"))
    assert "renamed" not in read_names(browser)
    replace_responses(browser, "version", "text => JSON.stringify({ version: 'resumed' })")
    browser.find_element(By.CSS_SELECTOR, ".name[title=renamed]")


def test_new_run_does_not_move_the_selection_to_another_id(browser, dashboard_url):
    browser.get(dashboard_url)
    run_id = browser.find_element(By.CSS_SELECTOR, "tr:nth-child(2) code")
    browser.execute_script("getSelection().selectAllChildren(arguments[0])", run_id)
    replace_responses(
        browser,
        "runs",
        "text => { const { runs } = JSON.parse(text);"
        "return JSON.stringify({ runs: [{ ...runs[3], run_id: 'latest' }, ...runs.reverse()] }); }",
    )
    browser.find_element(By.LINK_TEXT, "latest")
    assert browser.execute_script("return getSelection().toString()") == "incomplete"
    assert read_texts(browser, "td code") == [
        "latest",
        "complete",
        "sampled",
        "incomplete",
        "running",
    ]


def test_card_stays_open_with_a_new_example_and_behind_new_bugs(browser, dashboard_url):
    browser.get(dashboard_url + "#runs/running")
    for title in ("Steps", "Output"):
        browser.find_element(By.XPATH, f"//summary[.='{title}']").click()
    change = json.dumps({"prefix_argument": "1:1", "replay_command": "simpler"})
    replace_responses(
        browser,
        "view",
        "text => { const report = JSON.parse(text); const [[bug]] = report.bugs;"
        "report.bugs.unshift(...Array.from({ length: 12 }, (_, id) => [{ ...bug, id: `${id}` }]));"
        f"Object.assign(bug, {change}); return JSON.stringify(report); }}",
    )
    command = browser.find_element(By.XPATH, "//pre[.='simpler']")
    browser.execute_script("arguments[0].scrollIntoView()", command)
    browser.find_element(By.CSS_SELECTOR, ".bug[open] .trace")
    assert read_texts(browser, ".bug[open] details[open] > summary") == ["Steps", "Output"]


@pytest.mark.parametrize("fragment", ["#runs/suite-400", "#runs"])
def test_request_without_an_answer_is_visible_at_any_scroll_position(
    browser, dashboard_url, fragment
):
    browser.get(dashboard_url + fragment)
    browser.find_element(By.CSS_SELECTOR, "td")
    browser.execute_script(
        "document.body.style.minHeight = '9000px'; scrollTo(0, 5000); const original = fetch;"
        "const outage = new Promise(resolve => window.endOutage = resolve);"
        "window.fetch = url => outage.then(() => original(url))"
    )
    error = browser.find_element(By.CSS_SELECTOR, "#error:not(:empty)")
    assert "no answer since" in error.text and is_in_viewport(browser, error)
    browser.execute_script("window.endOutage()")
    browser.find_element(By.CSS_SELECTOR, "#error:empty")


def test_view_of_the_nodes_shows_an_outage_of_the_cluster(browser, dashboard_url):
    browser.get(dashboard_url + "#nodes")
    replace_responses(browser, "runs", "() => { throw Error('no majority'); }")
    wait_until(lambda: read_texts(browser, "#error") == ["Cannot update: no majority"])
    assert len(read_texts(browser, ".node")) == 1000


def test_long_timeline_opens_at_its_failure_and_numbers_its_steps(browser, dashboard_url):
    browser.get(dashboard_url + "#runs/long_prefix")
    assert is_in_viewport(browser, browser.find_element(By.CSS_SELECTOR, "circle.failure"))
    assert read_texts(browser, ".step-number")[-2:] == ["502", "505"]
