"""Runs the commands of docs/guide/tutorial.md, and compares what they print with the page."""

import os
import re
import subprocess

from harness.cluster import PROGRAM, ROOT, Cluster

STEP = re.compile(r"```sh\n(.*?)```\n\n(?:```text\n(.*?)```)?", re.DOTALL)


def test_every_step_prints_what_the_page_shows(cluster: Cluster) -> None:
    node = cluster[0]
    environment = os.environ | {
        "PATH": f"{PROGRAM.parent}:{os.environ['PATH']}", "MILLRACE_CLUSTER": node.address,
        "PGHOST": "127.0.0.1", "PGPORT": str(node.sql_port), "PGDATABASE": "millrace", "PGTZ": "UTC"}
    steps = STEP.findall((ROOT / "docs/guide/tutorial.md").read_text())
    assert any(shown for _, shown in steps)
    for commands, shown in steps:
        done = subprocess.run(["bash", "-ec", commands], env=environment, capture_output=True, text=True)
        assert done.returncode == 0, done.stderr
        assert not shown or done.stdout == shown
