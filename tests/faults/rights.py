"""Users that get a right through roles, lose it for good, and then try to use it on every node."""

from __future__ import annotations

import time
from concurrent.futures import ThreadPoolExecutor
from itertools import count

from .actor import Actor, Run
from .client import Client, Failed
from .history import PASSWORD, AuditLog, Trespass

REVOCATIONS = ["REVOKE team_{0} FROM user_{0}", "REVOKE staff FROM team_{0}", "DROP ROLE IF EXISTS team_{0}",
               "ALTER USER user_{0} NOLOGIN", f"ALTER USER user_{{0}} PASSWORD 'not {PASSWORD}'",
               "DROP USER IF EXISTS user_{0}"]
USES = ["SELECT * FROM guarded", "INSERT INTO guarded VALUES ('2020-01-01Z')"]
PATIENCE_S = 20
TRIES_AT_ONCE = 30


class Warden(Actor):
    """Each grant is sent once. So none that was given up can take effect after its revocation."""

    def __init__(self, run: Run, name: str) -> None:
        super().__init__(run, name)
        self.insist("""CREATE TABLE IF NOT EXISTS guarded (ts timestamptz PRIMARY KEY)
                       WITH (event_time = 'ts', partitions = 2)""")
        while not self.insist("SELECT 1 FROM pg_roles WHERE rolname = 'staff'"):
            self.attempt(self.any_node(), "CREATE ROLE staff")
        self.insist("GRANT SELECT, INSERT ON guarded TO staff")

    def __call__(self) -> None:
        nodes, numbers = range(len(self.run.client.addresses)), count()
        created: dict[str, bool] = {}
        tries = []
        with ThreadPoolExecutor(TRIES_AT_ONCE) as pool:
            while not self.run.given_up.wait(self.random.uniform(0.3, 1.5)):
                number = next(numbers)
                user = f"user_{number}"
                created[user] = self.attempt(self.any_node(), f"""CREATE ROLE team_{number} IN ROLE staff;
                    CREATE USER {user} PASSWORD '{PASSWORD}' IN ROLE team_{number}""") is not None
                if not created[user]:
                    continue
                for node in nodes:   # So that it has a login to remember.
                    self.status_of(user, node, USES[0], 0.3)
                revocation = self.random.choice(REVOCATIONS).format(number)
                self.insist(revocation)
                tries += [pool.submit(self.trespass, user, node, revocation, self.random.choice(USES))
                          for node in nodes]
                if self.run.load_over.is_set():
                    break
        for each in tries:
            self.run.recorder.add(each.result())
        rows = self.insist("SELECT action, object, outcome, count, detail FROM millrace.audit_log")
        self.run.recorder.add(AuditLog(created, rows))

    def status_of(self, user: str, node: int, statement: str, seconds: float) -> int:
        try:
            Client(self.run.client.addresses, login=f"{user}:{PASSWORD}").sql(node, statement, seconds)
        except Failed as error:
            return error.status
        return 200

    def trespass(self, user: str, node: int, revocation: str, statement: str) -> Trespass:
        """Knocks until the node listens, so as to be the first request that it gets."""
        deadline = time.time() + PATIENCE_S
        while not (status := self.status_of(user, node, statement, PATIENCE_S)) and time.time() < deadline:
            time.sleep(0.05)
        return Trespass(time.time(), node, revocation, statement, status)
