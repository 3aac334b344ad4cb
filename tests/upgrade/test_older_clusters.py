"""A cluster that is older than a finalized 0.5.1 must stop for its upgrade, and a mistake harms nothing."""

from collections.abc import Callable
from pathlib import Path

import pytest

from harness.cluster import Cluster, millrace
from harness.erasure import Customers, record, release_0_5_0, upgrade
from harness.logins import new_secret
from harness.programs import PREVIOUS, RELEASE_0_5_0


@pytest.mark.parametrize("program", [RELEASE_0_5_0, PREVIOUS], ids=["0.5.0", "0.5.1 not finalized"])
def test_a_node_refuses_to_start_beside_it(make_cluster: Callable[..., Cluster], program: Path) -> None:
    cluster = release_0_5_0(make_cluster())
    customers = Customers(cluster[0])
    customers.send([record(1, 0)])
    for node in cluster.nodes:
        node.program = program
    cluster.restart()

    for take_down in cluster[1].kill, cluster[1].wipe:
        take_down()
        refused = millrace("node", *cluster[1].arguments, check=False, timeout=30)
        assert refused.returncode == 1 and "stop all nodes" in refused.stderr
        cluster[1].program = RELEASE_0_5_0
        cluster[1].start()
        cluster.await_health()
        assert "writes layout 6" in cluster.run("upgrade").stdout

    customers.send([record(2, 0)])
    upgrade(cluster)
    assert customers.counts() == {1: 1, 2: 1}


def test_a_command_with_the_secret_leaves_the_way_back_open(make_cluster: Callable[..., Cluster],
                                                            tmp_path: Path) -> None:
    secret = ["--secret-file", new_secret(tmp_path / "secret")]
    (tmp_path / "password").write_text("adm1n")
    cluster = make_cluster(3, secret)

    def run_all(program: Path) -> None:
        for node in cluster.nodes:
            node.program = program
            node.restart()
        cluster.run("status", "--wait", 120, *secret)

    cluster.program = RELEASE_0_5_0
    for node in cluster.nodes:
        node.program = RELEASE_0_5_0
    cluster.form(*secret, "--admin-password-file", tmp_path / "password")
    run_all(PREVIOUS)
    refused = millrace("status", "--cluster", cluster.addresses, *secret, check=False)
    cluster[0].sql("CREATE TABLE t (id int PRIMARY KEY)", user="admin", password="adm1n")
    run_all(RELEASE_0_5_0)
    assert refused.returncode == 1 and "Use the program that the nodes run" in refused.stderr
