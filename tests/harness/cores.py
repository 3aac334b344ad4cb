"""Keeps one worker's nodes and clients from taking the processors of another's."""

import os


def keep_to_share(index: int, count: int) -> None:
    """Confines this process, and all that it starts, to one of `count` even shares of its cores."""
    cores = sorted(os.sched_getaffinity(0))
    assert count <= len(cores), f"{count} workers cannot each have one of {len(cores)} cores"
    index %= count  # A worker that replaces a crashed one has a higher number.
    # The spare cores go to the first workers, which begin with the fault runs.
    size, spare = divmod(len(cores), count)
    first = index * size + min(index, spare)
    for thread in os.listdir("/proc/self/task"):
        os.sched_setaffinity(int(thread), cores[first:first + size + (index < spare)])
