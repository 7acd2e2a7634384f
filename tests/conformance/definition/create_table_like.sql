-- kind: ddl
CREATE TYPE e AS ENUM ('a');
CREATE TABLE src (id bigint GENERATED ALWAYS AS IDENTITY (START 5) PRIMARY KEY, n serial, code varchar(5) NOT NULL DEFAULT 'a' UNIQUE CHECK (code <> ''), kind e[], twice int GENERATED ALWAYS AS (n * 2) STORED, c bpchar);
CREATE INDEX ON src (lower(code) DESC, n) WHERE n > 0;
COMMENT ON COLUMN src.code IS 'code';
CREATE TABLE bare (first int, LIKE src, last text);
CREATE TABLE everything (LIKE src INCLUDING ALL);
CREATE TABLE some_of (LIKE src INCLUDING ALL EXCLUDING INDEXES EXCLUDING IDENTITY, PRIMARY KEY (code));
-- error: 42701
CREATE TABLE twice (id int, LIKE src);
-- error: 42P01
CREATE TABLE twice (LIKE missing);
-- error: 42P16
CREATE TABLE twice (LIKE src INCLUDING INDEXES, PRIMARY KEY (code));
SELECT table_name, column_name, udt_name, character_maximum_length, is_nullable, column_default, identity_start, generation_expression FROM information_schema.columns WHERE table_schema = 'public' ORDER BY 1, ordinal_position;
SELECT conrelid::regclass::text, conname, pg_get_constraintdef(oid) FROM pg_constraint WHERE connamespace = 2200 ORDER BY 1, 2;
SELECT indexdef FROM pg_indexes WHERE schemaname = 'public' ORDER BY 1;
INSERT INTO everything DEFAULT VALUES RETURNING *, col_description('everything'::regclass, 3);
