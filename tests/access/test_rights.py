"""Rights that are taken away are gone on every port, and a login belongs to the user who made it."""

import http.client
import json
import os
import subprocess
from collections.abc import Iterator
from contextlib import closing, suppress

import psycopg
import pytest

from harness.cluster import PROGRAM, Cluster, Node, eventually
from harness.meters import Meters, at, ndjson, next_with, reading, stream
from harness.logins import basic
from harness.staff import Staff

BOSS = {"user": "boss", "password": "b0ss"}
ANA = {"user": "ana", "password": "hers"}


@pytest.fixture
def meters(cluster: Cluster) -> Meters:
    made = Meters(cluster[0])
    cluster[0].sql("CREATE USER boss PASSWORD 'b0ss'; CREATE USER ana PASSWORD 'hers'; "
                   f"GRANT SELECT ON {made.view} TO ana")
    return made


def token(node: Node, login: dict[str, str], seconds: int = 600) -> dict[str, str]:
    reply = node.http(f"/v1/tokens?seconds={seconds}", b"", basic(**login))
    return {"Authorization": "Bearer " + reply.json()["token"]}


def close_window(node: Node, meters: Meters, meter: int) -> None:
    node.sql(f"INSERT INTO {meters.table} (meter, ts) VALUES ({meter}, '{at(100 * meter)}'); "
             f"CALL seal('{meters.table}', '{at(100 * meter + 90)}')", **BOSS)


@pytest.mark.parametrize("withdrawal", [
    "REVOKE ALL ON ALL TABLES IN SCHEMA public FROM ana",
    "DROP USER ana; CREATE USER ana PASSWORD 'other' SUPERUSER"])
def test_subscriptions_on_a_paused_node_get_nothing_more(
        cluster: Cluster, meters: Meters, withdrawal: str) -> None:
    node = cluster[2]
    watching = subprocess.Popen(
        [PROGRAM, "watch", meters.view, "--json", "--emit", "final", "--from", at(0),
         "--cluster", node.address, "--user", "ana"],
        env=os.environ | {"MILLRACE_PASSWORD": "hers"}, stdout=subprocess.PIPE, text=True)
    try:
        with node.connect(**ANA) as connection, stream(
                node, f"/v1/subscribe?view={meters.view}&emit=final", token(node, ANA)) as response:
            connection.execute(
                f"DECLARE news CURSOR FOR SELECT 1 FROM subscribe('{meters.view}', 'final', "
                f"since => '{at(0)}')".encode())
            close_window(cluster[0], meters, 1)
            assert connection.execute("FETCH 1 FROM news").fetchall() == [(1,)]
            assert watching.stdout and any('"final"' in line for line in watching.stdout)
            assert any(b'"final"' in line for line in response)

            node.pause()
            cluster[0].sql(withdrawal, **BOSS)
            close_window(cluster[0], meters, 2)
            node.resume()

            with pytest.raises(psycopg.Error, match="permission denied|does not exist"):
                connection.execute("FETCH 1 FROM news")
            assert [event["type"] for event in map(json.loads, response)
                    if event["type"] not in ("progress", "incomplete")] == ["error"]
            assert '"final"' not in watching.stdout.read() and watching.wait() == 1
    finally:
        watching.kill()


def test_a_session_does_not_pass_to_a_new_user_of_its_name(cluster: Cluster, meters: Meters) -> None:
    with cluster[1].connect(**ANA) as connection:
        cluster[0].sql("DROP USER ana; CREATE USER ana PASSWORD 'hers' SUPERUSER", **BOSS)
        with pytest.raises(psycopg.Error, match='role "ana" does not exist'):
            connection.execute(f"SELECT * FROM {meters.table}".encode())
    assert cluster[1].sql(f"SELECT * FROM {meters.table}", **ANA) == []


def test_a_token_does_not_become_a_lasting_login(cluster: Cluster, meters: Meters) -> None:
    node = cluster[1]
    for login, sql in [(ANA, "ALTER USER ana PASSWORD 'x'"), (BOSS, "ALTER USER ana PASSWORD 'x'"),
                       (BOSS, "CREATE USER mine PASSWORD 'x'")]:
        assert node.http("/v1/sql", sql, token(node, login)).status == 403
    with stream(node, f"/v1/subscribe?view={meters.view}", token(node, ANA, seconds=2)) as response:
        assert json.loads(list(response)[-1])["error"]["message"].startswith("the token has expired")

    earlier = token(node, ANA)
    assert node.http("/v1/sql", "ALTER USER ana PASSWORD 'new'", basic(**ANA)).status == 200
    assert [each.http("/v1/views", headers=earlier).status for each in cluster.nodes] == [401] * 3


def test_a_reader_cannot_make_records_late(cluster: Cluster) -> None:
    node = cluster[0]
    node.sql("CREATE TABLE t (id int, ts timestamptz, PRIMARY KEY (id, ts)) WITH (event_time = 'ts')")
    node.sql("CREATE USER boss PASSWORD 'b0ss'; CREATE USER ana PASSWORD 'hers'; GRANT SELECT ON t TO ana")
    with pytest.raises(psycopg.errors.InsufficientPrivilege, match="first materialized view"):
        node.sql("CREATE MATERIALIZED VIEW hers AS SELECT count(*) FROM TUMBLE(t, ts, '1 minute') "
                 "GROUP BY window_end", **ANA)
    node.sql("INSERT INTO t SELECT i, '2026-01-01Z' FROM generate_series(1, 20) i", **BOSS)
    node.sql("INSERT INTO t SELECT i, '2025-01-01Z' FROM generate_series(1, 20) i", **BOSS)


def test_a_readers_view_neither_hides_the_systems_nor_counts_hidden_rows(meters: Meters) -> None:
    node = meters.node
    node.sql(f"CREATE VIEW pg_roles AS SELECT max('nobody') AS rolname FROM {meters.view}", **ANA)
    assert ("ana",) in node.sql("SELECT rolname FROM pg_roles", **BOSS)
    assert node.sql("SELECT rolname FROM public.pg_roles", **ANA) == [(None,)]

    node.sql(f"""CREATE VIEW hers AS SELECT * FROM {meters.table} WHERE lower(note) = 'ana';
                 GRANT SELECT ON hers TO ana""", **BOSS)
    for login, is_shown in (BOSS, True), (ANA, False):
        lines = str(node.sql("EXPLAIN ANALYZE SELECT * FROM hers WHERE kw > 5", **login))
        assert "Rows: 0" in lines and "Execution Time" in lines
        assert ("Scanned" in lines, "Received" in lines) == (is_shown, is_shown)


def test_a_syntax_error_quotes_no_password(shared_cluster: Cluster) -> None:
    for statement in ("CREATE SUBSCRIPTION s CONNECTION 'sasl.password=hunter2 PUBLICATION t",
                      "CREATE SUBSCRIPTION s /* c */ CONNECTION 'sasl.password=hunter2",
                      "CREATE SUBSCRIPTION s 'sasl.password=hunter2' PUBLICATION t",
                      "ALTER USER ana PASSWORD hunter2", "CREATE USER ana 'hunter2'"):
        with pytest.raises(psycopg.errors.SyntaxError, match=r"at character \d+$") as refusal:
            shared_cluster[0].sql(statement)
        assert "hunter2" not in str(refusal.value)
    with pytest.raises(psycopg.errors.SyntaxError, match='at or near "SELEC"'):
        shared_cluster[0].sql("SELEC 1")


def test_a_plain_view_quotes_no_hidden_record_in_its_error(meters: Meters) -> None:
    meters.node.sql(f"""CREATE VIEW plain AS SELECT meter FROM {meters.table} WHERE note::int > 0;
                        GRANT SELECT ON plain TO ana""", **BOSS)
    meters.node.sql(f"INSERT INTO {meters.table} (meter, ts, note) VALUES (1, '{at(1)}', 'secret')", **BOSS)
    for query in "TABLE plain", "COPY (TABLE plain) TO STDOUT", "EXPLAIN ANALYZE TABLE plain":
        with pytest.raises(psycopg.errors.InvalidTextRepresentation) as failure:
            with meters.node.connect(**ANA) as connection, connection.cursor().copy(query.encode()) as rows:
                list(rows)
        assert "secret" not in str(failure.value)
    assert "secret" in meters.node.log.read_text()
    with pytest.raises(psycopg.errors.InvalidTextRepresentation, match="secret"):
        meters.node.sql("TABLE plain", **BOSS)


def test_a_failed_window_quotes_no_record_to_a_reader_of_the_view_alone(meters: Meters) -> None:
    node = meters.node
    node.sql(f"""CREATE MATERIALIZED VIEW sums AS SELECT window_end, sum(note::int)
                 FROM TUMBLE({meters.table}, ts, '10 seconds') GROUP BY 1;
                 CREATE VIEW plain AS SELECT * FROM sums; GRANT SELECT ON sums, plain TO ana""", **BOSS)
    node.sql(f"INSERT INTO {meters.table} (meter, ts, note) VALUES (1, '{at(1)}', 'secret')", **BOSS)

    def selected(login: dict[str, str], view: str) -> str:
        with pytest.raises(psycopg.errors.InvalidTextRepresentation) as failure:
            node.sql(f"SELECT * FROM {view}", **login)
        return str(failure.value)

    def streamed(login: dict[str, str]) -> str:
        with stream(node, f"/v1/subscribe?view=sums&from={at(0)}", basic(**login)) as response:
            message = next_with(map(json.loads, response), type="window")
        assert message["error"]["code"] == "22P02" and message["cursor"]
        return str(message)

    def watched(login: dict[str, str], *options: str) -> str:
        return subprocess.check_output(
            [PROGRAM, "watch", "sums", "--finals", "1", "--from", at(0), "--cluster", node.address,
             "--user", login["user"], *options],
            env=os.environ | {"MILLRACE_PASSWORD": login["password"]}, text=True, timeout=60)

    for login in ANA, BOSS:
        for told in selected(login, "sums"), streamed(login):
            assert ("secret" in told) == (login is BOSS), told
    node.sql(f"CALL seal('{meters.table}', '{at(10)}')", **BOSS)
    for login in ANA, BOSS:
        [(error,)] = node.sql(f"SELECT error FROM subscribe('sums', 'final', since => '{at(0)}') LIMIT 1",
                              **login)
        for told in (error, selected(login, "sums"), selected(login, "plain"), streamed(login),
                     watched(login), watched(login, "--json")):
            assert ("secret" in told) == (login is BOSS), told

    node.sql(f"GRANT SELECT ON {meters.table} TO ana", **BOSS)
    with stream(node, f"/v1/subscribe?view=sums&emit=final&from={at(0)}", basic(**ANA)) as response:
        messages = map(json.loads, response)
        assert "secret" in str(next_with(messages, status="failed"))
        node.sql(f"REVOKE SELECT ON {meters.table} FROM ana", **BOSS)
        node.sql(f"INSERT INTO {meters.table} (meter, ts, note) VALUES (1, '{at(11)}', 'secret'); "
                 f"CALL seal('{meters.table}', '{at(20)}')", **BOSS)
        assert "secret" not in str(next_with(messages, status="failed"))


def test_an_open_upload_ends_with_its_token(cluster: Cluster, meters: Meters) -> None:
    node = cluster[0]
    headers = token(node, BOSS, seconds=3)

    def body() -> Iterator[bytes]:
        yield ndjson([reading(1, 0)]).encode()
        eventually(lambda: node.http("/v1/views", headers=headers).status == 401)
        yield ndjson([reading(2, 0)]).encode()

    with closing(http.client.HTTPConnection(node.http_address, timeout=60)) as connection:
        with suppress(ConnectionError):
            connection.request("POST", meters.path(), body(), headers)
        assert connection.getresponse().status == 401
    assert node.sql(f"SELECT meter FROM {meters.table} WHERE meter = 2", **BOSS) == []


def test_a_temporary_table_does_not_narrow_a_revoke_on_all_tables(cluster: Cluster) -> None:
    staff = Staff(cluster)
    staff.run("GRANT read TO ann")
    staff.run("CREATE TEMP TABLE scratch (a int); REVOKE ALL ON ALL TABLES IN SCHEMA public FROM ann")
    staff.run("CREATE TABLE later (a int)")
    assert [staff.refusal(f"TABLE {table}", "ann") for table in ("readings", "later")] == ["42501"] * 2
