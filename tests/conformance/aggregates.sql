-- kind: setup
DROP TABLE IF EXISTS aggregate_sales, aggregate_empty;
CREATE TABLE aggregate_sales (id integer PRIMARY KEY, shop text, code char(3), amount numeric, units smallint, sold_at timestamptz NOT NULL, sold_on date, is_paid boolean, details jsonb, wait interval);
CREATE TABLE aggregate_empty (id integer, amount numeric);
INSERT INTO aggregate_sales VALUES (1, 'a', 'x', 10, 1, '2024-01-01 10:00Z', '2024-01-01', true, '{"k":1}', '1 day'), (2, 'a', 'x ', 9.5, 2, '2024-01-02 10:00Z', '2024-01-02', false, '{"k":1.0}', '24 hours'), (3, 'b', 'y', 10, NULL, '2024-01-02 12:00Z', '2024-01-02', NULL, NULL, '2 hours'), (4, NULL, NULL, NULL, 4, '2024-01-05 00:00Z', NULL, true, '[1]', NULL), (5, 'b', 'y', -100.25, 2, '2024-02-01 00:00Z', '2024-02-01', true, '{"k":2}', '1 month'), (6, 'B', 'z', 0.5, 7, '2024-02-03 00:00Z', '2024-02-03', false, 'null', '-1 hour');

-- kind: aggregate
SELECT shop, count(*), count(amount), sum(amount), avg(amount), min(amount), max(amount), sum(units), avg(units) FROM aggregate_sales GROUP BY shop ORDER BY shop;
SELECT count(*), sum(amount), avg(id), min(id), array_agg(id), string_agg(id::text, ','), bool_and(true), json_agg(id), jsonb_object_agg(id, amount) FROM aggregate_empty;
SELECT id, count(*) FROM aggregate_empty GROUP BY id;
SELECT count(DISTINCT amount), count(DISTINCT code), count(DISTINCT wait), count(DISTINCT details), sum(DISTINCT amount), avg(DISTINCT units), count(DISTINCT (shop, code)) FROM aggregate_sales;
SELECT array_agg(DISTINCT shop), array_agg(DISTINCT shop ORDER BY shop DESC), string_agg(DISTINCT shop, '-'), string_agg(DISTINCT shop, '-' ORDER BY shop DESC) FROM aggregate_sales;
SELECT array_agg(id ORDER BY amount, id DESC), array_agg(id ORDER BY amount DESC, id), array_agg(id ORDER BY wait NULLS FIRST, id), jsonb_agg(amount ORDER BY sold_at DESC) FROM aggregate_sales;
-- error: 42P10
SELECT string_agg(DISTINCT shop, ',' ORDER BY id) FROM aggregate_sales;
SELECT min(shop), max(shop), min(code), max(sold_at), min(sold_on), max(wait), min(wait), sum(wait), every(is_paid), bool_or(is_paid) FROM aggregate_sales;
-- error: 42883
SELECT max(is_paid) FROM aggregate_sales;
-- error: 42883
SELECT sum(shop) FROM aggregate_sales;
SELECT sum(amount) FILTER (WHERE is_paid), count(*) FILTER (WHERE NOT is_paid), max(amount) FILTER (WHERE amount < 10), array_agg(id ORDER BY id) FILTER (WHERE shop = 'zz') FROM aggregate_sales;
-- error: 42804
SELECT count(*) FILTER (WHERE id) FROM aggregate_sales;
-- error: 42803
SELECT count(*) FILTER (WHERE sum(id) > 1) FROM aggregate_sales;
SELECT amount, count(*) FROM aggregate_sales GROUP BY amount ORDER BY count(*) DESC, amount DESC;
SELECT code, count(*) FROM aggregate_sales GROUP BY code ORDER BY code;
SELECT count(*) FROM aggregate_sales GROUP BY wait ORDER BY wait;
SELECT count(*) FROM aggregate_sales GROUP BY details ORDER BY details;
SELECT upper(shop) AS label, sum(units) FROM aggregate_sales GROUP BY label ORDER BY label DESC;
SELECT upper(shop) AS shop, sum(units) FROM aggregate_sales GROUP BY shop ORDER BY shop, 2;
SELECT upper(shop) || '!', sum(units) FROM aggregate_sales GROUP BY upper(shop) ORDER BY upper(shop);
-- error: 42803
SELECT shop FROM aggregate_sales GROUP BY upper(shop);
-- error: 42803
SELECT units + 1 + id FROM aggregate_sales GROUP BY units + 1;
SELECT date_trunc('month', sold_at)::date AS month, sum(amount) FROM aggregate_sales GROUP BY date_trunc('month', sold_at) ORDER BY month;
SELECT CASE WHEN amount > 5 THEN 'large' ELSE 'small' END, count(*) FROM aggregate_sales GROUP BY CASE WHEN amount > 5 THEN 'large' ELSE 'small' END ORDER BY 1;
SELECT amount > 5 AS is_large, shop IS NULL, count(*) FROM aggregate_sales GROUP BY 1, 2 ORDER BY 1, 2;
SELECT id, shop, amount FROM aggregate_sales GROUP BY id HAVING units > 2 ORDER BY sold_at;
-- error: 42803
SELECT id, amount FROM aggregate_empty GROUP BY id;
-- error: 42803
SELECT shop FROM aggregate_sales GROUP BY shop ORDER BY amount;
-- error: 42803
SELECT shop FROM aggregate_sales GROUP BY shop HAVING amount > 1;
-- error: 42703
SELECT shop, sum(amount) AS total FROM aggregate_sales GROUP BY shop HAVING total > 1;
-- error: 42703
SELECT shop, sum(amount) AS total FROM aggregate_sales GROUP BY shop ORDER BY total + 1;
-- error: 42703
SELECT amount AS total FROM aggregate_sales WHERE total > 1;
-- error: 42803
SELECT shop FROM aggregate_sales WHERE sum(amount) > 1 GROUP BY shop;
-- error: 42803
SELECT sum(count(*)) FROM aggregate_sales;
-- error: 42803
SELECT count(*) FROM aggregate_sales GROUP BY 1;
-- error: 42P10
SELECT count(*) FROM aggregate_sales GROUP BY 2;
-- error: 42601
SELECT count(*) FROM aggregate_sales GROUP BY 'a';
-- error: 42803
SELECT id, count(*) FROM aggregate_sales;
-- error: 42803
SELECT * FROM aggregate_sales GROUP BY shop;
SELECT 7 AS constant, count(*) FROM aggregate_sales GROUP BY 1;
SELECT 7 AS constant, count(*) FROM aggregate_empty GROUP BY 1;
SELECT 'all' FROM aggregate_sales HAVING count(*) > 2;
SELECT 'none' FROM aggregate_sales HAVING count(*) > 20;
SELECT 1 FROM aggregate_empty HAVING true;
SELECT 1 FROM aggregate_sales ORDER BY count(*);
SELECT count(*), sum(1), max('a'), count(NULL);
SELECT count(*) WHERE false;
SELECT shop FROM aggregate_sales GROUP BY shop HAVING sum(amount) > 9 OR max(amount) = 10.0 ORDER BY sum(amount) DESC;
SELECT shop, round(100.0 * count(*) FILTER (WHERE is_paid) / count(*), 1), sum(amount) / nullif(sum(units), 0) FROM aggregate_sales GROUP BY shop ORDER BY 1;
SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY amount), percentile_disc(0.25) WITHIN GROUP (ORDER BY amount DESC), mode() WITHIN GROUP (ORDER BY units) FROM aggregate_sales;
SELECT stddev(amount), var_pop(units), bit_or(units) FROM aggregate_sales;
SELECT jsonb_object_agg(shop, total ORDER BY shop) FROM (SELECT shop, sum(amount) AS total FROM aggregate_sales WHERE shop IS NOT NULL GROUP BY shop) t;
-- error: 42883
SELECT count(DISTINCT shop, code) FROM aggregate_sales;
-- error: 42809
SELECT upper(DISTINCT shop) FROM aggregate_sales;
-- error: 42883
SELECT sum(*) FROM aggregate_sales;
-- error: 42809
SELECT count() FROM aggregate_sales;
SELECT shop, code, count(*) FROM aggregate_sales GROUP BY (shop, code) ORDER BY 1, 2;
-- error: 42883
SELECT details::json FROM aggregate_sales GROUP BY 1;

-- kind: distinct
SELECT DISTINCT amount FROM aggregate_sales ORDER BY amount DESC;
SELECT DISTINCT code, shop FROM aggregate_sales ORDER BY 1, 2;
SELECT count(*) FROM (SELECT DISTINCT amount * units * 0, wait > '0' FROM aggregate_sales) d;
-- error: 42P10
SELECT DISTINCT shop FROM aggregate_sales ORDER BY id;
SELECT DISTINCT upper(shop) FROM aggregate_sales ORDER BY upper(shop) LIMIT 1 OFFSET 1;
SELECT DISTINCT count(*) FROM aggregate_sales GROUP BY shop ORDER BY 1;
SELECT DISTINCT 'a', NULL FROM aggregate_sales;
-- error: 42883
SELECT DISTINCT details::json FROM aggregate_sales;
SELECT DISTINCT ON (shop) * FROM aggregate_sales ORDER BY shop DESC, amount;
SELECT DISTINCT ON (shop) id FROM aggregate_sales ORDER BY shop, units DESC LIMIT 2 OFFSET 1;
SELECT DISTINCT ON (upper(shop), is_paid) id FROM aggregate_sales ORDER BY is_paid, upper(shop), id DESC;
SELECT DISTINCT ON (1) sold_on, id FROM aggregate_sales ORDER BY 1, 2 DESC;
SELECT DISTINCT ON (shop) shop FROM aggregate_sales;
-- error: 42P10
SELECT DISTINCT ON (shop) id FROM aggregate_sales ORDER BY id;
SELECT DISTINCT ON (shop) shop, is_paid, sum(units) FROM aggregate_sales GROUP BY shop, is_paid ORDER BY shop, sum(units) DESC;
SELECT DISTINCT ON (shop) shop, sum(amount) OVER (PARTITION BY shop ORDER BY id) FROM aggregate_sales ORDER BY shop, id DESC;
SELECT * FROM (SELECT DISTINCT ON (shop) shop, id FROM aggregate_sales ORDER BY shop, id DESC) latest WHERE id < 5 ORDER BY id;

-- kind: ordering
SELECT id FROM aggregate_sales ORDER BY shop DESC NULLS LAST, amount NULLS FIRST;
SELECT id FROM aggregate_sales ORDER BY amount + 0, id;
SELECT id FROM aggregate_sales ORDER BY coalesce(amount, 5) DESC, id;
SELECT id FROM aggregate_sales ORDER BY amount::text, id;
SELECT id FROM aggregate_sales ORDER BY CASE WHEN amount > 5 THEN shop ELSE '10' END, id;
SELECT id FROM aggregate_sales ORDER BY is_paid DESC, (shop, amount), id;
SELECT id AS amount, amount AS id FROM aggregate_sales ORDER BY id, amount;
SELECT -id AS id FROM aggregate_sales ORDER BY id + 0;
-- error: 42702
SELECT id AS a, units AS a FROM aggregate_sales ORDER BY a;
SELECT id, id FROM aggregate_sales ORDER BY id DESC LIMIT 1;
-- error: 42P10
SELECT id FROM aggregate_sales ORDER BY 0;
-- error: 42601
SELECT id FROM aggregate_sales ORDER BY NULL;
SELECT id FROM aggregate_sales ORDER BY 1 + 1, id DESC;
SELECT 5, id FROM aggregate_sales ORDER BY 1, 2 DESC;
-- error: 42883
SELECT id FROM aggregate_sales ORDER BY details::json;
SELECT id FROM aggregate_sales ORDER BY id FETCH FIRST 2 ROWS ONLY;
SELECT id FROM aggregate_sales ORDER BY id OFFSET 4 ROWS FETCH NEXT ROW ONLY;
SELECT id FROM aggregate_sales ORDER BY id LIMIT ALL OFFSET NULL;
SELECT id FROM aggregate_sales ORDER BY id LIMIT 1.5 OFFSET '1';
SELECT id FROM aggregate_sales ORDER BY id LIMIT 0;
-- error: 2201X
SELECT id FROM aggregate_sales OFFSET -1;
-- error: 42P10
SELECT id FROM aggregate_sales LIMIT id;
-- error: 42804
SELECT id FROM aggregate_sales LIMIT true;
SELECT bool_and(r >= previous) FROM (SELECT r, lag(r) OVER () AS previous FROM (SELECT random() AS r FROM generate_series(1, 50) ORDER BY r) sorted) pairs;

-- kind: window
SELECT id, row_number() OVER w, rank() OVER w, dense_rank() OVER w, percent_rank() OVER w, cume_dist() OVER w, ntile(4) OVER w FROM aggregate_sales WINDOW w AS (ORDER BY amount DESC, id) ORDER BY id;
SELECT id, rank() OVER (ORDER BY amount), rank() OVER (ORDER BY wait NULLS FIRST), count(*) OVER (PARTITION BY code) FROM aggregate_sales ORDER BY id;
SELECT id, sum(amount) OVER (), avg(units) OVER (PARTITION BY shop), sum(amount) OVER (ORDER BY sold_on) FROM aggregate_sales ORDER BY id;
SELECT id, sum(amount) OVER (ORDER BY id ROWS 1 PRECEDING), avg(amount) OVER (ORDER BY id ROWS BETWEEN 1 PRECEDING AND 1 FOLLOWING), max(amount) OVER (ORDER BY id ROWS BETWEEN 2 PRECEDING AND 1 PRECEDING), min(amount) OVER (ORDER BY id ROWS BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING) FROM aggregate_sales ORDER BY id;
SELECT id, array_agg(id) OVER (ORDER BY id ROWS BETWEEN 1 FOLLOWING AND 2 FOLLOWING), array_agg(id) OVER (ORDER BY id ROWS BETWEEN 3 PRECEDING AND 2 PRECEDING), array_agg(id) OVER (ORDER BY id ROWS BETWEEN 2 FOLLOWING AND 1 FOLLOWING), array_agg(id) OVER (ORDER BY id ROWS BETWEEN UNBOUNDED PRECEDING AND 1 PRECEDING) FROM aggregate_sales ORDER BY id;
SELECT id, sum(id) OVER (ORDER BY units RANGE BETWEEN 1 PRECEDING AND 2 FOLLOWING), sum(id) OVER (ORDER BY units DESC RANGE 2 PRECEDING), sum(id) OVER (ORDER BY amount GROUPS BETWEEN 1 PRECEDING AND CURRENT ROW) FROM aggregate_sales ORDER BY id;
SELECT id, sum(id) OVER (ORDER BY sold_at RANGE BETWEEN INTERVAL '3 days' PRECEDING AND CURRENT ROW), count(*) OVER (ORDER BY sold_on RANGE BETWEEN '1 day' PRECEDING AND '1 day' FOLLOWING) FROM aggregate_sales ORDER BY id;
SELECT id, sum(id) OVER (ORDER BY amount ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING EXCLUDE CURRENT ROW), sum(id) OVER (ORDER BY amount RANGE BETWEEN UNBOUNDED PRECEDING AND CURRENT ROW EXCLUDE GROUP), sum(id) OVER (ORDER BY amount RANGE CURRENT ROW EXCLUDE TIES) FROM aggregate_sales ORDER BY id;
SELECT id, lag(amount) OVER w, lead(amount, 2) OVER w, lag(amount, 1, 0) OVER w, lag(shop, 1, 'none') OVER w, amount - lag(amount) OVER w, lag(id, 0) OVER w FROM aggregate_sales WINDOW w AS (ORDER BY id) ORDER BY id;
SELECT id, lag(id, -1) OVER w, lead(id, -2) OVER w, lag(id, -3, 0) OVER w, lag(id, NULL) OVER w, lead(id, units) OVER w, lag(id, NULL, 0) OVER w FROM aggregate_sales WINDOW w AS (ORDER BY id) ORDER BY id;
SELECT id, first_value(amount) OVER w, last_value(amount) OVER w, nth_value(amount, 2) OVER w, last_value(id) OVER (w ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING) FROM aggregate_sales WINDOW w AS (PARTITION BY shop ORDER BY id) ORDER BY id;
SELECT id, sum(units) OVER (p ORDER BY id), count(*) FILTER (WHERE is_paid) OVER p, sum(amount) FILTER (WHERE is_paid) OVER (ORDER BY id ROWS 2 PRECEDING) FROM aggregate_sales WINDOW p AS (PARTITION BY shop) ORDER BY id;
SELECT shop, sum(amount), sum(sum(amount)) OVER (ORDER BY shop), rank() OVER (ORDER BY count(*) DESC, shop), round(100 * sum(units) / sum(sum(units)) OVER (), 2) FROM aggregate_sales GROUP BY shop ORDER BY shop;
SELECT sum(count(*)) OVER () FROM aggregate_sales;
SELECT rank() OVER (ORDER BY count(*)) FROM aggregate_sales;
SELECT id FROM aggregate_sales ORDER BY row_number() OVER (ORDER BY amount DESC NULLS LAST, id) LIMIT 3;
SELECT id FROM (SELECT id, row_number() OVER (PARTITION BY shop ORDER BY amount DESC) AS position FROM aggregate_sales) ranked WHERE position = 1 AND id > 1 ORDER BY id;
SELECT id, total FROM (SELECT id, code, sum(id) OVER (PARTITION BY code) AS total FROM aggregate_sales) t WHERE code::text LIKE 'x' OR id = 5 ORDER BY id;
SELECT DISTINCT shop, count(*) OVER (PARTITION BY shop) FROM aggregate_sales ORDER BY 1;
SELECT id, count(*) OVER () FROM aggregate_sales WHERE id > 1 ORDER BY id LIMIT 2;
SELECT id, string_agg(shop, ',') OVER (ORDER BY id), bool_and(is_paid) OVER (ORDER BY id ROWS 1 PRECEDING), row_number() OVER (ORDER BY 1, id DESC) FROM aggregate_sales ORDER BY id;
SELECT id, (SELECT count(*) FROM aggregate_sales i WHERE i.shop = o.shop) + rank() OVER (ORDER BY id) FROM aggregate_sales o ORDER BY id;
SELECT id, (SELECT max(n) FROM (SELECT row_number() OVER () AS n FROM aggregate_sales i WHERE i.id <= o.id) t) FROM aggregate_sales o ORDER BY id;
-- error: 42P20
SELECT id FROM aggregate_sales WHERE row_number() OVER () = 1;
-- error: 42809
SELECT rank() FROM aggregate_sales;
-- error: 42809
SELECT upper(shop) OVER () FROM aggregate_sales;
-- error: 42803
SELECT sum(rank() OVER ()) FROM aggregate_sales;
-- error: 42P20
SELECT sum(rank() OVER ()) OVER () FROM aggregate_sales;
-- error: 42704
SELECT rank() OVER missing FROM aggregate_sales;
-- error: 42P20
SELECT rank() OVER (w ORDER BY id) FROM aggregate_sales WINDOW w AS (ORDER BY shop);
-- error: 42803
SELECT shop, sum(amount) OVER () FROM aggregate_sales GROUP BY shop;
-- error: 22014
SELECT ntile(0) OVER () FROM aggregate_sales;
-- error: 22016
SELECT nth_value(id, 0) OVER () FROM aggregate_sales;
-- error: 22013
SELECT sum(id) OVER (ROWS -1 PRECEDING) FROM aggregate_sales;
-- error: 22004
SELECT sum(id) OVER (ROWS NULL PRECEDING) FROM aggregate_sales;
-- error: 42P20
SELECT sum(id) OVER (ORDER BY id, units RANGE 1 PRECEDING) FROM aggregate_sales;
SELECT sum(id) OVER () FROM aggregate_empty;

-- kind: set_function
SELECT * FROM generate_series(1, 10, 4);
SELECT g, g.g FROM generate_series(3, 1, -1) g;
SELECT * FROM generate_series(1, NULL);
-- error: 22023
SELECT * FROM generate_series(1, 3, 0);
SELECT * FROM generate_series(1.5, 3) WITH ORDINALITY AS t (value);
SELECT day::date, count(s.id), coalesce(sum(s.amount), 0) FROM generate_series(DATE '2024-01-01', DATE '2024-01-04', INTERVAL '1 day') day LEFT JOIN aggregate_sales s ON s.sold_on = day::date GROUP BY day ORDER BY day;
SELECT id, n FROM aggregate_sales, generate_series(1, units) n WHERE id < 4 ORDER BY 1, 2;
SELECT id, n FROM aggregate_sales LEFT JOIN generate_series(2, units) n ON n < 4 ORDER BY 1, 2;
SELECT a, b FROM generate_series(1, 3) a, generate_series(a, 3) b ORDER BY 1, 2;
SELECT a, b FROM generate_series(1, 2) a FULL JOIN generate_series(2, 3) b ON a = b ORDER BY 1, 2;
SELECT s.id, n FROM aggregate_sales s RIGHT JOIN generate_series(6, 7) n ON n = s.id ORDER BY 2;
SELECT n FROM generate_series(1, 5) n WHERE n = 2 OR n = 4 ORDER BY n;
SELECT * FROM unnest(ARRAY['b', NULL, 'a']) WITH ORDINALITY ORDER BY 1;
SELECT * FROM unnest(ARRAY[1, 2, 3], '{1.50,2}'::numeric[]);
SELECT id, position FROM aggregate_sales JOIN unnest(ARRAY[5, 1]) WITH ORDINALITY AS requested (id, position) USING (id) ORDER BY position;
SELECT id, key, value FROM aggregate_sales, jsonb_each(details) WHERE id IN (1, 5) ORDER BY 1;
SELECT e, e.value, e ->> 'a' FROM jsonb_array_elements('[{"a":1},{"a":"x"}]') e;
SELECT * FROM jsonb_each_text('{"a":1,"b":null}') AS t (k);
SELECT * FROM now() AS t WHERE false;
SELECT id, label FROM aggregate_sales, upper(shop) AS label WHERE id < 3 ORDER BY 1;
SELECT generate_series(1, 3);
SELECT generate_series(1, 3) * 2 AS doubled, 'a' ORDER BY 1 DESC LIMIT 2;
SELECT generate_series(1, 3), generate_series(1, 2), unnest(ARRAY['a']);
SELECT id, generate_series(1, units) FROM aggregate_sales WHERE id < 4 ORDER BY id DESC;
SELECT id, generate_series(1, 2) FROM aggregate_sales ORDER BY id DESC LIMIT 3;
SELECT generate_series(1, generate_series(1, 3));
SELECT DISTINCT unnest(ARRAY[shop, 'q']) FROM aggregate_sales ORDER BY 1;
SELECT unnest(array_agg(id ORDER BY id)) FROM aggregate_sales WHERE id < 3;
SELECT shop, generate_series(1, count(*)) FROM aggregate_sales GROUP BY shop ORDER BY 1, 2;
SELECT unnest(ARRAY[shop, 'q']) AS tag, count(*) FROM aggregate_sales GROUP BY 1 ORDER BY 1;
SELECT jsonb_object_keys(details) FROM aggregate_sales WHERE jsonb_typeof(details) = 'object';
SELECT (jsonb_each('{"a":1}')).key, jsonb_each('{"a":1}');
SELECT id FROM aggregate_sales WHERE id IN (SELECT unnest(ARRAY[1, 2])) ORDER BY 1;
SELECT id, (SELECT sum(n) FROM generate_series(1, id) n), ARRAY(SELECT generate_series(1, units)) FROM aggregate_sales ORDER BY 1;
SELECT count(*), count(DISTINCT u) FROM (SELECT generate_series(1, 4), gen_random_uuid() AS u) t;
SELECT * FROM regexp_split_to_table('a,b', ',');
SELECT regexp_matches('ab ab', '(a)(b)', 'g');
-- error: 42803
SELECT percentile_cont(n / 10.0) WITHIN GROUP (ORDER BY n) FROM generate_series(1, 9) n;
SELECT k, percentile_disc(k / 2.0) WITHIN GROUP (ORDER BY n) FROM generate_series(0, 2) k, generate_series(1, 9) n GROUP BY k ORDER BY 1;
