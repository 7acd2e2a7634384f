"""After ALTER SEQUENCE lowers the increment, a takeover skips far more than 1,024 values (docs/transactions.md).

--control creates the sequence with its final increment instead.
"""

from harness import IS_CONTROL, Client, Region, run_script, wait_until


def main():
    with Region() as region:
        url = region.create_database("shop")
        client = Client(url)
        client.execute(f"CREATE SEQUENCE receipts INCREMENT {1 if IS_CONTROL else 10000} MAXVALUE 99999")
        client.execute("SELECT nextval('receipts')")
        client.execute("ALTER SEQUENCE receipts INCREMENT 1")
        previous = int(client.get_value("SELECT nextval('receipts')"))
        region.kill_nodes([region.get_owner("shop")])
        wait_until(lambda: not client.run_query("SELECT 1")[0].state, 30, "the takeover")
        [result] = client.run_query("SELECT nextval('receipts')")
    has_failed = bool(result.state) or int(result.rows[0][0]) > previous + 1025
    return has_failed, f"expected a value from {previous + 1} to {previous + 1025}, got {result}"


run_script(main)
