"""A unique index that 84ff84c6 has built on records with a `citext` field admits equal keys.

PREVIOUS_CELLDB is a build of that commit. With --control the index is on the field.
"""

import os

from harness import CELLDB, IS_CONTROL, Client, Region, run_script

SCHEMA = f"""
    CREATE EXTENSION citext;
    CREATE TYPE contact AS (email citext);
    CREATE TABLE customers (email citext);
    CREATE UNIQUE INDEX ON customers (({"email" if IS_CONTROL else "ROW(email)::contact"}));
    INSERT INTO customers VALUES ('ann');
"""


def main():
    with Region(binary=os.environ["PREVIOUS_CELLDB"]) as region:
        url = region.create_database("shop")
        with Client(url) as client:
            client.execute(SCHEMA)
        region.stop_nodes()
        region.binary = CELLDB
        region.start_nodes()
        with Client(url) as client:
            outcome = client.get_outcome("INSERT INTO customers VALUES ('Ann')")
    return "23505" not in outcome, f"expected 23505, got {outcome or 'success'}"


run_script(main)
