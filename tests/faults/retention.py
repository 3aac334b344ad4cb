"""A second table, whose records expire during the run. It gets one a millisecond, so counts say all."""

from __future__ import annotations

import time

from .actor import Actor, now_ms
from .client import Failed, succeeded, time_of, time_text
from .feeds import BATCH_MS_MOST, as_csv, outcomes_of
from .history import (LATENESS_MS, RECENT_VIEW_SIZE_MS, RETENTION_MS, RecentFinal, RecentRead, RecentWrite,
                      RollupRead)

CREATE_RECENT = [
    f"""CREATE TABLE IF NOT EXISTS recent (meter int, ts timestamptz, second_end bigint,
                                           PRIMARY KEY (meter, ts))
        WITH (event_time = 'ts', partitions = 4, lateness = '{LATENESS_MS} milliseconds',
              retention = '{RETENTION_MS} milliseconds')""",
    f"""CREATE MATERIALIZED VIEW IF NOT EXISTS recent_counts AS SELECT window_start, window_end, count(*) AS n
        FROM HOP(recent, ts, INTERVAL '1 second', INTERVAL '{RECENT_VIEW_SIZE_MS} milliseconds')
        GROUP BY window_start, window_end""",
    """CREATE MATERIALIZED VIEW IF NOT EXISTS recent_rollup WITH (retention = '1 year') AS
       SELECT window_end, count(*) AS n FROM TUMBLE(recent, ts, INTERVAL '1 second') GROUP BY window_end"""]


class RecentFeed(Actor):
    def __call__(self) -> None:
        since = self.run.began
        for _ in self.ticks(0.1, 0.4):
            until = min(now_ms(), since + BATCH_MS_MOST)
            while not self.send(since, until) and not self.run.given_up.wait(0.05):
                pass
            since = until

    def send(self, since: int, until: int) -> bool:
        # Meter 0 is dense enough for components, which retention then deletes.
        rows = [(0 if ts % 10 else ts // 10 % 50, ts, ts // 1000 * 1000 + 1000) for ts in range(since, until)]
        path = f"/v1/tables/recent/records?feed=only&on_error=aside&epoch=ms&progress={time_text(until)}"
        body = as_csv([("meter", "ts", "second_end"), *rows])
        start, node, reply = time.time(), self.any_node(), dict[str, object]()
        try:
            status, reply = self.run.client.post(node, path, body, self.random.choice([0.005, 1, 1, 6]))
            succeeded(status, reply)
        except Failed as error:
            self.note_refusal(start, node, f"POST {path}", error)
        outcomes = outcomes_of(reply, len(rows))
        aside = [(ts, each) for ts, each in enumerate(outcomes, since) if each not in ("stored", "unknown")]
        settled = "unknown" not in outcomes
        self.run.recorder.add(RecentWrite(start, time.time(), since, until, settled, aside))
        return settled


class RecentReader(Actor):
    """Goes on after the load until it has seen records go, since faults can hold retention back."""

    def __call__(self) -> None:
        seen_gone = False
        while not (seen_gone and self.run.load_over.is_set()) and not self.run.given_up.wait(0.3):
            if read := self.read(self.any_node(), by_view=self.random.random() < 0.5):
                self.run.recorder.add(read)
                seen_gone |= read.lacks(self.run.began)
            if self.random.random() < 0.2:
                self.read_rollup(self.any_node())
        while not self.read_rollup(self.any_node()) and not self.run.given_up.wait(0.5):
            pass

    def read_rollup(self, node: int) -> bool:
        start = time.time()
        rows = self.attempt(node, "SELECT window_end, n FROM recent_rollup", self.random.choice([1, 1, 15]))
        if rows is not None:
            self.run.recorder.add(RollupRead(start, node, [(time_of(end), count) for end, count in rows]))
        return rows is not None

    def read(self, node: int, by_view: bool) -> RecentRead | None:
        statement = ("SELECT window_end, n FROM recent_counts" if by_view
                     else "SELECT second_end, count(*) FROM recent GROUP BY second_end")
        start = time.time()
        if (rows := self.attempt(node, statement, self.random.choice([1, 1, 1, 15]))) is None:
            return None
        counts = [(time_of(end) if by_view else end, count) for end, count in rows]
        return RecentRead(start, time.time(), node, RECENT_VIEW_SIZE_MS if by_view else 1000, by_view, counts)


class RecentSubscriber(Actor):
    """Resumes by cursor after pauses, some so long that retention takes the windows that it is owed."""

    cursor = ""
    after = 0

    def __call__(self) -> None:
        while not self.run.load_over.wait(self.random.choice([0, 0.01, 0.1, 0.8, 1.3]) * RETENTION_MS / 1000):
            start, stay_s, node = time.time(), self.random.uniform(1, 5), self.any_node()
            try:
                self.listen(node, start + stay_s)
            except Failed as error:
                if "72000" in str(error):
                    self.run.recorder.add(RecentFinal(time.time(), self.after, None))
                    self.cursor, self.after = "", 0
                else:
                    self.note_refusal(start, node, "subscribe recent_counts", error)

    def listen(self, node: int, leave_at: float) -> None:
        path = "/v1/subscribe?view=recent_counts&emit=final" + (self.cursor and f"&after={self.cursor}")
        for message in self.run.client.stream(node, path, silence_s=5):
            if message["type"] == "error":
                raise Failed(200, message["error"])
            if message["type"] == "window":
                end, count = time_of(message["window_end"]), sum(row["n"] for row in message["rows"])
                self.run.recorder.add(RecentFinal(time.time(), self.after, (end, count), message["status"]))
                self.cursor, self.after = message["cursor"], max(self.after, end)
            if time.time() > leave_at:
                return
