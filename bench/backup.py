#!/usr/bin/python3
"""Times backups, a restore and a rebuild on three local nodes.

With --live, it compares acknowledgements with and without a running backup instead.
"""

import argparse
import resource
import shutil
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))
from harness.cluster import PROGRAM, Cluster, eventually  # noqa: E402

COLUMNS = 8   # Of numbers that do not compress, so that merges do not shrink the table.


def size_of(directory: Path) -> int:
    return sum(path.stat().st_size for path in directory.rglob("*") if path.is_file())


def processor_seconds(cluster: Cluster) -> float:
    """Of the nodes, and of the commands that have ended."""
    stats = [Path(f"/proc/{node.process.pid}/stat").read_text().split()
             for node in cluster.nodes if node.process]
    ended = resource.getrusage(resource.RUSAGE_CHILDREN)
    return sum(int(stat[13]) + int(stat[14]) for stat in stats) / 100 + ended.ru_utime + ended.ru_stime


def measure(cluster: Cluster, what: str, work: Callable[[], object]) -> None:
    began, used = time.monotonic(), processor_seconds(cluster)
    work()
    print(f"{what}: {time.monotonic() - began:.2f} s, {processor_seconds(cluster) - used:.2f} CPU-s")


def load(cluster: Cluster, millions: int) -> None:
    node = cluster[0]
    node.sql(f"""CREATE TABLE history (id int, ts timestamptz,
                 {"".join(f"c{number} float8, " for number in range(COLUMNS))} PRIMARY KEY (id, ts))
                 WITH (event_time = 'ts', partitions = 6)""")
    for day in range(millions):
        values = ", ".join(f"sqrt((g::bigint * {7919 + 2 * (COLUMNS * day + number)} % 100003)::float8 + g)"
                           for number in range(COLUMNS))
        node.sql(f"""INSERT INTO history SELECT g, to_timestamp({day} * 86400), {values}
                     FROM generate_series(1, 1000000) g""")
    for each in cluster.nodes:
        each.await_log_release()
    for each in cluster.nodes:
        del each.arguments[each.arguments.index("--scrub-every=8")]
    cluster.restart()
    [(stored,)] = node.sql("SELECT sum(bytes) FROM millrace.replicas WHERE role = 'leader'")
    print(f"stored: {int(stored) / 1e6:.0f} MB a replica")


def time_copies(cluster: Cluster, backups: Path) -> None:
    cluster[2].wipe()
    cluster[2].start()
    measure(cluster, "rebuild", lambda: eventually(
        lambda: cluster[2].metric("millrace_lsm_installs_total") >= 12))
    cluster.await_health()
    measure(cluster, "backup", lambda: cluster.run("backup", backups))
    first = size_of(backups)
    measure(cluster, "second backup", lambda: cluster.run("backup", backups, check=False))
    print(f"written: {first / 1e6:.0f} MB, and then {size_of(backups) - first} bytes")
    cluster[0].sql("DROP TABLE history")
    eventually(lambda: not subprocess.getoutput(f"find {cluster.directory} -name '*.component'"))
    measure(cluster, "restore", lambda: cluster.run("restore", backups))


def compare_acknowledgements(cluster: Cluster, backups: Path) -> None:
    node = cluster[0]
    node.sql("CREATE TABLE probe (id int, ts timestamptz, PRIMARY KEY (id, ts)) "
             "WITH (event_time = 'ts', partitions = 3)")
    delays: dict[str, list[float]] = {"without": [], "during": []}
    work: dict[str, Callable[[], object]] = {"without": lambda: time.sleep(3),
                                             "during": lambda: cluster.run("backup", backups)}
    command = [str(PROGRAM), "bench", "--cluster", cluster.addresses, "--meters=1125000", "--seconds=60"]
    with subprocess.Popen(command) as bench, node.connect() as sender, ThreadPoolExecutor() as pool:
        time.sleep(10)
        while bench.poll() is None:
            for name in delays:
                running = pool.submit(work[name])
                while not running.done():
                    began = time.monotonic()
                    sender.execute("INSERT INTO probe SELECT generate_series(1, 30), now()")
                    delays[name].append(1000 * (time.monotonic() - began))
                running.result()
            shutil.rmtree(backups)
    for name, values in delays.items():
        cuts = statistics.quantiles(values, n=100)
        print(f"{name} a backup: {len(values)} writes, p50 {cuts[49]:.1f} ms, p99 {cuts[98]:.1f} ms")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--millions", type=int, default=15, help="of records")
    parser.add_argument("--live", action="store_true")
    parser.add_argument("--under", help="a directory on another disk, for the backups")
    options = parser.parse_args()
    arguments = ["--memory", "2GiB", "--scrub-every=8"]   # The logs are let go during the load.
    with tempfile.TemporaryDirectory() as scratch, tempfile.TemporaryDirectory(dir=options.under) as to, \
            closing(Cluster(Path(scratch, "nodes"), arguments=arguments)) as cluster:
        cluster.form()
        load(cluster, options.millions)
        (compare_acknowledgements if options.live else time_copies)(cluster, Path(to, "backups"))


if __name__ == "__main__":
    main()
