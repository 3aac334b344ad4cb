"""Records that are corrected by version, then updated, deleted or erased, and then replayed."""

from __future__ import annotations

import json
import time
from collections.abc import Callable
from dataclasses import replace

from .actor import Actor, now_ms
from .client import Failed, time_text
from .history import VERSIONS, Correction

# An erasure refuses the replays of records from before it, by a clock that may be a few seconds behind ours.
AGE_MS = 5000
KEYS_AT_ONCE = 10
PATIENCE_S = 15
VACUUM_CHANCE = 0.05


class Corrector(Actor):
    def __call__(self) -> None:
        self.insist("""CREATE TABLE IF NOT EXISTS corrected (id bigint, ts timestamptz, value int,
                         version int NOT NULL, PRIMARY KEY (id, ts))
                       WITH (event_time = 'ts', version_column = 'version', lateness = '1 second',
                             partitions = 2)""")
        self.insist("""CREATE MATERIALIZED VIEW IF NOT EXISTS corrected_by_id WITH (retention = '1 day') AS
                       SELECT window_end, id, sum(value)::int AS value
                       FROM TUMBLE(corrected, ts, '10 seconds') GROUP BY 1, 2""")
        made = [correction for _ in self.ticks(0.2, 1) for correction in self.correct(now_ms() - AGE_MS)]
        stored: dict[int, list[int]] = {}
        for key, value in self.insist("SELECT id, value FROM corrected"):
            stored.setdefault(key, []).append(value)
        elsewhere = {key for key, in self.insist(
            "SELECT id FROM corrected_aside UNION SELECT id FROM corrected_by_id")}
        for each in made:
            self.run.recorder.add(
                replace(each, stored=stored.get(each.key, []), shown_elsewhere=each.key in elsewhere))

    def correct(self, at_ms: int) -> list[Correction]:
        keys = range(at_ms, at_ms + KEYS_AT_ONCE)
        lines = [f"{key},{time_text(at_ms)},{version},{version}\n"
                 for key in keys for version in range(1, VERSIONS + 1)]
        self.random.shuffle(lines)
        body = "id,ts,value,version\n" + "".join(lines)
        these = f"WHERE ts = '{time_text(at_ms)}'"

        self.repeat(lambda: self.send(body))
        updated = self.change(f"UPDATE corrected SET value = value * 10, version = version + 1 {these}")
        self.repeat(lambda: self.change(f"DELETE FROM corrected {these} AND id % 2 = 0"))
        erased = json.dumps([{"id": key} for key in keys if key % 3 == 0])
        self.repeat(lambda: self.change(f"CALL erase('corrected', '{erased}')"))
        if self.random.random() < VACUUM_CHANCE:
            self.change("SET statement_timeout = '5s'; VACUUM corrected")
        self.repeat(lambda: self.send(body))
        return [Correction(time.time(), key, updated, key % 2 == 0, key % 3 == 0) for key in keys]

    def repeat(self, succeeds: Callable[[], bool]) -> None:
        while not succeeds():
            if self.run.given_up.wait(0.5):
                raise TimeoutError(f"{self.name} never got through")

    def send(self, body: str, table: str = "corrected") -> bool:
        path = f"/v1/tables/{table}/records?on_error=aside"
        try:
            return self.run.client.post(self.any_node(), path, body, PATIENCE_S)[0] in (200, 207)
        except Failed:
            return False

    def change(self, statement: str) -> bool:
        """False if it is not known to have taken effect."""
        try:
            self.run.client.sql(self.any_node(), statement, PATIENCE_S)
        except Failed:
            return False
        return True
