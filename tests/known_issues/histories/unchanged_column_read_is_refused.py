"""Payments get 0A000 although their trigger changes no column that they read.

With --control the trigger is missing.
"""

from harness import IS_CONTROL, Client, Region, find_error, run_script

SCHEMA = """
CREATE TABLE accounts (id int PRIMARY KEY, code text, balance numeric);
INSERT INTO accounts VALUES (1, 'a', 100), (2, 'b', 100);
CREATE TABLE entries (account_id int, amount numeric);
CREATE FUNCTION find_account(text) RETURNS int LANGUAGE plpgsql AS
    $$ BEGIN RETURN (SELECT id FROM accounts WHERE code = $1); END $$;
CREATE FUNCTION apply_entry() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    UPDATE accounts SET balance = balance + NEW.amount WHERE id = NEW.account_id; RETURN NEW; END $$;
"""
TRIGGER = "CREATE TRIGGER apply BEFORE INSERT ON entries FOR EACH ROW EXECUTE FUNCTION apply_entry()"
STATEMENTS = [
    """WITH a AS (SELECT id FROM accounts WHERE code = 'a' FOR UPDATE),
        e AS (INSERT INTO entries SELECT id, 5 FROM a RETURNING *) SELECT * FROM e""",
    "INSERT INTO entries SELECT find_account(code), 5 FROM unnest(ARRAY['a', 'b']) code",
]


def main():
    with Region() as region:
        client = Client(region.create_databases("shop")[0], 30)
        client.execute(SCHEMA + ("" if IS_CONTROL else TRIGGER))
        errors = [error for text in STATEMENTS if (error := find_error(client.run_query(text)))]
    assert all(error.state == "0A000" for error in errors), errors
    return bool(errors), f"expected no error, got {[error.state for error in errors]}"


run_script(main)
