"""Statements whose result or SQLSTATE differs from that of PostgreSQL 15."""

from harness import Case, run_cases

LEGACY_DOMAIN = """
CREATE DOMAIN cents AS int;
CREATE TABLE payments (amount cents);
INSERT INTO payments VALUES (-1);
ALTER DOMAIN cents ADD CHECK (VALUE >= 0) NOT VALID;
"""
ROUNDED_DOMAIN = """
CREATE DOMAIN price AS numeric(5, 2);
CREATE TABLE products (amount price);
INSERT INTO products VALUES (1);
"""
ROW_ARRAY = """
CREATE TABLE payments (id int, amount int);
INSERT INTO payments VALUES (1, 5);
CREATE FUNCTION get_row_text(uses_variable bool) RETURNS text LANGUAGE plpgsql AS $$
DECLARE batch record; item record;
BEGIN
    SELECT array_agg(payments) AS items INTO batch FROM payments;
    IF uses_variable THEN
        SELECT * INTO item FROM unnest(batch.items);
    ELSE
        SELECT * INTO item FROM payments;
    END IF;
    RETURN item::text;
END $$;
"""
LOOP = "DO $$ DECLARE item record; BEGIN FOR item IN SELECT * FROM jobs LOOP {}; END LOOP; END $$"


def define_case(name, template, trigger_value, control_value, setup=""):
    """The two values replace %s in the statement `template`."""
    return Case(name, [template % trigger_value], [template % control_value], setup)


run_cases(
    [
        define_case(
            "json_path_searches_duplicate_key",
            """SELECT '{"a": {"b": 1}, "%s": {"c": 2}}'::json #> '{a,b}'""",
            "a",
            "d",
        ),
        define_case(
            "appended_literal_takes_modifier_of_domain",
            "SELECT array_append(ARRAY[amount], '%s') FROM products",
            "1.005",
            "1.01",
            ROUNDED_DOMAIN,
        ),
        define_case("unnest_expands_rows_of_variable", "SELECT get_row_text(%s)", "true", "false", ROW_ARRAY),
        define_case(
            "copy_keeps_value_that_violates_domain",
            "CREATE TABLE archive AS SELECT %s FROM payments",
            "amount",
            "amount::int",
            LEGACY_DOMAIN,
        ),
        Case(
            "loop_truncates_its_table",
            [LOOP.format("TRUNCATE jobs")],
            [LOOP.format("DELETE FROM jobs")],
            "CREATE TABLE jobs AS SELECT 1 AS id",
        ),
    ]
)
