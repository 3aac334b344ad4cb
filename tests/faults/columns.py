"""Tables that gain columns. Each is at once written through every node, paused or down as it may be."""

from __future__ import annotations

import json
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from itertools import count, islice

from .actor import Actor, now_ms
from .client import Failed, time_text
from .history import NamedWrite

COLUMNS_MOST = 10
PATIENCE_S = 20


class ColumnAdder(Actor):
    """Every other table has an open column, which would take a field that a node does not know."""

    def __call__(self) -> None:
        for number in count():
            if self.run.load_over.is_set():
                return
            table, is_open = f"widening_{number}", number % 2 == 0
            self.insist(f"""CREATE TABLE IF NOT EXISTS {table} (id int, ts timestamptz, extra jsonb,
                            PRIMARY KEY (id, ts)) WITH (event_time = 'ts', partitions = 2
                            {", open_column = 'extra'" if is_open else ""})""")
            self.widen(table)
            self.insist(f"DROP TABLE IF EXISTS {table}")

    def widen(self, table: str) -> None:
        nodes = range(len(self.run.client.addresses))
        keys, columns, writes = count(), [], []
        with ThreadPoolExecutor(COLUMNS_MOST * len(nodes)) as pool:
            for number, _ in enumerate(islice(self.ticks(0.5, 3), COLUMNS_MOST)):
                columns.append(f"c{number}")
                self.insist(f"ALTER TABLE {table} ADD COLUMN IF NOT EXISTS {columns[-1]} int")
                writes += [pool.submit(self.write, node, table, columns[-1], next(keys)) for node in nodes]
        rows = self.insist(f"SELECT id, coalesce({', '.join([*columns, 'NULL'])}) FROM {table}")
        stored = {key: value for key, value in rows}
        for write in (each.result() for each in writes):
            self.run.recorder.add(replace(write, stored=stored.get(write.value)))

    def write(self, node: int, table: str, column: str, value: int) -> NamedWrite:
        """Knocks until the node listens, so as to be the first request that it gets."""
        body = json.dumps({"id": value, "ts": time_text(now_ms()), column: value})
        deadline = time.time() + PATIENCE_S
        while True:
            try:
                status, reply = self.run.client.post(node, f"/v1/tables/{table}/records", body, PATIENCE_S,
                                                     "application/x-ndjson")
                return NamedWrite(time.time(), node, table, value, status, str(reply.get("error", "")))
            except Failed as error:
                if time.time() > deadline or self.run.load_over.wait(0.05):
                    return NamedWrite(time.time(), node, table, value, 0, str(error))
