-- Valid statements of PostgreSQL's regression tests and of drivers, and small differences in answers.

-- kind: labels
DO $$ BEGIN <<outer>> LOOP <<inner>> LOOP EXIT outer; END LOOP inner; END LOOP outer; END $$;
CREATE FUNCTION count_steps() RETURNS int LANGUAGE plpgsql AS $$ <<table>> DECLARE total int := 0; BEGIN <<outer>> FOR a IN 1..3 LOOP FOR b IN 1..3 LOOP CONTINUE outer WHEN b = 2; total := total + 1; END LOOP; END LOOP; RETURN total; END table $$;
SELECT count_steps();
-- error: 42601
DO $$ BEGIN <<when>> LOOP EXIT; END LOOP; END $$;

-- kind: partition key types
CREATE DOMAIN region_code AS text;
CREATE TYPE shop_size AS ENUM ('small');
CREATE TABLE shops (region region_code, size shop_size) PARTITION BY LIST (region);
CREATE TABLE north_shops PARTITION OF shops FOR VALUES IN ('north') PARTITION BY LIST (size);
CREATE TABLE small_shops PARTITION OF north_shops DEFAULT;
-- error: 2BP01
DROP DOMAIN region_code;
-- error: 42P16
ALTER TABLE shops DROP size CASCADE;
DROP TYPE shop_size CASCADE;
SELECT relname FROM pg_class WHERE relname LIKE '%shops';
DROP DOMAIN region_code CASCADE;
SELECT relname FROM pg_class WHERE relname LIKE '%shops';

-- kind: constant having
SELECT 'total' FROM (VALUES (0), (5)) AS line (quantity) WHERE 10 / quantity > 1 HAVING true;
SELECT 'total' FROM (VALUES (0), (5)) AS line (quantity) WHERE 10 / quantity > 1 HAVING false;
SELECT 'total' FROM (VALUES (2), (5)) AS line (quantity) HAVING count(*) = 2;
SELECT 'total' FROM (VALUES (2), (5)) AS line (quantity) GROUP BY () ORDER BY count(*);

-- kind: policy of a role that drops what it owns
CREATE ROLE uncommon_intern;
CREATE TABLE memos (id int);
CREATE POLICY by_intern ON memos TO uncommon_intern USING (true);
SET ROLE uncommon_intern;
DROP OWNED BY uncommon_intern;
RESET ROLE;
SELECT count(*) FROM pg_policies;
DROP OWNED BY uncommon_intern;
SELECT count(*) FROM pg_policies;
DROP ROLE uncommon_intern;

-- kind: storage options
CREATE TABLE invoices (id int, tags text[]);
CREATE INDEX ON invoices USING gin (tags) WITH (gin_pending_list_limit = 512);
ALTER TABLE invoices ALTER tags SET COMPRESSION default;
SELECT has_table_privilege('invoices', 'SELECT, RULE'), has_table_privilege('invoices', 'RULE');
SELECT current_setting('max_discount', true);

-- kind: procedure modes
CREATE PROCEDURE close_day(day int, shop int) LANGUAGE sql AS 'SELECT 1';
CREATE PROCEDURE close_day(OUT total int, shop int) LANGUAGE sql AS 'SELECT 1';
-- error: 42725
DROP PROCEDURE close_day(int, int);
DROP PROCEDURE close_day(day IN int, int);
-- error: 42883
DROP PROCEDURE close_day(IN int, IN int);
DROP PROCEDURE close_day(int, int);

-- kind: quoted key
CREATE TABLE orders ("orderId" int UNIQUE, span int4range, "user" int, EXCLUDE USING gist (span WITH &&), UNIQUE ("user") DEFERRABLE);
INSERT INTO orders VALUES (1, NULL, 1);
CREATE FUNCTION get_detail(statement text) RETURNS text LANGUAGE plpgsql AS $$ DECLARE detail text; BEGIN EXECUTE statement; RETURN NULL; EXCEPTION WHEN OTHERS THEN GET STACKED DIAGNOSTICS detail = PG_EXCEPTION_DETAIL; RETURN detail; END $$;
SELECT get_detail('INSERT INTO orders VALUES (1, NULL, 2)'), get_detail('INSERT INTO orders VALUES (2, NULL, 1)');

-- kind: repeated json keys
SELECT body #> '{a,b}', body #>> '{a,c}', json_extract_path(body, 'a', 'b'), json_extract_path_text(body, 'a', 'b'), body -> 'a' -> 'b' FROM (VALUES ('{"a": {"b": 1, "c": 3}, "a": {"c": 2}}'::json)) AS event (body);

-- kind: arrays of domains
CREATE DOMAIN price AS numeric(5, 2);
CREATE TABLE products (amount price);
INSERT INTO products VALUES (1.01);
SELECT array_append(ARRAY[amount], '1.005')::text, array_prepend('2', ARRAY[amount])::text, array_position(ARRAY[amount], '1.005'), array_cat(ARRAY[amount], '{1.005}')::text FROM products;
SELECT (ARRAY[amount] || '{1.005}')::text, ARRAY[amount] @> '{1.005}', ARRAY[amount] = '{1.005}', '1.005' = ANY (ARRAY[amount]) FROM products;
SELECT array_remove(array_agg(amount), '1.005')::text FROM products;
SELECT array_append(ARRAY[amount], 1.005)::text, array_append(ARRAY[amount, 1], '1.005')::text FROM products;

-- kind: domain that is not validated
CREATE DOMAIN cents AS int;
CREATE TABLE refunds (amount cents);
INSERT INTO refunds VALUES (-1);
ALTER DOMAIN cents ADD CHECK (VALUE >= 0) NOT VALID;
CREATE TABLE old_refunds AS SELECT amount FROM refunds;
CREATE MATERIALIZED VIEW stored_refunds AS SELECT amount FROM refunds;
-- error: 23514
INSERT INTO old_refunds VALUES (-2);
-- error: 23514
CREATE TABLE new_refunds AS SELECT (amount + 0)::cents FROM refunds;

-- kind: array of rows in a record variable
CREATE TABLE payments (id int, amount int);
INSERT INTO payments VALUES (1, 5);
CREATE FUNCTION get_row_text() RETURNS text LANGUAGE plpgsql AS $$ DECLARE batch record; item record; BEGIN SELECT array_agg(payments) AS items INTO batch FROM payments; SELECT * INTO item FROM unnest(batch.items); RETURN item::text || item.amount; END $$;
SELECT get_row_text();

-- kind: table of a running loop
CREATE TABLE jobs AS SELECT 1 AS id;
CREATE TABLE results (id int);
-- error: 55006
DO $$ DECLARE job record; BEGIN FOR job IN SELECT * FROM jobs LOOP TRUNCATE jobs; END LOOP; END $$;
DO $$ DECLARE job record; BEGIN FOR job IN SELECT * FROM jobs LOOP TRUNCATE results; END LOOP; TRUNCATE jobs; END $$;
