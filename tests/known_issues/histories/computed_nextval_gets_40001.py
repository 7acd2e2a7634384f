"""A posting gets 40001 without a conflict if its sort column is not a direct call of nextval.

Each case is (WITH clause, id of the entry). Another posting commits between this transaction's
payment and its lock. With --control, each case selects nextval directly.
"""

from harness import IS_CONTROL, Client, Region, find_error, run_script

SCHEMA = """
    CREATE TABLE accounts (id int PRIMARY KEY);
    INSERT INTO accounts VALUES (1);
    CREATE TABLE payments (id serial PRIMARY KEY);
    CREATE TABLE entries (id serial PRIMARY KEY, account_id int, balance int);
    INSERT INTO entries (account_id, balance) VALUES (1, 100)"""
INSERT_PAYMENT = "INSERT INTO payments DEFAULT VALUES RETURNING id;"
POSTING = """SELECT FROM accounts WHERE id = 1 FOR UPDATE;
    {} INSERT INTO entries SELECT {}, 1, balance + 1 FROM entries
    WHERE account_id = 1 ORDER BY id DESC LIMIT 1"""
NEXT_ID = "nextval('entries_id_seq')"
CASES = {
    "expression": ("", f"{NEXT_ID} + 1"),
    "with_query": (f"WITH next_id AS (SELECT {NEXT_ID})", "(TABLE next_id)"),
    "scalar_subquery": ("", f"(SELECT {NEXT_ID})"),
}


def main():
    states = {}
    with Region() as region:
        for name, case in CASES.items():
            posting = POSTING.format("", NEXT_ID) if IS_CONTROL else POSTING.format(*case)
            url = region.create_databases(name)[0]
            first, second = Client(url), Client(url)
            first.execute(SCHEMA)
            first.execute(f"BEGIN; {INSERT_PAYMENT}")
            second.execute(INSERT_PAYMENT + posting)
            if error := find_error(first.run_query(posting) + first.run_query("COMMIT")):
                assert error.state == "40001", f"{name}: got {error}"
                states[name] = error.state
    return bool(states), f"expected {len(CASES)} commits, got the errors {states}"


run_script(main)
