"""`COPY FROM ... (FORMAT binary)` refuses data that celldb or PostgreSQL has written.

Each column type is copied from the origin to a new celldb database, and must have its value there,
or get 0A000. With --control, the format is text.
"""

import psycopg
from harness import IS_CONTROL, Client, Region, run_script, start_postgres

FORMAT = "text" if IS_CONTROL else "binary"
TYPES = "CREATE TYPE status AS ENUM ('paid'); CREATE TYPE price AS (amount int, currency text)"
# Each case has an origin, a column type and a value.
CASES = [("celldb", "price", "(5,EUR)"), ("postgres", "price", "(5,EUR)"), ("postgres", "status[]", "{paid}")]


def copy_value(origin, target, column_type, value):
    """Returns the value in `target`, or the SQLSTATE of the failure."""
    for client in (origin, target):
        client.execute(f"DROP TABLE IF EXISTS items; CREATE TABLE items (value {column_type})")
    origin.execute(f"INSERT INTO items VALUES ('{value}')")
    try:
        with origin.connection.cursor().copy(f"COPY items TO STDOUT (FORMAT {FORMAT})") as output:
            data = b"".join(bytes(block) for block in output)
        with target.connection.cursor().copy(f"COPY items FROM STDIN (FORMAT {FORMAT})") as copy_input:
            copy_input.write(data)
    except psycopg.Error as error:
        return error.sqlstate
    return target.get_value("SELECT value FROM items")


def main():
    with Region() as region, start_postgres() as postgres_url:
        origins = {"celldb": Client(region.create_database("origin")), "postgres": Client(postgres_url)}
        target = Client(region.create_database("target"))
        for client in (*origins.values(), target):
            client.execute(TYPES)
        failures = {}
        for name, column_type, value in CASES:
            outcome = copy_value(origins[name], target, column_type, value)
            if outcome not in (value, "0A000"):
                failures[f"{column_type} from {name}"] = outcome
        return bool(failures), f"expected each value or 0A000, got {failures or 'no failure'}"


run_script(main)
