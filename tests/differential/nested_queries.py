"""Generates deeply nested queries and writes on indexed tables, to test the planner.

Every query sorts by all of its outputs, and no expression can fail, so two correct servers agree
whatever plans they choose. Equal numerics may differ in scale, so outputs have a fixed scale.
"""

import random
from collections.abc import Callable
from dataclasses import dataclass

from statements import Statement

LITERALS = {
    "integer": ["-3", "0", "1", "2", "3", "7", "10"],
    "numeric": ["-1.5", "0.00", "1", "1.0", "2.50", "9.5", "10.00"],
    "text": ["''", "'a'", "'A'", "'ab'", "'a '", "'b'", "'10'", "'9'"],
    "bpchar": ["''", "'a'", "'a '", "'b'", "'B'"],
    "date": ["'1999-12-31'", "'2024-02-28'", "'2024-02-29'", "'2024-03-01'"],
    "boolean": ["true", "false"],
}
TYPES = list(LITERALS)
COLUMNS = {
    "id": "integer",
    "parent": "integer",
    "n": "integer",
    "amount": "numeric",
    "label": "text",
    "code": "bpchar",
    "day": "date",
    "flag": "boolean",
}
TABLES = ["generated_a", "generated_b", "generated_c"]
SCHEMA = [
    f"DROP TABLE IF EXISTS {', '.join(TABLES)}",
    """CREATE TABLE generated_a (id integer PRIMARY KEY, parent integer, n integer, amount numeric,
        label text, code char(3), day date, flag boolean)""",
    """CREATE TABLE generated_b (id integer UNIQUE NOT NULL,
        parent integer REFERENCES generated_a ON DELETE CASCADE ON UPDATE CASCADE, n integer,
        amount numeric(8, 2), label varchar(200), code char(3), day date, flag boolean)""",
    """CREATE TABLE generated_c (id integer PRIMARY KEY,
        parent integer REFERENCES generated_b (id) ON DELETE SET NULL ON UPDATE SET NULL,
        n integer CHECK (n <> 7), amount numeric, label text, code char(2), day date,
        flag boolean)""",
    "CREATE INDEX ON generated_a (amount)",
    "CREATE INDEX ON generated_a (label DESC, n)",
    "CREATE INDEX ON generated_b (parent, amount DESC)",
    "CREATE INDEX ON generated_b (code, day)",
    "CREATE INDEX ON generated_c (n) WHERE flag",
    "CREATE INDEX ON generated_c (lower(label))",
]
COMPARISONS = ["=", "<>", "<", "<=", ">", ">="]
ID_COUNT = 12

# A template names the type of each operand in braces.
TEMPLATES = {
    "integer": [
        "({integer} + {integer}) % 100",
        "({integer} * {integer}) % 100",
        "{integer} / nullif({integer}, 0)",
        "length({text})",
        "({date} - {date}) % 100",
        "{boolean}::integer",
    ],
    "numeric": ["{numeric} + {integer}", "-{numeric}", "round({numeric} * 0.5, 1)"],
    "text": ["left({text} || {text}, 5)", "lower({text})", "{integer}::text", "{bpchar}::text"],
    "bpchar": ["{text}::char(2)"],
    "date": ["{date} + {integer}"],
    "boolean": [
        "{boolean} AND {boolean}",
        "{boolean} OR {boolean}",
        "NOT {boolean}",
        "{boolean} IS NOT TRUE",
        "{text} LIKE 'a%'",
        "{numeric} > {integer}",
        "{bpchar} = {text}",
    ],
}


@dataclass(frozen=True)
class Term:
    """An expression that is in scope, such as a column or a group key."""

    sql: str
    type_name: str


Scope = list[Term]


def get_table_scope(alias: str) -> Scope:
    return [Term(f"{alias}.{name}", type_name) for name, type_name in COLUMNS.items()]


class Generator:
    def __init__(self, seed: int) -> None:
        self.random = random.Random(seed)
        self.alias_count = 0

    def is_chosen(self, probability: float) -> bool:
        return self.random.random() < probability

    def call_any(self, *options: Callable[[], str]) -> str:
        return self.random.choice(options)()

    def create_alias(self) -> str:
        self.alias_count += 1
        return f"r{self.alias_count}"

    def create_types(self, max_count: int) -> list[str]:
        return self.random.choices(TYPES, k=self.random.randint(1, max_count))

    def create_literal(self, type_name: str) -> str:
        value = "NULL" if self.is_chosen(0.12) else self.random.choice(LITERALS[type_name])
        return f"({value})::{type_name}"

    def create_leaf(self, type_name: str, scope: Scope) -> str:
        terms = [term.sql for term in scope if term.type_name == type_name]
        if terms and self.is_chosen(0.75):
            return self.random.choice(terms)
        return self.create_literal(type_name)

    def create_expression(self, type_name: str, scope: Scope, depth: int) -> str:
        if depth <= 0 or self.is_chosen(0.35):
            return self.create_leaf(type_name, scope)
        if type_name == "boolean" and self.is_chosen(0.6):
            return self.create_test(scope, depth)

        def create(operand_type: str = type_name) -> str:
            return self.create_expression(operand_type, scope, depth - 1)

        def expand_template() -> str:
            text, *parts = self.random.choice(TEMPLATES[type_name]).split("{")
            pairs = (part.split("}") for part in parts)
            return text + "".join(f"({create(name)}){suffix}" for name, suffix in pairs)

        expression = self.call_any(
            expand_template,
            expand_template,
            lambda: f"CASE WHEN {create('boolean')} THEN {create()} ELSE {create()} END",
            lambda: f"CASE {create()} WHEN {create()} THEN {create()} END",
            lambda: (
                f"{self.random.choice(['coalesce', 'nullif', 'least'])}({create()}, {create()})"
            ),
            lambda: f"{self.create_query([type_name], scope, depth - 1)} ORDER BY 1 DESC LIMIT 1",
        )
        return f"({expression})"

    def create_test(self, scope: Scope, depth: int) -> str:
        type_name, other_type = self.random.choices(TYPES, k=2)
        operator = self.random.choice(COMPARISONS)
        negation, quantifier = self.random.choice([("", "ANY"), ("NOT", "ALL")])

        def create(operand_type: str = type_name) -> str:
            return self.create_expression(operand_type, scope, depth - 1)

        def create_row() -> str:
            return f"({create()}, {create(other_type)})"

        def create_subquery(*types: str) -> str:
            return f"({self.create_query(list(types), scope, depth - 1)})"

        test = self.call_any(
            lambda: f"{create()} {operator} {create()}",
            lambda: f"{self.create_leaf(type_name, scope)} {operator} {create()}",
            lambda: f"{create()} IS {negation} NULL",
            lambda: f"{create()} IS {negation} DISTINCT FROM {create()}",
            lambda: f"{create()} {negation} BETWEEN {create()} AND {create()}",
            lambda: f"{create()} {negation} IN ({create()}, {create()}, {create()})",
            lambda: f"{create()} {operator} {quantifier} (ARRAY[{create()}, {create()}])",
            lambda: f"{create_row()} {operator} {create_row()}",
            lambda: f"{create()} {operator} {quantifier} {create_subquery(type_name)}",
            lambda: f"{create_row()} {negation} IN {create_subquery(type_name, other_type)}",
            lambda: f"{negation} EXISTS {create_subquery(type_name)}",
            lambda: f"{negation} EXISTS ({self.create_correlated_scan(scope)})",
        )
        return f"({test})"

    def create_correlated_scan(self, outer: Scope) -> str:
        table, scope = self.create_source(outer, 0)
        keys = self.random.sample(scope, self.random.randint(1, 2))
        tests = (f"{key.sql} = {self.create_leaf(key.type_name, outer)}" for key in keys)
        return f"SELECT FROM {table} WHERE {' AND '.join(tests)}"

    def create_source(self, outer: Scope, depth: int) -> tuple[str, Scope]:
        alias = self.create_alias()
        if depth <= 0 or self.is_chosen(0.65):
            return f"{self.random.choice(TABLES)} {alias}", get_table_scope(alias)
        types = ["integer", *self.create_types(3)]
        query = self.create_query(types, outer, depth - 1)
        if self.is_chosen(0.3):
            query += f" {self.create_order(len(types))} LIMIT 5 OFFSET 1"
        if self.is_chosen(0.3):
            query = f"WITH common AS ({query}) SELECT * FROM common"
        scope = [Term(f"{alias}.o{index}", name) for index, name in enumerate(types)]
        return f"({query}) {alias}", scope

    def create_from(self, outer: Scope, depth: int) -> tuple[str, Scope]:
        sql, scope = self.create_source(outer, depth)
        for _ in range(self.random.choice([0, 0, 1, 1, 2]) if depth > 0 else 0):
            kind = self.random.choice(["INNER", "LEFT", "LEFT", "RIGHT", "FULL"])
            is_lateral = kind in ("INNER", "LEFT") and self.is_chosen(0.2)
            right_sql, right = self.create_source(outer + scope if is_lateral else outer, depth)
            if is_lateral and right_sql.startswith("("):
                right_sql = f"LATERAL {right_sql}"
            pairs = [(a, b) for a in scope for b in right if a.type_name == b.type_name]
            left_key, right_key = self.random.choice(pairs)
            scope = scope + right
            keys = (
                f"coalesce({key.sql})" if self.is_chosen(0.3) else key.sql
                for key in (left_key, right_key)
            )
            sql += f" {kind} JOIN {right_sql} ON {' = '.join(keys)}"
            if self.is_chosen(0.4):
                sql += f" AND {self.create_test(scope, 1)}"
        return sql, scope

    def create_aggregate(self, type_name: str, scope: Scope, window: str = "") -> str:
        """Return a call whose first operand is a column of scope, so that it belongs to scope."""
        column = self.random.choice([term for term in scope if term.type_name == "integer"]).sql
        value = f"CASE WHEN {column} <> 2 THEN {self.create_leaf(type_name, scope)} END"
        distinct = "" if window else self.random.choice(["", "DISTINCT "])
        calls = {
            "integer": [f"count({distinct}{value})", f"sum({distinct}{value})", "count(*)"],
            "numeric": [f"sum({distinct}{value})", f"min({value})", f"max({value})"],
            "boolean": [f"bool_and({value})", f"bool_or({value})"],
        }.get(type_name, [f"min({value})", f"max({value})"])
        condition = f" FILTER (WHERE {column} > 1)" if self.is_chosen(0.2) else ""
        return f"({self.random.choice(calls)}{condition}{window})::{type_name}"

    def create_window_call(self, type_name: str, scope: Scope) -> str:
        partition, key = self.random.choices(scope, k=2)
        frame = self.random.choice(
            [
                "",
                "GROUPS BETWEEN 1 PRECEDING AND 1 FOLLOWING",
                "GROUPS BETWEEN 2 PRECEDING AND 1 PRECEDING",
                "RANGE BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING",
                "RANGE UNBOUNDED PRECEDING EXCLUDE GROUP",
            ]
        )
        order = f"ORDER BY {key.sql} {self.create_direction()}"
        window = f" OVER (PARTITION BY {partition.sql} {order} {frame})"
        if type_name == "integer" and self.is_chosen(0.5):
            return f"({self.random.choice(['rank', 'dense_rank'])}(){window})::integer"
        return self.create_aggregate(type_name, scope, window)

    def create_select(self, types: list[str], outer: Scope, depth: int) -> str:
        source, scope = self.create_from(outer, depth)
        clauses = f"FROM {source}"
        if self.is_chosen(0.6):
            clauses += f" WHERE {self.create_test(scope + outer, max(depth, 1))}"
        visible = scope + outer
        if self.is_chosen(0.25):
            keys = self.random.sample(scope, self.random.randint(0, 2))
            grouping = self.random.choice(["", "", "ROLLUP", "CUBE"])
            clauses += (
                f" GROUP BY {grouping} ({', '.join(key.sql for key in keys)})" if keys else ""
            )
            visible = keys + [Term(self.create_aggregate(name, scope), name) for name in types]
            clauses += f" HAVING count(*) <> 2 OR {self.create_leaf('boolean', visible)}"
            depth = 0
        elif self.is_chosen(0.2):
            visible = [Term(self.create_window_call(name, scope), name) for name in types]
            depth = 0
        outputs = [self.create_expression(name, visible, depth) for name in types]
        items = ", ".join(f"{output} AS o{index}" for index, output in enumerate(outputs))
        if self.is_chosen(0.1):
            order = self.create_order(len(types))
            return f"(SELECT DISTINCT ON (1) {items} {clauses} {order})"
        return f"SELECT {'DISTINCT ' if self.is_chosen(0.2) else ''}{items} {clauses}"

    def create_query(self, types: list[str], outer: Scope, depth: int) -> str:
        """Return a query without trailing clauses, whose columns are o0, o1 and so on."""
        query = self.create_select(types, outer, depth)
        if self.is_chosen(0.15):
            operator = self.random.choice(["UNION", "INTERSECT", "EXCEPT"])
            quantifier = self.random.choice(["", "ALL"])
            return f"{query} {operator} {quantifier} {self.create_select(types, outer, depth - 1)}"
        return f"SELECT * FROM ({query}) {self.create_alias()}" if query[0] == "(" else query

    def create_direction(self) -> str:
        return self.random.choice(["", "DESC", "NULLS FIRST", "DESC NULLS LAST"])

    def create_order(self, key_count: int) -> str:
        keys = (f"{number} {self.create_direction()}" for number in range(1, key_count + 1))
        return f"ORDER BY {', '.join(keys)}"

    def create_read(self) -> str:
        types = self.create_types(4)
        outputs = (format_output(f"o{index}", name) for index, name in enumerate(types))
        query = f"{self.create_query(types, [], 2)} {self.create_order(len(types))} LIMIT 40"
        return f"SELECT {', '.join(outputs)} FROM ({query}) result"

    def create_id(self) -> int:
        return self.random.randint(1, ID_COUNT)

    def create_assignments(self, scope: Scope) -> str:
        names = self.random.sample(list(COLUMNS)[2:], 2)
        values = [self.create_expression(COLUMNS[name], scope, 2) for name in names]
        limits = {"code": "::char(2)", "amount": "::numeric(8, 2) % 50"}
        return ", ".join(
            f"{name} = ({value}){limits.get(name, '')}"
            for name, value in zip(names, values, strict=True)
        )

    def create_insert(self, table: str) -> str:
        parent = self.random.choice(["NULL", self.create_id()])
        values = ", ".join(self.create_literal(name) for name in list(COLUMNS.values())[2:])
        return f"INSERT INTO {table} AS target VALUES ({self.create_id()}, {parent}, {values})"

    def create_write(self) -> str:
        table, scope = self.random.choice(TABLES), get_table_scope("target")
        upsert_scope = scope + get_table_scope("excluded")
        update, one_row = f"UPDATE {table} target SET", f"WHERE id = {self.create_id()}"
        statement = self.call_any(
            lambda: self.create_insert(table),
            lambda: f"{self.create_insert(table)} ON CONFLICT DO NOTHING",
            lambda: (
                f"{self.create_insert(table)} ON CONFLICT (id) DO UPDATE SET "
                f"{self.create_assignments(upsert_scope)} WHERE {self.create_test(upsert_scope, 1)}"
            ),
            lambda: (
                f"{update} {self.create_assignments(scope)} WHERE {self.create_test(scope, 1)}"
                " AND id % 4 = 1"
            ),
            lambda: (
                f"{update} {self.random.choice(['id', 'parent'])} = {self.create_id()} {one_row}"
            ),
            lambda: f"DELETE FROM {table} target {one_row} AND {self.create_test(scope, 2)}",
        )
        type_name = self.random.choice(TYPES)
        value = format_output(self.create_expression(type_name, scope, 2), type_name)
        statement += f" RETURNING id, {value} AS value"
        return f"WITH changed AS ({statement}) TABLE changed" if self.is_chosen(0.3) else statement


def format_output(sql: str, type_name: str) -> str:
    """Give equal values equal text."""
    return {"numeric": f"round({sql}, 2)", "bpchar": f"({sql})::text"}.get(type_name, sql)


def generate_nested_statements(seed: int, statement_count: int) -> list[Statement]:
    generator = Generator(seed)
    inserts = [generator.create_insert(table) for table in TABLES for _ in range(2 * ID_COUNT)]
    return [Statement(sql) for sql in SCHEMA + inserts] + [
        Statement(generator.create_write())
        if generator.is_chosen(0.3)
        else Statement(generator.create_read(), is_ordered=True)
        for _ in range(statement_count)
    ]
