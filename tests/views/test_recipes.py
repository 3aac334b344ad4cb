"""Runs the SQL of docs/guide/recipes.md on a few meters, and checks every answer."""

import re
from collections import Counter
from datetime import datetime, timedelta, timezone
from pathlib import Path
from typing import NamedTuple
from zoneinfo import ZoneInfo

from harness.cluster import Cluster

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


def test_every_recipe_gives_the_right_answer(cluster: Cluster) -> None:
    blocks = re.findall(r"```sql\n(.*?)```", PAGE.read_text(), re.DOTALL)
    create_table, *statements = "".join(blocks).split(";\n")[:-1]
    now = datetime.now(timezone.utc)
    end = now.replace(minute=now.minute // 5 * 5, second=0, microsecond=0)
    readings = readings_before(end)
    with cluster[0].connect() as connection:
        connection.execute(create_table.encode())
        with connection.cursor().copy("COPY readings FROM STDIN") as copy:
            for reading in readings:
                copy.write_row(reading)
        connection.execute("CALL seal('readings', %s)", [end])
        answers = [cursor.fetchall() for statement in statements
                   if (cursor := connection.execute(statement.encode())).description]
    load, outages, top, alarm, long_silent, consumption, bill, monthly = answers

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
        months[local_day(reading.ts).replace(day=1)] += reading.load_kw // 60 * (reading.district_id == 0)
    assert monthly == list(months.items())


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
