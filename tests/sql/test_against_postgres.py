"""Millrace's answers beside a real PostgreSQL's.

For a longer run, name more seeds: MILLRACE_SQL_SEEDS=100-200 pytest -s tests/sql
"""

import os
import re
from collections import Counter
from collections.abc import Callable, Iterator
from operator import attrgetter
from pathlib import Path
from random import Random
from typing import TypeVar

import psycopg
import pytest

import random_guards
from harness.cluster import Cluster
from harness.postgres import Answer, Connection, ask, running_postgres
from random_data import TABLES, ZONES, bulk_insert, inserts
from random_queries import EXTREMES_OF_BYTEA, Generator

SEEDS = range(*map(int, os.environ.get("MILLRACE_SQL_SEEDS", "0-3").split("-")))
QUERIES_PER_SEED = 400
VIEWS_PER_SEED = 25
FLOAT8 = 701
# With little work_mem, even these tables take the paths of large ones. Each of those has a counter.
PATHS = {"spilled": "query_spilled_bytes_total", "shuffled": "query_shuffles_total",
         "joined in partitions": "query_partition_joins_total", "came in pieces": "query_pieces_total"}
Drawn = TypeVar("Drawn")


@pytest.fixture(scope="module")
def postgres_server() -> Iterator[str]:
    with running_postgres() as server:
        yield server


@pytest.fixture
def postgres(postgres_server: str) -> Iterator[Connection]:
    with psycopg.connect(postgres_server, autocommit=True) as connection:
        connection.execute("DROP SCHEMA public CASCADE; CREATE SCHEMA public")
        yield connection


@pytest.mark.parametrize("script", sorted(Path(__file__).parent.glob("standard/*.sql")), ids=lambda p: p.stem)
def test_the_standard_scripts_expect_what_postgres_gives(postgres: Connection, script: Path) -> None:
    text = re.sub(r"\\ir (.*)\n", lambda line: (script.parent / line[1]).read_text(), script.read_text())
    text = re.sub(r"^--.*\n", "", text, flags=re.MULTILINE)
    for statement, written in re.findall(r"(?s:(.*?;))\n((?:>.*\n)+)", text):
        answer = ask(postgres, re.sub(r"WITH \(event_time.*\)", "", statement))
        outcome = [f"ERROR {answer.error}"] if answer.error else [" | ".join(row) for row in answer.rows]
        expected = [re.sub(r"^(ERROR \w+):.*", r"\1", line[2:]) for line in written.splitlines()]
        assert (outcome or [answer.message]) == expected, statement


class Comparison:
    def __init__(self, millrace: Connection, postgres: Connection) -> None:
        self.millrace = millrace
        self.postgres = postgres
        self.tally: Counter[str] = Counter()
        self.differences: list[str] = []

    def both(self, statement: str, millrace_only: str = "") -> None:
        self.millrace.execute(f"{statement} {millrace_only}".encode())
        self.postgres.execute(statement.encode())

    def telling(self, rng: Random, draw: Callable[[], Drawn], text: Callable[[Drawn], str]) -> Drawn:
        """Draws queries until one gives more than NULLs and zeros, though now and then it takes any."""
        for _ in range(20):
            drawn = draw()
            answer = ask(self.postgres, text(drawn))
            if is_telling(answer) or rng.random() < (0.5 if answer.error else 0.05):
                break
        return drawn

    def check(self, kind: str, ours: str, theirs: str, ordered: bool = False) -> Answer:
        expected = normalized(ask(self.postgres, theirs), ordered)
        if expected.error in ("57014", "0A000"):  # Too slow, or a FULL JOIN that it cannot plan.
            self.tally["beyond PostgreSQL"] += 1
            return expected
        actual = normalized(ask(self.millrace, ours), ordered)
        if actual == expected:
            outcome = "error" if actual.error else "rows" if is_telling(actual) else "blank"
            self.tally[f"{kind}, same {outcome}"] += 1
        elif {actual.error, expected.error} == {None, "22003"}:
            # SQL leaves open whether a value that the result does not need is computed.
            self.tally[f"overflow only in {'Millrace' if actual.error else 'PostgreSQL'}"] += 1
        else:
            self.tally["different"] += 1
            self.differences.append(f"{ours}\n  Millrace:   {summary(actual, expected)}\n"
                                    f"  PostgreSQL: {summary(expected, actual)}")
        return actual


def is_telling(answer: Answer) -> bool:
    return any(value not in ("NULL", "0") for row in answer.rows for value in row)


def normalized(answer: Answer, ordered: bool) -> Answer:
    """Zero and minus zero are equal, so either may stand for a group or be a minimum."""
    rows = [tuple("0" if value == "-0" and oid == FLOAT8 else value
                  for value, (_, oid) in zip(row, answer.columns)) for row in answer.rows]
    return Answer(answer.error, answer.columns, rows if ordered else sorted(rows), answer.message)


def summary(answer: Answer, other: Answer) -> str:
    if answer.error:
        return f"{answer.error} {answer.message}"
    extra = list(Counter(answer.rows) - Counter(other.rows))
    return f"{answer.columns if answer.columns != other.columns else ''} {len(answer.rows)} rows, {extra[:3]}"


def check_view(compare: Comparison, generator: Generator, name: str, sealed: bool) -> None:
    query = compare.telling(generator.rng, generator.standing, attrgetter("postgres"))
    columns = [column for column, _ in compare.check("windows", query.millrace, query.postgres).columns]
    if not columns:
        return
    compare.millrace.execute(f"CREATE MATERIALIZED VIEW {name} AS {query.millrace}".encode())
    # A window is not published until the records have come near its end.
    begun = f"(SELECT * FROM @ WHERE window_end <= (SELECT max(ts) FROM {query.table})) begun"
    whole = f"SELECT {', '.join(columns)} FROM @"

    def over(read: str, rows: str) -> str:
        return read.replace("@", "@" if sealed else begun).replace("@", rows)

    recomputed = f"({query.postgres}) {name}"
    part = compare.telling(generator.rng, lambda: generator.view_read(columns), lambda r: over(r, recomputed))
    for read, ordered in ((whole, False), (part, True)):
        compare.check("view", f"{over(read, name)} /* {query.millrace} */", over(read, recomputed), ordered)


def path_counts(cluster: Cluster) -> Counter[str]:
    return Counter({path: sum(node.metric(f"millrace_{name}") for node in cluster.nodes)
                    for path, name in PATHS.items()})


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.slow
def test_random_queries_agree(shared_cluster: Cluster, postgres: Connection, seed: int) -> None:
    rng = Random(seed)
    generator = Generator(rng)
    with shared_cluster[seed % 3].connect() as millrace:
        compare = Comparison(millrace, postgres)
        postgres.execute("SET statement_timeout = '3s'")
        postgres.execute(EXTREMES_OF_BYTEA.encode())
        millrace.execute("SET statement_timeout = '60s'")
        for table in TABLES:
            compare.both(f"DROP TABLE IF EXISTS {table.name} CASCADE")
            compare.both(table.definition(), table.options)
            for statement in inserts(rng, table):
                compare.both(statement)
        large = seed % 10 == 2
        if large:
            compare.both(bulk_insert(rng))
        compare.both(f"SET TIME ZONE '{rng.choice(ZONES)}'")

        def limit_memory() -> None:
            kilobytes = rng.choice([0, 64, 512] if large else [0, 1, 1, 16])
            millrace.execute(f"SET work_mem = {kilobytes}".encode())

        before = path_counts(shared_cluster)
        for _ in range(QUERIES_PER_SEED // (4 if large else 1)):
            ordered = generator.chance(0.3)
            statement = compare.telling(rng, lambda: generator.statement(ordered, one_table=large), str)
            limit_memory()
            compare.check("ad hoc", statement, statement, ordered)
        for number in range(VIEWS_PER_SEED):
            limit_memory()
            if number == VIEWS_PER_SEED // 2:
                millrace.execute("CALL seal('a', now()); CALL seal('b', now())")
            check_view(compare, generator, f"v{number}", sealed=number >= VIEWS_PER_SEED // 2)
    taken = path_counts(shared_cluster) - before
    print(f"\nseed {seed}: {dict(sorted(compare.tally.items()))} {dict(taken)}")
    if compare.differences:
        pytest.fail("\n\n".join(sorted(compare.differences, key=len)[:5]), pytrace=False)
    # A large seed has few queries and more work_mem, so it may by chance have no shuffle.
    assert taken["spilled"] and taken["came in pieces"] and (large or taken["shuffled"])


def test_every_way_to_write_follows_the_date_style(shared_cluster: Cluster, postgres: Connection) -> None:
    with shared_cluster[0].connect() as millrace:
        compare = Comparison(millrace, postgres)
        compare.both("CREATE TABLE dated (d date, ts timestamptz, l timestamp)")
        compare.both("SET DateStyle = 'ISO, DMY'")
        row = ("02/03/2026", "4.5.26 13:00", "6-7-26")
        for connection in (millrace, postgres):
            with connection.cursor().copy("COPY dated FROM STDIN") as copy:
                copy.write_row(row)
            connection.execute("INSERT INTO dated VALUES (%s, %s, %s)", row)
        for count in (1, 100):  # A long list of values has a reader of its own.
            compare.both("INSERT INTO dated VALUES " + ", ".join([str(row)] * count))
        assert len(compare.check("dates", "TABLE dated", "TABLE dated").rows) == 103
        assert not compare.differences


def test_queries_that_fail_part_of_the_way_agree(shared_cluster: Cluster, postgres: Connection) -> None:
    """Each reads all of a WITH query, in which one row of many may fail."""
    sources = ["generate_series(1, 20000) g", "long_table", "(SELECT DISTINCT g FROM long_table) s"]
    reads = ["SELECT count(*) FROM c WHERE v >= (SELECT min(v) FROM c)",
             "SELECT count(*) FROM generate_series(-5, 5) n WHERE n NOT IN (SELECT v FROM c)",
             "SELECT count(*) FROM generate_series(500, 505) n WHERE NOT EXISTS (SELECT FROM c WHERE v = n)",
             "SELECT (SELECT sum(v) FROM c WHERE g % 7 = n) FROM generate_series(0, 6) n",
             "SELECT count(v) FROM c UNION ALL SELECT (SELECT max(v) FROM c)"]
    rng = Random(0)
    with shared_cluster[0].connect() as millrace:
        compare = Comparison(millrace, postgres)
        compare.both("CREATE TABLE long_table (g int, ts timestamptz, PRIMARY KEY (g, ts))",
                     "WITH (event_time = 'ts')")
        compare.both("INSERT INTO long_table SELECT g, '2026-01-01Z' FROM generate_series(1, 20000) g")
        for _ in range(60):
            millrace.execute(f"SET work_mem = {rng.choice([0, 64])}".encode())
            statement = (f"WITH c AS MATERIALIZED (SELECT g, 100 / (g - {rng.randrange(1, 30000)}) AS v "
                         f"FROM {rng.choice(sources)}) {rng.choice(reads)}")
            compare.check("ad hoc", statement, statement)
    assert compare.differences == []
    assert compare.tally["ad hoc, same error"] > 20 and compare.tally["ad hoc, same rows"] > 5


def test_random_regular_expressions_agree(shared_cluster: Cluster, postgres: Connection) -> None:
    rng = Random(SEEDS.start)
    atoms = ["a", "b", "a", "b", ".", "[ab]", "[^a]", "[*?]", r"\s", r"\S", r"[\w-]", "é", r"\?",
             "(@)", "(?:@|@)"]
    quantifiers = ["", "", "", "*", "+", "?", "*?", "+?", "??", "{2}", "{1}?", "{0,2}", "{1,1}?",
                   "{1,}?", "{0}"]

    def pattern(depth: int) -> str:
        pieces = (rng.choice(["^", "$", r"\y", "|"]) if rng.random() < 0.1
                  else rng.choice(atoms if depth else atoms[:-2]) + rng.choice(quantifiers)
                  for _ in range(rng.randint(1, 4)))
        return re.sub("@", lambda _: pattern(depth - 1), "".join(pieces))

    with shared_cluster[0].connect() as millrace:
        compare = Comparison(millrace, postgres)
        for _ in range(300 * len(SEEDS)):
            texts = ", ".join("('" + "".join(rng.choices("aaabbb?é\n\v", k=rng.randint(0, 8))) + "')"
                              for _ in range(5))
            regex = rng.choice(["", "", "(?n)"]) + pattern(1)
            statement = f"SELECT t, regexp_replace(t, '{regex}', '<\\&>', 'g') FROM (VALUES {texts}) v (t)"
            compare.check("ad hoc", statement, statement)
    assert compare.differences == []


@pytest.mark.parametrize("seed", SEEDS)
def test_random_guards_hold_and_hide_no_error(shared_cluster: Cluster, postgres: Connection,
                                              seed: int) -> None:
    rng = Random(seed)
    with shared_cluster[seed % 3].connect() as millrace:
        compare = Comparison(millrace, postgres)
        for name, (rows, options) in random_guards.TABLES.items():
            compare.both(f"DROP TABLE IF EXISTS {name}")
            compare.both(f"CREATE TABLE {name} ({random_guards.COLUMNS})", options)
            compare.both(f"INSERT INTO {name} SELECT {random_guards.VALUES} "
                         f"FROM generate_series(1, {rows}) g")
        for _ in range(200):
            query = random_guards.Guarded(rng)
            millrace.execute(f"SET work_mem = {rng.choice([0, 1])}".encode())
            if not ask(postgres, query.with_case).error:
                compare.check("guarded", query.with_and, query.with_case)
            elif ask(millrace, query.with_and).error in ("22P02", "22012"):
                compare.tally["failed"] += 1
            else:
                compare.check("spared", query.with_and, query.without_failing)
                assert ask(postgres, query.needed_errors).rows == [], query.with_and
    assert compare.differences == []
    assert compare.tally["guarded, same rows"] > 30 and compare.tally["failed"] > 10


def test_no_date_is_taken_that_postgres_refuses_or_reads_otherwise(shared_cluster: Cluster,
                                                                   postgres: Connection) -> None:
    rng = Random(SEEDS.start)
    zones = [name for name, in postgres.execute("SELECT abbrev FROM pg_timezone_abbrevs")]
    dates = ["2026-02-02", "2026/2/2", "20260202", "Feb 2 2026", "2-Feb-2026", "2026.033", "J2461074",
             "02/02/2026"]
    others = ["10:15", "10:15:30.5", "T10:15", "101530", "pm", "AD", "Mon", "+02", "-03:30", "Asia/Tokyo",
              "Japan", "UTC+2", "at", "CEST", "SGT", "UTC", "Feb", "2"]
    texts = [f"{zone} 2026-02-02" for zone in zones]
    for _ in range(1000 * len(SEEDS)):
        parts = [rng.choice(dates), *rng.sample(others, rng.randint(0, 3))]
        texts.append(" ".join(rng.sample(parts, len(parts))))
    taken = 0
    postgres.execute("SET TimeZone = 'UTC'")
    with shared_cluster[0].connect() as millrace:
        for text in texts:
            statement = f"SELECT {rng.choice(['timestamptz', 'timestamp', 'date'])} '{text}'"
            if (ours := ask(millrace, statement)).rows or text in texts[:len(zones)]:
                assert ours.rows == ask(postgres, statement).rows, statement
                taken += 1
    assert len(texts) / 4 < taken < len(texts)


def test_random_spellings_of_times_and_bytes_agree(shared_cluster: Cluster, postgres: Connection) -> None:
    rng = Random(SEEDS.start)
    clocks = ["10:15", "1:2:3", "10:15:30.5", "15:30.5", "24:00", "24:00:01", "23:59:60", "10:60", "12:00",
              "00:00:00.0000005", "23:59:59.9999999", "T10:15", "T1015", "101530", "1015", "101530.5",
              "101530-08", "10", "allballs"]
    others = ["2026-02-02", "2026-02-30", "02/02/2026", "pm", "am", "AD", "Mon", "Feb", "+02", "-03:30", "Z",
              "Asia/Tokyo", "Japan", "Etc/GMT+2", "UTC+2", "CEST", "MSK", "at", "2"]
    pieces = ["\\x", "\\", "\\\\", "\\001", "\\377", "\\400", "0", "ff", "A1", "g", " ", "\n", "é",
              "=", "YQ", "+/"]
    with shared_cluster[0].connect() as millrace:
        compare = Comparison(millrace, postgres)
        for _ in range(500 * len(SEEDS)):
            parts = [rng.choice(clocks), *rng.sample(others, rng.randint(0, 2))]
            statement = f"SELECT time '{' '.join(rng.sample(parts, len(parts)))}'"
            # Of two faults in one text, either may be named.
            rows = ask(millrace, statement).rows
            assert rows == ask(postgres, statement).rows, statement
            compare.tally["times, same rows"] += len(rows)
            text = "".join(rng.choices(pieces, k=rng.randint(0, 5)))
            encoding = rng.choice(["hex", "base64", "escape"])
            statement = rng.choice([f"SELECT bytea '{text}'", f"SELECT decode('{text}', '{encoding}')",
                                    f"SELECT encode('{'a' * rng.randrange(120)}', '{encoding}')"])
            compare.check("bytes", statement, statement)
    assert compare.differences == []
    outcomes = ["times, same rows", "bytes, same rows", "bytes, same error"]
    assert min(compare.tally[each] for each in outcomes) > 100


def test_the_catalog_describes_time_and_bytea_as_postgres_does(shared_cluster: Cluster,
                                                               postgres: Connection) -> None:
    with shared_cluster[0].connect() as millrace:
        Comparison(millrace, postgres).both("CREATE TABLE described (due time, frame bytea)")
        for query in ("""SELECT column_name, data_type, udt_name FROM information_schema.columns
                         WHERE table_name = 'described' ORDER BY 1""",
                      """SELECT oid, typname, typlen, typcategory, typarray FROM pg_type
                         WHERE typname IN ('time', 'bytea') ORDER BY 1"""):
            assert ask(millrace, query).rows == ask(postgres, query).rows != []


def test_a_day_whose_midnight_comes_twice_begins_at_the_first(shared_cluster: Cluster) -> None:
    """At 00:01 the clocks of St John's went back to 23:01, so by date_trunc the day is in two pieces."""
    assert shared_cluster[0].sql("""
        WITH midnight(ts) AS (VALUES (timestamptz '2010-11-06 23:30-03:30'))
        SELECT window_start::text, window_end::text
        FROM TUMBLE(midnight, ts, '1 day', zone => 'America/St_Johns')""") == [
            ("2010-11-07 02:30:00+00", "2010-11-08 03:30:00+00")]


def test_a_negated_key_of_grouping_sets_is_computed_from_that_key(shared_cluster: Cluster) -> None:
    """As in the standard and in PostgreSQL 18. PostgreSQL 15 takes `NOT a = 1` for `a <> 1`."""
    query = "SELECT a, NOT a = 1 FROM generate_series(1, 2) a GROUP BY GROUPING SETS (a, a = 1) ORDER BY 1, 2"
    assert shared_cluster[0].sql(query) == [(1, None), (2, None), (None, False), (None, True)]


NULLS_MATCH = ["{a} IS NOT DISTINCT FROM {b}", "({a} = {b} OR ({a} IS NULL AND {b} IS NULL))",
               "(({b} IS NULL AND {a} IS NULL) OR {b} = {a})"]
JOINED_BY = ["SELECT l.id, r.id FROM l JOIN r ON {}", "SELECT l.id, r.id FROM l LEFT JOIN r ON {}",
             "SELECT l.id, r.id FROM l RIGHT JOIN r ON {}",
             "SELECT id FROM l WHERE NOT EXISTS (SELECT FROM r WHERE {})",
             "SELECT id, (SELECT sum(r.id) FROM r WHERE {}) FROM l",
             "SELECT id, (SELECT r.id FROM r WHERE {} ORDER BY r.id DESC LIMIT 1) FROM l"]


def test_joins_on_implied_equalities_agree(shared_cluster: Cluster, postgres: Connection) -> None:
    """Each column has NULLs, and the value that stands in for NULL in a key."""
    values = {"i int": "n", "b bigint": "n", "f float8": "n * -1.0::float8", "d numeric(3,1)": "n / 2.0",
              "u numeric": "round(n, g % 3)", "t text": "n::text", "j jsonb": "n::text::jsonb",
              "y bytea": "n::text::bytea", "o boolean": "n > 0", "v interval": "n * interval '1 day'",
              "e date": "date '1970-01-01' + n", "z timestamptz": "date '1970-01-01' + n",
              "s timestamp": "date '1970-01-01' + n", "h time": "time '00:00' + n * interval '1 hour'",
              "w uuid": "('8000000000000000000000000000000' || n)::uuid", "m smallint": "n", "a real": "n"}
    pairs = [(f"l.{name[0]}", f"r.{name[0]}") for name in values] + [
        ("l.i", "r.b"), ("l.d", "r.i"), ("l.f", "r.u"), ("l.e", "r.z"), ("l.i + 1", "r.t::int"), ("l.i", "1")]
    conditions = [form.format(a=a, b=b) for a, b in pairs for form in NULLS_MATCH] + [
        "(l.i, l.o) IS NOT DISTINCT FROM (r.i, r.o)", "l.i IS DISTINCT FROM r.i",
        "(l.i = r.i OR l.i IS NULL)", "(l.i = r.i OR (l.i IS NULL AND r.id IS NULL))",
        "(l.i = r.i OR (l.i IS NULL AND r.i IS NULL) OR l.id = 3)", "(l.i = r.i OR l.id = r.id)",
        "(l.i = r.i OR (l.i IS NULL AND r.i IS NULL AND l.id > r.id))",
        "((l.i = r.i AND l.id > 9) OR (r.id < 9 AND r.i = l.i))",
        "((l.i = r.i AND l.id > 9) OR (l.i IS NOT DISTINCT FROM r.i AND r.id < 9))",
        "CASE WHEN l.i <> 0 THEN 2 / l.i IS NOT DISTINCT FROM r.i END",
        "l.i <> r.i - r.i AND 2 / l.i IS NOT DISTINCT FROM r.i", "2 / l.i IS NOT DISTINCT FROM r.i"]
    rng = Random(0)
    with shared_cluster[0].connect() as millrace:
        compare = Comparison(millrace, postgres)
        for table, modulus in (("l", 5), ("r", 4)):
            compare.both(f"CREATE TABLE {table} (id int PRIMARY KEY, {', '.join(values)})")
            compare.both(f"INSERT INTO {table} SELECT g, {', '.join(values.values())} FROM (SELECT g, "
                         f"nullif(g % {modulus}, 3) AS n FROM generate_series(1, 20) g) numbers")
        for condition in conditions:
            for statement in (query.format(condition) for query in JOINED_BY):
                millrace.execute(f"SET work_mem = {rng.choice([0, 1])}".encode())
                compare.check("ad hoc", statement, statement)
        compare.both("DROP TABLE l, r")
    assert compare.differences == []
    assert compare.tally["ad hoc, same rows"] > 350


@pytest.mark.parametrize("condition", [form.format(a="l.k", b="r.k") for form in NULLS_MATCH] +
                         ["((l.k = r.k AND l.id % 2 = 0) OR (r.k = l.k AND r.id % 2 = 1))"])
def test_joins_on_implied_equalities_do_not_compare_every_pair(shared_cluster: Cluster,
                                                               condition: str) -> None:
    """That would be 90 billion pairs, which take far longer than any test may."""
    rows = "(SELECT g AS id, nullif(g::bigint, 7) AS k FROM generate_series(1, 300000) g)"
    matches = 300000 if "NULL" in condition or "DISTINCT" in condition else 299999
    for query in (f"SELECT count(*) FROM {rows} l JOIN {rows} r ON {condition}",
                  f"SELECT count(*) FROM {rows} l WHERE EXISTS (SELECT FROM {rows} r WHERE {condition})"):
        assert shared_cluster[0].sql(query) == [(matches,)]


def test_a_text_that_is_sent_again_takes_the_tables_and_types_of_that_moment(shared_cluster: Cluster,
                                                                             postgres: Connection) -> None:
    """A session keeps the parse tree of its last unnamed statement."""
    def answers(connection: Connection) -> list[object]:
        found: list[object] = []
        for columns in ("1 AS a", "'x' AS b, 2.5 AS c"):
            connection.execute(f"CREATE VIEW resent AS SELECT {columns}".encode())
            for text, value in (("SELECT *, %s", 1), ("SELECT *, %s", 0.5), ("SELECT %s, *", 0.5),
                                ("SELECT *, %s", 2)):
                rows = connection.execute(f"{text} FROM resent".encode(), [value], prepare=False)
                found.append(rows.fetchall())
            connection.execute("DROP VIEW resent")
        return found

    with shared_cluster[0].connect() as millrace:
        assert answers(millrace) == answers(postgres)
