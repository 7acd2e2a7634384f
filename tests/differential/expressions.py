"""Generates well-typed scalar expressions from templates.

`{type}` in a template stands for an expression of that type. The templates in `TOTAL_TEMPLATES`
cannot fail on the generated data, so the order of evaluation, which SQL leaves open, cannot change
the outcome of a statement.
"""

import re
from dataclasses import dataclass, field
from random import Random

SQL_TYPES = {
    "bool": "boolean",
    "int": "integer",
    "bigint": "bigint",
    "numeric": "numeric",
    "float": "double precision",
    "text": "text",
    "date": "date",
    "time": "timestamptz",
    "interval": "interval",
    "uuid": "uuid",
    "status": "status",
    "json": "jsonb",
}

LITERALS = {
    "bool": ["true", "false"],
    "int": ["0", "1", "2", "3", "5", "7", "-1", "-4", "12"],
    "bigint": ["0", "1", "2", "300", "-250", "900", "5000000000"],
    "numeric": ["0", "0.00", "1", "1.0", "9", "10.00", "-2.675", "0.095", "19.99", "1234.5"],
    "float": ["0.5", "1", "2.5", "-3.25", "1024", "NaN"],
    "text": ["", "a", "ab", "Ab", "acme", "acme_eu", "EU", "EUR", "USD", "10", "9", "Zoë", "it's"],
    "date": ["2024-01-31", "2024-02-29", "2023-12-31", "2024-03-10", "1999-07-04"],
    "time": [
        "2024-01-31 23:30:00-05",
        "2024-02-29 00:00:00+00",
        "2024-03-10 07:00:00.25+00",
        "2024-11-03 05:30:00+00",
        "1969-12-31 23:59:59.5+00",
    ],
    "interval": ["0", "1 day", "24 hours", "1 mon", "30 days", "-90 minutes", "1 year 36 hours"],
    "uuid": [f"{digit * 8}-0000-4000-8000-00000000000f" for digit in "019af"],
    "status": ["pending", "authorized", "captured"],
    "json": ["{}", '{"a": 1}', '{"a": "x", "b": [1, 2]}', '{"b": null}', '["a", 2]', "7", "null"],
}

# `{T}` is the type of the result.
GENERIC_TEMPLATES = [
    "coalesce({T}, {T})",
    "nullif({T}, {T})",
    "CASE WHEN {bool} THEN {T} ELSE {T} END",
    "CASE {int} WHEN 1 THEN {T} WHEN {int} THEN {T} END",
    "greatest({T}, {T})",
    "least({T}, {T}, {T})",
    "(ARRAY[{T}, {T}])[{int}]",
]

# `{T}` is any one type.
COMPARISON_TEMPLATES = [
    *(f"{{T}} {operator} {{T}}" for operator in ("=", "<>", "<", "<=", ">", ">=")),
    "{T} IS NULL",
    "{T} IS NOT NULL",
    "{T} IS DISTINCT FROM {T}",
    "{T} IS NOT DISTINCT FROM {T}",
    "{T} BETWEEN {T} AND {T}",
    "{T} NOT BETWEEN SYMMETRIC {T} AND {T}",
    "{T} IN ({T}, {T}, {T})",
    "{T} NOT IN ({T}, {T})",
    "{T} = ANY (ARRAY[{T}, {T}])",
    "{T} > ALL (ARRAY[{T}, {T}])",
    "({T}, {int}) >= ({T}, {int})",
    "({T}, {text}) <> ({T}, {text})",
    "({T}, {int}) IN (({T}, {int}), ({T}, {int}))",
]

TOTAL_TEMPLATES = {
    "bool": [
        "{bool} AND {bool}",
        "{bool} OR {bool}",
        "NOT {bool}",
        "{bool} IS NOT TRUE",
        "{bool} IS FALSE",
        "{bool} IS UNKNOWN",
        "{int} < {numeric}",
        "{bigint} = {int}",
        "{numeric} >= {float}",
        "{date} < {time}",
        "{text} LIKE 'a%'",
        "{text} NOT ILIKE '%E_'",
        "{text} LIKE {text} || '%'",
        "{text} ~ '^[A-Z]+$'",
        "{text} SIMILAR TO '(a|E)%'",
        "{json} @> {json}",
        "{json} ? {text}",
    ],
    "int": [
        "{int} + {int}",
        "{int} - {int}",
        "{int} * {int} % 50",
        "{int} / 2",
        "- {int}",
        "abs({int})",
        "length({text})",
        "position({text} IN {text})",
        "{bool}::int",
        "({date} - {date}) % 100",
        "extract(month FROM {time})::int",
    ],
    "bigint": ["{bigint} + {int}", "{bigint} - {bigint}", "{bigint} / 7", "{int}::bigint"],
    "numeric": [
        "{numeric} + {numeric}",
        "{numeric} - {bigint}",
        "{numeric} * {numeric}",
        "{numeric} / 3",
        "{numeric} % 7",
        "round({numeric}, 1)",
        "trunc({numeric})",
        "{int}::numeric(8, 2)",
        "extract(epoch FROM {interval})",
    ],
    "float": ["{float} + {int}", "{float} / 4", "abs({float})", "{int}::float8"],
    "text": [
        "{text} || {text}",
        "{text} || {int}",
        "concat({text}, {bool}, {numeric})",
        "upper({text})",
        "lower({text})",
        "left({text}, {int})",
        "substring({text} FROM {int} FOR 3)",
        "trim(BOTH 'a' FROM {text})",
        "{text}::varchar(2)::text",
        "{text}::char(4)::text",
        "{numeric}::text",
        "{status}::text",
        "{json} ->> 'a'",
        "to_char({time}, 'YYYY-MM')",
    ],
    "date": ["{date} + {int}", "{time}::date", "({time} AT TIME ZONE 'Asia/Tokyo')::date"],
    "time": [
        "{time} + {interval}",
        "{time} - {interval}",
        "date_trunc('month', {time})",
        "{date}::timestamptz",
    ],
    "interval": ["{interval} + {interval}", "{interval} / 2", "{time} - {time}", "- {interval}"],
    "uuid": ["md5({text})::uuid"],
    "status": ["{status}::text::status"],
    "json": ["{json} -> 'b'", "{json} || {json}", "jsonb_build_object('a', {int}, 'c', {text})"],
}

# Used only at the root of an expression that is evaluated for one row.
FALLIBLE_TEMPLATES = [
    "{int} / {int}",
    "{bigint} % {bigint}",
    "{numeric} / {numeric}",
    "{int} * 1000000000",
    "{bigint}::int",
    "{numeric}::numeric(3, 1)",
    "{numeric}::smallint",
    "{float}::int",
    "{text}::int",
    "{text}::boolean",
    "{text}::status",
    "{json}::int",
    "substr({text}, 1, {int})",
]

# Equal values of these types can print differently, so a value that is chosen among equal ones
# (by GROUP BY, DISTINCT, min or max) is normalized first.
NORMALIZATION_TEMPLATES = {
    "numeric": "round({}, 2)",
    "interval": "justify_interval({})",
    "float": "({} + 0)",
    "text": "{}::text",
}

PLACEHOLDER = re.compile(r"\{(\w+)\}")


@dataclass(frozen=True)
class Column:
    reference: str
    type_name: str


Scope = list[Column]


@dataclass
class ExpressionGenerator:
    """Generates the expressions of one statement, and collects its parameters."""

    random: Random
    has_parameters: bool = False
    parameters: list[str | None] = field(default_factory=list)

    def choose_type(self) -> str:
        return self.random.choice([*SQL_TYPES, "int", "numeric", "text"])

    def generate_untyped_literal(self, type_name: str) -> str:
        value = None if self.random.random() < 0.08 else self.random.choice(LITERALS[type_name])
        if self.has_parameters and self.random.random() < 0.5:
            self.parameters.append(value)
            return f"${len(self.parameters)}"
        return "NULL" if value is None else "'{}'".format(value.replace("'", "''"))

    def generate_literal(self, type_name: str) -> str:
        if type_name in ("bool", "int") and self.random.random() < 0.7:
            return f"({self.random.choice(LITERALS[type_name])})"
        return f"{self.generate_untyped_literal(type_name)}::{SQL_TYPES[type_name]}"

    def generate(self, type_name: str, scope: Scope, depth: int = 2) -> str:
        if depth == 0 or self.random.random() < 0.3:
            columns = [column for column in scope if column.type_name == type_name]
            if columns and self.random.random() < 0.75:
                return self.random.choice(columns).reference
            return self.generate_literal(type_name)
        if type_name == "bool" and self.random.random() < 0.5:
            template = self.random.choice(COMPARISON_TEMPLATES)
            template = template.replace("{T}", f"{{{self.choose_type()}}}")
        elif self.random.random() < 0.25:
            template = self.random.choice(GENERIC_TEMPLATES).replace("{T}", f"{{{type_name}}}")
        else:
            template = self.random.choice(TOTAL_TEMPLATES[type_name])
        return self.expand_template(template, scope, depth - 1)

    def generate_normalized(self, type_name: str, scope: Scope, depth: int = 1) -> str:
        expression = self.generate(type_name, scope, depth)
        return NORMALIZATION_TEMPLATES.get(type_name, "{}").format(expression)

    def generate_fallible(self, scope: Scope) -> str:
        return self.expand_template(self.random.choice(FALLIBLE_TEMPLATES), scope, 1)

    def generate_index_condition(self, scope: Scope) -> str:
        """Returns a comparison of a bare column with constants, which an index can serve."""
        column = self.random.choice(scope)
        operator = self.random.choice(["=", "=", "<", "<=", ">", ">=", "<>"])
        template = self.random.choice(
            [f"{operator} {{}}"] * 3 + ["IN ({}, {})", "BETWEEN {} AND {}"]
        )
        generate = self.random.choice([self.generate_untyped_literal, self.generate_literal])
        constants = [generate(column.type_name) for _ in range(template.count("{}"))]
        return f"{column.reference} {template.format(*constants)}"

    def expand_template(self, template: str, scope: Scope, depth: int) -> str:
        expansion = PLACEHOLDER.sub(lambda match: self.generate(match[1], scope, depth), template)
        return f"({expansion})"
