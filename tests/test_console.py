"""The console, in headless Chromium."""

import os
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest
from selenium import webdriver
from selenium.webdriver.chrome.service import Service

from cluster import Cluster, eventually
from meters import Meters, at, reading

MARKUP = "<img src=x onerror=alert(1)>"


def open_browser(profile: Path) -> Any:
    options = webdriver.ChromeOptions()
    for flag in ("headless disable-gpu disable-quic no-first-run disable-background-networking disable-sync "
                 f"disable-component-update window-size=1400,1000 user-data-dir={profile}").split():
        options.add_argument(f"--{flag}")
    options.add_argument("--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1")
    if os.geteuid() == 0:
        options.add_argument("--no-sandbox")
    options.set_capability("goog:loggingPrefs", {"browser": "SEVERE"})
    return webdriver.Chrome(service=Service("chromedriver"), options=options)


class Page:
    def __init__(self, browser: Any) -> None:
        self.browser = browser

    def text(self, selector: str) -> str:
        return str(
            self.browser.execute_script("return document.querySelector(arguments[0]).innerText", selector))

    def shows(self, selector: str, words: str) -> None:
        try:
            eventually(lambda: words in self.text(selector))
        except AssertionError:
            pytest.fail(f"{selector} never showed {words!r}: {self.text(selector)!r}")

    def run_sql(self, statement: str) -> None:
        editor = self.browser.find_element("id", "sql")
        editor.clear()
        editor.send_keys(statement)
        self.browser.find_element("id", "run").click()

    def bars(self) -> Any:
        return self.browser.execute_script(
            "return Chart.getChart(document.querySelector('#chart canvas')).data.datasets[0].data")


@pytest.fixture
def page(tmp_path: Path) -> Iterator[Page]:
    with open_browser(tmp_path) as browser:
        yield Page(browser)


def test_results_feeds_and_sql_are_shown_as_text(cluster: Cluster, page: Page) -> None:
    page.browser.get(cluster[0].url)
    page.shows("#health", "3 of 3 nodes up")
    meters = Meters(cluster[0])
    meters.send(reading(1, 1, 2), reading(2, 2, 3), MARKUP, feed=MARKUP, on_error="aside")
    page.shows("#window", "provisional")
    meters.send(reading(1, 3, 10), feed=MARKUP)
    eventually(lambda: page.bars() == [15])
    meters.send(feed=MARKUP, progress=at(10))
    page.shows("#window", "final")
    page.shows("#rows", "12.000")
    page.shows("#records", "3")
    page.shows("#holding", f"waits for {MARKUP}")
    page.shows("#reasons", "1 invalid")
    page.shows("#aside", MARKUP)

    page.run_sql(f"SELECT '{MARKUP}' AS \"{MARKUP}\", 9007199254740993")
    page.shows("#answer", f"{MARKUP}\t9007199254740993")
    assert page.browser.find_elements("tag name", "img") == []
    assert page.browser.get_log("browser") == []
    page.run_sql("SELECT 1 / 0")
    page.shows("#outcome", "division by zero")


def test_failures_are_there_to_watch(cluster: Cluster, page: Page) -> None:
    meters = Meters(cluster[0])
    meters.send(reading(1, 1), feed="north")
    page.browser.get(cluster[0].url)
    page.shows("#window", "provisional")
    cluster[2].kill()
    page.shows("#health", "2 of 3 nodes up")
    page.shows("#partitions", "0 without a leader, 4 short of a replica")
    cluster[0].kill()
    page.shows("#trouble", "does not answer")
    cluster[0].start()
    cluster[2].start()
    page.shows("#health", "3 of 3 nodes up")
