-- kind: repeated_keys
SELECT count(*), unnest(ARRAY[7, 7, 8]) GROUP BY unnest(ARRAY[7, 7, 8]) ORDER BY 2, 1;
SELECT count(*), generate_series(1, 3) / 2 GROUP BY generate_series(1, 3) / 2;
CREATE SEQUENCE numbers;
CREATE FUNCTION take_number(int) RETURNS bigint LANGUAGE sql AS $$ SELECT nextval('numbers') $$;
SELECT take_number(1) FROM generate_series(1, 3) ORDER BY take_number(1);
SELECT n AS p, n AS q FROM (VALUES (5)) s (n) GROUP BY n, ROLLUP (n);

-- kind: row_aliases
CREATE TABLE items (amount int);
INSERT INTO items VALUES (1);
CREATE VIEW all_items AS TABLE items;
CREATE FUNCTION list_items() RETURNS SETOF items LANGUAGE sql AS 'TABLE items';
SELECT to_json(t), to_json(v), to_json(s) FROM items t (a) LEFT JOIN all_items v (b) ON true, (TABLE items) s (c);
SELECT to_json(f), to_json(o) FROM list_items() f (a), list_items() WITH ORDINALITY o (b, c);
SELECT DISTINCT to_jsonb(n) ? 'oid' FROM pg_namespace n (id);

-- kind: windows
SELECT ntile(NULL) OVER (), nth_value(1, NULL) OVER ();
SELECT nth_value(id, n) OVER (ORDER BY id) FROM (VALUES (1, NULL), (2, 2), (3, NULL), (4, 1)) v (id, n);
-- parameters: ["2", null]
SELECT ntile($1) OVER (ORDER BY n), ntile($2) OVER (ORDER BY n) FROM generate_series(1, 3) n;
SELECT ntile((SELECT amount + 1 FROM items)) OVER (ORDER BY n) FROM generate_series(1, 3) n;
-- error: 22014
SELECT ntile(0) OVER ();

-- kind: type_changes
CREATE TABLE prices (units int, cents int);
INSERT INTO prices VALUES (1, 50);
ALTER TABLE prices ALTER units TYPE numeric USING units + cents / 100.0, DROP cents;
TABLE prices;
CREATE TABLE postings (debit int NOT NULL, credit int NOT NULL, CHECK (debit <> credit));
INSERT INTO postings VALUES (1, 50);
ALTER TABLE postings ALTER debit TYPE bigint USING credit, ALTER credit TYPE bigint USING debit;
TABLE postings;
-- error: 23514
ALTER TABLE postings ALTER debit TYPE int USING 1, ALTER credit TYPE int USING 1;
-- error: 23502
ALTER TABLE postings ALTER debit TYPE int, ALTER credit TYPE int USING NULL;
-- error: 42703
ALTER TABLE postings ALTER debit TYPE int, DROP debit;
CREATE TABLE nodes (id int PRIMARY KEY, parent int REFERENCES nodes, CHECK (id >= parent));
INSERT INTO nodes VALUES (1, 1);
ALTER TABLE nodes ALTER id TYPE text, ALTER parent TYPE text;
TABLE nodes;

-- kind: key_types
CREATE TABLE codes (fixed char(3) UNIQUE, varying varchar(3) UNIQUE, rate real UNIQUE);
INSERT INTO codes VALUES ('b', 'y ', 0.1), ('c', 'z', 0.2), ('d', 'z ', 0.3);
CREATE TABLE uses (fixed text REFERENCES codes (fixed) ON UPDATE CASCADE, varying char(3) REFERENCES codes (varying) ON DELETE CASCADE, rate numeric REFERENCES codes (rate));
INSERT INTO uses (fixed) VALUES ('b ');
-- error: 23503
INSERT INTO uses (varying) VALUES ('y');
INSERT INTO uses (varying) VALUES ('z');
-- error: 23503
DELETE FROM codes WHERE fixed = 'b';
INSERT INTO uses (rate) VALUES (0.1);
-- error: 23503
UPDATE codes SET rate = 1 WHERE fixed = 'b';
UPDATE codes SET fixed = 'a' WHERE fixed = 'b';
DELETE FROM codes WHERE fixed = 'd';
TABLE uses;
CREATE TABLE old_uses AS SELECT 'y'::char(3) AS varying, 0.1 AS rate;
-- error: 23503
ALTER TABLE old_uses ADD FOREIGN KEY (varying) REFERENCES codes (varying);
ALTER TABLE old_uses ADD FOREIGN KEY (rate) REFERENCES codes (rate);

-- kind: search_path
CREATE FUNCTION describe_path() RETURNS text LANGUAGE sql SET search_path = pg_catalog, "$user", public
    AS $$ SELECT concat_ws(' | ', current_setting('search_path'), current_schema(), current_schemas(true)) $$;
SELECT describe_path(), current_setting('search_path'), current_schema(), current_schemas(true);

-- kind: range_offsets
SELECT n, count(*) OVER (ORDER BY n RANGE BETWEEN 'inf' FOLLOWING AND 'inf' FOLLOWING) FROM unnest('{-inf,1,inf,NaN}'::float8[]) n;
SELECT n, count(*) OVER (ORDER BY n RANGE BETWEEN 'inf' PRECEDING AND 'inf' FOLLOWING) FROM unnest('{-inf,1,inf,NaN}'::numeric[]) n;
SELECT n, count(*) OVER (ORDER BY n DESC RANGE BETWEEN 'inf' PRECEDING AND 'inf' PRECEDING) FROM unnest('{-inf,1,inf,NaN,NULL}'::float4[]) n;
-- error: 22013
SELECT count(*) OVER (ORDER BY n RANGE BETWEEN CURRENT ROW AND 'NaN' FOLLOWING) FROM unnest('{1}'::float8[]) n;
-- error: 22013
SELECT count(*) OVER (ORDER BY n RANGE BETWEEN CURRENT ROW AND -1 FOLLOWING) FROM unnest('{1e300}'::float8[]) n;

-- kind: conversions
SELECT '\102'::"char", '\000'::"char", '\1023'::"char", '\102'::text::"char";
CREATE TABLE labels (id int, label text GENERATED ALWAYS AS ('item ' || id || quote_nullable(id)) STORED);
CREATE UNIQUE INDEX ON labels ((id % 10 || '-'));
INSERT INTO labels VALUES (1) RETURNING label;
-- error: 23505
INSERT INTO labels VALUES (11);
-- error: 42P17
CREATE TABLE days (day date, label text GENERATED ALWAYS AS ('on ' || day) STORED);

-- kind: locking_cursors
CREATE TABLE jobs AS SELECT id, false AS is_done FROM generate_series(1, 30) id;
BEGIN;
DECLARE pending CURSOR FOR SELECT * FROM jobs ORDER BY id FOR UPDATE;
FETCH 2 pending;
UPDATE jobs SET is_done = true WHERE id <= 2;
SAVEPOINT attempt;
DELETE FROM jobs;
ROLLBACK TO attempt;
FETCH 2 pending;
COMMIT;
DO $$ DECLARE job record; BEGIN FOR job IN SELECT * FROM jobs ORDER BY id FOR UPDATE LOOP DELETE FROM jobs WHERE id = job.id; END LOOP; END $$;
TABLE jobs;
