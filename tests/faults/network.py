"""A TCP proxy in front of each node, which cuts and delays what one node sends to another."""

from __future__ import annotations

import asyncio
import os
import socket
import struct
import threading
import time
from collections.abc import Callable, Iterable, Sequence
from contextlib import suppress
from pathlib import Path

Link = tuple[int, int]   # From one node to another.

NETLINK_SOCK_DIAG, SOCK_DIAG_BY_FAMILY, NLM_F_REQUEST, ALL_BITS = 4, 20, 1, 0xFFFFFFFF


def socket_inode(port: int, peer_port: int) -> int:
    """Of one end of a loopback connection, or 0 if it has closed. See sock_diag(7)."""
    loopback = socket.inet_aton("127.0.0.1")
    request = (struct.pack("=BBxxI", socket.AF_INET, socket.IPPROTO_TCP, ALL_BITS)
               + struct.pack("!HH16s16sIII", port, peer_port, loopback, loopback, 0, ALL_BITS, ALL_BITS))
    header = struct.pack("=IHHII", 16 + len(request), SOCK_DIAG_BY_FAMILY, NLM_F_REQUEST, 0, 0)
    with socket.socket(socket.AF_NETLINK, socket.SOCK_DGRAM, NETLINK_SOCK_DIAG) as kernel:
        kernel.send(header + request)
        reply = kernel.recv(4096)
    found = struct.unpack_from("=H", reply, 4)[0] == SOCK_DIAG_BY_FAMILY
    return int(struct.unpack_from("=I", reply, 16 + 68)[0]) if found else 0


def holds_socket(pid: int, inode: int) -> bool:
    with suppress(OSError):
        for descriptor in Path(f"/proc/{pid}/fd").iterdir():
            with suppress(OSError):
                if os.readlink(descriptor) == f"socket:[{inode}]":
                    return True
    return False


class Network:
    """A cut holds bytes back until it ends, which is what TCP makes of lost packets."""

    def __init__(self, fronts: Sequence[int], backs: Sequence[int],
                 pids: Callable[[], dict[int, int]]) -> None:
        """Forwards each port of `fronts` to that of `backs`. `pids` gives the nodes that run."""
        self.cuts: list[set[Link]] = []
        self.delay_s: dict[int, float] = {}
        self._backs, self._pids = backs, pids
        self._connections: dict[asyncio.StreamWriter, Link] = {}
        self._loop = asyncio.new_event_loop()
        self._servers = [self._loop.run_until_complete(self._listen(*each)) for each in enumerate(fronts)]
        threading.Thread(target=self._loop.run_forever, daemon=True).start()

    def is_cut(self, link: Link) -> bool:
        return any(link in cut for cut in self.cuts)

    def reset(self, links: Iterable[Link]) -> None:
        """Breaks the connections that carry these links, and loses what is on its way."""
        def abort(ends: list[set[int]]) -> None:
            for writer, link in list(self._connections.items()):
                if set(link) in ends:
                    writer.transport.abort()

        self._loop.call_soon_threadsafe(abort, [set(link) for link in links])

    def close(self) -> None:
        for server in self._servers:
            self._loop.call_soon_threadsafe(server.close)

    async def _listen(self, node: int, port: int) -> asyncio.Server:
        async def serve(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
            with suppress(OSError):
                await self._serve(node, reader, writer)
            writer.close()

        return await asyncio.start_server(serve, "127.0.0.1", port)

    def _caller(self, writer: asyncio.StreamWriter) -> int:
        """The node that made a connection, or -1 for a command."""
        inode = socket_inode(writer.get_extra_info("peername")[1], writer.get_extra_info("sockname")[1])
        if not inode:
            raise ConnectionResetError
        return next((node for node, pid in self._pids().items() if holds_socket(pid, inode)), -1)

    async def _serve(self, callee: int, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        caller = self._caller(writer)
        back_reader, back_writer = await asyncio.open_connection("127.0.0.1", self._backs[callee])
        self._connections[writer] = self._connections[back_writer] = caller, callee
        await asyncio.gather(self._forward((caller, callee), reader, back_writer),
                             self._forward((callee, caller), back_reader, writer))
        del self._connections[writer], self._connections[back_writer]

    async def _forward(self, link: Link, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with suppress(OSError):
            while True:
                data = await reader.read(1 << 20)
                due = time.monotonic() + self.delay_s.get(link[0], 0)
                while (time.monotonic() < due or self.is_cut(link)) and not writer.is_closing():
                    await asyncio.sleep(0.01)
                if not data or writer.is_closing():
                    break
                writer.write(data)
                await writer.drain()
        writer.close()
