"""Generates statements that call a function which logs its calls, and then reads the log.

A query with calls is placed only where the number of calls does not depend on PostgreSQL's plan.
Other statements check that all parts of a statement see the same rows of a `LIMIT` with ties.
"""

import re
from collections.abc import Iterator
from random import Random

from statements import Statement

SCHEMA = """
CREATE SCHEMA effects;
SET search_path = effects;
CREATE TABLE calls (tag int, argument int);
CREATE TABLE items (id int PRIMARY KEY, rank int, code text UNIQUE, note text);
INSERT INTO items SELECT id, id % 2, md5(id::text), repeat('x', 99) FROM generate_series(1, 5) id;
CREATE TABLE results (id int PRIMARY KEY, first int, second int);
INSERT INTO results SELECT generate_series(1, 3);
CREATE TABLE copies (id int);
CREATE VIEW both_tables AS SELECT id FROM items UNION ALL SELECT id FROM results;
CREATE FUNCTION log_call(tag int, argument int) RETURNS int LANGUAGE plpgsql AS
    'BEGIN INSERT INTO calls VALUES (tag, argument); RETURN argument; END';
CREATE FUNCTION log_rows(tag int, row_count int) RETURNS SETOF int LANGUAGE plpgsql AS
    'BEGIN RETURN QUERY SELECT generate_series(1, log_call(tag, row_count)); END'
"""
SIDES = "(VALUES (1), (2)) AS sides (side)"
TRUE_GUARDS = ("EXISTS (SELECT FROM items)", "(SELECT max(id) FROM items) = 5")
FALSE_GUARDS = ("NOT EXISTS (SELECT FROM items)", "9 IN (SELECT id FROM items)", "false")

# Each has one column `id`. `{t}` is a new tag, and `{guard}` a condition that reads no row.
SINGLE_ROW_SOURCES = (
    "SELECT log_call({t}, 1) AS id",
    "SELECT * FROM log_call({t}, 1) AS id",
    "SELECT * FROM log_call({t}, log_call({t}, 2)) AS id",
    "SELECT * FROM abs(log_call({t}, 1)) AS id",
    "SELECT (SELECT log_call({t}, 1)) AS id",
    "SELECT max(log_call({t}, id)) AS id FROM items",
    "SELECT max(id) AS id FROM log_rows({t}, 3) AS id WHERE {guard}",
    "SELECT * FROM log_call({t}, 1) AS id WHERE {guard}",
    "SELECT (SELECT log_call({t}, id)) AS id FROM items ORDER BY items.id DESC LIMIT 1",
)
SOURCES = (
    *SINGLE_ROW_SOURCES,
    "SELECT * FROM log_rows({t}, 3) AS id",
    "SELECT id FROM log_rows({t}, 2) WITH ORDINALITY AS rows (id, number)",
    "SELECT * FROM unnest(ARRAY[log_call({t}, 1), log_call({t}, 2)]) AS id",
    "SELECT log_call({t}, id) AS id FROM items",
    "SELECT log_call({t}, id) AS id FROM items WHERE {guard}",
    "SELECT id FROM items WHERE log_call({t}, id) > 2",
    "SELECT call AS id FROM items, log_call({t}, 1) AS call",
    "SELECT call AS id FROM items JOIN log_call({t}, 1) AS call ON {guard}",
    "SELECT call AS id FROM items LEFT JOIN log_rows({t}, 2) AS call ON call = id",
    "SELECT call AS id FROM items, log_call({t}, id) AS call WHERE {guard}",
    f"SELECT call AS id FROM items CROSS JOIN log_call({{t}}, id) AS call CROSS JOIN {SIDES}",
    f"SELECT call AS id FROM both_tables, log_call({{t}}, id) AS call, {SIDES}",
    (
        "SELECT (SELECT sum(side * call)::int "
        f"FROM {SIDES}, log_call({{t}}, id) AS call) AS id FROM items"
    ),
    "SELECT log_call({t}, 1) AS id FROM items ORDER BY rank, random() LIMIT 2",
    "SELECT log_call({t}, id) AS id FROM items ORDER BY log_call({t}, -items.id) LIMIT 2",
    "SELECT (SELECT * FROM log_call({t}, id)) AS id FROM items ORDER BY code LIMIT 2",
    "SELECT (SELECT * FROM log_call({t}, 1)) AS id FROM both_tables",
    "SELECT (id > 2 OR log_call({t}, id) > 1)::int AS id FROM items",
    "SELECT (nullif(id, 1) > 2 AND log_call({t}, id) > 3)::int AS id FROM items",
    (
        "SELECT id FROM items "
        "WHERE EXISTS (SELECT FROM results WHERE results.id = items.id) OR log_call({t}, id) > 4"
    ),
    (
        "WITH RECURSIVE chain AS (SELECT log_call({t}, 1) AS id UNION ALL "
        "SELECT log_call({t}, id + 1) FROM chain WHERE id < 3) SELECT id FROM chain"
    ),
)
# Queries with a column `id` over the query `{q}`.
WRAPPERS = (
    "SELECT id FROM ({q}) AS source",
    "SELECT 1 AS id FROM ({q}) AS source",
    "SELECT id + id AS id FROM ({q}) AS source WHERE {guard}",
    "SELECT id FROM ({q}) AS source GROUP BY ROLLUP (id)",
    "SELECT id FROM ({q}) AS source GROUP BY id",
    "SELECT DISTINCT id FROM ({q}) AS source",
    "SELECT log_call({t}, count(*)::int) AS id FROM ({q}) AS source",
    "({q}) UNION ALL ({q})",
    "SELECT (SELECT sum(id)::int FROM ({q}) AS source) AS id FROM both_tables",
    "SELECT cardinality(ARRAY({q})) AS id FROM items",
    "SELECT CASE WHEN {guard} THEN (SELECT sum(id)::int FROM ({q}) AS source) END AS id",
    "WITH shared AS ({q}) SELECT id FROM shared",
    "WITH shared AS ({q}) SELECT id FROM shared WHERE {guard}",
    "WITH shared AS ({q}) SELECT items.id FROM items LEFT JOIN shared ON shared.id >= items.id",
    (
        "WITH shared AS ({q}) SELECT id FROM shared UNION ALL "
        "SELECT (SELECT log_call({t}, count(*)::int) FROM shared)"
    ),
)
# `{v}` is a query with at most one row.
STATEMENTS = (
    "{q}",
    "INSERT INTO copies {q}",
    "WITH shared AS ({q}), saved AS (INSERT INTO copies TABLE shared) TABLE shared",
    (
        "WITH shared AS ({q}), saved AS (INSERT INTO copies TABLE shared RETURNING id) "
        "SELECT id FROM saved UNION ALL TABLE shared"
    ),
    (
        "WITH shared AS ({q}), saved AS (INSERT INTO results VALUES ({t}) ON CONFLICT DO NOTHING "
        "RETURNING id) SELECT id FROM shared WHERE EXISTS (TABLE saved)"
    ),
    (
        "WITH shared AS ({q}) UPDATE results SET first = (SELECT max(id) FROM shared) "
        "RETURNING first, (SELECT min(id) FROM shared)"
    ),
    "UPDATE results SET first = ({v}) RETURNING first, ({v})",
    "UPDATE results SET first = call FROM log_call({t}, 1) AS call WHERE {guard} RETURNING first",
    "UPDATE results SET (first, second) = (SELECT id, -id FROM ({v}) AS source) RETURNING *",
    (
        "UPDATE results SET (second, first) = "
        "(SELECT call, -call FROM log_call({t}, id) AS call) RETURNING *"
    ),
    "DELETE FROM results USING log_rows({t}, 2) AS call WHERE id = call AND {guard} RETURNING id",
    "INSERT INTO results SELECT id FROM items ON CONFLICT (id) DO UPDATE SET first = ({v})",
    (
        "INSERT INTO results SELECT id FROM items ON CONFLICT (id) DO UPDATE SET (first, second) = "
        "(SELECT call, excluded.id FROM log_call({t}, results.id) AS call) RETURNING *"
    ),
    (
        "MERGE INTO results USING items ON results.id = items.id "
        "WHEN MATCHED THEN UPDATE SET first = ({v})"
    ),
    (
        "DO $$ DECLARE first_id int; BEGIN "
        "SELECT id INTO first_id FROM (SELECT log_call({t}, 1) AS id FROM items) AS source; END $$"
    ),
    (
        "DO $$ DECLARE first_id int; BEGIN WITH shared AS (SELECT log_call({t}, 1) AS id FROM items) "
        "SELECT id INTO first_id FROM shared; END $$"
    ),
)

# Each chooses among ties, and an index covers `id` or `code` alone.
BATCHES = (
    "SELECT * FROM items LIMIT 2",
    "SELECT * FROM items OFFSET 3",
    "SELECT * FROM items ORDER BY random() LIMIT 2",
)
# Each returns the same rows for any choice of the batch `{b}`.
BATCH_STATEMENTS = (
    (
        "WITH batch AS ({b}), saved AS (INSERT INTO copies SELECT id FROM batch RETURNING id) "
        "SELECT count(*) FROM saved WHERE md5(id::text) IN (SELECT code FROM batch)"
    ),
    (
        "WITH batch AS ({b}) "
        "SELECT ARRAY(SELECT md5(id::text) FROM batch) = ARRAY(SELECT code FROM batch)"
    ),
    (
        "WITH batch AS ({b}) DELETE FROM items WHERE id IN (SELECT id FROM batch) "
        "RETURNING code IN (SELECT code FROM batch)"
    ),
    (
        "UPDATE items SET (rank, note) = (SELECT id, code FROM ({b}) AS batch LIMIT 1) "
        "RETURNING note = md5(rank::text)"
    ),
    (
        "SELECT count(DISTINCT coalesce(code, md5(id::text))) FROM "
        "(SELECT id, code FROM ({b}) AS batch GROUP BY GROUPING SETS (id, code)) AS sets"
    ),
)


class EffectGenerator:
    def __init__(self, random: Random) -> None:
        self.random = random
        self.tag_count = 0

    def generate_part(self, name: str, depth: int) -> str:
        if name == "t":
            self.tag_count += 1
            return str(self.tag_count)
        if name == "q" and depth < 2 and self.random.random() < 0.5:
            return self.expand(WRAPPERS, depth + 1)
        choices = {
            "q": SOURCES,
            "v": SINGLE_ROW_SOURCES,
            "b": BATCHES,
            "guard": TRUE_GUARDS + FALSE_GUARDS,
        }
        return self.expand(choices[name], depth)

    def expand(self, templates: tuple[str, ...], depth: int = 0) -> str:
        template = self.random.choice(templates)
        return re.sub(r"\{(\w+)\}", lambda match: self.generate_part(match[1], depth), template)


def generate_effect_statements(seed: int, count: int) -> Iterator[Statement]:
    random = Random(seed)
    yield Statement(SCHEMA)
    for _ in range(count):
        sql = EffectGenerator(random).expand(
            BATCH_STATEMENTS if random.random() < 0.1 else STATEMENTS
        )
        yield Statement(f"BEGIN; {sql}")
        # The comment shows the statement in the report of a difference.
        yield Statement(f"TABLE calls -- {sql}")
        yield Statement("ROLLBACK")
    yield Statement("RESET search_path; DROP SCHEMA effects CASCADE")
