"""Nodes on small file systems of their own, which a test really fills."""

import errno
import os
import shutil
import subprocess
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

import pytest

from harness.cluster import Cluster, Node, eventually

RESERVE_BYTES = 102 << 20


def await_reserve(data: Path) -> None:
    eventually(lambda: sum(file.stat().st_blocks * 512 for file in data.glob("reserve/*")) >= RESERVE_BYTES)


class SmallDisk:
    """A tmpfs at the node's data directory, in a mount namespace that only the node enters."""

    def __init__(self, node: Node, stack: ExitStack) -> None:
        node.data.mkdir()
        is_root = os.geteuid() == 0
        holder = stack.enter_context(subprocess.Popen(
            ["unshare", "--mount", *([] if is_root else ["--map-root-user"]), "sh", "-c",
             'mount -t tmpfs -o size=420m tmpfs "$0" && echo mounted && exec cat', node.data],
            stdin=subprocess.PIPE, stdout=subprocess.PIPE))
        if not (holder.stdout and holder.stdout.readline()):
            pytest.skip("this account may not mount a tmpfs")
        node.launcher = ["nsenter", f"--target={holder.pid}", "--mount",
                         *([] if is_root else ["--user", "--preserve-credentials"]), *node.launcher]
        self.data = Path(f"/proc/{holder.pid}/root{node.data}")

    def fill(self) -> None:
        """As another program would, to the last block."""
        with (self.data / "hog").open("ab", buffering=0) as hog:
            with suppress(OSError):   # It is much quicker than writing.
                os.posix_fallocate(hog.fileno(), hog.tell(), max(1, shutil.disk_usage(self.data).free))
            hog.seek(0, os.SEEK_END)
            try:
                while True:
                    hog.write(bytes(1 << 20))
            except OSError as error:
                assert error.errno == errno.ENOSPC

    def empty(self) -> None:
        (self.data / "hog").unlink()


@contextmanager
def small_disks(cluster: Cluster) -> Iterator[list[SmallDisk]]:
    """Forms the cluster on them."""
    with ExitStack() as stack:
        disks = [SmallDisk(node, stack) for node in cluster.nodes]
        cluster.form()
        yield disks
