"""A ledger that finds its newest row by `sum(id)`, or by the other side of a join, loses a posting.

With --control, it sorts by `id`.
"""

from harness import IS_CONTROL, Client, Region, run_script

SCHEMA = """
    DROP TABLE IF EXISTS entries;
    CREATE TABLE entries (id serial PRIMARY KEY, balance int);
    INSERT INTO entries (balance) VALUES (100)"""
NEWEST_BALANCE = "SELECT balance FROM entries ORDER BY id DESC LIMIT 1"
INDIRECT_QUERIES = [
    "SELECT sum(balance) FROM entries GROUP BY id ORDER BY sum(id) DESC LIMIT 1",
    "SELECT balance FROM generate_series(1, 9) n JOIN entries ON id = n ORDER BY n DESC LIMIT 1",
]


def read_value(client, query):
    return int(client.run_query(query)[-1].rows[0][0])


def loses_posting(clients, query):
    """The second client obtains its id before the first, and commits after it."""
    first, second = clients
    first.execute(SCHEMA)
    second.execute("BEGIN")
    entry_id = read_value(second, "SELECT nextval('entries_id_seq')")
    first.execute(f"INSERT INTO entries (balance) VALUES (({query}))")
    second.execute(f"INSERT INTO entries VALUES ({entry_id}, ({query}) - 10)")
    expected = 100 if second.run_query("COMMIT")[-1].state else 90
    return read_value(first, NEWEST_BALANCE) != expected


def main():
    with Region() as region:
        url = region.create_databases("shop")[0]
        clients = [Client(url, 10), Client(url, 10)]
        queries = [NEWEST_BALANCE] if IS_CONTROL else INDIRECT_QUERIES
        loss_count = sum(loses_posting(clients, query) for query in queries)
    return loss_count > 0, f"expected no lost posting, got {loss_count}"


run_script(main)
