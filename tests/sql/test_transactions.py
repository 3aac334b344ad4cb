"""Transactions as drivers send them, with and without BEGIN."""

from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import psycopg
import pytest

from harness.cluster import Cluster, Node, eventually

BEFORE = [(1, "north"), (2, "south")]
RELOAD = "DELETE FROM topo; INSERT INTO topo VALUES (3, 'east'), ({}, 'west')"


@pytest.fixture
def node(shared_cluster: Cluster) -> Iterator[Node]:
    shared_cluster[0].sql("CREATE TABLE topo (meter int PRIMARY KEY, district text); "
                          "INSERT INTO topo VALUES (1, 'north'), (2, 'south')")
    yield shared_cluster[1]
    shared_cluster[0].sql("DROP TABLE topo")


def rows(node: Node) -> list[tuple[object, ...]]:
    return node.sql("SELECT * FROM topo ORDER BY 1")


def test_an_error_or_a_closed_connection_undoes_a_block(node: Node) -> None:
    with pytest.raises(psycopg.errors.UniqueViolation), node.connect(autocommit=False) as connection:
        connection.execute("DELETE FROM topo")
        with connection.cursor().copy("COPY topo FROM STDIN") as copy:
            copy.write("3\teast\n3\twest\n")
    assert rows(node) == BEFORE

    connection = node.connect(autocommit=False)
    connection.execute("DROP TABLE topo")
    assert not connection.execute("SELECT 1 FROM pg_tables WHERE tablename = 'topo'").fetchall()
    connection.close()
    assert rows(node) == BEFORE


def test_an_error_while_rows_are_sent_aborts_the_block(node: Node) -> None:
    with node.connect(autocommit=False) as connection:
        connection.execute("DELETE FROM topo")
        with pytest.raises(psycopg.errors.DivisionByZero):
            connection.execute("SELECT 1 / (100000 - g) FROM generate_series(1, 100000) g")
        assert connection.info.transaction_status == psycopg.pq.TransactionStatus.INERROR
        assert connection.execute("COMMIT").statusmessage == "ROLLBACK"
    assert rows(node) == BEFORE


def test_nested_blocks_are_savepoints(node: Node) -> None:
    with node.connect() as connection, connection.transaction():
        for meter in 3, 1, 4:
            with suppress(psycopg.errors.UniqueViolation), connection.transaction():
                connection.execute("INSERT INTO topo VALUES (%s, 'new')", [meter + 10])
                connection.execute("INSERT INTO topo VALUES (%s, 'new')", [meter])
    assert [meter for meter, _ in rows(node)] == [1, 2, 3, 4, 13, 14]


def test_the_statements_of_one_query_are_one_transaction(node: Node) -> None:
    with pytest.raises(psycopg.errors.UniqueViolation):
        node.sql(RELOAD.format(3))
    assert rows(node) == BEFORE
    with pytest.raises(psycopg.errors.DivisionByZero):
        node.sql(RELOAD.format(4) + "; COMMIT; TRUNCATE topo; SELECT 1 / 0")
    assert rows(node) == [(3, "east"), (4, "west")]


def test_so_is_a_batch_up_to_its_sync(node: Node) -> None:
    with node.connect() as connection:
        with pytest.raises(psycopg.errors.UniqueViolation), connection.pipeline():
            connection.execute("DELETE FROM topo WHERE meter = %s", [1])
            connection.cursor().executemany("INSERT INTO topo VALUES (%s, 'new')",
                                            [[meter] for meter in [*range(3, 2500), 2]])
        assert rows(node) == BEFORE
        connection.cursor().executemany("UPDATE topo SET district = 'new' WHERE meter = %s", [[1], [2]])
        assert rows(node) == [(1, "new"), (2, "new")]


def test_and_so_is_an_http_body(node: Node) -> None:
    for body, code in [(RELOAD.format(3), "23505"), ("TRUNCATE topo; SELECT 1 / 0", "22012"),
                       ("BEGIN; TRUNCATE topo", "25001")]:
        reply = node.http("/v1/sql", body)
        assert (reply.status, reply.json()["error"]["code"]) == (400, code)
        assert rows(node) == BEFORE
    assert node.http("/v1/sql", RELOAD.format(4) + "; SELECT count(*) FROM topo").json()["rows"] == [[2]]
    assert rows(node) == [(3, "east"), (4, "west")]


def test_settings_follow_the_transaction_of_a_query(node: Node) -> None:
    with node.connect() as connection:
        def zone_after(statements: str) -> str:
            with suppress(psycopg.errors.DivisionByZero):
                connection.execute(statements.encode())
            return str(connection.execute("SHOW TimeZone").fetchall()[0][0])

        assert zone_after("SET LOCAL TimeZone = 'Asia/Tokyo'; "
                          "INSERT INTO topo VALUES (3, current_setting('TimeZone'))") == "UTC"
        assert rows(node) == [*BEFORE, (3, "Asia/Tokyo")]
        assert zone_after("SET TimeZone = 'Asia/Tokyo'; SELECT 1 / 0") == "UTC"
        assert zone_after("SET TimeZone = 'Asia/Tokyo'; BEGIN; ROLLBACK") == "UTC"
        assert zone_after("SET TimeZone = 'Asia/Tokyo'; COMMIT; RESET ALL; SELECT 1 / 0") == "Asia/Tokyo"
        assert zone_after("SET TimeZone = 'Asia/Seoul'; SELECT 1") == "Asia/Seoul"


@pytest.mark.parametrize("guard", [
    "SET TRANSACTION READ ONLY", "BEGIN; BEGIN READ ONLY", "BEGIN READ ONLY; RESET ALL"])
def test_a_transaction_that_was_made_read_only_writes_nothing(node: Node, guard: str) -> None:
    with pytest.raises(psycopg.errors.ReadOnlySqlTransaction):
        node.sql(f"{guard}; DELETE FROM topo; COMMIT")
    assert rows(node) == BEFORE


def test_concurrent_changes_all_count(node: Node, shared_cluster: Cluster) -> None:
    def change(client: int) -> None:
        with shared_cluster[client].connect() as connection:
            for turn in range(10):
                connection.execute("UPDATE topo SET district = district || %s WHERE meter = 1", ["+"])
                with connection.transaction():
                    connection.execute("INSERT INTO topo VALUES (%s, '')", [100 * (client + 1) + turn])

    with ThreadPoolExecutor() as pool:
        list(pool.map(change, range(3)))
    assert node.sql("SELECT count(*), max(length(district)) FROM topo") == [(32, 35)]


def test_a_move_does_not_fail_a_transaction_that_alters_the_table(cluster: Cluster) -> None:
    cluster[0].sql("""CREATE TABLE t (id int, ts timestamptz, PRIMARY KEY (id, ts))
                      WITH (event_time = 'ts', partitions = 8)""")
    with cluster[0].connect(autocommit=False) as connection:
        connection.execute("ALTER TABLE t ADD COLUMN x int")
        placed = f"SELECT 1 FROM millrace.replicas WHERE node = '{cluster.add_node().address}'"
        eventually(lambda: cluster[0].sql(placed))
