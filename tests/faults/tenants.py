"""Users under row policies, on the table and the views that all other clients use."""

from __future__ import annotations

import time
from dataclasses import replace
from itertools import count

from .actor import Actor, Run, now_ms
from .client import Client, Failed, time_text
from .history import PASSWORD, TableRead, View
from .readers import Subscriber, record_of
from .schema import SITES


def client_of(run: Run, user: str) -> Client:
    return Client(run.client.addresses, login=f"{user}:{PASSWORD}")


def await_policies(run: Run) -> None:
    while run.is_upgrading and not run.given_up.wait(0.2):
        pass


class TenantReader(Actor):
    """Each user reads without a condition, is moved to another site once, and reads on every node again.

    Only the move is repeated, so no statement that was given up can undo a later one.
    """

    def __call__(self) -> None:
        await_policies(self.run)
        self.insist("ALTER TABLE readings ENABLE ROW LEVEL SECURITY")
        for number, _ in zip(count(), self.ticks(0.5, 2)):
            user, (site, next_site) = f"tenant_{number}", self.random.sample(range(SITES), 2)
            if self.attempt(self.any_node(), f"""CREATE USER {user} PASSWORD '{PASSWORD}';
                    GRANT SELECT ON readings TO {user}; ALTER USER {user} SET millrace.max_queries = 1;
                    CREATE POLICY {user} ON readings TO {user} USING (site = {site})""") is None:
                continue
            self.read_everywhere(user, site)
            self.insist(f"ALTER POLICY {user} ON readings USING (site = {next_site})")
            self.read_everywhere(user, next_site)

    def read_everywhere(self, user: str, site: int) -> None:
        for node in range(len(self.run.client.addresses)):
            start, until = time.time(), now_ms() + 1000
            statement = (f"SELECT * FROM readings WHERE ts >= '{time_text(until - 2500)}' "
                         f"AND ts < '{time_text(until)}'")
            try:
                rows = client_of(self.run, user).sql(node, statement, 1)
            except Failed as error:
                if error.status != 401:   # A node that is behind does not know the user yet.
                    self.note_refusal(start, node, statement, error)
                continue
            self.run.recorder.add(TableRead(start, time.time(), node, until - 2500, until, "site", site,
                                            [record_of(row) for row in rows]))


class TenantSubscriber(Subscriber):
    """Follows a view without a filter, and must get just the group that its policy allows."""

    def __init__(self, run: Run, view: View, member: int, emit: str) -> None:
        user = f"tenant_of_{view.name}"
        super().__init__(run, user, replace(view, name=user, only_member=member), emit=emit)
        self.view_name = view.name
        self.client = client_of(run, user)

    def __call__(self) -> None:
        await_policies(self.run)
        user, view = self.name, self.view_name
        while not self.insist(f"SELECT 1 FROM pg_roles WHERE rolname = '{user}'"):
            self.attempt(self.any_node(), f"""CREATE USER {user} PASSWORD '{PASSWORD}';
                GRANT SELECT ON {view} TO {user};
                CREATE POLICY own ON {view} TO {user} USING (member = {self.view.only_member})""")
        self.insist(f"ALTER MATERIALIZED VIEW {view} ENABLE ROW LEVEL SECURITY")   # It reaches every node.
        self.run.recorder.add(self.view)
        super().__call__()
