-- Expressions that would fail for rows on which PostgreSQL does not evaluate them.

-- kind: setup
CREATE TABLE fallible_a (id integer, t text);
INSERT INTO fallible_a VALUES (1, 'A'), (2, 'B'), (4, 'D'), (5, 'E');
CREATE TABLE fallible_b (id integer, t text, n integer);
INSERT INTO fallible_b VALUES (1, 'a', 1), (2, 'b', 5), (3, 'c', 0), (5, 'e', NULL);
CREATE VIEW fallible_plain AS SELECT id, t, 10 / n AS q, coalesce(abs(n), -1) AS m FROM fallible_b;
CREATE VIEW fallible_nested AS SELECT id, t, q + 1 AS q FROM fallible_plain;
CREATE VIEW fallible_joined AS SELECT b.id, b.t, 10 / b.n AS q FROM fallible_b b JOIN fallible_b c ON c.id = b.id;

-- kind: unmatched_rows
SELECT x.id, y.q FROM (SELECT * FROM fallible_a) x JOIN fallible_plain y ON lower(x.t) = lower(y.t) ORDER BY 1;
SELECT x.id, y.q, y.m FROM fallible_a x LEFT JOIN fallible_plain y ON lower(x.t) = lower(y.t) ORDER BY 1;
SELECT x.id, y.q FROM fallible_a x LEFT JOIN fallible_nested y ON lower(x.t) = lower(y.t) ORDER BY 1;
SELECT x.id, y.q FROM fallible_a x LEFT JOIN fallible_joined y ON lower(x.t) = lower(y.t) ORDER BY 1;
SELECT x.id, y.q FROM fallible_plain y RIGHT JOIN (SELECT * FROM fallible_a) x ON lower(x.t) = lower(y.t) ORDER BY 1;
SELECT x.id, y.id FROM fallible_a x JOIN fallible_plain y ON lower(x.t) = lower(y.t) AND y.q > x.id ORDER BY 1;
SELECT y.q, count(*), sum(y.q) FROM fallible_a x JOIN fallible_plain y ON lower(x.t) = lower(y.t) GROUP BY y.q ORDER BY 1;
SELECT x.id, y.id, y.m FROM (SELECT * FROM fallible_a) x FULL JOIN fallible_plain y ON x.id = y.id ORDER BY 1, 2;
SELECT x.id, y.q FROM (SELECT * FROM fallible_a) x FULL JOIN fallible_plain y ON x.id = y.id WHERE x.id + y.id > 0 ORDER BY 1;
SELECT x.m, y.m FROM fallible_plain x FULL JOIN fallible_plain y ON x.id = y.id + 1 ORDER BY x.id, y.id;
WITH y AS (SELECT t, 10 / n AS q FROM fallible_b) SELECT x.id, (SELECT y.q) FROM fallible_a x LEFT JOIN y ON lower(x.t) = lower(y.t) ORDER BY 1;
SELECT id, (SELECT sum(y.q) FROM fallible_nested y WHERE lower(y.t) = lower(x.t)) FROM fallible_a x ORDER BY 1;
SELECT id, (SELECT sum(y.q) FROM fallible_joined y WHERE lower(y.t) = lower(x.t)) FROM fallible_a x ORDER BY 1;
-- error: 22012
SELECT y.q FROM fallible_b x JOIN fallible_plain y ON lower(x.t) = lower(y.t);

-- kind: filtered_rows
SELECT q FROM (SELECT 10 / n AS q FROM (SELECT DISTINCT n FROM fallible_b) s WHERE n <> 0) v WHERE q > 1 ORDER BY 1;
SELECT q FROM (SELECT 10 / n AS q FROM (SELECT n FROM fallible_b UNION SELECT id FROM fallible_a) s WHERE n <> 0) v WHERE q > 2 ORDER BY 1;
SELECT q FROM (SELECT 10 / n AS q FROM (SELECT sum(n) AS n FROM fallible_b GROUP BY id) s WHERE n <> 0) v WHERE q > 1 ORDER BY 1;
WITH v AS (SELECT 10 % n AS q FROM (SELECT DISTINCT n FROM fallible_b) s WHERE n <> 0) SELECT x.id, q FROM fallible_a x JOIN v ON q = 0 AND x.id = 1 ORDER BY 1, 2;
SELECT q FROM (SELECT DISTINCT 10 / n AS q FROM (SELECT DISTINCT n FROM fallible_b) s WHERE n <> 0 ORDER BY 1) v WHERE q > 1 ORDER BY 1;

-- kind: null_operands
SELECT id, 10 / n * NULL, NULL + 10 / n, power(10 / n, NULL::float8), 10 / n = NULL FROM fallible_b ORDER BY 1;
SELECT id, (10 / n * NULL + 10 / n)::bigint, coalesce(10 / n * NULL, id), (10 / n)::text || NULL FROM fallible_b ORDER BY 1;
SELECT id FROM fallible_b WHERE 10 / n > NULL OR id = 3;
SELECT sum(n) * NULL FROM fallible_b;
SELECT n * NULL, count(*) FROM fallible_b GROUP BY n * NULL ORDER BY n * NULL;
SELECT concat(id, NULL), ARRAY[id] || NULL::integer[] FROM fallible_b ORDER BY 1;
-- error: 22012
SELECT 1 / 0 * NULL;
-- error: 42803
SELECT n * NULL FROM fallible_b GROUP BY id;
UPDATE fallible_b SET n = 10 / n * NULL WHERE id = 3 RETURNING n, 1 / (id - 3) * NULL;
