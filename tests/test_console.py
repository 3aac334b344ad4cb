"""The console, in headless Chromium."""

import os
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import pytest
from selenium import webdriver
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.common.keys import Keys

from cluster import Cluster, Node, eventually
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
        self.browser.find_element("id", "run").click()

    def draws(self, *heights: float | None) -> None:
        try:
            eventually(lambda: self.bars() == list(heights))
        except AssertionError:
            pytest.fail(f"the chart never had {heights}: {self.bars()}")

    def find(self, selector: str) -> Any:
        return self.browser.find_element("css selector", selector)

    def search(self, text: str) -> None:
        self.find("#search").send_keys(Keys.CONTROL + "a" + Keys.NULL + Keys.BACKSPACE + text)

    def bars(self) -> Any:
        return self.browser.execute_script(
            "return Chart.getChart(document.querySelector('#chart canvas')).data.datasets[0].data")


@pytest.fixture
def page(tmp_path: Path) -> Iterator[Page]:
    with open_browser(tmp_path) as browser:
        yield Page(browser)


@pytest.fixture
def node(cluster: Cluster) -> Node:
    return cluster[0]


def test_results_feeds_and_sql_are_shown_as_text(cluster: Cluster, page: Page) -> None:
    page.browser.get(cluster[0].url)
    page.shows("#health", "3 of 3 nodes up")
    meters = Meters(cluster[0])
    meters.send(reading(1, 1, 2), reading(2, 2, 3), MARKUP, feed=MARKUP, on_error="aside")
    page.shows("#window", "provisional")
    meters.send(reading(1, 3, 10), feed=MARKUP)
    page.draws(15)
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
    page.shows("#trouble", cluster[1].http_address)
    page.shows("#records", "unavailable")
    cluster[0].start()
    cluster[2].start()
    page.shows("#health", "3 of 3 nodes up")


def create_view(meters: Meters, columns: str, seconds: int = 10) -> None:
    meters.node.sql(f"""CREATE MATERIALIZED VIEW shown WITH (revise_every = '100 ms') AS SELECT {columns}
                        FROM TUMBLE({meters.table}, ts, INTERVAL '{seconds} seconds')
                        GROUP BY window_start, window_end, meter""")


def test_groups_that_a_view_does_not_select_are_all_counted(node: Node, page: Page) -> None:
    meters = Meters(node, view=False)
    create_view(meters, "window_end, sum(kw) AS kw")
    page.browser.get(node.url)
    meters.send(reading(1, 1, 2), reading(2, 1, 2), reading(3, 1, 5), feed="north")
    page.draws(9)
    meters.send(reading(2, 2, 3), feed="north")
    page.draws(12)
    page.shows("#window", "3 rows")
    meters.send(feed="north", progress=at(10))
    page.shows("#window", "final")
    page.draws(12)


def test_a_large_view_has_its_true_total_or_none_and_can_be_searched(node: Node, page: Page) -> None:
    meters = Meters(node)
    node.sql(f"CALL open_feed('{meters.table}', 'north')")
    node.sql(f"INSERT INTO {meters.table} SELECT m, '{at(1)}', m FROM generate_series(1, 120000) AS m")
    total = 120000 * 120001 // 2
    page.browser.get(node.url)
    page.draws(total)
    meters.send(reading(7, 2, 1), feed="north")
    page.shows("#window", "too many groups")
    page.draws(None)
    meters.send(feed="north", progress=at(10))
    page.draws(total + 1)
    page.shows("#window", "120,000 rows")
    assert page.text("#rows tbody tr").split() == ["120000", "120000.000"]
    page.search("70001")
    page.draws(70001)
    page.shows("#window", "1 row found")


def test_a_sparse_view_keeps_its_finals_across_a_reload_and_a_restart(cluster: Cluster, page: Page) -> None:
    meters = Meters(cluster[0])
    meters.send(reading(1, 1, 2), reading(1, 31, 3), feed="north", progress=at(1800))
    page.browser.get(cluster[0].url)
    page.draws(2, None, None, 3)
    meters.send(reading(1, 1801, 4), feed="north", progress=at(3000))
    page.draws(2, None, None, 3, None, None, None, 4)
    cluster[0].restart()
    eventually(lambda: meters.send(reading(1, 3001, 5), feed="north").status == 200)
    page.draws(2, None, None, 3, None, None, None, 4, None, None, None, 5)


def test_figures_that_cannot_be_known_are_not_shown(cluster: Cluster, page: Page) -> None:
    meters = Meters(cluster[0])
    meters.send(reading(1, 1), feed="north", progress=at(10))
    page.browser.get(cluster[0].url)
    page.shows("#feeds", "north")
    for node in cluster.nodes[1:]:
        node.kill()
    page.shows("#holding", "unavailable")
    assert page.text("#feeds") == ""
    for tile in "#rate", "#watermark", "#records":
        page.shows(tile, "unavailable")
    for node in cluster.nodes[1:]:
        node.start()
    page.shows("#records", "1")
    cluster[0].sql(f"DROP TABLE {meters.table} CASCADE")
    page.shows("#holding", "There is no table")
    page.shows("#window", "There is no view")
    assert [page.text(part) for part in ("#records output", "#feeds", "#rows")] == ["–", "", ""]


def test_the_editor_says_what_took_effect_and_shows_a_large_result_at_once(node: Node, page: Page) -> None:
    meters = Meters(node, view=False)
    page.browser.get(node.url)
    page.run_sql(f"INSERT INTO {meters.table} VALUES (1, '{at(1)}'); SELECT 1; SELECT 1 / 0")
    page.shows("#outcome", "Failed after 2 of the statements (INSERT 0 1, SELECT 1): division by zero")
    page.run_sql(f"INSERT INTO {meters.table} SELECT m, '{at(2)}' FROM generate_series(1, 1000000000) AS m")
    eventually(lambda: meters.count() > 1)
    page.find("#stop").click()
    page.shows("#outcome", "Cancelled. Records that had been written stay")

    page.run_sql("SELECT * FROM generate_series(1, 100000000000)")
    page.shows("#outcome", "The first 1,000 rows")
    page.run_sql("SELECT repeat('x', 10000), 1 / (900 - n) FROM generate_series(1, 1000) AS n")
    page.shows("#outcome", "division by zero")
    page.run_sql("SELECT repeat('x', 500) || 'end'")
    page.shows("#answer", "x…")
    page.find("#answer summary").click()
    page.shows("#answer", "x" * 500 + "end")


def test_a_group_is_found_by_search_or_keys_and_the_address_remembers(node: Node, page: Page) -> None:
    meters = Meters(node, view=False)
    create_view(meters, "window_end AS time, meter, sum(kw) AS kw")
    meters.send(*(reading(meter, second, meter) for meter in range(1, 201) for second in (1, 11)),
                feed="north", progress=at(20))
    page.browser.get(node.url)
    page.draws(20100, 20100)
    page.find("#chart canvas").send_keys(Keys.ARROW_LEFT)
    page.shows("#window", at(0)[11:19])
    page.find("#rows tbody tr").send_keys(Keys.ARROW_DOWN)
    page.browser.switch_to.active_element.send_keys(Keys.ENTER)
    page.draws(199, 199)
    page.search("17")
    page.draws(17, 17)

    page.run_sql("SELECT 42")
    eventually(lambda: "42" in page.browser.current_url.partition("sql=")[2])
    page.browser.refresh()
    page.draws(17, 17)
    assert page.find("#sql").get_property("value") == "SELECT 42"
    assert page.browser.get_log("browser") == []


def test_finals_stay_beside_many_open_windows_and_a_selection_holds(node: Node, page: Page) -> None:
    meters = Meters(node, view=False)
    create_view(meters, "window_end, meter, sum(kw) AS kw", seconds=1)
    meters.send(*(reading(1, second, 1 + (second > 4)) for second in range(45)), feed="north", progress=at(5))
    meters.send(reading(1, 44, 2), feed="north", progress=at(5))
    page.browser.get(node.url)
    page.draws(*[1] * 5, *[2] * 40)

    page.browser.execute_script("getSelection().selectAllChildren(document.querySelector('#rows td.number'))")
    meters.send(reading(9, 44, 7), feed="north", progress=at(5))
    page.draws(*[1] * 5, *[2] * 39, 9)
    assert page.browser.execute_script("return getSelection().toString()") == "1"
    page.browser.execute_script("getSelection().removeAllRanges()")
    page.shows("#rows", "7.000")


def test_as_many_pages_as_the_browser_has_connections_all_work(node: Node, page: Page) -> None:
    meters = Meters(node)
    meters.send(reading(1, 1, 2), feed="north")
    for number in range(6):
        if number:
            page.browser.switch_to.new_window("window")
        page.browser.get(node.url)
        page.draws(2)
    meters.send(reading(2, 1, 3), feed="north")
    for handle in page.browser.window_handles:
        page.browser.switch_to.window(handle)
        page.draws(5)
        page.shows("#records", "2")


def test_it_works_over_tls_with_a_login(make_cluster: Callable[..., Cluster], tmp_path: Path,
                                        page: Page) -> None:
    secret, password = tmp_path / "secret", tmp_path / "password"
    secret.write_text("a secret that the nodes share")
    password.write_text("adm1n")
    cluster = make_cluster(arguments=["--secret-file", secret])
    cluster.form("--secret-file", secret, "--admin-password-file", password)
    cluster[0].dsn += " user=admin password=adm1n"
    meters = Meters(cluster[0])
    page.browser.get(f"https://admin:adm1n@{cluster[0].http_address}/")
    page.run_sql(f"INSERT INTO {meters.table} VALUES (1, '{at(1)}', 2)")
    page.draws(2)
    eventually(lambda: "sql=INSERT" in page.browser.current_url)
    assert page.browser.get_log("browser") == []
