-- kind: catalog
CREATE TABLE p (id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, code varchar(12) NOT NULL UNIQUE, amount numeric(9,2) CHECK (amount > 0), n numeric, f float8, r real, c char(3), t text, b bool, d date, ts timestamp(3), tz timestamptz, i interval, u uuid, j jsonb, y bytea, a text[], s smallint, tm time);
CREATE TABLE c (id serial, p_id bigint REFERENCES p ON DELETE CASCADE DEFERRABLE, code varchar(12) REFERENCES p (code), PRIMARY KEY (p_id, id));
CREATE VIEW v AS SELECT id, code, amount * 2 AS doubled FROM p;
COMMENT ON TABLE p IS 'parent';
COMMENT ON COLUMN p.code IS 'code';
COMMENT ON COLUMN v.code IS 'view code';
COMMENT ON INDEX p_pkey IS 'index';
COMMENT ON CONSTRAINT p_amount_check ON p IS 'check';
-- error: 42703
COMMENT ON COLUMN p.missing IS 'x';
-- error: 42809
COMMENT ON TABLE v IS 'x';
-- error: 42P01
COMMENT ON TABLE missing IS 'x';
SELECT obj_description('p'::regclass, 'pg_class'), col_description('p'::regclass, 2), col_description('v'::regclass, 2), obj_description('p_pkey'::regclass), obj_description('c'::regclass, 'pg_class');
SELECT description, objsubid, classoid::regclass FROM pg_description WHERE objoid >= 16384 ORDER BY 1;
SELECT relname, relkind, relnatts, relchecks, relhasindex, relhastriggers, relpersistence, relam, relispartition FROM pg_class WHERE relnamespace = 'public'::regnamespace ORDER BY 1;
SELECT attrelid::regclass::text, attname, attnum, atttypid, atttypmod, attlen, attnotnull, atthasdef, attidentity, attcollation, attndims, attstorage, attalign, attbyval FROM pg_attribute WHERE attrelid IN ('p'::regclass, 'v'::regclass, 'c_pkey'::regclass, 'c_id_seq'::regclass) AND attnum > 0 ORDER BY 1, 3;
SELECT count(*) FROM pg_attribute WHERE attrelid = 'c'::regclass;
SELECT table_name, column_name, ordinal_position, column_default, is_nullable, data_type, character_maximum_length, character_octet_length, numeric_precision, numeric_precision_radix, numeric_scale, datetime_precision, udt_schema, udt_name, is_identity, identity_maximum, is_generated FROM information_schema.columns WHERE table_schema = 'public' ORDER BY 1, 3;
SELECT table_name, constraint_name, constraint_type, is_deferrable, initially_deferred FROM information_schema.table_constraints WHERE table_schema = 'public' AND constraint_name NOT LIKE '%not_null' ORDER BY 1, 2;
SELECT count(*) FROM information_schema.table_constraints WHERE table_name = 'p';
SELECT constraint_name, table_name, column_name, ordinal_position, position_in_unique_constraint FROM information_schema.key_column_usage WHERE table_schema = 'public' ORDER BY 1, 4;
SELECT constraint_name, table_name, column_name FROM information_schema.constraint_column_usage WHERE table_schema = 'public' ORDER BY 1, 3;
SELECT constraint_name, unique_constraint_name, match_option, update_rule, delete_rule FROM information_schema.referential_constraints ORDER BY 1;
SELECT check_clause FROM information_schema.check_constraints WHERE constraint_name = 'p_amount_check';
SELECT tc.constraint_name, kcu.column_name, ccu.table_name, ccu.column_name FROM information_schema.table_constraints tc JOIN information_schema.key_column_usage kcu USING (constraint_schema, constraint_name) JOIN information_schema.constraint_column_usage ccu USING (constraint_schema, constraint_name) WHERE tc.constraint_type = 'FOREIGN KEY' ORDER BY 1;
SELECT EXISTS (SELECT FROM information_schema.tables WHERE table_schema = current_schema() AND table_name = 'p');
SELECT schemaname, tablename, hasindexes, hastriggers FROM pg_tables WHERE schemaname = 'public' ORDER BY 2;
SELECT viewname FROM pg_views WHERE schemaname = 'public';
SELECT oid, nspname FROM pg_namespace WHERE nspname IN ('public', 'pg_catalog') ORDER BY 1;
SELECT oid, typname, typlen, typbyval, typtype, typcategory, typispreferred, typdelim, typelem, typarray, typinput::text, typsend::text, typalign, typstorage, typcollation, typbasetype FROM pg_type WHERE oid IN (16, 17, 19, 20, 21, 23, 25, 26, 114, 700, 701, 1007, 1009, 1016, 1042, 1043, 1082, 1083, 1114, 1184, 1186, 1700, 2950, 3802) ORDER BY oid;
SELECT typinput = 'pg_catalog.array_in'::regproc, typreceive FROM pg_type WHERE typname = '_text';
SELECT format_type(1042, NULL), format_type(1042, -1), format_type(1043, 14), format_type(1015, 14), format_type(1184, 3), format_type(0, NULL), format_type(99999, NULL), format_type(NULL, 1);
SELECT 'int8'::regtype, 'character varying(5)'::regtype, 'text[]'::regtype::oid, 1042::regtype, 'p'::regtype, to_regtype('missing'), to_regtype('timestamptz'), pg_typeof(1.5);
SELECT 'PUBLIC.P'::regclass, 'pg_class'::regclass::oid, 1259::regclass, to_regclass('public.p'), to_regclass('missing.p'), to_regclass('"P"'), 'information_schema.tables'::regclass;
-- error: 42P01
SELECT 'missing'::regclass;
-- error: 42704
SELECT 'missing'::regtype;
-- error: 42602
SELECT 'a b'::regclass;
SELECT datname = current_database(), pg_encoding_to_char(encoding), datcollate, datctype FROM pg_database WHERE datname = current_database();
SELECT c.relname, a.amname FROM pg_class c JOIN pg_am a ON a.oid = c.relam WHERE relname IN ('p', 'p_pkey') ORDER BY 1;
SELECT a.attname, format_type(a.atttypid, a.atttypmod) FROM pg_index i JOIN pg_attribute a ON a.attrelid = i.indrelid AND a.attnum = ANY (i.indkey) WHERE i.indrelid = 'c'::regclass AND i.indisprimary ORDER BY 1;
SELECT conname, array_agg(attname ORDER BY k.n) FROM pg_constraint, unnest(conkey) WITH ORDINALITY k (number, n), pg_attribute WHERE conrelid = 'c'::regclass AND attrelid = conrelid AND attnum = k.number GROUP BY 1 ORDER BY 1;
SELECT objid::regclass::text, refobjid::regclass, refobjsubid, deptype FROM pg_depend WHERE objid IN ('p_id_seq'::regclass, 'c_id_seq'::regclass) AND refclassid = 'pg_class'::regclass ORDER BY 1;
SELECT has_table_privilege('p', 'SELECT'), has_schema_privilege('public', 'CREATE');
-- error: 42703
SELECT missing FROM pg_class;
-- error: 42P01
SELECT * FROM pg_missing;
CREATE SCHEMA IF NOT EXISTS public;
-- error: 42P06
CREATE SCHEMA public;
