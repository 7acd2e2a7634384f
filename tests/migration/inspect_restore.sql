-- Shows the schema and the data after a restore of payments_schema.sql, and then uses them.

SET TIME ZONE 'UTC';
\d accounts
\d payments
\d "Ledger Entries"
\d account_totals
\d open_payments
\d entry_numbers
\d accounts_id_seq
\dT

TABLE accounts ORDER BY id;
TABLE payments ORDER BY id;
TABLE "Ledger Entries" ORDER BY account_id;
TABLE account_totals ORDER BY name;
SELECT obj_description('accounts'::regclass, 'pg_class'), col_description('accounts'::regclass, 6);

-- The sequences continue where they were.
INSERT INTO accounts (name) VALUES ('new') RETURNING id, currency, kind, balance, tags;
INSERT INTO payments (account_id, amount) VALUES (3, 100) RETURNING number, status, fee, hold_duration;
INSERT INTO "Ledger Entries" (payment_id, account_id, amount)
SELECT id, 3, 1 FROM payments WHERE number = 3 RETURNING "order";

-- The constraints hold.
\set ON_ERROR_STOP off
INSERT INTO accounts (name, email) VALUES ('other', 'zoe@EXAMPLE.test');
\echo :SQLSTATE :LAST_ERROR_MESSAGE
INSERT INTO accounts (name, kind) VALUES ('other', 'unknown');
\echo :SQLSTATE :LAST_ERROR_MESSAGE
DELETE FROM accounts WHERE id = 2;
\echo :SQLSTATE :LAST_ERROR_MESSAGE
\set ON_ERROR_STOP on
DELETE FROM payments;
SELECT count(*) FROM "Ledger Entries";
