"""A view over `unnest` of a table's rows changes its answer when the upgrade is undone.

PREVIOUS_CELLDB is a build of 84ff84c6. With --control that release creates the view.
"""

import os

from harness import CELLDB, IS_CONTROL, Client, Region, SqlError, run_script

PREVIOUS_CELLDB = os.environ["PREVIOUS_CELLDB"]
SCHEMA = """
    CREATE TABLE payments (id int PRIMARY KEY, amount int);
    INSERT INTO payments VALUES (1, 10), (2, 20);
    CREATE VIEW counts AS SELECT id,
        (SELECT count(*) FROM unnest(ARRAY(SELECT p FROM payments p)) WHERE id = 1) FROM payments;
"""


def switch_binary(region, binary):
    region.stop_nodes()
    region.binary = binary
    region.start_nodes()


def main():
    with Region(binary=PREVIOUS_CELLDB) as region:
        url = region.create_database("shop")
        switch_binary(region, PREVIOUS_CELLDB if IS_CONTROL else CELLDB)
        with Client(url) as client:
            try:
                client.execute(SCHEMA)
            except SqlError as error:
                if IS_CONTROL or "0A000" not in str(error):
                    raise
                return False, "the view is refused until the upgrade is finished"
            expected = client.get_outcome("SELECT * FROM counts ORDER BY id")
        switch_binary(region, PREVIOUS_CELLDB)
        with Client(url) as client:
            outcome = client.get_outcome("SELECT * FROM counts ORDER BY id")
    return outcome != expected, f"expected {expected}, got {outcome}"


run_script(main)
