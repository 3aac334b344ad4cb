"""A table and a view that move into a schema, as Kafka, a webhook, `watch` and the console see them."""

from contextlib import closing
from pathlib import Path

from harness.broker import Broker
from harness.browser import Page, open_browser
from harness.cluster import Cluster, eventually
from harness.meters import StrictMeters, at, reading
from harness.published import Destinations, messages_in
from harness.topics import Topic


def move(meters: StrictMeters, schema: str) -> None:
    """Leaves a namesake of the table in public."""
    meters.node.sql(f"""CREATE SCHEMA {schema}; ALTER TABLE {meters.table} SET SCHEMA {schema};
                        ALTER MATERIALIZED VIEW {meters.view} SET SCHEMA {schema};
                        CREATE TABLE {meters.table} (ts timestamptz PRIMARY KEY) WITH (event_time = ts)""")


def test_records_go_on_from_kafka_to_a_webhook(cluster: Cluster, destinations: Destinations) -> None:
    with closing(Broker()) as broker:
        topic = Topic(cluster[0], broker, 1)
        topic.subscribe()
        topic.produce(0, [1])
        eventually(lambda: topic.count() == 5)
        move(topic, "grid")
        table, view = f"grid.{topic.table}", f"grid.{topic.view}"
        topic.node.sql(f"""CREATE PUBLICATION alarms FOR TABLE {view}
                           WITH (connector = 'webhook', url = '{destinations.receiver.url}')""")
        topic.produce(0, [2, *range(10, 60)])
        first = eventually(lambda: list(messages_in(list(destinations.receiver.posts))))[0]
        assert (first["view"], [row["kw"] for row in first["rows"]]) == (view, [2] * 5)
        assert set(topic.readers("table_name")) == {(table,)}
        assert topic.count() == 0
        watched = cluster.run("watch", view, "--emit", "final", "--json", "--finals", 1, "--from", at(0))
        assert view in watched.stdout


def test_the_console_shows_its_results_and_records_set_aside(cluster: Cluster, tmp_path: Path) -> None:
    meters = StrictMeters(cluster[0])
    meters.send(reading(1, 1, 12), "spoilt", feed="f", on_error="aside", progress=at(10))
    move(meters, '"A.b"')
    with open_browser(tmp_path) as browser:
        browser.get(f'{cluster[0].url}/#view="A.b".{meters.view}')
        page = Page(browser)
        page.shows("#rows", "12.000")
        page.shows("#records", "1")
        page.shows("#aside", "spoilt")
