"""A subscriber who logs in by short tokens of an identity provider, whose keys keep changing."""

from __future__ import annotations

import base64
import json
import time
from dataclasses import replace

from harness.identity import IdentityProvider

from .actor import Run
from .client import Client, Failed
from .history import TokenUse, View
from .readers import Subscriber
from .tenants import await_policies

USER = "op17@example.org"
TOKEN_SECONDS = 4
LASTING_KEY = "ec"   # It stays published.


def has_expired(error: Failed) -> bool:
    return "28P01" in str(error) and "has expired" in str(error)


class SignedOnSubscriber(Subscriber):
    """Stays on a node until its token expires, and must miss nothing when it resumes with the next."""

    def __init__(self, run: Run, view: View, provider: IdentityProvider) -> None:
        super().__init__(run, "signed_on", replace(view, name="signed_on"))
        self.view_name = view.name
        self.provider = provider
        self.keys = ["first"]

    def __call__(self) -> None:
        await_policies(self.run)
        self.insist(self.provider.settings)
        while not self.insist(f"SELECT 1 FROM pg_roles WHERE rolname = '{USER}'"):
            self.attempt(self.any_node(), f"""CREATE USER "{USER}" BYPASSRLS IN ROLE oidc_login;
                                              GRANT SELECT ON {self.view_name} TO "{USER}" """)
        self.run.recorder.add(self.view)
        super().__call__()

    def stay_s(self) -> float:
        return float("inf")

    def listen(self, node: int) -> None:
        if self.random.random() < 0.3:
            self.keys = [f"key {self.connections}", self.keys[0]]
            self.provider.publish(*self.keys, LASTING_KEY)
        token, start = self.provider.token(USER, TOKEN_SECONDS), time.time()
        expiry = json.loads(base64.urlsafe_b64decode(token.split(".")[1] + "=="))["exp"]
        self.client = Client(self.run.client.addresses, token=token)
        try:
            return super().listen(node)
        except Failed as error:
            if not has_expired(error):
                raise
        self.run.recorder.add(TokenUse(start, time.time(), node, expiry, False))
        self.use_again(self.any_node(), expiry)
        time.sleep(0.2)   # A node whose clock is ahead refuses every token at once.

    def use_again(self, node: int, expiry: int) -> None:
        start, was_answered = time.time(), True
        try:
            self.client.sql(node, "SELECT 1", 1)
        except Failed as error:
            if not has_expired(error):
                return self.note_refusal(start, node, "SELECT 1", error)
            was_answered = False
        self.run.recorder.add(TokenUse(start, time.time(), node, expiry, was_answered))
