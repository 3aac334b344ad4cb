"""Rows that a policy hides make no difference to any answer, nor to whether a query fails.

For a longer run, name more seeds: MILLRACE_SQL_SEEDS=100-200
"""

import os
from random import Random

import pytest

import random_guards
from harness.cluster import Cluster
from harness.postgres import Answer, Connection, ask
from random_data import TABLES, bulk_insert, inserts
from random_queries import Generator

SEEDS = range(*map(int, os.environ.get("MILLRACE_SQL_SEEDS", "0-2").split("-")))
# Each is false for some rows, and NULL for others.
POLICIES = {"a": "g < 4", "b": "kw > 0", "c": "n % 2 = 0", "d": "s > 'a'",
            "small": "nullif(k, 5) < 4", "large": "nullif(n, 0) > 0"}


def make_tables(admin: Connection, seed: int) -> None:
    """The schema `whole` has policies, and `cut` has just the rows that they allow."""
    for schema in "whole", "cut":
        rng = Random(seed)
        statements = [f"CREATE SCHEMA {schema}", f"SET search_path = {schema}"]
        for table in TABLES:
            statements += [f"{table.definition()} {table.options}", *inserts(rng, table)]
        statements += [bulk_insert(rng)] if seed % 10 == 2 else []
        for name, (rows, options) in random_guards.TABLES.items():
            statements += [f"CREATE TABLE {name} ({random_guards.COLUMNS}) {options}",
                           f"INSERT INTO {name} SELECT {random_guards.VALUES} "
                           f"FROM generate_series(1, {rows}) g"]
        for name, condition in POLICIES.items():
            statements += [f"DELETE FROM {name} WHERE ({condition}) IS NOT TRUE"] if schema == "cut" else [
                f"ALTER TABLE {name} ENABLE ROW LEVEL SECURITY",
                f"CREATE POLICY p ON {name} USING ({condition})"]
        for statement in statements:
            admin.execute(statement.encode())


def outcome(answer: Answer) -> object:
    rows = (tuple("0" if value == "-0" else value for value in row) for row in answer.rows)
    return answer.error or sorted(rows)


@pytest.mark.parametrize("seed", SEEDS)
def test_random_queries(cluster: Cluster, seed: int) -> None:
    cluster[0].sql("CREATE USER root PASSWORD 'root'; CREATE USER ann PASSWORD 'ann'; GRANT read TO ann")
    rng, differences = Random(seed), []
    with cluster[0].connect(user="root", password="root") as admin:
        make_tables(admin, seed)
    with (cluster[1].connect(user="ann", password="ann", options="-c search_path=whole") as whole,
          cluster[1].connect(user="ann", password="ann", options="-c search_path=cut") as cut):
        for _ in range(150):
            # Its terms fail on hidden rows, and on no others.
            guarded = random_guards.Guarded(rng).with_and
            for query in guarded, Generator(rng).statement(ordered=False, one_table=seed % 10 == 2):
                found, expected = outcome(ask(whole, query)), outcome(ask(cut, query))
                # SQL leaves open whether a visible value that the result does not need is computed.
                if found != expected and "22003" not in (found, expected):
                    differences.append(f"{query}\n  {str(found)[:200]}\n  {str(expected)[:200]}")
    assert not differences, "\n".join(differences[:5])
