"""What a release left unfinished, or held for later, is still seen to after the upgrade."""

from datetime import timedelta
from pathlib import Path

import psycopg
import pytest

from harness.cluster import Cluster, eventually
from harness.logins import new_secret
from stored_cluster import READER, START
from stored_states import ADMIN, ARCHIVES, METERS, SEAL, note, opened

# Stored nodes have fixed ports, so only one such cluster runs at a time.
pytestmark = [pytest.mark.slow, pytest.mark.xdist_group("stored ports")]


def start(cluster: Cluster, *arguments: object) -> None:
    for node in cluster.nodes:
        node.start()
    cluster.run("status", "--wait", 120, *arguments)


def test_an_unfinished_restatement_shows_what_it_has_moved_and_can_be_repeated(tmp_path: Path) -> None:
    with opened("0.4.0", "restating", tmp_path) as cluster:
        start(cluster)

        def check_views(last_status: str) -> list[int]:
            counts = [n for n, in cluster[0].sql("SELECT count(*) FROM t GROUP BY ts::date, "
                                                 "extract(minute FROM ts) ORDER BY min(ts)")]
            for view in "counts", "saved":
                assert cluster[1].sql(f"SELECT n, window_status FROM {view} ORDER BY window_end") == [
                    *zip(counts, ["restated", "restated", last_status])]
            return counts

        first, second, third = check_views("final")
        assert first == 2 * METERS >= second > third == METERS
        eventually(lambda: cluster.run("upgrade", "--finalize", "--yes", check=False).returncode == 0)
        cluster[0].sql(f"CALL restate('t', '{START + timedelta(minutes=1)}', '{SEAL}')")
        assert check_views("restated") == [2 * METERS] * 3


def test_records_that_were_held_for_a_dropped_view_stay(tmp_path: Path) -> None:
    with opened("0.4.0", "holding_records", tmp_path) as cluster:
        start(cluster)
        assert cluster[0].sql("SELECT count(*) FROM t") == [(METERS,)]
        finals = "SELECT n, missing_feeds FROM counts WHERE window_status = 'final'"
        assert cluster[0].sql(finals) == [(METERS, "north")]


def test_logins_and_subscriptions_stay_under_the_old_secret(tmp_path: Path) -> None:
    with opened("0.4.0", "with_logins", tmp_path) as cluster:
        start(cluster, "--secret-file", note(cluster, "secret"))
        assert eventually(lambda: cluster[0].sql("SELECT count(*) FROM millrace.subscriptions", **ADMIN)
                          == [(1,)])
        trusted = ARCHIVES / "0.4.0-with_logins-ca.pem"  # As that release's `init` wrote it.
        assert cluster[0].sql("SELECT 1", **READER, sslmode="verify-full", sslrootcert=str(trusted)) == [(1,)]
        with pytest.raises(psycopg.errors.InsufficientPrivilege):
            cluster[0].sql("TABLE his", **READER)
        bearer = {"Authorization": f"Bearer {note(cluster, 'token').read_text()}"}
        assert cluster[0].http("/v1/views", headers=bearer).status == 401


@pytest.mark.parametrize("hexadecimal", [False, True])
def test_an_unsalted_authority_is_replaced_before_finalizing(tmp_path: Path, hexadecimal: bool) -> None:
    with opened("0.4.0", "with_logins", tmp_path) as cluster:
        secret = note(cluster, "secret")
        if hexadecimal:
            secret.write_text("5e" * 32)
        start(cluster, "--secret-file", secret)
        refusal = cluster.run("upgrade", "--finalize", "--yes", "--secret-file", secret, check=False).stderr
        assert "--old-secret-file" in refusal and ("unsalted" in refusal) == hexadecimal
        old = secret.rename(tmp_path / "old")
        new_secret(secret)
        for node in cluster.nodes:
            node.arguments += ["--old-secret-file", old]
            node.restart()
            cluster.run("status", "--wait", 120, "--secret-file", old)
        cluster.run("upgrade", "--finalize", "--yes", "--secret-file", secret)
        with pytest.raises(psycopg.OperationalError, match="certificate verify failed"):
            eventually(lambda: not cluster[0].sql("SELECT 1", **READER, sslmode="verify-full",
                                                  sslrootcert=str(ARCHIVES / "0.4.0-with_logins-ca.pem")))


def test_the_survivor_of_a_recovery_keeps_its_records(tmp_path: Path) -> None:
    with opened("0.4.0", "given_up", tmp_path) as cluster:
        cluster[0].start()
        cluster.recover()   # The archive has no witness, so this is a lone survivor's reboot.
        read = "SELECT extract(second FROM ts)::int, count(*) FROM t GROUP BY 1 ORDER BY 1"
        eventually(lambda: cluster[0].http("/v1/sql", read).status == 200)
        assert cluster[0].sql(read) == [(0, METERS), (2, METERS)]


def test_nodes_that_were_given_up_are_an_old_incarnation(tmp_path: Path) -> None:
    with opened("0.4.0", "given_up", tmp_path) as cluster:
        survivor, *given_up = cluster.nodes
        for node in *given_up, survivor:
            node.start()
        for node in given_up:
            eventually(node.has_stopped)
        cluster.recover(*given_up)   # As above.
        for node in given_up:
            node.rejoin()
            assert (node.data / "set-aside-1/log").exists()
        cluster.await_health()
        for node in cluster.nodes:
            seconds = node.sql("SELECT extract(second FROM ts)::int, count(*) FROM t GROUP BY 1 ORDER BY 1")
            assert seconds == [(0, METERS), (2, METERS)]
