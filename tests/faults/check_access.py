"""What the manual promises of revocations and of the audit log."""

from __future__ import annotations

from .check_faults import had_fault
from .history import CLOCK_FAULTS, PASSWORD, AuditLog, History, TokenUse, Trespass
from .verdict import Verdict


def check_revocations(history: History, verdict: Verdict) -> None:
    for each in history.all(Trespass):
        verdict.expect("6: a revocation holds on every node", each.status in (0, 401, 403, 429, 503), each)
    for use in history.all(TokenUse):
        # A node judges a token by its own clock.
        if not had_fault(history, CLOCK_FAULTS, use.start, use.end):
            verdict.expect("6: a token works until it expires, and no longer",
                           use.start < use.expiry if use.was_answered else use.end >= use.expiry, use)


def check_audit_log(history: History, verdict: Verdict) -> None:
    """No row must be there, since a change is acknowledged without one if disks seem to hang."""
    for log in history.all(AuditLog):
        leaks = [row for row in log.rows if PASSWORD in str(row)]
        verdict.expect("6: the audit log holds no password", not leaks, leaks)
        for user, is_acknowledged in log.created.items():
            outcomes = [outcome for action, name, outcome, times, _ in log.rows
                        if (action, name) == ("CREATE ROLE", user) for _ in range(times)]
            is_true = not is_acknowledged or set(outcomes) <= {"ok", "unknown"}
            verdict.expect("6: the audit log tells of a change once, and truly",
                           len(outcomes) <= 1 and is_true, user, outcomes)
