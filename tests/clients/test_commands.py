"""millrace feed, watch and verify."""

import asyncio
import gzip
import json
import subprocess
import threading
from collections.abc import Callable
from contextlib import closing, suppress
from pathlib import Path
from select import select

import pytest

from harness.cluster import PROGRAM, Cluster, Port, eventually
from faults.network import Link, Network
from harness.meters import Meters, StrictMeters, at, ndjson, reading


@pytest.fixture
def meters(shared_cluster: Cluster) -> Meters:
    return StrictMeters(shared_cluster[0])


def feeds(meters: Meters) -> list[tuple[str, ...]]:
    return meters.node.sql(f"""SELECT feed, state FROM millrace.feeds
                               WHERE table_name = '{meters.table}' AND feed <> '' """)


def test_files_may_come_in_any_order(meters: Meters, shared_cluster: Cluster, tmp_path: Path) -> None:
    (tmp_path / "new.ndjson").write_text(ndjson(reading(1, second) for second in range(500, 600)))
    old = "TS;Meter\n" + "".join(f"{at(second)};1\n" for second in range(100))
    (tmp_path / "old.csv.gz").write_bytes(gzip.compress(old.encode()))
    arguments = ("feed", meters.table, "new.ndjson", "old.csv.gz", "--name", "history")
    assert "200 saved, 0 duplicate" in shared_cluster.run(*arguments, cwd=tmp_path).stdout
    assert "0 saved, 200 duplicate" in shared_cluster.run(*arguments, cwd=tmp_path).stdout
    assert feeds(meters) == [("history", "closed")]
    assert meters.watermark() is not None


def test_a_mended_file_can_be_sent_whole(meters: Meters, shared_cluster: Cluster, tmp_path: Path) -> None:
    file = tmp_path / "monday.csv"
    good = "meter,ts\n" + "".join(f"1,{at(second)}\n" for second in range(100))
    file.write_text(good + f"one,{at(0)}\n")
    failed = shared_cluster.run("feed", meters.table, file, check=False)
    assert failed.returncode == 1 and 'monday.csv: line 102, column "meter"' in failed.stderr
    file.write_text(good + f"2,{at(0)}\n")
    shared_cluster.run("feed", meters.table, file)
    assert meters.count() == 101 and [state for _, state in feeds(meters)] == ["closed"] * 2


def test_a_failed_load_holds_the_watermark_only_if_partly_in(meters: Meters, shared_cluster: Cluster) -> None:
    def failure(text: str) -> str:
        failed = shared_cluster.run("feed", meters.table, "--name", "o'clock", input=text, check=False)
        assert failed.returncode == 1
        return failed.stderr

    misspelt = f"meter,ts,wk\n1,{at(0)},1\n"
    assert "close_feed" not in failure(misspelt)
    assert feeds(meters) == [("o'clock", "closed")]
    partly_good = "meter,ts\n" + "".join(f"{meter},{at(0)}\n" for meter in range(100_000)) + "one,\n"
    for text in (partly_good, misspelt):
        advice = failure(text)
        assert "o'clock stays open" in advice and feeds(meters) == [("o'clock", "open")]
    meters.node.sql(advice[advice.index("CALL"):])
    assert feeds(meters) == [("o'clock", "closed")]


def test_an_interrupted_load_names_its_feed(meters: Meters, shared_cluster: Cluster) -> None:
    command = [str(PROGRAM), "feed", meters.table, "--cluster", shared_cluster.addresses, "--name", "north"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as feeder:
        eventually(lambda: feeds(meters) == [("north", "open")])
        feeder.terminate()
        assert feeder.stderr and f"close_feed('{meters.table}', 'north')" in feeder.stderr.read()


def test_rows_set_aside_fail_the_command_unless_expected(meters: Meters, shared_cluster: Cluster) -> None:
    records = ndjson([reading(1, 0), reading(1, 0, 2)])
    failed = shared_cluster.run("feed", meters.table, input=records, check=False)
    assert failed.returncode == 1 and "1 conflict" in failed.stderr
    passed = shared_cluster.run("feed", meters.table, "--on-error", "aside", input=records + "{oops\n")
    assert "1 conflict, 1 invalid" in passed.stderr and "line 3" in passed.stderr


def test_mistakes_are_named(meters: Meters, shared_cluster: Cluster) -> None:
    for *arguments, words in [("feed", "nothing", '"nothing" does not exist'),
                              ("feed", meters.table, "missing.csv", "cannot open missing.csv"),
                              ("watch", "nothing", '"nothing" does not exist'),
                              ("verify", meters.view, "--from", "soon", "soon")]:
        failed = shared_cluster.run(*arguments, input="", check=False)
        assert failed.returncode == 1 and words in failed.stderr


def test_verify_recomputes_finals(meters: Meters, shared_cluster: Cluster) -> None:
    meters.send(*(reading(second % 2, second) for second in range(30)), feed="north", progress=at(30))
    shown = shared_cluster.run("watch", meters.view, "--emit", "final", "--from", at(20), "--finals", 1)
    heading, *table = [line.split() for line in shown.stdout.splitlines()]
    assert heading == [at(20), "to", at(30), "final"]
    assert sorted(table) == [["0", "5.000"], ["1", "5.000"], ["meter", "kw"]]
    assert "3 of 3 final windows (6 rows) match" in shared_cluster.run("verify", meters.view).stdout
    middle = shared_cluster.run("verify", meters.view, "--from", at(10), "--to", at(20))
    assert "1 of 1 final" in middle.stdout


def test_watch_counts_a_window_that_it_first_gets_as_restated(shared_cluster: Cluster) -> None:
    meters = Meters(shared_cluster[0])
    meters.send(reading(1, 0), reading(1, 10), reading(1, 20), feed="north", progress=at(30))
    eventually(lambda: meters.node.sql(f"SELECT DISTINCT window_status FROM {meters.view}") == [("final",)])
    meters.send(reading(2, 0), reading(2, 10))

    def statuses() -> list[str]:
        shown = shared_cluster.run("watch", meters.view, "--emit", "final", "--from", at(0), "--finals", 3,
                                   "--json", timeout=60)
        return [line["status"] for line in map(json.loads, shown.stdout.splitlines()) if "status" in line]

    eventually(lambda: statuses() == ["restated", "restated", "final"])


def test_a_live_pipe_and_its_watcher_outlast_their_node(cluster: Cluster) -> None:
    meters = Meters(cluster[1])
    common = ["--cluster", cluster[0].address]
    feed = [str(PROGRAM), "feed", meters.table, *common]
    watch = [str(PROGRAM), "watch", meters.view, "--json", "--emit", "final", "--from", at(0),
             "--finals", "4"]
    with (subprocess.Popen(feed, stdin=subprocess.PIPE, text=True) as feeder,
          subprocess.Popen(watch + common, stdout=subprocess.PIPE, text=True) as watcher):
        try:
            assert feeder.stdin and watcher.stdout
            finals = (message for message in map(json.loads, watcher.stdout) if message["type"] == "window")
            for second in range(0, 50, 10):
                feeder.stdin.write(ndjson(reading(meter, second + 9) for meter in range(100)))
                feeder.stdin.flush()
                eventually(lambda: meters.count() == 10 * second + 100)
                if second == 20:
                    assert next(finals)["window_end"] == at(10)
                    cluster[0].kill()
            feeder.stdin.close()
            assert feeder.wait(60) == 0
            meters.node.sql(f"CALL seal('{meters.table}', timestamptz '{at(50)}')")
            assert [(final["window_end"], len(final["rows"])) for final in finals] == [
                (at(end), 100) for end in (20, 30, 40)]
        finally:
            feeder.kill()
            watcher.kill()


class Trickling(Network):
    """Of what its node sends to a command, passes the beginning, and then a byte every three seconds.

    A command sits out five seconds of silence, so it leaves only if it learns that the node is lost.
    """

    def __init__(self, front: int, back: int, cluster: Cluster) -> None:
        self.trickles = threading.Event()
        self.is_over = False
        super().__init__([front], [back], lambda: {
            number: node.process.pid for number, node in enumerate(cluster.nodes) if node.process})

    async def _forward(self, link: Link, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        if link != (0, -1):
            return await super()._forward(link, reader, writer)
        left = 100_000
        with suppress(OSError):
            while not self.is_over and (data := await reader.read(max(left, 1))):
                writer.write(data)
                left -= len(data)
                if left <= 0:
                    self.trickles.set()
                    await asyncio.sleep(3)


@pytest.mark.parametrize("twist", [None, "first node", "no partition", "other name"])
def test_a_watcher_soon_leaves_a_node_that_hangs_within_a_final(
        make_cluster: Callable[..., Cluster], twist: str | None) -> None:
    cluster = make_cluster(6 if twist == "no partition" else 3)
    node, front = cluster[0 if twist == "first node" else 2], Port()
    back = int(node.address.split(":")[1])
    node.address = str(front)
    node.arguments += ["--advertise", node.address]
    for each in cluster.nodes:
        each.arguments[each.arguments.index("--join") + 1] = cluster.addresses
    seed = f"localhost:{front.number}" if twist == "other name" else node.address

    with closing(Trickling(front.number, back, cluster)) as network:
        cluster.form()
        cluster.await_health()
        for _ in range(12):
            meters = Meters(cluster[1], partitions=1 if twist == "no partition" else 6)
            held = cluster[1].sql(f"SELECT node FROM millrace.replicas WHERE table_name = '{meters.table}'")
            if twist != "no partition" or (node.address,) not in held:
                break
        meters.save(*(reading(meter, 1) for meter in range(10_000)), progress=at(10))
        cluster.await_health()
        with subprocess.Popen([PROGRAM, "watch", meters.view, "--json", "--finals", "1", "--from", at(0),
                               "--cluster", seed],
                              stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as watcher:
            def has_left() -> bool:
                return bool(select([watcher.stderr], [], [], 0)[0])

            try:
                eventually(lambda: network.trickles.is_set() or has_left())   # As it may on a busy machine.
                node.pause()
                eventually(has_left, 90)
                network.is_over = twist != "first node"
                output, errors = watcher.communicate(timeout=90)
            finally:
                network.is_over = True
                watcher.kill()
    assert "trying another node" in errors
    assert sum(len(json.loads(line).get("rows", [])) for line in output.splitlines()) == 10_000
