"""Seeds of the simulation that show open bugs. Any change to the code may give a seed another course."""

import subprocess

import pytest

from harness.cluster import PROGRAM


@pytest.mark.xfail(reason="after-2 and seeds-1: a new group counts a loss", strict=False)
@pytest.mark.parametrize("seed", [4007928, 4065735, 4086681])
def test_a_new_group_whose_founders_reboot_loses_nothing(seed: int) -> None:
    subprocess.run([PROGRAM.with_name("millrace_simulate"), str(seed)], check=True, capture_output=True)
