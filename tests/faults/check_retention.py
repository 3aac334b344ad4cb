"""Retention removes what is old and nothing else, whatever a minority of clocks say."""

from __future__ import annotations

from .history import RECENT_VIEW_SIZE_MS, RETENTION_MS, RecentFinal, RecentRead, RecentWrite, RollupRead
from .ledger import Ledger, Rise
from .verdict import Verdict

CLOCK_ERROR_MS = 1000    # Between the cluster's clock and the recording machine's.


def oldest_kept(at: float) -> float:
    return at * 1000 - RETENTION_MS + CLOCK_ERROR_MS


def check_retention(ledger: Ledger, verdict: Verdict) -> None:
    writes, reads = ledger.history.all(RecentWrite), ledger.history.all(RecentRead)
    if not writes:
        return
    first = writes[0].since
    spoiled = set()   # The ends of seconds of which a record came too late to be kept.
    for write in writes:
        for ts, reason in write.aside:
            verdict.expect("1: a record is set aside for a true reason",
                           reason == "expired" and ts < oldest_kept(write.end), ts, reason, "at", write.end)
            spoiled.add(ts // 1000 * 1000 + 1000)
    acknowledged = Rise((write.end, write.until) for write in writes if write.settled)
    for read in reads:
        check_read(read, first, acknowledged, spoiled, verdict)
    for rollup in ledger.history.all(RollupRead):
        check_rollup(rollup, first, acknowledged, spoiled, verdict)
    for final in ledger.history.all(RecentFinal):
        check_final(final, first, spoiled, verdict)
    verdict.expect("1: retention removes what is old", any(read.lacks(first) for read in reads), reads[-1:])


def check_read(read: RecentRead, first: int, acknowledged: Rise, spoiled: set[int], verdict: Verdict) -> None:
    counts = dict(read.counts)
    since = max(first, int(oldest_kept(read.end))) // 1000 * 1000 + 1000
    for end in {*counts, *range(since, int(read.start * 1000), 1000)}:
        count, sent = counts.get(end, 0), min(read.size, end - first)
        where = f"node {read.node} at {read.start}: {count} of {sent} in {read.size} ms before {end}"
        verdict.expect("2: a recent record counts once", count <= sent, where)
        if acknowledged.reached(end) >= read.start:
            continue
        if end - read.size >= oldest_kept(read.end):
            verdict.expect("1: retention keeps what is recent", count == sent, where)
        elif read.by_view and spoiled.isdisjoint(range(end, end - read.size, -1000)):
            verdict.expect("3: a view shows no window that retention cut", count in (0, sent), where)


def check_rollup(read: RollupRead, first: int, acknowledged: Rise, spoiled: set[int],
                 verdict: Verdict) -> None:
    counts = dict(read.counts)
    ends = range(first // 1000 * 1000 + 1000, int(read.start * 1000), 1000)
    wrong = [(end, counts.get(end)) for end in ends
             if acknowledged.reached(end) < read.start and end not in spoiled
             and counts.get(end) != min(1000, end - first)]
    verdict.expect("3: a roll-up outlives its records", not wrong and len(counts) == len(read.counts),
                   f"node {read.node} at {read.start}:", wrong)


def check_final(final: RecentFinal, first: int, spoiled: set[int], verdict: Verdict) -> None:
    owed = final.after + 1000
    if final.window is None:
        verdict.expect("3: only retention ends a subscription",
                       not final.after or owed - RECENT_VIEW_SIZE_MS < oldest_kept(final.at), final)
        return
    end, count = final.window
    if spoiled.isdisjoint(range(end, end - RECENT_VIEW_SIZE_MS, -1000)):
        verdict.expect("3: retention cuts no final", count == min(RECENT_VIEW_SIZE_MS, end - first), final)
    if end < owed:
        verdict.expect("3: a window comes again only as restated", final.status == "restated", final)
    elif final.after:
        verdict.expect("3: retention makes no subscriber skip a final",
                       spoiled.issuperset(range(owed, end, 1000)), final)
