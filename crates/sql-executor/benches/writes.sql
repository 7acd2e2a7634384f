CREATE TABLE accounts (id bigint PRIMARY KEY, balance numeric(18, 2) NOT NULL CHECK (balance >= 0));
INSERT INTO accounts SELECT n, 1000 FROM generate_series(0, 99999) n;
CREATE TABLE plain (id bigint PRIMARY KEY, account_id bigint NOT NULL, amount numeric(18, 2) CHECK (amount > 0));
CREATE TABLE referencing (id bigint PRIMARY KEY, account_id bigint NOT NULL REFERENCES accounts);
CREATE TABLE lines (id bigint PRIMARY KEY REFERENCES referencing ON DELETE CASCADE);
CREATE TABLE stamped (id bigint PRIMARY KEY, version int);
CREATE TABLE audited (id bigint PRIMARY KEY);
CREATE FUNCTION stamp_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.version := 1; RETURN NEW; END';
CREATE TRIGGER stamp BEFORE INSERT ON stamped FOR EACH ROW EXECUTE FUNCTION stamp_row();
CREATE FUNCTION audit_row() RETURNS trigger LANGUAGE plpgsql
    AS 'BEGIN INSERT INTO plain VALUES (NEW.id, 1, 1); RETURN NULL; END';
CREATE TRIGGER audit AFTER INSERT ON audited FOR EACH ROW WHEN (NEW.id > 0) EXECUTE FUNCTION audit_row();
\echo write_insert
TRUNCATE plain; INSERT INTO plain SELECT n, n * 7919 % 100000, n FROM generate_series(1, 100000) n;
\echo write_update
UPDATE accounts SET balance = balance + 1;
\echo write_upsert
INSERT INTO accounts SELECT n, 1 FROM generate_series(0, 99999) n
    ON CONFLICT (id) DO UPDATE SET balance = accounts.balance + excluded.balance;
\echo write_merge
MERGE INTO accounts USING generate_series(0, 99999) n ON id = n
    WHEN MATCHED AND balance > 0 THEN UPDATE SET balance = balance + 1;
\echo write_foreign_key
TRUNCATE referencing, lines;
INSERT INTO referencing SELECT n, n * 7919 % 100000 FROM generate_series(1, 100000) n;
\echo write_cascade
TRUNCATE referencing, lines; INSERT INTO referencing SELECT n, 1 FROM generate_series(1, 100000) n;
INSERT INTO lines SELECT id FROM referencing; DELETE FROM referencing;
\echo write_before_trigger
TRUNCATE stamped; INSERT INTO stamped SELECT generate_series(1, 100000);
\echo write_after_trigger
TRUNCATE audited, plain; INSERT INTO audited SELECT generate_series(1, 100000);
