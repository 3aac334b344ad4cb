"""What `millrace recover --accept-loss` leaves of a table, and what is written to it afterwards."""

import json
import shutil
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from itertools import islice
from pathlib import Path
from typing import Any

import psycopg
import pytest

from harness.cluster import Cluster, Node, eventually
from harness.meters import START, Meters, StrictMeters, at, next_with, reading, subscribe

METERS = 50


def create(node: Node) -> Meters:
    """A feed that never sends holds the watermark, so that nothing sent again is late."""
    meters = StrictMeters(node)
    node.sql(f"CALL open_feed('{meters.table}', 'idle')")
    return meters


def send(meters: Meters, second: int) -> Any:
    """Returns None if told to try again."""
    reply = meters.send(*(reading(meter, second) for meter in range(METERS)), feed="north")
    assert reply.status in (200, 503), reply
    return reply.json() if reply.status == 200 else None


def write(meters: Meters, seconds: range) -> dict[str, int]:
    """Sends a reading of each meter for each second, a request a second. Counts the outcomes."""
    counts = {"saved": 0, "duplicate": 0}
    for second in seconds:
        reply = eventually(lambda: send(meters, second))
        for outcome in counts:
            counts[outcome] += reply[outcome]
    return counts


def assert_holds_everywhere(cluster: Cluster, meters: Meters, seconds: int) -> None:
    """Asks with each node in turn down."""
    meters.node = cluster[0]
    meters.node.sql(f"CALL seal('{meters.table}', '{at(seconds)}')")
    finals = [(at(end), meter, 10) for end in range(10, seconds + 1, 10) for meter in range(METERS)]
    for number, node in enumerate(cluster.nodes):
        node.kill()
        meters.node = cluster[number - 1]
        assert meters.count() == seconds * METERS
        assert meters.finals() == finals
        node.start()
        cluster.await_health()


def carry_on(cluster: Cluster) -> None:
    """Without nodes 0 and 1. Node 0 then comes back empty, so that records can be saved."""
    for node in cluster.nodes[:2]:
        node.wipe()
    if cluster[2].process is None:
        cluster[2].start()
    cluster.recover()
    cluster[0].start()


def test_a_lone_survivor_keeps_its_records_and_what_is_written_next(cluster: Cluster) -> None:
    meters = create(cluster[2])
    write(meters, range(20))
    cluster.await_health()
    carry_on(cluster)

    kept = meters.count()
    assert write(meters, range(20))["duplicate"] >= kept > 0
    write(meters, range(20, 40))
    cluster[2].restart()
    cluster[1].start()
    cluster.await_health()
    write(meters, range(40, 50))
    cluster.restart()
    assert_holds_everywhere(cluster, meters, 50)


def test_what_a_survivor_had_missed_is_lost_and_can_be_sent_again(cluster: Cluster) -> None:
    meters = create(cluster[0])
    write(meters, range(10))
    cluster.await_health()
    cluster[2].kill()
    write(meters, range(10, 20))
    for node in cluster.nodes[:2]:
        node.wipe()
    for node in cluster.nodes:
        node.start()
    cluster.recover()
    cluster.await_health()

    kept = meters.count()
    assert 0 < kept <= 10 * METERS
    assert write(meters, range(30))["duplicate"] >= kept
    assert meters.count() == 30 * METERS
    cluster.restart()
    assert_holds_everywhere(cluster, meters, 30)


def test_a_subscriber_is_told_of_finals_that_the_clock_has_lost_too(cluster: Cluster) -> None:
    meters = StrictMeters(cluster[0])
    meters.send(reading(1, 1), feed="north", progress=at(10))
    cluster.await_health()
    cluster[2].kill()
    records = reading(1, 11), reading(1, 21)
    eventually(lambda: meters.send(*records, feed="north", progress=at(30)).status == 200)
    with subscribe(cluster[0], view=meters.view, emit="final") as messages:
        cursor = next_with(messages, window_end=at(30))["cursor"]
    carry_on(cluster)

    meters.node = cluster[2]
    with subscribe(cluster[2], view=meters.view, emit="final", after=cursor, since=at(0)) as messages:
        for end in 20, 30:
            assert next_with(messages, window_end=at(end), status="restated")["rows"] == []
        meters.save(reading(2, 21, 5), feed="north", progress=at(40))
        assert [row["kw"] for row in next_with(messages, window_end=at(30))["rows"]] == [5]


@pytest.mark.parametrize("second, start", [(-200_000, {"since": at(-300_000)}), (-100, {})])
def test_a_subscriber_is_told_of_an_old_window_that_a_loss_has_emptied(cluster: Cluster, second: int,
                                                                       start: dict[str, str]) -> None:
    meters = Meters(cluster[0], ", allowed_lateness = 'forever'")
    meters.node.sql(f"ALTER MATERIALIZED VIEW {meters.view} SET (restate_within = 'forever')")
    meters.save(reading(1, 1), feed="north", progress=at(10))
    cluster.await_health()
    cluster[2].kill()
    with subscribe(cluster[0], view=meters.view, emit="changes", **start) as messages:
        next_with(messages, window_end=at(10))
        meters.save(reading(1, second), feed="north")
        cursor = next_with(messages, type="window", window_end=at(second + 10))["cursor"]
    carry_on(cluster)

    with subscribe(cluster[2], view=meters.view, emit="changes", after=cursor) as messages:
        told = next(message for message in islice(messages, 60) if message["type"] != "progress")
    assert told["type"] == "changed" and told["window_start"] <= at(second) < told["window_end"]
    with subscribe(cluster[2], view=meters.view, emit="changes", after=told["cursor"]) as messages:
        assert next(each for each in islice(messages, 60) if each["type"] != "progress")["type"] == "window"


@pytest.mark.parametrize("way", ["http", "sql", "watch"])
def test_a_subscriber_that_resumes_after_the_clocks_loss_gets_nothing_from_before_it_began(
        cluster: Cluster, way: str) -> None:
    meters = Meters(cluster[2])
    meters.save(*(reading(1, second) for second in range(1, 50, 10)), progress=at(50))
    if way == "http":
        with subscribe(cluster[0], view=meters.view, emit="final", since=at(40)) as messages:
            cursor = next_with(messages, window_end=at(50))["cursor"]
    elif way == "sql":
        [(cursor,)] = cluster[0].sql(
            f"SELECT cursor FROM subscribe('{meters.view}', emit => 'final', since => '{at(40)}') LIMIT 1")
    else:
        ran = cluster.run("watch", meters.view, "--emit", "final", "--from", at(40), "--finals", 1, "--json")
        cursor = next_with(map(json.loads, ran.stdout.splitlines()), type="window")["cursor"]
    cluster.await_health()
    for node in cluster.nodes[:2]:
        node.wipe()
    cluster.recover()

    with subscribe(cluster[2], view=meters.view, emit="final", after=cursor) as messages:
        assert next_with(messages, status="restated")["window_end"] == at(50)


def test_lost_saved_windows_bring_a_subscriber_nothing_from_before_it_began(cluster: Cluster) -> None:
    meters = StrictMeters(cluster[2])
    meters.node.sql(f"ALTER MATERIALIZED VIEW {meters.view} SET (retention = 'forever')")
    meters.save(*(reading(1, second) for second in range(1, 50, 10)), progress=at(50))
    eventually(lambda: meters.node.sql("SELECT saved_through FROM millrace.views")[0][0])
    cluster.await_health()
    with subscribe(cluster[2], view=meters.view, emit="final", since=at(40)) as messages:
        next_with(messages, window_end=at(50))
        carry_on(cluster)
        eventually(lambda: meters.send(reading(1, 51), feed="north", progress=at(60)).status == 200)
        while (window := next_with(messages, type="window"))["window_end"] != at(60):
            assert window["window_end"] == at(50)


@pytest.mark.parametrize("partition", [0, 1])
def test_views_lose_what_their_table_has_lost(tmp_path: Path, partition: int) -> None:
    """The other nodes, with their panes and perhaps the table's clock, are never stopped."""
    with closing(Cluster(tmp_path, 6)) as cluster:
        cluster.form()
        meters = StrictMeters(cluster[0], partitions=2)
        meters.create_view("hopping", "HOP({table}, ts, INTERVAL '10 seconds', INTERVAL '1 hour')")
        cluster.await_health()
        held = cluster[0].sql(f"SELECT node FROM millrace.replicas WHERE partition_id = {partition}")
        behind, *lost = (node for node in cluster.nodes if (node.address,) in held)
        meters.node = next(node for node in cluster.nodes if (node.address,) not in held)

        def close_window(end: int) -> None:
            records = [reading(meter, second) for meter in range(METERS) for second in (end - 1, end + 1)]
            eventually(lambda: meters.send(*records, feed="north", progress=at(end)).status == 200)

        with subscribe(meters.node, view=meters.view, emit="final", since=at(0)) as messages:
            close_window(10)
            cluster.await_health()
            behind.kill()
            close_window(20)
            close_window(30)
            told = {end: next_with(messages, window_end=at(end))["rows"] for end in (10, 20, 30)}
            assert meters.node.sql("SELECT count(*) FROM hopping")[0][0] > 0
            for node in lost:
                node.wipe()
            behind.start()
            cluster.recover()

            assert meters.count() < 6 * METERS
            meters.node.sql(f"CALL seal('{meters.table}', '{at(50)}')")
            while 40 not in told:
                message = next_with(messages, type="window")
                told[[at(end) for end in range(41)].index(message["window_end"])] = message["rows"]

        tumbling = meters.select("TUMBLE({table}, ts, INTERVAL '10 seconds')")
        stored = meters.node.sql(f"{tumbling} ORDER BY 2, 3")
        assert sorted((end, row["meter"], row["kw"]) for end, rows in told.items() for row in rows) == [
            ((end - START).total_seconds(), meter, kw) for _, end, meter, kw in stored]
        [(total,)] = meters.node.sql(f"SELECT sum(kw) FROM hopping WHERE window_end = '{at(50)}'")
        assert total == meters.count()
        for view in meters.view, "hopping":
            cluster.run("verify", view)


@pytest.mark.parametrize("others", ["gone", "empty"])
def test_a_survivor_that_awaits_a_snapshot_goes_on_from_its_files(
        make_cluster: Callable[..., Cluster], tmp_path: Path, others: str) -> None:
    """Its files are older than its log, as they are while it catches up."""
    cluster = make_cluster(3, ["--scrub-every", 2])   # So that the log is soon let go.
    cluster.form()
    survivor = cluster[2]
    meters = create(survivor)

    def write_and_store(seconds: range) -> None:
        write(meters, seconds)
        cluster.await_health()
        survivor.await_log_release()

    write_and_store(range(10))
    survivor.kill()
    shutil.copytree(survivor.data / "tables", tmp_path / "early")
    survivor.start()
    write_and_store(range(10, 20))
    for node in cluster.nodes[:2]:
        node.wipe()
    survivor.kill()
    shutil.rmtree(survivor.data / "tables")
    shutil.move(tmp_path / "early", survivor.data / "tables")
    for node in cluster.nodes if others == "empty" else [survivor]:
        node.start()

    assert "have resumed" in cluster.recover().stdout
    assert meters.count() == 10 * METERS
    for node in cluster.nodes[:2] if others == "gone" else []:
        node.start()
    assert write(meters, range(30))["duplicate"] >= 10 * METERS
    cluster.await_health()
    assert_holds_everywhere(cluster, meters, 30)


def test_a_restatement_that_the_clock_has_lost_leaves_no_wrong_window(
        make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster(6)
    cluster.form()
    meters = StrictMeters(cluster[0], partitions=2)
    cluster.await_health()
    with_clock = cluster[0].sql("SELECT node FROM millrace.replicas WHERE partition_id = 0")
    behind, *lost = (node for node in cluster.nodes if (node.address,) in with_clock)
    meters.node = next(node for node in cluster.nodes if (node.address,) not in with_clock)

    with subscribe(meters.node, view=meters.view, emit="final", since=at(0)) as messages:
        meters.save(reading(METERS, 1))
        meters.node.sql(f"CALL seal('{meters.table}', '{at(20)}')")
        assert meters.send(*(reading(meter, 1) for meter in range(METERS)), on_error="aside").status == 207
        cluster.await_health()
        behind.kill()
        meters.node.sql(f"CALL restate('{meters.table}', '{at(0)}', '{at(10)}')")
        told = next_with(messages, window_end=at(10), status="restated")
        assert len(told["rows"]) == METERS + 1
        for node in lost:
            node.wipe()
        behind.start()
        cluster.recover()

        left = meters.count()
        assert 1 < left <= METERS
        meters.save(reading(1, 21))
        meters.node.sql(f"CALL seal('{meters.table}', '{at(30)}')")
        while (message := next_with(messages, type="window"))["window_end"] != at(30):
            told = message if message["window_end"] == at(10) else told
        assert len(told["rows"]) == left


@pytest.mark.parametrize("disks_lost, is_one_old, at_once", [
    (2, False, False), (3, False, False), (2, True, False), (2, True, True)])
def test_views_follow_a_partition_whose_nodes_come_back_empty_or_old(
        make_cluster: Callable[..., Cluster], tmp_path: Path, disks_lost: int, is_one_old: bool,
        at_once: bool) -> None:
    cluster = make_cluster(6)
    cluster.form()
    meters = Meters(cluster[0], partitions=2)
    cluster.await_health()
    held = cluster[0].sql("SELECT node FROM millrace.replicas WHERE partition_id = 1")
    holders = [node for node in cluster.nodes if (node.address,) in held]
    led = cluster[0].sql("SELECT node FROM millrace.replicas WHERE partition_id = 0 AND role = 'leader'")
    clock_leaders = [node for node in cluster.nodes if at_once and (node.address,) in led
                     and node not in holders]
    meters.node = next(node for node in cluster.nodes if node not in holders + clock_leaders)
    if is_one_old:
        holders[0].kill()
        shutil.copytree(holders[0].data, tmp_path / "old")
        holders[0].start()
        cluster.await_health()

    with subscribe(meters.node, view=meters.view, emit="final", since=at(0)) as messages:
        holders[-1].kill()
        write(meters, range(1))
        meters.node.sql(f"CALL seal('{meters.table}', '{at(10)}')")
        told = next_with(messages, window_end=at(10))
        assert len(told["rows"]) == METERS
        if is_one_old and not at_once:
            await_landmarks(meters)
        for node in clock_leaders:
            node.restart()
        for node in holders[:disks_lost]:
            node.wipe()
        if is_one_old:
            shutil.move(tmp_path / "old", holders[0].data)
        for node in holders:
            node.start()
        if not is_one_old:
            cluster.recover()
        cluster.await_health()

        left = meters.count()
        assert 0 < left < METERS
        meters.save(reading(1, 21))
        meters.node.sql(f"CALL seal('{meters.table}', '{at(30)}')")
        while (message := next_with(messages, type="window"))["window_end"] != at(30):
            told = message if message["window_end"] == at(10) else told
        if len(told["rows"]) != left:
            pytest.fail("the subscriber keeps records that are lost")


def save_disk(cluster: Cluster, node: Node) -> Callable[[], None]:
    """Returns what stops the node, and puts its present disk back."""
    node.kill()
    copy = shutil.copytree(node.data, node.data.with_suffix(".old"))
    node.start()
    cluster.await_health()

    def put_back() -> None:
        node.wipe()
        shutil.move(copy, node.data)
    return put_back


def await_landmarks(meters: Meters) -> None:
    """Until the clock has recorded how far the partitions are, which a restatement of nothing takes too."""
    meters.node.sql(f"CALL restate('{meters.table}', '{at(-2)}', '{at(-1)}')")


@pytest.mark.parametrize("all_restart", [False, True])
@pytest.mark.parametrize("with_clock", [False, True])
@pytest.mark.slow
def test_views_and_rollups_follow_a_partition_that_old_disks_have_resumed(
        make_cluster: Callable[..., Cluster], with_clock: bool, all_restart: bool) -> None:
    cluster = make_cluster(6)
    cluster.form()
    meters = Meters(cluster[0], partitions=2)
    meters.node.sql(f"ALTER MATERIALIZED VIEW {meters.view} SET (retention = '1 year')")
    cluster.await_health()
    held = cluster[0].sql(f"SELECT node FROM millrace.replicas WHERE table_name = '{meters.table}' "
                          f"AND partition_id = {0 if with_clock else 1}")
    behind, *old = holders = [node for node in cluster.nodes if (node.address,) in held]
    meters.node = next(node for node in cluster.nodes if node not in holders)
    put_backs = [save_disk(cluster, node) for node in old]
    behind.kill()
    write(meters, range(1))
    meters.node.sql(f"CALL seal('{meters.table}', '{at(10)}')")
    with subscribe(meters.node, view=meters.view, emit="final", since=at(0)) as messages:
        cursor = next_with(messages, window_end=at(10))["cursor"]
    eventually(lambda: meters.node.sql(f"SELECT 1 FROM millrace.views WHERE saved_through = '{at(10)}'"))
    await_landmarks(meters)

    for put_back in put_backs:
        put_back()
    if all_restart:
        cluster.restart()
    for node in [] if all_restart else holders:
        node.start()
    cluster.await_health()
    left = meters.count()
    assert 0 < left < METERS
    meters.node.sql(f"CALL seal('{meters.table}', '{at(10)}')")
    count = f"SELECT count(*) FROM {meters.view}"
    eventually(lambda: meters.node.http("/v1/sql", count).json().get("rows") == [[left]])
    with subscribe(meters.node, view=meters.view, emit="final", after=cursor, since=at(0)) as messages:
        while len(next_with(messages, window_end=at(10))["rows"]) != left:
            pass
    eventually(lambda: any(node.metric("millrace_raft_losses_unaccepted_total") for node in cluster.nodes))


@pytest.mark.parametrize("is_late", [False, True])
def test_a_final_is_restated_if_a_power_failure_takes_only_its_last_records(
        make_cluster: Callable[..., Cluster], is_late: bool) -> None:
    cluster = make_cluster(6)
    cluster.form()
    meters = StrictMeters(cluster[0], partitions=2)
    meters.node.sql(f"ALTER TABLE {meters.table} SET (allowed_lateness = 'forever')")
    cluster.await_health()
    held = cluster[0].sql("SELECT node FROM millrace.replicas WHERE partition_id = 1")
    behind, *old = holders = [node for node in cluster.nodes if (node.address,) in held]
    meters.node = next(node for node in cluster.nodes if node not in holders)
    seal = f"CALL seal('{meters.table}', '{at(10)}')"
    if is_late:
        meters.node.sql(seal)
    put_backs = [save_disk(cluster, node) for node in old]
    behind.kill()
    assert meters.count() == 0  # It has a leader again, so all that follows is quick.
    write(meters, range(1))
    meters.node.sql(seal)
    with subscribe(meters.node, view=meters.view, emit="final", since=at(0)) as messages:
        told = next_with(messages, window_end=at(10))
        # Late records reach a closed window partition by partition, each time as a restatement.
        while is_late and len(told["rows"]) < METERS:
            told = next_with(messages, window_end=at(10), status="restated")
        for node in cluster.nodes:
            node.kill()
    assert len(told["rows"]) == METERS

    for put_back in put_backs:
        put_back()
    cluster.restart()
    left = meters.count()
    assert 0 < left < METERS
    with subscribe(meters.node, view=meters.view, emit="final", after=told["cursor"]) as messages:
        while len(next_with(messages, window_end=at(10))["rows"]) != left:
            pass


def test_a_subscriber_is_told_when_no_node_remembers_what_was_lost(cluster: Cluster) -> None:
    meters = StrictMeters(cluster[0], partitions=1)
    put_backs = [save_disk(cluster, node) for node in cluster.nodes[:2]]
    cluster[2].kill()
    meters.save(reading(1, 1), feed="north", progress=at(10))
    with subscribe(meters.node, view=meters.view, emit="final", since=at(0)) as messages:
        cursor = next_with(messages, window_end=at(10))["cursor"]
    for put_back in put_backs:
        put_back()
    cluster.restart()
    meters.save(reading(1, 11), feed="north", progress=at(20))
    assert meters.count() == 1
    with subscribe(meters.node, view=meters.view, emit="final", after=cursor, since=at(0)) as messages:
        told = next_with(messages, type="window")
        assert (told["window_end"], told["status"], told["rows"]) == (at(10), "restated", [])


def test_what_only_two_old_disks_had_is_lost(cluster: Cluster) -> None:
    meters = Meters(cluster[0], view=False, partitions=1)
    put_backs = [save_disk(cluster, node) for node in cluster.nodes[:2]]
    cluster[2].kill()
    meters.save(reading(1, 1))
    for put_back in put_backs:
        put_back()
    cluster.restart()
    assert meters.count() == 0


def test_a_reboot_of_all_nodes_is_taken_for_no_loss(cluster: Cluster) -> None:
    meters = Meters(cluster[0], ", retention = '100 years'")
    write(meters, range(3))
    meters.node.sql(f"CALL seal('{meters.table}', '{at(10)}')")
    with subscribe(meters.node, view=meters.view, emit="final", since=at(0)) as messages:
        cursor = next_with(messages, window_end=at(10))["cursor"]
    await_landmarks(meters)
    for node in cluster.nodes:
        node.kill()
        node.forget_witness()
    cluster.restart()
    cluster.await_health()
    meters.save(reading(1, 11))
    meters.node.sql(f"CALL seal('{meters.table}', '{at(20)}')")
    with subscribe(meters.node, view=meters.view, emit="final", after=cursor) as messages:
        assert next_with(messages, type="window")["window_end"] == at(20)
    assert not any(node.metric("millrace_raft_losses_unaccepted_total") for node in cluster.nodes)
    assert "Nothing expires" not in cluster.run("recover").stdout


def test_a_clocks_loss_sends_a_subscriber_only_its_own_windows_and_those_once(cluster: Cluster) -> None:
    meters = Meters(cluster[2])
    meters.save(*(reading(1, second) for second in (1, 11, 21, 31)))
    meters.node.sql(f"CALL seal('{meters.table}', '{at(40)}')")
    cluster.restart()   # So that the survivor has surely applied that seal.
    with subscribe(meters.node, view=meters.view, emit="final", since=at(20)) as messages:
        next_with(messages, window_end=at(40))
        carry_on(cluster)
        meters.save(reading(1, 41))
        meters.node.sql(f"CALL seal('{meters.table}', '{at(50)}')")
        ends = []
        while (end := next_with(messages, type="window")["window_end"]) != at(50):
            ends.append(end)
        assert ends == [at(30), at(40)]


@pytest.mark.slow
def test_a_subscriber_outlasts_a_clock_that_starts_anew_after_retention(
        make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster(6)
    cluster.form()
    meters = Meters(cluster[0], partitions=2)
    cluster.await_health()
    held = cluster[0].sql("SELECT node FROM millrace.replicas WHERE partition_id = 0")
    holders = [node for node in cluster.nodes if (node.address,) in held]
    meters.node = next(node for node in cluster.nodes if node not in holders)
    old, kept = -86400, 0
    with subscribe(meters.node, view=meters.view, emit="final", since=at(old)) as messages:
        meters.save(*(reading(meter, second + 1) for meter in range(METERS) for second in (old, kept)))
        meters.node.sql(f"CALL seal('{meters.table}', '{at(kept + 10)}')")
        next_with(messages, window_end=at(kept + 10))
        meters.node.sql(f"ALTER TABLE {meters.table} SET (retention = '12 hours')")
        eventually(lambda: meters.count() == METERS)
        for node in holders:
            node.wipe()
        for node in holders:
            node.start()
        cluster.recover()
        cluster.await_health()

        meters.save(reading(1, 21))
        meters.node.sql(f"CALL seal('{meters.table}', '{at(30)}')")
        ends = [next_with(messages, type="window")["window_end"]]
        while ends[-1] != at(30):
            ends.append(next_with(messages, type="window")["window_end"])
        assert at(old + 10) not in ends


def await_second_node(survivor: Node) -> None:
    eventually(lambda: survivor.http("/v1/sql", "CREATE TABLE IF NOT EXISTS resumed (n int)").status == 200)


def test_a_first_view_runs_while_the_nodes_that_were_given_up_are_still_placed(cluster: Cluster) -> None:
    meters = Meters(cluster[2], view=False, partitions=1)
    meters.save(reading(1, 1))
    cluster.restart()   # So that the survivor surely has the record.
    carry_on(cluster)
    await_second_node(cluster[2])
    meters.create_view(meters.view, "TUMBLE({table}, ts, INTERVAL '10 seconds')")

    said = cluster.recover().stdout
    meters.node.sql(f"CALL seal('{meters.table}', '{at(10)}')")
    count = f"SELECT count(*) FROM {meters.view} WHERE window_status = 'final'"
    eventually(lambda: meters.node.http("/v1/sql", count).json().get("rows") == [[1]])
    assert " waits for " not in said


@pytest.mark.parametrize("relief", ["return empty", "are replaced"])
def test_a_table_and_roll_up_made_on_two_nodes_run_and_regain_their_replicas(
        make_cluster: Callable[..., Cluster], tmp_path: Path, relief: str) -> None:
    cluster = make_cluster()
    cluster.form()
    *given_up, survivor = cluster.nodes
    for node in given_up:
        node.wipe()
    cluster.recover()
    second = cluster.add_node()
    await_second_node(survivor)
    meters = Meters(survivor, partitions=2)
    survivor.sql(f"ALTER MATERIALIZED VIEW {meters.view} SET (retention = 'forever')")

    def finals() -> Any:
        query = f"SELECT count(*) FROM {meters.view} WHERE window_status = 'final'"
        return meters.node.http("/v1/sql", query).json().get("rows")

    meters.save(*(reading(meter, 1) for meter in range(METERS)))
    survivor.sql(f"CALL seal('{meters.table}', '{at(10)}')")
    eventually(lambda: finals() == [[METERS]])
    cluster.run("backup", tmp_path / "backup")

    if relief == "return empty":
        for node in given_up:
            node.start()
        meters.node = given_up[0]
    else:
        meters.node = second
        cluster.add_node()
        left = {(node.address,) for node in cluster.nodes if node not in given_up}
        eventually(lambda: set(survivor.sql("SELECT node FROM millrace.nodes")) == left)
    cluster.await_health()
    survivor.wipe()   # Its empty replicas must not take their groups for new.
    survivor.start()
    cluster.await_health()
    assert meters.count() == METERS
    eventually(lambda: finals() == [[METERS]])


def try_to_create(node: Node, table: str, timeout_ms: int = 0) -> bool:
    with suppress(psycopg.OperationalError):
        node.sql(f"""CREATE TABLE IF NOT EXISTS {table} (id bigint, ts timestamptz, PRIMARY KEY (id, ts))
                     WITH (event_time = 'ts', partitions = 1)""",
                 options=f"-c statement_timeout={timeout_ms}")
        return True
    return False


def assert_takes_a_write(node: Node, table: str) -> None:
    path, headers = f"/v1/tables/{table}/records", {"Content-Type": "text/csv"}
    eventually(lambda: node.http(path, f"id,ts\n1,{at(1)}\n", headers).status == 200, 10)


def test_a_table_whose_creation_is_being_retried_during_recover_runs(cluster: Cluster) -> None:
    *given_up, survivor = cluster.nodes
    for node in given_up:
        node.wipe()
    with ThreadPoolExecutor() as pool:
        created = pool.submit(lambda: eventually(lambda: try_to_create(survivor, "retried", timeout_ms=100)))
        cluster.recover()
        cluster.add_node()
        created.result()
    assert_takes_a_write(survivor, "retried")


def test_a_lone_survivor_that_reboots_waits_for_the_operator_again(cluster: Cluster) -> None:
    """Its disk may be a copy from before the cluster grew back."""
    *given_up, survivor = cluster.nodes
    for node in given_up:
        node.wipe()
    cluster.recover()
    assert not try_to_create(survivor, "early")
    survivor.kill()
    survivor.forget_witness()
    survivor.start()
    assert "have resumed" in cluster.run("recover", "--accept-loss").stdout
    cluster.add_node()
    eventually(lambda: try_to_create(survivor, "early"))
    assert_takes_a_write(survivor, "early")


@pytest.mark.parametrize("when", ["after", "during"])
def test_a_first_view_made_around_recover_sends_each_final_once(cluster: Cluster, when: str) -> None:
    meters = StrictMeters(cluster[2], view=False, partitions=16)
    meters.save(reading(1, 1), reading(1, 11), feed="north", progress=at(30))
    cluster.restart()   # So that the survivor surely has the records.
    for node in cluster.nodes[:2]:
        node.wipe()
    cluster[0].start()
    with ThreadPoolExecutor() as pool:
        recovered = pool.submit(cluster.recover)
        if when == "after":
            recovered.result()
        else:
            eventually(lambda: meters.node.http("/v1/sql", f"SELECT 1 FROM {meters.table}").status == 200)
        meters.create_view(meters.view, "TUMBLE({table}, ts, INTERVAL '10 seconds')")

        with subscribe(meters.node, view=meters.view, emit="final", since=at(0)) as messages:
            windows = [next_with(messages, type="window")]
            meters.save(reading(1, 41), feed="north")
            meters.node.sql(f"CALL seal('{meters.table}', '{at(50)}')")
            while windows[-1]["window_end"] != at(50):
                windows.append(next_with(messages, type="window"))
    assert [window["window_end"] for window in windows] == [at(10), at(20), at(50)]
