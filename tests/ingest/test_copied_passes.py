"""A first pass of the hour that comes twice, sent twice, is never taken for the second."""

import pytest

from harness.cluster import Cluster, Response
from harness.meters import Meters


@pytest.fixture
def meters(shared_cluster: Cluster) -> Meters:
    return Meters(shared_cluster[0], ", zone = 'Europe/Berlin', allowed_lateness = 'forever'", view=False,
                  partitions=1)


def night(meter: int, *passes: list[int]) -> list[dict[str, object]]:
    """Each pass has its loads at even steps."""
    loads = [(f"02:{60 * step // len(each):02}", kw) for each in passes for step, kw in enumerate(each)]
    return [{"meter": meter, "ts": f"2025-10-26 {time}", "kw": kw}
            for time, kw in [("01:45", 0), *loads, ("03:00", 0), ("03:15", 0)]]


def send(meters: Meters, records: list[dict[str, object]], stated: str = "in_order") -> Response:
    parameters = {"repeated_hour": stated} if stated else {}
    responses = (meters.send(*records, **parameters) for _ in range(10))
    return next(response for response in responses if response.status != 503)


@pytest.mark.parametrize("stated", ["", "first"])
def test_a_copied_first_pass_is_not_stored_as_the_second_among_sound_meters(meters: Meters,
                                                                            stated: str) -> None:
    copied = night(1, [11, 23, 37, 41], [11, 23, 37, 41])
    sound = night(2, [1, 2, 3, 4], [5, 6, 7, 8])
    send(meters, [record for pair in zip(copied, sound) for record in pair], stated)
    second_pass = meters.node.sql(f"""SELECT kw FROM {meters.table} WHERE meter = 1
                                      AND ts >= '2025-10-26 01:00Z' AND ts < '2025-10-26 02:00Z'""")
    assert second_pass == []
    assert meters.count() == 14 or not stated


def test_two_passes_that_differ_within_a_quarter_of_an_hour_are_stored(meters: Meters) -> None:
    assert send(meters, night(1, [0] * 12, [0, 0, 7] + [0] * 9)).status == 200
    response = send(meters, night(2, [0] * 12, [0, 7, 0] + [0] * 9))
    assert response.status == 200, response.json()


def test_a_meter_may_repeat_its_values_by_chance_in_input_by_meter(meters: Meters) -> None:
    nights = [night(meter, [1, 2], [1, meter]) for meter in range(20)]
    assert send(meters, nights[0] + nights[1]).status == 200   # The next is the one.
    response = send(meters, [record for each in nights for record in each])
    assert response.status == 200, response.json()
