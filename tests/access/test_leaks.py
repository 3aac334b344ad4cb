"""What was not granted, or has been taken away, shows by no side door."""

import os
import select
import subprocess

import psycopg
import pytest
from psycopg import errors

from harness.cluster import PROGRAM, Cluster, eventually
from harness.logins import basic, node_that_missed_drop
from harness.meters import at
from harness.staff import JOIN, Staff, windows


def test_explain_shows_no_query_that_the_user_may_not_read(cluster: Cluster) -> None:
    staff = Staff(cluster)
    suspects = windows(JOIN, "sum(kw) FILTER (WHERE name = 'hush')")
    staff.run(f"""CREATE MATERIALIZED VIEW suspects AS {suspects};
                  CREATE MATERIALIZED VIEW large AS {windows(value="sum(kw) FILTER (WHERE kw > 4711)")};
                  CREATE VIEW below AS SELECT * FROM places WHERE name <> 'hush';
                  CREATE VIEW above AS TABLE below; GRANT SELECT ON total, above TO ann""")
    for view, secret in ("total", "4711"), ("above", "hush"):
        assert secret in str(staff.run(f"EXPLAIN SELECT * FROM {view}"))
        told = str(staff.run(f"EXPLAIN SELECT * FROM {view}", "ann"))
        assert secret not in told and "hush" not in told


def test_a_view_of_no_table_needs_a_grant(cluster: Cluster) -> None:
    staff = Staff(cluster)
    staff.run("CREATE VIEW prices AS SELECT 11 AS cents; CREATE VIEW copied AS TABLE prices")
    assert {staff.refusal(f"TABLE {view}", "bob") for view in ("prices", "copied")} == {"42501"}
    staff.run("GRANT SELECT ON prices TO bob")
    assert staff.run("TABLE copied", "bob") == [(11,)]
    staff.run("REVOKE ALL ON prices FROM bob")
    assert staff.refusal("TABLE prices", "bob") == "42501"


def test_a_view_that_its_owner_replaced_passes_on_only_what_she_may_read(cluster: Cluster) -> None:
    staff = Staff(cluster)
    staff.run("CREATE ROLE team USER ann; GRANT SELECT ON readings, places TO ann")
    staff.run(f"CREATE MATERIALIZED VIEW hers AS {windows(value='max(kw::text)')}", "ann")
    staff.run("CREATE VIEW above AS TABLE hers; GRANT SELECT ON hers, above TO team, bob")
    staff.run(f"CREATE OR REPLACE MATERIALIZED VIEW hers AS {windows(JOIN, 'max(name)')}", "ann")
    reads = [(f"TABLE {view}", user) for view in ("hers", "above") for user in ("ann", "bob")]
    assert {staff.refusal(*read) for read in reads} == {None}
    staff.run("REVOKE SELECT ON places FROM ann")
    assert {staff.refusal(*read) for read in reads} == {"42501"}


def test_nologin_ends_an_idle_session(cluster: Cluster) -> None:
    staff = Staff(cluster)
    with staff.connect("ann", 1) as ann:
        staff.run("ALTER USER ann NOLOGIN")
        assert select.select([ann.fileno()], [], [], 10)[0]
        staff.run("ALTER USER ann LOGIN")
        with pytest.raises(psycopg.OperationalError):
            ann.execute("SELECT 1")


def test_a_lock_that_its_node_never_saw_ends_a_session_with_the_old_password(cluster: Cluster) -> None:
    staff = Staff(cluster)
    staff.run("GRANT read TO ann, bob")
    with staff.connect("ann", 1) as ann, staff.connect("bob", 1) as bob:
        staff.run("""ALTER USER ann NOLOGIN; ALTER USER ann PASSWORD 'new' LOGIN;
                     ALTER USER bob PASSWORD 'new'""")
        bob.execute("TABLE readings")
        with pytest.raises(psycopg.OperationalError):
            ann.execute("TABLE readings")


def test_watch_prints_no_control_character_and_nothing_after_a_new_password(cluster: Cluster) -> None:
    staff = Staff(cluster)
    staff.run(f'CREATE MATERIALIZED VIEW odd (window_start, "a\x1b[2J") AS {windows()}; GRANT read TO ann')

    def close_window(minute: int, kw: int) -> None:
        staff.run(f"""INSERT INTO readings VALUES (1, '{at(60 * minute)}', {kw});
                      CALL seal('readings', '{at(60 * minute + 60)}')""")

    command = [str(PROGRAM), "watch", "odd", "--emit", "final", "--from", at(0), "--user", "ann",
               "--cluster", cluster[1].address]
    with subprocess.Popen(command, env=os.environ | {"MILLRACE_PASSWORD": "ann"}, stdout=subprocess.PIPE,
                          text=True) as watch:
        try:
            assert watch.stdout
            close_window(0, 777000)
            first = [watch.stdout.readline() for _ in range(3)]
            assert "777000" in first[2]
            staff.run("ALTER USER ann PASSWORD 'new'")
            close_window(1, 777001)
            text = "".join(first) + watch.stdout.read()
            assert [part for part in ("\x1b", "777001") if part in text] == []
        finally:
            watch.kill()


def test_cursors_on_system_tables_end_with_admin(cluster: Cluster) -> None:
    staff = Staff(cluster)
    staff.run("GRANT admin TO ann")
    with staff.connect("ann", 1) as ann:
        ann.execute("""DECLARE sessions CURSOR WITH HOLD FOR SELECT query FROM pg_stat_activity;
                       DECLARE log CURSOR WITH HOLD FOR SELECT action FROM millrace.audit_log""")
        ann.execute("FETCH 1 FROM log")
        staff.run("REVOKE admin FROM ann")
        for fetch in b"FETCH ALL FROM sessions", b"FETCH 1 FROM log":
            with pytest.raises(errors.InsufficientPrivilege):
                ann.execute(fetch)


def test_a_comment_makes_no_syntax_error_quote_a_secret(cluster: Cluster) -> None:
    for comment in "/* x */", "-- x\n", "/* /* x */\n*/":
        with pytest.raises(errors.SyntaxError) as raised:
            cluster[0].sql(f"ALTER {comment} PUBLICATION p SET (secret 'hush')")
        assert "hush" not in str(raised.value.diag.message_primary)


def test_a_node_that_missed_a_drop_tells_the_user_only_that_it_is_in_trouble(cluster: Cluster) -> None:
    staff = Staff(cluster)
    stale = node_that_missed_drop(cluster, "bob", staff.run)
    eventually(lambda: stale.http("/metrics", headers=basic("ann", "ann")).status == 200)
    lines = stale.http("/metrics", headers=basic("bob", "bob")).body.decode().splitlines()
    assert {line.split()[0] for line in lines if not line.startswith("#")} == {
        "millrace_node_stopped", "millrace_replicas_recovering", "millrace_replicas_without_majority"}


def test_commands_tell_a_user_without_the_right_so(cluster: Cluster) -> None:
    Staff(cluster)
    for command in "verify", "watch":
        done = subprocess.run([PROGRAM, command, "total", "--cluster", cluster[0].address, "--user", "bob"],
                              env=os.environ | {"MILLRACE_PASSWORD": "bob"}, capture_output=True, timeout=60)
        assert done.returncode != 0 and b"permission denied" in done.stderr, done.stderr
