"""How much memory nodes have taken."""

import re
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path
from typing import TypeVar

from harness.cluster import Node

LIMIT_MIB = 256
T = TypeVar("T")


class TooLarge(AssertionError):
    """A node has passed its limit."""


def peak_mib(node: Node) -> int:
    """With the pages of the program itself."""
    assert node.process
    kib = dict(re.findall(r"(\w+):\s+(\d+) kB", Path(f"/proc/{node.process.pid}/status").read_text()))
    return -(-int(kib["VmHWM"]) // 1024)


def within_memory(nodes: Iterable[Node], work: Callable[[], T]) -> T:
    """The work's result. Fails as soon as a node is too large, so that the test's end stops it."""
    pool = ThreadPoolExecutor(1)
    outcome = pool.submit(work)
    pool.shutdown(wait=False)
    while True:
        has_ended = wait([outcome], 0.005).done
        if (peak := max(map(peak_mib, nodes))) > LIMIT_MIB:
            raise TooLarge(f"{peak} MiB of {LIMIT_MIB}")
        if has_ended:
            return outcome.result()
