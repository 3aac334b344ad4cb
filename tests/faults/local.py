"""Clients and faults together, on one machine."""

from __future__ import annotations

from collections.abc import Iterator
from contextlib import closing, contextmanager
from pathlib import Path

from .actor import Run
from .history import Recorder
from .nemesis import Nemesis
from .record import Clients
from .victims import Victims

HISTORY, FAULTS = "history.jsonl", "faults.jsonl"


@contextmanager
def breakable_cluster(directory: Path, size: int, seed: int) -> Iterator[tuple[Victims, Nemesis]]:
    directory.mkdir(parents=True)
    recorder = Recorder(directory / FAULTS)
    with closing(Victims(directory.resolve(), size, recorder)) as victims:
        victims.form()
        yield victims, Nemesis(victims, recorder, seed)


def fault_run(directory: Path, size: int, seed: int, seconds: float, rate: int = 500) -> list[Path]:
    """Returns the files of the history."""
    with breakable_cluster(directory, size, seed) as (victims, nemesis):
        clients = Clients(Run(victims.client, Recorder(directory / HISTORY), seed, rate))
        nemesis.heal()
        nemesis.placement = victims.placement()
        nemesis.run(seconds)
        clients.finish()
    return [directory / HISTORY, directory / FAULTS]
