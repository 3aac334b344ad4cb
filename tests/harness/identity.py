"""OpenID Connect providers on loopback: npm's oidc-provider, and one that only publishes keys."""

import json
import signal
import ssl
import subprocess
import threading
import time
from collections.abc import Sequence
from contextlib import suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any

from .cluster import Port, eventually, fetch
from .npm import environment_with

AUDIENCE = "millrace"


def bearer(token: str) -> dict[str, str]:
    return {"Authorization": f"Bearer {token}"}


def _changed(usual: dict[str, object], changes: dict[str, object]) -> dict[str, object]:
    return {name: value for name, value in (usual | changes).items() if value is not None}


class IdentityProvider:
    """At first it publishes the keys `first`, with which it signs, `ec` and `weak`."""

    def __init__(self, log: Path, consoles: Sequence[str] = (), console_seconds: int = 600) -> None:
        self._port = Port()
        self.issuer = f"http://{self._port}"
        self.settings = (f"ALTER SYSTEM SET oidc.issuer = '{self.issuer}'; "
                         f"ALTER SYSTEM SET oidc.audience = '{AUDIENCE}'")
        script = Path(__file__).with_name("identity_provider.mjs")
        with log.open("ab") as output:
            self._process = subprocess.Popen(
                ["setpriv", "--pdeathsig", "KILL", "node", script, str(self._port.number),
                 str(console_seconds), *consoles],
                env=environment_with("oidc", "oidc-provider@8.8.1"), stdout=output, stderr=output)
        eventually(lambda: self._process.poll() is not None or self._port.is_open())
        assert self._process.poll() is None, log.read_text()

    def _control(self, name: str, **arguments: object) -> Any:
        return fetch(f"{self.issuer}/test/{name}", json.dumps(arguments)).json()

    def token(self, user: str, seconds: int = 600) -> str:
        """An ID token, as the provider itself makes them."""
        return str(self._control("token", user=user, lasts=seconds))

    def claims(self, user: str, **changed: object) -> dict[str, object]:
        """Those of a good token, but for `changed`. None leaves one out."""
        return _changed({"iss": self.issuer, "aud": AUDIENCE, "sub": user, "exp": int(time.time()) + 600},
                        changed)

    def craft(self, claims: object, key: str = "first", **header: object) -> str:
        """Signed with any key, published or not. HS256 takes the public key for its secret."""
        header = _changed({"alg": "RS256", "kid": key}, header)
        return str(self._control("craft", header=header, claims=claims, key=key))

    def publish(self, *keys: str, renews: bool = True) -> None:
        self._control("publish", keys=keys, grants=["authorization_code", *["refresh_token"] * renews])

    def keys(self) -> list[dict[str, str]]:
        return list(fetch(f"{self.issuer}/jwks").json()["keys"])

    def fetches(self) -> int:
        """How often its keys have been asked for."""
        return int(self._control("fetches"))

    def hang(self) -> None:
        self._process.send_signal(signal.SIGSTOP)

    def resume(self) -> None:
        self._process.send_signal(signal.SIGCONT)

    def close(self) -> None:
        self._process.kill()
        self._process.wait()


class StaticProvider:
    """Serves a discovery document under /grid, and any text as its keys, with its own certificate."""

    def __init__(self, directory: Path, keys: str) -> None:
        self.port, self.keys, self.issuer = Port(), keys, ""
        self.certificate, private = directory / "provider.pem", directory / "provider.key"
        subprocess.run(["openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=provider",
                        "-addext", "subjectAltName=IP:127.0.0.1", "-keyout", private,
                        "-out", self.certificate], check=True, capture_output=True)
        provider = self

        class Handler(BaseHTTPRequestHandler):
            def do_GET(self) -> None:
                discovery = {"issuer": provider.issuer, "jwks_uri": f"https://{provider.port}/keys"}
                bodies = {"/grid/.well-known/openid-configuration": json.dumps(discovery),
                          "/keys": provider.keys}
                body = bodies.get(self.path, "").encode()
                self.send_response(200 if body else 404)
                self.send_header("Content-Length", str(len(body)))
                with suppress(OSError):   # A node hangs up on a body that is too long.
                    self.end_headers()
                    self.wfile.write(body)

        self._server = ThreadingHTTPServer(("127.0.0.1", self.port.number), Handler)
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        context.load_cert_chain(self.certificate, private)
        self._server.socket = context.wrap_socket(self._server.socket, server_side=True)
        threading.Thread(target=self._server.serve_forever, daemon=True).start()

    def close(self) -> None:
        self._server.shutdown()
        self._server.server_close()
