"""What all of a run's clients share."""

from __future__ import annotations

import math
import os
import random
import subprocess
import threading
import time
import traceback
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, TypeVar

from .client import Client, Failed, succeeded
from .history import Breakdown, Command, Recorder, Refusal

PATIENCE_S = 180

T = TypeVar("T")


def now_ms() -> int:
    return int(time.time() * 1000)


@dataclass
class Run:
    client: Client
    recorder: Recorder
    seed: int
    rate: int                                                             # Records a second, over all meters.
    feed_command: Sequence[str] = ()                                      # `millrace feed`, and its login.
    backups: Path | None = None                                           # It needs `feed_command`.
    lake: Path | None = None                                              # It needs `parquet_peers`.
    is_upgrading: bool = False                                            # Until the upgrade is finalized.
    parquet_peers: Callable[..., Any] | None = None                       # See harness/parquet.py.
    began: int = field(default_factory=now_ms)
    load_over: threading.Event = field(default_factory=threading.Event)   # Feeds and readers stop.
    given_up: threading.Event = field(default_factory=threading.Event)    # So do those who insist.
    changes_due: float = math.inf                                         # All have heard the last by then.
    sealed: int | None = None                                             # Subscribers stop on reaching it.

    def patiently(self, work: Callable[[], T]) -> T:
        timer = threading.Timer(PATIENCE_S, self.given_up.set)
        timer.start()
        try:
            return work()
        finally:
            timer.cancel()

    def start(self, actors: Iterable[Callable[[], None]]) -> list[threading.Thread]:
        threads = [threading.Thread(target=self._act, args=[actor], daemon=True) for actor in actors]
        for thread in threads:
            thread.start()
        return threads

    def _act(self, actor: Callable[[], None]) -> None:
        try:
            actor()
        except Exception:
            self.recorder.add(Breakdown(time.time(), traceback.format_exc()))


class Actor:
    """One client, on a thread of its own."""

    def __init__(self, run: Run, name: str) -> None:
        self.run = run
        self.name = name
        self.random = random.Random(f"{run.seed} {name}")

    def any_node(self) -> int:
        return self.random.randrange(len(self.run.client.addresses))

    def ticks(self, least_s: float, most_s: float) -> Iterator[None]:
        while not self.run.load_over.wait(self.random.uniform(least_s, most_s)):
            yield

    def attempt(self, node: int, statement: str, seconds: float = 15) -> list[list[Any]] | None:
        """The statement's rows, or None if it failed."""
        start = time.time()
        try:
            return self.run.client.sql(node, statement, seconds)
        except Failed as error:
            self.note_refusal(start, node, statement, error)
            return None

    def note_refusal(self, start: float, node: int, request: str, error: Failed) -> None:
        what = " ".join(request.split())[:200]
        self.run.recorder.add(Refusal(start, time.time(), node, what, error.status, str(error)))

    def pause(self, request: str) -> None:
        """Before another try."""
        if self.run.given_up.wait(0.5):
            raise TimeoutError(f"{self.name} never got through with: {request}")

    def insist(self, statement: str, seconds: float = 15) -> list[list[Any]]:
        while (rows := self.attempt(self.any_node(), statement, seconds)) is None:
            self.pause(statement)
        return rows

    def save(self, table: str, body: str, query: str = "") -> dict[str, Any]:
        """Until every row has its outcome. Returns the reply."""
        path = f"/v1/tables/{table}/records{query}"
        while True:
            start, node = time.time(), self.any_node()
            try:
                return succeeded(*self.run.client.post(node, path, body, 15))
            except Failed as error:
                self.note_refusal(start, node, f"POST {path}", error)
            self.pause(path)

    def command(self, name: str, *arguments: str) -> str | None:
        """What it has printed, or None if it failed."""
        start, (program, _, *connection) = time.time(), self.run.feed_command
        done = subprocess.run([program, name, *arguments, *connection], text=True, capture_output=True,
                              env=os.environ | {"MILLRACE_LOG": "debug"})   # That logs the error's code.
        error = done.stderr[-600:] if done.returncode else ""
        self.run.recorder.add(Command(start, time.time(), name, done.returncode, error))
        return None if done.returncode else done.stdout
