"""The clerk's model agrees with a healthy cluster in sequences that the fault run deals only by chance."""

from pathlib import Path

import pytest

from faults.actor import Run
from faults.check_grid import check_reads
from faults.clerk import Clerk
from faults.client import Client
from faults.history import GridRead, History, Recorder
from faults.verdict import Verdict
from harness.cluster import Cluster, eventually


@pytest.mark.slow
def test_a_meter_is_erased_while_records_expire_and_afterwards(cluster: Cluster, tmp_path: Path) -> None:
    path = tmp_path / "history.jsonl"
    run = Run(Client([node.http_address for node in cluster.nodes]), Recorder(path), seed=1, rate=0)
    clerk = Clerk(run, "clerk")
    clerk.make("change_retention")
    eventually(lambda: clerk.retained_from(), 120)
    # The records are gone, and the model has yet to learn how far.
    clerk.make("erase_meter")
    del clerk.last_made["change_retention"]
    clerk.make("change_retention")
    clerk.make("erase_meter")

    history, verdict = History.load([path]), Verdict()
    check_reads(history, verdict)
    assert not verdict.violations, verdict
    assert any(read.change == "erase_meter" and read.retained_from for read in history.all(GridRead))
