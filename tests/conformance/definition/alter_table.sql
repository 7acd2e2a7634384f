-- kind: ddl
CREATE TABLE t (id int PRIMARY KEY, a varchar(5), n numeric(6,2));
INSERT INTO t VALUES (1, 'abc', 1.25), (2, NULL, 1000), (3, '42', NULL);
-- error: 42P01
ALTER TABLE missing ADD b int;
ALTER TABLE IF EXISTS missing ADD b int;
-- error: 42701
ALTER TABLE t ADD a int;
ALTER TABLE t ADD IF NOT EXISTS a int UNIQUE;
-- error: 23502
ALTER TABLE t ADD b int NOT NULL;
-- error: 23505
ALTER TABLE t ADD b int DEFAULT 1 UNIQUE;
-- error: 23514
ALTER TABLE t ADD b int DEFAULT 0 CHECK (b > 0);
-- error: 42P16
ALTER TABLE t ADD b int PRIMARY KEY;
-- error: 23503
ALTER TABLE t ADD b int DEFAULT 9 REFERENCES t;
-- error: 22001
ALTER TABLE t ADD b varchar(2) DEFAULT 'abc';
-- error: 22012
ALTER TABLE t ADD b int DEFAULT 1 / 0;
ALTER TABLE t ADD f float8 DEFAULT 1, ADD g float8 DEFAULT 'NaN', ADD h float8 DEFAULT '-Infinity', ADD i float8 DEFAULT 0.30000000000000004, ADD j float8 DEFAULT '-0', ADD k float4 DEFAULT 0.1, ADD l float8 DEFAULT 4.9e-324;
SELECT f, g, h, i, j, k, l FROM t WHERE id = 1;
ALTER TABLE t DROP f, DROP g, DROP h, DROP i, DROP j, DROP k, DROP l;
ALTER TABLE t ADD f text DEFAULT '007', ADD g bytea DEFAULT '\x00ff', ADD h jsonb DEFAULT '{"a": "it''s"}', ADD i bigint DEFAULT -9223372036854775808, ADD j char(3) DEFAULT 'a', ADD k interval DEFAULT '1 day', ADD l int[] DEFAULT '{1,NULL}', ADD m numeric DEFAULT 1.50, ADD o bool NOT NULL DEFAULT true, ADD p date DEFAULT '2024-02-29';
SELECT * FROM t ORDER BY id;
SELECT id FROM t WHERE f = '007' AND m = 1.5 AND j = 'a' AND k = '24 hours' ORDER BY id;
ALTER TABLE t ALTER f DROP DEFAULT, ALTER m SET DEFAULT 2;
INSERT INTO t (id) VALUES (4) RETURNING f, m;
UPDATE t SET a = 'x' WHERE id = 2 RETURNING f, m;
CREATE INDEX ON t (f);
SELECT id FROM t WHERE f = '007' ORDER BY id;
ALTER TABLE t DROP f, DROP g, DROP h, DROP i, DROP j, DROP k, DROP l, DROP m, DROP o, DROP p;
ALTER TABLE t ADD s serial, ADD u uuid DEFAULT gen_random_uuid(), ADD w timestamptz DEFAULT now(), ADD x bigint GENERATED ALWAYS AS IDENTITY (START 10);
SELECT count(DISTINCT s), max(s), count(DISTINCT u), count(DISTINCT w), min(x), max(x) FROM t;
ALTER TABLE t DROP s, DROP u, DROP w, DROP x;
SELECT relname FROM pg_class WHERE relname LIKE 't\_%' AND relnamespace = 'public'::regnamespace ORDER BY 1;
SELECT attnum, attname, attisdropped FROM pg_attribute WHERE attrelid = 't'::regclass AND attnum IN (3, 4) ORDER BY 1;
-- error: 42703
ALTER TABLE t DROP missing;
ALTER TABLE t DROP IF EXISTS missing;
-- error: 42703
ALTER TABLE t ALTER missing SET NOT NULL;
-- error: 42P16
ALTER TABLE t ALTER id DROP NOT NULL;
-- error: 0A000
ALTER TABLE t ALTER a SET DEFAULT id;
-- error: 22P02
ALTER TABLE t ALTER n SET DEFAULT 'x';
-- error: 22001
ALTER TABLE t ALTER a TYPE varchar(2);
ALTER TABLE t ALTER a TYPE varchar(3);
-- error: 42804
ALTER TABLE t ALTER a TYPE int;
-- error: 22P02
ALTER TABLE t ALTER a TYPE int USING a::int;
ALTER TABLE t ALTER a TYPE int USING length(a) + id;
-- error: 22003
ALTER TABLE t ALTER n TYPE numeric(4,2);
ALTER TABLE t ALTER n TYPE numeric(8,1);
SELECT * FROM t ORDER BY id;
ALTER TABLE t ALTER n TYPE numeric(12,4), ALTER a TYPE text;
SELECT * FROM t ORDER BY a, id;
ALTER TABLE t ALTER n TYPE bigint USING n * 100;
ALTER TABLE t ALTER id TYPE bigint;
INSERT INTO t VALUES (5000000000, 'big', 1);
-- error: 23505
INSERT INTO t VALUES (1, 'dup', 1);
-- error: 22003
ALTER TABLE t ALTER id TYPE int;
-- error: 23505
ALTER TABLE t ALTER id TYPE int USING 1;
-- error: 23502
ALTER TABLE t ALTER id TYPE bigint USING nullif(id, 1);
ALTER TABLE t ALTER id TYPE text;
SELECT * FROM t ORDER BY id;
ALTER TABLE t ALTER a SET DEFAULT 'x';
-- error: 42804
ALTER TABLE t ALTER a TYPE int USING 1;
ALTER TABLE t ALTER a DROP DEFAULT, ALTER a TYPE int USING 1, ALTER a SET DEFAULT 5;
ALTER TABLE t ADD CHECK (a > 0);
-- error: 23514
ALTER TABLE t ALTER a TYPE int USING -1;
-- error: 42883
ALTER TABLE t ALTER a TYPE text;
ALTER TABLE t ALTER a TYPE numeric;
SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conname = 't_a_check';
-- error: 42701
ALTER TABLE t RENAME a TO n;
-- error: 42703
ALTER TABLE t RENAME missing TO z;
ALTER TABLE t RENAME a TO "Amount";
-- error: 23514
INSERT INTO t VALUES ('9', -1);
SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conname = 't_a_check';
-- error: 42710
ALTER TABLE t RENAME CONSTRAINT t_a_check TO t_pkey;
ALTER TABLE t RENAME CONSTRAINT t_a_check TO positive;
ALTER TABLE t RENAME CONSTRAINT t_pkey TO main_key;
-- error: 42704
ALTER TABLE t RENAME CONSTRAINT missing TO other;
-- error: 42P07
ALTER TABLE t RENAME TO main_key;
ALTER TABLE t RENAME TO renamed;
-- error: 42P01
SELECT * FROM t;
-- error: 23505
INSERT INTO renamed VALUES ('1', 1);
-- error: 23514
INSERT INTO renamed VALUES ('9', 0);
ALTER INDEX main_key RENAME TO other_key;
-- error: 23505
INSERT INTO renamed VALUES ('1', 1);
-- error: 42704
ALTER TABLE renamed DROP CONSTRAINT missing;
ALTER TABLE renamed DROP CONSTRAINT IF EXISTS missing, DROP CONSTRAINT positive;
-- error: 23514
ALTER TABLE renamed ADD CONSTRAINT large CHECK ("Amount" > 100);
ALTER TABLE renamed ADD CONSTRAINT large CHECK ("Amount" > 100) NOT VALID;
-- error: 23514
INSERT INTO renamed VALUES ('9', 0);
SELECT convalidated, pg_get_constraintdef(oid) FROM pg_constraint WHERE conname = 'large';
-- error: 23514
ALTER TABLE renamed VALIDATE CONSTRAINT large;
-- error: 42809
ALTER TABLE renamed VALIDATE CONSTRAINT other_key;
UPDATE renamed SET "Amount" = 101;
ALTER TABLE renamed VALIDATE CONSTRAINT large;
CREATE TABLE k (id int PRIMARY KEY, a int, b int);
INSERT INTO k VALUES (1, NULL, 1), (2, 5, 1);
-- error: 42P16
ALTER TABLE k ADD PRIMARY KEY (a);
ALTER TABLE k DROP CONSTRAINT k_pkey;
INSERT INTO k VALUES (1, 6, 2);
-- error: 23502
INSERT INTO k VALUES (NULL, 6, 2);
-- error: 23502
ALTER TABLE k ADD PRIMARY KEY (a);
-- error: 23505
ALTER TABLE k ADD PRIMARY KEY (id);
-- error: 42703
ALTER TABLE k ADD PRIMARY KEY (missing);
ALTER TABLE k ADD PRIMARY KEY (id, b);
-- error: 23502
INSERT INTO k VALUES (3, 1, NULL);
CREATE UNIQUE INDEX k_a_index ON k (a);
ALTER TABLE k ADD CONSTRAINT k_a_unique UNIQUE USING INDEX k_a_index;
-- error: 23505
INSERT INTO k VALUES (3, 5, 3);
ALTER TABLE k DROP b;
SELECT conname FROM pg_constraint WHERE conrelid = 'k'::regclass ORDER BY 1;
CREATE TABLE r (id int PRIMARY KEY, a text);
INSERT INTO r VALUES (1, 'a'), (2, 'b');
ALTER TABLE r DROP id;
INSERT INTO r VALUES ('c');
ALTER TABLE r ADD id int;
SELECT * FROM r ORDER BY a;
-- error: 55000
ALTER TABLE r ALTER id ADD GENERATED ALWAYS AS IDENTITY;
UPDATE r SET id = 0;
ALTER TABLE r ALTER id SET NOT NULL, ALTER id ADD GENERATED ALWAYS AS IDENTITY (START 5);
INSERT INTO r VALUES ('d') RETURNING id;
-- error: 42601
ALTER TABLE r ALTER id SET DEFAULT 1;
-- error: 42601
ALTER TABLE r ALTER id DROP NOT NULL;
ALTER TABLE r ALTER id SET GENERATED BY DEFAULT SET INCREMENT 10 RESTART WITH 100;
INSERT INTO r VALUES ('e', DEFAULT), ('f', 1), ('g', DEFAULT) RETURNING id;
ALTER TABLE r ALTER id TYPE bigint;
SELECT data_type, max_value, last_value FROM pg_sequences WHERE sequencename = 'r_id_seq';
-- error: 22023
ALTER TABLE r ALTER id TYPE text;
-- error: 2BP01
DROP SEQUENCE r_id_seq;
ALTER TABLE r ALTER id DROP IDENTITY;
-- error: 55000
ALTER TABLE r ALTER id DROP IDENTITY;
ALTER TABLE r ALTER id DROP IDENTITY IF EXISTS;
-- error: 23502
INSERT INTO r VALUES ('h');
-- error: 42703
ALTER TABLE r ADD z int, ADD CHECK (missing > 0);
-- error: 42703
SELECT z FROM r;
ALTER TABLE r SET (fillfactor = 70);
CREATE TABLE empty (id int);
-- error: 22001
ALTER TABLE empty ADD a int NOT NULL, ADD b varchar(1) DEFAULT 'abc';
ALTER TABLE empty ADD c int NOT NULL PRIMARY KEY;
-- error: 42804
ALTER TABLE empty ALTER id TYPE uuid;
ALTER TABLE empty ALTER id TYPE timestamptz USING to_timestamp(id);
