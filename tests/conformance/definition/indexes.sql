-- kind: ddl
CREATE TABLE t (id int, a text, v varchar(9), n numeric, j jsonb, r json, at timestamptz, d date);
INSERT INTO t VALUES (1, 'A', 'x', 1.0, '{"k": 1}', '1', '2024-01-01', '2024-01-01'), (2, 'a', 'y', 1.00, '{"k": 2}', '1', '2024-06-01', NULL);
-- error: 42P01
CREATE INDEX ON missing (a);
-- error: 42703
CREATE INDEX ON t (missing);
-- error: 42704
CREATE INDEX ON t (r);
-- error: 42P17
CREATE INDEX ON t (now());
-- error: 42P17
CREATE INDEX ON t ((at::date));
-- error: 42P17
CREATE INDEX ON t (a) WHERE at > now();
-- error: 42804
CREATE INDEX ON t (a) WHERE id;
-- error: 0A000
CREATE INDEX ON t (a) WHERE id IN (SELECT 1);
-- error: 42803
CREATE INDEX ON t (sum(id));
-- error: 42601
CREATE INDEX ON t (id + 1);
-- error: 42804
CREATE INDEX ON t (id text_pattern_ops);
-- error: 42601
CREATE INDEX ON t (1);
-- error: 42P07
CREATE INDEX t ON t (a);
-- error: 23505
CREATE UNIQUE INDEX ON t (n);
-- error: 23505
CREATE UNIQUE INDEX ON t (lower(a));
-- error: 22012
CREATE INDEX ON t ((1 / (id - 1)));
CREATE UNIQUE INDEX ON t (lower(a)) WHERE id > 1;
CREATE INDEX ON t (a);
CREATE INDEX ON t (a);
CREATE INDEX ON t (a DESC, id NULLS FIRST, n DESC NULLS LAST) INCLUDE (d);
CREATE INDEX ON t (v varchar_pattern_ops);
CREATE INDEX ON t ((j ->> 'k'), (id + 1), coalesce(d, '2000-01-01'), (id::text));
CREATE INDEX ON t (((at AT TIME ZONE 'UTC')::date));
CREATE INDEX ON t (id) WHERE at > '2024-03-01' AND v IN ('x', 'y') AND d IS NOT NULL;
CREATE INDEX ON t (upper(v), (a));
CREATE INDEX CONCURRENTLY IF NOT EXISTS named ON t USING btree (d);
CREATE INDEX IF NOT EXISTS named ON t (id);
SELECT indexname, indexdef FROM pg_indexes WHERE tablename = 't' ORDER BY 1;
SELECT indexrelid::regclass::text, indnatts, indnkeyatts, indisunique, indkey, indoption, indclass, indcollation, pg_get_expr(indexprs, indrelid), pg_get_indexdef(indexrelid, 0, true), pg_get_indexdef(indexrelid, 1, true) FROM pg_index WHERE indrelid = 't'::regclass ORDER BY 1;
SELECT attname FROM pg_index JOIN pg_attribute ON attrelid = indrelid AND attnum = ANY (indkey) WHERE indexrelid = 't_a_id_n_d_idx'::regclass ORDER BY array_position(indkey, attnum);
SELECT indkey[0], indkey[1], array_length(indkey, 1), array_to_string(indkey, ',') FROM pg_index WHERE indexrelid = 't_a_id_n_d_idx'::regclass;
-- error: 23505
INSERT INTO t (id, a) VALUES (3, 'A');
INSERT INTO t (id, a) VALUES (3, 'A') ON CONFLICT (lower(a)) WHERE id > 1 DO UPDATE SET v = 'z' RETURNING id, v;
INSERT INTO t (id, a) VALUES (0, 'A');
CREATE UNIQUE INDEX open_codes ON t (n) WHERE v IN ('p', 'q');
INSERT INTO t (n, v) VALUES (5, 'p'), (5.0, 'q') ON CONFLICT (n) WHERE v IN ('p', 'q') DO NOTHING;
ALTER TABLE t RENAME a TO label;
-- error: 23505
INSERT INTO t (id, label) VALUES (3, 'A');
ALTER TABLE t ALTER v TYPE text;
-- error: 23505
INSERT INTO t (n, v) VALUES (5, 'q');
-- error: 42883
ALTER TABLE t ALTER label TYPE int USING 1;
ALTER TABLE t ALTER id TYPE bigint;
SELECT indexdef FROM pg_indexes WHERE indexname = 't_lower_idx';
ALTER TABLE t DROP label, DROP d;
SELECT indexname FROM pg_indexes WHERE tablename = 't' ORDER BY 1;
-- error: 42704
DROP INDEX missing;
DROP INDEX IF EXISTS missing, open_codes;
-- error: 42809
DROP INDEX t;
-- error: 42809
DROP TABLE t_v_idx;
-- error: 42809
DROP TABLE IF EXISTS t_v_idx;
-- error: 42809
SELECT * FROM t_v_idx;
-- error: 42P01
DROP TABLE missing;
-- error: 42P01
DROP TABLE t, missing;
-- error: 3F000
DROP TABLE missing_schema.t;
DROP TABLE IF EXISTS missing_schema.t;
DROP TABLE t, t;
-- error: 42P01
TRUNCATE missing;
-- error: 42P01
ANALYZE missing;
ANALYZE;
