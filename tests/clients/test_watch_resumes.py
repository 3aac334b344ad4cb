"""`millrace watch` resumes by itself, so it must say when provisional rows are to be forgotten."""

import json
import subprocess

from harness.cluster import PROGRAM, Cluster
from harness.meters import Meters, at, next_with, reading


def test_watch_takes_back_its_provisional_rows(cluster: Cluster) -> None:
    meters = Meters(cluster[0])
    meters.save(reading(1, 2), feed="f", progress=at(1))
    with subprocess.Popen([PROGRAM, "watch", meters.view, "--json", "--cluster", cluster.addresses],
                          stdout=subprocess.PIPE) as watch:
        try:
            assert watch.stdout
            messages = map(json.loads, watch.stdout)
            rows = next_with(messages, type="window")["rows"]
            cluster.restart()
            assert next_with(messages, type="resumed") == {"type": "resumed", "view": meters.view}
            assert rows and next_with(messages, rows=rows)
        finally:
            watch.kill()
