"""An hour of history through one connection, until it is stored and merged."""

import csv
import gzip
import subprocess
from itertools import islice

from harness.cluster import PROGRAM
from wide.site import Site, generate

IN_ORDER, BY_METER, HOT_KEY, JSONB, RESENT = JOBS = [
    "In time order", "Sorted by meter", "One hot key", "A `jsonb` column", "Sent again, once merged"]
WAYS = ["`millrace feed`", "NDJSON", "JSON array", "CSV", "CSV in gzip", "`COPY`", "`INSERT`, 1,000 rows",
        "`executemany`"]
READINGS_AN_HOUR = 180


def with_one_key(lines: list[bytes], form: str) -> list[bytes]:
    """Gives all to meter 1, a millisecond apart."""
    start = b"1,%s," if form == "csv" else b'{"meter_id":1,"ts":"%s",'
    times = (b"2024-01-01T%02d:%02d:%02d.%03dZ" % (n // 3_600_000, n // 60_000 % 60, n // 1000 % 60, n % 1000)
             for n in range(len(lines)))
    return [start % time + line.split(b",", 2)[2] for time, line in zip(times, lines)]


def with_jsonb(lines: list[bytes], form: str) -> list[bytes]:
    extras = (b'{"firmware": "2.%d", "rssi": -%d, "phases": [1, %d]}' % (n % 7, 40 + n % 53, n % 1009)
              for n in range(len(lines)))
    if form == "csv":
        return [b'%s,"%s"\n' % (line[:-1], extra.replace(b'"', b'""')) for line, extra in zip(lines, extras)]
    return [b'%s,"extra":%s}\n' % (line[:-2], extra) for line, extra in zip(lines, extras)]


class Loads(Site):
    def measure(self, job: str, way: str) -> float:
        form = "ndjson" if "JSON" in way else "csv"
        # Python is too slow to send as many of these.
        records = self.records // 10 if way == "`executemany`" else self.records
        meters = max(records // READINGS_AN_HOUR, 1000)
        lines = generate("--format", form, "--seconds", 3600, "--meters", meters,
                         *["--by-meter"] * (job == BY_METER)).splitlines(keepends=True)
        header = lines.pop(0) if form == "csv" else b""
        if job == HOT_KEY:
            lines = with_one_key(lines, form)
        self.new_table()
        if job == JSONB:
            self.node.sql("ALTER TABLE readings ADD COLUMN extra jsonb")
            header, lines = header.replace(b"\n", b",extra\n"), with_jsonb(lines, form)
        if job == RESENT:
            self.post(header + b"".join(lines))
            self.store_all()

        def load() -> None:
            self.send(way, header, lines)
            self.store_all()

        return self.cpu_ns(load) / len(lines)

    def send(self, way: str, header: bytes, lines: list[bytes]) -> None:
        body = header + b"".join(lines)
        rows = csv.reader(line.decode() for line in lines)
        with self.node.connect() as connection:
            if way == "`millrace feed`":
                subprocess.run([PROGRAM, "feed", "readings", "--hold", "--cluster", self.cluster.addresses],
                               input=body, check=True, stdout=subprocess.DEVNULL)
            elif way == "`COPY`":
                with connection.cursor().copy("COPY readings FROM STDIN CSV HEADER") as copy:
                    copy.write(body)
            elif way == "`INSERT`, 1,000 rows":
                for _ in range(0, len(lines), 1000):
                    tuples = ",".join("('" + "','".join(row) + "')" for row in islice(rows, 1000))
                    tuples = tuples.replace("''", "NULL")
                    connection.execute(b"INSERT INTO readings VALUES " + tuples.encode())
            elif way == "`executemany`":
                places = ", ".join(["%s"] * len(header.split(b",")))
                values = ([value or None for value in row] for row in rows)
                connection.cursor().executemany(f"INSERT INTO readings VALUES ({places})".encode(), values)
            elif way == "JSON array":
                self.post(b"[" + b",".join(lines) + b"]")
            else:
                self.post(gzip.compress(body, 1) if way == "CSV in gzip" else body)
