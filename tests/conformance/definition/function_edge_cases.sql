-- kind: setup
CREATE EXTENSION citext;
CREATE DOMAIN rate AS numeric(5, 1) CHECK (VALUE >= 0);
CREATE DOMAIN object_id AS oid;
CREATE TABLE items (id int PRIMARY KEY, name citext, rate rate, quantity int, details jsonb, note json);
INSERT INTO items VALUES (1, 'A', 1, 10, '{}', '{}'), (2, 'a', 1, 20, '{"tags": []}', '[1]'), (3, 'b', 1, 30, NULL, NULL);
CREATE TABLE outbox (transaction_id xid8, source_id oid, owner_id object_id, source_ids oid[], amount bigint);
INSERT INTO outbox VALUES ('9007199254740993', 42, 43, '{1,NULL}', 7);

-- kind: arrays of rows
SELECT (SELECT count(*) FROM unnest((SELECT array_agg(i) FROM items i)) WHERE id = 1) FROM items ORDER BY id;
SELECT * FROM unnest(ARRAY(SELECT o FROM outbox o));
SELECT u.id, u.ordinality FROM items i, unnest(ARRAY[i, NULL]) WITH ORDINALITY u ORDER BY 1, 2;
SELECT to_jsonb(u) FROM (SELECT array_agg(i) AS elements FROM items i) s, unnest(elements) u ORDER BY id;
WITH batch AS (SELECT array_agg(i ORDER BY id) AS elements FROM items i)
    SELECT id, quantity FROM batch, unnest(elements[1:2] || elements[3:3]) ORDER BY id;
SELECT id FROM unnest(coalesce((SELECT array_agg(i) FROM items i WHERE id > 2), NULL)) u;
CREATE FUNCTION list_elements(anyarray) RETURNS SETOF anyelement LANGUAGE sql AS 'SELECT unnest($1)';
CREATE FUNCTION get_first(anyarray) RETURNS anyelement LANGUAGE plpgsql AS 'BEGIN RETURN $1[1]; END';
CREATE FUNCTION add_element(anyarray, anyelement) RETURNS anyarray LANGUAGE sql AS 'SELECT $1 || $2';
SELECT (SELECT count(*) FROM list_elements(ARRAY(SELECT i FROM items i)) WHERE id = 1) FROM items;
SELECT list_elements(ARRAY[o])::text, get_first(ARRAY[o])::text, add_element(ARRAY[o], o)::text FROM outbox o;
SELECT amount FROM get_first(ARRAY(SELECT o FROM outbox o));
SELECT id FROM unnest(add_element(ARRAY(SELECT i FROM items i WHERE id = 1), (SELECT i FROM items i WHERE id = 3))) ORDER BY id;
SELECT u.amount FROM outbox o, add_element(ARRAY[o], o) elements, unnest(elements) u;
SELECT id FROM unnest(trim_array(ARRAY(SELECT i FROM items i ORDER BY id), 1)) ORDER BY id;
WITH RECURSIVE paths (last_id, path) AS (
    SELECT id, ARRAY[i] FROM items i WHERE id = 1
    UNION ALL
    SELECT id, path || i FROM paths, items i WHERE id = (SELECT max(id) + 1 FROM unnest(path))
) SELECT last_id, id, quantity FROM paths, unnest(path) ORDER BY 1, 2;
CREATE FUNCTION return_elements(anyarray) RETURNS SETOF anyelement LANGUAGE plpgsql AS 'BEGIN RETURN QUERY SELECT * FROM unnest($1); END';
SELECT id, quantity FROM return_elements(ARRAY(SELECT i FROM items i)) ORDER BY id;
CREATE VIEW listed_items AS SELECT u.id, e.quantity, (get_first(ARRAY[i])).id AS first_id
    FROM items i, unnest(ARRAY[i]) u, list_elements(ARRAY[i]) e;
SELECT * FROM listed_items ORDER BY id;

-- kind: citext patterns
SELECT id, 'a' ~ name, 'a' !~ name, 'a' LIKE name, 'a' NOT LIKE name, 'a'::text ~ name, 'a'::varchar LIKE name FROM items ORDER BY id;
SELECT 'a' LIKE ANY (ARRAY['A'::citext]), 'a' ~ ANY (SELECT name FROM items WHERE id = 1), 'a' SIMILAR TO 'A'::citext;

-- kind: object names
SELECT ARRAY['outbox'::regclass, NULL]::text, ARRAY['int8'::regtype]::varchar, ARRAY['public'::regnamespace]::text;
CREATE TABLE runs (table_names text);
INSERT INTO runs VALUES (ARRAY['runs'::regclass]) RETURNING table_names;

-- kind: default of lag
SELECT lag(rate, 1, '2.26') OVER (ORDER BY id), lead(rate, 1, 2.26) OVER (ORDER BY id), lag('2.26', 0, rate) OVER () FROM items ORDER BY id;
SELECT pg_typeof(lag(rate, 1, NULL) OVER ()) FROM items;
-- error: 23514
SELECT lead(rate, 1, '-1') OVER (ORDER BY id) FROM items;

-- kind: date templates
SELECT to_date('2030 03 087', 'YYYY MM DDD'), to_date('2030 05 087', 'YYYY DD DDD'), to_date('2030 04 087', 'YYYY MM DDD');
SELECT to_date('2030 04 05 087', 'YYYY MM DD DDD'), to_date('2028 366', 'YYYY DDD'), to_date('2030 01 01 087', 'YYYY MM DD DDD');
-- error: 22008
SELECT to_date('2030 02 090', 'YYYY MM DDD');
-- error: 22007
SELECT to_date('087', 'DDD');
SET TimeZone = 'Asia/Kolkata';
SELECT to_char(timestamptz '2030-01-01', 'FMOF OF');
SET TimeZone = 'UTC';
SELECT to_char(timestamptz '2030-01-01', 'FMOF OF');

-- kind: grouping sets
SELECT i::text, quantity FROM items i GROUP BY id, ROLLUP (quantity) ORDER BY id, quantity;
SELECT to_jsonb(i), count(i), grouping(rate, quantity) FROM items i WHERE id = 1 GROUP BY id, CUBE (rate, quantity) ORDER BY 3;
SELECT i::text FROM generate_series(3, 4) n LEFT JOIN items i ON id = n GROUP BY id, ROLLUP (quantity) ORDER BY 1;
SELECT i IS NOT NULL FROM items i WHERE id = 1 GROUP BY id, ROLLUP (quantity);
CREATE TABLE audits (id int PRIMARY KEY, table_id regclass, code varchar(9));
INSERT INTO audits VALUES (1, 'items', 'a');
SELECT to_json(a) FROM audits a GROUP BY id, ROLLUP (code);
SELECT code, code::text, (SELECT code) FROM audits GROUP BY id, ROLLUP (code::text);
SELECT count(i) FROM items i GROUP BY ROLLUP (rate) ORDER BY 1;
SELECT quantity FROM items WHERE id = 1 GROUP BY ROLLUP (quantity, quantity::numeric) UNION ALL SELECT 1.5 ORDER BY 1;
SELECT quantity, '1' FROM items WHERE id = 1 GROUP BY ROLLUP (quantity, quantity::numeric) UNION ALL SELECT 1.5, 2 ORDER BY 1;
SELECT count(*) FROM unnest(ARRAY[10.0]) n WHERE n IN (SELECT quantity FROM items GROUP BY GROUPING SETS (quantity, quantity::numeric) HAVING grouping(quantity) = 0);

-- kind: groups that never match
SELECT regexp_match('INV7', '^([A-Z]+)(\d){0}'), substring('INV7' FROM 'INV(\d){0}'), regexp_match('ab', '(x){0}(a)((b)){0,0}');
SELECT regexp_matches('a1a2', 'a(\d){0}', 'g');
SELECT regexp_replace('ab', '(x){0}(a)(y){0}', '<\1\2\3>');

-- kind: signs and constant keys
SELECT to_char(0.5, 'S.9'), to_char(-0.5, 'S.99'), to_char(0.5, 'S9.9');
-- error: 42601
SELECT 1 ORDER BY ('a');
-- error: 42601
SELECT 1 ORDER BY 1, (('a'));

-- kind: JSON
SELECT a[1] IS NULL, a[2], b[1] IS NULL FROM jsonb_to_record('{"a": [null, "null"], "b": [null]}') AS r (a jsonb[], b json[]);
SELECT a[1] IS NULL FROM json_to_recordset('[{"a": [null]}, {"a": [{"b": null}]}]') AS r (a jsonb[]);
SELECT row_to_json(o), to_jsonb(o), to_json(ROW(ROW(source_id), transaction_id)) FROM outbox o;
SELECT to_json(transaction_id), to_jsonb(ARRAY[transaction_id]), json_build_object('id', transaction_id, 'owner', owner_id) FROM outbox;
SELECT jsonb_agg(transaction_id), jsonb_agg(o), jsonb_object_agg(amount, transaction_id) FROM outbox o;
SELECT to_json('1 2'::oidvector), to_json('1 2'::int2vector), to_json(ROW('1 2'::oidvector, '3'::int2vector));
SELECT path, target @? path::jsonpath FROM (VALUES (jsonb '["fee", 25]')) t (target),
    unnest(ARRAY['-$[*]', '+$[0]', 'strict -$[*]', '(-$[*]).abs()', '$ ? (exists(-$[*]))', '- -$[*]']) path;
-- error: 2203B
SELECT jsonb_path_query_first('["fee", 25]', '-$[*]');
UPDATE items SET details['labels'][-1][-3]['a'] = '2' WHERE id = 1 RETURNING details;
UPDATE items SET details['tags'][1]['-2'] = '2' WHERE id = 2 RETURNING details;
-- error: 22023
UPDATE items SET details['tags'][-3] = '2' WHERE id = 2;
-- error: 22023
UPDATE items SET details[-1] = '2' WHERE id = 3;
