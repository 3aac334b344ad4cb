"""Clients and faults together, on one machine."""

from __future__ import annotations

from collections.abc import Iterator
from contextlib import ExitStack, closing, contextmanager
from dataclasses import replace
from pathlib import Path

from harness import parquet
from harness.cluster import PROGRAM, Cluster
from harness.identity import IdentityProvider

from .actor import Run
from .clerk import Clerk
from .client import Client
from .grid_copies import inspect_restored
from .grid_tenant import Landlord
from .history import PASSWORD, Recorder
from .moves import MOVES, Mover
from .nemesis import DISK_FAULTS, KINDS, Nemesis
from .publications import Publisher
from .record import Clients
from .rights import Warden
from .schema import BY_METER, SLIDING
from .sign_on import SignedOnSubscriber
from .summaries import Historian
from .tenants import TenantReader, TenantSubscriber
from .upgrades import UPGRADE_KINDS, Upgrader
from .victims import FOUNDERS, Victims

PARQUET_PEERS = parquet.peers if parquet.IS_AVAILABLE else None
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


def feed_command(cluster: Cluster) -> list[str]:
    return [str(PROGRAM), "feed", "--cluster", cluster.addresses]


def restore_elsewhere(clerk: Clerk, directory: Path, login: str = "") -> None:
    """The restore brings the users, if the backup has any."""
    with closing(Cluster(directory, arguments=["--threads", 1])) as spare:
        spare.form()
        client = Client([spare[0].http_address], login=login)
        inspect_restored(clerk, replace(clerk.run, client=client, feed_command=feed_command(spare)))


def require_logins(victims: Victims, directory: Path) -> list[str]:
    """Returns the options by which a command then logs in."""
    victims.require_logins()
    (directory / "password").write_text(PASSWORD)
    return ["--user", "boss", "--password-file", str(directory / "password")]


def add_tenants(clients: Clients, run: Run, directory: Path, stack: ExitStack) -> None:
    provider = stack.enter_context(closing(IdentityProvider(directory / "provider.log")))
    clients.add_watchers(TenantReader(run, "tenant_reader"), TenantSubscriber(run, SLIDING, 2, "all"),
                         TenantSubscriber(run, BY_METER, 7, "changes"),
                         SignedOnSubscriber(run, SLIDING, provider), Landlord(run, clients.clerk, provider))


def lake_in(directory: Path) -> Path | None:
    return directory.resolve() / "lake" if PARQUET_PEERS else None


def fault_run(directory: Path, size: int, seed: int, seconds: float, rate: int = 500,
              kinds: list[str] | None = None, moves: bool = False, lose_power: bool = False,
              users: bool = False) -> list[Path]:
    """Returns the files of the history."""
    with breakable_cluster(directory, size, seed, kinds, moves, lose_power) as nemesis, ExitStack() as stack:
        login = require_logins(nemesis.victims, directory) if users else []
        run = Run(nemesis.victims.client, Recorder(directory / HISTORY), seed, rate,
                  [*feed_command(nemesis.victims.cluster), *login], directory / "backups",
                  lake_in(directory), parquet_peers=PARQUET_PEERS)
        clients = Clients(run, Publisher(run, "publisher"))
        if users:
            add_tenants(clients, run, directory, stack)
        nemesis.run(seconds)
        spare = directory.resolve() / "spare"
        clients.finish(lambda: restore_elsewhere(clients.clerk, spare, f"boss:{PASSWORD}" if users else ""))
    return [directory / HISTORY, directory / FAULTS]


def upgrade_run(directory: Path, size: int, seed: int, seconds: float, rate: int = 500) -> list[Path]:
    """A rolling upgrade from the previous release among faults, in a cluster with users."""
    directory.mkdir(parents=True)
    recorder = Recorder(directory / FAULTS)
    with (closing(Victims(directory.resolve(), size, recorder, moves=False, lose_power=False)) as victims,
          ExitStack() as stack):
        nemesis = Upgrader(victims, recorder, seed, UPGRADE_KINDS)
        nemesis.form()
        login = require_logins(victims, directory)
        run = Run(victims.client, Recorder(directory / HISTORY), seed, rate,
                  [*feed_command(victims.cluster), *login], directory / "backups", lake_in(directory),
                  is_upgrading=True, parquet_peers=PARQUET_PEERS)
        historian, warden = run.patiently(lambda: (Historian(run, "historian"), Warden(run, "warden")))
        clients = Clients(run, Publisher(run, "publisher"), historian, warden)
        add_tenants(clients, run, directory, stack)
        nemesis.run(seconds)
        nemesis.finalize()
        run.is_upgrading = False
        nemesis.go_on()
        spare = directory.resolve() / "spare"
        clients.finish(lambda: restore_elsewhere(clients.clerk, spare, f"boss:{PASSWORD}"))
    return [directory / HISTORY, directory / FAULTS]
