import re
from collections.abc import Callable, Generator, Iterator
from contextlib import ExitStack, closing, nullcontext
from pathlib import Path
from typing import Any

import pytest

from harness.cluster import Cluster
from harness.cores import keep_to_share
from harness.published import Destinations
from harness.s3 import StandIn
from harness.stalls import stalling


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption("--stalls", metavar="SEED", help="stop the tests' nodes now and then")
    parser.addoption("--longest-stall", metavar="SECONDS", type=float, default=1.5)
    parser.addoption("--own-cores", action="store_true", help="divide the cores among the workers")
    parser.addoption("--no-skips", action="store_true", help="fail a test that lacks a tool or a right")


def pytest_configure(config: pytest.Config) -> None:
    worker = getattr(config, "workerinput", None)
    if worker and config.getoption("--own-cores"):
        keep_to_share(int(worker["workerid"].removeprefix("gw")), worker["workercount"])


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_makereport(item: pytest.Item) -> Generator[None, Any, None]:
    report = (yield).get_result()
    if report.skipped and not hasattr(report, "wasxfail") and item.config.getoption("--no-skips"):
        report.outcome, report.longrepr = "failed", report.longrepr[2]


def pytest_runtest_logreport(report: pytest.TestReport) -> None:
    """Tells of a failure at once, since the summary may be many minutes away."""
    if report.failed and hasattr(report, "node"):
        print(f"\n{report.nodeid} has failed:\n{report.longreprtext[-3000:]}", flush=True)


def pytest_make_parametrize_id(val: object) -> str | None:
    """Leaves times out of tests' names, since workers read the clock apart and must agree on them."""
    timeless, times = re.subn(r"\d{4}-\d\d-\d\dT\d\d:\d\d", "TIME", val) if isinstance(val, str) else ("", 0)
    return timeless.encode("unicode_escape").decode() if times else None


def pytest_collection_modifyitems(items: list[pytest.Item]) -> None:
    """The longest chains of tests begin first, and then the longest tests."""
    items.sort(key=lambda item: (item.path.parent.name not in ("faults", "upgrade"),
                                 not item.get_closest_marker("slow")))


@pytest.fixture(autouse=True)
def stalls(request: pytest.FixtureRequest) -> Iterator[None]:
    seed, longest = map(request.config.getoption, ("--stalls", "--longest-stall"))
    with stalling(seed + request.node.nodeid, longest) if seed else nullcontext():
        yield


@pytest.fixture
def make_cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Callable[..., Cluster]]:
    """Makes clusters that have not been started, and closes them after the test."""
    with ExitStack() as cleanup:
        def make(*arguments: Any, **options: Any) -> Cluster:
            directory: Path = tmp_path_factory.mktemp("cluster")
            made = Cluster(directory, *arguments, **options)
            cleanup.callback(made.close)
            return made

        yield make


@pytest.fixture
def cluster(make_cluster: Callable[..., Cluster]) -> Cluster:
    """Three nodes for one test, which may break them."""
    made = make_cluster()
    made.form()
    return made


@pytest.fixture(scope="module")
def shared_cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    """Three nodes for all the tests of a file, which leave them healthy."""
    made = Cluster(tmp_path_factory.mktemp("cluster"))
    try:
        made.form()
        yield made
    finally:
        made.close()


@pytest.fixture
def bucket() -> Iterator[StandIn]:
    with StandIn() as server:
        yield server


@pytest.fixture
def destinations() -> Iterator[Destinations]:
    with closing(Destinations()) as made:
        yield made
