"""Every kind of fault, on real processes under load. docs/internals/testing.md says how to run longer."""

import os
import shutil
from pathlib import Path

import pytest

from faults.check import check
from faults.clerk import CHANGES
from faults.history import Fault, GridRead, History, Window, Write
from faults.local import fault_run, upgrade_run
from faults.moves import MOVES
from faults.nemesis import FILES, KINDS
from faults.upgrades import UPGRADE_KINDS
from harness import parquet

SEED, SECONDS = 1, 150


@pytest.mark.slow
def test_the_promises_hold_under_faults(tmp_path: Path) -> None:
    directory = tmp_path / "run"
    history = History.load(fault_run(directory, 3, SEED, SECONDS))
    # A loaded machine can miss the 5 seconds with no fault at all, so by default the delays are only printed.
    verdict = check(history, enforce_delay="MILLRACE_ENFORCE_DELAY" in os.environ)
    print(verdict)
    assert not verdict.violations, f"the history, logs and data are in {directory}"
    assert {fault.name for fault in history.all(Fault)} == set(KINDS)
    assert all(fault.detail for fault in history.all(Fault) if fault.name in FILES), "no bit was flipped"
    assert {write.via for write in history.all(Write) if write.settled} == {"http", "insert", "native"}
    assert {read.change for read in history.all(GridRead)} >= set(CHANGES)
    assert any(read.retained_from for read in history.all(GridRead)), "none of the grid's records expired"
    for rule in ("1: an acknowledged record is stored", "3: a final equals the recomputation",
                 "4: writes are refused without a majority", "5: a read sees what was acknowledged",
                 "1: retention keeps what is recent", "1: retention removes what is old",
                 "1: a new column has the value that was acknowledged", "1: a transaction is whole",
                 "1: a backup holds what was acknowledged", "3: Kafka gets each row once",
                 "1: a restored grid equals its model", "3: a change comes within 60 s",
                 "3: a follower of the grid is left with its view",
                 "3: a final names the running writes that it did not wait for",
                 "3: a roll-up outlives its records", "3: only a late record changes a final"):
        assert verdict.checks[rule], f"nothing tested that {rule}"
    assert verdict.checks["lake: in the end it equals the table"] or not parquet.IS_AVAILABLE
    shutil.rmtree(directory)


@pytest.mark.slow
def test_the_promises_hold_while_replicas_move(tmp_path: Path) -> None:
    directory = tmp_path / "run"
    kinds = [*MOVES, "kill", "reboot", "pause", "isolate"]
    history = History.load(fault_run(directory, 5, SEED, 0, kinds=kinds, moves=True))
    verdict = check(history, enforce_delay="MILLRACE_ENFORCE_DELAY" in os.environ)
    print(verdict)
    assert not verdict.violations, f"the history, logs and data are in {directory}"
    assert {fault.name for fault in history.all(Fault)} == {"grow", *kinds}
    shutil.rmtree(directory)


@pytest.mark.slow
def test_the_promises_hold_through_an_upgrade_from_the_previous_release(tmp_path: Path) -> None:
    directory = tmp_path / "run"
    history = History.load(upgrade_run(directory, 3, SEED, 0))
    verdict = check(history)
    print(verdict)
    assert not verdict.violations, f"the history, logs and data are in {directory}"
    assert {fault.name for fault in history.all(Fault)} == set(UPGRADE_KINDS)
    assert any(window.rows for window in history.all(Window) if window.subscriber.startswith("tenant"))
    assert any(window.rows for window in history.all(Window) if window.subscriber == "signed_on")
    assert any(read.change == "as_tenant" for read in history.all(GridRead))
    for rule in ("5: summaries follow every change", "6: a revocation holds on every node",
                 "6: the audit log tells of a change once, and truly", "3: a final equals the recomputation",
                 "3: Kafka gets each row once", "1: a restored grid equals its model"):
        assert verdict.checks[rule], f"nothing tested that {rule}"
    shutil.rmtree(directory)
