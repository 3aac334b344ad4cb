"""What each statement or session holds stays within --memory, however many there are."""

from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import pytest

from harness.cluster import Cluster, eventually
from harness.memory import LIMIT_MIB, within_memory
from harness.postgres import Connection, ask

VALUES = "VALUES " + ", ".join(f"({row}, {row}, {row}, {row})" for row in range(300))


@pytest.fixture
def small(make_cluster: Callable[..., Cluster]) -> Cluster:
    cluster = make_cluster(arguments=["--memory", f"{LIMIT_MIB}MiB"])
    cluster.form()
    cluster[0].sql("""CREATE TABLE t (id int, ts timestamptz, note text, PRIMARY KEY (id, ts))
                      WITH (event_time = 'ts', partitions = 4)""")
    return cluster


@pytest.fixture
def sessions(small: Cluster) -> Iterator[list[Connection]]:
    with ExitStack() as stack:
        yield [stack.enter_context(small[0].connect()) for _ in range(100)]
    eventually(lambda: small[0].metric("millrace_session_bytes") == 0)


def test_prepared_statements_of_a_pool(small: Cluster, sessions: list[Connection]) -> None:
    query = f"SELECT $1::int + count(*) FROM ({VALUES}) v"

    def prepare() -> None:
        for session in sessions:
            for number in range(11):
                session.execute(f"SELECT 1; PREPARE s{number} AS {query}".encode())
            session.pgconn.prepare(b"named", query.encode())
            session.pgconn.prepare(b"", query.encode())

    within_memory(small.nodes, prepare)
    for session in sessions[0], sessions[-1]:
        for name in b"", b"named", b"s7":
            assert session.pgconn.describe_prepared(name).nparams == 1
            assert session.pgconn.exec_prepared(name, [b"1"]).get_value(0, 0) == b"301"
        assert [ask(session, f"EXECUTE {name}(2)").rows for name in ("named", "s0")] == [[("302",)]] * 2


def test_a_pool_can_keep_inserts_with_many_parameters(sessions: list[Connection]) -> None:
    insert = "INSERT INTO t VALUES " + ", ".join(f"(${2 * row + 1}, ${2 * row + 2})" for row in range(500))
    for session in sessions:
        for number in range(6):
            assert not session.pgconn.prepare(b"s%d" % number, insert.encode()).error_message

    def run(session: Connection, time: bytes) -> bytes | None:
        values = [value for row in range(500) for value in (b"%d" % row, time)]
        return session.pgconn.exec_prepared(b"s5", values).error_field(ord("C"))

    for session in sessions[0], sessions[-1]:
        assert run(session, b"2020-10-25 02:30 Europe/Berlin") == b"22007"
        assert run(session, b"2020-10-25 02:30Z") is None


def test_long_prepared_texts_leave_room_for_short_ones(small: Cluster, sessions: list[Connection]) -> None:
    prepare = f"PREPARE long AS SELECT length('{'x' * 1_500_000}')"
    errors = within_memory(small.nodes, lambda: [ask(session, prepare).error for session in sessions])
    assert set(errors[:15]) == {None} and errors[-1] == "53200"
    assert ask(sessions[14], "EXECUTE long").rows == [("1500000",)]
    assert sessions[-1].execute("SELECT %s + 1", [1], prepare=True).fetchall() == [(2,)]


@pytest.mark.parametrize("rows, more_columns", [(8000, 0), (300, 900)])
def test_many_inserts_at_once(small: Cluster, sessions: list[Connection], rows: int,
                              more_columns: int) -> None:
    if more_columns:
        small[0].sql("ALTER TABLE t " + ", ".join(f"ADD c{n} numeric(30, 2)" for n in range(more_columns)))

    def insert(number: int) -> None:
        sessions[number].execute(f"""INSERT INTO t (id, ts, note)
                                     SELECT {number * rows} + g, to_timestamp(0), repeat(md5(g::text), 8)
                                     FROM generate_series(1, {rows}) g""".encode())

    with ThreadPoolExecutor(len(sessions)) as pool:
        within_memory(small.nodes, lambda: list(pool.map(insert, range(len(sessions)))))
    assert small[0].sql("SELECT count(*) FROM t") == [(rows * len(sessions),)]


@pytest.mark.parametrize("query", [
    "SELECT id, max FROM v", "SELECT g, repeat(md5(g::text), 30) FROM generate_series(1, 100000) g"],
    ids=["window", "computed"])
def test_cursors_that_rest(small: Cluster, sessions: list[Connection], query: str) -> None:
    small[0].sql("INSERT INTO t SELECT g, to_timestamp(0), md5(g::text) FROM generate_series(1, 100000) g")
    small[0].sql("""CREATE MATERIALIZED VIEW v AS SELECT window_end, id, max(note)
                    FROM TUMBLE(t, ts, '10 seconds') GROUP BY 1, 2""")

    def begin(session: Connection) -> int:
        session.execute(f"BEGIN; DECLARE c CURSOR FOR {query}".encode())
        [(first, _)] = session.execute("FETCH 1 FROM c").fetchall()
        return int(first)

    firsts = within_memory(small.nodes, lambda: list(map(begin, sessions[:50])))
    for number in 0, 49:
        rest = [row[0] for row in sessions[number].execute("FETCH ALL FROM c")]
        assert sorted([firsts[number], *rest]) == list(range(1, 100001))


def test_savepoints_of_all_sessions_are_added_up(sessions: list[Connection]) -> None:
    errors = [ask(session, "BEGIN;" + "SAVEPOINT a;" * 999).error for session in sessions]
    assert set(errors[:30]) == {None} and errors[-1] == "53200"
    assert ask(sessions[-1], "ROLLBACK; BEGIN; SAVEPOINT a").error is None
    assert sessions[0].execute("SELECT %s + 1", [1]).fetchall() == [(2,)]
    sessions[0].pgconn.prepare(b"end", b"COMMIT")
    assert sessions[0].pgconn.exec_prepared(b"end", []).command_status == b"COMMIT"


@pytest.mark.parametrize("rows, note_bytes", [(1000, 1024), (3000, 512)])
def test_a_write_beside_many_cursors(small: Cluster, rows: int, note_bytes: int) -> None:
    """It has each of them read its rows first."""
    small[0].sql(f"""INSERT INTO t SELECT g, to_timestamp(0), repeat(md5(g::text), {note_bytes // 32})
                     FROM generate_series(1, {rows}) g""")
    with small[0].connect() as session:
        session.execute("BEGIN;" + "".join(f"DECLARE c{n} CURSOR FOR TABLE t;" for n in range(300)))
        assert within_memory(small.nodes, lambda: session.execute("DELETE FROM t").rowcount) == rows
        assert small[0].sql("SELECT count(DISTINCT g) FROM generate_series(1, 500000) g") == [(500000,)]
        for cursor in "c0", "c299":
            assert sorted(row[0] for row in session.execute(f"FETCH ALL {cursor}")) == [*range(1, rows + 1)]
