"""A ledger in two fixed rows, which the client locks by key and orders by a time, loses a posting.

With --control, each transaction obtains its position after the locks.
"""

from harness import IS_CONTROL, Client, Region, run_script

SCHEMA = """
    CREATE TABLE slots (id int PRIMARY KEY, position bigint, balance int);
    INSERT INTO slots VALUES (1, 1, 100), (2, 2, 100)"""
NEXT_POSITION = "SELECT (extract(epoch FROM clock_timestamp()) * 1000000)::bigint"


def read_rows(client, query):
    return [tuple(map(int, row)) for row in client.run_query(query)[-1].rows]


def main():
    with Region() as region:
        url = region.create_databases("shop")[0]
        clients = [Client(url, 10), Client(url, 10)]
        clients[0].execute(SCHEMA)
        positions = [read_rows(client, f"BEGIN; {NEXT_POSITION}") for client in clients]
        expected = 100
        for client, position in reversed(list(zip(clients, positions, strict=True))):
            query = "SELECT position, id, balance FROM slots WHERE id IN (1, 2) FOR UPDATE"
            if state := client.run_query(query)[-1].state:
                assert state == "40001" and not IS_CONTROL, f"the lock got {state}"
                client.execute("ROLLBACK")
                continue
            older, newer = sorted(read_rows(client, query))
            [(value,)] = read_rows(client, NEXT_POSITION) if IS_CONTROL else position
            client.execute(
                f"UPDATE slots SET position = {value}, balance = {newer[2] - 10} "
                f"WHERE id = {older[1]}"
            )
            expected -= 0 if client.run_query("COMMIT")[-1].state else 10
        [(balance,)] = read_rows(client, "SELECT balance FROM slots ORDER BY position DESC LIMIT 1")
    return balance != expected, f"expected the balance {expected}, got {balance}"


run_script(main)
