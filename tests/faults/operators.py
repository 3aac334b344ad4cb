"""Clients that change things: they create and drop views, restate and seal."""

from __future__ import annotations

import time

from .actor import Actor, Run, now_ms
from .client import time_text
from .history import ALLOWED_LATENESS_MS, Call, View
from .readers import Subscriber
from .schema import VALUES, create_view


class Visitor(Subscriber):
    """Follows a view from before it was created, for a few seconds."""

    def __init__(self, run: Run, view: View) -> None:
        super().__init__(run, f"{view.name}_visitor", view)
        self.since = now_ms() - self.random.randrange(60_000)
        self.leave_at = time.time() + self.random.uniform(2, 15)

    def finished(self) -> bool:
        return time.time() > self.leave_at


class ViewMaker(Actor):
    def __call__(self) -> None:
        for number, _ in enumerate(self.ticks(0, 3)):
            slide = self.random.choice([1000, 2000, 3000, 5000])
            view = View(f"passing_{number}", slide, slide * self.random.choice([1, 2, 5]), "site",
                        self.random.choice([0, VALUES // 4, self.random.randrange(VALUES // 2)]))
            self.run.recorder.add(view)
            self.insist(create_view(view))
            Visitor(self.run, view).follow(to_the_end=False)
            self.insist(f"DROP MATERIALIZED VIEW IF EXISTS {view.name}")


class Caller(Actor):
    def call(self, procedure: str, since: int, until: int) -> bool:
        times = ", ".join(f"timestamptz '{time_text(bound)}'" for bound in (since, until) if bound)
        start = time.time()
        done = self.attempt(self.any_node(), f"CALL {procedure}('readings', {times})") is not None
        self.run.recorder.add(Call(start, time.time(), procedure, since, until, done))
        return done

    def call_until_done(self, procedure: str, since: int, until: int) -> None:
        while not self.call(procedure, since, until):
            if self.run.given_up.wait(0.5):
                raise TimeoutError(f"{procedure} never got through")


class Restater(Caller):
    def __call__(self) -> None:
        for _ in self.ticks(5, 20):
            if self.run.is_upgrading:   # It is refused until then.
                continue
            since = now_ms() - self.random.randrange(ALLOWED_LATENESS_MS, 60_000)
            self.call_until_done("restate", since, since + self.random.randrange(500, 4000))


class Sealer(Caller):
    """Moves the watermark past feeds that are stuck, which tempts windows to close without a majority."""

    def __call__(self) -> None:
        for _ in self.ticks(5, 25):
            self.call("seal", 0, now_ms() - 2000)
