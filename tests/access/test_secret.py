"""The secret between nodes, and logins on the port that the millrace commands use."""

import os
import ssl
import socket
import time
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import psycopg
import pytest

from harness.cluster import Cluster, Node, Port, eventually, millrace
from harness.logins import basic, new_secret, node_that_missed_drop


@dataclass
class Secured:
    cluster: Cluster
    secret: Path
    authority: Path
    password: str

    def sql(self, statement: str) -> list[tuple[Any, ...]]:
        return self.cluster[0].sql(statement, user="admin", password=self.password, sslmode="verify-full",
                                   sslrootcert=str(self.authority))

    def run_as(self, user: str, password: str, *command: object, text: str = "") -> tuple[int, str]:
        done = millrace(*command, "--cluster", self.cluster.addresses, "--user", user,
                        "--ca-file", self.authority, check=False, input=text,
                        env={**os.environ, "MILLRACE_PASSWORD": password})
        return done.returncode, done.stdout + done.stderr


@pytest.fixture
def secured(make_cluster: Callable[..., Cluster], tmp_path: Path) -> Secured:
    secret = new_secret(tmp_path / "secret")
    cluster = make_cluster(3, ["--secret-file", secret])
    printed = cluster.form("--secret-file", secret)
    password = printed.split("Password of user admin: ")[1].split()[0]
    return Secured(cluster, secret, cluster.directory / "millrace-ca.pem", password)


@pytest.mark.parametrize("option", ["--listen", "--sql", "--http"])
def test_no_port_opens_off_loopback_without_a_secret(option: str, tmp_path: Path) -> None:
    done = millrace("node", "--data", tmp_path, option, f"0.0.0.0:{Port().number}", check=False)
    assert done.returncode == 1 and "--secret-file" in done.stderr


def test_a_node_that_cannot_tell_accounts_apart_needs_a_secret(make_cluster: Callable[..., Cluster],
                                                               tmp_path: Path) -> None:
    secret = new_secret(tmp_path / "secret")
    cluster = make_cluster(3, ["--secret-file", secret])
    cluster[0].environment["LD_PRELOAD"] = str(cluster.compile_library("silent_kernel.c"))
    ports = {option: Port() for option in ("--listen", "--sql", "--http")}
    done = millrace("node", "--data", tmp_path / "open", check=False, timeout=30, env=cluster[0].environment,
                    *(f"{option}=127.0.0.1:{port.number}" for option, port in ports.items()))
    assert done.returncode == 1 and "--secret-file" in done.stderr
    cluster.form("--secret-file", secret)


def test_init_needs_the_secret(make_cluster: Callable[..., Cluster], tmp_path: Path) -> None:
    secret, wrong = new_secret(tmp_path / "secret"), new_secret(tmp_path / "wrong")
    cluster = make_cluster(3, ["--secret-file", secret])
    for node in cluster.nodes:
        node.start()
    assert "--secret-file" in millrace("init", cluster.addresses, check=False).stderr
    refused = millrace("init", cluster.addresses, "--secret-file", wrong, "--timeout", 1, check=False,
                       cwd=tmp_path)
    assert refused.returncode == 1 and "same secret" in refused.stderr


def test_commands_need_a_login_or_the_secret(secured: Secured) -> None:
    assert "--user" in secured.cluster.run("status", check=False).stderr
    assert "authentication failed" in secured.run_as("admin", "wrong", "status")[1]
    assert secured.run_as("admin", secured.password, "status", "--wait", 60)[0] == 0
    secured.cluster.run("status", "--secret-file", secured.secret)


def test_rights_are_checked_on_the_native_port(secured: Secured) -> None:
    secured.sql("CREATE TABLE t (id int, ts timestamptz, PRIMARY KEY (id, ts)) WITH (event_time = 'ts')")
    secured.sql("CREATE USER ann PASSWORD 'hers'")
    row = "id,ts\n1,2024-01-01T00:00:00Z\n"
    assert "permission denied" in secured.run_as("ann", "hers", "feed", "t", text=row)[1]
    assert "permission denied" in secured.run_as("ann", "hers", "drain", secured.cluster[0].address)[1]
    assert secured.sql("SELECT count(*) FROM t") == [(0,)]

    secured.sql("GRANT INSERT ON t TO ann")
    eventually(lambda: secured.run_as("ann", "hers", "feed", "t", text=row)[0] == 0)
    assert secured.sql("SELECT count(*) FROM t") == [(1,)]


def test_the_authority_vouches_for_every_node_after_a_wipe(secured: Secured) -> None:
    node = secured.cluster[0]
    node.wipe()
    node.start()
    secured.cluster.run("status", "--secret-file", secured.secret, "--wait", 60)
    context = ssl.create_default_context(cafile=secured.authority)
    context.verify_flags |= ssl.VERIFY_X509_STRICT
    with socket.create_connection(("127.0.0.1", node.http_port)) as plain:
        context.wrap_socket(plain, server_hostname="localhost").close()
    assert secured.sql("SELECT 1") == [(1,)]


def test_tls_1_2_takes_no_cbc_cipher(secured: Secured) -> None:
    def shake_hands(ciphers: str) -> None:
        context = ssl.create_default_context(cafile=secured.authority)
        context.maximum_version = ssl.TLSVersion.TLSv1_2
        context.set_ciphers(ciphers)
        with socket.create_connection(("127.0.0.1", secured.cluster[0].http_port)) as plain:
            context.wrap_socket(plain, server_hostname="localhost").close()

    shake_hands("AESGCM")
    shake_hands("CHACHA20")
    with pytest.raises(ssl.SSLError):
        shake_hands("ALL:!AESGCM:!CHACHA20")


def test_secrets_differ_are_private_and_are_never_overwritten(tmp_path: Path) -> None:
    secret = new_secret(tmp_path / "secret")
    text = secret.read_text()
    assert secret.stat().st_mode & 0o077 == 0
    assert len({text, millrace("secret").stdout, millrace("secret").stdout}) == 3
    assert "exists" in millrace("secret", secret, check=False).stderr and secret.read_text() == text
    for damaged in text[:-2], text[:30] + text[31:], text[:30] + "x" + text[31:]:
        secret.write_text(damaged)
        refused = millrace("status", "--cluster", Port(), "--secret-file", secret, check=False)
        assert "checksum" in refused.stderr


def test_no_certificate_confirms_a_guess_at_the_secret(make_cluster: Callable[..., Cluster],
                                                       tmp_path: Path) -> None:
    """The guess is right, and is tried by forming a cluster with it."""
    secret = new_secret(tmp_path / "secret")
    real, guessed = (make_cluster(3, ["--secret-file", secret]) for _ in range(2))
    for cluster in real, guessed:
        cluster.form("--secret-file", secret)
    empty = Node(tmp_path / "empty", ["--secret-file", secret, "--memory", "256MiB"])
    real.nodes.append(empty)
    empty.start()

    def is_vouched_for(address: str, by: Cluster) -> bool:
        context = ssl.create_default_context(cafile=by.directory / "millrace-ca.pem")
        context.check_hostname = False
        with socket.create_connection(("127.0.0.1", int(address.rpartition(":")[2]))) as plain:
            try:
                context.wrap_socket(plain).close()
            except ssl.SSLCertVerificationError:
                return False
        return True

    for address in real[0].address, real[0].http_address:
        assert (is_vouched_for(address, real), is_vouched_for(address, guessed)) == (True, False)
    for address in empty.address, empty.http_address:
        assert (is_vouched_for(address, real), is_vouched_for(address, guessed)) == (False, False)


def test_a_new_secret_gives_a_new_authority_whose_certificate_init_writes(secured: Secured) -> None:
    secured.secret.write_text(os.urandom(32).hex())
    for node in secured.cluster.nodes:
        node.kill()
    for node in secured.cluster.nodes:
        node.start()
    secured.cluster.run("status", "--secret-file", secured.secret, "--wait", 60)
    with pytest.raises(psycopg.OperationalError, match="certificate verify failed"):
        secured.sql("SELECT 1")
    millrace("init", secured.cluster.addresses, "--secret-file", secured.secret, "--if-empty",
             "--ca-file", secured.authority)
    assert secured.sql("SELECT 1") == [(1,)]


def test_the_last_user_cannot_be_dropped(secured: Secured) -> None:
    with pytest.raises(psycopg.Error):
        secured.sql("DROP USER admin")
    with pytest.raises(psycopg.OperationalError):
        secured.cluster[0].sql("SELECT 1")


def connect(secured: Secured, user: str, password: str) -> psycopg.Connection[Any]:
    return secured.cluster[2].connect(user=user, password=password, sslmode="verify-full",
                                      sslrootcert=str(secured.authority))


def test_no_route_outlasts_a_revoke(secured: Secured) -> None:
    secured.sql("""CREATE TABLE t (ts timestamptz PRIMARY KEY) WITH (event_time = 'ts', partitions = 2);
                   CREATE USER ann PASSWORD 'a'; CREATE USER bob PASSWORD 'b';
                   CREATE USER eve PASSWORD 'e' SUPERUSER; GRANT SELECT ON t TO ann""")
    with (connect(secured, "ann", "a") as ann, connect(secured, "bob", "b") as bob,
          connect(secured, "eve", "e") as eve):
        ann.execute("CREATE VIEW hers AS TABLE t")
        ann.execute("DECLARE c CURSOR WITH HOLD FOR TABLE t")
        eve.execute("BEGIN; GRANT admin TO eve")
        secured.sql("GRANT SELECT ON hers TO bob; REVOKE SELECT ON t FROM ann; REVOKE admin FROM eve")
        secured.sql("INSERT INTO t VALUES (now())")
        for session, statement in (ann, "FETCH ALL c"), (eve, "TABLE t"):
            with pytest.raises(psycopg.errors.InsufficientPrivilege):
                session.execute(statement)
        secured.sql("DROP USER ann")
        with pytest.raises(psycopg.errors.InsufficientPrivilege):
            bob.execute("TABLE hers")
        eve.execute("ROLLBACK")


@pytest.mark.slow
def test_a_node_that_cannot_confirm_a_password_takes_none(secured: Secured) -> None:
    eventually(lambda: secured.cluster[2].http("/health").status == 200)
    for node in secured.cluster.nodes[:2]:
        node.pause()
    time.sleep(2)  # The node's lease.
    for password in (secured.password, "perhaps a new one"):
        with pytest.raises(psycopg.OperationalError, match="cannot confirm the user's password"):
            connect(secured, "admin", password)
    assert secured.cluster[2].http("/v1/sql", "SELECT 1", basic("admin", secured.password)).status == 503
    assert secured.cluster[2].http("/metrics", headers=basic("admin", secured.password)).status == 200


def test_a_node_that_missed_a_drop_shows_the_user_no_status(secured: Secured) -> None:
    secured.sql("CREATE USER gone PASSWORD 'hers' SUPERUSER")
    secured.cluster[-1].sql("SELECT 1", user="gone", password="hers")
    node_that_missed_drop(secured.cluster, "gone", secured.sql)

    def answer(ask: Callable[[], str]) -> str:
        """A command has no other node to turn to, if this one stalls for a second."""
        silence = f"millrace: node {secured.cluster[-1].address} is silent\n"
        return eventually(lambda: "" if (said := ask()) == silence else said)

    def status_by_secret() -> str:
        done = secured.cluster.run("status", "--secret-file", secured.secret, check=False)
        return done.stderr if done.returncode else done.stdout

    assert "cannot confirm" in answer(lambda: secured.run_as("gone", "hers", "status")[1])
    assert "--secret-file" in answer(lambda: secured.run_as("gone", "hers", "recover")[1])
    assert "No leader" in answer(status_by_secret)


def test_a_loss_of_the_catalog_brings_back_no_access_unreviewed(secured: Secured) -> None:
    survivor, *lost = secured.cluster.nodes
    operator = ["--secret-file", secured.secret]
    secured.sql("CREATE USER gone PASSWORD 'hers' SUPERUSER")
    secured.cluster.run("status", "--wait", 60, *operator)
    survivor.kill()
    lost[0].sql("DROP USER gone", user="admin", password=secured.password)
    for node in lost:
        node.kill()
    survivor.start()
    given_up = ",".join(node.address for node in lost)
    recovery = secured.cluster.run("recover", "--accept-loss", "--give-up", given_up, *operator)
    assert "millrace unlock" in recovery.stdout
    for user, password in ("gone", "hers"), ("admin", secured.password):
        assert survivor.http("/v1/views", headers=basic(user, password)).status == 403
    assert "Locked: gone (admin on everything)" in secured.cluster.run("unlock", "admin", *operator).stdout
    secured.sql("DROP USER gone")


def test_without_a_secret_the_nodes_account_is_the_operator(cluster: Cluster) -> None:
    cluster[0].sql("CREATE USER boss PASSWORD 'his'")
    assert "--user" in cluster.run("status", check=False).stderr
    assert cluster.run("unlock").stdout == "No user is locked.\n"


def test_a_locked_user_is_refused_everywhere_until_the_operator_lets_them_in(secured: Secured) -> None:
    node, login = secured.cluster[1], basic("ann", "hers")
    secured.sql("CREATE USER ann PASSWORD 'hers'; GRANT read TO ann")
    token = {"Authorization": "Bearer " + node.http("/v1/tokens", "", login).json()["token"]}
    with connect(secured, "ann", "hers") as session:
        with pytest.raises(psycopg.errors.InsufficientPrivilege):
            session.execute("ALTER USER admin NOLOGIN")
        secured.sql("ALTER USER ann NOLOGIN")
        with pytest.raises(psycopg.Error, match="not permitted to log in"):
            session.execute("SELECT 1")
    with pytest.raises(psycopg.OperationalError, match="not permitted to log in"):
        connect(secured, "ann", "hers")
    assert node.http("/v1/views", headers=login).status == 403
    assert "not permitted to log in" in secured.run_as("ann", "hers", "status")[1]
    assert secured.sql("SELECT rolname FROM pg_roles WHERE NOT rolcanlogin") == [("ann",)]
    with pytest.raises(psycopg.errors.DependentObjectsStillExist):
        secured.sql("ALTER USER admin NOLOGIN")

    assert "--secret-file" in secured.run_as("admin", secured.password, "unlock", "ann")[1]
    operator = ["--secret-file", secured.secret]
    assert secured.cluster.run("unlock", "--all", *operator).stdout == (
        "Locked: ann (SELECT on everything), whom --all leaves out\n")
    secured.cluster.run("unlock", "ann", *operator)
    assert [node.http("/v1/views", headers=each).status for each in (login, token)] == [200, 401]
