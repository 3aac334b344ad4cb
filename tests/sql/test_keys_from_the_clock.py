"""now() reaches a record's key by a way that the INSERT does not trace."""

import pytest

from harness.cluster import Cluster
from harness.known import known_issue, where_it_shows
from harness.meters import Meters
from harness.postgres import ask


@known_issue("retries-1: an INSERT invites a retry though now() reaches its key")
@pytest.mark.parametrize("write", [
    "PREPARE stamp(timestamptz) AS INSERT INTO {} VALUES (1, $1); EXECUTE stamp(now())",
    "INSERT INTO {} SELECT 1, max(t) FROM generate_series(timestamptz '2020-01-01Z', now(), '24 hours') t"],
    ids=["argument", "series"])
def test_an_error_after_such_an_insert_invites_no_retry(shared_cluster: Cluster, write: str) -> None:
    meters = Meters(shared_cluster[0], view=False, partitions=1)
    with meters.node.connect() as client:
        answer = ask(client, write.format(meters.table) + "; SELECT 1 / 0")
    assert answer.error in ("22012", "57P03", "40003"), answer.message
    with where_it_shows():
        assert answer.error == "40003"
