-- kind: setup
DROP TABLE IF EXISTS expression_rows;
DROP TYPE IF EXISTS expression_state;
CREATE TYPE expression_state AS ENUM ('new', 'held', 'done');
CREATE TABLE expression_rows (id integer PRIMARY KEY, small smallint, large bigint, price numeric(8,2), ratio float8, single real, label text, code varchar(6), fixed char(4), flag boolean, day date, moment timestamptz, state expression_state, tags text[], numbers integer[]);
CREATE INDEX expression_rows_label ON expression_rows (label);
INSERT INTO expression_rows VALUES (1, 1, 10, 1.50, 0.1, 0.1, 'abc', 'abc', 'abc', true, '2024-01-01', '2024-01-01 00:00Z', 'done', '{a,b}', '{1,2,3}'), (2, 0, NULL, 0, 'NaN', 2, 'ab%', 'abd ', 'abd', false, '2024-01-02', '2024-01-01 12:00Z', 'new', '{}', '{NULL,2}'), (3, NULL, -5, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL), (4, -3, 4, 10, -0.0, 1e10, 'it''s', 'é', '', true, 'infinity', '-infinity', 'held', '{"x y",NULL}', '{4}');

-- kind: expression
SELECT id, flag AND NULL, flag OR NULL, NOT flag, flag IS TRUE, flag IS NOT FALSE, flag IS UNKNOWN, flag = (small > 0) FROM expression_rows ORDER BY id;
SELECT id, small = 0 OR 10 / small > 1, small <> 0 AND 10 / small > 1 FROM expression_rows ORDER BY id;
SELECT id FROM expression_rows WHERE small <> 0 AND 10 / small > 1 OR NOT flag ORDER BY id;
SELECT id FROM expression_rows WHERE NOT (flag OR small > 0) ORDER BY id;
SELECT id, small BETWEEN 0 AND 1.5, small NOT BETWEEN large AND 0, price BETWEEN SYMMETRIC 10 AND 1, label BETWEEN 'ab' AND 'b', small NOT BETWEEN SYMMETRIC 1 AND -1 FROM expression_rows ORDER BY id;
SELECT id, small IN (1, NULL), small NOT IN (1, NULL), price IN (1.5, 10), small IN (1.0, 0.5), code IN ('abc', 'abd'), fixed IN ('abc ', ''), id IN (small, large), ratio IN (0.1, 'NaN'), single IN (0.1, 2), single = 0.1 FROM expression_rows ORDER BY id;
-- error: 22P02
SELECT id FROM expression_rows WHERE id IN (1, 'a');
-- error: 42883
SELECT id FROM expression_rows WHERE id IN (1, label);
SELECT id FROM expression_rows WHERE small IN (1, 3000000000) OR day IN ('2024-01-02', '2025-01-01') OR state IN ('held') ORDER BY id;
SELECT id, (small, flag) IN ((1, true), (0, NULL)), (small, large) = (0, 1), (small, large) <> (1, NULL), (small, large) <= (1, 10), (label, price) > ('abc', 1.5), (small, large) IS NULL, (small, large) IS NOT NULL, (small, large) IS DISTINCT FROM (0, NULL) FROM expression_rows ORDER BY id;
-- error: 42601
SELECT (1, 2) = (1, 2, 3);
SELECT (1, 'a') < (1, 'b'), ROW(1, NULL, 'x y'), ROW(1) = ROW(1);
SELECT id, price IS DISTINCT FROM 1.5, label IS NOT DISTINCT FROM NULL, small IS DISTINCT FROM large FROM expression_rows ORDER BY id;
SELECT id, CASE small WHEN 1 THEN 'one' WHEN 0.0 THEN 'zero' END, CASE price WHEN 1.5 THEN 1 WHEN 10 THEN 2.5 ELSE large END, CASE fixed WHEN 'abc' THEN code ELSE label END, CASE state WHEN 'new' THEN state ELSE 'held' END, CASE WHEN flag THEN day ELSE moment END FROM expression_rows ORDER BY id;
-- error: 42883
SELECT CASE label WHEN 1 THEN 1 END FROM expression_rows;
-- error: 42804
SELECT CASE WHEN flag THEN 1 ELSE label END FROM expression_rows;
-- error: 42804
SELECT CASE WHEN id THEN 1 END FROM expression_rows;
-- error: 22P02
SELECT CASE WHEN flag THEN 1 ELSE 'a' END FROM expression_rows;
SELECT CASE WHEN true THEN 1 ELSE 1 / 0 END, coalesce(1, 1 / 0), CASE WHEN false THEN 1 END, CASE NULL WHEN NULL THEN 1 ELSE 2 END;
SELECT id, coalesce(small, large), coalesce(price, 0), coalesce(code, 'none'), coalesce(fixed, label), coalesce(label, fixed), coalesce(state, 'new'), coalesce(NULL, NULL), coalesce(single, ratio), coalesce(single, 1), coalesce(tags, '{}'), coalesce(id) FROM expression_rows ORDER BY id;
SELECT id, nullif(small, 0), nullif(small, 1.0), nullif(price, 0), nullif(code, 'abc'), nullif(fixed, 'abc'), nullif(id, large), nullif(day, moment), nullif(state, 'new'), nullif(single, 2) FROM expression_rows ORDER BY id;
SELECT id, greatest(small, large, 2), least(price, 2), greatest(label, code), least(state, 'held'), greatest(day, moment), greatest(ratio, 1) FROM expression_rows ORDER BY id;
SELECT id, fixed = code, fixed = label, code = label, day = moment, day < moment, ratio > price, large > price, ratio = 0, ratio > 1e300, state >= 'held', tags = '{}', numbers < '{2}' FROM expression_rows ORDER BY id;
-- error: 42883
SELECT id FROM expression_rows WHERE state = label;
SELECT id FROM expression_rows WHERE state::text = 'new' OR state = ANY ('{held}') ORDER BY state DESC;
-- error: 22P02
SELECT id FROM expression_rows WHERE state = 'missing';
SELECT min(state), max(state), array_agg(state ORDER BY state), jsonb_agg(state ORDER BY id) FROM expression_rows;
-- error: 42883
SELECT id FROM expression_rows WHERE flag = 1;
-- error: 42883
SELECT id FROM expression_rows WHERE day = 20240101;
SELECT id FROM expression_rows WHERE label LIKE 'ab%' ORDER BY label;
SELECT id FROM expression_rows WHERE label LIKE 'ab\%' OR label LIKE 'it''%' ORDER BY id;
SELECT id FROM expression_rows WHERE label NOT LIKE 'abc%' AND code LIKE 'é%' ORDER BY id;
SELECT id, fixed LIKE 'abc', fixed LIKE 'abc%', label LIKE NULL, label SIMILAR TO '(abc|x)', label ~* '^AB', label LIKE ANY (ARRAY['%c', 'it%']), label NOT ILIKE ALL ('{AB%,x}') FROM expression_rows ORDER BY id;
-- error: 42883
SELECT id FROM expression_rows WHERE id LIKE '1%';
SELECT id, 2 = ANY (numbers), 5 = ANY (numbers), 0 < ALL (numbers), 'a' = ANY (tags), 'a' <> ALL (tags), id = ANY ('{}'), id = ANY (NULL), id = ANY (ARRAY[small, large]), price = ANY (ARRAY[1.5, 0]), large = ANY (numbers), code = ANY (ARRAY['abc']) FROM expression_rows ORDER BY id;
SELECT id FROM expression_rows WHERE id = ANY (ARRAY(SELECT small + 1 FROM expression_rows)) ORDER BY id;
-- error: 42809
SELECT id FROM expression_rows WHERE id = ANY (5);
-- error: 42883
SELECT id FROM expression_rows WHERE id = ANY (ARRAY['1']);
SELECT id, numbers[1], numbers[id], numbers[0], numbers[2:], numbers[:1], numbers[3:2], tags[2], (ARRAY[10, 20])[small], cardinality(tags) FROM expression_rows ORDER BY id;
-- error: 42804
SELECT label[1] FROM expression_rows;
SELECT ARRAY[1, 2.5, NULL], ARRAY['a', 'b c'], ARRAY[]::integer[], ARRAY['1', '2']::bigint[], ARRAY[1.005]::numeric(4,2)[], ARRAY[id, large], ARRAY[state] FROM expression_rows WHERE id = 1;
-- error: 42P18
SELECT ARRAY[];
-- error: 22P02
SELECT ARRAY[1, 'a'];
SELECT 1, 1.0, 'a', NULL, true, -1, 1::bigint, 'a'::varchar(3), CAST(1 AS text), DATE '2024-01-01', INTERVAL '1 day', 1 + 1, (id), id::text, -id, id::text::integer, (1 + id)::numeric, upper(label)::varchar, CASE WHEN true THEN 1 ELSE id END, numbers[1], 1::double precision, 'a'::char FROM expression_rows WHERE id = 1;
SELECT trim(label), substring(label, 1, 1), position('b' IN label), extract(year FROM day), moment AT TIME ZONE 'UTC', overlay(label PLACING 'x' FROM 1), label COLLATE "C", pg_catalog.length(label) FROM expression_rows WHERE id = 1;
SELECT pg_typeof(small + small), pg_typeof(small * price), pg_typeof(NULL), pg_typeof(code || fixed), pg_typeof(tags), pg_typeof(state), pg_typeof(current_date), pg_typeof(localtimestamp(0))::text FROM expression_rows WHERE id = 1;
SELECT date(moment), text(id), int4(price), numeric '1.5', make_interval(days => 2, mins => id), make_interval(1) FROM expression_rows WHERE id = 1;
SELECT single::float8, single + 1, single::numeric, 0.1::real::float8, coalesce(0.1::real, 0::float8), 1e-300::float8, 5e-324::float8 > 0 FROM expression_rows WHERE id = 1;
-- error: 42846
SELECT flag::date FROM expression_rows;
-- error: 42704
SELECT 1::missing_type;
-- error: 42883
SELECT missing_function(1);
-- error: 42883
SELECT length(1);
-- error: 42883
SELECT 1 + true;
-- error: 42725
SELECT '1' + '1';
SELECT 1 + '1', '1.5' * 2.0, 'a' || 1, '2024-01-01'::date + 1, 'a' < 'b', NULL + 1, NULL = NULL, 'a' IS NULL;
SELECT -2147483648, -(2147483648), - -2147483648, -9223372036854775808, 2147483647 + -1, -1::bigint, 2 ^ 3, -2 ^ 2, 7 / 2 * 2.0, 1 - -1;
-- error: 22012
SELECT 1 / 0 FROM expression_rows WHERE id > 100;
-- error: 22003
SELECT id FROM expression_rows WHERE id > 100 AND large = 2147483647 + 1;
-- error: 22P02
SELECT count(*) FROM expression_rows WHERE id = 'x';
SELECT id FROM expression_rows WHERE 'yes' AND id = '1' AND NULL IS NULL;
SELECT id FROM expression_rows WHERE NULL;
-- error: 42804
SELECT id FROM expression_rows WHERE label;
-- error: 42804
SELECT NOT 1;
-- error: 42804
SELECT 1 IS TRUE;
-- error: 42601
SELECT *;
-- error: 42601
SELECT DEFAULT;
-- error: 42P02
SELECT $1;
SELECT 'expression_rows'::regclass, 'integer'::regtype, 23::regtype::text, 'expression_rows'::regclass::oid > 0, ARRAY['int8'::regtype];
-- error: 42P01
SELECT 'missing'::regclass;
SELECT current_date = now()::date, 'now'::timestamptz = now(), 'today'::date = current_date, current_timestamp(0) = now()::timestamptz(0), current_user = session_user, current_schema, current_schemas(true);
SET TIME ZONE 'America/New_York';
SELECT id FROM expression_rows WHERE moment = '2024-01-01 07:00';
SET TIME ZONE 'UTC';
SELECT id FROM expression_rows WHERE moment = '2024-01-01 07:00';

-- kind: parameter
-- parameters: ["a"]
SELECT $1;
-- parameters: ["1", "2"]
SELECT $1 + 1, $2::smallint + $2;
-- parameters: ["1", "2"]
-- error: 42725
SELECT $1 + $2;
-- parameters: ["1", "2"]
SELECT $1 = $2, $1 || $2;
-- parameters: ["1", "2"]
-- error: 42P18
SELECT $2::integer;
-- parameters: ["1"]
-- error: 42P18
SELECT $1 IS NULL;
-- parameters: ["1"]
-- error: 42P08
SELECT id FROM expression_rows WHERE $1 IS NULL OR id = $1;
-- parameters: ["1"]
SELECT id FROM expression_rows WHERE id = $1 OR $1 IS NULL;
-- parameters: ["1"]
-- error: 42P08
SELECT $1, id FROM expression_rows WHERE id = $1;
-- parameters: ["1"]
-- error: 42883
SELECT id FROM expression_rows WHERE id = $1 OR label = $1;
-- parameters: ["1", "10", "1.5", "0.1", "abc", "abc", "t", "2024-01-01", "2024-01-01", "done", "{a,b}"]
SELECT id FROM expression_rows WHERE small = $1 AND $2 = large AND price = $3 AND single = $4 AND code = $5 AND fixed = $6 AND flag = $7 AND day = $8 AND moment = $9 AND state = $10 AND tags = $11;
-- parameters: ["1", "2", "abc", "x", "abc"]
SELECT id FROM expression_rows WHERE small IN ($1, $2) AND code IN ($3, $4) AND code IN ($5);
-- parameters: ["{abc}", "{done,new}", "{1.5}", "{7}"]
SELECT id FROM expression_rows WHERE code = ANY ($1) AND state = ANY ($2) AND price = ANY ($3) AND large <> ALL ($4);
-- parameters: [null]
SELECT id, id = ANY ($1), id <> ALL ($1) FROM expression_rows ORDER BY id;
-- parameters: ["{1,NULL}"]
SELECT id, id = ANY ($1::bigint[]) FROM expression_rows ORDER BY id;
-- parameters: ["missing"]
-- error: 22P02
SELECT id FROM expression_rows WHERE state = $1;
-- parameters: ["0", "5", "1", "1"]
SELECT id FROM expression_rows WHERE price BETWEEN $1 AND $2 ORDER BY id LIMIT $3 OFFSET $4;
-- parameters: ["ab%"]
SELECT id FROM expression_rows WHERE label LIKE $1 ORDER BY id;
-- parameters: ["b"]
SELECT id FROM expression_rows WHERE label LIKE '%' || $1 || '%' ORDER BY id;
-- parameters: ["1", "t", "2", "x"]
SELECT coalesce(large, $1), CASE WHEN $2 THEN $3 ELSE price END, coalesce($4, code) FROM expression_rows ORDER BY id;
-- parameters: ["1 day", "2024-01-01", "3"]
SELECT moment + $1, moment - $2, $3 * INTERVAL '1 hour' FROM expression_rows WHERE id = 2;
-- parameters: ["1"]
-- error: 42725
SELECT day + $1 FROM expression_rows;
-- parameters: ["month", "1", "1.26"]
SELECT date_trunc($1, moment), round(price, $2), round($3) FROM expression_rows WHERE id = 1;
-- parameters: ["a"]
-- error: 42P18
SELECT concat($1, 'b');
-- parameters: ["a"]
SELECT jsonb_build_object('k', $1::text);
-- parameters: ["1", "abc"]
SELECT id FROM expression_rows WHERE (id, label) > ($1, $2) ORDER BY id;
-- parameters: ["1", "a"]
SELECT * FROM (VALUES ($1::integer, $2), (2, 'b')) v ORDER BY 1;
-- parameters: ["7"]
SELECT id FROM expression_rows UNION SELECT $1 ORDER BY 1;
-- parameters: ["{1,2}", "{a,b}"]
SELECT * FROM unnest($1::integer[], $2::text[]) AS t (id, label);
-- parameters: ["3"]
SELECT * FROM generate_series(1, $1);
-- parameters: ["1"]
SELECT id, sum(id) OVER (ORDER BY id ROWS $1 PRECEDING) FROM expression_rows ORDER BY id;
-- parameters: ["1"]
SELECT id FROM expression_rows ORDER BY $1, id DESC;
-- parameters: ["2"]
SELECT id % $1, count(*) FROM expression_rows GROUP BY id % $1 HAVING count(*) >= $1 ORDER BY 1;
-- parameters: ["expression_rows"]
SELECT $1::regclass::text;
-- parameters: ["1.005"]
SELECT $1::numeric(4,2), $1;
-- parameters: ["-1"]
-- error: 2201W
SELECT id FROM expression_rows LIMIT $1;
