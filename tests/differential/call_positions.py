"""Generates statements that compose the positions in which a writing function can be called.

A template has holes: `{e}` is an integer, `{c}` a condition, `{k}` an integer that reads no row of
its query, `{q}` a query with the column `id`, and `{o}` such a query with one possible row order.
One hole of each template gets a call, and the others seldom do. `{a}` is the template's alias, `{x}`
the value of the current row, `{y}` that of the enclosing query's row, and `{g}` a guard.

No join rejects all rows of an operand with calls. PostgreSQL's join order would then decide whether
that operand runs.
"""

import re
from collections.abc import Iterator
from dataclasses import dataclass, replace
from random import Random

SCHEMA = """
CREATE SCHEMA positions;
SET search_path = positions;
CREATE TABLE calls (tag int) WITH (autovacuum_enabled = false);
CREATE TABLE items (id int PRIMARY KEY, rank int) WITH (autovacuum_enabled = false);
INSERT INTO items SELECT id, 10 - id FROM generate_series(1, 4) id;
CREATE TABLE pairs (item_id int) WITH (autovacuum_enabled = false);
INSERT INTO pairs VALUES (1), (1), (2), (3), (3), (4);
CREATE TABLE results (id int PRIMARY KEY, total int) WITH (autovacuum_enabled = false);
INSERT INTO results SELECT generate_series(1, 3);
CREATE TABLE copies (id int) WITH (autovacuum_enabled = false);
CREATE DOMAIN counter AS int;
CREATE FUNCTION log_call(tag int, argument int) RETURNS int LANGUAGE plpgsql AS
    'BEGIN INSERT INTO calls VALUES (tag); RETURN argument; END';
CREATE FUNCTION log_rows(tag int, row_count int) RETURNS SETOF int LANGUAGE plpgsql AS
    'BEGIN RETURN QUERY SELECT generate_series(1, log_call(tag, row_count)); END';
CREATE FUNCTION copy_strictly(value int, other int) RETURNS int STABLE STRICT LANGUAGE plpgsql AS
    'BEGIN RETURN value; END';
SET app.mode = 'off'
"""
CLEANUP = "RESET search_path; DROP SCHEMA positions CASCADE"
CALL_COUNT_QUERY = "SELECT tag, count(*) FROM calls GROUP BY tag"
MAX_DEPTH = 4
EXTRA_CALL_PROBABILITY = 0.1

GUARDS = (
    "EXISTS (SELECT FROM items)",
    "NOT EXISTS (SELECT FROM items)",
    "(SELECT max(id) FROM items) = 4",
    "9 IN (SELECT id FROM items)",
    "current_setting('app.mode') = 'on'",
    "current_setting('app.mode') = 'off'",
    "1 = 0",
    "true",
    "{y} > 1",
)
INTEGERS = (
    "{e} + 0 * {e}",
    "{e}::bigint::int",
    "{e}::counter::int",
    "({c})::int",
    "CASE WHEN {c} THEN {e} ELSE {e} END",
    "CASE WHEN {g} THEN {e} ELSE 1 END",
    "CASE {e} WHEN 1 THEN 2 WHEN {e} THEN 3 ELSE 1 END",
    "coalesce(nullif({e}, 2), {e})",
    "greatest({e}, {e})",
    "nullif({x}, 2) + {e}",
    "{e} + NULL",
    "copy_strictly({e}, {e})",
    "copy_strictly({e}, NULL)",
    "(ARRAY[{e}, {e}])[1]",
    "(ARRAY[1, 2, 3])[{e}]",
    "(nullif(ARRAY[{x}], ARRAY[2]))[{e}]",
    "(SELECT {e})",
    "(SELECT {e} WHERE {c})",
    "(SELECT max(id) FROM ({q}) {a})",
    "(SELECT {e} FROM pairs WHERE item_id = 4 ORDER BY 1)",
    "(SELECT id FROM ({o}) {a} LIMIT 1)",
    "cardinality(ARRAY({q}))",
)
CONDITIONS = (
    "{e} > 1",
    "{e} = {x}",
    "{x} = {e}",
    "nullif({x}, 2) >= {e}",
    "{e} IS NOT NULL",
    "{e} IS DISTINCT FROM 2",
    "{e} BETWEEN 2 AND {e}",
    "{e} IN (1, 3, 4)",
    "{e} IN ({x} + 1, {x})",
    "{x} IN (1, {e}, {e})",
    "{e} = ANY (ARRAY[2, {e}])",
    "({e}, {e}) > (2, 1)",
    "({e}, {e}) = (2, 2)",
    "({e}, {e}) IS NULL",
    "{e}::text LIKE '2%'",
    "({c} AND {c})",
    "({c} OR {c})",
    "({c} AND {g})",
    "({g} AND {c})",
    "({c} OR {g})",
    "({g} OR {c})",
    "NOT ({c})",
    "({c}) IS NOT TRUE",
    "EXISTS ({q})",
    "NOT EXISTS ({q})",
    "{e} IN (SELECT item_id FROM pairs WHERE item_id > 1)",
    "{x} IN ({q})",
    "{x} NOT IN ({q})",
    "{x} >= ANY ({o})",
)
ORDERED_QUERIES = (
    "SELECT {k} AS id",
    "SELECT {k} AS id WHERE {g}",
    "SELECT * FROM (VALUES ({k}), ({k}), (3)) {a} (id)",
    "SELECT * FROM abs({k}) AS id",
    "SELECT * FROM generate_series(1, {k}) AS id",
    "SELECT generate_series(1, {e}) AS id FROM items {a}",
    "SELECT {e} AS id FROM items {a}",
    "SELECT {e} AS id FROM items {a} WHERE {c}",
    "SELECT {e} AS id FROM items {a} WHERE {c} AND {c}",
    "SELECT {e} AS id FROM items {a} WHERE id = 2",
    "SELECT {e} AS id FROM items {a} WHERE {c} ORDER BY rank",
    "SELECT {e} AS id FROM items {a} WHERE {c} ORDER BY rank LIMIT 2",
    "SELECT {e} AS id FROM items {a} WHERE {c} ORDER BY {a}.id DESC LIMIT 2",
    "SELECT {e} AS id FROM items {a} WHERE {c} LIMIT 2 FOR UPDATE",
    "SELECT {e} AS id FROM ({o}) {a}",
    "SELECT {e} AS id FROM ({o}) {a} WHERE {c}",
    "SELECT {e} AS id FROM ({o}) {a} WHERE {g}",
    "SELECT {e} AS id FROM ({o}) {a} WHERE {c} LIMIT 1",
    "SELECT {e} AS id FROM ({o}) {a} LIMIT 2",
    "SELECT {e} AS id FROM ({o}) {a} LIMIT 0",
    "SELECT {e} AS id FROM ({o}) {a} OFFSET 1",
    "SELECT {e} AS id FROM ({o}) {a} LIMIT {k}",
    "SELECT {e} AS id FROM ({q}) {a} ORDER BY 1",
    "SELECT {e} AS id FROM ({q}) {a} ORDER BY {a}.id",
    "SELECT {e} AS id FROM ({q}) {a} ORDER BY {a}.id LIMIT 2",
    "SELECT id FROM ({q}) {a} ORDER BY {e}, id LIMIT 2",
    "SELECT id FROM ({q}) {a} ORDER BY id FETCH FIRST 1 ROW WITH TIES",
    "SELECT id FROM (SELECT id, {e} AS unused FROM ({o}) {a}) {a}",
    "SELECT id FROM (SELECT id, {e} AS unused FROM ({o}) {a}) {a} WHERE id > 1",
    "SELECT 1 AS id FROM ({q}) {a}",
    "SELECT 1 AS id FROM ({q}) {a} LIMIT 1",
    "SELECT max({e}) AS id FROM ({q}) {a}",
    "SELECT count(*)::int AS id FROM ({q}) {a} HAVING {g}",
    "SELECT (sum({e}) FILTER (WHERE {c}))::int % 4 AS id FROM ({q}) {a}",
    "SELECT cardinality(array_agg({e} ORDER BY {e})) % 4 AS id FROM ({q}) {a}",
    "SELECT cardinality(array_agg(DISTINCT {e})) % 4 AS id FROM ({q}) {a}",
    "SELECT {e} AS id FROM ({q}) {a} GROUP BY {a}.id ORDER BY {a}.id LIMIT 2",
    "SELECT max({e}) AS id FROM ({q}) {a} GROUP BY {a}.id ORDER BY {a}.id LIMIT 2",
    "SELECT max({e}) AS id FROM ({q}) {a} GROUP BY {a}.id ORDER BY 1 LIMIT 2",
    "SELECT DISTINCT ON ({a}.id) {e} AS id FROM ({q}) {a} ORDER BY {a}.id",
    "({o}) UNION ALL ({o})",
    "({o}) UNION ALL ({o}) LIMIT 2",
    "({q}) UNION ALL ({q}) ORDER BY 1 LIMIT 2",
    "WITH {a} AS ({o}) SELECT {e} AS id FROM {a} WHERE {c}",
    "WITH {a} AS ({o}) SELECT id FROM {a} WHERE {g}",
    "WITH {a} AS ({o}) SELECT id FROM {a} LIMIT 1",
    "WITH {a} AS NOT MATERIALIZED ({o}) TABLE {a} UNION ALL TABLE {a}",
    "WITH {a} AS ({o}) SELECT (EXISTS (SELECT FROM {a} WHERE id > 1))::int AS id",
    "WITH {a} AS ({o}) SELECT (EXISTS (TABLE {a}))::int AS id",
    "WITH {a} AS ({o}) SELECT id FROM {a} WHERE EXISTS (TABLE {a})",
    "WITH {a} AS ({q}) SELECT 1 AS id",
    "WITH {a} AS ({o}), {a}_copy AS (TABLE {a}) SELECT id FROM {a}_copy WHERE id > 1",
    (
        "WITH RECURSIVE {a} AS (SELECT {k} AS id, 1 AS step UNION ALL "
        "SELECT {e}, step + 1 FROM {a} WHERE step < 3 AND {c}) SELECT id FROM {a}"
    ),
)
UNORDERED_QUERIES = (
    "SELECT DISTINCT {e} AS id FROM ({q}) {a}",
    "SELECT {e} AS id FROM ({q}) {a} GROUP BY {a}.id HAVING {c}",
    "SELECT id FROM ({q}) {a} GROUP BY id HAVING max({e}) > 1",
    "SELECT id FROM ({q}) {a} GROUP BY ROLLUP (id)",
    "SELECT {e} + 0 * rank() OVER (ORDER BY {a}.id)::int AS id FROM ({q}) {a}",
    "SELECT max({e}) OVER (PARTITION BY {e}) AS id FROM ({q}) {a}",
    "SELECT lag({e}) OVER (ORDER BY {a}.id) AS id FROM ({q}) {a}",
    "({q}) UNION ALL ({q})",
    "({q}) UNION ({q})",
    "({q}) INTERSECT ({q})",
    "({q}) EXCEPT ({q})",
    "({q}) EXCEPT ALL ({q})",
    "SELECT {e} AS id FROM items {a} JOIN pairs ON item_id = {a}.id WHERE {c}",
    "SELECT {e} AS id FROM pairs JOIN items {a} ON item_id = {a}.id AND {c}",
    "SELECT {e} AS id FROM pairs LEFT JOIN items {a} ON item_id = {a}.id AND {c}",
    "SELECT {e} AS id FROM ({q}) {a} JOIN pairs ON item_id = {a}.id",
    "SELECT {a}.id FROM pairs, ({q}) {a} WHERE {g}",
    "SELECT {a}.id FROM pairs JOIN ({q}) {a} ON item_id = {a}.id AND {a}.id > 1",
    "SELECT {a}.id FROM pairs JOIN ({q}) {a} ON item_id = {a}.id WHERE item_id = 1",
    "SELECT {a}.id FROM ({q}) {a} LEFT JOIN pairs ON item_id = {a}.id",
    "SELECT {a}.id FROM pairs LEFT JOIN ({q}) {a} ON item_id = {a}.id",
    "SELECT {a}.id FROM pairs LEFT JOIN ({q}) {a} ON item_id = {a}.id AND {g}",
    "SELECT item_id AS id FROM pairs LEFT JOIN ({q}) {a} ON item_id = {a}.id",
    "SELECT {a}.id FROM ({q}) {a} RIGHT JOIN pairs ON item_id = {a}.id",
    "SELECT {a}.id FROM ({q}) {a} FULL JOIN pairs ON item_id = {a}.id",
    "WITH {a} AS ({q}) SELECT {a}.id FROM pairs JOIN {a} ON item_id = {a}.id",
    "WITH {a} AS ({q}) SELECT {a}.id FROM pairs LEFT JOIN {a} ON item_id = {a}.id",
    "SELECT value AS id FROM items {a}, abs({e}) AS value WHERE {c}",
    "SELECT value AS id FROM ({q}) {a}, generate_series(1, {e}) AS value",
    "SELECT value AS id FROM items {a} LEFT JOIN abs({e}) AS value ON {c}",
    "SELECT value AS id FROM items {a}, LATERAL (SELECT {e} AS value FROM pairs) {a}_rows",
)
STATEMENTS = (
    *("{q}",) * 8,
    "INSERT INTO copies {q}",
    "INSERT INTO copies VALUES ({k}), ({k})",
    "INSERT INTO copies AS {a} SELECT id FROM items RETURNING {e}",
    "UPDATE results {a} SET total = {e} WHERE {c} RETURNING {e}",
    "UPDATE results {a} SET total = {e} FROM items WHERE items.id = {a}.id AND {c}",
    "UPDATE results {a} SET total = {e} FROM pairs WHERE item_id = {a}.id",
    "UPDATE results SET total = 1 FROM ({q}) {a} WHERE results.id = {a}.id",
    "DELETE FROM results {a} WHERE {c} RETURNING {e}",
    (
        "INSERT INTO results AS {a} SELECT id FROM items "
        "ON CONFLICT (id) DO UPDATE SET total = {e} WHERE {c}"
    ),
    (
        "MERGE INTO results USING items {a} ON results.id = {a}.id WHEN MATCHED AND {c} "
        "THEN UPDATE SET total = {e} WHEN NOT MATCHED THEN INSERT VALUES ({a}.id, {e})"
    ),
    (
        "MERGE INTO copies USING ({q}) {a} ON copies.id = {a}.id "
        "WHEN NOT MATCHED THEN INSERT VALUES (1)"
    ),
    "WITH {a} AS ({o}), saved AS (INSERT INTO copies TABLE {a}) TABLE {a} LIMIT 1",
    "WITH saved AS (INSERT INTO copies {q} RETURNING id) SELECT 1 FROM saved LIMIT 1",
    "DO $$ DECLARE first_id int; BEGIN SELECT id INTO first_id FROM ({o}) {a}; END $$",
    "DO $$ DECLARE total int; BEGIN total := {k}; PERFORM FROM ({q}) {a}; END $$",
)
TEMPLATES = {
    "e": INTEGERS,
    "c": CONDITIONS,
    "o": ORDERED_QUERIES,
    "q": ORDERED_QUERIES + UNORDERED_QUERIES * 2,
}
CALLS = {
    "e": ("log_call({t}, {x})", "log_call({t}, {x})", "log_call({t}, 2)"),
    "c": ("log_call({t}, {x}) > 1", "log_call({t}, {x}) > 1", "log_call({t}, 2) > 1"),
    "q": (
        "SELECT log_call({t}, id) AS id FROM items",
        "SELECT log_call({t}, id) AS id FROM items WHERE id <= {y}",
        "SELECT id FROM items WHERE log_call({t}, id) > 1",
        "SELECT log_call({t}, {y}) AS id",
        "SELECT * FROM log_call({t}, {y}) AS id",
        "SELECT * FROM log_call({t}, 1) AS id WHERE {g}",
        "SELECT * FROM log_rows({t}, {y}) AS id",
        "SELECT log_rows({t}, id) AS id FROM items",
        "SELECT value AS id FROM items, log_call({t}, id) AS value",
    ),
}
PLAIN_VALUES = {
    "e": ("{x}", "{x}", "3"),
    "c": ("true", "{x} > 1", "{x} < 4", "nullif({x}, 2) > 1"),
    "q": ("SELECT id FROM items", "SELECT id FROM items WHERE id <= {y}"),
}
HOLE_PATTERN = re.compile(r"\{(\w)\}")


@dataclass(frozen=True)
class Scope:
    row_value: str = "2"
    outer_value: str = "3"
    depth: int = 0


class PositionGenerator:
    def __init__(self, random: Random) -> None:
        self.random = random
        self.name_count = 0

    def allocate_number(self) -> int:
        self.name_count += 1
        return self.name_count

    def generate_part(self, kind: str, scope: Scope, has_call: bool) -> str:
        is_query = kind in "oq"
        if not has_call or self.random.random() < scope.depth / MAX_DEPTH:
            templates = (CALLS if has_call else PLAIN_VALUES)["q" if is_query else kind]
        else:
            templates = TEMPLATES[kind]
        return self.expand(self.random.choice(templates), scope, is_query)

    def expand(self, template: str, scope: Scope, is_query: bool) -> str:
        alias = f"t{self.allocate_number()}"
        holes = [match.start() for match in HOLE_PATTERN.finditer(template) if match[1] in "eckoq"]
        call_offset = self.random.choice(holes or [0])
        scope = replace(scope, depth=scope.depth + 1)
        if is_query:
            scope = replace(scope, row_value=f"{alias}.id")
        # A query in an expression can read the current row, and one in FROM only an outer row.
        query_scope = scope if is_query else replace(scope, outer_value=scope.row_value)

        def fill_hole(match: re.Match[str]) -> str:
            has_call = match.start() == call_offset or self.random.random() < EXTRA_CALL_PROBABILITY
            match match[1]:
                case "a":
                    return alias
                case "t":
                    return str(self.allocate_number())
                case "x":
                    return scope.row_value
                case "y":
                    return scope.outer_value
                case "g":
                    return self.random.choice(GUARDS).format(y=scope.outer_value)
                case "k":
                    constant_scope = replace(scope, row_value=scope.outer_value)
                    return f"({self.generate_part('e', constant_scope, has_call)})"
                case "o" | "q":
                    return self.generate_part(match[1], query_scope, has_call)
                case kind:
                    return f"({self.generate_part(kind, scope, has_call)})"

        return HOLE_PATTERN.sub(fill_hole, template)


def generate_call_statements(seed: int, count: int) -> Iterator[str]:
    random = Random(seed)
    for _ in range(count):
        yield PositionGenerator(random).expand(random.choice(STATEMENTS), Scope(depth=-1), True)
