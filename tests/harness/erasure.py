"""A table whose records can be told by their bytes."""

import ctypes
import hashlib
import itertools
import json
import re
import struct
import subprocess
from collections.abc import Iterable, Iterator
from contextlib import suppress
from datetime import timedelta
from pathlib import Path
from typing import Any

from .cluster import PROGRAM, Cluster, Node, Response, eventually
from .files import files_under
from .meters import START, ndjson
from .programs import PREVIOUS, RELEASE_0_5_0

KEPT = "retention = '10 years'"
_numbers = itertools.count()
_zstd = ctypes.CDLL("libzstd.so.1")
_zstd.ZSTD_getFrameContentSize.restype = ctypes.c_ulonglong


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


def unpacked_texts(contents: bytes) -> Iterator[bytes]:
    """Every format keeps a column's characters as they are, or as a Zstandard frame after its size."""
    for frame in re.finditer(re.escape(b"\x28\xb5\x2f\xfd"), contents[4:]):
        [size] = struct.unpack_from("<I", contents, frame.start())
        packed = contents[frame.start() + 4:frame.start() + 4 + size]
        length = _zstd.ZSTD_getFrameContentSize(packed, ctypes.c_size_t(len(packed)))
        if len(packed) == size and length < 2**30:  # Otherwise other bytes only look like one.
            text = ctypes.create_string_buffer(length)
            _zstd.ZSTD_decompress(text, ctypes.c_size_t(length), packed, ctypes.c_size_t(size))
            yield text.raw


def files_with(number: int, directories: Iterable[Path], decodes: bool = True) -> set[Path]:
    """Those that have the meter's key, or its owner's name."""
    texts = meter(number).encode(), owner(number).encode()
    found = set()
    for path in (path for directory in directories for path in files_under(directory)):
        with suppress(FileNotFoundError, IsADirectoryError):
            contents = path.read_bytes()
            forms = [contents, *unpacked_texts(contents)] if decodes else [contents]
            if any(text in form for form in forms for text in texts):
                found.add(path)
    return found


def traces(number: int, cluster: Cluster, decodes: bool = True) -> set[Path]:
    return files_with(number, (node.data for node in cluster.nodes), decodes)


def previous_release(cluster: Cluster, program: Path = PREVIOUS) -> Cluster:
    """Forms it of that release's nodes."""
    for node in cluster.nodes:
        node.program = program
        node.start()
    subprocess.run([program, "init", cluster.addresses], cwd=cluster.directory, check=True)
    return cluster


def unfinalized(cluster: Cluster) -> Cluster:
    """Forms it of that release's nodes, and starts them again as this release."""
    for node in previous_release(cluster).nodes:
        node.program = None
    cluster.restart()
    return cluster


def release_0_5_0(cluster: Cluster) -> Cluster:
    """Forms it of that release's nodes. They serve no later release's commands, so it uses their own."""
    cluster.program = RELEASE_0_5_0
    for node in cluster.nodes:
        node.program = RELEASE_0_5_0
    cluster.form()
    return cluster


def upgrade(cluster: Cluster) -> None:
    """Stops all nodes, starts them as this release, and finalizes."""
    cluster.program = PROGRAM
    for node in cluster.nodes:
        node.program = None
    cluster.restart()
    eventually(lambda: cluster.run("upgrade", "--finalize", "--yes", check=False).returncode == 0)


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
        counts = reply | {"aside": len(reply["aside"]), "causes": 0}
        return {name: count for name, count in counts.items() if count}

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

    def erase(self, *numbers: int, before: float | None = None, doubtful_rows: str = "") -> list[str]:
        """Returns its warnings."""
        keys = [{"meter": meter(number)} for number in numbers]
        arguments = [self.table, json.dumps(keys[0] if len(keys) == 1 else keys)]
        named = {"before": "" if before is None else at(before), "doubtful_rows": doubtful_rows}
        more = "".join(f", {name} => '{value}'" for name, value in named.items() if value)
        warnings: list[str] = []
        with self.node.connect() as connection:
            connection.add_notice_handler(lambda notice: warnings.append(notice.message_primary or ""))
            connection.execute(f"CALL erase(%s, %s{more})".encode(), arguments)
        return warnings

    def counts(self, source: str = "$t", count: str = "count(*)") -> dict[int, int]:
        """By the meter's number, which is below 100."""
        numbers = {meter(number): number for number in range(100)}
        by_key = self.sql(f"SELECT meter, {count} FROM {source} GROUP BY 1")
        return {numbers[key]: rows for key, rows in by_key}

    def states(self) -> list[tuple[Any, ...]]:
        return self.sql(
            "SELECT state, waiting_for FROM millrace.erasures WHERE table_name = '$t' ORDER BY erased_at")
