"""Statements succeed with another answer than in PostgreSQL 15.

With --control, each statement is replaced by the nearest one that has PostgreSQL's answer.
"""

from harness import IS_CONTROL, Client, Region, run_script

SCHEMA = """
    CREATE SEQUENCE numbers;
    SELECT nextval('numbers');
    CREATE TABLE pairs (first bigint, second bigint)"""
ROW = "(nextval('numbers'), currval('numbers'))"
INSERT = f"INSERT INTO pairs ({{}}) VALUES {ROW}, {ROW} RETURNING first = second"

# The trigger, the control, and the expected first value.
CASES = {
    "values_follow_table_order": (
        INSERT.format("second, first"),
        INSERT.format("first, second"),
        "t",
    ),
}


def main():
    expected, actual = {}, {}
    with Region() as region:
        client = Client(region.create_databases("shop")[0], 10)
        client.execute(SCHEMA)
        for name, (trigger, control, expected[name]) in CASES.items():
            actual[name] = client.execute(control if IS_CONTROL else trigger)[0][0]
    return actual != expected, f"expected {expected}, got {actual}"


run_script(main)
