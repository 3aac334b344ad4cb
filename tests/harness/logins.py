"""Credentials: a cluster's secret, and what HTTP clients send."""

import base64
from collections.abc import Callable
from pathlib import Path

from harness.cluster import Cluster, Node, eventually, millrace


def new_secret(path: Path) -> Path:
    millrace("secret", path)
    return path


def basic(user: str, password: str) -> dict[str, str]:
    return {"Authorization": "Basic " + base64.b64encode(f"{user}:{password}".encode()).decode()}


def node_that_missed_drop(cluster: Cluster, user: str, run: Callable[[str], object]) -> Node:
    """The last node, which is then the only one that is up."""
    *others, stale = cluster.nodes
    eventually(lambda: user.encode() in (stale.data / "catalog").read_bytes())
    stale.kill()
    run(f"DROP USER {user}")
    for node in others:
        node.kill()
    stale.start()
    return stale
