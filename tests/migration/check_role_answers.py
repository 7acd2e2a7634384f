#!/usr/bin/env python3
"""Tests that each role's own session gets the same answers from a database and from each kind of copy.

The owner and the read-only user have other names in a copy, so the outcomes are compared by position.
"""

import sys
import uuid
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from functools import partial
from urllib.parse import urlsplit

import psycopg
from check_export import capture_load
from check_import import create_migration
from compare_migration import Servers, create_argument_parser, run_checks, run_command
from generated_schemas import get_outcome

PASSWORD = "a-password-for-the-test"
ORDERS = """CREATE TABLE orders (id int, store int); INSERT INTO orders VALUES (1, 1), (2, 2), (3, 3);
    GRANT SELECT ON orders TO PUBLIC; ALTER TABLE orders ENABLE ROW LEVEL SECURITY;"""
USERS = """CREATE SCHEMA auth; GRANT USAGE ON SCHEMA auth TO PUBLIC;
    CREATE TABLE auth.users (id int, login text); INSERT INTO auth.users VALUES (1, '{ada}'), (2, '{bob}');
    CREATE TABLE users (id int, parent_id int, iban text);
    INSERT INTO users VALUES (1, 2, 'of ada'), (2, 2, 'of bob'), (3, 1, 'of nobody');
    GRANT SELECT ON auth.users, users TO PUBLIC; ALTER TABLE users ENABLE ROW LEVEL SECURITY;"""
NOTES = """CREATE EXTENSION citext; CREATE TABLE labels (label citext); INSERT INTO labels VALUES ('Secret');
    CREATE TABLE notes (label citext, is_secret bool GENERATED ALWAYS AS (label = 'secret') STORED);
    INSERT INTO notes VALUES ('SECRET'), ('Open'); GRANT SELECT ON notes, labels TO PUBLIC;"""
CITEXT_TESTS = """label = 'secret', 'secret' <> label, label LIKE 's' || '%', label NOT LIKE 's%' ESCAPE '!',
    label ~ '^s', label IN ('secret', 'a'), label NOT IN ('secret'), label IN (TABLE labels),
    label NOT IN (TABLE labels), label = ANY ('{{secret}}'), label BETWEEN 'r' AND 't' AND true,
    label IS DISTINCT FROM 'secret', label = 'secret'::text, label SIMILAR TO 's%',
    CASE label WHEN 'secret' THEN 1 WHEN 'open' THEN 2 END, label NOT LIKE ALL ('{{s%}}'),
    nullif(label, 'secret'), nullif(nullif('secret', label), 'SECRET') IS NULL, (label, 1) = ('secret', 1),
    (ROW(1, label)) > ((1, 'p')), (label, 1) NOT IN (('secret', 1), ('open', 2)),
    (nullif(label, 'open'), 1) IS DISTINCT FROM (NULL, 1), (label, 1) BETWEEN ('r', 1) AND ('t', 1),
    (SELECT min(word) || max(word) FILTER (WHERE true) FROM (VALUES (label), ('a'), ('b')) words (word))"""


@dataclass(frozen=True)
class Case:
    """`{ada}` and `{bob}` are roles that can log in."""

    script: str
    statements: list[str]
    # `pg_dump` has no settings.
    has_settings: bool = False
    # It uses the read-only user, or a membership in the owner.
    needs_celldb: bool = False
    # Part of the error with which PostgreSQL must refuse the export.
    load_error: str = ""


CASES = {
    "settings_of_roles": Case(
        f"""{ORDERS} CREATE POLICY own_store ON orders USING (store = current_setting('app.store', true)::int);
        ALTER DATABASE :"DBNAME" SET app.region = 'east'; ALTER ROLE {{ada}} SET app.region = 'west';
        ALTER ROLE {{ada}} SET app.store = 2; ALTER ROLE {{ada}} SET timezone = 'Asia/Tokyo';
        ALTER ROLE CURRENT_USER IN DATABASE :"DBNAME" SET app.store = 3;
        ALTER ROLE CURRENT_USER IN DATABASE :"DBNAME" SET app.region = 'north'""",
        ["TABLE orders", "SHOW timezone", "SELECT current_setting('app.region')"],
        has_settings=True,
    ),
    "default_role": Case(
        f"""{ORDERS} CREATE POLICY own_store ON orders TO {{bob}} USING (store = 2); GRANT {{bob}} TO {{ada}};
        CREATE POLICY other_store ON orders TO {{ada}} USING (store = 1); ALTER ROLE {{ada}} SET role = {{bob}};
        ALTER ROLE CURRENT_USER IN DATABASE :"DBNAME" SET role = {{ada}}""",
        ["TABLE orders"],
        has_settings=True,
        needs_celldb=True,
    ),
    "schemas_of_roles": Case(
        """CREATE TABLE payments AS SELECT 'public' AS location;
        CREATE SCHEMA {ada} AUTHORIZATION {ada}; CREATE TABLE {ada}.payments AS SELECT 'ada' AS location;
        CREATE SCHEMA :"USER"; CREATE TABLE payments AS SELECT 'owner' AS location;
        CREATE TABLE public.fees AS SELECT 'public' AS location; CREATE TABLE fees AS SELECT 'owner' AS location;
        GRANT SELECT ON public.payments, {ada}.payments, public.fees TO PUBLIC;
        CREATE FUNCTION public.get_location() RETURNS text SET search_path = "$user", public
            LANGUAGE sql AS 'TABLE payments'""",
        [
            "TABLE payments",
            "TABLE fees",
            "SELECT get_location() WHERE current_user !~ '_readonly$'",
            "SET ROLE {ada}",
            "TABLE payments",
        ],
        has_settings=True,
    ),
    "shared_schema_of_owner": Case(
        """CREATE TABLE fees AS SELECT 'public' AS location;
        CREATE SCHEMA :"USER"; GRANT USAGE ON SCHEMA :"USER" TO {ada}; CREATE TABLE fees AS SELECT 'owner' AS location;
        GRANT SELECT ON fees, public.fees TO PUBLIC;
        CREATE FUNCTION public.get_location() RETURNS text SET search_path = "$user", public
            LANGUAGE sql AS 'TABLE fees';
        GRANT CREATE ON SCHEMA public TO {ada}; SET ROLE {ada};
        CREATE FUNCTION read_as_ada() RETURNS text SECURITY DEFINER LANGUAGE sql AS 'TABLE fees'; RESET ROLE;
        CREATE MATERIALIZED VIEW public.locations AS SELECT read_as_ada()""",
        [
            "TABLE locations",
            "TABLE fees",
            "SELECT get_location()",
            "SET ROLE {ada}",
            "TABLE fees",
            "SELECT get_location()",
        ],
        has_settings=True,
        load_error="would let other roles than the owner find",
    ),
    "read_only_user": Case(
        f"""{ORDERS} CREATE POLICY all_stores ON orders USING (true);
        SELECT current_database() || '_readonly' AS reader \\gset
        CREATE POLICY some_stores ON orders AS RESTRICTIVE TO :"reader"
            USING (store > current_setting('app.store')::int);
        ALTER ROLE :"reader" SET app.store = 1; GRANT :"USER" TO {{bob}};
        CREATE SCHEMA :"reader"; CREATE TABLE :"reader".fees AS SELECT 1; CREATE TABLE fees AS SELECT 2""",
        ["TABLE orders", "TABLE fees"],
        has_settings=True,
        needs_celldb=True,
    ),
    "policy_with_namesake": Case(
        f"""{USERS} CREATE POLICY own_row ON users USING (EXISTS (SELECT FROM auth.users
            WHERE auth.users.id = public.users.id AND login = current_user AND iban <> ''));
        ALTER TABLE users RENAME iban TO account""",
        ["TABLE users"],
    ),
    "policy_after_rename_to_inner_name": Case(
        f"""{USERS} CREATE POLICY own_row ON users USING (EXISTS (
            SELECT FROM auth.users logins WHERE logins.id = users.id AND login = current_user));
        CREATE POLICY child ON users USING (EXISTS (
            WITH logins AS (TABLE auth.users) SELECT FROM logins WHERE id = parent_id AND login = current_user));
        ALTER TABLE users RENAME TO logins; ALTER TABLE logins RENAME parent_id TO login""",
        ["TABLE logins"],
    ),
    "policy_reads_own_table": Case(
        f"""{USERS} GRANT INSERT ON users TO PUBLIC; CREATE POLICY reading ON users FOR SELECT USING (true);
        CREATE POLICY adding ON users FOR INSERT
            WITH CHECK (parent_id IN (SELECT users.id FROM users WHERE iban LIKE 'of%'));
        ALTER TABLE users RENAME TO members; ALTER TABLE members RENAME id TO number""",
        [
            "BEGIN",
            "INSERT INTO members VALUES (8, 1, '') RETURNING number",
            "INSERT INTO members VALUES (9, 9, 'of') RETURNING number",
            "ROLLBACK",
        ],
    ),
    "citext": Case(
        f"""{NOTES} CREATE VIEW tests (a, b, c, d, e, f, g, h, i, j, k, l, m, n, o, p, q, r, s, t, u, v, w, x) AS
            SELECT {CITEXT_TESTS} FROM notes; GRANT SELECT ON tests TO PUBLIC;
        CREATE VIEW matches AS SELECT label, (label, 1) IN (SELECT label, 1 FROM labels) AS is_listed,
            (1, label) = (SELECT 1, label FROM labels) AS is_equal FROM notes FULL JOIN labels USING (label);
        GRANT SELECT ON matches TO PUBLIC;
        CREATE FUNCTION is_hidden(label citext, other citext) RETURNS bool RETURN label = 'secret' AND $2 = 'open';
        CREATE FUNCTION refuse() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RAISE check_violation; END';
        CREATE TRIGGER refuse BEFORE INSERT ON labels FOR EACH ROW WHEN (NEW.label = 'secret')
            EXECUTE FUNCTION refuse();
        ALTER TABLE notes ENABLE ROW LEVEL SECURITY; CREATE POLICY hide ON notes USING (label <> 'secret')""",
        [
            "TABLE notes",
            "TABLE tests",
            "TABLE matches ORDER BY 1",
            "SELECT is_hidden('SECRET', 'OPEN')",
            "INSERT INTO labels VALUES ('SECRET')",
        ],
    ),
}


@dataclass(frozen=True)
class Audit:
    servers: Servers
    case: Case
    roles: dict[str, str]

    def run_db_command(self, *arguments: str) -> str:
        return run_command(self.servers.celldb, "db", "--config", self.servers.config, *arguments).strip()

    def format_roles(self) -> str:
        return "".join(f"CREATE USER {role};" for role in self.roles.values())

    def list_outcomes(self, url: str) -> dict[str, list[str]]:
        """Returns the outcomes by user. PostgreSQL has no read-only user."""
        passwords = "".join(f"ALTER ROLE {role} PASSWORD '{PASSWORD}';" for role in self.roles.values())
        self.servers.run_psql(url, f"SET ROLE NONE; {passwords}")
        conninfos = {"owner": url} | {
            key: psycopg.conninfo.make_conninfo(url, user=role, password=PASSWORD)
            for key, role in self.roles.items()
        }
        if not self.servers.is_postgres(url):
            conninfos["reader"] = self.run_db_command("url", "--read-only", urlsplit(url).path[1:])
        outcomes = {}
        for key, conninfo in conninfos.items():
            with psycopg.connect(conninfo, autocommit=True) as connection:
                statements = (text.format(**self.roles) for text in self.case.statements)
                outcomes[key] = [get_outcome(connection, statement) for statement in statements]
        return outcomes

    def check_copy(self, kind: str, url: str, expected: dict[str, list[str]]) -> None:
        for key, actual in self.list_outcomes(url).items():
            assert actual == expected.get(key, actual), f"{kind}, {key}: {actual}, expected {expected[key]}"


@contextmanager
def start_audit(servers: Servers, case: Case) -> Iterator[Audit]:
    roles = {key: f"{key}_{uuid.uuid4().hex}" for key in ("ada", "bob")}
    try:
        yield Audit(servers, case, roles)
    finally:
        servers.run_psql(servers.postgres_url, f"DROP ROLE IF EXISTS {', '.join(roles.values())}")


def check_copies_of_celldb(servers: Servers, case: Case) -> None:
    with start_audit(servers, case) as audit, servers.create_celldb_database() as url:
        servers.run_psql(url, audit.format_roles() + case.script.format(**audit.roles))
        name, expected = urlsplit(url).path[1:], audit.list_outcomes(url)
        dumps = {"export": servers.export_database(url)}
        if not case.has_settings:
            dumps["pg_dump"] = servers.run_pg_dump(url)
        for kind, dump in dumps.items():
            with servers.create_celldb_database() as copy_url:
                servers.run_psql(copy_url, dump if kind == "export" else audit.format_roles() + dump)
                audit.check_copy(f"{kind} into celldb", copy_url, expected)
            if not case.needs_celldb:
                with servers.create_postgres_database() as copy_url:
                    status, messages = capture_load(servers, copy_url, dump)
                    assert (status != 0) == bool(case.load_error) and case.load_error in messages, messages
                    if status == 0:
                        audit.check_copy(f"{kind} into PostgreSQL", copy_url, expected)
        copy_url = audit.run_db_command("restore", name, f"{name}_copy")
        try:
            audit.check_copy("restore", copy_url, expected)
        finally:
            audit.run_db_command("delete", f"{name}_copy")


def check_import(servers: Servers, case: Case) -> None:
    with start_audit(servers, case) as audit:
        grants = f"GRANT USAGE ON SCHEMA public TO {', '.join(audit.roles.values())};"
        script = audit.format_roles() + grants + case.script.format(**audit.roles)
        with create_migration(servers, script, "LOCALE 'C'") as migration:
            url = migration.run_import("--accept", "privileges,role_settings,role_name")
            audit.check_copy("import", url, audit.list_outcomes(migration.source_url))


def main() -> int:
    servers = Servers(**vars(create_argument_parser(__doc__).parse_args()))
    checks = {f"copies of {name}": partial(check_copies_of_celldb, servers, case) for name, case in CASES.items()}
    for name, case in CASES.items():
        if not case.needs_celldb:
            checks[f"import of {name}"] = partial(check_import, servers, case)
    return run_checks(checks)


if __name__ == "__main__":
    sys.exit(main())
