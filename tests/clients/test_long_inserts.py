"""A long INSERT of literals has a parser of its own, which takes 64 rows at a time."""

from collections.abc import Iterator

import psycopg
import pytest

from harness.cluster import Cluster
from harness.postgres import Connection, ask, running_postgres

NUMBERS = [
    "-0", "-0.000", "+7", "007", "1.", ".5", "-.5", "2.5", "-2.5", "0.0005", "1e2", "1E2", "1e-2", "1e", "-",
    "", "1-2", "- 3", "1.2.3", "32767", "32768", "-32768", "-32769", "2147483648", "-2147483648", "16777217",
    "9007199254740993", "9223372036854775807", "9223372036854775808", "-9223372036854775808", "999999.9995",
    "0.1234567890123456789", "''", "'-0'", "'1.5'", "' 8'", "NULL", "DEFAULT", "true"]
STRINGS = [
    "''", "''''", "'a''b'", "'abc'", "'abcd'", "'abc  '", "'a '", "'ééé'", "'éééé'", "'a\\'", "'null'",
    "'a'\n'b'", "'a' 'b'", "'abcd'::text", "'abcd'::varchar", "'sixteen bytes...'", "12", "true", "NULL"]
TIMES = [
    "'2020-01-01 24:00:00Z'", "'2020-01-01 23:59:60Z'", "'2020-01-01 25:00:00Z'", "'2020-01-01 10:00:00'",
    "'2020-01-01T10:00:00Z'", "'2020-01-01 10:00:00.1234567Z'", "'2020-01-01 10:00:00.5Z'", "''", "NULL", "5",
    "'2020-01-01 10:00:00-03:30'", "'2020-02-30 10:00:00Z'", "'2020-01-01 10:00:00'::timestamptz"]


@pytest.fixture(scope="module")
def postgres() -> Iterator[Connection]:
    with running_postgres() as server, psycopg.connect(server, autocommit=True) as connection:
        yield connection


@pytest.mark.parametrize("type_name, usual, odd", [
    *((name, "1", NUMBERS) for name in ["smallint", "int", "bigint", "numeric(9,3)", "real", "float8"]),
    *((name, "'a'", STRINGS) for name in ["text", "varchar(3)", "text NOT NULL"]),
    *((name, "'2020-01-01 10:00:00Z'", TIMES) for name in ["timestamptz", "timestamp"]),
    ("boolean", "true", ["FALSE", "'t'", "' no '", "truefalse", "1", "NULL", "''"]),
])
def test_an_odd_literal_among_usual_ones_means_what_it_does_in_postgres(
        shared_cluster: Cluster, postgres: Connection, type_name: str, usual: str, odd: list[str]) -> None:
    def outcomes(connection: Connection) -> dict[str, object]:
        connection.execute("SET TimeZone = 'Asia/Tokyo'; DROP TABLE IF EXISTS literals")
        connection.execute(f"CREATE TABLE literals (id int, value {type_name})".encode())
        found: dict[str, object] = {}
        for literal in odd:
            rows = ", ".join(f"({n}, {literal if n in (64, 100, 129) else usual})" for n in range(130))
            error = ask(connection, f"INSERT INTO literals VALUES {' ' * 10_000}{rows}").error
            found[literal] = error or ask(connection, "SELECT * FROM literals ORDER BY id").rows
            connection.execute("DELETE FROM literals")
        return found

    with shared_cluster[0].connect() as millrace:
        assert outcomes(millrace) == outcomes(postgres)
