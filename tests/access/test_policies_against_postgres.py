"""The same random policies, owners and reads give the same answers as in PostgreSQL."""

import random
from collections.abc import Iterator
from contextlib import ExitStack

import psycopg
import pytest

from harness.cluster import Cluster
from harness.postgres import ask, running_postgres

USERS, ROLES = ["ann", "bob", "cy"], ["north", "south"]
CONDITIONS = ["site = 1", "site IN (0, 2)", "kw > 40", "who = current_user", "pg_has_role(who, 'member')",
              "pg_has_role('north', 'USAGE') AND site < 3", "pg_has_role(current_user, 'south', 'member')",
              "true", "false", "NULL", "site <> 0 AND 60 / site > 20", "note IS NULL OR note LIKE '1%'",
              "ts >= '2026-01-01 00:20Z'"]
# A cast of `note` fails only for rows of site 4, so it does wherever a policy lets those through.
READS = ["SELECT id FROM {}", "SELECT count(*), sum(kw), max(ts) FROM {}",
         "SELECT site, min(kw) FROM {} GROUP BY 1",
         "SELECT id FROM {} WHERE note::int > 30", "SELECT id FROM {} ORDER BY kw DESC, id LIMIT 3",
         "SELECT id FROM {} WHERE id IN (3, 4, 14) AND ts < '2026-01-01 00:10Z'",
         "SELECT a.id, b.id FROM {} a LEFT JOIN t b ON a.kw = b.id",
         "SELECT n FROM generate_series(0, 5) n WHERE EXISTS (SELECT FROM {} WHERE site = n)",
         "SELECT n, (SELECT max(kw) FROM {} WHERE site < n) FROM generate_series(0, 5) n",
         "WITH w AS (SELECT * FROM {}) SELECT a.id FROM w a JOIN w b ON a.id = b.kw",
         "SELECT id, rank() OVER (PARTITION BY site ORDER BY id) FROM {}",
         "SELECT id FROM {} EXCEPT SELECT id FROM r"]
COLUMNS = "(id int, ts timestamptz, site int, kw int, who text, note text, PRIMARY KEY (id, ts))"
ROWS = """SELECT n, '2026-01-01Z'::timestamptz + n * interval '1 minute', nullif(n % 6, 5), n * 7 % 60,
                 split_part('ann bob cy north south', ' ', 1 + n % 5),
                 CASE WHEN n % 6 = 4 THEN 'bad' WHEN n % 7 > 0 THEN n::text END
          FROM generate_series(0, 59) n"""


def changes(draw: random.Random) -> Iterator[str]:
    while True:
        table, name = draw.choice("tr"), f"p{draw.randrange(4)}"
        roles = ", ".join(draw.sample([*USERS, *ROLES, "PUBLIC"], draw.randint(1, 2)))
        kind = draw.choice(["", "", "AS PERMISSIVE", "AS RESTRICTIVE"]) + draw.choice(["", " FOR SELECT"])
        create = f"CREATE POLICY {name} ON {table} {kind} TO {roles} USING ({draw.choice(CONDITIONS)})"
        user, role = draw.choice(USERS), draw.choice(ROLES)
        yield draw.choice([
            create, create, create, f"ALTER POLICY {name} ON {table} TO {roles}",
            f"ALTER POLICY {name} ON {table} USING ({draw.choice(CONDITIONS)})",
            f"ALTER POLICY {name} ON {table} RENAME TO p{draw.randrange(5)}",
            f"DROP POLICY {draw.choice(['', 'IF EXISTS'])} {name} ON {table}",
            f"ALTER TABLE {table} {draw.choice(['ENABLE'] * 5 + ['DISABLE'])} ROW LEVEL SECURITY",
            f"ALTER TABLE {table} {draw.choice(['FORCE', 'NO FORCE'])} ROW LEVEL SECURITY",
            f"ALTER TABLE {table} OWNER TO {draw.choice([user, role])}; "
            f"GRANT SELECT ON {table} TO ann, bob, cy",
            f"ALTER VIEW {draw.choice(['v', 'w'])} OWNER TO {user}; GRANT SELECT ON v, w TO ann, bob, cy",
            draw.choice([f"GRANT {role} TO {user}", f"REVOKE {role} FROM {user}"]),
            f"ALTER USER {user} {draw.choice(['NO', 'NO', ''])}BYPASSRLS"])


@pytest.mark.parametrize("seed", range(2))
def test_random_policies(cluster: Cluster, seed: int) -> None:
    draw = random.Random(seed)
    with running_postgres() as postgres, ExitStack() as open_ones:
        cluster[0].sql("CREATE USER oracle PASSWORD 'oracle'")

        def connect(user: str) -> list[psycopg.Connection[tuple[object, ...]]]:
            return [open_ones.enter_context(psycopg.connect(dsn, user=user, password=user, autocommit=True))
                    for dsn in (draw.choice(cluster.nodes).dsn, postgres)]

        sessions = {"oracle": connect("oracle")}
        for session, options in zip(sessions["oracle"], ["WITH (event_time = ts, partitions = 3)", ""]):
            for statement in [*(f"CREATE USER {user} PASSWORD '{user}'" for user in USERS),
                              *(f"CREATE ROLE {role}" for role in ROLES),
                              f"CREATE TABLE t {COLUMNS} {options}", f"CREATE TABLE r {COLUMNS}",
                              f"INSERT INTO t {ROWS}", f"INSERT INTO r {ROWS}", "CREATE VIEW v AS TABLE t",
                              "CREATE VIEW w AS SELECT v.* FROM v JOIN r USING (id)",
                              "GRANT SELECT ON t, r, v, w TO ann, bob, cy",
                              *(f"ALTER TABLE {table} ENABLE ROW LEVEL SECURITY" for table in "tr")]:
                session.execute(statement.encode())
        sessions |= {user: connect(user) for user in USERS}

        history, sizes = [], set()
        for _, change in zip(range(100), changes(draw)):
            history.append(change)
            ours, theirs = (ask(session, change).error for session in sessions["oracle"])
            assert ours == theirs, change
            for _ in range(6):
                user, relation = draw.choice([*USERS, *USERS, "oracle"]), draw.choice("trvw")
                read = draw.choice(READS).format(relation)
                if relation == "w" and "note" in read:   # PostgreSQL may cast before the join.
                    continue
                answers = [ask(session, read) for session in sessions[user]]
                assert answers[0].error == answers[1].error, (user, read, answers, history)
                assert sorted(answers[0].rows) == sorted(answers[1].rows), (user, read, history)
                sizes.add(len(answers[0].rows))
        assert len(sizes) > 8, "the policies hid all rows or none"
