"""A balance check passes two payouts of 60 from a balance of 100. PostgreSQL pays one.

With --control there is one payout. A refusal with 0A000 counts as correct.
"""

from harness import IS_CONTROL, Client, Region, find_error, run_script

SCHEMA = """
CREATE TABLE accounts (id int PRIMARY KEY, balance numeric NOT NULL, last_fee numeric);
INSERT INTO accounts VALUES (1, 100), (2, 100);
CREATE TABLE transfers (id serial PRIMARY KEY, reference text);
CREATE TABLE entries (id serial PRIMARY KEY, account_id int, amount numeric, balance_after numeric);
CREATE TABLE payouts (id int PRIMARY KEY, account_id int, amount numeric, result numeric);
INSERT INTO payouts VALUES (1, 1, -60), (2, 1, -60);
CREATE FUNCTION get_balance(int) RETURNS numeric LANGUAGE plpgsql AS
    $$ BEGIN RETURN (SELECT balance FROM accounts WHERE id = $1); END $$;
CREATE FUNCTION sum_entries(int) RETURNS numeric LANGUAGE plpgsql AS
    $$ BEGIN RETURN (SELECT 100 + coalesce(sum(amount), 0) FROM entries WHERE account_id = $1); END $$;
CREATE FUNCTION post_amount(int, numeric) RETURNS numeric LANGUAGE sql AS
    $$ UPDATE accounts SET balance = balance + $2 WHERE id = $1 RETURNING balance $$;
CREATE FUNCTION apply_entry() RETURNS trigger LANGUAGE plpgsql AS
    $$ BEGIN PERFORM post_amount(NEW.account_id, NEW.amount); RETURN NEW; END $$;
"""
BEFORE_TRIGGER = "CREATE TRIGGER apply_entry BEFORE INSERT ON entries FOR EACH ROW EXECUTE FUNCTION apply_entry()"
BALANCE_QUERY = "SELECT balance FROM accounts WHERE id = 1"
IS_COVERED = "get_balance(account_id) + amount >= 0"
PAY = "post_amount(account_id, amount)"
MARK = f"WITH p AS (UPDATE payouts SET result = ({IS_COVERED})::int RETURNING *)"
INSERT = "INSERT INTO entries (account_id, amount) SELECT account_id, amount FROM p"
CASES = {
    "with_and_trigger": f"{BEFORE_TRIGGER}; {MARK} {INSERT} WHERE result = 1",
    "with_and_function": f"{MARK} SELECT {PAY} FROM p WHERE result = 1",
    "lateral_call": f"SELECT b FROM (SELECT * FROM payouts WHERE {IS_COVERED}) p, {PAY} b",
    "window_function": f"SELECT {PAY}, row_number() OVER () FROM payouts WHERE {IS_COVERED}",
}


def main():
    actual = {}
    with Region() as region:
        for name, statement in CASES.items():
            client = Client(region.create_databases(name)[0], 30)
            client.execute(SCHEMA + ("DELETE FROM payouts WHERE id = 2" if IS_CONTROL else ""))
            error = find_error(client.run_query(statement))
            assert not error or error.state == "0A000", error
            if not error:
                actual[name] = client.execute(BALANCE_QUERY)[0][0]
    return set(actual.values()) - {"40"} != set(), f"expected 40 or 0A000, got {actual}"


run_script(main)
