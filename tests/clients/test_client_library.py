"""The example, built against an installed copy of the C++ client."""

import subprocess
from pathlib import Path

import pytest

from harness.cluster import ROOT, Cluster, eventually
from harness.meters import StrictMeters


@pytest.fixture(scope="module")
def example(tmp_path_factory: pytest.TempPathFactory) -> Path:
    prefix, build = tmp_path_factory.mktemp("prefix"), tmp_path_factory.mktemp("build")
    commands: list[list[object]] = [
        ["--install", ROOT / "build/release", "--component", "client", "--prefix", prefix],
        ["-S", ROOT / "examples/feed", "-B", build, "-G", "Ninja", f"-DCMAKE_PREFIX_PATH={prefix}",
         "-DCMAKE_CXX_COMPILER=clang++-22"],
        ["--build", build]]
    for arguments in commands:
        subprocess.run(["cmake", *map(str, arguments)], check=True)
    return build / "send_readings"


def start(example: Path, meters: StrictMeters, count: int) -> subprocess.Popen[str]:
    return subprocess.Popen([example, meters.node.address, meters.table, str(count)],
                            stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)


def test_records_count_once_though_a_node_is_killed(example: Path, cluster: Cluster) -> None:
    meters = StrictMeters(cluster[0])
    with start(example, meters, 20_000) as sender:
        eventually(meters.count)
        cluster[1].kill()
        output, _ = sender.communicate(timeout=180)
    assert sender.returncode == 0 and sum(map(int, output.split()[::2])) == 1_200_000, output
    assert meters.node.sql(f"SELECT window_status, kw, count(*) FROM {meters.view} GROUP BY 1, 2") == [
        ("final", 12.5, 120_000)]
    assert meters.node.sql("SELECT feed, state FROM millrace.feeds") == [("example", "closed")]


def test_a_feed_fails_when_its_table_is_renamed(example: Path, cluster: Cluster) -> None:
    meters = StrictMeters(cluster[0], view=False)
    with start(example, meters, 10_000_000) as sender:
        try:
            eventually(lambda: meters.node.sql(f"SELECT 1 FROM {meters.table} LIMIT 1"))
            meters.node.sql(f"ALTER TABLE {meters.table} RENAME TO former")
            output, _ = sender.communicate(timeout=60)
        finally:
            sender.kill()
    assert f'57P03: table "{meters.table}" was renamed' in output


@pytest.mark.parametrize("columns, message", [
    ("kw int, note text", '22P02: column "kw"'),
    ("kw real", "22023: 4 values for 3 columns"),
    ("kw real, note text, more int NOT NULL", '23502: column "more"'),
    ("kw real, note text", "22000: 60 rows were set aside (60 conflict)"),
])
def test_mistakes_are_thrown(example: Path, shared_cluster: Cluster, columns: str, message: str) -> None:
    meters = StrictMeters(shared_cluster[0], view=False)
    meters.node.sql(f"""DROP TABLE {meters.table};
                        CREATE TABLE {meters.table} (meter int, ts timestamptz, {columns}, PRIMARY KEY (ts))
                        WITH (event_time = 'ts', partitions = 2)""")
    with start(example, meters, 2) as sender:
        assert sender.communicate(timeout=60)[0].startswith(message) and sender.returncode == 1


def test_warnings_stay_out_of_the_programs_output(example: Path, shared_cluster: Cluster) -> None:
    ended = subprocess.run([example, shared_cluster[0].http_address, "readings", "1"], capture_output=True,
                           text=True, timeout=120)
    assert ended.stdout == "" and "cannot link to" in ended.stderr
