"""Promises 2, 3 and 5, as far as they concern windows."""

from __future__ import annotations

import math
from bisect import bisect_right
from collections import defaultdict
from typing import Any

from .check_records import is_future
from .history import CHANGE_DELAY_MOST_S, History, PassedWrite, Progress, Subscription, View, ViewRead, Window
from .ledger import Ledger, Rise, window_ends
from .schema import AGGREGATES
from .stopwatch import Stopwatch
from .verdict import Verdict

CLOSED = ("final", "restated")
TOTAL = list(AGGREGATES).index("total")


def differences(ledger: Ledger, view: View, window_end: int, rows: list[list[Any]], start: float, end: float,
                final: bool) -> list[str]:
    """How a window's rows differ from every recomputation that an answer of that time could be."""
    groups = ledger.groups(view, window_end)
    got = {row[0]: row[1:] for row in rows}
    found = ["a group is repeated"] if len(got) < len(rows) else []
    if view.top and len(got) > view.top:
        found.append(f"{len(got)} groups are in the top")
    least_total = min(row[TOTAL] for row in got.values()) if len(got) == view.top else -1
    for member in sorted({*groups, *got}):
        group, row = groups.get(member), got.get(member)
        if group and row == group.aggregates and group.possible <= end:
            continue
        bounds = ledger.bounds(group.entries if group else [], start, end, window_end if final else -math.inf)
        is_outranked = row is None and sum(record.value for record in bounds.required) <= least_total
        if not is_outranked and not bounds.admits(row):
            found.append(f"group {member} has {row}, not {bounds}")
    return found


def check_view_reads(ledger: Ledger, verdict: Verdict) -> None:
    """A window must be there once an acknowledged record is within one slide of its end, or later."""
    event_time = Rise((fate.acknowledged, record.ts) for record, fate in ledger.fates.items()
                      if not is_future(record, fate.acknowledged))
    for read in ledger.history.all(ViewRead):
        view = ledger.views[read.view]
        got = {end: (status, rows) for end, status, rows in read.windows}
        where = f"{read.view} on node {read.node} at {read.start}:"
        verdict.expect("5: a view has one status for a window", len(got) == len(read.windows), where)
        due = [end for end in window_ends(view, read.since, read.until)
               if event_time.reached(end - view.slide) < read.start]
        for end in {*due, *got}:
            status, rows = got.get(end, ("absent", []))
            wrong = differences(ledger, view, end, rows, read.start, read.end, status in CLOSED)
            verdict.expect("5: a view sees what was acknowledged", not wrong, where, status, end, wrong)


class Follower:
    """Judges the messages of one subscription, in their order."""

    def __init__(self, ledger: Ledger, verdict: Verdict, subscription: Subscription) -> None:
        self.ledger, self.verdict, self.subscription = ledger, verdict, subscription
        self.view = ledger.views[subscription.view]
        self.through = subscription.since
        self.held: dict[int, Window] = {}
        self.restatement = 0
        self.stopwatch = Stopwatch(ledger.history, subscription.node)

    def on_window(self, window: Window) -> None:
        where = f"{window.subscriber} on node {window.node} at {window.at}: {window.status} {window.end}"
        wrong = differences(self.ledger, self.view, window.end, window.rows, 0, window.at,
                            window.status in CLOSED)
        if window.status == "restated":
            self.on_restated(window, where)
        else:
            self.verdict.expect("3: finals come once each, in order", window.end > self.through, where,
                                "after", self.through)
        if window.status in ("provisional", "incomplete"):
            self.verdict.expect("2: a provisional result counts no record twice", not wrong, where, wrong)
            return
        self.verdict.expect("3: a final equals the recomputation", not wrong, where, wrong)
        if window.restatement is not None:
            self.verdict.expect("3: restatement numbers rise", window.restatement >= self.restatement, where)
            self.restatement = window.restatement
        self.held[window.end] = window
        self.pass_through(window.end, window.at)

    def on_restated(self, window: Window, where: str) -> None:
        """A window that came over an earlier connection, or as changed rows, may come again as it was.

        So may one that a `changed` message has named, once: its subscriber may have read any version of it.
        """
        had = None if window.is_in_doubt else self.held.get(window.end)
        if had and had.connection == window.connection and window.restatement is None:
            is_right = sorted(had.rows) != sorted(window.rows)
        else:
            is_right = self.ledger.first_change < window.at
        self.verdict.expect("3: only a late record changes a final", is_right, where)
        if had and self.subscription.node is not None:
            overdue = differences(self.ledger, self.view, window.end, had.rows,
                                  self.stopwatch.before(window.at, CHANGE_DELAY_MOST_S), window.at, True)
            self.verdict.expect("3: a change comes within 60 s", not overdue, where, overdue)

    def pass_through(self, through: int, at: float) -> None:
        for end in window_ends(self.view, self.through, through):
            missing = end not in self.held and differences(self.ledger, self.view, end, [], 0, at, True)
            self.verdict.expect("3: no final is missing", not missing, self.subscription, end, "at", at)
        self.through = max(self.through, through)

    def on_end(self) -> None:
        sealed = self.ledger.stored.sealed
        self.verdict.expect("3: a subscriber reaches the end", self.through > sealed - self.view.slide,
                            self.subscription, "stopped at", self.through, "of", sealed)
        for end in window_ends(self.view, self.subscription.since, min(sealed, self.through)):
            last = self.held.get(end)
            rows = last.rows if last else []
            wrong = differences(self.ledger, self.view, end, rows, math.inf, math.inf, True)
            self.verdict.expect("3: a subscriber is left with every restatement", not wrong,
                                self.subscription.subscriber, end, last and (last.status, last.at), wrong)


def check_subscriptions(ledger: Ledger, verdict: Verdict) -> None:
    followers = {subscription.subscriber: Follower(ledger, verdict, subscription)
                 for subscription in ledger.history.all(Subscription)}
    for event in ledger.history.events:
        if isinstance(event, Window):
            followers[event.subscriber].on_window(event)
        elif isinstance(event, Progress):
            followers[event.subscriber].pass_through(event.final_through, event.at)
    for follower in followers.values():
        if follower.subscription.to_the_end:
            follower.on_end()


def check_running_writes(history: History, verdict: Verdict) -> None:
    for write in history.all(PassedWrite):
        verdict.expect("3: a final names the running writes that it did not wait for",
                       (write.feed or "(unnamed write or transaction)") in (write.missing_feeds or ""), write)


def check_missing_feeds(ledger: Ledger, verdict: Verdict) -> None:
    """A window that closes ahead of a feed's progress names the feed, unless a seal closed it."""
    starts, progress = defaultdict(list), defaultdict(list)
    for write in ledger.writes:
        starts[write.feed].append(write.start)
        progress[write.feed].append(write.most_progress)
    seals = ledger.calls("seal")
    for window in ledger.history.all(Window):
        sealed = any(seal.start < window.at and window.end <= seal.until for seal in seals)
        if window.status != "final" or sealed:
            continue
        passed = [feed for feed in starts
                  if progress[feed][max(0, bisect_right(starts[feed], window.at) - 1)] < window.end]
        verdict.expect("3: a final names the feeds that it did not wait for",
                       set(passed) <= set(window.missing_feeds), window.subscriber, window.end,
                       "at", window.at, "names", window.missing_feeds, "of", passed)
