"""A nemesis that also upgrades nodes from the previous release's own program, and takes them back."""

from __future__ import annotations

import time
from collections.abc import Iterator
from contextlib import AbstractContextManager, contextmanager

from harness.cluster import PROGRAM, eventually
from harness.programs import PREVIOUS

from .history import Fault, Finalizing
from .nemesis import Nemesis

OTHER_KINDS = ["kill", "depose", "old_disk", "empty_disk"]
UPGRADE_KINDS = ["upgrade", "go_back", *OTHER_KINDS]


class Upgrader(Nemesis):
    def form(self) -> None:
        cluster = self.victims.cluster
        for node in cluster.nodes:
            node.program = PREVIOUS
        cluster.program = PREVIOUS
        self.victims.form()
        cluster.program = PROGRAM

    def begin(self) -> None:
        """The upgrade is under way before the first fault."""
        super().begin()
        self.upgrade(0)

    def finalize(self) -> None:
        while self.running_previous():
            self.upgrade(0)
        cluster, start = self.victims.cluster, time.time()
        eventually(lambda: cluster.run("upgrade", "--finalize", "--yes", check=False).returncode == 0)
        self.recorder.add(Finalizing(start, time.time()))

    def go_on(self) -> None:
        """Each of the other faults strikes the finalized cluster too."""
        self.kinds, self.deck, self.undealt = OTHER_KINDS, [], set(OTHER_KINDS)
        while self.undealt:
            self.episode()
        self.heal()

    def running_previous(self) -> list[int]:
        return [node for node in self.everyone if self.victims.nodes[node].program == PREVIOUS]

    def upgrade(self, node: int) -> None:
        with self.recorded("upgrade", node):
            pass
        self.heal()

    def strike(self, fault: Fault, node: int) -> AbstractContextManager[None]:
        """If the node has the program already, another that does not takes its place."""
        if fault.name not in ("upgrade", "go_back"):
            return super().strike(fault, node)
        forward = fault.name == "upgrade"
        candidates = [each for each in self.everyone if (each in self.running_previous()) == forward]
        if candidates and node not in candidates:
            node = candidates[0]
        fault.nodes = [node]
        return self.switched(node, forward)

    @contextmanager
    def switched(self, node: int, forward: bool) -> Iterator[None]:
        with self.down([node], reboot=False):
            self.victims.nodes[node].program = PROGRAM if forward else PREVIOUS
            yield
