"""Random queries that have exactly one right answer, apart from the order of rows where none is asked for."""

from dataclasses import dataclass, field
from itertools import count
from random import Random

from random_data import TABLES, TYPES, ZONES, value

KINDS = list(TYPES)
COMPARISONS = ["=", "<>", "<", "<=", ">", ">="]

# In these templates, {kind} is any expression of that kind.
FUNCTIONS = {
    "int": ["({int} % 5 + {int} % 7)", "({int} / 2)", "({int} % 3 * ({int} % 4))", "length({text})",
            "({int} % 100 / nullif({int}, 0))", "({bool})::int", "strpos({text}, {text})",
            "extract(hour FROM {ts})::int", "abs({int} % 9)", "length({bytes})",
            "extract(minute FROM {clock})::int", "position({bytes} IN {bytes})"],
    "big": ["({int}::bigint * {int})", "({big} % 1000 - {int})", "({big} / 3)", "({big} % 10)",
            "({num})::bigint", "extract(epoch FROM {ts})::bigint"],
    "num": ["(({num} + {num}) / 2)::numeric(12,3)", "({num} % 100 * ({int} % 9))::numeric(12,3)",
            "abs({num})", "(-{num})", "({num} % 2.5)::numeric(12,3)", "({big} % 99999)::numeric(12,3)",
            "({num} % 1000 / nullif({int}, 0))::numeric(12,3)", "trunc({num}, 1)::numeric(12,3)"],
    "dbl": ["({dbl} + {dbl})", "({dbl} * 2)", "(floor({dbl}) + 0)", "abs({dbl})", "({int} % 50)::float8"],
    "text": ["({text} || {text})", "upper({text})", "lower({text})", "substr({text}, 2)", "left({text}, 1)",
             "({int})::text", "({num})::text", "trim({text})", "replace({text}, 'a', 'é')", "({ts})::text",
             "({ts})::date::text", "concat({text}, {int})", "({clock} - {clock})::text", "({bytes})::text",
             "encode({bytes}, 'escape')"],
    "bool": ["({bool} AND {bool})", "({bool} OR {bool})", "(NOT {bool})", "({bool} IS NOT TRUE)",
             "({text} LIKE 'a%')", "({text} NOT ILIKE '_')", "({int} < {num})", "({big} = {int})",
             "({dbl} >= {int})"],
    "ts": ["date_trunc('hour', {ts})", "date_trunc('day', {ts})", "({ts} + interval '1 day')",
           "({ts} - interval '90 minutes')", "({ts} + interval '1 month')",
           "date_bin('25 minutes', {ts}, timestamptz '2001-01-01 00:00+00')",
           "(({ts})::date + {clock})::timestamptz"],
    "clock": ["({ts})::time", "({ts} AT TIME ZONE 'Europe/Berlin')::time",
              "({clock} + interval '90 minutes')", "({clock} - interval '1 day 1 second')",
              "({clock} - {clock})::time"],
    "bytes": ["({bytes} || {bytes})", "substring({bytes}, 2)", "substr({bytes}, 1, 1)",
              "convert_to({text}, 'UTF8')", "decode(encode({bytes}, 'base64'), 'base64')"],
}
# Each has the aggregate, and what to wrap it in once it has its FILTER or OVER.
AGGREGATES = {
    "int": [("min({int})", "@"), ("max({int})", "@")],
    "big": [("count(*)", "@"), ("count({text})", "@"), ("sum({int})", "@"), ("max({big})", "@")],
    "num": [("sum({num} % 1000)", "(@)::numeric(12,3)"), ("avg({num})", "(@)::numeric(12,3)"),
            ("min({num})", "@"), ("stddev({int} % 100)", "(@)::numeric(12,3)")],
    "dbl": [("sum({dbl})", "@"), ("max({dbl})", "@")],
    "text": [("min({text})", "@"), ("max({text})", "@"), ("avg({big})", "(@)::text"),
             ("sum({big})", "(@)::text"), ("avg({dbl})", "(@)::text"), ("variance({num})", "(@)::text")],
    "bool": [("bool_and({bool})", "@"), ("bool_or({bool})", "@")],
    "ts": [("min({ts})", "@"), ("max({ts})", "@")],
    "clock": [("min({clock})", "@"), ("max({clock})", "@")],
    "bytes": [("min({bytes})", "@"), ("max({bytes})", "@")],
}
# PostgreSQL has these from version 18 on.
EXTREMES_OF_BYTEA = "".join(
    f"""CREATE FUNCTION {pick}_of(bytea, bytea) RETURNS bytea STRICT RETURN {pick}($1, $2);
        CREATE AGGREGATE {name}(bytea) (sfunc = {pick}_of, stype = bytea);"""
    for name, pick in (("min", "least"), ("max", "greatest")))

Column = tuple[str, str]  # Its SQL and its kind.


@dataclass
class Scope:
    columns: list[Column] = field(default_factory=list)
    # The rows under a GROUP BY, if aggregates are allowed.
    grouped: list[Column] | None = None
    subqueries: int = 0  # How deeply they may still nest.


@dataclass
class Standing:
    """One query over windows, for each system."""
    millrace: str
    postgres: str
    table: str = ""


class Generator:
    def __init__(self, rng: Random) -> None:
        self.rng = rng
        self.numbers = count()
        self.with_queries: list[tuple[str, list[str]]] = []

    def chance(self, probability: float) -> bool:
        return self.rng.random() < probability

    def kinds(self, most: int) -> list[str]:
        return self.rng.choices(KINDS, k=self.rng.randint(1, most))

    def literal(self, kind: str) -> str:
        text = "NULL" if self.chance(0.03) else f"'{value(self.rng, kind, 0.005)}'"
        return f"{text}::{TYPES[kind]}"

    def fill(self, template: str, scope: Scope, depth: int) -> str:
        first, *parts = template.split("{")
        holes = (part.split("}") for part in parts)
        return first + "".join(self.expression(kind, scope, depth) + rest for kind, rest in holes)

    def expression(self, kind: str, scope: Scope, depth: int = 2) -> str:
        rng = self.rng
        if scope.grouped is not None and self.chance(0.4):
            return self.aggregate(kind, scope.grouped)
        if kind == "bool" and depth == 0 and self.chance(0.5):
            return self.comparison(Scope(scope.columns), -1)
        if depth <= 0 or self.chance(0.05 if kind == "bool" else 0.5):
            columns = [sql for sql, has in scope.columns if has == kind]
            return rng.choice(columns) if columns and self.chance(0.85) else self.literal(kind)
        if scope.subqueries and self.chance(0.12):
            return self.subquery(kind, scope)
        if kind == "bool" and self.chance(0.6):
            return self.comparison(scope, depth - 1)
        generic = ["coalesce(@, @)", "nullif(@, @)", "greatest(@, @)", "CASE WHEN {bool} THEN @ ELSE @ END",
                   "CASE {int} WHEN 1 THEN @ WHEN {int} THEN @ END"]
        template = rng.choice(generic if self.chance(0.3) else FUNCTIONS[kind])
        return self.fill(template.replace("@", f"{{{kind}}}"), scope, depth - 1)

    def comparison(self, scope: Scope, depth: int) -> str:
        rng = self.rng
        column, kind = rng.choice(scope.columns or [(self.literal("int"), "int")])
        if self.chance(0.5):  # The forms that prune partitions and blocks.
            constants = [f"'{value(rng, kind)}'" for _ in range(3)]
            return rng.choice([f"({column} {rng.choice(COMPARISONS)} {constants[0]})",
                               f"({column} {rng.choice(['IN', 'NOT IN'])} ({', '.join(constants)}))",
                               f"({column} BETWEEN {constants[0]} AND {constants[1]})"])
        template = rng.choice([f"(@ {rng.choice(COMPARISONS)} @)", "(@ IS NULL)", "(@ IS NOT NULL)",
                               "(@ IS DISTINCT FROM @)", "(@ IN (@, @))", "((@, {int}) <= (@, {int}))"])
        return self.fill(template.replace("@", f"{{{kind}}}"), scope, depth)

    def condition(self, scope: Scope) -> str:
        """Leans to those that keep rows, since an empty result shows little."""
        templates = ["@", "@", "@ IS NOT FALSE", "(@ OR @)", "(@ OR @)", "@ IS NOT TRUE", "@ AND @"]
        return self.fill(self.rng.choice(templates).replace("@", "{bool}"), scope, 2)

    def over_rows(self, template: str, rows: list[Column]) -> str:
        """Fills an aggregate. Its FILTER uses no outer column, so it never belongs to an outer query."""
        sql = self.fill(template, Scope(rows), 1)
        return sql + (f" FILTER (WHERE {self.comparison(Scope(rows), 0)})" if self.chance(0.15) else "")

    def aggregate(self, kind: str, rows: list[Column]) -> str:
        template, wrapper = self.rng.choice(AGGREGATES[kind])
        if self.chance(0.06):
            order = f"WITHIN GROUP (ORDER BY {{{kind}}} {self.rng.choice(['ASC', 'DESC'])})"
            template, wrapper = f"percentile_disc({self.rng.choice([0, 0.3, 0.5, 1])}) {order}", "@"
        elif "*" not in template and self.chance(0.2):
            template = template.replace("(", "(DISTINCT ", 1)
        return wrapper.replace("@", self.over_rows(template, rows))

    def direction(self) -> str:
        return self.rng.choice(["", "", " DESC", " NULLS FIRST", " DESC NULLS LAST"])

    def window_function(self, kind: str, rows: list[Column]) -> str:
        rng = self.rng
        columns = [sql for sql, _ in rows]
        partition = f"PARTITION BY {rng.choice([columns[0], *columns])}" if self.chance(0.7) else ""
        key, key_kind = rng.choice(rows)
        peers = f"{partition} ORDER BY {key}{self.direction()}"
        # Only rows that are alike tie in this order, so it does not matter which comes first.
        total = ", ".join([peers, *columns])
        if kind == "big" and self.chance(0.4):
            return rng.choice([f"rank() OVER ({peers})", f"dense_rank() OVER ({peers})",
                               f"(cume_dist() OVER ({peers}) * 1000)::bigint"])
        units = {"int": "2", "big": "7", "num": "1.5", "ts": "'45 minutes'", "dbl": "0.5",
                 "clock": "'1 day 3 hours'"}
        unit = rng.choice(["ROWS", "GROUPS", "RANGE" if key_kind in units else "GROUPS"])
        offset = units[key_kind] if unit == "RANGE" else str(rng.randint(0, 3))
        edges = ["UNBOUNDED PRECEDING", f"{offset} PRECEDING", "CURRENT ROW", f"{offset} FOLLOWING",
                 "UNBOUNDED FOLLOWING"]
        start = rng.randint(0, 3)
        frame = f"{unit} BETWEEN {edges[start]} AND {edges[rng.randint(max(start, 1), 4)]}"
        if unit == "ROWS":
            positional = ["lag(@)", "lead(@, 2, @)", "first_value(@)", "last_value(@)", "nth_value(@, 2)"]
            positional += {"big": ["row_number()"], "int": ["ntile(4)"]}.get(kind, [])
            if self.chance(0.6):
                call = self.fill(rng.choice(positional).replace("@", f"{{{kind}}}"), Scope(rows), 1)
                return f"{call} OVER ({total} {frame})"
        window = f"{total} {frame}" if unit == "ROWS" else rng.choice([partition, peers, f"{peers} {frame}"])
        template, wrapper = rng.choice(AGGREGATES[kind])
        return wrapper.replace("@", f"{self.over_rows(template, rows)} OVER ({window})")

    def subquery(self, kind: str, outer: Scope) -> str:
        rng = self.rng
        source, rows = self.relation(0)
        visible = outer.columns if outer.grouped is None else []
        inner = Scope(rows + (visible if self.chance(0.3) else []), subqueries=outer.subqueries - 1)
        terms = [self.condition(inner)] if self.chance(0.6) else []
        if visible and self.chance(0.6):
            terms.append(self.equality(rows, visible))
        body = f"FROM {source}" + (f" WHERE {' AND '.join(terms)}" if terms else "")
        if kind == "bool":
            other = rng.choice(rows)[1]
            test = rng.choice(["IN", "NOT IN", f"{rng.choice(COMPARISONS)} {rng.choice(['ANY', 'ALL'])}"])
            tested = self.expression(other, Scope(outer.columns), 1)
            return rng.choice([f"EXISTS (SELECT {body})", f"(NOT EXISTS (SELECT 1 {body}))",
                               f"({tested} {test} (SELECT {self.expression(other, inner, 1)} {body}))"])
        if self.chance(0.7):
            return f"(SELECT {self.aggregate(kind, rows)} {body})"
        return f"(SELECT {self.expression(kind, inner, 1)} {body} ORDER BY 1{self.direction()} LIMIT 1)"

    def equality(self, left: list[Column], right: list[Column]) -> str:
        """Leans to the first columns, which in tables are hash keys."""
        pairs = [f"{a} = {b}" for a, kind in left for b, other in right
                 if kind == other or {kind, other} <= {"int", "big", "num"}]
        return pairs[0] if pairs and self.chance(0.4) else self.rng.choice(pairs or ["true"])

    def relation(self, depth: int, lateral: list[Column] | None = None) -> tuple[str, list[Column]]:
        alias = f"t{next(self.numbers)}"
        if depth > 0 and (lateral or self.chance(0.3)):
            kinds = self.kinds(4)
            source = f"({self.query(kinds, depth - 1, lateral or [])})"
        elif self.with_queries and self.chance(0.6):
            source, kinds = self.rng.choice(self.with_queries)
        else:
            table = self.rng.choice(TABLES)
            columns = [(f"{alias}.{name}", kind) for name, kind in table.columns.items()]
            return f"{table.name} {alias}", columns
        return f"{source} {alias}", [(f"{alias}.c{i}", kind) for i, kind in enumerate(kinds)]

    def joined(self, depth: int) -> tuple[str, list[Column]]:
        source, rows = self.relation(depth)
        for _ in range(self.rng.choice([0, 0, 0, 1, 1, 2]) if depth > 0 else 0):
            lateral = self.chance(0.1)
            other, columns = self.relation(1 if lateral else depth, rows[:2] if lateral else None)
            how = self.rng.choice(["", "LEFT"] if lateral else ["", "", "LEFT", "LEFT", "RIGHT", "FULL"])
            on = self.equality(rows, columns)
            rows = rows + columns
            if on != "true" and self.chance(0.4):
                on += f" AND {self.condition(Scope(rows))}"
            source += f" {how} JOIN {'LATERAL ' if lateral else ''}{other} ON {on}"
        return source, rows

    def keys(self, rows: list[Column], most: int) -> list[Column]:
        """A table's first column is part of its hash key, which has a plan of its own."""
        chosen = self.rng.choices([rows[0], rows[0], *rows], k=self.rng.randint(0, most))
        wrapped = {"int": "(@ % 3)", "ts": "date_trunc('hour', @)", "text": "lower(@)"}
        return [(wrapped.get(kind, "@").replace("@", sql) if self.chance(0.3) else sql, kind)
                for sql, kind in chosen]

    def select(self, kinds: list[str], depth: int, outer: list[Column]) -> str:
        source, rows = self.joined(depth)
        scope = Scope(rows + outer, subqueries=depth)
        rest = f" WHERE {self.condition(scope)}" if self.chance(0.6) else ""
        shape = self.rng.choice(["plain", "plain", "group", "group", "window", "distinct", "first"])
        if shape == "group":
            keys = self.keys(rows, 2)
            scope = Scope(keys, rows, depth)
            rest += f" GROUP BY {', '.join(sql for sql, _ in keys)}" if keys else ""
            rest += f" HAVING {self.condition(scope)}" if self.chance(0.3) else ""
        values = [self.expression(kind, scope) for kind in kinds]
        if shape == "window":
            # One at most, since two could number rows that are alike in different orders.
            values[-1] = self.window_function(kinds[-1], rows)
        prefix = "DISTINCT " if shape == "distinct" else ""
        if shape == "first":
            key = self.rng.choice([rows[0], *rows])[0]
            prefix = f"DISTINCT ON ({key}) "
            order = [key, *self.rng.sample([sql for sql, _ in rows], len(rows))]
            rest += f" ORDER BY {', '.join(sql + self.direction() for sql in order)}"
        sql = f"SELECT {prefix}{', '.join(f'{v} AS c{i}' for i, v in enumerate(values))} FROM {source}{rest}"
        return f"SELECT * FROM ({sql}) firsts" if shape == "first" else sql

    def ordering(self, width: int) -> str:
        keys = ", ".join(f"{i + 1}{self.direction()}" for i in self.rng.sample(range(width), width))
        return f" ORDER BY {keys}" + self.rng.choice(["", " LIMIT 1", " LIMIT 7", " LIMIT 5 OFFSET 3"])

    def query(self, kinds: list[str], depth: int, outer: list[Column], ordered: bool = False) -> str:
        sql = self.select(kinds, depth, outer)
        if self.chance(0.12):
            operation = self.rng.choice(["UNION ALL", "UNION ALL", "UNION", "INTERSECT", "EXCEPT"])
            sql = f"({sql}) {operation} ({self.select(kinds, 0, outer)})"
        return sql + (self.ordering(len(kinds)) if ordered or self.chance(0.15) else "")

    def statement(self, ordered: bool, one_table: bool) -> str:
        self.with_queries = []
        if one_table:
            return self.query(self.kinds(4), 0, [], ordered)
        prefix = ""
        if self.chance(0.15):
            kinds = self.kinds(4)
            how = self.rng.choice(["", "", "", "MATERIALIZED", "NOT MATERIALIZED"])
            prefix = f"WITH named AS {how} ({self.query(kinds, 1, [])}) "
            self.with_queries = [("named", kinds)]
        return prefix + self.query(self.kinds(4), self.rng.choice([1, 1, 2]), [], ordered)

    def windows(self, table: str) -> Standing:
        """A FROM clause that adds window_start and window_end to a table."""
        rng = self.rng
        if self.chance(0.15):
            zone = rng.choice(ZONES)
            day = f"date_trunc('day', ts, '{zone}')"
            end = f"date_trunc('day', {day} + interval '30 hours', '{zone}')"
            return Standing(f"TUMBLE({table}, ts, interval '1 day', zone => '{zone}')",
                            f"(SELECT *, {day} AS window_start, {end} AS window_end FROM {table}) {table}")
        slide = rng.choice([10, 15, 25, 60])
        size = rng.choice([slide, slide, 2 * slide, 4 * slide, slide + 5, slide - 5])
        every, long = f"interval '{slide} minutes'", f"interval '{size} minutes'"
        starts = f"generate_series(date_bin({every}, ts, '1970-01-01 00:00+00'), ts - {long}, -{every})"
        call = f"TUMBLE({table}, ts, {long})" if size == slide else f"HOP({table}, ts, {every}, {long})"
        return Standing(call,
                        f"(SELECT *, window_start + {long} AS window_end FROM {table}, {starts} window_start"
                        f" WHERE ts < window_start + {long}) {table}")

    def standing(self) -> Standing:
        """A query that can also be a view. Its first column is window_end."""
        table = self.rng.choice(TABLES[:2])
        edges = [("window_start", "ts"), ("window_end", "ts")]
        rows = list(table.columns.items()) + (edges if self.chance(0.1) else [])
        keys = edges + self.keys(rows, 2)
        groups = Scope(keys, rows)
        values = [f"{self.expression(kind, groups)} AS c{i}" for i, kind in enumerate(self.kinds(4))]
        head = f"SELECT window_end, window_start, {', '.join(values)} FROM "
        tail = f" WHERE {self.condition(Scope(rows))}" if self.chance(0.6) else ""
        tail += f" GROUP BY {', '.join(sql for sql, _ in keys)}"
        tail += f" HAVING {self.condition(groups)}" if self.chance(0.3) else ""
        source = self.windows(table.name)
        return Standing(head + source.millrace + tail, head + source.postgres + tail, table.name)

    def view_read(self, columns: list[str]) -> str:
        """A query over a view, whose name is left as @."""
        edges = Scope([("window_start", "ts"), ("window_end", "ts")])
        where = f" WHERE {self.comparison(edges, 0)}" if self.chance(0.7) else ""
        if self.chance(0.2):
            return f"SELECT {self.rng.choice(['min', 'max'])}(window_end) FROM @{where}"
        order = ", ".join(name + self.direction() for name in columns)
        limit = self.rng.choice([1, 4, 30])
        return f"SELECT {', '.join(columns)} FROM @{where} ORDER BY {order} LIMIT {limit}"
