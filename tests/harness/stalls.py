"""What a busy machine does to nodes, on purpose."""

from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from random import Random
from threading import Event, Thread

from harness.cluster import Node


@contextmanager
def stalling(seed: str, longest: float) -> Iterator[None]:
    """Stops one of this process's nodes every few seconds, and one time in five all of them."""
    rng, is_over = Random(seed), Event()

    def stall() -> None:
        while not is_over.wait(rng.uniform(0, 8)):
            nodes = sorted(Node.running.copy(), key=lambda node: node.data)
            with ExitStack() as stalled:
                for node in nodes if rng.random() < 0.2 else rng.sample(nodes, min(len(nodes), 1)):
                    stalled.enter_context(node.stalled())
                is_over.wait(rng.uniform(0.1, longest))

    thread = Thread(target=stall)
    thread.start()
    try:
        yield
    finally:
        is_over.set()
        thread.join()
