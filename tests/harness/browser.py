"""The console in headless Chromium."""

import os
from pathlib import Path
from typing import Any

import pytest
from selenium import webdriver
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.common.keys import Keys

from harness.cluster import eventually

MARKUP = "<img src=x onerror=alert(1)>"


def open_browser(profile: Path) -> Any:
    options = webdriver.ChromeOptions()
    for flag in ("headless disable-gpu disable-quic no-first-run disable-background-networking disable-sync "
                 f"disable-component-update window-size=1400,1000 user-data-dir={profile}").split():
        options.add_argument(f"--{flag}")
    options.add_argument("--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1")
    if os.geteuid() == 0:
        options.add_argument("--no-sandbox")
    options.accept_insecure_certs = True  # A test cluster is its own authority.
    options.set_capability("goog:loggingPrefs", {"browser": "SEVERE"})
    return webdriver.Chrome(service=Service("chromedriver"), options=options)


class Page:
    def __init__(self, browser: Any) -> None:
        self.browser = browser

    def text(self, selector: str) -> str:
        script = "return document.querySelector(arguments[0])?.innerText"
        return str(self.browser.execute_script(script, selector))

    def shows(self, selector: str, words: str) -> None:
        try:
            eventually(lambda: words in self.text(selector))
        except AssertionError:
            pytest.fail(f"{selector} never showed {words!r}: {self.text(selector)!r}")

    def run_sql(self, statement: str) -> None:
        editor = self.browser.find_element("id", "sql")
        editor.clear()
        editor.send_keys(statement)
        self.press("#run")

    def press(self, selector: str) -> None:
        """By keyboard: a click goes to a place, and misses if a panel above it grows just then."""
        self.find(selector).send_keys(Keys.ENTER)

    def draws(self, *heights: float | None) -> None:
        try:
            eventually(lambda: self.bars() == list(heights))
        except AssertionError:
            pytest.fail(f"the chart never had {heights}: {self.bars()}\n{self.text('body')}")

    def find(self, selector: str) -> Any:
        return self.browser.find_element("css selector", selector)

    def search(self, text: str, field: str = "#search") -> None:
        self.find(field).send_keys(Keys.CONTROL + "a" + Keys.NULL + Keys.BACKSPACE + text)

    def chart(self, member: str) -> Any:
        return self.browser.execute_script(
            f"return Chart.getChart(document.querySelector('#chart canvas')).data.{member}")

    def bars(self) -> Any:
        return self.chart("datasets[0].data")
