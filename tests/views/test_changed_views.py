"""A materialized view that is renamed or replaced keeps its subscribers and their cursors."""

from harness.cluster import Cluster
from harness.meters import Meters, at, next_with, reading, subscribe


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


def test_each_subscriber_is_told_the_name_that_it_asked_for(shared_cluster: Cluster) -> None:
    meters = Meters(shared_cluster[0])
    meters.save(reading(1, 0), progress=at(10))
    with subscribe(shared_cluster[1], view=meters.view, since=at(0)) as earlier:
        next_with(earlier, type="window")
        shared_cluster[0].sql(f"ALTER MATERIALIZED VIEW {meters.view} RENAME TO newly_named")
        with subscribe(shared_cluster[1], view="newly_named", since=at(10)) as later:
            meters.save(reading(1, 10), progress=at(20))
            assert next_with(earlier, status="final")["view"] == meters.view
            assert next_with(later, status="final")["view"] == "newly_named"


def test_subscribers_miss_no_window_across_a_replacement_and_a_failure(cluster: Cluster) -> None:
    meters = Meters(cluster[0])
    meters.save(reading(1, 0, 1), reading(1, 10, 2), progress=at(10))
    with (subscribe(cluster[1], view=meters.view, where="meter < 3", since=at(0)) as messages,
          cluster[0].connect() as connection):
        connection.execute(f"""DECLARE finals CURSOR FOR SELECT kw, window_status
                               FROM subscribe({meters.view}, emit => 'final', since => '{at(0)}')""".encode())
        assert connection.execute("FETCH finals").fetchall() == [(1, "final")]
        first = next_with(messages, status="final")
        provisional = next_with(messages, status="provisional")
        cluster[2].kill()
        cluster[0].sql(f"""CREATE OR REPLACE MATERIALIZED VIEW {meters.view} AS
                           SELECT window_start, window_end, meter, sum(-kw) AS kw, note
                           FROM TUMBLE({meters.table}, ts, '10 seconds') GROUP BY 1, 2, 3, 5""")

        taken_back = next_with(messages, type="window", rows=[])
        assert taken_back["removed"] == provisional["rows"]
        assert [row["kw"] for row in next_with(messages, type="window")["rows"]] == [-2]
        meters.save(reading(1, 20, 4, note="new"), reading(3, 20, 5), progress=at(30))
        finals = [next_with(messages, status="final")["rows"] for _ in range(2)]
        assert [(row["kw"], row["note"]) for [row] in finals] == [(-2, None), (-4, "new")]
        assert [connection.execute("FETCH finals").fetchone() for _ in range(3)] == [
            (-2, "final"), (-4, "final"), (-5, "final")]

    with subscribe(cluster[0], view=meters.view, after=first["cursor"]) as messages:
        assert next_with(messages, type="window")["rows"] == finals[0]
    cluster.run("verify", meters.view)
