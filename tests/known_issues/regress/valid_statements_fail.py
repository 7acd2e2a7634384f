"""Statements that PostgreSQL accepts, and that celldb rejects with another SQLSTATE than 0A000."""

from harness import Case, run_cases

TABLE = "CREATE TABLE invoices (id int, tags text[])"
PARTITION_TRIGGER = """
CREATE TABLE entries (day int) PARTITION BY RANGE (day);
CREATE TABLE other_entries PARTITION OF entries DEFAULT;
CREATE FUNCTION ignore_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
CREATE TRIGGER audit AFTER INSERT ON other_entries FOR EACH ROW EXECUTE FUNCTION ignore_row();
"""
PARTITION_DOMAIN = """
CREATE DOMAIN region_code AS text;
CREATE DOMAIN remark AS text;
CREATE TABLE shops (region region_code, note remark) PARTITION BY LIST (region);
"""
PROCEDURES = """
CREATE PROCEDURE close_day(day int, shop int) LANGUAGE sql AS 'SELECT 1';
CREATE PROCEDURE close_day(OUT total int, shop int) LANGUAGE sql AS 'SELECT 1';
"""
POLICY = f"{TABLE}; CREATE ROLE intern; CREATE POLICY by_intern ON invoices TO intern USING (true)"


def define_case(name, template, trigger_value, control_value, setup=""):
    """The two values replace {} in the statement `template`."""
    return Case(name, [template.format(trigger_value)], [template.format(control_value)], setup)


run_cases(
    [
        define_case(
            "label_is_sql_keyword",
            "DO $$ BEGIN <<{0}>> LOOP LOOP EXIT {0}; END LOOP; END LOOP; END $$",
            "outer",
            "outer_loop",
        ),
        define_case(
            "trigger_of_parent_replaces_that_of_partition",
            "CREATE OR REPLACE TRIGGER {} AFTER INSERT ON entries FOR EACH ROW EXECUTE FUNCTION ignore_row()",
            "audit",
            "second_audit",
            PARTITION_TRIGGER,
        ),
        define_case(
            "cascade_drops_table_of_partition_key",
            "DROP DOMAIN {} CASCADE",
            "region_code",
            "remark",
            PARTITION_DOMAIN,
        ),
        Case(
            "role_drops_what_it_owns_despite_policy",
            ["SET ROLE intern", "DROP OWNED BY intern"],
            ["DROP OWNED BY intern"],
            POLICY,
        ),
        define_case(
            "date_beyond_timestamps_is_compared",
            "SELECT date '{}-01-01' > timestamp '2026-05-01'",
            "400000",
            "9999",
        ),
        define_case(
            "constant_having_skips_rows",
            "SELECT 'total' FROM (VALUES ({}), (5)) AS line (quantity) WHERE 10 / quantity > 1 HAVING true",
            "0",
            "2",
        ),
        define_case(
            "gin_storage_parameter",
            "CREATE INDEX ON invoices USING gin (tags) WITH ({})",
            "gin_pending_list_limit = 512",
            "fastupdate = off",
            TABLE,
        ),
        define_case(
            "column_option_is_reset",
            "ALTER TABLE invoices ALTER id {}",
            "RESET (n_distinct)",
            "SET STATISTICS 50",
            TABLE,
        ),
        define_case(
            "compression_is_reset",
            "ALTER TABLE invoices ALTER tags SET COMPRESSION {}",
            "default",
            "pglz",
            TABLE,
        ),
        define_case(
            "comment_on_domain_constraint",
            "COMMENT ON {} cents IS 'minor units'",
            "CONSTRAINT is_positive ON DOMAIN",
            "DOMAIN",
            "CREATE DOMAIN cents AS int CONSTRAINT is_positive CHECK (VALUE > 0)",
        ),
        define_case(
            "table_is_like_composite_type",
            "CREATE TABLE drafts (LIKE {})",
            "price",
            "invoices",
            f"{TABLE}; CREATE TYPE price AS (amount numeric, currency text)",
        ),
        define_case(
            "modes_select_procedure",
            "DROP PROCEDURE close_day({})",
            "IN int, IN int",
            "OUT int, IN int",
            PROCEDURES,
        ),
        define_case("basic_iso_duration", "SELECT interval '{}'", "P00010203T040506", "P1Y2M3DT4H5M6S"),
        define_case("internal_function_name", "SELECT {}", "int4mul(6, 7)", "6 * 7"),
        define_case(
            "polymorphic_range_type",
            "CREATE FUNCTION is_void({}) RETURNS bool LANGUAGE sql AS 'SELECT $1 IS NULL'",
            "anycompatiblerange",
            "anyelement",
        ),
    ]
)
