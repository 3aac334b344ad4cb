"""How the runner of seeds judges a program that takes long."""

from pathlib import Path

import pytest

import simulate


@pytest.mark.parametrize("work, failures", [("sleep 2", {}), ("while :; do :; done", {7: "it hung\n"})])
def test_a_seed_hangs_by_processor_time(tmp_path: Path, monkeypatch: pytest.MonkeyPatch, work: str,
                                        failures: dict[int, str]) -> None:
    monkeypatch.setattr(simulate, "BATCH_CPU_SECONDS_MAX", 1)
    program = tmp_path / "program"
    program.write_text(f"#!/bin/sh\necho seed $1\n{work}\necho reached 1 the_end\n")
    program.chmod(0o755)
    assert simulate.run_batch(program, range(7, 8)).failures == failures
