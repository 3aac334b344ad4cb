"""A table whose records can be told by their bytes."""

import hashlib
import itertools
import json
import subprocess
from collections.abc import Iterable
from contextlib import suppress
from datetime import timedelta
from pathlib import Path
from typing import Any

from .cluster import Cluster, Node, Response, eventually
from .files import files_under
from .meters import START, ndjson
from .programs import PREVIOUS

KEPT = "retention = '10 years'"
_numbers = itertools.count()


def at(seconds: float) -> str:
    """A time after the edge of an hour that is well in the past."""
    return (START.replace(minute=0) + timedelta(seconds=seconds)).isoformat()


def scrambled(text: str) -> str:
    """A few such texts do not compress, so files have them as they are."""
    alphabet = [chr(code) for code in range(35, 127) if chr(code) not in "'\\,%"]
    return "".join(alphabet[byte % len(alphabet)] for byte in hashlib.sha256(text.encode()).digest()[:12])


def meter(number: int) -> str:
    return scrambled(f"meter {number}")


def owner(number: int) -> str:
    return scrambled(f"owner {number}")


def record(number: int, seconds: float, kw: int = 1, version: int = 1) -> dict[str, object]:
    return {"meter": meter(number), "ts": at(seconds), "owner": owner(number), "kw": kw, "version": version}


def files_with(number: int, directories: Iterable[Path]) -> set[Path]:
    """Those that have the meter's key, or its owner's name."""
    found = set()
    for path in (path for directory in directories for path in files_under(directory)):
        with suppress(FileNotFoundError, IsADirectoryError):
            contents = path.read_bytes()
            if any(text.encode() in contents for text in (meter(number), owner(number))):
                found.add(path)
    return found


def traces(number: int, cluster: Cluster) -> set[Path]:
    return files_with(number, (node.data for node in cluster.nodes))


def previous_release(cluster: Cluster) -> Cluster:
    """Forms it of that release's nodes."""
    for node in cluster.nodes:
        node.program = PREVIOUS
        node.start()
    subprocess.run([PREVIOUS, "init", cluster.addresses], cwd=cluster.directory, check=True)
    return cluster


def upgrade(cluster: Cluster) -> None:
    for node in cluster.nodes:
        node.program = None
    cluster.restart()
    eventually(lambda: cluster.run("upgrade", "--finalize", check=False).returncode == 0)


class Customers:
    def __init__(self, node: Node, options: str = "partitions = 2") -> None:
        self.node = node
        self.table = f"customers_{next(_numbers)}"
        node.sql(f"""CREATE TABLE {self.table} (meter text, ts timestamptz, owner text, kw int,
                                                version int NOT NULL, PRIMARY KEY (meter, ts))
                     WITH (event_time = 'ts', version_column = 'version', {options})""")

    def sql(self, statement: str) -> list[tuple[Any, ...]]:
        """In it, `$t` stands for the table."""
        return self.node.sql(statement.replace("$t", self.table))

    def view(self, name: str, columns: str, keys: str = "", options: str = "",
             size: str = "2 minutes", of: str = "$t, ts") -> None:
        self.sql(f"""CREATE MATERIALIZED VIEW $t_{name} {options and f"WITH ({options})"} AS
                     SELECT window_start, {keys and f"{keys},"} {columns} FROM TUMBLE({of}, '{size}')
                     GROUP BY window_start {keys and f", {keys}"}""")

    def stack(self, name: str, source: str, keys: str = "", options: str = "",
              size: str = "6 minutes") -> None:
        """A view that adds up the column `n` of another."""
        self.view(name, "sum(n) AS n", keys, options, size, f"$t_{source}, window_start")

    def dimension(self, name: str) -> None:
        self.sql(f"""CREATE TABLE $t_{name} (meter text, since timestamptz, owner text, version int NOT NULL,
                                             PRIMARY KEY (meter, since))
                     WITH (valid_from = 'since', colocate_with = '$t', version_column = 'version')""")

    def post(self, records: Iterable[object], suffix: str = "") -> Response:
        """To the table whose name has that suffix."""
        return self.node.http(f"/v1/tables/{self.table}{suffix}/records?on_error=aside&resend=true",
                              ndjson(records), {"Content-Type": "application/x-ndjson"})

    def send(self, records: Iterable[object], suffix: str = "") -> dict[str, int]:
        """How many had each outcome."""
        response = self.post(records, suffix)
        assert response.status in (200, 207), response.body
        reply = response.json()
        return {name: count for name, count in (reply | {"aside": len(reply["aside"])}).items() if count}

    def seal(self, seconds: float) -> None:
        self.sql(f"CALL seal('$t', '{at(seconds)}')")

    def await_saved(self, view: str, seconds: float) -> None:
        eventually(lambda: self.sql(
            "SELECT 1 FROM millrace.views "
            f"WHERE view_name = '$t_{view}' AND saved_through >= '{at(seconds)}'"))

    def expire_all(self) -> None:
        self.sql("ALTER TABLE $t SET (retention = '2 seconds')")
        eventually(lambda: self.sql("CALL seal('$t', now())") or not self.sql("SELECT 1 FROM $t LIMIT 1"),
                   120)

    def erase(self, *numbers: int, before: float | None = None) -> list[str]:
        """Returns its warnings."""
        keys = [{"meter": meter(number)} for number in numbers]
        arguments = [self.table, json.dumps(keys[0] if len(keys) == 1 else keys)]
        warnings: list[str] = []
        with self.node.connect() as connection:
            connection.add_notice_handler(lambda notice: warnings.append(notice.message_primary or ""))
            if before is None:
                connection.execute("CALL erase(%s, %s)", arguments)
            else:
                connection.execute("CALL erase(%s, %s, before => %s)", [*arguments, at(before)])
        return warnings

    def counts(self, source: str = "$t", count: str = "count(*)") -> dict[int, int]:
        """By the meter's number, which is below 100."""
        numbers = {meter(number): number for number in range(100)}
        by_key = self.sql(f"SELECT meter, {count} FROM {source} GROUP BY 1")
        return {numbers[key]: rows for key, rows in by_key}

    def states(self) -> list[tuple[Any, ...]]:
        return self.sql(
            "SELECT state, waiting_for FROM millrace.erasures WHERE table_name = '$t' ORDER BY erased_at")
