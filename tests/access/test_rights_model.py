"""Draws grants, roles, views and drops, and compares the cluster with a model of guide/access.md."""

import copy
import random
from collections import Counter
from collections.abc import Callable
from contextlib import ExitStack
from dataclasses import dataclass, field
from typing import Any

import psycopg
import pytest

from harness.cluster import Cluster
from harness.meters import at
from harness.staff import Staff, dimension, windows

USERS = ["ann", "bob"]
ROLES = ["juniors", "seniors"]   # Each can be a member only of those before it.
DENIED, IN_VAIN = "42501", "0LP01"


class Refused(Exception):
    pass


def require(holds: object, sqlstate: str = DENIED) -> None:
    if not holds:
        raise Refused(sqlstate)


@dataclass
class Relation:
    kind: str
    sources: list[str] = field(default_factory=list)   # A materialized view's table is the first.
    owner: str = "root"


class Model:
    """Its changes raise Refused, and add their rows to `log`."""

    def __init__(self) -> None:
        self.relations = {"readings": Relation("TABLE"), "places": Relation("TABLE"),
                          "total": Relation("MATERIALIZED VIEW", ["readings"])}
        self.grants: set[tuple[str, str, str]] = set()
        self.members: set[tuple[str, str]] = set()
        self.log: list[tuple[str, str, str]] = []

    def roles(self, user: str) -> set[str]:
        return {user}.union(*(self.roles(role) for member, role in self.members if member == user))

    def has(self, user: str, right: str, name: str) -> bool:
        return user == "root" or any((role, each, name) in self.grants
                                     for role in self.roles(user) for each in (right, "admin"))

    def may_read(self, user: str, name: str) -> bool:
        relation = self.relations[name]

        def reads_sources(reader: str) -> bool:
            return all(self.may_read(reader, source) for source in relation.sources)

        return bool(relation.sources) and reads_sources(user) or self.has(user, "SELECT", name) and (
            relation.kind != "VIEW" or reads_sources(relation.owner))

    def administers(self, user: str, name: str) -> bool:
        relation = self.relations[name]
        return self.has(user, "admin", relation.sources[0] if relation.kind == "MATERIALIZED VIEW" else name)

    def under(self, name: str) -> set[str]:
        return {name}.union(*map(self.under, self.relations[name].sources))

    def grant(self, gives: bool, user: str, right: str, name: str) -> None:
        (self.grants.add if gives else self.grants.discard)((user, right, name))
        is_kept = self.may_read(user, name) if right == "SELECT" else self.has(user, right, name)
        require(gives or not is_kept, IN_VAIN)
        self.log.append(("root", "GRANT" if gives else "REVOKE", name))

    def join(self, gives: bool, user: str, role: str) -> None:
        (self.members.add if gives else self.members.discard)((user, role))
        require(gives or role not in self.roles(user), IN_VAIN)
        self.log.append(("root", "GRANT ROLE" if gives else "REVOKE ROLE", role))

    def create(self, name: str, relation: Relation) -> None:
        require(self.relations.keys() >= set(relation.sources), "40001")
        require(self.has(relation.owner, "CREATE", "public"))
        require(all(self.may_read(relation.owner, source) for source in relation.sources))
        self.relations[name] = relation
        self.log.append((relation.owner, f"CREATE {relation.kind}", name))

    def drop(self, user: str, name: str) -> None:
        require(name in self.relations, "40001")
        gone = {each for each in self.relations if name in self.under(each)}
        for each in gone:
            relation = self.relations[each]
            ways = self.under(each) & gone if relation.kind == "VIEW" else {each}
            require(relation.owner == user or any(self.administers(user, way) for way in ways))
        self.log += [(user, f"DROP {self.relations.pop(each).kind}", each) for each in gone]


Change = Callable[[Model], None]


def draw(dice: random.Random, model: Model, new: str) -> tuple[str, str, Change]:
    """A user, their statement, and what it does to the model."""
    user, name = dice.choice([*USERS, *USERS, "root"]), dice.choice(list(model.relations))
    table = dice.choice([each for each, relation in model.relations.items() if relation.kind == "TABLE"])
    gives = dice.random() < 0.55
    verb, to = ("GRANT", "TO") if gives else ("REVOKE", "FROM")
    kind = dice.choices(["grant", "join", "table", "view", "windows", "drop"], [9, 3, 1, 4, 2, 3])[0]
    if kind == "grant":
        right, name = dice.choice([("SELECT", name), ("SELECT", name), ("SELECT", table), ("admin", table),
                                   ("CREATE", "public")])
        user = dice.choice(USERS + ROLES)
        held = sorted(each for each in model.grants if each[2] in (*model.relations, "public"))
        if held and not gives:
            user, right, name = dice.choice(held)
        return ("root", f"{verb} {right} ON {'SCHEMA' * (right == 'CREATE')} {name} {to} {user}",
                lambda model: model.grant(gives, user, right, name))
    if kind == "join":
        role = dice.choice(ROLES)
        user = dice.choice(USERS + ROLES[ROLES.index(role) + 1:])
        return "root", f"{verb} {role} {to} {user}", lambda model: model.join(gives, user, role)
    if kind == "drop" and name not in ("readings", "total"):
        return user, f"DROP {model.relations[name].kind} {name} CASCADE", lambda model: model.drop(user, name)
    if kind == "table":
        return "root", dimension(new), lambda model: model.create(new, Relation("TABLE"))
    if kind == "windows":
        joins = table != "readings"
        view = Relation("MATERIALIZED VIEW", ["readings"] + [table] * joins, user)
        query = windows(f"r JOIN AS_OF({table}, r.ts) p USING (meter)" * joins)
    else:
        view = Relation("VIEW", dice.sample(list(model.relations), dice.randint(user != "root", 2)), user)
        query = " UNION ALL ".join(["SELECT 1 AS one", *(f"SELECT 1 FROM {each}" for each in view.sources)])
    return user, f"CREATE {view.kind} {new} AS {query}", lambda model: model.create(new, view)


def refusal(session: psycopg.Connection[Any], statement: str) -> str | None:
    try:
        session.execute(statement.encode(), prepare=False)
    except psycopg.Error as error:
        return error.sqlstate or str(error)
    return None


def changed(model: Model, change: Change) -> tuple[Model, str | None]:
    after = copy.deepcopy(model)
    try:
        change(after)
    except Refused as refused:
        return model, str(refused)
    return after, None


@pytest.mark.parametrize("seed", range(3))
def test_rights_and_the_audit_log_follow_the_model(cluster: Cluster, seed: int) -> None:
    steps = 150
    dice, model, staff = random.Random(seed), Model(), Staff(cluster)
    staff.run(f"""CREATE ROLE juniors; CREATE ROLE seniors; REVOKE CREATE ON SCHEMA public FROM PUBLIC;
                  INSERT INTO readings SELECT 1, timestamptz '{at(0)}' - n * interval '1 minute', 1
                  FROM generate_series(1, {steps}) n; CALL seal('readings', '{at(0)}')""")

    def logged() -> Counter[tuple[Any, ...]]:
        return Counter(staff.audited("user_name, action, object", "outcome = 'ok' AND action <> 'LOGIN'"))

    before = logged()
    queries = {"readings": "TABLE readings",
               "total": f"SELECT 1 FROM subscribe('total', 'final', since => '{at(-60 * steps)}')"}
    with ExitStack() as cleanup:
        writers, blocks, readers = ({user: cleanup.enter_context(staff.connect(user, node))
                                     for user in [*USERS, "root"]} for node in (0, 0, 1))
        drafts: dict[str, Change] = {}
        cursors: set[tuple[str, str]] = set()
        for step in range(steps):
            user, statement, change = draw(dice, model, f"r{step}")
            print(user, statement)
            after, expected = changed(model, change)
            if user != "root" and user not in drafts and not expected and dice.random() < 0.5:
                assert refusal(blocks[user], f"BEGIN; {statement}") is None
                drafts[user] = change
            else:
                assert refusal(writers[user], statement) == expected
                model = after
            for user in USERS:
                if user in drafts and (dice.random() < 0.15 or step == steps - 1):
                    print(user, "COMMIT")
                    model, expected = changed(model, drafts.pop(user))
                    assert refusal(blocks[user], "COMMIT") in ((expected, DENIED) if expected else (None,))
                for name in dice.sample(list(model.relations), min(4, len(model.relations))):
                    expected = None if model.may_read(user, name) else DENIED
                    assert refusal(readers[user], f"TABLE {name} LIMIT 0") == expected, (user, name)
                for name, query in queries.items():
                    is_allowed = model.may_read(user, name)
                    read = (f"FETCH 1 FROM {name}" if (user, name) in cursors
                            else f"DECLARE {name} CURSOR WITH HOLD FOR {query}")
                    assert refusal(readers[user], read) == (None if is_allowed else DENIED), (user, read)
                    (cursors.add if is_allowed else cursors.discard)((user, name))
                    if not is_allowed:
                        refusal(readers[user], f"CLOSE {name}")
    assert logged() - before == Counter(model.log)
