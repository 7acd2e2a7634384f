"""A payment that takes a serial id and then debits its account by MERGE gets 40001.

With --control, it debits by UPDATE.
"""

from harness import IS_CONTROL, Client, Region, run_script

SCHEMA = """
    CREATE TABLE accounts (id int PRIMARY KEY, balance int CHECK (balance >= 0));
    CREATE TABLE payments (id bigserial PRIMARY KEY, amount int);
    INSERT INTO accounts VALUES (1, 100)"""
UPDATE = "UPDATE accounts SET balance = balance - 1 WHERE id = 1"
MERGE = """MERGE INTO accounts a USING (SELECT 1 AS id, 1 AS amount) v ON a.id = v.id
    WHEN MATCHED AND a.balance >= v.amount THEN UPDATE SET balance = balance - amount"""


def main():
    with Region() as region:
        url = region.create_databases("shop")[0]
        clients = [Client(url, 10), Client(url, 10)]
        clients[0].execute(SCHEMA)
        for client in clients:
            client.execute("BEGIN; INSERT INTO payments (amount) VALUES (1)")
        states = []
        for client in reversed(clients):
            client.execute(UPDATE if IS_CONTROL else MERGE)
            states.append(client.run_query("COMMIT")[-1].state)
    return any(states), f"expected two commits, got {states}"


run_script(main)
