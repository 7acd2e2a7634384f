-- Schema changes, their errors, and what the catalogs report.
DROP TABLE IF EXISTS payout_items, payouts, settlements, "Mixed Case", copied, invalid CASCADE;

-- kind: ddl
-- error: 42701
CREATE TABLE invalid (a integer, a text);
-- error: 42P16
CREATE TABLE invalid (a integer PRIMARY KEY, b integer PRIMARY KEY);
-- error: 42703
CREATE TABLE invalid (a integer, PRIMARY KEY (b));
-- error: 42704
CREATE TABLE invalid (a datetime);
-- error: 22023
CREATE TABLE invalid (a varchar(0));
-- error: 22P02
CREATE TABLE invalid (a integer DEFAULT 'abc');
-- error: 42804
CREATE TABLE invalid (a integer DEFAULT true);
-- error: 0A000
CREATE TABLE invalid (a integer, b integer DEFAULT a);
-- error: 42804
CREATE TABLE invalid (a integer CHECK (a));
-- error: 0A000
CREATE TABLE invalid (a integer CHECK (a > (SELECT 1)));
-- error: 42601
CREATE TABLE invalid (a integer NULL NOT NULL);
-- error: 22023
CREATE TABLE invalid (a text GENERATED ALWAYS AS IDENTITY);
-- error: 42P01
CREATE TABLE invalid (a integer REFERENCES missing);
-- error: 42601
CREATE TABLE invalid (a integer PRIMARY KEY AUTOINCREMENT);
-- error: 42601
CREATE TABLE invalid (a);
-- error: 42701
CREATE TABLE invalid (xmin integer);
-- error: 42601
CREATE TABLE invalid (user text);
-- error: 3F000
CREATE TABLE missing.invalid (a integer);
CREATE TABLE "Mixed Case" ("select" integer, "a""b" text, rowid integer, oid integer, é integer, a_very_long_column_name_that_exceeds_the_limit_of_sixty_three_bytes_by_far integer);
INSERT INTO "Mixed Case" VALUES (1, 'x', 2, 3, 4, 5) RETURNING *;
SELECT "Mixed Case".rowid, public."Mixed Case"."select", 1 AS order, 2 "Two", 3 name FROM public."Mixed Case";
-- error: 42601
SELECT `select` FROM "Mixed Case";
-- error: 42601
SELECT "" FROM "Mixed Case";
CREATE TABLE payouts (id serial PRIMARY KEY, reference varchar(10) UNIQUE, amount numeric(8,2) NOT NULL DEFAULT 0 CHECK (amount >= 0), state text DEFAULT 'new' CHECK (state IN ('new', 'paid')), created timestamptz DEFAULT now());
CREATE TABLE IF NOT EXISTS payouts (id integer);
-- error: 42804
CREATE TABLE invalid (a text REFERENCES payouts);
-- error: 42830
CREATE TABLE invalid (a numeric REFERENCES payouts (amount));
CREATE TABLE payout_items (payout_id integer, line smallint, note text);
INSERT INTO payouts (reference, amount) VALUES ('10', 1.5), ('long ref', 2); INSERT INTO payout_items VALUES (1, 1), (9, NULL);
-- error: 23503
ALTER TABLE payout_items ADD FOREIGN KEY (payout_id) REFERENCES payouts;
ALTER TABLE payout_items ADD CONSTRAINT item_payout FOREIGN KEY (payout_id) REFERENCES payouts ON DELETE CASCADE NOT VALID;
-- error: 23503
ALTER TABLE payout_items VALIDATE CONSTRAINT item_payout;
-- error: 42710
ALTER TABLE payout_items ADD CONSTRAINT item_payout CHECK (line > 0);
-- error: 23514
ALTER TABLE payout_items ADD CHECK (payout_id < 5);
-- error: 23502
ALTER TABLE payout_items ADD PRIMARY KEY (payout_id, line);
-- error: 23502
ALTER TABLE payout_items ADD COLUMN fee integer NOT NULL;
-- error: 42701
ALTER TABLE payout_items ADD COLUMN line integer;
ALTER TABLE payout_items ADD COLUMN IF NOT EXISTS line integer, ADD token uuid DEFAULT gen_random_uuid() UNIQUE, ADD number bigserial;
SELECT count(DISTINCT token), sum(number) FROM payout_items;
ALTER TABLE payout_items DROP COLUMN token, DROP COLUMN IF EXISTS missing, ALTER line SET DEFAULT 3;
-- error: 42704
ALTER TABLE payout_items DROP CONSTRAINT missing;
-- error: 42701
ALTER TABLE payout_items RENAME note TO line;
ALTER TABLE payout_items RENAME note TO memo;
-- error: 22001
ALTER TABLE payouts ALTER reference TYPE varchar(4);
-- error: 42804
ALTER TABLE payouts ALTER reference TYPE integer;
-- error: 22P02
ALTER TABLE payouts ALTER reference TYPE integer USING reference::integer;
ALTER TABLE payouts ALTER amount TYPE bigint USING amount * 100, ALTER state DROP DEFAULT;
-- error: 42P16
ALTER TABLE payouts ALTER id DROP NOT NULL;
-- error: 2BP01
ALTER TABLE payouts DROP COLUMN id;
-- error: 2BP01
ALTER TABLE payouts DROP CONSTRAINT payouts_pkey;
CREATE INDEX ON payouts (state, created DESC NULLS LAST) INCLUDE (amount) WHERE state <> 'paid';
-- error: 42P07
CREATE INDEX payouts_pkey ON payouts (state);
-- error: 42703
CREATE INDEX ON payouts (missing);
-- error: 42P17
CREATE INDEX ON payouts (id) WHERE created > now();
-- error: 23505
CREATE UNIQUE INDEX ON payouts (state);
-- error: 2BP01
DROP INDEX payouts_reference_key;
-- error: 42704
DROP INDEX missing;
-- error: 42809
DROP INDEX payouts;
-- error: 42P01
DROP TABLE missing;
COMMENT ON TABLE payouts IS 'Money sent';
SELECT obj_description('payouts'::regclass), 'payouts'::regclass::text, 'numeric'::regtype, to_regtype('int4'), to_regclass('"Mixed Case"');
-- error: 42P01
SELECT 'missing'::regclass;
SELECT indexname, indexdef FROM pg_indexes WHERE tablename = 'payouts' ORDER BY 1;
SELECT conname, contype, convalidated, conkey, pg_get_constraintdef(oid) FROM pg_constraint WHERE conrelid IN ('payouts'::regclass, 'payout_items'::regclass) AND contype <> 'n' ORDER BY 1;
SELECT attname, attnum, atttypid::regtype, attnotnull, atthasdef, pg_get_expr(adbin, adrelid) FROM pg_attribute LEFT JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum) WHERE attrelid = 'payout_items'::regclass AND attnum > 0 AND NOT attisdropped ORDER BY attnum;
SELECT indexrelid::regclass, indisprimary, indisunique, indkey, indpred IS NULL FROM pg_index WHERE indrelid = 'payouts'::regclass ORDER BY indexrelid::regclass::text;
SELECT column_name, data_type, is_nullable, column_default, character_maximum_length, numeric_precision, ordinal_position FROM information_schema.columns WHERE table_name = 'payouts' ORDER BY ordinal_position;
SELECT table_schema, table_type FROM information_schema.tables WHERE table_name = 'payouts';
SELECT constraint_name, constraint_type FROM information_schema.table_constraints WHERE table_name = 'payouts' AND constraint_type <> 'CHECK' ORDER BY 1;
SELECT schemaname, hasindexes FROM pg_tables WHERE tablename = 'payouts';
SELECT typname, typlen, typtype, typcategory, typarray FROM pg_type WHERE typname IN ('uuid', '_int4', 'jsonb') ORDER BY 1;
CREATE TABLE copied AS SELECT id, reference, amount * 1.5 AS scaled FROM payouts;
TABLE copied;
DROP TABLE copied; CREATE TABLE copied (LIKE payouts INCLUDING DEFAULTS);
CREATE VIEW open_payouts AS SELECT id, amount FROM payouts WHERE state = 'new';
SELECT * FROM open_payouts ORDER BY id;
-- error: 2BP01
ALTER TABLE payouts DROP COLUMN amount;
ROLLBACK;
SELECT count(*) FROM payout_items;
DROP TABLE payouts, copied CASCADE;
INSERT INTO payout_items (payout_id) VALUES (77) RETURNING *;
DROP TABLE payout_items, "Mixed Case";
