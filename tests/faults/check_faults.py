"""The promises that depend on what was broken when: the 5 seconds of promise 3, and promises 4 and 6."""

from __future__ import annotations

from collections import defaultdict
from collections.abc import Iterator

from .history import (Breakdown, Count, Fault, Outage, Progress, Refusal, Subscription, TableRead, Window,
                      Write)
from .ledger import Ledger, Rise
from .verdict import Verdict

FINAL_DELAY_MOST_S = 5
WRITE_REFUSAL_MOST_S, READ_REFUSAL_MOST_S = 5, 10


def check_outages(ledger: Ledger, verdict: Verdict) -> None:
    history = ledger.history
    reads: list[TableRead | Count] = [*history.all(Count), *history.all(TableRead)]
    for outage in history.all(Outage):
        if outage.partitions == "perhaps":
            continue
        closed = [(window.subscriber, window.end) for window in history.all(Window)
                  if window.status == "final" and outage.start * 1000 < window.end and window.at < outage.end]
        verdict.expect("4: nothing turns final without a majority", not closed, outage, closed)
        answered = [(read.node, read.start) for read in reads
                    if outage.start < read.start and read.end < outage.end
                    and (outage.partitions == "all" or isinstance(read, Count) or read.column != "meter")]
        verdict.expect("4: no read is answered without a majority", not answered, outage, answered)
        for write in ledger.writes:
            if outage.partitions == "all" and outage.start < write.start and write.end < outage.end:
                new = [record for record, outcome in zip(write.records, write.outcomes)
                       if outcome != "unknown" and ledger.fates[record].sent > outage.start]
                verdict.expect("4: writes are refused without a majority", not new, outage, write)


def check_health(ledger: Ledger, verdict: Verdict) -> None:
    """A fault may cost time, so the only error that it may cause is one that says to try again."""
    for refusal in ledger.history.all(Refusal):
        if refusal.status and not refusal.what.startswith("subscribe passing"):
            verdict.expect("6: an error says to try again", refusal.status == 503 or "57P03" in refusal.error,
                           refusal)
    for write in ledger.writes:
        if "code" in write.error:
            verdict.expect("6: an error says to try again", "57P03" in write.error or "22000" in write.error,
                           write.feed, "on node", write.node, "at", write.end, write.error)
    for breakdown in ledger.history.all(Breakdown):
        verdict.expect("6: no node ends by itself, and the cluster heals", False, breakdown)


def final_delays(ledger: Ledger) -> Iterator[tuple[float, str]]:
    """For each final of a subscriber that stays on one node, how long it took while nothing excused it.

    The watermark has passed once any client has been told so, or every feed has had progress acknowledged
    that puts it there. The time starts again when a majority, or the subscriber's own node, comes back.
    """
    history = ledger.history
    told = Rise([*((each.at, each.watermark) for each in history.all(Progress)),
                 *((call.end, call.until) for call in ledger.calls("seal") if call.done)])
    acknowledged = defaultdict(list)
    for write in ledger.writes:
        if "unknown" not in write.outcomes:
            acknowledged[write.feed].append((write.end, write.least_progress))
    feeds = [Rise(sightings) for sightings in acknowledged.values()]
    for subscription in history.all(Subscription):
        excuses: list[Outage | Fault] = [*history.all(Outage)]
        excuses += [fault for fault in history.all(Fault) if subscription.node in fault.nodes]
        for window in history.all(Window) if subscription.node is not None else []:
            if window.subscriber == subscription.subscriber and window.status == "final":
                due = min(told.reached(window.end), max(feed.reached(window.end) for feed in feeds))
                for excuse in sorted(excuses, key=lambda each: each.start):
                    if excuse.start < min(window.at, due + FINAL_DELAY_MOST_S):
                        due = max(due, excuse.end)
                yield max(0, window.at - due), f"window {window.end} on node {window.node}, due at {due:.1f}"


def check_refusal_times(ledger: Ledger, verdict: Verdict) -> None:
    """A node that runs answers in time, if only to refuse. Clients of INSERT give up before its limit."""
    history = ledger.history
    requests: list[tuple[Write | Refusal, int]] = [
        *((write, WRITE_REFUSAL_MOST_S) for write in ledger.writes if write.error and write.feed != "sql"),
        *((read, READ_REFUSAL_MOST_S) for read in history.all(Refusal) if read.what.startswith("SELECT"))]
    silences = [fault for fault in history.all(Fault) if fault.silences]
    for request, most_s in requests:
        if not any(request.node in fault.nodes and fault.start < request.end and request.start < fault.end
                   for fault in silences):
            took = request.end - request.start
            verdict.expect("4: a refusal comes in time", took <= most_s, f"{took:.1f} s from {request.start}",
                           "on node", request.node, getattr(request, "what", "a write"), request.error)


def check_delays(ledger: Ledger, verdict: Verdict, enforce: bool) -> None:
    delays = sorted(final_delays(ledger), reverse=True)
    if delays:
        over = sum(delay > FINAL_DELAY_MOST_S for delay, _ in delays)
        (most, which), (percentile, _) = delays[0], delays[len(delays) // 100]
        verdict.notes.append(f"delay of {len(delays)} finals: 99th percentile {percentile:.1f} s, "
                             f"{over} over {FINAL_DELAY_MOST_S} s, most {most:.1f} s ({which})")
    for delay, which in delays if enforce else []:
        verdict.expect("3: a final comes within 5 s", delay <= FINAL_DELAY_MOST_S, f"{delay:.1f} s:", which)
