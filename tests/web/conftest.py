"""Fixtures for headless Chromium and dashboard servers."""

import os
import shutil
import subprocess

import pytest
from selenium import webdriver
from selenium.webdriver.chrome.service import Service

# Ends a stuck test. It is not a performance assertion.
ELEMENT_TIMEOUT_SECONDS = 120

CHROMIUM_ARGUMENTS = (
    "--headless",
    "--disable-background-networking",
    "--disable-component-update",
    "--disable-dev-shm-usage",
    "--disable-gpu",
    "--disable-quic",
    "--disable-sync",
    "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
    "--no-first-run",
    "--no-proxy-server",
    "--window-size=1280,1200",
)


@pytest.fixture(scope="module")
def browser():
    """A WebDriver whose element lookups wait until there is a match."""
    options = webdriver.ChromeOptions()
    options.binary_location = shutil.which("chromium")
    options.set_capability("goog:loggingPrefs", {"browser": "SEVERE"})
    for argument in CHROMIUM_ARGUMENTS:
        options.add_argument(argument)
    if os.geteuid() == 0:
        options.add_argument("--no-sandbox")
    with webdriver.Chrome(service=Service(shutil.which("chromedriver")), options=options) as driver:
        driver.implicitly_wait(ELEMENT_TIMEOUT_SECONDS)
        yield driver


@pytest.fixture
def start_dashboard():
    """A function that runs a dashboard command until the test ends and returns its URL."""
    processes = []

    def start_server(*command):
        processes.append(subprocess.Popen(command, stdout=subprocess.PIPE, text=True))
        url = processes[-1].stdout.readline().strip()
        assert url.startswith("http"), f"{command} printed no URL"
        return url

    yield start_server
    for process in processes:
        with process:
            process.terminate()
