"""Subscribers that want only some of a view's rows, over HTTP and with `millrace watch`."""

import json
from contextlib import ExitStack
from typing import Any
from urllib.parse import urlencode

import pytest

from harness.cluster import Cluster
from harness.meters import Meters, at, next_with, reading, subscribe


def loads(rows: list[Any]) -> dict[int, float]:
    return {row["meter"]: row["kw"] for row in rows}


def test_each_operator_gets_one_meter_and_resumes_after_a_failure(cluster: Cluster) -> None:
    meters = Meters(cluster[0])

    def close_window(start: int) -> None:
        meters.save(*(reading(meter, start, start + meter) for meter in range(100)), progress=at(start + 10))

    def follow(node: int, meter: int, **where_from: str) -> Any:
        return open_ones.enter_context(subscribe(cluster[node], view=meters.view, emit="final",
                                                 where=f"meter = {meter}", **where_from))

    with ExitStack() as open_ones:
        operators = [follow(2, number // 2, since=at(0)) for number in range(40)]
        close_window(0)
        firsts = [next_with(messages, type="window") for messages in operators]
        assert [loads(final["rows"]) for final in firsts] == [{n // 2: n // 2} for n in range(40)]
        cluster[2].kill()
        close_window(10)
        operators = [follow(1, meter, after=firsts[0]["cursor"]) for meter in range(20)]
        close_window(20)
        for meter, messages in enumerate(operators):
            for start in 10, 20:
                assert loads(next_with(messages, type="window")["rows"]) == {meter: start + meter}

    where = "meter IN (3, 5) AND kw > 14 -- A comment."
    watched = cluster.run("watch", meters.view, "--where", where, "--emit", "final", "--from", at(0),
                          "--finals", 3, "--json")
    finals = [message for message in map(json.loads, watched.stdout.splitlines()) if "rows" in message]
    assert finals[0]["rows"] == [] and finals[0]["cursor"] == firsts[0]["cursor"]
    assert [(row["meter"], row["kw"]) for final in finals for row in final["rows"]] == cluster[0].sql(
        f"SELECT meter, kw FROM {meters.view} WHERE {where}\n ORDER BY window_end, meter")


def test_a_row_that_stops_passing_is_removed(shared_cluster: Cluster) -> None:
    meters = Meters(shared_cluster[0])
    with subscribe(shared_cluster[1], view=meters.view, where="kw < 5", since=at(0)) as messages:
        meters.save(reading(1, 1, 4), reading(2, 1, 9), progress=at(0))
        assert loads(next_with(messages, type="window")["rows"]) == {1: 4}
        meters.save(reading(1, 2, 3), progress=at(0))
        revision = next_with(messages, type="window")
        assert (revision["rows"], loads(revision["removed"])) == ([], {1: 4})


def test_an_error_in_a_filter_fails_only_its_window_for_its_subscriber(shared_cluster: Cluster) -> None:
    meters = Meters(shared_cluster[0])
    meters.save(reading(1, 0, 0), reading(1, 10, 1), progress=at(20))
    with (subscribe(shared_cluster[1], view=meters.view, where="1 / kw > 0", since=at(0)) as filtered,
          subscribe(shared_cluster[1], view=meters.view, since=at(0)) as plain):
        assert next_with(filtered, status="failed")["error"]["code"] == "22012"
        assert loads(next_with(filtered, type="window")["rows"]) == {1: 1}
        assert next_with(plain, type="window")["status"] == "final"


@pytest.mark.parametrize("where, code", [
    ("feeder = 1", "42703"), ("meter", "42804"), ("meter =", "42601"), ("true; SELECT 1", "42601"),
    ("true) UNION SELECT WHERE (true", "42601"), ("true ORDER BY 1", "42601"), ("sum(kw) > 1", "42803"),
    ("meter IN (SELECT 1)", "0A000"), ("meter = (SELECT 1)", "0A000"), ("window_end < now()", "0A000"),
    ("meter = $1", "42P02")])
def test_a_bad_filter_is_refused_at_once(shared_cluster: Cluster, where: str, code: str) -> None:
    view = Meters(shared_cluster[0]).view
    response = shared_cluster[1].http("/v1/subscribe?" + urlencode({"view": view, "where": where}))
    assert (response.status, response.json()["error"]["code"]) == (400, code)
    watched = shared_cluster.run("watch", view, "--where", where, check=False)
    assert watched.returncode != 0 and response.json()["error"]["message"] in watched.stderr
