#!/usr/bin/python3
"""Shows where the time of a final goes, on a cluster with one node on each machine.

Start each node with MILLRACE_LOG=finals=debug and its output in FOLDER/node.log, and beside it run
`phases.py sample PID > FOLDER/samples.txt`. After the load, give all the folders to `phases.py table`.
"""
import argparse
import bisect
import collections
import os
import re
import statistics
import time
from dataclasses import dataclass, field
from datetime import datetime
from pathlib import Path

SAMPLE_SECONDS = 0.1
# The columns of a sample after its time: the machine's processor ticks, its disk's, and two sizes.
STATES = ["computing", "kernel and network", "disk", "idle", "stolen"]
MILESTONE = re.compile(r"(\S+)Z \S+ milestone (\w+) (-?\d+) (\d+)")
PHASES = {
    "base_answered": "Leaders have scanned the slice",
    "base_merged": "Mergers have added it",
    "answered": "Leaders have answered the seal",
    "gathered": "Gatherers have added their branches",
    "pulled": "Mergers have every answer",
    "merged": "Mergers have published",
    "combined": "Subscribers' nodes have the finals",
    "sent": "They have made the last of their JSON",
    "read_again": "They have read the last that was not passed on to them",
}
# These steps are also done for updates and new subscribers, so each counts only until the next is done.
ENDED_BY = {"answered": "merged", "gathered": "merged", "combined": "sent"}


def sample(pid: int) -> None:
    """Prints a line ten times a second, after one with the processor time of a fixed piece of work."""
    began = time.process_time()
    sum(range(5_000_000))
    print(time.process_time() - began, flush=True)
    while (process := Path(f"/proc/{pid}/stat")).exists():
        user, nice, system, idle, iowait, irq, softirq, steal = map(
            int, Path("/proc/stat").read_text().split(maxsplit=9)[1:9])
        own = process.read_text().rsplit(")", 1)[1].split()
        computing, resident = int(own[11]), int(own[21]) * os.sysconf("SC_PAGE_SIZE")
        links = [line.split() for line in Path("/proc/net/dev").read_text().splitlines()[2:]]
        sent = max(int(link[9]) for link in links)
        # Other programs count with the kernel, since a tunnel may carry the network.
        other = user + nice + system + irq + softirq - computing
        print(f"{time.time():.3f}", computing, other, iowait, idle, steal, sent, resident, flush=True)
        time.sleep(SAMPLE_SECONDS)


@dataclass
class Machine:
    name: str
    slowness: float = 0
    samples: list[list[float]] = field(default_factory=list)
    # Each step that it finished: when, which, for which window edge, and how long it had taken.
    steps: list[tuple[float, str, float, float]] = field(default_factory=list)
    # By step and window edge: when the machine last finished that step, and how long it had taken.
    done: dict[str, dict[float, tuple[float, float]]] = field(
        default_factory=lambda: collections.defaultdict(dict))

    @property
    def role(self) -> str:
        return "mergers" if self.done["merged"] else "leaders" if self.done["answered"] else "followers"

    def growth(self, begin: float, end: float) -> list[float]:
        first, last = (min(bisect.bisect(self.samples, [at]), len(self.samples) - 1) for at in (begin, end))
        return [after - before for before, after in zip(self.samples[max(first - 1, 0)], self.samples[last])]


def read_machine(folder: Path) -> Machine:
    slowness, *samples = (folder / "samples.txt").read_text().splitlines()[:-1]
    machine = Machine(folder.name, float(slowness), [list(map(float, line.split())) for line in samples])
    for stamp, step, through, took in MILESTONE.findall((folder / "node.log").read_text(errors="replace")):
        at = datetime.fromisoformat(stamp + "+00:00").timestamp()
        machine.steps.append((at, step, int(through) / 1e6, int(took) / 1e6))
        if step == "merged":
            machine.steps.append((at - int(took) / 1e6, "pulled", int(through) / 1e6, 0))
    return machine


def note_finishes(machines: list[Machine]) -> None:
    last = {(step, edge): at for at, step, edge, _ in sorted(step for m in machines for step in m.steps)}
    for machine in machines:
        for at, step, edge, took in machine.steps:
            if at <= last.get((ENDED_BY.get(step, step), edge), at):
                machine.done[step][edge] = (at, took)


def closing_times(machines: list[Machine], begin: float, end: float) -> dict[float, float]:
    """When the watermark passed each edge that mergers sealed, for those that it passed in that time."""
    heard = sorted((at, through)
                   for machine in machines for through, (at, _) in machine.done["watermark"].items())
    edges = {edge for machine in machines for edge in machine.done["merged"]}
    closed = {edge: next((at for at, through in heard if through >= edge), end) for edge in sorted(edges)}
    return {edge: at for edge, at in closed.items() if begin <= at < end}


def finishers(machines: list[Machine], step: str, edge: float) -> list[tuple[float, Machine]]:
    return sorted(((m.done[step][edge][0], m) for m in machines if edge in m.done[step]),
                  key=lambda pair: pair[0])


def at_share(finished: list[tuple[float, Machine]], share: float) -> float:
    return finished[round(share * (len(finished) - 1))][0]


def print_phases(machines: list[Machine], closed: dict[float, float]) -> None:
    print(f"Seconds after the watermark: the median of {len(closed)} edges, and the worst.\n")
    print("| phase | machines | half | 90% | last |\n|---|--:|--:|--:|--:|")
    for step, title in PHASES.items():
        edges = [(at, done) for edge, at in closed.items() if (done := finishers(machines, step, edge))]
        if edges:
            delays = [[at_share(done, share) - at for at, done in edges] for share in (0.5, 0.9, 1)]
            cells = " | ".join(f"{statistics.median(some):.2f} ({max(some):.2f})" for some in delays)
            print(f"| {title} | {max(len(done) for _, done in edges)} | {cells} |")


def print_states(machines: list[Machine], title: str, spans: list[tuple[float, float]]) -> None:
    print(f"\n| {title} | {' | '.join(STATES)} | MB/s sent | most GB |\n|---|{'--:|' * (len(STATES) + 2)}")
    for role in sorted({machine.role for machine in machines}):
        some = [machine for machine in machines if machine.role == role]
        seconds, *ticks, sent, _ = map(sum, zip(
            *(machine.growth(*span) for machine in some for span in spans)))
        shares = " | ".join(f"{count / sum(ticks):.0%}" for count in ticks)
        resident = max(row[-1] for machine in some for row in machine.samples)
        print(f"| {len(some)} {role} | {shares} | {sent / seconds / 1e6:.1f} | {resident / 1e9:.1f} |")


def print_stragglers(machines: list[Machine], closed: dict[float, float], span: tuple[float, float]) -> None:
    usual = statistics.median(machine.slowness for machine in machines)
    print("\n| last to finish | edges | role | slowness, over the median | busy "
          "| its step, and the median, s |")
    print("|---|--:|---|--:|--:|--:|")
    for step in ("base_answered", "answered", "merged"):
        last = collections.Counter(
            done[-1][1].name for edge in closed if (done := finishers(machines, step, edge)))
        took = {m.name: statistics.median(times) for m in machines
                if (times := [m.done[step][edge][1] for edge in closed if edge in m.done[step]])}
        for name, count in last.most_common(3):
            machine = next(machine for machine in machines if machine.name == name)
            ticks = machine.growth(*span)[1:1 + len(STATES)]
            print(f"| {step}: {name} | {count} | {machine.role} | {machine.slowness / usual:.2f} | "
                  f"{sum(ticks[:2]) / sum(ticks):.0%} | "
                  f"{took[name]:.2f}, {statistics.median(took.values()):.2f} |")


def table(folders: list[Path], begin: float, end: float, every: int) -> None:
    machines = [read_machine(folder) for folder in folders]
    note_finishes(machines)
    closed = {edge: at for edge, at in closing_times(machines, begin, end).items() if edge % every == 0}
    print_phases(machines, closed)
    spans = [(at, at_share(done, 0.9)) for edge, at in closed.items()
             if (done := finishers(machines, "merged", edge))]
    if spans:
        print_states(machines, "until 90% of mergers had published", spans)
    print_states(machines, "all the time", [(begin, end)])
    print_stragglers(machines, closed, (begin, end))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    commands = parser.add_subparsers(dest="command", required=True)
    commands.add_parser("sample").add_argument("pid", type=int)
    of_table = commands.add_parser("table")
    of_table.add_argument("--begin", type=float, required=True, help="in Unix seconds")
    of_table.add_argument("--end", type=float, required=True)
    of_table.add_argument("--every", type=int, default=5,
                          help="count only the edges at multiples of these seconds")
    of_table.add_argument("folders", type=Path, nargs="+")
    options = parser.parse_args()
    if options.command == "sample":
        sample(options.pid)
    else:
        table(options.folders, options.begin, options.end, options.every)


if __name__ == "__main__":
    main()
