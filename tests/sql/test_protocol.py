"""Exchanges of raw messages about statements, portals and cursors, beside a real PostgreSQL's replies."""

import socket
import struct
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor

import pytest
from psycopg.conninfo import conninfo_to_dict

from harness.cluster import Cluster
from harness.erasure import Customers, record
from harness.postgres import running_postgres


def message(kind: str, *parts: str | bytes) -> bytes:
    body = b"".join(part.encode() + b"\0" if isinstance(part, str) else part for part in parts)
    return kind.encode() + struct.pack(">I", 4 + len(body)) + body


def query(sql: str) -> bytes:
    return message("Q", sql)


def parse(sql: str, name: str = "") -> bytes:
    return message("P", name, sql, bytes(2))


def bind(portal: str = "", statement: str = "", formats: int = 0) -> bytes:
    return message("B", portal, statement, bytes(4), struct.pack(">H", formats), bytes(2 * formats))


def execute(portal: str = "", rows: int = 0) -> bytes:
    return message("E", portal, struct.pack(">I", rows))


SYNC = message("S")
DESCRIBE = message("D", "P")
RUN = bind(statement="s") + DESCRIBE + execute() + SYNC
NUMBERS = "SELECT * FROM generate_series(1, 9) n"
OPEN_PORTAL = parse(NUMBERS) + bind("p") + execute("p", 2) + SYNC
FETCH = query("FETCH 2 FROM c")
NOTE_TIME = "INSERT INTO times VALUES (now(), statement_timestamp())"
COUNT_TIMES = query("SELECT count(DISTINCT began), count(DISTINCT arrived) FROM times; DROP TABLE times")
CREATE_TIMES = query("CREATE TABLE times (began timestamptz, arrived timestamptz)")

EXCHANGES = {
    "a prepared FETCH follows its cursor": [
        query("BEGIN"), parse("FETCH 1 FROM c", "s"), SYNC, query("DECLARE c CURSOR FOR SELECT 1 AS a"), RUN,
        query("CLOSE c; DECLARE c CURSOR FOR SELECT 'x' AS b, true AS c, 2 AS d"), RUN],
    "formats must fit the cursor of today": [
        query("BEGIN; DECLARE c CURSOR FOR SELECT 1, 2"), parse("FETCH 1 FROM c", "s"), SYNC,
        query("CLOSE c; DECLARE c CURSOR FOR SELECT 'x' AS b, true AS c, 2 AS d"),
        bind(statement="s", formats=3), execute(), SYNC],
    "a prepared EXECUTE follows its statement": [
        query("PREPARE q AS SELECT 1 AS a"), parse("EXECUTE q", "s"), SYNC, RUN,
        query("DEALLOCATE q; PREPARE q AS SELECT 'x' AS b, 2 AS c"), RUN],
    "parameters are typed by their first use": [
        parse("WITH c AS MATERIALIZED (SELECT 1 WHERE now() > $1) SELECT $2::int8, $3 AND false FROM c, "
              "generate_series(1, 2) g WHERE g = $2 AND false AND g > $4"), message("D", "S"), SYNC],
    "a cursor needs a block": [
        query(f"DECLARE c CURSOR FOR {NUMBERS}"), query(f"DECLARE c CURSOR FOR {NUMBERS}; FETCH c"), FETCH],
    "a held cursor goes with a failed transaction": [
        query(f"DECLARE c CURSOR WITH HOLD FOR {NUMBERS}; SELECT absent"), FETCH,
        query(f"DECLARE c CURSOR WITH HOLD FOR {NUMBERS}; BEGIN; ROLLBACK"), FETCH,
        query(f"DECLARE c CURSOR WITH HOLD FOR {NUMBERS}; COMMIT; SELECT absent"), FETCH,
        query("SELEC"), query("SELECT absent"), FETCH],
    "a cursor outlasts a later statement's error": [
        query(f"DECLARE c CURSOR WITH HOLD FOR {NUMBERS}"), execute("c", 1), parse("SELECT absent"), SYNC,
        FETCH, parse("FETCH 1 FROM c"), bind(), execute(rows=1), parse("SELECT absent"), SYNC, FETCH,
        query("BEGIN"), OPEN_PORTAL, query("SAVEPOINT s; FETCH p; SELECT absent"),
        query("ROLLBACK TO s; FETCH p")],
    "the first bound of BETWEEN types a parameter": [
        parse("SELECT now() BETWEEN $1 AND $1 + interval '1 day', 1 NOT BETWEEN SYMMETRIC $2 AND -$2, "
              "$3 BETWEEN current_date AND $3 + 1"), message("D", "S"), SYNC],
    "parameters are typed in lists, ranges and rows": [
        parse("SELECT n IN ($1, 2.5), $2 IN ($3, 1), $4 BETWEEN 1 AND $5, 1 BETWEEN 2 AND $6, "
              "(1, $7) = (2, 3), current_date IN ($8, now()), 1 IN (1, 2, $9), n IN ($10, $11), "
              "$12 IN ($13, $14), 0 < ANY (ARRAY[1, $15]) FROM generate_series(1, 2) n"),
        message("D", "S"), SYNC],
    "an empty statement can be executed by name": [
        parse("", "s"), SYNC, query("EXECUTE s"), parse("EXECUTE s"), bind(), DESCRIBE, execute(), SYNC],
    "a simple query ends the unnamed statement and portal": [
        query("BEGIN"), parse(NUMBERS), bind(), SYNC, query("SAVEPOINT s"), execute(), SYNC,
        query("ROLLBACK TO s"), bind(), SYNC],
    "a command's portal runs once": [
        parse("SET jit = off"), bind(), execute(), execute(), SYNC,
        parse(NUMBERS), bind(), execute(), execute(), SYNC,
        query("BEGIN; CREATE TABLE once (n int)"), parse("INSERT INTO once VALUES (1)"), bind(), execute(),
        execute(), SYNC],
    "a cursor is a portal": [
        query(f"BEGIN; DECLARE c CURSOR FOR {NUMBERS}; SAVEPOINT s"), execute("c", 3), SYNC, FETCH,
        parse("SELECT 1"), bind("c"), SYNC, query("ROLLBACK TO s"), execute("c"), execute("c", 1),
        message("C", "Pc"), SYNC, FETCH],
    "a portal is a cursor": [
        query("BEGIN"), OPEN_PORTAL, query("MOVE 2 p; FETCH 2 p"), execute("p", 1), SYNC,
        query("FETCH ALL p"), parse(NUMBERS), bind("c"), SYNC, FETCH, execute("c"), SYNC,
        query("SAVEPOINT s; DECLARE c CURSOR FOR SELECT 1"), query("ROLLBACK TO s; CLOSE c"), FETCH],
    "a rollback closes the portals made since": [
        query("BEGIN"), parse(NUMBERS), bind("early"), SYNC, query("SAVEPOINT s"), OPEN_PORTAL,
        query("ROLLBACK TO s"), execute("early", 1), execute("p"), SYNC],
    "a portal sees the rows of the time of its making": [
        query("BEGIN; CREATE TABLE seen (n int); INSERT INTO seen VALUES (1)"), parse("TABLE seen"),
        bind("p"), SYNC, query("UPDATE seen SET n = 2"), execute("p"), SYNC],
    "an aborted block runs no portal": [
        query("BEGIN"), OPEN_PORTAL, parse(NUMBERS, "s"), SYNC, query("SELECT absent"), execute("p"),
        SYNC, RUN],
    "a portal may close itself": [
        query("BEGIN"), parse("CLOSE ALL"), bind("p"), execute("p"), parse("COMMIT"), bind("q"), execute("q"),
        SYNC],
    "time stands still in a text": [
        CREATE_TIMES, query(f"{NOTE_TIME}; {NOTE_TIME}; COMMIT; {NOTE_TIME}"), COUNT_TIMES,
        query("SELECT now() = statement_timestamp()")],
    "only the transaction's time stands still in a pipeline or a block": [
        CREATE_TIMES, parse(NOTE_TIME), bind(), execute(), parse(NOTE_TIME), bind(), execute(), SYNC,
        query("BEGIN"), query(NOTE_TIME), query(NOTE_TIME), query("COMMIT"), COUNT_TIMES],
    "a transaction is read-only by the default at its start": [
        query("SET default_transaction_read_only = on; CREATE TABLE early (n int)"),
        query("SHOW transaction_read_only"),
        query("SET default_transaction_read_only = off; DELETE FROM early"),
        query("SET TRANSACTION READ WRITE; DELETE FROM early"), parse("DELETE FROM early"), bind(), execute(),
        SYNC, query("RESET ALL"), query("SHOW transaction_read_only; DROP TABLE early")],
    "READ ONLY cannot be lifted late": [
        query("SET TRANSACTION READ ONLY; SELECT 1; SET TRANSACTION READ WRITE"),
        query("BEGIN READ ONLY; SHOW jit; SET TRANSACTION READ WRITE; SELECT 1; SET TRANSACTION READ ONLY"),
        query("SET transaction_read_only = off"), query("ROLLBACK"),
        query("BEGIN READ ONLY; SAVEPOINT s; SET TRANSACTION READ WRITE"), query("ROLLBACK"),
        query("BEGIN READ ONLY; SELECT 1; BEGIN READ WRITE"), query("ROLLBACK"),
        query("BEGIN; SELECT 1; SET TRANSACTION ISOLATION LEVEL READ COMMITTED, READ WRITE"),
        query("SET TRANSACTION ISOLATION LEVEL READ UNCOMMITTED")],
}


def essence(kind: bytes, body: bytes) -> object:
    if kind == b"E":
        return next(field for field in body.split(b"\0") if field.startswith(b"C"))
    if kind != b"T":
        return body
    columns, rest = [], body[2:]
    while rest:
        name, _, rest = rest.partition(b"\0")
        columns.append((name, rest[6:10]))  # With its type.
        rest = rest[18:]
    return columns


def replies(client: socket.socket, startup: str, messages: list[bytes]) -> list[tuple[bytes, object]]:
    """Without notices, and those of logging in."""
    login = struct.pack(">I", 3 << 16) + startup.encode() + b"\0\0"
    client.sendall(struct.pack(">I", 4 + len(login)) + login + b"".join(messages) + message("X"))
    heard = []
    with client.makefile("rb") as stream:
        while kind := stream.read(1):
            body = stream.read(int.from_bytes(stream.read(4), "big") - 4)
            if kind not in b"RSKN":
                heard.append((kind, essence(kind, body)))
    return heard


@pytest.fixture(scope="module")
def postgres_socket() -> Iterator[str]:
    with running_postgres() as server:
        yield f"{conninfo_to_dict(server)['host']}/.s.PGSQL.5432"


@pytest.mark.parametrize("name", EXCHANGES)
def test_the_replies_agree(shared_cluster: Cluster, postgres_socket: str, name: str) -> None:
    with socket.socket(socket.AF_UNIX) as client:
        client.connect(postgres_socket)
        expected = replies(client, "user\0oracle\0database\0postgres", EXCHANGES[name])
    with socket.create_connection(("127.0.0.1", shared_cluster[0].sql_port), timeout=60) as client:
        assert replies(client, "user\0a", EXCHANGES[name]) == expected


@pytest.mark.parametrize("between", [message("H"), message("C", "P")], ids=["Flush", "Close"])
def test_a_lone_update_is_run_again_whatever_comes_before_its_sync(shared_cluster: Cluster,
                                                                   between: bytes) -> None:
    node = shared_cluster[0]
    node.sql("DROP TABLE IF EXISTS counter; CREATE TABLE counter (n int); INSERT INTO counter VALUES (0)")
    update = parse("UPDATE counter SET n = n + 1") + bind() + execute() + between + SYNC

    def errors(_: int) -> list[object]:
        with socket.create_connection(("127.0.0.1", node.sql_port), timeout=60) as client:
            return [code for kind, code in replies(client, "user\0a", [update] * 10) if kind == b"E"]

    with ThreadPoolExecutor(4) as pool:
        assert list(pool.map(errors, range(4))) == [[]] * 4
    assert node.sql("TABLE counter") == [(40,)]


@pytest.mark.parametrize("end", [SYNC, message("H")], ids=["Sync", "Flush"])
def test_a_vacuum_ends_a_suspended_portal(shared_cluster: Cluster, end: bytes) -> None:
    customers = Customers(shared_cluster[0])
    customers.send(record(number, 0) for number in (1, 2, 3))
    login = struct.pack(">I", 3 << 16) + b"user\0a\0\0"
    with socket.create_connection(("127.0.0.1", shared_cluster[1].sql_port), timeout=60) as client, \
            client.makefile("rb") as stream:
        def next_of(kinds: bytes) -> tuple[bytes, object]:
            while True:
                kind, body = stream.read(1), stream.read(int.from_bytes(stream.read(4), "big") - 4)
                if kind in kinds:
                    return kind, essence(kind, body)

        client.sendall(struct.pack(">I", 4 + len(login)) + login + query("BEGIN")
                       + parse(f"TABLE {customers.table} ORDER BY meter") + bind("p") + execute("p", 1) + end)
        assert next_of(b"sE")[0] == b"s"
        customers.erase(1)
        customers.sql("VACUUM $t")
        client.sendall(execute("p") + SYNC)
        assert next_of(b"DE") == (b"E", b"C72000")


def test_a_suspended_portal_counts_the_rows_that_it_keeps(make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster(3, arguments=("--memory", "128MB"))
    cluster.form()
    refill = query("TRUNCATE t; INSERT INTO t SELECT rpad(i::text, 9999, 'x') FROM generate_series(1, 200) i")
    steps = [query("CREATE TEMP TABLE t (word text)"), query("BEGIN")]
    for name in map(str, range(30)):
        steps += [refill, parse("SELECT length(word) FROM t"), bind(name), execute(name, 1) * 2, SYNC]
    with socket.create_connection(("127.0.0.1", cluster[0].sql_port), timeout=60) as client:
        assert (b"E", b"C53200") in replies(client, "user\0a", steps)
