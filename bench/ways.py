#!/usr/bin/python3
"""Times each way in and out, on one record and on many, and prints a Markdown table.

It starts three nodes of its own. The records are the `grid` workload's.
"""

import argparse
import gzip
import http.client
import itertools
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "tests"))
from cluster import PROGRAM, Cluster, millrace  # noqa: E402

SMALL_REPEATS = 100
VIEW = """CREATE MATERIALIZED VIEW by_meter AS SELECT window_end, meter_id, count(*) AS n, max(load_kw) AS kw
          FROM TUMBLE(readings, ts, INTERVAL '20 seconds') GROUP BY window_end, meter_id"""


class Ways:
    def __init__(self, cluster: Cluster, records: int) -> None:
        self.cluster = cluster
        self.node = cluster[0]
        self.records = records
        self.http = http.client.HTTPConnection(self.node.http_address)
        self.sql = self.node.connect()
        self.create = millrace("gen", "--format", "sql", "--queries", 0).stdout
        self.sql.execute(self.create.encode())

    def generate(self, form: str) -> bytes:
        command = f"gen --clean --seed 1 --format {form} --seconds 200 --meters {self.records // 10}"
        return millrace(*command.split()).stdout.encode()

    def server_cpu_seconds(self) -> float:
        return sum(
            float(line.split()[1]) for node in self.cluster.nodes
            for line in node.http("/metrics").body.splitlines() if line.startswith(b"process_cpu_seconds"))

    def request(self, method: str, path: str, body: bytes | None = None) -> http.client.HTTPResponse:
        self.http.request(method, path, body)
        response = self.http.getresponse()
        assert response.status == 200, response.read()[-500:]
        return response

    def post(self, body: bytes) -> None:
        self.request("POST", "/v1/tables/readings/records", body).read()

    def feed(self, body: bytes) -> None:
        subprocess.run([str(PROGRAM), "feed", "readings", "--hold", "--cluster", self.cluster.addresses],
                       input=body, check=True, stdout=subprocess.DEVNULL)

    def copy_in(self, options: str, body: bytes) -> None:
        with self.sql.cursor().copy(f"COPY readings FROM STDIN {options}".encode()) as copy:
            copy.write(body)

    def as_binary(self, csv: bytes) -> bytes:
        self.post(csv)
        with self.sql.cursor().copy("COPY (SELECT * FROM readings ORDER BY ts) TO STDOUT BINARY") as copy:
            return b"".join(copy)

    def insert(self, body: bytes) -> None:
        lines = body.splitlines()[1:]
        for first in range(0, len(lines), 1000):
            rows = (b"('" + line.replace(b",", b"','") + b"')" for line in lines[first:first + 1000])
            self.sql.execute(b"INSERT INTO readings VALUES " + b",".join(rows).replace(b"''", b"NULL"))

    def insert_many(self, body: bytes) -> None:
        rows = [[value or None for value in line.split(",")] for line in body.decode().splitlines()[1:]]
        marks = ", ".join(["%s"] * len(rows[0]))
        self.sql.cursor().executemany(f"INSERT INTO readings VALUES ({marks})", rows)

    def psql(self, statement: str) -> None:
        subprocess.run(["psql", "-XAt", self.node.dsn, "-c", statement], check=True,
                       stdout=subprocess.DEVNULL)

    def report(self, name: str, small: Iterator[Callable[[], object]], large: Callable[[], object]) -> None:
        cpu = self.server_cpu_seconds()
        seconds = timed(large)
        cpu = self.server_cpu_seconds() - cpu
        millis = [1000 * timed(one) for one in itertools.islice(small, SMALL_REPEATS)]
        one = f"{statistics.median(millis):.1f}" if millis else ""
        print(f"| {name} | {one} | {self.records / seconds / 1e6:.2f} | {1e9 * cpu / self.records:,.0f} |",
              flush=True)

    def ways_in(self) -> None:
        csv, ndjson = self.generate("csv"), self.generate("ndjson")
        header, first = csv[:1000].splitlines()[:2]
        rest = first[first.index(b","):]

        def new_csv(meter: int) -> bytes:
            return b"%s\n%d%s\n" % (header, -meter, rest)

        def new_json(meter: int) -> bytes:
            return b'{"meter_id":%d%s' % (-meter, ndjson[ndjson.index(b","):ndjson.index(b"\n")])

        ways: list[tuple[str, Callable[[bytes], None], Callable[[int], bytes] | None, bytes]] = [
            ("`millrace feed`, CSV", self.feed, new_csv, csv),
            ("HTTP, CSV", self.post, new_csv, csv),
            ("HTTP, CSV in gzip", self.post, None, gzip.compress(csv, 1)),
            ("HTTP, NDJSON", self.post, new_json, ndjson),
            ("HTTP, JSON array", self.post, None, b"[" + ndjson.strip().replace(b"\n", b",") + b"]"),
            ("`COPY`, CSV", lambda body: self.copy_in("CSV HEADER", body), new_csv, csv),
            ("`COPY`, binary", lambda body: self.copy_in("BINARY", body), None, self.as_binary(csv)),
            ("`INSERT`, 1,000 rows each", self.insert, new_csv, csv),
            ("`INSERT`, psycopg's `executemany`", self.insert_many, new_csv, csv),
        ]
        for name, send, new_record, everything in ways:
            self.sql.execute(b"DROP TABLE readings; " + self.create.encode())
            self.sql.execute("SELECT count(*) FROM readings")  # Waits for leaders.
            bodies = map(new_record, itertools.count(1)) if new_record else ()
            self.report(name, (lambda: send(body) for body in bodies), lambda: send(everything))

    def ways_out(self) -> None:
        everything, one = "SELECT * FROM readings", "SELECT * FROM readings WHERE meter_id = -1"

        def post_sql(query: str) -> None:
            self.request("POST", "/v1/sql", query.encode()).read()

        self.report("`SELECT` over HTTP", itertools.repeat(lambda: post_sql(one)),
                    lambda: post_sql(everything))
        self.report("`SELECT`, text", itertools.repeat(lambda: self.sql.execute(one.encode())),
                    lambda: self.psql(everything))
        for form in "CSV", "BINARY":
            self.report(f"`COPY TO`, {form}", iter(()), lambda: self.psql(f"COPY readings TO STDOUT {form}"))

        self.sql.execute(VIEW.encode())
        self.sql.execute("CALL seal('readings', now())")
        since = "2000-01-01"

        def subscribe() -> None:
            response = self.request("GET", f"/v1/subscribe?view=by_meter&emit=final&from={since}")
            rows = 0
            while rows < self.records:
                rows += response.read1(1 << 20).count(b"{")
            self.http.close()

        self.records = int(self.records * 0.8)
        self.report("Subscription, HTTP", iter(()), subscribe)
        finals = f"SELECT * FROM subscribe('by_meter', 'final', since => '{since}') LIMIT {self.records}"
        self.report("Subscription, `COPY`", iter(()), lambda: self.psql(f"COPY ({finals}) TO STDOUT"))


def timed(action: Callable[[], object]) -> float:
    began = time.perf_counter()
    action()
    return time.perf_counter() - began


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--records", type=int, default=2_000_000)
    records = parser.parse_args().records
    with tempfile.TemporaryDirectory() as directory:
        cluster = Cluster(Path(directory), arguments=["--memory", "4GiB"])
        try:
            cluster.form()
            ways = Ways(cluster, records)
            print("| way | one record, ms | million records a second | server CPU, ns a record |")
            print("|---|--:|--:|--:|")
            ways.ways_in()
            ways.ways_out()
        finally:
            cluster.close()


if __name__ == "__main__":
    main()
