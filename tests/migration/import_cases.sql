-- A database whose answers depend on its settings and its locale, and whose names need quotes.
ALTER DATABASE :"DBNAME" SET timezone = 'America/New_York';
ALTER DATABASE :"DBNAME" SET statement_timeout = '10min';
ALTER DATABASE :"DBNAME" SET search_path = public, pg_catalog;
ALTER DATABASE :"DBNAME" SET app.greeting = 'it''s a=b, \ $$';

CREATE TABLE members (
    id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
    display_name text GENERATED ALWAYS AS (initcap(name)) STORED,
    name text CHECK (name ~ '^\w{1,30}$'),
    joined_at timestamptz
);
CREATE UNIQUE INDEX ON members (lower(name));
INSERT INTO members (name, joined_at) VALUES ('MÜLLER', '2026-12-31 22:00-05'), ('José', NULL);

CREATE TABLE "a ""b""; \q :c
'd" ("e, f" serial, "\g" text, ratio float8, span interval, content bytea);
INSERT INTO "a ""b""; \q :c
'd" VALUES (DEFAULT, E'\\.\n\t COLLATE pg_catalog."C"', 0.1, '1 day 2 s', '\x00ff'), (7, '\.', NULL, NULL, NULL);

CREATE TABLE lines (line text);
INSERT INTO lines VALUES ('\.'), (''), (''), (NULL);
INSERT INTO lines SELECT md5(number::text) FROM generate_series(1, 10000) number;
CREATE SEQUENCE unused START 5;

CREATE SCHEMA audit;
CREATE TABLE audit.events (id serial, address inet);
INSERT INTO audit.events (address) VALUES ('192.0.2.1'), ('2001:db8::/32');
