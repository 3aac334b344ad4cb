"""Feeds that resend through other nodes, send what they should not, stall and die."""

from __future__ import annotations

import subprocess
import time
from collections import deque
from collections.abc import Iterable, Sequence
from typing import Any

from .actor import Actor, Run, now_ms
from .client import PARQUET, Failed, time_text
from .history import ALLOWED_LATENESS_MS, FEED_TIMEOUT_S, KILLED, LATENESS_MS, MAX_AHEAD_MS, Record, Write
from .schema import METERS, SITES, VALUES

DISORDER_MS = 500
BATCH_MS_MOST = 3000
PROGRAM_START_S = 0.04
ALL_STORED: dict[str, Any] = {"saved": 0, "aside": [], "unacknowledged": []}


def as_csv(rows: Iterable[Sequence[object]]) -> str:
    return "".join(",".join(map(str, row)) + "\n" for row in rows)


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
    """States its progress, and resends what is unacknowledged before anything newer.

    Only HTTP gives an outcome for each row, so resends go that way however a batch went first.
    """

    via = "http"
    pause_s = 0.05, 0.2

    def __init__(self, run: Run, name: str, rate: int) -> None:
        super().__init__(run, name)
        self.rate = rate
        self.node = self.any_node()
        self.made_until = self.batch_since = run.began

    def __call__(self) -> None:
        for _ in self.ticks(*self.pause_s):
            self.deliver(self.next_batch(), self.via)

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

    def deliver(self, records: list[Record], via: str = "http") -> None:
        # The first request of a batch is sometimes given up early, so that it races its own resend.
        seconds = self.random.choice([0.005, 1, 1, 6, 6, 6])
        while (records := self.send(records, seconds, via)) and not self.run.given_up.wait(0.05):
            self.node, seconds, via = self.any_node(), self.random.choice([1, 1, 6]), "http"

    def send(self, records: list[Record], seconds: float, via: str = "http") -> list[Record]:
        """Makes one request, and returns the records that are left without an outcome."""
        start = time.time()
        try:
            reply = {"http": self.post, "insert": self.insert, "native": self.pipe}[via](records, seconds)
        except Failed as error:
            reply = {"error": str(error)}
        outcomes = outcomes_of(reply, len(records))
        self.run.recorder.add(Write(start, time.time(), self.node, self.name, records, outcomes,
                                    reply.get("saved", 0), *self.progress(via), str(reply.get("error", "")),
                                    via))
        return [record for record, outcome in zip(records, outcomes) if outcome == "unknown"]

    def progress(self, via: str) -> tuple[int | None, int]:
        """The least and the most that the current batch makes of the feed's progress."""
        most = self.made_until - DISORDER_MS
        return most if via == "http" else 0, most

    def post(self, records: list[Record], seconds: float) -> dict[str, Any]:
        path = f"/v1/tables/readings/records?feed={self.name}&on_error=aside&epoch=ms"
        if stated := self.progress("http")[0]:
            path += f"&progress={time_text(stated)}"
        body, media_type = self.body_of(records)
        return self.run.client.post(self.node, path, body, seconds, media_type)[1]

    def body_of(self, records: list[Record]) -> tuple[str | bytes, str]:
        return as_csv([Record._fields, *records]), "text/csv"

    def insert(self, records: list[Record], seconds: float) -> dict[str, Any]:
        values = ", ".join(f"({r.meter}, '{time_text(r.ts)}', {r.site}, {r.value})" for r in records)
        statement = f"SET millrace.feed = '{self.name}'; INSERT INTO readings VALUES {values}"
        self.run.client.sql(self.node, statement, seconds)
        return ALL_STORED

    def pipe(self, records: list[Record], seconds: float) -> dict[str, Any]:
        command = [*self.run.feed_command, "readings", "--name", self.name, "--epoch", "ms", "--keep-open"]
        try:
            done = subprocess.run(command, input=as_csv([Record._fields, *records]), capture_output=True,
                                  text=True, timeout=PROGRAM_START_S + seconds)
        except subprocess.TimeoutExpired as error:
            raise Failed(0, KILLED) from error
        if done.returncode:
            raise Failed(0, f"exit {done.returncode}: {done.stderr[-300:]}")
        return ALL_STORED


class SqlFeed(Feed):
    """Uses INSERT, so its progress comes from its records."""

    via = "insert"

    def progress(self, via: str) -> tuple[int | None, int]:
        return None, self.made_until - LATENESS_MS


class NativeFeed(Feed):
    """Runs `millrace feed` for each batch, and then states its progress with one of the records again."""

    via = "native"
    pause_s = 0.3, 0.6

    def deliver(self, records: list[Record], via: str = "http") -> None:
        super().deliver(records, via)
        super().deliver([self.random.choice(records)])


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
        late = [self.record_at(self.made_until - self.random.randrange(ALLOWED_LATENESS_MS))
                for _ in range(self.random.choice([0, 0, 0, 1, 5]))]
        return [*batch, *late, self.random.choice(odd)]


class ParquetFeed(UntidyFeed):
    """Sends half of its requests as Parquet, so that a record and its resend often differ in their format."""

    TYPES = dict(zip(Record._fields, ["int64()", "timestamp('ms', 'UTC')", "int32()", "int64()"]))
    file = b""

    def send(self, records: list[Record], seconds: float, via: str = "http") -> list[Record]:
        """Writing the file is no part of the request's time."""
        self.file = b""
        if self.run.parquet_peers and not self.run.is_upgrading and self.random.random() < 0.5:
            rows = [(*record,) for record in records]
            self.file = self.run.parquet_peers("by_pyarrow", self.TYPES, rows, row_group_size=50)
        return super().send(records, seconds, via)

    def body_of(self, records: list[Record]) -> tuple[str | bytes, str]:
        return (self.file, PARQUET) if self.file else super().body_of(records)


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
        for _ in self.ticks(*self.pause_s):
            self.deliver(self.next_batch())
            if time.time() > next_lapse:
                if self.random.random() < 0.5:
                    self.send(self.next_batch(), 0.002)
                    self.made_until += DISORDER_MS
                self.run.load_over.wait(self.random.choice([0.3, 0.6, 1.5]) * FEED_TIMEOUT_S)
                next_lapse = time.time() + self.random.uniform(30, 90)
