"""A final waits for every kind of running write or names it, from the moment that a client sees it run."""

import socket
import subprocess
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import closing, contextmanager
from itertools import count

import psycopg
import pytest

from harness.cluster import PROGRAM, Cluster, Node, eventually
from harness.meters import Meters, at, ndjson, reading
from harness.proxies import behind_proxies

UNNAMED = "(unnamed write or transaction)"
ENDLESS = "kw < (SELECT sum(g % 7) FROM generate_series(1, 1000000000000) g)"
Send = Callable[[int, int], None]  # A meter's reading of a second.


@pytest.fixture
def meters(shared_cluster: Cluster) -> Meters:
    """The feed `north` has taken its watermark to second 100."""
    made = Meters(shared_cluster[0])
    made.save(feed="north", progress=at(100))
    made.await_watermark(at(100))
    return made


def insert(meters: Meters, second: int, first: int = 1, rows: int = 1) -> bytes:
    return f"""INSERT INTO {meters.table} (meter, ts, kw)
               SELECT g, '{at(second)}', 1 FROM generate_series({first}, {first + rows - 1}) g""".encode()


def names_in_final(meters: Meters, end: int) -> str | None:
    [(names,)] = eventually(lambda: meters.node.sql(f"""SELECT DISTINCT missing_feeds FROM {meters.view}
                                                        WHERE window_end = '{at(end)}'
                                                          AND window_status = 'final'"""))
    return names and str(names)


@contextmanager
def running(meters: Meters, statement: str) -> Iterator[None]:
    """Until the statement is cancelled. It has run for half a second by then."""
    with meters.node.connect() as connection, ThreadPoolExecutor() as pool:
        result = pool.submit(connection.execute, statement.encode())
        try:
            eventually(lambda: meters.node.sql(f"""
                SELECT 1 FROM pg_stat_activity WHERE pid = {connection.info.backend_pid} AND state = 'active'
                                                 AND query_start < now() - interval '0.5 seconds'"""))
            yield
        finally:
            while not wait([result], 0.1).done:
                connection.cancel()
        assert isinstance(result.exception(), psycopg.errors.QueryCanceled)


@contextmanager
def by_copy(node: Node, meters: Meters, feed: str) -> Iterator[Send]:
    with node.connect(options=f"-c millrace.feed={feed}") as connection:
        with connection.cursor().copy(f"COPY {meters.table} (meter, ts) FROM STDIN".encode()) as copy:
            yield lambda meter, second: copy.write(f"{meter}\t{at(second)}\n")


@contextmanager
def by_http(node: Node, meters: Meters, feed: str, status: int = 200) -> Iterator[Send]:
    def send(meter: int, second: int) -> None:
        row = ndjson([reading(meter, second)]).encode()
        line.sendall(b"%x\r\n%s\r\n" % (len(row), row))

    host, port = node.http_address.split(":")
    with socket.create_connection((host, int(port)), 60) as line, line.makefile("rb") as replies:
        line.sendall(f"POST {meters.path(feed=feed)} HTTP/1.1\r\nHost: {host}\r\nExpect: 100-continue\r\n"
                     "Content-Type: application/x-ndjson\r\nTransfer-Encoding: chunked\r\n\r\n".encode())
        assert b" 100 " in replies.readline() + replies.readline()
        yield send
        line.sendall(b"0\r\n\r\n")
        assert b" %d " % status in replies.readline()


@pytest.mark.parametrize("feed", ["", "north"])
@pytest.mark.parametrize("way", ["COPY", "HTTP"])
def test_a_stream_holds_the_watermark_from_its_go_ahead(shared_cluster: Cluster, meters: Meters,
                                                        way: str, feed: str) -> None:
    node = shared_cluster[1]
    assert node.http(meters.path(feed="north"), ndjson([reading(9, 100)])).status == 200
    with by_copy(node, meters, feed) if way == "COPY" else by_http(node, meters, feed) as send:
        meters.save(feed="north", progress=at(500))
        assert meters.watermark() == at(100)
        send(1, 105)
    meters.await_watermark(at(500))
    assert names_in_final(meters, 110) is None


@pytest.mark.parametrize("way", ["COPY", "HTTP", "transaction"])
def test_a_stream_that_nobody_hears_of_writes_nothing(make_cluster: Callable[..., Cluster], way: str) -> None:
    """Its node is cut off at its start, so the watermark would pass it unnamed."""
    cluster = make_cluster()
    with behind_proxies(cluster) as network:
        cluster.form()
        meters = Meters(cluster[0])
        meters.save(reading(9, 105), feed="north", progress=at(100))
        eventually(lambda: cluster[2].sql(f"SELECT 1 FROM {meters.table}"))
        network.cuts.append({link for other in (0, 1) for link in [(other, 2), (2, other)]})
        if way == "COPY":
            with pytest.raises(psycopg.errors.CannotConnectNow), by_copy(cluster[2], meters, ""):
                pytest.fail("it was told to go ahead")
        elif way == "transaction":
            with pytest.raises(psycopg.errors.CannotConnectNow), cluster[2].connect(autocommit=False) as cut:
                cut.execute(insert(meters, 105, rows=0))
        else:
            with by_http(cluster[2], meters, "", status=503) as send:
                network.cuts.clear()
                cluster.await_health()
                send(1, 105)
        assert meters.count() == 1


def test_finals_name_a_stream_whose_feed_is_closed_while_it_runs(meters: Meters) -> None:
    meters.save(reading(9, 105), reading(9, 505), feed="south", progress=at(500))
    with by_copy(meters.node, meters, "north") as send:
        meters.node.sql(f"CALL close_feed('{meters.table}', 'north')")
        assert names_in_final(meters, 110) == "north"
        send(1, 105)
    meters.save(feed="south", progress=at(600))
    assert names_in_final(meters, 510) is None


def test_a_transaction_holds_the_watermark_while_most_of_its_rows_are_live(meters: Meters) -> None:
    with meters.node.connect(autocommit=False) as connection:
        for statement in insert(meters, 99), insert(meters, 105, rows=200), insert(meters, 98):
            connection.execute(statement)
        meters.save(feed="north", progress=at(500))
        assert meters.watermark() == at(100)
    meters.await_watermark(at(500))
    assert names_in_final(meters, 110) is None


def test_one_that_began_with_history_is_named_in_the_window_that_it_goes_on_to(meters: Meters) -> None:
    meters.save(reading(9, 105), feed="north")
    with meters.node.connect(autocommit=False) as connection:
        connection.execute(insert(meters, 10))
        meters.save(feed="north", progress=at(500))
        assert names_in_final(meters, 110) == UNNAMED
        connection.execute(insert(meters, 105))


def test_a_feed_that_loads_history_is_named_from_its_first_live_row(meters: Meters) -> None:
    history = [reading(meter, 10) for meter in range(20)]
    for second, more in (105, 11), (505, 505):
        meters.save(*history, reading(1, more), feed="archive")
        meters.save(reading(9, second), feed="north", progress=at(second + 395))
    assert [names_in_final(meters, end) for end in (110, 510)] == [None, "archive"]


def test_and_from_its_start_while_it_is_a_stream(meters: Meters) -> None:
    meters.save(reading(9, 105), feed="north")
    meters.save(*(reading(meter, 10) for meter in range(20)), feed="archive")
    with by_copy(meters.node, meters, "archive") as send:
        meters.save(feed="north", progress=at(500))
        assert names_in_final(meters, 110) == "archive"
        send(1, 105)


@pytest.mark.parametrize("name", [[], ["--name", "archive"]])
def test_or_a_load_of_millrace_feed(shared_cluster: Cluster, meters: Meters, name: list[str]) -> None:
    meters.save(reading(9, 105), feed="north")
    command = [str(PROGRAM), "feed", meters.table, "--hold", *name, "--cluster", shared_cluster.addresses]
    with subprocess.Popen(command, stdin=subprocess.PIPE, bufsize=0) as load:
        assert load.stdin
        load.stdin.write(ndjson(reading(meter, 10) for meter in range(20)).encode())
        eventually(lambda: meters.count() == 21)
        meters.save(feed="north", progress=at(500))
        assert str(names_in_final(meters, 110)).startswith("archive" if name else "load-")


def test_a_transaction_that_has_edited_only_history_holds_nothing_until_it_goes_on(meters: Meters) -> None:
    meters.save(reading(1, 10), reading(9, 105), reading(9, 505), feed="north")
    with meters.node.connect(autocommit=False) as connection:
        assert connection.execute(f"DELETE FROM {meters.table} WHERE meter = 1".encode()).rowcount == 1
        meters.save(feed="north", progress=at(500))
        assert names_in_final(meters, 110) == UNNAMED
        connection.execute(insert(meters, 505))
        meters.save(feed="north", progress=at(900))
        assert meters.watermark() == at(500)
    assert names_in_final(meters, 510) is None


@pytest.mark.parametrize("condition", [
    "ts::date < '{}'::date - 1", "ts::date = '{}'::date - 2",
    "date_trunc('hour', ts AT TIME ZONE 'Europe/Berlin') <= '{}'::date - 1"])
def test_nor_does_a_running_edit_of_history_that_rounds_the_time(meters: Meters, condition: str) -> None:
    meters.save(reading(9, 105), reading(9, -2 * 86400), feed="north")
    with running(meters, f"DELETE FROM {meters.table} WHERE {condition.format(at(0)[:10])} AND {ENDLESS}"):
        meters.save(feed="north", progress=at(500))
        assert names_in_final(meters, 110) is None


def test_an_edit_may_compare_values_that_have_no_order(meters: Meters) -> None:
    meters.save(reading(1, 105, extra={"phase": 1}), reading(2, 105), feed="north")
    meters.node.sql(f"DELETE FROM {meters.table} WHERE extra->'phase' = '1'")
    assert meters.node.sql(f"SELECT meter FROM {meters.table}") == [(2,)]


@pytest.mark.parametrize("statement", ["DELETE FROM {}", "UPDATE {} SET kw = 2"])
def test_a_transaction_that_begins_with_an_edit_holds_the_watermark(meters: Meters, statement: str) -> None:
    meters.node.sql(insert(meters, 105).decode())
    with meters.node.connect(autocommit=False) as connection:
        assert connection.execute(statement.format(meters.table).encode()).rowcount == 1
        meters.save(feed="north", progress=at(500))
        assert meters.watermark() == at(100)
        connection.execute(insert(meters, 106))
    meters.await_watermark(at(500))
    assert names_in_final(meters, 110) is None


@pytest.mark.parametrize("statement", ["DELETE FROM {}", "UPDATE {} SET kw = 2"])
@pytest.mark.parametrize("condition", ["true", "ts::date <= current_date"])
def test_a_running_edit_holds_the_watermark(meters: Meters, statement: str, condition: str) -> None:
    meters.node.sql(insert(meters, 3000).decode())
    seconds = count(101)

    def is_held() -> bool:
        second = next(seconds)
        meters.save(feed="north", progress=at(second))
        return meters.watermark() != at(second)

    with running(meters, f"{statement.format(meters.table)} WHERE {condition} AND {ENDLESS}"):
        eventually(is_held, 20)
    meters.save(feed="north", progress=at(3500))
    meters.await_watermark(at(3500))


@pytest.mark.parametrize("number", range(3))  # One of them leads the clock.
def test_finals_name_no_write_of_a_node_that_has_restarted(cluster: Cluster, number: int) -> None:
    meters, node = Meters(cluster[number - 1], ", feed_timeout = 'never'"), cluster[number]
    ends = count(110, 10)

    def closes_a_window_without_a_name() -> bool:
        end = next(ends)
        meters.save(reading(1, end - 5), feed="north", progress=at(end))
        return names_in_final(meters, end) is None

    with closing(node.connect(autocommit=False)) as connection:
        connection.execute(insert(meters, 105, first=2))
        node.kill()
        assert not closes_a_window_without_a_name()
        node.start()
        cluster.await_health()
        eventually(closes_a_window_without_a_name, 15)
