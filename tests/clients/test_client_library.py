"""The example and another program, built against an installed copy of the C++ client."""

import subprocess
import time
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest

from harness.cluster import ROOT, Cluster, eventually
from harness.erasure import previous_release
from harness.meters import StrictMeters, at


@pytest.fixture(scope="module")
def programs(tmp_path_factory: pytest.TempPathFactory) -> Path:
    prefix, build = tmp_path_factory.mktemp("prefix"), tmp_path_factory.mktemp("build")
    commands: list[list[object]] = [
        ["--install", ROOT / "build/release", "--component", "client", "--prefix", prefix],
        ["-S", ROOT / "tests/clients/library", "-B", build, "-G", "Ninja", f"-DCMAKE_PREFIX_PATH={prefix}",
         "-DCMAKE_CXX_COMPILER=clang++-22"],
        ["--build", build]]
    for arguments in commands:
        subprocess.run(["cmake", *map(str, arguments)], check=True)
    return build


@pytest.fixture
def example(programs: Path) -> Path:
    return programs / "example/send_readings"


class Sender:
    def __init__(self, process: subprocess.Popen[str]) -> None:
        assert process.stdin and process.stdout
        self.requests, self.answers = process.stdin, process.stdout

    def begin(self, meters: StrictMeters, seconds: int) -> None:
        print(meters.node.address, meters.table, at(seconds), file=self.requests, flush=True)

    def send(self, meters: StrictMeters, seconds: int) -> str:
        self.begin(meters, seconds)
        return self.answers.readline()


@pytest.fixture
def sender(programs: Path) -> Iterator[Sender]:
    with subprocess.Popen(programs / "send_on_request", stdin=subprocess.PIPE, stdout=subprocess.PIPE,
                          text=True) as process:
        yield Sender(process)
        process.kill()


def start(example: Path, meters: StrictMeters, count: int) -> subprocess.Popen[str]:
    return subprocess.Popen([example, meters.node.address, meters.table, str(count)],
                            stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)


def test_records_count_once_though_a_node_is_killed(example: Path, cluster: Cluster) -> None:
    meters = StrictMeters(cluster[0])
    with start(example, meters, 20_000) as sender:
        eventually(meters.count)
        cluster[1].kill()
        output, _ = sender.communicate(timeout=180)
    assert sender.returncode == 0 and sum(map(int, output.split()[::2])) == 1_200_000, output
    assert meters.node.sql(f"SELECT window_status, kw, count(*) FROM {meters.view} GROUP BY 1, 2") == [
        ("final", 12.5, 120_000)]
    assert meters.node.sql("SELECT feed, state FROM millrace.feeds") == [("example", "closed")]


def test_a_feed_fails_when_its_table_is_renamed(example: Path, cluster: Cluster) -> None:
    meters = StrictMeters(cluster[0], view=False)
    with start(example, meters, 10_000_000) as sender:
        try:
            eventually(lambda: meters.node.sql(f"SELECT 1 FROM {meters.table} LIMIT 1"))
            meters.node.sql(f"ALTER TABLE {meters.table} RENAME TO former")
            output, _ = sender.communicate(timeout=60)
        finally:
            sender.kill()
    assert f'57P03: table "{meters.table}" was renamed' in output


def test_a_feed_keeps_the_columns_that_it_was_opened_with(sender: Sender, cluster: Cluster) -> None:
    meters = StrictMeters(cluster[0], view=False)
    assert sender.send(meters, 1) == "100\n"
    meters.node.sql(f"ALTER TABLE {meters.table} DROP COLUMN kw")
    assert [sender.send(meters, seconds) for seconds in (1, 2)] == ["0\n", "100\n"]
    meters.node = cluster[1]  # The program opens a feed for each address.
    assert sender.send(meters, 3) == "100\n"
    notes = meters.node.sql(f"SELECT note FROM {meters.table} WHERE meter = 0 ORDER BY ts")
    assert notes == [(None,), (None,), ("1",)]


def test_one_program_feeds_clusters_of_two_releases(sender: Sender, shared_cluster: Cluster,
                                                    make_cluster: Callable[..., Cluster]) -> None:
    new, old = StrictMeters(shared_cluster[0]), StrictMeters(previous_release(make_cluster())[0])
    assert [sender.send(meters, seconds) for seconds in (1, 2) for meters in (new, old)] == ["100\n"] * 4


def test_a_final_names_a_failed_request_that_progress_had_overtaken(
        sender: Sender, make_cluster: Callable[..., Cluster]) -> None:
    """Only a report in the finalized cluster's layout can say that a request has failed."""
    cluster = make_cluster(6)
    cluster.form()
    meters = StrictMeters(cluster[0], partitions=6)
    placed = meters.node.sql("SELECT partition_id, node FROM millrace.replicas")
    clocks = {node for partition, node in placed if partition == 0}
    meters.node = next(node for node in cluster.nodes if node.address in clocks)
    assert sender.send(meters, 1) == "100\n"
    others = [node for node in cluster.nodes if node.address not in clocks]
    for node in others:
        node.kill()

    def saved() -> int:
        name = 'millrace_records_total{outcome="saved"}'
        return sum(node.metric(name) for node in cluster.nodes if node not in others)

    time.sleep(1)  # After such a pause, the clock hears of a request before its rows are sent.
    before = saved()
    sender.begin(meters, 12)
    eventually(lambda: saved() > before)
    meters.save(feed="north", progress=at(60))
    assert "unacknowledged" in sender.answers.readline()
    for node in others:
        node.start()
    finals = f"SELECT DISTINCT missing_feeds FROM {meters.view} WHERE window_end = '{at(20)}'"
    assert eventually(lambda: meters.node.sql(f"{finals} AND window_status = 'final'")) == [("north",)]


@pytest.mark.parametrize("columns, message", [
    ("kw int, note text", '22P02: column "kw"'),
    ("kw real", "22023: 4 values for 3 columns"),
    ("kw real, note text, more int NOT NULL", '23502: column "more"'),
    ("kw real, note text", "22000: 60 rows were set aside (60 conflict)"),
])
def test_mistakes_are_thrown(example: Path, shared_cluster: Cluster, columns: str, message: str) -> None:
    meters = StrictMeters(shared_cluster[0], view=False)
    meters.node.sql(f"""DROP TABLE {meters.table};
                        CREATE TABLE {meters.table} (meter int, ts timestamptz, {columns}, PRIMARY KEY (ts))
                        WITH (event_time = 'ts', partitions = 2)""")
    with start(example, meters, 2) as sender:
        assert sender.communicate(timeout=60)[0].startswith(message) and sender.returncode == 1


def test_warnings_stay_out_of_the_programs_output(example: Path, shared_cluster: Cluster) -> None:
    ended = subprocess.run([example, shared_cluster[0].http_address, "readings", "1"], capture_output=True,
                           text=True, timeout=120)
    assert ended.stdout == "" and "cannot link to" in ended.stderr
