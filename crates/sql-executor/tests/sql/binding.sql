-- kind: setup
CREATE TYPE stage AS ENUM ('open', 'held', 'closed');
CREATE DOMAIN cents AS numeric(12, 2) CHECK (VALUE >= 0);
CREATE TABLE items (id int PRIMARY KEY, owner int NOT NULL, total numeric, due date, rate real, stage stage, tags int[]);
INSERT INTO items VALUES (1, 1, 5, '2024-01-01', 0.5, 'closed', '{1}'), (2, 1, 7, '2024-01-02', 0.75, 'open', '{2}'), (3, 2, NULL, '2024-01-04', 1.5, 'held', NULL), (4, 3, 7.0, NULL, NULL, 'open', '{}');
CREATE VIEW sorted_items AS SELECT id FROM items ORDER BY due DESC;
CREATE SEQUENCE numbers;

-- kind: domain_parameters
-- parameters: ["1.005"]
SELECT id * $1::cents FROM items GROUP BY id * $1::cents ORDER BY 1;
-- parameters: ["2"]
SELECT DISTINCT owner * $1::cents FROM items ORDER BY owner * $1::cents;
-- error: 23514
-- parameters: ["-1"]
SELECT id * $1::cents FROM items WHERE id = 0 GROUP BY id * $1::cents;

-- kind: keys
SELECT (SELECT max(id) FROM items i WHERE i.owner = items.owner), count(*) FROM items GROUP BY (SELECT max(id) FROM items i WHERE i.owner = items.owner) ORDER BY 1;
SELECT DISTINCT owner > ALL (WITH w AS (SELECT 1) TABLE w) FROM items ORDER BY owner > ALL (WITH w AS (SELECT 1) TABLE w);
-- error: 42803
SELECT (SELECT max(a.id) FROM items a, items b WHERE a.owner = items.owner) FROM items GROUP BY (SELECT max(b.id) FROM items a, items b WHERE a.owner = items.owner);
SELECT nextval('numbers') % 2, count(*) FROM items GROUP BY 1 ORDER BY 1;
SELECT DISTINCT ON (ROW(stage, 1)) stage, id FROM items ORDER BY ROW(stage, 1), id DESC;
SELECT DISTINCT ROW(stage) FROM items ORDER BY 1;
SELECT DISTINCT ON (owner) owner, generate_series(1, id) AS n FROM items ORDER BY owner, n DESC;
SELECT DISTINCT owner, total FROM items ORDER BY owner FETCH FIRST 1 ROW WITH TIES;
-- parameters: ["1"]
SELECT owner FROM items ORDER BY owner FETCH FIRST $1 ROWS WITH TIES;
SELECT * FROM ((SELECT id FROM items ORDER BY due DESC LIMIT 2) UNION ALL (SELECT 0.5 ORDER BY 1)) u ORDER BY 1;
SELECT * FROM ((SELECT DISTINCT owner FROM items ORDER BY 1 LIMIT 2) EXCEPT ALL SELECT 1.0) u ORDER BY 1;

-- kind: grouping_sets
SELECT owner, (SELECT count(*) FROM items i WHERE i.owner = items.owner), grouping(owner) FROM items GROUP BY ROLLUP (owner) ORDER BY 1;
SELECT * FROM (SELECT owner, count(*) FROM items GROUP BY ROLLUP (owner)) g WHERE owner IS NULL;
SELECT 9 NOT IN (SELECT owner FROM items GROUP BY ROLLUP (owner));
SELECT owner IS NULL, coalesce(owner, 0), count(*) FROM items GROUP BY ROLLUP (owner) HAVING owner IS NULL;
SELECT owner, count(*) FROM items GROUP BY owner, ROLLUP (owner, owner) ORDER BY 1;
SELECT owner, grouping(owner) FROM items GROUP BY owner ORDER BY 1;

-- kind: subqueries
SELECT id, total > ALL (SELECT total FROM items WHERE id = 1), total < ANY (SELECT total FROM items), total = ALL (SELECT total FROM items WHERE false) FROM items ORDER BY 1;
SELECT id FROM items WHERE (owner, id) >= ALL (SELECT owner, id FROM items WHERE id < 4) ORDER BY 1;
SELECT id FROM items WHERE (owner, total) <> ANY (SELECT 1, 5) ORDER BY 1;
SELECT id FROM items WHERE tags @> ANY (SELECT ARRAY[2]);
SELECT owner FROM items GROUP BY owner HAVING count(*) >= ALL (SELECT count(*) FROM items GROUP BY owner);
SELECT id, rank() OVER (ORDER BY id) > ANY (SELECT 2) FROM items ORDER BY 1;
-- error: 42804
SELECT 1 + ANY (SELECT 1);
SELECT id FROM items WHERE (owner, id) > (SELECT owner, id FROM items WHERE id = 2) ORDER BY 1;
SELECT id, (stage, rate, tags) = (SELECT stage, rate, tags FROM items WHERE id = 2), (1, 2) = (SELECT 1, 2 WHERE false) FROM items ORDER BY 1;
SELECT setval('numbers', 1);
SELECT (2, 3) = (SELECT nextval('numbers'), nextval('numbers')), currval('numbers');
UPDATE items SET (owner, total) = (SELECT n, n + id FROM nextval('numbers') n) WHERE id = 4 RETURNING owner, total;
UPDATE items SET (owner, total) = (SELECT 3, 7.0), (due, rate) = (SELECT now(), 1 WHERE false) WHERE id = 4 RETURNING *;
-- error: 21000
UPDATE items SET (owner, total) = (SELECT owner, total FROM items);
SELECT id, later FROM items LEFT JOIN LATERAL (SELECT i.total FROM items i WHERE i.id = items.id + 2) later ON true ORDER BY 1;
WITH w AS (SELECT id AS n FROM items) SELECT id, w, g FROM items LEFT JOIN w ON n = id + 3 LEFT JOIN jsonb_each('{"a": 1}') g ON id = 2 ORDER BY 1;
WITH RECURSIVE r AS (SELECT 1 AS n UNION ALL SELECT (WITH RECURSIVE s AS (SELECT 1 AS m UNION SELECT m FROM s) SELECT max(m) + n FROM s) FROM r WHERE n < 3) TABLE r;

-- kind: frames
SELECT id, count(*) OVER (ORDER BY due RANGE BETWEEN '36 hours' PRECEDING AND CURRENT ROW EXCLUDE CURRENT ROW) FROM items ORDER BY 1;
SELECT id, nth_value(id, 2) OVER (ORDER BY rate DESC RANGE BETWEEN 0.25 PRECEDING AND 0.25 FOLLOWING) FROM items ORDER BY 1;
SELECT id, sum(id) OVER (ORDER BY id ROWS length(current_setting('timezone')) - 2 PRECEDING) FROM items ORDER BY 1;
SELECT due, sum(count(*)) OVER (ORDER BY due RANGE '1 day' PRECEDING) FROM items GROUP BY due ORDER BY 1;

-- kind: locks
SELECT * FROM sorted_items LIMIT 1 FOR UPDATE;
SELECT * FROM (SELECT id FROM items ORDER BY due LIMIT 2 FOR SHARE) first_items WHERE id > 1 FOR UPDATE;
SELECT items.id, later.id FROM items, LATERAL (SELECT id FROM items i WHERE i.id = items.id + 3) later FOR UPDATE;
SELECT s, to_jsonb(s) FROM (SELECT id FROM sorted_items WHERE id = 1) s FOR UPDATE;

-- kind: merge
MERGE INTO items USING (VALUES (1), (9)) v (n) ON id = n WHEN MATCHED AND nextval('numbers') > 0 THEN UPDATE SET tags[2] = n + 1, (total, rate) = (SELECT n, id) WHEN NOT MATCHED THEN INSERT VALUES (n, n);
TABLE items ORDER BY 1;

-- kind: table_rewrite
CREATE TABLE parts (id int PRIMARY KEY, code text UNIQUE, size int);
INSERT INTO parts VALUES (1, 'a', 10), (2, 'b', 20);
ALTER TABLE parts DROP id, ALTER size TYPE text USING id + size;
TABLE parts ORDER BY 1;
BEGIN;
INSERT INTO parts VALUES ('c', '3');
ALTER TABLE parts ADD number serial PRIMARY KEY;
SAVEPOINT rewritten;
-- error: 23505
ALTER TABLE parts ALTER code TYPE int USING 1;
ROLLBACK TO rewritten;
UPDATE parts SET size = 'x' WHERE code = 'c';
COMMIT;
TABLE parts ORDER BY 1;
BEGIN;
INSERT INTO items (id, owner, stage) VALUES (10, 1, 'held');
ALTER TYPE stage RENAME VALUE 'held' TO 'paused';
SELECT id, stage FROM items WHERE stage = 'paused' ORDER BY 1;
COMMIT;

-- kind: lateral
-- error: 42P10
SELECT FROM items RIGHT JOIN generate_series(0, id) ON true;
-- error: 42P10
SELECT FROM items FULL JOIN LATERAL (SELECT (SELECT id)) copied ON true;
SELECT count(*) FROM items, (SELECT 1) one RIGHT JOIN generate_series(1, id) ON true WHERE id = 3;
