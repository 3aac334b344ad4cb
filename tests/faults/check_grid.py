"""Promises 1, 3 and 5 on the grid, where corrections, erasures, dimensions and retention meet."""

from __future__ import annotations

import math
from collections import Counter, defaultdict
from dataclasses import replace
from typing import Any

from .history import CHANGE_DELAY_MOST_S, Delivery, GridFollower, GridRead, GridWindow, History, with_changes
from .stopwatch import Stopwatch
from .verdict import Verdict

Held = list[tuple[float, dict[int, list[Any]]]]   # What a follower had of one window, and from when.


def check_reads(history: History, verdict: Verdict) -> None:
    for read in history.all(GridRead):
        rule = "1: a restored grid" if read.change == "restore" else "5: a read of the grid"
        verdict.expect(f"{rule} equals its model", not read.missing + read.unexpected, read.relation, "after",
                       read.change, "at", read.at, "retained from", read.retained_from, "lacks",
                       sorted(read.missing)[:8], "and has", sorted(read.unexpected)[:8])
    verdict.notes.append(f"reads of the grid: {dict(Counter(read.change for read in history.all(GridRead)))}")


def heard_at(held: Held, versions: list[GridWindow]) -> float:
    """When the follower first had any of these, once that one was being made."""
    untils = [at for at, _ in held[1:]] + [math.inf]
    for (at, by_group), until in zip(held, untils):
        rows = sorted(by_group.values())
        for version in versions:
            if version.start < until and version.rows == rows:
                return max(at, version.start)
    return math.inf


def check_followers(history: History, verdict: Verdict) -> None:
    for follower in history.all(GridFollower):
        held: dict[int, Held] = defaultdict(lambda: [(0, {})])
        for each in history.all(Delivery):
            if each.publication == follower.name:
                rows = with_changes(held[each.end][-1][1], each.whole, each.rows, each.removed)
                held[each.end].append((each.at, rows))
        versions = defaultdict(list)
        for version in history.all(GridWindow):
            if version.view == follower.view:
                allowed = [row for row in version.rows if not follower.is_restricted or row[0] % 2 == 0]
                versions[version.window_end].append(replace(version, rows=allowed))
        stopwatch, delays = Stopwatch(history, follower.node), [0.0]
        for end in sorted({*held, *versions}):
            last: list[list[list[int]]] = [[]]
            for place, version in enumerate(versions[end]):
                # A replacement sends no final again, but any later message is by the new query.
                if version.change == "replace_views":
                    last.append(version.rows)
                    continue
                last = [version.rows]
                due = max(version.end, follower.began)
                delays.append(stopwatch.between(due, heard_at(held[end], versions[end][place:])))
                verdict.expect("3: a change comes within 60 s", delays[-1] <= CHANGE_DELAY_MOST_S,
                               f"{delays[-1]:.1f} s:", follower, version)
            at, rows = held[end][-1]
            verdict.expect("3: a follower of the grid is left with its view", sorted(rows.values()) in last,
                           follower, end, "has", rows, "since", at, "and not", last)
        verdict.notes.append(f"{len(delays) - 1} changes reached {follower.name} within {max(delays):.1f} s")
