"""A scalar subquery loses the ORDER BY of a view that is nested two levels deep.

A dump creates such a nesting for a view with a renamed column. With --control, nothing is renamed.
"""

from harness import IS_CONTROL, Client, Region, run_script

SCHEMA = """
    CREATE TABLE charge (id int PRIMARY KEY, account_id int, amount int);
    INSERT INTO charge VALUES (1, 2, 5), (2, 2, 7), (3, 2, 9);
    CREATE TABLE account AS SELECT 2 AS id;
    CREATE VIEW largest AS SELECT * FROM charge ORDER BY amount DESC"""
QUERY = "SELECT (SELECT id FROM {} WHERE account_id = account.id LIMIT 1) FROM account"


def main():
    with Region() as region:
        (url,) = region.create_databases("views")
        client = Client(url)
        client.execute(SCHEMA)
        if not IS_CONTROL:
            client.execute("ALTER VIEW largest RENAME amount TO total")
        definition = client.execute("SELECT pg_get_viewdef('largest')")[0][0]
        client.execute(f"CREATE VIEW copied AS {definition}")
        expected, actual = (client.execute(QUERY.format(name)) for name in ("largest", "copied"))
    return actual != expected, f"expected {expected}, got {actual}"


run_script(main)
