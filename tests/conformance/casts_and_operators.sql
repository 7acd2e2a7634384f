-- Numbers, text, casts and booleans through the SQL syntax.
DROP TABLE IF EXISTS prices, labels, flags;

-- kind: cast
CREATE TABLE prices (id smallint PRIMARY KEY, cents bigint, amount numeric(12,2), exact numeric, rate real, ratio float8, whole numeric(5));
INSERT INTO prices VALUES (1, 1999, 19.994, 1.10, 0.1, 0.1, 2.5), (2, -250, -2.505, 1.1, 1e10, 'NaN', -0.5), (3, NULL, 0, 'NaN', 'Infinity', -0.0, 99999.4), (4, 0, 1e2, 1e-20, NULL, 1e-7, NULL);
SELECT * FROM prices ORDER BY exact DESC, id;
SELECT cents / 100, cents / 100.0, cents::numeric / 100, cents * 0.029, cents % 7, -cents, +cents, @ cents FROM prices ORDER BY id;
SELECT rate + 1, rate * ratio, rate = 0.1, rate = 0.1::real, rate::numeric(20,3), ratio::text FROM prices WHERE id = 1;
SELECT sum(id), sum(cents), sum(amount), sum(rate), avg(id), avg(cents), avg(amount), avg(rate), min(exact), max(exact) FROM prices;
SELECT stddev(amount), variance(cents), stddev_pop(id), var_pop(amount) FROM prices;
SELECT count(DISTINCT exact), sum(DISTINCT round(exact, 1)) FROM prices WHERE id < 3;
SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY amount), percentile_disc(0.9) WITHIN GROUP (ORDER BY cents DESC), mode() WITHIN GROUP (ORDER BY id) FROM prices;
-- error: 42883
SELECT round(ratio, 2) FROM prices;
SELECT round(cents / 3), round(cents / 3.0, -1), round(amount, 4), trunc(amount, 1), sign(amount), div(amount, 3), mod(cents, -7) FROM prices ORDER BY id;
SELECT -2147483648, -2147483649, -9223372036854775808, - 2 ^ 2, 2 ^ 3 ^ 2, 1.5e2, 1e-2, .5, 5., 007;
-- error: 22003
SELECT -2147483648::integer;
-- error: 22003
SELECT (-2147483648)::integer / -1;
-- error: 22003
SELECT abs((-32768)::smallint);
SELECT 32767::smallint + 1, 32767::smallint * 2::bigint, 5 & 3, 5 | 3, 5 # 3, ~5, 1 << 4, -16 >> 2;
-- error: 22012
SELECT 1 / 0 FROM prices WHERE id = 1;
SELECT CASE WHEN true THEN 1 ELSE 1 / 0 END, coalesce(1, 1 / 0);
SELECT id FROM prices WHERE cents <> 0 AND 100 / cents = 0 ORDER BY id;
SELECT id FROM prices WHERE id = 1.0 OR id = 2.5 OR id = 5000000000 ORDER BY id;
-- error: 22003
SELECT id FROM prices WHERE id = '40000';
SELECT id FROM prices WHERE id IN (1, 2.0, '3') ORDER BY id;
SELECT id FROM prices WHERE amount = 19.99::float8 OR ratio = 'NaN' OR ratio = 0 ORDER BY id;
SELECT 0.1 + 0.2, 0.1::float8 + 0.2, 1 / 3::float8, 1e100::float8, 100000000000000000::float8, 1 / 3::real;
SELECT 2.5::int, 3.5::int, -2.5::int, 2.5::float8::int, '2.5'::numeric::bigint, 1234.567::numeric(6,2), 1234.5::numeric(4,-2);
-- error: 22P02
SELECT '2.5'::int;
-- error: 0A000
SELECT 'NaN'::numeric::int;
-- error: 22003
SELECT 'Infinity'::numeric(5,2);
-- error: 22023
SELECT 1::numeric(1001);
SELECT 1::decimal(5,1), 1::dec, 1::float(10), 1::float(40), 1::int2, CAST(1 AS double precision), int4 '5', numeric '1.50', float8(1), int8('12'), text(12);
SELECT power(1.05, 12), 2 ^ 10, sqrt(2.0), exp(1.0), ln(10.0), log(100), width_bucket(5.35, 0, 10, 5), scale(1.50), trim_scale(1.500);
SELECT to_char(amount, 'FM999,990.00'), to_char(cents, '0000'), to_char(ratio, '9.99') FROM prices WHERE id = 1;
SELECT greatest(1, 2.5, NULL), least(1::bigint, 2), greatest('a', 'B'), greatest(NULL, NULL), nullif(1, 1.0), nullif(1.50, 2), coalesce(NULL, 1, 2.50);
SELECT pg_typeof(1 + 1.0), pg_typeof(sum(id)), pg_typeof(1::int2 + 1::int2), pg_typeof('a'), pg_typeof(now()) FROM prices;
UPDATE prices SET amount = amount * 1.075, cents = cents * 1.5, whole = 2.5::float8 WHERE id < 3 RETURNING amount, cents, whole;
-- error: 22003
UPDATE prices SET id = 40000 WHERE id = 1;
-- error: 22003
UPDATE prices SET rate = 1e39 WHERE id = 1;
-- error: 22P02
UPDATE prices SET cents = '1.5' WHERE id = 1;
-- error: 42804
UPDATE prices SET cents = true WHERE id = 1;
-- error: 22003
INSERT INTO prices (id, whole) VALUES (5, 99999.5);
SELECT random() < 1;
SELECT n FROM generate_series(0.5, 2, 0.75) AS n;
SELECT generate_series(5, 1, -2);
-- error: 22023
SELECT * FROM generate_series(1, 3, 0);
CREATE TABLE labels (id integer PRIMARY KEY, name text, code varchar(4) UNIQUE, currency char(3), grade char);
INSERT INTO labels VALUES (1, 'Acme Ltd', 'ab', 'EU', 'A'), (2, 'acme', 'ab ', 'EUR', NULL), (3, 'Émile', 'ÅÄÖÜ', '', ' '), (4, NULL, 1234, 'usd  ', 'b');
-- error: 42702
SELECT *, currency::text, currency::varchar, length(currency), octet_length(currency), concat(currency, '|'), upper(currency) FROM labels ORDER BY currency, id;
SELECT id FROM labels WHERE currency = 'EU'::text OR currency = 'usd   ' OR currency = code ORDER BY id;
SELECT id, currency LIKE 'EU', currency LIKE 'EU_', currency IN ('EU', 'EUR  '), currency = 'EU '::varchar, currency = 'EU '::text FROM labels ORDER BY id;
SELECT max(currency), min(code), max(name), string_agg(currency, ',' ORDER BY id), count(DISTINCT currency) FROM labels;
SELECT coalesce(currency, 'x'), coalesce(code, name), coalesce(currency, code), CASE WHEN id = 1 THEN code ELSE 'z' END, nullif(code, 'ab'), nullif(currency, 'EU') FROM labels ORDER BY id;
SELECT code FROM labels UNION SELECT name FROM labels ORDER BY 1;
SELECT id FROM labels WHERE code = 'abcdefgh' OR code > 'ab' ORDER BY id;
-- error: 22001
INSERT INTO labels (id, code) VALUES (5, 12345);
-- error: 22001
INSERT INTO labels (id, grade) VALUES (5, 'AB');
INSERT INTO labels (id, name) VALUES (5, true), (6, DATE '2024-01-01'), (7, 1.50) RETURNING name;
-- error: 22001
UPDATE labels SET code = code || 'xyz' WHERE id = 1;
SELECT name FROM labels WHERE name LIKE 'Acme%' OR name ILIKE 'ÉMILE' OR name LIKE '_mile' ORDER BY name COLLATE "C";
SELECT 'a%' LIKE 'a\%', 'ab' LIKE 'a%' ESCAPE '', NULL LIKE 'a', 'a' LIKE NULL, 'abc' ~~ 'a%', 'abc' LIKE ANY (ARRAY['x%', 'a%']), 'abc' NOT LIKE ALL (ARRAY['x%']);
-- error: 22025
SELECT 'abc' LIKE 'ab\';
-- error: 42883
SELECT id LIKE '1%' FROM labels;
SELECT 'abc' SIMILAR TO 'a(b|c)+', 'abc' NOT SIMILAR TO 'a', 'ABC' ~* '^a', 'abc' !~ '\d', substring('INV-0042' FROM '\d+'), regexp_replace('4111 1111', '\D', '', 'g');
SELECT trim('  a '), trim(LEADING '0' FROM '007'), trim(TRAILING FROM 'a  '), trim(BOTH FROM ' a'), overlay('4111111' PLACING '***' FROM 2 FOR 4), substring('abc' FOR 2), substring('abc', 2);
SELECT left('abc', -1), right('abc', -1), lpad('7', 3, '0'), rpad('abc', 2), repeat('*', 3), reverse('aë'), initcap('hello wORLD'), translate('a-b', '-', ''), replace('aXa', 'a', 'bb');
SELECT concat_ws('-', 1, NULL, true, 1.50), format('%s owes %L to %I', 'a', 5, 'B b'), md5('a'), starts_with('abc', 'ab'), strpos('abc', 'c'), ascii('é'), chr(8364), to_hex(255);
-- error: 42601
SELECT 'a' || NULL, 1 || 'a', 'a' || true, 'a' || 1.50 || DATE '2024-01-01', 'a' 'b';
-- error: 42883
SELECT 1 || 2;
-- error: 42883
SELECT length(5);
-- error: 42883
SELECT lpad(7, 3, '0');
SELECT E'\x41\101\u00e9\n', $$a''b$$, 'a' < 'B', 'a' < 'a ', 'é' > 'z', ''::text IS NULL;
-- error: 22021
SELECT E'\000';
SELECT 'abc'::char, 'abc'::char(5) || '|', 'ab'::bpchar, CAST(12345 AS varchar(3)), char(2) 'abc', 'x'::name, 'xy'::"char";
SELECT string_to_array('a,b,,c', ','), array_to_string(ARRAY[1, NULL, 3], ',', '*'), regexp_split_to_array('a b  c', '\s+'), regexp_match('a1', '(\w)(\d)');
SELECT regexp_matches('a1 b2', '(\w)(\d)', 'g');
SELECT * FROM regexp_split_to_table('a,b', ',') WITH ORDINALITY;
CREATE TABLE flags (id integer PRIMARY KEY, value boolean);
INSERT INTO flags VALUES (1, 't'), (2, 'NO'), (3, NULL), (4, 1::boolean);
SELECT a.value AND b.value, a.value OR b.value, NOT a.value, a.value < b.value, a.value IS UNKNOWN FROM flags AS a, flags AS b ORDER BY a.id, b.id;
SELECT sum(value::int), every(value), count(value), string_agg(value::text, ',' ORDER BY id) FROM flags;
-- error: 42883
SELECT sum(value) FROM flags;
-- error: 42883
SELECT max(value) FROM flags;
-- error: 42883
SELECT id FROM flags WHERE value = 1;
-- error: 22P02
SELECT id FROM flags WHERE value = 'maybe';
SELECT id FROM flags WHERE 'yes' AND value ORDER BY id;
-- error: 42804
SELECT 1 AND true;
-- error: 42804
SELECT CASE WHEN 1 THEN 2 END;
-- error: 22P02
SELECT CASE WHEN true THEN 1 ELSE 'a' END;
-- error: 42804
SELECT CASE WHEN true THEN 1 ELSE true END;
-- error: 42846
SELECT true::bigint;
-- error: 42846
SELECT now()::integer;
-- error: 42704
SELECT 1::missing_type;
SELECT NULL = NULL, NULL IS NULL, NULL IN (1), 1 IN (1, NULL), 2 NOT IN (1, NULL), NULL::int BETWEEN 1 AND 2, 1 ISNULL, 1 NOTNULL, (1, NULL) IS NULL, (1, NULL) IS NOT NULL, num_nulls(1, NULL);
SELECT (1, 2) < (1, NULL), (1, 2) < (2, NULL), (1, NULL) = (2, NULL), (1, NULL) IS NOT DISTINCT FROM (1, NULL), ROW(1, 'a b', NULL);
-- error: 42601
SELECT 1 < 2 = true;
SELECT NOT 1 = 2 IS NULL, 1 + 2 * 3 % 4, 1 BETWEEN 0 AND 2 AND false, - 1 || 'a';
DROP TABLE prices, labels, flags;
