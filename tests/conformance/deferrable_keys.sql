-- kind: setup
CREATE EXTENSION IF NOT EXISTS "uuid-ossp";
CREATE EXTENSION IF NOT EXISTS unaccent;
DROP TABLE IF EXISTS deferrable_lines, deferrable_periods, deferrable_codes;
DROP DOMAIN IF EXISTS deferrable_code;
CREATE TABLE deferrable_lines (id integer PRIMARY KEY DEFERRABLE, invoice_id integer, position integer, CONSTRAINT deferrable_order UNIQUE (invoice_id, position) DEFERRABLE INITIALLY DEFERRED);
INSERT INTO deferrable_lines VALUES (1, 1, 1), (2, 1, 2), (3, 1, NULL), (4, 1, NULL);

-- kind: keys
UPDATE deferrable_lines SET id = id + 1;
-- error: 23505
INSERT INTO deferrable_lines VALUES (2, 2, 1);
-- error: 23502
INSERT INTO deferrable_lines VALUES (NULL, 2, 1);
BEGIN;
UPDATE deferrable_lines SET position = 2 WHERE id = 2;
SELECT id FROM deferrable_lines WHERE invoice_id = 1 AND position = 2 ORDER BY id;
UPDATE deferrable_lines SET position = 1 WHERE id = 3;
COMMIT;
BEGIN;
INSERT INTO deferrable_lines VALUES (9, 1, 1);
UPDATE deferrable_lines SET id = 10 WHERE id = 9;
-- error: 23505
COMMIT;
BEGIN;
INSERT INTO deferrable_lines VALUES (9, 1, 1);
-- error: 23505
SET CONSTRAINTS deferrable_order IMMEDIATE;
ROLLBACK;
-- error: 55000
INSERT INTO deferrable_lines VALUES (9, 1, 1) ON CONFLICT DO NOTHING;
-- error: 23505
ALTER TABLE deferrable_lines ADD UNIQUE (invoice_id) DEFERRABLE;
SELECT * FROM deferrable_lines ORDER BY id;
SELECT conname, contype, condeferrable, condeferred, pg_get_constraintdef(oid), pg_get_indexdef(conindid) FROM pg_constraint WHERE conrelid = 'deferrable_lines'::regclass ORDER BY 1;
-- error: 55000
CREATE TABLE deferrable_periods (line_id integer REFERENCES deferrable_lines);

-- kind: deferred_exclusion
CREATE TABLE deferrable_periods (period int4range, EXCLUDE USING gist (period WITH &&) DEFERRABLE);
INSERT INTO deferrable_periods VALUES ('[1,5)'), ('[5,9)');
UPDATE deferrable_periods SET period = int4range(lower(period) + 2, upper(period) + 2);
-- error: 23P01
INSERT INTO deferrable_periods VALUES ('[20,30)'), ('[0,4)');

-- kind: extensions
SELECT uuid_generate_v3(uuid_ns_dns(), 'example.com'), uuid_generate_v5(uuid_ns_url(), 'é'), uuid_ns_oid(), uuid_ns_x500(), substr(uuid_generate_v1mc()::text, 15, 1);
SELECT unaccent('Ærøskøbing Straße, Łódź ½ 東京'), unaccent('unaccent', 'é');
CREATE DOMAIN deferrable_code AS text CHECK (VALUE ~ '^[A-Z]{3}$');
CREATE TABLE deferrable_codes (code deferrable_code DEFAULT 'EUR'::deferrable_code, name text CHECK (name::deferrable_code <> 'XXX'));
INSERT INTO deferrable_codes (name) VALUES ('USD') RETURNING code::text;
-- error: 23514
INSERT INTO deferrable_codes (name) VALUES ('usd');
