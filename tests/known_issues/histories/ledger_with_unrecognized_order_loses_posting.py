"""A running-balance ledger loses a posting if the compiler does not recognize its newest-row scan.

Postings of +50 and -50 commit while a withdrawal of 80 is open, at the default isolation level.
The newest balance must equal the sum of the amounts. PostgreSQL 15 at SERIALIZABLE gives 40001.
With --control, the other postings commit before the withdrawal begins.
"""

from harness import IS_CONTROL, Client, Region, find_error, run_script

# The type of the id column, the options of its sequence, and the ORDER BY clause.
CASES = {
    "expression": ("bigint", "", "id + 0 DESC"),
    "numeric_column": ("numeric", "", "id DESC"),
    "descending_sequence": ("bigint", "INCREMENT -1", "id"),
}


def measure_balance_error(url, id_type, sequence_options, sort_order):
    first, second = Client(url, 10), Client(url, 10)
    last_balance = f"(SELECT balance FROM entries ORDER BY {sort_order} LIMIT 1)"

    def format_posting(amount):
        return f"INSERT INTO entries (amount, balance) VALUES ({amount}, {last_balance} + {amount})"

    first.execute(f"""
        CREATE SEQUENCE entry_ids {sequence_options};
        CREATE TABLE entries (id {id_type} PRIMARY KEY DEFAULT nextval('entry_ids'), amount int, balance int);
        INSERT INTO entries (amount, balance) VALUES (100, 100)""")
    own_steps = [(first, f"BEGIN; {format_posting(-80)}")]
    other_steps = [(second, format_posting(amount)) for amount in (50, -50)]
    for client, statement in other_steps + own_steps if IS_CONTROL else own_steps + other_steps:
        client.execute(statement)
    error = find_error(first.run_query("COMMIT"))
    if error and error.state != "40001":
        raise RuntimeError(f"COMMIT failed with {error}")
    return int(second.execute(f"SELECT {last_balance} - sum(amount) FROM entries")[0][0])


def main():
    with Region() as region:
        urls = region.create_databases(*CASES)
        errors = {name: measure_balance_error(url, *CASES[name]) for name, url in zip(CASES, urls)}
    return any(errors.values()), f"expected a balance error of 0 in each case, got {errors}"


run_script(main)
