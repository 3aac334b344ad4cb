"""The console, in headless Chromium."""

from collections.abc import Callable, Iterator
from pathlib import Path

import pytest
from selenium.webdriver.common.keys import Keys

from harness.browser import MARKUP, Page, open_browser
from harness.cluster import Cluster, Node, eventually
from harness.meters import Meters, StrictMeters, at, reading
from harness.parquet import MEDIA_TYPE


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
    meters = StrictMeters(cluster[0])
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


def test_rows_are_downloaded_as_parquet(node: Node, page: Page, tmp_path: Path) -> None:
    page.browser.get(node.url)
    page.browser.execute_cdp_cmd("Browser.setDownloadBehavior",
                                 {"behavior": "allow", "downloadPath": str(tmp_path)})
    query = "SELECT * FROM generate_series(1, 5000)"
    page.search(query, "#sql")
    page.press("#download")
    page.shows("#outcome", "Downloaded")
    file, expected = tmp_path / "rows.parquet", node.http("/v1/sql", query, {"Accept": MEDIA_TYPE}).body
    eventually(lambda: file.exists() and file.read_bytes() == expected)
    page.search("SELECT 1 / 0", "#sql")
    page.press("#download")
    page.shows("#outcome", "division by zero")


def test_failures_are_there_to_watch(cluster: Cluster, page: Page) -> None:
    meters = StrictMeters(cluster[0])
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
    meters = StrictMeters(node, view=False)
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
    meters = StrictMeters(node)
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
    meters = StrictMeters(cluster[0])
    meters.send(reading(1, 1, 2), reading(1, 31, 3), feed="north", progress=at(1800))
    page.browser.get(cluster[0].url)
    page.draws(2, None, None, 3)
    meters.send(reading(1, 1801, 4), feed="north", progress=at(3000))
    page.draws(2, None, None, 3, None, None, None, 4)
    cluster[0].restart()
    eventually(lambda: meters.send(reading(1, 3001, 5), feed="north").status == 200)
    page.draws(2, None, None, 3, None, None, None, 4, None, None, None, 5)


@pytest.mark.slow
def test_figures_that_cannot_be_known_are_not_shown(cluster: Cluster, page: Page) -> None:
    meters = StrictMeters(cluster[0])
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
    page.press("#stop")
    page.shows("#outcome", "Cancelled. Records that had been written stay")

    page.run_sql("SELECT * FROM generate_series(1, 100000000000)")
    page.shows("#outcome", "The first 1,000 rows")
    page.run_sql("SELECT repeat('x', 10000), 1 / (900 - n) FROM generate_series(1, 1000) AS n")
    page.shows("#outcome", "division by zero")
    page.run_sql("SELECT repeat('x', 500) || 'end'")
    page.shows("#answer", "x…")
    page.press("#answer summary")
    page.shows("#answer", "x" * 500 + "end")


@pytest.mark.parametrize("gesture", ["double click", "key held in the editor", "key held on the button"])
def test_one_gesture_runs_a_statement_once(shared_cluster: Cluster, page: Page, gesture: str) -> None:
    meters = Meters(shared_cluster[0], view=False)
    meters.save(reading(1, 0, 60))
    page.browser.get(meters.node.url)
    page.search(f"UPDATE {meters.table} SET kw = kw * 10", "#sql")
    # A click goes to a place, so the button must not move when a panel above it grows.
    page.browser.execute_script("""document.querySelector('#run').style.cssText =
                                     'position: fixed; left: 0; top: 0; z-index: 9';
                                   document.querySelector(arguments[0]).focus()""",
                                "#sql" if "editor" in gesture else "#run")
    for count in 1, 2:
        if gesture == "double click":
            for step in "mousePressed", "mouseReleased":
                page.browser.execute_cdp_cmd("Input.dispatchMouseEvent", {
                    "type": step, "x": 15, "y": 15, "button": "left", "clickCount": count})
        else:
            page.browser.execute_cdp_cmd("Input.dispatchKeyEvent", {
                "type": "keyDown", "key": "Enter", "text": "\r", "windowsVirtualKeyCode": 13,
                "modifiers": 2 if "editor" in gesture else 0, "autoRepeat": count > 1})
        page.shows("#outcome", "UPDATE 1")
    assert meters.node.sql(f"SELECT kw FROM {meters.table}") == [(600,)]


def test_a_group_is_found_by_search_or_keys_and_the_address_remembers(node: Node, page: Page) -> None:
    meters = StrictMeters(node, view=False)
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
    meters = StrictMeters(node, view=False)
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


@pytest.mark.slow
def test_as_many_pages_as_the_browser_has_connections_all_work(node: Node, page: Page) -> None:
    meters = StrictMeters(node)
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
    secret.write_text("5e" * 32)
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


def shown_view(meters: Meters, columns: str = "meter, sum(kw) AS kw", where: str = "true",
               group: str = "meter", name: str = "shown") -> str:
    return f"""CREATE OR REPLACE MATERIALIZED VIEW {name} WITH (revise_every = '100 ms') AS
               SELECT window_end, {columns} FROM TUMBLE({meters.table}, ts, INTERVAL '10 seconds')
               WHERE {where} GROUP BY window_start, window_end, {group}"""


def test_a_replaced_view_is_read_again(node: Node, page: Page) -> None:
    meters = StrictMeters(node, view=False)
    node.sql(shown_view(meters))
    meters.save(reading(1, 1, 2), reading(2, 1, 3), reading(2, 11, 4), feed="north", progress=at(10))
    page.browser.get(node.url)
    page.draws(5, 4)
    node.sql(shown_view(meters, where="meter = 2"))
    page.draws(3, 4)
    page.shows("#change", "was replaced")


def test_an_alarm_that_cleared_while_the_node_was_away_goes(cluster: Cluster, page: Page) -> None:
    meters = StrictMeters(cluster[1], view=False)
    meters.node.sql(shown_view(meters, group="meter HAVING sum(kw) < 5"))
    meters.save(reading(1, 1, 2), feed="north")
    page.browser.get(cluster[0].url)
    page.draws(2)
    cluster[0].kill()
    meters.save(reading(1, 2, 9), feed="north")
    cluster[0].start()
    page.draws()
    page.shows("#window", "No window has rows")


def test_a_table_that_is_made_anew_has_none_of_the_old_windows(node: Node, page: Page) -> None:
    meters = StrictMeters(node, view=False)
    node.sql(shown_view(meters))
    meters.save(reading(1, 1, 2), feed="north", progress=at(10))
    page.browser.get(node.url)
    page.draws(2)
    node.sql(f"""DROP TABLE {meters.table} CASCADE;
                 CREATE TABLE {meters.table} (meter bigint, ts timestamptz, kw numeric(9,3),
                   PRIMARY KEY (meter, ts)) WITH (event_time = 'ts'); {shown_view(meters)}""")
    page.draws()
    page.shows("#change", "View shown")


def test_a_right_to_a_view_alone_shows_it(node: Node, page: Page) -> None:
    meters = StrictMeters(node)
    meters.save(reading(1, 1, 2), feed="north", progress=at(10))
    node.sql(f"""CREATE USER admin SUPERUSER PASSWORD 'adm1n'; CREATE USER ana PASSWORD 'pw';
                 GRANT SELECT ON {meters.view} TO ana""")
    page.browser.get(f"http://ana:pw@{node.http_address}/")
    page.draws(2)
    page.shows("#holding", "You may not read this table")


def test_an_open_window_that_fails_says_so_until_it_is_mended(node: Node, page: Page) -> None:
    meters = StrictMeters(node, view=False)
    node.sql(shown_view(meters, "meter, 100 / sum(kw) AS share"))
    meters.save(reading(1, 1, 2), reading(2, 1, 4), feed="north")
    page.browser.get(node.url)
    page.draws(75)
    meters.save(reading(1, 2, -2), feed="north")
    page.shows("#window", "division by zero")
    page.shows("#window", "failed so far")
    page.draws(0)
    page.browser.refresh()
    page.shows("#window", "division by zero")
    meters.save(reading(1, 3, 10), feed="north")
    page.draws(35)
    page.shows("#window", "provisional")


def test_a_search_compares_numbers_and_names_its_faults(node: Node, page: Page) -> None:
    meters = StrictMeters(node, view=False)
    node.sql(shown_view(meters, "kw, note, count(*) AS n", group="kw, note"))
    meters.save(reading(1, 1, 3, note="St Ives"), reading(2, 1, 30), reading(3, 1, 30), feed="north")
    page.browser.get(node.url)
    page.draws(3)
    for text, found in [("3", 1), ("kw = 30", 2), ("note = 'St Ives'", 1), ("30.0", 2), ("kw=3.00", 1)]:
        page.search(text)
        page.draws(found)
    page.search("kv=3")
    page.shows("#window", "there is no column kv")
    page.search("kw > 3")
    page.shows("#window", "column=value")


def test_numbers_in_json_are_shown_as_numbers(node: Node, page: Page) -> None:
    meters = StrictMeters(node, view=False)
    node.sql(f"CALL seal('{meters.table}', '{at(10)}')")
    meters.send(reading(1, 1, 1.5), on_error="aside")
    page.browser.get(node.url)
    page.run_sql("""SELECT '{"a": 9007199254740993, "b": 1.50}'::jsonb, '"1.50"'::jsonb""")
    page.shows("#answer", '{"a":9007199254740993,"b":1.50}\t"1.50"')
    page.shows("#aside", "late")
    page.press("#aside summary")
    page.shows("#aside", '"kw":1.500')


def test_what_is_being_read_does_not_stay_under_another_table(node: Node, page: Page) -> None:
    first, second = sorted((StrictMeters(node), StrictMeters(node)), key=lambda meters: meters.table)
    first.send(reading(1, 1, 2), "x" * 100, feed="north", on_error="aside")
    second.save(reading(1, 1, 7), feed="south")
    page.browser.get(node.url)
    page.shows("#aside", "invalid")
    page.shows("#rows", "2.000")
    page.press("#aside summary")
    page.browser.execute_script("""getSelection().selectAllChildren(document.querySelector('#rows td'));
                                   const choice = document.querySelector('#table');
                                   choice.value = arguments[0];
                                   choice.dispatchEvent(new Event('change'));""", second.table)
    page.shows("#reasons", "nothing")
    page.shows("#rows", "7.000")
    assert page.text("#aside") == ""


def test_the_page_says_what_it_left_out_and_what_changed(node: Node, page: Page) -> None:
    meters = StrictMeters(node, view=False)
    for name in "other", "shown":
        node.sql(shown_view(meters, name=name))
    meters.save(reading(1, 1, 2), reading(1, 11, 3), feed="north", progress=at(20))
    page.browser.get(f"{node.url}/#view=shown")
    page.draws(2, 3)
    page.find("#chart canvas").send_keys(Keys.ARROW_LEFT)
    page.shows("#rows", "2.000")
    meters.save(*(reading(1, 10 * window) for window in range(2, 31)), feed="north", progress=at(310))
    page.shows("#window", "no longer on the chart")

    node.sql("ALTER MATERIALIZED VIEW shown RENAME TO renamed")
    page.shows("#change", "View shown was renamed to renamed")
    assert page.find("#view").get_property("value") == "renamed"
    node.sql("DROP MATERIALIZED VIEW renamed")
    page.shows("#change", "View renamed is gone")

    node.sql("; ".join(f"CALL open_feed('{meters.table}', 'feed {number}')" for number in range(231)))
    page.shows("#holding", "The first 200 of 232 feeds")
    page.run_sql(f"SELECT {','.join('n' * 100)} FROM generate_series(1, 1000) AS n")
    page.shows("#outcome", "The first 300 rows")


def test_rows_from_before_the_chart_are_not_denied_and_can_be_reached(node: Node, page: Page) -> None:
    meters = StrictMeters(node, view=False)
    node.sql(shown_view(meters, group="meter HAVING sum(kw) > 5"))
    meters.save(reading(1, 1, 9), reading(1, 1001, 1), feed="north", progress=at(1010))
    page.browser.get(node.url)
    page.shows("#window", "No window has rows since")
    page.press("#older")
    page.draws(9)


def test_an_alarm_that_has_cleared_is_not_the_newest_result(node: Node, page: Page) -> None:
    meters = StrictMeters(node, view=False)
    node.sql(shown_view(meters, group="meter HAVING sum(kw) > 5"))
    meters.save(reading(1, 1, 9), feed="north", progress=at(10))
    page.browser.get(node.url)
    page.shows("#rows", "9.000")
    meters.save(reading(1, 11, 1), feed="north", progress=at(30))
    page.shows("#window", "No rows from")
    assert at(30)[11:19] in page.text("#window") and page.text("#rows") == ""
    assert [label[-8:] for label in page.chart("labels")] == [at(end)[11:19] for end in (10, 20, 30)]
    page.find("#chart canvas").send_keys(Keys.ARROW_LEFT)
    page.shows("#rows", "9.000")


# Lists the subscriptions in `asked`. While `isMuted`, they stay open and nothing comes through them.
TAP = """
    window.asked = [];
    const original = fetch;
    window.fetch = async (address, options) => {
      const response = await original(address, options);
      if (!String(address).includes('v1/subscribe')) return response;
      asked.push(String(address));
      const transform = (bytes, out) => window.isMuted || out.enqueue(bytes);
      return new Response(response.body.pipeThrough(new TransformStream({transform})));
    };"""


def test_a_subscription_that_goes_silent_is_marked_and_made_anew(node: Node, page: Page) -> None:
    meters = StrictMeters(node)
    meters.save(reading(1, 1, 2), feed="north")
    page.browser.execute_cdp_cmd("Page.addScriptToEvaluateOnNewDocument", {"source": TAP})
    page.browser.get(node.url)
    page.draws(2)
    page.shows("#health", "3 of 3 nodes up")
    green = page.find("#health").value_of_css_property("color")
    page.browser.execute_script("window.isMuted = true")
    meters.save(reading(2, 1, 3), feed="north")
    page.shows("#progress", "gone silent")
    assert page.find("#health").value_of_css_property("color") != green
    page.browser.execute_script("window.isMuted = false")
    page.draws(5)
    eventually(lambda: page.find("#health").value_of_css_property("color") == green)


def test_a_link_opens_the_view_that_it_names_or_none(node: Node, page: Page) -> None:
    first, second = sorted((StrictMeters(node), StrictMeters(node)), key=lambda meters: meters.table)
    first.save(reading(1, 1, 2), feed="north")
    second.save(reading(1, 1, 7), feed="north")
    page.browser.get(f"{node.url}/#view=shown")
    page.shows("#window", "There is no view shown")
    assert page.bars() == [] and page.find("#view").get_property("value") == ""
    node.sql(shown_view(second))
    page.draws(7)
    assert page.find("#table").get_property("value") == second.table

    page.browser.get(f"{node.url}/#table=absent")
    page.shows("#holding", "There is no table absent")
    assert page.bars() == []
    page.find("#table").send_keys(first.table)
    page.draws(2)


def test_a_new_address_is_not_overwritten_by_the_last_choice(node: Node, page: Page) -> None:
    StrictMeters(node).save(reading(1, 1, 2), feed="north")
    page.browser.get(node.url)
    address = page.browser.execute_async_script("""
        const done = arguments[0];
        import('/console/address.js').then(({remember}) => {
          onhashchange = null;  // As if the reload were slow.
          remember('table', 'old');
          location.hash = 'table=new';
          setTimeout(() => done(location.hash), 300);
        });""")
    assert address == "#table=new"


def test_a_row_that_no_longer_meets_the_search_goes(node: Node, page: Page) -> None:
    meters = StrictMeters(node, view=False)
    node.sql(shown_view(meters, "meter, count(*) AS n"))
    meters.save(reading(1, 1), reading(2, 1), feed="north")
    page.browser.get(f"{node.url}/#view=shown&search=n%3D1")
    page.shows("#window", "2 rows found")
    meters.save(reading(1, 2), feed="north")
    page.shows("#window", "1 row found")
    assert page.text("#rows tbody").split() == ["2", "1"]


def test_late_records_restate_the_chart_and_remove_its_rows(node: Node, page: Page) -> None:
    meters = Meters(node, ", allowed_lateness = 'forever'", view=False)
    node.sql(shown_view(meters, group="meter HAVING sum(kw) < 5"))
    meters.save(reading(1, 1001, 1), reading(1, 1021, 2), reading(2, 1021, 4),
                feed="north", progress=at(1030))
    page.browser.get(node.url)
    page.draws(1, None, 6)
    meters.save(reading(1, 1, 4), reading(1, 1011, 3), reading(2, 1022, 9), feed="north")
    page.draws(1, 3, 2)
    page.shows("#window", "restated")
    assert page.text("#rows tbody").split() == ["1", "2.000"]


def test_a_period_that_has_changed_is_read_again(node: Node, page: Page) -> None:
    meters = Meters(node, ", allowed_lateness = 'forever'", view=False)
    node.sql(shown_view(meters, group="meter HAVING sum(kw) < 5").replace(
        "WITH (", "WITH (restate_within = '10 seconds', "))
    meters.save(reading(1, 1, 1), reading(1, 11, 2), reading(1, 31, 3), reading(1, 61, 4),
                feed="north", progress=at(70))
    page.browser.execute_cdp_cmd("Page.addScriptToEvaluateOnNewDocument", {"source": TAP})
    page.browser.get(node.url)
    page.draws(1, 2, None, 3, None, None, 4)
    meters.save(reading(1, 2, 1), reading(1, 12, 9), reading(1, 21, 4), feed="north")
    page.draws(2, None, 4, 3, None, None, 4)
    meters.save(reading(1, 71, 1), feed="north", progress=at(80))
    page.draws(2, None, 4, 3, None, None, 4, 1)
    assert any("emit=final" in address for address in page.browser.execute_script("return asked"))
    assert page.browser.get_log("browser") == []


def test_an_event_source_outlasts_a_node_that_cannot_serve_it(cluster: Cluster, page: Page) -> None:
    meters = StrictMeters(cluster[0])
    meters.save(reading(1, 1, 2), feed="north")
    page.browser.get(f"{cluster[0].url}/health")
    page.browser.execute_script("""window.got = [];
        new EventSource(arguments[0]).onmessage = ({data}) => got.push(JSON.parse(data));""",
                                f"/v1/subscribe?view={meters.view}&emit=final")

    def got(kind: str) -> bool:
        return any(message["type"] == kind for message in page.browser.execute_script("return got"))

    eventually(lambda: got("progress"))
    for node in cluster.nodes:
        node.kill()
    cluster[0].wipe()
    cluster[0].start()
    eventually(lambda: got("error"))
    for node in cluster.nodes[1:]:
        node.start()
    cluster.await_health()
    meters.save(feed="north", progress=at(10))
    eventually(lambda: got("window"))


def test_a_view_of_rows_shows_each_record(node: Node, page: Page) -> None:
    meters = Meters(node, view=False)
    node.sql(f"CREATE MATERIALIZED VIEW high AS SELECT * FROM {meters.table} WHERE kw > 1")
    page.browser.get(node.url)
    meters.save(reading(1, 1.25, 2, note=MARKUP), reading(1, 1.5, 3, extra={"a": 1}), reading(2, 1, 1),
                feed="f")
    page.shows("#window", "provisional")
    page.draws(5)
    meters.save(feed="f", progress=at(2))
    page.shows("#window", "final")
    page.shows("#window", "2 rows")
    page.shows("#rows", MARKUP)
    page.shows("#rows", '{"a":')
    node.sql(f"UPDATE {meters.table} SET kw = 0 WHERE kw = 3")
    page.draws(2)
    assert page.browser.get_log("browser") == []
