"""Every kind of request at once, on a node whose ports are full."""

import resource
import socket
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import psycopg
import pytest

from harness.cluster import Cluster, eventually
from harness.memory import LIMIT_MIB, peak_mib, within_memory
from harness.meters import next_with, subscribe
from harness.postgres import Connection, ask

CONNECTIONS = LIMIT_MIB * 8  # Of each port.
EACH = 20  # Clients of each kind. Each writer has a meter of its own.
ROWS = 3000  # Of each meter.
NO_ROOM = ("53200", "53400")
READINGS = f"to_timestamp(g / 1000.0), 1, repeat(md5(g::text), 4) FROM generate_series(1, {ROWS}) g"
LISTED = ", ".join(f"({{0}}, to_timestamp({row / 1000}), 1, 'x')" for row in range(300))
# With the sum that each leaves its meter with. The first three find theirs loaded.
WRITES = [("UPDATE t SET kw = kw + 1 WHERE meter = {0}", 2 * ROWS),
          ("DELETE FROM t WHERE meter = {0} AND ts > to_timestamp(1)", 1000),
          (f"INSERT INTO t SELECT {{0}}, {READINGS} ON CONFLICT (meter, ts) DO UPDATE SET kw = t.kw + 2",
           3 * ROWS),
          (f"INSERT INTO t SELECT {{0}}, {READINGS}", ROWS),
          (f"INSERT INTO t VALUES {LISTED}", 300)]
OTHERS = ["SELECT count(*) FROM (SELECT * FROM t WHERE meter < 10 ORDER BY note OFFSET 1) sorted",
          "SELECT * FROM t WHERE meter = 0",
          "SELECT * FROM v",
          "CREATE TABLE made{0} AS SELECT g, md5(g::text) FROM generate_series(1, 1000) g",
          f"DEALLOCATE ALL; PREPARE listed AS VALUES {LISTED}; EXECUTE listed",
          f"CLOSE ALL; DECLARE c CURSOR WITH HOLD FOR SELECT {READINGS}; FETCH 1 FROM c"]


def csv_of(meter: int) -> str:
    return "meter,ts,kw,note\n" + "".join(f"{meter},1970-01-01T00:00:{row / 1000:06.3f}Z,1,{row:0128}\n"
                                          for row in range(ROWS))


def run_when_there_is_room(session: Connection, statement: str) -> None:
    """A refusal must have changed nothing, which the sums show."""
    [answer] = eventually(lambda: [each for each in [ask(session, statement)] if each.error not in NO_ROOM])
    assert answer.error is None, answer.message


@pytest.mark.slow
def test_every_kind_of_request_at_the_limit_of_connections(make_cluster: Callable[..., Cluster],
                                                           tmp_path: Path) -> None:
    _, hard = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard, hard))
    cluster = make_cluster(arguments=["--memory", f"{LIMIT_MIB}MiB"])
    cluster.form()
    node = cluster[0]
    node.sql("""CREATE TABLE t (meter int, ts timestamptz, kw int, note text, PRIMARY KEY (meter, ts))
                WITH (event_time = 'ts', partitions = 6)""")
    node.sql("""CREATE MATERIALIZED VIEW v AS SELECT window_end, meter, sum(kw)
                FROM TUMBLE(t, ts, '10 seconds') GROUP BY 1, 2""")
    node.sql(f"INSERT INTO t SELECT m, {READINGS}, generate_series(0, {3 * EACH - 1}) m")

    def copy(meter: int) -> None:
        with sessions[meter].cursor().copy("COPY t FROM STDIN CSV HEADER") as rows:
            rows.write(csv_of(meter))

    def upload(meter: int) -> None:
        assert eventually(lambda: {node.http("/v1/tables/t/records", csv_of(meter)).status} - {429}) == {200}

    def feed(meter: int) -> None:
        (tmp_path / f"{meter}.csv").write_text(csv_of(meter))
        cluster.run("feed", "t", tmp_path / f"{meter}.csv")

    def by_sql(statement: str) -> Callable[[int], None]:
        return lambda number: run_when_there_is_room(sessions[number], statement.format(number))

    writers = [*((by_sql(text), total) for text, total in WRITES), (copy, ROWS), (upload, ROWS), (feed, ROWS)]
    kinds = [write for write, _ in writers] + list(map(by_sql, OTHERS))
    expected = {meter: writers[meter // EACH][1] for meter in range(len(writers) * EACH)}

    with ThreadPoolExecutor(len(kinds) * EACH + 2) as pool, ExitStack() as stack:
        eventually(lambda: node.metric('millrace_client_connections{port="sql"}') == 0)
        sessions = [stack.enter_context(node.connect()) for _ in range(CONNECTIONS)]
        with pytest.raises(psycopg.OperationalError, match="too many clients"):
            psycopg.connect(node.dsn, connect_timeout=10)
        finals = stack.enter_context(subscribe(node, view="v", emit="final", since="1970-01-01"))
        # These never read. An upload's connection may still count when it has opened the next.
        for _ in range(CONNECTIONS - 2 * EACH - 2):
            idle = stack.enter_context(socket.create_connection(("127.0.0.1", node.http_port)))
            idle.sendall(b"GET /v1/subscribe?view=v HTTP/1.1\r\nHost: localhost\r\n\r\n")

        slow = sessions[len(kinds) * EACH]
        slow.execute("SET statement_timeout = '100s'")
        endless = pool.submit(ask, slow, "SELECT max(g % 7) FROM generate_series(1, 1e15::bigint) g")
        eventually(lambda: ask(sessions[0], "SELECT FROM pg_stat_activity WHERE query ~ '^SELECT max'").rows)
        requests = [pool.submit(kinds[number // EACH], number) for number in range(len(kinds) * EACH)]
        backup = pool.submit(cluster.run, "backup", tmp_path / "backup")
        slow.cancel()
        within_memory(cluster.nodes, lambda: [request.result() for request in requests])
        backup.result()
        assert endless.result().error == "57014" and "timeout" not in endless.result().message

        sessions[0].execute("CALL seal('t', to_timestamp(10))")
        assert {row["meter"]: row["sum"] for row in next_with(finals, status="final")["rows"]} == expected
    assert cluster[1].sql("SELECT meter, sum(kw) FROM t GROUP BY 1 ORDER BY 1") == list(expected.items())
    assert max(map(peak_mib, cluster.nodes)) <= LIMIT_MIB
