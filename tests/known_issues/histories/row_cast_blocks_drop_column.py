"""A view that casts `ROW(s.*)` to another table's type makes `DROP COLUMN` of that table fail.

PostgreSQL drops the column. With --control, the view lists the columns of `s`.
"""

from harness import IS_CONTROL, Client, Region, run_script

SCHEMA = f"""CREATE TABLE s (id int, note text); CREATE TABLE t (LIKE s);
    CREATE VIEW v AS SELECT to_json(ROW({"id, note" if IS_CONTROL else "s.*"})::t) FROM s"""


def main():
    with Region() as region:
        client = Client(region.create_databases("shop")[0], 10)
        client.execute(SCHEMA)
        state = client.run_query("ALTER TABLE t DROP note")[-1].state
    return bool(state), f"expected the column to be dropped, got {state}"


run_script(main)
