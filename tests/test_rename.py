"""A materialized view that is renamed keeps its subscribers and their cursors."""

from cluster import Cluster
from meters import Meters, at, next_with, reading, subscribe


def test_subscribers_miss_no_window_across_a_rename_and_a_failure(cluster: Cluster) -> None:
    meters = Meters(cluster[0])

    def close_window(number: int) -> None:
        assert meters.send(reading(1, 10 * number), progress=at(10 * number + 10)).status == 200

    with subscribe(cluster[1], view=meters.view, emit="final", since=at(0)) as messages:
        close_window(0)
        first = next_with(messages, type="window")
        cluster[2].kill()
        cluster[0].sql(f"ALTER MATERIALIZED VIEW {meters.view} RENAME TO renamed")
        for number in 1, 2:
            close_window(number)
            assert next_with(messages, type="window")["window_start"] == at(10 * number)
    with subscribe(cluster[0], view="renamed", emit="final", after=first["cursor"]) as messages:
        resumed = next_with(messages, type="window")
        assert (resumed["view"], resumed["window_start"]) == ("renamed", at(10))
    assert cluster[1].http(f"/v1/subscribe?view={meters.view}").status == 404
