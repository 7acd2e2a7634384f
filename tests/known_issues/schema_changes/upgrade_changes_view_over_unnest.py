"""A view over `unnest` of a table's rows returns other columns after the upgrade.

PREVIOUS_CELLDB, a build of 84ff84c6, creates the view. With --control that binary also restarts the region.
"""

import os

from harness import CELLDB, IS_CONTROL, Client, Region, run_script

PREVIOUS_CELLDB = os.environ["PREVIOUS_CELLDB"]
SCHEMA = """
    CREATE TABLE payments (id integer PRIMARY KEY, amount bigint);
    INSERT INTO payments VALUES (1, 500), (2, 700);
    CREATE VIEW ranked AS SELECT to_jsonb(payment) AS payment, rank
        FROM unnest(ARRAY(SELECT payments FROM payments ORDER BY id))
        WITH ORDINALITY AS item (payment, rank);
"""


def main():
    with Region(binary=PREVIOUS_CELLDB) as region:
        url = region.create_database("shop")
        with Client(url) as client:
            client.execute(SCHEMA)
            expected = client.execute("TABLE ranked")
        region.stop_nodes()
        region.binary = PREVIOUS_CELLDB if IS_CONTROL else CELLDB
        region.start_nodes()
        with Client(url) as client:
            outcome = client.get_outcome("TABLE ranked")
    return outcome != expected, f"expected {expected}, got {outcome}"


run_script(main)
