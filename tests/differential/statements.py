"""Generates queries and writes whose result PostgreSQL defines exactly."""

from collections.abc import Callable
from dataclasses import dataclass

from expressions import Column, ExpressionGenerator, Scope

SCHEMA = """
    CREATE TYPE status AS ENUM ('pending', 'authorized', 'captured');
    CREATE TABLE accounts (
        id integer PRIMARY KEY, name varchar(8) UNIQUE, currency char(7), is_open boolean,
        balance numeric(12, 2) DEFAULT 5 CHECK (balance > -100), rate double precision, day date
    );
    CREATE TABLE payments (
        id integer PRIMARY KEY, account_id integer REFERENCES accounts ON DELETE CASCADE,
        amount numeric, fee bigint NOT NULL DEFAULT 0, state status, due timestamptz, memo text
    );
    CREATE TABLE events (
        id integer PRIMARY KEY, payment_id integer REFERENCES payments ON DELETE SET NULL,
        token uuid, delay interval, payload jsonb, attempt integer
    );
    CREATE INDEX ON accounts (currency, balance DESC);
    CREATE INDEX ON accounts (lower(name)) WHERE is_open;
    CREATE INDEX ON payments (account_id, due);
    CREATE INDEX ON payments (amount);
    CREATE INDEX ON payments (state, memo);
    CREATE INDEX ON events (delay);
    CREATE UNIQUE INDEX ON events (token, attempt);
"""

TABLES = {
    "accounts": "id:int name:text currency:text is_open:bool balance:numeric rate:float day:date",
    "payments": "id:int account_id:int amount:numeric fee:bigint state:status due:time memo:text",
    "events": "id:int payment_id:int token:uuid delay:interval payload:json attempt:int",
}
# Whether a change of these columns in several rows fails can depend on the order of the rows.
KEY_COLUMNS = {"id", "name", "token", "attempt", "account_id", "payment_id"}
MAX_ID = 25

AGGREGATE_TEMPLATES = [
    "count(*)",
    "count({text})",
    "count(DISTINCT {numeric})",
    "sum({int})",
    "sum({bigint})",
    "sum({numeric})",
    "sum({interval})",
    "avg({int})",
    "avg({numeric})",
    "bool_and({bool})",
    "bool_or({bool})",
]
ORDERED_TYPES = ["int", "bigint", "numeric", "float", "text", "date", "time", "interval", "status"]
FRAMES = [
    "",
    "ROWS BETWEEN 1 PRECEDING AND CURRENT ROW",
    "ROWS BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING",
    "ROWS BETWEEN 2 PRECEDING AND 1 FOLLOWING EXCLUDE CURRENT ROW",
    "GROUPS BETWEEN 1 FOLLOWING AND 2 FOLLOWING",
]
TRANSACTION_COMMANDS = ["BEGIN", "SAVEPOINT retry", "ROLLBACK TO retry", "ROLLBACK"] + [
    "COMMIT"
] * 4


@dataclass(frozen=True)
class Statement:
    sql: str
    # `None` selects the simple query protocol.
    parameters: list[str | None] | None = None
    is_ordered: bool = False
    # Set for a write of several rows, which may violate several constraints in either order.
    has_unordered_errors: bool = False


def list_columns(table: str, alias: str = "") -> Scope:
    prefix = f"{alias}." if alias else ""
    pairs = (column.split(":") for column in TABLES[table].split())
    return [Column(prefix + name, type_name) for name, type_name in pairs]


@dataclass
class StatementGenerator(ExpressionGenerator):
    """Generates one statement."""

    alias_count: int = 0

    def build_statement(self, sql: str, **options: bool) -> Statement:
        return Statement(sql, self.parameters if self.has_parameters else None, **options)

    def repeat(self, generate: Callable[[], str], max_count: int) -> str:
        return ", ".join(generate() for _ in range(self.random.randint(1, max_count)))

    def create_alias(self) -> str:
        self.alias_count += 1
        return f"t{self.alias_count}"

    def generate_relation(self) -> tuple[str, Scope]:
        table, alias = self.random.choice(list(TABLES)), self.create_alias()
        if self.random.random() < 0.8:
            return f"{table} AS {alias}", list_columns(table, alias)
        inner, type_name = list_columns(table), self.choose_type()
        value = self.generate(type_name, inner)
        sql = f"(SELECT *, {value} AS extra FROM {table} WHERE {self.generate_condition(inner, 0)})"
        return f"{sql} AS {alias}", [
            *list_columns(table, alias),
            Column(f"{alias}.extra", type_name),
        ]

    def generate_from(self) -> tuple[str, Scope]:
        sql, scope = self.generate_relation()
        for _ in range(self.random.choice([0, 0, 1, 1, 2])):
            relation, columns = self.generate_relation()
            kind = self.random.choice(["JOIN", "LEFT JOIN", "LEFT JOIN", "RIGHT JOIN", "FULL JOIN"])
            condition = self.generate_equality(scope, columns)
            scope = scope + columns
            if self.random.random() < 0.3:
                condition += f" AND {self.generate('bool', scope, 1)}"
            sql += f" {kind} {relation} ON {condition}"
        return sql, scope

    def generate_equality(self, left: Scope, right: Scope) -> str:
        """Compares table columns only, which PostgreSQL requires of a full join."""
        pairs = [
            f"{first.reference} = {second.reference}"
            for first in left
            for second in right
            if first.type_name == second.type_name
            and "extra" not in first.reference + second.reference
        ]
        return self.random.choice(pairs)

    def generate_condition(self, scope: Scope, subquery_depth: int = 1) -> str:
        choice = self.random.random()
        if choice < 0.4:
            return self.generate_index_condition(scope)
        if choice < 0.75 or subquery_depth == 0:
            return self.generate("bool", scope)
        relation, columns = self.generate_relation()
        condition = self.generate_condition(scope + columns, subquery_depth - 1)
        if choice < 0.85:
            negation = self.random.choice(["", "NOT "])
            condition = f"{self.generate_equality(scope, columns)} AND ({condition})"
            return f"{negation}EXISTS (SELECT FROM {relation} WHERE {condition})"
        type_name = self.random.choice(columns).type_name
        operator = self.random.choice(["IN", "NOT IN", "< ANY", ">= ALL"])
        left, right = self.generate(type_name, scope, 1), self.generate(type_name, columns, 1)
        return f"{left} {operator} (SELECT {right} FROM {relation} WHERE {condition})"

    def generate_value(self, scope: Scope) -> str:
        if self.random.random() < 0.9:
            return self.generate(self.choose_type(), scope)
        relation, columns = self.generate_relation()
        condition = self.generate_equality(scope, columns)
        return f"(SELECT {self.generate_aggregate(columns)} FROM {relation} WHERE {condition})"

    def generate_aggregate(self, scope: Scope, *, is_window: bool = False) -> str:
        choice = self.random.random()
        if choice < 0.3:
            value = self.generate_normalized(self.random.choice(ORDERED_TYPES), scope)
            call = f"{self.random.choice(['min', 'max'])}({value})"
        elif choice < 0.45 and not is_window:
            name = self.random.choice(["array_agg", "jsonb_agg"])
            value = self.generate(self.choose_type(), scope, 1)
            call = f"{name}({value} ORDER BY {self.generate_total_order(scope)})"
        else:
            templates = [t for t in AGGREGATE_TEMPLATES if not (is_window and "DISTINCT" in t)]
            call = self.expand_template(self.random.choice(templates), scope, 1)[1:-1]
        if self.random.random() < 0.2:
            call += f" FILTER (WHERE {self.generate('bool', scope, 1)})"
        return call

    def generate_sort_key(self, scope: Scope) -> str:
        direction = self.random.choice(["", "", " DESC", " NULLS FIRST", " DESC NULLS LAST"])
        return self.random.choice(scope).reference + direction

    def generate_total_order(self, scope: Scope) -> str:
        ids = [column.reference for column in scope if column.reference.endswith(".id")]
        return ", ".join([self.repeat(lambda: self.generate_sort_key(scope), 2), *ids])

    def generate_window_call(self, scope: Scope) -> str:
        partition = self.random.choice(["", f"PARTITION BY {self.random.choice(scope).reference}"])
        choice = self.random.random()
        if choice < 0.3:
            ranking = self.random.choice(
                ["rank()", "dense_rank()", "percent_rank()", "cume_dist()"]
            )
            call = ranking if choice < 0.15 else self.generate_aggregate(scope, is_window=True)
            return f"{call} OVER ({partition} ORDER BY {self.generate_sort_key(scope)})"
        if choice < 0.6:
            template = self.random.choice(
                ["row_number()", "ntile(3)", "lag({})", "lead({}, 2)", "last_value({})"]
            )
            values = (
                self.generate(self.choose_type(), scope, 1) for _ in range(template.count("{"))
            )
            call = template.format(*values)
        else:
            call = self.generate_aggregate(scope, is_window=True)
        order, frame = self.generate_total_order(scope), self.random.choice(FRAMES)
        return f"{call} OVER ({partition} ORDER BY {order} {frame})"

    def generate_single_row_query(self) -> Statement:
        table = self.random.choice(list(TABLES))
        scope = list_columns(table)
        is_fallible = self.random.random() < 0.4
        value = (
            self.generate_fallible(scope)
            if is_fallible
            else self.generate(self.choose_type(), scope, 3)
        )
        offset = self.random.randint(0, 3)
        row = f"(SELECT * FROM {table} ORDER BY id LIMIT 1 OFFSET {offset}) AS chosen"
        return self.build_statement(
            f"SELECT {value} FROM (VALUES (0)) AS one LEFT JOIN {row} ON true"
        )

    def generate_sorted_query(self) -> Statement:
        source, scope = self.generate_from()
        generate_item = self.random.choice([self.generate_value] * 2 + [self.generate_window_call])
        items = self.repeat(lambda: generate_item(scope), 3)
        order = self.generate_total_order(scope)
        distinct = f"DISTINCT ON ({order.split()[0].rstrip(',')}) " * (self.random.random() < 0.15)
        limit = self.random.choice(["", "", "LIMIT 5", "LIMIT 3 OFFSET 2"])
        condition = self.generate_condition(scope)
        sql = f"SELECT {distinct}{items} FROM {source} WHERE {condition} ORDER BY {order} {limit}"
        return self.build_statement(sql, is_ordered=True)

    def generate_grouped_query(self) -> Statement:
        source, scope = self.generate_from()
        key_count = self.random.randint(0, 2)
        keys = [
            self.generate_normalized(self.random.choice(scope).type_name, scope)
            for _ in range(key_count)
        ]
        items = ", ".join([*keys, self.repeat(lambda: self.generate_aggregate(scope), 3)])
        grouping = ["", "GROUP BY 1", "GROUP BY 2, 1"][key_count]
        having = self.random.choice(["", "", "HAVING count(*) > 1"])
        condition = self.generate_condition(scope)
        return self.build_statement(
            f"SELECT {items} FROM {source} WHERE {condition} {grouping} {having}"
        )

    def generate_set_operation(self) -> Statement:
        type_names = [self.choose_type() for _ in range(self.random.randint(1, 2))]

        def generate_branch() -> str:
            relation, scope = self.generate_relation()
            items = ", ".join(self.generate_normalized(name, scope) for name in type_names)
            distinct = self.random.choice(["", "DISTINCT "])
            return (
                f"SELECT {distinct}{items} FROM {relation} WHERE {self.generate_condition(scope)}"
            )

        sql = generate_branch()
        for _ in range(self.random.randint(1, 2)):
            operator = self.random.choice(["UNION", "INTERSECT", "EXCEPT"])
            sql += f" {operator}{self.random.choice(['', ' ALL'])} {generate_branch()}"
        if self.random.random() < 0.3:
            sql = (
                f"WITH combined AS ({sql}) SELECT *, (SELECT count(*) FROM combined) FROM combined"
            )
        return self.build_statement(sql)

    def generate_stored_value(self, column: Column, scope: Scope) -> str:
        """Returns a value that keeps stored numbers small, so that later arithmetic is total."""
        if column.reference in ("id", "account_id", "payment_id"):
            return str(self.random.randint(1, MAX_ID))
        if self.random.random() < 0.05:
            return "DEFAULT"
        if not scope or column.type_name in ("interval", "time", "date", "json"):
            return self.generate_untyped_literal(column.type_name)
        value = self.generate(column.type_name, scope, 1)
        bounds = {"int": "{} % 20", "numeric": "round({} % 2000, 3)", "text": "left({}, 4)"}
        return bounds.get(column.type_name, "{}").format(value)

    def generate_assignments(self, columns: Scope, scope: Scope) -> str:
        targets = self.random.sample(columns, self.random.randint(1, 2))
        return ", ".join(f"{c.reference} = {self.generate_stored_value(c, scope)}" for c in targets)

    def generate_returning(self, scope: Scope) -> str:
        if self.random.random() < 0.5:
            return self.random.choice(["", "RETURNING *"])
        return f"RETURNING {self.generate_value(scope)}"

    def generate_insert(self) -> Statement:
        table = self.random.choice(list(TABLES))
        columns, scope = list_columns(table), list_columns(table, "target")
        rows = self.repeat(
            lambda: "({})".format(", ".join(self.generate_stored_value(c, []) for c in columns)), 2
        )
        conflict = self.random.choice(["", "ON CONFLICT DO NOTHING", "ON CONFLICT (id) DO UPDATE"])
        if conflict.endswith("UPDATE"):
            both = scope + list_columns(table, "excluded")
            conflict += f" SET {self.generate_assignments(columns[1:], both)}"
            if self.random.random() < 0.5:
                conflict += f" WHERE {self.generate('bool', both, 1)}"
        returning = self.generate_returning(scope)
        return self.build_statement(
            f"INSERT INTO {table} AS target VALUES {rows} {conflict} {returning}"
        )

    def generate_update(self) -> Statement:
        table = self.random.choice(list(TABLES))
        columns, scope = list_columns(table), list_columns(table, "target")
        source, is_single_row = "", self.random.random() < 0.4
        if is_single_row:
            condition = f"target.id = {self.random.randint(1, MAX_ID)}"
        else:
            columns = [column for column in columns if column.reference not in KEY_COLUMNS]
            condition = self.generate_condition(scope)
            if self.random.random() < 0.4:
                relation, joined = self.generate_relation()
                source, scope = f"FROM {relation}", scope + joined
                condition = f"{joined[0].reference} = target.id + 1 AND ({condition})"
        assignments, returning = (
            self.generate_assignments(columns, scope),
            self.generate_returning(scope),
        )
        sql = f"UPDATE {table} AS target SET {assignments} {source} WHERE {condition} {returning}"
        return self.build_statement(sql, has_unordered_errors=not is_single_row)

    def generate_delete(self) -> Statement:
        table = self.random.choice(list(TABLES))
        scope = list_columns(table, "target")
        condition = (
            f"target.id % 5 = {self.random.randint(0, 4)} AND ({self.generate_condition(scope)})"
        )
        sql = f"DELETE FROM {table} AS target WHERE {condition}"
        if self.random.random() < 0.3:
            counts = f"(SELECT count(*) FROM deleted), (SELECT count(*) FROM {table})"
            return self.build_statement(f"WITH deleted AS ({sql} RETURNING *) SELECT {counts}")
        return self.build_statement(f"{sql} {self.generate_returning(scope)}")

    def generate_statement(self) -> Statement:
        weights: dict[Callable[[], Statement], int] = {
            self.generate_single_row_query: 15,
            self.generate_sorted_query: 20,
            self.generate_grouped_query: 12,
            self.generate_set_operation: 8,
            self.generate_insert: 25,
            self.generate_update: 10,
            self.generate_delete: 3,
            lambda: Statement(self.random.choice(TRANSACTION_COMMANDS)): 7,
        }
        return self.random.choices(list(weights), list(weights.values()))[0]()
