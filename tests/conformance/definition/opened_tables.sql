-- kind: rewrite_sees_old_rows
CREATE TABLE accounts (id int PRIMARY KEY, code text UNIQUE, parent text, balance int);
INSERT INTO accounts VALUES (1, 'cash', 'assets', 10), (2, 'bank', 'assets', 20), (3, 'assets', NULL, 30), (4, 'safe', 'cash', 40);
CREATE FUNCTION find_id(account_code text) RETURNS text LANGUAGE sql STABLE AS 'SELECT id::text FROM accounts WHERE code || '''' = account_code';
CREATE FUNCTION sum_balances() RETURNS bigint LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT sum(balance) FROM accounts); END';
CREATE FUNCTION count_accounts() RETURNS bigint LANGUAGE plpgsql STABLE AS 'DECLARE account record; total int := 0; BEGIN FOR account IN SELECT * FROM accounts LOOP total := total + 1; END LOOP; RETURN total; END';
ALTER TABLE accounts ALTER parent TYPE varchar(20) USING find_id(parent);
ALTER TABLE accounts ADD total bigint DEFAULT sum_balances(), ADD row_count bigint DEFAULT count_accounts();
SELECT * FROM accounts ORDER BY id;
DROP TABLE accounts;
CREATE TABLE accounts (id int PRIMARY KEY, code text, parent text, balance int CONSTRAINT positive CHECK (balance > 0)) PARTITION BY RANGE (id);
CREATE TABLE low_accounts PARTITION OF accounts FOR VALUES FROM (1) TO (3);
CREATE TABLE high_accounts PARTITION OF accounts DEFAULT PARTITION BY LIST (id);
CREATE TABLE other_accounts PARTITION OF high_accounts DEFAULT;
INSERT INTO accounts VALUES (1, 'cash', 'assets', 10), (2, 'bank', 'assets', 20), (3, 'assets', NULL, 30), (4, 'safe', 'cash', 40);
ALTER TABLE accounts ADD total bigint NOT NULL DEFAULT 100;
ALTER TABLE accounts ADD CHECK (balance < sum_balances()), ADD UNIQUE (id, code);
SELECT * FROM accounts ORDER BY id;
-- error: 23502
INSERT INTO other_accounts (id, total) VALUES (9, NULL);
ALTER TABLE accounts DROP CONSTRAINT positive, DROP CONSTRAINT accounts_balance_check, ALTER balance TYPE text;
ALTER TABLE accounts ADD note text DEFAULT 'old', ALTER note SET DEFAULT 'new';
INSERT INTO other_accounts (id, total) VALUES (9, 0);
-- error: 42P16
ALTER TABLE ONLY accounts ADD extra int;
SELECT id, balance, note FROM accounts WHERE id > 3 AND id < 5 OR id = 9 ORDER BY id;

-- kind: partition_keeps_inherited_definitions
CREATE TABLE ledger (id int PRIMARY KEY, amount int) PARTITION BY LIST (id);
CREATE TABLE ledger_1 PARTITION OF ledger FOR VALUES IN (1);
CREATE TABLE ledger_rest PARTITION OF ledger DEFAULT PARTITION BY LIST (id);
CREATE TABLE ledger_2 PARTITION OF ledger_rest FOR VALUES IN (2);
INSERT INTO ledger VALUES (1, 10), (2, 20);
-- error: 42P16
ALTER TABLE ledger_1 ALTER id TYPE int USING 2;
-- error: 42P16
ALTER TABLE ledger_rest ALTER amount TYPE int USING 0;
-- error: 42809
ALTER TABLE ledger_1 ADD note text;
CREATE TABLE audit (id serial, event text);
CREATE FUNCTION audit_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO audit (event) VALUES (TG_ARGV[0] || NEW.id); RETURN NULL; END';
CREATE TRIGGER audited AFTER UPDATE ON ledger FOR EACH ROW EXECUTE FUNCTION audit_row('a');
-- error: 42710
CREATE OR REPLACE TRIGGER audited AFTER UPDATE ON ledger_1 FOR EACH ROW EXECUTE FUNCTION audit_row('b');
CREATE VIEW trigger_states AS SELECT tgrelid::regclass::text AS name, tgenabled FROM pg_trigger WHERE tgname = 'audited';
ALTER TABLE ledger_2 DISABLE TRIGGER audited;
COMMENT ON TRIGGER audited ON ledger IS 'for the auditor';
SELECT * FROM trigger_states ORDER BY name;
ALTER TABLE ONLY ledger ENABLE TRIGGER audited;
SELECT * FROM trigger_states ORDER BY name;
ALTER TABLE ledger ENABLE TRIGGER audited;
SELECT * FROM trigger_states ORDER BY name;
ALTER TABLE ONLY ledger DISABLE TRIGGER audited;
SELECT * FROM trigger_states ORDER BY name;
ALTER TABLE ledger DISABLE TRIGGER USER;
SELECT * FROM trigger_states ORDER BY name;
ALTER TABLE ONLY ledger ENABLE TRIGGER audited;
CREATE OR REPLACE TRIGGER audited AFTER UPDATE ON ledger FOR EACH ROW EXECUTE FUNCTION audit_row('a');
CREATE TRIGGER counted AFTER UPDATE ON ledger_2 FOR EACH ROW EXECUTE FUNCTION audit_row('own');
CREATE OR REPLACE TRIGGER counted AFTER UPDATE ON ledger FOR EACH ROW EXECUTE FUNCTION audit_row('c');
UPDATE ledger SET amount = amount + 1;
SELECT event FROM audit ORDER BY event;
CREATE TABLE refunds AS SELECT 99 AS id UNION ALL SELECT 2;
ALTER TABLE refunds ADD FOREIGN KEY (id) REFERENCES ledger NOT VALID;
ALTER TABLE ledger DETACH PARTITION ledger_1;
CREATE TABLE slots (id int, amount int, CONSTRAINT one_slot UNIQUE (id) DEFERRABLE) PARTITION BY LIST (id);
CREATE TABLE other_slots PARTITION OF slots DEFAULT;
BEGIN;
SET CONSTRAINTS one_slot DEFERRED;
INSERT INTO slots VALUES (1, 1), (1, 2);
DELETE FROM slots WHERE amount = 1;
COMMIT;

-- kind: whole_rows
-- error: 42P17
CREATE TABLE fees (net int, gross int GENERATED ALWAYS AS (net + 3) STORED) PARTITION BY LIST ((fees IS NOT NULL));
-- error: 42P17
CREATE TABLE payees (iban text, is_complete bool GENERATED ALWAYS AS (payees IS NOT NULL) STORED);
CREATE TABLE drafts (payer int, payee int, CONSTRAINT has_party CHECK (NOT drafts IS NULL));
INSERT INTO drafts VALUES (1, 2), (1, NULL);
CREATE INDEX complete_drafts ON drafts (payer) WHERE drafts IS NOT NULL;
CREATE UNIQUE INDEX one_draft_of_each_kind ON drafts ((drafts IS NOT NULL));
SELECT * FROM drafts WHERE drafts IS NOT NULL AND payer = 1;
ALTER TABLE drafts RENAME TO transfers;
-- error: 23514
INSERT INTO transfers VALUES (NULL, NULL);
-- error: 23505
UPDATE transfers SET payee = 3;
DELETE FROM transfers;
CREATE TABLE forms (payer int, payee int) PARTITION BY LIST ((forms IS NOT NULL));
CREATE TABLE complete_forms PARTITION OF forms FOR VALUES IN (true);
CREATE TABLE other_forms PARTITION OF forms DEFAULT;
INSERT INTO forms VALUES (1, NULL);
UPDATE forms SET payee = 2;
SELECT * FROM complete_forms;
CREATE TYPE pair AS (debit int, credit int);
CREATE TABLE entries (sides pair);
INSERT INTO entries VALUES (ROW(NULL, NULL));
ALTER TABLE entries ALTER sides SET NOT NULL;
CREATE TABLE documents (body json);
INSERT INTO documents VALUES (NULL);
-- error: 23502
ALTER TABLE documents ALTER body SET NOT NULL;

-- kind: row_moves
CREATE TABLE payments (region text, id int, day int, PRIMARY KEY (region, id, day)) PARTITION BY LIST (region);
CREATE TABLE payments_us PARTITION OF payments FOR VALUES IN ('us');
CREATE TABLE payments_eu PARTITION OF payments FOR VALUES IN ('eu') PARTITION BY LIST (day);
CREATE TABLE payments_eu_1 PARTITION OF payments_eu FOR VALUES IN (1);
CREATE TABLE payments_eu_2 PARTITION OF payments_eu FOR VALUES IN (2);
CREATE TABLE tax_lines (region text, id int, day int, FOREIGN KEY (region, id, day) REFERENCES payments_eu ON UPDATE CASCADE ON DELETE CASCADE);
INSERT INTO payments VALUES ('eu', 1, 1);
INSERT INTO tax_lines VALUES ('eu', 1, 1);
-- error: 0A000
UPDATE payments SET region = 'us';
SELECT * FROM tax_lines;

-- kind: cascades_and_statement_triggers
CREATE TABLE charges (id int PRIMARY KEY, original_id int REFERENCES charges ON DELETE CASCADE);
CREATE TABLE archive (id serial, event text);
CREATE FUNCTION archive_rows() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO archive (event) SELECT TG_NAME || string_agg(id::text, '','') FROM deleted; RETURN NULL; END';
CREATE FUNCTION archive_name() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO archive (event) VALUES (TG_NAME); RETURN NULL; END';
CREATE TRIGGER start BEFORE DELETE ON charges EXECUTE FUNCTION archive_name();
CREATE TRIGGER finish AFTER DELETE ON charges EXECUTE FUNCTION archive_name();
CREATE TRIGGER per_statement AFTER DELETE ON charges REFERENCING OLD TABLE AS deleted EXECUTE FUNCTION archive_rows();
CREATE TRIGGER per_row AFTER DELETE ON charges REFERENCING OLD TABLE AS deleted FOR EACH ROW EXECUTE FUNCTION archive_rows();
INSERT INTO charges VALUES (10, NULL), (11, 10), (12, 11), (13, 10);
DELETE FROM charges WHERE id = 10;
SELECT event FROM archive ORDER BY id;
DROP TRIGGER per_row ON charges;
TRUNCATE archive;
INSERT INTO charges VALUES (10, NULL), (11, 10), (12, 11), (13, 10), (14, 12);
DELETE FROM charges WHERE id = 10;
SELECT event FROM archive ORDER BY id;
CREATE TRIGGER seed AFTER TRUNCATE ON archive EXECUTE FUNCTION archive_name();
TRUNCATE archive, public.archive RESTART IDENTITY;
SELECT * FROM archive;

-- kind: tables_in_use
CREATE TABLE items (id int);
INSERT INTO items SELECT generate_series(1, 4);
CREATE FUNCTION run_text(command text) RETURNS bool LANGUAGE plpgsql AS 'BEGIN EXECUTE command; RETURN true; END';
-- error: 55006
DELETE FROM items WHERE run_text('ALTER TABLE items ALTER id TYPE int USING id + 0');
-- error: 55006
DO 'DECLARE item record; BEGIN FOR item IN SELECT id FROM items FOR UPDATE LOOP ALTER TABLE items ALTER id TYPE int USING id + 0; END LOOP; END';
-- error: 55006
DO 'DECLARE item record; BEGIN FOR item IN SELECT id FROM items FOR UPDATE LOOP TRUNCATE items; END LOOP; END';
CREATE TABLE owners (id int PRIMARY KEY);
CREATE TABLE cards (owner_id int CONSTRAINT card_owner REFERENCES owners INITIALLY DEFERRED);
INSERT INTO owners VALUES (1);
INSERT INTO cards VALUES (1);
-- error: 55006
SELECT run_text('TRUNCATE owners CASCADE') FROM cards;
BEGIN;
DELETE FROM owners;
-- error: 55006
ALTER TABLE cards DROP CONSTRAINT card_owner;
ROLLBACK;
CREATE TEMPORARY TABLE batch (id int) PARTITION BY LIST (id) ON COMMIT DELETE ROWS;
CREATE TEMPORARY TABLE kept_batch PARTITION OF batch DEFAULT;
INSERT INTO batch VALUES (1);
SELECT * FROM batch;
DROP TABLE batch;

-- kind: deferred_exclusion
CREATE TABLE prices (id int, valid int4range, amount int, EXCLUDE USING gist (valid WITH &&) DEFERRABLE);
INSERT INTO prices VALUES (1, '[1,100)', 5);
CREATE FUNCTION delete_free_prices() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN DELETE FROM prices WHERE amount = 0; RETURN NULL; END';
CREATE TRIGGER clean_up AFTER INSERT ON prices FOR EACH ROW EXECUTE FUNCTION delete_free_prices();
-- error: 23P01
INSERT INTO prices VALUES (2, '[30,40)', 7), (3, '[10,20)', 0);
-- error: 23P01
INSERT INTO prices VALUES (2, '[30,40)', 7), (3, '[20,25)', 0), (4, '[10,20)', 0), (5, 'empty', 0);
INSERT INTO prices VALUES (2, '[130,140)', 7), (3, '[20,25)', 0), (4, '[10,20)', 0);
SELECT * FROM prices ORDER BY id;

-- kind: early_refusals
CREATE MATERIALIZED VIEW due_amounts AS SELECT 30 AS amount;
-- error: 42809
SELECT * FROM (SELECT * FROM due_amounts) AS due FOR SHARE;
-- error: 22005
CREATE FUNCTION get_rate() RETURNS int LANGUAGE plpgsql AS 'DECLARE rate CONSTANT int := 2; BEGIN rate := 3; RETURN rate; EXCEPTION WHEN OTHERS THEN RETURN 0; END';
-- error: 22005
DO '<<top>> DECLARE rate CONSTANT int := 2; BEGIN SELECT 3 INTO top.rate; EXCEPTION WHEN OTHERS THEN NULL; END';
DO 'DECLARE rate CONSTANT int := 2; BEGIN FOR rate IN 1..2 LOOP rate := 3; END LOOP; DECLARE rate int; BEGIN rate := 4; END; END';

-- kind: privileges
CREATE ROLE clerk;
GRANT CREATE ON SCHEMA public TO clerk;
CREATE TABLE orders (id int PRIMARY KEY) PARTITION BY LIST (id);
CREATE TABLE other_orders PARTITION OF orders DEFAULT;
CREATE TABLE receipts (order_id int REFERENCES orders) PARTITION BY LIST (order_id);
CREATE TABLE other_receipts PARTITION OF receipts DEFAULT;
CREATE TABLE secrets (number int);
INSERT INTO orders VALUES (1);
INSERT INTO receipts VALUES (1);
INSERT INTO secrets VALUES (4242);
GRANT TRUNCATE ON other_orders TO clerk;
CREATE FUNCTION read_secret() RETURNS int LANGUAGE sql AS 'SELECT number FROM secrets';
CREATE PROCEDURE erase_secrets() LANGUAGE sql AS 'DELETE FROM secrets';
CREATE VIEW invoker_secrets WITH (security_invoker) AS SELECT number FROM secrets;
CREATE VIEW owner_secrets AS SELECT number FROM secrets;
GRANT SELECT, UPDATE ON invoker_secrets, owner_secrets TO clerk;
CREATE TABLE events (year int, note text NOT NULL) PARTITION BY LIST (year);
CREATE TABLE old_events PARTITION OF events DEFAULT;
ALTER TABLE events OWNER TO clerk;
GRANT TRIGGER ON orders, other_orders, receipts TO clerk;
CREATE TABLE wallets (pins int[], sides pair, note text);
GRANT UPDATE, INSERT (note) ON wallets TO clerk;
SET ROLE clerk;
UPDATE wallets SET pins[1] = 5, pins[2] = 6, sides.debit = 1;
-- error: 42501
UPDATE wallets SET pins[1] = pins[2];
-- error: 42501
UPDATE wallets SET pins[length(note)] = 1;
-- error: 42501
UPDATE wallets SET sides.debit = (sides).credit;
-- error: 42501
UPDATE wallets SET (note, pins) = (SELECT note, NULL::int[]);
-- error: 42501
-- stdin: ""
COPY wallets (pins) FROM STDIN;
-- error: 42501
TRUNCATE other_orders CASCADE;
-- error: 42501
CREATE OR REPLACE FUNCTION read_secret() RETURNS int LANGUAGE sql SECURITY DEFINER AS 'SELECT number FROM secrets';
-- error: 42501
CREATE OR REPLACE PROCEDURE erase_secrets() LANGUAGE sql SECURITY DEFINER AS 'DELETE FROM secrets';
-- error: 42501
CREATE OR REPLACE VIEW invoker_secrets AS SELECT number FROM secrets;
CREATE TABLE known_numbers (number int PRIMARY KEY);
CREATE TABLE guesses (number int REFERENCES known_numbers) PARTITION BY LIST (number);
-- error: 42501
ALTER TABLE guesses ATTACH PARTITION secrets DEFAULT;
-- error: 42501
CREATE TABLE own_orders PARTITION OF orders FOR VALUES IN (1);
CREATE TABLE other_guesses PARTITION OF guesses DEFAULT;
-- error: 42501
ALTER TABLE other_guesses ADD FOREIGN KEY (number) REFERENCES orders NOT VALID;
CREATE VIEW own_secrets AS SELECT * FROM secrets;
CREATE VIEW nested_secrets AS SELECT * FROM owner_secrets;
CREATE VIEW typed_secrets AS SELECT (NULL::secrets).number, 'secrets'::regclass AS name;
CREATE VIEW own_amounts AS SELECT * FROM due_amounts;
BEGIN;
LOCK TABLE owner_secrets, nested_secrets, typed_secrets, own_amounts;
-- error: 42501
LOCK TABLE own_secrets;
ROLLBACK;
BEGIN;
-- error: 42501
LOCK TABLE invoker_secrets IN ACCESS SHARE MODE;
ROLLBACK;
-- error: 42501
ALTER TABLE events DROP COLUMN note;
-- error: 42501
ALTER TABLE events ADD amount int;
-- error: 42501
ALTER TABLE events ALTER note TYPE int USING note::int;
-- error: 42501
ALTER TABLE events ADD CHECK (note <> '');
ALTER TABLE events ALTER note SET NOT NULL;
CREATE TRIGGER audited AFTER INSERT ON orders FOR EACH ROW EXECUTE FUNCTION audit_row();
-- error: 42501
CREATE TRIGGER audited AFTER INSERT ON receipts FOR EACH ROW EXECUTE FUNCTION audit_row();
CREATE INDEX ON events (note);
RESET ROLE;
REVOKE CREATE ON SCHEMA public FROM clerk;
SET ROLE clerk;
-- error: 42501
ALTER TABLE known_numbers RENAME TO numbers;
-- error: 42501
ALTER TABLE known_numbers ADD UNIQUE (number);
-- error: 42501
ALTER TABLE known_numbers ADD id serial;
ALTER TABLE known_numbers ADD note text;
ALTER TABLE known_numbers RENAME note TO remark;
RESET ROLE;
DROP OWNED BY clerk CASCADE;
DROP ROLE clerk;
