"""A cluster with an administrator `root`, the users `ann` and `bob`, a stream table and a small dimension."""

from typing import Any

import psycopg

from harness.cluster import Cluster

Rows = list[tuple[Any, ...]]

JOIN = "r LEFT JOIN AS_OF(places, r.ts) p USING (meter)"


def stream_table(name: str) -> str:
    return f"""CREATE TABLE {name} (meter bigint, ts timestamptz, kw int, PRIMARY KEY (meter, ts))
               WITH (event_time = ts, partitions = 1)"""


def dimension(name: str, options: str = "") -> str:
    return f"""CREATE TABLE {name} (meter bigint, since timestamptz, name text, PRIMARY KEY (meter, since))
               WITH (valid_from = since {options})"""


def windows(join: str = "", value: str = "sum(kw)", table: str = "readings", size: str = "1 minute") -> str:
    return f"SELECT window_start, {value} AS value FROM TUMBLE({table}, ts, '{size}') {join} GROUP BY 1"


class Staff:
    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        users = "; ".join(f"CREATE USER {user} PASSWORD '{user}'" for user in ("root", "ann", "bob"))
        self.run(f"""{stream_table("readings")}; CREATE MATERIALIZED VIEW total AS {windows()};
                     {dimension("places")}; {users}""")

    def run(self, statement: str, user: str = "root", node: int = 0) -> Rows:
        return self.cluster[node].sql(statement, user=user, password=user)

    def refusal(self, statement: str, user: str = "root", node: int = 0) -> str | None:
        """Its SQLSTATE, if it fails."""
        try:
            self.run(statement, user, node)
        except psycopg.Error as error:
            return error.sqlstate or str(error)
        return None

    def connect(self, user: str, node: int = 0) -> psycopg.Connection[Any]:
        return self.cluster[node].connect(user=user, password=user)

    def audited(self, columns: str, condition: str) -> list[Any]:
        return self.run(f"SELECT {columns} FROM millrace.audit_log WHERE {condition}")
