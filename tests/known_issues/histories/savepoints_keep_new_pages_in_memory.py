"""A load of only new pages gets 53200 if each batch follows a savepoint that stays open.

With --control, each savepoint is released.
"""

from harness import IS_CONTROL, Client, Region, find_error, run_script

BATCH_COUNT, BATCH_ROW_COUNT = 800, 100
PAGE_SIZED_VALUE = "decode(repeat('00', 3800), 'hex')"


def main():
    with Region(settings={"max_database_memory_mib": 200}) as region:
        client = Client(region.create_databases("shop")[0])
        client.execute("BEGIN; CREATE TABLE documents (content bytea)")
        insert = f"INSERT INTO documents SELECT {PAGE_SIZED_VALUE} FROM generate_series(1, {BATCH_ROW_COUNT})"
        release = "RELEASE batch" if IS_CONTROL else ""
        summary = f"expected {BATCH_COUNT} batches of 0.4 MiB with a limit of 200 MiB, got"
        for index in range(BATCH_COUNT):
            if error := find_error(client.run_query(f"SAVEPOINT batch; {insert}; {release}")):
                return True, f"{summary} {error} in batch {index}"
        client.execute("COMMIT")
        return False, f"{summary} all"


run_script(main)
