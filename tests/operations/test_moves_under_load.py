"""Every final stays right while a secured cluster grows and shrinks under the benchmark's load."""

import json
import os
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness.cluster import Cluster, eventually

METERS = int(os.environ.get("MILLRACE_TEST_METERS", 50_000))


@pytest.mark.slow
def test_nodes_join_and_leave_under_load(make_cluster: Callable[..., Cluster], tmp_path: Path) -> None:
    secret = tmp_path / "secret"
    secret.write_text(os.urandom(32).hex())
    cluster = make_cluster(3, ["--secret-file", secret])
    cluster.form("--secret-file", secret, "--admin-password-file", secret)
    login = ["--user", "admin", "--password-file", secret, "--ca-file", cluster.directory / "millrace-ca.pem"]

    def status() -> str:
        return cluster.run("status", *login).stdout

    with ThreadPoolExecutor() as pool:
        bench = pool.submit(cluster.run, "bench", "grid", "--json", "--meters", METERS, "--speed", 5,
                            "--seconds", 30, "--queries", 60, "--finals-within", 600, *login)
        eventually(lambda: bench.done() or "behind the clock" in status())
        newcomer = cluster.add_node()
        eventually(lambda: newcomer.address in status())
        cluster.run("drain", cluster[0].address, *login)
        figures = json.loads(bench.result().stdout.splitlines()[-1])

    print(figures)
    assert figures["windows_checked"] > 0 and figures["windows_wrong"] == 0
    cluster[0].kill()
    cluster.run("status", "--wait", 60, *login)
