"""PgBouncer in front of a node, with one connection to it that all clients share by the transaction."""

import os
import subprocess
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager

from harness.cluster import Node, Port, eventually


@contextmanager
def running_pooler(node: Node) -> Iterator[str]:
    """Yields a connection string."""
    port = Port()
    settings = ["[databases]", f"millrace = {node.dsn}", "[pgbouncer]", "listen_addr = 127.0.0.1",
                f"listen_port = {port.number}", "unix_socket_dir =", "auth_type = any",
                "pool_mode = transaction", "default_pool_size = 1"]
    with tempfile.NamedTemporaryFile("w", suffix=".ini") as file:
        print(*settings, sep="\n", file=file, flush=True)
        user = ["-u", "nobody"] if os.geteuid() == 0 else []  # It refuses to run as root.
        with subprocess.Popen(["/usr/sbin/pgbouncer", "-q", *user, file.name]) as pooler:
            try:
                eventually(port.is_open)
                yield f"host=127.0.0.1 port={port.number} dbname=millrace user=millrace"
            finally:
                pooler.kill()
