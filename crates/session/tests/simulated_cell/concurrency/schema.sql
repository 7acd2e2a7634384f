CREATE SEQUENCE stamps;
CREATE SEQUENCE tickets;
-- Each transaction that writes adds a row, which identifies its commit in the log.
CREATE TABLE commits (transaction_index int);

CREATE TABLE accounts (
    id int PRIMARY KEY,
    balance int NOT NULL CHECK (balance >= 0),
    stamp bigint NOT NULL DEFAULT 0,
    entry_count int NOT NULL DEFAULT 0
);
CREATE TABLE cards (
    id int PRIMARY KEY,
    account_id int REFERENCES accounts ON DELETE SET NULL,
    is_default bool NOT NULL,
    code text NOT NULL
);
CREATE UNIQUE INDEX ON cards (account_id) WHERE is_default;
CREATE UNIQUE INDEX ON cards (lower(code));
-- It carries the other columns.
CREATE INDEX ON cards (account_id, id);

CREATE TABLE entries (id int UNIQUE, account_id int NOT NULL REFERENCES accounts ON DELETE CASCADE);
CREATE INDEX ON entries (account_id, id DESC);
CREATE FUNCTION count_entry() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    UPDATE accounts SET entry_count = entry_count + 1 WHERE id = NEW.account_id;
    RETURN NULL;
END $$;
CREATE TRIGGER count_entry AFTER INSERT ON entries FOR EACH ROW EXECUTE FUNCTION count_entry();

CREATE TABLE charges (
    id int PRIMARY KEY,
    account_id int REFERENCES accounts DEFERRABLE INITIALLY DEFERRED,
    amount int
);
CREATE FUNCTION check_charges() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    PERFORM FROM accounts WHERE id = NEW.account_id FOR NO KEY UPDATE;
    IF (SELECT sum(amount) FROM charges WHERE account_id = NEW.account_id) > 10 THEN
        RAISE check_violation;
    END IF;
    RETURN NULL;
END $$;
CREATE CONSTRAINT TRIGGER check_charges AFTER INSERT ON charges DEFERRABLE INITIALLY DEFERRED
    FOR EACH ROW EXECUTE FUNCTION check_charges();

-- The key is not an integer, so rows get their rowids from the engine.
CREATE TABLE jobs (id numeric PRIMARY KEY, queue int NOT NULL);
CREATE TABLE job_notes (job_id numeric REFERENCES jobs ON DELETE CASCADE);

CREATE TABLE items (id int PRIMARY KEY, value int NOT NULL, padding text DEFAULT repeat('x', 700));
CREATE INDEX ON items (value);
-- Its result does not show which rows it has changed.
CREATE FUNCTION raise_items(first_id int, last_id int) RETURNS int LANGUAGE sql AS $$
    UPDATE items SET value = value + 1 WHERE id BETWEEN first_id AND last_id;
    SELECT 0
$$;

-- Each balance is that of the row with the previous id, plus the amount.
CREATE TABLE postings (id bigserial PRIMARY KEY, amount int NOT NULL, balance int NOT NULL);
