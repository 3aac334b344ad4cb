"""A nemesis that also upgrades nodes to the next release, and takes them back."""

from __future__ import annotations

from collections.abc import Iterator
from contextlib import AbstractContextManager, contextmanager

from harness.cluster import PROGRAM, eventually
from harness.programs import with_next_layout

from .history import Fault, Recorder
from .nemesis import Nemesis
from .victims import Victims

UPGRADE_KINDS = ["upgrade", "go_back", "kill", "depose", "old_disk", "empty_disk"]


class Upgrader(Nemesis):
    def __init__(self, victims: Victims, recorder: Recorder, seed: int, kinds: list[str]) -> None:
        super().__init__(victims, recorder, seed, kinds)
        self.next_release = victims.cluster.directory / "millrace"
        self.next_release.write_bytes(with_next_layout(PROGRAM.read_bytes()))
        self.next_release.chmod(0o700)

    def begin(self) -> None:
        """The upgrade is under way before the first fault."""
        self.heal()
        self.upgrade(0)

    def finalize(self) -> None:
        for node in self.everyone:
            if not self.victims.nodes[node].program:
                self.upgrade(node)
        eventually(lambda: self.victims.cluster.run("upgrade", "--finalize", check=False).returncode == 0)

    def upgrade(self, node: int) -> None:
        with self.recorded("upgrade", node):
            pass
        self.heal()

    def strike(self, fault: Fault, node: int) -> AbstractContextManager[None]:
        if fault.name not in ("upgrade", "go_back"):
            return super().strike(fault, node)
        if fault.name == "go_back":
            node = next((each for each in self.everyone if self.victims.nodes[each].program), node)
        fault.nodes = [node]
        return self.switched(node, forward=fault.name == "upgrade")

    @contextmanager
    def switched(self, node: int, forward: bool) -> Iterator[None]:
        with self.down([node], reboot=False):
            self.victims.nodes[node].program = self.next_release if forward else None
            yield
