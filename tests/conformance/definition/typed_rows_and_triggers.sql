-- Row arguments, the search path of triggers, LIKE of a namesake, and UPDATE OF generated columns.
CREATE TABLE entry (amount numeric(10, 2), booked_at timestamptz, request_key uuid UNIQUE);
CREATE FUNCTION post_entry(item entry) RETURNS void LANGUAGE plpgsql AS $$ BEGIN INSERT INTO entry VALUES (item.*); END $$;
CREATE TYPE pair AS (amount numeric, booked_at timestamptz);
CREATE FUNCTION describe_pair(item pair DEFAULT ROW(7, DATE '2024-01-02')) RETURNS text LANGUAGE sql AS $$ SELECT (item.amount > 5) || ' ' || ($1).booked_at $$;

-- kind: row_arguments
SELECT post_entry(ROW(100, DATE '2024-03-01', 'A0EEBC99-9C0B-4EF8-BB6D-6BB9BD380A11'));
SELECT post_entry(ROW(1.005, '2024-03-01 10:00+02', NULL));
-- parameters: ["25.5", "2024-03-02 10:00+00"]
SELECT post_entry(ROW($1::numeric, $2::timestamp, NULL));
SELECT post_entry(source) FROM (SELECT 2.555, DATE '2024-03-03', NULL::uuid) source;
SELECT post_entry(item => (3, TIMESTAMP '2024-03-04 01:00', NULL));
-- error: 23505
SELECT post_entry(ROW(1, NULL, 'a0eebc999c0b4ef8bb6d6bb9bd380a11'));
SELECT * FROM entry WHERE booked_at < '2025-01-01' ORDER BY amount;
SELECT describe_pair(), describe_pair(ROW(1, DATE '2024-01-03'));
SELECT * FROM describe_pair(ROW(100, '2024-01-04'));
DO $$ DECLARE item record; BEGIN SELECT 9 AS amount, DATE '2024-01-05' AS day INTO item; ASSERT describe_pair(ROW(item.amount, item.day)) = 'true 2024-01-05 00:00:00+00'; END $$;
CREATE VIEW described AS SELECT describe_pair(ROW(6, DATE '2024-01-06'));
SELECT * FROM described;
-- error: 42846
SELECT describe_pair(ROW(1));
-- error: 42846
SELECT describe_pair(ROW(1, NULL, 3));
-- error: 42846
SELECT describe_pair(ROW(true, NULL));
-- error: 22P02
SELECT describe_pair(ROW('many', NULL));

-- kind: trigger_search_path
CREATE SCHEMA north;
CREATE SCHEMA south;
CREATE TABLE north.balance (amount int);
CREATE TABLE south.balance (amount int);
INSERT INTO north.balance VALUES (100);
INSERT INTO south.balance VALUES (9000);
CREATE TABLE north.payout (amount int, schema_name text);
CREATE FUNCTION north.debit() RETURNS trigger LANGUAGE plpgsql SET search_path = north, pg_temp AS $$ DECLARE old_row balance%ROWTYPE; BEGIN UPDATE balance SET amount = amount - NEW.amount; NEW.schema_name := current_schema(); RETURN NEW; END $$;
CREATE FUNCTION north.check_funds() RETURNS trigger LANGUAGE plpgsql SET search_path = north, pg_temp AS $$ BEGIN IF (SELECT amount FROM balance) < 0 THEN RAISE 'overdrawn'; END IF; RETURN NULL; END $$;
CREATE TRIGGER debit BEFORE INSERT ON north.payout FOR EACH ROW EXECUTE FUNCTION north.debit();
CREATE CONSTRAINT TRIGGER check_funds AFTER INSERT ON north.payout INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION north.check_funds();
INSERT INTO north.payout VALUES (10) RETURNING *;
SET search_path = south;
INSERT INTO north.payout VALUES (20) RETURNING *;
-- error: P0001
INSERT INTO north.payout VALUES (5000);
CREATE TEMPORARY TABLE balance AS SELECT 500 AS amount;
INSERT INTO north.payout VALUES (30) RETURNING *, current_schema();
SELECT (TABLE north.balance) AS north, (TABLE south.balance) AS south, (TABLE balance) AS temporary;
DROP TABLE balance;
RESET search_path;

-- kind: like_namesake
CREATE SCHEMA merchant;
CREATE TABLE payment (id serial PRIMARY KEY, request_key text UNIQUE, amount int CHECK (amount > 0));
CREATE INDEX ON payment (amount);
CREATE DOMAIN fee AS int CHECK (VALUE < 10);
CREATE TYPE state AS ENUM ('open', 'paid');
CREATE TABLE template (charged fee, status state DEFAULT 'open' CHECK (status <> 'paid'), source regclass DEFAULT 'payment');
SET search_path = merchant, public;
CREATE TABLE payment (LIKE payment INCLUDING ALL);
SELECT indexname FROM pg_indexes WHERE schemaname = 'merchant' ORDER BY 1;
INSERT INTO payment (request_key, amount) VALUES ('a', 1) RETURNING *;
-- error: 23505
INSERT INTO payment (request_key, amount) VALUES ('a', 1);
-- error: 23514
INSERT INTO payment (request_key, amount) VALUES ('b', -1);
CREATE TEMPORARY TABLE payment (LIKE payment INCLUDING ALL);
-- error: 23505
INSERT INTO payment VALUES (1, 'a', 1), (1, 'b', 1);
DROP TABLE payment;
CREATE TABLE fee (LIKE template INCLUDING ALL);
-- error: 23514
INSERT INTO fee VALUES (10);
DROP TABLE fee;
CREATE TABLE fee (charged fee);
-- error: 23514
INSERT INTO fee VALUES (10);
CREATE TABLE state (LIKE template INCLUDING ALL);
INSERT INTO state VALUES (1) RETURNING *;
-- error: 23514
INSERT INTO state VALUES (1, 'paid');
RESET search_path;

-- kind: update_of_generated_column
CREATE TABLE invoice (id int PRIMARY KEY, net int, tax int, note text, total int GENERATED ALWAYS AS (net + tax) STORED);
CREATE TABLE line (invoice_id int REFERENCES invoice ON UPDATE CASCADE, next_id int GENERATED ALWAYS AS (invoice_id + 1) STORED);
CREATE TABLE firing (id serial, name text);
CREATE FUNCTION log_firing() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO firing (name) VALUES (TG_NAME); RETURN NEW; END $$;
CREATE TRIGGER after_total AFTER UPDATE OF total ON invoice FOR EACH ROW EXECUTE FUNCTION log_firing();
CREATE TRIGGER statement_total AFTER UPDATE OF total ON invoice EXECUTE FUNCTION log_firing();
CREATE TRIGGER after_next_id AFTER UPDATE OF next_id ON line FOR EACH ROW EXECUTE FUNCTION log_firing();
INSERT INTO invoice VALUES (1, 10, 1);
INSERT INTO line VALUES (1);
UPDATE invoice SET note = 'a';
DELETE FROM firing RETURNING name;
UPDATE invoice SET net = 20;
INSERT INTO invoice VALUES (1, 1, 1) ON CONFLICT (id) DO UPDATE SET tax = 2;
MERGE INTO invoice USING (SELECT 1 AS id) source ON invoice.id = source.id WHEN MATCHED THEN UPDATE SET net = 30;
UPDATE invoice SET id = 2;
WITH removed AS (DELETE FROM firing RETURNING *) SELECT name FROM removed ORDER BY id;
CREATE TRIGGER before_tax BEFORE UPDATE OF tax ON invoice FOR EACH ROW EXECUTE FUNCTION log_firing();
UPDATE invoice SET note = 'b';
WITH removed AS (DELETE FROM firing RETURNING *) SELECT name FROM removed ORDER BY id;
CREATE TRIGGER before_total BEFORE UPDATE OF total ON invoice FOR EACH ROW EXECUTE FUNCTION log_firing();
UPDATE invoice SET net = 40;
UPDATE invoice SET note = 'c';
WITH removed AS (DELETE FROM firing RETURNING *) SELECT name FROM removed ORDER BY id;
