-- kind: ddl
-- error: 42701
CREATE TABLE a (id int, id text);
-- error: 42704
CREATE TABLE a (id missing_type);
-- error: 42P16
CREATE TABLE a (id int PRIMARY KEY, b int PRIMARY KEY);
-- error: 42703
CREATE TABLE a (id int, PRIMARY KEY (b));
-- error: 42701
CREATE TABLE a (id int, UNIQUE (id, id));
-- error: 42701
CREATE TABLE a (xmin int);
-- error: 42P16
CREATE TABLE a (r record);
-- error: 42601
CREATE TABLE a (id int NULL NOT NULL);
-- error: 42601
CREATE TABLE a (id int DEFAULT 1 DEFAULT 2);
-- error: 42601
CREATE TABLE a (id serial DEFAULT 1);
-- error: 42601
CREATE TABLE a (id serial NULL);
-- error: 22023
CREATE TABLE a (id text GENERATED ALWAYS AS IDENTITY);
-- error: 22P02
CREATE TABLE a (id int DEFAULT 'abc');
-- error: 42804
CREATE TABLE a (id int DEFAULT true);
-- error: 42804
CREATE TABLE a (id int DEFAULT 'abc'::text);
-- error: 0A000
CREATE TABLE a (id int, b int DEFAULT id);
-- error: 0A000
CREATE TABLE a (id int DEFAULT (SELECT 1));
-- error: 42803
CREATE TABLE a (id int DEFAULT sum(1));
-- error: 0A000
CREATE TABLE a (id int DEFAULT generate_series(1, 2));
-- error: 42883
CREATE TABLE a (id int DEFAULT missing_function());
-- error: 42P01
CREATE TABLE a (id int DEFAULT nextval('missing'));
-- error: 42P02
CREATE TABLE a (id int DEFAULT $1);
-- error: 42804
CREATE TABLE a (id int CHECK (id));
-- error: 42703
CREATE TABLE a (id int CHECK (b > 0));
-- error: 0A000
CREATE TABLE a (id int CHECK (id > (SELECT 1)));
-- error: 42803
CREATE TABLE a (id int CHECK (sum(id) > 0));
-- error: 42P20
CREATE TABLE a (id int CHECK (row_number() OVER () > 0));
-- error: 22P02
CREATE TABLE a (id int CHECK (id > 'x'));
-- error: 42710
CREATE TABLE a (id int CONSTRAINT c CHECK (id > 0), CONSTRAINT c CHECK (id < 9));
-- error: 42P07
CREATE TABLE a (id int CONSTRAINT c UNIQUE, b int CONSTRAINT c UNIQUE);
-- error: 42710
CREATE TABLE a (id int CONSTRAINT c UNIQUE, b int CONSTRAINT c CHECK (b > 0));
-- error: 42P07
CREATE TABLE a (id int CONSTRAINT a PRIMARY KEY);
-- error: 42601
CREATE TABLE a (id int CHECK (id > 0) DEFERRABLE);
-- error: 42704
CREATE TABLE a (j json PRIMARY KEY);
-- error: 22023
CREATE TABLE a (v varchar(0));
-- error: 22023
CREATE TABLE a (v numeric(1001));
-- error: 42601
CREATE TABLE a (v text(5));
-- error: 42601
CREATE TABLE a (v int(5));
-- error: 42704
CREATE TABLE a (v datetime);
-- error: 42601
CREATE TABLE a (id int,);
-- error: 42601
CREATE TABLE a (id);
-- error: 42601
CREATE TABLE a (id integer PRIMARY KEY AUTOINCREMENT);
-- error: 42601
CREATE TABLE a (id integer PRIMARY KEY) WITHOUT ROWID;
-- error: 22023
CREATE TABLE a (id int) WITH (fillfactor = 5);
-- error: 22023
CREATE TABLE a (id int) WITH (missing_option = 5);
-- error: 3F000
CREATE TABLE missing_schema.a (id int);
-- error: 42P17
CREATE TABLE a (id int, g int GENERATED ALWAYS AS (id + random()) STORED);
-- error: 42P17
CREATE TABLE a (id int, g int GENERATED ALWAYS AS (h) STORED, h int GENERATED ALWAYS AS (id) STORED);
SELECT to_regclass('a');
CREATE TABLE late_errors (id int DEFAULT 1 / 0, code varchar(2) DEFAULT 'abc', n smallint DEFAULT 100000);
-- error: 22012
INSERT INTO late_errors (code, n) VALUES ('a', 1);
-- error: 22001
INSERT INTO late_errors (id, n) VALUES (1, 1);
-- error: 22003
INSERT INTO late_errors (id, code) VALUES (1, 'a');
INSERT INTO late_errors VALUES (1, 'a', 1);
CREATE TABLE IF NOT EXISTS late_errors (other missing_type);
CREATE TABLE no_columns ();
INSERT INTO no_columns DEFAULT VALUES;
SELECT count(*) FROM no_columns;
ALTER TABLE no_columns ADD id int DEFAULT 7;
SELECT * FROM no_columns;
CREATE TABLE names (id int PRIMARY KEY UNIQUE, a int UNIQUE CHECK (a > 0) CHECK (a < 9), b int CHECK (a < b), c int REFERENCES names, CONSTRAINT named UNIQUE (a), UNIQUE (b, c), UNIQUE (c, b), CHECK (true), FOREIGN KEY (c) REFERENCES names (a), FOREIGN KEY (b, c) REFERENCES names (c, b));
SELECT conname, contype, conkey, confkey, pg_get_constraintdef(oid) FROM pg_constraint WHERE conrelid = 'names'::regclass ORDER BY conname;
CREATE TABLE a_table_with_a_very_long_name_that_reaches_the_identifier_limit_of_63 (a_column_with_a_very_long_name_too_that_is_truncated serial PRIMARY KEY CHECK (a_column_with_a_very_long_name_too_that_is_truncated > 0), b int UNIQUE);
SELECT relname FROM pg_class WHERE relname LIKE 'a\_table%' ORDER BY 1;
SELECT conname FROM pg_constraint WHERE conname LIKE 'a\_table%' ORDER BY 1;
CREATE TABLE taken_pkey (id int);
CREATE TABLE taken_id_seq (id int);
CREATE TABLE taken (id serial PRIMARY KEY);
SELECT relname FROM pg_class WHERE relname LIKE 'taken%' ORDER BY 1;
-- error: 23505
INSERT INTO taken VALUES (1), (1);
CREATE TABLE "Quoted ""Name" ("Id" serial PRIMARY KEY, "select" text CHECK ("select" <> ''));
INSERT INTO "Quoted ""Name" ("select") VALUES ('a') RETURNING *;
-- error: 23514
INSERT INTO "Quoted ""Name" ("select") VALUES ('');
SELECT pg_get_serial_sequence('"Quoted ""Name"', 'Id'), '"Quoted ""Name"'::regclass;
CREATE TABLE check_order (a int CONSTRAINT z CHECK (a > 0) CONSTRAINT y CHECK (a > 1), b int UNIQUE, c int PRIMARY KEY);
-- error: 23514
INSERT INTO check_order VALUES (0, 1, 1);
-- error: 23505
INSERT INTO check_order VALUES (5, 1, 1), (5, 1, 1);
CREATE TABLE copied AS SELECT 1 AS id, 'a' AS label, 1.5::numeric(5,2) AS amount, NULL AS nothing UNION ALL SELECT 2, 'b', 2::numeric(5,2), NULL;
SELECT attname, format_type(atttypid, atttypmod), attnotnull FROM pg_attribute WHERE attrelid = 'copied'::regclass AND attnum > 0 ORDER BY attnum;
CREATE TABLE copied_literals (x) AS SELECT 'a', NULL AS y, label FROM copied;
SELECT * FROM copied_literals ORDER BY label;
CREATE TABLE copied_empty AS SELECT * FROM copied WITH NO DATA;
CREATE TABLE IF NOT EXISTS copied AS SELECT 1;
-- error: 42701
CREATE TABLE a AS SELECT 1, 2;
-- error: 42601
CREATE TABLE a (x, y) AS SELECT 1;
CREATE TABLE totals (price numeric(6,2), quantity int, total numeric(8,1) GENERATED ALWAYS AS (price * quantity) STORED);
INSERT INTO totals VALUES (1.25, 3) RETURNING *;
-- error: 428C9
INSERT INTO totals VALUES (1, 1, 1);
UPDATE totals SET quantity = 4 RETURNING *;
ALTER TABLE totals ADD doubled int GENERATED ALWAYS AS (quantity * 2) STORED;
SELECT * FROM totals;
-- error: 2BP01
ALTER TABLE totals DROP price;
-- error: 42601
ALTER TABLE totals ALTER total SET DEFAULT 1;
ALTER TABLE totals DROP price CASCADE;
SELECT * FROM totals;
CREATE TABLE frozen_time (a timestamptz DEFAULT 'now', b timestamptz DEFAULT now());
INSERT INTO frozen_time DEFAULT VALUES;
SELECT a < b FROM frozen_time;
BEGIN;
CREATE TABLE rolled_back (id serial);
INSERT INTO rolled_back DEFAULT VALUES RETURNING id;
SAVEPOINT s;
ALTER TABLE rolled_back ADD b int;
ROLLBACK TO s;
SELECT * FROM rolled_back;
ROLLBACK;
CREATE TABLE rolled_back (id serial, c text);
INSERT INTO rolled_back DEFAULT VALUES RETURNING *;
