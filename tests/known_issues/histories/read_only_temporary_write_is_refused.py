"""A read-only transaction cannot use a temporary table through a function or a temporary sequence.

With --control, the transaction is not read-only.
"""

from harness import IS_CONTROL, Client, Region, run_script

STATEMENTS = (
    "DO $$ BEGIN INSERT INTO scratch VALUES (1); END $$",
    "INSERT INTO scratch DEFAULT VALUES",
)


def main():
    failures = {}
    with Region() as region:
        client = Client(region.create_databases("shop")[0], 10)
        client.execute("CREATE TEMP TABLE scratch (id serial)")
        for statement in STATEMENTS:
            client.execute("BEGIN" if IS_CONTROL else "BEGIN READ ONLY")
            if state := client.run_query(statement)[-1].state:
                failures[statement] = state
            client.execute("ROLLBACK")
    return bool(failures), f"expected no failures, got {failures}"


run_script(main)
