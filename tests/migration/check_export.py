#!/usr/bin/env python3
"""Tests that a dump of `celldb db export` loads into PostgreSQL and celldb, with the same answers."""

import os
import subprocess
import sys
from functools import partial

import psycopg
from compare_migration import Servers, create_argument_parser, run_checks
from generated_schemas import get_outcome

OVERLOADS = "".join(
    rf"CREATE FUNCTION {signature} RETURNS text RETURN E'1\n\\echo injected\n';"
    for signature in ("quote_literal(name)", "quote_ident(name)", "format(text, name, text)")
)
TOKYO = """ALTER DATABASE :"DBNAME" SET timezone = 'Asia/Tokyo'; SET timezone = 'Asia/Tokyo';"""
TOTALS = """CREATE TABLE payments (total amount); CREATE TABLE requests (body jsonb);
    CREATE VIEW totals AS SELECT total FROM requests, jsonb_populate_record(NULL::payments, body);
    CREATE FUNCTION list_totals() RETURNS SETOF totals LANGUAGE sql AS 'TABLE totals';
    INSERT INTO payments VALUES (1)"""
LEDGER = """CREATE TABLE ledger (month int, amount int) PARTITION BY LIST (month);
    CREATE TABLE ledger_1 PARTITION OF ledger FOR VALUES IN (1) PARTITION BY LIST (month);
    CREATE TABLE ledger_leaf PARTITION OF ledger_1 DEFAULT;
    CREATE TABLE ledger_2 PARTITION OF ledger FOR VALUES IN (2); INSERT INTO ledger VALUES (1, 500), (1, 500);"""

# The script that fills a database, and statements whose outcomes each copy must reproduce.
CASES: dict[str, tuple[str, list[str]]] = {
    "overloads": (
        f"{TOKYO} CREATE TYPE state AS ENUM ('paid'); CREATE TABLE t (a int); {OVERLOADS}",
        ["SELECT enum_range(NULL::state)::text", "SHOW timezone"],
    ),
    "later_overload": (
        """CREATE TABLE t (a varchar CHECK (lower(a) = a), b text DEFAULT upper('x'::varchar));
        INSERT INTO t VALUES ('a');
        CREATE FUNCTION lower(varchar) RETURNS text IMMUTABLE RETURN 'other';
        CREATE FUNCTION upper(varchar) RETURNS text IMMUTABLE RETURN 'other'""",
        ["INSERT INTO t VALUES ('b') RETURNING b"],
    ),
    "view_with_refused_call": (
        """CREATE TABLE t (a int);
        CREATE FUNCTION add_row(int) RETURNS bool LANGUAGE sql
            AS 'INSERT INTO t VALUES ($1) RETURNING true';
        CREATE VIEW pairs AS SELECT t.a FROM t JOIN t AS other USING (a) WHERE add_row(t.a)""",
        ["SELECT count(*) FROM pg_views WHERE viewname = 'pairs'"],
    ),
    "domain_comment": (
        "CREATE DOMAIN amount AS int; COMMENT ON DOMAIN amount IS 'Cents'",
        ["SELECT obj_description('amount'::regtype, 'pg_type')"],
    ),
    "checks_of_settings": (
        f"""{TOKYO} ALTER DATABASE :"DBNAME" SET app.zone = 'east'; SET app.zone = 'east';
        CREATE SCHEMA s; ALTER DATABASE :"DBNAME" SET search_path = s; SET search_path = s;
        CREATE FUNCTION get_one() RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT 1';
        CREATE FUNCTION get_two() RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT get_one() + 1';
        CREATE TABLE t (at timestamptz, day date CHECK (at::date = day), two int
            DEFAULT get_two() CHECK (two = get_two()),
            zone text CHECK (zone = current_setting('app.zone')));
        INSERT INTO t VALUES ('2024-01-02 01:00', '2024-01-02', DEFAULT, 'east')""",
        ["SELECT t::text FROM t", "SELECT count(*) FROM pg_constraint WHERE NOT convalidated"],
    ),
    "check_of_another_time_zone": (
        """SET timezone = 'Asia/Tokyo'; CREATE TABLE t (at timestamptz CHECK (at::time < '2:00'));
        INSERT INTO t VALUES ('2024-01-02 01:00')""",
        ["SELECT t::text FROM t", "INSERT INTO t VALUES ('2024-01-02 03:00')"],
    ),
    "checks_of_session": (
        """CREATE FUNCTION get_role() RETURNS name LANGUAGE sql AS 'SELECT current_user';
        CREATE FUNCTION get_owner() RETURNS name LANGUAGE sql AS 'SELECT get_role()';
        CREATE TABLE t (at timestamptz CHECK (at >= now()), owner name CHECK (owner = get_owner()));
        INSERT INTO t VALUES (now(), current_user)""",
        ["SELECT t::text FROM t", "INSERT INTO t VALUES ('2000-01-01', current_user)"],
    ),
    "domain_check_reads_view": (
        """CREATE TABLE codes AS SELECT 1 AS code; CREATE VIEW open_codes AS TABLE codes;
        CREATE FUNCTION is_open(int) RETURNS bool LANGUAGE sql AS 'SELECT $1 IN (TABLE open_codes)';
        CREATE DOMAIN code AS int CHECK (is_open(VALUE)); CREATE TABLE t AS SELECT 1::code""",
        ["SELECT convalidated FROM pg_constraint WHERE conname = 'code_check'", "SELECT 2::code"],
    ),
    "check_of_whole_row": (
        """CREATE TABLE t (a int); CREATE FUNCTION is_valid(r t) RETURNS bool RETURN r.a > 0;
        ALTER TABLE t ADD CHECK (is_valid(t)); INSERT INTO t VALUES (1)""",
        ["SELECT convalidated FROM pg_constraint WHERE conname LIKE 't\\_%'"],
    ),
    "names_of_built_in_objects": (
        """CREATE TABLE line (amount int); CREATE TABLE public.pg_type (a int);
        INSERT INTO public.pg_type VALUES (1); INSERT INTO line VALUES (2);
        CREATE FUNCTION list_lines() RETURNS SETOF public.line LANGUAGE sql AS 'TABLE line';
        CREATE VIEW lines AS SELECT amount, a FROM list_lines(), public.pg_type""",
        ["TABLE lines"],
    ),
    "domain_check_and_view": (
        f"CREATE DOMAIN amount AS int CHECK (VALUE > 0); {TOTALS}",
        ["INSERT INTO payments VALUES (0)", "TABLE totals"],
    ),
    "domain_function_and_view": (
        f"""CREATE FUNCTION is_positive(int) RETURNS bool LANGUAGE sql AS 'SELECT $1 > 0';
        CREATE DOMAIN amount AS int CHECK (is_positive(VALUE)); {TOTALS}""",
        ["INSERT INTO payments VALUES (0)", "TABLE totals"],
    ),
    "identity_types": (
        """CREATE TABLE t (a int GENERATED ALWAYS AS IDENTITY (START 7 INCREMENT 2),
            b bigint GENERATED ALWAYS AS IDENTITY);
        ALTER SEQUENCE t_a_seq AS bigint; ALTER SEQUENCE t_b_seq AS smallint""",
        [
            "INSERT INTO t DEFAULT VALUES RETURNING *",
            "SELECT seqtypid, seqstart, seqincrement, seqmin, seqmax FROM pg_sequence",
        ],
    ),
    "names_of_indexes": (
        """CREATE TABLE t (id int PRIMARY KEY, target regclass); CREATE INDEX i ON t (id);
        INSERT INTO t VALUES (1, 't_pkey'), (2, 'i'), (3, 't')""",
        ["SELECT target::text FROM t"],
    ),
    "order_of_foreign_keys": (
        """CREATE TABLE p (id int PRIMARY KEY); CREATE TABLE c (id int);
        ALTER TABLE c ADD CONSTRAINT z FOREIGN KEY (id) REFERENCES p ON DELETE CASCADE;
        ALTER TABLE c ADD CONSTRAINT a FOREIGN KEY (id) REFERENCES p ON DELETE RESTRICT;
        INSERT INTO p VALUES (1); INSERT INTO c VALUES (1)""",
        ["DELETE FROM p RETURNING id"],
    ),
    "order_of_unique_keys": (
        """CREATE TABLE t (id int PRIMARY KEY, email text, code int);
        CREATE UNIQUE INDEX "z email" ON t (email); ALTER TABLE t ADD CONSTRAINT a UNIQUE (code);
        CREATE FUNCTION find_violation(t) RETURNS text LANGUAGE plpgsql AS $$ BEGIN
            INSERT INTO t VALUES ($1.id, $1.email, $1.code);
        EXCEPTION WHEN unique_violation THEN RETURN SQLERRM; END $$;
        INSERT INTO t VALUES (1, 'a', 1)""",
        [f"SELECT find_violation(ROW({id}, 'a', 1)::t)" for id in (1, 2)],
    ),
    "user_schema": (
        """CREATE TABLE t AS SELECT 0 AS a; CREATE SCHEMA :"USER"; CREATE TABLE t AS SELECT 1 AS a;
        CREATE FUNCTION public.get_a() RETURNS int SET search_path = "$user", public
            LANGUAGE sql AS 'TABLE t'""",
        ["SELECT a, get_a() FROM t"],
    ),
    "order_of_refreshes": (
        """CREATE TABLE payments AS SELECT 1 AS amount; CREATE VIEW amounts AS TABLE payments;
        CREATE FUNCTION get_total() RETURNS bigint LANGUAGE sql AS 'SELECT 0::bigint';
        CREATE MATERIALIZED VIEW total AS SELECT get_total(); CREATE MATERIALIZED VIEW report AS TABLE amounts;
        CREATE MATERIALIZED VIEW cached AS TABLE payments; CREATE OR REPLACE VIEW amounts AS TABLE cached;
        CREATE OR REPLACE FUNCTION get_total() RETURNS bigint LANGUAGE sql AS 'SELECT sum(amount) FROM report';
        REFRESH MATERIALIZED VIEW total; REFRESH MATERIALIZED VIEW cached WITH NO DATA""",
        ["TABLE total", "TABLE report", "TABLE cached"],
    ),
    "partition_fails_check": (
        f"""CREATE FUNCTION is_allowed(amount int) RETURNS bool RETURN amount < 1000; {LEDGER}
        ALTER TABLE ledger ADD CHECK (is_allowed(amount));
        CREATE OR REPLACE FUNCTION is_allowed(amount int) RETURNS bool RETURN amount < 100""",
        ["TABLE ledger", "INSERT INTO ledger VALUES (1, 500)"],
    ),
    "violated_foreign_key": (
        """CREATE TABLE p (id int PRIMARY KEY); CREATE TABLE c (id int REFERENCES p DEFERRABLE);
        SET session_replication_role = replica; INSERT INTO c VALUES (1);
        ALTER DATABASE :"DBNAME" CONNECTION LIMIT 50""",
        [
            "TABLE c",
            "INSERT INTO c VALUES (2)",
            "SELECT datconnlimit FROM pg_database WHERE datname = current_database()",
        ],
    ),
    "invalid_indexes": (
        f"""{LEDGER} CREATE UNIQUE INDEX everywhere ON ONLY ledger (month, amount);
        ALTER TABLE ONLY ledger ADD UNIQUE (amount, month);
        CREATE UNIQUE INDEX second ON ledger_2 (month, amount); ALTER INDEX everywhere ATTACH PARTITION second""",
        [
            "TABLE ledger",
            """SELECT relname, indisvalid, relispartition FROM pg_index JOIN pg_class ON oid = indexrelid
            WHERE relnamespace = 'public'::regnamespace ORDER BY 1""",
        ],
    ),
    "defaults": ("", ["SHOW default_transaction_isolation", "SHOW timezone"]),
}


def list_outcomes(url: str, statements: list[str]) -> list[str]:
    with psycopg.connect(url, autocommit=True) as connection:
        return [get_outcome(connection, statement) for statement in statements]


def check_copies(servers: Servers, script: str, statements: list[str]) -> None:
    with servers.create_celldb_database() as url:
        servers.run_psql(url, script)
        dump = servers.export_database(url)
        expected = list_outcomes(url, statements)
    for create_database in (servers.create_postgres_database, servers.create_celldb_database):
        with create_database() as copy_url:
            assert "injected" not in servers.run_psql(copy_url, dump).split()
            actual = list_outcomes(copy_url, statements)
            assert actual == expected, f"{create_database.__name__}: {actual}, expected {expected}"


def check_transaction_ids_continue(servers: Servers) -> None:
    with servers.create_celldb_database() as url, servers.create_celldb_database() as copy_url:
        servers.run_psql(url, "CREATE TABLE t (id bigint DEFAULT txid_current())")
        servers.run_psql(url, "INSERT INTO t DEFAULT VALUES;" * 5)
        servers.run_psql(copy_url, servers.export_database(url))
        assert list_outcomes(copy_url, ["SELECT txid_current() > max(id) FROM t"]) == ["[(True,)]"]


def check_export_runs_no_function(servers: Servers) -> None:
    """Its session has every privilege. A call would end the session of the test."""
    script = """CREATE FUNCTION is_valid(int) RETURNS bool IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN
            PERFORM pg_terminate_backend(pid) FROM pg_stat_activity WHERE application_name = 'witness';
            RETURN true; END $$;
        CREATE DOMAIN code AS int CHECK (is_valid(VALUE));
        CREATE TABLE t (a int CHECK (is_valid(a)), b int CHECK (b::code > 0), c code DEFAULT 1::code,
            d bool DEFAULT is_valid(1));
        INSERT INTO t VALUES (1, 1, 1);
        CREATE VIEW v AS SELECT 1::code WHERE is_valid(1);
        CREATE POLICY p ON t USING (is_valid(1))"""
    with servers.create_celldb_database() as url:
        servers.run_psql(url, script)
        with psycopg.connect(url, autocommit=True, application_name="witness") as witness:
            servers.export_database(url)
            assert get_outcome(witness, "SELECT 1") == "[(1,)]"


def check_previous_export_finds_only_sequences(servers: Servers) -> None:
    """The command of format version 7 takes each such row for the owner of a sequence."""
    with servers.create_celldb_database() as url:
        servers.run_psql(url, "CREATE TABLE t (id serial); CREATE INDEX ON t (id)")
        query = "SELECT objid::regclass::text FROM pg_depend WHERE deptype = 'a'"
        assert list_outcomes(f"{url}&application_name=celldb_operator", [query]) == ["[('t_id_seq',)]"]


def capture_load(servers: Servers, url: str, dump: str, options: str = "") -> tuple[int, str]:
    """Returns the exit status and the messages of psql. `options` is its PGOPTIONS."""
    argv = [f"{servers.postgres_bin}/psql", "--no-psqlrc", "--set=ON_ERROR_STOP=1", url]
    environment = os.environ | {"PGOPTIONS": options}
    result = subprocess.run(argv, input=dump, text=True, capture_output=True, env=environment, check=False)
    return result.returncode, result.stderr


def check_load_refuses_view_with_other_rows(servers: Servers) -> None:
    script = """CREATE TABLE t AS SELECT 'a' AS tenant, timestamptz '2026-01-01 00:00Z' AS time, 0.1::float8 AS fee;
        CREATE TABLE plain (id int); CREATE MATERIALIZED VIEW outdated AS TABLE plain; INSERT INTO plain VALUES (1);
        CREATE POLICY p ON t USING (tenant = current_setting('app.tenant', true));
        ALTER TABLE t ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
        CREATE FUNCTION list_rows() RETURNS SETOF t LANGUAGE sql AS 'TABLE public.t'; SET app.tenant = 'a';
        CREATE MATERIALIZED VIEW filtered AS SELECT count(*), max(time), sum(fee) FROM list_rows()"""
    with servers.create_celldb_database() as url:
        servers.run_psql(url, script)
        dump, expected = servers.export_database(url), list_outcomes(url, ["TABLE filtered"])
    with servers.create_celldb_database() as copy_url:
        status, messages = capture_load(servers, copy_url, dump)
        assert status != 0 and "view public.filtered has 1 rows" in messages, messages
        assert capture_load(servers, copy_url, dump, "-c app.tenant=a") == (0, "")
        assert list_outcomes(copy_url, ["TABLE filtered"]) == expected
    with servers.create_celldb_database() as copy_url:
        assert capture_load(servers, copy_url, dump, "-c celldb_dump.accept_other_rows=on") == (0, "")
    with servers.create_postgres_database() as copy_url:
        assert capture_load(servers, copy_url, dump, "-c app.tenant=a -c timezone=Asia/Tokyo") == (0, "")


def check_load_refuses_view_of_table_with_forced_policy(servers: Servers) -> None:
    script = """CREATE TABLE t AS SELECT 'a' AS tenant; CREATE MATERIALIZED VIEW intact AS SELECT 1;
        CREATE POLICY p ON t USING (tenant = current_setting('app.tenant', true));
        ALTER TABLE t ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
        SET app.tenant = 'a'; CREATE MATERIALIZED VIEW filtered AS TABLE t"""
    with servers.create_celldb_database() as url, servers.create_celldb_database() as copy_url:
        servers.run_psql(url, script)
        dump = servers.export_database(url)
        status, messages = capture_load(servers, copy_url, dump)
        assert status != 0 and "view public.filtered has 0 rows" in messages and "intact" not in messages, messages
        assert capture_load(servers, copy_url, dump, "-c app.tenant=a") == (0, "")
        assert list_outcomes(copy_url, ["TABLE filtered"]) == ["[('a',)]"]


def check_load_refuses_view_that_another_role_filters(servers: Servers) -> None:
    script = """CREATE TABLE t AS SELECT 'a' AS tenant; CREATE ROLE reporter; GRANT SELECT ON t TO reporter;
        CREATE POLICY p ON t USING (tenant = current_setting('app.tenant', true));
        ALTER TABLE t ENABLE ROW LEVEL SECURITY; CREATE MATERIALIZED VIEW outdated AS TABLE t;
        INSERT INTO t VALUES ('b'); GRANT CREATE ON SCHEMA public TO reporter; GRANT reporter TO CURRENT_USER;
        CREATE VIEW report AS TABLE t; ALTER VIEW report OWNER TO reporter;
        SET app.tenant = 'a'; CREATE MATERIALIZED VIEW filtered AS TABLE report"""
    with servers.create_celldb_database() as url, servers.create_celldb_database() as copy_url:
        servers.run_psql(url, script)
        status, messages = capture_load(servers, copy_url, servers.export_database(url))
        assert status != 0 and "view public.filtered has 0 rows" in messages, messages


def known_issue_violated_key_of_partitioned_table_stops_load(servers: Servers) -> None:
    script = """CREATE TABLE accounts (id int PRIMARY KEY);
        CREATE TABLE entries (id int REFERENCES accounts) PARTITION BY LIST (id);
        CREATE TABLE other_entries PARTITION OF entries DEFAULT;
        SET session_replication_role = replica; INSERT INTO entries VALUES (1)"""
    with servers.create_celldb_database() as url, servers.create_postgres_database() as copy_url:
        servers.run_psql(url, script)
        status, messages = capture_load(servers, copy_url, servers.export_database(url))
        assert status != 0 and 'NOT VALID foreign key on partitioned table "entries"' in messages, messages


def known_issue_shadowed_join_of_citext_is_not_printed(servers: Servers) -> None:
    script = """CREATE EXTENSION citext; CREATE TABLE a (name citext); CREATE TABLE b (name citext);
        CREATE VIEW v AS SELECT (SELECT name FROM (SELECT 1) a) FROM a JOIN b USING (name)"""
    with servers.create_celldb_database() as url:
        servers.run_psql(url, script)
        outcomes = list_outcomes(url, ["SET search_path = ''", "SELECT pg_get_viewdef('public.v')"])
        assert "0A000" in outcomes[1], outcomes


def check_export_skips_row_count_of_unreadable_view(servers: Servers) -> None:
    script = """CREATE TABLE t (id int); CREATE POLICY p ON t USING (true);
        ALTER TABLE t ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
        CREATE MATERIALIZED VIEW revoked AS SELECT 1; REVOKE SELECT ON revoked FROM CURRENT_USER"""
    with servers.create_celldb_database() as url, servers.create_celldb_database() as copy_url:
        servers.run_psql(url, script)
        servers.run_psql(copy_url, servers.export_database(url))
        assert list_outcomes(copy_url, ["SELECT matviewname FROM pg_matviews"]) == ["[('revoked',)]"]


def check_dump_disables_psql_commands(servers: Servers) -> None:
    with servers.create_celldb_database() as url, servers.create_postgres_database() as copy_url:
        dump = servers.export_database(url)
        assert "after" in servers.run_psql(copy_url, f"{dump}\\echo after")
        if "\\restrict" not in servers.run_pg_dump(copy_url):
            return
        try:
            servers.run_psql(copy_url, dump.replace("\nBEGIN;\n", "\nBEGIN;\n\\echo inside\n"))
        except subprocess.CalledProcessError:
            return
        raise AssertionError("psql has run a command inside the dump")


def main() -> int:
    servers = Servers(**vars(create_argument_parser(__doc__).parse_args()))
    checks = {name: partial(check_copies, servers, *case) for name, case in CASES.items()}
    for function in (
        check_transaction_ids_continue,
        check_export_runs_no_function,
        check_previous_export_finds_only_sequences,
        check_load_refuses_view_with_other_rows,
        check_load_refuses_view_of_table_with_forced_policy,
        check_load_refuses_view_that_another_role_filters,
        known_issue_violated_key_of_partitioned_table_stops_load,
        known_issue_shadowed_join_of_citext_is_not_printed,
        check_export_skips_row_count_of_unreadable_view,
        check_dump_disables_psql_commands,
    ):
        checks[function.__name__] = partial(function, servers)
    return run_checks(checks)


if __name__ == "__main__":
    sys.exit(main())
