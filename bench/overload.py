#!/usr/bin/python3
"""Runs the cases of overload, backlog and stall, and says which of their limits were kept.

Cases run side by side, each on cores of its own. Other options go to `millrace bench grid`.
"""
import argparse
import csv
import json
import os
import queue
import statistics
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]
REPORT_PERIOD_SECONDS = 20
MIB = 1 << 20


@dataclass(frozen=True)
class Setting:
    nodes: int
    server_cores: int
    load_cores: int
    meters: int
    memory_mib: int
    tight_memory_mib: int
    burst_event_seconds: int
    # Outages, holds and resends need much event time, so a small setting has fewer meters for them.
    stall_meters: int
    stall_speed: int
    stall_partitions: int


SETTINGS = {
    "small": Setting(3, 1, 3, 3_000_000, 4096, 300, 470, 1_000_000, 9, 16),
    "full": Setting(6, 4, 6, 30_000_000, 4096, 1024, 120, 30_000_000, 2, 64),
}


@dataclass(frozen=True)
class Case:
    options: dict[str, object]
    at_most: dict[str, float] = field(default_factory=dict)
    at_least: dict[str, float] = field(default_factory=dict)


def with_death(case: Case, at: float) -> Case:
    """A node dies, and is back with an empty disk. Only the recovery is timed."""
    return Case({**case.options, "kill-node-at": at, "restart-after": 5, "wipe": True}, {"slump_seconds": 10})


def cases_for(setting: Setting, peak: float, stall_minutes: int) -> dict[str, Case]:
    peak_speed = peak * REPORT_PERIOD_SECONDS / setting.meters
    prompt_finals: dict[str, float] = {"final_max_ms": 5000, "elections": 0}

    def burst(times: int, event_seconds: float = setting.burst_event_seconds) -> Case:
        seconds = event_seconds / (times * peak_speed)
        # The run ends while half of the burst is still owed, which is when the feeds' shares are taken.
        return Case({"meters": setting.meters, "burst-at": 3, "burst-seconds": seconds,
                     "burst-factor": times * peak_speed, "seconds": round(3 + seconds * times / 2)},
                    prompt_finals, {"backlog_records_per_second": 0.9 * peak, "evenness": 0.8})

    stall = 60 * stall_minutes // setting.stall_speed
    stalled = {"meters": setting.stall_meters, "speed": setting.stall_speed,
               "table-options": f"partitions = {setting.stall_partitions}"}
    tight = burst(4, setting.burst_event_seconds / 2)
    cases = {f"burst-{times}": burst(times) for times in (2, 4, 10)} | {
        "outage": Case({**stalled, "outage-at": 5, "outage-seconds": stall, "seconds": stall * 13 // 10},
                       {"backlog_first_ack_ms": 2000, "live_ack_max_ms": 1000, **prompt_finals},
                       {"backlog_records_per_second": 0.8 * peak}),
        "hold": Case({**stalled, "hold-at": 5, "hold-seconds": stall, "seconds": stall + 20}, prompt_finals),
        "resend": Case({**stalled, "resend-at": stall, "resend-event-seconds": 100, "seconds": stall + 20},
                       {"resend_cost": 3, **prompt_finals}),
        "tight": Case({**tight.options, "node-arg": f"--memory={setting.tight_memory_mib}MiB"},
                      {"peak_rss_bytes": setting.tight_memory_mib * MIB, **prompt_finals}),
    }
    strikes = {"burst-4": 8, "tight": 8, "outage": stall + 8, "hold": stall + 4, "resend": stall + 2}
    return cases | {f"{name}-death": with_death(cases[name], at) for name, at in strikes.items()}


def slump_seconds(timeline: Path) -> int:
    """The longest stretch of the load in which under half of the usual rate was saved."""
    with timeline.open() as file:
        rates = [float(row["records_per_second"]) for row in csv.DictReader(file)]
    while rates[-1] == 0:
        rates.pop()
    half = statistics.median(rates) / 2
    return max(map(len, "".join("-" if rate < half else " " for rate in rates[3:-1]).split(" ")))


def run(command: list[str], files: Path) -> dict[str, float]:
    timeline, metrics = files.with_suffix(".csv"), files.with_suffix(".metrics")
    with files.with_suffix(".log").open("w+") as log:
        outputs = ["--json", f"--csv={timeline}", f"--metrics={metrics}"]
        subprocess.run([*command, *outputs], stdout=log, stderr=log)
        log.seek(0)
        last_line = log.readlines()[-1]
    if not last_line.startswith("{"):
        raise RuntimeError(last_line.strip())
    figures: dict[str, float] = json.loads(last_line)
    counters = dict(line.rsplit(maxsplit=1) for line in metrics.read_text().splitlines())
    figures["elections"] = float(counters["millrace_raft_elections_total"])
    figures["evenness"] = figures["feed_share_min"] / figures["feed_share_max"]
    figures["slump_seconds"] = slump_seconds(timeline)
    if "resend_ns_per_record" in figures:
        figures["resend_cost"] = figures["resend_ns_per_record"] / figures["new_ns_per_record"]
    return figures


def judge(case: Case, figures: dict[str, float]) -> list[tuple[str, bool]]:
    """Each limit's figure, and whether it is within the limit. One that could not be measured is not."""
    verdicts = [("right", bool(figures["right"]))]
    for limits, sign in ((case.at_most, 1), (case.at_least, -1)):
        for name, limit in limits.items():
            value = figures[name]
            kept = value is not None and sign * (value - limit) <= 0
            verdicts.append((f"{name} {value and round(value, 2)}", kept))
    return verdicts


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--setting", choices=SETTINGS, default="small")
    parser.add_argument("--peak", type=float, required=True, help="records a second, as peak.py finds it")
    parser.add_argument("--cases", help="names, with commas between; by default all")
    parser.add_argument("--stall-minutes", type=int, default=15, help="of event time, in an outage or a hold")
    parser.add_argument("--millrace", type=Path, default=ROOT / "build/release/bin/millrace")
    parser.add_argument("--base-port", type=int, default=27400)
    parser.add_argument("--out", type=Path, help="a directory for each case's log, timeline and metrics")
    options, others = parser.parse_known_args()
    setting = SETTINGS[options.setting]
    cases = cases_for(setting, options.peak, options.stall_minutes)
    names = options.cases.split(",") if options.cases else list(cases)
    if unknown := set(names) - set(cases):
        parser.error(f"no such case: {', '.join(unknown)}; there are {', '.join(cases)}")
    out = options.out or Path(tempfile.mkdtemp(prefix="overload-"))
    out.mkdir(parents=True, exist_ok=True)

    cores = sorted(os.sched_getaffinity(0))
    lane_count = max(len(cores) // (setting.server_cores + setting.load_cores), 1)
    lanes: queue.Queue[int] = queue.Queue()
    for lane in range(lane_count):
        lanes.put(lane)

    def hold_to_limits(name: str) -> bool:
        case = cases[name]
        lane = lanes.get()
        own_cores = cores[lane * len(cores) // lane_count:(lane + 1) * len(cores) // lane_count]
        arguments = {"nodes": setting.nodes, "server-cores": setting.server_cores, "sample-every": 20,
                     "node-arg": f"--memory={setting.memory_mib}MiB",
                     "base-port": options.base_port + 100 * lane, **case.options}
        words = [f"--{key}" if value is True else f"--{key}={value}" for key, value in arguments.items()]
        pinning = ["taskset", "-c", ",".join(map(str, own_cores))]
        command = [*pinning, str(options.millrace), "bench", "grid", *words, *others]
        try:
            verdicts = judge(case, run(command, out / name))
        except RuntimeError as error:
            verdicts = [(str(error), False)]
        finally:
            lanes.put(lane)
        line = ", ".join(text + ("" if kept else " MISSED") for text, kept in verdicts)
        print(f"{name}: {line}\n", end="", flush=True)  # In one write, since cases end side by side.
        return all(kept for _, kept in verdicts)

    with ThreadPoolExecutor(lane_count) as pool:
        all_kept = all(list(pool.map(hold_to_limits, names)))
    print(f"Logs are in {out}")
    sys.exit(0 if all_kept else 1)


if __name__ == "__main__":
    main()
