"""Only `millrace upgrade --finalize` raises a cluster's layout, and each layout keeps its features."""

import time
from collections.abc import Callable
from pathlib import Path

import pytest

from harness.cluster import PROGRAM, Cluster, eventually
from harness.erasure import previous_release, unfinalized
from harness.postgres import ask
from harness.programs import PREVIEW, PREVIOUS

TABLE = "CREATE TABLE t (id int, ts timestamptz, PRIMARY KEY (id, ts)) WITH (event_time = ts)"


def restart_as(cluster: Cluster, program: Path) -> None:
    for node in cluster.nodes:
        node.program = program
    cluster.restart()


@pytest.mark.parametrize("tried", [PROGRAM, PREVIEW], ids=["this release", "preview"])
def test_a_machine_that_was_in_a_later_cluster_leaves_the_way_back_open(make_cluster: Callable[..., Cluster],
                                                                        tried: Path) -> None:
    trial = make_cluster()
    previous_release(trial, tried)
    trial[0].sql(TABLE)
    trial.restart()
    for node in trial.nodes:
        node.wipe()
    spare = trial[0]
    assert spare.witness.exists()

    cluster = unfinalized(make_cluster())
    cluster[0].sql(TABLE)
    spare.program = None
    spare.set_option("--join", cluster.addresses)
    spare.start()
    eventually(lambda: spare.http("/v1/sql", "INSERT INTO t VALUES (1, '2026-01-01Z')").status == 200)
    for node in *cluster.nodes, spare:
        with node.connect() as session:
            assert ask(session, "SELECT to_jsonb(1)").error == "0A000"

    spare.program = PREVIOUS
    spare.restart()
    restart_as(cluster, PREVIOUS)
    assert cluster[0].sql("SELECT count(*) FROM t") == [(1,)]


def test_a_cluster_of_the_preview_keeps_its_features_and_gains_the_rest_when_finalized(
        make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster()
    previous_release(cluster, PREVIEW)
    node = cluster[0]
    node.sql(TABLE)
    restart_as(cluster, PROGRAM)
    kept = ["CREATE SCHEMA grid", "COMMENT ON TABLE t IS 'meters'", "SELECT to_jsonb(1)",
            "SELECT time_bucket('1 hour', ts) FROM t", f"CALL confirm_time(to_timestamp({time.time()}))"]
    new = ["CREATE TEMP TABLE own (n int)", "ALTER TABLE t ENABLE ROW LEVEL SECURITY",
           "CREATE TABLE tariffs (starts time)", "CREATE MATERIALIZED VIEW some_rows AS SELECT * FROM t"]
    with node.connect() as session:
        assert [ask(session, statement).error for statement in kept] == [None] * len(kept)
        assert [ask(session, statement).error for statement in new] == ["0A000"] * len(new)

    restart_as(cluster, PREVIEW)
    assert node.sql("SELECT nspname FROM pg_namespace WHERE nspname = 'grid'") == [("grid",)]
    restart_as(cluster, PROGRAM)
    assert "writes layout 9" in cluster.run("upgrade", "--finalize", "--yes").stdout
    with node.connect() as session:
        eventually(lambda: not ask(session, new[0]).error)
        assert [ask(session, statement).error for statement in new[1:]] == [None] * len(new[1:])
