"""Feeds that resend through other nodes, send what they should not, stall and die."""

from __future__ import annotations

import time
from collections import deque
from typing import Any

from .actor import Actor, Run, now_ms
from .client import Failed, time_text
from .history import FEED_TIMEOUT_S, LATENESS_MS, MAX_AHEAD_MS, Record, Write
from .schema import METERS, SITES, VALUES

DISORDER_MS = 500
BATCH_MS_MOST = 3000


def outcomes_of(reply: dict[str, Any], rows: int) -> list[str]:
    if "saved" not in reply:
        return ["unknown"] * rows
    outcomes = ["stored"] * rows
    for aside in reply["aside"]:
        outcomes[aside["row"] - 1] = aside["reason"]
    for row in reply["unacknowledged"]:
        outcomes[row - 1] = "unknown"
    return outcomes


class Feed(Actor):
    """States its progress, and resends what is unacknowledged before anything newer."""

    def __init__(self, run: Run, name: str, rate: int) -> None:
        super().__init__(run, name)
        self.rate = rate
        self.node = self.any_node()
        self.made_until = self.batch_since = run.began

    def __call__(self) -> None:
        for _ in self.ticks(0.05, 0.2):
            self.deliver(self.next_batch())

    def next_batch(self) -> list[Record]:
        self.batch_since, self.made_until = self.made_until, min(now_ms(), self.made_until + BATCH_MS_MOST)
        return self.new_records()

    def new_records(self) -> list[Record]:
        count = 5 + self.rate * (self.made_until - self.batch_since) // 1000
        return [self.record_at(self.random.randint(self.batch_since - DISORDER_MS, self.made_until))
                for _ in range(count)]

    def record_at(self, ts: int) -> Record:
        return Record(self.random.randrange(METERS), ts, self.random.randrange(SITES),
                      self.random.randrange(VALUES))

    def deliver(self, records: list[Record]) -> None:
        # The first request of a batch is sometimes given up early, so that it races its own resend.
        seconds = self.random.choice([0.005, 1, 1, 6, 6, 6])
        while (records := self.send(records, seconds)) and not self.run.given_up.wait(0.05):
            self.node, seconds = self.any_node(), self.random.choice([1, 1, 6])

    def send(self, records: list[Record], seconds: float) -> list[Record]:
        """Makes one request, and returns the records that are left without an outcome."""
        start = time.time()
        try:
            reply = self.request(records, seconds)
        except Failed as error:
            reply = {"error": str(error)}
        outcomes = outcomes_of(reply, len(records))
        self.run.recorder.add(Write(start, time.time(), self.node, self.name, records, outcomes,
                                    reply.get("saved", 0), *self.progress(), str(reply.get("error", ""))))
        return [record for record, outcome in zip(records, outcomes) if outcome == "unknown"]

    def progress(self) -> tuple[int, int]:
        """The least and the most that the current batch makes of the feed's progress."""
        return self.made_until - DISORDER_MS, self.made_until - DISORDER_MS

    def request(self, records: list[Record], seconds: float) -> dict[str, Any]:
        return self.post(records, seconds, f"&progress={time_text(self.progress()[0])}")

    def post(self, records: list[Record], seconds: float, parameters: str = "") -> dict[str, Any]:
        path = f"/v1/tables/readings/records?feed={self.name}&on_error=aside&epoch=ms{parameters}"
        body = "".join(",".join(map(str, row)) + "\n" for row in [Record._fields, *records])
        return self.run.client.post(self.node, path, body, seconds)[1]


class SqlFeed(Feed):
    """Uses INSERT, so its progress comes from its records. SQL gives no outcome by row, so HTTP resends."""

    insert_next = True

    def next_batch(self) -> list[Record]:
        self.insert_next = True
        return super().next_batch()

    def progress(self) -> tuple[int, int]:
        # The median is of a second of requests, each of which may be a whole batch behind the next.
        behind = 2000 if now_ms() - self.made_until < 1000 else 20 * BATCH_MS_MOST
        return self.batch_since - DISORDER_MS - LATENESS_MS - behind, self.made_until - LATENESS_MS

    def request(self, records: list[Record], seconds: float) -> dict[str, Any]:
        if not self.insert_next:
            return self.post(records, seconds)
        self.insert_next = False
        values = ", ".join(f"({r.meter}, '{time_text(r.ts)}', {r.site}, {r.value})" for r in records)
        statement = f"SET millrace.feed = '{self.name}'; INSERT INTO readings VALUES {values}"
        self.run.client.sql(self.node, statement, seconds)
        return {"saved": 0, "aside": [], "unacknowledged": []}


class UntidyFeed(Feed):
    """Also sends old records again, with the same values and with others, and late and future ones."""

    def __init__(self, run: Run, name: str, rate: int) -> None:
        super().__init__(run, name, rate)
        self.earlier: deque[Record] = deque(maxlen=100_000)

    def next_batch(self) -> list[Record]:
        batch = super().next_batch()
        self.earlier.extend(batch[:1])
        again = self.random.choice(self.earlier)
        odd = [again, again, again._replace(value=self.random.randrange(VALUES)),
               self.record_at(self.made_until - self.random.randrange(30_000)),
               self.record_at(self.made_until + 1000 * MAX_AHEAD_MS)]
        return [*batch, self.random.choice(odd)]


class DenseFeed(UntidyFeed):
    """Gives one meter 900 records a second, since only so dense a partition writes components."""

    def new_records(self) -> list[Record]:
        return [self.record_at(ts) for ts in range(self.batch_since, self.made_until) if ts % 10]

    def record_at(self, ts: int) -> Record:
        return super().record_at(ts)._replace(meter=0)


class FrailFeed(Feed):
    """Now and then dies in a request, or stalls, for less or more than the feed timeout."""

    def __call__(self) -> None:
        next_lapse = time.time() + self.random.uniform(20, 60)
        for _ in self.ticks(0.05, 0.2):
            self.deliver(self.next_batch())
            if time.time() > next_lapse:
                if self.random.random() < 0.5:
                    self.send(self.next_batch(), 0.002)
                    self.made_until += DISORDER_MS
                self.run.load_over.wait(self.random.choice([0.3, 0.6, 1.5]) * FEED_TIMEOUT_S)
                next_lapse = time.time() + self.random.uniform(30, 90)
