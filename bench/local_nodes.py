"""Runs nodes on this machine, and measures their queries through psql."""
import argparse
import re
import signal
import statistics
import subprocess
import time
import urllib.request
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path


@dataclass
class Run:
    cpu_seconds: float
    seconds: float
    answer: str


class Millrace:
    def __init__(self, options: argparse.Namespace, nodes: int = 3) -> None:
        self.program, self.port, self.nodes = options.millrace, options.base_port, nodes

    def sql(self, text: str, check: bool = True) -> str:
        command = ["psql", "-XAtq", "-F,", "-vON_ERROR_STOP=1",
                   f"host=127.0.0.1 port={self.port + 32} dbname=millrace"]
        return subprocess.run(command, input=text, text=True, stdout=subprocess.PIPE, check=check,
                              stderr=None if check else subprocess.DEVNULL).stdout.strip()

    def cpu_seconds(self) -> float:
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        ports = (self.port + 80 + node // 20 * 100 + node % 20 for node in range(self.nodes))
        urls = (f"http://127.0.0.1:{port}/metrics" for port in ports)
        pages = b"".join(opener.open(url).read() for url in urls)
        return sum(map(int, re.findall(rb"(?m)^millrace_process_cpu_micros_total (\d+)", pages))) / 1e6

    def run(self, query: str, times: int = 1) -> Run:
        """The mean of that many in one session."""
        before = self.cpu_seconds()
        timed = re.findall(r"(?s)(.*?)Time: (\S+) ms[^\n]*", self.sql("\\timing on\n" + f"{query}\n" * times))
        return Run((self.cpu_seconds() - before) / times,
                   statistics.mean(float(millis) for _, millis in timed) / 1000, timed[0][0].strip())

    def await_merges(self) -> None:
        while True:
            before = self.cpu_seconds()
            time.sleep(3)
            if self.cpu_seconds() - before < 0.3:
                return


@contextmanager
def running(millrace: Millrace, data: Path) -> Iterator[int]:
    """Gives the id of the nodes' parent process."""
    with subprocess.Popen([millrace.program, "up", "--data", data, "--base-port", str(millrace.port),
                           "--nodes", str(millrace.nodes)], stdout=subprocess.DEVNULL) as cluster:
        try:
            nodes_up = "SELECT count(*) FROM millrace.nodes WHERE state = 'up'"
            while cluster.poll() is None and millrace.sql(nodes_up, check=False) != str(millrace.nodes):
                time.sleep(0.05)
            yield cluster.pid
        finally:
            cluster.send_signal(signal.SIGINT)
