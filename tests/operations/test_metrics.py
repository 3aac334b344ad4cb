"""/metrics, as Prometheus's own parser reads it."""

import base64
import re
from pathlib import Path
from typing import Any

from prometheus_client.parser import text_string_to_metric_families

from harness.cluster import ROOT, Cluster, Node, eventually
from harness.meters import Meters, StrictMeters, at, reading


def families(node: Node, user: str = "") -> list[Any]:
    login = {"Authorization": "Basic " + base64.b64encode(f"{user}:pw".encode()).decode()} if user else {}
    reply = node.http("/metrics", headers=login)
    assert reply.status == 200, reply.body
    return list(text_string_to_metric_families(reply.body.decode()))


def values(cluster: Cluster, name: str, **labels: str) -> list[float]:
    return [sample.value for node in cluster.nodes for family in families(node) for sample in family.samples
            if sample.name == f"millrace_{name}" and labels.items() <= sample.labels.items()]


def test_the_help_texts_are_those_of_the_metrics_in_the_source() -> None:
    """Most counters appear only with their first event, which may be a rare failure."""
    helped = set(re.findall(r"(?m)^millrace_(\w+) \S", (ROOT / "src/server/http/metrics.txt").read_text()))
    others = {"tests", "fuzz", "cluster_sim", "sim_runtime", "grid"}
    source = "".join(path.read_text() for path in (ROOT / "src").rglob("*")
                     if path.suffix in (".cpp", ".h") and not others & set(path.relative_to(ROOT).parts))
    counters = set(re.findall(r'"(?:millrace_)?(\w+_total)["{]', source)) - {"process_cpu_seconds_total"}
    looked_up = set(re.findall(r'metrics(?:\(\)|_)?\[\s*"(\w+)["{]', source))
    assert (counters | looked_up) - helped == set()
    composed = {f"window_{what}_{how}_total" for what in ("cells", "bytes") for how in ("merged", "gathered")}
    assert {name for name in helped if name not in source} == composed


def test_all_that_a_busy_cluster_exposes_has_a_help_text(cluster: Cluster, tmp_path: Path) -> None:
    meters = Meters(cluster[0], ", allowed_lateness = 'forever'")
    meters.save(reading(1, 1), reading(2, 11), feed="north", progress=at(20))
    meters.send(reading(3, 1), "nonsense", feed="north", on_error="aside")
    cluster[0].sql(f"UPDATE {meters.table} SET kw = 5 WHERE meter = 1")
    cluster[0].sql(f"""CALL erase('{meters.table}', '{{"meter": 2}}')""")
    cluster.run("backup", tmp_path / "backup")
    cluster[2].restart()
    cluster.await_health()
    eventually(lambda: cluster[2].sql(f"SELECT sum(kw) FROM {meters.view}") == [(6,)])
    exposed = [family for node in cluster.nodes for family in families(node)]
    assert len(exposed) > 150
    assert {family.name for family in exposed if not family.documentation} == set()


def test_records_acknowledgements_and_finals_are_measured_by_table(cluster: Cluster) -> None:
    meters, idle = StrictMeters(cluster[0], partitions=1), StrictMeters(cluster[0])
    table = meters.table
    meters.save(reading(1, 1), reading(2, 1), feed="north", progress=at(10))
    meters.send(reading(3, 1), feed="north", on_error="aside")
    assert sum(values(cluster, "table_records_total", table=table, outcome="saved")) == 2
    assert sum(values(cluster, "table_records_total", table=table, outcome="late")) == 1
    assert sum(values(cluster, "table_records_total", table=idle.table)) == 0
    assert sum(values(cluster, "records_total", outcome="saved")) == 2

    assert sum(values(cluster, "acknowledgement_seconds_count", table=table)) == 2
    assert sum(values(cluster, "acknowledgement_seconds_bucket", table=table, le="120")) == 2
    assert sum(values(cluster, "acknowledgement_seconds_sum", table=table)) > 0

    ends = iter(range(20, 3000, 10))

    def closes_a_window() -> bool:
        meters.save(feed="north", progress=at(next(ends)))
        return bool(values(cluster, "final_delay_seconds_bucket", table=table, le="+Inf"))

    eventually(closes_a_window)  # The first may close before the merger has started.
    assert sum(values(cluster, "final_delay_seconds_bucket", table=table, le="120")) == 0  # They are old.
    eventually(lambda: sum(values(cluster, "table_watermark_lag_seconds", table=table)) > 500)
    eventually(lambda: values(cluster, "table_finals_behind_seconds", table=table) == [0])


def test_only_tables_that_exist_and_that_the_caller_may_read_are_named(cluster: Cluster) -> None:
    node = cluster[0]

    def named(user: str) -> set[str]:
        return {sample.labels["table"] for family in families(node, user) for sample in family.samples
                if "table" in sample.labels}

    def run(statement: str) -> None:
        node.sql(statement, user="boss", password="pw")

    odd = 'a"b\\c\nd}'
    for name in "open", odd.replace('"', '""'):
        node.sql(f'CREATE TABLE "{name}" (ts timestamptz PRIMARY KEY) WITH (event_time = ts, partitions = 1)')
    node.sql("CREATE USER boss SUPERUSER PASSWORD 'pw'; CREATE USER ana PASSWORD 'pw'; "
             "GRANT SELECT ON open TO ana")
    eventually(lambda: named("boss") == {"open", odd})
    eventually(lambda: named("ana") == {"open"})
    run("REVOKE SELECT ON open FROM ana")
    assert named("ana") == set()
    run("DROP TABLE open")
    eventually(lambda: named("boss") == {odd})
