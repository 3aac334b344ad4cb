"""A throwaway PostgreSQL 15 to compare answers with, and answers in a form that can be compared."""

import os
import shutil
import subprocess
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import psycopg

PROGRAMS = Path("/usr/lib/postgresql/15/bin")
Connection = psycopg.Connection[Any]


@contextmanager
def running_postgres() -> Iterator[str]:
    """Yields a connection string. The server listens only on a socket in its own temporary folder."""
    folder = Path(tempfile.mkdtemp(prefix="millrace-postgres-"))
    user = "postgres" if os.geteuid() == 0 else None  # It refuses to run as root.
    if user:
        shutil.chown(folder, user)

    def run(program: str, *arguments: str) -> None:
        subprocess.run([PROGRAMS / program, "-D", folder / "data", *arguments], user=user, cwd=folder,
                       check=True, stdout=subprocess.DEVNULL)

    try:
        run("initdb", "--locale=C", "--encoding=UTF8", "--username=oracle", "--auth=trust", "--no-sync")
        settings = f"-k {folder} -c listen_addresses= -c fsync=off -c jit=off -c timezone=UTC"
        run("pg_ctl", "start", "--log", str(folder / "log"), "-o", settings)
        try:
            yield f"host={folder} user=oracle dbname=postgres"
        finally:
            run("pg_ctl", "stop", "--mode", "immediate")
    finally:
        shutil.rmtree(folder)


@dataclass
class Answer:
    error: str | None = None  # The SQLSTATE.
    columns: list[tuple[str, int]] = field(default_factory=list)  # Names and type OIDs.
    rows: list[tuple[str, ...]] = field(default_factory=list)  # As the server printed them.
    message: str = field(default="", compare=False)  # The command tag, or the error's text.


def ask(connection: Connection, statement: str) -> Answer:
    try:
        cursor = connection.execute(statement.encode(), prepare=False)
    except psycopg.Error as error:
        if error.sqlstate is None:
            raise
        return Answer(error.sqlstate, message=str(error))
    result = cursor.pgresult
    assert result is not None
    values = ([result.get_value(row, i) for i in range(result.nfields)] for row in range(result.ntuples))
    return Answer(columns=[(column.name, column.type_code) for column in cursor.description or []],
                  rows=[tuple("NULL" if raw is None else raw.decode() for raw in row) for row in values],
                  message=cursor.statusmessage or "")
