"""A writing function in nested subqueries of an unread output does not run, unlike in PostgreSQL 15.

With --control, the outer query reads that output.
"""

from harness import IS_CONTROL, Client, Region, run_script

SCHEMA = """
    CREATE TABLE calls (id int);
    CREATE TABLE items (id int PRIMARY KEY);
    INSERT INTO items SELECT generate_series(1, 4);
    CREATE FUNCTION log_call(int) RETURNS int LANGUAGE plpgsql
        AS 'BEGIN INSERT INTO calls VALUES ($1); RETURN $1; END'"""
QUERY = """SELECT {} FROM (
    SELECT id, (SELECT item.id WHERE item.id IN (SELECT value FROM items, log_call(id) AS value)
        OR item.id < 4) AS result
    FROM items item) results WHERE id > 1"""


def main():
    with Region() as region:
        client = Client(region.create_databases("shop")[0])
        client.execute(SCHEMA)
        result = client.run_query(QUERY.format("result" if IS_CONTROL else "id"))[-1]
        assert result.state in (None, "0A000"), f"the query got {result}"
        outcome = result.state or client.execute("SELECT count(*) FROM calls")[0][0]
    return outcome not in ("4", "0A000"), f"expected 4 calls or 0A000, got {outcome}"


run_script(main)
