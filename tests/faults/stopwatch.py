"""The time that counts against a promised delay."""

from __future__ import annotations

from .history import Fault, History, Outage


def hindrances(history: History, node: int | None) -> list[Outage | Fault]:
    """What may make a client of that node wait, in the order of their starts."""
    found: list[Outage | Fault] = [*history.all(Outage)]
    found += [fault for fault in history.all(Fault) if node in fault.nodes]
    return sorted(found, key=lambda each: each.start)


class Stopwatch:
    """It stands still during hindrances. One that began again after each would never get to 60 s."""

    def __init__(self, history: History, node: int | None) -> None:
        self._stops: list[tuple[float, float]] = []
        for each in hindrances(history, node):
            start = max(each.start, self._stops[-1][1]) if self._stops else each.start
            if start < each.end:
                self._stops.append((start, each.end))

    def between(self, since: float, until: float) -> float:
        return until - since - sum(max(0, min(end, until) - max(start, since)) for start, end in self._stops)

    def before(self, until: float, seconds: float) -> float:
        """When it must have been started, to show `seconds` at `until`."""
        since = until - seconds
        for start, end in reversed(self._stops):
            if start < until and since < end:
                since -= min(end, until) - start
        return since
