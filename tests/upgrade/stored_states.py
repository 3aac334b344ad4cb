"""Small clusters that a release left in states which an upgrade has to convert.

To add one, write a function that brings a formed cluster into the state, and list it in STATES. Run this file
with MILLRACE_BIN set to that release's program, and commit the archive that it adds to stored/states/. A test
then opens it with opened(). An archive that exists is never written again, so its function may not change.
"""

import json
import tempfile
import urllib.request
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager, suppress
from dataclasses import dataclass
from datetime import timedelta
from pathlib import Path

import psycopg

import stored_cluster
from harness.cluster import Cluster, Node, eventually
from harness.logins import basic
from stored_cluster import START

ARCHIVES = stored_cluster.ARCHIVES / "states"
ADMIN = {"user": "admin", "password": "his"}  # Of the clusters that have a secret.
KAFKA_PORT = 21960  # Nothing listens there, unless a test does.
KAFKA_LOGIN = {"sasl.username": "ann", "sasl.password": "her Kafka password"}
METERS = 40
SEAL = START + timedelta(minutes=3)
TABLE = """CREATE TABLE t (id int, ts timestamptz, PRIMARY KEY (id, ts))
           WITH (event_time = 'ts', partitions = {}, lateness = '1 day')"""
VIEW = "MATERIALIZED VIEW {} AS SELECT window_end, count(*) AS n FROM TUMBLE(t, ts, '{}') GROUP BY 1"


def note(cluster: Cluster, name: str) -> Path:
    """A file that is packed with the nodes' directories."""
    return cluster.directory / "notes" / name


def send(node: Node, second: int) -> None:
    """A record of each meter, which may be set aside as late."""
    time = START + timedelta(seconds=second)
    lines = "".join(json.dumps({"id": meter, "ts": time.isoformat()}) + "\n" for meter in range(METERS))
    eventually(lambda: node.http("/v1/tables/t/records?on_error=aside", lines).status in (200, 207))


def last_cursor(node: Node, view: str) -> str:
    """Of the final that ends at SEAL."""
    url = f"{node.url}/v1/subscribe?view={view}&emit=final&from={START:%Y-%m-%dT%H:%M:%SZ}"
    with urllib.request.urlopen(url, timeout=60) as lines:
        messages = map(json.loads, lines)
        return str(next(each["cursor"] for each in messages
                        if each.get("window_end", "").startswith(f"{SEAL:%Y-%m-%dT%H:%M}")))


def with_logins(cluster: Cluster) -> None:
    """A secret, ann's token in the note `token`, a Kafka password, and a view `his` whose owner is gone."""
    node = cluster[0]
    node.sql(TABLE.format(1), **ADMIN)
    node.sql("CREATE USER bob PASSWORD 'his'; GRANT SELECT ON t TO bob", **ADMIN)
    node.sql("CREATE VIEW his AS TABLE t", user="bob", password="his")
    node.sql("CREATE USER ann PASSWORD 'hers'; GRANT SELECT ON his TO ann; DROP USER bob", **ADMIN)
    login = " ".join(f'{name}="{value}"' for name, value in KAFKA_LOGIN.items())
    node.sql(f"""CREATE SUBSCRIPTION s CONNECTION 'bootstrap.servers=127.0.0.1:{KAFKA_PORT}
                 security.protocol=sasl_plaintext sasl.mechanism=PLAIN {login}'
                 PUBLICATION t WITH (table = 't', readers = 1)""", **ADMIN)
    issued = node.http("/v1/tokens?seconds=31536000", "", basic("ann", "hers"))
    note(cluster, "token").write_text(issued.json()["token"])


def restating(cluster: Cluster) -> None:
    """Each of three minutes has a punctual and a late record of each meter.

    The first minute is restated. The second's restatement is issued, but some partitions have not logged it.
    The third's late records stay aside. The note `cursor` is that of a subscriber from before all that.
    """
    node = cluster[0]
    node.sql(TABLE.format(5))
    node.sql("CREATE " + VIEW.format("counts", "1 minute"))
    node.sql("CREATE " + VIEW.format("saved WITH (retention = 'forever')", "1 minute"))
    for minute in range(3):
        send(node, 60 * minute)
    node.sql(f"CALL seal('t', '{SEAL}')")
    note(cluster, "cursor").write_text(last_cursor(node, "counts"))
    for minute in range(3):
        send(node, 60 * minute + 1)
    minutes = [START + timedelta(minutes=minute) for minute in range(3)]
    node.sql(f"CALL restate('t', '{minutes[0]}', '{minutes[1]}')")
    cluster.await_health()

    # The clock lives with partition 0.
    with_clock = node.sql("SELECT node FROM millrace.replicas WHERE table_name = 't' AND partition_id = 0")
    others = [each for each in cluster.nodes if (each.address,) not in with_clock]
    node = next(each for each in cluster.nodes if each not in others)
    for each in others:
        each.kill()
    with suppress(psycopg.OperationalError):
        node.sql(f"CALL restate('t', '{minutes[1]}', '{minutes[2]}')", options="-c statement_timeout=15s")
        raise AssertionError("the restatement has finished")


def holding_records(cluster: Cluster) -> None:
    """The records are past retention. They are kept for the open window of `long`, which has been dropped.

    The feed `north` is missing from the finals of `counts`, which had longer windows until it was replaced.
    """
    node = cluster[0]
    node.sql(TABLE.format(1))
    node.sql("CREATE " + VIEW.format("counts", "1 hour"))
    node.sql("CREATE " + VIEW.format("long", "30 days"))
    node.sql("CALL open_feed('t', 'north')")
    send(node, 0)
    node.sql(f"CALL seal('t', '{SEAL}')")
    node.sql("ALTER TABLE t SET (retention = '1 minute')")
    node.sql("CREATE OR REPLACE " + VIEW.format("counts", "1 minute"))
    node.sql("DROP MATERIALIZED VIEW long")
    eventually(lambda: node.sql("SELECT n FROM counts WHERE window_status = 'final'") == [(METERS,)])
    cluster.run("backup", note(cluster, "backup"))


def given_up(cluster: Cluster) -> None:
    """Nodes 1 and 2 have records of second 1 that node 0 lacks. `recover` gave them up, and they have not
    returned. Node 0 has since saved records of second 2. All have those of second 0."""
    cluster[0].sql(TABLE.format(2))
    cluster[0].sql("CREATE " + VIEW.format("counts", "1 minute"))
    send(cluster[0], 0)
    cluster.restart()
    cluster[0].kill()
    send(cluster[1], 1)
    for node in cluster.nodes[1:]:
        node.kill()
    cluster[0].start()
    cluster.run("recover", "--accept-loss")
    send(cluster[0], 2)


@dataclass
class State:
    make: Callable[[Cluster], None]
    ports: range  # A node's name is stored. These are outside the range that other tests draw from.
    has_secret: bool = False


STATES = {"with_logins": State(with_logins, range(21961, 21964), has_secret=True),
          "restating": State(restating, range(21964, 21969)),
          "holding_records": State(holding_records, range(21969, 21972)),
          "given_up": State(given_up, range(21972, 21975))}


@contextmanager
def cluster_for(state: State, directory: Path) -> Iterator[Cluster]:
    with closing(stored_cluster.cluster_in(directory, [*state.ports])) as cluster:
        for node in cluster.nodes if state.has_secret else []:
            node.arguments += ["--secret-file", note(cluster, "secret")]
        yield cluster


@contextmanager
def opened(release: str, name: str, directory: Path) -> Iterator[Cluster]:
    """No node has been started."""
    stored_cluster.unpack(ARCHIVES / f"{release}-{name}.tar.xz", directory)
    with cluster_for(STATES[name], directory) as cluster:
        yield cluster


def form(cluster: Cluster, state: State) -> None:
    if not state.has_secret:
        cluster.form()
        return
    note(cluster, "secret").write_text("5e" * 32)
    note(cluster, "password").write_text(ADMIN["password"])
    cluster.form("--secret-file", note(cluster, "secret"), "--admin-password-file", note(cluster, "password"))


def main() -> None:
    for name, state in STATES.items():
        if stored_cluster.archive_in(ARCHIVES, f"-{name}").exists():
            continue
        with tempfile.TemporaryDirectory() as directory, cluster_for(state, Path(directory)) as cluster:
            note(cluster, "").mkdir()
            form(cluster, state)
            state.make(cluster)
            stored_cluster.kill_and_pack(cluster, ARCHIVES, f"-{name}", note(cluster, ""))


if __name__ == "__main__":
    main()
