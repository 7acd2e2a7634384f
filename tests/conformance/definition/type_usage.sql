-- kind: setup
CREATE ROLE type_user;
CREATE SCHEMA hidden;
CREATE SCHEMA open AUTHORIZATION type_user;
CREATE TYPE hidden.state AS ENUM ('new', 'paid');
CREATE DOMAIN hidden.amount AS int CHECK (VALUE >= 0);
CREATE TYPE hidden.pair AS (a int, b int);
CREATE SEQUENCE hidden.ids;
CREATE TABLE hidden.cards (id int);
CREATE FUNCTION hidden.keep_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN new; END';
CREATE FUNCTION hidden.add(int, int) RETURNS int RETURN $1 + $2;
CREATE TABLE open.orders (id int DEFAULT nextval('hidden.ids'), state hidden.state DEFAULT 'new'::hidden.state CHECK (state >= 'new'::hidden.state), amount hidden.amount DEFAULT 1::hidden.amount, pair hidden.pair, flag boolean GENERATED ALWAYS AS (state = 'paid'::hidden.state) STORED);
CREATE INDEX ON open.orders (id) WHERE state = 'paid'::hidden.state;
CREATE VIEW open.summary AS SELECT 'paid'::hidden.state AS state, 'hidden.cards'::regclass::text AS name, (1, 2)::hidden.pair AS pair;
CREATE FUNCTION open.describe(value hidden.state DEFAULT 'new'::hidden.state) RETURNS text RETURN (value = 'paid'::hidden.state)::text;
CREATE FUNCTION open.describe_as_owner() RETURNS text SECURITY DEFINER LANGUAGE plpgsql AS 'DECLARE value hidden.state = ''new''; BEGIN RETURN value::text || ''hidden.cards''::regclass; END';
CREATE TABLE open.events (id int DEFAULT nextval('hidden.ids'), state hidden.state DEFAULT 'new' CHECK (state >= 'new')) PARTITION BY RANGE (id);
ALTER TABLE open.orders ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
CREATE POLICY visible ON open.orders USING (state >= 'new'::hidden.state AND 'hidden.cards'::regclass IS NOT NULL);
ALTER TABLE open.orders OWNER TO type_user;
ALTER TABLE open.events OWNER TO type_user;
GRANT USAGE ON SEQUENCE hidden.ids TO type_user;
GRANT SELECT ON open.summary TO type_user;
CREATE TYPE open.closed AS ENUM ('a');
CREATE DOMAIN open.closed_domain AS int;
CREATE TYPE open.closed_pair AS (a int);
REVOKE USAGE ON TYPE open.closed, open.closed_domain, open.closed_pair FROM PUBLIC;
CREATE TABLE open.items (id int, value open.closed);
ALTER TABLE open.items OWNER TO type_user;

-- kind: names_in_statements
SET ROLE type_user;
-- error: 42501
SELECT 'new'::hidden.state;
-- error: 42501
SELECT '{new}'::hidden.state[];
-- error: 42501
SELECT hidden.state 'new';
-- error: 42501
SELECT hidden.state('new');
-- error: 42501
SELECT 1::hidden.amount;
-- error: 42501
SELECT NULL::hidden.cards;
-- error: 42501
SELECT NULL::hidden.missing;
-- error: 42501
SELECT enum_range(NULL::hidden.state);
-- error: 42501
SELECT * FROM json_to_record('{}') AS t (state hidden.state);
-- error: 42501
SELECT * FROM json_populate_record(NULL::hidden.cards, '{}');
-- error: 42501
SELECT 'hidden.cards'::regclass;
-- error: 42501
SELECT 'hidden.missing'::regclass;
-- error: 42501
SELECT 'hidden.cards'::text::regclass;
-- error: 42501
SELECT '{hidden.cards}'::regclass[];
-- error: 42501
SELECT to_regclass('hidden.cards');
-- error: 42501
SELECT 'hidden.state'::regtype;
-- error: 42501
SELECT 'hidden.add(int, int)'::regprocedure;
-- error: 42501
SELECT 'open.describe(hidden.state)'::regprocedure;
-- error: 42501
SELECT nextval('hidden.ids');
-- error: 42501
SELECT has_table_privilege('hidden.cards', 'SELECT');
-- error: 42501
PREPARE typed (hidden.state) AS SELECT $1;
-- error: 42501
DO 'DECLARE value hidden.state; BEGIN END';
-- error: 42501
DO 'DECLARE value hidden.cards%ROWTYPE; BEGIN END';
-- parameters: ["hidden.cards"]
-- error: 42501
SELECT $1::regclass;
SELECT 'pg_catalog.pg_class'::regclass::text, 1::pg_catalog.int4, 'information_schema.tables'::regclass::text, 'hidden'::regnamespace::text;
RESET ROLE;

-- kind: names_in_definitions
SET ROLE type_user;
-- error: 42501
CREATE TABLE open.t (state hidden.state);
-- error: 42501
CREATE TABLE open.t (state text DEFAULT 'new'::hidden.state);
-- error: 42501
CREATE TABLE open.t (id int DEFAULT nextval('hidden.ids'));
-- error: 42501
CREATE VIEW open.v AS SELECT 'new'::hidden.state::text;
-- error: 42501
CREATE DOMAIN open.d AS hidden.state;
-- error: 42501
ALTER TABLE open.items ADD CHECK (id < 'hidden.cards'::regclass::int);
-- error: 42501
CREATE INDEX ON open.orders (id) WHERE state = 'new'::hidden.state;
-- error: 42501
CREATE POLICY hidden_type ON open.orders USING (state = 'new'::hidden.state);
-- error: 42501
CREATE TYPE open.c AS (state hidden.state);
-- error: 42501
CREATE FUNCTION open.f(hidden.state) RETURNS int RETURN 1;
-- error: 42501
CREATE FUNCTION open.f() RETURNS hidden.state LANGUAGE sql AS 'SELECT state FROM open.orders';
-- error: 42501
ALTER TABLE open.items ADD state hidden.state;
-- error: 42501
ALTER TABLE open.items ALTER id TYPE hidden.state USING NULL;
-- error: 42501
CREATE TRIGGER keep BEFORE INSERT ON open.items FOR EACH ROW EXECUTE FUNCTION hidden.keep_row();
-- error: 42501
CREATE AGGREGATE open.total(int) (SFUNC = hidden.add, STYPE = int);
RESET ROLE;

-- kind: stored_definitions
SET ROLE type_user;
INSERT INTO open.orders DEFAULT VALUES;
INSERT INTO open.orders (state, pair) VALUES ('paid', (1, 2));
SELECT id, state::text, amount, pair::text, flag FROM open.orders ORDER BY id;
SELECT state::text, name, pair::text FROM open.summary;
SELECT open.describe(), open.describe('paid'), open.describe_as_owner();
PREPARE described AS SELECT open.describe('paid'), open.describe($1);
EXECUTE described ('new');
-- parameters: ["new"]
SELECT open.describe('paid'), open.describe($1);
SELECT column_name::text, column_default::text FROM information_schema.columns WHERE table_name = 'events' ORDER BY 1;
SELECT pg_get_viewdef('open.summary') IS NOT NULL, pg_get_functiondef('open.describe'::regproc) IS NOT NULL;
SELECT count(pg_get_constraintdef(oid)) FROM pg_constraint WHERE conrelid = 'open.orders'::regclass;
SELECT count(indexdef), (SELECT count(qual) FROM pg_policies) FROM pg_indexes WHERE tablename = 'orders';
ALTER TABLE open.orders RENAME id TO number;
ALTER TABLE open.orders ALTER state SET DEFAULT 'paid';
ALTER TABLE open.orders ADD CHECK (state <= 'paid');
ALTER TABLE open.orders ADD note text DEFAULT 'x';
CREATE INDEX ON open.orders (note) WHERE state = 'new';
CREATE VIEW open.paid AS SELECT state, open.describe('paid') FROM open.orders WHERE state = 'paid';
INSERT INTO open.orders DEFAULT VALUES;
SELECT count(*) FROM open.paid;
CREATE POLICY paid ON open.orders USING (state = 'paid' OR open.describe('paid') = '');
ALTER POLICY visible ON open.orders WITH CHECK (true);
CREATE FUNCTION open.describe_paid() RETURNS text RETURN open.describe('paid');
CREATE MATERIALIZED VIEW open.paid_copy AS SELECT state, open.describe('paid') FROM open.orders WHERE state = 'paid';
REFRESH MATERIALIZED VIEW open.paid_copy;
SELECT count(*), open.describe_paid() FROM open.paid_copy;
CREATE TABLE open.first_events PARTITION OF open.events DEFAULT;
INSERT INTO open.first_events DEFAULT VALUES;
CREATE TABLE open.bare_events (LIKE open.events);
CREATE TABLE open.copied_events (LIKE open.events INCLUDING ALL);
INSERT INTO open.copied_events DEFAULT VALUES RETURNING id, state::text;
RESET ROLE;

-- kind: usage_on_types
SET ROLE type_user;
SELECT 'a'::open.closed::text, 1::open.closed_domain;
-- error: 42501
CREATE TABLE open.t (value open.closed);
-- error: 42501
CREATE TABLE open.t (value open.closed[]);
-- error: 42501
CREATE TABLE open.t (value open.closed_domain);
-- error: 42501
CREATE TABLE open.t (value open.closed_pair);
-- error: 42501
CREATE TABLE open.t (LIKE open.items);
-- error: 42501
CREATE TABLE open.t AS TABLE open.items;
-- error: 42501
CREATE VIEW open.v AS TABLE open.items;
-- error: 42501
CREATE VIEW open.v AS SELECT 1::open.closed_domain;
-- error: 42501
CREATE MATERIALIZED VIEW open.v AS TABLE open.items;
-- error: 42501
CREATE DOMAIN open.d AS open.closed;
-- error: 42501
CREATE TYPE open.c AS (value open.closed);
-- error: 42501
CREATE FUNCTION open.f(open.closed) RETURNS int RETURN 1;
-- error: 42501
CREATE FUNCTION open.f() RETURNS open.closed RETURN 'a'::open.closed;
-- error: 42501
ALTER TABLE open.items ADD other open.closed;
-- error: 42501
ALTER TABLE open.items ALTER id TYPE open.closed USING NULL;
ALTER TABLE open.items DROP id, ADD note text;
ALTER TABLE open.items RENAME value TO kind;
CREATE INDEX ON open.items (kind);
TRUNCATE open.items;
CREATE VIEW open.kinds AS SELECT kind::text FROM open.items;
RESET ROLE;
GRANT USAGE ON TYPE open.closed TO type_user;
SET ROLE type_user;
ALTER TABLE open.items ADD other open.closed;
RESET ROLE;

-- kind: cleanup
DROP SCHEMA open, hidden CASCADE;
DROP ROLE type_user;
