-- Functions, triggers, DO and extensions.
CREATE EXTENSION IF NOT EXISTS "uuid-ossp";
CREATE EXTENSION IF NOT EXISTS pgcrypto WITH SCHEMA public;
CREATE EXTENSION IF NOT EXISTS plpgsql WITH SCHEMA pg_catalog;
CREATE TABLE accounts (id int PRIMARY KEY, name text UNIQUE NOT NULL, balance numeric(14,2) NOT NULL DEFAULT 0 CHECK (balance >= 0), version int NOT NULL DEFAULT 0, token uuid DEFAULT uuid_generate_v4(), updated_at timestamptz);
CREATE TABLE transfers (id bigserial PRIMARY KEY, key text UNIQUE, amount numeric NOT NULL);
CREATE TABLE entries (transfer_id bigint REFERENCES transfers ON DELETE CASCADE, account_id int REFERENCES accounts, amount numeric NOT NULL);
CREATE TABLE audit (id serial, tbl text, op text, old_row jsonb, new_row jsonb);
INSERT INTO accounts (id, name, balance) VALUES (1, 'a', 100), (2, 'b', 50), (3, 'c', 0);

-- kind: extensions
SELECT encode(digest('abc', 'sha256'), 'hex'), encode(digest('abc'::bytea, 'md5'), 'hex'), encode(hmac('payload', 'secret', 'sha256'), 'base64'), length(gen_random_bytes(16)), uuid_nil(), pg_typeof(public.gen_random_uuid()), pg_typeof(public.uuid_generate_v4());
-- error: 42710
CREATE EXTENSION pgcrypto;
-- error: 2BP01
DROP EXTENSION "uuid-ossp";
SELECT extname, extversion FROM pg_extension ORDER BY 1;
COMMENT ON EXTENSION pgcrypto IS 'cryptographic functions';

-- kind: sql_functions
CREATE FUNCTION fee(amount numeric, rate numeric DEFAULT 0.029, fixed int = 30) RETURNS numeric LANGUAGE sql IMMUTABLE STRICT AS $$ SELECT round(amount * rate + fixed / 100.0, 2) $$;
SELECT fee(100), fee(100, 0.01), fee(fixed => 0, amount => 10), fee(NULL), public.fee('5');
-- error: 42883
SELECT fee('a'::text);
-- error: 42723
CREATE FUNCTION fee(numeric, numeric, int) RETURNS numeric AS 'SELECT 1.0' LANGUAGE sql;
-- error: 42P13
CREATE OR REPLACE FUNCTION fee(amount numeric, rate numeric DEFAULT 0.029, fixed int = 30) RETURNS int AS 'SELECT 1' LANGUAGE sql;
-- error: 42P01
CREATE FUNCTION bad() RETURNS int AS 'SELECT * FROM missing' LANGUAGE sql;
-- error: 42P13
CREATE FUNCTION bad() RETURNS int AS 'SELECT now()' LANGUAGE sql;
CREATE FUNCTION cents(numeric) RETURNS bigint RETURN ($1 * 100)::bigint;
CREATE FUNCTION balance_of(id int) RETURNS numeric STABLE LANGUAGE sql AS $$ SELECT balance FROM accounts a WHERE a.id = balance_of.id $$;
SELECT id, balance_of(id), cents(balance_of(id + 1)) FROM accounts ORDER BY id;
CREATE FUNCTION richer(minimum numeric) RETURNS TABLE (id int, name text) STABLE LANGUAGE sql AS $$ SELECT id, name FROM accounts WHERE balance >= minimum ORDER BY id $$;
SELECT * FROM richer(50);
SELECT richer(60);
SELECT a.id, r.name FROM accounts a LEFT JOIN LATERAL richer(a.balance + 1) r ON true ORDER BY 1, 2;
CREATE FUNCTION find_account(wanted text) RETURNS accounts LANGUAGE sql STABLE AS $$ SELECT * FROM accounts WHERE name = wanted $$;
SELECT id, balance FROM find_account('b');
SELECT id, balance FROM find_account('zz');
SELECT (find_account('a')).balance, (SELECT count(*) FROM richer(0) WITH ORDINALITY);
CREATE FUNCTION numbers(n int) RETURNS SETOF int LANGUAGE sql AS 'SELECT generate_series(1, n)';
SELECT numbers(2), n FROM numbers(2) n ORDER BY 2, 1;
CREATE FUNCTION lower(int) RETURNS int RETURN $1 - 1;
SELECT lower(5), lower('AB');
CREATE VIEW fees AS SELECT id, fee(balance) FROM accounts;
-- error: 2BP01
DROP FUNCTION fee;
TABLE fees;
CREATE FUNCTION valid_code(c text) RETURNS boolean IMMUTABLE LANGUAGE sql AS $$ SELECT c ~ '^[A-Z]{3}$' $$;
CREATE SEQUENCE ids;
CREATE FUNCTION new_id(prefix text) RETURNS text LANGUAGE sql AS $$ SELECT prefix || '_' || lpad(nextval('ids')::text, 4, '0') $$;
CREATE TABLE prices (id text PRIMARY KEY DEFAULT new_id('price'), code text CHECK (valid_code(code)));
INSERT INTO prices (code) VALUES ('USD'), ('EUR') RETURNING *;
-- error: 23514
INSERT INTO prices (code) VALUES ('usd');
ALTER TABLE prices ADD COLUMN ref text DEFAULT new_id('ref');
TABLE prices;
-- error: 2BP01
DROP FUNCTION new_id(text);
DROP FUNCTION new_id(text) CASCADE;
DROP FUNCTION IF EXISTS new_id(text), nothing;
-- error: 42883
DROP FUNCTION nothing();

-- kind: plpgsql
CREATE FUNCTION check_account(account accounts, needed numeric) RETURNS void LANGUAGE plpgsql AS $$ BEGIN IF account.balance < needed THEN RAISE EXCEPTION 'account % has % (100%%)', account.name, account.balance USING ERRCODE = 'check_violation', CONSTRAINT = 'funds', HINT = 'top up'; END IF; END $$;
CREATE FUNCTION transfer(p_key text, p_from int, p_to int, p_amount numeric) RETURNS bigint LANGUAGE plpgsql SECURITY DEFINER SET search_path = public AS $$ DECLARE v_id transfers.id%TYPE; v_from accounts%ROWTYPE; v_account int; n int; BEGIN INSERT INTO transfers (key, amount) VALUES (p_key, p_amount) ON CONFLICT (key) DO NOTHING RETURNING id INTO v_id; IF NOT FOUND THEN SELECT id INTO STRICT v_id FROM transfers WHERE key = p_key; RETURN v_id; END IF; FOREACH v_account IN ARRAY ARRAY[least(p_from, p_to), greatest(p_from, p_to)] LOOP PERFORM 1 FROM accounts WHERE id = v_account FOR UPDATE; END LOOP; SELECT * INTO STRICT v_from FROM accounts WHERE id = p_from; PERFORM check_account(v_from, p_amount); UPDATE accounts SET balance = balance + CASE WHEN id = p_from THEN -p_amount ELSE p_amount END WHERE id IN (p_from, p_to); GET DIAGNOSTICS n = ROW_COUNT; ASSERT n = 2, 'two accounts'; INSERT INTO entries VALUES (v_id, p_from, -p_amount), (v_id, p_to, p_amount); RETURN v_id; END $$;
SELECT transfer('k1', 1, 2, 10.005);
SELECT transfer('k1', 1, 2, 10);
-- error: 23514
SELECT transfer('k2', 3, 2, 10);
-- error: P0002
SELECT transfer('k3', 9, 2, 10);
-- error: P0004
SELECT transfer('k4', 1, 1, 10);
-- parameters: ["k5", "2", "3", "1"]
SELECT * FROM transfer($1, $2, $3, $4);
SELECT transfer('g' || g, 1, 3, g) FROM generate_series(1, 3) g;
SELECT transfer('k6', (SELECT id FROM accounts WHERE name = 'a'), (SELECT id FROM accounts WHERE name = 'b'), 1);
SELECT id, balance FROM accounts ORDER BY id;
BEGIN READ ONLY;
SELECT balance_of(1);
-- error: 25006
SELECT transfer('k7', 1, 2, 1);
ROLLBACK;
CREATE FUNCTION try_transfer(k text, amount numeric, OUT ok boolean, OUT state text, OUT name text) LANGUAGE plpgsql AS $$ BEGIN UPDATE accounts SET version = version + 1 WHERE id = 3; BEGIN DELETE FROM transfers WHERE key = 'k1'; UPDATE accounts SET name = 'renamed', id = 7 WHERE false; UPDATE accounts a SET name = a.name || 'x'; PERFORM transfer(k, 1, 2, amount); ok := true; EXCEPTION WHEN unique_violation THEN ok := NULL; WHEN integrity_constraint_violation OR SQLSTATE 'P0001' THEN ok := false; state := SQLSTATE; GET STACKED DIAGNOSTICS name = CONSTRAINT_NAME; END; END $$;
SELECT * FROM try_transfer('big', 1e6);
SELECT id, name, balance, version, (SELECT count(*) FROM entries), (SELECT count(*) FROM transfers) FROM accounts ORDER BY id;
CREATE FUNCTION split(total bigint, parts int) RETURNS TABLE (part int, share bigint) LANGUAGE plpgsql IMMUTABLE AS $$ DECLARE base CONSTANT bigint := total / parts; BEGIN <<each>> FOR i IN REVERSE parts..1 BY 1 LOOP part := i; share := base + (i <= total % parts)::int; CONTINUE each WHEN share = 0; RETURN NEXT; END LOOP; END $$;
SELECT * FROM split(100, 3);
SELECT * FROM split(2, 4);
-- error: 22012
SELECT * FROM split(2, 0);
CREATE FUNCTION classify(n int) RETURNS text LANGUAGE plpgsql AS $$ DECLARE r record; s text := ''; v varchar(3); BEGIN CASE n WHEN 1, 2 THEN RETURN 'low'; WHEN 3 THEN FOR r IN SELECT id, name FROM accounts ORDER BY id LOOP s := s || r.id || to_jsonb(r); EXIT WHEN r.id = 2; END LOOP; RETURN s; WHEN 4 THEN v := 'toolong'; WHEN 5 THEN NULL; WHEN 6 THEN SELECT * INTO r FROM accounts WHERE false; RETURN r IS NULL AND r.id IS NULL; WHEN 7 THEN SELECT id INTO STRICT n FROM accounts; WHEN 8 THEN SELECT 1; WHEN 9 THEN WHILE n < 100 LOOP n := n * 2.5; END LOOP; RETURN n; WHEN 10 THEN EXECUTE format('SELECT count(*) FROM %I WHERE id > $1', 'accounts') INTO s USING 1; RETURN s; WHEN 11 THEN s := count(*) FROM accounts; RETURN s; END CASE; END $$;
SELECT classify(n) FROM unnest('{1,2,3,6,9,10,11}'::int[]) n;
-- error: 22001
SELECT classify(4);
-- error: 2F005
SELECT classify(5);
-- error: P0003
SELECT classify(7);
-- error: 42601
SELECT classify(8);
-- error: 20000
SELECT classify(99);
CREATE FUNCTION ambiguous(id int) RETURNS text LANGUAGE plpgsql AS $$ BEGIN RETURN (SELECT name FROM accounts WHERE id = id); END $$;
-- error: 42702
SELECT ambiguous(1);
CREATE FUNCTION list_accounts() RETURNS SETOF accounts LANGUAGE plpgsql AS $$ DECLARE a accounts; BEGIN RETURN QUERY SELECT * FROM accounts WHERE id = 1; SELECT * INTO a FROM accounts WHERE id = 2; a.balance := 1.005; RETURN NEXT a; END $$;
SELECT id, balance FROM list_accounts();
CREATE FUNCTION mismatch() RETURNS TABLE (n bigint) LANGUAGE plpgsql AS $$ BEGIN RETURN QUERY SELECT id FROM accounts; END $$;
-- error: 42804
SELECT * FROM mismatch();
CREATE FUNCTION factorial_of(n int) RETURNS numeric LANGUAGE plpgsql AS $$ BEGIN RETURN CASE WHEN n = 0 THEN 1 ELSE n * factorial_of(n - 1) END; END $$;
SELECT factorial_of(20);
-- error: 54001
SELECT factorial_of(-1);
CREATE FUNCTION stable_write() RETURNS void STABLE LANGUAGE plpgsql AS $$ BEGIN DELETE FROM audit; END $$;
-- error: 0A000
SELECT stable_write();
-- error: 42601
CREATE FUNCTION broken() RETURNS int LANGUAGE plpgsql AS $$ BEGIN IF true THEN RETURN 1; END $$;

-- kind: triggers
CREATE FUNCTION touch() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN IF NEW IS DISTINCT FROM OLD THEN NEW.updated_at = '2024-01-01'; NEW.version := OLD.version + 1; END IF; RETURN NEW; END; $$;
CREATE TRIGGER touch BEFORE UPDATE ON accounts FOR EACH ROW EXECUTE PROCEDURE touch();
CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO audit (tbl, op, old_row, new_row) VALUES (TG_TABLE_NAME || TG_ARGV[0], TG_WHEN || TG_LEVEL || TG_OP, to_jsonb(OLD) - 'token', row_to_json(NEW)::jsonb - 'token'); RETURN COALESCE(NEW, OLD); END $$;
CREATE TRIGGER audit AFTER INSERT OR UPDATE OR DELETE ON accounts FOR EACH ROW EXECUTE FUNCTION audit('!');
CREATE TRIGGER audit_name BEFORE UPDATE OF name ON accounts FOR EACH ROW WHEN (OLD.name IS DISTINCT FROM NEW.name) EXECUTE FUNCTION audit('name');
CREATE TRIGGER audit_statement AFTER DELETE OR TRUNCATE ON entries EXECUTE FUNCTION audit('s');
CREATE TRIGGER audit_cascade BEFORE DELETE ON entries FOR EACH ROW WHEN (old.amount > 0) EXECUTE FUNCTION audit('c');
-- error: 42710
CREATE TRIGGER audit AFTER INSERT ON accounts FOR EACH ROW EXECUTE FUNCTION audit();
-- error: 42P17
CREATE TRIGGER invalid AFTER INSERT ON accounts FOR EACH ROW WHEN (OLD.id = 1) EXECUTE FUNCTION audit();
UPDATE accounts SET balance = balance WHERE id = 1 RETURNING version, updated_at;
UPDATE accounts SET balance = balance + 1 WHERE id = 2 RETURNING version, updated_at;
INSERT INTO accounts (id, name) VALUES (3, 'new'), (4, 'd') ON CONFLICT (id) DO UPDATE SET name = excluded.name RETURNING id, version;
DELETE FROM accounts WHERE id = 4;
DELETE FROM transfers WHERE key = 'k1';
-- stdin: "5\te\n6\tf\n"
COPY accounts (id, name) FROM STDIN;
SELECT * FROM audit ORDER BY id;
CREATE FUNCTION forbid() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RAISE EXCEPTION '% on % is forbidden', TG_OP, TG_TABLE_NAME USING ERRCODE = '55000'; END $$;
CREATE TRIGGER append_only BEFORE UPDATE OR DELETE OR TRUNCATE ON audit FOR EACH STATEMENT EXECUTE FUNCTION forbid();
-- error: 55000
DELETE FROM audit WHERE false;
-- error: 55000
TRUNCATE audit;
ALTER TABLE audit DISABLE TRIGGER append_only;
TRUNCATE audit RESTART IDENTITY;
ALTER TABLE audit ENABLE TRIGGER USER;
CREATE FUNCTION skip_zero() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN IF NEW.amount = 0 THEN RETURN NULL; END IF; UPDATE accounts SET balance = balance + NEW.amount WHERE id = NEW.account_id; RETURN NEW; END $$;
CREATE TRIGGER post BEFORE INSERT ON entries FOR EACH ROW EXECUTE FUNCTION skip_zero();
CREATE FUNCTION balanced() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN IF (SELECT sum(amount) FROM entries WHERE transfer_id = NEW.transfer_id) <> 0 THEN RAISE 'transfer % is unbalanced', NEW.transfer_id; END IF; RETURN NULL; END $$;
CREATE CONSTRAINT TRIGGER balanced AFTER INSERT ON entries DEFERRABLE INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION balanced();
WITH t AS (INSERT INTO transfers VALUES (100, 'w', 2) RETURNING id) INSERT INTO entries SELECT id, a, x FROM t, (VALUES (1, -2), (2, 2), (3, 0)) v (a, x) RETURNING *;
-- error: P0001
INSERT INTO entries VALUES (100, 1, 5);
BEGIN;
INSERT INTO entries VALUES (100, 1, 5);
INSERT INTO entries VALUES (100, 2, -5);
SAVEPOINT s;
INSERT INTO transfers VALUES (101, 'x', 1);
INSERT INTO entries VALUES (101, 2, 1);
-- error: P0001
SET CONSTRAINTS balanced IMMEDIATE;
ROLLBACK TO s;
COMMIT;
BEGIN;
INSERT INTO entries VALUES (100, 1, 5);
-- error: P0001
COMMIT;
SELECT id, balance, version FROM accounts ORDER BY id;
CREATE TABLE history (LIKE transfers, op text);
CREATE FUNCTION keep() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO history VALUES (OLD.*, TG_OP); INSERT INTO history SELECT NEW.*, 'new'; RETURN NULL; END $$;
CREATE TRIGGER keep AFTER UPDATE ON transfers FOR EACH ROW WHEN (OLD.* IS DISTINCT FROM NEW.*) EXECUTE FUNCTION keep();
UPDATE transfers SET amount = 2 WHERE key IN ('w', 'g1');
TABLE history;
ALTER TABLE transfers ADD COLUMN note text;
-- error: 2BP01
ALTER TABLE accounts DROP COLUMN name;
-- error: 2BP01
DROP FUNCTION touch();
-- error: 0A000
SELECT touch();

-- kind: catalogs
SELECT tgname, tgtype, tgenabled, tgdeferrable, tgfoid::regproc, tgargs, tgattr FROM pg_trigger WHERE NOT tgisinternal ORDER BY 1;
SELECT pg_get_triggerdef(oid), pg_get_triggerdef(oid, true) FROM pg_trigger WHERE NOT tgisinternal AND tgqual IS NULL ORDER BY tgname;
SELECT trigger_name::text, event_manipulation::text, action_order::int, action_timing::text, action_statement::text FROM information_schema.triggers ORDER BY 1, 2;
SELECT proname, pg_get_function_arguments(oid), pg_get_function_identity_arguments(oid), pg_get_function_result(oid), provolatile, proargnames, proargmodes, format_type(prorettype, NULL) FROM pg_proc WHERE proname IN ('fee', 'split', 'try_transfer', 'touch', 'list_accounts', 'check_account') ORDER BY 1;
SELECT pg_get_functiondef('fee'::regproc), pg_get_functiondef('touch'::regproc);
COMMENT ON FUNCTION fee(numeric, numeric, integer) IS 'card fee';
SELECT obj_description('fee'::regproc, 'pg_proc');
DROP TRIGGER IF EXISTS nothing ON accounts;
-- error: 42704
DROP TRIGGER nothing ON accounts;
DROP TRIGGER audit_name ON accounts;

-- kind: do
DO $$ BEGIN CREATE TYPE state AS ENUM ('new', 'paid'); EXCEPTION WHEN duplicate_object THEN null; END $$;
DO $$ BEGIN CREATE TYPE state AS ENUM ('new', 'paid'); EXCEPTION WHEN duplicate_object THEN null; END $$;
DO $$ BEGIN ALTER TABLE history ADD CONSTRAINT positive CHECK (amount > 0); EXCEPTION WHEN duplicate_object THEN null; END $$;
DO $$ BEGIN ALTER TABLE history ADD CONSTRAINT positive CHECK (amount > 0); EXCEPTION WHEN duplicate_object THEN null; END $$;
DO $$ BEGIN IF NOT EXISTS (SELECT 1 FROM information_schema.columns WHERE table_name = 'history' AND column_name = 'state') THEN ALTER TABLE history ADD COLUMN state state DEFAULT 'new'; UPDATE history SET state = 'paid' WHERE op = 'new'; END IF; END $$;
DO LANGUAGE plpgsql $$ DECLARE t text; BEGIN FOR t IN SELECT unnest(ARRAY['x', 'y']) LOOP EXECUTE format('CREATE TABLE %I (id int, version int DEFAULT 0, updated_at timestamptz); CREATE TRIGGER touch BEFORE UPDATE ON %1$I FOR EACH ROW EXECUTE FUNCTION touch()', t); END LOOP; FOR i IN 1..1000 LOOP INSERT INTO x (id) VALUES (i); END LOOP; UPDATE x SET id = -id; RAISE NOTICE 'done %', now(); END $$;
SELECT sum(id), sum(version), (SELECT string_agg(state::text, ',' ORDER BY id, op) FROM history) FROM x;
-- error: P0001
DO $$ BEGIN CREATE TABLE z (id int); RAISE EXCEPTION 'stop'; END $$;
SELECT to_regclass('z');
-- error: 22012
DO $$ BEGIN BEGIN PERFORM 1 / 0; EXCEPTION WHEN OTHERS THEN RAISE WARNING '%', SQLERRM; RAISE; END; END $$;
SET statement_timeout = 200;
-- error: 57014
DO $$ BEGIN LOOP BEGIN PERFORM 1; EXCEPTION WHEN OTHERS THEN NULL; END; END LOOP; END $$;
RESET statement_timeout;
DROP TABLE x;
DROP FUNCTION touch CASCADE;
