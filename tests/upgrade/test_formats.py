"""Data that a release stored stays readable, and data from a newer release is refused."""

import json
import re
import struct
import time
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager
from datetime import datetime, timedelta
from functools import partial
from pathlib import Path
from typing import cast

import psycopg
import pytest

import stored_cluster as stored
import stored_move
import stored_struck
from harness.checksum import crc32c
from harness.cluster import PROGRAM, Cluster, Node, eventually, millrace
from harness.logins import basic
from stored_cluster import ADMIN, READER, Row

NEWER = 1000

# Stored nodes have fixed ports, so only one such cluster runs at a time.
pytestmark = [pytest.mark.slow, pytest.mark.xdist_group("stored ports")]


@pytest.fixture(params=sorted(stored.ARCHIVES.glob("*.tar.xz")), ids=lambda archive: archive.name)
def archive(request: pytest.FixtureRequest) -> Path:
    return Path(request.param)


@pytest.fixture
def unpacked(archive: Path, tmp_path: Path) -> Iterator[Cluster]:
    stored.unpack(archive, tmp_path)
    cluster = stored.cluster_in(tmp_path)
    yield cluster
    cluster.close()


def test_there_is_an_archive() -> None:
    for folder in stored.ARCHIVES, stored.BACKUPS, stored_move.ARCHIVES:
        assert list(folder.glob("*.tar.xz"))


def expected_windows() -> list[Row]:
    groups: dict[Row, list[Row]] = {}
    for row in stored.RECORDS:
        if row[3] and row[1] < stored.SEAL:
            groups.setdefault((row[1].replace(second=0) + timedelta(minutes=1), row[2]), []).append(row)
    return [(*key, len(rows), sum(row[5] for row in rows), max(row[10] for row in rows), "final")
            for key, rows in sorted(groups.items())]


def check_views_since_0_3(ask: Callable[[str], list[Row]]) -> None:
    assert ask("SELECT count(*) FROM energy") == [(0,)]
    assert ask("SELECT window_start, meter, wh FROM daily ORDER BY 1, 2") == [
        (stored.START + timedelta(days=day), meter, meter)
        for day, meters in enumerate(stored.METERS_BY_DAY) for meter in range(1, meters + 1)]
    month, last = stored.START + timedelta(hours=5), stored.METERS_BY_DAY[0]
    assert ask("SELECT * FROM monthly_top ORDER BY wh") == [
        (month, meter, meter, "final") for meter in (last - 1, last)]
    assert ask("SELECT n FROM counts WHERE window_status = 'final'") == [(sum(map(len, stored.MERGED)),)]
    assert ask("SELECT * FROM named_sites ORDER BY 1") == [("north",), ("south",)]


def test_saved_windows_are_converted_though_every_node_dies_meanwhile(tmp_path: Path) -> None:
    stored.unpack(stored.ARCHIVES / "0.4.0.tar.xz", tmp_path)
    with closing(stored.cluster_in(tmp_path)) as cluster:
        stored.resume(cluster)
        login = basic(ADMIN["user"], ADMIN["password"])
        eventually(lambda: any(re.search(rb"rows_saved_total \d\d", node.http("/metrics", headers=login).body)
                               for node in cluster.nodes))
        for node in cluster.nodes:
            node.kill()
        stored.resume(cluster)
        check_views_since_0_3(lambda select: cluster[0].sql(select, **ADMIN))
        assert cluster[0].sql("SELECT sum(wh) FROM daily WHERE meter = 1", **ADMIN) == [
            (len(stored.METERS_BY_DAY),)]


def check_late_records_since_0_5(ask: Callable[[str], list[Row]]) -> None:
    ask("INSERT INTO backdated VALUES (0, '2024-01-01 01:01')")
    ask(f"CALL restate('backdated', '{stored.START}', '{stored.SEAL}')")
    assert ask("SELECT n FROM backdated_counts ORDER BY window_end") == [
        (2 * stored.LATE_METERS + (minute == 0),) for minute in range(stored.LATE_MINUTES)]
    with pytest.raises(psycopg.DataError, match="frozen_before"):
        ask("INSERT INTO backdated VALUES (0, '2022-01-01')")


def check_billing_since_0_5(node: Node) -> None:
    ask = partial(node.sql, **ADMIN)
    days = "SELECT district, wh, peak FROM district_days ORDER BY 1"
    south = stored.BILLED_TIMES // 2
    north = (stored.BILLED_METERS - 3) * stored.BILLED_TIMES - 1 - south
    assert node.sql(days, **READER) == [("north", north + 100, 101), ("south", south, 1)]
    assert ask("SELECT meter, aside_reason FROM billed_aside ORDER BY 1") == [
        (stored.CORRECTED, "replaced"), (stored.DELETED, "deleted")]

    # The erased meters stay out, and the saved windows follow a correction that takes their peak away.
    for meter in stored.PURGED, stored.HIDDEN, stored.CORRECTED:
        ask(f"INSERT INTO billed VALUES ({meter}, '{stored.START}', 1, 3)")
    assert ask(days) == [("north", north, 1), ("south", south, 1)]
    assert ask("INSERT INTO tariffs (name) VALUES ('day') RETURNING cents") == [(30,)]


def is_since_0_5(archive: Path) -> bool:
    return not archive.name.startswith(("0.1.", "0.2.", "0.3.", "0.4."))


def check_whole(node: Node, archive: Path) -> None:
    def ask(statement: str) -> list[Row]:
        return node.sql(statement, **ADMIN)

    assert ask("SELECT * FROM readings ORDER BY ts, id") == stored.RECORDS
    assert ask("SELECT * FROM sites ORDER BY site") == stored.SITES
    assert ask("SELECT watermark FROM millrace.tables WHERE table_name = 'readings'") == [(stored.SEAL,)]
    assert ask("SELECT aside_reason, id, aside_raw FROM readings_aside ORDER BY 1") == [
        ("conflict", 0, None), ("invalid", None, "nonsense,,"), ("late", 0, None)]

    # A view that is older than shards is given some, and their mergers catch up.
    eventually(lambda: not ask("SELECT 1 FROM millrace.views "
                               "WHERE (merger <> '' AND final_through IS NOT NULL) IS NOT TRUE"))
    finals = f"SELECT * FROM by_site WHERE window_end <= '{stored.SEAL}' ORDER BY window_end, site"
    assert node.sql(finals, **READER) == expected_windows()
    with pytest.raises(psycopg.errors.InsufficientPrivilege):
        node.sql("SELECT * FROM readings", **READER)
    with pytest.raises(psycopg.OperationalError):
        node.sql("SELECT 1", user="ann", password="not hers")
    if not archive.name.startswith(("0.1.", "0.2.")):
        check_views_since_0_3(ask)
    if is_since_0_5(archive):
        check_billing_since_0_5(node)


def check_restating(node: Node, archive: Path) -> None:
    """After an upgrade from 0.5.1, that needs it to be finalized."""
    ask = partial(node.sql, **ADMIN)
    if is_since_0_5(archive):
        check_late_records_since_0_5(ask)
    # Keys still hash to the partitions that hold them, so what is sent again is not stored again.
    stored.send(node, stored.RECORDS[::50], **ADMIN)
    ask(f"CALL restate('readings', '{stored.START}', '{stored.SEAL}')")
    assert ask("SELECT count(*) FROM readings") == [(len(stored.RECORDS) + 1,)]


def test_a_stored_cluster_opens_whole(unpacked: Cluster, archive: Path) -> None:
    stored.resume(unpacked)
    check_whole(unpacked[1], archive)
    if is_since_0_5(archive):  # A restore brings back neither of these.
        ask = partial(unpacked[1].sql, **ADMIN)
        assert ask("SELECT publication, state FROM millrace.publications") == [("bills", "disabled")]
        erasures = "SELECT object FROM millrace.audit_log WHERE action = 'ERASE'"
        eventually(lambda: ask(erasures) == [("billed",)] * 3)
    eventually(lambda: unpacked[1].sql("SELECT count(release) FROM millrace.nodes", **ADMIN) == [(3,)])
    stored.run_as_admin(unpacked, "upgrade", "--finalize", "--yes")
    check_restating(unpacked[1], archive)


def test_newer_rules_for_a_zone_restate_the_views_of_0_4(tmp_path: Path) -> None:
    rebuilt = tmp_path / "millrace"
    rebuilt.write_bytes(PROGRAM.read_bytes().replace(b"\nCET-1CEST,M3.5.0,", b"\nCET-1CEST,M3.4.0,"))
    rebuilt.chmod(0o700)
    stored.unpack(stored.ARCHIVES / "0.4.0.tar.xz", tmp_path)
    with closing(stored.cluster_in(tmp_path)) as cluster:
        for node in cluster.nodes:
            node.program = rebuilt
        stored.resume(cluster)
        rebuilt.unlink()
        eventually(lambda: ("restated",) in node.sql("SELECT window_status FROM monthly_top", **ADMIN), 20)


def test_so_would_one_that_this_program_stored_and_its_backup(
        cluster: Cluster, make_cluster: Callable[..., Cluster], tmp_path: Path) -> None:
    stored.fill(cluster)
    for node in cluster.nodes:
        node.kill()
    stored.resume(cluster)
    stored.run_as_admin(cluster, "backup", tmp_path / "backup")
    restored = make_cluster()
    restored.form()
    restored.run("restore", tmp_path / "backup")
    for node in cluster[1], restored[1]:
        check_whole(node, Path("unreleased"))
        check_restating(node, Path("unreleased"))


@pytest.mark.parametrize("archive", sorted(stored.BACKUPS.glob("*.tar.xz")), ids=lambda path: path.name)
def test_a_stored_backup_is_restored_whole(archive: Path, make_cluster: Callable[..., Cluster],
                                           tmp_path: Path) -> None:
    stored.unpack(archive, tmp_path)
    cluster = make_cluster()
    cluster.form()
    names_no_feeds = archive.name.startswith(("0.1.", "0.2.", "0.3."))
    assert ("CALL close_feed" in cluster.run("restore", tmp_path / "backup").stdout) == names_no_feeds
    check_whole(cluster[1], archive)
    check_restating(cluster[1], archive)


def test_a_restore_applies_later_erasures_to_windows_of_0_4(make_cluster: Callable[..., Cluster],
                                                            tmp_path: Path) -> None:
    """The first backup has the windows in their old form, and most often converted too."""
    stored.unpack(stored.BACKUPS / "0.4.0.tar.xz", tmp_path)
    cluster = make_cluster()
    cluster.form()
    location = tmp_path / "location"
    cluster.run("restore", tmp_path / "backup", "--table", "energy")
    cluster.run("backup", location)
    [first] = location.glob("backups/*")
    last = stored.METERS_BY_DAY[0]
    keys = json.dumps([{"meter": 2}, {"meter": last}])
    cluster[0].sql(f"CALL erase('energy', '{keys}')")
    cluster.run("backup", location)

    counts = f"SELECT count(*), count(*) FILTER (WHERE meter IN (2, {last})) FROM daily"
    for backup in (location, "--backup", first.name), (tmp_path / "backup", "--table", "energy"):
        cluster[0].sql("DROP TABLE energy CASCADE")
        cluster.run("restore", *backup)
        assert cluster[0].sql(counts) == [(sum(stored.METERS_BY_DAY) - 3, 0)]
        assert cluster[0].sql("SELECT meter FROM monthly_top") == [(last - 1,)]


def test_an_upgraded_cluster_applies_its_erasures_to_a_backup_of_0_4(tmp_path: Path) -> None:
    for folder in stored.ARCHIVES, stored.BACKUPS:
        stored.unpack(folder / "0.4.0.tar.xz", tmp_path)
    with closing(stored.cluster_in(tmp_path)) as cluster:
        stored.resume(cluster)
        eventually(lambda: cluster[0].sql("SELECT count(release) FROM millrace.nodes", **ADMIN) == [(3,)])
        stored.run_as_admin(cluster, "upgrade", "--finalize", "--yes")
        ask = partial(cluster[0].sql, **ADMIN)
        ask(f"CALL erase('readings', '{json.dumps([{'id': stored.LATE[0]}, {'id': stored.RECORDS[5][0]}])}')")
        stored.run_as_admin(cluster, "restore", tmp_path / "backup", "--table", "readings", "--as", "copy",
                            "--doubtful-rows=erase")
        for rows in "SELECT id, ts FROM {} ORDER BY 1, 2", "SELECT id, ts FROM {}_aside ORDER BY 1, 2":
            assert ask(rows.format("copy")) == ask(rows.format("readings"))
        key, ts = stored.RECORDS[5][:2]
        ask(f"INSERT INTO copy VALUES ({key}, '{ts}', 0)", options="-c millrace.on_error=aside")
        for table in "copy", "copy_aside":
            assert ask(f"SELECT id FROM {table} WHERE id = {key}") == []


@pytest.mark.parametrize("archive", sorted(stored_move.ARCHIVES.glob("*.tar.xz")), ids=lambda path: path.name)
@pytest.mark.xdist_group("ports of moves")
def test_a_cluster_that_was_killed_during_a_move_opens_whole(archive: Path, tmp_path: Path) -> None:
    stored.unpack(archive, tmp_path)
    with closing(stored_move.cluster_in(tmp_path)) as cluster:
        # The founders, which have let groups go, get the chance to elect leaders among themselves.
        for node in cluster.nodes[:3]:
            node.start()
        time.sleep(3)
        for node in cluster.nodes[3:]:
            node.start()
        cluster.await_health()
        assert cluster[1].sql("SELECT * FROM t ORDER BY ts, id") == stored_move.RECORDS

        cluster.run("drain", cluster[3].address, "--remove")
        cluster[3].kill()
        cluster.await_health()
        cluster[4].wipe()
        stored_move.send(cluster[1], 2)
        cluster[1].sql(f"CALL seal('t', '{stored_move.SEAL}')")
        finals = f"SELECT * FROM counts WHERE window_end <= '{stored_move.SEAL}' ORDER BY window_end"
        assert cluster[2].sql(finals) == stored_move.FINALS


@contextmanager
def struck_by(release: str, directory: Path) -> Iterator[Node]:
    stored.unpack(stored_struck.ARCHIVES / f"{release}.tar.xz", directory)
    with closing(stored.cluster_in(directory, stored_struck.NODE_PORTS)) as cluster:
        stored.resume(cluster)
        yield cluster[0]


def test_a_final_of_0_2_that_prints_a_negative_zero_is_restated(tmp_path: Path) -> None:
    with struck_by("0.2.0", tmp_path) as node:
        [(today,)] = node.sql("SELECT to_char('-0'::float8, '9')", **ADMIN)
        assert today != stored_struck.ZERO
        eventually(lambda: node.sql("SELECT printed, window_status FROM zeros", **ADMIN)
                   == [(today, "restated")])


def test_a_grant_on_a_view_without_an_owner_waits_for_an_administrator(tmp_path: Path) -> None:
    with struck_by("0.3.0", tmp_path) as node:
        with pytest.raises(psycopg.errors.InsufficientPrivilege):
            node.sql("TABLE his", **READER)
        node.sql("CREATE OR REPLACE VIEW his AS TABLE t", **ADMIN)
        assert node.sql("TABLE his", **READER) == node.sql("TABLE t", **ADMIN)


def test_after_a_backup_of_0_3_no_sender_makes_another_late(cluster: Cluster, tmp_path: Path) -> None:
    stored.unpack(stored.BACKUPS / "0.3.0.tar.xz", tmp_path)
    cluster.run("restore", tmp_path / "backup")
    login = basic(**ADMIN)

    def send(feed: str, days: int) -> int:
        time = f"{stored.SEAL + timedelta(days=days):%Y-%m-%dT%H:%M:%SZ}"
        path = f"/v1/tables/readings/records?feed={feed}&progress={time}"
        return cluster[0].http(path, json.dumps({"id": 0, "ts": time, "site": 0}), login).status

    def watermark() -> datetime:
        read = "SELECT watermark FROM millrace.tables WHERE table_name = 'readings'"
        return cast(datetime, cluster[0].sql(read, **ADMIN)[0][0])

    assert send("north", 9) == 200
    assert watermark() == stored.SEAL
    assert send("south", 5) == 200
    cluster[0].sql("CALL close_feed('readings', 'before-the-backup')", **ADMIN)
    eventually(lambda: watermark() > stored.SEAL)
    assert send("east", 1) != 200  # A table of that release saves no late record.


def as_newer_document(old: bytes) -> bytes:
    version = struct.pack("<I", NEWER)
    return version + struct.pack("<I", crc32c(version + old[8:])) + old[8:]


def as_newer_segment(old: bytes) -> bytes:
    header = struct.pack("<I", NEWER) + old[8:40]
    return struct.pack("<I", crc32c(header)) + header + old[40:]


@pytest.mark.parametrize("pattern, rewrite", [
    ("log/*-????????????????", as_newer_segment),
    ("tables/*/0/manifest", as_newer_document),
    ("tables/*/clock", as_newer_document),
    ("catalog", as_newer_document),
    ("catalog-replica", as_newer_document),
])
def test_a_newer_format_is_refused_and_left_alone(unpacked: Cluster, pattern: str,
                                                  rewrite: Callable[[bytes], bytes]) -> None:
    node = unpacked[0]
    path = min(node.data.glob(pattern))
    newer = rewrite(path.read_bytes())
    path.write_bytes(newer)
    components = sorted(node.data.rglob("*.component"))

    done = millrace("node", *node.arguments, check=False, timeout=60)
    assert done.returncode == 1 and f"has format {NEWER}" in done.stderr, done.stderr
    assert path.read_bytes() == newer and sorted(node.data.rglob("*.component")) == components
