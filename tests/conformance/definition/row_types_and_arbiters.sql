-- Views over row types, the order of records, and the inference of partial indexes.
SET TIME ZONE 'UTC';
CREATE TYPE status AS ENUM ('pending', 'captured', 'refunded');
CREATE TABLE charge (id int PRIMARY KEY, fee numeric, amount numeric, account_id int, status status, note text);
INSERT INTO charge VALUES (1, 3, 5, 2, 'captured'), (2, 1, 7, 2, 'pending'), (3, 2, 9, 2, 'refunded');
CREATE TABLE account (account_id int PRIMARY KEY);
INSERT INTO account VALUES (1), (2), (3);

-- kind: views over functions
CREATE TYPE order_line AS (sku text, amount int, account_id int);
CREATE FUNCTION list_lines() RETURNS SETOF order_line LANGUAGE sql AS $$ SELECT 'a', 5, 2 $$;
CREATE VIEW all_lines AS SELECT * FROM list_lines();
TABLE all_lines;
CREATE VIEW blocked AS SELECT account_id FROM account WHERE account_id IN (SELECT account_id FROM list_lines());
TABLE blocked;
CREATE VIEW parsed AS SELECT l.total FROM jsonb_populate_record(NULL::order_line, '{"amount": 7}') AS l (code, total);
TABLE parsed;
CREATE TABLE invoice (id int, fee int, amount int, note text);
INSERT INTO invoice VALUES (1, 3, 250, 'a');
CREATE FUNCTION list_invoices() RETURNS SETOF invoice LANGUAGE sql AS 'SELECT * FROM invoice';
CREATE VIEW fees AS SELECT fee FROM list_invoices();
CREATE VIEW amounts AS SELECT amount FROM jsonb_populate_record(NULL::invoice, '{"amount": 1}');
-- error: 2BP01
ALTER TABLE invoice DROP COLUMN fee;
-- error: 2BP01
ALTER TABLE invoice DROP COLUMN amount;
ALTER TABLE invoice DROP COLUMN id;
SELECT * FROM fees, amounts;

-- kind: order of records
SELECT array_agg(id ORDER BY (status, id)) FROM charge;
SELECT id, rank() OVER (ORDER BY ROW(status, id)) FROM charge ORDER BY ROW(status, fee) DESC;
SELECT DISTINCT ON (ROW(status, 1)) id FROM charge ORDER BY ROW(status, 1);
SELECT DISTINCT ROW(status, id) AS state FROM charge ORDER BY state;
SELECT s FROM (SELECT status, id FROM charge) AS s ORDER BY s;
CREATE TYPE state AS (status status, code char(4));
SELECT ROW('pending', 'a')::state < ROW('captured', 'a')::state, ROW('pending', 'a')::state = '(pending,a)'::state;

-- kind: order of subqueries
CREATE VIEW largest AS SELECT * FROM charge ORDER BY amount DESC;
SELECT (SELECT amount FROM (SELECT * FROM charge ORDER BY amount DESC LIMIT 10) AS top WHERE account_id = 2 LIMIT 1),
    (SELECT array_agg(id) FROM largest WHERE account_id = 2), ARRAY(SELECT id FROM largest WHERE account_id = 2) FROM account;
WITH top AS (SELECT * FROM charge ORDER BY amount DESC LIMIT 10) SELECT (SELECT array_agg(id) FROM top WHERE account_id = 2) FROM account;

-- kind: recursion
WITH RECURSIVE edge (source, target) AS (VALUES (1, 2), (1, 3), (2, 4), (3, 4), (1, 4)),
    reached (id) AS (VALUES (1), (1) UNION ALL SELECT DISTINCT target FROM reached JOIN edge ON source = id) SELECT *, reached FROM reached ORDER BY 1;

-- kind: comparisons
CREATE TABLE merchant AS SELECT '{USD,USDC}'::char(4)[] AS codes;
SELECT codes @> '{USD}', codes && '{USD}', array_position(codes, 'USD'), array_remove(codes, 'USD'), array_replace(codes, 'USDCX', 'EUR') FROM merchant;
SELECT CASE 9007199254740993 WHEN 9007199254740992 THEN 1 WHEN 1.5::float8 THEN 2 END;
SELECT 9007199254740993 IN (a, b) FROM (SELECT 9007199254740992 AS a, 1.5::float8 AS b) AS pair;
SELECT '2030-01-01 00:00+09' IN (a, b) FROM (SELECT now() AS a, timestamp '2030-01-01' AS b) AS pair;

-- kind: rows
CREATE FUNCTION read_by_number(factor int, entry charge) RETURNS numeric LANGUAGE plpgsql AS $$ BEGIN entry.amount := 42; RETURN ($2).amount * $1; END $$;
SELECT read_by_number(2, charge) FROM charge WHERE id = 1;
CREATE TABLE note (id int, body text);
INSERT INTO note VALUES (1, 'old');
UPDATE note SET (id, body) = ROW(draft.*) FROM (VALUES (2, 'new')) AS draft RETURNING note.*;
SELECT line.* FROM note, LATERAL (VALUES (note.*)) AS line;
DO $$ DECLARE entry note; BEGIN entry := (SELECT ROW(1, true)); ASSERT entry.body = 'true'; END $$;
CREATE TYPE stage AS ENUM ('open');
CREATE TYPE stamp AS (stage stage, due timestamptz);
CREATE VIEW deadline AS SELECT (value).stage, (value).due FROM (SELECT ROW('open', '2030-01-01')::stamp AS value) AS stamps;
ALTER TYPE stage RENAME VALUE 'open' TO 'issued';
SET TIME ZONE 'Asia/Tokyo';
TABLE deadline;
SET TIME ZONE 'UTC';
CREATE DOMAIN positive AS int NOT NULL CHECK (VALUE > 0);
CREATE TABLE payout (amount positive);
-- error: 23514
SELECT * FROM json_populate_record(NULL::payout, '{"amount": -1}');
SELECT amount FROM note LEFT JOIN json_populate_record(NULL::payout, '{"amount": 1}') ON false;

-- kind: small differences
SELECT to_timestamp('2030-05-06 at 07:08', 'YYYY-MM-DD "at" HH24:MI'), to_json(42::oid), jsonb_build_array(ARRAY[1::oid]);
CREATE TABLE total (net int, gross int GENERATED ALWAYS AS (net + 1) STORED, CONSTRAINT net_key UNIQUE NULLS NOT DISTINCT (net));
-- error: 42611
ALTER TABLE total ALTER COLUMN gross TYPE bigint USING 1;
SELECT nulls_distinct FROM information_schema.table_constraints WHERE constraint_name = 'net_key';

-- kind: arbiters
CREATE TABLE payment (a int, b int, c int, d int, status text, is_live boolean, created_at timestamptz);
CREATE UNIQUE INDEX ON payment (a) WHERE created_at >= '2030-01-01';
CREATE UNIQUE INDEX ON payment (b) WHERE status IN ('open', 'held');
CREATE UNIQUE INDEX ON payment (b) WHERE status = 'held';
CREATE UNIQUE INDEX ON payment (c) WHERE is_live;
CREATE UNIQUE INDEX ON payment (d) WHERE d IS NOT NULL AND d > 0;
INSERT INTO payment VALUES (1, 1, 1, 1, 'open', true, '2031-01-01');
INSERT INTO payment (a, created_at) VALUES (1, '2031-01-01') ON CONFLICT (a) WHERE created_at >= '2030-01-01' DO NOTHING;
-- error: 42P10
INSERT INTO payment (a, created_at) VALUES (1, '2031-01-01') ON CONFLICT (a) WHERE created_at >= '2029-01-01' DO NOTHING;
INSERT INTO payment (b, status) VALUES (1, 'open') ON CONFLICT (b) WHERE status IN ('held', 'open') DO NOTHING;
INSERT INTO payment (b, status) VALUES (1, 'open') ON CONFLICT (b) WHERE status = 'held' DO NOTHING;
-- parameters: ["open"]
INSERT INTO payment (b, status) VALUES (1, 'open') ON CONFLICT (b) WHERE status = $1::varchar DO NOTHING;
-- error: 42P10
INSERT INTO payment (b, status) VALUES (1, 'open') ON CONFLICT (b) WHERE status IN ('open', 'void') DO NOTHING;
INSERT INTO payment (c, is_live) VALUES (1, true) ON CONFLICT (c) WHERE is_live = true DO NOTHING;
-- error: 42P10
INSERT INTO payment (c, is_live) VALUES (1, true) ON CONFLICT (c) WHERE NOT is_live DO NOTHING;
INSERT INTO payment (d) VALUES (1) ON CONFLICT (d) WHERE 5 <= d DO NOTHING;
WITH payer AS (INSERT INTO account VALUES (7) ON CONFLICT DO NOTHING RETURNING *),
    payee AS (INSERT INTO account VALUES (7) ON CONFLICT DO NOTHING RETURNING *) TABLE payer UNION ALL TABLE payee;

-- kind: deferred constraints
CREATE TEMPORARY TABLE batch (id int PRIMARY KEY);
CREATE TEMPORARY TABLE item (batch_id int REFERENCES batch INITIALLY DEFERRED);
BEGIN;
INSERT INTO item VALUES (1);
INSERT INTO batch VALUES (1);
COMMIT;
CREATE SCHEMA tenant;
CREATE TABLE tenant.link (id int PRIMARY KEY, peer int CONSTRAINT peer_key REFERENCES tenant.link DEFERRABLE);
CREATE TABLE public.link (id int PRIMARY KEY, peer int CONSTRAINT peer_key REFERENCES public.link DEFERRABLE);
BEGIN;
SET LOCAL search_path = tenant, public;
SET CONSTRAINTS peer_key DEFERRED;
INSERT INTO tenant.link VALUES (1, 2);
-- error: 23503
INSERT INTO public.link VALUES (1, 2);
ROLLBACK;

-- kind: triggers of merge
CREATE FUNCTION mark_charge() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.note := 'fired'; RETURN NEW; END $$;
CREATE TRIGGER mark_charge BEFORE UPDATE OF fee ON charge FOR EACH ROW EXECUTE FUNCTION mark_charge();
MERGE INTO charge USING (VALUES (1), (2)) AS source (id) ON charge.id = source.id
    WHEN MATCHED AND source.id = 1 THEN UPDATE SET fee = 0 WHEN MATCHED THEN UPDATE SET amount = 0;
SELECT id, fee, amount, note FROM charge ORDER BY id;
