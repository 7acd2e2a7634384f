-- kind: identifier
SET TIME ZONE INTERVAL '+05:30' HOUR TO MINUTE;
SELECT '2024-01-01 00:00+00'::timestamptz;
RESET ALL;
CREATE TABLE "order" ("user" int, "group" text, key int, value int, name text, type text, timestamp timestamp, date date, position int, "Desc" int, text text, time int, interval int, offset_ int, "a b" int, "é" int, É int, rowid int, oid int, _rowid_ int, c1 int);
INSERT INTO "order" ("user", timestamp, date, position, time, interval, rowid, oid, c1) VALUES (1, '2024-01-01', '2024-01-01', 2, 3, 4, 5, 6, 7) RETURNING timestamp, date, position, time, interval, rowid, oid, c1, "order".user;
-- error: 42601
SELECT 1 AS select, 2 "From", 3 value, 4 AS "", 5;
SELECT 1 AS select, 2 "From", 3 value, 4 AS a_very_long_column_alias_that_exceeds_the_sixty_three_byte_identifier_limit;
SELECT o.* FROM "order" o WHERE o.user = 1;
SELECT public."order"."user" FROM public."order";
-- error: 42P01
SELECT * FROM "ORDER";
-- error: 42601
SELECT * FROM order;
-- error: 42601
SELECT `user` FROM "order";
-- error: 42601
SELECT [user] FROM "order";
-- error: 42601
SELECT ?;
-- error: 42601
SELECT :name;
-- error: 42703
SELECT @a;
-- error: 42883
SELECT 1 == 1;
-- error: 42601
SELECT 1 FROM "order" LIMIT 1, 1;
-- error: 42601
SELECT 'a' 'b';
-- error: 42601
SELECT 'a' GLOB 'a';
-- error: 42601
SELECT 'a' REGEXP 'a';
-- error: 42601
SELECT 1 IS 1;
-- error: 42601
SELECT 1 IN ();
-- error: 42601
SELECT 0x10;
SELECT 1.e2, .5, 1., 1e+2;
-- error: 42601
SELECT count(*) FROM "order" INDEXED BY i;
-- error: 42601
SELECT 1 NOT NULL;
-- error: 42601
INSERT OR IGNORE INTO "order" DEFAULT VALUES;
-- error: 42601
REPLACE INTO "order" DEFAULT VALUES;
-- error: 42601
ATTACH DATABASE 'x' AS y;
-- error: 42601
VACUUM INTO 'x';
-- error: 42601
BEGIN IMMEDIATE;
-- error: 42601
DELETE FROM "order" LIMIT 1;
-- error: 42601
CREATE TABLE strict_table (a int) STRICT;
-- error: 42601
CREATE TABLE untyped (a, b);
-- error: 42601
CREATE TABLE untyped (a int, b);
CREATE TABLE sqlite_master (a int);
CREATE TABLE catalog (a int);
CREATE TABLE t16384 (c1 int);
CREATE TABLE celldb_receipts (a int);
CREATE TABLE pg_mine (a int);
INSERT INTO pg_mine VALUES (1) RETURNING *;
-- error: 42704
CREATE TABLE rebuilt (a blob);
-- error: 42601
CREATE VIRTUAL TABLE v USING fts5(a);
-- error: 42601
CREATE TABLE conflict (a int UNIQUE ON CONFLICT REPLACE);
CREATE TABLE defaults (a int DEFAULT -1 NOT NULL, b text DEFAULT 'a' || 'b' NOT NULL, c bool DEFAULT 1 < 2, d bool DEFAULT (NOT false) NULL, e text COLLATE "C" DEFAULT 'x');
INSERT INTO defaults DEFAULT VALUES RETURNING *;
CREATE TABLE types (a int4, b int8, c float, d float(10), e decimal(5), f character varying, g timestamp(0) with time zone, h bool, i serial8, j int[3][3], k double precision, l "varchar"(2), m pg_catalog.text, n character, o "char", p name, q time(2), r interval(3));
SELECT format_type(atttypid, atttypmod) FROM pg_attribute WHERE attrelid = 'types'::regclass AND attnum > 0 ORDER BY attnum;
BEGIN READ ONLY;
-- error: 25006
CREATE TABLE read_only (a int);
ROLLBACK;
BEGIN READ ONLY;
-- error: 25006
TRUNCATE types;
ROLLBACK;
BEGIN READ ONLY;
ANALYZE types;
ROLLBACK;
BEGIN;
-- error: 25001
VACUUM;
ROLLBACK;
BEGIN;
-- error: 25001
CREATE INDEX CONCURRENTLY ON types (a);
ROLLBACK;
CREATE TABLE batch (a int); INSERT INTO batch VALUES (1); ALTER TABLE batch ADD b int DEFAULT 2; SELECT * FROM batch;
BEGIN;
TRUNCATE batch;
DROP TABLE batch;
ROLLBACK;
SELECT * FROM batch;
PREPARE stale AS SELECT * FROM batch;
ALTER TABLE batch ADD c int;
-- error: 0A000
EXECUTE stale;
-- error: 25P01
LOCK TABLE batch;
-- error: 42501
DROP TABLE pg_class;
