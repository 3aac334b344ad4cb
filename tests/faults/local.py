"""Clients and faults together, on one machine."""

from __future__ import annotations

from collections.abc import Iterator
from contextlib import closing, contextmanager
from pathlib import Path

from harness.cluster import PROGRAM

from .actor import Run
from .history import Recorder
from .moves import MOVES, Mover
from .nemesis import DISK_FAULTS, KINDS, Nemesis
from .publications import Publisher
from .record import Clients
from .victims import FOUNDERS, Victims

HISTORY, FAULTS = "history.jsonl", "faults.jsonl"


@contextmanager
def breakable_cluster(directory: Path, size: int, seed: int, kinds: list[str] | None,
                      moves: bool = False, lose_power: bool = False) -> Iterator[Nemesis]:
    """Without `kinds`, its nemesis uses every kind of fault, and with `moves` every kind of move."""
    known = KINDS + MOVES if moves else KINDS
    if lose_power:   # The rest replace a data directory, which is a mount point here.
        known = [kind for kind in KINDS if kind not in DISK_FAULTS]
    if not set(kinds or []) <= set(known):
        raise ValueError(f"the kinds of fault are {', '.join(known)}")
    if moves and size < FOUNDERS + 2:
        raise ValueError(f"moves need at least {FOUNDERS + 2} nodes")
    directory.mkdir(parents=True)
    recorder = Recorder(directory / FAULTS)
    with closing(Victims(directory.resolve(), size, recorder, moves, lose_power)) as victims:
        victims.form()
        yield (Mover if moves else Nemesis)(victims, recorder, seed, kinds or known)


def fault_run(directory: Path, size: int, seed: int, seconds: float, rate: int = 500,
              kinds: list[str] | None = None, moves: bool = False, lose_power: bool = False) -> list[Path]:
    """Returns the files of the history."""
    with breakable_cluster(directory, size, seed, kinds, moves, lose_power) as nemesis:
        feed_command = [str(PROGRAM), "feed", "--cluster", nemesis.victims.cluster.addresses]
        run = Run(nemesis.victims.client, Recorder(directory / HISTORY), seed, rate, feed_command,
                  directory / "backups")
        clients = Clients(run, Publisher(run, "publisher"))
        nemesis.run(seconds)
        clients.finish()
    return [directory / HISTORY, directory / FAULTS]
