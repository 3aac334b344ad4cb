"""However now() reaches a record's key, no error invites a retry that would save it under another."""

import pytest

from harness.cluster import Cluster
from harness.meters import Meters
from harness.postgres import ask

DAYS = "generate_series(timestamptz '2020-01-01Z', now(), '24 hours') t"
PAST = "generate_series(timestamptz '2020-01-01Z', '2040-01-01Z', '24 hours') t WHERE t < now()"
STAMP = "PREPARE stamp(timestamptz, text) AS INSERT INTO {} VALUES (1, $1, 1, $2); EXECUTE stamp"


@pytest.mark.parametrize("write, is_safe", [
    (f"{STAMP}(now(), '')", False),
    (f"{STAMP}(localtimestamp, '')", False),
    (f"{STAMP}('2020-01-01Z', now()::text)", True),
    ("CREATE TABLE staged AS SELECT 1 AS meter, now(); INSERT INTO {} TABLE staged", False),
    ("CREATE TABLE staged AS SELECT 1 AS meter, to_timestamp(0); INSERT INTO {} TABLE staged", True),
    (f"INSERT INTO {{}} SELECT 1, max(t) FROM {DAYS}", False),
    (f"INSERT INTO {{}} SELECT 1, max(t) FROM {PAST}", False),
    (f"INSERT INTO {{}} SELECT 1, t FROM {PAST} ORDER BY t DESC LIMIT 1", False),
    (f"INSERT INTO {{}} SELECT DISTINCT ON (1) 1, t FROM {PAST} ORDER BY 1, t DESC", False),
    (f"INSERT INTO {{}} SELECT row_number() OVER (ORDER BY t DESC), t FROM {PAST}", False),
    (f"INSERT INTO {{}} SELECT 1, (SELECT t FROM {PAST} AND t >= now() - interval '24 hours')", False),
    (f"INSERT INTO {{}} SELECT 1, max(t), 1, now()::text FROM {DAYS.replace('now()', repr('2021-01-01Z'))}",
     True),
    (f"INSERT INTO {{}} SELECT 1, t, count(*) FROM {PAST} GROUP BY t", True)])
def test_an_error_after_such_an_insert_invites_no_retry(shared_cluster: Cluster, write: str,
                                                        is_safe: bool) -> None:
    meters = Meters(shared_cluster[0], view=False, partitions=1)
    with meters.node.connect() as client:
        answer = ask(client, write.format(meters.table) + "; SELECT 1 / 0")
    assert answer.error == ("22012" if is_safe else "40003"), answer.message
