#!/usr/bin/env python3
"""Runs generated statements on generated partitioned tables, on celldb and on PostgreSQL.

check_partitions.py CELLDB_URL POSTGRES_URL [--seeds N]
"""

import argparse
import itertools
import random
import sys
from collections.abc import Iterator

import psycopg
from psycopg.rows import TupleRow

COLUMNS = ("a", "b", "c")
MAX_VALUE = 12
STATEMENTS_PER_SEED = 150
LIST_ROWS = "SELECT tableoid::regclass::text, * FROM parts ORDER BY id"


def generate_bounds(generator: random.Random, strategy: str, key_count: int) -> list[str]:
    """Returns disjoint bounds, which may leave gaps."""
    if strategy == "HASH":
        pairs = generator.choice([[(2, 0), (4, 1), (4, 3)], [(3, 0), (3, 1), (3, 2)]])
        return [f"FOR VALUES WITH (MODULUS {m}, REMAINDER {r})" for m, r in pairs]
    if strategy == "LIST":
        values = generator.sample([*map(str, range(MAX_VALUE)), "NULL"], 9)
        bounds = [f"FOR VALUES IN ({', '.join(values[start::3])})" for start in range(3)]
    else:
        rests = [", MINVALUE", ", 5", ", MAXVALUE"] if key_count == 2 else [""]
        points = [f"{value}{rest}" for value in range(MAX_VALUE) for rest in rests]
        points = [", ".join(["MINVALUE"] * key_count), *points, ", ".join(["MAXVALUE"] * key_count)]
        limits = [points[index] for index in sorted(generator.sample(range(len(points)), 5))]
        ranges = generator.sample(list(itertools.pairwise(limits)), 3)
        bounds = [f"FOR VALUES FROM ({lower}) TO ({upper})" for lower, upper in ranges]
    return [*bounds, "DEFAULT"]


def generate_tables(generator: random.Random, name: str, head: str, depth: int) -> Iterator[str]:
    if depth == 2 or (depth == 1 and generator.random() < 0.6):
        yield head
        if generator.random() < 0.2:
            yield f"CREATE INDEX ON {name} ({generator.choice(COLUMNS)}, id)"
        return
    strategy = generator.choice(["RANGE", "RANGE", "LIST", "HASH"])
    keys = generator.sample(
        [*COLUMNS, "(a + b)"], 1 if strategy == "LIST" else generator.randint(1, 2)
    )
    yield f"{head} PARTITION BY {strategy} ({', '.join(keys)})"
    for number, bound in enumerate(generate_bounds(generator, strategy, len(keys))):
        child = f"{name}_{number}"
        child_head = f"CREATE TABLE {child} PARTITION OF {name} {bound}"
        yield from generate_tables(generator, child, child_head, depth + 1)


def generate_condition(generator: random.Random, depth: int = 0) -> str:
    if depth < 2 and generator.random() < 0.55:
        terms = [generate_condition(generator, depth + 1) for _ in range(2)]
        return "(" + generator.choice([" AND ", " AND ", " OR "]).join(terms) + ")"
    left, other = generator.sample([*COLUMNS, "(a + b)"], 2)
    literals = [*map(str, range(MAX_VALUE)), "NULL::int", "3::bigint", "(SELECT 4)", "x", "x"]
    first, second = generator.choices(literals, k=2)
    operator = generator.choice(["<", "<=", ">", ">="])
    return generator.choice(
        [
            *[f"{left} = {first}", f"{left} {operator} {first}"] * 2,
            f"{first} {operator} {left}",
            f"{left} <> {first}",
            f"{left} {operator} 4.5",
            f"{left} IN ({first}, {second})",
            f"{left} = ANY (ARRAY[{first}, {second}])",
            f"{left} BETWEEN {first} AND {second}",
            f"({left}, {other}) {operator} ({first}, {second})",
            f"{left} IS NULL",
            f"{left} IS NOT NULL",
            f"{left} IS NOT DISTINCT FROM {first}",
        ]
    )


def generate_statement(generator: random.Random) -> str:
    condition, column = generate_condition(generator), generator.choice(COLUMNS)
    order = f"{column} {generator.choice(['ASC', 'DESC', 'ASC NULLS FIRST'])}, id"
    one, many = f"(VALUES ({generator.randrange(MAX_VALUE)})) v (x)", "generate_series(2, 9, 3) x"
    moved = f"{column} = (coalesce({column}, 0) + x) % {MAX_VALUE}"
    return generator.choice(
        [
            f"SELECT id FROM parts, {one} WHERE {condition} ORDER BY id",
            f"SELECT id FROM parts, {one} WHERE {condition} ORDER BY {order} LIMIT 7 OFFSET 2",
            f"SELECT id FROM parts, {one} WHERE {condition} ORDER BY {order} FOR UPDATE OF parts",
            f"SELECT x, id FROM {many} LEFT JOIN parts ON {condition} ORDER BY x, id",
            f"SELECT x, (SELECT sum(id) FROM parts WHERE {condition}) FROM {many} ORDER BY x",
            (
                f"SELECT x, ARRAY(SELECT id FROM parts WHERE {condition} ORDER BY {order} LIMIT 3)"
                f" FROM {many} ORDER BY x"
            ),
            f"SELECT {column}, count(*) FROM parts, {one} WHERE {condition} GROUP BY 1 ORDER BY 1",
            f"SELECT min({column}), max(id) FROM parts, {one} WHERE {condition}",
            f"SELECT p.id, q.id FROM parts p JOIN parts q ON q.{column} = p.id ORDER BY 1, 2",
            f"UPDATE parts SET {moved} FROM {one} WHERE {condition}",
            f"DELETE FROM parts USING {one} WHERE {condition} AND id % 9 = x",
        ]
    )


def generate_script(seed: int) -> Iterator[str]:
    generator = random.Random(seed)
    yield "DROP TABLE IF EXISTS parts"
    yield from generate_tables(
        generator, "parts", "CREATE TABLE parts (id int, a int, b int, c int)", 0
    )
    for _ in range(generator.randint(0, 3)):
        yield f"CREATE INDEX ON parts ({generator.choice(COLUMNS)} {generator.choice(['', 'DESC'])}, id)"
    values = [*map(str, range(MAX_VALUE)), "NULL"]
    row_count = generator.choice([200, 3000])
    rows = (
        f"({number}, {', '.join(generator.choices(values, k=3))})" for number in range(row_count)
    )
    yield f"INSERT INTO parts VALUES {', '.join(rows)}"
    yield from (generate_statement(generator) for _ in range(STATEMENTS_PER_SEED))
    yield LIST_ROWS


def get_outcome(connection: psycopg.Connection[TupleRow], statement: str) -> object:
    cursor = connection.execute(statement.encode())
    return cursor.fetchall() if cursor.description else cursor.statusmessage


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("urls", nargs=2)
    parser.add_argument("--seeds", type=int, default=10)
    arguments = parser.parse_args()
    celldb, postgres = (psycopg.connect(url, autocommit=True) for url in arguments.urls)
    # The expected answers must not depend on pruning.
    postgres.execute("SET enable_partition_pruning = off; SET jit = off")
    for seed in range(arguments.seeds):
        for statement in generate_script(seed):
            actual, expected = get_outcome(celldb, statement), get_outcome(postgres, statement)
            if actual != expected:
                sys.exit(
                    f"seed {seed}: {statement:.500}\n{actual!s:.300}\nexpected {expected!s:.300}"
                )
    for connection in (celldb, postgres):
        connection.execute("DROP TABLE parts")
    print(f"{arguments.seeds * STATEMENTS_PER_SEED} generated statements have the same outcomes")


if __name__ == "__main__":
    main()
