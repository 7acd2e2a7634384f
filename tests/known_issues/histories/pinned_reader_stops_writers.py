"""A pinned transaction stops the writers of a table that it has only read.

With --control, it runs at READ COMMITTED.
"""

from harness import IS_CONTROL, Client, Region, run_script

SCHEMA = "CREATE TABLE accounts (id int PRIMARY KEY); INSERT INTO accounts VALUES (1)"


def main():
    with Region() as region:
        url = region.create_databases("shop")[0]
        loader, writer = Client(url, 10), Client(url, 10)
        writer.execute(SCHEMA)
        loader.execute("BEGIN ISOLATION LEVEL READ COMMITTED" if IS_CONTROL else "BEGIN")
        loader.execute("CREATE TABLE report (id int); INSERT INTO report TABLE accounts")
        writer.execute("SET lock_timeout = '2s'")
        state = writer.run_query("INSERT INTO accounts VALUES (2)")[-1].state
    return bool(state), f"expected the insert to commit, got {state}"


run_script(main)
