#!/usr/bin/python3
"""Finds the highest rate that a cluster keeps up with, by varying the size of the fleet in short runs.

Other options go to `millrace bench grid`. The last line is the peak's --meters.
"""
import argparse
import json
import subprocess
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]
REPORT_PERIOD_SECONDS = 20
LAG_SECONDS_MAX = 1
FIRST_GUESS_ERROR = 0.2


def trial(options: argparse.Namespace, others: list[str], offered: float) -> tuple[float, bool]:
    """The rate at which records were saved, and whether the load ended on time."""
    run = subprocess.run(
        [options.millrace, "bench", "grid", "--json", "--meters", str(meters_for(offered, options.speed)),
         "--speed", str(options.speed), "--seconds", str(options.seconds), *others],
        text=True, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
    lines = run.stdout.splitlines()
    figures = json.loads(lines[-1]) if lines[-1].startswith("{") else None
    # Past the peak an analyst's query may time out, which fails the run but is no wrong answer.
    if figures is None or any(figures[f"{kind}_wrong"] for kind in ("windows", "outcomes", "answers")):
        raise SystemExit("\n".join([f"the run at {offered:,.0f}/s failed:", *lines[-10:]]))
    saved = figures["records_per_second"]
    lag = figures["records_saved"] / saved - options.seconds
    print(f"offered {offered:,.0f}/s, saved {saved:,.0f}/s, ended {lag:.1f} s late, "
          f"worst second {figures['worst_second_share']}", flush=True)
    return saved, lag <= LAG_SECONDS_MAX and run.returncode == 0


def meters_for(rate: float, speed: float) -> int:
    return round(rate * REPORT_PERIOD_SECONDS / speed)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--too-much", type=float, required=True, help="records a second, past the peak")
    parser.add_argument("--millrace", type=Path, default=ROOT / "build/release/bin/millrace")
    parser.add_argument("--speed", type=float, default=2)
    parser.add_argument("--seconds", type=int, default=40, help="of each run")
    parser.add_argument("--steps", type=int, default=3, help="of bisection")
    options, others = parser.parse_known_args()

    guess, kept_up = trial(options, others, options.too_much)
    if kept_up:
        parser.error("the cluster kept up with --too-much, so raise it")
    low, high = guess * (1 - FIRST_GUESS_ERROR), guess * (1 + FIRST_GUESS_ERROR)
    for _ in range(options.steps):
        middle = (low + high) / 2
        _, kept_up = trial(options, others, middle)
        low, high = (middle, high) if kept_up else (low, middle)
    print(meters_for(low, options.speed))


if __name__ == "__main__":
    main()
