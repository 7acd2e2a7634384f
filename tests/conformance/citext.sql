-- kind: setup
CREATE EXTENSION IF NOT EXISTS citext;
DROP TABLE IF EXISTS citext_logins, citext_users;
CREATE TABLE citext_users (id integer, email public.citext PRIMARY KEY);
INSERT INTO citext_users VALUES (1, 'Ann@Example.com'), (2, 'bob@example.com'), (3, 'Cy@example.com'), (4, '_x'), (5, 'É'), (6, 'é');

-- kind: comparisons
-- error: 23505
INSERT INTO citext_users VALUES (7, 'ANN@example.COM');
INSERT INTO citext_users VALUES (7, 'BOB@example.com') ON CONFLICT (email) DO UPDATE SET id = 20 RETURNING id, email::text;
SELECT id FROM citext_users ORDER BY email;
SELECT id FROM citext_users WHERE email = 'ann@example.com';
SELECT id FROM citext_users WHERE email = 'ann@example.com'::text;
SELECT id FROM citext_users WHERE email IN ('CY@EXAMPLE.COM', '_X');
SELECT id FROM citext_users WHERE email = ANY ('{CY@EXAMPLE.COM}');
SELECT id FROM citext_users WHERE email LIKE 'a%' OR email ~ '^C';
SELECT id FROM citext_users WHERE email > 'B' AND email < 'CZ';
SELECT min(email)::text, max(length(email)), max(lower(email)) FROM citext_users;
SELECT count(DISTINCT name), count(DISTINCT ROW(name)) FROM unnest('{a,A,b}'::citext[]) name;
CREATE TABLE citext_logins (email citext REFERENCES citext_users ON DELETE CASCADE);
INSERT INTO citext_logins VALUES ('ANN@EXAMPLE.COM'), ('ann@example.com');
-- error: 23503
INSERT INTO citext_logins VALUES ('nobody');
SELECT id, count(*) FROM citext_users JOIN citext_logins USING (email) GROUP BY id;
DELETE FROM citext_users WHERE id = 1;
SELECT count(*) FROM citext_logins;
SELECT format_type(atttypid, atttypmod) FROM pg_attribute WHERE attrelid = 'citext_users'::regclass AND attnum = 2;
-- error: 2BP01
DROP EXTENSION citext;
CREATE VIEW citext_stored AS SELECT 'A'::citext = 'a' AS is_equal;
CREATE DOMAIN citext_code AS citext CHECK (VALUE IN ('eur', 'usd'));
CREATE TYPE citext_state AS ENUM ('open', 'closed');
CREATE TABLE citext_orders (code citext_code, state citext_state DEFAULT citext_state('open'));
SET search_path = '';
INSERT INTO public.citext_orders VALUES ('EUR') RETURNING code::text, state;
SELECT * FROM public.citext_stored;
SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conname = 'citext_code_check';
SELECT 'A'::public.citext OPERATOR(public.=) 'a';
RESET search_path;
DROP VIEW citext_stored;
DROP TABLE citext_orders;
DROP DOMAIN citext_code;
DROP TYPE citext_state;

-- kind: reference_to_text
CREATE TABLE text_codes (code text PRIMARY KEY);
CREATE TABLE coded_orders (id int PRIMARY KEY, code citext REFERENCES text_codes DEFERRABLE);
INSERT INTO text_codes VALUES ('eur'), ('Eur');
INSERT INTO coded_orders VALUES (1, 'eur');
UPDATE coded_orders SET code = 'Eur';
-- error: 23503
UPDATE coded_orders SET code = 'EUR';
-- error: 23503
INSERT INTO coded_orders VALUES (1, 'eur') ON CONFLICT (id) DO UPDATE SET code = 'EUR';
BEGIN;
SET CONSTRAINTS ALL DEFERRED;
INSERT INTO coded_orders VALUES (2, 'EUR');
UPDATE coded_orders SET code = 'eur' WHERE id = 2;
COMMIT;
DROP TABLE coded_orders, text_codes;
