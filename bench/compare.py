#!/usr/bin/python3
"""Runs Millrace and its peers in turn on the same records, and prints records per server CPU-second."""
import argparse
import json
import random
import statistics
import subprocess
import sys
import tempfile
from collections.abc import Callable
from pathlib import Path

from peers import clickhouse, flink, workload

Figures = dict[str, float]

ROOT = Path(__file__).resolve().parents[1]
STORING = "clickhouse-stored"
QUERYING = ["clickhouse-shared-views", "clickhouse-as-written", "flink-folded", "flink-as-written"]
JOBS = ["millrace", STORING, *QUERYING]


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--millrace", type=Path, default=ROOT / "build/release/bin/millrace")
    parser.add_argument("--flink", type=Path, help="its conda environment, for its jobs")
    parser.add_argument("--jobs", nargs="+", choices=JOBS, default=["millrace", STORING, QUERYING[0]],
                        help="by default, Millrace and the two that make the yardstick")
    parser.add_argument("--seconds", type=int, default=60, help="of event time")
    parser.add_argument("--meters", type=int, default=30_000_000)
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--work", type=Path, default=Path("/var/tmp"), help="needs 300 bytes a record")
    parser.add_argument("--base-port", type=int, default=27400)
    options = parser.parse_args()
    if not options.flink and any(job.startswith("flink") for job in options.jobs):
        parser.error("Flink's jobs need --flink")
    return options


def run_once(options: argparse.Namespace, work: Path) -> dict[str, Figures]:
    """One seed, through every job."""
    records = ["--seed", str(random.getrandbits(32)), "--meters", str(options.meters),
               "--seconds", str(options.seconds)]
    results = {}
    if "millrace" in options.jobs:
        output = subprocess.check_output([options.millrace, "bench", "grid", "--json", "--data", work,
                                          "--base-port", str(options.base_port), *records], text=True)
        results["millrace"] = json.loads(output.splitlines()[-1])
        print("millrace", json.dumps(results["millrace"]), file=sys.stderr)
        records += ["--from", results["millrace"]["from"]]
    grid = workload.generate(options.millrace, work / "records", records)
    peers: dict[str, Callable[[], Figures]] = {
        "clickhouse-stored": lambda: clickhouse.stored(grid, work),
        "clickhouse-shared-views": lambda: clickhouse.shared_views(grid, work),
        "clickhouse-as-written": lambda: clickhouse.views_as_written(grid, work),
        "flink-folded": lambda: flink.folded(grid, work, options.flink, options.base_port),
        "flink-as-written": lambda: flink.as_written(grid, work, options.flink, options.base_port),
    }
    for name, job in peers.items():
        if name in options.jobs:
            results[name] = job()
            print(name, json.dumps(results[name]), file=sys.stderr)
    return results


def yardstick(run: dict[str, Figures]) -> Figures:
    """No peer does the whole job, so the CPU of storing is added to that of the best querying."""
    querying = max(run[name]["records_per_cpu_second"] for name in QUERYING if name in run)
    return {"records_per_cpu_second": 1 / (1 / run[STORING]["records_per_cpu_second"] + 1 / querying)}


def report(runs: list[dict[str, Figures]]) -> None:
    if STORING in runs[0] and any(name in runs[0] for name in QUERYING):
        runs = [run | {"the yardstick": yardstick(run)} for run in runs]
    rates = {name: [run[name]["records_per_cpu_second"] for run in runs] for name in runs[0]}
    print(f"{'records per CPU-second':26}{'median':>12}{'least':>12}{'greatest':>12}{'bytes a record':>16}")
    for name, rate in rates.items():
        size = runs[0][name].get("bytes_per_record")
        print(f"{name:26}{statistics.median(rate):12,.0f}{min(rate):12,.0f}{max(rate):12,.0f}"
              + (f"{size:16.1f}" if size else ""))
    if "millrace" in rates and "the yardstick" in rates:
        ratios = [ours / theirs for ours, theirs in zip(rates["millrace"], rates["the yardstick"])]
        print(f"Millrace does {statistics.median(ratios):.2f} times the yardstick "
              f"({min(ratios):.2f} to {max(ratios):.2f}).")


def main() -> None:
    options = parse_arguments()
    runs = []
    for _ in range(options.runs):
        with tempfile.TemporaryDirectory(prefix="millrace-peers-", dir=options.work) as work:
            runs.append(run_once(options, Path(work).resolve()))
    report(runs)


if __name__ == "__main__":
    main()
