"""Generates statements in which tables, functions, aliases, columns and variables share their names.

Each object holds another value, so the answer shows what a name has been resolved to.
"""

from collections.abc import Iterator
from random import Random

from statements import Statement

NAMES = ("item", "entry")
SCHEMAS = ("north", "south")
CONFLICT_OPTIONS = ("", "#variable_conflict use_variable", "#variable_conflict use_column")


def format_schema(random: Random) -> str:
    statements = [f"DROP SCHEMA IF EXISTS {', '.join(SCHEMAS)} CASCADE"]
    for schema in SCHEMAS:
        statements.append(f"CREATE SCHEMA {schema}")
        for name in NAMES:
            column = random.choice((*NAMES, "other"))
            statements.append(
                f"CREATE TABLE {schema}.{name} AS "
                f"SELECT '{schema}.{name}.id'::text AS id, '{schema}.{name}.2'::text AS {column}"
            )
    statements.append("CREATE TYPE north.pair AS (id text, item text)")
    statements.append(f"SET search_path = {', '.join(random.sample(SCHEMAS, 2))}")
    return "; ".join(statements)


def generate_reference(random: Random) -> str:
    name, field = random.choice(NAMES), random.choice(("id", "id", "id", *NAMES))
    qualifier = random.choice([other for other in (*SCHEMAS, *NAMES) if other != name])
    return random.choice(
        (
            name,
            "id",
            f"{name}.{field}",
            f"{name}.{field}",
            f"{name}.{field}",
            f"{qualifier}.{name}.id",
            f"ROW({name}.*)",
            f"ROW({qualifier}.{name}.*)",
        )
    )


def generate_from_item(random: Random, level: int) -> str:
    name, alias = random.choice(NAMES), random.choice(NAMES)
    return random.choice(
        (
            name,
            f"{random.choice(SCHEMAS)}.{name}",
            f"{name} AS {alias}",
            f"(SELECT 'subquery {level}'::text AS {random.choice(('id', *NAMES))}) AS {alias}",
            f"lower('function {level}') AS {alias}",
        )
    )


def generate_query(random: Random, level: int = 0) -> str:
    is_nested = level < 2 and random.random() < 0.4
    output = f"({generate_query(random, level + 1)})" if is_nested else generate_reference(random)
    query = f"SELECT concat({output}) FROM {generate_from_item(random, level)}"
    if random.random() < 0.15:
        return f"WITH {random.choice(NAMES)} AS (SELECT 'with {level}'::text AS id) {query}"
    return query


def generate_variable(random: Random, role: str) -> tuple[str, str]:
    """Returns the name with the type, and a value."""
    name = random.choice(("unused", *NAMES))
    if random.random() < 0.5:
        return f"{name} north.pair", f"ROW('{role}.id', '{role}.item')::north.pair"
    return f"{random.choice((name, 'id'))} text", f"'{role}'::text"


def generate_function_call(random: Random) -> Iterator[Statement]:
    name, query = random.choice(NAMES), generate_query(random)
    parameter, argument = generate_variable(random, "parameter")
    language, body = "sql", query
    # The servers reject `.*` after a scalar parameter of an SQL function with different codes.
    if random.random() < 0.5 or ".*" in query:
        variable, value = generate_variable(random, "variable")
        language = "plpgsql"
        body = (
            f"{random.choice(CONFLICT_OPTIONS)}\n<<{random.choice(('block', *NAMES))}>> "
            f"DECLARE {variable} := {value}; BEGIN RETURN ({query}); END"
        )
    # With one parameter, PostgreSQL would read `range.name` as a call of the function.
    yield Statement(
        f"CREATE FUNCTION north.{name}({parameter}, int) RETURNS text LANGUAGE {language} "
        f"AS $$ {body} $$; SELECT north.{name}({argument}, 0)"
    )
    yield Statement(f"DROP FUNCTION IF EXISTS north.{name}")


def generate_write(random: Random) -> str:
    schema = random.choice(("", "", "pg_temp.", *(f"{schema}." for schema in SCHEMAS)))
    target, reference = schema + random.choice(NAMES), generate_reference(random)
    alias, item = random.choice(("", f"AS {random.choice(NAMES)}")), generate_from_item(random, 0)
    return random.choice(
        (
            f"UPDATE {target} {alias} SET id = concat({reference})",
            f"UPDATE {target} {alias} SET id = concat({reference}) FROM {item}",
            f"DELETE FROM {target} {alias} WHERE ({generate_query(random)}) LIKE 'north%'",
            f"WITH item AS (SELECT 'with' AS id) INSERT INTO {target} (id) {generate_query(random)}",
            f"INSERT INTO {target} (id) SELECT get_origin()",
            f"TRUNCATE {target}",
            f"ALTER TABLE {target} RENAME id TO renamed",
        )
    )


def generate_hidden_write(random: Random) -> Iterator[Statement]:
    """Writes beside a temporary table and functions of the same names, and reads all tables."""
    schemas = (*SCHEMAS, "pg_temp")
    paths = [", ".join(random.sample(schemas, random.randint(1, 3))) for _ in range(2)]
    setup = [f"CREATE TEMPORARY TABLE {random.choice(NAMES)} AS SELECT 'temporary'::text AS id"]
    setup += [
        f"CREATE FUNCTION {schema}.get_origin() RETURNS text RETURN '{schema}'"
        for schema in schemas
    ]
    write = generate_write(random)
    if not write.startswith(("TRUNCATE", "ALTER")):
        function_path = random.choice(("", f"SET search_path = {paths[0]}"))
        function = (
            f"CREATE FUNCTION north.run_write() RETURNS void LANGUAGE plpgsql {function_path} "
            f"AS $$ BEGIN {write}; END $$"
        )
        write = random.choice((write, f"{function}; SELECT north.run_write()"))
    tables = [f"{schema}.{name}" for schema in SCHEMAS for name in NAMES] + list(NAMES)
    reads = " UNION ALL ".join(f"SELECT to_jsonb(source) FROM {table} source" for table in tables)
    yield Statement(
        f"BEGIN; {'; '.join(setup)}; SET LOCAL search_path = {paths[1]}; {write}; "
        f"SET LOCAL search_path = {', '.join(SCHEMAS)}; {reads}"
    )
    yield Statement("ROLLBACK")


def generate_namesake_statements(seed: int, count: int) -> Iterator[Statement]:
    random = Random(seed)
    yield Statement(format_schema(random))
    for _ in range(count):
        kind = random.random()
        if kind < 0.7:
            yield from generate_function_call(random)
        elif kind < 0.85:
            yield Statement(generate_query(random))
        else:
            # The view must keep its meaning when a column hides one of its names.
            table = f"{random.choice(SCHEMAS)}.{random.choice(NAMES)}"
            yield Statement(
                f"BEGIN; CREATE VIEW north.report AS {generate_query(random)}; "
                f"ALTER TABLE {table} ADD COLUMN IF NOT EXISTS {random.choice(NAMES)} text; "
                "TABLE north.report"
            )
            yield Statement("ROLLBACK")
    for _ in range(count // 3):
        yield from generate_hidden_write(random)
    yield Statement(f"RESET search_path; DROP SCHEMA {', '.join(SCHEMAS)} CASCADE")
