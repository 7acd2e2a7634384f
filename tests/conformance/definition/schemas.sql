-- kind: setup
CREATE SCHEMA eu;
CREATE SCHEMA "U, S";
CREATE TABLE accounts (id serial PRIMARY KEY, region text DEFAULT 'public');
CREATE FUNCTION get_region() RETURNS text RETURN 'public';
CREATE TYPE state AS ENUM ('public');
SET search_path = eu, public;
CREATE TYPE state AS ENUM ('open', 'closed');
CREATE FUNCTION get_region() RETURNS text RETURN 'eu';
CREATE DOMAIN code AS text CHECK (VALUE <> get_region());
CREATE TABLE accounts (id serial PRIMARY KEY, region text DEFAULT get_region(), state state DEFAULT 'open' CHECK (state <> 'closed'::state), code code);
CREATE TABLE entries (account_id int REFERENCES accounts ON DELETE CASCADE);
CREATE INDEX ON accounts (region) WHERE state = 'open';
CREATE VIEW regions AS SELECT region, get_region(), 'open'::state FROM accounts;
CREATE TABLE "U, S".accounts (LIKE accounts INCLUDING ALL);
RESET search_path;
INSERT INTO accounts DEFAULT VALUES RETURNING *;
INSERT INTO eu.accounts DEFAULT VALUES RETURNING *;
INSERT INTO "U, S".accounts (region) VALUES ('us') RETURNING *;

-- kind: search_path
PREPARE read_region AS SELECT region, get_region() FROM accounts;
CREATE FUNCTION read_callers() RETURNS text LANGUAGE sql AS 'SELECT region FROM accounts';
CREATE FUNCTION read_own() RETURNS text LANGUAGE sql SET search_path = "U, S" AS 'SELECT public.read_callers() || current_schema';
EXECUTE read_region;
SELECT read_callers(), read_own(), current_schemas(true);
SET search_path = missing, eu, public;
EXECUTE read_region;
SELECT read_callers(), read_own(), current_schemas(true);
BEGIN;
SET LOCAL search_path = "U, S";
SELECT region FROM accounts;
-- error: 42883
SELECT get_region();
ROLLBACK;
SET search_path = '';
-- error: 42P01
TABLE accounts;
-- error: 3F000
CREATE TABLE homeless ();
RESET search_path;
TABLE eu.regions;
SELECT (SELECT eu.accounts.region || public.accounts.region FROM public.accounts) FROM eu.accounts;
-- error: 23514
UPDATE eu.accounts SET code = 'eu';
-- error: 23503
INSERT INTO eu.entries VALUES (2);

-- kind: triggers
CREATE FUNCTION check_region() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN ASSERT get_region() = TG_TABLE_SCHEMA; RETURN NULL; END $$;
CREATE CONSTRAINT TRIGGER check_region AFTER INSERT ON eu.entries INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION check_region();
-- error: P0004
INSERT INTO eu.entries VALUES (1);
SET search_path = eu;
INSERT INTO eu.entries VALUES (1);
RESET search_path;

-- kind: catalogs
ALTER TYPE eu.state RENAME TO status;
ALTER TABLE eu.accounts ALTER id TYPE bigint, ADD CHECK (region = eu.get_region());
SELECT oid::regclass::text, relnamespace::regnamespace::text, pg_table_is_visible(oid) FROM pg_class WHERE relname LIKE 'accounts%' ORDER BY 1;
SELECT format_type(atttypid, atttypmod), pg_get_expr(adbin, adrelid) FROM pg_attribute LEFT JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum) WHERE attrelid = 'eu.accounts'::regclass AND attnum > 0 ORDER BY attnum;
SELECT conname, pg_get_constraintdef(oid) FROM pg_constraint WHERE connamespace = 'eu'::regnamespace AND contype <> 't' ORDER BY 1;
SELECT schemaname, indexdef FROM pg_indexes WHERE tablename = 'accounts' ORDER BY 2;
SELECT table_schema, constraint_name FROM information_schema.key_column_usage WHERE table_name = 'accounts' ORDER BY 1;
SELECT pg_get_serial_sequence('eu.accounts', 'id'), 'eu.get_region()'::regprocedure, to_regprocedure('get_region(int)'), to_regclass('missing.accounts');
SELECT typinput = 'array_in(cstring,oid,integer)'::regprocedure FROM pg_type WHERE typname IN ('int4', '_int4') ORDER BY oid;
SET search_path = '';
SELECT 'public.accounts'::regclass, 'public.state[]'::regtype, pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE adrelid = 'public.accounts'::regclass ORDER BY adnum;
RESET search_path;

-- kind: temporary
CREATE TEMP TABLE accounts AS SELECT id, 'temporary ' || region AS region FROM accounts;
CREATE TEMPORARY TABLE scratch (id serial PRIMARY KEY);
CREATE FUNCTION pg_temp.get_region() RETURNS text RETURN 'temporary';
SELECT region, get_region(), pg_temp.get_region() FROM accounts;
INSERT INTO pg_temp.scratch DEFAULT VALUES RETURNING id;
SELECT relname, relpersistence FROM pg_class WHERE relname LIKE 'scratch%' ORDER BY 1;
-- error: 42P16
CREATE TABLE children (id int REFERENCES scratch);
-- error: 42P16
CREATE TEMP TABLE eu.scratch ();
DISCARD TEMP;
SELECT region, to_regclass('scratch') FROM accounts;

-- kind: drop
-- error: 55000
CREATE SEQUENCE eu.numbers OWNED BY accounts.id;
CREATE TEMP TABLE kept () ON COMMIT PRESERVE ROWS;
-- error: 42P06
CREATE SCHEMA eu;
-- error: 42939
CREATE SCHEMA pg_own;
-- error: 2BP01
DROP SCHEMA eu;
DROP SCHEMA eu CASCADE;
TABLE "U, S".accounts;
DROP TABLE "U, S".accounts;
DROP SCHEMA IF EXISTS eu, "U, S";
-- error: 3F000
CREATE TABLE eu.accounts ();
