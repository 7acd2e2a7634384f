-- Procedures, transaction control in them, and settings and DDL in bodies.
CREATE TABLE entry (id int PRIMARY KEY, note text);

-- kind: call
CREATE PROCEDURE add_entry(key int, text_value text DEFAULT 'none') LANGUAGE sql AS $$ INSERT INTO entry VALUES (key, text_value) $$;
CALL add_entry(1);
CALL add_entry(text_value => 'named', key => 2);
-- parameters: ["3", "bound"]
CALL add_entry($1, $2);
SELECT * FROM entry ORDER BY id;
-- error: 42809
SELECT add_entry(4);
-- error: 42809
CALL abs(4);
-- error: 42883
CALL missing_procedure(4);
-- error: 42883
CALL add_entry(true);
-- error: 0A000
CALL add_entry((SELECT 4));
-- error: 42809
DROP FUNCTION add_entry(int, text);
-- error: 42809
CREATE OR REPLACE FUNCTION add_entry(key int, text_value text DEFAULT 'none') RETURNS void LANGUAGE sql AS '';
-- error: 42P13
CREATE PROCEDURE stable_procedure() LANGUAGE sql STABLE AS '';
SELECT prokind, prorettype::regtype::text, pg_get_function_result(oid), pg_get_functiondef(oid) FROM pg_proc WHERE proname = 'add_entry';
COMMENT ON PROCEDURE add_entry IS 'Adds an entry';
ALTER PROCEDURE add_entry(int, text) RENAME TO insert_entry;
CALL insert_entry(5);
DROP PROCEDURE insert_entry;
DROP ROUTINE IF EXISTS insert_entry;

-- kind: output parameters
CREATE PROCEDURE split_amount(amount int, INOUT fee int, OUT net int) LANGUAGE plpgsql AS $$ BEGIN fee := fee + amount / 10; net := amount - fee; END $$;
CALL split_amount(100, 1, NULL);
-- parameters: ["200", "2", null]
CALL split_amount($1, $2, $3);
CREATE PROCEDURE get_one(INOUT result bigint) LANGUAGE sql AS 'SELECT 1';
CALL get_one(NULL);
-- error: 42601
DO $$ DECLARE a numeric; b int := 5; BEGIN CALL split_amount(50, b, NULL); END $$;
DO $$ DECLARE a int; b int := 5; BEGIN CALL split_amount(50, net => a, fee => b); ASSERT (a, b) = (40, 10); END $$;
DO $$ DECLARE a int; b int; BEGIN EXECUTE 'CALL split_amount($1, 0, NULL)' INTO a, b USING 30; ASSERT (a, b) = (3, 27); END $$;
SELECT prorettype::regtype::text, pg_get_function_identity_arguments(oid) FROM pg_proc WHERE proname IN ('split_amount', 'get_one') ORDER BY proname;
DROP PROCEDURE split_amount(int, int, int);
DROP PROCEDURE get_one(INOUT bigint);

-- kind: commit
TRUNCATE entry;
CREATE PROCEDURE fill(first int, last int, INOUT total int DEFAULT 0) LANGUAGE plpgsql AS $$ BEGIN FOR i IN first..last LOOP DECLARE doubled int := 2 * i; BEGIN INSERT INTO entry VALUES (i); IF i % 2 = 0 THEN COMMIT; ELSE ROLLBACK; END IF; total := total + doubled; END; END LOOP; ASSERT FOUND; END $$;
CALL fill(1, 5);
-- error: 23505
CALL fill(-2, 4);
SELECT id FROM entry ORDER BY id;
DO $$ DECLARE total int := 1; key int; BEGIN FOREACH key IN ARRAY ARRAY[10, 20] LOOP CALL fill(key, key + 1, total); END LOOP; INSERT INTO entry VALUES (total); END $$;
DO $$ DECLARE found_row record; BEGIN FOR found_row IN SELECT id FROM entry WHERE id > 0 ORDER BY id LOOP DELETE FROM entry WHERE id > found_row.id AND id < 100; UPDATE entry SET note = concat(note, found_row.id) WHERE id > 100; COMMIT AND CHAIN; END LOOP; END $$;
SELECT * FROM entry ORDER BY id;
-- error: 23505
DO $$ BEGIN INSERT INTO entry VALUES (200); INSERT INTO entry VALUES (200); EXCEPTION WHEN unique_violation THEN ROLLBACK; INSERT INTO entry VALUES (201, SQLSTATE); COMMIT; RAISE; END $$;
DO $$ BEGIN DO 'BEGIN INSERT INTO entry VALUES (202); COMMIT; END'; INSERT INTO entry VALUES (203); ROLLBACK; END $$;
DO $$ <<outer_block>> DECLARE n int := 0; BEGIN WHILE n < 3 LOOP n := n + 1; CASE n WHEN 2 THEN COMMIT; CONTINUE; ELSE NULL; END CASE; INSERT INTO entry VALUES (210 + outer_block.n); END LOOP; END $$;
SELECT * FROM entry WHERE id >= 200 ORDER BY id;
DO $$ DECLARE first_id bigint := txid_current(); BEGIN SET LOCAL app.local = 'a'; SET app.session = 'b'; COMMIT; ASSERT txid_current() > first_id; ASSERT concat(current_setting('app.local', true), current_setting('app.session')) = 'b'; END $$;
RESET app.session;

-- kind: invalid termination
TRUNCATE entry;
CREATE PROCEDURE commit_now() LANGUAGE plpgsql AS $$ BEGIN COMMIT; END $$;
CREATE FUNCTION call_commit() RETURNS void LANGUAGE plpgsql AS $$ BEGIN CALL commit_now(); END $$;
BEGIN;
-- error: 2D000
CALL commit_now();
ROLLBACK;
-- error: 2D000
SELECT call_commit();
-- error: 2D000
SELECT 1; CALL commit_now();
-- error: 2D000
DO $$ BEGIN EXECUTE 'CALL commit_now()'; END $$;
-- error: 2D000
DO $$ BEGIN CALL commit_now(); EXCEPTION WHEN division_by_zero THEN NULL; END $$;
DO $$ BEGIN COMMIT; ASSERT false; EXCEPTION WHEN invalid_transaction_termination THEN NULL; END $$;
-- error: 0A000
DO $$ BEGIN EXECUTE 'COMMIT'; END $$;
-- error: 55000
DO $$ DECLARE key int; BEGIN FOR key IN INSERT INTO entry VALUES (1) RETURNING id LOOP COMMIT; END LOOP; END $$;
ALTER PROCEDURE commit_now SET lock_timeout = '1s';
-- error: 2D000
CALL commit_now();

-- kind: settings
TRUNCATE entry;
CREATE SCHEMA billing;
CREATE TABLE billing.entry AS SELECT 7 AS id;
CREATE FUNCTION format_time(value timestamptz) RETURNS text LANGUAGE sql STABLE SET TimeZone = 'Asia/Tokyo' SET app.tenant TO 'a' AS $$ SELECT value || current_setting('app.tenant') $$;
SELECT format_time('2024-01-01 00:00'), '2024-01-01 00:00'::timestamptz, current_setting('app.tenant', true);
SELECT proconfig, pg_get_functiondef(oid) FROM pg_proc WHERE proname = 'format_time';
ALTER FUNCTION format_time RESET TimeZone SET search_path = billing, "$user" IMMUTABLE;
SELECT proconfig, pg_get_functiondef(oid) FROM pg_proc WHERE proname = 'format_time';
-- error: 22023
ALTER FUNCTION format_time SET lock_timeout = 'long';
CREATE FUNCTION change_tenant(is_local bool) RETURNS text LANGUAGE plpgsql SET app.tenant = 'clause' AS $$ BEGIN PERFORM set_config('app.tenant', 'body', is_local); SET LOCAL app.other = 'other'; RETURN current_setting('app.tenant'); END $$;
BEGIN;
SELECT change_tenant(true), current_setting('app.tenant'), current_setting('app.other');
SELECT change_tenant(false), current_setting('app.tenant');
ROLLBACK;
CREATE FUNCTION count_entries() RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN RETURN (SELECT count(*) FROM entry); END $$;
CREATE FUNCTION use_schema(name text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN EXECUTE format('SET LOCAL search_path = %I, public', name); END $$;
CREATE FUNCTION count_in_schema(name text) RETURNS bigint LANGUAGE plpgsql SET search_path = public AS $$ BEGIN PERFORM use_schema(name); RETURN count_entries() + (SELECT count(*) FROM entry); END $$;
SELECT count_in_schema('billing'), count_entries(), count_in_schema('public'), current_setting('search_path');
DO $$ BEGIN BEGIN PERFORM use_schema('billing'); ASSERT count_entries() = 1; RAISE 'undo'; EXCEPTION WHEN raise_exception THEN END; ASSERT count_entries() = 0; ASSERT (SELECT count(*) FROM entry) = 0; END $$;
DO $$ DECLARE shown text; BEGIN PERFORM set_config('search_path', 'billing', true); ASSERT (SELECT id FROM entry) = 7; SHOW search_path INTO shown; ASSERT shown = 'billing'; END $$;
SET search_path = billing, public;
CREATE FUNCTION public.count_billed() RETURNS bigint LANGUAGE sql SET search_path FROM CURRENT AS 'SELECT count(*) FROM entry';
RESET search_path;
SELECT count_billed(), proconfig FROM pg_proc WHERE proname = 'count_billed';
CREATE FUNCTION set_in_stable() RETURNS void LANGUAGE plpgsql STABLE AS $$ BEGIN SET LOCAL lock_timeout = 1; END $$;
-- error: 0A000
SELECT set_in_stable();

-- kind: definitions in functions
TRUNCATE entry;
CREATE FUNCTION create_ledger(name text) RETURNS bigint LANGUAGE plpgsql AS $$ DECLARE total bigint; BEGIN EXECUTE format('CREATE TABLE %I (id serial PRIMARY KEY, amount int); CREATE INDEX ON %1$I (amount)', name); EXECUTE format('INSERT INTO %I (amount) VALUES ($1), (2)', name) USING length(name); EXECUTE format('SELECT sum(amount) FROM %I', name) INTO total; RETURN total; END $$;
SELECT create_ledger(name) FROM unnest(ARRAY['a', 'bcd']) AS name;
SELECT * FROM bcd WHERE amount = 3;
DO $$ BEGIN BEGIN PERFORM create_ledger('e'); PERFORM create_ledger('a'); EXCEPTION WHEN duplicate_table THEN END; ASSERT to_regclass('e') IS NULL; PERFORM create_ledger('e'); INSERT INTO e (amount) VALUES (9); END $$;
SELECT amount FROM e ORDER BY id;
CREATE FUNCTION copy_large(minimum int) RETURNS SETOF int LANGUAGE plpgsql AS $$ BEGIN CREATE TEMP TABLE bcd ON COMMIT DROP AS SELECT amount::numeric(5, 1) FROM bcd WHERE amount >= minimum; RETURN QUERY SELECT amount::int FROM bcd ORDER BY 1; END $$;
SELECT * FROM copy_large(2);
SELECT * FROM copy_large(3);
CREATE FUNCTION run_statement(statement text) RETURNS bool LANGUAGE plpgsql AS $$ BEGIN EXECUTE statement; RETURN true; END $$;
-- error: 55006
SELECT run_statement('ALTER TABLE a ADD note text') FROM a;
-- error: 55006
UPDATE a SET amount = 0 WHERE run_statement('TRUNCATE a');
-- error: 55006
INSERT INTO a (amount) SELECT 1 WHERE run_statement('CREATE INDEX ON a (id, amount)');
-- error: 25001
SELECT run_statement('VACUUM a');
CREATE FUNCTION clear_ledger() RETURNS void LANGUAGE sql AS 'LOCK TABLE a; TRUNCATE a';
SELECT clear_ledger();
SELECT count(*) FROM a;
CREATE FUNCTION replace_self() RETURNS int LANGUAGE plpgsql AS $$ BEGIN CREATE OR REPLACE FUNCTION replace_self() RETURNS int LANGUAGE plpgsql AS 'BEGIN PERFORM 1; RETURN 2; END'; RETURN 1; END $$;
SELECT replace_self();
SELECT replace_self();
CREATE FUNCTION add_ledger() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM create_ledger(NEW.note); RETURN NEW; END $$;
CREATE TRIGGER add_ledger AFTER INSERT ON entry FOR EACH ROW EXECUTE FUNCTION add_ledger();
INSERT INTO entry VALUES (1, 'f'), (2, 'g');
SELECT (SELECT count(*) FROM f), (SELECT count(*) FROM g);

-- kind: commit actions
BEGIN;
CREATE TEMP TABLE dropped (id serial) ON COMMIT DROP;
CREATE TEMP TABLE emptied (id int) ON COMMIT DELETE ROWS;
CREATE TEMP TABLE kept ON COMMIT PRESERVE ROWS AS SELECT 1 AS id;
CREATE TEMP VIEW dropped_view AS TABLE dropped;
INSERT INTO emptied VALUES (1);
SELECT count(*) FROM emptied;
COMMIT;
SELECT to_regclass('dropped') IS NULL, to_regclass('dropped_view') IS NULL, (SELECT count(*) FROM emptied), (SELECT count(*) FROM kept);
INSERT INTO emptied VALUES (2);
SELECT count(*) FROM emptied;
DO $$ BEGIN INSERT INTO emptied VALUES (3); COMMIT; ASSERT NOT EXISTS (TABLE emptied); END $$;
-- error: 42P16
CREATE TABLE permanent (id int) ON COMMIT DROP;
CREATE FUNCTION get_batch(initial int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN CREATE TEMP TABLE IF NOT EXISTS batch ON COMMIT DELETE ROWS AS SELECT initial AS number; INSERT INTO batch SELECT initial WHERE NOT EXISTS (TABLE batch); RETURN (TABLE batch); END $$;
SELECT get_batch(1), get_batch(2);
SELECT get_batch(3), get_batch(4);
DROP TABLE emptied, kept, batch;

-- kind: transition tables
DROP TRIGGER IF EXISTS add_ledger ON entry;
TRUNCATE entry;
CREATE TABLE line (id int PRIMARY KEY, entry_id int REFERENCES entry ON DELETE CASCADE, amount int);
CREATE TABLE history (number serial, event text);
CREATE FUNCTION log_changes() RETURNS trigger LANGUAGE plpgsql AS $$ DECLARE summary text; BEGIN IF TG_OP = 'INSERT' THEN SELECT json_agg(added ORDER BY id) INTO summary FROM added; ELSIF TG_OP = 'UPDATE' THEN SELECT sum(n.amount - o.amount) INTO summary FROM removed o JOIN added n USING (id); ELSE EXECUTE 'SELECT count(*) FROM removed' INTO summary; END IF; INSERT INTO history (event) VALUES (concat(TG_NAME, ' ', summary)); RETURN NULL; END $$;
CREATE TRIGGER on_insert AFTER INSERT ON line REFERENCING NEW TABLE AS added EXECUTE FUNCTION log_changes();
CREATE TRIGGER on_update AFTER UPDATE ON line REFERENCING NEW TABLE added OLD TABLE removed FOR EACH STATEMENT EXECUTE FUNCTION log_changes();
CREATE TRIGGER on_delete AFTER DELETE ON line REFERENCING OLD TABLE AS removed EXECUTE FUNCTION log_changes();
CREATE TRIGGER on_row AFTER UPDATE ON line REFERENCING OLD TABLE AS removed NEW TABLE AS added FOR EACH ROW WHEN (NEW.id = 1) EXECUTE FUNCTION log_changes();
INSERT INTO entry VALUES (1), (2);
INSERT INTO line VALUES (1, 1, 10), (2, 1, 20), (3, 2, 30);
INSERT INTO line SELECT * FROM line WHERE false;
UPDATE line SET amount = amount + 1;
UPDATE line SET amount = amount + 5 WHERE id = 2;
INSERT INTO line VALUES (3, 2, 0), (4, 2, 40) ON CONFLICT (id) DO UPDATE SET amount = 0;
WITH first AS (INSERT INTO line VALUES (5, 1, 1)) INSERT INTO line VALUES (6, 1, 2);
MERGE INTO line USING (VALUES (6), (7)) AS source (key) ON id = key WHEN MATCHED THEN DELETE WHEN NOT MATCHED THEN INSERT VALUES (key, 2, 7);
-- stdin: "8\t1\t8\n9\t1\t9\n"
COPY line FROM STDIN;
DELETE FROM entry;
SELECT event FROM history ORDER BY number;
SELECT pg_get_triggerdef(oid), tgoldtable, tgnewtable FROM pg_trigger WHERE tgname IN ('on_insert', 'on_update') ORDER BY tgname;
-- error: 42P17
CREATE TRIGGER invalid BEFORE INSERT ON line REFERENCING NEW TABLE AS added EXECUTE FUNCTION log_changes();
-- error: 42P17
CREATE TRIGGER invalid AFTER INSERT ON line REFERENCING OLD TABLE AS removed EXECUTE FUNCTION log_changes();
-- error: 0A000
CREATE TRIGGER invalid AFTER INSERT OR UPDATE ON line REFERENCING NEW TABLE AS added EXECUTE FUNCTION log_changes();

-- kind: names_after_commit
CREATE SCHEMA staging;
CREATE TABLE staging.batch (id int);
CREATE TABLE batch (id int);
DO $$ BEGIN SET search_path = staging; COMMIT; INSERT INTO batch VALUES (1); RESET search_path; COMMIT; INSERT INTO batch VALUES (2); END $$;
SELECT (SELECT id FROM staging.batch), (SELECT id FROM batch);
CREATE PROCEDURE drop_itself() LANGUAGE plpgsql AS $$ BEGIN DROP PROCEDURE drop_itself; COMMIT; INSERT INTO batch VALUES (3); END $$;
CALL drop_itself();
SELECT * FROM batch ORDER BY id;
