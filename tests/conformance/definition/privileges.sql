-- kind: setup
CREATE ROLE staff;
CREATE ROLE alice IN ROLE staff;
CREATE ROLE bob NOINHERIT IN ROLE staff;
CREATE ROLE carol;
CREATE SCHEMA shop AUTHORIZATION alice;
GRANT USAGE ON SCHEMA shop TO PUBLIC;
SET ROLE alice;
CREATE TABLE shop.cards (id serial PRIMARY KEY, holder text, number text UNIQUE, balance int DEFAULT 0 CHECK (balance >= 0));
INSERT INTO shop.cards (holder, number) VALUES ('a', '4242'), ('b', '5555');
RESET ROLE;

-- kind: roles
-- error: 42710
CREATE ROLE alice;
-- error: 42939
CREATE ROLE pg_clerk;
-- error: 42939
CREATE ROLE public;
-- error: 42601
CREATE ROLE twice LOGIN NOLOGIN;
CREATE USER dave CONNECTION LIMIT 3 VALID UNTIL '2099-01-01 00:00:00+00' CREATEROLE;
SELECT rolname, rolsuper, rolinherit, rolcreaterole, rolcanlogin, rolreplication, rolconnlimit, rolpassword, rolvaliduntil, rolbypassrls FROM pg_roles WHERE rolname IN ('bob', 'dave') ORDER BY 1;
-- error: 42710
ALTER ROLE dave RENAME TO alice;
ALTER ROLE dave RENAME TO david;
ALTER ROLE david SET statement_timeout = '5s';
SELECT rolconfig FROM pg_roles WHERE rolname = 'david';
-- error: 0LP01
GRANT alice TO staff;
SELECT pg_get_userbyid(roleid), pg_get_userbyid(member), admin_option FROM pg_auth_members WHERE pg_get_userbyid(roleid) = 'staff' ORDER BY 2;
SELECT pg_has_role('alice', 'staff', 'USAGE'), pg_has_role('bob', 'staff', 'USAGE'), pg_has_role('bob', 'staff', 'MEMBER'), pg_has_role('carol', 'staff', 'MEMBER');
-- error: 22023
SET ROLE missing;
SET ROLE david;
-- error: 42501
CREATE ROLE erin BYPASSRLS;
-- error: 42501
CREATE ROLE erin REPLICATION;
CREATE ROLE erin;
DROP ROLE erin;
-- error: 55006
DROP ROLE david;
SET ROLE carol;
-- error: 42501
CREATE ROLE erin;
-- error: 42501
GRANT staff TO carol;
-- error: 42501
ALTER ROLE carol CREATEROLE;
-- error: 42501
ALTER ROLE alice PASSWORD 'secret';
-- error: 42501
DROP ROLE david;
RESET ROLE;
DROP ROLE david;
-- error: 42704
DROP ROLE david;
DROP ROLE IF EXISTS david;
-- error: 2BP01
DROP ROLE alice;

-- kind: current role
SET SESSION AUTHORIZATION bob;
SELECT current_user, session_user, current_role, user;
-- error: 42501
SET ROLE alice;
-- error: 42501
SELECT set_config('role', 'alice', false);
SET ROLE staff;
SELECT current_user, session_user;
RESET ALL;
SELECT current_user, session_user;
SET SESSION AUTHORIZATION carol;
SELECT current_user, session_user;
RESET SESSION AUTHORIZATION;
BEGIN;
SET LOCAL ROLE bob;
SAVEPOINT first;
SET ROLE carol;
ROLLBACK TO first;
SELECT current_user;
COMMIT;
SELECT current_user = session_user, current_setting('role');

-- kind: tables
GRANT SELECT ON shop.cards TO staff;
SELECT relacl::text FROM pg_class WHERE relname = 'cards';
SET ROLE bob;
-- error: 42501
SELECT count(*) FROM shop.cards;
-- error: 42501
EXPLAIN SELECT * FROM shop.cards;
SET ROLE staff;
SELECT count(*) FROM shop.cards;
-- error: 42501
SELECT id FROM shop.cards FOR UPDATE;
-- error: 42501
INSERT INTO shop.cards (id) VALUES (9);
-- error: 42501
UPDATE shop.cards SET balance = balance + 1 WHERE id = 1;
-- error: 42501
DELETE FROM shop.cards WHERE false;
-- error: 42501
WITH removed AS (DELETE FROM shop.cards RETURNING id) SELECT 1;
-- error: 42501
MERGE INTO shop.cards USING (SELECT 1 AS key) AS source ON id = key WHEN MATCHED THEN DELETE;
-- error: 42501
TRUNCATE shop.cards;
-- error: 42501
ALTER TABLE shop.cards ADD note text;
-- error: 42501
CREATE INDEX ON shop.cards (holder);
-- error: 42501
DROP INDEX shop.cards_pkey;
-- error: 42501
COMMENT ON TABLE shop.cards IS 'cards';
-- error: 42501
DROP TABLE shop.cards;
-- error: 42501
DROP SCHEMA shop CASCADE;
-- error: 42501
CREATE TABLE shop.notes (id int);
-- error: 42501
CREATE TABLE public.notes (id int);
-- error: 42501
CREATE SCHEMA notes;
CREATE TEMP TABLE notes (id int);
DROP TABLE notes;
BEGIN;
CREATE TEMP TABLE notes (id int) ON COMMIT DROP;
COMMIT;
BEGIN;
-- error: 42501
LOCK shop.cards;
ROLLBACK;
-- error: 42501
SET session_replication_role = replica;
RESET ROLE;
REVOKE SELECT ON shop.cards FROM staff;
SET ROLE staff;
-- error: 42501
SELECT count(*) FROM shop.cards;
RESET ROLE;

-- kind: columns
GRANT SELECT (id, holder), UPDATE (balance), INSERT (id, holder) ON shop.cards TO carol;
SELECT attname, attacl::text FROM pg_attribute WHERE attrelid = 'shop.cards'::regclass AND attnum > 0 ORDER BY attnum;
SELECT has_table_privilege('carol', 'shop.cards', 'SELECT'), has_any_column_privilege('carol', 'shop.cards', 'SELECT'), has_column_privilege('carol', 'shop.cards', 'number', 'SELECT'), has_column_privilege('carol', 'shop.cards', 'holder', 'SELECT');
SET ROLE carol;
SELECT id, holder FROM shop.cards ORDER BY id;
SELECT count(*) FROM shop.cards;
-- error: 42501
SELECT * FROM shop.cards;
-- error: 42501
SELECT to_json(cards) FROM shop.cards;
-- error: 42501
SELECT (cards).number FROM shop.cards;
-- error: 42501
SELECT id FROM shop.cards ORDER BY number;
-- error: 42501
SELECT id FROM shop.cards WHERE EXISTS (SELECT WHERE number = '4242');
-- error: 42501
SELECT id FROM (SELECT * FROM shop.cards) AS all_columns;
-- error: 42501
SELECT id FROM shop.cards JOIN (VALUES ('4242')) AS guess (number) USING (number);
-- error: 42501
SELECT id FROM shop.cards NATURAL JOIN (VALUES ('4242')) AS guess (number);
-- error: 42501
SELECT count(*) OVER (PARTITION BY number) FROM shop.cards;
-- error: 42501
SELECT value FROM shop.cards, LATERAL (SELECT number AS value) AS hidden;
UPDATE shop.cards SET balance = 5 WHERE id = 1;
-- error: 42501
UPDATE shop.cards SET balance = balance + 1 WHERE id = 1;
-- error: 42501
UPDATE shop.cards SET balance = 5 RETURNING number;
-- error: 42501
UPDATE shop.cards SET holder = 'x';
INSERT INTO shop.cards (id, holder) VALUES (3, 'c') RETURNING id;
-- error: 42501
INSERT INTO shop.cards (id, number) VALUES (4, '1');
-- error: 42501
INSERT INTO shop.cards (holder) VALUES ('d');
INSERT INTO shop.cards (id) VALUES (1) ON CONFLICT (id) DO UPDATE SET balance = 1;
-- error: 42501
INSERT INTO shop.cards (id) VALUES (1) ON CONFLICT (id) DO UPDATE SET balance = 1 WHERE cards.number = '4242';
-- error: 42501
INSERT INTO shop.cards (id) VALUES (1) ON CONFLICT (number) DO NOTHING;
MERGE INTO shop.cards USING (SELECT 1 AS key) AS source ON id = key WHEN MATCHED THEN UPDATE SET balance = 2;
-- error: 42501
MERGE INTO shop.cards USING (SELECT 1 AS key) AS source ON id = key WHEN MATCHED AND number = '4242' THEN UPDATE SET balance = 2;
-- error: 42501
CREATE TEMP TABLE stolen AS SELECT number FROM shop.cards;
CREATE TEMP VIEW numbers AS SELECT number FROM shop.cards;
-- error: 42501
SELECT * FROM numbers;
DROP VIEW numbers;
DO $$ DECLARE detail text; BEGIN
    UPDATE shop.cards SET balance = -1 WHERE id = 1; EXCEPTION WHEN check_violation THEN
    GET STACKED DIAGNOSTICS detail = PG_EXCEPTION_DETAIL; ASSERT detail NOT LIKE '%4242%'; END $$;
SELECT column_name FROM information_schema.columns WHERE table_name = 'cards' ORDER BY 1;
RESET ROLE;
REVOKE ALL ON shop.cards FROM carol;
SELECT has_any_column_privilege('carol', 'shop.cards', 'SELECT, UPDATE');

-- kind: grant option
GRANT SELECT ON shop.cards TO carol WITH GRANT OPTION;
SET ROLE carol;
GRANT SELECT ON shop.cards TO bob;
GRANT DELETE ON shop.cards TO bob;
RESET ROLE;
SELECT grantor, grantee, privilege_type, is_grantable FROM information_schema.table_privileges WHERE table_name = 'cards' AND grantee <> 'alice' ORDER BY 2;
-- error: 2BP01
REVOKE SELECT ON shop.cards FROM carol;
-- error: 2BP01
DROP ROLE carol;
REVOKE SELECT ON shop.cards FROM carol CASCADE;
SELECT has_table_privilege('bob', 'shop.cards', 'SELECT');
-- error: 0LP01
GRANT EXECUTE ON shop.cards TO bob;
-- error: 0LP01
GRANT SELECT ON shop.cards TO PUBLIC WITH GRANT OPTION;

-- kind: sequences and schemas
SET ROLE carol;
-- error: 42501
SELECT nextval('shop.cards_id_seq');
-- error: 42501
SELECT last_value FROM shop.cards_id_seq;
SELECT last_value FROM pg_sequences WHERE sequencename = 'cards_id_seq';
RESET ROLE;
GRANT USAGE ON ALL SEQUENCES IN SCHEMA shop TO carol;
SET ROLE carol;
SELECT nextval('shop.cards_id_seq') > 0;
-- error: 42501
SELECT setval('shop.cards_id_seq', 1);
RESET ROLE;
GRANT SELECT ON ALL TABLES IN SCHEMA shop TO carol;
REVOKE USAGE ON SCHEMA shop FROM PUBLIC;
SET ROLE carol;
-- error: 42501
SELECT count(*) FROM shop.cards;
SET search_path = shop, public;
-- error: 42P01
SELECT count(*) FROM cards;
RESET search_path;
RESET ROLE;
GRANT USAGE ON SCHEMA shop TO PUBLIC;
DROP OWNED BY carol;

-- kind: routines and views
SET ROLE alice;
CREATE VIEW shop.holders AS SELECT holder, current_user AS reader FROM shop.cards;
CREATE VIEW shop.invoker_holders WITH (security_invoker = true) AS SELECT holder FROM shop.cards;
CREATE MATERIALIZED VIEW shop.totals AS SELECT count(*) FROM shop.cards;
CREATE FUNCTION shop.count_as_invoker() RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM shop.cards';
CREATE FUNCTION shop.count_as_definer() RETURNS text LANGUAGE sql SECURITY DEFINER AS 'SELECT current_user || count(*) FROM shop.cards';
CREATE FUNCTION shop.switch_role() RETURNS text LANGUAGE plpgsql SECURITY DEFINER AS $$ BEGIN RETURN set_config('role', 'none', false); END $$;
CREATE FUNCTION shop.fail_as_definer() RETURNS int LANGUAGE plpgsql SECURITY DEFINER AS $$ BEGIN RAISE 'failed'; END $$;
CREATE PROCEDURE shop.reset_balances() LANGUAGE sql SECURITY DEFINER AS 'UPDATE shop.cards SET balance = 0';
CREATE PROCEDURE shop.commit_as_definer() LANGUAGE plpgsql SECURITY DEFINER AS $$ BEGIN COMMIT; END $$;
CREATE AGGREGATE shop.total(int) (SFUNC = int4pl, STYPE = int);
GRANT SELECT ON shop.holders, shop.invoker_holders TO carol;
SET ROLE carol;
SELECT DISTINCT reader FROM shop.holders;
-- error: 42501
SELECT * FROM shop.invoker_holders;
-- error: 42501
SELECT * FROM shop.totals;
-- error: 42501
REFRESH MATERIALIZED VIEW shop.totals;
-- error: 42501
SELECT shop.count_as_invoker();
SELECT shop.count_as_definer(), current_user;
-- error: 42501
SELECT shop.switch_role();
DO $$ BEGIN PERFORM shop.fail_as_definer(); EXCEPTION WHEN raise_exception THEN ASSERT current_user = 'carol'; END $$;
CALL shop.reset_balances();
-- error: 2D000
CALL shop.commit_as_definer();
SELECT shop.total(1);
-- error: 42501
ALTER FUNCTION shop.count_as_invoker SECURITY DEFINER;
-- error: 42501
DROP FUNCTION shop.count_as_invoker;
RESET ROLE;
REVOKE EXECUTE ON ALL FUNCTIONS IN SCHEMA shop FROM PUBLIC;
SELECT proname, prosecdef, proacl::text FROM pg_proc WHERE proname IN ('count_as_definer', 'reset_balances') ORDER BY 1;
REVOKE EXECUTE ON PROCEDURE shop.reset_balances FROM PUBLIC;
SET ROLE carol;
-- error: 42501
SELECT shop.count_as_definer();
-- error: 42501
CALL shop.reset_balances();
-- error: 42501
SELECT shop.total(1);
RESET ROLE;
GRANT EXECUTE ON ALL PROCEDURES IN SCHEMA shop TO carol;
SELECT has_function_privilege('carol', 'shop.reset_balances()', 'EXECUTE'), has_function_privilege('carol', 'shop.count_as_definer()', 'EXECUTE');

-- kind: indirect calls
GRANT CREATE ON SCHEMA shop TO carol;
SET ROLE alice;
CREATE FUNCTION shop.read_number(text, int) RETURNS text LANGUAGE sql SECURITY DEFINER AS 'SELECT number FROM shop.cards WHERE id = $2';
REVOKE EXECUTE ON FUNCTION shop.read_number FROM PUBLIC;
SET ROLE carol;
-- error: 42501
CREATE AGGREGATE shop.last_number(int) (SFUNC = shop.read_number, STYPE = text);
CREATE TABLE shop.copies AS SELECT '' AS number;
-- error: 42501
ALTER TABLE shop.copies ADD other text DEFAULT shop.read_number('', 1);
-- error: 42501
ALTER TABLE shop.copies ALTER number TYPE text USING shop.read_number('', 1);
CREATE DOMAIN shop.card_number text DEFAULT shop.read_number('', 1);
-- error: 42501
ALTER TABLE shop.copies ADD other shop.card_number;
CREATE FUNCTION shop.skip_copy() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RETURN NULL; END $$;
CREATE CONSTRAINT TRIGGER at_commit AFTER INSERT ON shop.copies INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION shop.skip_copy();
CREATE FUNCTION shop.add_copy() RETURNS int LANGUAGE sql AS 'INSERT INTO shop.copies DEFAULT VALUES RETURNING 1';
CREATE MATERIALIZED VIEW shop.deferring AS SELECT shop.add_copy() WITH NO DATA;
RESET ROLE;
-- error: 42501
REFRESH MATERIALIZED VIEW shop.deferring;
DROP TABLE shop.copies;
DROP MATERIALIZED VIEW shop.deferring;

-- kind: references and triggers
GRANT CREATE ON SCHEMA shop TO carol;
SET ROLE carol;
-- error: 42501
CREATE TABLE shop.charges (card_id int REFERENCES shop.cards ON DELETE CASCADE);
CREATE FUNCTION shop.ignore_row() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RETURN NULL; END $$;
-- error: 42501
CREATE TRIGGER ignore_row BEFORE INSERT ON shop.cards FOR EACH ROW EXECUTE FUNCTION shop.ignore_row();
RESET ROLE;
GRANT REFERENCES (id) ON shop.cards TO carol;
SET ROLE carol;
CREATE TABLE shop.charges (card_id int REFERENCES shop.cards ON DELETE CASCADE);
INSERT INTO shop.charges VALUES (2);
-- error: 23503
INSERT INTO shop.charges VALUES (77);
SET ROLE alice;
DELETE FROM shop.cards WHERE id = 2;
RESET ROLE;
SELECT count(*) FROM shop.charges;

-- kind: defaults and ownership
ALTER DEFAULT PRIVILEGES FOR ROLE alice IN SCHEMA shop GRANT SELECT ON TABLES TO bob;
ALTER DEFAULT PRIVILEGES FOR ROLE alice REVOKE EXECUTE ON FUNCTIONS FROM PUBLIC;
SELECT defaclobjtype, defaclacl::text FROM pg_default_acl ORDER BY 1;
SET ROLE alice;
CREATE TABLE shop.refunds (id serial);
CREATE FUNCTION shop.get_one() RETURNS int RETURN 1;
-- error: 42501
ALTER TABLE shop.refunds OWNER TO carol;
RESET ROLE;
SELECT has_table_privilege('bob', 'shop.refunds', 'SELECT'), has_function_privilege('bob', 'shop.get_one()', 'EXECUTE');
-- error: 42704
ALTER TABLE shop.refunds OWNER TO missing;
ALTER TABLE shop.refunds OWNER TO carol;
SELECT relname, pg_get_userbyid(relowner), relacl::text FROM pg_class WHERE relname LIKE 'refunds%' ORDER BY 1;
REASSIGN OWNED BY carol TO bob;
SELECT tablename, tableowner FROM pg_tables WHERE schemaname = 'shop' ORDER BY 1;

-- kind: cleanup
DROP SCHEMA shop CASCADE;
DROP OWNED BY alice;
DROP OWNED BY bob, carol, staff;
DROP ROLE alice, bob, carol, staff;
