"""Publishes views to Kafka and to a webhook, and records every row that arrives."""

from __future__ import annotations

import json
import math
import threading
import time
from collections import Counter, defaultdict
from contextlib import closing
from typing import Any

from harness.receiver import Post, Receiver
from harness.transactional_broker import Message, TransactionalBroker

from .actor import Actor, Run
from .clerk import FIRST
from .client import time_of, time_text
from .grid import FOR_LONG
from .history import Delivery, GridFollower, Publication
from .readers import row_of
from .schema import SLIDING, TOP_METERS

POLICIES = ["compact", "delete"]


class Publisher(Actor):
    def __init__(self, run: Run, name: str) -> None:
        super().__init__(run, name)
        self.sequences = Counter[str]()
        self.ends: dict[str, set[str]] = defaultdict(set)   # Of the windows that each has sent.
        self.lock = threading.Lock()
        self.has_new_views = not run.is_upgrading

    def __call__(self) -> None:
        with closing(TransactionalBroker(self.on_commit)) as broker, closing(Receiver(self.on_post)) as hook:
            kafka = f"connector = 'kafka', connection = 'bootstrap.servers={broker.address}'"
            webhook = f"connector = 'webhook', url = '{hook.url}'"
            # A publication's mode follows its topic, so every run has both.
            for view, policy in zip([SLIDING, TOP_METERS], self.random.sample(POLICIES, 2)):
                broker.create_topic(view.name, 2, policy)
                self.create(view.name, view.name, f"{kafka}, topic = '{view.name}'", exactly_once=True)
            self.create("hook", TOP_METERS.name, webhook, exactly_once=False)
            broker.create_topic("meter_hours", 2, self.random.choice(POLICIES))
            self.create_for_grid("meter_hours", f"{kafka}, topic = 'meter_hours'")
            for name in "district_days", "priced":
                self.create_for_grid(name, webhook)
            if self.has_new_views:
                broker.create_topic("high_steps", 2, self.random.choice(POLICIES))
                self.create_for_grid("high_steps", f"{kafka}, topic = 'high_steps'")
                self.create_for_grid("district_steps", webhook)
            while not self.run.given_up.wait(1) and not self.is_done():
                pass

    def create(self, name: str, view: str, options: str, exactly_once: bool) -> None:
        since = self.run.began - 60_000
        self.run.recorder.add(Publication(name, view, since, exactly_once))
        self.publish(name, view, options, since)

    def create_for_grid(self, view: str, options: str) -> None:
        self.run.recorder.add(GridFollower(view, view))
        self.publish(view, view, f"{options}, hold_retention = {FOR_LONG}", FIRST)

    def publish(self, name: str, view: str, options: str, since: int) -> None:
        # It is replaced only if the first try had no answer, and it sends nothing until then.
        self.insist(f"""DROP PUBLICATION IF EXISTS {name}; CREATE PUBLICATION {name} FOR TABLE {view}
                        WITH ({options}, from = '{time_text(since)}', enabled = false)""")
        self.insist(f"ALTER PUBLICATION {name} SET (enabled = true)")

    def is_done(self) -> bool:
        busy = "SELECT count(*) FROM millrace.publications WHERE state <> 'running' OR lag > '0'"
        return (self.run.sealed is not None and time.time() > self.run.changes_due
                and self.attempt(self.any_node(), busy) == [[0]])

    def record(self, publication: str, end: str, whole: bool, rows: list[Any], removed: list[Any]) -> None:
        self.ends[publication].add(end)
        self.run.recorder.add(Delivery(time.time(), publication, time_of(end), whole, list(map(row_of, rows)),
                                       [row["member"] for row in removed]))

    def on_commit(self, messages: list[Message]) -> None:
        for message in messages:
            key, value = json.loads(message.key), json.loads(message.value or "{}")
            row = value.get("row") if "op" in value else value
            rows = [row] if row else []
            self.record(message.topic, key["window_end"], False, rows, [] if rows else [key])

    def on_post(self, post: Post) -> int:
        """It takes some batches and then says that it has failed."""
        batch = post.json()
        name = batch["publication"]
        with self.lock:
            for each in batch["messages"] if batch["sequence"] > self.sequences[name] else []:
                if each["type"] == "window":
                    self.record(name, each["window_end"], each["whole"], each["rows"], each["removed"])
                    continue
                for end in self.ends[name]:
                    if time_of(each["after"]) < time_of(end) < (time_of(each["before"]) or math.inf):
                        self.record(name, end, True, [], [])
            self.sequences[name] = max(self.sequences[name], batch["sequence"])
            return 500 if self.random.random() < 0.1 else 200
