"""A local cluster whose processes, links, disks and clocks can be broken."""

from __future__ import annotations

import os
import struct
import subprocess
import time
import zlib
from contextlib import suppress
from itertools import combinations
from pathlib import Path

from harness.cluster import ROOT, Cluster, Port, eventually

from .client import Client, Failed
from .history import PASSWORD, Breakdown, Recorder
from .network import Network
from .power import OwnDisk

SHIM_SETTINGS = ["clock_shift_s", "sync_ms", "sync_errno", "free_bytes"]
FOUNDERS, REPLACE_AFTER_S = 3, 10


def build_shim() -> Path:
    """It is kept, so that a machine without a compiler can be given it."""
    source = Path(__file__).with_name("shim.c")
    shim = ROOT / f"build/fault-shim-{zlib.crc32(source.read_bytes()):08x}.so"
    if not shim.exists():
        shim.parent.mkdir(exist_ok=True)
        unfinished = shim.with_suffix(f".{os.getpid()}")   # Other tests build and load it at the same time.
        subprocess.run(["clang-22", "-shared", "-fPIC", "-o", unfinished, source], check=True)
        unfinished.replace(shim)
    return shim


class Victims:
    def __init__(self, directory: Path, size: int, recorder: Recorder, moves: bool, lose_power: bool) -> None:
        """With `moves`, only the founders start, and a node that is silent is soon replaced."""
        self._founders = FOUNDERS if moves else size
        replacing = ["--replace-after", REPLACE_AFTER_S] if moves else []
        self.cluster = Cluster(directory, size, ["--threads", 1, "--memory", "512MiB", *replacing])
        self.nodes = self.cluster.nodes
        self.client = Client([node.http_address for node in self.nodes])
        self.paused: set[int] = set()
        self._disks = [OwnDisk(node.data) for node in self.nodes if lose_power]
        self._recorder = recorder
        self._fronts = [Port() for _ in self.nodes]
        self._shim = build_shim()
        for node in self.nodes:
            # A node may connect before Popen has returned its id here. No cut would then hold that link.
            node.data.with_suffix(".pid").touch()
            node.launcher += ["sh", "-c", 'echo $$ > "$0" && exec "$@"', str(node.data.with_suffix(".pid"))]
        self.network = Network([port.number for port in self._fronts],
                               [int(node.address.split(":")[1]) for node in self.nodes], self._pids)
        for number, (node, front) in enumerate(zip(self.nodes, self._fronts)):
            node.address = str(front)
            node.arguments += ["--advertise", node.address]
            # Or a node that is cut off would reach the catalog past the proxies.
            node.arguments[node.arguments.index("--join") + 1] = ",".join(map(str, self._fronts))
            node.forget_witness()
            node.environment = {"LD_PRELOAD": str(self._shim), "SHIM_FILE": str(self._shim_file(number))}
            self._shim_file(number).write_bytes(bytes(8 * len(SHIM_SETTINGS)))

    def form(self) -> None:
        self.cluster.form(founders=self._founders)

    def require_logins(self) -> None:
        """Creates an administrator, as whom `client` and the commands then log in."""
        nobody, self.client = self.client, Client(self.client.addresses, login=f"boss:{PASSWORD}")
        self.cluster.command_environment = {"MILLRACE_USER": "boss", "MILLRACE_PASSWORD": PASSWORD}

        def create() -> bool:
            try:
                nobody.sql(0, f"CREATE USER boss PASSWORD '{PASSWORD}'")
            except Failed as error:
                return error.status == 401   # An earlier try has taken effect.
            return True

        eventually(create)

    def _pids(self) -> dict[int, int]:
        return {number: int(pid) for number, node in enumerate(self.nodes)
                if (pid := node.data.with_suffix(".pid").read_text())}

    def _shim_file(self, number: int) -> Path:
        return self.nodes[number].data.with_suffix(".shim")

    def note_crash(self, number: int) -> bool:
        node = self.nodes[number]
        if not node.process or node.process.poll() is None:
            return False
        self._recorder.add(Breakdown(time.time(), f"node {number} ended with {node.process.returncode}: "
                                                  f"{node.log.read_text()[-1200:]}"))
        node.process = None
        return True

    def reboot(self, number: int) -> None:
        """The node must be down."""
        self.nodes[number].forget_witness()
        if self._disks:
            self._disks[number].lose_power()

    def set_shim(self, number: int, setting: str, value: int) -> None:
        with self._shim_file(number).open("r+b") as file:
            file.seek(8 * SHIM_SETTINGS.index(setting))
            file.write(struct.pack("=q", value))

    def can_talk(self, one: int, other: int, both_ways: bool) -> bool:
        running = all(self.nodes[number].process and number not in self.paused for number in (one, other))
        ways = [not self.network.is_cut(link) for link in [(one, other), (other, one)]]
        return running and (all(ways) if both_ways else any(ways))

    def has_pair(self, replicas: frozenset[int], both_ways: bool) -> bool:
        return any(self.can_talk(one, other, both_ways) for one, other in combinations(replicas, 2))

    def _number(self, address: str) -> int:
        return [node.address for node in self.nodes].index(address)

    def holders(self, via: int = 0) -> dict[int, frozenset[int]]:
        """The nodes that hold each partition. Empty if `via` cannot tell."""
        partitions: dict[int, frozenset[int]] = {}
        replicas = "SELECT partition_id, node FROM millrace.replicas WHERE table_name = 'readings'"
        with suppress(Failed):
            for partition, address in self.client.sql(via, replicas):
                partitions[partition] = partitions.get(partition, frozenset()) | {self._number(address)}
        return partitions

    def nodes_that_are(self, state: str) -> list[int]:
        lines = eventually(lambda: self.cluster.run("status", check=False).stdout).splitlines()
        return [self._number(line.split()[0]) for line in lines if f"up, {state}" in line]

    def close(self) -> None:
        """Keeps the data directories, as evidence."""
        for number, node in enumerate(self.nodes):
            self.note_crash(number)
            node.kill()
            node.forget_witness()
        for disk in self._disks:
            disk.close()
        self.network.close()
