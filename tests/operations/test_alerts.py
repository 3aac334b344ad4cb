"""The metrics that the example alerts rest on."""

import re

from harness.cluster import ROOT, Cluster, eventually
from harness.meters import Meters, StrictMeters, at, reading


def test_the_alerts_name_only_metrics_that_a_node_has(cluster: Cluster) -> None:
    def names(text: str) -> set[str]:
        return set(re.findall(r"millrace_\w+", text))

    wanted = names((ROOT / "packaging/alerts.yml").read_text())
    Meters(cluster[0]).save(reading(1, 1))

    def absent() -> set[str]:
        return wanted - names("".join(node.http("/metrics").body.decode() for node in cluster.nodes))

    eventually(lambda: absent() == {"millrace_lsm_damage_found_total", "millrace_log_damaged_total",
                                    "millrace_tls_certificate_seconds_left"})


def test_gauges_show_a_held_watermark_and_a_lost_majority(cluster: Cluster) -> None:
    def lag() -> int:
        return max(node.metric("millrace_watermark_lag_seconds") for node in cluster.nodes)

    meters = StrictMeters(cluster[0])
    meters.send(feed="north", progress=at(0))
    eventually(lambda: lag() > 3000)
    meters.send(feed="north", progress="now")
    eventually(lambda: lag() < 60 and cluster[0].metric("millrace_replicas_without_majority") == 0)
    cluster[1].kill()
    cluster[2].kill()
    eventually(lambda: cluster[0].metric("millrace_replicas_without_majority") > 0)
