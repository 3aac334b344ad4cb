"""A secret that a person chose works until the upgrade is finalized, and is changed without a stop."""

import subprocess
from collections.abc import Callable
from contextlib import closing
from pathlib import Path

import psycopg
import pytest

from harness.cluster import Cluster, Node, eventually, millrace
from harness.logins import new_secret
from harness.meters import at
from harness.programs import PREVIOUS
from harness.published import Alarms, copy_at
from harness.receiver import Receiver


@pytest.fixture
def chosen(tmp_path: Path) -> Path:
    (tmp_path / "chosen").write_text("correct horse battery staple")
    return tmp_path / "chosen"


def test_a_new_cluster_takes_no_chosen_secret(make_cluster: Callable[..., Cluster], chosen: Path) -> None:
    cluster = make_cluster(3, ["--secret-file", chosen])
    for node in cluster.nodes:
        node.start()
    for more in "--timeout=300", "--if-empty":
        refused = millrace("init", cluster.addresses, "--secret-file", chosen, more, check=False,
                           cwd=cluster.directory)
        assert refused.returncode == 1 and "millrace secret" in refused.stderr
    assert not (cluster[0].data / "catalog").exists()


@pytest.mark.slow
def test_the_secret_is_changed_one_node_at_a_time(make_cluster: Callable[..., Cluster], chosen: Path,
                                                  tmp_path: Path) -> None:
    new, other = new_secret(tmp_path / "new"), new_secret(tmp_path / "other")
    (tmp_path / "password").write_text("adm1n")
    cluster = make_cluster(3, ["--secret-file", chosen])
    for node in cluster.nodes:
        node.program = PREVIOUS
        node.dsn += " user=admin password=adm1n"
        node.start()
    old_authority, new_authority = tmp_path / "old.pem", tmp_path / "new.pem"
    subprocess.run([PREVIOUS, "init", cluster.addresses, "--secret-file", chosen, "--ca-file", old_authority,
                    "--admin-password-file", tmp_path / "password"], check=True)
    operator = chosen
    ends = iter(range(10, 1000, 10))

    def restart(node: Node, secret: Path, old: Path | None = None, program: Path | None = None) -> None:
        """The cluster then heals, saves a record, and publishes its window with the stored password."""
        if "--old-secret-file" in node.arguments:
            del node.arguments[-2:]
        node.arguments += ["--old-secret-file", old] if old else []
        node.set_option("--secret-file", secret)
        node.program = program
        node.restart()
        cluster.run("status", "--wait", 120, "--secret-file", operator)
        end = next(ends)
        cluster[0].sql(f"INSERT INTO {alarms.table} VALUES (1, '{at(end - 5)}', 10)")
        cluster[0].sql(f"CALL seal('{alarms.table}', '{at(end)}')")
        eventually(lambda: (at(end), 1) in copy_at(receiver))

    def is_trusted(node: Node, authority: Path) -> bool:
        try:
            return bool(node.sql("SELECT 1", sslmode="verify-full", sslrootcert=str(authority)))
        except psycopg.OperationalError as error:
            assert "certificate verify failed" in str(error)
            return False

    def refusal_to_finalize() -> str:
        return cluster.run("upgrade", "--finalize", "--yes", "--secret-file", chosen, check=False).stderr

    with closing(Receiver()) as receiver:
        alarms = Alarms(cluster[0])
        alarms.publish(f"connector = 'webhook', url = '{receiver.url}', secret = 'hushed'")
        restart(cluster[0], new, chosen)
        restart(cluster[0], chosen, program=PREVIOUS)
        restart(cluster[0], new, chosen)
        restart(cluster[1], chosen)
        restart(cluster[2], other, chosen)
        assert f"node {cluster[1].address} must be changed first" in refusal_to_finalize()
        restart(cluster[1], new, chosen)
        assert "the same --secret-file" in refusal_to_finalize()
        restart(cluster[2], new, chosen)
        assert all(is_trusted(node, old_authority) for node in cluster.nodes)

        millrace("init", cluster.addresses, "--if-empty", "--secret-file", new, "--ca-file", new_authority)
        unasked = millrace("upgrade", "--finalize", "--cluster", cluster.addresses, "--secret-file", chosen,
                           program=PREVIOUS, check=False)
        assert unasked.returncode == 1 and "need your consent" in unasked.stderr
        cluster.run("upgrade", "--finalize", "--yes", "--secret-file", new)
        operator = new
        eventually(lambda: all(is_trusted(node, new_authority) for node in cluster.nodes))
        assert cluster.run("status", "--secret-file", chosen, check=False).returncode == 1
        eventually(lambda: any("encrypted under the new" in node.log.read_text() for node in cluster.nodes))
        for node in cluster.nodes:
            restart(node, new)

    cluster[2].kill()
    cluster[2].set_option("--secret-file", chosen)
    refused = millrace("node", *cluster[2].arguments, check=False)
    assert refused.returncode == 1 and "does not take the --secret-file" in refused.stderr
