"""The console's lists and filters, in headless Chromium."""

from collections.abc import Iterator
from datetime import datetime, timedelta
from pathlib import Path

import pytest
from selenium.webdriver.common.keys import Keys

from harness.browser import MARKUP, Page, open_browser
from harness.cluster import Cluster, Port, eventually
from harness.meters import Meters, StrictMeters, at, reading, stream
from harness.s3 import URL, StandIn, held_up


@pytest.fixture
def page(tmp_path: Path) -> Iterator[Page]:
    with open_browser(tmp_path / "profile") as browser:
        yield Page(browser)
        assert browser.find_elements("tag name", "img") == []


def test_views_are_searched_sorted_and_opened(cluster: Cluster, page: Page) -> None:
    meters = StrictMeters(cluster[0], view=False)
    query = meters.select("TUMBLE({table}, ts, INTERVAL '10 seconds')")
    names = [f"v{number:03}" for number in range(120)] + [f"z{MARKUP}"]
    meters.node.sql("; ".join(f'CREATE MATERIALIZED VIEW "{name}" AS {query} HAVING sum(kw) > {1000 + number}'
                              for number, name in enumerate(names)))
    meters.save(reading(1, 1, 5000), reading(2, 1, 1050), feed="north", progress=at(10))
    page.browser.get(f"{meters.node.url}/#view=v110&page=views")
    page.shows("#listed", "The first 100 of 121 views")
    page.press("#longer")
    page.shows("#list", MARKUP)
    assert meters.node.sql("SELECT max(subscribers) FROM millrace.views") == [(0,)]   # None is on show.
    with stream(meters.node, "/v1/subscribe?view=v110"):
        page.find("#order").send_keys("subscribers")
        page.shows("#list tbody tr", "v110")
    page.shows("#list tbody tr", at(10)[11:19])
    page.search("'%\\", "#find")
    page.shows("#listed", "0 views found")
    page.search("having 1120", "#find")
    page.shows("#listed", "1 view found")
    eventually(lambda: "1120" in page.browser.current_url.partition("find=")[2])
    page.browser.refresh()
    page.shows("#list tbody tr", MARKUP)
    page.press("#list summary")
    page.shows("#list", "HAVING sum(kw) > 1120")
    assert page.browser.find_elements("tag name", "img") == []
    address = page.find("#list a").get_property("href")
    page.browser.switch_to.new_window("window")
    page.browser.get(address)
    page.draws(5000)
    assert page.browser.get_log("browser") == []


def test_the_view_of_just_that_name_is_found_first(cluster: Cluster, page: Page) -> None:
    meters = Meters(cluster[0], view=False)
    for name in "average_voltage", "voltage":
        meters.create_view(name, "TUMBLE({table}, ts, INTERVAL '10 seconds')")
    page.browser.get(f"{meters.node.url}/#page=views&find=Voltage")
    page.shows("#listed", "2 views found")
    assert page.text("#list tbody a") == "voltage"


def test_a_roll_up_without_panes_lags_until_it_is_saved(cluster: Cluster, page: Page) -> None:
    """Nobody subscribes, and there are thirty million windows to save."""
    node = cluster[0]
    node.sql("""CREATE TABLE t (ts timestamptz PRIMARY KEY) WITH (event_time = ts, partitions = 1);
                CREATE MATERIALIZED VIEW seconds WITH (retention = '50 years') AS
                SELECT window_start, count(*) AS n FROM TUMBLE(t, ts, '1 second') GROUP BY 1;
                CREATE MATERIALIZED VIEW hours WITH (retention = '50 years') AS
                SELECT window_start, sum(n) AS n
                FROM HOP(seconds, window_start, '1 second', '1 hour') GROUP BY 1;
                CREATE MATERIALIZED VIEW days AS
                SELECT window_start, count(*) FROM TUMBLE(t, ts, '1 day') GROUP BY 1""")
    node.sql("""INSERT INTO t SELECT timestamptz '2025-01-01Z' + g * interval '1 hour'
                FROM generate_series(0, 364 * 24) g""")
    node.sql("CALL seal('t', '2026-01-01Z')")
    eventually(lambda: node.sql("""SELECT final_through = saved_through, finals_behind > '30 days'
                                   FROM millrace.views WHERE view_name = 'hours'""") == [(True, True)])
    page.browser.get(f"{node.url}/#page=views")
    page.shows("#listed", "3 views")
    page.find("#order").send_keys("lag")
    page.shows("#list tbody a", "hours")
    assert "2025-" in page.text("#list tbody tr")


def test_an_empty_month_is_not_labelled_with_a_guess(cluster: Cluster, page: Page) -> None:
    meters = Meters(cluster[0], view=False)
    meters.create_view("monthly", "TUMBLE({table}, ts, INTERVAL '1 month')")
    meters.node.sql(f"INSERT INTO {meters.table} VALUES (1, '2025-01-05Z', 1), (1, '2025-03-05Z', 2)")
    meters.node.sql(f"CALL seal('{meters.table}', '2025-04-01Z')")
    page.browser.get(f"{meters.node.url}/#view=monthly")
    page.draws(1, None, 2)
    assert [label[:10] for label in page.chart("labels")] == ["2025-02-01", "", "2025-04-01"]


def test_the_page_opens_at_a_table_that_has_a_view(cluster: Cluster, page: Page) -> None:
    cluster[0].sql("CREATE TABLE a_price (since timestamptz PRIMARY KEY) WITH (valid_from = 'since')")
    meters = Meters(cluster[0])
    page.browser.get(meters.node.url)
    assert eventually(lambda: page.find("#table").get_attribute("value")) == meters.table


def test_the_list_of_views_is_sent_only_when_the_catalog_has_changed(cluster: Cluster) -> None:
    node = cluster[0]

    def tag() -> dict[str, str]:
        return {"If-None-Match": node.http("/v1/views").headers["ETag"]}

    eventually(lambda: node.http("/v1/views", headers=tag()).status == 304)
    before = tag()
    view = Meters(node).view
    assert node.http("/v1/views", headers=before).json()["views"][0]["name"] == view


def test_records_set_aside_have_causes_and_filters(cluster: Cluster, page: Page) -> None:
    meters = StrictMeters(cluster[0], view=False)
    meters.save(reading(1, 21), feed="north")
    meters.node.sql(f"CALL seal('{meters.table}', '{at(10)}')")
    meters.send(reading(4711, 1), reading(1, 21, 2), feed="north", on_error="aside")
    meters.send(reading(2, 2), reading(3, 21, MARKUP), feed="it's", on_error="aside")
    with meters.node.connect() as connection:
        connection.execute("SET millrace.on_error = 'aside'")
        with connection.cursor().copy(f"COPY {meters.table} (meter, ts) FROM STDIN") as copy:
            copy.write("5\tnoon\n")
    page.browser.get(meters.node.url)
    page.shows("#reasons", "2 late")
    page.shows("#aside", 'line 1, column "ts"')
    page.shows("#aside", "already saved with other values")
    page.shows("#aside", 'line 2, column "kw"')
    for shown, found in ("ALLOWED_late", "2 late"), (at(1), "1 late"), ("other val", "1 conflict"):
        page.search(shown, "#aside-search")
        page.shows("#reasons", f"with these filters: {found}.")
    set_aside_at = page.text("#aside td")
    page.search("no such text", "#aside-search")
    page.shows("#reasons", "with these filters: nothing.")
    page.search(set_aside_at, "#aside-search")
    page.shows("#aside", set_aside_at)
    page.search("4711", "#aside-search")
    page.shows("#reasons", "with these filters: 1 late.")
    page.search("", "#aside-search")
    page.search("it's", "#aside-feed")
    page.find("#aside-reason").send_keys("conflict")
    page.shows("#reasons", "with these filters: nothing.")
    page.search("nor", "#aside-feed")
    eventually(lambda: "aside-feed=nor" in page.browser.current_url)
    page.browser.refresh()
    page.shows("#reasons", "with these filters: 1 conflict.")
    assert "late" not in page.text("#aside")


def test_tables_publications_and_their_troubles_are_listed(cluster: Cluster, page: Page) -> None:
    meters, closed = StrictMeters(cluster[0]), Port()
    for name, more in ("topology", f", colocate_with = '{meters.table}'"), (MARKUP, ""):
        meters.node.sql(f"""CREATE TABLE "{name}" (meter bigint, since timestamptz,
                            PRIMARY KEY (meter, since)) WITH (valid_from = 'since'{more})""")
    meters.node.sql(f"""CREATE PUBLICATION "{MARKUP}" FOR TABLE {meters.view}
                        WITH (connector = 'webhook', url = 'http://{closed}/')""")
    meters.save(reading(1, 1), reading(2, 1), reading(3, 1), feed="north", progress=at(10))
    meters.node.sql(f"""CALL erase('{meters.table}', '[{{"meter": 1}}, {{"meter": 2}}]')""")
    page.browser.get(f"{meters.node.url}/#page=tables")
    for words in f"topology\tdimension of {meters.table}", f"{MARKUP}\tsmall dimension", "2 hidden":
        page.shows("#list", words)
    page.press("nav [value=publications]")
    page.shows("#list", f"{MARKUP}\t{meters.view}\twebhook")
    page.shows("#list", "failing")


def test_a_backup_shows_its_progress_and_then_its_outcome(cluster: Cluster, page: Page, bucket: StandIn,
                                                          tmp_path: Path) -> None:
    Meters(cluster[0]).save(*(reading(meter, 1) for meter in range(100)))
    page.browser.get(f"{cluster[0].url}/#page=backups")
    page.shows("#listed", "No node has heard of a backup")
    with held_up(bucket, "PUT data/.*/0/.*image", cluster, "backup", URL):
        page.shows("#list", "running\t3 of 4")
    page.shows("#list", "succeeded\t4 of 4")
    page.shows("#list", "0001-")
    assert cluster[1].metric("millrace_backup_last_success_timestamp_seconds") > 0

    assert cluster.run("backup", tmp_path, check=False).returncode == 1  # It is not empty.
    page.shows("#list tbody tr", "failed")
    assert cluster[1].metric("millrace_backups_failed_total") == 1
    cluster[1].restart()
    cluster.await_health()
    outcomes = "SELECT state, error IS NULL FROM millrace.backups ORDER BY began_at"
    eventually(lambda: cluster[1].sql(outcomes) == [("succeeded", True), ("failed", False)])
    cluster[1].sql("CREATE USER boss SUPERUSER PASSWORD 'pw'; CREATE USER ana PASSWORD 'pw'")
    assert cluster[1].sql(outcomes, user="ana", password="pw") == []


def test_links_and_the_back_button_keep_the_draft(cluster: Cluster, page: Page) -> None:
    first, second = sorted((Meters(cluster[0]), Meters(cluster[0])), key=lambda meters: meters.table)
    draft = "ALTER USER ann PASSWORD 'not in the address'"
    page.browser.get(cluster[0].url)
    page.shows("#view", first.view)
    page.search(draft, "#sql")
    page.press("nav [value=views]")
    page.shows("#list", second.view)
    page.press("#list tbody tr:last-child a")
    page.shows("#view", second.view)
    page.browser.back()
    page.shows("body", "2 views")
    page.browser.back()
    page.shows("#view", first.view)
    assert page.find("#sql").is_displayed() and page.find("#sql").get_property("value") == draft
    page.browser.forward()
    page.shows("body", "2 views")

    page.press("#list summary")
    assert eventually(lambda: page.browser.execute_script(
        "return list.matches('.held') && getComputedStyle(list, '::after').position")) == "fixed"


def test_costs_that_are_not_known_are_not_shown_as_zero(cluster: Cluster, page: Page) -> None:
    meters = Meters(cluster[0])
    for node in cluster.nodes[1:]:
        node.kill()
    costs = "SELECT cpu_seconds, memory_bytes FROM millrace.views"
    eventually(lambda: cluster[0].http("/v1/sql", costs).json().get("rows") == [[None, None]])
    page.browser.get(f"{cluster[0].url}/#page=views")
    page.shows("#list", meters.view)
    assert "0 B" not in page.text("#list")


def test_a_syntax_error_has_a_place_and_a_bouncing_key_runs_once(cluster: Cluster, page: Page) -> None:
    cluster[0].sql("CREATE TABLE n (id int PRIMARY KEY, n int); INSERT INTO n VALUES (1, 0)")
    page.browser.get(cluster[0].url)
    page.shows("#health", "nodes up")
    page.run_sql("SELECT 'ä', /* ö */ 1,\n  2,, 3")
    page.shows("#outcome", 'syntax error at or near "," (line 2, column 5)')
    page.search("UPDATE n SET n = n + 1", "#sql")
    # The page's clock stands still, so the second press is early however long the first has taken.
    page.browser.execute_script("const now = performance.now(); performance.now = () => now")
    for _ in range(2):
        page.find("#sql").send_keys(Keys.CONTROL + Keys.ENTER)
        page.shows("#outcome", "UPDATE 1")
    assert cluster[0].sql("SELECT n FROM n") == [(1,)]


def test_labels_tell_windows_apart_and_colours_follow_the_scheme(cluster: Cluster, page: Page) -> None:
    meters = StrictMeters(cluster[0], view=False)
    meters.create_view("brief", "TUMBLE({table}, ts, INTERVAL '250 milliseconds')")
    meters.create_view("daily", "TUMBLE({table}, ts, INTERVAL '1 day')")
    meters.save(reading(1, 0.1), reading(1, 0.3), feed="north", progress=at(0.5))
    page.browser.get(f"{meters.node.url}/#view=brief")
    page.draws(1, 1)
    assert [label[-4:] for label in page.chart("labels")] == [".250", ".500"]
    page.find("#view").send_keys("daily")
    day = datetime.fromisoformat(at(0)).date()
    page.shows("#window", f"{day} 00:00:00 to {day + timedelta(days=1)} 00:00:00")

    tile_colour = "return Chart.getChart(document.querySelector('#rate canvas')).data.datasets[0].borderColor"
    for scheme, final in ("dark", "#4d9fe0"), ("light", "#1f6fb2"):
        page.browser.execute_cdp_cmd("Emulation.setEmulatedMedia",
                                     {"features": [{"name": "prefers-color-scheme", "value": scheme}]})
        eventually(lambda: page.browser.execute_script(tile_colour) == final)
        provisional = {"dark": "#e5a92e", "light": "#9a6400"}[scheme]
        eventually(lambda: page.chart("datasets[0].borderColor") == [provisional])
