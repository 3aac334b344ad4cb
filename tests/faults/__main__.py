"""The command line. Run it as: PYTHONPATH=tests python3 -m faults COMMAND --help"""

from __future__ import annotations

import argparse
import gc
import shlex
import sys
import time
from pathlib import Path

from .actor import Run
from .check import check
from .client import Client
from .history import History, Recorder
from .record import Clients


def record(options: argparse.Namespace) -> None:
    """Load a running cluster and record the history. The faults must end before the time is up."""
    login = f"{options.user}:{options.password_file.read_text().strip()}" if options.password_file else ""
    client = Client(options.http.split(","), options.ca_file, login)
    clients = Clients(Run(client, Recorder(options.history), options.seed, options.rate,
                          options.feed_command))
    time.sleep(options.seconds)
    clients.finish()


def judge(options: argparse.Namespace) -> None:
    """Judge the files of a history against the promises."""
    gc.disable()   # Millions of objects and no cycles.
    verdict = check(History.load(options.histories), options.enforce_delay)
    print(verdict)
    sys.exit(bool(verdict.violations))


def nemesis(options: argparse.Namespace) -> None:
    """Start a local cluster, break it for a while, and keep it running until Enter is pressed."""
    from .local import breakable_cluster   # Here, since `record` and `check` need only this folder.
    with breakable_cluster(options.directory, options.nodes, options.seed, options.only,
                           options.moves, options.lose_power) as breaker:
        print("--http", ",".join(breaker.victims.client.addresses), flush=True)
        breaker.run(options.seconds)
        input("The faults are over. Press Enter to stop the cluster. ")


def run(options: argparse.Namespace) -> None:
    """Do nemesis, record and check in one."""
    from .local import fault_run
    options.histories = fault_run(options.directory, options.nodes, options.seed, options.seconds,
                                  options.rate, options.only, options.moves, options.lose_power,
                                  options.users)
    judge(options)


def upgrade(options: argparse.Namespace) -> None:
    """Do as run does, while a cluster with users is upgraded from the previous release."""
    from .local import upgrade_run
    options.histories = upgrade_run(options.directory, options.nodes, options.seed, options.seconds)
    judge(options)


def main() -> None:
    parser = argparse.ArgumentParser(prog="faults", description=__doc__)
    subparsers = parser.add_subparsers(required=True)
    commands = {}
    actions = {"record": record, "nemesis": nemesis, "check": judge, "run": run, "upgrade": upgrade}
    for name, action in actions.items():
        commands[name] = subparsers.add_parser(name, help=action.__doc__, description=action.__doc__)
        commands[name].set_defaults(action=action)
    for name in ("record", "nemesis", "run", "upgrade"):
        commands[name].add_argument("--seconds", type=float, default=120)
        commands[name].add_argument("--seed", type=int, default=1)
    for name in ("record", "run"):
        commands[name].add_argument("--rate", type=int, default=500,
                                    help="records a second, beside the 900 of one dense meter")
    for name in ("nemesis", "run", "upgrade"):
        commands[name].add_argument("directory", type=Path, help="new; for data, logs and the history")
        commands[name].add_argument("--nodes", type=int, default=3)
    for name in ("nemesis", "run"):
        commands[name].add_argument("--only", nargs="+", metavar="FAULT", help="use only these kinds")
        either = commands[name].add_mutually_exclusive_group()
        either.add_argument("--moves", action="store_true",
                            help="also add, drain, remove and replace nodes; needs five or more")
        either.add_argument("--lose-power", action="store_true",
                            help="mount a file system for each node, which a reboot robs of unsynced writes")
    for name in ("check", "run", "upgrade"):
        commands[name].add_argument("--enforce-delay", action="store_true",
                                    help="also fail if a final or a refusal comes later than promised")
    commands["run"].add_argument("--users", action="store_true",
                                 help="ask for logins, and add clients under row policies and with tokens")
    commands["record"].add_argument("history", type=Path)
    commands["record"].add_argument("--http", required=True, metavar="H:P,...", help="the nodes' HTTP ports")
    commands["record"].add_argument("--ca-file", type=Path, help="use TLS, and trust this authority")
    commands["record"].add_argument("--user", default="admin")
    commands["record"].add_argument("--password-file", type=Path)
    commands["record"].add_argument("--feed-command", type=shlex.split, default=[],
                                    help="also send through this, such as 'millrace feed --cluster a:7400'")
    commands["check"].add_argument("histories", type=Path, nargs="+")
    options = parser.parse_args()
    options.action(options)


if __name__ == "__main__":
    main()
