"""A live pipe goes on when its table is altered, since it cannot send anything again."""

import subprocess

import pytest

from harness.cluster import PROGRAM, Cluster, eventually
from harness.meters import Meters, StrictMeters, at, ndjson, reading


def pipe_across(meters: Meters, change: str, later: list[object], *flags: str,
                **first: object) -> tuple[int, int]:
    """Sends one record before the change and others after. Gives the exit status and how many are saved."""
    command = [str(PROGRAM), "feed", meters.table, "--cluster", meters.node.address, *flags]
    with subprocess.Popen(command, stdin=subprocess.PIPE, bufsize=0) as feed:
        assert feed.stdin
        feed.stdin.write(ndjson([reading(1, 0) | first]).encode())
        eventually(meters.count)
        meters.node.sql(f"ALTER TABLE {meters.table} {change}")
        feed.communicate(ndjson(later).encode())
    return feed.returncode, meters.count()


@pytest.mark.parametrize("zone", ["UTC", "Asia/Dubai"])
@pytest.mark.parametrize("gains_column", [False, True])
def test_only_a_pipe_of_times_with_offsets_outlasts_a_change_of_zone(shared_cluster: Cluster, zone: str,
                                                                     gains_column: bool) -> None:
    change = "SET (zone = 'Asia/Tokyo')" + ", ADD COLUMN volts int" * gains_column
    for time, outcome in (at(0), (0, 2)), (at(0).removesuffix("Z"), (1, 1)):
        meters = Meters(shared_cluster[0], f", zone = '{zone}'", view=False)
        later = {"meter": 2, "ts": time, "volts" if gains_column else "kw": 230}
        assert pipe_across(meters, change, [later]) == outcome


@pytest.mark.parametrize("options", ["", ", open_column = 'extra'"])
def test_a_pipe_takes_up_a_new_column(shared_cluster: Cluster, options: str) -> None:
    meters = StrictMeters(shared_cluster[0], options, view=False)
    later: list[object] = [reading(2, 0), reading(3, 0, volts=230), reading(4, 0, volts="n/a"), reading(5, 0)]
    assert pipe_across(meters, "ADD COLUMN volts int", later, "--on-error", "aside") == (0, 4)
    assert meters.node.sql(f"SELECT meter, volts FROM {meters.table} WHERE volts > 0") == [(3, 230)]
    assert meters.aside() == [("invalid",)]


def test_a_pipe_ends_only_at_a_field_that_is_still_no_column(shared_cluster: Cluster) -> None:
    for field, outcome in ("volts", (0, 2)), ("amps", (1, 1)):
        meters = Meters(shared_cluster[0], view=False)
        assert pipe_across(meters, "ADD COLUMN volts int", [reading(2, 0) | {field: 1}]) == outcome


def test_a_pipe_keeps_a_value_that_does_not_fit_the_column_of_its_old_field(shared_cluster: Cluster) -> None:
    meters = StrictMeters(shared_cluster[0], ", open_column = 'extra'", view=False)
    later: list[object] = [reading(2, 0, volts="n/a"), reading(3, 0, volts=230)]
    assert pipe_across(meters, "ADD COLUMN volts int", later, "--on-error", "aside", volts=229)[0] == 0
    assert meters.node.sql(f"SELECT volts FROM {meters.table} WHERE meter = 3") == [(230,)]
    # It is invalid if the feed had heard of the column by then.
    stored = meters.node.sql(f"SELECT meter FROM {meters.table} WHERE extra ->> 'volts' = 'n/a'")
    assert len(stored + meters.aside()) == 1
