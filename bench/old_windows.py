#!/usr/bin/python3
"""Measures what it costs when many views need old windows at once, on three nodes.

It loads history without views, and then under views that have subscribers. Then comes a late batch over all
that time, and last a new view. Each line counts until the nodes have gone quiet.
"""
import argparse
import json
import re
import shutil
import subprocess
import time
import urllib.request
import zlib
from contextlib import ExitStack
from datetime import UTC, datetime, timedelta
from pathlib import Path

HERE = Path(__file__).resolve().parent
NODES, VIEWS_PER_SUBSCRIBER = 3, 10
BEGIN = datetime(2026, 1, 5, tzinfo=UTC)
NEW_VIEW = """CREATE MATERIALIZED VIEW added AS SELECT window_end, substation_id, avg(voltage), max(load_kw)
              FROM HOP(readings, ts, '10 seconds', '1 hour') WHERE tariff <> 'none' GROUP BY 1, 2"""


class Cluster:
    def __init__(self, options: argparse.Namespace, processes: ExitStack, nodes: int = NODES) -> None:
        self.options, self.processes, self.nodes = options, processes, range(nodes)
        names = ",".join(self.address(node) for node in self.nodes)
        pinned = ["taskset", "-c", options.node_cores] if options.node_cores else []
        for node in self.nodes:
            self.start(*pinned, options.millrace, "node", "--data", options.work / f"nodes/{node}",
                       "--join", names, "--listen", self.address(node), "--sql", self.address(node, 1),
                       "--http", self.address(node, 2), "--memory", options.memory,
                       output=options.work / f"nodes/{node}.log")
        subprocess.run([options.millrace, "init", names], check=True, stdout=subprocess.DEVNULL)
        self.command("status", "--wait", "60")

    def address(self, node: int, service: int = 0) -> str:
        return f"127.0.0.1:{self.options.base_port + 3 * node + service}"

    def start(self, *words: str | Path, output: Path) -> None:
        file = self.processes.enter_context(output.open("w"))
        process = self.processes.enter_context(subprocess.Popen(words, stdout=file, stderr=file))
        self.processes.callback(process.kill)

    def command(self, *words: str | Path) -> None:
        done = subprocess.run([self.options.millrace, *words, "--cluster", self.address(0)],
                              capture_output=True)
        # The late batch has a few keys of the history, which are set aside.
        assert done.returncode == 0 or b"conflict" in done.stdout + done.stderr, done.stderr

    def sql(self, text: str) -> str:
        return subprocess.check_output(
            ["psql", "-XAtq", "-vON_ERROR_STOP=1", f"postgresql://{self.address(0, 1)}/millrace"],
            input=text, text=True)

    def metrics(self, *nodes: int) -> dict[str, float]:
        totals: dict[str, float] = {}
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        for node in nodes or self.nodes:
            page = opener.open(f"http://{self.address(node, 2)}/metrics").read().decode()
            for name, work, value in re.findall(r'(?m)^millrace_(\w+)_total(?:{work="(\w+)"})? (\S+)', page):
                totals[work or name] = totals.get(work or name, 0) + float(value)
        return totals

    def measure(self, name: str, *words: str | Path, quiet_seconds: int = 4) -> None:
        before, began = self.metrics(), time.monotonic()
        self.command(*words)
        done = quiet = time.monotonic()
        print(f"{name}: took {done - began:.1f} s", end=", ", flush=True)
        last = self.metrics()
        while time.monotonic() - quiet < quiet_seconds:
            time.sleep(1)
            now = self.metrics()
            if now["process_cpu_micros"] - last["process_cpu_micros"] > 150_000:
                quiet = time.monotonic()
            last = now
        grown = {key: value - before.get(key, 0) for key, value in last.items()}
        print(f"quiet after {quiet - began:.1f} s, "
              f"{grown['process_cpu_micros'] / 1e6:.1f} CPU-seconds, "
              f"{grown.get('window_records_scanned', 0) / 1e6:.1f}M records scanned "
              f"in {grown.get('window_read_steps', 0):.0f} shared steps", flush=True)


def generate(options: argparse.Namespace, seed: int, meters: int) -> Path:
    order = "--by-meter" if options.by_meter else ""
    file = options.work / f"{seed}-{meters}-{options.seconds}{order}.csv.zst"
    if not file.exists():
        subprocess.run(f"{options.millrace} gen --clean --seed={seed} --meters={meters} {order} "
                       f"--seconds={options.seconds} --from={BEGIN.isoformat()} | zstd -q1 -o {file}",
                       shell=True, check=True)
    return file


def digest(files: list[Path]) -> str:
    """Of the last word on each window, which any two programs must agree on."""
    last = {}
    for file in files:
        for message in map(json.loads, file.open()):
            if message.get("rows"):
                rows = json.loads(json.dumps(message["rows"]), parse_float=lambda text: f"{float(text):.6g}")
                last[message["view"], message["window_end"]] = zlib.crc32(json.dumps(rows).encode())
    return f"{len(last)} windows, digest {zlib.crc32(repr(sorted(last.items())).encode()):08x}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--millrace", type=Path, default=HERE.parent / "build/release/bin/millrace")
    parser.add_argument("--work", type=Path, required=True, help="keeps the records for later runs")
    parser.add_argument("--meters", type=int, default=60_000)
    parser.add_argument("--seconds", type=int, default=3600, help="of event time")
    parser.add_argument("--by-meter", action="store_true", help="the order of the loads, instead of by time")
    parser.add_argument("--views", type=int, default=600)
    parser.add_argument("--node-cores", help="as for taskset. With few, the nodes set the pace of a load")
    parser.add_argument("--memory", default="3GiB")
    parser.add_argument("--base-port", type=int, default=27400)
    options = parser.parse_args()
    shutil.rmtree(options.work / "nodes", ignore_errors=True)
    (options.work / "nodes").mkdir(parents=True)
    history, late = generate(options, 1, options.meters), generate(options, 2, options.meters // 20)
    table, *views = subprocess.check_output(
        [options.millrace, "gen", "--format=sql", "--seed=1", f"--meters={options.meters}",
         f"--queries={options.views}"], text=True).splitlines()
    seal = f"CALL seal('readings', '{BEGIN + timedelta(seconds=options.seconds + 900)}');"
    followed = []
    with ExitStack() as processes:
        cluster = Cluster(options, processes)
        table = table.replace("WITH (", "WITH (allowed_lateness = 'forever', ")
        cluster.sql(table.replace("readings", "plain"))
        cluster.measure("history without views", "feed", "plain", history)
        cluster.sql("\n".join(["DROP TABLE plain;", table, *views, seal]))
        for number, first in enumerate(range(1, options.views + 1, VIEWS_PER_SUBSCRIBER)):
            names = "&".join(f"view=readings_{view}"
                             for view in range(first, min(first + VIEWS_PER_SUBSCRIBER, options.views + 1)))
            if number % 20 == 10:
                followed.append(options.work / f"nodes/{number}.json")
            cluster.start("curl", "-sN", "--noproxy", "*",
                          f"http://{cluster.address(number % NODES, 2)}/v1/subscribe?emit=final&{names}",
                          output=followed[-1] if number % 20 == 10 else Path("/dev/null"))
        time.sleep(3)
        # A changed window is sent at most every 30 s.
        cluster.measure("history under views", "feed", "readings", history, quiet_seconds=35)
        cluster.measure("late batch", "feed", "readings", late, quiet_seconds=35)
        cluster.sql(NEW_VIEW)
        cluster.measure("new view", "watch", "added", "--emit=final", "--finals=1")
    print(digest(followed))


if __name__ == "__main__":
    main()
