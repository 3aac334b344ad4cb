"""One restatement changes many windows that are not next to each other."""

from harness.cluster import Cluster
from harness.meters import Meters, at, next_with, reading, subscribe


def test_small_windows_that_change_together_are_read_together(cluster: Cluster) -> None:
    node = cluster[0]
    meters = Meters(node, ", allowed_lateness = 'forever'")
    meters.save(*(reading(1, second) for second in range(0, 400, 10)), feed="f", progress=at(400))
    with subscribe(node, view=meters.view, emit="final", since=at(0)) as messages:
        next_with(messages, window_end=at(400))
        reads_before = node.metric("millrace_window_history_reads_total")
        meters.save(*(reading(2, second) for second in range(5, 400, 30)))
        changed = {at(end) for end in range(10, 400, 30)}
        while changed:
            changed.discard(next_with(messages, status="restated")["window_end"])
    assert node.metric("millrace_window_history_reads_total") - reads_before <= 6
