"""plant_bugs.py is too slow for every change, but whether its patches still apply is quick to see."""

import subprocess
from pathlib import Path

import pytest

from plant_bugs import PATCHES, patch_options
from simulate import ROOT


@pytest.mark.parametrize("patch", PATCHES, ids=lambda patch: patch.stem)
def test_a_planted_bug_still_applies(patch: Path) -> None:
    done = subprocess.run(["patch", "--dry-run", *patch_options(patch)], cwd=ROOT, capture_output=True,
                          text=True)
    assert done.returncode == 0, f"Rewrite it, and run tests/simulation/plant_bugs.py {patch}\n{done.stdout}"
