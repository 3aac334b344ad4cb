"""Streams that are still running when their table's feed moves past the window that they write to."""

from __future__ import annotations

import time
from collections.abc import Iterator
from contextlib import suppress

from .actor import Actor
from .client import Failed, time_text
from .history import PassedWrite

MINUTE_MS = 60_000
PATH = "/v1/tables/streamed/records?epoch=ms&feed="


class Streamer(Actor):
    """Each round has a minute of its own. Only its feed `f` moves the watermark."""

    passed: PassedWrite | None = None

    def __call__(self) -> None:
        self.insist("""CREATE TABLE IF NOT EXISTS streamed (id int, ts timestamptz, PRIMARY KEY (id, ts))
                       WITH (event_time = 'ts', partitions = 2)""")
        self.insist("""CREATE MATERIALIZED VIEW IF NOT EXISTS streamed_minutes AS SELECT window_end, count(*)
                       FROM TUMBLE(streamed, ts, '1 minute') GROUP BY 1""")
        for minute, _ in enumerate(self.ticks(0.2, 1), 100):
            start, node, feed = minute * MINUTE_MS, self.any_node(), self.random.choice(["", "", "f"])
            self.passed = None
            with suppress(Failed):
                self.run.client.post(self.any_node(), f"{PATH}f&progress={time_text(start)}",
                                     f"id,ts\n0,{start}\n", 6)
                _, reply = self.run.client.post(node, PATH + feed, self.rows(minute, node, feed), 30)
                # So it was running all the while.
                if reply.get("saved") == 2 and self.passed:
                    self.run.recorder.add(self.passed)

    def rows(self, minute: int, node: int, feed: str) -> Iterator[bytes]:
        start, end = minute * MINUTE_MS, (minute + 1) * MINUTE_MS
        is_history = self.random.random() < 0.5
        final = f"""SELECT missing_feeds FROM streamed_minutes
                    WHERE window_end = '{time_text(end)}' AND window_status = 'final'"""
        yield f"id,ts\n{minute},{0 if is_history else start}\n".encode()
        if any(self.shows(f"SELECT 1 FROM streamed WHERE id = {minute}") for _ in range(5)):
            with suppress(Failed):
                self.run.client.post(self.any_node(), f"{PATH}f&progress={time_text(end)}", "", 2)
            time.sleep(self.random.uniform(0.3, 2))
            if rows := self.shows(final):
                self.passed = PassedWrite(time.time(), node, feed, is_history, rows[0][0])
        yield f"{minute},{start + 1}\n".encode()

    def shows(self, query: str) -> list[list[str | None]] | None:
        time.sleep(0.02)
        return self.attempt(self.any_node(), query, 2)
