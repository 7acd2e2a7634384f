"""A payment that takes a serial id and then debits its account from a locking WITH query gets 40001.

With --control, it debits by a plain UPDATE.
"""

from harness import IS_CONTROL, Client, Region, run_script

SCHEMA = """
    CREATE TABLE accounts (id int PRIMARY KEY, balance int CHECK (balance >= 0));
    CREATE TABLE payments (id bigserial PRIMARY KEY, amount int);
    INSERT INTO accounts VALUES (1, 100)"""
UPDATE = "UPDATE accounts SET balance = balance - 1 WHERE id = 1"
UPDATE_FROM_WITH = """WITH locked AS (SELECT * FROM accounts WHERE id = 1 FOR UPDATE)
    UPDATE accounts a SET balance = locked.balance - 1 FROM locked
    WHERE a.id = locked.id AND a.balance >= locked.balance"""


def main():
    with Region() as region:
        url = region.create_databases("shop")[0]
        clients = [Client(url, 10), Client(url, 10)]
        clients[0].execute(SCHEMA)
        for client in clients:
            client.execute("BEGIN; INSERT INTO payments (amount) VALUES (1)")
        states = []
        for client in reversed(clients):
            client.execute(UPDATE if IS_CONTROL else UPDATE_FROM_WITH)
            states.append(client.run_query("COMMIT")[-1].state)
    return any(states), f"expected two commits, got {states}"


run_script(main)
