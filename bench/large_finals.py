#!/usr/bin/python3
"""Times the finals of a view that has a row for every meter, from the watermark to the last byte.

Its subscribers are on one node that merges no shard, beside the subscriber of a small view.
"""
import argparse
import shutil
import socket
import statistics
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from datetime import timedelta
from pathlib import Path

from old_windows import BEGIN, HERE, Cluster, generate

VIEWS = """
CREATE MATERIALIZED VIEW large AS
SELECT window_start, window_end, meter_id, count(*), sum(load_kw), max(voltage)
FROM HOP(readings, ts, '5 seconds', '10 minutes') GROUP BY 1, 2, 3;
CREATE MATERIALIZED VIEW small AS SELECT window_end, tariff, count(*)
FROM HOP(readings, ts, '5 seconds', '10 minutes') GROUP BY 1, 2;"""


class Subscriber:
    """Finds the ends of windows, and neither parses nor inflates, so that it is quicker than the node."""

    def __init__(self, address: str, view: str, after: str, coding: str) -> None:
        host, port = address.split(":")
        self.socket = socket.create_connection((host, int(port)))
        self.socket.sendall(f"GET /v1/subscribe?view={view}&emit=final&from={after} HTTP/1.1\r\n"
                            f"Host: {address}\r\nAccept-Encoding: {coding}\r\n\r\n".encode())
        self.buffer = bytearray(4 << 20)

    def await_final(self) -> tuple[float, float, int]:
        """When its first rows and its last byte came, and how many bytes it had."""
        first, size = 0.0, 0
        while count := self.socket.recv_into(self.buffer):
            size += count
            first = first or (time.monotonic() if count > 1000 else 0.0)
            if self.buffer.find(b'"more":false', max(count - 2000, 0), count) >= 0:
                return first, time.monotonic(), size
        raise ConnectionError("the subscription has ended")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--millrace", type=Path, default=HERE.parent / "build/release/bin/millrace")
    parser.add_argument("--work", type=Path, required=True, help="keeps the records for later runs")
    parser.add_argument("--meters", type=int, default=2_600_000)
    parser.add_argument("--nodes", type=int, default=8)
    parser.add_argument("--subscribers", type=int, default=2)
    parser.add_argument("--coding", choices=["identity", "gzip"], default="identity")
    parser.add_argument("--finals", type=int, default=7)
    parser.add_argument("--node-cores", help="as for taskset")
    parser.add_argument("--memory", default="6GiB")
    parser.add_argument("--base-port", type=int, default=27400)
    parser.set_defaults(seconds=20, by_meter=False)
    options = parser.parse_args()
    shutil.rmtree(options.work / "nodes", ignore_errors=True)
    (options.work / "nodes").mkdir(parents=True)
    records = generate(options, 1, options.meters)
    table = subprocess.check_output([options.millrace, "gen", "--format=sql", "--queries=0"], text=True)
    with ExitStack() as processes, ThreadPoolExecutor(options.subscribers + 1) as pool:
        cluster = Cluster(options, processes, options.nodes)
        cluster.sql(f"{table}{VIEWS}")
        cluster.command("feed", "readings", records)
        sealed = BEGIN + timedelta(seconds=30)
        cluster.sql(f"CALL seal('readings', '{sealed}');")
        time.sleep(5)
        mergers = cluster.sql("SELECT merger FROM millrace.shards").split()
        home = next(node for node in cluster.nodes if cluster.address(node) not in mergers)
        subscribers = [Subscriber(cluster.address(home, 2), view, f"{sealed:%FT%TZ}", options.coding)
                       for view in ["small"] + ["large"] * options.subscribers]
        figures: dict[str, list[float]] = {}
        for _ in range(options.finals):
            time.sleep(1)
            sealed += timedelta(seconds=5)
            before = cluster.metrics(home)
            finals = [pool.submit(subscriber.await_final) for subscriber in subscribers]
            began = time.monotonic()
            cluster.sql(f"CALL seal('readings', '{sealed}');")
            (_, small, _), *large = (final.result() for final in finals)
            first, last = min(one[0] for one in large), max(one[1] for one in large)
            used = {key: (value - before.get(key, 0)) / 1e6 for key, value in cluster.metrics(home).items()}
            workers = used.get("pane", 0) + used.get("scan", 0)
            for name, value in {"MB": large[0][2] / 1e6, "small view, s": small - began,
                                "first byte, s": first - began, "last byte, s": last - began,
                                "loop, CPU-s": used["loop"], "workers, CPU-s": workers}.items():
                figures.setdefault(name, []).append(value)
    print("; ".join(f"{name} {statistics.median(values):.2f}" for name, values in figures.items()))


if __name__ == "__main__":
    main()
