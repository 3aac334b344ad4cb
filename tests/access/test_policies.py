"""Row policies hold on every way out, and reach what is running."""

import json
import os
import subprocess
from collections.abc import Callable, Generator
from pathlib import Path
from urllib.parse import urlencode

import psycopg
import pytest
from psycopg import errors

from harness import parquet
from harness.cluster import PROGRAM, Cluster, eventually
from harness.known import known_issue, where_it_shows
from harness.logins import basic
from harness.meters import at, next_with, stream
from harness.staff import JOIN, Staff, dimension

ANN = basic("ann", "ann")
BY_METER = "SELECT window_end, meter, sum(kw) AS kw FROM TUMBLE(readings, ts, '1 minute') GROUP BY 1, 2"
HIDDEN = "777002"


def close_minute(staff: Staff, minute: int) -> None:
    staff.run(f"""INSERT INTO readings VALUES (1, '{at(60 * minute)}', 5), (2, '{at(60 * minute)}', {HIDDEN});
                  CALL seal('readings', '{at(60 * minute + 60)}')""")


@pytest.fixture
def staff(cluster: Cluster) -> Staff:
    """Ann is in the role north, which sees meter 1 of `readings` and of the view `load`."""
    made = Staff(cluster)
    made.run(f"""CREATE ROLE north USER ann; CREATE MATERIALIZED VIEW load AS {BY_METER};
                 GRANT ALL ON readings TO north; GRANT SELECT ON load TO north;
                 ALTER TABLE readings ENABLE ROW LEVEL SECURITY;
                 ALTER MATERIALIZED VIEW load ENABLE ROW LEVEL SECURITY;
                 CREATE POLICY own ON readings TO north USING (meter = 1);
                 CREATE POLICY own ON load FOR SELECT TO north USING (meter = 1)""")
    close_minute(made, 0)
    return made


def as_user(user: str) -> dict[str, str]:
    return os.environ | {"MILLRACE_USER": user, "MILLRACE_PASSWORD": user, "PGPASSWORD": user}


def psql(staff: Staff, user: str, *arguments: str) -> str:
    command = ["psql", f"{staff.cluster[0].dsn} user={user}", "-v", "ON_ERROR_STOP=1", *arguments]
    return subprocess.run(command, env=as_user(user), check=True, capture_output=True, text=True).stdout


def test_every_kind_of_read_gives_only_the_users_rows(staff: Staff) -> None:
    staff.run(f"INSERT INTO readings VALUES (1, '{at(1)}', 0)")
    for query, rows in [
        ("SELECT count(*), max(kw), min(meter) FROM readings", [(2, 5, 1)]),
        ("SELECT kw FROM readings WHERE meter = 2", []),
        ("SELECT sum(kw) FROM TUMBLE(readings, ts, '1 hour') GROUP BY window_end", [(5,)]),
        ("SELECT last(kw) FROM readings", [(0,)]),
        ("SELECT meter, kw FROM load", [(1, 5)]),
        ("SELECT last(kw) FROM TUMBLE(load, window_end, '1 hour')", [(5,)]),
        ("""SELECT p.kw FROM readings r JOIN PREVIOUS(readings, r.ts, within => '1 hour') p
            USING (meter)""", [(5,)]),
        (f"""SELECT p.kw FROM (VALUES (2)) v (meter)
             JOIN PREVIOUS(readings, '{at(9)}', within => '1 hour') p USING (meter)""", []),
        (f"SELECT meter, kw FROM subscribe('load', 'final', since => '{at(0)}') LIMIT 1", [(1, 5)]),
        ("SELECT records, bytes FROM millrace.tables WHERE table_name = 'readings'", [(None, None)]),
        ("SELECT DISTINCT records FROM millrace.replicas", [(None,)]),
    ]:
        assert staff.run(query, "ann", 1) == rows, query
    assert staff.run("SELECT count(*) FROM readings") == [(3,)]
    for copy in "COPY readings TO STDOUT", "COPY load TO STDOUT":
        assert "5" in (text := psql(staff, "ann", "-c", copy)) and HIDDEN not in text
    node = staff.cluster[2]
    assert node.http("/v1/sql", "SELECT DISTINCT meter FROM readings", ANN).json()["rows"] == [[1]]
    for counter in (b"millrace_table_records_total", b"millrace_query_rows_scanned_total",
                    b'millrace_records_total{outcome="saved"}'):
        assert [any(counter in each.http("/metrics", headers=basic(user, user)).body
                    for each in staff.cluster.nodes) for user in ("ann", "root")] == [False, True]
    assert any(b'millrace_records_total{outcome="late"}' in each.http("/metrics", headers=ANN).body
               for each in staff.cluster.nodes)   # An alert needs it.
    assert "Scanned" not in str(staff.run("EXPLAIN ANALYZE TABLE readings", "ann"))
    logged = "SELECT rows_read FROM millrace.query_log WHERE query LIKE 'SELECT last(kw) FROM readings'"
    assert (staff.run(logged, "ann"), staff.run(logged)) == ([(None,)], [(2,)])


@pytest.mark.skipif(not parquet.IS_AVAILABLE, reason="needs pyarrow")
def test_a_parquet_export_has_only_the_users_rows(staff: Staff) -> None:
    reply = staff.cluster[1].http("/v1/sql", "COPY readings TO STDOUT (FORMAT parquet)", ANN)
    assert [row[0] for row in parquet.peers("read_by_pyarrow", reply.body)[1]] == [1]


def test_what_could_show_or_change_a_hidden_row_is_refused(staff: Staff) -> None:
    record = f"(2, '{at(0)}', 1)"
    for statement in ["TABLE readings_aside", "TABLE total", "SELECT * FROM subscribe('total')",
                      f"CREATE MATERIALIZED VIEW hers AS {BY_METER}",
                      """CREATE MATERIALIZED VIEW hers AS SELECT window_end, sum(kw)
                         FROM TUMBLE(load, window_end, '1 hour') GROUP BY 1""",
                      f"INSERT INTO readings VALUES {record}",
                      f"INSERT INTO readings VALUES {record} ON CONFLICT DO NOTHING",
                      "UPDATE readings SET kw = 0", "DELETE FROM readings", "CALL erase('readings', '2')",
                      "SET row_security = off; TABLE readings", "DROP POLICY own ON readings",
                      "CREATE POLICY more ON load USING (true)", "ALTER USER ann BYPASSRLS",
                      "ALTER TABLE readings DISABLE ROW LEVEL SECURITY"]:
        assert staff.refusal(statement, "ann") == "42501", statement
    line = f"2,{at(0)},1\n"
    headers = {"Content-Type": "text/csv"}
    path = "/v1/tables/readings/records"
    assert staff.cluster[1].http(path, "meter,ts,kw\n" + line, ANN | headers).status == 403
    for command in ["feed", "readings", "--format", "csv"], ["verify", "load"]:
        done = staff.cluster.run(*command, env=as_user("ann"), input="meter,ts,kw\n" + line, check=False)
        assert done.returncode != 0 and "row-level security" in done.stderr, done

    # A sender who may read nothing, or everything, is not concerned.
    staff.run("GRANT INSERT ON readings TO bob")
    staff.run(f"INSERT INTO readings VALUES (3, '{at(70)}', 1)", "bob")
    staff.run("GRANT SELECT, UPDATE ON readings TO bob; CREATE POLICY whole ON readings TO bob USING (true)")
    staff.run("UPDATE readings SET kw = 2 WHERE meter = 3; TABLE total; TABLE readings_aside", "bob")


def test_a_user_who_may_not_read_changes_no_hidden_row(staff: Staff) -> None:
    staff.run("""CREATE TABLE pay (amount int); INSERT INTO pay VALUES (1);
                  CREATE TABLE bills (meter int, ts timestamptz, v bigint NOT NULL, PRIMARY KEY (meter, ts))
                  WITH (event_time = ts, version_column = v, partitions = 1); GRANT write TO bob""")
    staff.run(f"INSERT INTO bills VALUES (1, '{at(0)}', 1)", "bob")
    staff.run("ALTER TABLE pay ENABLE ROW LEVEL SECURITY; ALTER TABLE bills ENABLE ROW LEVEL SECURITY")
    assert staff.refusal("TRUNCATE pay", "bob") == "42501"
    staff.run(f"INSERT INTO bills VALUES (2, '{at(0)}', 1)", "bob")
    assert staff.refusal(f"INSERT INTO bills VALUES (1, '{at(0)}', 2)", "bob") is not None
    body, headers = f"meter,ts,v\n1,{at(0)},3\n", basic("bob", "bob") | {"Content-Type": "text/csv"}
    assert staff.cluster[1].http("/v1/tables/bills/records", body, headers).status == 422
    staff.cluster.run("feed", "bills", "--format", "csv", env=as_user("bob"), input=body, check=False)
    assert staff.run("SELECT meter, v FROM bills ORDER BY 1") == [(1, 1), (2, 1)]

    staff.run("CREATE POLICY whole ON bills TO bob USING (true)")
    staff.run(f"INSERT INTO bills VALUES (1, '{at(0)}', 4)", "bob")
    assert staff.run("SELECT v FROM bills WHERE meter = 1") == [(4,)]


def test_a_transaction_reads_its_own_new_views_by_the_policies(staff: Staff) -> None:
    with staff.connect("ann", 1) as ann:
        ann.execute("""BEGIN; CREATE VIEW near AS SELECT meter FROM readings; CREATE VIEW far AS TABLE near;
                       DECLARE c CURSOR FOR TABLE far""")
        assert ann.execute("TABLE far").fetchall() == [(1,)]
        staff.run("ALTER POLICY own ON readings USING (meter = 3)")
        with pytest.raises(psycopg.Error):
            ann.execute("FETCH 1 FROM c")


def test_no_error_tells_of_a_hidden_row(staff: Staff) -> None:
    fails = f"1 / (kw - {HIDDEN}) = 0"
    for relation in "readings", "load", f"subscribe('load', 'final', since => '{at(0)}')":
        assert staff.run(f"SELECT meter FROM {relation} WHERE {fails} LIMIT 1", "ann") == [(1,)]
    query = urlencode({"view": "load", "from": at(0), "where": fails})
    with stream(staff.cluster[1], f"/v1/subscribe?{query}", ANN) as response:
        assert next_with(map(json.loads, response), type="window")["status"] == "final"
    # Its column is too costly to compute twice, so this policy cannot move to the scan as `fails` could.
    zones = " ".join(f"WHEN meter = {meter} THEN {meter % 2}" for meter in range(80))
    staff.run(f"""CREATE MATERIALIZED VIEW zoned AS SELECT *, CASE {zones} END AS zone FROM readings;
                  GRANT SELECT ON zoned TO ann; ALTER MATERIALIZED VIEW zoned ENABLE ROW LEVEL SECURITY;
                  CREATE POLICY odd ON zoned USING (zone = 1)""")
    assert staff.run(f"SELECT meter FROM zoned WHERE {fails}", "ann") == [(1,)]
    # The policy itself fails on it.
    staff.run("ALTER POLICY own ON readings USING (meter = 1 OR (kw || 'x')::int = 0)")
    with pytest.raises(errors.InvalidTextRepresentation) as raised:
        staff.run("TABLE readings", "ann")
    assert HIDDEN not in str(raised.value)


@pytest.mark.parametrize("options", ["", ", colocate_with = 'readings'"])
def test_a_join_finds_only_the_visible_rows_of_a_dimension(staff: Staff, options: str) -> None:
    staff.run(dimension("homes", options))
    staff.run(f"""INSERT INTO homes VALUES (1, '{at(-9)}', 'old'), (1, '{at(-5)}', 'hush'),
                                           (2, '{at(-5)}', 'hush');
                  GRANT SELECT ON homes TO north; ALTER TABLE homes ENABLE ROW LEVEL SECURITY;
                  CREATE POLICY named ON homes USING (name <> 'hush');
                  ALTER POLICY own ON readings USING (true); ALTER POLICY own ON load USING (true)""")
    for query in ["SELECT meter, name FROM readings r LEFT JOIN AS_OF(homes, r.ts) USING (meter) ORDER BY 1",
                  """SELECT meter, (SELECT name FROM AS_OF(homes, r.ts) h WHERE h.meter = r.meter)
                     FROM readings r ORDER BY 1""",
                  f"""SELECT meter, name FROM subscribe('load', 'final', since => '{at(0)}') s
                      LEFT JOIN AS_OF(homes, s.window_end) USING (meter) LIMIT 2"""]:
        assert staff.run(query, "ann") == [(1, "old"), (2, None)], query
    assert not staff.run("SELECT 1 FROM readings r JOIN AS_OF(homes, r.ts) USING (meter) WHERE name = 'hush'",
                         "ann")


def test_a_change_of_ones_policies_ends_what_is_running(staff: Staff) -> None:
    def watched() -> Generator[str, None, None]:
        command = [str(PROGRAM), "watch", "load", "--emit", "final", "--from", at(0), "--cluster",
                   staff.cluster[1].address]
        with subprocess.Popen(command, env=as_user("ann"), stdout=subprocess.PIPE, stderr=subprocess.STDOUT,
                              text=True) as watch:
            try:
                assert watch.stdout
                yield "".join(watch.stdout.readline() for _ in range(3))
                yield watch.stdout.read()
            finally:
                watch.kill()

    watch = watched()
    with (staff.connect("ann", 1) as ann,
          stream(staff.cluster[2], f"/v1/subscribe?view=load&emit=final&from={at(0)}", ANN) as response):
        messages = map(json.loads, response)
        ann.execute(f"""DECLARE windows CURSOR FOR
                        SELECT meter FROM subscribe('load', 'final', since => '{at(0)}');
                        DECLARE rows CURSOR WITH HOLD FOR TABLE load""".encode())
        printed = next(watch)
        staff.run("""CREATE POLICY his ON load TO bob USING (meter = 2);
                     ALTER POLICY own ON load RENAME TO hers""")
        close_minute(staff, 1)
        for _ in range(2):
            assert [row["meter"] for row in next_with(messages, type="window")["rows"]] == [1]
            assert ann.execute("FETCH 1 FROM windows").fetchall() == [(1,)]
        assert ann.execute("FETCH 1 FROM rows").rowcount == 1

        staff.run("ALTER POLICY hers ON load USING (meter = 3)")
        close_minute(staff, 2)
        assert [each["error"]["code"] for each in messages if each["type"] != "progress"] == ["42501"]
        for fetch in b"FETCH 1 FROM windows", b"FETCH 1 FROM rows":
            with pytest.raises(errors.InsufficientPrivilege):
                ann.execute(fetch)
        printed += next(watch)
        assert "row policies have changed" in printed and HIDDEN not in printed
    watch.close()


@pytest.mark.parametrize("change", [
    "ALTER TABLE pay ENABLE ROW LEVEL SECURITY",
    "ALTER TABLE pay ENABLE ROW LEVEL SECURITY; CREATE OR REPLACE VIEW wages AS SELECT 1 AS amount"])
def test_a_cursor_that_began_without_a_policy_ends_with_one(staff: Staff, change: str) -> None:
    staff.run("""CREATE TABLE pay (amount int); INSERT INTO pay VALUES (1), (2); GRANT SELECT ON pay TO ann;
                 CREATE VIEW wages AS TABLE pay""")
    with staff.connect("ann", 1) as ann:
        ann.execute("DECLARE c CURSOR WITH HOLD FOR TABLE wages; FETCH 1 FROM c")
        staff.run(change)
        with pytest.raises(psycopg.Error):
            ann.execute("FETCH 1 FROM c")


def test_a_window_of_only_hidden_rows_sends_nothing(staff: Staff) -> None:
    staff.run(f"INSERT INTO readings VALUES (2, '{at(60)}', 1)")
    close_minute(staff, 2)
    with stream(staff.cluster[2], f"/v1/subscribe?view=load&emit=final&from={at(60)}", ANN) as response:
        assert next_with(map(json.loads, response), type="window")["window_end"] == at(180)
    assert staff.run(f"SELECT meter FROM subscribe('load', since => '{at(60)}') LIMIT 1", "ann") == [(1,)]


def test_a_subscription_begins_with_the_newest_final_that_the_user_can_see(staff: Staff) -> None:
    staff.run(f"INSERT INTO readings VALUES (2, '{at(180)}', 1); CALL seal('readings', '{at(300)}')")
    for user, row in ("root", (2, 1)), ("ann", (1, 5)):
        with staff.connect(user) as connection:
            connection.execute("SET statement_timeout = '30s'")
            first = connection.execute("SELECT meter, kw FROM subscribe('load', 'final') LIMIT 1")
            assert first.fetchone() == row


@known_issue("policies-days: after a replacement, a hidden change has the windows of its day sent again")
def test_a_hidden_change_after_a_replacement_sends_nothing(staff: Staff) -> None:
    with stream(staff.cluster[0], f"/v1/subscribe?view=load&emit=changes&from={at(0)}", ANN) as response:
        messages = map(json.loads, response)
        close_minute(staff, 3)
        next_with(messages, type="window", window_end=at(240))
        staff.run("CREATE OR REPLACE MATERIALIZED VIEW load AS "
                  + BY_METER.replace(" FROM", ", count(*) FROM"))
        close_minute(staff, 4)
        assert "count" in next_with(messages, type="window", window_end=at(300))["rows"][0]
        staff.run(f"INSERT INTO readings VALUES (2, '{at(61)}', 1)")
        staff.run(f"INSERT INTO readings VALUES (1, '{at(241)}', 1)")
        first = next_with(messages, type="window")
    with where_it_shows():
        assert first["window_end"] == at(300)


def test_a_row_that_leaves_the_policy_of_a_row_view_arrives_as_a_removal(staff: Staff) -> None:
    staff.run("""CREATE MATERIALIZED VIEW rows AS SELECT * FROM readings; GRANT SELECT ON rows TO ann;
                 ALTER MATERIALIZED VIEW rows ENABLE ROW LEVEL SECURITY;
                 CREATE POLICY low ON rows USING (kw < 100)""")
    assert staff.run(f"SELECT meter FROM rows WHERE 1 / (kw - {HIDDEN}) = 0", "ann") == [(1,)]
    with stream(staff.cluster[2], f"/v1/subscribe?view=rows&emit=changes&from={at(0)}", ANN) as response:
        messages = map(json.loads, response)
        assert [row["kw"] for row in next_with(messages, type="window")["rows"]] == [5]
        staff.run(f"UPDATE readings SET kw = CASE meter WHEN 1 THEN {HIDDEN} ELSE 6 END")
        held = {1: 5}
        while held != {2: 6}:
            message = next_with(messages, type="window")
            assert HIDDEN not in str(message)
            gone = {row["meter"] for row in message.get("removed", [])}
            held = {meter: kw for meter, kw in held.items() if meter not in gone and not message["whole"]}
            held |= {row["meter"]: row["kw"] for row in message["rows"]}
    assert staff.run("SELECT meter, kw FROM rows", "ann") == [(2, 6)]


def test_a_node_that_was_paused_goes_by_the_new_policy(staff: Staff) -> None:
    staff.run("CREATE ROLE south; CREATE POLICY none ON readings AS RESTRICTIVE TO south USING (false)")
    with staff.connect("ann", 2) as ann:
        ann.execute("DECLARE c CURSOR WITH HOLD FOR TABLE readings")
        staff.cluster[2].pause()
        eventually(lambda: staff.refusal("GRANT south TO ann") is None)
        staff.cluster[2].resume()
        with pytest.raises((errors.InsufficientPrivilege, errors.CannotConnectNow)):
            ann.execute("FETCH 1 FROM c")


def test_a_plain_view_passes_on_its_owners_rows_only_by_a_grant(staff: Staff) -> None:
    staff.run("CREATE VIEW roots AS SELECT meter FROM readings; ALTER TABLE readings ADD COLUMN phase int")
    staff.run("CREATE VIEW anns AS SELECT meter FROM readings", "ann")
    staff.run("ALTER POLICY own ON readings USING (phase IS NULL AND meter = 1); GRANT SELECT ON anns TO bob")
    for view, user in ("roots", "ann"), ("anns", "bob"), ("anns", "root"):
        assert staff.run(f"TABLE {view}", user) == [(1,)]
    assert "phase" not in str(staff.run("EXPLAIN TABLE anns", "bob"))
    staff.run("GRANT SELECT ON roots TO ann")
    assert sorted(staff.run("TABLE roots", "ann")) == [(1,), (2,)]


def test_an_administrators_view_passes_on_less_once_they_are_demoted(staff: Staff) -> None:
    staff.run("ALTER USER bob SUPERUSER; CREATE USER cy SUPERUSER PASSWORD 'cy'")
    for user in "bob", "cy":
        staff.run(f"CREATE VIEW {user}s AS SELECT meter FROM readings; GRANT SELECT ON {user}s TO ann", user)
    staff.run("DROP USER cy; GRANT north TO bob")
    assert [len(staff.run(f"TABLE {view}", "ann", 1)) for view in ("bobs", "cys")] == [2, 2]
    staff.run("ALTER USER bob NOSUPERUSER")
    assert staff.run("TABLE bobs", "ann", 1) == [(1,)]
    staff.run("ALTER VIEW bobs OWNER TO root")
    assert len(staff.run("TABLE bobs", "ann", 1)) == 2


def test_a_restored_view_stays_its_administrators(staff: Staff, make_cluster: Callable[..., Cluster],
                                                  tmp_path: Path) -> None:
    staff.run("CREATE VIEW roots AS SELECT meter FROM readings; GRANT SELECT ON roots TO ann")
    other = make_cluster()
    other.form()
    other[0].sql("CREATE USER root PASSWORD 'root'")
    for each, command in (staff.cluster, "backup"), (other, "restore"):
        each.command_environment = as_user("root")
        each.run(command, tmp_path / "backup")
    assert len(other[0].sql("TABLE roots", user="ann", password="ann")) == 2
    other[0].sql("ALTER USER bob SUPERUSER; GRANT north TO root; ALTER USER root NOSUPERUSER",
                 user="root", password="root")
    assert other[0].sql("TABLE roots", user="ann", password="ann") == [(1,)]


@pytest.mark.parametrize("policy", ["meter = 1", "kw < 6"])
@pytest.mark.parametrize("source", ["readings", "all_rows"])
def test_resuming_tells_nothing_of_changes_to_hidden_rows(staff: Staff, policy: str, source: str) -> None:
    """But it tells of each row that has come, has gone, or has left the policy."""
    staff.run(f"""CREATE MATERIALIZED VIEW all_rows AS SELECT * FROM readings;
                  CREATE MATERIALIZED VIEW rows AS SELECT * FROM {source}; GRANT SELECT ON rows TO ann;
                  ALTER MATERIALIZED VIEW rows ENABLE ROW LEVEL SECURITY;
                  CREATE POLICY own ON rows USING ({policy});
                  INSERT INTO readings VALUES (1, '{at(70)}', 1), (1, '{at(80)}', 1), (2, '{at(75)}', 9)""")
    close_minute(staff, 1)
    path = "/v1/subscribe?view=rows&emit=changes"
    with stream(staff.cluster[2], f"{path}&from={at(0)}", ANN) as response:
        cursor = next_with(map(json.loads, response), type="window", window_start=at(80))["cursor"]
    staff.run(f"""INSERT INTO readings VALUES (2, '{at(17)}', 9), (2, '{at(-9)}', 9), (1, '{at(40)}', 1);
                  UPDATE readings SET kw = 8 WHERE meter = 2 AND ts = '{at(60)}';
                  DELETE FROM readings WHERE ts IN ('{at(70)}', '{at(75)}')""")
    staff.run(f"UPDATE readings SET kw = 7 WHERE ts = '{at(80)}'")
    expected = {at(40): [1], at(70): [], at(80): [7] if policy == "meter = 1" else []}
    told: dict[str, list[float]] = {}
    with stream(staff.cluster[1], f"{path}&{urlencode({'after': cursor})}", ANN) as response:
        for message in map(json.loads, response):
            if message["type"] != "progress":
                assert message["type"] == "window" and message["window_start"] in expected, message
                told[message["window_start"]] = [row["kw"] for row in message["rows"]]
            if told == expected:
                break


def told_after_resuming(staff: Staff, query: str, change: str) -> list[tuple[str, list[int]]]:
    """What ann hears of a view through `change` and a late record of her own, in the minute from 120."""
    staff.run(f"""CREATE MATERIALIZED VIEW hers AS {query}; GRANT SELECT ON hers TO ann;
                  ALTER MATERIALIZED VIEW hers ENABLE ROW LEVEL SECURITY;
                  CREATE POLICY own ON hers USING (meter = 1)""")
    for minute in 1, 2:
        close_minute(staff, minute)
    path = "/v1/subscribe?view=hers&emit=changes"
    with stream(staff.cluster[2], f"{path}&from={at(0)}", ANN) as response:
        cursor = next_with(map(json.loads, response), type="window", window_end=at(180))["cursor"]
    staff.run(change)
    staff.run(f"INSERT INTO readings VALUES (1, '{at(121)}', 1)")
    told: list[tuple[str, list[int]]] = []
    with stream(staff.cluster[1], f"{path}&{urlencode({'after': cursor})}", ANN) as response:
        for message in map(json.loads, response):
            if message["type"] != "progress":
                told.append((message["window_start"], [row["kw"] for row in message.get("rows", [])]))
            if (at(120), [6]) in told:
                break
    return told


def test_a_view_on_a_view_tells_nothing_of_hidden_changes(staff: Staff) -> None:
    query = """SELECT window_end, meter, max(kw) AS kw
               FROM TUMBLE(load, window_end, '1 minute', closed => 'right') GROUP BY 1, 2"""
    assert told_after_resuming(staff, query, f"INSERT INTO readings VALUES (2, '{at(61)}', 1)") == [
        (at(120), [6])]


@known_issue("policies-days: no change log says which rows a change of a small dimension has reached")
def test_a_small_dimension_tells_nothing_of_hidden_changes(staff: Staff) -> None:
    query = f"""SELECT window_end, meter, sum(kw) AS kw, max(name) AS name
                FROM TUMBLE(readings, ts, '1 minute') {JOIN} GROUP BY 1, 2"""
    told = told_after_resuming(staff, query, f"INSERT INTO places VALUES (2, '{at(0)}', 'hidden')")
    with where_it_shows():
        assert told == [(at(120), [6])]


def test_a_grant_on_all_tables_opens_only_the_views_that_have_policies(staff: Staff) -> None:
    staff.run(f"""CREATE SCHEMA lab; GRANT USAGE ON SCHEMA lab TO bob;
                  CREATE MATERIALIZED VIEW lab.apart AS {BY_METER};
                  CREATE MATERIALIZED VIEW above AS SELECT window_end, sum(kw) AS kw
                    FROM TUMBLE(load, window_end, '1 hour', closed => 'right') GROUP BY 1;
                  CREATE POLICY his ON readings TO bob USING (meter = 1);
                  CREATE POLICY his ON load TO bob USING (meter = 1)""")
    with staff.connect("root") as root:
        warnings: list[str | None] = []
        root.add_notice_handler(lambda notice: warnings.append(notice.message_primary))
        root.execute("GRANT SELECT ON ALL TABLES IN SCHEMA public TO bob")
        root.execute("GRANT SELECT ON ALL TABLES IN SCHEMA lab TO bob")
    assert staff.run("SELECT meter, kw FROM load", "bob") == [(1, 5)]
    assert {staff.refusal(f"TABLE {view}", "bob") for view in ("total", "above", "lab.apart")} == {"42501"}
    assert [str(warning).split(": ")[-1] for warning in warnings] == ["above, total", "lab.apart"]


def test_what_a_views_policy_may_be(staff: Staff) -> None:
    staff.run(f"CREATE MATERIALIZED VIEW top AS {BY_METER} ORDER BY 3 DESC LIMIT 1")
    for statement in ["CREATE POLICY p ON load USING (kw < 9)", "CREATE POLICY p ON top USING (meter = 1)",
                      "ALTER MATERIALIZED VIEW top ENABLE ROW LEVEL SECURITY",
                      "CREATE POLICY p ON load USING (window_end > now())",
                      "CREATE POLICY p ON load USING (meter IN (SELECT meter FROM places))",
                      "CREATE POLICY p ON readings FOR INSERT WITH CHECK (true)",
                      f"CREATE OR REPLACE MATERIALIZED VIEW load AS {BY_METER} ORDER BY 3 LIMIT 1",
                      """CREATE OR REPLACE MATERIALIZED VIEW load AS SELECT window_end, max(meter) AS meter,
                         sum(kw) AS kw FROM TUMBLE(readings, ts, '1 minute') GROUP BY 1"""]:
        assert staff.refusal(statement) == "0A000", statement
    with staff.connect("root") as root:
        warnings: list[str | None] = []
        root.add_notice_handler(lambda notice: warnings.append(notice.message_primary))
        root.execute("ALTER TABLE readings ENABLE ROW LEVEL SECURITY")
        assert [str(warning).split(": ")[-1] for warning in warnings] == ["load, top, total"]


def test_policies_and_limits_are_listed_audited_printed_and_restored(
        staff: Staff, make_cluster: Callable[..., Cluster], tmp_path: Path) -> None:
    staff.run("""CREATE TABLE pay (who text, day timestamptz); GRANT SELECT ON pay TO ann;
                 INSERT INTO pay VALUES ('ann', '2026-01-01 22:30Z'), ('ann', '2026-01-01 23:30Z'),
                                        ('bob', NULL);
                 ALTER TABLE pay ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
                 SET TimeZone = 'Europe/Berlin'; CREATE POLICY hers ON pay USING (pay.who = current_user);
                 CREATE POLICY recent ON pay AS RESTRICTIVE TO ann, bob USING ("day" >= '2026-01-02' -- Local.
                 ); CREATE POLICY his ON pay TO bob USING (who = 'hush');
                 ALTER TABLE pay RENAME who TO "The Payee"; ALTER TABLE pay RENAME TO wages;
                 ALTER ROLE north SET millrace.max_statement_time = '2min'; ALTER USER bob BYPASSRLS""")
    listed = staff.run("SELECT policyname, roles, qual FROM pg_policies WHERE tablename = 'wages'", "ann")
    assert listed[0] == ("hers", "{public}", '("The Payee" = current_user)')
    assert "hush" not in psql(staff, "ann", "-c", r"\d wages", "-c", r"\dp wages", "-c", "TABLE pg_policies")
    described = psql(staff, "root", "-c", r"\d wages", "-c", r"\d load", "-c", r"\dp load")
    for text in ["forced row security enabled", 'POLICY "recent" AS RESTRICTIVE\n      TO ann,bob',
                 'POLICY "own" FOR SELECT', "(u): (meter = 1)"]:
        assert text in described
    assert {("CREATE POLICY", "load", "own to north"),
            ("ALTER TABLE", "readings", "enable row level security"),
            ("ALTER ROLE", "north", "millrace.max_statement_time")} <= set(
                staff.audited("action, object, detail", "true"))

    script = staff.cluster.run("schema", env=as_user("root")).stdout
    staff.cluster.run("backup", tmp_path / "backup", env=as_user("root"))
    other = make_cluster()
    other.form()
    other.run("restore", tmp_path / "backup")
    assert other.run("schema", env=as_user("root")).stdout == script
    counts = """SELECT (SELECT count(*) FROM wages), (SELECT count(*) FROM readings),
                       (SELECT count(*) FROM load), current_setting('millrace.max_statement_time')"""
    assert other[0].sql(counts, user="ann", password="ann") == [(1, 1, 1, "2min")]

    staff.cluster.run("restore", tmp_path / "backup", "--table", "readings", "--as", "copy",
                      env=as_user("root"))
    staff.run("GRANT SELECT ON copy TO ann")
    assert staff.run("SELECT meter FROM copy", "ann") == [(1,)]

    staff.run("""DROP TABLE copy, readings, places, wages CASCADE; ALTER ROLE north RESET ALL;
                 ALTER USER bob NOBYPASSRLS""")
    psql(staff, "root", "-c", script)
    assert staff.cluster.run("schema", env=as_user("root")).stdout == script


def test_a_restore_beside_roles_of_the_same_names_shows_no_more_rows(
        staff: Staff, make_cluster: Callable[..., Cluster], tmp_path: Path) -> None:
    staff.run("""CREATE ROLE guests USER north; CREATE TABLE pay (who text); GRANT SELECT ON pay TO ann, bob;
                 INSERT INTO pay VALUES ('open'), ('hush'); ALTER TABLE pay ENABLE ROW LEVEL SECURITY;
                 CREATE POLICY p ON pay TO ann, bob
                 USING (who = 'open' OR NOT pg_has_role('guests', 'member'));
                 CREATE POLICY wide ON readings USING (true);
                 CREATE POLICY narrow ON readings AS RESTRICTIVE TO guests USING (meter = 1)""")
    staff.cluster.run("backup", tmp_path / "backup", env=as_user("root"))
    other = make_cluster()
    other.form()
    other[0].sql("CREATE USER root PASSWORD 'root'; CREATE ROLE guests")
    assert "roles_changed_by_restore" in other.run("restore", tmp_path / "backup", env=as_user("root")).stdout
    counts = "SELECT (SELECT count(*) FROM pay), (SELECT count(*) FROM readings)"
    assert other[0].sql(counts, user="ann", password="ann") == [(0, 1)]
    assert other[0].sql("SELECT count(*) FROM pay", user="bob", password="bob") == [(2,)]
    other[0].sql("GRANT guests TO north; DROP POLICY roles_changed_by_restore ON pay", user="root",
                 password="root")
    assert other[0].sql(counts, user="ann", password="ann") == [(1, 1)]
