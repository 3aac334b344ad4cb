#!/usr/bin/env python3
"""What 400 subscribers of one view cost with a row policy each, against the same conditions as filters.

Usage: PYTHONPATH=tests bench/policies.py DIR
"""

import json
import sys
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from pathlib import Path
from typing import Any
from urllib.parse import urlencode

from harness.cluster import Cluster
from harness.logins import basic
from harness.meters import at, next_with, stream

USERS, FEEDERS, WINDOWS, ROUNDS = 400, 20_000, 20, 6


def processor_seconds(cluster: Cluster) -> float:
    pages = (node.http("/metrics", headers=basic("root", "root")).body.decode() for node in cluster.nodes)
    return sum(float(line.split()[1]) for page in pages for line in page.splitlines()
               if line.startswith("process_cpu_seconds_total"))


def run(cluster: Cluster, statement: str) -> None:
    cluster[0].sql(statement, user="root", password="root")


def measure(cluster: Cluster, way: str, first_window: int) -> tuple[float, float]:
    """The nodes' processor time for subscribing, and for each window."""
    verb = "ENABLE" if way == "policies" else "DISABLE"
    run(cluster, f"ALTER MATERIALIZED VIEW load {verb} ROW LEVEL SECURITY")
    began = processor_seconds(cluster)
    with ExitStack() as streams, ThreadPoolExecutor(8) as pool:
        def subscribe(user: int) -> Iterator[Any]:
            query = {"view": "load", "emit": "final", "from": at(first_window)}
            query |= {"where": f"district = {user}"} if way == "filters" else {}
            return map(json.loads, streams.enter_context(
                stream(cluster[user % 3], f"/v1/subscribe?{urlencode(query)}", basic(f"op{user}", "op"))))

        subscribers = list(pool.map(subscribe, range(0 if way == "nobody" else USERS)))
        subscribed = processor_seconds(cluster)
        for window in range(first_window, first_window + WINDOWS):
            run(cluster, f"""INSERT INTO readings SELECT n, '{at(window)}', n % {USERS}, n
                             FROM generate_series(1, {FEEDERS}) n;
                             CALL seal('readings', '{at(window + 1)}')""")
            for user, messages in enumerate(subscribers):
                rows = next_with(messages, type="window")["rows"]
                assert [row["district"] for row in rows] == [user] * (FEEDERS // USERS)
        ended = processor_seconds(cluster)
    return subscribed - began, (ended - subscribed) / WINDOWS


def main() -> None:
    with closing(Cluster(Path(sys.argv[1]).resolve())) as cluster:
        cluster.form()
        cluster[0].sql("CREATE USER root PASSWORD 'root'")
        run(cluster, """CREATE TABLE readings (feeder int, ts timestamptz, district int, kw int,
                                               PRIMARY KEY (feeder, ts)) WITH (event_time = ts);
                        CREATE MATERIALIZED VIEW load AS SELECT window_end, district, feeder, sum(kw)
                        FROM TUMBLE(readings, ts, '1 second') GROUP BY 1, 2, 3;
                        CREATE ROLE operators; GRANT SELECT ON load TO operators""")
        for user in range(USERS):
            run(cluster, f"""CREATE USER op{user} PASSWORD 'op' IN ROLE operators;
                             CREATE POLICY op{user} ON load TO op{user} USING (district = {user})""")
        for turn, way in enumerate(["nobody", "filters", "policies"] * ROUNDS):
            subscribing, window = measure(cluster, way, turn * WINDOWS)
            print(f"{way:9} {subscribing * 1000:6.0f} ms to subscribe, {window * 1000:5.1f} ms a window")


if __name__ == "__main__":
    main()
