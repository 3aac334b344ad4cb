"""A record's text may have 8 MiB, and a small node takes many such at once, whatever they hold."""

from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.cluster import Cluster
from harness.memory import LIMIT_MIB, peak_mib
from harness.meters import Meters, at

BYTES = 8_000_000
CSV, JSON = "text/csv", "application/x-ndjson"
START = f'{{"meter":1,"ts":"{at(1)}",'
# The content type, the text, and what the reply says.
LOADS: dict[str, Callable[[], tuple[str, str, bytes]]] = {
    "escapes": lambda: (JSON, START + '"note":"' + "\\u0001" * 1_000_000 + '"}\n', b'"aside":[]'),
    "members": lambda: (JSON, START + '"extra":{' + '"":0,' * (BYTES // 5) + '"":0}}\n', b"than 1 MiB"),
    "jsonb in CSV": lambda: (CSV, f'meter,ts,extra\n1,{at(1)},"[{"0," * (BYTES // 2)}0]"\n', b"than 1 MiB"),
    "fields": lambda: (CSV, f"meter,ts,note\n1,{at(1)}{',' * BYTES}\n", b"the row has over"),
    "headings": lambda: (CSV, f"meter,ts{',' * BYTES}x\n1,{at(1)}\n", b"the header has over")}


@pytest.mark.parametrize("load", LOADS)
def test_long_records_leave_room_for_other_work(make_cluster: Callable[..., Cluster], load: str) -> None:
    cluster = make_cluster(arguments=["--memory", f"{LIMIT_MIB}MiB"])
    cluster.form()
    meters = Meters(cluster[0], view=False)
    content_type, text, outcome = LOADS[load]()
    with ThreadPoolExecutor(8) as pool:
        replies = list(pool.map(lambda _: meters.post(text, content_type, on_error="aside"), range(8)))
    assert peak_mib(cluster[0]) < LIMIT_MIB * 3 // 4
    answered = [reply.body for reply in replies if reply.status not in (429, 503)]
    assert answered and all(outcome in body for body in answered)
