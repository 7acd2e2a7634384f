-- Parameters, records, handlers, side effects and object names in functions.
CREATE TABLE account (id int PRIMARY KEY, balance numeric(12, 2), tags text[], details jsonb);
INSERT INTO account VALUES (1, 100), (2, 50);
CREATE FUNCTION find_account(key int) RETURNS account LANGUAGE sql STABLE AS 'SELECT * FROM account WHERE id = key';

-- kind: parameters
CREATE FUNCTION number_all(OUT result text, first int, INOUT second int) LANGUAGE plpgsql AS $$ BEGIN result := concat($1, '-', $2, '-', $3); END $$;
SELECT * FROM number_all(5, 6);
CREATE FUNCTION number_inputs(OUT result int, first int) LANGUAGE sql AS 'SELECT $1';
SELECT number_inputs(5);
CREATE FUNCTION describe_account(entry account) RETURNS text LANGUAGE sql AS $$ SELECT entry.id || ':' || $1.balance $$;
SELECT describe_account(account) FROM account ORDER BY 1;

-- kind: records
SELECT (find_account(1)).*;
SELECT find_account(1) IS NULL, find_account(1) IS NOT NULL, find_account(9) IS NULL;
SELECT ROW(a.*) = ROW(b.*), a = b, ROW(a.*) IS DISTINCT FROM ROW(b.*) FROM account a JOIN account b USING (id) ORDER BY id;
DO $$ DECLARE entry record; BEGIN ASSERT entry IS NULL AND NOT entry IS NOT NULL; END $$;
DO $$ DECLARE entry record := ROW(1, 'a'::text); BEGIN ASSERT entry.f2 = 'a'; END $$;
CREATE FUNCTION build_account() RETURNS account LANGUAGE plpgsql AS $$ BEGIN RETURN ROW(1, 1.239, NULL::text[], NULL::jsonb); END $$;
-- error: 42804
SELECT * FROM build_account();
CREATE FUNCTION list_accounts() RETURNS SETOF account LANGUAGE plpgsql AS $$ BEGIN RETURN QUERY SELECT id, balance / 3, tags, details FROM account; END $$;
-- error: 42804
SELECT * FROM list_accounts();

-- kind: elements
CREATE FUNCTION tag_account() RETURNS trigger LANGUAGE plpgsql AS $$ DECLARE amounts numeric(4, 1)[]; BEGIN
    FOR i IN 1..2 LOOP amounts[i] := i / 3.0; END LOOP; NEW.tags[1] := amounts; NEW.details['fees']['count'] := to_jsonb(cardinality(amounts)); RETURN NEW; END $$;
CREATE TRIGGER tag_account BEFORE UPDATE ON account FOR EACH ROW EXECUTE FUNCTION tag_account();
UPDATE account SET balance = 1 WHERE id = 1;
SELECT * FROM account ORDER BY id;
DROP TRIGGER tag_account ON account;

-- kind: control
DO $$ BEGIN <<outer_loop>> FOR i IN 1..1 LOOP FOR i IN 5..5 LOOP ASSERT outer_loop.i = 1; END LOOP; END LOOP; END $$;
-- error: 42601
DO $$ BEGIN EXIT; END $$;
-- error: 42601
DO $$ BEGIN LOOP EXIT missing; END LOOP; END $$;
-- error: 42601
DO $$ <<main>> BEGIN CONTINUE main; END $$;
-- error: 42601
DO $$ DECLARE total int; total int; BEGIN END $$;
DO $$ BEGIN ASSERT false; EXCEPTION WHEN OTHERS OR assert_failure THEN NULL; END $$;
DO $$ BEGIN RAISE configuration_limit_exceeded; EXCEPTION WHEN OTHERS THEN NULL; END $$;
DO $$ BEGIN PERFORM set_config('TimeZone', 'Asia/Tokyo', true); ASSERT '2024-01-01 20:00Z'::timestamptz::date = '2024-01-02'; END $$;

-- kind: read_only
CREATE FUNCTION clear_accounts(should_clear boolean) RETURNS int LANGUAGE plpgsql AS $$ BEGIN IF should_clear THEN DELETE FROM account; END IF; RETURN 1; END $$;
BEGIN READ ONLY;
SELECT clear_accounts(false);
DO 'BEGIN PERFORM 1; END';
SAVEPOINT attempt;
-- error: 25006
DO 'BEGIN CREATE TABLE other (id int); END';
ROLLBACK TO attempt;
-- error: 25006
DO 'BEGIN PERFORM FROM account FOR UPDATE; END';
ROLLBACK TO attempt;
-- error: 25006
SELECT clear_accounts(true);
ROLLBACK;

-- kind: trigger_depth
CREATE TABLE entry (account_id int REFERENCES account ON UPDATE CASCADE, depth int);
CREATE FUNCTION set_depth() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.depth := pg_trigger_depth(); RETURN NEW; END';
CREATE TRIGGER set_depth BEFORE INSERT OR UPDATE ON entry FOR EACH ROW EXECUTE FUNCTION set_depth();
INSERT INTO entry VALUES (2) RETURNING depth, pg_trigger_depth();
UPDATE account SET id = 3 WHERE id = 2;
SELECT * FROM entry;

-- kind: writes_before_calls
CREATE TABLE batch (id int PRIMARY KEY);
CREATE TABLE batch_item (batch_id int REFERENCES batch);
CREATE FUNCTION count_batches() RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM batch';
CREATE FUNCTION add_item(key int) RETURNS int LANGUAGE sql AS 'INSERT INTO batch_item VALUES (key) RETURNING batch_id';
CREATE FUNCTION list_batches() RETURNS SETOF batch LANGUAGE sql AS 'SELECT * FROM batch ORDER BY id';
WITH new AS (INSERT INTO batch VALUES (1) RETURNING id) SELECT count_batches() FROM new;
WITH new AS (INSERT INTO batch VALUES (2) RETURNING id) SELECT add_item(id) FROM new;
WITH new AS (UPDATE batch SET id = 3 WHERE id = 1 RETURNING id) SELECT add_item(id) FROM new;
SELECT list_batches(), (list_batches()).id, to_jsonb(list_batches());
CREATE DOMAIN positive AS int CHECK (VALUE > 0);
CREATE TABLE fee (amount positive, plain int);
-- parameters: ["1"]
INSERT INTO fee SELECT $1;
-- error: 42P08
-- parameters: ["1"]
INSERT INTO fee VALUES ($1, $1);

-- kind: object_names
SELECT format('%s %I %L', 'batch'::regclass, 'batch'::regclass, 'batch'::regclass), concat('batch'::regclass), 'table ' || 'batch'::regclass;
SELECT to_jsonb('batch'::regclass), jsonb_build_object('type', pg_typeof(1)), array_to_string(ARRAY['batch'::regclass], ','), ROW('batch'::regclass), ROW('batch'::regclass)::text;
SELECT row_to_json(named), json_agg(name) OVER (), json_agg(named) OVER (), named FROM (SELECT 'batch'::regclass AS name) AS named;
DO $$ DECLARE source regclass := 'batch'; copy text := source; total int; BEGIN
    EXECUTE format('SELECT count(*) FROM %s', source) INTO total; RAISE '% %', source, copy; EXCEPTION WHEN raise_exception THEN ASSERT SQLERRM = 'batch batch'; END $$;

-- kind: dynamic_rows
CREATE FUNCTION copy_key() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    EXECUTE format('SELECT ($1).%I', TG_ARGV[0]) INTO NEW.plain USING NEW; EXECUTE 'INSERT INTO fee_history SELECT ($1).*' USING NEW; RETURN NEW; END $$;
CREATE TABLE fee_history (LIKE fee);
CREATE TRIGGER copy_key BEFORE INSERT ON fee FOR EACH ROW EXECUTE FUNCTION copy_key('amount');
INSERT INTO fee VALUES (7) RETURNING *;
SELECT * FROM fee_history;

-- kind: effects_in_conditions
CREATE SEQUENCE calls;
CREATE FUNCTION count_call() RETURNS int LANGUAGE plpgsql AS $$ BEGIN PERFORM nextval('calls'); RETURN 2; END $$;
SELECT * FROM batch WHERE id = count_call();
SELECT last_value FROM calls;
SELECT * FROM batch WHERE count_call() = 2 AND id + 1 = 3;
SELECT last_value FROM calls;
