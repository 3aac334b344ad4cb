"""Random conditions whose terms fail on some rows."""

from dataclasses import dataclass
from random import Random

TABLES = {"small": (8, ""), "large": (60, "WITH (event_time = ts, partitions = 3)")}  # Rows and options.
COLUMNS = "k int, ts timestamptz, n int, t text, PRIMARY KEY (k, ts)"
# t is a number for the keys below 4, and n is zero for the others.
VALUES = """g % 7, to_timestamp(g), CASE WHEN g % 7 < 4 THEN 1 + g % 3 ELSE 0 END,
            CASE WHEN g % 7 < 4 THEN (g % 5)::text ELSE 'open' END"""


@dataclass
class Term:
    sql: str
    fails: str = "false"  # On which rows.


def terms_of(table: str) -> list[Term]:
    return [Term(f"{table}.k < 4"), Term(f"{table}.n <> 0"), Term(f"{table}.k <> 2"),
            Term(f"{table}.k IN (SELECT k FROM small WHERE n <> 0)"),
            Term(f"{table}.t::int > 1", f"{table}.k >= 4"), Term(f"6 / {table}.n > 2", f"{table}.k >= 4")]


def links_of(left: str, right: str) -> list[Term]:
    return [Term(f"{left}.t::int = {right}.k", f"{left}.k >= 4"),
            Term(f"{left}.k = 6 / {right}.n", f"{right}.k >= 4"), Term(f"{left}.k >= {right}.k")]


SHAPES = ["SELECT a.k, b.k FROM {} a, {} b WHERE @", "SELECT a.k, b.k FROM {} a JOIN {} b ON @",
          "SELECT a.k, b.k FROM {} a LEFT JOIN {} b ON @", "SELECT a.k, b.k FROM {} a RIGHT JOIN {} b ON @",
          "SELECT a.k, b.k FROM {} a, (VALUES (1), (2)) v, {} b WHERE @",
          "SELECT a.k, b.k FROM (SELECT DISTINCT * FROM {}) a, (TABLE {} UNION ALL TABLE small) b WHERE @",
          "SELECT a.k FROM {} a WHERE EXISTS (SELECT FROM {} b WHERE @)",
          "SELECT a.k, (SELECT count(*) FROM {1} b WHERE @) FROM {0} a"]


class Guarded:
    """One query, with its condition in several forms."""

    def __init__(self, rng: Random) -> None:
        tables = rng.choices(list(TABLES), k=2)
        query = rng.choice(SHAPES).format(*tables)
        is_outer = "LEFT" in query or "RIGHT" in query
        pool = terms_of("a") + terms_of("b") + links_of("a", "b") + links_of("b", "a")
        terms = rng.sample([term for term in pool if not (is_outer and "SELECT" in term.sql)],
                           rng.randint(2, 4))
        terms.insert(rng.choice([0, 0, 1, 2]), Term("a.k = b.k"))
        in_order = " ".join(f"WHEN ({term.sql}) IS NOT TRUE THEN false" for term in terms)
        undecided = " AND ".join(f"CASE WHEN {term.fails} THEN true ELSE {term.sql} END" for term in terms)
        fails = " OR ".join(term.fails for term in terms)
        self.with_and = query.replace("@", " AND ".join(term.sql for term in terms))
        self.with_case = query.replace("@", f"CASE {in_order} ELSE true END")
        self.without_failing = query.replace("@", undecided)
        # The pairs of rows on which a term fails, and none is false.
        self.needed_errors = f"SELECT FROM {tables[0]} a, {tables[1]} b WHERE {undecided} AND ({fails})"
