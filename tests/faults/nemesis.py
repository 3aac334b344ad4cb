"""Seeded faults, alone and combined, that stay within what the promises cover."""

from __future__ import annotations

import errno
import glob
import random
import shutil
import time
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, ExitStack, contextmanager
from pathlib import Path

from harness.cluster import eventually

from .history import CLOCK_FAULTS, Breakdown, Fault, Isolation, Outage, Recorder
from .network import Link
from .victims import Victims

PROCESS_FAULTS = ["kill", "reboot", "pause", "kill_all", "reboot_all", "kill_two", "pause_two", "depose"]
NETWORK_FAULTS = ["isolate", "mute", "deafen", "cut_link", "cut_one_way", "isolate_all", "delay"]
DISK_FAULTS = ["empty_disk", "old_disk", "old_disk_and_reboot", "flip_log", "flip_component", "flip_manifest",
               "amnesia", "old_machine"]
FORGETTING = ["empty_disk", "old_disk", "old_disk_and_reboot", "old_machine"]
DEVICE_FAULTS = ["slow_disk", "full_disk", "failing_disk"]   # These leave the data as it is.
KINDS = PROCESS_FAULTS + NETWORK_FAULTS + CLOCK_FAULTS + DISK_FAULTS + DEVICE_FAULTS
FILES = {"flip_log": "log/*[0-9a-f]", "flip_component": "tables/**/*.component",
         "flip_manifest": "tables/**/manifest"}
HEALING_MOST_S = 120
AILING_S = 8


class Nemesis:
    """Works in episodes: up to three faults begin one after another, and end in any order.

    The seed fixes which faults strike which nodes for how long. Faults are dealt from a shuffled deck.
    """

    disk_faults = DISK_FAULTS

    def __init__(self, victims: Victims, recorder: Recorder, seed: int, kinds: list[str]) -> None:
        self.victims, self.recorder, self.kinds = victims, recorder, kinds
        self.random = random.Random(seed)
        self.damage = random.Random(seed)      # Draws whose number depends on what is on a disk.
        self.everyone = list(range(len(victims.nodes)))
        self.placement = set[frozenset[int]]()
        self.placement_is_exact = True
        self.made_at = time.time()
        self.deck: list[str] = []
        self.undealt = set(kinds)
        self.unvouched: set[int] = set()       # Rebooted or given a bad disk since the cluster was healthy.
        self.ailing: set[int] = set()          # With a slow or full disk.
        self.flipped: int | None = None        # Damage may lie unnoticed, so this stays the one bad disk.
        self.outage: tuple[float, str] | None = None

    def run(self, seconds: float) -> None:
        """Goes on for longer if some kind of fault has not had its turn."""
        deadline = time.time() + seconds
        self.begin()
        while time.time() < deadline or self.undealt:
            self.episode()
        self.heal()

    def begin(self) -> None:
        self.heal()
        while not (holders := self.victims.holders()):   # The clients have yet to create their table.
            time.sleep(0.5)
        self.placement = set(holders.values())

    def episode(self) -> None:
        time.sleep(self.random.uniform(0.5, 4))
        names = self.deal(self.random.choice([1, 1, 2, 2, 3]))
        targets = self.random.sample(self.everyone, len(self.everyone))
        if names[0] in self.disk_faults:
            self.heal()
            targets.sort(key=lambda node: node != self.flipped)
        active = []
        for name, node in zip(names, targets):
            active.append(ExitStack())
            active[-1].enter_context(self.recorded(name, node))
            time.sleep(self.random.uniform(0, 2))
        time.sleep(self.random.choice([0, 1, 2, 4, 8]))
        for fault in self.random.sample(active, len(active)):
            fault.close()
            time.sleep(self.random.choice([0, 0.3, 2]))
        if self.random.random() < 0.5:
            self.heal()

    def deal(self, count: int) -> list[str]:
        """At most one disk fault, which comes first."""
        if len(self.deck) < count:
            self.deck += self.random.sample(self.kinds, len(self.kinds))
        names: list[str] = []
        for name in list(self.deck):
            families = (self.disk_faults, CLOCK_FAULTS)
            if len(names) < count and not any(name in each and set(names) & set(each) for each in families):
                names.append(name)
                self.deck.remove(name)
                self.undealt.discard(name)
        return sorted(names, key=lambda name: name not in self.disk_faults)

    def heal(self) -> None:
        for node in self.everyone:
            if self.victims.note_crash(node):
                self.victims.nodes[node].start()
        status = self.victims.cluster.run("status", "--wait", HEALING_MOST_S, check=False)
        if status.returncode:
            self.recorder.add(Breakdown(time.time(), f"not healed: {status.stdout}{status.stderr}"))
            raise TimeoutError("the cluster does not heal")
        self.unvouched.clear()
        self.note_outage()

    # The record of faults and outages.

    @contextmanager
    def recorded(self, name: str, node: int) -> Iterator[None]:
        fault = Fault(time.time(), 0, name, [], silences=name not in NETWORK_FAULTS)
        with self.watched(self.strike(fault, node)):
            yield
        fault.end = time.time()
        self.recorder.add(fault)

    @contextmanager
    def watched(self, fault: AbstractContextManager[None]) -> Iterator[None]:
        with fault:
            self.note_outage()
            yield
            self.note_outage(certain=False)
        self.note_outage()

    def note_outage(self, certain: bool = True) -> None:
        """An outage is called certain only from after a fault has struck until before one is undone."""
        lost = [not self.victims.has_pair(replicas, both_ways=False) for replicas in self.placement]
        in_doubt = any(not self.victims.has_pair(replicas - self.ailing, True) or self.may_wait(replicas)
                       for replicas in self.placement)
        now = "perhaps" if in_doubt else ""
        if certain and (any(lost) if self.placement_is_exact else all(lost)):
            now = "all" if all(lost) else "some"
        if self.outage:
            self.recorder.add(Outage(self.outage[0], time.time(), self.outage[1]))
        self.outage = (time.time(), now) if now else None

    def may_wait(self, replicas: frozenset[int]) -> bool:
        """A replica without its witness is in no majority until it has heard both others."""
        sound = replicas - self.unvouched - self.ailing
        return bool(replicas & self.unvouched) and not self.victims.has_pair(sound, True)

    # The faults.

    def strike(self, fault: Fault, node: int) -> AbstractContextManager[None]:
        others = [other for other in self.everyone if other != node]
        other = self.random.choice(others)
        outward, inward = {(node, each) for each in others}, {(each, node) for each in others}
        cuts = {"isolate": outward | inward, "mute": outward, "deafen": inward,
                "cut_link": {(node, other), (other, node)}, "cut_one_way": {(node, other)},
                "isolate_all": {(a, b) for a in self.everyone for b in self.everyone if a != b}}
        fault.nodes = self.everyone if fault.name.endswith("_all") else [node]
        if fault.name.endswith("_two") or fault.name.startswith("cut_"):
            fault.nodes = [node, other]
        if fault.name in ("isolate", "mute", "deafen"):
            return self.cut_off(node, cuts[fault.name])
        if fault.name in cuts:
            return self.cut(cuts[fault.name])
        if fault.name == "depose":
            return self.deposed(node, outward | inward)
        if fault.name == "start_with_wrong_clock":
            return self.started_with_wrong_clock(fault, node)
        if fault.name in CLOCK_FAULTS:
            return self.shifted(fault, node)
        if fault.name in ("amnesia", "old_machine"):
            return self.amnesia(fault, node)
        if fault.name in DISK_FAULTS:
            return self.bad_disk(fault, node)
        if fault.name == "slow_disk":
            return self.ailing_disk(fault, node, "sync_ms", self.random.choice([100, 500, 500, 60_000]))
        if fault.name == "full_disk":
            return self.ailing_disk(fault, node, "free_bytes", 100 << 20)
        if fault.name == "failing_disk":
            return self.failing_disk(node)
        if fault.name == "delay":
            return self.delayed(node)
        if fault.name.startswith("pause"):
            return self.paused(fault.nodes)
        return self.down(fault.nodes, reboot=fault.name.startswith("reboot"))

    @contextmanager
    def down(self, nodes: list[int], reboot: bool, may_have_ended: bool = False) -> Iterator[None]:
        running = [node for node in nodes if self.victims.nodes[node].process]
        for node in running:
            if not may_have_ended:
                self.victims.note_crash(node)
            self.victims.nodes[node].kill()
            self.victims.paused.discard(node)
        for node in nodes if reboot else []:
            self.victims.reboot(node)
            self.unvouched.add(node)
        yield
        for node in running:
            self.victims.nodes[node].start()

    @contextmanager
    def paused(self, nodes: list[int]) -> Iterator[None]:
        running = {node for node in nodes if self.victims.nodes[node].process} - self.victims.paused
        for node in running:
            self.victims.nodes[node].pause()
        self.victims.paused |= running
        yield
        for node in running & self.victims.paused:
            self.victims.nodes[node].resume()
        self.victims.paused -= running

    @contextmanager
    def cut(self, links: set[Link]) -> Iterator[None]:
        network = self.victims.network
        network.cuts = [*network.cuts, links]
        yield
        if self.random.random() < 0.5:
            network.reset(links)
        rest = list(network.cuts)
        rest.remove(links)
        network.cuts = rest

    @contextmanager
    def cut_off(self, node: int, links: set[Link]) -> Iterator[None]:
        with self.cut(links):
            start = time.time()
            yield
            self.recorder.add(Isolation(start, time.time(), node))

    @contextmanager
    def deposed(self, node: int, links: set[Link]) -> Iterator[None]:
        """The node sleeps through its loss of leadership, and wakes where nobody can tell it."""
        with self.cut_off(node, links):
            with self.watched(self.paused([node])):
                time.sleep(4)
            time.sleep(1.5)
            yield

    @contextmanager
    def delayed(self, node: int) -> Iterator[None]:
        self.victims.network.delay_s[node] = self.random.choice([0.02, 0.05, 0.15])
        yield
        self.victims.network.delay_s[node] = 0

    @contextmanager
    def shifted(self, fault: Fault, node: int) -> Iterator[None]:
        shifts = [self.random.choice([-1, 1]) * self.random.choice([3, 60, 3600, 400 * 86400])
                  for _ in range(6 if fault.name == "jumping_clock" else 1)]
        fault.nodes, fault.detail = [], f"node {node} by {shifts} s"
        for shift in shifts:
            self.victims.set_shim(node, "clock_shift_s", shift)
            time.sleep(0.3)
        yield
        self.victims.set_shim(node, "clock_shift_s", 0)

    @contextmanager
    def started_with_wrong_clock(self, fault: Fault, node: int) -> Iterator[None]:
        """The node remembers no better time."""
        with self.shifted(fault, node):
            fault.nodes = [node]
            with self.watched(self.down([node], reboot=False)):
                time.sleep(1)
            yield

    @contextmanager
    def ailing_disk(self, fault: Fault, node: int, setting: str, value: int) -> Iterator[None]:
        """Lasts long enough to miss a deadline, and ends before any node has to start on that disk."""
        fault.detail = f"{setting} {value}"
        self.ailing = {node}
        self.note_outage()
        self.victims.set_shim(node, setting, value)
        time.sleep(AILING_S)
        self.victims.set_shim(node, setting, 0)
        self.ailing = set()
        yield

    @contextmanager
    def failing_disk(self, node: int) -> Iterator[None]:
        """Syncs fail. The node may then end by itself, and is restarted in any case."""
        self.victims.set_shim(node, "sync_errno", errno.EIO)
        time.sleep(1)
        with self.down([node], reboot=False, may_have_ended=True):
            self.victims.set_shim(node, "sync_errno", 0)
            yield

    @contextmanager
    def bad_disk(self, fault: Fault, node: int) -> Iterator[None]:
        if fault.name.startswith("old_disk"):
            self.copy_disk(node)
            time.sleep(self.random.uniform(1, 8))
        if fault.name in FILES:
            self.await_files(fault.name)
            fault.start = time.time()
        with self.down([node], reboot=fault.name == "old_disk_and_reboot"):
            if fault.name in FILES:
                self.flipped = node
                self.unvouched.add(node)
                fault.detail = self.flip_bit(self.files(fault.name, node))
            else:
                self.swap_disk(node)
            yield

    @contextmanager
    def amnesia(self, fault: Fault, node: int) -> Iterator[None]:
        """Two replicas acknowledge writes alone. Then one is down, and the other has forgotten them."""
        fault.detail = self.random.choice(FORGETTING) if fault.name == "amnesia" else fault.name
        forget = self.prepare_to_forget(node, fault.detail)
        _, behind, holder = self.choose_partition(node)
        fault.nodes = [node, behind, holder]
        with ExitStack() as meanwhile:
            with self.watched(self.down([behind], reboot=False)):
                time.sleep(3)
                meanwhile.enter_context(self.watched(self.down([holder], reboot=False)))
                forget()
            time.sleep(3)
            yield

    def choose_partition(self, node: int) -> tuple[int, int, int]:
        """One that the node holds, and two of its other holders."""
        holders = eventually(self.victims.holders)
        partition = self.random.choice([each for each in sorted(holders) if node in holders[each]] or [0])
        one, other = self.random.sample(sorted(holders[partition] - {node}), 2)
        return partition, one, other

    def prepare_to_forget(self, node: int, how: str) -> Callable[[], None]:
        """Returns what restarts the node with the disk, or on the machine, that it has now."""
        if how == "old_machine":
            with self.watched(self.down([node], reboot=False)):
                self.victims.nodes[node].change_machine()
                self.unvouched.add(node)
            self.heal()
        elif how != "empty_disk":
            self.copy_disk(node)

        def forget() -> None:
            with self.watched(self.down([node], reboot=how == "old_disk_and_reboot")):
                if how == "old_machine":
                    self.victims.nodes[node].return_to_old_machine()
                    self.unvouched.add(node)
                else:
                    self.swap_disk(node)

        return forget

    def copy_disk(self, node: int) -> None:
        data = self.victims.nodes[node].data
        with self.paused([node]):
            time.sleep(0.1)
            shutil.copytree(data, data.with_suffix(".copy"))

    def swap_disk(self, node: int) -> None:
        """For the copy if there is one, else for an empty disk."""
        data = self.victims.nodes[node].data
        shutil.rmtree(data)
        self.unvouched.add(node)
        if data.with_suffix(".copy").exists():
            data.with_suffix(".copy").rename(data)
        else:
            self.flipped = None

    def files(self, name: str, node: int) -> list[Path]:
        # Path.glob would fail on the directory of a table that is just being dropped.
        data = self.victims.nodes[node].data
        return sorted(data / path for path in glob.glob(FILES[name], root_dir=data, recursive=True))

    def await_files(self, name: str) -> None:
        """A young table has none yet, and only the dense partition's nodes get components."""
        deadline = time.time() + HEALING_MOST_S
        while time.time() < deadline and sum(bool(self.files(name, node)) for node in self.everyone) < 3:
            time.sleep(0.5)

    def flip_bit(self, files: list[Path]) -> str:
        """Flips one bit, outside of padding, in each of up to three of the files."""
        flipped = []
        for path in self.damage.sample(files, min(3, len(files))):
            content = path.read_bytes().rstrip(b"\0")
            if not content:
                continue
            while not content[offset := self.damage.randrange(len(content))]:
                pass
            with path.open("r+b") as file:
                file.seek(offset)
                file.write(bytes([content[offset] ^ 1 << self.damage.randrange(8)]))
            flipped.append(f"{path} at {offset}")
        return ", ".join(flipped)
