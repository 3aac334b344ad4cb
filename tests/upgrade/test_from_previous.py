"""A cluster of the previous release's own program is upgraded node by node, and every answer is checked."""

import subprocess
import threading
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from pathlib import Path

import pytest

from harness.cluster import PROGRAM, Cluster, eventually
from harness.erasure import previous_release
from harness.meters import at
from harness.programs import PREVIEW, PREVIOUS
from harness.published import copy_at
from harness.receiver import Receiver
from utility import FIRST_SECOND, Follower, Records, Utility


def back_up(utility: Utility, program: Path, location: Path) -> list[Records]:
    """Returns the states that the table had meanwhile."""
    first = len(utility.history) - 1
    subprocess.run([program, "backup", location, "--cluster", utility.cluster.addresses],
                   check=True, timeout=120)
    under_way = len(utility.history)
    eventually(lambda: len(utility.history) > under_way)
    return utility.history[first:under_way + 1]


@pytest.mark.slow
@pytest.mark.parametrize("earlier", [PREVIOUS, PREVIEW], ids=["0.5.1", "preview"])
def test_every_answer_is_right_on_the_way_there_and_back_and_there_again(
        make_cluster: Callable[..., Cluster], tmp_path: Path, earlier: Path) -> None:
    cluster = make_cluster()
    previous_release(cluster, earlier)
    utility, follower, is_over = Utility(cluster, seed=1), Follower(cluster, "by_meter"), threading.Event()
    with ExitStack() as stack:
        receiver = stack.enter_context(closing(Receiver()))
        pool = stack.enter_context(ThreadPoolExecutor())
        stack.callback(is_over.set)
        is_upgraded = threading.Event()
        stack.callback(is_upgraded.set)
        cluster[0].sql(f"""CREATE PUBLICATION bills FOR TABLE minutely WITH (connector = 'webhook',
                           url = '{receiver.url}', from = '{at(FIRST_SECOND)}')""")

        def keep_changing() -> None:
            while not is_upgraded.wait(0.5):
                utility.make_each_change()

        def await_each_change() -> None:
            a_round_later = utility.now + 80
            eventually(lambda: load.result() if load.done() else utility.now >= a_round_later, 120)

        following, load = pool.submit(follower.follow, is_over), pool.submit(keep_changing)
        await_each_change()
        backups = []
        # The fourth step only kills a node.
        for step, (number, program) in enumerate([(0, PROGRAM), (1, PROGRAM), (0, earlier), (1, PROGRAM),
                                                  (2, PROGRAM), (0, PROGRAM)]):
            backup = pool.submit(back_up, utility, [earlier, PROGRAM][step % 2], tmp_path / str(step))
            cluster[number].program = program
            cluster[number].restart()
            cluster.await_health()
            await_each_change()
            backups.append(backup.result())
        eventually(lambda: "no way back" in cluster.run("upgrade").stdout)
        cluster.run("upgrade", "--finalize", "--yes")
        await_each_change()
        utility.is_finalized = True
        cluster.restart()
        await_each_change()
        is_upgraded.set()
        load.result()

        eventually(lambda: copy_at(receiver) == utility.finals(60))
        eventually(lambda: following.result() if following.done() else follower.rows == utility.finals(20))
        assert follower.final_ends == sorted(set(follower.final_ends))
    following.result()
    cluster[0].sql("VACUUM readings")
    utility.check()

    for step, states in enumerate(backups):
        cluster.run("restore", tmp_path / str(step), "--table", "readings", "--as", f"copy_{step}")
        copy = utility.read(f"SELECT * FROM copy_{step}")
        for key in copy.keys() | utility.without_erased(states[0]).keys():
            assert copy.get(key) in [state.get(key) for state in states], (step, key)
