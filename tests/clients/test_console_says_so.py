"""The console says when it holds results back, rounds a number or cannot tell why a view has left."""

from pathlib import Path

from harness.browser import Page, open_browser
from harness.cluster import Cluster, eventually
from harness.meters import StrictMeters, reading
from harness.staff import Staff

TOOLTIP = """return Chart.getChart(document.querySelector('#chart canvas'))
                 .config.options.plugins.tooltip.callbacks.label({raw: arguments[0]})"""
NOTICE = "return getComputedStyle(document.querySelector('#detail'), '::after').content"


def test_pauses_roundings_and_revocations_are_told(cluster: Cluster, tmp_path: Path) -> None:
    staff = Staff(cluster)
    staff.run("GRANT SELECT ON total TO ann; INSERT INTO readings VALUES (1, '2025-01-01Z', 77)")
    with open_browser(tmp_path) as browser:
        page = Page(browser)
        browser.get(cluster[0].url.replace("//", "//ann:ann@"))
        page.shows("#rows", "77")
        assert [browser.execute_script(TOOLTIP, number) for number in (1234567890123, 0.25, 1 / 3)] == [
            "1,234,567,890,123", "0.25", "≈ 0.333333333333"]

        browser.execute_script("getSelection().selectAllChildren(document.querySelector('#rows'))")
        staff.run("INSERT INTO readings VALUES (2, '2025-01-01Z', 11)")
        eventually(lambda: "Paused" in browser.execute_script(NOTICE))
        browser.execute_script("getSelection().removeAllRanges()")
        page.shows("#rows", "88")
        assert "Paused" not in browser.execute_script(NOTICE)

        staff.run("REVOKE SELECT ON total FROM ann")
        page.shows("#change", "View total is gone, or you may no longer read it.")


def test_the_editor_writes_only_under_run_and_shares_no_secret(cluster: Cluster, tmp_path: Path) -> None:
    cluster[0].sql("CREATE TABLE counts AS SELECT 14 AS n")
    with open_browser(tmp_path) as browser:
        page = Page(browser)
        browser.get(cluster[0].url)
        page.shows("#health", "nodes up")
        for text, outcome in [
                ("UPDATE counts SET n = n * 10; TABLE counts", "A download runs no writes"),
                ("SELECT 1,\n,", "(line 2, column 1)"),
                ("BEGIN READ WRITE; UPDATE counts SET n = 0; COMMIT; TABLE counts", "runs no writes"),
                ("SELECT 1 / (300000 - g), md5(g::text) FROM generate_series(1, 400000) g",
                 "The file broke off")]:
            page.search(text, "#sql")
            page.press("#download")
            page.shows("#outcome", outcome)
        assert cluster[0].sql("TABLE counts") == [(14,)]
        page.run_sql("COPY counts TO STDOUT (FORMAT parquet)")
        page.shows("#outcome", "Use Download")

        eventually(lambda: "sql=COPY" in browser.current_url)
        page.search("CREATE PUBLICATION p FOR TABLE v WITH (url = 'https://ann:hushed@pager')", "#sql")
        eventually(lambda: "sql=" not in browser.current_url)


def test_a_feed_is_said_to_hold_the_watermark_and_not_the_finals(cluster: Cluster, tmp_path: Path) -> None:
    StrictMeters(cluster[0]).save(reading(1, 1), feed="north")
    with open_browser(tmp_path) as browser:
        browser.get(cluster[0].url)
        Page(browser).shows("#progress", "waiting for feed north · final through")
