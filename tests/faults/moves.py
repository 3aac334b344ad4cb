"""A nemesis that also moves replicas: it adds, drains, removes and replaces nodes."""

from __future__ import annotations

import subprocess
import time
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, ExitStack, contextmanager, suppress
from itertools import combinations

from harness.cluster import eventually

from .history import Fault
from .nemesis import FORGETTING, Nemesis
from .victims import FOUNDERS, REPLACE_AFTER_S

MOVES = ["drain", "remove", "replace", "outlive_newcomers", "there_and_back"]
MOVE_S = 20


class Mover(Nemesis):
    """The cluster must have started with only its founders."""

    disk_faults = [*Nemesis.disk_faults, "outlive_newcomers", "there_and_back"]

    def begin(self) -> None:
        newcomers = self.everyone[FOUNDERS:]
        super().begin()
        # No list of replicas stays true, so any three nodes may hold a partition, and perhaps none do.
        self.placement = {frozenset(nodes) for nodes in combinations(self.everyone, 3)}
        self.placement_is_exact = False
        time.sleep(5)
        for node in newcomers:
            self.victims.nodes[node].start()
        self.heal()
        self.recorder.add(Fault(self.made_at, time.time(), "grow", newcomers))

    def heal(self) -> None:
        """A drain may have outlasted its fault, for want of a catalog."""
        super().heal()
        drained = self.victims.nodes_that_are("draining")
        for node in drained:
            self.undo_drain(node)
        if drained:
            super().heal()

    def strike(self, fault: Fault, node: int) -> AbstractContextManager[None]:
        if fault.name not in MOVES:
            return super().strike(fault, node)
        fault.nodes = [] if fault.name == "drain" else [node]
        if fault.name == "drain":
            return self.drained(node)
        if fault.name == "remove":
            return self.removed(fault, node)
        if fault.name == "replace":
            return self.replaced([node])
        if fault.name == "outlive_newcomers":
            return self.newcomers_outlived(fault, node)
        return self.there_and_back(fault, node)

    def command(self, *arguments: object) -> bool:
        with suppress(subprocess.TimeoutExpired):
            return self.victims.cluster.run("drain", *arguments, check=False, timeout=MOVE_S).returncode == 0
        return False

    def undo_drain(self, node: int) -> None:
        self.command(self.victims.nodes[node].address, "--undo")

    @contextmanager
    def drained(self, node: int) -> Iterator[None]:
        self.victims.cluster.begin_drain(self.victims.nodes[node])
        yield
        self.undo_drain(node)

    @contextmanager
    def removed(self, fault: Fault, node: int) -> Iterator[None]:
        """It then joins again, as the node that it was or as a new one of that name."""
        is_new = self.random.random() < 0.5
        self.victims.cluster.begin_drain(self.victims.nodes[node])
        yield
        if self.command(self.victims.nodes[node].address, "--remove"):
            fault.detail = "joins anew" if is_new else "joins again"
        with self.watched(self.down([node], reboot=False)):
            if fault.detail and is_new:
                self.victims.nodes[node].wipe()
                self.victims.nodes[node].forget_witness()

    @contextmanager
    def replaced(self, nodes: list[int], meanwhile: Callable[[], None] = lambda: None) -> Iterator[None]:
        with self.watched(self.down(nodes, reboot=False)):
            meanwhile()
            time.sleep(REPLACE_AFTER_S + 5)
            yield

    @contextmanager
    def newcomers_outlived(self, fault: Fault, node: int) -> Iterator[None]:
        """The nodes that joined are down until they are replaced, and another forgets."""
        if self.flipped is None:   # The founder that shares a partition with the fewest others.
            founders = [sorted(each for each in nodes if each < FOUNDERS)
                        for nodes in eventually(self.victims.holders).values()]
            node = min(filter(None, founders), key=len, default=[node])[0]
        newcomers = [each for each in self.everyone[FOUNDERS:] if each != node]
        fault.nodes = [node, *newcomers]
        fault.detail = "empty_disk" if self.random.random() < 0.5 else self.random.choice(FORGETTING)
        forget = self.prepare_to_forget(node, fault.detail)
        with self.replaced(newcomers, forget):
            yield

    @contextmanager
    def there_and_back(self, fault: Fault, node: int) -> Iterator[None]:
        """A replica moves, unknown to a second. The third forgets, and the newcomer is replaced."""
        fault.nodes, fault.detail = self.everyone, self.random.choice(FORGETTING)
        forget = self.prepare_to_forget(node, fault.detail)
        partition, leaver, sleeper = self.choose_partition(node)
        with ExitStack() as asleep:
            # The sleeper still answers the newcomer, as one does that crashes during a long copy.
            with self.watched(self.cut({(node, sleeper), (leaver, sleeper)})):
                self.victims.cluster.begin_drain(self.victims.nodes[leaver])
                time.sleep(4)
                asleep.enter_context(self.watched(self.down([sleeper], reboot=False)))
            time.sleep(2)
            holders = self.victims.holders(node).get(partition, frozenset())
            newcomers = sorted(holders - {node, leaver, sleeper})

            def turn_back() -> None:
                forget()
                asleep.close()
                self.undo_drain(leaver)

            with self.replaced(newcomers, turn_back):
                yield
