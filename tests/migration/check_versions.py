#!/usr/bin/env python3
"""Tests that `celldb db import` names the differences from the source's version, one of 13 to 18.

Each example of version_changes.toml must differ from celldb exactly if its change lies between the
source's version and 15. An import of a function with that example must then name the change.
"""

import re
import sys
import tomllib
from functools import partial
from typing import Any

import psycopg
from check_import import PAYMENTS, check_difference, create_migration
from compare_migration import DIRECTORY, Servers, create_argument_parser, run_checks

CHANGES_PATH = DIRECTORY.parents[1] / "crates/celldb/src/import/version_changes.toml"
OWN_VERSION = 15

# Scripts, the first version in which each causes a difference, and its name.
DIFFERENCES = [
    ("CREATE TABLE t AS SELECT '1_000' AS a; CREATE VIEW v AS SELECT a::int FROM t", 16, "stored_values"),
    ("CREATE VIEW v AS SELECT id::numeric ^ -18 AS unit FROM payments", 16, "numeric_power"),
    ("SELECT lo_from_bytea(0, 'a')", 17, "large_objects"),
    ("CREATE TABLE t (id int REFERENCES payments ON DELETE RESTRICT)", 18, "restrict_state"),
    (
        "CREATE FUNCTION f() RETURNS int LANGUAGE sql AS 'UPDATE payments SET id = 2 RETURNING old.id'",
        18,
        "function_bodies",
    ),
]


def get_outcome(url: str, query: str) -> object:
    with psycopg.connect(url) as connection:
        try:
            return connection.execute(f"SELECT ({query})::text".encode()).fetchall()
        except psycopg.Error as error:
            return error.sqlstate


def check_change(servers: Servers, name: str, change: dict[str, Any], is_expected: bool) -> None:
    query = change["example"]
    script = f"CREATE FUNCTION f() RETURNS text LANGUAGE plpgsql AS $$ BEGIN RETURN ({query}); END $$"
    with create_migration(servers, script) as migration, servers.create_celldb_database() as url:
        expected, actual = get_outcome(migration.source_url, query), get_outcome(url, query)
        # celldb refuses some features that are errors in version 15.
        is_same = actual == expected or (actual == "0A000" and isinstance(expected, str))
        assert is_same != is_expected, f"got {actual}, and {expected} from the source"
        if is_expected and "pattern" in change:
            migration.check_refusal(f"\ndifference {name}: ")


def check_unaffected_schema_gets_notes(servers: Servers, expected_names: set[str]) -> None:
    script = "CREATE TABLE t (power text CHECK (power ~ '^[^a]'), age int); INSERT INTO t VALUES ('b')"
    with create_migration(servers, script) as migration:
        url, messages = migration.capture_import()
        assert set(re.findall(r"(?m)^note (\w+):", messages)) == expected_names, messages
        assert servers.run_psql(url, "TABLE t") == migration.run_on_source("TABLE t")


def main() -> int:
    servers = Servers(**vars(create_argument_parser(__doc__).parse_args()))
    with psycopg.connect(servers.postgres_url) as connection:
        source_version = connection.info.server_version // 10_000
    older_version, newer_version = sorted((source_version, OWN_VERSION))
    changes = tomllib.loads(CHANGES_PATH.read_text())
    names = {name for name in changes if older_version < changes[name]["version"] <= newer_version}
    checks = {"notes": partial(check_unaffected_schema_gets_notes, servers, names)}
    for name, change in changes.items():
        if "example" in change:
            checks[name] = partial(check_change, servers, name, change, name in names)
    for script, first_version, name in DIFFERENCES:
        if source_version >= first_version:
            checks[f"difference {name}"] = partial(check_difference, servers, PAYMENTS + script, name)
    return run_checks(checks)


if __name__ == "__main__":
    sys.exit(main())
