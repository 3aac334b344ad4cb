"""Only the newest open windows are revised, but a subscriber loses the erased rows of the others too."""

from collections.abc import Callable, Iterator
from typing import Any

import pytest

from harness.cluster import Cluster
from harness.meters import Meters, at, reading, subscribe

SECONDS = 200
STEP = 100


class Copy:
    """The provisional rows that a subscriber has."""

    def __init__(self, messages: Iterator[Any]) -> None:
        self.messages = messages
        self.rows: set[tuple[int, str]] = set()

    def follow_until(self, is_done: Callable[[], bool]) -> None:
        notices = 0
        while not is_done():
            message = next(self.messages)
            notices += message["type"] != "window"
            assert message["type"] != "error" and notices < 40, message
            self.rows -= {(row["meter"], row["ts"]) for row in message.get("removed", [])}
            self.rows |= {(row["meter"], row["ts"]) for row in message.get("rows", [])}


@pytest.mark.parametrize("removal", [
    """CALL erase('{table}', '{{"meter": 1}}'); VACUUM {table}""",
    "CREATE OR REPLACE MATERIALIZED VIEW {view} AS SELECT meter, ts FROM {table} WHERE meter = 2"],
    ids=["erasure", "replacement"])
def test_rows_are_taken_back_from_windows_that_are_no_longer_revised(shared_cluster: Cluster,
                                                                     removal: str) -> None:
    node = shared_cluster[0]
    meters = Meters(node, view=False)
    node.sql(f"ALTER TABLE {meters.table} SET (lateness = '10 minutes')")
    node.sql(f"""CREATE MATERIALIZED VIEW {meters.view} AS
                 SELECT meter, ts FROM {meters.table} WHERE meter < 3""")
    with subscribe(node, view=meters.view, since=at(0)) as messages:
        copy = Copy(messages)
        for end in range(STEP, SECONDS + 1, STEP):
            # Revisions go as far as the median time of the latest records.
            meters.save(*(reading(meter, second) for meter in (1, 2) for second in range(end - STEP, end)),
                        *(reading(meter, end) for meter in range(3, 2000)), feed="f")
            copy.follow_until(lambda: len(copy.rows) == 2 * end)
        for statement in removal.format(table=meters.table, view=meters.view).split(";"):
            node.sql(statement)
        copy.follow_until(lambda: all(meter == 2 for meter, _ in copy.rows))

        # The finals bring back the others.
        node.sql(f"CALL seal('{meters.table}', '{at(SECONDS)}')")
        copy.follow_until(lambda: copy.rows == {(2, at(second)) for second in range(SECONDS)})
