"""Reads the grid's lake as an analyst would, while it is being written."""

from __future__ import annotations

import threading
import time
from pathlib import Path

from .actor import Actor, Run
from .client import time_of
from .history import LakeRead


class LakeReader(Actor):
    """Records the files that are new or replaced since its last read. Any thread may call read()."""

    def __init__(self, run: Run, name: str, location: Path) -> None:
        super().__init__(run, name)
        self.location = location
        self.stamps: dict[str, object] = {}   # By which it knows a file that it has read.
        self.lock = threading.Lock()

    def __call__(self) -> None:
        while time.time() < self.run.changes_due and not self.run.given_up.wait(self.random.uniform(0.2, 2)):
            self.read()
        self.read(is_last=True)

    def read(self, is_last: bool = False) -> None:
        """The last read is DuckDB's, and of all files."""
        assert self.run.parquet_peers
        with self.lock:
            start = time.time()
            complete_before, self.stamps, files = self.run.parquet_peers(
                "read_lake", str(self.location), self.stamps, is_last)
            self.run.recorder.add(LakeRead(start, time.time(), time_of(complete_before), files, is_last))
