"""A database with 510 sequences cannot restart them in one transaction.

With --control, it has 490.
"""

from harness import IS_CONTROL, Client, Region, find_error, run_script

TABLE_COUNT = 490 if IS_CONTROL else 510


def main():
    with Region() as region:
        client = Client(region.create_databases("shop")[0])
        names = [f"table_{index}" for index in range(TABLE_COUNT)]
        client.execute("".join(f"CREATE TABLE {name} (id serial);" for name in names))
        error = find_error(client.run_query(f"TRUNCATE {', '.join(names)} RESTART IDENTITY"))
        return bool(error), f"expected no error with {TABLE_COUNT} sequences, got {error}"


run_script(main)
