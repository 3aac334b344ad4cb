#!/usr/bin/python3
"""Draws expressions from a seed and prints each with PostgreSQL's answer, for postgres_test.cpp.

    cases.py 'host=127.0.0.1 user=postgres' [SEED [CASES_PER_FORM]] > cases.txt

The server is version 15, with the C locale and UTF-8.
"""

import random
import re
import sys
from collections.abc import Iterator

import psycopg

VALUES = {
    'int2': '0|1|-1|7|300|32767|-32768',
    'int': '0|1|-1|2|3|-7|10|1000|46341|2147483647|-2147483648',
    'int8': '0|1|-1|5|12345678901|9007199254740993|9223372036854775807|-9223372036854775808',
    'numeric(9,3)': '0|1|-1.5|2.5|0.001|5.2|12.345|-999999.999|999999.999|10000',
    'numeric(30,10)': '0|1|-0.0000000001|3.1415926536|99999999999999999999.9999999999',
    'numeric': '0|0.00|1|1.0|1.00|-2.50|0.5|1.05|9999|10000|0.00001|123456.789|1e40|-1e-25|7',
    'real': '0|1|-2.5|0.1|16777216|3e38|1e-30',
    'float8': '0|1|-1|0.5|2.5|-3.5|0.1|230.17|1e15|1e300|-1e-300|NaN|Infinity',
    'bool': 't|f',
    'text': '|a|ab|abc|ABC|a b|  x |häßlich|日本語|a%b|a_b|12|banana|one two',
    'uuid': '00000000-0000-0000-0000-000000000000|a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11',
    'date': '2027-01-31|2024-02-29|2027-03-28|2021-01-03|1969-12-31|2000-01-01|0001-01-01',
    'timestamp': '2027-03-28 02:30|2027-10-31 02:30|2027-01-31 23:59:59.999999|1969-07-20 20:17:40.5',
    'timestamptz': '2027-03-27 02:30+01|2027-03-28 01:00Z|2027-10-31 00:30Z|2027-10-31 01:30Z'
                   '|2024-12-30 12:00:01.25Z|1960-02-29 00:00Z|2000-12-31 23:00Z',
    'time': '00:00|24:00|23:59:59.999999|12:00|06:30:15.25|00:00:00.000001',
    'bytea': r'\x|\x00|\xff00|\x0000ff|ab|abc|\x5c27|\xc3a4|\x80|banana',
    'interval': '0|1 day|24 hours|1 mon|30 days|-1 year -5 mons|15 min|1 day -01:00:00.5'
                '|100 years 45 days 30:00',
    'jsonb': '1|1.0|2.5|null|true|"a"|"x\\ty\\"é"|[]|{}|[1, "a", [2, 3], {"a": 1}]|{"a": 1}|["a"]|[[2]]'
             '|{"a": {"b": [5, 6]}, "b": null, "c d": "},]", "é": 1.50}|{"a": {"b": [6]}}',
}
FIXED = ['int2', 'int', 'int8', 'numeric(9,3)', 'numeric(30,10)']
CLASSES = {
    'any': list(VALUES),
    'ordered': [name for name in VALUES if name != 'jsonb'],
    # Of 1.0 and 1.00, PostgreSQL's min() gives whichever it sees last. It has none for bytea.
    'one_spelling': [name for name in VALUES if name not in ('numeric', 'interval', 'bytea')],
    'integer': FIXED[:3],
    'fixed': FIXED,  # Likewise, DISTINCT keeps whichever it sorts first.
    'exact': FIXED + ['numeric'],
    'number': FIXED + ['numeric', 'real', 'float8'],
    'dated': ['date', 'timestamp', 'timestamptz'],
    'temporal': ['date', 'timestamp', 'timestamptz', 'time', 'interval'],
}
WORDS = {
    'small': '0|1|2|3|5|-1|-2|10',
    'decimal': '0.5|5.2|2.50|-1.5|0.0005|100|1e3',
    'arithmetic': '+|-|*|/|%',
    'comparison': '=|<>|<|<=|>|>=',
    'unit': 'microseconds|milliseconds|second|minute|hour|day|week|month|quarter'
            '|year|decade|century|millennium',
    'field': 'epoch|dow|isodow|doy|isoyear|timezone|timezone_hour|timezone_minute|nonsense',
    'zone': "'UTC'|'America/New_York'|'Asia/Kathmandu'|'Australia/Lord_Howe'|'UTC+3'|'Nowhere'",
    'like': "'%'|'a%'|'%a'|'_'|'%b_'|'a\\%b'|'%A%a'|'_本%'|'%an%na'|''|'___'",
    'regex': "'^a'|'a¦ab'|'(an)+'|'[A-Z]'|'\\d+'|'.$'|'x*'|'('|'\\yt'|'a(.*?)a'",
    'key': "'a'|'b'|'c d'|'é'|'z'",
    'path': "'{a}'|'{a,b,1}'|'{a,b,-2}'|'{}'|'{3,a}'|'{\"c d\"}'|'{a, b}'",
    'picture': "'YYYY-MM-DD HH24:MI:SS.US'|'FMDay, FMMonth FMDDth YY'|'Dy DD MON yyyy HH12:MI am TZ'"
               "|'MONTH day'|'IYYY-\"W\"IW-ID IDDD'|'Q W WW DDD D J CC'|'SSSS MS FF2 OF TZH:TZM BC'",
    'digits': "'999'|'999.99'|'FM999,999.99'|'000.0'|'FM990.00'|'9G999D9'|'FM0000'|'99099.909'",
}
FORMS = """
<number> <arithmetic> <number>; <exact> <arithmetic> <exact>; <exact> / <exact>
<number> <arithmetic> <decimal>
<any> + <any>; <any> - <any>; <any> * <any>; <number> + '2'; - <number>; abs(<number>); NULL + <number>
<integer> {&|#|<<|>>} <small>; <integer> {&|#} <integer>; ~ <integer>; {gcd|lcm}(<int8>, <integer>)
<number> <comparison> <number>; <ordered> <comparison> <ordered>; <decimal> <comparison> <number>
[number] <comparison> <decimal>; [ordered] <comparison> <same>; [ordered] <comparison> [same]
<dated> <comparison> <dated>
<jsonb> {=|<>} <jsonb>; <number> <comparison> '1'; [exact] / <decimal> <comparison> <decimal>
[number] in (<small>, <decimal>, 1); [ordered] in (<same>, <same>, NULL); <number> in (<number>, 1, 2)
[number] in ({[number]|<number>}, <decimal>, 2)
[number] between <small> and <decimal>; [bool] {and|or} [bool]; not ([bool] or ([bool] and [bool]))
[bool] is {true|false|not true|not false|null}; [ordered] is {not |}distinct from [same]
case when [bool] then [number] when [bool] then <decimal> else [number] end; case when [bool] then [any] end
case when <bool> then <any> else <any> end; coalesce([any], [same], <same>); coalesce([number], 0)
nullif([number], <number>); nullif([ordered], <same>); {greatest|least}([ordered], [same], <same>)
{greatest|least}([number], <small>)
<any>::{int2|int|int8|numeric|float8|real|bool|text|date|timestamp|timestamptz}
[number]::{int2|int|int8|numeric|numeric(5,2)|numeric(20,0)|numeric(38,20)|real|float8}; [any]::text
<dated>::{date|timestamp|timestamptz}; <jsonb>::{int|numeric|float8|bool|numeric(5,1)}
{round|trunc|floor|ceil|sign}([number]); {round|trunc}(<exact>, <small>); {div|mod}(<exact>, <exact>)
{sqrt|ln|log|exp}(<number>); {sqrt|ln|log|exp}(<numeric>); power(<number>, <small>); <exact> ^ <decimal>
log(<numeric>, <numeric>); {sin|acos|cbrt|degrees|tanh}(<float8>); {scale|trim_scale}(<numeric>)
width_bucket(<number>, <small>, <decimal>, 7)
<text> || <any>; concat([any], <any>, NULL); concat_ws(<text>, [text], NULL, <int>)
{length|octet_length|upper|lower|initcap|reverse|md5|ascii|btrim|ltrim|rtrim}([text])
{left|right|substr|repeat|lpad}(<text>, <small>); substr(<text>, <small>, <small>)
{lpad|rpad}(<text>, <small>, <text>)
quote_{ident|literal}({<text>|'user'|'a"\\b'}); {btrim|strpos|starts_with}(<text>, <text>)
{replace|translate}(<text>, <text>, <text>)
split_part(<text>, {'a'|' '|''|'an'}, <small>); chr({65|228|26085|128512|0}); to_hex({<int>|<int8>})
[text] {~~|~~*|!~~} <like>; [text] ~~ <text>; <text> ~~ like_escape('a!%b', '!'); [text] {~|~*|!~} <regex>
substring(<text>, <regex>); regexp_replace(<text>, <regex>, {'-'|'<\\1\\&>'}{|, 'g'|, 'gi'})
regexp_count(<text>, <regex>)
<temporal> {+|-} <temporal>; <dated> {+|-} <interval>; <date> {+|-} <int>; <dated> {+|-} {'1 day'|NULL}
<interval> {*|/} {<decimal>|<small>|7}; justify_{days|hours|interval}(<interval>); age(<dated>, <dated>)
date_trunc('<unit>', [temporal]); date_trunc('<unit>', <timestamptz>, <zone>)
date_bin(<interval>, <dated>, <dated>)
extract({<unit>|<field>} from [temporal]); date_part('{<unit>|<field>}', <temporal>)
timezone(<zone>, <dated>)
to_timestamp({1.5|1798761600.123456|-1e9}); make_date(2024, <small>, {29|30})
make_timestamptz(2027, 3, 28, <small>, 30, 1.5)
to_char(<dated>, <picture>); to_char({<exact>|<decimal>|<decimal>::float8}, <digits>)
to_timestamp({'2027-03-28 02:30:15.5'|'2027/3/8'|'2027-13-01'|'x'}, 'YYYY-MM-DD HH24:MI:SS.MS')
to_timestamp('05 jan 27 {1|12|13}:02 {AM|pm} {+05|-03}', 'DD Mon YY HH12:MI AM TZH')
to_date('2027{0131|0229}', 'YYYYMMDD')
[time] {+|-} <temporal>; <temporal> {+|-} [time]; <time> {+|-} {'1 hour'|NULL}; <time> {*|/} <small>; - <time>
<temporal> <comparison> [time]; [temporal]::time; [time]::{interval|timestamp|date}; <any>::{time|bytea}
{coalesce|greatest}({<time>|<bytea>}, <any>); make_time(<small>, <small>, {0|59.9999999|60|61})
make_time(24, 0, <small>)
extract({<unit>|<field>} from [time]); date_part('{<unit>|<field>}', [time]); to_char(<time>, 'HH12:MI AM')
{sum|avg|min|max}([time]); to_jsonb({<time>|<bytea>})
[bytea] ¦¦ {<bytea>|<text>|'a'|NULL}; {length|octet_length|md5|sha224|sha256|sha384|sha512}([bytea])
{substr|substring}([bytea], <small>{|, 1|, -1|, 2147483647}); {btrim|ltrim|rtrim}([bytea], <bytea>)
get_{byte|bit}(<bytea>, <small>); set_byte(<bytea>, <small>, <int>)
encode([bytea], '{hex|base64|escape|HEX|none}')
decode({<text>|'YQ=='|'61 62'|'\\001'}, '{hex|base64|escape}')
convert_from(<bytea>, '{UTF8|utf-8}'); convert_to([text], 'UTF8')
<jsonb> {->|->>|?|-} <key>; <jsonb> {->|->>} <small>; <jsonb> {#>|#>>|?¦|?&} <path>
<jsonb> {@>|<@|¦¦} <jsonb>
jsonb_{typeof|array_length}(<jsonb>)
{sum|avg|count}({[exact]|distinct [fixed]}); {min|max|count}([one_spelling]); count(distinct [ordered])
{sum|avg}([interval])
{stddev|variance|var_pop|stddev_pop}({[exact]|distinct [fixed]}); bool_{and|or}([bool])
sum([exact]) filter (where [bool])
{sum|avg}(case when [bool] then [exact] else <decimal> end); sum(coalesce([exact], 0))
avg([exact]) <comparison> <decimal>
percentile_cont({0|0.5|0.9|1|2}) within group (order by [exact]{| desc})
percentile_disc({0|0.5|0.9|1}) within group (order by {[integer]|[text]|[dated]}{| desc})
"""
ROWS = 6


class Drawer:
    """Fills in a form: {a|b} is a choice, <name> a word or a constant of a type, and [name] a column.

    A broken bar stands for a | that separates nothing.
    """

    def __init__(self, seed: int) -> None:
        self.random = random.Random(seed)
        self.last_type = 'int'

    def choose(self, options: str) -> str:
        return self.random.choice(options.split('|'))

    def expand(self, match: re.Match[str]) -> str:
        name = match[1] or match[2]
        if name in WORDS:
            return self.choose(WORDS[name])
        if name != 'same':
            self.last_type = self.random.choice(CLASSES.get(name, [name]))
        values = VALUES[self.last_type]
        if match[1]:
            return f"'{self.choose(values)}'::{self.last_type}"
        listable = [value for value in values.split('|') if value and not re.search('[{},]', value)]
        return '{' + ','.join(self.random.choices(listable + ['NULL'], k=ROWS)) + '}::' + self.last_type

    def draw(self, form: str) -> str:
        form = re.sub(r'{([^{}]*)}', lambda match: self.choose(match[1]), form)
        return re.sub(r'<(\w+)>|\[(\w+)\]', self.expand, form).replace('¦', '|')


def as_query(expression: str) -> str:
    columns: list[list[str]] = []

    def name_column(match: re.Match[str]) -> str:
        items = match[1].split(',')
        columns.append([(item if item == 'NULL' else f"'{item}'") + '::' + match[2] for item in items])
        return f'column{len(columns)}'

    select = 'SELECT ' + re.sub(r'{([^{}]*)}::(\w+(?:\(\d+,\d+\))?)', name_column, expression)
    rows = ', '.join(f'({", ".join(row)})' for row in zip(*columns))
    return f'{select} FROM (VALUES {rows}) AS t' if columns else select


def answer(connection: psycopg.Connection[tuple[str]], expression: str) -> Iterator[str]:
    result = connection.pgconn.exec_(as_query(expression).encode())
    if state := result.error_field(psycopg.pq.DiagnosticField.SQLSTATE):
        yield 'error ' + state.decode()
        return
    yield from connection.execute('SELECT format_type(%s, NULL)', [result.ftype(0)]).fetchall()[0]
    for row in range(result.ntuples):
        value = result.get_value(row, 0)
        yield 'NULL' if value is None else value.decode()


def main(conninfo: str, seed: str = '1', cases_per_form: str = '8') -> None:
    drawer = Drawer(int(seed))
    with psycopg.connect(conninfo, autocommit=True, options='-c timezone=Europe/Berlin') as connection:
        for form in re.split('; |\n', FORMS.strip()):
            for expression in dict.fromkeys(drawer.draw(form) for _ in range(int(cases_per_form))):
                print(expression, *answer(connection, expression), sep='\t')


if __name__ == '__main__':
    main(*sys.argv[1:])
