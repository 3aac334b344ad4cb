"""What all the sessions of a node may take together."""

import resource
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import psycopg
import pytest

from harness.cluster import Cluster, eventually


def test_a_full_port_refuses_logins_and_still_cancels(make_cluster: Callable[..., Cluster]) -> None:
    _, hard = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard, hard))
    cluster = make_cluster(arguments=["--memory", "128MiB"])
    cluster.form()
    node = cluster[0]
    with ThreadPoolExecutor() as pool, ExitStack() as stack:
        sessions = [stack.enter_context(node.connect()) for _ in range(1024)]
        with pytest.raises(psycopg.OperationalError, match="too many clients"):
            psycopg.connect(node.dsn, connect_timeout=10)

        sessions[0].execute("SET statement_timeout = '20s'")
        running = pool.submit(sessions[0].execute,
                              "SELECT count(*) FROM generate_series(1, 1e15::bigint) g WHERE g % 7 = 0")
        eventually(lambda: sessions[1].execute("""SELECT 1 FROM pg_stat_activity
                                                  WHERE query LIKE 'SELECT count%'""").fetchall())
        sessions[0].cancel()
        with pytest.raises(psycopg.errors.QueryCanceled) as cancelled:
            running.result()
        assert "timeout" not in str(cancelled.value)
