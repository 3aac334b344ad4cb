"""Copies of the grid: those that subscribers keep of its views, and one that is restored from a backup."""

from __future__ import annotations

import time
from functools import partial
from typing import Any

from .actor import Actor, Run
from .clerk import FIRST, Clerk, Inspector
from .client import time_of, time_text
from .history import Delivery, GridFollower
from .readers import Listener


class GridSubscriber(Listener):
    """Applies emit=changes, and reads a period again if it is told that that has changed."""

    def __init__(self, run: Run, view: str, node: int, tenant: Actor | None = None) -> None:
        super().__init__(run, f"{view}_{'tenant' if tenant else 'subscriber'}", view, FIRST, node, "changes")
        self.reader = tenant or self
        self.client = self.reader.run.client
        self.ends: set[int] = set()

    def __call__(self) -> None:
        is_tenant = self.reader is not self   # It has had to wait for the end of any upgrade.
        self.run.recorder.add(GridFollower(self.name, self.view_name, self.node, is_tenant,
                                           began=time.time() if is_tenant else 0))
        self.keep_listening()

    def finished(self) -> bool:
        return self.run.given_up.is_set() or time.time() > self.run.changes_due

    def on_window(self, node: int, message: dict[str, Any], rows: list[list[Any]],
                  removed: list[int]) -> None:
        self.take(time_of(message["window_end"]), message["whole"], rows, removed)

    def on_changed(self, start: int, end: int) -> None:
        rows = self.reader.insist(f"""
            SELECT window_end, member, n, total FROM {self.view_name}
            WHERE window_end > '{time_text(start)}' AND window_end <= '{time_text(end)}'
              AND window_status IN ('final', 'restated')""")
        windows: dict[int, list[list[Any]]] = {had: [] for had in self.ends if start < had <= end}
        for window_end, *row in rows:
            windows.setdefault(time_of(window_end), []).append(row)
        for window_end, its_rows in windows.items():
            self.take(window_end, True, its_rows, [])

    def take(self, end: int, whole: bool, rows: list[list[Any]], removed: list[int]) -> None:
        self.ends.add(end)
        self.run.recorder.add(Delivery(time.time(), self.name, end, whole, rows, removed))


def inspect_restored(clerk: Clerk, elsewhere: Run) -> None:
    """Restores a backup from the middle of the run. A last one tells the location of the erasures since."""
    while not clerk.take_backup():
        clerk.pause("a backup")
    name, grid = clerk.backups[len(clerk.backups) // 2]
    inspector = Inspector(elsewhere, "inspector", grid)
    # Nobody erases from the run's copies, but one that was dropped during a fault cannot say so. The checker
    # excuses a first failure for that cause alone.
    restore = partial(inspector.command, "restore", clerk.location(), "--backup", name)
    if not restore() and not restore("--erasures-of-copies=ignore"):
        raise RuntimeError("a restore failed without a fault")
    grid.expire(inspector.retained_from())
    grid.recompute()
    inspector.compare(grid.relations(), "restore")
