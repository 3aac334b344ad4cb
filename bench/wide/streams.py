"""Live feeds under the 600 queries, by `millrace bench`, which checks every answer."""

import json

from harness.cluster import millrace

WAYS = {"native": "native", "NDJSON": "http", "CSV": "csv", "`COPY`": "copy"}
USUAL = {"--meters": 3_000_000, "--speed": 4, "--seconds": 15, "--nodes": 3, "--server-cores": 0}
JOBS: dict[str, dict[str, object]] = {
    "`grid`": {},
    "Text key": {"--text-key": None},
    "Key of four columns": {"--long-key": None},
    "100 more columns": {"--extra-columns": 100, "--meters": 1_000_000},
    "A group for every meter": {"--meter-view": None},
    "One hot group": {"--hot-group": None},
    "Hot keys": {"--hot-keys": None},
    "20% resends": {"--resent-percent": 20},
    "2,000 feeds": {"--feeds": 2000, "--tick-ms": 1000},
    "One row a request": {"--request-rows": 1, "--meters": 100_000, "--speed": 1, "--queries": 1,
                          "--feeds": 200},
}


def measure(job: str, way: str, base_port: int) -> float:
    options = USUAL | JOBS[job] | {"--via": WAYS[way], "--base-port": base_port}
    words = [word for option in options.items() for word in option if word is not None]
    figures = json.loads(millrace("bench", "grid", "--json", *words, timeout=900).stdout.splitlines()[-1])
    return 1e9 / float(figures["records_per_cpu_second"])
