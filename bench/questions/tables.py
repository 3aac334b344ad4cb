"""The made-up tables that the questions are about. DuckDB draws their rows from hashes of a row's number."""
from dataclasses import dataclass

MACROS = """
    CREATE TEMP MACRO pick(i, salt, n) AS (hash(hash(i) // 7 + salt * 1000003) % n)::bigint;
    CREATE TEMP MACRO skew(i, salt, n) AS floor(pow(n, pick(i, salt, 1000000007) / 1000000007))::bigint;
    CREATE TEMP MACRO word(i, salt) AS
        translate(substr(hash(skew(i, salt, 20000))::text, 2, 7), '0123456789', 'aeotnrsilk')"""


@dataclass
class Table:
    name: str
    options: str  # Millrace's key and options.
    rows: int
    columns: dict[str, str]  # A name and type, and the value in row `i`.

    def definition(self) -> str:
        return f"CREATE TABLE {self.name} ({', '.join(self.columns)}"

    def select(self, scale: float) -> str:
        rows = int(self.rows * scale) if "event_time" in self.options else self.rows
        return f"SELECT {', '.join(self.columns.values())} FROM range({rows}) r (i)"


SAMPLES = Table("samples", "PRIMARY KEY (id, ts)) WITH (event_time = ts, partitions = 3)", 1_000_000, {
    "id bigint": "i % 1000",
    "ts timestamptz": "timestamp '2026-01-01' + to_seconds(i // 1000 * 20) + to_microseconds(i % 1000)",
    "i2 smallint": "pick(i, 1, 1000)",
    "i4 int": "pick(i, 2, 1000000)",
    "i8 bigint": "pick(i, 3, 1000000000000)",
    "n9 numeric(9, 3)": "pick(i, 4, 500000) * 0.001",
    "n30 numeric(30, 10)": "pick(i, 5, 10000000000000) * 0.0000000001",
    "f4 real": "pick(i, 6, 100000) / 128",
    "f8 float8": "pick(i, 7, 1000000000000000) / 1.1e12",
    "label text": "'label ' || pick(i, 8, 200)",
    "line text": "md5(i::text) || ' ' || repeat(left(md5((i + 1)::text), 7) || ' ', pick(i, 9, 8))",
    "digits text": "pick(i, 10, 1000000000)::text",
    "day date": "date '2020-01-01' + pick(i, 11, 3000)::int",
    "stamp timestamp": "timestamp '2020-01-01' + to_seconds(pick(i, 12, 250000000))",
    "span interval": "to_seconds(pick(i, 13, 80000))",
    "flag boolean": "pick(i, 14, 2) = 0",
    "code uuid": "md5(i::text)::uuid"})

ORDERS = Table("orders", "PRIMARY KEY (shop, ts)) WITH (event_time = ts, partitions = 3)", 5_000_000, {
    "shop int": "skew(i, 1, 5000)",
    "ts timestamptz": "timestamp '2026-01-01' + to_milliseconds(i * 50)",
    "customer bigint": "(hash(skew(i, 2, 3000000)) >> 1)::bigint",
    "product int": "skew(i, 3, 100000)",
    "quantity smallint": "1 + pick(i, 4, 9)",
    "price numeric(9, 2)": "(100 + pick(i, 5, 30000)) * 0.01",
    "weight float8": "pick(i, 6, 5000) / 128",
    "country text": "'country ' || skew(i, 7, 60)",
    "coupon text": "CASE WHEN pick(i, 8, 20) = 0 THEN word(i, 9) END",
    "page text": """'https://' || word(skew(i, 10, 900000) % 500, 11) || '.example/' ||
        word(skew(i, 10, 900000), 12) || '?item=' || skew(i, 10, 900000)"""})

PRODUCTS = Table("products", "PRIMARY KEY (product))", 20_000, {
    "product int": "i",
    "category text": "'category ' || pick(i, 1, 40)",
    "cost numeric(9, 2)": "(50 + pick(i, 2, 9000)) * 0.01"})
