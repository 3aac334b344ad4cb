"""Three nodes' data directories and their backup as a release wrote them, and what they must hold.

Run this file for each release that changes a format, and commit the archives that it adds to stored/.
The preview of 0.6 calls itself 0.6.0, so its archives were renamed. The archives of earlier releases stay,
so what is written here may be added to but not changed.
"""

import tarfile
import tempfile
from contextlib import closing, suppress
from datetime import date, datetime, timedelta, timezone
from decimal import Decimal
from pathlib import Path
from typing import Any
from uuid import UUID

import psycopg
from psycopg.types.json import Jsonb

from harness.cluster import Cluster, Node, Port, eventually, millrace

ARCHIVES = Path(__file__).with_name("stored")
BACKUPS = ARCHIVES / "backups"
# A node's name is its address, and is stored. These ports are outside the range that other tests draw from.
NODE_PORTS = [21997, 21998, 21999]
ADMIN = {"user": "root", "password": "his"}
READER = {"user": "ann", "password": "hers"}

START = datetime(2024, 1, 1, tzinfo=timezone.utc)
SEAL = START + timedelta(minutes=12)
SITES = [(0, "north"), (1, "south"), (2, None)]

Row = tuple[Any, ...]


def record(number: int, second: int) -> Row:
    ts, step = START + timedelta(seconds=second), number // 50 % 64
    if step == 63:
        return (number, ts, number % 3, *[None] * 13)
    return (number, ts, number % 3, step % 2 == 0, -step, Decimal(step) / 8, Decimal(10**30 + step),
            Decimal(step) / 3, step / 4, step / 7, f"né {step}", UUID(int=step << 100 | step),
            datetime(1999, 12, 31, step % 24), date(2000, 1, 1) + timedelta(step),
            timedelta(days=step, microseconds=step), {"phase": step % 3, "tags": ["a", None]})


def records(count: int, second: int) -> list[Row]:
    return [record(number, second) for number in range(count)]


# A period becomes a component if a partition gets 8,192 rows of it, and those of ten minutes are merged.
MERGED = [records(24_000, 0), records(24_000, 10)]
FLUSHED = records(24_000, 600)
ONLY_LOGGED = records(100, 900)
RECORDS = [*MERGED[0], *MERGED[1], *FLUSHED, *ONLY_LOGGED]
LATE = records(1, 30)[0]

SCHEMA = """
CREATE TABLE sites (site int PRIMARY KEY, name text);
CREATE TABLE readings (
  id bigint, ts timestamptz, site int NOT NULL, flag boolean, small smallint, narrow numeric(9,3),
  wide numeric(38,2), free numeric, single real, double double precision, note text, token uuid,
  wall timestamp, day date, span interval, extra jsonb, PRIMARY KEY (id, ts)
) WITH (event_time = 'ts', partitions = 2, lateness = '1 day', open_column = 'extra');
CREATE MATERIALIZED VIEW by_site AS
  SELECT window_end, site, count(*) AS n, sum(narrow) AS total, max(note) AS last_note
  FROM TUMBLE(readings, ts, INTERVAL '1 minute') WHERE flag GROUP BY window_start, window_end, site;
"""

# Since 0.3.0. The first day's window is too large for one saved record.
METERS_BY_DAY = [70_000, 3]
ENERGY_SEAL = START + timedelta(days=60)
LATER_SCHEMA = """
CREATE TABLE energy (meter int, ts timestamptz, wh bigint, PRIMARY KEY (meter, ts))
  WITH (event_time = 'ts', partitions = 1, lateness = '100 days');
CREATE MATERIALIZED VIEW daily WITH (retention = 'forever') AS
  SELECT window_start, meter, sum(wh) AS wh FROM TUMBLE(energy, ts, '1 day') GROUP BY 1, 2;
CREATE MATERIALIZED VIEW monthly_top WITH (retention = '200 years') AS
  SELECT window_start, meter, sum(wh) AS wh
  FROM TUMBLE(energy, ts, '1 month', zone => 'Europe/Berlin', "offset" => '6 hours')
  GROUP BY 1, 2 ORDER BY wh DESC LIMIT 2;
CREATE MATERIALIZED VIEW counts AS
  SELECT window_end, count(note) AS n FROM TUMBLE(readings, ts, '10 minutes') GROUP BY 1;
CREATE OR REPLACE MATERIALIZED VIEW counts AS
  SELECT window_end, count(*) AS n FROM TUMBLE(readings, ts, '10 minutes') GROUP BY 1;
CREATE VIEW named_sites AS SELECT name FROM sites WHERE name IS NOT NULL;
"""

# Since 0.5.0. Each minute has a punctual record of each meter, and a late one.
LATE_METERS, LATE_MINUTES = 100, 3
LATE_SCHEMA = """
CREATE TABLE backdated (meter int, ts timestamptz, PRIMARY KEY (meter, ts))
  WITH (event_time = 'ts', partitions = 2, lateness = '1 day', zone = 'Europe/Berlin',
        frozen_before = '2023-01-01Z');
CREATE MATERIALIZED VIEW backdated_counts WITH (retention = 'forever', restate_within = '1 hour') AS
  SELECT window_end, count(*) AS n FROM TUMBLE(backdated, ts, '1 minute', closed => 'right') GROUP BY 1;
"""

# Since 0.5.0. Each meter uses 1 Wh every ten seconds, for two hours.
BILLED_METERS, BILLED_TIMES = 100, 720
CORRECTED, DELETED, MOVED, PURGED, HIDDEN, PURGED_LATER = 1, 2, 3, 4, 5, 7
LOAD_BILLED = f"""INSERT INTO billed SELECT m, timestamptz '{START}' + t * interval '10 seconds', 1, 1
  FROM generate_series(1, {BILLED_METERS}) m, generate_series(0, {BILLED_TIMES - 1}) t"""
# Each VACUUM flushes a load, and the merge of the two has a summary.
BILLING_SCHEMA = f"""
CREATE TABLE billed (meter int, ts timestamptz, wh int, version int NOT NULL, PRIMARY KEY (meter, ts))
  WITH (event_time = 'ts', partitions = 1, lateness = '2 days', version_column = 'version');
CREATE TABLE topology (meter int, since timestamptz, feeder int, PRIMARY KEY (meter, since))
  WITH (valid_from = 'since', colocate_with = 'billed');
CREATE TABLE feeders (feeder int, since timestamptz, district text, PRIMARY KEY (feeder, since))
  WITH (valid_from = 'since');
INSERT INTO feeders VALUES (1, '2020-01-01Z', 'north'), (2, '2020-01-01Z', 'south');
INSERT INTO topology SELECT m, '2020-01-01Z', 1 FROM generate_series(1, {BILLED_METERS}) m;
CREATE MATERIALIZED VIEW district_hours WITH (retention = 'forever') AS
  SELECT window_start, district, sum(wh) AS wh, max(wh) AS peak FROM TUMBLE(billed, ts, '1 hour')
  JOIN AS_OF(topology, ts) USING (meter) JOIN AS_OF(feeders, ts) USING (feeder) GROUP BY 1, 2;
CREATE MATERIALIZED VIEW district_days WITH (retention = 'forever') AS
  SELECT window_start, district, sum(wh) AS wh, max(peak) AS peak
  FROM TUMBLE(district_hours, window_start, '1 day') GROUP BY 1, 2;
{LOAD_BILLED} WHERE m % 2 = 0;
CALL erase('billed', '{{"meter": {PURGED}}}');
VACUUM billed;
{LOAD_BILLED} WHERE m % 2 = 1;
CALL seal('billed', '{START + timedelta(days=1)}');
CALL erase('billed', '{{"meter": {PURGED_LATER}}}');
VACUUM billed;
"""
BILLING_CHANGES = f"""
INSERT INTO billed VALUES ({CORRECTED}, '{START}', 101, 2);
DELETE FROM billed WHERE meter = {DELETED} AND ts = '{START}';
INSERT INTO topology VALUES ({MOVED}, '{START + timedelta(hours=1)}', 2);
CALL erase('billed', '{{"meter": {HIDDEN}}}');
CREATE TABLE tariffs (name varchar(4) PRIMARY KEY, cents int DEFAULT 30);
CREATE PUBLICATION bills FOR TABLE district_days
  WITH (connector = 'webhook', url = 'http://127.0.0.1:{NODE_PORTS[0]}/', enabled = false);
"""
SUMMARISED = "EXPLAIN ANALYZE SELECT meter, sum(wh) FROM billed GROUP BY 1"
BILLING_ROLE = "CREATE ROLE billing; GRANT SELECT ON district_days TO billing; GRANT billing TO ann"


def cluster_in(directory: Path, ports: list[int] = NODE_PORTS) -> Cluster:
    def claim() -> list[Port]:
        with suppress(LookupError):
            return [Port([number]) for number in ports]
        return []

    return Cluster(directory, len(ports), ports=eventually(claim, seconds=600))


def run_script(node: Node, script: str) -> None:
    for statement in script.split(";")[:-1]:
        node.sql(statement)


def send(node: Node, rows: list[Row], **login: str) -> None:
    with node.connect(**login) as connection, connection.cursor().copy("COPY readings FROM STDIN") as copy:
        for *values, extra in rows:
            copy.write_row([*values, None if extra is None else Jsonb(extra)])


def send_and_flush(cluster: Cluster, rows: list[Row], seal: datetime) -> None:
    def components() -> list[set[Path]]:
        return [{*node.data.glob(f"tables/*/{partition}/*.component")}
                for node in cluster.nodes for partition in (0, 1)]

    before = components()
    send(cluster[0], rows)
    cluster[0].sql(f"CALL seal('readings', '{seal}')")
    eventually(lambda: all(now - then for now, then in zip(components(), before)))


def roll_up(node: Node) -> None:
    """Leaves windows whose records are gone."""
    run_script(node, LATER_SCHEMA)
    for day, meters in enumerate(METERS_BY_DAY):
        noon = START + timedelta(days=day, hours=12)
        node.sql(f"INSERT INTO energy SELECT g, '{noon}', g FROM generate_series(1, {meters}) g")
    node.sql(f"CALL seal('energy', '{ENERGY_SEAL}')")
    node.sql("ALTER TABLE energy SET (retention = '1 day')")
    eventually(lambda: node.sql("SELECT count(*) FROM energy") == [(0,)])


def backdate(node: Node, minutes: range, second: int, **login: str) -> None:
    for minute in minutes:
        node.sql(f"INSERT INTO backdated SELECT g, '{START + timedelta(minutes=minute, seconds=second)}' "
                 f"FROM generate_series(1, {LATE_METERS}) g", **login)


def restate_a_minute(node: Node) -> None:
    run_script(node, LATE_SCHEMA)
    backdate(node, range(LATE_MINUTES), 1)
    node.sql(f"CALL seal('backdated', '{SEAL}')")
    backdate(node, range(1), 2)
    node.sql(f"CALL restate('backdated', '{START}', '{SEAL}')")


def fill(cluster: Cluster, await_summary: bool = False) -> None:
    """A summary takes over two minutes to come."""
    node = cluster[0]
    run_script(node, SCHEMA)
    node.sql("ALTER TABLE readings SET (allowed_lateness = '0')")
    node.sql("INSERT INTO sites VALUES (0, 'north'), (1, 'south'), (2, NULL)")

    for rows in MERGED:
        send_and_flush(cluster, rows, rows[0][1] + timedelta(seconds=10))
    send_and_flush(cluster, FLUSHED, SEAL)
    eventually(lambda: sum(each.metric("millrace_lsm_merges_total") for each in cluster.nodes) >= 2)

    with suppress(psycopg.DataError):
        send(node, [LATE])
    node.http("/v1/tables/readings/records?on_error=aside", f"id,ts,site\n0,{START},2\nnonsense,,\n",
              {"Content-Type": "text/csv"})
    roll_up(node)
    run_script(node, BILLING_SCHEMA)
    if await_summary:
        eventually(lambda: ("Summaries used: 0",) not in node.sql(SUMMARISED), 600)
    run_script(node, BILLING_CHANGES)
    restate_a_minute(node)
    node.sql("CREATE USER root PASSWORD 'his'")
    node.sql("CREATE USER ann PASSWORD 'hers'; GRANT SELECT ON by_site TO ann", **ADMIN)
    node.sql(BILLING_ROLE, **ADMIN)
    send(node, ONLY_LOGGED, **ADMIN)
    # Last, so that no restatement has numbered them yet.
    backdate(node, range(1, LATE_MINUTES), 2, **ADMIN)


def archive_in(folder: Path, suffix: str = "") -> Path:
    return folder / f"{millrace('--version').stdout.split()[1]}{suffix}.tar.xz"


def pack(directories: list[Path], archive: Path) -> None:
    archive.parent.mkdir(exist_ok=True)
    with tarfile.open(archive, "w:xz") as packed:
        for directory in directories:
            packed.add(directory, directory.name)
    print(f"Wrote {archive}, of {archive.stat().st_size:,} bytes")


def unpack(archive: Path, directory: Path) -> None:
    with tarfile.open(archive) as packed:
        packed.extractall(directory)


def kill_and_pack(cluster: Cluster, folder: Path, suffix: str = "", *others: Path) -> None:
    for node in cluster.nodes:
        if node.process:
            node.pause()
    for node in cluster.nodes:
        node.kill()
    pack([*(node.data for node in cluster.nodes), *others], archive_in(folder, suffix))


def run_as_admin(cluster: Cluster, command: str, *arguments: object) -> None:
    password = cluster.directory / "password"
    password.write_text(ADMIN["password"])
    cluster.run(command, *arguments, "--user", ADMIN["user"], "--password-file", password)


def resume(cluster: Cluster) -> None:
    for node in cluster.nodes:
        node.start()
    run_as_admin(cluster, "status", "--wait", 120)


def main() -> None:
    if not archive_in(ARCHIVES).exists():
        with tempfile.TemporaryDirectory() as directory, closing(cluster_in(Path(directory))) as cluster:
            cluster.form()
            fill(cluster, await_summary=True)
            kill_and_pack(cluster, ARCHIVES)
    with tempfile.TemporaryDirectory() as directory, closing(cluster_in(Path(directory))) as cluster:
        unpack(archive_in(ARCHIVES), cluster.directory)
        resume(cluster)
        run_as_admin(cluster, "backup", cluster.directory / "backup")
        pack([cluster.directory / "backup"], archive_in(BACKUPS))


if __name__ == "__main__":
    main()
