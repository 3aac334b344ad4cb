"""Data that a release stored stays readable, and data from a newer release is refused."""

import struct
import tarfile
from collections.abc import Callable, Iterator
from datetime import timedelta
from pathlib import Path

import psycopg
import pytest

import stored_cluster as stored
from cluster import Cluster, millrace
from stored_cluster import ADMIN, READER, Row

NEWER = 1000


@pytest.fixture(params=sorted(stored.ARCHIVES.glob("*.tar.xz")), ids=lambda archive: archive.name)
def unpacked(request: pytest.FixtureRequest, tmp_path: Path) -> Iterator[Cluster]:
    with tarfile.open(request.param) as archive:
        archive.extractall(tmp_path)
    cluster = stored.cluster_in(tmp_path)
    yield cluster
    cluster.close()


def test_there_is_an_archive() -> None:
    assert list(stored.ARCHIVES.glob("*.tar.xz"))


def expected_windows() -> list[Row]:
    groups: dict[Row, list[Row]] = {}
    for row in stored.RECORDS:
        if row[3] and row[1] < stored.SEAL:
            groups.setdefault((row[1].replace(second=0) + timedelta(minutes=1), row[2]), []).append(row)
    return [(*key, len(rows), sum(row[5] for row in rows), max(row[10] for row in rows), "final")
            for key, rows in sorted(groups.items())]


def test_a_stored_cluster_opens_whole(unpacked: Cluster) -> None:
    for node in unpacked.nodes:
        node.start()
    password = unpacked.directory / "password"
    password.write_text(ADMIN["password"])
    unpacked.run("status", "--wait", 120, "--user", ADMIN["user"], "--password-file", password)
    node = unpacked[1]

    def ask(statement: str) -> list[Row]:
        return node.sql(statement, **ADMIN)

    assert ask("SELECT * FROM readings ORDER BY ts, id") == stored.RECORDS
    assert ask("SELECT * FROM sites ORDER BY site") == stored.SITES
    assert ask("SELECT watermark FROM millrace.tables WHERE table_name = 'readings'") == [(stored.SEAL,)]
    assert ask("SELECT aside_reason, id, aside_raw FROM readings_aside ORDER BY 1") == [
        ("conflict", 0, None), ("invalid", None, "nonsense,,"), ("late", 0, None)]

    finals = f"SELECT * FROM by_site WHERE window_end <= '{stored.SEAL}' ORDER BY window_end, site"
    assert node.sql(finals, **READER) == expected_windows()
    with pytest.raises(psycopg.errors.InsufficientPrivilege):
        node.sql("SELECT * FROM readings", **READER)
    with pytest.raises(psycopg.OperationalError):
        node.sql("SELECT 1", user="ann", password="not hers")

    # Keys still hash to the partitions that hold them, so what is sent again is not stored again.
    stored.send(node, stored.RECORDS[::50], **ADMIN)
    ask(f"CALL restate('readings', '{stored.START}', '{stored.SEAL}')")
    assert ask("SELECT count(*) FROM readings") == [(len(stored.RECORDS) + 1,)]


def crc32c(data: bytes) -> int:
    crc = 0xFFFFFFFF
    for byte in data:
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ (0x82F63B78 if crc & 1 else 0)
    return crc ^ 0xFFFFFFFF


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
