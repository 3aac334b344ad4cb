"""Gives the same generated records to Millrace and to DuckDB, and finds their size in ClickHouse."""
import os
import queue
import shutil
import subprocess
import tempfile
from collections import deque
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from datetime import datetime, timedelta
from pathlib import Path

from peers import chdb, clickhouse

Command = list[str | Path]

START = datetime(2026, 1, 1)
REPORT_SECONDS = 20
CHUNK_RECORDS = 250_000
READERS = 6  # For each system. They take the chunks in turn, so records arrive nearly in order.
SORT_PASSES = 8
DISTRICTS = """CREATE TABLE districts (district_id int PRIMARY KEY, region text, price numeric(4,2));
    INSERT INTO districts SELECT n, 'region ' || n % 7, 0.20 + n * 0.01 FROM generate_series(0, 59) t(n);"""
DUCKDB_SETUP = """SET autoinstall_known_extensions = false; SET autoload_known_extensions = false;
    SET default_null_order = 'nulls_last_on_asc_first_on_desc';"""


def table_sql(millrace: Path) -> str:
    return subprocess.check_output([millrace, "gen", "--format", "sql", "--queries", "0"], text=True)


def csv_chunks(millrace: Path, meters: int, seconds: int, one_in: int = 1) -> Iterator[bytes]:
    """Each has a header. Several are generated at a time."""
    step = max(1, CHUNK_RECORDS * REPORT_SECONDS * one_in // meters)

    def generate(begin: int) -> bytes:
        command: Command = [millrace, "gen", "--seed", "1", "--clean", "--delayed-percent", "0",
                            "--meters", str(meters), "--seconds", str(min(step, seconds - begin)),
                            "--from", f"{(START + timedelta(seconds=begin)).isoformat()}Z"]
        command += ["--one-in", str(one_in)] if one_in > 1 else []
        return subprocess.check_output(command, stderr=subprocess.DEVNULL)

    threads = max(2, len(os.sched_getaffinity(0)) // 3)
    with ThreadPoolExecutor(threads) as pool:
        ahead: deque[Future[bytes]] = deque()
        for begin in range(0, seconds, step):
            ahead.append(pool.submit(generate, begin))
            if len(ahead) > threads:
                yield ahead.popleft().result()
        yield from (chunk.result() for chunk in ahead)


def pipe_into(command: Command, chunks: queue.Queue[bytes]) -> None:
    """Until it takes an empty chunk. Only the first keeps its header."""
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.DEVNULL) as reader:
        assert reader.stdin
        for number, chunk in enumerate(iter(chunks.get, b"")):
            reader.stdin.write(memoryview(chunk)[chunk.index(b"\n") + 1 if number else 0:])
    assert reader.returncode == 0, command


def deal(chunks: Iterator[bytes], commands: list[list[Command]]) -> None:
    """Gives each chunk to one command of each list."""
    queues: list[queue.Queue[bytes]] = [queue.Queue(2) for _ in commands]
    with ThreadPoolExecutor(sum(map(len, commands))) as pool:
        readers = [pool.submit(pipe_into, command, waiting)
                   for some, waiting in zip(commands, queues) for command in some]
        for chunk in chunks:
            for waiting in queues:
                waiting.put(chunk, timeout=300)
        for some, waiting in zip(commands, queues):
            for _ in some:
                waiting.put(b"", timeout=300)
        for reader in readers:
            reader.result()


def load(millrace: Path, cluster: str, duckdb: Path, database: Path, meters: int, seconds: int) -> None:
    """The cluster has the table. DuckDB's copy is sorted by meter and time."""
    table = table_sql(millrace)
    columns = table[table.index("("):table.index(", PRIMARY KEY")].replace("timestamptz", "timestamp") + ")"
    parts = database.parent / "unsorted"
    parts.mkdir()
    into_part = f"""{DUCKDB_SETUP} SET threads = 2; CREATE TABLE arrived {columns};
        COPY arrived FROM '/dev/stdin' (HEADER, AUTO_DETECT false);"""
    feed: Command = [millrace, "feed", "readings", "--cluster", cluster, "--name"]
    deal(csv_chunks(millrace, meters, seconds),
         [[[*feed, f"feed{n}"] for n in range(READERS)],
          [[duckdb, parts / f"part{n}.duckdb", "-c", into_part] for n in range(READERS)]])

    script = DUCKDB_SETUP + f"CREATE TABLE readings {columns}; {DISTRICTS}"
    script += "".join(f"ATTACH '{parts}/part{n}.duckdb' (READ_ONLY);" for n in range(READERS))
    arrived = " UNION ALL ".join(f"FROM part{n}.arrived" for n in range(READERS))
    for share in range(SORT_PASSES):  # Meters' ids have 40 bits.
        script += f"""INSERT INTO readings FROM ({arrived})
            WHERE meter_id // {2**40 // SORT_PASSES} = {share} ORDER BY meter_id, ts;"""
    subprocess.run([duckdb, database, "-c", script + "CHECKPOINT;"], check=True, stdout=subprocess.DEVNULL)
    shutil.rmtree(parts)


def clickhouse_bytes(duckdb: Path, database: Path) -> int:
    """Of DuckDB's records in one merged part, as the narrowest integers, under Zstandard."""
    columns = clickhouse.SCHEMA.replace(",", " CODEC(ZSTD(9)),") + " CODEC(ZSTD(9))"
    with tempfile.TemporaryDirectory(dir=database.parent) as folder, chdb.database(Path(folder)) as sql:
        rows = Path(folder).resolve() / "rows.tsv.gz"
        export = f"""COPY (SELECT * REPLACE (epoch_ms(ts) AS ts, (load_kw * 1000)::int AS load_kw,
            round(voltage * 10)::int AS voltage, ord(tariff) + length(tariff) - 64 AS tariff,
            ord(status) + length(status) - 64 AS status) FROM readings)
            TO '{rows}' (DELIMITER '\t', NULL '\\N', HEADER false)"""
        subprocess.run([duckdb, "-readonly", database, "-c", export], check=True)
        sql(f"CREATE TABLE readings ({columns}) ENGINE = MergeTree ORDER BY (meter_id, ts)")
        sql(f"INSERT INTO readings SELECT * FROM file('{rows}', TSV, '{clickhouse.SCHEMA}')")
        return clickhouse.merged_bytes(sql)
