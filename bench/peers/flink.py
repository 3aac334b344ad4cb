"""Flink SQL from conda-forge, as one embedded JobManager and TaskManager on loopback. It stores no records.

    micromamba create -y -p DIR -c conda-forge apache-flink-libraries openjdk=17
"""
import json
import os
import re
import subprocess
from pathlib import Path

from .workload import EXTREME, WATCHED, Query, Workload, total_load

TABLE = """CREATE TABLE readings (meter_id BIGINT, ts TIMESTAMP(3), transformer_id INT, feeder_id INT,
substation_id INT, district_id INT, tariff INT, load_kw BIGINT, voltage BIGINT, status INT,
WATERMARK FOR ts AS ts - INTERVAL '30' SECOND) WITH ('connector' = 'replay')"""

MEASURES = {f"{function}_{column}": (function, column)
            for column in ("load_kw", "voltage") for function in ("sum", "count", "min", "max")}


def interval(seconds: int) -> str:
    return f"INTERVAL '{seconds}' SECOND(4)"


def windows(table: str, slide: int, size: int) -> str:
    if slide == size:
        return f"TABLE(TUMBLE(TABLE {table}, DESCRIPTOR(ts), {interval(size)}))"
    return f"TABLE(HOP(TABLE {table}, DESCRIPTOR(ts), {interval(slide)}, {interval(size)}))"


def select(query: Query, table: str = "readings") -> str:
    having = f" HAVING {query.having}" if query.having else ""
    return (f"SELECT window_end, {query.keys}, {', '.join(query.aggregates)} "
            f"FROM {windows(table, query.slide_seconds, query.size_seconds)} WHERE {query.where} "
            f"GROUP BY window_start, window_end, {query.keys}{having}")


def pane_view(name: str, keys: str, more: list[str]) -> str:
    columns = [f"{function}({column}) AS {alias}" for alias, (function, column) in MEASURES.items()]
    return (f"CREATE VIEW {name} AS SELECT window_time AS ts, {keys}, count(*) AS n, "
            f"{', '.join(columns + more)} FROM {windows('readings', 10, 10)} "
            f"GROUP BY window_start, window_end, window_time, {keys}")


def folded_statements(workload: Workload) -> list[str]:
    """Two sets of panes, and one wide query for each grouping and size. Picking a view's rows is left out."""
    of_good_readings = {f"good_{function}": function for function in ("sum", "count", "min", "max")}
    feeder_columns = [f"{function}(load_kw) FILTER (WHERE status = 0) AS {alias}"
                      for alias, function in of_good_readings.items()]
    feeder_columns.append("count(*) FILTER (WHERE status = 3) AS outages")

    def merged(functions: dict[str, str]) -> list[str]:
        return [f"{function.replace('count', 'sum')}({alias})" for alias, function in functions.items()]

    every = ["sum(n)", *merged({alias: function for alias, (function, _) in MEASURES.items()})]
    statements = [pane_view("feeders", "district_id, substation_id, feeder_id", feeder_columns),
                  pane_view("tariffs", "district_id, tariff", []),
                  "CREATE TABLE totals (start_ms BIGINT, watts BIGINT) WITH ('connector' = 'print')",
                  "INSERT INTO totals SELECT 1000 * UNIX_TIMESTAMP(CAST(window_start AS STRING)), "
                  f"sum(sum_load_kw) FROM {windows('feeders', 10, 10)} GROUP BY window_start, window_end"]
    for keys, size in sorted({(q.keys, q.size_seconds) for q in workload.queries if q.slide_seconds == 10}):
        aggregates = every + (merged(of_good_readings) if (keys, size) == ("feeder_id", 300) else [])
        query = Query(f"district_id, {keys}", aggregates, 10, size, "1 = 1", "")
        statements.append(select(query, "tariffs" if keys == "tariff" else "feeders"))
    return [*statements,
            select(Query("district_id", ["sum(outages)"], 3600, 3600, "1 = 1", ""), "feeders"),
            select(Query("district_id, transformer_id", ["sum(load_kw)"], 60, 60, WATCHED,
                         "sum(load_kw) > 500000")),
            f"SELECT * FROM readings WHERE {EXTREME}"]


def run(workload: Workload, work: Path, home: Path, base_port: int, statements: list[str], memory_gb: int,
        seconds_max: int) -> tuple[dict[str, float], str]:
    """Returns the figures, and what the job printed."""
    classes = work / "classes"
    services = classes / "META-INF/services"
    services.mkdir(parents=True, exist_ok=True)
    (services / "org.apache.flink.table.factories.Factory").write_text("FlinkJob\n")
    class_path = f"{next(home.glob('lib/python*/site-packages/pyflink/lib'))}/*:{classes}"
    subprocess.run([home / "bin/javac", "-nowarn", "-proc:none", "-cp", class_path, "-d", classes,
                    Path(__file__).with_name("FlinkJob.java")], check=True)
    (work / "job.sql").write_text(";\n".join([TABLE, *statements]))
    settings = {
        "parallelism.default": 4, "pipeline.object-reuse": "true", "state.backend.type": "hashmap",
        "table.optimizer.agg-phase-strategy": "TWO_PHASE", "table.local-time-zone": "UTC",
        "table.optimizer.reuse-optimize-block-with-digest-enabled": "true", "restart-strategy.type": "none",
        "execution.checkpointing.interval": "10min",
        "execution.checkpointing.dir": (work / "checkpoints").as_uri(),
        "execution.buffer-timeout.interval": "1s", "pekko.ask.timeout": "300s", "heartbeat.timeout": "300s",
        "taskmanager.memory.managed.size": f"{memory_gb}g" if len(statements) > 100 else os.environ.get("MM","512m"),
        "taskmanager.memory.network.min": f"{memory_gb // 8}g",
        "taskmanager.memory.network.max": f"{memory_gb // 8}g",
        "rest.bind-port": base_port, "blob.server.port": base_port + 1,
        **{key: "127.0.0.1" for key in ("rest.address", "rest.bind-address", "jobmanager.bind-host",
                                        "jobmanager.rpc.address", "taskmanager.bind-host",
                                        "taskmanager.host")},
    }
    opens = [f"--add-opens=java.base/java.{package}=ALL-UNNAMED"
             for package in ("lang", "util", "util.concurrent", "io", "nio", "net", "time")]
    output = subprocess.check_output(
        [home / "bin/java", *opens, "-XX:+UseParallelGC", "-XX:ActiveProcessorCount=8", f"-Xms{memory_gb}g",
         f"-Xmx{memory_gb}g", "-Xss16m", "-XX:MaxDirectMemorySize=8g", "-XX:ReservedCodeCacheSize=1g",
         f"-Djava.io.tmpdir={work}", "-cp", class_path, "FlinkJob", workload.file, work / "job.sql",
         str(seconds_max), *(f"{key}={value}" for key, value in settings.items())], text=True)
    return next(json.loads(line) for line in output.splitlines() if line.startswith("{")), output


def folded(workload: Workload, work: Path, home: Path, base_port: int) -> dict[str, float]:
    figures, output = run(workload, work, home, base_port, folded_statements(workload), 8, 1800)
    totals = re.findall(r"\+I\[(\d+), (\d+)\]", output)
    assert totals, "Flink closed no window: give it more seconds"
    for start_ms, watts in totals[:2]:
        panes = workload.records["ts"] // 10_000_000
        assert int(watts) == total_load(workload.records[panes == int(start_ms) // 10_000]), "Flink is wrong"
    return figures


def as_written(workload: Workload, work: Path, home: Path, base_port: int) -> dict[str, float]:
    """It is stopped after a minute, long before a window fills."""
    return run(workload, work, home, base_port, [select(query) for query in workload.queries], 24, 60)[0]
