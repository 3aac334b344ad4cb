"""Small tables full of awkward values: NULLs, extremes, Unicode and the hours around clock changes."""

from dataclasses import dataclass
from datetime import datetime, timedelta
from random import Random

TYPES = {"int": "integer", "big": "bigint", "num": "numeric(12,3)", "dbl": "double precision",
         "text": "text", "bool": "boolean", "ts": "timestamptz", "clock": "time", "bytes": "bytea"}
TEXTS = ["", " ", "a", "A", "ab", "abc", "b", "Z", "é", "ß", "日本", "😀", "a%", "it''s", "10", "a b "]
CLOCKS = ["00:00:00", "00:00:00.000001", "02:30:00", "03:00:00", "12:00:00", "23:59:59.999999", "24:00:00"]
BYTES = ["", "00", "0000", "0001", "61", "6100", "5c", "7f", "80", "c3a9", "ff", "00" * 9, "00" * 8 + "ff"]
ZONES = ["UTC", "Europe/Berlin", "America/New_York", "Asia/Kolkata", "Australia/Lord_Howe"]
CLOCK_CHANGES = [datetime(2025, 3, 30, 1), datetime(2025, 10, 26, 1), datetime(2025, 3, 9, 7)]


@dataclass(frozen=True)
class Table:
    name: str
    columns: dict[str, str]  # Their kinds, by name.
    key: tuple[str, ...]
    rows_max: int
    options: str = ""  # For Millrace alone.

    def definition(self) -> str:
        columns = ", ".join(f"{name} {TYPES[kind]}" for name, kind in self.columns.items())
        return f"CREATE TABLE {self.name} ({columns}, PRIMARY KEY ({', '.join(self.key)}))"


TABLES = [
    Table("a", {"id": "int", "ts": "ts", "g": "int", "n": "big", "kw": "num", "v": "dbl", "s": "text",
                "ok": "bool", "t": "clock", "raw": "bytes"},
          ("id", "ts"), 150, "WITH (event_time = 'ts', partitions = 5)"),
    Table("b", {"s": "text", "g": "int", "ts": "ts", "kw": "num", "seen": "ts", "t": "clock"},
          ("s", "g", "ts"), 40, "PARTITION BY HASH (s) WITH (event_time = 'ts', partitions = 2)"),
    Table("c", {"g": "int", "s": "text", "n": "big", "v": "dbl", "ok": "bool", "t": "clock", "raw": "bytes"},
          ("g",), 8),
    # Hashed like a, so that the two can be joined inside their partitions.
    Table("d", {"id": "int", "ts": "ts", "n": "big", "s": "text"}, ("id", "ts"), 40,
          "WITH (event_time = 'ts', partitions = 5)"),
    Table("e", {"raw": "bytes", "t": "clock", "ts": "ts", "g": "int"}, ("raw", "t", "ts"), 40,
          "WITH (event_time = 'ts', partitions = 3)"),
]


def value(rng: Random, kind: str, extremes: float = 0.02) -> str:
    """A value as text. Doubles are quarters, so that PostgreSQL's sums of them are exact too."""
    extreme = rng.random() < extremes
    if kind == "int":
        return rng.choice(["2147483647", "-2147483648"]) if extreme else str(rng.randint(-2, 7))
    if kind == "big":
        return rng.choice([str(2**63 - 1), str(-2**63), str(2**32)]) if extreme else str(rng.randint(-5, 40))
    if kind == "num":
        return rng.choice(["999999999.999", "-0.001"]) if extreme else f"{rng.randint(-40, 80) / 8:.3f}"
    if kind == "dbl":
        return rng.choice(["NaN", "Infinity", "-Infinity"]) if extreme else str(rng.randint(-20, 20) / 4)
    if kind == "text":
        return rng.choice(TEXTS)
    if kind == "clock":
        return rng.choice(CLOCKS)
    if kind == "bytes":
        return "\\x" + rng.choice(BYTES)
    if kind == "bool":
        return rng.choice(["true", "false"])
    offset = timedelta(minutes=15 * rng.randint(-12, 12), microseconds=rng.choice([0, 0, -1, 1, 30_500_000]))
    return f"{rng.choice(CLOCK_CHANGES) + offset}+00"


def inserts(rng: Random, table: Table) -> list[str]:
    rows = {}
    for _ in range(rng.randint(table.rows_max // 4, table.rows_max) if rng.random() < 0.97 else 1):
        row = {name: f"'{value(rng, kind)}'" if name in table.key or rng.random() > 0.15 else "NULL"
               for name, kind in table.columns.items()}
        rows[tuple(row[name] for name in table.key)] = f"({', '.join(row.values())})"
    texts = list(rows.values())
    return [f"INSERT INTO {table.name} VALUES {', '.join(texts[i:i + 50])}" for i in range(0, len(texts), 50)]


def bulk_insert(rng: Random) -> str:
    """Fills table a with values that change seldom, which takes the paths for runs and many batches."""
    def column(kind: str, period: int) -> str:
        cases = " ".join(f"WHEN {i} THEN '{value(rng, kind, 0)}'::{TYPES[kind]}" for i in range(10))
        return f"CASE (i / {period} * {rng.randint(1, 10)} + m) % 11 {cases} END"

    def slow(kind: str) -> str:
        return column(kind, rng.choice([15, 60, 900]))

    return f"""INSERT INTO a SELECT m, timestamptz '2025-03-29 22:00+00' + i * interval '7 seconds',
        {slow('int')}, {column('big', 7)} + i % 500, {column('num', 3)} + i / 100, {column('dbl', 5)} + m,
        {slow('text')}, {slow('bool')}, {slow('clock')}, {slow('bytes')}
        FROM generate_series(8, 15) m, generate_series(1, 3000) i ORDER BY m, i"""
