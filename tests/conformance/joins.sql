-- kind: setup
DROP TABLE IF EXISTS join_people, join_orders, join_items, join_rates CASCADE;
CREATE TABLE join_people (id integer PRIMARY KEY, name text NOT NULL, region varchar(4), manager_id integer);
CREATE TABLE join_orders (order_id bigint PRIMARY KEY, id bigint, amount numeric(10,2), currency char(3), placed_on date NOT NULL);
CREATE TABLE join_items (order_id integer NOT NULL, line smallint NOT NULL, sku text, quantity integer, PRIMARY KEY (order_id, line));
CREATE TABLE join_rates (currency text, rate numeric, amount numeric);
INSERT INTO join_people VALUES (1, 'Ada', 'eu', NULL), (2, 'Ben', NULL, 1), (3, 'Cy', 'us', 1), (4, 'Di', 'eu', 3);
INSERT INTO join_orders VALUES (10, 1, 9.50, 'EUR', '2024-01-05'), (11, 1, 100, 'US', '2024-01-06'), (12, 2, NULL, NULL, '2024-02-01'), (13, NULL, 10, 'EUR', '2024-02-01'), (14, 9, 10.00, 'GBP', '2024-03-01');
INSERT INTO join_items VALUES (10, 1, 'a', 2), (10, 2, 'b', NULL), (11, 1, 'a', 5), (15, 1, NULL, 1);
INSERT INTO join_rates VALUES ('EUR', 1, 10), ('US', 0.9, 9.5), ('JPY', 0.006, 100.000), (NULL, 0, NULL);

-- kind: join
SELECT * FROM join_people JOIN join_orders USING (id) ORDER BY order_id;
SELECT * FROM join_people LEFT JOIN join_orders USING (id) ORDER BY id, order_id;
SELECT * FROM join_people RIGHT JOIN join_orders USING (id) ORDER BY order_id;
SELECT * FROM join_people FULL JOIN join_orders USING (id) ORDER BY id, order_id;
SELECT * FROM join_orders NATURAL JOIN join_items ORDER BY order_id, line;
SELECT * FROM join_orders NATURAL FULL JOIN join_rates ORDER BY order_id, rate;
SELECT p.id, o.order_id FROM join_people p LEFT JOIN join_orders o ON o.id = p.id ORDER BY o.order_id, p.id;
SELECT p.id, o.order_id FROM join_people p LEFT JOIN join_orders o ON o.id = p.id ORDER BY o.order_id DESC, p.id;
SELECT p.id, o.placed_on FROM join_people p FULL JOIN join_orders o ON o.id = p.id ORDER BY p.id DESC, o.placed_on;
SELECT p.id FROM join_people p LEFT JOIN join_orders o ON o.id = p.id WHERE o.order_id IS NULL ORDER BY 1;
SELECT p.name, o.order_id FROM join_people p LEFT JOIN join_orders o ON o.id = p.id AND o.amount > 50 ORDER BY 1, 2;
SELECT o.order_id, r.rate FROM join_orders o JOIN join_rates r ON r.amount = o.amount ORDER BY 1;
SELECT o.order_id, r.rate FROM join_orders o JOIN join_rates r ON o.amount = r.amount ORDER BY 1;
SELECT o.order_id, o.amount * r.rate FROM join_orders o JOIN join_rates r ON r.currency = o.currency ORDER BY 1;
SELECT * FROM join_orders JOIN join_rates USING (currency) ORDER BY order_id;
SELECT e.name, m.name, mm.name FROM join_people e LEFT JOIN join_people m ON m.id = e.manager_id LEFT JOIN join_people mm ON mm.id = m.manager_id ORDER BY e.id;
SELECT p.name, o.order_id, i.sku FROM join_people p LEFT JOIN (join_orders o JOIN join_items i ON i.order_id = o.order_id) ON o.id = p.id ORDER BY 1, 2, 3;
SELECT p.name, o.order_id, i.sku FROM join_people p JOIN join_orders o LEFT JOIN join_items i USING (order_id) ON o.id = p.id ORDER BY 1, 2, 3;
SELECT count(*), count(o.order_id), count(i.line) FROM join_people, join_orders o FULL JOIN join_items i ON i.order_id = o.order_id;
SELECT count(*) FROM join_people, join_orders o RIGHT JOIN join_items i ON i.order_id = o.order_id, join_rates;
SELECT count(*) FROM join_people CROSS JOIN join_orders CROSS JOIN join_items;
SELECT p.id, marked.flag, marked.label FROM join_people p LEFT JOIN (SELECT id, 1 AS flag, coalesce(currency, 'x') AS label FROM join_orders WHERE order_id > 11) marked USING (id) ORDER BY 1;
SELECT p.id, t.total FROM join_people p LEFT JOIN (SELECT id, sum(amount) AS total FROM join_orders GROUP BY id) t ON t.id = p.id ORDER BY t.total DESC, 1;
SELECT a, b FROM join_people AS p (a, b) ORDER BY b DESC;
-- error: 42P10
SELECT * FROM join_people AS p (a, b, c, d, e);
-- error: 42702
SELECT id FROM join_people, join_orders;
-- error: 42P01
SELECT join_people.id FROM join_people p;
-- error: 42712
SELECT * FROM join_people, join_people;
-- error: 42712
SELECT * FROM join_people p JOIN join_orders p ON true;
-- error: 42703
SELECT * FROM join_people JOIN join_orders USING (name);
-- error: 42883
SELECT * FROM join_people p JOIN join_orders o ON p.name = o.id;
-- error: 42804
SELECT * FROM join_people p JOIN join_orders o ON p.id;
-- error: 42P01
SELECT * FROM join_people p, join_orders o JOIN join_items i ON i.order_id = p.id;
-- error: 42P01
SELECT * FROM join_people p, (SELECT p.id) q;
-- error: 42803
SELECT * FROM join_people p JOIN join_orders o ON count(*) > 1;
-- error: 42703
SELECT p.missing FROM join_people p;
SELECT public.join_people.name FROM public.join_people WHERE join_people.id = 2;
SELECT o.*, p.name FROM join_orders o JOIN join_people p ON p.id = o.id WHERE (o.amount, p.name) < (100, 'B') ORDER BY 1;
SELECT v.code, o.order_id FROM (VALUES ('EUR'), ('CHF')) v (code) LEFT JOIN join_orders o ON o.currency = v.code ORDER BY 1, 2;
SELECT a.order_id, b.order_id FROM join_orders a JOIN join_orders b ON a.amount IS NOT DISTINCT FROM b.amount AND a.order_id <= b.order_id ORDER BY 1, 2;
SELECT id, count(*) FROM join_people FULL JOIN join_orders USING (id) GROUP BY id ORDER BY id;
SELECT p.id, latest.order_id, latest.amount FROM join_people p LEFT JOIN LATERAL (SELECT * FROM join_orders o WHERE o.id = p.id ORDER BY placed_on DESC LIMIT 1) latest ON true ORDER BY 1;
SELECT o.order_id, fee.value, net FROM join_orders o CROSS JOIN LATERAL (SELECT round(o.amount * 0.029, 2) AS value) fee, LATERAL (SELECT o.amount - fee.value AS net) n ORDER BY 1;
SELECT p.id, stats.* FROM join_people p, LATERAL (SELECT count(*), max(placed_on) FROM join_orders WHERE id = p.id) stats ORDER BY 1;
SELECT row_to_json(p), to_jsonb(o) FROM join_people p LEFT JOIN join_orders o USING (id) WHERE p.id > 1 ORDER BY p.id;
SELECT p.id, json_agg(o ORDER BY o.order_id) FILTER (WHERE o.order_id IS NOT NULL), count(o.*) FROM join_people p LEFT JOIN join_orders o USING (id) GROUP BY p.id ORDER BY 1;
SELECT t FROM (SELECT id, name FROM join_people WHERE id = 1) t;
SELECT FROM join_people;
TABLE join_rates;

-- kind: subquery
SELECT name, (SELECT sum(amount) FROM join_orders o WHERE o.id = p.id) FROM join_people p ORDER BY 2 DESC NULLS LAST, 1;
SELECT name, (SELECT order_id FROM join_orders o WHERE o.id = p.id) FROM join_people p WHERE id > 1 ORDER BY 1;
-- error: 21000
SELECT name, (SELECT order_id FROM join_orders o WHERE o.id = p.id) FROM join_people p;
-- error: 42601
SELECT (SELECT id, name FROM join_people LIMIT 1);
SELECT (SELECT amount FROM join_orders WHERE false), (SELECT 1), (SELECT 'a' AS letter), (SELECT max(id) FROM join_people)::text, (VALUES (2));
SELECT id FROM join_people WHERE id IN (SELECT id FROM join_orders) ORDER BY id;
SELECT id, id IN (SELECT id FROM join_orders), id NOT IN (SELECT id FROM join_orders), id NOT IN (SELECT id FROM join_orders WHERE id IS NOT NULL) FROM join_people ORDER BY id;
SELECT NULL::integer IN (SELECT id FROM join_people WHERE false), NULL::integer NOT IN (SELECT id FROM join_people WHERE false), NULL IN (SELECT name FROM join_people);
SELECT order_id FROM join_orders WHERE amount IN (SELECT amount FROM join_rates) ORDER BY 1;
SELECT rate FROM join_rates WHERE amount IN (SELECT order_id FROM join_orders) ORDER BY 1;
SELECT order_id FROM join_orders WHERE order_id IN (SELECT amount FROM join_rates) ORDER BY 1;
SELECT order_id FROM join_orders WHERE currency IN (SELECT currency FROM join_rates) ORDER BY 1;
SELECT order_id FROM join_orders WHERE (currency, amount) IN (SELECT currency, amount FROM join_rates) ORDER BY 1;
SELECT order_id, (currency, amount) NOT IN (SELECT currency, amount FROM join_rates WHERE rate > 0) FROM join_orders ORDER BY 1;
SELECT order_id FROM join_orders WHERE (id, placed_on) IN (SELECT id, max(placed_on) FROM join_orders GROUP BY id) ORDER BY 1;
SELECT order_id FROM join_orders WHERE (id, placed_on) = (SELECT id, max(placed_on) FROM join_orders WHERE id = 1 GROUP BY id);
-- error: 42601
SELECT id FROM join_people WHERE id IN (SELECT id, name FROM join_people);
-- error: 42883
SELECT id FROM join_people WHERE name IN (SELECT id FROM join_people);
-- error: 42883
SELECT id FROM join_people WHERE id IN (SELECT '1');
SELECT order_id, amount > ALL (SELECT amount FROM join_rates WHERE rate > 0.5), amount >= ANY (SELECT amount FROM join_rates), amount < ALL (SELECT amount FROM join_rates), amount = ALL (SELECT 1 WHERE false) FROM join_orders ORDER BY 1;
SELECT id FROM join_orders GROUP BY id HAVING sum(amount) >= ALL (SELECT coalesce(sum(amount), 0) FROM join_orders GROUP BY id);
SELECT name FROM join_people WHERE name LIKE ANY (SELECT upper(sku) || '%' FROM join_items) ORDER BY 1;
SELECT name, EXISTS (SELECT FROM join_orders o WHERE o.id = p.id), NOT EXISTS (SELECT 1 / 0 FROM join_people m WHERE m.manager_id = p.id) FROM join_people p ORDER BY 1;
SELECT name FROM join_people p WHERE EXISTS (SELECT 1 FROM join_orders o WHERE o.id = p.id AND EXISTS (SELECT 1 FROM join_items i WHERE i.order_id = o.order_id AND i.line = p.id));
SELECT name FROM join_people p WHERE EXISTS (SELECT count(*) FROM join_orders o WHERE o.id = p.id) ORDER BY 1;
SELECT name FROM join_people p WHERE EXISTS (SELECT 1 FROM join_orders o WHERE o.id = p.id GROUP BY o.id HAVING count(*) > 1);
SELECT name FROM join_people p WHERE EXISTS (SELECT 1 FROM join_orders o WHERE o.id = p.id OFFSET 1);
SELECT name FROM join_people p WHERE EXISTS (SELECT DISTINCT o.id FROM join_orders o WHERE o.id = p.id OFFSET 1);
SELECT name FROM join_people p WHERE EXISTS (SELECT 1 FROM join_orders o WHERE o.id = p.id LIMIT 0);
SELECT name, (SELECT count(*) FROM (SELECT DISTINCT currency FROM join_orders o WHERE o.id = p.id) c) FROM join_people p ORDER BY 1;
SELECT name, (SELECT o.order_id FROM join_orders o ORDER BY abs(o.id - p.id), o.order_id LIMIT 1) FROM join_people p ORDER BY 1;
SELECT name, (SELECT sum(o.amount * p.id) FROM join_orders o) FROM join_people p ORDER BY 1;
SELECT name, (WITH own AS (SELECT * FROM join_orders o WHERE o.id = p.id) SELECT count(*) FROM own a, own b) FROM join_people p ORDER BY 1;
SELECT name, (SELECT count(*) FROM (SELECT o.id FROM join_orders o WHERE o.id = p.id UNION SELECT p.manager_id) u) FROM join_people p ORDER BY 1;
SELECT name, (SELECT count(*) FROM (SELECT random() FROM join_orders o WHERE o.id = p.id) r) FROM join_people p ORDER BY 1;
SELECT name, ARRAY(SELECT order_id FROM join_orders o WHERE o.id = p.id ORDER BY order_id DESC) FROM join_people p ORDER BY 1;
SELECT array_to_string(ARRAY(SELECT name FROM join_people ORDER BY region, id DESC), ','), ARRAY(SELECT amount FROM join_orders ORDER BY amount LIMIT 3);
SELECT string_agg(name, '' ), array_agg(id) FROM (SELECT * FROM join_people ORDER BY name DESC) sorted;
SELECT * FROM (SELECT * FROM join_people ORDER BY id DESC LIMIT 2) top WHERE region = 'eu';
SELECT * FROM (SELECT id AS a, id AS a FROM join_people WHERE id = 1) twice;
-- error: 42702
SELECT a FROM (SELECT id AS a, name AS a FROM join_people) twice;
SELECT id FROM join_people ORDER BY (SELECT max(amount) FROM join_orders o WHERE o.id = join_people.id), id;
SELECT id FROM join_people ORDER BY id LIMIT (SELECT count(*) - 2 FROM join_items);
SELECT region, (SELECT count(*) FROM join_people q WHERE q.region = p.region) FROM join_people p GROUP BY region ORDER BY 1;
-- error: 42803
SELECT region, (SELECT count(*) FROM join_people q WHERE q.id = p.id) FROM join_people p GROUP BY region;
SELECT CASE WHEN id > 10 THEN (SELECT id FROM join_orders) END FROM join_people;
SELECT coalesce((SELECT amount FROM join_orders WHERE order_id = 12), 0) + (SELECT amount FROM join_orders WHERE order_id = 10);

-- kind: set_operation
SELECT amount FROM join_orders UNION SELECT 9.5 ORDER BY 1 DESC LIMIT 3;
SELECT count(*) FROM (SELECT amount FROM join_orders UNION SELECT amount FROM join_rates) u;
SELECT count(*) FROM (SELECT amount FROM join_orders INTERSECT SELECT amount FROM join_rates) u;
SELECT amount FROM join_orders EXCEPT SELECT amount FROM join_rates WHERE rate > 0.5 ORDER BY amount NULLS FIRST;
SELECT id FROM join_people UNION ALL SELECT id FROM join_orders UNION ALL SELECT 1.5 ORDER BY id;
SELECT id FROM join_orders EXCEPT ALL SELECT id FROM join_people ORDER BY 1;
SELECT region FROM join_people INTERSECT ALL VALUES ('eu'), ('eu'), ('eu'), (NULL) ORDER BY 1;
SELECT 1 AS n UNION SELECT 2 EXCEPT SELECT 1 UNION ALL SELECT 2 ORDER BY n;
SELECT 1 AS n UNION ALL (SELECT 1 UNION SELECT 1) ORDER BY n;
(SELECT id FROM join_people ORDER BY id DESC LIMIT 1) UNION ALL (SELECT id FROM join_people ORDER BY id LIMIT 2) ORDER BY 1 OFFSET 1;
SELECT NULL UNION SELECT 1 ORDER BY 1;
-- error: 42804
SELECT NULL UNION SELECT NULL UNION SELECT 1;
SELECT 'a' UNION SELECT 'b' ORDER BY 1;
SELECT '2024-01-01' UNION SELECT placed_on FROM join_orders ORDER BY 1;
-- error: 22P02
SELECT 'x' UNION SELECT 1;
-- error: 42804
SELECT name FROM join_people UNION SELECT id FROM join_people;
-- error: 42601
SELECT id, name FROM join_people UNION SELECT id FROM join_people;
-- error: 42703
SELECT id FROM join_people UNION SELECT id FROM join_orders ORDER BY name;
-- error: 42P01
SELECT id FROM join_people UNION SELECT id FROM join_orders ORDER BY join_people.id;
SELECT currency FROM join_orders UNION SELECT region FROM join_people ORDER BY 1;
SELECT currency FROM join_rates UNION SELECT currency FROM join_orders ORDER BY 1;
-- error: 42883
SELECT '{}'::json UNION SELECT '{}'::json;
SELECT '{}'::json UNION ALL SELECT '[]';
SELECT DISTINCT region FROM join_people UNION ALL SELECT 'zz' ORDER BY 1;
SELECT kind, sum(n) FROM (SELECT 'people' AS kind, count(*) AS n FROM join_people UNION ALL SELECT 'orders', sum(amount) FROM join_orders) t WHERE n > 4 GROUP BY 1;
SELECT * FROM (SELECT amount FROM join_orders UNION ALL SELECT amount FROM join_rates) u WHERE amount > 9.75 ORDER BY amount, amount::text;
VALUES (1, 'a'), (2.5, NULL) ORDER BY 1 DESC;
VALUES (1), (2), (3) ORDER BY column1 % 2, column1 LIMIT 2;
-- error: 22P02
VALUES (1), ('a');
-- error: 42804
VALUES (1), (true);
-- error: 42601
VALUES (1), (2, 3);
SELECT * FROM (VALUES (10.0), (9), (10)) v (n) WHERE n > 9 ORDER BY n::text;

-- kind: cte
WITH a AS (SELECT 1 AS n), b AS (SELECT n + 1 AS n FROM a) SELECT * FROM a, b;
WITH join_people AS (SELECT id * 2 AS id FROM join_people) SELECT id, (SELECT count(name) FROM public.join_people) FROM join_people ORDER BY 1;
WITH t (x, y) AS (VALUES (1, 2)) SELECT (WITH t AS (SELECT 5 AS x) SELECT x FROM t), y FROM t;
-- error: 42P10
WITH t (x, y, z) AS (VALUES (1, 2)) SELECT * FROM t;
-- error: 42712
WITH t AS (SELECT 1), t AS (SELECT 2) SELECT * FROM t;
-- error: 42P01
WITH a AS (SELECT * FROM b), b AS (SELECT 1) SELECT * FROM a;
WITH r AS (SELECT random() AS v, gen_random_uuid() AS u) SELECT a.v = b.v, a.u = b.u, a.v = a.v FROM r a, r b;
WITH r AS (SELECT random() AS v) SELECT count(DISTINCT (SELECT v FROM r)), count(DISTINCT v) FROM join_people, r;
WITH big AS MATERIALIZED (SELECT * FROM join_orders), small AS NOT MATERIALIZED (SELECT * FROM big WHERE amount < 50) SELECT count(*) FROM small a JOIN small b USING (amount);
WITH t AS (SELECT id FROM join_people) SELECT * FROM t UNION SELECT id + 1 FROM t ORDER BY 1 DESC LIMIT 2;
WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 5) SELECT sum(i), array_agg(i) FROM n;
WITH RECURSIVE n (i) AS (VALUES (1), (10) UNION ALL SELECT i + 1 FROM n) SELECT i FROM n LIMIT 5;
WITH RECURSIVE n (i) AS (SELECT 0 UNION SELECT (i + 1) % 3 FROM n) SELECT * FROM n ORDER BY 1;
WITH RECURSIVE n (i) AS (SELECT 1.0 UNION SELECT i * 1.0 FROM n) SELECT * FROM n;
WITH RECURSIVE chain AS (SELECT id, name, 0 AS depth, name AS path, ARRAY[id] AS ids FROM join_people WHERE manager_id IS NULL UNION ALL SELECT p.id, p.name, depth + 1, path || '/' || p.name, ids || p.id FROM join_people p JOIN chain c ON p.manager_id = c.id WHERE p.id <> ALL (ids)) SELECT * FROM chain ORDER BY ids;
-- error: 42804
WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 0.5 FROM n WHERE i < 2) SELECT * FROM n;
WITH RECURSIVE n (i) AS (SELECT 1::bigint UNION ALL SELECT 2 FROM n WHERE i < 2) SELECT * FROM n;
-- error: 42804
WITH RECURSIVE n (a) AS (SELECT amount FROM join_orders WHERE order_id = 10 UNION ALL SELECT a * 2 FROM n WHERE a < 20) SELECT * FROM n;
WITH RECURSIVE n (s) AS (SELECT 'a' UNION ALL SELECT s || 'a' FROM n WHERE length(s) < 3) SELECT * FROM n;
WITH RECURSIVE days (d) AS (SELECT DATE '2024-02-27' UNION ALL SELECT d + 1 FROM days WHERE d < '2024-03-01') SELECT d, (SELECT count(*) FROM join_orders WHERE placed_on = d) FROM days ORDER BY d;
-- error: 42P19
WITH RECURSIVE n (i) AS (SELECT i FROM n UNION ALL SELECT 1) SELECT * FROM n;
-- error: 42P19
WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT a.i FROM n a, n b) SELECT * FROM n;
-- error: 42P19
WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT max(i) + 1 FROM n) SELECT * FROM n;
-- error: 42P19
WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT id FROM join_people WHERE id - 1 IN (SELECT i FROM n)) SELECT * FROM n;
-- error: 42P19
WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT p.id FROM join_people p LEFT JOIN n ON i = p.id WHERE false) SELECT * FROM n;
WITH RECURSIVE plain AS (SELECT 1 AS i UNION SELECT 2.5), n AS (SELECT i FROM plain UNION ALL SELECT i * 2 FROM n WHERE i < 3) SELECT * FROM n ORDER BY 1;
WITH RECURSIVE n (i) AS (SELECT 1 UNION SELECT 2 UNION SELECT i + 2 FROM n WHERE i < 4) SELECT * FROM n ORDER BY 1;

-- kind: view
CREATE VIEW join_totals AS SELECT p.id, p.name, sum(o.amount) AS total FROM join_people p LEFT JOIN join_orders o USING (id) GROUP BY p.id;
CREATE VIEW join_ranked (who, position) AS SELECT name, rank() OVER (ORDER BY total DESC NULLS LAST) FROM join_totals;
CREATE VIEW join_all_rates AS SELECT * FROM join_rates ORDER BY rate DESC;
SELECT * FROM join_totals WHERE total > 0 OR id = 4 ORDER BY id;
SELECT * FROM join_ranked WHERE who > 'B' ORDER BY who;
WITH join_people AS (SELECT 1) SELECT count(*) FROM join_totals a JOIN join_totals b ON a.id < b.id;
ALTER TABLE join_rates ADD COLUMN source text DEFAULT 'bank';
SELECT * FROM join_all_rates LIMIT 1;
