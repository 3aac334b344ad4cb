"""Real Millrace processes on loopback, for tests to drive and to break."""

from __future__ import annotations

import json
import os
import shutil
import signal
import socket
import subprocess
import threading
import time
import urllib.error
import urllib.request
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from itertools import zip_longest
from pathlib import Path
from typing import TYPE_CHECKING, Any, ClassVar, TypeVar

if TYPE_CHECKING:
    import psycopg

ROOT = Path(__file__).resolve().parents[2]
PROGRAM = Path(os.environ.get("MILLRACE_BIN", ROOT / "build/release/bin/millrace"))
# Below the ports that the kernel hands out, so that a killed node finds its own still free.
PORTS = range(*map(int, os.environ.get("MILLRACE_TEST_PORTS", "24000-32000").split("-")))
KERNEL_TICKS = 0.03  # A node knows a connection's age no better than this, in seconds.

T = TypeVar("T")


def eventually(check: Callable[[], T], seconds: float = 60) -> T:
    """Repeats `check` until it returns something true, and returns that."""
    deadline = time.monotonic() + seconds
    while not (result := check()):
        assert time.monotonic() < deadline, f"still {result!r} after {seconds} s"
        time.sleep(0.05)
    return result


def millrace(*arguments: object, check: bool = True, program: Path = PROGRAM,
             **options: Any) -> subprocess.CompletedProcess[str]:
    """Runs a command to its end. `options` go to subprocess.run."""
    options.setdefault("timeout", 180)
    done = subprocess.run([str(program), *map(str, arguments)], capture_output=True, text=True, **options)
    assert not check or done.returncode == 0, f"millrace {arguments} failed:\n{done.stdout}{done.stderr}"
    return done


class Port:
    """A free port, which no other test takes until this object is released or collected."""

    def __init__(self, candidates: Sequence[int] = PORTS) -> None:
        for number in candidates:
            self.number = number
            self._claim = socket.socket(socket.AF_UNIX)
            try:
                self._claim.bind(f"\0millrace-test-port-{number}")
                socket.create_server(("127.0.0.1", number)).close()
                return
            except OSError:
                self._claim.close()
        raise LookupError(f"no free port in {candidates}")

    @staticmethod
    def block(count: int) -> list[Port]:
        """Consecutive ports."""
        for first in reversed(PORTS[:-count:count]):
            with suppress(LookupError):
                return [Port([first + offset]) for offset in range(count)]
        raise LookupError(f"no {count} free ports in {PORTS}")

    def is_open(self) -> bool:
        with socket.socket() as probe:
            return probe.connect_ex(("127.0.0.1", self.number)) == 0

    def release(self) -> None:
        self._claim.close()

    def __del__(self) -> None:
        self.release()

    def __str__(self) -> str:
        return f"127.0.0.1:{self.number}"


@dataclass
class Response:
    status: int
    headers: dict[str, str]
    body: bytes

    def json(self) -> Any:
        return json.loads(self.body)


def fetch(url: str, body: str | bytes | None = None, headers: dict[str, str] | None = None,
          method: str | None = None) -> Response:
    """By default a GET, or a POST if there is a body."""
    request = urllib.request.Request(url, body.encode() if isinstance(body, str) else body, headers or {},
                                     method=method)
    try:
        reply = urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=60)
    except urllib.error.HTTPError as error:
        reply = error
    with reply:
        return Response(reply.status, dict(reply.headers), reply.read())


class Node:
    running: ClassVar[set[Node]] = set()  # And not paused.

    def __init__(self, directory: Path, arguments: Sequence[object], port: Port | None = None) -> None:
        self._ports = [port or Port(), Port(), Port()]
        self.address, self.sql_address, self.http_address = map(str, self._ports)
        self.sql_port, self.http_port = (port.number for port in self._ports[1:])
        self.url = f"http://{self.http_address}"
        self.dsn = f"host=127.0.0.1 port={self.sql_port} dbname=millrace user=millrace"
        self.data = directory
        self.log = directory.with_suffix(".log")
        self.arguments = ["--data", self.data, "--listen", self.address, "--sql", self.sql_address,
                          "--http", self.http_address, *arguments]
        self.launcher = ["setpriv", "--pdeathsig", "KILL"]
        self.program: Path | None = None  # In place of PROGRAM.
        self.environment: dict[str, str] = {}
        self.process: subprocess.Popen[bytes] | None = None
        self._pauses_excused = 0
        self._signalling = threading.Lock()
        self.forget_witness()

    def start(self) -> None:
        """Returns once the process listens, which may be before it belongs to a cluster."""
        assert self.process is None
        with self.log.open("ab") as log:
            self.process = subprocess.Popen(
                [*self.launcher, self.program or PROGRAM, "node", *map(str, self.arguments)],
                stdout=log, stderr=log, env=os.environ | self.environment, start_new_session=True)
        eventually(self._listens)
        Node.running.add(self)

    def _listens(self) -> bool:
        self.assert_alive()
        return self._ports[-1].is_open()

    def release_ports(self) -> None:
        """Garbage collection may never come to a worker that has no more tests."""
        for port in self._ports:
            port.release()

    def assert_alive(self) -> None:
        """Fails if the process has ended without being killed."""
        status = self.process and self.process.poll()
        assert status is None, f"the node has ended with status {status}:\n{self.log.read_text()[-8000:]}"

    def assert_no_bug(self) -> None:
        """Fails if it has logged one that it survived."""
        lines = self.log.read_text(errors="replace").splitlines() if self.log.exists() else []
        bugs = [line for line in lines if "internal error in " in line or "survived a broken" in line]
        assert not bugs, bugs[0]

    def kill(self) -> None:
        Node.running.discard(self)
        if self.process:
            self.process.kill()
            self.process.wait()
        self.process = None

    def restart(self) -> None:
        self.kill()
        self.start()

    def rejoin(self) -> None:
        """Restarts it once with --rejoin."""
        self.arguments.append("--rejoin")
        self.restart()
        self.arguments.pop()

    def set_option(self, option: str, value: object) -> None:
        """One that it has, from its next start."""
        self.arguments[self.arguments.index(option) + 1] = value

    def await_leading(self, table: str, partitions: int) -> None:
        """Leadership that has left a busy node stays away for ten minutes, or until the cluster restarts."""
        led = f"table_name = '{table}' AND role = 'leader' AND node = '{self.address}'"
        eventually(lambda: self.sql(f"SELECT count(*) FROM millrace.replicas WHERE {led}") == [(partitions,)])

    def has_stopped(self) -> bool:
        """Whether it runs, but takes no part in its cluster."""
        return self.metric("millrace_node_stopped") == 1

    def pause(self) -> None:
        """Returns once all its threads have stopped, which on a busy machine takes a while."""
        assert self.process
        with self._signalling:
            Node.running.discard(self)
            self.process.send_signal(signal.SIGSTOP)
        if self.process.returncode is None:
            os.waitid(os.P_PID, self.process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)

    def resume(self) -> None:
        assert self.process
        self.process.send_signal(signal.SIGCONT)
        Node.running.add(self)

    @contextmanager
    def stalled(self) -> Iterator[None]:
        """For another thread than the test's. It leaves alone a node that the test has paused or killed."""
        with self._signalling:
            process = self.process if self in Node.running else None
            if process:
                process.send_signal(signal.SIGSTOP)
            yield
            if process:
                process.send_signal(signal.SIGCONT)

    def wipe(self) -> None:
        self.kill()
        shutil.rmtree(self.data, ignore_errors=True)

    @property
    def witness(self) -> Path:
        return Path(f"/dev/shm/millrace-{os.geteuid()}-{self.address}")

    def forget_witness(self) -> None:
        """What a reboot does to a node that is down."""
        self.witness.unlink(missing_ok=True)

    def change_machine(self) -> None:
        """Kills the node, to start with a copy of its data on a machine that has no witness."""
        self.kill()
        old = self.data.with_suffix(".machine")
        shutil.rmtree(old, ignore_errors=True)
        shutil.copytree(self.data, old / "data")
        if self.witness.exists():
            shutil.move(self.witness, old / "witness")

    def return_to_old_machine(self) -> None:
        """Kills the node, to start with the disk and the witness that it left behind."""
        self.wipe()
        self.forget_witness()
        old = self.data.with_suffix(".machine")
        (old / "data").rename(self.data)
        if (old / "witness").exists():
            shutil.move(old / "witness", self.witness)

    def await_log_release(self) -> None:
        """Until what its log has now is in other files. That is soon only under a short --scrub-every."""
        segments = [path for path in (self.data / "log").iterdir() if not path.suffix]
        eventually(lambda: not any(segment.exists() for segment in segments))

    def http(self, path: str, body: str | bytes | None = None,
             headers: dict[str, str] | None = None) -> Response:
        return fetch(self.url + path, body, headers)

    def metric(self, name: str) -> int:
        """Zero if the node has not counted it yet."""
        lines = self.http("/metrics").body.decode().splitlines()
        return sum(int(line.split()[-1]) for line in lines if line.startswith(f"{name} "))

    def connect(self, **options: Any) -> psycopg.Connection[Any]:
        import psycopg   # Here, since the fault run needs only the standard library.
        options.setdefault("autocommit", True)
        return psycopg.connect(self.dsn, **options)

    def sql(self, statement: str, **options: Any) -> list[tuple[Any, ...]]:
        """Runs a statement on a new connection. `options` go to connect().

        By promise 6, a change of the catalog that waited for a stalled node can be refused.
        That is sent again, once for each stall in the node's log. Any other error is raised.
        """
        import psycopg

        def run() -> list[tuple[Any, ...]]:
            with self.connect(**options) as connection:
                cursor = connection.execute(statement.encode())
                return cursor.fetchall() if cursor.description else []

        while True:
            try:
                return run()
            except psycopg.errors.CannotConnectNow as refusal:
                pauses = self.log.read_text().count("this node stood still for")
                if "stood still with this request" not in str(refusal) or pauses <= self._pauses_excused:
                    raise
            self._pauses_excused = pauses
            time.sleep(KERNEL_TICKS)


class Cluster:
    def __init__(self, directory: Path, size: int = 3, arguments: Sequence[object] = (),
                 ports: Sequence[Port] = ()) -> None:
        """Starts nothing yet. `arguments` go to every node, and `ports`, if any, are their --listen ports."""
        directory.mkdir(exist_ok=True)
        self.directory = directory
        self.program = PROGRAM  # Of the commands.
        self.command_environment: dict[str, str] = {}
        self._arguments = [*arguments]
        for option, default in {"--threads": 2, "--memory": "1GiB"}.items():
            if option not in arguments:
                self._arguments += [option, default]
        self.nodes = [Node(directory / f"node{number}", self._arguments, port)
                      for number, port in zip_longest(range(size), ports)]
        for node in self.nodes:
            node.arguments += ["--join", self.addresses]

    def __getitem__(self, number: int) -> Node:
        return self.nodes[number]

    @property
    def addresses(self) -> str:
        return ",".join(node.address for node in self.nodes)

    def form(self, *arguments: object, founders: int | None = None) -> str:
        """Starts the nodes, or the first few, and returns what `millrace init` prints."""
        for node in self.nodes[:founders]:
            node.start()
        addresses = ",".join(node.address for node in self.nodes[:founders])
        return millrace("init", addresses, *arguments, program=self.program, cwd=self.directory).stdout

    def compile_library(self, source: str) -> Path:
        """Of a C file among the tests, for a node to preload."""
        library = self.directory / f"{Path(source).stem}.so"
        path = Path(__file__).parent / source
        subprocess.run(["clang-22", "-shared", "-fPIC", "-o", library, path], check=True)
        return library

    def slow_down_disks(self) -> None:
        """From each node's next start."""
        library = self.compile_library("slow_disk.c")
        for node in self.nodes:
            node.environment["LD_PRELOAD"] = str(library)

    def let_disk_hang(self, node: Node) -> Path:
        """From the node's next start, its disk hangs while the returned file exists."""
        stall = self.directory / "stall"
        library = self.compile_library("hanging_disk.c")
        node.environment |= {"LD_PRELOAD": str(library), "STALL_FILE": str(stall)}
        return stall

    def add_node(self, *arguments: object) -> Node:
        node = Node(self.directory / f"node{len(self.nodes)}",
                    [*self._arguments, "--join", self.addresses, *arguments])
        self.nodes.append(node)
        node.start()
        return node

    def run(self, command: str, *arguments: object, **options: Any) -> subprocess.CompletedProcess[str]:
        """Runs a client command against this cluster."""
        options.setdefault("env", os.environ | self.command_environment)
        return millrace(command, "--cluster", self.addresses, *arguments, program=self.program, **options)

    def recover(self, *others: Node, check: bool = True) -> subprocess.CompletedProcess[str]:
        """Accepts the loss of the nodes that are not running, and of `others`."""
        names = ",".join(node.address for node in self.nodes if node.process is None or node in others)
        return self.run("recover", "--accept-loss", *(["--give-up", names] if names else []), check=check)

    def begin_drain(self, node: Node) -> bool:
        """Interrupts `millrace drain` once it has begun. False if it failed."""
        with subprocess.Popen([PROGRAM, "drain", "--cluster", self.addresses, node.address], text=True,
                              stdout=subprocess.PIPE, stderr=subprocess.STDOUT) as drain:
            assert drain.stdout
            line = drain.stdout.readline()
            drain.kill()
        return "to move" in line or line.startswith("Node")

    def restart(self) -> None:
        """Kills all the nodes, and then starts them."""
        for node in self.nodes:
            node.kill()
        for node in self.nodes:
            node.start()
        self.await_health()

    def await_health(self) -> None:
        self.run("status", "--wait", 120)

    def leader(self, table: str, partition: int = 0) -> Node:
        """Waits out an election. A stall of a second, or a burst of writes, can bring another at any time."""
        asked = next(node for node in self.nodes if node.process)
        query = f"""SELECT max(node) FROM millrace.replicas WHERE table_name = '{table}'
                    AND partition_id = {partition} AND role = 'leader' HAVING count(*) = 1"""
        [(address,)] = eventually(lambda: asked.sql(query))
        return next(node for node in self.nodes if node.address == address)

    def elections(self) -> int:
        """Those that the running nodes have won. Each move of a leader or a merger is one."""
        return sum(node.metric("millrace_raft_elections_won_total") for node in self.nodes if node.process)

    def disturbances(self) -> int:
        """Elections, and the silences of a second that may bring one."""
        return self.elections() + sum(node.metric("millrace_raft_peers_lost_total")
                                      for node in self.nodes if node.process)

    def close(self) -> None:
        """Stops the nodes and deletes their data, and fails if one has crashed. Their logs stay."""
        try:
            for node in self.nodes:
                node.assert_alive()
                node.assert_no_bug()
        finally:
            for node in self.nodes:
                node.wipe()
                node.forget_witness()
            # Only now, or a node that still runs would enrol another test's empty node at a peer's address.
            for node in self.nodes:
                node.release_ports()
