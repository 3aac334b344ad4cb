"""Slow work of one view, restatement or new leader holds up no other finals."""

import os
import time
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import psycopg
import pytest

from harness.cluster import Cluster, Node, eventually

MakeCluster = Callable[..., Cluster]
Background = Callable[[Node, str], Future[object]]
PROMISED_SECONDS = 5
WINDOWS = "FROM TUMBLE(t, ts, '10 seconds') GROUP BY 1"


def quadratic(length: str) -> str:
    """Takes some 4 ms for a length of 2,000."""
    return f"regexp_count(repeat('a', {length}), 'a.*b|a')"


def create_table(node: Node, partitions: int = 3) -> None:
    node.sql(f"""CREATE TABLE t (id int, ts timestamptz, PRIMARY KEY (id, ts))
                 WITH (event_time = 'ts', partitions = {partitions}, allowed_lateness = '0');
                 CREATE MATERIALIZED VIEW counts AS SELECT window_end, count(*) {WINDOWS}""")
    node.sql("CALL open_feed('t', 'behind')")  # Only a seal closes a window.


def create_costly_view(node: Node) -> None:
    """Returns once it follows the watermark, which is then at 20 s."""
    node.sql(f"""CREATE MATERIALIZED VIEW costly AS
                 SELECT window_end, sum({quadratic('2000 + id % 2')}) AS count {WINDOWS}""")
    for second in (0, 10):
        insert(node, 1, second)
        await_final(node, second + 10, seconds=60, view="costly")
        node.sql("SELECT * FROM costly")


def insert(node: Node, rows: int, second: int) -> None:
    node.sql(f"INSERT INTO t SELECT g, to_timestamp({second}) FROM generate_series(1, {rows}) g")


@pytest.fixture
def in_background() -> Iterator[Background]:
    """Runs statements, which end with their nodes at the latest."""
    pool = ThreadPoolExecutor(16)
    yield lambda node, statement: pool.submit(node.sql, statement)
    pool.shutdown(wait=False)


def await_final(node: Node, end: int, seconds: int = PROMISED_SECONDS, view: str = "counts") -> None:
    """Closes the window, which must have records."""
    node.sql(f"CALL seal('t', to_timestamp({end}))")
    final = f"SELECT count FROM subscribe('{view}', emit => 'final', since => to_timestamp({end - 5}))"
    assert node.sql(f"{final} LIMIT 1", options=f"-c statement_timeout={seconds}s")


def cpu_seconds(node: Node) -> float:
    assert node.process
    fields = Path(f"/proc/{node.process.pid}/stat").read_text().rpartition(")")[2].split()
    return int(fields[11]) / os.sysconf("SC_CLK_TCK")


def test_a_new_leader_seals_before_it_has_read_all_open_records(cluster: Cluster,
                                                                in_background: Background) -> None:
    create_table(cluster[0], partitions=1)
    create_costly_view(cluster[0])
    insert(cluster[0], 1, 20)
    insert(cluster[0], 6000, 100)
    leader = cluster.leader("t")
    others = [node for node in cluster.nodes if node is not leader]
    leader.kill()
    before = sum(map(cpu_seconds, others))
    reading_all = in_background(others[0], "SELECT * FROM costly")
    eventually(lambda: sum(map(cpu_seconds, others)) > before + 2)
    await_final(others[0], 30, seconds=120)
    assert sum(map(cpu_seconds, others)) < before + 15 and not reading_all.done()


def test_finals_keep_up_with_the_writes_that_are_taken(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(arguments=["--threads", 8])
    cluster.form()
    create_table(cluster[0], partitions=24)
    create_costly_view(cluster[0])
    for second in range(20, 120, 10):
        rows = "id,ts\n" + "".join(f"{meter},{second}\n" for meter in range(1500))
        path = f"/v1/tables/t/records?feed=behind&epoch=s&progress={second}"
        assert cluster[0].http(path, rows).status == 200
        time.sleep(0.5)  # The pace of the feed.
    await_final(cluster[0], 120)


def test_a_view_that_outruns_the_processors_is_suspended_by_name(cluster: Cluster) -> None:
    node = cluster[0]
    create_table(node, partitions=1)
    create_costly_view(node)
    suspended = "SELECT view_name, suspended_for FROM millrace.views WHERE suspended_for IS NOT NULL"
    began = time.monotonic()
    while not node.sql(suspended):
        elapsed = time.monotonic() - began
        assert elapsed < 90
        rows = "id,ts\n" + "".join(f"{meter},{20 + elapsed:.3f}\n" for meter in range(2000))
        path = f"/v1/tables/t/records?feed=behind&epoch=s&progress={20 + elapsed:.3f}"
        assert node.http(path, rows).status == 200
        time.sleep(0.25)  # The pace of the feed.
    assert node.sql(suspended) == [("costly", "processors")]
    assert "Suspended for lack of processors: costly" in cluster.run("status").stdout
    assert any('is short of processors: "costly"' in each.log.read_text() for each in cluster.nodes)
    await_final(node, 30)
    dearest = """SELECT view_name, cpu_seconds > 1, finals_behind IS NOT NULL, memory_bytes > 0
                 FROM millrace.views ORDER BY cpu_seconds DESC LIMIT 1"""
    eventually(lambda: node.sql(dearest) == [("costly", True, True, True)])


def create_fairly_slow_views(node: Node) -> None:
    """Each takes some 20 microseconds a record."""
    for view in range(24):
        node.sql(f"""CREATE MATERIALIZED VIEW v{view} AS SELECT window_end,
                     sum(regexp_count(repeat('a', {40 + view} + id % 2) || id, 'a')) AS count
                     {WINDOWS}""")


def test_many_fairly_slow_views_stop_no_others_finals(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(arguments=["--threads", 1])
    cluster.form()
    create_table(cluster[0], partitions=1)
    create_fairly_slow_views(cluster[0])
    for second in (0, 10):
        insert(cluster[0], 1, second)
        await_final(cluster[0], second + 10, seconds=60, view="v23")
    insert(cluster[0], 300000, 20)
    await_final(cluster[0], 30)


@pytest.mark.parametrize("minutes, feeders, set_count", [(2, 150000, 1), (5, 20000, 2), (60, 5000, 2)])
def test_a_small_view_makes_no_large_one_keep_its_panes_much_longer(
        make_cluster: MakeCluster, minutes: int, feeders: int, set_count: int) -> None:
    cluster = make_cluster(arguments=["--memory", "256MiB"])
    cluster.form()
    node = cluster[0]
    create_table(node)
    node.sql("ALTER TABLE t ADD COLUMN feeder int")
    for name, size, last in [("all_feeders", "20 seconds", 10**6), ("few_feeders", f"{minutes} minutes", 10)]:
        node.sql(f"""CREATE MATERIALIZED VIEW {name} AS SELECT window_end, feeder, count(*), sum(id)
                     FROM HOP(t, ts, '10 seconds', '{size}') WHERE feeder <= {last} GROUP BY 1, 2""")
    sets = """SELECT count(*), count(DISTINCT pane_set) FROM millrace.views
              WHERE view_name LIKE '%feeders' AND pane_set NOT IN ('', 'none')"""
    eventually(lambda: node.sql(sets) == [(2, set_count)])
    node.sql("CALL seal('t', to_timestamp(0))")
    # Views that share go on until their set holds all that it ever will.
    for second in range(0, 150 if set_count == 1 else 20, 10):
        node.sql(f"INSERT INTO t SELECT g, to_timestamp({second}), g FROM generate_series(1, {feeders}) g")
        node.sql(f"CALL seal('t', to_timestamp({second + 10}))")
        eventually(lambda: node.sql(f"{sets} AND final_through = to_timestamp({second + 10})")[0][0] == 2)
    assert node.sql(sets) == [(2, set_count)]
    if set_count == 2:
        is_small = "SELECT memory_bytes < 100000 FROM millrace.views WHERE view_name = 'few_feeders'"
        eventually(lambda: node.sql(is_small) == [(True,)])
    else:  # Its panes are kept as long as the small view needs them, but packed.
        held = "SELECT coalesce(sum(memory_bytes), 0) FROM millrace.views WHERE view_name LIKE '%feeders'"
        eventually(lambda: 0 < node.sql(held)[0][0] < 12 * 12 * feeders)  # Twelve bytes a cell.
    assert node.sql("SELECT count(*) FROM all_feeders WHERE window_end = to_timestamp(10)") == [(feeders,)]
    assert not any(each.metric("millrace_window_pane_sets_suspended_total") for each in cluster.nodes)


ENDLESS = quadratic("1000000 + {}::int")
SLOW_VIEWS = {
    "output": f"SELECT window_end, {ENDLESS.format('count(*)')} {WINDOWS}",
    "having": f"SELECT window_end, count(*) {WINDOWS} HAVING {ENDLESS.format('count(*)')} > 0",
    "top": f"SELECT window_end, {ENDLESS.format('count(*)')} {WINDOWS}, id ORDER BY count(*) DESC LIMIT 1",
    "argument": f"SELECT window_end, sum({ENDLESS.format('id')}) {WINDOWS}",
}


def thread_names(node: Node) -> list[str]:
    assert node.process
    with suppress(OSError):  # One has ended meanwhile.
        return [path.read_text().strip() for path in Path(f"/proc/{node.process.pid}/task").glob("*/comm")]
    return []


def is_idle(cluster: Cluster) -> bool:
    before = sum(map(cpu_seconds, cluster.nodes))
    time.sleep(1)
    return sum(map(cpu_seconds, cluster.nodes)) - before < 0.15


@pytest.mark.parametrize("part", SLOW_VIEWS)
def test_a_slow_view_stops_no_others_finals(cluster: Cluster, in_background: Background, part: str) -> None:
    create_table(cluster[0])
    cluster[0].sql(f"CREATE MATERIALIZED VIEW slow AS {SLOW_VIEWS[part]}")
    in_background(cluster[2], "SELECT * FROM subscribe('slow')")
    eventually(lambda: cluster[0].sql("SELECT 1 FROM millrace.views WHERE subscribers > 0"))
    for second in range(0, 50, 10):
        insert(cluster[0], 1, second)
        await_final(cluster[2], second + 10)
    cluster[0].sql("DROP MATERIALIZED VIEW slow")
    eventually(lambda: is_idle(cluster), 14)


def test_those_who_wait_for_a_slow_history_hold_up_no_other(make_cluster: MakeCluster,
                                                            in_background: Background) -> None:
    cluster = make_cluster(arguments=["--memory", "256MiB"])
    cluster.form()
    node = cluster[0]
    create_table(node)
    node.sql(f"CREATE MATERIALIZED VIEW slow AS {SLOW_VIEWS['output']}")
    insert(node, 1, 0)
    node.sql("CALL seal('t', to_timestamp(60))")
    for _ in range(16):
        in_background(node, "SELECT * FROM subscribe('slow', since => to_timestamp(0))")
    eventually(lambda: node.sql("SELECT 1 FROM millrace.views WHERE subscribers = 16"))
    eventually(lambda: node.metric("millrace_window_history_reads_total"))
    await_final(node, 10, seconds=12)


def test_the_finals_of_a_slow_view_do_not_wait_behind_queries(make_cluster: MakeCluster,
                                                              in_background: Background) -> None:
    """Of the threads that run queries, 256 MiB have eight to spare, so ten queries take them all."""
    cluster = make_cluster(arguments=["--memory", "256MiB", "--threads", "1"])
    cluster.form()
    create_table(cluster[0], partitions=1)
    create_costly_view(cluster[0])
    insert(cluster[0], 20, 20)
    await_final(cluster[0], 30, seconds=60, view="costly")
    leader = cluster.leader("t")
    for _ in range(10):
        in_background(leader, f"SELECT {ENDLESS.format('g')} FROM generate_series(1, 2) g")
    eventually(lambda: thread_names(leader).count("background") >= 9)
    insert(cluster[0], 20, 30)
    cluster[0].sql("CALL seal('t', to_timestamp(40))")
    other = next(node for node in cluster.nodes if node is not leader)
    through = "SELECT final_through >= to_timestamp(40) FROM millrace.views WHERE view_name = 'costly'"
    eventually(lambda: other.sql(through) == [(True,)], 30)


def test_large_views_do_not_stop_a_new_one(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(arguments=["--memory", "4GiB"])
    cluster.form()
    create_table(cluster[0])
    cluster[0].sql("ALTER TABLE t ADD COLUMN name text")
    insert(cluster[0], 20, 0)
    for number in range(5):
        with suppress(psycopg.errors.ProgramLimitExceeded, psycopg.errors.StatementTooComplex):
            cluster[0].sql(f"""CREATE MATERIALIZED VIEW v{number} AS SELECT window_end, count(*)
                               {WINDOWS}, name = repeat('{number}', 14000000)""")
    cluster[0].sql("""CREATE MATERIALIZED VIEW later AS
                      SELECT window_end, count(*) FROM TUMBLE(t, ts, '10 seconds') GROUP BY 1, id""")
    await_final(cluster[0], 10, seconds=60, view="later")


def set_aside_in_turns(node: Node, second_of: Callable[[int], int]) -> None:
    """Two feeds take turns to send 300 late records, for one meter."""
    node.sql("CALL seal('t', to_timestamp(1000))")
    for number in range(300):
        path = f"/v1/tables/t/records?feed=f{number % 2}&on_error=aside&epoch=s"
        assert node.http(path, f"id,ts,turn\n1,{second_of(number)},{number}\n").status < 300


def test_a_restatement_holds_no_finals_of_another_period(cluster: Cluster, in_background: Background) -> None:
    create_table(cluster[0])
    cluster[0].sql("ALTER TABLE t ADD COLUMN turn int")
    set_aside_in_turns(cluster[0], lambda number: 0)  # Each rival for a key costs a commit.
    cluster.slow_down_disks()
    cluster.restart()
    insert(cluster[0], 1, 1000)
    await_final(cluster[0], 1010, seconds=60)
    insert(cluster[0], 1, 1010)
    restating = in_background(cluster[1], "CALL restate('t', to_timestamp(0), to_timestamp(500))")
    eventually(lambda: cluster[0].sql("SELECT count(*) > 2 FROM t") == [(True,)])
    await_final(cluster[0], 1020)
    assert cluster[2].sql("SELECT count FROM counts WHERE window_end > to_timestamp(1000)") == [(1,), (1,)]
    assert not restating.done()


def test_feeds_that_took_turns_are_restated_in_few_commits(cluster: Cluster) -> None:
    create_table(cluster[0], partitions=1)
    cluster[0].sql("ALTER TABLE t ADD COLUMN turn int")
    set_aside_in_turns(cluster[0], lambda number: number % 99)
    syncs = cluster[0].metric("millrace_log_syncs_total")
    cluster[0].sql("CALL restate('t', to_timestamp(0), to_timestamp(500))")
    assert cluster[0].metric("millrace_log_syncs_total") - syncs < 100
    assert cluster[0].sql("SELECT count(*), max(turn) FROM t") == [(99, 98)]
    losers = "SELECT aside_feed, aside_reason, count(*) FROM t_aside GROUP BY 1, 2 ORDER BY 1"
    assert cluster[0].sql(losers) == [("f0", "conflict", 100), ("f1", "conflict", 101)]
