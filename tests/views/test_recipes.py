"""Runs the SQL of docs/guide/recipes.md on a few meters, and checks every answer."""

import re
from collections import Counter
from collections.abc import Callable
from datetime import datetime, timedelta, timezone
from pathlib import Path
from typing import Any, NamedTuple
from zoneinfo import ZoneInfo

from harness.cluster import Cluster, Node
from harness.meters import at

PAGE = Path(__file__).parents[2] / "docs/guide/recipes.md"
MINUTE = timedelta(minutes=1)
SILENT_MINUTES = {18: 80, 19: 30}


class Reading(NamedTuple):
    meter_id: int
    ts: datetime
    transformer_id: int
    feeder_id: int
    district_id: int
    load_kw: int
    register_kwh: int
    status: str


def readings_before(end: datetime) -> list[Reading]:
    """A few days' worth, then each of the last 90 minutes. Meters 0, 4 and 8 lose their power at the end."""
    midnight = (end - local_day(end - 10_000 * MINUTE)) // MINUTE
    return [Reading(meter, end - ago * MINUTE, meter, meter % 10, meter % 4, 60 * meter, 10**6 - ago * meter,
                    "outage" if meter in (0, 1, 4, 8) and ago < 3 else "ok")
            for ago in sorted({*range(60_000, 100, -1000), midnight, *range(90, 0, -1)}, reverse=True)
            for meter in range(20) if ago >= SILENT_MINUTES.get(meter, 0)]


def local_day(time: datetime) -> datetime:
    return time.astimezone(ZoneInfo("Europe/Berlin")).replace(hour=0, minute=0, fold=0)


def statements_under(heading: str) -> list[str]:
    section = re.findall(rf"^#+ {heading}\n(.*?)(?:^#|\Z)", PAGE.read_text(), re.DOTALL | re.MULTILINE)[0]
    return "".join(re.findall(r"```sql\n(.*?)```", section, re.DOTALL)).split(";\n")[:-1]


class Kitchen:
    """The page's table, whose watermark is at `end`."""

    def __init__(self, node: Node, readings: Callable[[datetime], list[Reading]]) -> None:
        now = datetime.now(timezone.utc)
        self.node, self.end = node, now.replace(minute=now.minute // 5 * 5, second=0, microsecond=0)
        self.readings = readings(self.end)
        self.follow("A utility's usual jobs")
        with node.connect() as connection:
            with connection.cursor().copy("COPY readings FROM STDIN") as copy:
                for reading in self.readings:
                    copy.write_row(reading)
            connection.execute("CALL seal('readings', %s)", [self.end])

    def follow(self, *headings: str) -> list[list[tuple[Any, ...]]]:
        """Runs those recipes, and gives the answers of their queries."""
        with self.node.connect() as connection:
            return [cursor.fetchall() for heading in headings for statement in statements_under(heading)
                    if (cursor := connection.execute(statement.encode())).description]


def test_each_recipe_is_named_here() -> None:
    headings = re.findall(r"^## (.*)", PAGE.read_text(), re.MULTILINE)
    tests = "".join(path.read_text() for path in Path(__file__).parent.glob("*.py"))
    assert [heading for heading in headings if f'"{heading}"' not in tests] == []


def test_recipes_for_rows_and_prices(cluster: Cluster) -> None:
    kitchen = Kitchen(cluster[0], readings_before)
    end = kitchen.end
    overloads, latest, costs = kitchen.follow("Every reading that is out of bounds", "The latest reading",
                                              "Time-of-use prices")
    assert overloads == [(17, end - ago * MINUTE, 1020) for ago in (1, 2)]
    assert latest == [(4, end - MINUTE, "outage"), (19, end - 30 * MINUTE, "ok")]
    days: Counter[datetime] = Counter()
    for began in (reading.ts - MINUTE for reading in kitchen.readings if reading.meter_id == 1):
        days[local_day(began)] += 40 if 7 <= began.astimezone(ZoneInfo("Europe/Berlin")).hour <= 21 else 20
    assert costs == list(days.items())


def test_recipes_for_what_is_missing(cluster: Cluster) -> None:
    gaps = {5: range(31, 41), 6: [*range(22, 24), *range(40, 49)]}   # In minutes before the end.
    kitchen = Kitchen(cluster[0], lambda end: [
        Reading(meter, end - ago * MINUTE, 0, 0, 0, ago, 0, "ok")
        for ago in range(120, 0, -1) for meter in (4, 5, 6) if ago not in gaps.get(meter, [])])
    end = kitchen.end
    silence, incomplete, filled = kitchen.follow("Silence that is reported once", "Completeness",
                                                 "Filling gaps")
    assert silence == [(5, end - 30 * MINUTE, True), (5, end - 29 * MINUTE, False)]

    assert sorted(incomplete) == [(5, 10), (6, 11)]
    assert len(filled) == 61
    for minute, load, is_estimated in filled:
        ago = (end - minute) // MINUTE
        known = next(earlier for earlier in range(max(ago, 1), 120) if earlier not in gaps[6])
        assert (load, is_estimated) == (known, known != ago)


def test_the_recipe_for_commands(cluster: Cluster) -> None:
    *definitions, query = statements_under("Unanswered commands")
    for statement in definitions:
        cluster[0].sql(statement)
    delays = [0.5, 29.9, 30, 30.1, 45, None]
    for id_ in range(42):
        delay = delays[id_ % 6]
        answer = f", ({id_}, '{at(1.5 * id_ + delay)}', 'answered')" if delay else ""
        cluster[0].sql(f"INSERT INTO commands VALUES ({id_}, '{at(1.5 * id_)}', 'sent'){answer}")
    cluster[0].sql(f"CALL seal('commands', '{at(200)}')")
    assert cluster[0].sql(query) == [(id_, datetime.fromisoformat(at(1.5 * id_)))
                                     for id_ in range(42) if id_ % 6 >= 3]


def test_recipes_for_windows(cluster: Cluster) -> None:
    kitchen = Kitchen(cluster[0], readings_before)
    end, readings = kitchen.end, kitchen.readings
    load, outages, top, alarm, long_silent, consumption, bill, monthly = kitchen.follow(
        "Load per feeder", "Outages per district", "Top transformers", "Silent meters",
        "Consumption from registers", "Bills at changing prices", "Monthly totals")

    assert load == [(end - ago * MINUTE, 60 * (7 + 17)) for ago in range(3)]
    assert outages == [(0, 3)]
    assert top == [(meter, 60 * meter) for meter in range(17, 7, -1)]
    assert alarm == [(19, end - 30 * MINUTE)]
    assert long_silent == [(18, end - 80 * MINUTE)]

    registers = {local_day(reading.ts - MINUTE): reading.register_kwh
                 for reading in readings if reading.meter_id == 1}
    values = list(registers.values())
    assert consumption == list(zip(registers, [None, *(b - a for a, b in zip(values, values[1:]))]))

    assert bill == [(30 * sum(reading.meter_id == 1 for reading in readings),)]
    months: Counter[datetime] = Counter()
    for reading in readings:
        month = local_day(reading.ts - MINUTE).replace(day=1)
        months[month] += reading.load_kw // 60 * (reading.district_id == 0)
    assert monthly == list(months.items())


def test_the_bills_and_the_totals_put_a_reading_in_the_same_month(cluster: Cluster) -> None:
    table = re.findall(r"```sql\n(.*?)```", PAGE.read_text(), re.DOTALL)[0]
    views = statements_under("Bills at changing prices")[:-1] + statements_under("Monthly totals")[:-1]
    for statement in table, *views:
        cluster[0].sql(statement)
    cluster[0].sql("""INSERT INTO readings (meter_id, ts, district_id, load_kw)
                      VALUES (1, date_trunc('month', now(), 'Europe/Berlin'), 0, 60)""")
    [billed] = cluster[0].sql("SELECT month FROM bills")
    assert cluster[0].sql("SELECT month FROM monthly_energy") == [billed]


def test_the_top_and_the_alarm_show_restated_windows(cluster: Cluster) -> None:
    statements = "".join(re.findall(r"```sql\n(.*?)```", PAGE.read_text(), re.DOTALL)).split(";\n")
    now = datetime.now(timezone.utc)
    end = now.replace(minute=now.minute // 5 * 5, second=0, microsecond=0)
    insert = "INSERT INTO readings VALUES (%s, %s, %s, %s, %s, %s, %s, %s)"
    with cluster[0].connect() as connection:
        connection.execute(statements[0].encode())
        top, read_top, alarm, read_alarm = (text.encode() for text in statements
                                            if "top_transformers" in text or "gone_silent" in text)
        connection.execute(insert, Reading(1, end - 40 * MINUTE, 1, 0, 0, 15, 0, "ok"))
        connection.execute(top)
        connection.execute(alarm)
        connection.execute("CALL seal('readings', %s)", [end])
        connection.execute("SET millrace.on_error = 'aside'")
        for ago in 20, 1:
            connection.execute(insert, Reading(2, end - ago * MINUTE, 2, 0, 0, 30, 0, "ok"))
        connection.execute("CALL restate('readings', %s, %s)", [end - 60 * MINUTE, end])
        assert connection.execute(read_top).fetchone() == (2, 2)
        assert (1, end - 40 * MINUTE) in connection.execute(read_alarm).fetchall()
