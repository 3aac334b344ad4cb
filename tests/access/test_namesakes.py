"""A transaction does not act on a namesake that another session has made meanwhile."""

import psycopg
import pytest

from harness.cluster import Cluster, Port
from harness.staff import Staff


def test_a_commit_does_not_reach_a_namesake(cluster: Cluster) -> None:
    staff, port = Staff(cluster), Port()
    publish = f"""CREATE PUBLICATION p FOR TABLE total
                  WITH (connector = webhook, url = 'http://{port}/', enabled = false)"""
    subscribe = f"""CREATE SUBSCRIPTION s CONNECTION 'bootstrap.servers={port}' PUBLICATION t
                    WITH (table = readings, enabled = false)"""
    user = "DROP USER bob; CREATE USER bob PASSWORD 'another'"
    staff.run(f"{publish}; {subscribe}; CREATE ROLE clerks")
    for mine, others in [("GRANT admin TO bob", user), ("ALTER USER bob PASSWORD 'old'", user),
                         ("ALTER USER bob NOLOGIN", user), ("DROP USER bob", user),
                         ("GRANT clerks TO bob", "DROP ROLE clerks; CREATE ROLE clerks"),
                         ("DROP PUBLICATION p", f"DROP PUBLICATION p; {publish}"),
                         ("DROP SUBSCRIPTION s", f"DROP SUBSCRIPTION s; {subscribe}"),
                         ("ALTER SUBSCRIPTION s SET (zone = 'Japan')", f"DROP SUBSCRIPTION s; {subscribe}")]:
        with staff.connect("root") as session:
            session.execute(f"BEGIN; {mine}")
            staff.run(others, node=1)
            with pytest.raises(psycopg.errors.SerializationFailure):
                session.execute("COMMIT")
