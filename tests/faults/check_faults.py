"""The promises that depend on what was broken when: the 5 seconds of promise 3, and promises 4 and 6."""

from __future__ import annotations

import re
from collections.abc import Iterator
from statistics import median_low

from .history import (KILLED, LATENESS_MS, Audit, Breakdown, ColumnAdding, Command, CopyDrop, Count, Fault,
                      Finalizing, History, Isolation, Outage, Progress, Refusal, Subscription, TableRead,
                      Window, Write)
from .ledger import Ledger, Rise
from .stopwatch import hindrances
from .verdict import Verdict

FINAL_DELAY_MOST_S = 5
WRITE_REFUSAL_MOST_S, READ_REFUSAL_MOST_S = 5, 10
MEDIAN_SPAN_S, MEDIAN_RECORDS_LEAST = 1, 5
FAILOVER_S, RETRY_S = 2, 0.5
OTHER_CODES = {"UPDATE": "40003", "SET statement_timeout": "57014"}   # By how the statement starts.
# The clients can make a backup start over again and again. The error names only the last cause.
OUTRUN_BACKUP = r"table (widening_\d+|restored) has been (dropped|altered), and the backup has begun 3 times"
OUTRUN_BY_A_COLUMN = "table {} has been altered, and the backup has begun 3 times"
OUTRUN_BY_FINALIZING = "upgrade has been finalized, and the backup has begun 3 times"
LOST_RECEIPTS_OF_A_COPY = "when it was dropped (it is only a copy"
DISK_NEWS_S = 5   # Until a node has seen that its disk has room again.


def whole_reads(history: History) -> list[TableRead | Count]:
    return [*history.all(Count), *(read for read in history.all(TableRead) if read.whole)]


def check_isolations(ledger: Ledger, verdict: Verdict) -> None:
    """Such an answer is seldom stale, but nothing other than luck keeps it from being so."""
    reads: list[TableRead | Count | Audit] = [*whole_reads(ledger.history), *ledger.history.all(Audit)]
    # A backup goes through any node that answers, so its read is no one node's.
    reads = [read for read in reads if not (isinstance(read, TableRead) and read.restored)]
    for cut in ledger.history.all(Isolation):
        answered = [read.start for read in reads
                    if read.node == cut.node and cut.start < read.start and read.end < cut.end]
        verdict.expect("5: a node that is cut off answers no read", not answered, cut, answered)


def check_outages(ledger: Ledger, verdict: Verdict) -> None:
    history = ledger.history
    reads = whole_reads(history)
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


def had_fault(history: History, names: list[str], start: float, end: float) -> bool:
    return any(each.name in names and each.start < end and start < each.end for each in history.all(Fault))


def had_no_room_to_spill(history: History, refusal: Refusal) -> bool:
    """The manual has such a query fail with 53100, so it is excused, but only while a disk is full."""
    return ("work_mem" in refusal.what and "53100" in refusal.error
            and had_fault(history, ["full_disk"], refusal.start, refusal.end))


def may_have_lost_receipts(history: History) -> bool:
    """Only a copy that was dropped during a fault can have left its erasures unknown."""
    faults: list[Fault | Outage] = [*history.all(Fault), *history.all(Outage)]
    return any(fault.start < drop.end and drop.start < fault.end + FAILOVER_S
               for drop in history.all(CopyDrop) for fault in faults)


def may_fail(history: History, command: Command) -> bool:
    if "SQLSTATE 57P03" in command.error:
        return True
    if command.name == "backup" and OUTRUN_BY_FINALIZING in command.error:
        return any(each.start < command.end and command.start < each.end for each in history.all(Finalizing))
    if command.name == "backup":
        return bool(re.search(OUTRUN_BACKUP, command.error)) or any(
            OUTRUN_BY_A_COLUMN.format(each.table) in command.error
            for each in history.all(ColumnAdding) if each.start < command.end and command.start < each.end)
    if LOST_RECEIPTS_OF_A_COPY in command.error:
        # The last restore is tried without --erasures-of-copies, and then with it.
        restores = [each for each in history.all(Command) if each.name == "restore"]
        return [command] == restores[-2:-1] and may_have_lost_receipts(history)
    return "SQLSTATE 58030" in command.error and had_fault(history, ["full_disk", "failing_disk"],
                                                           command.start - DISK_NEWS_S, command.end)


def check_refusals(history: History, verdict: Verdict) -> None:
    """A fault may cost time, so the only error that it may cause is one that says whether to try again."""
    for refusal in history.all(Refusal):
        if had_no_room_to_spill(history, refusal):
            continue
        if refusal.status and not refusal.what.startswith("subscribe passing"):
            codes = ["57P03", *(code for head, code in OTHER_CODES.items() if refusal.what.startswith(head))]
            verdict.expect("6: an error says to try again",
                           refusal.status == 503 or any(code in refusal.error for code in codes), refusal)
    for command in history.all(Command):
        verdict.expect("6: only a fault fails a backup or a restore",
                       command.status == 0 or (command.status == 1 and may_fail(history, command)), command)


def check_health(ledger: Ledger, verdict: Verdict) -> None:
    for write in ledger.writes:
        if write.via == "native" and write.error:
            verdict.expect("6: millrace feed does not give up",
                           write.error == KILLED or "set aside" in write.error, write.end, write.error)
        elif write.refused:
            verdict.expect("6: an error says to try again", "57P03" in write.error or "22000" in write.error,
                           write.feed, "on node", write.node, "at", write.end, write.error)


def check_breakdowns(history: History, verdict: Verdict) -> None:
    for breakdown in history.all(Breakdown):
        verdict.expect("6: no node ends by itself, and the cluster heals", False, breakdown)


def counting_times(history: History, write: Write) -> list[tuple[float, float]]:
    """When a request may have been counted. One that was given up still may, as what held it up ends."""
    if write.settled:
        return [(write.start, write.end)]
    if write.refused or "ConnectionRefused" in write.error:
        return []
    times = [(write.start, write.end + RETRY_S)]
    for each in hindrances(history, write.node):
        if each.start < times[-1][1] < each.end + RETRY_S:
            times.append((each.end, each.end + RETRY_S))
    return times


def assured_progress(history: History, writes: list[Write]) -> Iterator[tuple[float, int]]:
    """When a feed, whose requests these are, was sure to have made what progress.

    Progress that is not stated is a median over the latest second of requests, if that has five records.
    So it is no older than the least of the medians of the requests that this second may hold.
    """
    counted: list[tuple[float, float, int]] = []
    for write in writes:
        if write.least_progress is not None:
            if write.settled:
                yield write.end, write.least_progress
            continue
        median = median_low(record.ts for record in write.records)
        counted = [each for each in counted if each[1] > write.start - MEDIAN_SPAN_S]
        counted += [(since, until, median) for since, until in counting_times(history, write)]
        if write.settled and len(write.records) >= MEDIAN_RECORDS_LEAST:
            yield write.end, min(median for since, _, median in counted if since <= write.end) - LATENESS_MS


def final_delays(ledger: Ledger) -> Iterator[tuple[float, str]]:
    """For each final of a subscriber that stays on one node, how long it took while nothing excused it.

    The watermark has passed once any client has been told so, or every feed has had progress acknowledged
    that puts it there. The time starts again when a majority, or the subscriber's own node, comes back.
    """
    history = ledger.history
    told = Rise([*((each.at, each.watermark) for each in history.all(Progress)),
                 *((call.end, call.until) for call in ledger.calls("seal") if call.done)])
    feeds = [Rise(assured_progress(history, [write for write in ledger.writes if write.feed == feed]))
             for feed in {write.feed for write in ledger.writes}]
    for subscription in history.all(Subscription):
        excuses = hindrances(history, subscription.node)
        for window in history.all(Window) if subscription.node is not None else []:
            if window.subscriber == subscription.subscriber and window.status == "final":
                due = min(told.reached(window.end), max(feed.reached(window.end) for feed in feeds))
                for excuse in excuses:
                    if excuse.start < min(window.at, due + FINAL_DELAY_MOST_S):
                        due = max(due, excuse.end)
                yield max(0, window.at - due), f"window {window.end} on node {window.node}, due at {due:.1f}"


def check_refusal_times(ledger: Ledger, verdict: Verdict) -> None:
    """A node that runs answers in time, if only to refuse. INSERT is given up before its limit."""
    history = ledger.history
    requests: list[tuple[Write | Refusal, int]] = [
        *((write, WRITE_REFUSAL_MOST_S) for write in ledger.writes if write.error and write.via == "http"),
        *((read, READ_REFUSAL_MOST_S) for read in history.all(Refusal)
          if read.what.startswith(("SELECT", "SET")))]
    silences = [fault for fault in history.all(Fault) if fault.silences]
    for request, most_s in requests:
        if not any(request.node in fault.nodes and fault.start < request.end and request.start < fault.end
                   for fault in silences):
            took = request.end - request.start
            verdict.expect("4: a refusal comes in time", took <= most_s, f"{took:.1f} s from {request.start}",
                           "on node", request.node, getattr(request, "what", "a write"), request.error)


def check_availability(ledger: Ledger, verdict: Verdict, enforce: bool) -> None:
    """While every partition has a majority, a node that is left alone gets writes through."""
    history = ledger.history
    refused = []
    for write in ledger.writes:
        if write.refused and write.via == "http":
            excuses = hindrances(history, write.node)
            if not any(each.start < write.end and write.start < each.end + FAILOVER_S for each in excuses):
                refused.append(f"node {write.node} at {write.start:.1f}: {write.error}")
    if history.all(Fault):
        verdict.notes.append(f"{len(refused)} writes were refused though they had their majorities")
    if enforce:
        verdict.expect("6: a write that has its majorities is not refused", not refused, *refused)


def check_delays(ledger: Ledger, verdict: Verdict, enforce: bool) -> None:
    delays = sorted(final_delays(ledger), reverse=True)
    if delays:
        over = sum(delay > FINAL_DELAY_MOST_S for delay, _ in delays)
        (most, which), (percentile, _) = delays[0], delays[len(delays) // 100]
        verdict.notes.append(f"delay of {len(delays)} finals: 99th percentile {percentile:.1f} s, "
                             f"{over} over {FINAL_DELAY_MOST_S} s, most {most:.1f} s ({which})")
    for delay, which in delays if enforce else []:
        verdict.expect("3: a final comes within 5 s", delay <= FINAL_DELAY_MOST_S, f"{delay:.1f} s:", which)
