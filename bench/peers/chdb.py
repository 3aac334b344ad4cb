"""ClickHouse inside this process, through the C interface of chDB, its makers' embedded build."""
import contextlib
import ctypes
import functools
import shutil
import subprocess
from collections.abc import Callable, Iterator
from ctypes import POINTER, c_char_p, c_int, c_size_t, c_void_p
from pathlib import Path

PACKAGE = "chdb@3.4.0"  # ClickHouse 26.7.
HOME = Path(__file__).resolve().parents[2] / "build/chdb"
SIGNATURES = {
    "chdb_connect": (POINTER(c_void_p), [c_int, POINTER(c_char_p)]),
    "chdb_close_conn": (None, [POINTER(c_void_p)]),
    "chdb_query": (c_void_p, [c_void_p, c_char_p, c_char_p]),
    "chdb_result_error": (c_char_p, [c_void_p]),
    "chdb_result_buffer": (c_void_p, [c_void_p]),
    "chdb_result_length": (c_size_t, [c_void_p]),
    "chdb_destroy_query_result": (None, [c_void_p]),
}

# Runs a statement, and gives its rows with tabs between the values.
Sql = Callable[[str], str]


@functools.cache
def library() -> ctypes.CDLL:
    """Installed by npm on first use."""
    if not HOME.exists():
        subprocess.run(["npm", "install", "--silent", "--ignore-scripts", "--prefix", HOME, PACKAGE],
                       check=True)
    loaded = ctypes.CDLL(str(next(HOME.glob("node_modules/@chdb/*/libchdb.so"))))
    for name, (result, arguments) in SIGNATURES.items():
        function = getattr(loaded, name)
        function.restype, function.argtypes = result, arguments
    return loaded


@contextlib.contextmanager
def database(work: Path) -> Iterator[Sql]:
    """An empty one, which is deleted afterwards."""
    chdb = library()
    home = work / "clickhouse"
    connection = chdb.chdb_connect(2, (c_char_p * 2)(b"clickhouse", f"--path={home}".encode()))
    if not connection:
        raise RuntimeError("ClickHouse did not start")

    def sql(statement: str) -> str:
        result = chdb.chdb_query(connection[0], statement.encode(), b"TSV")
        try:
            if error := chdb.chdb_result_error(result):
                raise RuntimeError(f"{statement}: {error.decode()}")
            rows = ctypes.string_at(chdb.chdb_result_buffer(result), chdb.chdb_result_length(result))
            return rows.decode().strip()
        finally:
            chdb.chdb_destroy_query_result(result)

    try:
        sql("CREATE DATABASE peer")
        sql("USE peer")
        yield sql
    finally:
        chdb.chdb_close_conn(connection)
        shutil.rmtree(home)
