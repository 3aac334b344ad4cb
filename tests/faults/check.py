"""Judges a history against the promises."""

from __future__ import annotations

from collections import Counter

from . import (check_access, check_books, check_faults, check_grid, check_lake, check_publications,
               check_records, check_retention, check_windows)
from .history import Breakdown, Fault, History, Stored
from .ledger import Ledger
from .verdict import Verdict

CHECKS = [check_records.check_table, check_records.check_outcomes, check_records.check_lateness,
          check_records.check_table_reads, check_records.check_counts, check_windows.check_view_reads,
          check_windows.check_subscriptions, check_windows.check_missing_feeds, check_faults.check_outages,
          check_faults.check_isolations, check_faults.check_health, check_retention.check_retention,
          check_records.check_added_columns, check_books.check_books, check_publications.check_publications]
OTHER_CHECKS = [check_grid.check_reads, check_grid.check_followers, check_records.check_summaries,
                check_access.check_revocations, check_access.check_audit_log, check_faults.check_refusals,
                check_faults.check_breakdowns, check_lake.check_lake, check_windows.check_running_writes]


def check_all_but_readings(history: History, verdict: Verdict) -> None:
    for each in OTHER_CHECKS:
        each(history, verdict)


def check(history: History, enforce_delay: bool = False) -> Verdict:
    verdict = Verdict()
    verdict.expect("6: the table can be read at the end", history.all(Stored), history.all(Breakdown))
    if verdict.violations:
        return verdict
    ledger = Ledger(history)
    outcomes = Counter(outcome for write in ledger.writes for outcome in write.outcomes)
    verdict.notes.append(f"{len(ledger.writes)} writes; rows: {dict(outcomes)}")
    if faults := history.all(Fault):
        minutes = (max(fault.end for fault in faults) - min(fault.start for fault in faults)) / 60
        verdict.notes.append(f"{len(faults)} faults in {minutes:.1f} minutes: "
                             f"{dict(sorted(Counter(fault.name for fault in faults).items()))}")
    for each in CHECKS:
        each(ledger, verdict)
    check_all_but_readings(history, verdict)
    check_faults.check_delays(ledger, verdict, enforce_delay)
    check_faults.check_availability(ledger, verdict, enforce_delay)
    if enforce_delay:
        check_faults.check_refusal_times(ledger, verdict)
    return verdict
