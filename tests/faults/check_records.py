"""Promises 1, 2 and 5, as far as they concern single records."""

from __future__ import annotations

import math
from bisect import bisect_left, bisect_right
from collections import Counter

from .history import (ALLOWED_LATENESS_MS, MAX_AHEAD_MS, Count, History, NamedWrite, Record, SummarizedRead,
                      TableRead)
from .ledger import Ledger
from .verdict import Verdict


def is_future(record: Record, at: float) -> bool:
    return record.ts > at * 1000 + MAX_AHEAD_MS


def check_table(ledger: Ledger, verdict: Verdict) -> None:
    for record, fate in ledger.fates.items():
        if fate.acknowledged < math.inf:
            verdict.expect("1: an acknowledged record is stored", ledger.table.get(record.key) == record,
                           record, fate)
        if fate.restated < math.inf:
            verdict.expect("1: restate moves late records", record.key in ledger.table, record, fate)
    copies = Counter(record.key for record in ledger.stored.records)
    ended = max((write.end for write in ledger.writes), default=math.inf)
    for record in ledger.table.values():
        verdict.expect("6: no record from the future is stored",
                       not is_future(record, min(ledger.fates[record].acknowledged, ended)), record)
        verdict.expect("2: a key is stored once", copies[record.key] == 1, record)
        verdict.expect("2: a stored record was sent, and not set aside",
                       ledger.fates[record].possible < math.inf, record, ledger.fates[record])


def check_outcomes(ledger: Ledger, verdict: Verdict) -> None:
    aside = {record for record, _ in ledger.stored.aside}
    for write in ledger.writes:
        repeats = 0
        for record, outcome in zip(write.records, write.outcomes):
            fate = ledger.fates[record]
            repeats += outcome == "stored" and fate.acknowledged < write.start
            if outcome in ("stored", "unknown"):
                continue
            stored = ledger.table.get(record.key)
            right = {"late": fate.promised > write.start,
                     "conflict": stored is not None and stored != record,
                     "future": record.ts > write.start * 1000 + MAX_AHEAD_MS / 2}.get(outcome)
            verdict.expect("1: a record is set aside for a true reason", right, outcome, record, fate)
            verdict.expect("1: a record set aside is kept", record in aside or stored == record, record)
        if repeats:
            verdict.expect("2: a record is not saved twice",
                           write.saved <= write.outcomes.count("stored") - repeats, write)


def check_summaries(history: History, verdict: Verdict) -> None:
    for read in history.all(SummarizedRead):
        verdict.expect("5: summaries follow every change", read.shown == read.expected, read)


def check_added_columns(ledger: Ledger, verdict: Verdict) -> None:
    for write in ledger.history.all(NamedWrite):
        if write.status == 200:
            verdict.expect("1: a new column has the value that was acknowledged",
                           write.stored == write.value, write)
        elif write.status:
            verdict.expect("6: an error says to try again", write.status in (429, 503), write)


def check_lateness(ledger: Ledger, verdict: Verdict) -> None:
    """A record within the allowed lateness of its feed's progress is late only by a seal or a timeout."""
    for feed in {write.feed for write in ledger.writes}:
        for write, unheld in ledger.unheld_watermarks(feed):
            for record, outcome in zip(write.records, write.outcomes):
                if outcome == "late":
                    verdict.expect("3: the watermark waits for a feed",
                                   record.ts + ALLOWED_LATENESS_MS < max(write.most_progress, unheld),
                                   feed, record, "was late at", write.end, "on node", write.node)


def check_table_reads(ledger: Ledger, verdict: Verdict) -> None:
    for read in ledger.history.all(TableRead):
        wanted = (entry for entry in ledger.between(read.since, read.until)
                  if getattr(entry[0], read.column) == read.value)
        bounds = ledger.bounds(wanted, read.start, read.end)
        seen = set(read.records)
        missed, strange = set(bounds.required) - seen, seen.difference(bounds.required, bounds.optional)
        where = f"node {read.node} at {read.start}:"
        if read.whole:
            rule = "1: a backup holds" if read.restored else "5: a read sees"
            verdict.expect(f"{rule} what was acknowledged", not missed, where, len(missed), missed)
        verdict.expect("5: a read sees only what stays stored, once",
                       not strange and len(seen) == len(read.records), where, strange)


def check_counts(ledger: Ledger, verdict: Verdict) -> None:
    fates = [ledger.fates[record] for record in ledger.table.values()]
    promised, possible = sorted(fate.promised for fate in fates), sorted(fate.possible for fate in fates)
    for read in ledger.history.all(Count):
        least, most = bisect_left(promised, read.start), bisect_right(possible, read.end)
        verdict.expect("5: a count is within its bounds", least <= read.count <= most, read, least, most)
