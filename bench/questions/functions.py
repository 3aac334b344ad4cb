"""A question for every aggregate and scalar function, on each of its types, over the table `samples`."""
from collections.abc import Iterator

INTEGERS = "i2 i4 i8"
DECIMALS = "n9 n30"
FLOATS = "f4 f8"
NUMBERS = f"{INTEGERS} {DECIMALS} {FLOATS}"
TEXTS = "label line"
TIMES = "day stamp ts"
ORDERED = f"{NUMBERS} {TEXTS} {TIMES} span"

# The columns that stand for {x}, and the forms. After " ~ " comes DuckDB's wording, if that differs.
AGGREGATES = {
    f"{ORDERED} code": """count({x}); count(DISTINCT {x}); approx_count_distinct({x}) > 0
        max_by(i4, {x}) > -1; max_by({x}, i8); mode() WITHIN GROUP (ORDER BY {x}) IS NULL
        last({x}) ~ arg_max({x}, ts)""",
    ORDERED: "min({x}); percentile_disc(0.5) WITHIN GROUP (ORDER BY {x})",
    NUMBERS: """sum({x}); avg({x}); stddev({x}); corr({x}, i4); regr_slope({x}, f8); sum(DISTINCT {x})
        percentile_cont(0.9) WITHIN GROUP (ORDER BY {x}) > 0; avg({x} / (i2 + 1))
        approx_percentile({x}, 0.9) > 0 ~ approx_quantile({x}, 0.9) > 0""",
    "span": "avg({x}) IS NULL",
    "flag": "bool_or({x}); bool_and({x})",
    "label": "length(string_agg({x}, ','))",
}
SCALARS = {
    NUMBERS: """{x} + {x}; {x} - 1; {x} * 2; {x} / 7; {x} / (i2 + 1); -{x}; abs({x}); sign({x}); round({x})
        trunc({x}); floor({x}); ceil({x}); sqrt({x}); cbrt({x}); ln({x} + 1); log({x} + 1); power({x}, 2)
        exp(-i2 * 0.001); sin({x}); atan({x}); radians({x}); {x}::float8; {x}::bigint; {x}::numeric(24, 2)
        width_bucket({x}, 0, 500, 10) ~ least(floor({x} / 50), 10) + 1""",
    f"{INTEGERS} {DECIMALS}": "{x} % 7; round({x}, 1); trunc({x}, 1); round({x} / 7.0, 2); {x} * 1.0 / 3 + 1",
    FLOATS: "round({x}::numeric, 1) ~ round({x}, 1); atan2({x}, f8)",
    INTEGERS: "{x} & 255; {x} >> 2",
    "i4 i8": "gcd({x}, 360); lcm({x} % 1000, 360); to_hex({x}) ~ lower(to_hex({x}))",
    ORDERED: """length({x}::text); greatest({x}, {x}); coalesce(CASE WHEN flag THEN {x} END, {x})
        nullif({x}, {x}); ({x} < {x})::int""",
    TEXTS: """{x} || 'a'; concat({x}, i4); concat_ws('-', {x}, {x}); repeat({x}, 2); lpad({x}, 70, '*')
        rpad({x}, 70, '*'); substr({x}, 3, 9); left({x}, 5); right({x}, 5); split_part({x}, ' ', 2); trim({x})
        ltrim({x}, 'abc'); length({x}); octet_length({x}) ~ strlen({x}); strpos({x}, 'ab'); lower({x})
        upper({x}); replace({x}, 'a', 'bb'); translate({x}, 'abc', 'xyz'); reverse({x}); ascii({x}); md5({x})
        starts_with({x}, 'ab')::int; ({x} LIKE '%ab%')::int; ({x} LIKE 'a%')::int; ({x} LIKE '%a')::int
        ({x} LIKE '%a_b%c%')::int; ({x} ILIKE '%AB%')::int; ({x} = 'abc')::int; ({x} IN ('a', 'b', 'c'))::int
        regexp_like({x}, 'a[0-9]+b')::int ~ regexp_matches({x}, 'a[0-9]+b')::int
        regexp_replace({x}, '[0-9]+', '#', 'g')
        substring({x} FROM '[0-9]+') ~ regexp_extract({x}, '[0-9]+')""",
    "digits": "{x}::bigint; {x}::float8; {x}::numeric(12, 2)",
    "i2": "chr({x} + 65); make_date(2000 + {x} % 50, 1 + {x} % 12, 1); {x} * interval '1 second'",
    "i4": "to_timestamp({x}); to_char({x}, 'FM999999999') ~ format('{{}}', {x})",
    TIMES: """extract(year FROM {x}); extract(month FROM {x}); extract(dow FROM {x}); extract(week FROM {x})
        extract(epoch FROM {x}); date_part('day', {x}); date_trunc('month', {x}); date_trunc('week', {x})
        {x} + interval '1 month'; {x} + interval '90 minutes'; {x} - {x}; {x}::date
        to_char({x}, 'YYYY-MM-DD HH24') ~ strftime({x}, '%Y-%m-%d %H')
        time_bucket(interval '7 days', {x}); time_bucket(interval '3 months', {x})""",
    "stamp ts": """extract(hour FROM {x}); extract(minute FROM {x}); date_trunc('hour', {x})
        date_trunc('day', {x}); time_bucket(interval '5 minutes', {x}); age({x}, {x} - span)""",
    "span": "extract(epoch FROM {x}); {x} * 2; {x} + {x}; ts + {x}",
}


def forms(table: dict[str, str]) -> Iterator[tuple[str, str]]:
    """Millrace's wording and DuckDB's."""
    seen = set()
    for columns, text in table.items():
        for form in text.replace("\n", ";").split(";"):
            for column in columns.split():
                wordings = form.strip().format(x=column).split(" ~ ")
                if wordings[0] not in seen:
                    seen.add(wordings[0])
                    yield wordings[0], wordings[-1]


def questions() -> Iterator[tuple[str, str, str]]:
    """A name, Millrace's query and DuckDB's."""
    for ours, theirs in forms(AGGREGATES):
        for name, query in ((ours, "SELECT {} FROM samples"),
                            (ours + " by group", "SELECT i2, {} FROM samples GROUP BY 1 ORDER BY 1 LIMIT 3")):
            yield name, query.format(ours), query.format(theirs)
    for ours, theirs in forms(SCALARS):
        yield ours, f"SELECT max({ours}) FROM samples", f"SELECT max({theirs}) FROM samples"
