"""Promises 1 and 5 for reference tables, and that a transaction is made whole or not at all."""

from __future__ import annotations

import math

from .history import Audit, Transfer
from .ledger import Ledger
from .verdict import Verdict


def check_books(ledger: Ledger, verdict: Verdict) -> None:
    transfers, audits = ledger.history.all(Transfer), ledger.history.all(Audit)
    began = {each.number: each.start for each in transfers if each.commits}
    known = {each.number: each.end for each in transfers if each.commits and each.done}
    for audit in audits:
        for number in audit.debits:
            known[number] = min(known.get(number, math.inf), audit.end)
    for audit in audits:
        where = f"node {audit.node} at {audit.start}:"
        verdict.expect("1: a transaction is whole", audit.debits == audit.credits, audit)
        strange = [number for number in audit.debits if began.get(number, math.inf) > audit.end]
        verdict.expect("1: only COMMIT makes a change", not strange, where, strange)
        missed = {number for number, at in known.items()
                  if number >= audit.since and at < audit.start}.difference(audit.debits)
        verdict.expect("5: a reference table has what was committed", not missed, where, missed)
