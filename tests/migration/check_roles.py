#!/usr/bin/env python3
"""Tests that roles, privileges and policies survive `db import`, `db export` and `pg_dump`."""

import sys
import uuid
from dataclasses import replace
from functools import partial

from check_import import create_migration
from compare_migration import Servers, create_argument_parser, run_checks, run_command

ROLES = """CREATE ROLE {0}_keeper; CREATE ROLE {0}_staff; CREATE USER {0}_clerk IN ROLE {0}_staff;
    ALTER ROLE {0}_clerk SET statement_timeout = '5s';"""
SCHEMA = """CREATE SCHEMA shop AUTHORIZATION {0}_keeper;
    GRANT USAGE ON SCHEMA shop TO {0}_staff;
    GRANT CREATE ON SCHEMA public TO {0}_staff;
    ALTER DEFAULT PRIVILEGES FOR ROLE {0}_keeper REVOKE EXECUTE ON FUNCTIONS FROM PUBLIC;
    SET ROLE {0}_keeper;
    CREATE TYPE shop.state AS ENUM ('open');
    CREATE TABLE shop.orders (id serial PRIMARY KEY, store int, card text, state shop.state);
    INSERT INTO shop.orders (store, card) VALUES (1, '4242'), (2, '5555');
    ALTER TABLE shop.orders ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
    CREATE POLICY own_store ON shop.orders TO {0}_staff, SESSION_USER USING (store = 1);
    CREATE POLICY keeper ON shop.orders FOR SELECT TO {0}_keeper USING (true);
    CREATE POLICY positive ON shop.orders AS RESTRICTIVE FOR INSERT WITH CHECK (id > 0);
    COMMENT ON POLICY own_store ON shop.orders IS 'One store';
    CREATE VIEW shop.stores WITH (security_invoker) AS SELECT store FROM shop.orders;
    CREATE FUNCTION shop.count_orders(shop.state) RETURNS bigint SECURITY DEFINER
        LANGUAGE sql AS 'SELECT count(*) FROM shop.orders';
    GRANT SELECT (id, store), INSERT ON shop.orders TO {0}_staff;
    GRANT SELECT ON shop.stores TO {0}_clerk WITH GRANT OPTION;
    GRANT USAGE ON shop.orders_id_seq TO {0}_staff;
    GRANT EXECUTE ON FUNCTION shop.count_orders TO {0}_clerk;
    ALTER DEFAULT PRIVILEGES IN SCHEMA shop GRANT SELECT ON TABLES TO {0}_staff;"""
INSPECTION = """SELECT relname, pg_get_userbyid(relowner), relrowsecurity, relforcerowsecurity,
        ARRAY(SELECT unnest(relacl::text[]) ORDER BY 1)
    FROM pg_class WHERE relnamespace = 'shop'::regnamespace ORDER BY 1;
    SELECT pg_get_userbyid(typowner) FROM pg_type WHERE typname = 'state';
    SELECT defaclobjtype, defaclacl::text FROM pg_default_acl ORDER BY 1;
    SELECT policyname, permissive, cmd, cardinality(roles) FROM pg_policies ORDER BY 1;
    SELECT rolcanlogin, rolconfig FROM pg_roles WHERE rolname = '{0}_clerk';
    SELECT has_function_privilege('{0}_staff', 'shop.count_orders(shop.state)', 'EXECUTE');
    SET ROLE {0}_clerk;
    SELECT has_column_privilege('shop.orders', 'card', 'SELECT'), has_schema_privilege('public', 'CREATE');
    SELECT store, shop.count_orders('open') FROM shop.stores"""


def check_copies_keep_privileges(servers: Servers) -> None:
    prefix = f"role_{uuid.uuid4().hex}"
    roles, schema, inspection = (text.format(prefix) for text in (ROLES, SCHEMA, INSPECTION))
    revocation = 'REVOKE TEMPORARY ON DATABASE :"DBNAME" FROM PUBLIC;'
    temporary_query = f"SELECT has_database_privilege('{prefix}_clerk', current_database(), 'TEMP')"
    with create_migration(servers, roles + revocation + schema, "LOCALE 'C'") as migration:
        expected = migration.run_on_source(inspection)

        def check_copy(copy_url: str, *scripts: str) -> None:
            for script in scripts:
                servers.run_psql(copy_url, script)
            actual = servers.run_psql(copy_url, inspection)
            assert actual == expected, f"got\n{actual}\nexpected\n{expected}"

        url, messages = migration.capture_import("--accept", "privileges,role_settings")
        assert f"{prefix}_clerk" in messages.partition("note roles:")[2], messages
        check_copy(url)
        export = migration.run_db_command("export", migration.name)
        for create_database in (servers.create_postgres_database, servers.create_celldb_database):
            with create_database() as copy_url:
                check_copy(copy_url, export)
                assert servers.run_psql(copy_url, temporary_query) == migration.run_on_source(
                    temporary_query
                )

        pg_dump = servers.postgres_bin / "pg_dump"
        owner = migration.run_on_source("\\pset tuples_only\nSELECT session_user").split()[-1]
        with servers.create_celldb_database() as copy_url:
            check_copy(
                copy_url,
                f'{roles} CREATE ROLE "{owner}"',
                run_command(pg_dump, migration.source_url),
            )
        with servers.create_postgres_database() as copy_url:
            check_copy(
                copy_url, run_command(pg_dump, url).replace(f'"{migration.name}"', "CURRENT_USER")
            )
    servers.run_psql(
        servers.postgres_url, f"DROP ROLE {prefix}_keeper, {prefix}_staff, {prefix}_clerk"
    )


def check_import_refuses_hidden_rows(servers: Servers) -> None:
    role = f"role_{uuid.uuid4().hex}"
    script = f"""CREATE USER {role} PASSWORD '{role}'; CREATE TABLE orders AS SELECT 1 AS id;
        ALTER TABLE orders OWNER TO {role}, ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY"""
    with create_migration(servers, script) as migration:
        source_url = f"{migration.source_url}?user={role}&password={role}"
        replace(migration, source_url=source_url).check_refusal(
            "row-level security", "--accept", "privileges"
        )
    servers.run_psql(servers.postgres_url, f"DROP ROLE {role}")


def check_settings_select_the_same_roles(servers: Servers) -> None:
    role = f"role_{uuid.uuid4().hex}"
    script = f"""CREATE USER {role}; CREATE TABLE orders (id int); GRANT SELECT ON orders TO {role};
        ALTER ROLE {role} SET role = :"USER";
        CREATE FUNCTION "get%user"(int) RETURNS name SET role = :"USER" RETURN current_user;
        ALTER ROLE :"USER" IN DATABASE :"DBNAME" SET role = :"USER";"""
    inspection = """SELECT "get%user"(1) = session_user,
        count(*) FILTER (WHERE setconfig = ARRAY['role=' || session_user]) >= 2, count(*) > 0
        FROM pg_db_role_setting
        WHERE setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database()))"""
    with create_migration(servers, script, "LOCALE 'C'") as migration:
        expected = migration.run_on_source(inspection)
        url, _ = migration.capture_import("--accept", "privileges,role_name,role_settings")
        assert servers.run_psql(url, inspection) == expected
        export = migration.run_db_command("export", migration.name)
        for create_database in (servers.create_postgres_database, servers.create_celldb_database):
            with create_database() as copy_url:
                servers.run_psql(copy_url, export)
                assert servers.run_psql(copy_url, inspection) == expected
    servers.run_psql(servers.postgres_url, f"DROP ROLE {role}")


def main() -> int:
    servers = Servers(**vars(create_argument_parser(__doc__).parse_args()))
    checks = (
        check_copies_keep_privileges,
        check_import_refuses_hidden_rows,
        check_settings_select_the_same_roles,
    )
    return run_checks({check.__name__: partial(check, servers) for check in checks})


if __name__ == "__main__":
    sys.exit(main())
