-- A definition keeps the meaning that it had when it was created.

-- kind: literals
SET timezone = 'Asia/Tokyo';
CREATE TABLE entries (id int, posted_at timestamptz);
INSERT INTO entries VALUES (1, '2025-01-01 03:00'), (2, '2025-01-01');
CREATE VIEW this_year AS SELECT count(*) FILTER (WHERE posted_at >= '2025-01-01') AS compared,
    count(*) FILTER (WHERE posted_at BETWEEN '2025-01-01' AND '2025-01-02') AS bounded,
    count(*) FILTER (WHERE posted_at IN ('2025-01-01', '2026-01-01')) AS listed,
    count(*) FILTER (WHERE posted_at = ANY ('{2025-01-01}')) AS quantified,
    count(*) FILTER (WHERE (posted_at, id) >= ('2025-01-01', 0)) AS paired FROM entries;
CREATE VIEW constants AS SELECT TIMESTAMPTZ '2025-01-01' AS typed, '2025-01-01'::timestamptz(0) AS rounded,
    '2025-01-01'::date::timestamptz AS converted, '2025-01-01'::text::timestamptz AS parsed
    UNION ALL SELECT '2025-02-01', '2025-02-01', '2025-02-01', '2025-02-01';
CREATE VIEW created AS SELECT 'now'::timestamptz AS created_at, 'now'::timestamp AS local_time;
CREATE TABLE first_read AS TABLE created;
CREATE FUNCTION reject_change() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RAISE 'rejected'; END $$;
CREATE TRIGGER reject_change BEFORE DELETE ON entries FOR EACH ROW WHEN (OLD.posted_at >= '2025-01-01') EXECUTE FUNCTION reject_change();
CREATE FUNCTION get_start() RETURNS timestamptz RETURN '2025-01-01'::timestamptz;
CREATE FUNCTION parse_start() RETURNS timestamptz LANGUAGE sql AS $$ SELECT '2025-01-01'::timestamptz $$;
CREATE FUNCTION get_time(value timestamptz DEFAULT '2025-01-01') RETURNS timestamptz RETURN value;
CREATE DOMAIN recent AS timestamptz DEFAULT get_time('2025-01-01') CHECK (VALUE >= get_time(value => '2025-01-01'));
CREATE TABLE events (id int, started_at timestamptz DEFAULT get_time('2025-01-01'), ended_at recent, CHECK ((started_at, id) >= ('2025-01-01', 0)));
PREPARE count_entries (int) AS SELECT count(*), '2025-01-01'::timestamptz FROM entries WHERE posted_at >= '2025-01-01' AND id >= $1;
PREPARE add_entry AS INSERT INTO entries VALUES (3, '2025-06-01') RETURNING posted_at;
PREPARE is_earlier AS SELECT 'now'::timestamptz < now();
PREPARE is_between AS SELECT '2025-01-01 02:00' BETWEEN DATE '2025-01-01' AND posted_at FROM entries;
SET timezone = 'UTC';
SELECT * FROM this_year;
SELECT * FROM constants;
SELECT count(*) FROM created NATURAL JOIN first_read;
SELECT get_start(), parse_start(), get_time();
-- error: P0001
DELETE FROM entries;
INSERT INTO events (id) VALUES (1) RETURNING *;
EXECUTE count_entries (1);
EXECUTE add_entry;
EXECUTE is_earlier;
EXECUTE is_between;
-- parameters: ["1"]
SELECT 'now'::timestamptz = now(), 'today'::date = current_date, '2025-01-01'::timestamptz, $1::int;

-- kind: overloads
CREATE EXTENSION pgcrypto;
CREATE FUNCTION get_fee(numeric) RETURNS int LANGUAGE sql AS 'SELECT 1';
CREATE DOMAIN amount AS int DEFAULT get_fee(5) CHECK (get_fee(VALUE) = 1);
CREATE TABLE charges (cents int CHECK (get_fee(cents) = 1), fee int DEFAULT get_fee(5), total amount, code varchar CHECK (lower(code) <> 'user'), id serial);
CREATE UNIQUE INDEX ON charges (lower(code));
CREATE VIEW fees AS SELECT get_fee(5), lower('A'::varchar), length(digest('a'::varchar, 'md5')), f FROM get_fee(5) f;
CREATE FUNCTION add_fee(fee int DEFAULT get_fee(5)) RETURNS int RETURN fee * 10 + get_fee(5);
CREATE TRIGGER reject_change BEFORE INSERT ON charges FOR EACH ROW WHEN (get_fee(NEW.cents) <> 1) EXECUTE FUNCTION reject_change();
PREPARE read_fee AS SELECT get_fee(5);
PREPARE read_built_in (varchar) AS SELECT lower($1), length(digest($1, 'md5')), round(1), text(1);
CREATE FUNCTION round(int) RETURNS float8 RETURN 7;
CREATE FUNCTION text(int) RETURNS text RETURN 'user';
CREATE FUNCTION get_fee(int) RETURNS int LANGUAGE sql AS 'SELECT 2';
CREATE FUNCTION lower(varchar) RETURNS text LANGUAGE sql AS $$ SELECT 'user' $$;
CREATE FUNCTION digest(varchar, text) RETURNS bytea LANGUAGE sql AS $$ SELECT ''::bytea $$;
CREATE FUNCTION nextval(bool) RETURNS int RETURN 0;
SELECT * FROM fees;
SELECT add_fee(), get_fee(5), lower('A'::varchar), length(digest('a'::bytea, 'md5')), nextval('charges_id_seq'::regclass);
INSERT INTO charges (cents, code) VALUES (1, 'A'), (2, 'B') RETURNING *;
-- error: 23505
INSERT INTO charges (cents, code) VALUES (1, 'a');
EXECUTE read_fee;
EXECUTE read_built_in ('A');
SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conrelid = 'charges'::regclass ORDER BY conname;
SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE adrelid = 'charges'::regclass ORDER BY adnum;
CREATE TABLE copied_charges (LIKE charges INCLUDING ALL);
INSERT INTO copied_charges (cents) VALUES (1) RETURNING fee;
ALTER TABLE copied_charges ADD tax amount;
SELECT tax FROM copied_charges;
CREATE FUNCTION get_fee(numeric, int DEFAULT 0) RETURNS int RETURN 3;
-- error: 42725
SELECT get_fee(5.0);
SELECT * FROM fees;
INSERT INTO charges (cents) VALUES (3) RETURNING fee, total;
DROP FUNCTION get_fee(int), get_fee(numeric, int), lower(varchar), nextval(bool);
CREATE FUNCTION upper(text) RETURNS text RETURN 'user';
CREATE TABLE labels (label text DEFAULT public.upper('a'), other text DEFAULT upper('a'));
INSERT INTO labels DEFAULT VALUES RETURNING *;
SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE adrelid = 'labels'::regclass ORDER BY adnum;
-- error: 2BP01
DROP FUNCTION get_fee(numeric);

-- kind: dependencies
CREATE TABLE users (id int PRIMARY KEY, unused int, name text, email text);
INSERT INTO users VALUES (1, 0, 'a', 'b');
CREATE VIEW grouped AS SELECT id, name, count(*) FROM users GROUP BY id;
CREATE VIEW fully_grouped AS SELECT id, name FROM users GROUP BY id, name;
CREATE VIEW aliased AS SELECT c FROM users u (a, b, c);
CREATE VIEW documents AS SELECT to_jsonb(u) FROM users u (a);
-- error: 2BP01
ALTER TABLE users DROP CONSTRAINT users_pkey;
ALTER TABLE users DROP CONSTRAINT users_pkey CASCADE;
SELECT viewname FROM pg_views WHERE viewname LIKE '%grouped';
ALTER TABLE users DROP unused;
SELECT * FROM aliased, documents;
CREATE FUNCTION get_email(u users) RETURNS text RETURN u.email;
-- error: 2BP01
ALTER TABLE users DROP email;
ALTER TABLE users DROP email CASCADE;
SELECT count(*) FROM pg_proc WHERE proname = 'get_email';
CREATE INDEX users_name ON users (name);
CREATE VIEW index_names AS SELECT 'users_name'::regclass::text;
-- error: 2BP01
DROP INDEX users_name;
CREATE SEQUENCE tickets;
CREATE TYPE color AS ENUM ('red');
CREATE FUNCTION is_positive(int) RETURNS bool RETURN $1 > 0;
CREATE FUNCTION get_ticket() RETURNS text RETURN nextval('tickets') || 'red'::color::text || is_positive(1);
-- error: 2BP01
DROP SEQUENCE tickets;
-- error: 2BP01
DROP TYPE color;
-- error: 2BP01
DROP FUNCTION is_positive;
CREATE DOMAIN positive AS int CHECK (is_positive(VALUE));
CREATE TABLE balances (cents positive);
INSERT INTO balances VALUES (5);
DROP FUNCTION is_positive CASCADE;
INSERT INTO balances VALUES (-5);
SELECT * FROM balances;
-- error: 42883
SELECT get_ticket();
SET check_function_bodies = off;
-- error: 42883
CREATE FUNCTION call_missing() RETURNS int RETURN missing();
RESET check_function_bodies;

-- kind: new_columns
CREATE TABLE debits (day int);
CREATE TABLE credits (day int);
INSERT INTO debits VALUES (1);
INSERT INTO credits VALUES (2);
CREATE VIEW days (first_day, second_day) AS SELECT * FROM debits FULL JOIN credits USING (day), credits other;
CREATE FUNCTION list_debits() RETURNS SETOF debits LANGUAGE sql AS 'SELECT * FROM debits';
CREATE VIEW numbered AS SELECT * FROM list_debits() WITH ORDINALITY AS d (day, number);
CREATE VIEW populated AS SELECT * FROM json_populate_record(NULL::debits, '{"day": 1, "parity": 2}');
CREATE VIEW parities AS SELECT day % 2 AS parity FROM list_debits() GROUP BY parity;
CREATE VIEW inner_days AS SELECT day FROM debits;
CREATE VIEW outer_days AS SELECT *, to_jsonb(i) FROM credits NATURAL FULL JOIN inner_days i;
CREATE TRIGGER reject_change BEFORE UPDATE ON debits FOR EACH ROW WHEN (ROW(NEW.*) IS DISTINCT FROM ROW(OLD.*)) EXECUTE FUNCTION reject_change();
CREATE TRIGGER reject_change BEFORE UPDATE ON credits FOR EACH ROW WHEN (NEW.* IS DISTINCT FROM OLD.*) EXECUTE FUNCTION reject_change();
SELECT * FROM days;
ALTER TABLE debits ADD parity int;
ALTER TABLE credits ADD parity int;
CREATE OR REPLACE VIEW inner_days AS SELECT day, parity FROM debits;
SELECT * FROM days;
SELECT * FROM numbered;
SELECT * FROM populated;
SELECT * FROM parities;
SELECT * FROM outer_days;
UPDATE debits SET parity = 1;
-- error: P0001
UPDATE credits SET parity = 1;
SELECT count(definition) FROM pg_views WHERE schemaname = 'public';

-- kind: renames
CREATE TYPE status AS ENUM ('open', 'paid');
CREATE SEQUENCE numbers;
CREATE DOMAIN number AS bigint DEFAULT nextval('numbers');
CREATE DOMAIN state_name AS text CHECK (VALUE::status <> 'paid');
CREATE TABLE invoices (id number, net int, gross int, state status CHECK (state = ANY ('{open}')), CHECK ((state, net) <> ('open', 0)));
INSERT INTO invoices (net, gross, state) VALUES (10, 12, 'open');
CREATE VIEW open_invoices AS SELECT net, invoices.gross, (s.whole).net AS field, 'open'::status, 'invoices'::regclass::text AS source
    FROM invoices, (SELECT i AS whole FROM invoices i) s WHERE state = 'open' AND state = ANY ('{open,NULL}');
CREATE VIEW nets AS SELECT net FROM open_invoices;
CREATE FUNCTION get_net(i invoices, expected status DEFAULT 'open', n bigint DEFAULT nextval('numbers')) RETURNS int RETURN CASE WHEN n > 0 AND i.state = expected AND i.state = 'open' THEN i.net + ($1).net + (i).net END;
CREATE TRIGGER reject_change BEFORE DELETE ON invoices FOR EACH ROW WHEN (OLD.net = 10 AND OLD.state = 'open') EXECUTE FUNCTION reject_change();
ALTER TABLE invoices RENAME net TO swapped;
ALTER TABLE invoices RENAME gross TO net;
ALTER TABLE invoices RENAME swapped TO gross;
ALTER TABLE invoices RENAME TO bills;
CREATE TABLE invoices (net text);
ALTER TYPE status RENAME VALUE 'open' TO 'not paid';
ALTER TYPE status RENAME VALUE 'paid' TO 'open';
ALTER TYPE status RENAME TO "Bill Status";
CREATE TYPE status AS ENUM ('other');
ALTER SEQUENCE numbers RENAME TO bill_numbers;
CREATE SEQUENCE numbers START 1000;
ALTER VIEW open_invoices RENAME net TO cents;
SELECT * FROM open_invoices, nets;
SELECT get_net(bills) FROM bills;
-- error: P0001
DELETE FROM bills;
INSERT INTO bills (gross, state) VALUES (1, 'not paid') RETURNING id;
-- error: 23514
INSERT INTO bills (gross, state) VALUES (0, 'not paid');
-- error: 23514
INSERT INTO bills (gross, state) VALUES (1, 'open');
SELECT 'not paid'::state_name;
-- error: 23514
SELECT 'open'::state_name;
SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conname IN ('invoices_state_check', 'state_name_check') ORDER BY conname;
SELECT pg_get_function_arguments('get_net'::regproc);
-- error: 0A000
ALTER TABLE bills ALTER gross TYPE bigint;
SET search_path = '';
SELECT public.get_net(bills), public.add_fee() FROM public.bills;
RESET search_path;
