-- kind: setup
CREATE ROLE keeper;
CREATE ROLE clerk;
CREATE ROLE auditor BYPASSRLS;
GRANT CREATE ON SCHEMA public TO keeper, clerk;
ALTER DEFAULT PRIVILEGES FOR ROLE keeper GRANT ALL ON TABLES TO clerk, auditor;
SET ROLE keeper;
CREATE TABLE orders (id int PRIMARY KEY, store int NOT NULL, note text, total int DEFAULT 0 CHECK (total >= 0));
CREATE INDEX ON orders (note);
INSERT INTO orders VALUES (1, 1, '10', 1), (2, 2, 'secret', 0), (3, 1, '30', 1);
CREATE FUNCTION reject_secret(value text) RETURNS boolean LANGUAGE plpgsql IMMUTABLE COST 0.001 AS $$ BEGIN ASSERT value IS DISTINCT FROM 'secret'; RETURN true; END $$;
ALTER TABLE orders ENABLE ROW LEVEL SECURITY;
SET ROLE clerk;
SELECT count(*) FROM orders;
-- error: 42501
INSERT INTO orders VALUES (4, 1);
-- error: 42501
CREATE POLICY everything ON orders USING (true);
-- error: 42501
ALTER TABLE orders DISABLE ROW LEVEL SECURITY;
SET ROLE keeper;
CREATE POLICY own_store ON orders USING (store::text = current_setting('app.store'));
SET app.store = 1;

-- kind: definitions
-- error: 42710
CREATE POLICY own_store ON orders USING (true);
-- error: 42601
CREATE POLICY invalid ON orders FOR INSERT USING (true);
-- error: 42601
CREATE POLICY invalid ON orders FOR SELECT WITH CHECK (true);
-- error: 42803
CREATE POLICY invalid ON orders USING (count(*) > 0);
-- error: 42804
CREATE POLICY invalid ON orders USING (id);
-- error: 42704
CREATE POLICY invalid ON orders TO missing USING (true);
-- error: 2BP01
ALTER TABLE orders DROP store;
-- error: 0A000
ALTER TABLE orders ALTER store TYPE bigint;
ALTER TABLE orders RENAME store TO store_id;
SELECT policyname, permissive, roles, cmd, qual LIKE $$%store_id%$$, with_check FROM pg_policies;
ALTER TABLE orders RENAME store_id TO store;
SELECT relrowsecurity, relforcerowsecurity, row_security_active('orders') FROM pg_class WHERE relname = 'orders';

-- kind: reads
SELECT count(*) FROM orders;
SET ROLE auditor;
SELECT count(*) FROM orders;
SET ROLE clerk;
SELECT count(*), max(id), min(note), row_security_active('orders') FROM orders;
SELECT * FROM orders WHERE id = 2;
SELECT id FROM orders WHERE note::int > 0 ORDER BY id;
SELECT id FROM orders WHERE id = 2 AND note::int > 0;
SELECT id FROM orders WHERE 1 / total = 1 ORDER BY id;
SELECT id FROM orders WHERE reject_secret(note) ORDER BY id;
SELECT id FROM orders WHERE note >= 's' AND reject_secret(note);
SELECT id FROM orders WHERE id = 2 OR reject_secret(note) ORDER BY id;
SELECT first.id FROM orders AS first JOIN orders AS second ON first.note::int = second.id * 10 ORDER BY 1;
SELECT key, id FROM generate_series(1, 3) AS key LEFT JOIN orders ON id = key AND reject_secret(note) ORDER BY 1;
SELECT key, id FROM generate_series(2, 3) AS key FULL JOIN orders ON id = key ORDER BY 1, 2;
SELECT key FROM generate_series(1, 3) AS key WHERE NOT EXISTS (SELECT FROM orders WHERE id = key AND reject_secret(note));
SELECT key FROM generate_series(1, 3) AS key WHERE key * 10 IN (SELECT note::int FROM orders) ORDER BY 1;
SELECT id FROM orders ORDER BY note::int DESC LIMIT 1;
WITH all_orders AS (SELECT * FROM orders) SELECT id FROM all_orders WHERE reject_secret(note) ORDER BY id;
SELECT id FROM orders WHERE reject_secret(note) ORDER BY id FOR UPDATE;
SET row_security = off;
-- error: 42501
SELECT count(*) FROM orders;
RESET row_security;
SET app.store = 2;
SELECT id FROM orders;
SET app.store = 1;

-- kind: writes
-- error: 42501
INSERT INTO orders VALUES (4, 2);
-- error: 42501
INSERT INTO orders VALUES (2, 2);
-- error: 23505
INSERT INTO orders VALUES (2, 1);
INSERT INTO orders VALUES (4, 1, '40') RETURNING id;
UPDATE orders SET total = total + 1 WHERE id = 2;
UPDATE orders SET total = total - 5 WHERE id = 2;
-- error: 42501
UPDATE orders SET store = store + 1 WHERE id = 1;
UPDATE orders SET total = note::int;
UPDATE orders SET total = 1 WHERE reject_secret(note) RETURNING id;
DELETE FROM orders WHERE id = 2 RETURNING note;
DELETE FROM orders USING generate_series(4, 4) AS key WHERE note::int = key * 10;
INSERT INTO orders VALUES (2, 1) ON CONFLICT DO NOTHING;
-- error: 42501
INSERT INTO orders VALUES (2, 1) ON CONFLICT (id) DO UPDATE SET store = 1 RETURNING note;
-- error: 42501
INSERT INTO orders VALUES (2, 1) ON CONFLICT (id) DO UPDATE SET total = orders.note::int;
-- error: 42501
INSERT INTO orders VALUES (1, 1) ON CONFLICT (id) DO UPDATE SET store = 2;
INSERT INTO orders VALUES (1, 1) ON CONFLICT (id) DO UPDATE SET total = 7 RETURNING total;
MERGE INTO orders USING (VALUES (2)) AS source (key) ON id = key WHEN MATCHED THEN DELETE;
-- error: 42501
MERGE INTO orders USING (VALUES (2)) AS source (key) ON id = key AND reject_secret(note) WHEN NOT MATCHED THEN INSERT VALUES (9, 2);
-- error: 42501
MERGE INTO orders USING (VALUES (1)) AS source (key) ON id = key WHEN MATCHED THEN UPDATE SET store = 2;
DO $$ DECLARE detail text; BEGIN
    INSERT INTO orders VALUES (2, 1); EXCEPTION WHEN unique_violation THEN
    GET STACKED DIAGNOSTICS detail = PG_EXCEPTION_DETAIL; ASSERT detail = ''; END $$;
SET ROLE keeper;
SELECT * FROM orders ORDER BY id;

-- kind: combinations
CREATE POLICY read_all ON orders FOR SELECT TO clerk USING (true);
CREATE POLICY keep_first ON orders AS RESTRICTIVE FOR DELETE USING (id > 1);
CREATE POLICY insert_any ON orders FOR INSERT WITH CHECK (id >= 100);
SET ROLE clerk;
SELECT count(*) FROM orders;
SELECT id FROM orders ORDER BY id FOR SHARE;
DELETE FROM orders WHERE id <= 2;
-- error: 42501
MERGE INTO orders USING (VALUES (2)) AS source (key) ON id = key WHEN MATCHED THEN UPDATE SET total = 3;
-- error: 42501
MERGE INTO orders USING (VALUES (1)) AS source (key) ON id = key WHEN MATCHED THEN DELETE;
SET ROLE keeper;
DROP POLICY read_all ON orders;
SET ROLE clerk;
-- error: 42501
INSERT INTO orders VALUES (100, 2) RETURNING id;
INSERT INTO orders VALUES (100, 2);
SET ROLE keeper;
DELETE FROM orders WHERE id = 100;
ALTER TABLE orders FORCE ROW LEVEL SECURITY;
SELECT count(*) FROM orders;
-- error: 23514
ALTER TABLE orders ADD CHECK (store = 1);
ALTER TABLE orders NO FORCE ROW LEVEL SECURITY;

-- kind: views and subqueries
CREATE VIEW owner_orders AS SELECT * FROM orders;
CREATE VIEW invoker_orders WITH (security_invoker) AS SELECT * FROM orders;
CREATE VIEW barrier_orders WITH (security_barrier) AS SELECT * FROM orders WHERE store + 0 = 1;
CREATE FUNCTION count_orders() RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN RETURN (SELECT count(*) FROM orders); END $$;
CREATE TABLE items (order_id int REFERENCES orders, note text);
INSERT INTO items VALUES (1, '1'), (2, 'secret');
ALTER TABLE items ENABLE ROW LEVEL SECURITY;
CREATE POLICY of_visible_order ON items USING (EXISTS (SELECT FROM orders WHERE id = order_id)) WITH CHECK (true);
SELECT count_orders();
SET ROLE clerk;
SELECT count_orders(), (SELECT count(*) FROM owner_orders), (SELECT count(*) FROM invoker_orders);
SELECT count(*) FROM barrier_orders WHERE reject_secret(note);
SELECT order_id FROM items WHERE reject_secret(note) AND note::int > 0;
INSERT INTO items VALUES (2, 'visible to the foreign key');
UPDATE items SET note = note::int + 1 RETURNING note;
CREATE TABLE copied_orders AS SELECT * FROM orders;
SET ROLE keeper;
ALTER POLICY of_visible_order ON items USING (order_id IN (SELECT order_id FROM items));
SET ROLE clerk;
-- error: 42P17
SELECT * FROM items;

-- kind: partitions
SET ROLE keeper;
CREATE TABLE events (store int, month int, note text) PARTITION BY LIST (month);
CREATE TABLE january PARTITION OF events FOR VALUES IN (1);
CREATE TABLE february PARTITION OF events FOR VALUES IN (2);
REVOKE ALL ON january, february FROM clerk;
INSERT INTO events VALUES (1, 1, '1'), (2, 1, 'secret'), (2, 2, 'secret');
ALTER TABLE events ENABLE ROW LEVEL SECURITY;
CREATE POLICY own_store ON events USING (store = 1);
SET ROLE clerk;
SELECT * FROM events WHERE reject_secret(note);
-- error: 42501
SELECT * FROM january;
-- error: 42501
INSERT INTO events VALUES (2, 2);
INSERT INTO events VALUES (1, 2, '2');
-- error: 42501
UPDATE events SET month = 2, store = 2 WHERE month = 1;
UPDATE events SET month = 2 WHERE note::int = 1;
DELETE FROM events;
-- error: 42501
CREATE TABLE march PARTITION OF events FOR VALUES IN (3);
CREATE TABLE march (LIKE events);
-- error: 42501
ALTER TABLE events ATTACH PARTITION march FOR VALUES IN (3);
CREATE TABLE own_events (LIKE events) PARTITION BY LIST (month);
-- error: 42501
ALTER TABLE events DETACH PARTITION january;
-- error: 42501
DROP TABLE january;
-- error: 42501
TRUNCATE january;
SET ROLE keeper;
ALTER TABLE events DETACH PARTITION january;
SET ROLE clerk;
-- error: 42501
ALTER TABLE own_events ATTACH PARTITION january FOR VALUES IN (1);
TRUNCATE events;

-- kind: access_paths
RESET ROLE;
CREATE TABLE charges (id int, store int, note text, details jsonb) PARTITION BY RANGE (id);
CREATE TABLE early_charges PARTITION OF charges FOR VALUES FROM (0) TO (1000);
CREATE TABLE late_charges PARTITION OF charges DEFAULT PARTITION BY HASH (id);
CREATE TABLE late_charges_0 PARTITION OF late_charges FOR VALUES WITH (MODULUS 1, REMAINDER 0);
INSERT INTO charges SELECT i, i % 2, CASE i % 2 WHEN 1 THEN i::text ELSE 'secret' END, jsonb_build_object('batch', i / 2) FROM generate_series(1, 4000) i;
CREATE TABLE refunds AS TABLE charges;
CREATE INDEX ON charges USING gin (details);
CREATE INDEX ON refunds USING gin (details);
ANALYZE charges, refunds;
ALTER TABLE charges ENABLE ROW LEVEL SECURITY;
ALTER TABLE refunds ENABLE ROW LEVEL SECURITY;
CREATE POLICY own_store ON charges USING (store = current_setting('app.store')::int + 0);
CREATE POLICY own_store ON refunds USING (store = current_setting('app.store')::int + 0);
GRANT ALL ON charges, refunds TO clerk;
SET ROLE clerk;
SET app.store = 1;
SELECT id FROM charges WHERE note::int = 1717;
SELECT id FROM charges WHERE note::int > 0 ORDER BY id DESC LIMIT 2;
SELECT id FROM charges WHERE note::int = 17 FOR UPDATE;
UPDATE charges SET details = details WHERE note::int = 17;
DELETE FROM charges WHERE note::int = 19;
SELECT id FROM refunds WHERE (details @> '{"batch": 5}' AND note::int > 0) OR details @> '{"batch": 7}' ORDER BY id;
SELECT id FROM charges WHERE (details @> '{"batch": 5}' AND note::int > 0) OR details @> '{"batch": 7}' ORDER BY id;
SELECT count(*) FROM charges JOIN refunds ON charges.note::int = refunds.note::int;
SELECT count(*) FROM charges LEFT JOIN refunds ON false;
UPDATE charges SET note = note WHERE false;
DELETE FROM refunds WHERE NULL;
MERGE INTO refunds USING (SELECT 1) s ON false WHEN MATCHED THEN DELETE;
RESET ROLE;
DROP TABLE charges, refunds;

-- kind: cleanup
RESET ROLE;
DROP OWNED BY keeper CASCADE;
DROP OWNED BY clerk, auditor;
DROP ROLE keeper, clerk, auditor;
