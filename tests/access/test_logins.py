"""Passwords, tokens and TLS on the SQL and HTTP ports."""

import hashlib
import http.client
import json
import ssl
import subprocess
import time
from collections.abc import Callable
from contextlib import closing
from pathlib import Path

import psycopg
import pytest

from harness.cluster import Cluster, eventually, fetch
from harness.meters import Meters, at, ndjson, next_with, reading, stream
from harness.logins import basic, new_secret


def make_certificate(certificate: Path, key: Path, days: int = 30) -> None:
    subprocess.run([
        "openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=own", "-days", str(days),
        "-addext", "subjectAltName=IP:127.0.0.1", "-keyout", key, "-out", certificate],
        check=True, capture_output=True)


def test_users_have_only_their_rights_on_both_ports(cluster: Cluster) -> None:
    node = cluster[0]
    meters = Meters(node)
    hidden = Meters(node)
    node.sql("CREATE USER boss SUPERUSER PASSWORD 'b0ss'")
    boss = {"user": "boss", "password": "b0ss"}
    node.sql(f"CREATE USER ana PASSWORD 'pä:ss'; GRANT SELECT ON {meters.table} TO ana", **boss)
    ana = basic("ana", "pä:ss")

    assert cluster[1].sql("SELECT current_user", user="ana", password="pä:ss") == [("ana",)]
    for user, password in ("ana", "wrong"), ("nobody", "pä:ss"):
        with pytest.raises(psycopg.OperationalError, match="password authentication failed"):
            node.connect(user=user, password=password)
        assert node.http("/v1/sql", "SELECT 1", basic(user, password)).status == 401
    for path in "/", "/metrics", "/v1/views", f"/v1/subscribe?view={meters.view}":
        reply = node.http(path)
        assert reply.status == 401 and reply.headers["WWW-Authenticate"].startswith("Basic")
    assert node.http("/health").status == 200

    assert [view["name"] for view in node.http("/v1/views", headers=ana).json()["views"]] == [meters.view]
    assert node.http(f"/v1/subscribe?view={hidden.view}", headers=ana).status == 403
    assert node.http("/v1/sql", f"SELECT * FROM {hidden.table}", ana).status == 403
    assert node.http("/v1/sql", "SELECT 1", {**ana, "Origin": "https://example.com"}).status == 403
    assert node.http(meters.path(), ndjson([reading(1, 0)]), ana).status == 403
    node.sql(f"GRANT INSERT ON {meters.table} TO ana", **boss)
    assert node.http(meters.path(), ndjson([reading(1, 0)]), ana).status == 200

    with stream(node, f"/v1/subscribe?view={meters.view}", ana) as response:
        node.sql(f"REVOKE SELECT ON {meters.table} FROM ana", **boss)
        assert next_with(map(json.loads, response), type="error")["error"]["code"] == "42501"


@pytest.mark.parametrize("withdrawal, error", [
    ("REVOKE read FROM ana", "permission denied"), ("DROP USER ana", 'role "ana" does not exist')])
def test_a_subscription_in_sql_ends_with_its_right(cluster: Cluster, withdrawal: str, error: str) -> None:
    node = cluster[0]
    meters = Meters(node)
    boss = {"user": "boss", "password": "b0ss"}
    node.sql("CREATE USER boss PASSWORD 'b0ss'; CREATE USER ana PASSWORD 'hers'; GRANT read TO ana")
    with node.connect(user="ana", password="hers") as connection:
        connection.execute(f"DECLARE news CURSOR FOR SELECT * FROM subscribe('{meters.view}')".encode())
        node.sql(withdrawal, **boss)
        node.sql(f"INSERT INTO {meters.table} (meter, ts) VALUES (1, '{at(0)}')", **boss)
        node.sql(f"CALL seal('{meters.table}', '{at(100)}')", **boss)
        with pytest.raises(psycopg.Error, match=error):
            connection.execute("FETCH 1 FROM news")


def test_a_password_may_be_hashed_by_the_client(cluster: Cluster) -> None:
    node = cluster[0]
    with node.connect() as connection:
        connection.execute("CREATE USER boss PASSWORD 'first'")
        hashed = connection.pgconn.encrypt_password(b"second", b"boss")  # As psql's \password does.
        connection.execute(b"ALTER USER boss PASSWORD '%s'" % hashed)
        for unusable in hashed.replace(b"$4096:", b"$999999999:"), b"md5" + b"0" * 32:
            with pytest.raises(psycopg.errors.FeatureNotSupported):
                connection.execute(b"ALTER USER boss PASSWORD '%s'" % unusable)
    assert node.sql("SELECT 1", user="boss", password="second") == [(1,)]
    assert node.http("/v1/sql", "SELECT 1", basic("boss", "second")).status == 200


def test_a_password_that_clients_normalise_works_on_both_ports(cluster: Cluster) -> None:
    node = cluster[0]
    node.sql("CREATE USER boss SUPERUSER PASSWORD 'b0ss'")
    # A decomposed letter, a ligature and a no-break space; then what SASLprep rejects, or leaves nothing of.
    for number, password in enumerate(["a\u0308 \ufb01\u00a0x", "\ufb01\u0007", "\u00ad"]):
        user = f"user{number}"
        node.sql(f"CREATE USER {user} PASSWORD '{password}'", user="boss", password="b0ss")
        assert node.sql("SELECT 1", user=user, password=password) == [(1,)]
        assert node.http("/v1/sql", "SELECT 1", basic(user, password)).status == 200


def test_a_token_works_everywhere_until_it_expires_or_the_password_changes(cluster: Cluster) -> None:
    node = cluster[0]
    node.sql("CREATE USER boss SUPERUSER PASSWORD 'first'")

    def new_token(seconds: int) -> str:
        return str(node.http(f"/v1/tokens?seconds={seconds}", "", basic("boss", "first")).json()["token"])

    def status(token: str, path: str = "/v1/sql") -> int:
        return cluster[1].http(path, "SELECT 1", {"Authorization": f"Bearer {token}"}).status

    eventually(lambda: cluster[1].http("/metrics").status == 401)
    token, brief = new_token(3600), new_token(1)
    assert (status(token), status(token, "/v1/tokens")) == (200, 403)
    assert {status(wrong) for wrong in (token[:-1], token + "A", token.partition(".")[0], ".", "%")} == {401}
    eventually(lambda: status(brief) == 401)
    node.sql("ALTER USER boss PASSWORD 'second'", user="boss", password="first")
    eventually(lambda: status(token) == 401)
    assert node.http("/metrics", headers=basic("boss", "first")).status == 401


def test_tokens_are_stored_as_hashes_and_revoked_one_by_one(cluster: Cluster) -> None:
    node = cluster[0]
    node.sql("CREATE USER boss PASSWORD 'his'; CREATE USER ana PASSWORD 'hers'")
    boss, ana = basic("boss", "his"), basic("ana", "hers")
    first, second, his = (node.http("/v1/tokens", "", login).json() for login in (ana, ana, boss))

    def statuses(token: dict[str, str]) -> set[int]:
        bearer = {"Authorization": f"Bearer {token['token']}"}
        return {each.http("/v1/views", headers=bearer).status for each in cluster.nodes}

    def listed(login: dict[str, str]) -> set[str]:
        return {token["id"] for token in cluster[1].http("/v1/tokens", headers=login).json()["tokens"]}

    def revoke(token: dict[str, str], login: dict[str, str]) -> int:
        return fetch(f"{node.url}/v1/tokens/{token['id']}", None, login, "DELETE").status

    assert listed(ana) == {first["id"], second["id"]} and listed(boss) == listed(ana) | {his["id"]}
    stored = (node.data / "catalog").read_bytes()
    assert hashlib.sha256(first["token"].encode()).digest() in stored
    assert first["token"].partition(".")[2].encode() not in stored

    cluster[2].pause()
    assert (revoke(his, ana), revoke(first, ana)) == (404, 200)
    cluster[2].resume()
    assert (statuses(first), statuses(second), statuses(his)) == ({401}, {200}, {200})
    assert (revoke(first, ana), revoke(second, boss)) == (200, 200)
    assert (statuses(second), listed(ana)) == ({401}, set())


@pytest.mark.slow
def test_a_login_does_not_delay_the_refusal_of_a_write(cluster: Cluster) -> None:
    node, others = cluster[0], cluster.nodes[1:]
    node.sql("CREATE TABLE t (ts timestamptz PRIMARY KEY) WITH (event_time = 'ts', partitions = 1)")
    node.sql("CREATE USER boss PASSWORD 'hers'")

    def write() -> int:
        return node.http("/v1/tables/t/records?epoch=s", "ts\n0\n", basic("boss", "hers")).status

    waits = []
    for _ in range(3):
        eventually(lambda: write() == 200)
        for other in others:
            other.pause()
        time.sleep(2)  # The node's lease.
        began = time.monotonic()
        assert write() == 503
        waits.append(time.monotonic() - began)
        for other in others:
            other.resume()
    assert sorted(waits)[1] < 5, "a busy machine may stretch one of them"


@pytest.mark.parametrize("own_certificate", [False, True])
def test_both_ports_serve_tls(make_cluster: Callable[..., Cluster], tmp_path: Path,
                              own_certificate: bool) -> None:
    secret, password, trusted, key = (tmp_path / name
                                      for name in ("secret", "password", "trusted.crt", "own.key"))
    new_secret(secret)
    password.write_text("adm1n")
    arguments: list[object] = ["--secret-file", secret]
    if own_certificate:
        make_certificate(trusted, key)
        arguments += ["--tls-cert", trusted, "--tls-key", key]
    cluster = make_cluster(arguments=arguments)
    cluster.form("--secret-file", secret, "--admin-password-file", password)
    if not own_certificate:
        [trusted] = cluster.directory.glob("*ca*")
    node = cluster[0]
    node.dsn += f" user=admin password=adm1n sslmode=verify-full sslrootcert={trusted}"
    meters = Meters(node, view=False)

    context = ssl.create_default_context(cafile=trusted)
    with closing(http.client.HTTPSConnection(node.http_address, context=context)) as connection:
        body = "meter,ts\n" + "".join(f"{meter},{at(0)}\n" for meter in range(200_000))
        connection.request("POST", meters.path(), body, basic("admin", "adm1n"))
        assert json.load(connection.getresponse())["saved"] == 200_000
        connection.request("POST", "/v1/sql", f"SELECT * FROM {meters.table}", basic("admin", "adm1n"))
        assert len(json.load(connection.getresponse())["rows"]) == 200_000
    assert len(node.sql(f"SELECT * FROM {meters.table}")) == 200_000


def test_a_renewed_certificate_is_served_without_a_restart(make_cluster: Callable[..., Cluster],
                                                           tmp_path: Path) -> None:
    certificate, key = tmp_path / "own.crt", tmp_path / "own.key"
    make_certificate(certificate, key, days=1)
    cluster = make_cluster(arguments=["--tls-cert", certificate, "--tls-key", key])
    cluster.form()
    node = cluster[0]
    node.dsn += f" sslmode=verify-full sslrootcert={certificate}"
    assert 80_000 < node.metric("millrace_tls_certificate_seconds_left") <= 86_400
    with node.connect() as opened_before:
        key.write_text("half written")
        eventually(lambda: "keeping the old certificate" in node.log.read_text())
        assert node.sql("SELECT 1") == [(1,)]
        make_certificate(certificate, key)
        eventually(lambda: node.metric("millrace_tls_certificate_seconds_left") > 86_400)
        assert node.sql("SELECT 1") == opened_before.execute("SELECT 1").fetchall()
