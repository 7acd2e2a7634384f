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

CREATE TABLE postings (id serial, posted_at timestamptz, amount int CHECK (amount <> 0), PRIMARY KEY (id, posted_at))
    PARTITION BY RANGE (posted_at);
CREATE TABLE postings_old PARTITION OF postings FOR VALUES FROM (MINVALUE) TO ('2026-01-01 00:00+09') PARTITION BY HASH (id);
CREATE TABLE postings_even PARTITION OF postings_old FOR VALUES WITH (MODULUS 2, REMAINDER 0);
CREATE TABLE audit.postings_odd PARTITION OF postings_old FOR VALUES WITH (MODULUS 2, REMAINDER 1);
CREATE TABLE postings_new PARTITION OF postings (amount DEFAULT 5) DEFAULT;
CREATE INDEX ON postings (abs(amount)) WHERE amount < 0;
CREATE TABLE posting_notes (id int, posted_at timestamptz, FOREIGN KEY (id, posted_at) REFERENCES postings)
    PARTITION BY LIST ((id % 2));
CREATE TABLE posting_notes_all PARTITION OF posting_notes FOR VALUES IN (0, 1, NULL);
CREATE FUNCTION keep_posting() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
CREATE TRIGGER keep BEFORE DELETE ON postings FOR EACH ROW EXECUTE FUNCTION keep_posting();
ALTER TABLE postings_old DISABLE TRIGGER keep;
INSERT INTO postings (posted_at, amount) SELECT timestamptz '2025-12-25 00:00+00' + n * interval '1 day', n FROM generate_series(1, 12) n;
INSERT INTO posting_notes SELECT id, posted_at FROM postings;
