"""DDL that cannot change any result of an open transaction fails it with 40001.

With --control the DDL is left out.
"""

from harness import IS_CONTROL, Client, Region, run_script

SCHEMA = """
    CREATE SCHEMA other;
    CREATE TABLE accounts (id integer);
    CREATE TABLE entries (id integer);
    CREATE FUNCTION get_fee() RETURNS integer LANGUAGE sql AS 'SELECT 1';
"""
CASES = [
    ("SELECT get_fee()", "CREATE FUNCTION other.get_fee() RETURNS integer LANGUAGE sql AS 'SELECT 2'"),
    ("SELECT EXISTS (SELECT * FROM accounts)", "ALTER TABLE accounts ADD note text"),
    ("SET LOCAL search_path = other, public; SELECT id FROM public.accounts", "CREATE TABLE other.accounts ()"),
]


def main():
    outcomes = []
    with Region() as region:
        url = region.create_database("shop")
        with Client(url) as client, Client(url) as migrator:
            client.execute(SCHEMA)
            for query, definition in CASES:
                client.execute(f"BEGIN; {query}")
                if not IS_CONTROL:
                    migrator.execute(definition)
                outcomes.append(client.get_outcome("INSERT INTO entries VALUES (1); COMMIT"))
                client.execute("ROLLBACK")
    return any(outcomes), f"expected three commits, got {outcomes}"


run_script(main)
