"""Takes backups of `readings`, and restores each beside it."""

from __future__ import annotations

import time

from .actor import Actor, now_ms
from .history import CopyDrop, TableRead
from .readers import record_of
from .schema import SITES


class Archivist(Actor):
    """Faults may fail either command. Once both succeed, the copy counts as a read made by the backup."""

    def __call__(self) -> None:
        for _ in self.ticks(2, 10):
            start = time.time()
            if not self.command("backup", str(self.run.backups), "--keep", "2"):
                continue
            end = time.time()
            if self.command("restore", str(self.run.backups), "--table", "readings", "--as", "restored"):
                site = self.random.randrange(SITES)
                rows = self.insist(f"SELECT * FROM restored WHERE site = {site}")
                self.run.recorder.add(TableRead(start, end, 0, 0, now_ms() * 2, "site", site,
                                                [record_of(row) for row in rows], restored=True))
            start = time.time()
            self.insist("DROP TABLE IF EXISTS restored")
            self.run.recorder.add(CopyDrop(start, time.time()))
