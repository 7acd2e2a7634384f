-- Name resolution, joins, grouping, windows, subqueries and set operations.
DROP TABLE IF EXISTS charges, customers;

-- kind: query
CREATE TABLE customers (id integer PRIMARY KEY, name text NOT NULL, region text, parent_id integer);
CREATE TABLE charges (id integer PRIMARY KEY, customer_id integer, amount numeric(10,2), day date, region text);
INSERT INTO customers VALUES (1, 'Ada', 'eu', NULL), (2, 'Ben', NULL, 1), (3, 'Cy', 'us', 2);
INSERT INTO charges VALUES (1, 1, 5, '2024-01-01', 'eu'), (2, 1, 30, '2024-01-02', 'us'), (3, 2, 30, '2024-01-05', NULL), (4, NULL, NULL, NULL, 'ap'), (5, 2, 9.5, '2024-01-05', 'eu');
SELECT * FROM customers JOIN charges USING (id, region) ORDER BY 1;
SELECT * FROM customers FULL JOIN charges USING (region) ORDER BY 1, 2, 5;
SELECT * FROM customers NATURAL LEFT JOIN charges ORDER BY id;
SELECT c.*, charges.id FROM charges RIGHT JOIN customers AS c ON c.id = customer_id AND amount > 10 ORDER BY 1;
SELECT count(*) FROM customers AS a LEFT JOIN (charges JOIN customers AS b ON b.id = customer_id) ON a.id = b.parent_id;
-- error: 42702
SELECT id FROM customers, charges;
-- error: 42P01
SELECT customers.id FROM customers AS c;
-- error: 42712
SELECT 1 FROM customers, customers;
-- error: 42P01
SELECT 1 FROM customers AS a, charges AS b JOIN customers AS c ON a.id = c.id;
-- error: 42703
SELECT amount AS total FROM charges WHERE total > 1;
-- error: 42703
SELECT amount AS total FROM charges ORDER BY total + 1;
SELECT -id AS id FROM charges ORDER BY id;
-- error: 42702
SELECT id AS a, amount AS a FROM charges ORDER BY a;
-- error: 42P10
SELECT id FROM charges ORDER BY 2;
-- error: 42601
SELECT id FROM charges ORDER BY 'a';
-- error: 42P10
SELECT DISTINCT region FROM charges ORDER BY id;
-- error: 42P10
SELECT DISTINCT ON (region) id FROM charges ORDER BY id;
SELECT DISTINCT region, amount > 10 FROM charges ORDER BY region NULLS FIRST, 2;
SELECT id FROM charges ORDER BY id OFFSET 1 ROW FETCH FIRST 2 ROWS ONLY;
SELECT amount FROM charges ORDER BY amount DESC NULLS LAST FETCH FIRST 1 ROW WITH TIES;
SELECT id FROM charges ORDER BY id LIMIT 1.5 OFFSET (SELECT 1);
-- error: 2201X
SELECT id FROM charges ORDER BY id LIMIT ALL OFFSET -1;
-- error: 42P10
SELECT id FROM charges LIMIT id;
-- error: 42601
SELECT id FROM charges LIMIT 1, 2;
SELECT FROM charges;
-- error: 42601
SELECT *;
SELECT count(*), 1 + 1, 'a', (SELECT name FROM customers WHERE id = 1), EXISTS (SELECT), CASE WHEN true THEN 1 END, coalesce(1), 1::text, true, NULL, ARRAY[1], DATE '2024-01-01', trim('a'), position('a' IN 'b');
-- error: 42803
SELECT id FROM charges WHERE sum(amount) > 1;
-- error: 42803
SELECT sum(count(*)) FROM charges;
-- error: 42803
SELECT id, count(*) FROM charges;
-- error: 42803
SELECT count(*) FROM charges HAVING amount > 1;
SELECT 1 FROM charges HAVING count(*) > 9;
SELECT 1 FROM charges ORDER BY count(*);
-- error: 42803
SELECT region FROM charges GROUP BY region ORDER BY amount;
-- error: 42803
SELECT count(*) FROM charges GROUP BY 1;
SELECT upper(region) AS area, count(*) FROM charges GROUP BY area ORDER BY count(*) DESC, area;
SELECT upper(region) || '!', sum(amount) / count(*) FROM charges GROUP BY upper(region) ORDER BY 1;
SELECT count(*) FROM charges WHERE false GROUP BY region;
-- error: 42803
SELECT region, (SELECT count(*) FROM customers WHERE id = customer_id) FROM charges GROUP BY region;
SELECT count(DISTINCT (customer_id, amount)), string_agg(DISTINCT region, ',' ORDER BY region DESC) FROM charges;
-- error: 42P10
SELECT string_agg(DISTINCT region, ',' ORDER BY id) FROM charges;
SELECT region, customer_id, sum(amount), grouping(region, customer_id) FROM charges GROUP BY ROLLUP (region, customer_id) ORDER BY 4, 1, 2;
SELECT region, day, count(*) FROM charges GROUP BY GROUPING SETS ((region), (day), ()) ORDER BY 1, 2, 3;
SELECT region, sum(amount), sum(sum(amount)) OVER (), round(100 * sum(amount) / sum(sum(amount)) OVER (), 1), rank() OVER (ORDER BY sum(amount) DESC) FROM charges GROUP BY region ORDER BY region;
SELECT id, sum(amount) OVER w, lag(amount, 1, 0) OVER w, first_value(id) OVER w, nth_value(id, 2) OVER (w ROWS UNBOUNDED PRECEDING), ntile(2) OVER w FROM charges WINDOW w AS (ORDER BY id) ORDER BY id;
SELECT id, sum(amount) OVER (ORDER BY day RANGE BETWEEN INTERVAL '3 days' PRECEDING AND CURRENT ROW) FROM charges ORDER BY id;
SELECT id, count(*) OVER (ORDER BY customer_id DESC RANGE 1 PRECEDING), lag(id, -1) OVER (ORDER BY id), lag(id, NULL) OVER (ORDER BY id), string_agg(region, '' ) OVER (ORDER BY id ROWS 1 PRECEDING) FROM charges ORDER BY id;
-- error: 42P20
SELECT id FROM charges WHERE row_number() OVER () = 1;
-- error: 42809
SELECT row_number() FROM charges;
-- error: 0A000
SELECT count(DISTINCT id) OVER () FROM charges;
-- error: 22014
SELECT ntile(0) OVER () FROM charges;
-- error: 22013
SELECT sum(id) OVER (ROWS -1 PRECEDING) FROM charges;
-- error: 42704
SELECT sum(id) OVER missing FROM charges;
-- error: 42809
SELECT abs(id) OVER () FROM charges;
SELECT * FROM (SELECT id, row_number() OVER (PARTITION BY customer_id ORDER BY amount DESC) AS position FROM charges) AS ranked WHERE position = 1 ORDER BY id;
-- error: 42601
SELECT (SELECT id, name FROM customers LIMIT 1);
-- error: 42601
SELECT id FROM charges WHERE id IN (SELECT id, name FROM customers);
-- error: 42883
SELECT id FROM charges WHERE id IN (SELECT name FROM customers);
SELECT id FROM charges WHERE (customer_id, region) IN (SELECT id, region FROM customers) OR (customer_id, region) NOT IN (SELECT id, region FROM customers) ORDER BY id;
SELECT id FROM charges WHERE (customer_id, region) = (SELECT id, region FROM customers WHERE id = 1);
SELECT id, amount > ALL (SELECT amount FROM charges WHERE false), amount = SOME (SELECT 5.0), (SELECT name FROM customers WHERE id = customer_id) FROM charges ORDER BY id;
SELECT name, latest.* FROM customers LEFT JOIN LATERAL (SELECT amount, day FROM charges WHERE customer_id = customers.id ORDER BY day DESC, id LIMIT 1) AS latest ON true ORDER BY name;
-- error: 42P01
SELECT 1 FROM customers, (SELECT customers.id) AS inner_query;
-- error: 42601
SELECT * FROM (SELECT 1);
-- error: 42P10
SELECT * FROM (SELECT 1, 2) AS pair (a, b, c);
VALUES (1, 'a'), (2.5, NULL) ORDER BY 1 DESC LIMIT 1;
-- error: 42601
VALUES (1), (1, 2);
-- error: 42804
VALUES (1), (true);
SELECT 1 UNION SELECT 1.0 UNION ALL SELECT '2' ORDER BY 1;
-- error: 42804
SELECT NULL UNION SELECT NULL UNION SELECT 1;
-- error: 42804
SELECT id FROM charges UNION SELECT name FROM customers;
-- error: 42601
SELECT 1, 2 UNION SELECT 1;
-- error: 42703
SELECT id FROM charges UNION SELECT 1 ORDER BY amount;
-- error: 0A000
SELECT id FROM charges UNION SELECT 1 ORDER BY id + 1;
(SELECT id FROM charges ORDER BY id DESC LIMIT 1) UNION ALL (SELECT id FROM customers ORDER BY id LIMIT 1) ORDER BY id;
SELECT customer_id FROM charges EXCEPT ALL SELECT id FROM customers ORDER BY 1;
WITH RECURSIVE chain AS (SELECT id, 0 AS depth, name AS path FROM customers WHERE parent_id IS NULL UNION ALL SELECT c.id, depth + 1, path || '/' || name FROM customers AS c JOIN chain ON c.parent_id = chain.id) SELECT * FROM chain ORDER BY id;
WITH RECURSIVE balance (month, amount) AS (SELECT 0, 100.00 UNION SELECT month + 1, round(amount * 1.01, 2) FROM balance) SELECT * FROM balance LIMIT 3;
-- error: 42804
WITH RECURSIVE numbers (n) AS (SELECT 1 UNION ALL SELECT n + 0.5 FROM numbers WHERE n < 3) SELECT * FROM numbers;
WITH charges AS MATERIALIZED (SELECT id + 10 AS id FROM charges), second AS NOT MATERIALIZED (SELECT max(id) FROM charges) TABLE second;
-- error: 42712
WITH a AS (SELECT 1), a AS (SELECT 2) SELECT 1;
WITH token AS (SELECT gen_random_uuid() AS value) SELECT a.value = b.value FROM token AS a, token AS b;
SELECT day::date, coalesce(sum(amount), 0) FROM generate_series('2024-01-01'::date, '2024-01-03', '1 day') AS days (day) LEFT JOIN charges USING (day) GROUP BY 1 ORDER BY 1;
-- error: 0A000
SELECT count(*) FROM charges FOR UPDATE;
-- error: 0A000
SELECT DISTINCT id FROM charges FOR UPDATE;
-- error: 0A000
SELECT c.id FROM customers AS c LEFT JOIN charges ON customer_id = c.id FOR UPDATE;
SELECT c.id FROM customers AS c LEFT JOIN charges ON customer_id = c.id ORDER BY 1 FOR SHARE OF c NOWAIT;
-- parameters: ["a"]
SELECT $1;
-- parameters: ["1", "1.5", "a", "2"]
SELECT $1 + 1, $2::numeric * 2, $3 || 'x', -$4::int;
-- parameters: ["1", "2"]
-- error: 42725
SELECT $1 + $2;
-- parameters: [null]
-- error: 42P18
SELECT $1 IS NULL;
-- parameters: ["1", "2"]
-- error: 42P18
SELECT $2::int;
-- parameters: ["eu"]
-- error: 42P08
SELECT id FROM charges WHERE $1 IS NULL OR region = $1;
-- parameters: ["eu"]
SELECT id FROM charges WHERE region = $1 OR $1 IS NULL ORDER BY id;
-- parameters: ["1"]
-- error: 42883
SELECT id FROM charges WHERE id = $1 AND region = $1;
-- parameters: ["1", "2", "0", "99", "2023-01-01", "%", null, "0"]
SELECT id FROM charges WHERE id IN ($1, $2) AND amount BETWEEN $3 AND $4 AND day > $5 AND region LIKE $6 ORDER BY id LIMIT $7 OFFSET $8;
-- parameters: ["2024-01-05", "5", null, "t"]
SELECT id FROM charges WHERE (day, id) < ($1, $2) AND region = coalesce($3, region) AND $4 ORDER BY id;
-- parameters: ["1 day"]
-- error: 42883
SELECT id FROM charges WHERE day > now() - $1;
-- parameters: ["1", "1", "month", "t", "1.234"]
SELECT day + $1::int * INTERVAL '1 day', round(amount, $2), date_trunc($3, day), CASE WHEN $4 THEN $5 ELSE amount END FROM charges WHERE id = 1;
-- parameters: ["{1,2}", "{a,b}"]
SELECT * FROM unnest($1::int[], $2::text[]);
-- parameters: ["2"]
SELECT * FROM generate_series(1, $1);
-- parameters: ["1"]
-- error: 42P18
SELECT jsonb_build_object('a', $1);
-- parameters: ["1"]
-- error: 42P18
SELECT concat($1, 'a');
-- parameters: ["a", "1"]
SELECT * FROM (VALUES ($1, $2::int)) AS input;
-- parameters: ["99999999999"]
-- error: 22003
SELECT id FROM charges WHERE id = $1;
-- parameters: ["abc", "1.25", "a"]
SELECT $1::varchar(2), $2::numeric(3,1), $3::char(3);
-- parameters: []
-- error: 08P01
SELECT $1::int;
-- error: 42P02
SELECT $1;
DROP TABLE charges, customers;
