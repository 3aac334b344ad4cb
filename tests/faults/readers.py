"""Ad-hoc readers, and subscribers that resume by cursor."""

from __future__ import annotations

import time
from abc import ABC, abstractmethod
from itertools import groupby
from typing import Any

from .actor import Actor, Run, now_ms
from .client import Failed, succeeded, time_of, time_text
from .history import Count, Progress, Record, Subscription, TableRead, View, ViewRead, Window, with_changes
from .schema import AGGREGATES, METERS, SITES, STANDING_VIEWS

VIEW_COLUMNS = ["member", *AGGREGATES]
# The same rows, grouped and sorted on disk. A record that is counted twice fails the HAVING, and is missed.
SPILLING = ("SET work_mem = '1kB'; SELECT * FROM ({}) AS chosen "
            "GROUP BY value, site, ts, meter HAVING count(*) = 1 ORDER BY value")


def record_of(row: list[Any]) -> Record:
    return Record(row[0], time_of(row[1]), row[2], row[3])


def row_of(fields: dict[str, Any]) -> list[Any]:
    return [value for column, value in fields.items() if column in VIEW_COLUMNS]


def selection(column: str, value: int, since: int, until: int) -> str:
    return (f"SELECT * FROM readings WHERE {column} = {value} "
            f"AND ts >= '{time_text(since)}' AND ts < '{time_text(until)}'")


class Reader(Actor):
    """Stays with one node, so that it also asks a node that is cut off or has just come back."""

    def __init__(self, run: Run, name: str, node: int) -> None:
        super().__init__(run, name)
        self.node = node

    def __call__(self) -> None:
        reads = [self.read_meter, self.read_site, self.count, self.read_view, self.read_what_is_there,
                 self.read_with_spills, self.export]
        for _ in self.ticks(0.1, 0.35):
            self.random.choices(reads, weights=[4, 2, 1, 2, 1, 1, 0.5])[0]()

    def period(self, length: int) -> tuple[int, int]:
        """Mostly the newest records, else any."""
        until = now_ms() + 1000
        if self.random.random() < 0.3:
            until = self.random.randint(self.run.began, until)
        return until - length, until

    def ask(self, statement: str) -> list[list[Any]] | None:
        return self.attempt(self.node, statement, self.random.choice([1, 1, 1, 15]))

    def read_meter(self) -> None:
        meter = self.random.choice([0, self.random.randrange(METERS), self.random.randrange(METERS)])
        self.read_table("meter", meter, *self.period(20_000 if meter else 1300))

    def read_site(self) -> None:
        self.read_table("site", self.random.randrange(SITES), *self.period(1500))

    def read_with_spills(self) -> None:
        self.read_table("site", self.random.randrange(SITES), *self.period(1500), form=SPILLING)

    def read_table(self, column: str, value: int, since: int, until: int, form: str = "{}") -> None:
        start = time.time()
        rows = self.ask(form.format(selection(column, value, since, until)))
        if rows is not None:
            self.run.recorder.add(TableRead(start, time.time(), self.node, since, until, column, value,
                                            [record_of(row) for row in rows]))

    def read_what_is_there(self) -> None:
        """An answer may then lack records, but only with a warning."""
        start, site, (since, until) = time.time(), self.random.randrange(SITES), self.period(1500)
        statement = f"SET millrace.allow_incomplete = on; {selection('site', site, since, until)}"
        try:
            reply = succeeded(*self.run.client.post(self.node, "/v1/sql", statement,
                                                    self.random.choice([1, 15])))
        except Failed as error:
            return self.note_refusal(start, self.node, statement, error)
        self.run.recorder.add(TableRead(start, time.time(), self.node, since, until, "site", site,
                                        [record_of(row) for row in reply["rows"]],
                                        whole=not reply["warnings"]))

    def export(self) -> None:
        if self.run.is_upgrading or not self.run.parquet_peers:
            return
        start, site, (since, until) = time.time(), self.random.randrange(SITES), self.period(1500)
        statement, seconds = selection("site", site, since, until), self.random.choice([1, 15])
        try:
            file = self.run.client.export(self.node, statement, seconds)
        except Failed as error:
            return self.note_refusal(start, self.node, statement, error)
        end, (_, rows) = time.time(), self.run.parquet_peers("read_by_pyarrow", file)
        self.run.recorder.add(TableRead(start, end, self.node, since, until, "site", site,
                                        [record_of([row[0], row[1].isoformat(), *row[2:]]) for row in rows]))

    def count(self) -> None:
        start = time.time()
        if rows := self.ask("SELECT count(*) FROM readings WHERE value >= 0"):
            self.run.recorder.add(Count(start, time.time(), self.node, rows[0][0]))

    def read_view(self) -> None:
        view = self.random.choices(STANDING_VIEWS, [5, 4, 1, 2, 2])[0]
        since, until = self.period(4000)
        # With a condition on groups, saved windows are read though the mergers hold them too.
        of_all_groups = "member >= -1 AND" if self.node % 2 else ""
        start = time.time()
        rows = self.ask(f"SELECT window_end, window_status, {', '.join(VIEW_COLUMNS)} FROM {view.name} "
                        f"WHERE {of_all_groups} window_end > '{time_text(since)}' "
                        f"AND window_end <= '{time_text(until)}'")
        if rows is not None:
            windows = [(time_of(end), status, [row[2:] for row in group])
                       for (end, status), group in groupby(sorted(rows), lambda row: row[:2])]
            self.run.recorder.add(ViewRead(start, time.time(), self.node, view.name, since, until, windows))


class Prober(Reader):
    """Asks for one partition at a time and hardly waits, since a leader that is cut off knows in a second."""

    def __call__(self) -> None:
        for _ in self.ticks(0.02, 0.1):
            self.read_table("meter", self.random.randrange(1, METERS), now_ms() - 5000, now_ms())

    def ask(self, statement: str) -> list[list[Any]] | None:
        return self.attempt(self.node, statement, 0.1)


class Listener(Actor, ABC):
    """Resumes a subscription by its cursor. Unless it has a `node`, it moves to another every few seconds."""

    def __init__(self, run: Run, name: str, view_name: str, since: int, node: int | None, emit: str) -> None:
        super().__init__(run, name)
        self.view_name, self.since, self.node, self.emit = view_name, since, node, emit
        self.client = run.client
        self.cursor = ""
        self.connections = 0

    @abstractmethod
    def finished(self) -> bool: ...

    @abstractmethod
    def on_changed(self, start: int, end: int) -> None: ...

    @abstractmethod
    def on_window(self, node: int, message: dict[str, Any], rows: list[list[Any]],
                  removed: list[int]) -> None: ...

    def on_progress(self, node: int, message: dict[str, Any]) -> None:
        pass

    def keep_listening(self) -> None:
        while not self.finished():
            start, node = time.time(), self.any_node() if self.node is None else self.node
            try:
                self.listen(node)
            except Failed as error:
                self.note_refusal(start, node, f"subscribe {self.view_name}", error)
                time.sleep(0.2)

    def stay_s(self) -> float:
        return self.random.uniform(1, 15) if self.node is None else float("inf")

    def listen(self, node: int) -> None:
        position = f"after={self.cursor}" if self.cursor else f"from={time_text(self.since)}"
        leave_at = time.time() + self.stay_s()
        self.connections += 1
        rows: list[list[Any]] = []
        removed: list[int] = []
        for message in self.client.stream(
                node, f"/v1/subscribe?view={self.view_name}&emit={self.emit}&{position}", silence_s=5):
            if message["type"] == "error":
                raise Failed(200, message["error"])
            if message["type"] == "progress":
                self.on_progress(node, message)
            elif message["type"] == "changed":
                self.on_changed(time_of(message["window_start"]), time_of(message["window_end"]))
            else:
                rows += map(row_of, message["rows"])
                removed += [row["member"] for row in message.get("removed", [])]
                if not message["more"]:
                    self.on_window(node, message, rows, removed)
                    rows, removed = [], []
            self.cursor = message.get("cursor") or self.cursor
            if self.finished() or time.time() > leave_at:
                return


class Subscriber(Listener):
    """Follows one view of `readings` to the end."""

    def __init__(self, run: Run, name: str, view: View, node: int | None = None, emit: str = "all") -> None:
        super().__init__(run, name, view.name, run.began - 60_000, node, emit)
        self.view = view
        self.end_seen = 0
        self.held: dict[int, dict[int, list[Any]]] = {}   # The rows of each window, by group.
        self.is_in_doubt: dict[int, bool] = {}            # As in Window, for each that has come.

    def __call__(self) -> None:
        self.follow(to_the_end=True)

    def follow(self, to_the_end: bool) -> None:
        self.run.recorder.add(Subscription(self.name, self.view.name, self.since, self.node, to_the_end))
        self.keep_listening()

    def finished(self) -> bool:
        return self.run.given_up.is_set() or (self.end_seen >= 3 and time.time() > self.run.changes_due)

    def on_changed(self, start: int, end: int) -> None:
        self.is_in_doubt |= {had: True for had in self.is_in_doubt if start < had <= end}

    def on_progress(self, node: int, message: dict[str, Any]) -> None:
        through = time_of(message["final_through"])
        self.end_seen += self.run.sealed is not None and through > self.run.sealed - self.view.slide
        self.run.recorder.add(Progress(time.time(), node, self.name, self.view.name,
                                       time_of(message["watermark"]), through, message["waiting_for"]))

    def on_window(self, node: int, message: dict[str, Any], rows: list[list[Any]],
                  removed: list[int]) -> None:
        end = time_of(message["window_end"])
        if self.emit == "changes":
            self.held[end] = with_changes(self.held.get(end, {}), message["whole"], rows, removed)
            rows = rows if message["whole"] else list(self.held[end].values())
        self.run.recorder.add(Window(time.time(), node, self.name, self.view.name, end, message["status"],
                                     rows, message["missing_feeds"], self.connections,
                                     message.get("restatement"), self.is_in_doubt.get(end, False)))
        self.is_in_doubt[end] = False


class Sleeper(Subscriber):
    """Stops reading for up to a minute or two, with its connection open."""

    def stay_s(self) -> float:
        return float("inf")

    def on_progress(self, node: int, message: dict[str, Any]) -> None:
        super().on_progress(node, message)
        if self.random.random() < 0.05:
            self.run.load_over.wait(self.random.uniform(10, 120))
