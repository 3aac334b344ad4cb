"""What a history says about each record: when it was sent, when it was promised, and whether it is stored."""

from __future__ import annotations

import math
from bisect import bisect_left
from collections import defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from itertools import accumulate
from typing import Any, NamedTuple

from .history import ALLOWED_LATENESS_MS, FEED_TIMEOUT_S, Call, History, Record, Stored, View, Write
from .schema import aggregate


@dataclass(slots=True)
class Fate:
    sent: float = math.inf
    acknowledged: float = math.inf
    late: float = math.inf           # When it was first called late.
    restating: float = math.inf      # When the first restatement that may have moved it began.
    restated: float = math.inf       # When the first one that had to move it returned.
    promised: float = math.inf       # From when every read must see it.
    possible: float = math.inf       # From when a read may see it.
    saved_before: float = math.inf   # An event time that the watermark had not passed when it was saved.


Entry = tuple[Record, Fate]


@dataclass
class Bounds:
    """The records that an answer must count, and those that it may count too."""
    required: list[Record]
    optional: list[Record]

    def admits(self, aggregates: list[Any] | None) -> bool:
        """None stands for a group without a row. Between the bounds, only the count can be judged."""
        if aggregates is None:
            return not self.required
        for records in (self.required, self.required + self.optional):
            if aggregates[0] == len(records):
                return bool(records) and aggregates == aggregate(records)
        return bool(len(self.required) < aggregates[0] < len(self.required) + len(self.optional))

    def __str__(self) -> str:
        return f"{aggregate(self.required) if self.required else 'no row'} and {len(self.optional)} optional"


class Group(NamedTuple):
    """The stored records of one row of a window."""
    entries: list[Entry]
    aggregates: list[Any]
    possible: float        # From when an answer may have them all.


class Rise:
    """When a value that never falls first reached each level."""

    def __init__(self, sightings: Iterable[tuple[float, int]]) -> None:
        ordered = sorted(sightings)
        self._times = [at for at, _ in ordered]
        self._levels = list(accumulate((level for _, level in ordered), max))

    def reached(self, level: int) -> float:
        index = bisect_left(self._levels, level)
        return self._times[index] if index < len(self._times) else math.inf


class Ledger:
    def __init__(self, history: History) -> None:
        self.history = history
        [self.stored] = history.all(Stored)
        self.table = {record.key: record for record in self.stored.records}
        self.views = {view.name: view for view in history.all(View)}
        self.writes = sorted(history.all(Write), key=lambda write: write.start)
        self.fates: dict[Record, Fate] = defaultdict(Fate)
        self._by_time = [(record, self.fates[record])
                         for record in sorted(self.table.values(), key=lambda record: record.ts)]
        self._times = [record.ts for record, _ in self._by_time]
        self._groups: dict[tuple[str, int], dict[int, Group]] = {}
        self._enter_writes()
        self._enter_restatements()
        self._enter_watermarks()
        for record, fate in self.fates.items():
            if fate.restating == math.inf:
                fate.saved_before = min(fate.saved_before, record.ts + ALLOWED_LATENESS_MS)
            fate.promised = min(fate.acknowledged, fate.restated)
            fate.possible = fate.sent if fate.late == math.inf else max(fate.sent, fate.restating)
        self.first_change = min((fate.possible for record, fate in self.fates.items()
                                 if fate.saved_before > record.ts and record.key in self.table),
                                default=math.inf)

    def _enter_writes(self) -> None:
        for write in self.writes:
            for record, outcome in zip(write.records, write.outcomes):
                fate = self.fates[record]
                fate.sent = min(fate.sent, write.start)
                if outcome == "stored":
                    fate.acknowledged = min(fate.acknowledged, write.end)
                elif outcome == "late":
                    fate.late = min(fate.late, write.end)

    def _enter_restatements(self) -> None:
        late = [(record, fate) for record, fate in self.fates.items() if fate.late < math.inf]
        for call in self.calls("restate"):
            for _, fate in self.between(call.since, call.until):
                if call.start < fate.acknowledged:
                    fate.restating = min(fate.restating, call.start)
            for record, fate in late:
                if call.done and call.since <= record.ts < call.until and fate.late < call.start:
                    fate.restated = min(fate.restated, call.end)

    def _enter_watermarks(self) -> None:
        """A feed's progress passes a new record only once that has its outcome."""
        for feed in {write.feed for write in self.writes}:
            progress_before: dict[Record, float] = {}
            progress = -math.inf
            for write, unheld in self.unheld_watermarks(feed):
                for record, outcome in zip(write.records, write.outcomes):
                    limit = max(progress_before.setdefault(record, progress), unheld)
                    if outcome == "stored":
                        self.fates[record].saved_before = min(self.fates[record].saved_before, limit)
                progress = write.most_progress

    def unheld_watermarks(self, feed: str) -> Iterator[tuple[Write, float]]:
        """The feed's writes, each with how far a seal or the feed's timeout may have let the watermark go."""
        seals = self.calls("seal")
        heard_at = self.writes[0].start   # Silence counts only while other feeds deliver.
        timed_out = 0.0
        for write in (write for write in self.writes if write.feed == feed):
            if write.end - heard_at >= FEED_TIMEOUT_S:
                timed_out = write.end * 1000
            yield write, max([timed_out, *(call.until for call in seals if call.start < write.end)])
            if write.settled:
                heard_at = write.start

    def calls(self, procedure: str) -> list[Call]:
        return [call for call in self.history.all(Call) if call.procedure == procedure]

    def between(self, since: int, until: int) -> list[Entry]:
        """The stored records with times in [since, until)."""
        return self._by_time[bisect_left(self._times, since):bisect_left(self._times, until)]

    def bounds(self, entries: Iterable[Entry], start: float, end: float,
               closed_at: float = -math.inf) -> Bounds:
        """For an answer asked for at `start` and received at `end`.

        A closed window, which ends at `closed_at`, must have all that was saved before the watermark passed.
        """
        bounds = Bounds([], [])
        for record, fate in entries:
            if fate.promised < start or fate.saved_before < closed_at:
                bounds.required.append(record)
            elif fate.possible <= end:
                bounds.optional.append(record)
        return bounds

    def groups(self, view: View, window_end: int) -> dict[int, Group]:
        if (view.name, window_end) not in self._groups:
            members = defaultdict(list)
            for entry in self.between(window_end - view.size, window_end):
                member = getattr(entry[0], view.group)
                if entry[0].value >= view.least_value and view.only_member in (None, member):
                    members[member].append(entry)
            self._groups[view.name, window_end] = {
                member: Group(entries, aggregate([record for record, _ in entries]),
                              max(fate.possible for _, fate in entries))
                for member, entries in members.items()}
        return self._groups[view.name, window_end]


def window_ends(view: View, after: int, through: int) -> range:
    return range((after // view.slide + 1) * view.slide, through + 1, view.slide)
