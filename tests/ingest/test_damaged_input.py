"""Nothing wrong is saved from input that is damaged or cut, and a load outlives its messages."""

import gzip
import http.client
import os
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import pytest

from harness.cluster import PROGRAM, Cluster, eventually
from harness.meters import Meters, StrictMeters, at

NINE = "2026-02-02T09:00:00Z"


def feed_command(cluster: Cluster, meters: Meters, *more: object) -> list[str]:
    return [str(PROGRAM), "feed", meters.table, "--cluster", cluster.addresses, *map(str, more)]


@pytest.mark.parametrize("way", ["file", "pipe", "http"])
def test_nothing_is_saved_from_a_file_whose_checksum_fails(shared_cluster: Cluster, way: str) -> None:
    meters = Meters(shared_cluster[0], view=False)
    text = "meter,ts,kw\n" + "".join(f"{meter},{NINE},1.5\n" for meter in range(150_000))
    sound = gzip.compress(text.encode(), compresslevel=0)

    def loads(data: bytes) -> bool:
        if way == "http":
            return meters.post(data, "text/csv").status == 200
        file = shared_cluster.directory / f"{meters.table}.csv.gz"
        file.write_bytes(data)
        command = feed_command(shared_cluster, meters, file if way == "file" else "-")
        return subprocess.run(command, input=data if way == "pipe" else b"", timeout=120).returncode == 0

    assert not loads(sound.replace(b",1.5", b",9.5", 1))
    assert meters.count() == 0
    eventually(lambda: loads(sound))
    assert meters.node.sql(f"SELECT count(*), max(kw) FROM {meters.table}") == [(150_000, 1.5)]


def test_a_slow_compressed_pipe_waits_for_its_checksum_and_says_so(shared_cluster: Cluster) -> None:
    meters = Meters(shared_cluster[0], view=False)
    damaged = gzip.compress(f"2,{NINE},111\n".encode(), 0).replace(b",111", b",911")
    with subprocess.Popen(feed_command(shared_cluster, meters), stdin=subprocess.PIPE, stderr=subprocess.PIPE,
                          bufsize=0) as feed:
        assert feed.stdin and feed.stderr
        feed.stdin.write(gzip.compress(f"meter,ts,kw\n1,{NINE},1\n".encode()) + damaged[:-8])
        eventually(lambda: meters.count() == 1)
        assert b"not saved until the checksum" in feed.stderr.readline()
        feed.communicate(damaged[-8:])
    assert feed.returncode == 1 and meters.count() == 1


@pytest.mark.parametrize("pack", [bytes, gzip.compress])
def test_a_pipe_that_ends_within_a_line_saves_no_part_of_a_value(shared_cluster: Cluster,
                                                                 pack: Callable[[bytes], bytes]) -> None:
    meters = Meters(shared_cluster[0], view=False)
    text = f"meter,ts,kw\n1,{NINE},12345.678\n2,{NINE},123"
    done = subprocess.run(feed_command(shared_cluster, meters), input=pack(text.encode()),
                          capture_output=True)
    assert done.returncode == 1 and b"line 3" in done.stderr
    assert meters.node.sql(f"SELECT * FROM {meters.table} WHERE meter = 2") == []


def test_a_load_goes_on_when_nobody_reads_its_messages(shared_cluster: Cluster) -> None:
    meters = StrictMeters(shared_cluster[0], view=False)
    unread, messages = os.pipe()
    os.close(unread)
    with open(messages, "wb") as lost:
        def status(*options: str) -> int:
            return subprocess.run(feed_command(shared_cluster, meters, *options), stdout=lost, stderr=lost,
                                  input=f"meter,ts\nx,{NINE}\n1,{NINE}\n".encode(), timeout=120).returncode

        assert (status(), status("--on-error", "aside")) == (1, 0)
    assert meters.count() == 1


@pytest.mark.parametrize("way", ["pipe", "http"])
def test_a_feed_is_not_silent_while_its_input_waits_for_a_checksum(shared_cluster: Cluster, way: str) -> None:
    meters = StrictMeters(shared_cluster[0], ", feed_timeout = '3 seconds'")
    data = gzip.compress("".join(["meter,ts\n", *(f"{meter},{at(1)}\n" for meter in range(100))]).encode(), 0)
    feeds = f"SELECT feed FROM millrace.feeds WHERE table_name = '{meters.table}'"

    def pieces() -> Iterator[bytes]:
        for start in range(0, len(data), len(data) // 30):
            yield data[start:start + len(data) // 30]
            eventually(lambda: ("slow",) in meters.node.sql(feeds))
            meters.send(feed="live", progress=at(60))
            time.sleep(0.2)

    if way == "http":
        with closing(http.client.HTTPConnection(meters.node.http_address, timeout=60)) as connection:
            connection.request("POST", meters.path(feed="slow"), pieces())
            connection.getresponse().read()
    else:
        command = feed_command(shared_cluster, meters, "--hold", "--name", "slow")
        with subprocess.Popen(command, stdin=subprocess.PIPE, bufsize=0) as feed:
            assert feed.stdin
            feed.stdin.writelines(pieces())
    assert (meters.count(), meters.aside()) == (100, [])


@pytest.mark.parametrize("members", [1, 8])
def test_an_unnamed_upload_is_waited_for_until_it_can_deliver(shared_cluster: Cluster, members: int) -> None:
    meters = StrictMeters(shared_cluster[0], ", feed_timeout = '3 seconds'")
    rows = ["meter,ts\n", *(f"{meter},{at(1000)}\n" for meter in range(159))]
    size = len(rows) // members
    data = b"".join(gzip.compress("".join(rows[i:i + size]).encode(), 0) for i in range(0, len(rows), size))
    count = 30 if members == 1 else 50
    holders = f"SELECT 1 FROM millrace.feeds WHERE table_name = '{meters.table}' AND state = 'writing'"
    seconds = iter(range(1000))
    watermarks = []

    def is_held() -> bool:
        meters.send(feed="live", progress=at(next(seconds)))
        return bool(meters.node.sql(holders))

    def pieces() -> Iterator[bytes]:
        for start in range(0, len(data), len(data) // count):
            yield data[start:start + len(data) // count]
            if start == 0:
                eventually(is_held)
            meters.send(feed="live", progress=at(2000))
            time.sleep(0.2)
            watermarks.append(meters.watermark())

    with closing(http.client.HTTPConnection(meters.node.http_address, timeout=60)) as connection:
        connection.request("POST", meters.path(), pieces())
        connection.getresponse().read()
    if members == 1:
        assert (meters.count(), meters.aside()) == (159, [])
    else:
        assert watermarks[-1] == at(2000)  # One that delivers as it goes may be endless.


def test_compressed_uploads_do_not_wait_for_one_another(make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster(arguments=["--memory", "512MiB"])
    cluster.form()
    meters = Meters(cluster[0], view=False)
    data = gzip.compress(f"meter,ts\n1,{NINE}".encode() + b"\n" * 1_600_000, compresslevel=0)
    senders = 40
    together = threading.Barrier(senders)

    def pieces() -> Iterator[bytes]:
        for start in range(0, len(data), 100_000):
            yield data[start:start + 100_000]
            together.wait(60)
            time.sleep(0.03)

    def upload(_: int) -> int:
        with closing(http.client.HTTPConnection(meters.node.http_address, timeout=25)) as connection:
            connection.request("POST", meters.path(), pieces())
            return connection.getresponse().status

    meters.save({"meter": 1, "ts": NINE})
    with ThreadPoolExecutor(senders) as pool:
        assert set(pool.map(upload, range(senders))) <= {200, 503}  # A busy machine may give the latter.
