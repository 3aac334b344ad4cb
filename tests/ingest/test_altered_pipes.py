"""A live pipe goes on when its table is altered, since it cannot send anything again."""

import subprocess

import pytest

from harness.cluster import PROGRAM, Cluster, eventually
from harness.known import known_issue, where_it_shows
from harness.meters import Meters, at, ndjson, reading


def pipe_across(cluster: Cluster, zone: str, change: str, later: object) -> tuple[int, int]:
    """Sends one record before the change and one after it. Gives the exit status and how many are saved."""
    meters = Meters(cluster[0], f", zone = '{zone}'", view=False)
    command = [str(PROGRAM), "feed", meters.table, "--cluster", cluster[0].address]
    with subprocess.Popen(command, stdin=subprocess.PIPE, bufsize=0) as feed:
        assert feed.stdin
        feed.stdin.write(ndjson([reading(1, 0)]).encode())
        eventually(meters.count)
        meters.node.sql(f"ALTER TABLE {meters.table} {change}")
        feed.communicate(ndjson([later]).encode())
    return feed.returncode, meters.count()


@pytest.mark.parametrize("zone", ["UTC", "Asia/Dubai"])
def test_a_pipe_of_times_with_offsets_outlasts_a_change_of_zone(shared_cluster: Cluster, zone: str) -> None:
    change = "SET (zone = 'Asia/Tokyo')"
    assert pipe_across(shared_cluster, zone, change, reading(2, 0)) == (0, 2)
    assert pipe_across(shared_cluster, zone, change, {"meter": 2, "ts": at(0).removesuffix("Z")}) == (1, 1)


@known_issue("intake-9: a running feed ends at the field of a column that was added since it began")
def test_a_pipe_takes_up_a_new_column(shared_cluster: Cluster) -> None:
    outcome = pipe_across(shared_cluster, "UTC", "ADD COLUMN volts int", reading(2, 0, volts=230))
    with where_it_shows():
        assert outcome == (0, 2)
