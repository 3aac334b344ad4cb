"""The generator, the demo and the benchmark, which check their own answers."""
import csv
import json
import signal
import subprocess
import time
from pathlib import Path
from typing import Any

import pytest

from harness.cluster import PROGRAM, Cluster, Port, eventually, millrace

# 100 s of event time in 4 s.
SMALL = ["--meters", "20000", "--feeds", "4", "--queries", "60", "--seconds", "4", "--speed", "25",
         "--nodes", "3"]
# These runs share their processors, so they judge only the answers.
UNTIMED = ["--finals-within", "600"]


def run(*arguments: Any) -> str:
    return millrace(*arguments).stdout


def run_with_own_nodes(*arguments: Any) -> str:
    """Keeps other tests off the nodes' ports, also before they are open and while a node is dead."""
    ports = Port.block(100)
    return run(*arguments, "--base-port", ports[0].number)


def bench(*arguments: Any) -> dict[str, Any]:
    output = run_with_own_nodes("bench", *arguments, *UNTIMED, "--json")
    figures: dict[str, Any] = json.loads(output.splitlines()[-1])
    assert figures["windows_checked"] > 0 and figures["windows_wrong"] == 0
    return figures


def test_gen_writes_the_same_records_in_both_formats() -> None:
    arguments = ["gen", "--seed", "7", "--meters", "1000", "--from", "2024-03-01", "--format"]
    rows = list(csv.DictReader(run(*arguments, "csv").splitlines()))
    lines = run(*arguments, "ndjson").splitlines()
    objects = [json.loads(line, parse_float=str, parse_int=str) for line in lines]
    assert 2900 < len(rows) < 3100
    assert rows == [{name: value or "" for name, value in record.items()} for record in objects]


def test_demo_shows_revisions_and_checks_its_finals(tmp_path: Path) -> None:
    output = run_with_own_nodes("demo", "--seconds", "6", "--meters", "20000", "--memory", "512MiB",
                                "--data", tmp_path)
    assert "provisional #" in output and "they match" in output
    assert "restated  feeder B: 35 kWh" in output and "restated  feeder A: 10 kWh, feeder B: 55 kWh" in output
    assert list(tmp_path.iterdir()) == []


@pytest.mark.parametrize("queries, via", [("mixed", "native"), ("hard", "http"), ("grid", "copy")])
def test_bench_is_right_through_each_way_in(tmp_path: Path, queries: str, via: str) -> None:
    figures = bench(queries, *SMALL, "--via", via, "--data", tmp_path, "--csv", tmp_path / "t.csv")
    assert figures["table_records"] == figures["records_saved"] > 90_000
    assert all(figures[name] > 0 for name in ("records_per_cpu_second", "ack_p99_ms", "peak_rss_bytes"))
    assert [file.name for file in tmp_path.iterdir()] == ["t.csv"]


def test_bench_is_right_through_an_outage_a_hold_and_a_resend(tmp_path: Path) -> None:
    figures = bench("grid", *SMALL, "--data", tmp_path, "--outage-at", 1, "--outage-seconds", 1.5,
                    "--hold-at", 0.5, "--hold-seconds", 3, "--resend-at", 3, "--resend-event-seconds", 20)
    assert figures["table_records"] == figures["records_saved"] > 90_000
    assert figures["resend_records"] == 20_000
    assert figures["ack_max_ms"] > 1000 and figures["backlog_first_ack_ms"] > 0
    assert figures["live_ack_max_ms"] > 0


def test_bench_is_right_with_hot_keys(tmp_path: Path) -> None:
    figures = bench("grid", *SMALL, "--hot-keys", "--data", tmp_path)
    assert figures["table_records"] == figures["records_saved"] > 90_000


@pytest.mark.parametrize("fault, seconds", [("kill", 1), ("cut", 4)])
def test_bench_is_right_when_a_node_is_hurt(tmp_path: Path, fault: str, seconds: int) -> None:
    figures = bench("grid", *SMALL, "--data", tmp_path, f"--{fault}-node-at", 2, "--restart-after", seconds,
                    "--pause-merges-at", 1, "--pause-merges-seconds", 2)
    assert figures["subscriber_resumptions"] > 0


def test_bench_fails_a_run_whose_finals_are_right_but_late(cluster: Cluster) -> None:
    done = millrace("bench", "grid", "--meters", 20000, "--feeds", 4, "--queries", 60, "--seconds", 8,
                    "--speed", 25, "--cluster", cluster.addresses, "--finals-within", 0, "--json",
                    check=False)
    assert json.loads(done.stdout.splitlines()[-1])["right"]
    assert done.returncode == 1 and "LATE: a final came" in done.stderr


def test_a_share_that_crashes_says_where_and_the_other_names_its_feeds(cluster: Cluster,
                                                                       tmp_path: Path) -> None:
    arguments = ["bench", "grid", "--meters", "2000", "--feeds", "2", "--queries", "6", "--seconds", "4",
                 "--speed", "25", "--seed", "1", "--table-options", "feed_timeout = '2 seconds'",
                 "--cluster", cluster.addresses, "--start-at", str(int(time.time()) + 3), "--share"]
    log = tmp_path / "share.log"
    with log.open("w") as output, subprocess.Popen([PROGRAM, *arguments, "0/2"], stderr=output) as first:
        try:
            eventually(lambda: "Sending" in log.read_text())
        finally:
            first.send_signal(signal.SIGSEGV)
    assert first.returncode != 0 and "SEGV" in log.read_text() and "grid::Run::" in log.read_text()

    second = millrace(*arguments, "1/2", check=False)
    assert second.returncode == 1
    assert 'it closed without the feeds ["head_end_0"' in second.stderr


@pytest.mark.slow
def test_the_hub_is_right_through_joins_late_readings_corrections_and_erasures(tmp_path: Path) -> None:
    figures = bench("hub", *SMALL, "--history-seconds", 120, "--moves-per-second", 4,
                    "--erasures-per-second", 0.1, "--data", tmp_path)
    assert figures["history_records"] > 100_000 and figures["answers_checked"] == 4
    assert figures["restated_max_ms"] > 0
    assert "hub does not take --via" in millrace("bench", "hub", "--via", "csv", check=False).stderr
