"""Records are saved at once, and a transaction that writes some says truly what follows from that."""

import psycopg
import pytest

from harness.cluster import Cluster
from harness.meters import Meters, reading
from harness.staff import JOIN, dimension, stream_table, windows


@pytest.mark.parametrize("texts", [["{}; SELECT 1; ROLLBACK"], ["{}; BEGIN", "ROLLBACK"]])
def test_a_rollback_fails_over_an_update_in_its_text(shared_cluster: Cluster, texts: list[str]) -> None:
    meters = Meters(shared_cluster[0])
    meters.save(reading(1, 0))
    update = f"UPDATE {meters.table} SET kw = kw * 10"
    with meters.node.connect() as connection:
        connection.execute(update)
        connection.execute("SELECT 1; ROLLBACK")
        with pytest.raises(psycopg.errors.FeatureNotSupported, match="cannot undo"):
            for text in texts:
                connection.execute(text.format(update))


def test_a_body_without_commit_says_that_its_writes_stay(shared_cluster: Cluster) -> None:
    meters = Meters(shared_cluster[0])
    meters.save(reading(1, 0))
    reply = meters.node.http("/v1/sql", f"BEGIN; DELETE FROM {meters.table}; SELECT 1")
    assert reply.status == 400 and b"writes to stream tables stay" in reply.body
    assert meters.node.sql(f"TABLE {meters.table}") == []


def test_a_write_is_refused_if_its_tables_definition_cannot_be_saved_alone(cluster: Cluster) -> None:
    create = [stream_table("readings"), dimension("places"),
              f"CREATE MATERIALIZED VIEW v WITH (retention = '90 years') AS {windows(JOIN, 'max(name)')}"]
    alter = ["ALTER TABLE readings SET (retention = '70 years')",
             "ALTER MATERIALIZED VIEW v SET (retention = '80 years')"]
    with cluster[0].connect(autocommit=False) as connection:
        for meter, statements in enumerate([create, alter]):
            insert = f"INSERT INTO readings VALUES ({meter}, '2026-01-01Z', 5)"
            connection.execute(";".join(statements))
            with pytest.raises(psycopg.errors.FeatureNotSupported, match="COMMIT them first"):
                connection.execute(insert)
            connection.rollback()
            connection.execute(";".join([*statements, "COMMIT", insert]))
    assert cluster[0].sql("SELECT count(*) FROM readings") == [(2,)]
