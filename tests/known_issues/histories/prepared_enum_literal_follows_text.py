"""A prepared enum literal follows its text, and in PostgreSQL 15 its value.

With --control, the statement is prepared again with the value's new label.
"""

from harness import IS_CONTROL, Client, Region, run_script

STATEMENTS = (
    "CREATE TYPE priority AS ENUM ('low', 'high'); CREATE TABLE tasks (level priority)",
    "INSERT INTO tasks VALUES ('low')",
    "PREPARE count_tasks AS SELECT count(*) FROM tasks WHERE level = 'low'",
    "EXECUTE count_tasks",
    "ALTER TYPE priority RENAME VALUE 'low' TO 'minor'",
    "ALTER TYPE priority ADD VALUE 'low'",
    "PREPARE count_again AS SELECT count(*) FROM tasks WHERE level = 'minor'",
)


def main():
    with Region() as region:
        client = Client(region.create_databases("shop")[0], 10)
        for statement in STATEMENTS:
            client.execute(statement)
        count = client.execute("EXECUTE count_again" if IS_CONTROL else "EXECUTE count_tasks")[0][0]
    return count != "1", f"expected 1 task, got {count}"


run_script(main)
