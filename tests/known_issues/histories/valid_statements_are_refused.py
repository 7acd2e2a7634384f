"""Statements that PostgreSQL 15 accepts are refused. Exits with 1 if any case fails.

With --control, each statement is replaced by its workaround.
"""

from harness import IS_CONTROL, Client, Region, run_script

SCHEMA = """
    CREATE TYPE pair AS (first_value int, second_value int);
    CREATE FUNCTION sum_pair(value pair) RETURNS int LANGUAGE sql AS 'SELECT value.first_value + value.second_value';
    CREATE FUNCTION double_value(value int, OUT doubled int) LANGUAGE sql AS 'SELECT 2 * value';
    CREATE FUNCTION get_one() RETURNS int LANGUAGE sql AS 'SELECT 1';
    CREATE TEMP TABLE scratch (id int)"""
UNSPECIFIED_OID, INTEGER_OID, VOID_OID = 0, 23, 2278

# The trigger, the control, and the expected rows. A statement is its text, parameter values and type OIDs.
CASES = {
    "untyped_composite_parameter": (
        ("SELECT sum_pair($1)", [b"(1,2)"], [UNSPECIFIED_OID]),
        ("SELECT sum_pair($1::pair)", [b"(1,2)"], [UNSPECIFIED_OID]),
        [("3",)],
    ),
    "void_parameter": (
        ("SELECT * FROM double_value($1, $2) AS result", [b"2", None], [INTEGER_OID, VOID_OID]),
        ("SELECT * FROM double_value($1) AS result", [b"2"], [INTEGER_OID]),
        [("4",)],
    ),
    "rename_function": (
        ("ALTER FUNCTION get_one() RENAME TO get_unit", [], []),
        ("CREATE FUNCTION get_unit() RETURNS int LANGUAGE sql AS 'SELECT 1'", [], []),
        [],
    ),
    "read_only_temporary_write": (
        ("INSERT INTO scratch VALUES (1) RETURNING id", [], []),
        ("INSERT INTO scratch VALUES (1) RETURNING id", [], []),
        [("1",)],
    ),
}


def main():
    failures = {}
    with Region() as region:
        client = Client(region.create_databases("shop")[0], 10)
        client.execute(SCHEMA)
        for name, (trigger, control, expected_rows) in CASES.items():
            text, values, type_oids = control if IS_CONTROL else trigger
            is_read_only = name == "read_only_temporary_write" and not IS_CONTROL
            client.execute("BEGIN READ ONLY" if is_read_only else "BEGIN")
            result = client.convert_result(
                client.pgconn.exec_params(text.encode(), values, type_oids)
            )
            client.execute("ROLLBACK")
            print(f"{name}: {result}")
            if result.state or result.rows != expected_rows:
                failures[name] = result.state or result.rows
    return bool(failures), f"expected no failures, got {failures}"


run_script(main)
