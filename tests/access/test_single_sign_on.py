"""Logins by the tokens of a real OpenID Connect provider."""

import asyncio
import http.client
import itertools
import json
import os
import socket
import subprocess
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from pathlib import Path
from typing import Any

import asyncpg
import psycopg
import pytest

from harness.cluster import Cluster, Node, eventually
from harness.identity import IdentityProvider, StaticProvider, bearer
from harness.logins import basic
from harness.meters import StrictMeters, at, ndjson, next_with, reading, stream

OPERATOR = "op17@example.org"


def as_boss(node: Node, statement: str) -> list[tuple[Any, ...]]:
    return node.sql(statement, user="boss", password="b0ss")


def who(node: Node, token: str) -> object:
    """The user, or else the status."""
    reply = node.http("/v1/sql", "SELECT current_user", bearer(token))
    return reply.json()["rows"][0][0] if reply.status == 200 else reply.status


def admit_operator(node: Node, provider: IdentityProvider) -> None:
    node.sql("CREATE USER boss PASSWORD 'b0ss'")
    as_boss(node, provider.settings)
    as_boss(node, f"""CREATE ROLE north; GRANT read TO north;
                      CREATE USER "{OPERATOR}" IN ROLE oidc_login, north""")


@pytest.fixture
def provider(tmp_path: Path) -> Iterator[IdentityProvider]:
    with closing(IdentityProvider(tmp_path / "provider.log")) as started:
        yield started


def test_members_log_in_by_a_token_on_every_node(cluster: Cluster, provider: IdentityProvider) -> None:
    admit_operator(cluster[0], provider)
    token = provider.token(OPERATOR)
    assert [who(node, token) for node in cluster.nodes] == [OPERATOR] * 3
    assert who(cluster[0], " " + token) == OPERATOR
    psql = subprocess.run(["psql", "-XAt", f"{cluster[1].dsn} user={OPERATOR}", "-c", "SELECT current_user"],
                          env={**os.environ, "PGPASSWORD": token}, capture_output=True, text=True, check=True)
    assert psql.stdout.strip() == OPERATOR

    async def by_asyncpg(password: str) -> object:
        connection = await asyncpg.connect(host="127.0.0.1", port=cluster[2].sql_port, database="millrace",
                                           user=OPERATOR, password=password)
        user = await connection.fetchval("SELECT current_user")
        await connection.close()
        return user

    claims = provider.claims(OPERATOR)
    for good in (provider.craft(claims, "ec", alg="ES256"), provider.craft(claims, alg="PS384", typ="at+jwt"),
                 provider.craft(claims, kid=None),
                 provider.craft(provider.claims(OPERATOR, aud=["other", "millrace"])),
                 provider.craft(provider.claims(OPERATOR, groups=["a long name of a group"] * 800))):
        assert asyncio.run(by_asyncpg(good)) == who(cluster[0], good) == OPERATOR

    # A member's own password works too, and membership may come through a role.
    as_boss(cluster[0], "CREATE ROLE staff IN ROLE oidc_login")
    as_boss(cluster[0], "CREATE USER ann PASSWORD 'a.b.c' IN ROLE staff")
    for password in "a.b.c", provider.token("ann"):
        assert cluster[1].sql("SELECT current_user", user="ann", password=password) == [("ann",)]
    for user, password in ("ann", token), ("ann", "wrong"), (OPERATOR, "x"), ("boss", provider.token("boss")):
        with pytest.raises(psycopg.OperationalError, match="not for user|password authentication failed"):
            cluster[0].connect(user=user, password=password)
    assert cluster[0].http("/v1/sql", "SELECT 1", basic(OPERATOR, "")).status == 401

    # No token makes a way in that outlasts it.
    as_boss(cluster[0], "ALTER USER ann SUPERUSER")
    ann = bearer(provider.token("ann"))
    for statement in ("ALTER USER ann PASSWORD 'mine'", "CREATE USER bob PASSWORD 'mine'",
                      "ALTER SYSTEM RESET oidc.issuer"):
        assert cluster[0].http("/v1/sql", statement, ann).status == 403
    assert cluster[0].http("/v1/tokens", "", ann).status == 403
    assert cluster[0].http("/v1/sql", "CREATE USER bob IN ROLE staff", ann).status == 200


def test_bad_tokens_are_refused_and_audited_but_never_logged(cluster: Cluster,
                                                             provider: IdentityProvider) -> None:
    node = cluster[0]
    admit_operator(node, provider)
    as_boss(node, "CREATE USER outsider")
    good, now = provider.token(OPERATOR), int(time.time())
    claims = provider.claims(OPERATOR)
    header, _, signature = provider.token("outsider").split(".")
    wrong: list[tuple[str, object, str]] = [
        ("exp", now - 1, "has expired"), ("exp", None, "no expiry"), ("exp", str(now + 600), "no expiry"),
        ("nbf", now + 300, "not valid yet"), ("iss", provider.issuer + "/", "its issuer"),
        ("aud", "other", "its audience"), ("aud", None, "its audience"), ("aud", [], "its audience"),
        ("sub", None, "lacks the claim"), ("sub", 17, "lacks the claim"),
        ("sub", OPERATOR + "\0x", "malformed"), ("cnf", {"jkt": "x"}, "bound to a key"),
        ("events", {}, "neither an ID token")]
    bad = [
        (provider.craft(claims, alg="none"), "must be signed"),
        (provider.craft(claims, alg="HS256"), "must be signed"),
        (provider.craft(claims, "ec", alg="ES256", kid="first"), "signature is wrong"),
        (provider.craft(claims, "ec", alg="ES384"), "signature is wrong"),
        (provider.craft(claims, "stranger", kid="first"), "signature is wrong"),
        (f"{header}.{good.split('.')[1]}.{signature}", "signature is wrong"),
        (good.rpartition(".")[0] + ".", "signature is wrong"),
        (provider.craft(claims, "stranger", jwk=True, kid=None), "none of the provider's known keys"),
        (provider.craft(claims, "weak"), "none of the provider's known keys"),
        (provider.craft(claims, crit=["b64"], b64=False), "an extension"),
        (provider.craft(claims, typ="logout+jwt"), "neither an ID token"),
        (provider.craft(json.dumps(claims)[:-1] + ', "sub": "boss"}'), "malformed"),
        (good + "=", "malformed"),
        (provider.craft(provider.claims(OPERATOR, padding="x" * 40_000)), "more than 32768 bytes"),
        *((provider.craft(provider.claims(OPERATOR, **{name: value})), why) for name, value, why in wrong),
        *((provider.token(user), "no member of oidc_login")
          for user in ("outsider", "boss", "nobody", "oidc_login", OPERATOR.upper()))]
    for token, reason in bad:
        reply = node.http("/v1/sql", "SELECT 1", bearer(token))
        assert reply.status == 401 and reason in reply.json()["error"]["message"], reason
        assert reply.headers["WWW-Authenticate"].startswith("Bearer")
        with pytest.raises(psycopg.OperationalError, match=reason):
            node.connect(user=OPERATOR, password=token, sslmode="disable")
    assert who(node, good) == OPERATOR

    refusals = """SELECT port, sum(count) FROM millrace.audit_log
                  WHERE action = 'LOGIN' AND outcome = 'refused' GROUP BY 1 ORDER BY 1"""
    eventually(lambda: as_boss(node, refusals) == [("http", len(bad)), ("sql", len(bad))])
    kept = str(as_boss(node, "TABLE millrace.audit_log")) + node.log.read_text()
    assert "eyJ" not in kept and "nobody" not in kept


def test_only_administrators_change_the_settings_and_they_hold_at_once(cluster: Cluster,
                                                                       provider: IdentityProvider) -> None:
    node, other = cluster[0], cluster[1]
    admit_operator(node, provider)
    as_boss(node, "CREATE USER ann PASSWORD 'hers'")
    assert node.http("/v1/sql", "ALTER SYSTEM RESET ALL", basic("ann", "hers")).status == 403
    for issuer in ("http://login.example.org", "http://127.0.0.1.example.org", "http://127.0.0.1@example.org",
                   "http://localhost:1@example.org", "login.example.org", "https://", "https://a/?b"):
        with pytest.raises(psycopg.errors.InvalidParameterValue):
            as_boss(node, f"ALTER SYSTEM SET oidc.issuer = '{issuer}'")
    with pytest.raises(psycopg.errors.InvalidParameterValue, match="only one value"):
        as_boss(node, "ALTER SYSTEM SET oidc.audience = 'one', 'two'")
    with pytest.raises(psycopg.errors.UndefinedObject):
        as_boss(node, "ALTER SYSTEM SET work_mem = '1GB'")
    assert as_boss(other, "SHOW oidc.issuer") == [(provider.issuer,)]
    assert as_boss(other, "SELECT current_setting('oidc.user_claim')") == [("sub",)]

    by_subject = provider.token(OPERATOR)
    by_email, unverified = (provider.craft(provider.claims("4711", email=OPERATOR, email_verified=verified))
                            for verified in (True, False))
    for statement, outcomes in [
            ("ALTER SYSTEM SET oidc.user_claim = email", [401, OPERATOR, 401]),
            ("ALTER SYSTEM RESET oidc.user_claim", [OPERATOR, 401, 401]),
            ("ALTER SYSTEM SET oidc.audience TO 'other'", [401, 401, 401]),
            (provider.settings, [OPERATOR, 401, 401]),
            ("ALTER SYSTEM RESET oidc.audience", [401, 401, 401])]:
        as_boss(node, statement)
        assert [who(other, token) for token in (by_subject, by_email, unverified)] == outcomes, statement
    audited = """SELECT user_name, object, detail, outcome FROM millrace.audit_log
                 WHERE action = 'ALTER SYSTEM'"""
    assert {("boss", "oidc.user_claim", "set", "ok"), ("ann", "", "reset all", "refused")} <= {
        tuple(value or "" for value in row) for row in as_boss(node, audited)}


@pytest.mark.parametrize("withdrawal", [
    f'REVOKE oidc_login FROM "{OPERATOR}"', "DROP ROLE oidc_login", f'ALTER USER "{OPERATOR}" NOLOGIN',
    "ALTER SYSTEM RESET oidc.issuer"])
def test_a_withdrawal_ends_what_a_token_began(cluster: Cluster, provider: IdentityProvider,
                                              withdrawal: str) -> None:
    meters, other = StrictMeters(cluster[0]), cluster[1]
    admit_operator(cluster[0], provider)
    token = provider.token(OPERATOR)
    with (other.connect(user=OPERATOR, password=token) as session,
          stream(other, f"/v1/subscribe?view={meters.view}", bearer(token)) as response):
        as_boss(cluster[0], withdrawal)
        assert who(other, token) in (401, 403)
        with pytest.raises(psycopg.OperationalError):
            session.execute("SELECT 1")
        assert next_with(map(json.loads, response), type="error")["error"]["code"] in ("28P01", "28000")


@pytest.mark.parametrize("withdrawal, undoing", [
    ("REVOKE oidc_login FROM staff", "GRANT oidc_login TO staff"),
    ("REVOKE staff FROM ann", "GRANT staff TO ann"),
    ("ALTER SYSTEM SET oidc.user_claim = email", "ALTER SYSTEM RESET oidc.user_claim")])
def test_a_withdrawal_that_is_undone_still_ends_a_subscription(
        cluster: Cluster, provider: IdentityProvider, withdrawal: str, undoing: str) -> None:
    meters, other = StrictMeters(cluster[0]), cluster[1]
    admit_operator(cluster[0], provider)
    as_boss(cluster[0], "CREATE ROLE staff IN ROLE oidc_login; CREATE USER ann IN ROLE staff, north")
    token = provider.token("ann")
    with stream(other, f"/v1/subscribe?view={meters.view}", bearer(token)) as response:
        messages = map(json.loads, response)
        next_with(messages, type="progress")  # Its next check comes with the next one.
        as_boss(cluster[0], withdrawal)
        as_boss(cluster[0], undoing)
        assert next_with(itertools.islice(messages, 20), type="error")["error"]["code"] == "28P01"
    assert who(other, token) == "ann"


def test_unlocking_all_lets_members_in_but_no_role_and_nobody_who_was_barred(
        cluster: Cluster, provider: IdentityProvider) -> None:
    survivor, *lost = cluster.nodes
    admit_operator(survivor, provider)
    as_boss(survivor, """GRANT oidc_login TO north; CREATE USER leaver IN ROLE oidc_login;
                         ALTER USER leaver NOLOGIN""")
    for node in lost:
        node.kill()
    cluster.recover()
    assert cluster.run("unlock", "--all").stdout == (
        f"Unlocked {', '.join(sorted(['boss', OPERATOR]))}.\n"
        "Locked: leaver (no rights), whom --all leaves out\n")
    users = OPERATOR, "north", "leaver"
    assert [who(survivor, provider.token(user)) for user in users] == [OPERATOR, 403, 403]


def test_a_subscription_ends_with_its_token_and_resumes(cluster: Cluster, provider: IdentityProvider) -> None:
    node = cluster[0]
    meters = StrictMeters(node)
    meters.save(reading(1, 1), reading(1, 21), feed="north", progress=at(10))
    admit_operator(node, provider)
    path = f"/v1/subscribe?view={meters.view}&emit=final"
    query = f"COPY (SELECT cursor FROM subscribe('{meters.view}', emit => 'final')) TO STDOUT".encode()
    token = provider.token(OPERATOR, seconds=6)
    with (stream(node, path, bearer(token)) as response, node.connect(user=OPERATOR, password=token) as idle,
          node.connect(user=OPERATOR, password=token) as session):
        messages = map(json.loads, response)
        cursor = next_with(messages, type="window")["cursor"]
        with pytest.raises(psycopg.errors.InvalidPassword, match="expired"):
            with session.cursor().copy(query) as rows:
                list(rows)
        assert next_with(messages, type="error")["error"]["code"] == "28P01"
        with pytest.raises(psycopg.OperationalError, match="expired"):
            idle.execute("SELECT 1")
    assert who(node, token) == 401
    as_boss(node, f"CALL seal('{meters.table}', '{at(30)}')")
    with stream(cluster[1], f"{path}&after={cursor}", bearer(provider.token(OPERATOR))) as response:
        assert next_with(map(json.loads, response), type="window")["window_end"] == at(30)


def test_no_row_is_saved_that_comes_after_its_token_has_expired(cluster: Cluster,
                                                                provider: IdentityProvider) -> None:
    node = cluster[0]
    meters = StrictMeters(node)
    admit_operator(node, provider)
    as_boss(node, "GRANT write TO north")
    token, body = provider.token(OPERATOR, seconds=5), ndjson([reading(1, 1)]).encode()
    with closing(http.client.HTTPConnection(node.http_address)) as upload:
        upload.request("POST", meters.path(), None, bearer(token) | {
            "Content-Type": "application/x-ndjson", "Content-Length": str(len(body))})
        with node.connect(user=OPERATOR, password=token) as session:
            with pytest.raises(psycopg.OperationalError, match="expired"):
                with session.cursor().copy(f"COPY {meters.table} (meter, ts, kw) FROM STDIN") as copy:
                    eventually(lambda: who(node, token) == 401)
                    copy.write_row([2, at(1), 1])
        upload.send(body)
        reply = upload.getresponse()
        assert reply.status == 401 and reply.headers["WWW-Authenticate"].startswith("Bearer")
    assert as_boss(node, f"TABLE {meters.table}") == []


def test_a_node_that_was_paused_goes_by_the_new_settings(cluster: Cluster,
                                                         provider: IdentityProvider) -> None:
    admit_operator(cluster[0], provider)
    old = provider.token(OPERATOR)
    for paused, audience in zip(cluster.nodes[1:], ("second", "third")):
        new = provider.craft(provider.claims(OPERATOR, aud=audience))
        with ExitStack() as stack:
            sockets = [stack.enter_context(socket.create_connection(("127.0.0.1", paused.http_port)))
                       for _ in range(2)]
            assert who(paused, old) == OPERATOR
            paused.pause()
            for each in sockets:   # So the node wakes to these before it hears of the change.
                each.sendall(b"GET /v1/views HTTP/1.1\r\nHost: localhost\r\n")
            as_boss(cluster[0], f"ALTER SYSTEM SET oidc.audience = '{audience}'")
            for each, token in zip(sockets, (new, old)):
                each.sendall(f"Authorization: Bearer {token}\r\n\r\n".encode())
            paused.resume()
            assert [each.recv(100).split()[1] for each in sockets] == [b"200", b"401"]
        old = new


def test_a_provider_with_https_a_path_and_a_nameless_key(make_cluster: Callable[..., Cluster],
                                                         provider: IdentityProvider, tmp_path: Path) -> None:
    key = {name: value for name, value in provider.keys()[0].items() if name in ("kty", "n", "e")}
    with closing(StaticProvider(tmp_path, json.dumps({"keys": [key]}))) as secure:
        cluster = make_cluster()
        for node in cluster.nodes:
            node.environment["SSL_CERT_FILE"] = str(secure.certificate)
        cluster.form()
        admit_operator(cluster[0], provider)

        def use(issuer: str) -> object:
            secure.issuer = issuer
            as_boss(cluster[0], f"ALTER SYSTEM SET oidc.issuer = '{issuer}'")
            return who(cluster[1], provider.craft(provider.claims(OPERATOR, iss=issuer)))

        # The certificate is only for the address.
        assert use(f"https://localhost:{secure.port.number}/grid") == 503
        assert [use(f"https://{secure.port}/{path}") for path in ("grid", "grid/")] == [OPERATOR] * 2

        for junk in "<html>", '{"keys": 1}', "[" * 100_000, " " * (2 << 20):
            secure.keys = junk
            claims = provider.claims(OPERATOR, iss=secure.issuer, jti=junk[0])
            assert who(cluster[1], provider.craft(claims, "second")) == 401   # It has the keys fetched.
            assert who(cluster[1], provider.craft(claims)) == OPERATOR


def test_keys_are_rotated(cluster: Cluster, provider: IdentityProvider) -> None:
    node = cluster[0]
    admit_operator(node, provider)
    old = provider.token(OPERATOR)
    assert who(node, old) == OPERATOR
    provider.publish("second")
    assert who(node, provider.token(OPERATOR)) == OPERATOR
    assert who(node, old) == 401

    # However many tokens name unknown keys, a node asks once a second.
    strange = provider.craft(provider.claims(OPERATOR), "stranger")
    before, began = provider.fetches(), time.monotonic()
    with ThreadPoolExecutor(30) as pool:
        assert set(pool.map(lambda _: who(node, strange), range(60))) == {401}
    assert provider.fetches() - before <= 3 + 3 * (time.monotonic() - began)


def test_a_withdrawn_key_stops_working_unasked(cluster: Cluster, provider: IdentityProvider) -> None:
    admit_operator(cluster[0], provider)
    old = provider.token(OPERATOR)
    assert [who(node, old) for node in cluster.nodes] == [OPERATOR] * 3
    provider.publish("second")
    eventually(lambda: [who(node, old) for node in cluster.nodes] == [401] * 3, seconds=60)


def test_a_node_that_was_paused_asks_for_the_keys_before_it_accepts_a_token(
        cluster: Cluster, provider: IdentityProvider) -> None:
    admit_operator(cluster[0], provider)
    old, paused = provider.token(OPERATOR), cluster[2]
    assert who(paused, old) == OPERATOR
    paused.pause()
    provider.publish("second")
    time.sleep(60)  # For which a withdrawn key may go on working.
    provider.hang()  # So the node cannot learn of it before it answers.
    with socket.create_connection(("127.0.0.1", paused.http_port)) as waiting:
        waiting.sendall(f"GET /v1/views HTTP/1.1\r\nHost: localhost\r\n"
                        f"Authorization: Bearer {old}\r\n\r\n".encode())
        paused.resume()
        assert waiting.recv(100).split()[1] in (b"401", b"503")
    provider.resume()
    eventually(lambda: who(paused, old) == 401 and who(paused, provider.token(OPERATOR)) == OPERATOR)


@pytest.mark.parametrize("fail", [IdentityProvider.hang, IdentityProvider.close])
def test_known_keys_and_passwords_work_while_the_provider_is_down(
        cluster: Cluster, provider: IdentityProvider, fail: Callable[[IdentityProvider], None]) -> None:
    admit_operator(cluster[0], provider)
    used, unused = provider.token(OPERATOR), provider.token(OPERATOR, seconds=700)
    strange = provider.craft(provider.claims(OPERATOR), "stranger")
    assert [who(node, used) for node in cluster.nodes] == [OPERATOR] * 3
    fail(provider)
    cluster[2].restart()
    eventually(lambda: cluster[2].http("/health").status == 200)
    with ThreadPoolExecutor(20) as pool:
        waiting = [pool.submit(who, cluster[0], strange) for _ in range(20)]
        assert [who(node, unused) for node in cluster.nodes] == [OPERATOR] * 3
        assert as_boss(cluster[0], "SELECT 1") == [(1,)]
        assert {each.result() for each in waiting} == {401}

    # With no key at all, a token can be neither taken nor refused.
    as_boss(cluster[0], "ALTER SYSTEM RESET ALL")
    as_boss(cluster[0], provider.settings)
    assert who(cluster[0], used) == 503


def test_a_backup_keeps_the_settings_and_the_members(cluster: Cluster, make_cluster: Callable[..., Cluster],
                                                     provider: IdentityProvider, tmp_path: Path) -> None:
    admit_operator(cluster[0], provider)
    (tmp_path / "password").write_text("b0ss")
    login = ["--user", "boss", "--password-file", tmp_path / "password"]
    cluster.run("backup", tmp_path / "backup", *login)
    empty, foreign = make_cluster(), make_cluster()
    for each in empty, foreign:
        each.form()
    empty.run("restore", tmp_path / "backup")
    eventually(lambda: who(empty[1], provider.token(OPERATOR)) == OPERATOR)

    # Under other settings, the name may be somebody else's.
    foreign[0].sql("CREATE USER boss PASSWORD 'b0ss'")
    as_boss(foreign[0], f"{provider.settings}; ALTER SYSTEM SET oidc.user_claim = nickname")
    foreign.run("restore", tmp_path / "backup", *login)
    assert as_boss(foreign[0], "SHOW oidc.user_claim") == [("nickname",)]
    assert who(foreign[0], provider.craft(provider.claims("4711", nickname=OPERATOR))) == 401


def test_a_restore_lets_no_provider_vouch_for_anothers_users(
        cluster: Cluster, make_cluster: Callable[..., Cluster], provider: IdentityProvider,
        tmp_path: Path) -> None:
    admit_operator(cluster[0], provider)
    as_boss(cluster[0], "CREATE ROLE staff IN ROLE oidc_login; CREATE USER ann IN ROLE staff")
    (tmp_path / "password").write_text("b0ss")
    backup = [tmp_path / "backup", "--user", "boss", "--password-file", tmp_path / "password"]
    cluster.run("backup", *backup)

    # Its member only has the name of one of the backup's users.
    foreign = make_cluster()
    foreign.form()
    foreign[0].sql("CREATE USER boss PASSWORD 'b0ss'")
    as_boss(foreign[0], "GRANT oidc_login TO boss")
    foreign.run("restore", *backup)
    assert who(foreign[0], provider.token("boss")) == 401

    # The role is the backup's own, but it has come to lead to other settings.
    as_boss(cluster[0], "DROP USER ann; ALTER SYSTEM SET oidc.user_claim = nickname")
    cluster.run("restore", *backup)
    assert as_boss(cluster[0], "SELECT count(*) FROM pg_roles WHERE rolname = 'ann'") == [(1,)]
    assert who(cluster[0], provider.craft(provider.claims("4711", nickname="ann"))) == 401
