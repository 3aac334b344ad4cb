"""A user of the grid who is under row policies, and logs in by a token of an identity provider."""

from __future__ import annotations

import time
from dataclasses import replace

from harness.identity import IdentityProvider

from .actor import Actor, Run
from .clerk import Clerk, Inspector
from .client import Client
from .grid import RESTRICTED
from .grid_copies import GridSubscriber
from .sign_on import LASTING_KEY
from .tenants import await_policies

USER = "even@example.org"
TOKEN_SECONDS = 500 * 86400   # Longer than any node's clock is ahead.


class GridTenant(Inspector):
    def may_see(self, row: tuple[int, ...]) -> bool:
        return row[0] % 2 == 0


class Landlord(Actor):
    """Sets the tenant up, and then has it read after each of the clerk's changes, and follow views."""

    def __init__(self, run: Run, clerk: Clerk, provider: IdentityProvider) -> None:
        super().__init__(run, "landlord")
        self.clerk, self.provider = clerk, provider

    def __call__(self) -> None:
        await_policies(self.run)
        self.insist(self.provider.settings)
        rights = [f"""GRANT SELECT ON {relation} TO "{USER}"; CREATE POLICY even ON {relation} TO "{USER}"
                      USING ({"id" if relation == "metered" else "member"} % 2 = 0)"""
                  for relation in RESTRICTED]
        while not self.insist(f"SELECT 1 FROM pg_roles WHERE rolname = '{USER}'"):
            self.attempt(self.any_node(), ";".join([f'CREATE USER "{USER}" IN ROLE oidc_login', *rights]))
        for relation in RESTRICTED:   # This reaches every node.
            kind = "TABLE" if relation == "metered" else "MATERIALIZED VIEW"
            self.insist(f"ALTER {kind} {relation} ENABLE ROW LEVEL SECURITY")
        claims = self.provider.claims(USER, exp=int(time.time()) + TOKEN_SECONDS)
        token = self.provider.craft(claims, LASTING_KEY, alg="ES256")
        client = Client(self.run.client.addresses, token=token)
        self.clerk.tenant = tenant = GridTenant(replace(self.run, client=client), "tenant", self.clerk.grid)
        for thread in self.run.start(GridSubscriber(self.run, view, self.any_node(), tenant)
                                     for view in ["meter_hours", "meter_days"]):
            thread.join()
