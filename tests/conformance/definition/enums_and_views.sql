-- kind: ddl
CREATE TYPE status AS ENUM ('new', 'paid');
-- error: 42710
CREATE TYPE status AS ENUM ('x');
-- error: 23505
CREATE TYPE twice AS ENUM ('a', 'a');
-- error: 42602
CREATE TYPE too_long AS ENUM ('a_label_that_is_longer_than_the_sixty_three_bytes_that_postgresql_allows');
-- error: 42710
CREATE TABLE status (id int);
-- error: 22P02
CREATE TABLE t (id int PRIMARY KEY, s status DEFAULT 'missing');
CREATE TABLE t (id int PRIMARY KEY, s status NOT NULL DEFAULT 'new' CHECK (s IN ('new', 'paid') OR id > 0), history status[] DEFAULT '{}');
-- error: 42710
CREATE TYPE t AS ENUM ('x');
CREATE UNIQUE INDEX one_new ON t (s) WHERE s = 'new';
-- error: 42710
ALTER TYPE status ADD VALUE 'paid';
ALTER TYPE status ADD VALUE IF NOT EXISTS 'paid';
-- error: 22023
ALTER TYPE status ADD VALUE 'held' BEFORE 'missing';
ALTER TYPE status ADD VALUE 'held' BEFORE 'paid';
ALTER TYPE status ADD VALUE 'draft' BEFORE 'new';
ALTER TYPE status ADD VALUE 'closed';
-- error: 42704
ALTER TYPE missing ADD VALUE 'a';
INSERT INTO t VALUES (1, 'closed', '{new,paid}'), (2, 'held', '{}'), (3, DEFAULT, NULL), (4, 'draft', NULL);
SELECT * FROM t ORDER BY s;
SELECT enumlabel, enumsortorder FROM pg_enum WHERE enumtypid = 'status'::regtype ORDER BY enumsortorder;
-- error: 22023
ALTER TYPE status RENAME VALUE 'missing' TO 'x';
-- error: 42710
ALTER TYPE status RENAME VALUE 'new' TO 'paid';
ALTER TYPE status RENAME VALUE 'new' TO 'open';
-- error: 23505
INSERT INTO t (id) VALUES (5);
ALTER TYPE status RENAME TO "State";
-- error: 23505
INSERT INTO t (id) VALUES (5);
SELECT * FROM t ORDER BY s;
SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conname = 't_check';
SELECT column_name, data_type, udt_name, column_default FROM information_schema.columns WHERE table_name = 't' ORDER BY ordinal_position;
SELECT typname, typtype, typcategory, typlen, format_type(oid, NULL) FROM pg_type WHERE typname IN ('State', '_State', 't') ORDER BY 1;
-- error: 2BP01
DROP TYPE "State";
-- error: 42704
DROP TYPE missing;
-- error: 2BP01
DROP TYPE t;
-- error: 2BP01
DROP TYPE int4;
DROP TYPE "State" CASCADE;
SELECT * FROM t ORDER BY id;
CREATE TYPE old_kind AS ENUM ('a', 'b');
CREATE TYPE new_kind AS ENUM ('b', 'c', 'a');
ALTER TABLE t ADD kind old_kind DEFAULT 'a';
UPDATE t SET kind = 'b' WHERE id = 2;
-- error: 42804
ALTER TABLE t ALTER kind TYPE new_kind;
-- error: 42804
ALTER TABLE t ALTER kind TYPE new_kind USING kind::text::new_kind;
ALTER TABLE t ALTER kind DROP DEFAULT, ALTER kind TYPE new_kind USING kind::text::new_kind;
DROP TYPE old_kind;
SELECT * FROM t ORDER BY kind, id;
-- error: 42P01
CREATE VIEW v AS SELECT * FROM missing;
-- error: 42701
CREATE VIEW v AS SELECT id, id FROM t;
-- error: 42601
CREATE VIEW v (a, b, c) AS SELECT id FROM t;
-- error: 42P02
CREATE VIEW v AS SELECT $1;
-- error: 42P07
CREATE VIEW t AS SELECT 1;
-- error: 42809
CREATE OR REPLACE VIEW t AS SELECT 1;
CREATE VIEW v (key) AS SELECT * FROM t WHERE id > 1;
CREATE VIEW w AS SELECT count(*) AS row_count, 'text' AS label FROM v;
ALTER TABLE t ADD extra int DEFAULT 1;
SELECT * FROM v ORDER BY key;
SELECT * FROM w;
-- error: 42P16
CREATE OR REPLACE VIEW v AS SELECT id AS key FROM t;
-- error: 42P16
CREATE OR REPLACE VIEW v AS SELECT id AS other, kind FROM t;
-- error: 42P16
CREATE OR REPLACE VIEW v AS SELECT id::bigint AS key, kind FROM t;
CREATE OR REPLACE VIEW v AS SELECT id AS key, kind FROM t WHERE id > 3;
SELECT * FROM w;
-- error: 2BP01
ALTER TABLE t DROP kind;
-- error: 0A000
ALTER TABLE t ALTER id TYPE bigint;
ALTER TABLE t ALTER extra TYPE bigint;
ALTER TABLE t RENAME extra TO other;
ALTER TABLE t DROP other;
ALTER VIEW w RENAME TO totals;
ALTER VIEW totals RENAME label TO name;
SELECT * FROM totals;
SELECT table_name, table_type FROM information_schema.tables WHERE table_schema = 'public' ORDER BY 1;
-- error: 42809
ALTER TABLE v ADD z int;
-- error: 42809
CREATE INDEX ON v (key);
-- error: 42809
TRUNCATE v;
-- error: 42809
DROP TABLE v;
-- error: 42809
DROP VIEW t;
-- error: 2BP01
DROP VIEW v;
-- error: 42P01
DROP VIEW missing;
-- error: 2BP01
DROP TABLE t;
DROP TYPE new_kind CASCADE;
SELECT relname FROM pg_class WHERE relkind = 'v' AND relnamespace = 'public'::regnamespace;
CREATE VIEW v AS SELECT id FROM t;
DROP TABLE t CASCADE;
-- error: 42P01
SELECT * FROM v;
