#!/usr/bin/python3
"""How long a login and `SELECT 1` take by a provider's token, against a password, in SQL and over HTTP.

Usage: PYTHONPATH=tests bench/sign_on.py DIR
"""

import http.client
import sys
import time
from collections.abc import Callable
from contextlib import closing
from pathlib import Path
from statistics import median

from harness.cluster import Cluster, Node
from harness.identity import IdentityProvider, bearer
from harness.logins import basic

LOGINS, ROUNDS = 300, 3


def by_sql(node: Node, user: str, secret: str) -> None:
    with node.connect(user=user, password=secret, sslmode="disable", gssencmode="disable") as session:
        session.execute("SELECT 1")


def by_http(node: Node, user: str, secret: str) -> None:
    with closing(http.client.HTTPConnection(node.http_address)) as connection:
        connection.request("POST", "/v1/sql", "SELECT 1",
                           bearer(secret) if user == "op" else basic(user, secret))
        assert connection.getresponse().status == 200


def milliseconds(log_in: Callable[[Node, str, str], None], node: Node, user: str, secret: str) -> float:
    began = time.perf_counter()
    log_in(node, user, secret)
    return 1000 * (time.perf_counter() - began)


def main(directory: Path) -> None:
    with (closing(Cluster(directory)) as cluster,
          closing(IdentityProvider(directory / "provider.log")) as provider):
        cluster.form()
        cluster[0].sql("CREATE USER boss PASSWORD 'boss'")
        cluster[0].sql(f"{provider.settings}; CREATE USER op IN ROLE oidc_login",
                       user="boss", password="boss")

        def fresh(key: str, algorithm: str, padding: int = 0) -> list[str]:
            return [provider.craft(provider.claims("op", jti=time.time_ns(), groups="x" * padding), key,
                                   alg=algorithm) for _ in range(LOGINS)]

        for _ in range(ROUNDS):
            for log_in in by_sql, by_http:
                ways = {"password": ["boss"] * LOGINS, "same token": [provider.token("op")] * LOGINS,
                        "new RS256": fresh("first", "RS256"), "new ES256": fresh("ec", "ES256"),
                        "new, 30 kB": fresh("first", "RS256", 22_000)}
                times: dict[str, list[float]] = {way: [] for way in ways}
                for turn in range(LOGINS):
                    for way, secrets in ways.items():
                        user = "boss" if way == "password" else "op"
                        times[way].append(milliseconds(log_in, cluster[1], user, secrets[turn]))
                print(log_in.__name__, *(f"{way}: {median(each):.2f} ms" for way, each in times.items()),
                      sep="; ", flush=True)


if __name__ == "__main__":
    main(Path(sys.argv[1]))
