"""Runs the clients against a cluster, and records what they send and get back. It causes no faults."""

from __future__ import annotations

import time
from collections.abc import Callable, Iterable

from .actor import Run, now_ms
from .backups import Archivist
from .books import CREATE_BOOKS, Bookkeeper
from .clerk import Clerk
from .columns import ColumnAdder
from .feeds import DenseFeed, Feed, FrailFeed, NativeFeed, ParquetFeed, SqlFeed
from .grid_copies import GridSubscriber
from .history import CHANGE_DELAY_MOST_S, Stored
from .operators import Caller, Restater, Sealer, ViewMaker
from .readers import Prober, Reader, Sleeper, Subscriber, record_of
from .retention import CREATE_RECENT, RecentFeed, RecentReader, RecentSubscriber
from .schema import (BY_METER, CREATE_SOURCE, CREATE_TABLE, EACH_SECOND, SLIDING, STANDING_VIEWS, TOP_METERS,
                     create_view)
from .streams import Streamer


class Clients:
    """The constructor makes the tables, which must be new, and starts the load."""

    def __init__(self, run: Run, *more_watchers: Callable[[], None]) -> None:
        self._run = run
        self._caller = Caller(run, "main")
        nodes = range(len(run.client.addresses))
        feeds = [kind(run, name, run.rate // 5) for kind, name in [
            (Feed, "north"), (Feed, "south"), (SqlFeed, "sql"), (ParquetFeed, "untidy"), (FrailFeed, "frail"),
            (DenseFeed, "dense")]]
        if run.feed_command:
            feeds.append(NativeFeed(run, "native", run.rate // 5))
        self._run.patiently(lambda: self._create(feeds))
        self.clerk = run.patiently(lambda: Clerk(run, "clerk"))
        self._load = run.start([
            *feeds, ViewMaker(run, "views"), Restater(run, "restater"), Sealer(run, "sealer"),
            RecentFeed(run, "recent_feed"), RecentSubscriber(run, "recent_subscriber"),
            ColumnAdder(run, "columns"), Bookkeeper(run, "bookkeeper"), self.clerk,
            *([] if run.is_upgrading else [Streamer(run, "streamer")]),
            *([Archivist(run, "archivist")] if run.backups else []),
            *(Reader(run, f"reader_{n}", n) for n in nodes), *(Prober(run, f"prober_{n}", n) for n in nodes)])
        new_views = [] if run.is_upgrading else ["high_readings"]
        self._watchers = run.start([
            *more_watchers, *([self.clerk.lake] if self.clerk.lake else []),
            *(GridSubscriber(run, view, n % len(nodes))
              for n, view in enumerate(["meter_days", "total_days", "district_hours", *new_views])),
            *(Subscriber(run, f"on_node_{n}", EACH_SECOND, n) for n in nodes),
            Subscriber(run, "roamer", SLIDING), Subscriber(run, "finals_only", EACH_SECOND, emit="final"),
            Subscriber(run, "wide_roamer", BY_METER, emit="final"), Sleeper(run, "sleeper", BY_METER),
            Subscriber(run, "changes", BY_METER, 0, emit="changes"),
            Subscriber(run, "roaming_changes", SLIDING, emit="changes"),
            Subscriber(run, "top_changes", TOP_METERS, 1, emit="changes"),
            Subscriber(run, "top_roamer", TOP_METERS, emit="final"), RecentReader(run, "recent_reader")])

    def add_watchers(self, *watchers: Callable[[], None]) -> None:
        self._watchers += self._run.start(watchers)

    def finish(self, *meanwhile: Callable[[], None]) -> None:
        """Ends the load, closes the windows and reads everything back. The faults must be over.

        `meanwhile` is run after the load, while the subscribers wait for the last changes.
        """
        self._run.load_over.set()
        self._run.patiently(lambda: self._read_back(meanwhile))

    def _create(self, feeds: Iterable[Feed]) -> None:
        self._caller.insist(CREATE_TABLE)
        if self._caller.insist("SELECT count(*) FROM readings") != [[0]]:
            raise ValueError("the table readings has records: drop it, recent, debits and credits first")
        for statement in [CREATE_SOURCE, *CREATE_RECENT, *CREATE_BOOKS]:
            self._caller.insist(statement)
        for view in STANDING_VIEWS:
            self._run.recorder.add(view)
            self._caller.insist(create_view(view))
        for feed in feeds:
            self._caller.insist(f"CALL open_feed('readings', '{feed.name}')")

    def _read_back(self, meanwhile: Iterable[Callable[[], None]]) -> None:
        for thread in self._load:
            thread.join()
        self._run.changes_due = time.time() + CHANGE_DELAY_MOST_S
        self._watchers += self._run.start([self.clerk.conclude, *meanwhile])
        time.sleep(2)
        sealed = now_ms() - 1000
        self._caller.call_until_done("seal", 0, sealed)
        self._run.sealed = sealed
        records = self._caller.insist("SELECT * FROM readings", 60)
        aside = self._caller.insist("SELECT meter, ts, site, value, aside_reason FROM readings_aside", 60)
        self._run.recorder.add(Stored(sealed, [record_of(row) for row in records],
                                      [(record_of(row), row[4]) for row in aside]))
        for thread in self._watchers:
            thread.join()
