"""Doing what a reply says saves every row, whatever the body and whichever partitions had no majority."""

import gzip
import itertools
import json
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime, timezone
from random import Random
from zoneinfo import ZoneInfo

from harness.cluster import Cluster, eventually
from harness.meters import Meters

ZONE = "Europe/Berlin"
CHANGE = int(datetime(2025, 10, 26, 1, tzinfo=timezone.utc).timestamp())


class Sender:
    """Has a body of a random form, and follows docs/reference/http.md."""

    def __init__(self, meters: Meters, seed: int) -> None:
        self.meters = meters
        self.random = random = Random(seed)
        self.form = random.choice(["csv", "csv", "ndjson", "json"])
        self.title = "Readings\n" if self.form == "csv" and random.random() < 0.5 else ""
        middle, step = CHANGE - random.choice([0, 86400]), random.choice([900, 1800, 3600])
        self.readings = [(100 * seed + meter, time) for meter in range(20)
                         for time in range(middle - 3 * 3600, middle + 3 * 3600, step)]
        if random.random() < 0.5:
            self.readings.sort(key=lambda reading: reading[1])
        self.rows = [row for reading in self.readings for row in self.rows_for(*reading)]
        self.was_asked_for_some = False

    def rows_for(self, meter: int, time: int) -> list[str]:
        """The reading's, and at times one that counts as a row but is no valid record."""
        local = datetime.fromtimestamp(time, ZoneInfo(ZONE)).strftime("%F %R")
        if self.form == "csv":
            note = self.random.choice(["", "plain", '"two\n\nlines"'])
            row, noise = f"{meter},{local},{time},{note}", [",,,", "x,y,,"]
        else:
            row, noise = json.dumps({"meter": meter, "ts": local, "truth": time}), ['{"meter": "x"}']
        return [row, self.random.choice(noise)] if self.random.random() < 0.05 else [row]

    def send(self) -> bool:
        """True once nothing is left to send."""
        lines = [row + self.random.choice(["\n"] * 20 + ["\r\n", "\n\n", "\n \n"]) for row in self.rows]
        header = self.title + "meter,ts,truth,note\n" if self.form == "csv" else ""
        body = (f"[{','.join(lines)}]" if self.form == "json" else header + "".join(lines)).encode()
        kind = {"csv": "text/csv", "ndjson": "application/x-ndjson", "json": "application/json"}[self.form]
        response = self.meters.post(gzip.compress(body) if self.random.random() < 0.3 else body, kind,
                                    zone=ZONE, repeated_hour="in_order", on_error="aside",
                                    skip_lines=str(self.title.count("\n")))
        assert response.status in (200, 207, 503), response.body
        if listed := response.json().get("unacknowledged"):
            self.was_asked_for_some |= len(listed) < len(self.rows)
            self.rows = [self.rows[row - 1] for row in listed]
        return response.status != 503


def test_every_reading_is_saved_at_its_true_time(make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster(size=5)
    cluster.form()
    meters = Meters(cluster[0], view=False, partitions=10)
    meters.node.sql(f"ALTER TABLE {meters.table} ADD COLUMN truth bigint")
    cluster.await_health()
    replicas = meters.node.sql("SELECT partition_id, node FROM millrace.replicas")
    groups = [{node for number, node in replicas if number == partition} for partition in range(10)]
    # The table's clock is where its first partition is.
    down = next(pair for pair in itertools.combinations(cluster.nodes[1:], 2)
                if any(shares := [{node.address for node in pair} <= group for group in groups])
                and not shares[0])
    senders = [Sender(meters, seed) for seed in range(24)]

    def are_done() -> bool:
        with ThreadPoolExecutor(len(senders)) as pool:
            return all(list(pool.map(Sender.send, senders)))

    for node in down:
        node.kill()
    eventually(lambda: not are_done() and any(sender.was_asked_for_some for sender in senders))
    for node in down:
        node.start()
    eventually(are_done)
    saved = meters.node.sql(f"SELECT meter, extract(epoch FROM ts)::bigint, truth FROM {meters.table}")
    assert sorted(saved) == sorted((meter, time, time) for each in senders for meter, time in each.readings)
