"""What parquet.py runs in conda-forge's Python. Only the standard library's values pass between them."""

import io
import json
import pickle
import sys
import tempfile
import traceback
from datetime import datetime, timezone
from pathlib import Path
from typing import Any

import duckdb
import polars
import pyarrow
import pyarrow.parquet


def type_named(name: str) -> Any:
    """Such as "int32()" or "decimal128(9, 3)"."""
    return eval(name, vars(pyarrow).copy())


def table_of(types: dict[str, str], rows: list[tuple[Any, ...]]) -> Any:
    return pyarrow.table({name: pyarrow.array([row[place] for row in rows], type_named(kind))
                          for place, (name, kind) in enumerate(types.items())})


def by_pyarrow(types: dict[str, str], rows: list[tuple[Any, ...]], **options: Any) -> bytes:
    file = io.BytesIO()
    pyarrow.parquet.write_table(table_of(types, rows), file, **options)
    return file.getvalue()


def by_polars(types: dict[str, str], rows: list[tuple[Any, ...]], **options: Any) -> bytes:
    file = io.BytesIO()
    polars.DataFrame(table_of(types, rows)).write_parquet(file, **options)
    return file.getvalue()


def connect() -> Any:
    connection = duckdb.connect(config={"autoinstall_known_extensions": False, "threads": 1})
    connection.execute("SET TimeZone = 'UTC'")
    return connection


def by_duckdb(types: dict[str, str], rows: list[tuple[Any, ...]], options: str = "") -> bytes:
    with tempfile.NamedTemporaryFile() as file, connect() as connection:
        connection.register("given", table_of(types, rows))
        connection.execute(f"COPY given TO '{file.name}' (FORMAT parquet, USE_TMP_FILE false {options})")
        return file.read()


def write_both(query: str, csv: str, parquet: str, row_group_rows: int) -> None:
    """Saves the rows of a query of DuckDB's under these paths."""
    with connect() as connection:
        connection.execute(f"COPY ({query}) TO '{csv}'")
        pyarrow.parquet.write_table(connection.sql(query).to_arrow_table(), parquet, row_group_rows)


def rows_of(table: Any) -> list[tuple[Any, ...]]:
    def plain(value: Any) -> Any:
        return value.astimezone(timezone.utc) if isinstance(value, datetime) and value.tzinfo else value

    return [tuple(map(plain, row.values())) for row in table.to_pylist()]


def read_by_pyarrow(data: bytes) -> tuple[list[str], list[tuple[Any, ...]]]:
    """Its types and rows."""
    table = pyarrow.parquet.read_table(io.BytesIO(data), page_checksum_verification=True)
    return [str(kind) for kind in table.schema.types], rows_of(table)


def ask_duckdb(data: bytes, query: str) -> tuple[list[str], list[tuple[Any, ...]]]:
    """Likewise, of a query that has {} for the file."""
    with tempfile.NamedTemporaryFile(suffix=".parquet") as file:
        file.write(data)
        file.flush()
        return ask_duckdb_of(query.format(f"'{file.name}'"))


def ask_duckdb_of(query: str) -> tuple[list[str], list[tuple[Any, ...]]]:
    """Likewise, of a query that names its files."""
    with connect() as connection:
        answer = connection.sql(query)
        return [str(kind) for kind in answer.types], rows_of(answer.to_arrow_table())


def read_lake(location: str, stamps: dict[str, object], whole: bool) -> tuple[str | None, Any, Any]:
    """Of a lake that is being written: its `complete_before`, its files' stamps, and each file's first three
    columns, of which the second is a time and comes in milliseconds.

    A file that has gone has None, and one whose stamp is as given is left out. If `whole`, DuckDB reads them
    all instead, as it can when they no longer change.
    """
    progress = Path(location, "_manifests/progress.json")
    complete_before = json.loads(progress.read_text())["complete_before"] if progress.exists() else None
    found = {str(path.relative_to(location)): ((status := path.stat()).st_ino, status.st_mtime_ns)
             for path in Path(location).glob("date=*/*.parquet")}
    files: dict[str, Any] = {name: None for name in stamps if name not in found}
    if whole and found:
        files |= {name: [] for name in found}
        query = f"""SELECT filename, #1, epoch_ms(#2), #3
                    FROM read_parquet('{location}/**/*.parquet', union_by_name = true)"""
        with connect() as connection:
            for path, *row in connection.sql(query).fetchall():
                files[str(Path(path).relative_to(location))].append(row)
    for name in found:
        if name not in files and found[name] != stamps.get(name):
            _, rows = read_by_pyarrow(Path(location, name).read_bytes())
            files[name] = [[key, round(at.timestamp() * 1000), value] for key, at, value, *_ in rows]
    return complete_before, found, files


def serve() -> None:
    while sys.stdin.buffer.peek(1):  # type: ignore[attr-defined]
        function, arguments, options = pickle.load(sys.stdin.buffer)
        try:
            reply = pickle.dumps((globals()[function](*arguments, **options), ""))
        except Exception:
            reply = pickle.dumps((None, traceback.format_exc()))
        sys.stdout.buffer.write(reply)
        sys.stdout.buffer.flush()


if __name__ == "__main__":
    serve()
