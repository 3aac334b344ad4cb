"""Promise 3, for what publications send."""

from __future__ import annotations

import math
from collections import defaultdict
from typing import Any

from .check_windows import differences
from .history import Delivery, Publication, with_changes
from .ledger import Ledger, window_ends
from .verdict import Verdict


def check_publications(ledger: Ledger, verdict: Verdict) -> None:
    for publication in ledger.history.all(Publication):
        view = ledger.views[publication.view]
        windows: dict[int, dict[int, list[Any]]] = defaultdict(dict)
        for delivery in ledger.history.all(Delivery):
            if delivery.publication != publication.name:
                continue
            groups = ledger.groups(view, delivery.end)
            for member, *row in delivery.rows:
                group = groups.get(member)
                is_right = group and (
                    (row == group.aggregates and group.possible <= delivery.at)
                    or ledger.bounds(group.entries, 0, delivery.at, delivery.end).admits(row))
                verdict.expect("3: a published row equals the recomputation", is_right, delivery)
            before = windows[delivery.end]
            after = with_changes(before, delivery.whole, delivery.rows, delivery.removed)
            if publication.exactly_once:
                verdict.expect("3: Kafka gets each row once", after != before, delivery)
            windows[delivery.end] = after
        for end in window_ends(view, publication.since, ledger.stored.sealed):
            wrong = differences(ledger, view, end, list(windows[end].values()), math.inf, math.inf, True)
            verdict.expect("3: a destination is left with every final and change", not wrong, publication,
                           end, wrong)
