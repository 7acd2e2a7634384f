-- kind: setup
CREATE TABLE logins (address inet UNIQUE);

-- kind: inet
INSERT INTO logins VALUES ('10.0.0.1'), ('10.0.0.1/8'), ('10.1/16'), ('010.0.0.2/8'), ('9.255.0.0/0'), ('10.0.0.9/29'), ('10.0.0.3/24'), ('::'), ('::1'), ('::1.2.3.4'), ('::ffff:1.2.3.4/100'), ('2001:DB8:0:0:1:0:0:1/64'), ('1:0:2:3:4:5:6:7');
SELECT address, address::text AS cast_text, address || '', to_json(address), ARRAY[address], ROW(address) FROM logins ORDER BY 1;
SELECT min(address), max(address), count(*) FILTER (WHERE address > '10.0.0.1/32') FROM logins;
-- error: 23505
INSERT INTO logins VALUES ('10.0.0.1/32');
-- error: 22P02
SELECT '10.0.0'::inet;
-- error: 22P02
SELECT '10/24'::inet;
-- error: 22P02
SELECT '10.0.0.1/33'::inet;
-- error: 22P02
SELECT '10.0.0.256'::inet;

-- kind: interval_style
CREATE VIEW terms AS SELECT '1 day'::interval::text;
SET intervalstyle = iso_8601;
SELECT span, span::text, to_json(span), ARRAY[span] FROM unnest('{0,1 year 2 mons 3 days 04:05:06.7,-14 mons 3 days -00:00:00.000001,100:00:00,-00:01:59.999999,10 s}'::interval[]) span;
TABLE terms;
RESET intervalstyle;
TABLE terms;

-- kind: send_functions
SELECT int2send(-2::int2), int4send(258), int8send(1), uuid_send('00000000-0000-0000-0000-0000000000ff');

-- kind: variadic
CREATE FUNCTION describe(label text, VARIADIC amounts numeric[]) RETURNS text LANGUAGE sql AS 'SELECT label || amounts::text';
CREATE FUNCTION describe(text, numeric, numeric) RETURNS text RETURN 'fixed';
CREATE FUNCTION count_all(VARIADIC int[] DEFAULT '{}') RETURNS int RETURN cardinality($1);
CREATE TABLE notes (a text DEFAULT describe('a', 1), b text DEFAULT describe('b', VARIADIC ARRAY[1, 2]));
PREPARE describe_both AS SELECT describe('a', 1, 2.5, NULL), describe('b', VARIADIC ARRAY[1]);
EXECUTE describe_both;
INSERT INTO notes DEFAULT VALUES RETURNING *;
SELECT describe('a', 1, 2), describe('a', VARIADIC amounts => '{3}'), count_all(), count_all(4, '5');
-- error: 42883
SELECT describe('a');
-- error: 42883
SELECT describe('a', amounts => ARRAY[1.0]);
-- error: 42P13
CREATE FUNCTION invalid(VARIADIC int) RETURNS int RETURN 1;
SELECT pg_get_function_arguments(oid), provariadic, proargmodes FROM pg_proc WHERE proname = 'describe' ORDER BY 1;

-- kind: composite
CREATE TYPE urgency AS ENUM ('low', 'high');
CREATE TYPE request AS (account varchar(5), amount numeric(6, 2), urgency urgency, details jsonb);
CREATE FUNCTION add_amounts(VARIADIC requests request[]) RETURNS numeric LANGUAGE plpgsql AS $$ DECLARE item request; copied request[] := '{}'; total numeric := 0; BEGIN FOREACH item IN ARRAY requests LOOP total := total + item.amount; copied := copied || item; END LOOP; RETURN total + (SELECT sum(amount) FROM unnest(copied)); END $$;
SELECT add_amounts(('a', 1, 'low', '{}'), ('b', '2.345', NULL, NULL)), add_amounts(VARIADIC '{"(a,3,,)"}'), add_amounts('(a,4,,)');
SELECT ('a', 1, 'low', NULL)::request::text, (('a', 1.005, 'low', '1')::request).amount, to_json(ROW('a', 1, 'low', '[]')::request), NULL::request IS NULL;
SELECT * FROM unnest(ARRAY['("a,""b",1,high,"{""k"": 1}")', ' (\),,low,) ', NULL, '("",2,,)']::request[]) WITH ORDINALITY ORDER BY urgency, ordinality;
SELECT (item).account, item.amount FROM unnest(ARRAY[ROW('a', 1, 'low', NULL)]::request[]) item;
SELECT ((ARRAY[('a', 7, NULL, NULL)]::request[])[1]).amount, cardinality(ARRAY[]::request[]), pg_typeof('{}'::request[])::text;
SELECT * FROM unnest(ARRAY[('a', 1, NULL, NULL)::request]);
-- error: 42P07
CREATE SEQUENCE request;
-- error: 42846
SELECT logins::request FROM logins;
CREATE FUNCTION split_request(OUT item request, OUT note text) LANGUAGE plpgsql AS $$ BEGIN SELECT 'a', 2, 'high' INTO item; END $$;
SELECT (result.item).*, note FROM split_request() result;
-- error: 22P02
SELECT '(a,1)'::request;
-- error: 42846
SELECT ('a', 1)::request;
-- error: 22001
SELECT add_amounts(('too long', 1, NULL, NULL));
SELECT attname, format_type(atttypid, atttypmod), typtype, typarray::regtype::text FROM pg_type JOIN pg_attribute ON attrelid = typrelid WHERE typname = 'request' ORDER BY attnum;
-- error: 2BP01
DROP TYPE request;
DROP TYPE request CASCADE;

-- kind: large_inputs
SELECT a, b, (a, b) IN (VALUES (1, 1), (2, NULL)), (a, b) NOT IN (SELECT g, g FROM generate_series(1, 2) g), (a, b) IN (SELECT 1, NULL::int WHERE false), (a::numeric, b) IN (SELECT 2.0, NULL::int UNION SELECT NULL, 3) FROM unnest('{1,2,3,NULL}'::int[]) a, unnest('{1,3,NULL}'::int[]) b ORDER BY 1, 2;
SELECT count(*) FROM generate_series(1, 200000) g WHERE (g, g) NOT IN (SELECT h + h % 2, h FROM generate_series(1, 200000) h);
SELECT sum(a[g]), sum((o ->> g::text)::int) FROM (SELECT array_agg(g * k ORDER BY g) a, jsonb_object_agg(g, g * k) o FROM generate_series(1, 2000) g, generate_series(1, 6) k GROUP BY k) x, generate_series(1, 200) g;
CREATE FUNCTION count_elements(element text, size int) RETURNS int LANGUAGE plpgsql AS $$ DECLARE result int; BEGIN EXECUTE format('SELECT count(*) FROM unnest(ARRAY[%s%s])', repeat(element || ',', size - 1), element) INTO result; RETURN result; END $$;
SELECT count_elements('1', 1000), count_elements('1', 1500), count_elements('now()', 3000);
