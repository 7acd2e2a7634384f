-- MERGE, domains, index options and whole rows.
CREATE TABLE balances (id int PRIMARY KEY, amount numeric(8,2) NOT NULL CHECK (amount >= 0), note text DEFAULT 'new', n serial);
CREATE TABLE moves (id int, delta numeric, doc jsonb, tags text[]);
INSERT INTO balances VALUES (1, 10), (2, 20), (3, 30), (4, 40);
INSERT INTO moves VALUES (1, 5, '{"a": 1}', '{x}'), (2, -20, '{}', '{}'), (3, 0, NULL, NULL), (5, 7.555, NULL, NULL), (6, -1, NULL, NULL);

-- kind: merge
MERGE INTO balances b USING moves m ON b.id = m.id WHEN MATCHED AND delta = 0 THEN DO NOTHING WHEN MATCHED AND amount + delta = 0 THEN DELETE WHEN MATCHED THEN UPDATE SET amount = amount + delta + 0 / delta, note = NULL WHEN NOT MATCHED AND delta > 0 THEN INSERT (id, amount) VALUES (id, delta);
TABLE balances;
-- parameters: ["9", "1.5", "p"]
MERGE INTO balances USING (VALUES ($1::int, $2::numeric)) v (k, a) ON id = k WHEN MATCHED THEN UPDATE SET amount = a WHEN NOT MATCHED THEN INSERT VALUES (k, a, $3, DEFAULT);
-- error: 21000
WITH s AS (SELECT 9 AS id UNION ALL SELECT 9) MERGE INTO balances b USING s ON b.id = s.id WHEN MATCHED THEN UPDATE SET amount = 1;
WITH s AS (SELECT 9 AS id UNION ALL SELECT 9) MERGE INTO balances b USING s ON b.id = s.id WHEN MATCHED THEN DO NOTHING;
-- error: 23505
MERGE INTO balances b USING (VALUES (11), (11)) s (id) ON b.id = s.id WHEN NOT MATCHED THEN INSERT VALUES (s.id, 1);
MERGE INTO balances b USING moves m JOIN generate_series(1, 1) g ON g = m.id ON b.id = m.id WHEN MATCHED THEN UPDATE SET (amount, note) = ((SELECT sum(amount) FROM balances), DEFAULT);
-- error: 23514
MERGE INTO balances b USING moves m ON b.id = m.id WHEN NOT MATCHED THEN INSERT VALUES (m.id, m.delta);
-- error: 42601
MERGE INTO balances b USING moves m ON b.id = m.id WHEN MATCHED THEN DELETE WHEN MATCHED THEN DO NOTHING;
-- error: 42702
MERGE INTO balances b USING moves m ON b.id = m.id WHEN MATCHED THEN UPDATE SET amount = id;
MERGE INTO moves m USING balances b ON b.id = m.id WHEN NOT MATCHED THEN INSERT DEFAULT VALUES;
SELECT id, amount, note FROM balances ORDER BY id;

-- kind: indexes
CREATE INDEX ON moves USING gin (doc);
CREATE INDEX by_path ON moves USING gin (doc jsonb_path_ops) WITH (fastupdate = off);
CREATE INDEX ON moves USING gin (tags) WHERE id > 0;
-- error: 42704
CREATE INDEX ON moves USING gin (id);
CREATE INDEX ON moves USING brin (delta);
CREATE INDEX ON moves USING hash (id);
-- error: 0A000
CREATE UNIQUE INDEX ON moves USING hash (id);
SELECT id FROM moves WHERE doc @> '{"a": 1}' AND tags && '{x}';
SELECT indexdef FROM pg_indexes WHERE tablename = 'moves' AND indexname <> 'by_path' ORDER BY 1;
ALTER TABLE moves ALTER id TYPE bigint;
DROP INDEX by_path;
REINDEX TABLE moves;
ALTER TABLE moves ALTER id SET STATISTICS 500, REPLICA IDENTITY FULL;
CREATE UNLOGGED TABLE limits (merchant int, rate numeric, hits int, UNIQUE NULLS NOT DISTINCT (merchant, rate));
INSERT INTO limits VALUES (1, NULL, 1), (0, NULL, 1), (NULL, NULL, 1), (NULL, 1.0, 1);
-- error: 23505
INSERT INTO limits VALUES (1, NULL, 1);
-- error: 23505
INSERT INTO limits VALUES (NULL, 1.00, 1);
INSERT INTO limits VALUES (NULL, NULL, 1) ON CONFLICT (merchant, rate) DO UPDATE SET hits = limits.hits + 1 RETURNING hits, limits.xmax = 0, xmax::text::int > 0;
-- error: 23505
UPDATE limits SET merchant = NULL WHERE merchant = 0;
-- error: 23505
CREATE UNIQUE INDEX ON limits (rate) NULLS NOT DISTINCT;
SELECT pg_get_constraintdef(oid), pg_get_indexdef(conindid) FROM pg_constraint WHERE conrelid = 'limits'::regclass;

-- kind: domains
CREATE DOMAIN currency AS char(3) DEFAULT 'USD' NOT NULL CHECK (VALUE ~ '^[A-Z]{3}$') CONSTRAINT a_known CHECK (VALUE <> 'xxx');
CREATE DOMAIN amount numeric(10,2) CHECK (VALUE > 0) CHECK (VALUE < 1000);
CREATE DOMAIN datetime AS timestamp without time zone;
-- error: 42710
CREATE DOMAIN datetime AS int;
CREATE TABLE prices (id int, code currency, price amount, at datetime);
INSERT INTO prices (id, price) VALUES (1, 1.005) RETURNING *;
-- error: 23514
INSERT INTO prices VALUES (2, 'usd', 1);
-- error: 23514
INSERT INTO prices VALUES (2, 'xxx', 1);
-- error: 23502
INSERT INTO prices VALUES (2, NULL, 1);
-- error: 23514
UPDATE prices SET price = price + 1000;
UPDATE prices SET price = NULL RETURNING price;
SELECT 'EUR'::currency, 5::amount * 2, '2024-01-01'::datetime;
-- error: 23514
SELECT 0.001::amount;
ALTER TABLE prices ADD COLUMN other currency;
-- error: 23514
ALTER TABLE prices ADD COLUMN bad amount DEFAULT 0;
CREATE TABLE copied (LIKE prices);
-- error: 23514
INSERT INTO copied (price) VALUES (-1);
TABLE prices;
SELECT attname, format_type(atttypid, atttypmod) FROM pg_attribute WHERE attrelid = 'prices'::regclass AND attnum > 0 ORDER BY attnum;
SELECT typname, format_type(typbasetype, typtypmod), typnotnull, typdefault, conname, pg_get_constraintdef(c.oid) FROM pg_type t LEFT JOIN pg_constraint c ON contypid = t.oid WHERE typtype = 'd' AND typnamespace = 'public'::regnamespace ORDER BY 1, 5;
-- error: 2BP01
DROP DOMAIN amount;
DROP DOMAIN amount CASCADE;
TABLE prices;

-- kind: rows
SELECT b.id, to_jsonb(l) FROM balances b LEFT JOIN LATERAL (SELECT delta FROM moves WHERE id = b.id) l ON true ORDER BY 1;
SELECT b.id, json_agg(m.*), count(m) FROM balances b LEFT JOIN (SELECT id, doc FROM moves) m ON m.id = b.id GROUP BY b.id ORDER BY 1;
WITH c AS (SELECT NULL::int AS x) SELECT id, row_to_json(c), (SELECT to_json(c)), c IS NULL FROM balances LEFT JOIN c ON id = 1 ORDER BY 1;
SELECT to_json(s), to_json(t) FROM (SELECT 1 AS a UNION SELECT 2) s FULL JOIN (VALUES (2), (3)) t (b) ON a = b ORDER BY a;
SELECT * FROM jsonb_populate_record(NULL::balances, '{"id": 1, "amount": 1.555, "x": 1}');
SELECT id, tags FROM json_populate_recordset(NULL::moves, '[{"id": 1, "tags": ["a"]}, {}]');
SELECT r.name, r.key_seq FROM (SELECT a.attname AS name, (information_schema._pg_expandarray(i.indkey)).n AS key_seq, information_schema._pg_expandarray(i.indkey) AS keys, a.attnum FROM pg_attribute a JOIN pg_index i ON a.attrelid = i.indrelid WHERE i.indrelid = 'limits'::regclass) r WHERE r.attnum = (r.keys).x ORDER BY 2;
SELECT hashtextextended('merchant:1', 0), hashtextextended('a key of more than twelve bytes', -5), hashtext('merchant:1');
SELECT has_database_privilege(current_database(), 'CREATE'), has_schema_privilege(current_user, 'public', 'USAGE'), has_sequence_privilege('balances_n_seq', 'USAGE'), pg_client_encoding();
SET random_page_cost = 1.1;
