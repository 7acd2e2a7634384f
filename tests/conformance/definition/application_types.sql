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
