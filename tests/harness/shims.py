"""Clusters whose nodes see the clock and the disk that a test gives them: see faults/shim.c."""

import struct
from collections.abc import Iterable

from harness.cluster import Cluster, Node
from faults.victims import SHIM_SETTINGS, build_shim


def form_with_shims(cluster: Cluster) -> None:
    library = cluster.compile_library("../faults/shim.c")
    for node in cluster.nodes:
        file = node.data.with_suffix(".shim")
        file.write_bytes(bytes(8 * len(SHIM_SETTINGS)))
        node.environment |= {"LD_PRELOAD": str(library), "SHIM_FILE": str(file)}
    cluster.form()


def set_shims(nodes: Iterable[Node], setting: str, value: int) -> None:
    for node in nodes:
        with node.data.with_suffix(".shim").open("r+b") as file:
            file.seek(8 * SHIM_SETTINGS.index(setting))
            file.write(struct.pack("=q", value))


def set_disk(node: Node, **settings: int) -> None:
    file = node.data.with_suffix(".shim")
    file.touch()
    with file.open("r+b") as out:
        out.write(struct.pack(f"={len(SHIM_SETTINGS)}q", *(settings.get(name, 0) for name in SHIM_SETTINGS)))
    node.environment |= {"LD_PRELOAD": str(build_shim()), "SHIM_FILE": str(file)}
