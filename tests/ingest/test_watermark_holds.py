"""A sender that does nothing odd never has its records turn late, nor keeps windows from closing."""

import http.client
import itertools
import os
import socket
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from pathlib import Path
from typing import BinaryIO

import psycopg
import pytest

from harness.cluster import PROGRAM, Cluster, eventually
from harness.erasure import previous_release
from harness.known import known_issue, where_it_shows
from harness.meters import Meters, StrictMeters, at, ndjson, reading
from harness.shims import form_with_shims, set_disk, set_shims

# Such a table shows every record that the watermark passes, by setting it aside.
STRICT = ", allowed_lateness = '0'"
FORGIVING = ", allowed_lateness = 'forever'"


def start_feed(cluster: Cluster, meters: Meters, *arguments: object) -> subprocess.Popen[bytes]:
    command = [PROGRAM, "feed", meters.table, *arguments, "--cluster", cluster.addresses]
    return subprocess.Popen(list(map(str, command)), stdin=subprocess.PIPE, bufsize=0)


def readings(second: int, meters: range = range(5)) -> bytes:
    return ndjson(reading(meter, second) for meter in meters).encode()


def feeds(meters: Meters) -> list[tuple[object, ...]]:
    return meters.node.sql(f"""SELECT feed, state FROM millrace.feeds
                               WHERE table_name = '{meters.table}' AND feed <> ''""")


def is_held(meters: Meters) -> bool:
    states = meters.node.sql(f"SELECT state FROM millrace.feeds WHERE table_name = '{meters.table}'")
    return ("writing",) in states


@pytest.mark.parametrize("feed", ["", "north"])
@pytest.mark.parametrize("in_block", [False, True])
def test_a_batch_holds_the_watermark_until_it_ends(shared_cluster: Cluster, feed: str,
                                                   in_block: bool) -> None:
    meters = Meters(shared_cluster[0], STRICT)
    insert = f"INSERT INTO {meters.table} (meter, ts, kw) VALUES (%s, %s, 1)".encode()
    with meters.node.connect() as connection:
        connection.execute(f"SET millrace.feed = '{feed}'".encode())
        with connection.transaction() if in_block else connection.pipeline():
            for meter in range(10):
                connection.cursor().executemany(insert, [(meter, at(10 * step)) for step in range(101)])
                eventually(lambda: meters.count() == 101 * (meter + 1), 10)
                assert meters.watermark() is None
        eventually(meters.watermark, 20)
    assert meters.aside() == []


@pytest.mark.parametrize("ending", ["ROLLBACK", None])
def test_an_undone_transaction_lets_the_watermark_go(shared_cluster: Cluster, ending: str | None) -> None:
    meters = Meters(shared_cluster[0], STRICT)
    with meters.node.connect() as connection:
        connection.execute("BEGIN")
        connection.execute(f"INSERT INTO {meters.table} (meter, ts) VALUES (1, '{at(0)}')".encode())
        meters.send(feed="north", progress=at(50))
        assert meters.watermark() is None
        if ending:
            with pytest.raises(Exception, match="cannot undo"):
                connection.execute(ending.encode())
        else:
            connection.close()
        eventually(lambda: meters.watermark() == at(50), 20)


@pytest.mark.parametrize("feed", ["", "north"])
@pytest.mark.parametrize("fault", ["row", "row in a block", "rollback"])
def test_a_batch_that_fails_part_way_can_be_sent_again(shared_cluster: Cluster, feed: str,
                                                       fault: str) -> None:
    meters = Meters(shared_cluster[0], STRICT)
    insert = f"INSERT INTO {meters.table} (meter, ts) VALUES (%s, %s)".encode()
    rows = [(meter, at(10 * step)) for meter in range(12) for step in range(101)]
    with meters.node.connect(options=f"-c millrace.feed={feed}") as connection:
        if fault != "row":
            connection.execute("BEGIN")
        with pytest.raises(psycopg.Error):
            connection.cursor().executemany(insert, rows[:1100] + [(None, None)] * (fault != "rollback"))
            connection.execute("ROLLBACK")
        connection.execute("COMMIT")
        eventually(lambda: not is_held(meters))
        assert meters.watermark() is None
        connection.cursor().executemany(insert, rows)
        eventually(meters.watermark)
    assert meters.count() == len(rows) and meters.aside() == []


@pytest.mark.parametrize("ending", ["close_feed", "conflict"])
def test_a_commit_counts_after_a_close_or_rows_set_aside(shared_cluster: Cluster, ending: str) -> None:
    meters = Meters(shared_cluster[0], STRICT)
    insert = f"INSERT INTO {meters.table} SELECT g, '{at(55)}', 1 FROM generate_series(1, 5) g"
    with closing(meters.node.connect(options="-c millrace.feed=north")) as connection:
        connection.execute(f"BEGIN; {insert}".encode())
        if ending == "close_feed":
            connection.execute(f"CALL close_feed('{meters.table}', 'north'); COMMIT".encode())
            assert feeds(meters) == [("north", "closed")]
        else:
            with pytest.raises(psycopg.DataError):
                connection.execute(insert.replace(", 1 FROM", ", 2 FROM").encode())
            connection.execute("COMMIT")
    eventually(lambda: meters.watermark() == at(50))


@pytest.mark.parametrize("feed", ["", "north"])
@pytest.mark.parametrize("ending", ["goodbye", "lost connection", "rollback", "error", "timeout"])
def test_where_late_records_are_saved_a_transaction_counts_however_it_ends(shared_cluster: Cluster, feed: str,
                                                                           ending: str) -> None:
    meters = Meters(shared_cluster[0], FORGIVING + ", feed_timeout = '1 second'" * (ending == "timeout"))
    with closing(meters.node.connect(autocommit=False, options=f"-c millrace.feed={feed}")) as connection:
        connection.execute(insert_five(meters, 55))
        if ending == "goodbye":
            connection.close()
        elif ending == "lost connection":
            with socket.socket(fileno=os.dup(connection.fileno())) as line:
                line.shutdown(socket.SHUT_RDWR)
        elif ending == "rollback":
            with pytest.raises(psycopg.Error, match="cannot undo"):
                connection.rollback()
        elif ending == "error":
            fail_a_read(connection)
            connection.commit()
        eventually(lambda: meters.watermark() == at(50))
    assert meters.send(reading(9, 1)).json()["saved"] == 1


@pytest.mark.parametrize("way", ["file", "transaction"])
def test_a_load_of_history_holds_no_live_final(shared_cluster: Cluster, way: str) -> None:
    meters = Meters(shared_cluster[0], FORGIVING)
    meters.save(feed="north", progress=at(100))
    with ExitStack() as stack:
        if way == "file":
            load = stack.enter_context(start_feed(shared_cluster, meters, "--hold"))
            assert load.stdin
            load.stdin.write(readings(10))
        else:
            stack.enter_context(meters.node.connect(autocommit=False)).execute(insert_five(meters, 10))
        eventually(lambda: meters.count() == 5)
        meters.save(feed="north", progress=at(500))
        eventually(lambda: meters.watermark() == at(500))


def test_nor_does_one_that_began_before_the_live_feed(shared_cluster: Cluster) -> None:
    meters = Meters(shared_cluster[0], FORGIVING)
    with closing(meters.node.connect(autocommit=False)) as connection:
        connection.execute(insert_five(meters, 10))
        meters.save(feed="north", progress=at(500))
        meters.await_watermark(at(500))


def test_nor_does_a_file_that_began_before_the_live_feed(shared_cluster: Cluster) -> None:
    meters = Meters(shared_cluster[0], FORGIVING)
    with start_feed(shared_cluster, meters, "--hold") as load:
        assert load.stdin
        load.stdin.write(readings(10))
        eventually(lambda: meters.count() == 5)
        meters.save(feed="north", progress="now")
        [name] = eventually(lambda: names_in_finals(meters))
        assert str(name).startswith("load-")


def test_a_goodbye_is_no_commit(shared_cluster: Cluster) -> None:
    """A pooler says goodbye for a client that has vanished."""
    meters = Meters(shared_cluster[0], STRICT)
    with closing(meters.node.connect(autocommit=False)) as connection:
        connection.execute(insert_five(meters, 55))
    assert takes_an_early_row(meters)


def insert_five(meters: Meters, second: int) -> bytes:
    return f"INSERT INTO {meters.table} SELECT g, '{at(second)}' FROM generate_series(1, 5) g".encode()


def test_a_transaction_that_ends_with_older_rows_moves_its_feed(shared_cluster: Cluster) -> None:
    meters = Meters(shared_cluster[0], STRICT)
    with meters.node.connect(autocommit=False) as connection:
        for second in 25, 55, 35:
            time.sleep(1.1)  # A median is of one second's records.
            connection.execute(insert_five(meters, second))
        assert meters.watermark() is None
    eventually(lambda: meters.watermark() == at(50))


@pytest.mark.parametrize("is_undone", [False, True])
def test_a_failure_that_is_undone_costs_no_progress(shared_cluster: Cluster, is_undone: bool) -> None:
    meters = Meters(shared_cluster[0], STRICT)
    with meters.node.connect(autocommit=False) as connection:
        connection.execute(insert_five(meters, 55))
        connection.execute("SAVEPOINT a; SAVEPOINT b")
        fail_a_read(connection)
        if is_undone:
            connection.execute("ROLLBACK TO a")
    eventually(lambda: not is_held(meters) and meters.watermark() == (at(50) if is_undone else None))


def fail_a_read(connection: psycopg.Connection[object]) -> None:
    with pytest.raises(psycopg.errors.DivisionByZero):
        connection.execute("SELECT 1 / 0")


def takes_an_early_row(meters: Meters) -> bool:
    eventually(lambda: not is_held(meters))
    return meters.watermark() is None and meters.send(reading(9, 1)).json()["saved"] == 1


def test_a_load_that_is_left_after_an_undone_failure_can_be_sent_again(shared_cluster: Cluster) -> None:
    meters = Meters(shared_cluster[0], STRICT)
    with closing(meters.node.connect(autocommit=False)) as connection:
        connection.execute(insert_five(meters, 55))
        connection.execute("SAVEPOINT a")
        fail_a_read(connection)
        connection.execute("ROLLBACK TO a")
    assert takes_an_early_row(meters)


def test_undoing_a_duplicate_costs_no_earlier_progress(shared_cluster: Cluster) -> None:
    meters = Meters(shared_cluster[0], STRICT)
    with meters.node.connect(autocommit=False) as connection:
        connection.execute(insert_five(meters, 55))
        connection.execute("SAVEPOINT a")
        connection.execute(insert_five(meters, 55))
        connection.execute("ROLLBACK TO a")
    eventually(lambda: meters.watermark() == at(50))


def test_a_load_that_commits_in_spite_of_an_error_can_be_sent_again(shared_cluster: Cluster) -> None:
    meters = Meters(shared_cluster[0], STRICT)
    with meters.node.connect(autocommit=False) as connection:
        connection.execute(insert_five(meters, 25))
        fail_a_read(connection)
        connection.execute(insert_five(meters, 55))
    assert takes_an_early_row(meters)


def test_a_batch_of_255_counts_though_the_next_has_a_wrong_value(shared_cluster: Cluster) -> None:
    meters = Meters(shared_cluster[0], FORGIVING)
    insert = f"INSERT INTO {meters.table} (meter, ts) VALUES (%s, %s)".encode()
    with meters.node.connect() as connection:
        connection.cursor().executemany(insert, [(meter, at(55)) for meter in range(255)])
        with pytest.raises(psycopg.DataError):
            connection.execute(insert, [1, "junk"])
    eventually(lambda: meters.watermark() == at(50))


def test_a_batch_that_only_looks_like_a_part_of_one_ends(shared_cluster: Cluster) -> None:
    meters = Meters(shared_cluster[0], STRICT)
    insert = f"INSERT INTO {meters.table} (meter, ts) VALUES (%s, now())".encode()
    with meters.node.connect() as connection:
        for _ in range(3):
            connection.cursor().executemany(insert, [(meter,) for meter in range(255)])
        eventually(lambda: not is_held(meters) and meters.watermark())
    assert meters.count() == 3 * 255


def test_such_a_batch_counts_though_the_next_statement_is_wrong(shared_cluster: Cluster) -> None:
    meters = Meters(shared_cluster[0], STRICT)
    insert = f"INSERT INTO {meters.table} (meter, ts) VALUES (%s, %s)".encode()
    with meters.node.connect() as connection:
        connection.cursor().executemany(insert, [(meter, at(55)) for meter in range(255)])
        with pytest.raises(psycopg.errors.UndefinedColumn):
            connection.execute("SELECT missing, %s::int", [1])
    eventually(lambda: meters.watermark() == at(50), 20)


def test_two_loads_from_the_same_descriptor_have_a_feed_each(shared_cluster: Cluster) -> None:
    meters = Meters(shared_cluster[0], STRICT)
    with start_feed(shared_cluster, meters, "/dev/fd/0") as slow:
        assert slow.stdin
        slow.stdin.write(readings(10))
        eventually(lambda: meters.count() == 5)
        shared_cluster.run("feed", meters.table, "/dev/fd/0", input=readings(500).decode())
        assert meters.watermark() is None
        slow.stdin.write(readings(0))
    assert slow.returncode == 0 and meters.count() == 15


def test_a_named_pipe_is_live(shared_cluster: Cluster, tmp_path: Path) -> None:
    meters = Meters(shared_cluster[0], STRICT)
    os.mkfifo(tmp_path / "pipe")
    with start_feed(shared_cluster, meters, tmp_path / "pipe"), open(tmp_path / "pipe", "wb", 0) as pipe:
        pipe.write(readings(100))
        eventually(lambda: meters.watermark() == at(95), 20)


def test_a_named_live_feed_is_waited_for_while_its_sender_restarts(shared_cluster: Cluster) -> None:
    meters = Meters(shared_cluster[0], STRICT)
    shared_cluster.run("feed", meters.table, "--name", "south", input=readings(10).decode())
    assert feeds(meters) == [("south", "open")]
    meters.send(feed="north", progress=at(500))
    shared_cluster.run("feed", meters.table, "--name", "south", "--hold", input=readings(20).decode())
    assert meters.count() == 10 and feeds(meters) == [("north", "open"), ("south", "closed")]


def test_a_restored_table_waits_for_the_feeds_that_were_open(make_cluster: Callable[..., Cluster],
                                                             tmp_path: Path) -> None:
    old, new = make_cluster(), make_cluster()
    old.form()
    new.form()
    meters = StrictMeters(old[0])
    for feed in ("south", "north"):
        meters.save(reading(1, 0), feed=feed, progress=at(10))
    old.run("backup", tmp_path / "backup")
    new.run("restore", tmp_path / "backup")
    meters.node = new[0]
    meters.save(reading(1, 500), feed="north", progress=at(500))
    meters.await_watermark(at(10))
    meters.save(reading(2, 20), feed="south", progress=at(400))
    meters.await_watermark(at(400))


def test_overlapping_transactions_hold_the_watermark_behind_their_records(shared_cluster: Cluster) -> None:
    meters = Meters(shared_cluster[0], STRICT)
    insert = f"""INSERT INTO {meters.table} (meter, ts)
                 SELECT %s, timestamptz '{at(0)}' + generate_series(0, 100) * interval '1 second'""".encode()
    with meters.node.connect() as one, meters.node.connect() as other:
        one.execute("BEGIN")
        one.execute(insert, [0])
        for meter in range(1, 10):
            other.execute("BEGIN")
            other.execute(insert, [meter])
            one.execute(insert, [-meter])
            one.execute("COMMIT")
            assert meters.watermark() in (None, at(0))
            one, other = other, one
        one.execute("COMMIT")
    eventually(lambda: meters.watermark() == at(45))


@pytest.mark.parametrize("options", [FORGIVING, STRICT])
def test_the_last_of_a_long_chain_of_writes_may_go_back_in_time(shared_cluster: Cluster,
                                                                options: str) -> None:
    meters = StrictMeters(shared_cluster[0], options)
    with meters.node.connect(autocommit=False) as one, meters.node.connect(autocommit=False) as other:
        one.execute(insert_five(meters, 100))
        for step in range(1, 20):
            other.execute(insert_five(meters, 100 + step))
            one.commit()
            assert meters.watermark() is None
            one, other = other, one
        one.execute(insert_five(meters, 0))
    eventually(meters.watermark)
    assert (meters.count(), meters.aside()) == (5 * 21, [])


def names_in_finals(meters: Meters) -> set[str | None]:
    finals = meters.node.sql(f"SELECT missing_feeds FROM {meters.view} WHERE window_status = 'final'")
    return {feeds for feeds, in finals}


@pytest.mark.parametrize("is_chain", [False, True])
def test_finals_name_the_transactions_that_outlast_the_timeout(shared_cluster: Cluster,
                                                               is_chain: bool) -> None:
    meters = Meters(shared_cluster[0], FORGIVING + ", feed_timeout = '2 seconds'")
    with meters.node.connect(autocommit=False) as one, meters.node.connect(autocommit=False) as other:
        one.execute(insert_five(meters, 10))
        turns = itertools.cycle([(one, other), (other, one)])

        def go_on() -> set[str | None]:
            if is_chain:
                earlier, later = next(turns)
                later.execute(insert_five(meters, 10))
                earlier.commit()
            meters.save(feed="north", progress=at(500))
            return names_in_finals(meters)

        assert eventually(go_on) == {"(unnamed write or transaction)"}


def test_a_seal_does_not_name_its_own_transaction(shared_cluster: Cluster) -> None:
    meters = Meters(shared_cluster[0], FORGIVING)
    meters.node.sql(f"{insert_five(meters, 10).decode()}; CALL seal('{meters.table}', '{at(500)}')")
    assert eventually(lambda: names_in_finals(meters)) == {None}


def test_progress_waits_for_the_feeds_earlier_request_on_another_node(shared_cluster: Cluster) -> None:
    meters = Meters(shared_cluster[0], STRICT)
    head, tail = readings(10), readings(20)
    with closing(http.client.HTTPConnection(shared_cluster[1].http_address, timeout=60)) as first:
        first.putrequest("POST", f"/v1/tables/{meters.table}/records?feed=north")
        first.putheader("Content-Type", "application/x-ndjson")
        first.putheader("Content-Length", str(len(head + tail)))
        first.endheaders(head)
        eventually(lambda: meters.count() == 5)
        meters.save(feed="north", progress=at(500))
        assert meters.watermark() is None
        first.send(tail)
        assert first.getresponse().status == 200
    meters.await_watermark(at(500))
    assert eventually(lambda: names_in_finals(meters)) == {None} and meters.count() == 10


@pytest.fixture(scope="module")
def slow_cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    """Its disks are slow, so that a few clients' writes overlap without a gap."""
    with closing(Cluster(tmp_path_factory.mktemp("cluster"))) as made:
        form_with_shims(made)
        set_shims(made.nodes, "sync_ms", 30)
        yield made


def check_that_overlapping_writes_let_the_watermark_move(cluster: Cluster, meters: Meters, way: str,
                                                         has_stragglers: bool) -> None:
    began, is_over = time.monotonic(), threading.Event()
    endings = {"INSERT": "", "BEGIN": "", "DO NOTHING": "ON CONFLICT DO NOTHING",
               "DO UPDATE": "ON CONFLICT (meter, ts) DO UPDATE SET note = excluded.note"}

    def present() -> float:
        return 100 + 10 * (time.monotonic() - began)

    def keep_writing(number: int) -> None:
        node = cluster[number % 3]
        with node.connect() as connection:
            while not is_over.is_set():
                now = present()
                rows = [(100 * number + meter, now) for meter in range(10)]
                # A meter whose clock stands still sends the same reading each time.
                rows += [(100 * number + 99, 0)] * has_stragglers
                if way == "HTTP":
                    body = ndjson(reading(meter, second) for meter, second in rows)
                    assert node.http(meters.path(), body).status in (200, 503)
                elif way == "COPY":
                    statement = f"COPY {meters.table} (meter, ts) FROM STDIN".encode()
                    with connection.cursor().copy(statement) as copy:
                        copy.write("".join(f"{meter}\t{at(second)}\n" for meter, second in rows))
                else:
                    values = ", ".join(f"({meter}, '{at(second)}')" for meter, second in rows)
                    insert = f"INSERT INTO {meters.table} (meter, ts) VALUES {values} {endings[way]}"
                    for sql in ["BEGIN", insert, insert, "COMMIT"] if way == "BEGIN" else [insert]:
                        connection.execute(sql.encode())

    with ThreadPoolExecutor(12) as pool:
        writers = [pool.submit(keep_writing, number) for number in range(12)]
        try:
            for _ in range(2):
                goal = at(present())
                eventually(lambda: (meters.watermark() or at(0)) > goal)
        finally:
            is_over.set()
        for writer in writers:
            writer.result()


@pytest.mark.parametrize("way", ["INSERT", "BEGIN", "DO NOTHING", "DO UPDATE", "COPY", "HTTP"])
@pytest.mark.parametrize("has_stragglers", [False, True])
def test_finals_keep_coming_under_writes_that_always_overlap(slow_cluster: Cluster, way: str,
                                                             has_stragglers: bool) -> None:
    meters = Meters(slow_cluster[0], FORGIVING + ", feed_timeout = 'never'")
    check_that_overlapping_writes_let_the_watermark_move(slow_cluster, meters, way, has_stragglers)
    assert names_in_finals(meters) <= {None}


def test_so_they_do_before_an_upgrade_is_finalized(make_cluster: Callable[..., Cluster]) -> None:
    cluster = previous_release(make_cluster())
    for node in cluster.nodes:
        node.program = None
        set_disk(node, sync_ms=30)
    cluster.restart()
    cluster.await_health()
    for way in "INSERT", "BEGIN":
        meters = Meters(cluster[0], FORGIVING + ", feed_timeout = 'never'")
        meters.node.sql(f"CALL seal('{meters.table}', '{at(50)}')")
        check_that_overlapping_writes_let_the_watermark_move(cluster, meters, way, has_stragglers=True)
        assert names_in_finals(meters) <= {None}
    with pytest.raises(psycopg.errors.FeatureNotSupported):
        meters.node.sql("CALL confirm_time(now())")


def test_and_while_some_writes_go_through_the_previous_release(make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster()
    for node in cluster.nodes:
        set_disk(node, sync_ms=30)
    previous_release(cluster)
    meters = Meters(cluster[0], FORGIVING + ", feed_timeout = 'never'")
    cluster.await_health()
    node = cluster.leader(meters.table)  # The clock lives with the first partition.
    node.program = None
    node.restart()
    cluster.await_health()
    eventually(lambda: cluster.leader(meters.table) is node)
    check_that_overlapping_writes_let_the_watermark_move(cluster, meters, "BEGIN", has_stragglers=False)


def test_a_transaction_is_shown_to_hold_the_watermark(shared_cluster: Cluster) -> None:
    meters = Meters(shared_cluster[0], STRICT)
    holders = f"""SELECT feed, state FROM millrace.feeds
                  WHERE table_name = '{meters.table}' AND holds_watermark"""
    with meters.node.connect() as connection:
        connection.execute("BEGIN")
        connection.execute(f"INSERT INTO {meters.table} (meter, ts) VALUES (1, '{at(0)}')".encode())
        meters.send(feed="north", progress=at(50))
        eventually(lambda: meters.node.sql(holders) == [("(unnamed write or transaction)", "writing")], 20)
        connection.execute("COMMIT")
        eventually(lambda: meters.node.sql(holders) == [("north", "open")], 20)


@pytest.mark.parametrize("number", range(3))  # One of them leads the clock.
def test_a_stopped_node_does_not_leave_its_transactions_holding(cluster: Cluster, number: int) -> None:
    meters, node = StrictMeters(cluster[number - 1]), cluster[number]
    with closing(node.connect()) as connection:
        connection.execute("BEGIN")
        connection.execute(f"INSERT INTO {meters.table} (meter, ts) VALUES (1, '{at(0)}')".encode())
        meters.send(feed="north", progress=at(50))
        time.sleep(2.5)  # From this age on, a silent node is taken to have paused.
        assert node.process
        node.process.terminate()
        assert node.process.wait() == 0
        eventually(lambda: meters.watermark() == at(50), 20)
        node.kill()


def fail_part_way(cluster: Cluster, meters: Meters, second: int,
                  once: Callable[[], bool] = lambda: True) -> None:
    before = meters.count()
    with start_feed(cluster, meters, "--hold") as load:
        assert load.stdin
        load.stdin.write(readings(second))
        eventually(lambda: meters.count() == before + 5)
        eventually(once)
        load.stdin.write(b"no record\n")
    assert load.returncode == 1


def open_feeds(meters: Meters) -> list[str]:
    """Without the numbers in the names of loads."""
    return sorted(str(feed).partition("-")[0] for feed, state in feeds(meters) if state != "closed")


@pytest.mark.parametrize("options", [STRICT, FORGIVING])
def test_finals_wait_for_a_failed_load_until_it_is_sent_whole(shared_cluster: Cluster, options: str) -> None:
    meters = StrictMeters(shared_cluster[0], options)
    meters.save(feed="north", progress=at(5))
    fail_part_way(shared_cluster, meters, 10)
    meters.save(feed="north", progress=at(500))
    shared_cluster.run("feed", meters.table, "--hold", input=readings(600).decode())
    assert meters.watermark() == at(5) and open_feeds(meters) == ["north", "unfinished"]
    shared_cluster.run("feed", meters.table, "--hold", input=(readings(10) + readings(20)).decode())
    meters.await_watermark(at(500))
    assert meters.count() == 15 and open_feeds(meters) == ["north"]


def test_a_final_names_a_failed_load_that_is_not_sent_again(shared_cluster: Cluster) -> None:
    meters = Meters(shared_cluster[0], STRICT)
    fail_part_way(shared_cluster, meters, 10)
    meters.node.sql(f"ALTER TABLE {meters.table} SET (feed_timeout = '1 second')")

    def missing_feeds() -> list[tuple[str, ...]]:
        meters.save(feed="north", progress=at(500))
        return meters.node.sql(f"SELECT missing_feeds FROM {meters.view} WHERE window_status = 'final'")

    assert all(str(feed).startswith("unfinished-") for feed, in eventually(missing_feeds))


def test_a_failed_load_times_out_between_sparse_deliveries(shared_cluster: Cluster) -> None:
    meters = Meters(shared_cluster[0], STRICT + ", feed_timeout = '2 seconds'")
    fail_part_way(shared_cluster, meters, 10)

    def delivers_past_it() -> bool:
        meters.save(feed="north", progress=at(500))
        time.sleep(2.5)
        return meters.watermark() == at(500)

    assert any(delivers_past_it() for _ in range(6))


def test_loads_that_keep_failing_do_not_stop_finals(shared_cluster: Cluster) -> None:
    meters = Meters(shared_cluster[0], STRICT + ", feed_timeout = '3 seconds'")
    seconds = iter(range(10, 3000))
    fail_part_way(shared_cluster, meters, next(seconds))

    def has_moved() -> bool:
        fail_part_way(shared_cluster, meters, 500 + next(seconds))
        meters.save(feed="north", progress=at(500))
        return meters.watermark() == at(500)

    eventually(has_moved, 30)


def test_a_load_that_fails_after_another_timed_out_starts_no_new_wait(shared_cluster: Cluster) -> None:
    meters = Meters(shared_cluster[0], STRICT + ", feed_timeout = '2 seconds'")
    fail_part_way(shared_cluster, meters, 10)
    [stand_in] = (feed for feed, state in feeds(meters) if state == "open")

    def has_timed_out() -> bool:
        meters.save(feed="north", progress=at(500))
        return (stand_in, "silent") in feeds(meters)

    time.sleep(2.5)  # So the next load has no time to turn silent itself.
    fail_part_way(shared_cluster, meters, 600, once=has_timed_out)
    meters.await_watermark(at(500))


def test_a_failed_load_of_history_holds_no_live_final(shared_cluster: Cluster) -> None:
    meters = Meters(shared_cluster[0], FORGIVING)
    meters.save(feed="north", progress=at(100))
    meters.await_watermark(at(100))
    fail_part_way(shared_cluster, meters, 10)
    assert open_feeds(meters) == ["north"]


def test_pipes_that_are_loaded_as_files_close_their_named_feeds(shared_cluster: Cluster) -> None:
    meters = Meters(shared_cluster[0], STRICT)
    for second in (10, 500):
        shared_cluster.run("feed", meters.table, "--name", f"job-{second}", "--hold",
                           input=readings(second).decode())
    meters.await_watermark(at(495))


@pytest.mark.parametrize("options", [STRICT, FORGIVING])
def test_a_write_that_begins_while_another_holds_the_watermark_holds_it_there(shared_cluster: Cluster,
                                                                              options: str) -> None:
    meters = StrictMeters(shared_cluster[0], options)
    meters.save(feed="north", progress=at(5))
    meters.await_watermark(at(5))
    with meters.node.connect(autocommit=False) as first, meters.node.connect(autocommit=False) as second:
        first.execute(insert_five(meters, 100))
        meters.save(feed="north", progress=at(500))
        second.execute(insert_five(meters, 200))
        first.commit()
        meters.save(feed="north", progress=at(600))
        assert meters.watermark() == at(5)
        second.execute(insert_five(meters, 10))
    meters.await_watermark(at(600))


@pytest.mark.slow
def test_a_load_on_a_slow_line_is_not_taken_for_idle(shared_cluster: Cluster, tmp_path: Path) -> None:
    meters = Meters(shared_cluster[0], STRICT)
    rows = (f"{meter},{at(0)},{os.urandom(500).hex()}\n" for meter in range(3000))
    (tmp_path / "rows").write_text("".join(["meter,ts,note\n", *rows]))
    command = [PROGRAM, "feed", meters.table, tmp_path / "rows", "--cluster", shared_cluster.addresses]
    slow = os.environ | {"LD_PRELOAD": str(shared_cluster.compile_library("slow_line.c"))}
    with subprocess.Popen(list(map(str, command)), env=slow) as load:
        eventually(meters.count)
        meters.node.sql(f"ALTER TABLE {meters.table} SET (idle_advance = '4 seconds')")
    assert (load.returncode, meters.count()) == (0, 3000)


@pytest.mark.slow
def test_a_load_on_a_slow_line_outlasts_the_node_of_its_clock(cluster: Cluster, tmp_path: Path) -> None:
    meters = Meters(cluster[1], STRICT)
    rows = (f"{meter},{at(0)},{os.urandom(500).hex()}\n" for meter in range(3000))
    (tmp_path / "rows").write_text("".join(["meter,ts,note\n", *rows]))
    command = [PROGRAM, "feed", meters.table, tmp_path / "rows", "--cluster", cluster.addresses]
    slow = os.environ | {"LD_PRELOAD": str(cluster.compile_library("slow_line.c"))}
    with subprocess.Popen(list(map(str, command)), env=slow) as load:
        eventually(meters.count)
        meters.node.sql(f"ALTER TABLE {meters.table} SET (idle_advance = '4 seconds')")
        cluster[0].kill()
    assert (load.returncode, meters.count()) == (0, 3000)


def start_load(stack: ExitStack, cluster: Cluster, meters: Meters,
               path: Path) -> tuple[subprocess.Popen[bytes], BinaryIO]:
    """A named pipe stands for a file that takes as long to load as the test needs."""
    path.unlink(missing_ok=True)
    os.mkfifo(path)
    load = stack.enter_context(start_feed(cluster, meters, path, "--hold"))
    return load, stack.enter_context(path.open("wb", buffering=0))


def test_a_load_that_is_interrupted_beside_another_can_be_sent_again(shared_cluster: Cluster,
                                                                     tmp_path: Path) -> None:
    meters = Meters(shared_cluster[0], STRICT)
    with ExitStack() as stack:
        _, first_rows = start_load(stack, shared_cluster, meters, tmp_path / "export")
        second, second_rows = start_load(stack, shared_cluster, meters, tmp_path / "export")
        second_rows.write(readings(0))
        eventually(meters.count)
        second.terminate()
        assert second.wait(60) == 130
        eventually(lambda: open_feeds(meters) == ["load", "unfinished"])
        first_rows.write(readings(500))
    assert open_feeds(meters) == ["unfinished"]
    shared_cluster.run("feed", meters.table, "--hold", input=(readings(0) + readings(1)).decode())
    assert meters.count() == 15 and open_feeds(meters) == []


def test_overlapping_loads_of_one_path_have_a_feed_each(shared_cluster: Cluster, tmp_path: Path) -> None:
    meters = Meters(shared_cluster[0], STRICT)
    with ExitStack() as stack:
        first, first_rows = start_load(stack, shared_cluster, meters, tmp_path / "export")
        second, second_rows = start_load(stack, shared_cluster, meters, tmp_path / "export")
        first_rows.write(readings(0) + readings(3600))
        first_rows.close()
        assert first.wait(60) == 0
        assert sorted(str(state) for _, state in feeds(meters))[1:] in (["open"], ["writing"])
        second_rows.write(readings(0, range(5, 10)))
        second_rows.close()
        assert second.wait(60) == 0
    assert (meters.count(), meters.aside()) == (15, [])
    assert [state for _, state in feeds(meters)] == ["closed"] * 2


@pytest.mark.parametrize("job", ["DELETE FROM {} WHERE meter = -1", "UPDATE {} SET kw = kw + 1",
                                 "BEGIN; DELETE FROM {} WHERE meter = -1; COMMIT"])
def test_edits_do_not_keep_a_table_from_being_idle(shared_cluster: Cluster, job: str) -> None:
    meters = Meters(shared_cluster[0])
    meters.save(reading(1, 5), feed="north", progress=at(10))
    meters.node.sql(f"ALTER TABLE {meters.table} SET (idle_advance = '3 seconds')")
    with meters.node.connect() as connection:
        edit = job.format(meters.table).encode()
        eventually(lambda: connection.execute(edit) and str(meters.watermark()) > at(10), 20)


def test_nor_do_they_run_down_the_timeout_of_feeds_that_are_all_silent(shared_cluster: Cluster) -> None:
    meters, control = (Meters(shared_cluster[0], ", feed_timeout = '2 seconds'") for _ in range(2))
    for table in meters, control:
        table.save(feed="north", progress=at(10))
    numbers = itertools.count()

    def has_timed_out_beside_inserts() -> bool:
        meters.node.sql(f"DELETE FROM {meters.table} WHERE meter = -1")
        control.save(reading(next(numbers), 15))
        return ("north", "silent") in feeds(control)

    eventually(has_timed_out_beside_inserts)
    control.save(feed="north", progress=at(20))
    eventually(has_timed_out_beside_inserts)
    assert feeds(meters) == [("north", "open")]


@known_issue("hold-1: a named feed that opens a new table counts as having kept up")
def test_a_named_load_of_a_new_table_holds_no_live_final(shared_cluster: Cluster) -> None:
    meters = Meters(shared_cluster[0])
    meters.save(*(reading(meter, 10) for meter in range(20)), feed="archive")
    meters.save(feed="north", progress="now")
    with where_it_shows():
        eventually(lambda: str(meters.watermark()) > at(500), 3)
