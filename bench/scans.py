#!/usr/bin/python3
"""Runs the queries of scans.sql on Millrace and on DuckDB, over the same week of records."""
import argparse
import os
import re
import signal
import statistics
import subprocess
import time
import urllib.request
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

HERE = Path(__file__).resolve().parent
DISTRICTS = """CREATE TABLE districts (district_id int PRIMARY KEY, region text, price numeric(4,2));
    INSERT INTO districts SELECT n, 'region ' || n % 7, 0.20 + n * 0.01 FROM generate_series(0, 59) t(n);"""
DUCKDB_SETUP = """SET autoinstall_known_extensions = false; SET autoload_known_extensions = false;
    SET threads = 6; SET default_null_order = 'nulls_last_on_asc_first_on_desc';"""
DUCKDB_HOUR = "make_timestamp(epoch_us(ts) // 3600000000 * 3600000000)"  # Faster there than date_trunc.
HEADER = """Millions of the table's rows per CPU-second, then elapsed ms.

| query | Millrace | DuckDB | ratio | Millrace warm | cold | DuckDB warm | cold |
|---|---|---|---|---|---|---|---|"""


@dataclass
class Run:
    cpu_seconds: float
    seconds: float
    answer: str


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--millrace", type=Path, default=HERE.parent / "build/release/bin/millrace")
    parser.add_argument("--duckdb", type=Path, default=Path("duckdb"), help="its command-line program")
    parser.add_argument("--work", type=Path, required=True, help="keeps the records for later runs")
    parser.add_argument("--meters", type=int, default=3000, help="each reports every 20 s")
    parser.add_argument("--seconds", type=int, default=7 * 86400, help="of event time, up to a week")
    parser.add_argument("--runs", type=int, default=5)
    parser.add_argument("--only", default="", help="a pattern for the names of queries")
    parser.add_argument("--base-port", type=int, default=27400)
    return parser.parse_args()


def forget_cached(folder: Path) -> None:
    for path in folder.rglob("*"):
        if path.is_file():
            with path.open("rb") as file:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


class Millrace:
    def __init__(self, options: argparse.Namespace) -> None:
        self.program, self.port = options.millrace, options.base_port

    def sql(self, text: str, check: bool = True) -> str:
        command = ["psql", "-XAtq", "-F,", "-vON_ERROR_STOP=1",
                   f"host=127.0.0.1 port={self.port + 32} dbname=millrace"]
        return subprocess.run(command, input=text, text=True, stdout=subprocess.PIPE, check=check,
                              stderr=None if check else subprocess.DEVNULL).stdout.strip()

    def cpu_seconds(self) -> float:
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        urls = (f"http://127.0.0.1:{self.port + 80 + node}/metrics" for node in range(3))
        pages = b"".join(opener.open(url).read() for url in urls)
        return sum(map(int, re.findall(rb"(?m)^millrace_process_cpu_micros_total (\d+)", pages))) / 1e6

    def run(self, query: str) -> Run:
        before = self.cpu_seconds()
        answer, _, timing = self.sql(f"\\timing on\n{query}").rpartition("Time: ")
        return Run(self.cpu_seconds() - before, float(timing.split()[0]) / 1000, answer.strip())

    def await_merges(self) -> None:
        while True:
            before = self.cpu_seconds()
            time.sleep(3)
            if self.cpu_seconds() - before < 0.3:
                return


@contextmanager
def running(millrace: Millrace, data: Path) -> Iterator[None]:
    with subprocess.Popen([millrace.program, "up", "--data", data, "--base-port", str(millrace.port)],
                          stdout=subprocess.DEVNULL) as cluster:
        try:
            nodes_up = "SELECT count(*) FROM millrace.nodes WHERE state = 'up'"
            while cluster.poll() is None and millrace.sql(nodes_up, check=False) != "3":
                time.sleep(0.2)
            yield
        finally:
            cluster.send_signal(signal.SIGINT)


def run_duckdb(options: argparse.Namespace, query: str, times: int) -> list[Run]:
    query = query.replace("date_trunc('hour', ts)", DUCKDB_HOUR)
    command = [options.duckdb, "-readonly", "-list", "-separator", ",", "-noheader", "-nullvalue", "",
               options.work / "sorted.duckdb"]
    script = f"{DUCKDB_SETUP}\n.timer on\n" + f"{query}\n" * times
    timed = re.findall(r"(?s)(.*?)Run Time \(s\): real (\S+) user (\S+) sys (\S+)",
                       subprocess.check_output(command, input=script, text=True))
    return [Run(float(user) + float(system), float(real), text.strip()) for text, real, user, system in timed]


def load(options: argparse.Namespace, millrace: Millrace) -> None:
    generate = [options.millrace, "gen", "--seed", "1", "--clean", "--meters", str(options.meters),
                "--from", "2026-01-01T00:00:00Z", "--seconds", str(options.seconds)]
    table = subprocess.check_output([options.millrace, "gen", "--format", "sql", "--queries", "0"], text=True)
    columns = table[table.index("("):table.index(", PRIMARY KEY")].replace("timestamptz", "timestamp") + ")"
    into_duckdb = f"""{DUCKDB_SETUP} CREATE TEMP TABLE arrived {columns};
        COPY arrived FROM '/dev/stdin' (HEADER, AUTO_DETECT false);
        CREATE TABLE readings AS FROM arrived ORDER BY meter_id, ts; {DISTRICTS} CHECKPOINT;"""
    millrace.sql(table + DISTRICTS)
    pipes = []
    for consumer in ([options.millrace, "feed", "readings", "--cluster", f"127.0.0.1:{millrace.port}"],
                     [options.duckdb, options.work / "sorted.duckdb", "-list", "-c", into_duckdb]):
        records = subprocess.Popen(generate, stdout=subprocess.PIPE)
        pipes += [records, subprocess.Popen(consumer, stdin=records.stdout)]
    assert all(process.wait() == 0 for process in pipes)
    millrace.sql("CALL seal('readings', '2026-01-09')")


def same(ours: str, theirs: str) -> bool:
    """Apart from how time zones and trailing zeros are printed."""
    plain = [re.sub(r"\+00|\.0+\b|(?<=\.\d)0+\b|(?<=\.\d\d)0+\b", "", answer) for answer in (ours, theirs)]
    return plain[0] == plain[1]


def compare(options: argparse.Namespace, millrace: Millrace, records: int, name: str, query: str) -> float:
    """Prints one line of the table, and returns the ratio. The first run of each is cold."""
    forget_cached(options.work)
    count = options.runs + 1
    both = [millrace.run(query) for _ in range(count)], run_duckdb(options, query, count)
    assert same(both[0][0].answer, both[1][0].answer), (name, both[0][0], both[1][0])
    ours, theirs = (records / 1e6 / statistics.median(run.cpu_seconds for run in runs[1:]) for runs in both)
    times = [f"{statistics.median(run.seconds for run in runs[1:]) * 1000:.0f} | {runs[0].seconds * 1000:.0f}"
             for runs in both]
    print(f"| {name} | {ours:,.0f} | {theirs:,.0f} | {ours / theirs:.2f} | {' | '.join(times)} |", flush=True)
    return ours / theirs


def main() -> None:
    options = parse_arguments()
    millrace = Millrace(options)
    options.work.mkdir(parents=True, exist_ok=True)
    with running(millrace, options.work / "millrace"):
        if not (options.work / "sorted.duckdb").exists():
            load(options, millrace)
        millrace.await_merges()
        records = int(millrace.sql("SELECT count(*) FROM readings"))
        meter = millrace.sql("SELECT max(meter_id) FROM readings WHERE district_id = 3")
        print(f"{records:,} records. {HEADER}")
        script = (HERE / "scans.sql").read_text().replace("METER", meter)
        ratios = [compare(options, millrace, records, name, query)
                  for name, query in re.findall(r"(?s)-- (.*?)\n(.*?;)", script)
                  if re.search(options.only, name)]
        print(f"\nGeometric mean of the ratios: {statistics.geometric_mean(ratios):.2f}")


if __name__ == "__main__":
    main()
