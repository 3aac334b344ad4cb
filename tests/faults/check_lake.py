"""What the manual promises of a lake, checked record by record against the changes of the grid."""

from __future__ import annotations

import math
from bisect import bisect_right
from collections import Counter, defaultdict
from collections.abc import Iterator
from typing import NamedTuple

from .history import CHANGE_DELAY_MOST_S, LAKE_PERIOD_MS, History, LakeChange, LakeOpening, LakeRead, Vacuum
from .stopwatch import Stopwatch
from .verdict import Verdict

Key = tuple[int, int]   # A meter and a time.


class State(NamedTuple):
    """A value that a record was given, or None if it was removed."""
    value: int | None
    possible: float    # From when the lake may have it.
    due: float         # From when the lake's time for it runs. It is infinite if the lake may go without.
    purged: float      # When a VACUUM returned that had to bring it to the lake.
    is_initial: bool   # It was made before its period closed, so the period's first files have it.


ABSENT = State(None, 0, 0, 0, True)


def period_end(ts: int) -> int:
    return ts - ts % LAKE_PERIOD_MS + LAKE_PERIOD_MS


def states_of_records(history: History, opening: LakeOpening) -> dict[Key, list[State]]:
    """Only those of closed periods can be in the lake."""
    changes = history.all(LakeChange)
    seals = [change.sealed for change in changes]
    states: dict[Key, list[State]] = defaultdict(lambda: [ABSENT])
    for place, change in enumerate(changes):
        purged = min((each.end for each in history.all(Vacuum)
                      if change.erasure and change.end < each.start), default=math.inf)
        for meter, ts, value in change.records:
            closing = bisect_right(seals, period_end(ts) - 1)
            if closing < len(changes):
                last = changes[max(place, closing)]
                possible, due = max(last.start, opening.start), max(last.end, opening.end)
                states[meter, ts].append(State(value, possible, due, purged, place <= closing))
        if change.erasure:   # It may also reach records that have expired, but are still on the nodes' disks.
            meter, before = change.erasure
            for key, so_far in states.items():
                if key[0] == meter and key[1] < before and so_far[-1].value is not None:
                    so_far.append(State(None, change.start, math.inf, math.inf, False))
    return states


def lake_at_each_read(history: History) -> Iterator[tuple[LakeRead, dict[Key, list[int]], set[Key]]]:
    """With each read come the values that all files have for each record, and the records that it read."""
    files: dict[str, list[list[int]]] = {}
    shown: dict[Key, list[int]] = defaultdict(list)
    for read in history.all(LakeRead):
        touched = set[Key]()
        for name, rows in read.files.items():
            for meter, ts, value in files.get(name, []):
                shown[meter, ts].remove(value)
                touched.add((meter, ts))
            files[name] = rows or []
            for meter, ts, value in files[name]:
                shown[meter, ts].append(value)
                touched.add((meter, ts))
        yield read, shown, touched


def check_lake(history: History, verdict: Verdict) -> None:
    for opening in history.all(LakeOpening):
        states, stopwatch = states_of_records(history, opening), Stopwatch(history, None)
        reached = Counter[Key]()   # The earliest of a record's states that the lake can now be at.
        unborn = sorted(((state.possible, key) for key in states for state in states[key][1:]), reverse=True)
        awaited = set[Key]()
        delay_most = 0.0
        for read, shown, touched in lake_at_each_read(history):
            deleted = [name for name, rows in read.files.items() if rows is None]
            verdict.expect("lake: no file is deleted", not deleted, deleted, "at", read.start)
            while unborn and unborn[-1][0] < read.end:
                awaited.add(unborn.pop()[1])
            for key in sorted(awaited | touched):
                evidence = key, "is", shown[key], "at", read.start, "and has been", states[key]
                verdict.expect("lake: a reader sees no record twice", len(shown[key]) <= 1, *evidence)
                value = shown[key][0] if shown[key] else None
                places = [place for place, state in enumerate(states[key])
                          if place >= reached[key] and state.value == value and state.possible < read.end]
                verdict.expect("lake: a file has only what the table had, and never goes back", places,
                               *evidence)
                if not places:
                    awaited.discard(key)
                    continue
                reached[key] = places[0]
                lacking = [state for state in states[key][places[-1] + 1:] if state.due < math.inf]
                due = min((state.due for state in lacking), default=math.inf)
                delay = stopwatch.between(due, read.start) if due < read.start else 0
                delay_most = max(delay_most, delay)
                verdict.expect("lake: a change reaches the files", delay <= CHANGE_DELAY_MOST_S, *evidence)
                verdict.expect("lake: VACUUM waits for an erasure to reach the files",
                               value is None or all(read.start < each.purged for each in lacking), *evidence)
                verdict.expect("lake: a period that is called complete has its records",
                               period_end(key[1]) > read.complete_before
                               or not any(state.is_initial for state in lacking), *evidence)
                if read.is_last:
                    verdict.expect("lake: in the end it equals the table", not lacking, *evidence)
                if not lacking:
                    awaited.discard(key)
        reads = history.all(LakeRead)
        verdict.expect("lake: it can be read at the end", any(read.is_last for read in reads))
        verdict.notes.append(f"{len(reads)} reads of the lake found {sum(len(read.files) for read in reads)} "
                             f"new files, and none lacked a change for over {delay_most:.1f} s")
