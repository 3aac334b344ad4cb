"""What senders and operators see of a cluster that is full, and of resends."""

import threading
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness.cluster import Cluster, eventually
from harness.meters import StrictMeters, at, ndjson, reading

FEED = 'north "east"'


@pytest.mark.parametrize("view", [False, True])
def test_an_operator_sees_which_feed_is_slowed_and_why(make_cluster: Callable[..., Cluster],
                                                       view: bool) -> None:
    cluster = make_cluster()
    cluster.slow_down_disks()
    cluster.form()
    meters = StrictMeters(cluster[0], view=view)
    body = "meter,ts,note\n" + "".join(f"{meter},{at(0)},{meter:0999}\n" for meter in range(4000))
    seen = threading.Event()

    def flood(writer: int) -> None:
        second = writer
        while not seen.is_set():
            second += 4
            meters.post(body.replace(at(0), at(second)), "text/csv", feed=FEED, on_error="aside")

    def metrics() -> str:
        return "".join(str(node.http("/metrics").body) for node in cluster.nodes)

    with ThreadPoolExecutor() as pool:
        writers = [pool.submit(flood, writer) for writer in range(4)]
        try:
            causes = "'load', 'earlier writes'" + ", 'finals'" * view
            [(feed, node)] = eventually(lambda: meters.node.sql(f"""SELECT feed, slowed_at FROM millrace.feeds
                WHERE waiting > interval '0 s' AND slowed_by IN ({causes})"""))
            assert feed == FEED and node in cluster.addresses
            eventually(lambda: f": {FEED}\n" in cluster.run("status").stdout.partition("Slowed by")[2])
            eventually(lambda: "millrace_feed_waiting_seconds{table=" in metrics())
        finally:
            seen.set()
        for writer in writers:
            writer.result()
    eventually(lambda: meters.node.sql("SELECT slowed_by, waiting FROM millrace.feeds") == [(None, None)])
    caught_up = "SELECT bool_and(finals_behind = interval '0 s') FROM millrace.shards"
    if view:
        eventually(lambda: meters.node.sql(caught_up) == [(True,)])


def test_a_resend_opens_no_feed_and_moves_no_progress(shared_cluster: Cluster, tmp_path: Path) -> None:
    meters = StrictMeters(shared_cluster[0])
    meters.send(reading(1, 0), feed="live", progress=at(10))
    eventually(meters.finals)
    meters.node.sql(f"CALL close_feed('{meters.table}', 'live')")
    # Enough records, and new enough, that they would move the watermark.
    records = [reading(1, 0), *(reading(meter, 100) for meter in range(10))]

    reply = meters.send(*records, feed="archive", resend="true").json()
    assert (reply["saved"], reply["duplicate"]) == (10, 1)
    assert meters.send(*records, resend="true").json()["duplicate"] == 11
    assert meters.send(reading(2, 0), feed="archive", resend="true").status == 422
    assert meters.aside("aside_reason, aside_feed") == [("late", "archive")]
    assert meters.send(reading(99, 100), feed="archive", resend="true", progress="now").status == 400

    meters.node.sql(f"""SET millrace.feed = 'archive'; SET millrace.resend = on;
                        INSERT INTO {meters.table} SELECT * FROM {meters.table}""")
    file = tmp_path / "records.ndjson"
    file.write_text(ndjson(records))
    assert "0 saved, 11 duplicate" in shared_cluster.run("feed", meters.table, file, "--resend").stdout

    assert meters.count() == 11 and meters.watermark() == at(10)
    feeds = meters.node.sql(f"SELECT feed FROM millrace.feeds WHERE table_name = '{meters.table}'")
    assert feeds == [("live",)]
