"""An update of a key lets a transaction act on a commit that is later than its first id.

Each case is (later statement, own statements). PostgreSQL gives 40001 at SERIALIZABLE. With
--control, no key is updated.
"""

from harness import IS_CONTROL, Client, Region, find_error, run_script

SCHEMA = """
    CREATE TABLE payments (id bigserial PRIMARY KEY);
    CREATE TABLE accounts (id int PRIMARY KEY, number int UNIQUE, balance int, last_id bigint);
    INSERT INTO accounts VALUES (1, 1, 0, 0)"""
INSERT_PAYMENT = "INSERT INTO payments DEFAULT VALUES RETURNING id"
CREDIT = """UPDATE accounts SET balance = balance + 1, last_id = {0}
    WHERE number = 1 AND last_id < {0}"""
INSERT_ACCOUNT = "INSERT INTO accounts VALUES ({}, 9) ON CONFLICT DO NOTHING"
CASES = {
    "own_primary_key": (
        CREDIT.format(2),
        ("" if IS_CONTROL else "UPDATE accounts SET id = 10 WHERE id = 1;") + CREDIT.format(1),
    ),
    "later_unique_key": (
        INSERT_ACCOUNT.format(2) if IS_CONTROL else "UPDATE accounts SET number = 9 WHERE id = 1",
        INSERT_ACCOUNT.format(3),
    ),
}


def main():
    tags = {}
    with Region() as region:
        for name, (later_statement, own_statements) in CASES.items():
            (url,) = region.create_databases(name)
            first, second = Client(url, 20), Client(url, 20)
            first.execute(SCHEMA)
            first.execute(f"BEGIN; {INSERT_PAYMENT}")
            second.execute(f"{INSERT_PAYMENT}; {later_statement}")
            results = first.run_query(own_statements) + first.run_query("COMMIT")
            if error := find_error(results):
                assert error.state == "40001", f"{name}: got {error}"
            else:
                tags[name] = [result.tag for result in results]
    return bool(tags), f"expected 40001 in each case, got the command tags {tags}"


run_script(main)
