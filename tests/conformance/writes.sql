-- kind: setup
DROP TABLE IF EXISTS write_items, write_log, write_stock, write_users, write_counters, write_tickets, write_totals, write_moves, write_slots, write_jobs;
DROP SEQUENCE IF EXISTS write_sequence;

-- kind: insert
CREATE TABLE write_items (id serial PRIMARY KEY, name varchar(5) NOT NULL DEFAULT 'none', price numeric(6,2) DEFAULT 1 CHECK (price > 0), made_on date, total numeric GENERATED ALWAYS AS (price * 2) STORED);
INSERT INTO write_items DEFAULT VALUES RETURNING *;
INSERT INTO write_items (price, name) VALUES (2.345, 'a'), (DEFAULT, 'b'), ('3', DEFAULT) RETURNING id, write_items.name, price * 2 AS doubled, total, 'x', NULL;
INSERT INTO write_items VALUES (20) RETURNING *;
-- error: 42601
INSERT INTO write_items VALUES (21, 'a', 1, NULL, DEFAULT, 1);
-- error: 42601
INSERT INTO write_items (id, name) VALUES (21);
-- error: 42701
INSERT INTO write_items (name, name) VALUES ('a', 'b');
-- error: 42703
INSERT INTO write_items (missing) VALUES (1);
-- error: 42601
INSERT INTO write_items (name) VALUES ('a'), ('b', 'c');
-- error: 42703
INSERT INTO write_items (name) VALUES (name);
-- error: 42803
INSERT INTO write_items (price) VALUES (count(*));
-- error: 42601
INSERT INTO write_items (price) VALUES (DEFAULT + 1);
-- error: 428C9
INSERT INTO write_items (total) VALUES (1);
-- error: 42804
INSERT INTO write_items (made_on) VALUES (1);
-- error: 42804
INSERT INTO write_items (made_on) VALUES ('2024-01-01'::text);
-- error: 23502
INSERT INTO write_items (name) VALUES (NULL);
-- error: 23514
INSERT INTO write_items (price) VALUES (1), (0), (2);
INSERT INTO write_items (name) VALUES ('next') RETURNING id;
-- error: 22001
INSERT INTO write_items (name) VALUES ('too long');
-- error: 22001
INSERT INTO write_items (name) VALUES ('ok'), ('too long');
-- error: 22012
INSERT INTO write_items (price) VALUES (1 / 0);
INSERT INTO write_items (name) VALUES ('next') RETURNING id;
-- error: 23505
INSERT INTO write_items (id, price) VALUES (1, 5), (30, -1);
INSERT INTO write_items (id, name, made_on) VALUES (30.5, 12, TIMESTAMP '2024-01-01 23:00') RETURNING *;
INSERT INTO write_items (id, name, made_on) SELECT id + 100, upper(name), '2024-05-05' FROM write_items WHERE id < 4 ORDER BY id DESC RETURNING *;
INSERT INTO write_items (name, price) SELECT name, NULL FROM write_items WHERE id > 100 ORDER BY name RETURNING id, name, total;
-- error: 42804
INSERT INTO write_items (price) SELECT name FROM write_items;
-- error: 42804
INSERT INTO write_items (price) SELECT '1' UNION SELECT '2';
INSERT INTO write_items (id) SELECT 1 WHERE false RETURNING *;
INSERT INTO write_items (id, price) VALUES (200, (SELECT count(*) FROM write_items)), (201, (SELECT count(*) FROM write_items)) RETURNING id, price, (SELECT max(id) FROM write_items);
INSERT INTO write_items (id) VALUES (202) RETURNING (SELECT count(*) FROM write_items i WHERE i.id >= write_items.id - 1);
INSERT INTO write_items (id) WITH n AS (SELECT 300 AS id) SELECT id FROM n RETURNING id;
WITH n AS (SELECT 301 AS id) INSERT INTO write_items AS item (id) VALUES ((SELECT id FROM n)) RETURNING item.id, to_jsonb(item);
INSERT INTO write_items (id) VALUES (400), (401) ORDER BY 1 DESC LIMIT 1 RETURNING id;
-- error: 42803
INSERT INTO write_items (id) VALUES (402) RETURNING count(*);
-- error: 22012
INSERT INTO write_items (id) VALUES (402) RETURNING 1 / (id - 402);
INSERT INTO write_items (id, name) SELECT 500, 'once' WHERE NOT EXISTS (SELECT FROM write_items WHERE name = 'once');
INSERT INTO write_items (id, name) SELECT 501, 'once' WHERE NOT EXISTS (SELECT FROM write_items WHERE name = 'once');
-- parameters: ["600", "p", "9.999"]
INSERT INTO write_items (id, name, price) SELECT $1, $2, $3 RETURNING *;
-- parameters: ["601", "602", "q"]
INSERT INTO write_items (id, name) VALUES ($1, $3), ($2, $3) RETURNING id, name;
-- parameters: ["603"]
-- error: 42P08
INSERT INTO write_items (id, name) VALUES ($1, $1);
-- parameters: ["604", "r"]
-- error: 42P08
INSERT INTO write_items (id, name) SELECT $1, $2 WHERE NOT EXISTS (SELECT FROM write_items WHERE name = $2);
-- parameters: ["{610,611}", "{s,t}"]
INSERT INTO write_items (id, name) SELECT * FROM unnest($1::integer[], $2::varchar(5)[]) RETURNING id;
UPDATE write_items SET price = 7 WHERE id = 1 RETURNING total;
-- error: 428C9
UPDATE write_items SET total = 7;
UPDATE write_items SET total = DEFAULT, name = DEFAULT WHERE id = 2 RETURNING *;
SELECT count(*), sum(total) FROM write_items;

-- kind: update
CREATE TABLE write_stock (id integer PRIMARY KEY, sku text UNIQUE, quantity integer NOT NULL CHECK (quantity >= 0), note varchar(3), reserved integer DEFAULT 0, CHECK (reserved <= quantity));
CREATE TABLE write_log (sku text, delta bigint);
INSERT INTO write_stock (id, sku, quantity) VALUES (1, 'a', 10), (2, 'b', 20), (3, 'c', 0), (4, NULL, 5);
INSERT INTO write_log VALUES ('a', 1), ('a', 1), ('b', -5), ('x', 7);
UPDATE write_stock SET quantity = quantity + 1;
UPDATE write_stock SET quantity = quantity * 1.5, note = quantity WHERE sku < 'c' RETURNING *;
UPDATE write_stock SET (quantity, note) = (7, DEFAULT) WHERE id = 1 RETURNING *;
UPDATE write_stock s SET (quantity, note) = (SELECT count(*), max(sku) FROM write_log l WHERE l.sku = s.sku) WHERE id < 4 RETURNING *;
-- error: 21000
UPDATE write_stock s SET (quantity, note) = (SELECT delta, sku FROM write_log l WHERE l.sku = s.sku) WHERE sku = 'a';
-- error: 42601
UPDATE write_stock SET (quantity, note) = (SELECT 1);
-- error: 23502
UPDATE write_stock SET quantity = NULL WHERE id = 1;
-- error: 23514
UPDATE write_stock SET reserved = 100 WHERE id = 1;
-- error: 23514
UPDATE write_stock SET quantity = -1 WHERE id = 1;
-- error: 23505
UPDATE write_stock SET sku = 'b' WHERE id = 1;
-- error: 23505
UPDATE write_stock SET id = 2, sku = 'c' WHERE id = 1;
-- error: 23505
UPDATE write_stock SET id = id + 1;
UPDATE write_stock SET id = id + 10 RETURNING *;
UPDATE write_stock SET id = id - 10, sku = sku;
UPDATE write_stock SET id = id WHERE sku = 'a' RETURNING *;
-- error: 22001
UPDATE write_stock SET note = 'long' WHERE id = 99;
-- error: 42703
UPDATE write_stock SET missing = 1;
-- error: 42703
UPDATE write_stock s SET s.quantity = 1;
-- error: 42P01
UPDATE write_stock s SET quantity = write_stock.quantity;
-- error: 42803
UPDATE write_stock SET quantity = sum(quantity);
-- error: 42P20
UPDATE write_stock SET quantity = row_number() OVER ();
-- error: 42804
UPDATE write_stock SET quantity = 1 WHERE quantity;
UPDATE write_stock s SET quantity = quantity + l.delta + 5 FROM write_log l WHERE l.sku = s.sku RETURNING *;
-- error: 42702
UPDATE write_stock SET quantity = 1 FROM write_log WHERE sku = 'a';
-- error: 42712
UPDATE write_stock SET quantity = 1 FROM write_stock;
UPDATE write_stock s SET quantity = other.quantity FROM write_stock other WHERE other.id = s.id % 4 + 1 RETURNING s.id, s.quantity, other.id;
UPDATE write_stock s SET note = coalesce(l.sku, '-') FROM write_stock same LEFT JOIN (SELECT DISTINCT sku FROM write_log) l USING (sku) WHERE same.id = s.id RETURNING s.id, s.note, (SELECT count(*) FROM write_log WHERE sku = l.sku);
UPDATE write_stock SET quantity = (SELECT max(quantity) + 1 FROM write_stock) RETURNING id, quantity, (SELECT sum(quantity) FROM write_stock);
UPDATE write_stock SET quantity = quantity - id WHERE quantity >= (SELECT avg(quantity) FROM write_stock);
UPDATE write_stock s SET reserved = ranked.position FROM (SELECT id, row_number() OVER (ORDER BY sku DESC) AS position FROM write_stock) ranked WHERE ranked.id = s.id;
WITH totals AS (SELECT sku, sum(delta) AS total FROM write_log GROUP BY sku) UPDATE write_stock SET quantity = quantity + abs(total) FROM totals WHERE totals.sku = write_stock.sku;
UPDATE write_stock SET note = CASE WHEN id IN (1, 2) AND sku IS DISTINCT FROM 'b' THEN 'in' WHEN (id, sku) > (3, 'a') THEN nullif(sku, 'c') ELSE greatest(note, 'z') END RETURNING id, note, note LIKE 'i%' OR id = ANY ('{4}');
-- parameters: ["{1,3}", "2"]
UPDATE write_stock SET quantity = quantity + $2 WHERE id = ANY ($1) RETURNING id, quantity, id = ANY ($1);
-- parameters: ["a", null]
UPDATE write_stock SET note = coalesce($2, note), sku = $1 WHERE sku = $1;
SELECT * FROM write_stock ORDER BY id;
DELETE FROM write_stock WHERE quantity < (SELECT max(quantity) FROM write_stock) AND id > 3 RETURNING *, (SELECT count(*) FROM write_stock);
DELETE FROM write_log l USING write_stock s WHERE s.sku = l.sku AND s.id = 1 RETURNING l.*, s.id;
DELETE FROM write_log WHERE NOT EXISTS (SELECT FROM write_stock s WHERE s.sku = write_log.sku) RETURNING delta;
DELETE FROM write_stock WHERE id IN (SELECT id FROM write_stock ORDER BY id DESC LIMIT 1) RETURNING sku;
-- error: 42703
DELETE FROM write_stock WHERE missing = 1;
DELETE FROM write_stock;

-- kind: upsert
CREATE TABLE write_users (id bigint GENERATED BY DEFAULT AS IDENTITY PRIMARY KEY, email text NOT NULL, tenant integer, handle text, visits integer NOT NULL DEFAULT 0 CHECK (visits < 100), deleted_at date, CONSTRAINT write_users_handle UNIQUE (tenant, handle));
CREATE UNIQUE INDEX write_users_email ON write_users (lower(email)) WHERE deleted_at IS NULL;
INSERT INTO write_users (email, tenant, handle) VALUES ('A@x', 1, 'a'), ('b@x', 1, NULL), ('c@x', 1, NULL);
-- error: 23505
INSERT INTO write_users (email) VALUES ('a@X');
INSERT INTO write_users (email, deleted_at) VALUES ('a@X', '2024-01-01') RETURNING id;
-- error: 23505
UPDATE write_users SET deleted_at = NULL;
-- error: 42P10
INSERT INTO write_users (email) VALUES ('a@X') ON CONFLICT (lower(email)) DO NOTHING;
INSERT INTO write_users (email) VALUES ('a@X') ON CONFLICT (lower(email)) WHERE deleted_at IS NULL DO UPDATE SET visits = write_users.visits + 1, email = excluded.email RETURNING *;
INSERT INTO write_users (email, tenant, handle) VALUES ('d@x', 1, 'a') ON CONFLICT (handle, tenant) DO UPDATE SET (email, visits) = (excluded.email, DEFAULT) RETURNING *;
INSERT INTO write_users (email, tenant, handle) VALUES ('e@x', 1, 'a'), ('f@x', 2, 'a') ON CONFLICT ON CONSTRAINT write_users_handle DO NOTHING RETURNING id, email;
-- error: 23505
INSERT INTO write_users (email, tenant, handle) VALUES ('b@x', 3, 'a') ON CONFLICT (tenant, handle) DO NOTHING;
INSERT INTO write_users (email, tenant, handle) VALUES ('b@x', 3, 'a'), ('g@x', 3, 'b'), ('G@x', 3, 'c'), ('h@x', 3, 'b') ON CONFLICT DO NOTHING RETURNING email;
-- error: 23505
INSERT INTO write_users (id, email) VALUES (1, 'z@x') ON CONFLICT (id) DO UPDATE SET email = 'b@x';
-- error: 23514
INSERT INTO write_users (id, email) VALUES (1, 'z@x') ON CONFLICT (id) DO UPDATE SET visits = 100;
-- error: 23514
INSERT INTO write_users (id, email, visits) VALUES (1, 'z@x', 100) ON CONFLICT (id) DO UPDATE SET visits = 1;
INSERT INTO write_users (id, email) VALUES (1, 'z@x') ON CONFLICT (id) DO UPDATE SET id = 50 RETURNING *;
-- error: 21000
INSERT INTO write_users (id, email) VALUES (2, 'y@x'), (2, 'z@x') ON CONFLICT (id) DO UPDATE SET visits = 5;
INSERT INTO write_users (id, email) VALUES (2, 'y@x'), (2, 'z@x') ON CONFLICT (id) DO UPDATE SET visits = 5 WHERE excluded.email = 'z@x' RETURNING id, visits;
INSERT INTO write_users (id, email) VALUES (60, 'y@x'), (2, 'z@x'), (3, 'w@x') ON CONFLICT (id) DO UPDATE SET visits = (SELECT count(*) + sum(visits) FROM write_users u WHERE u.id >= excluded.id) RETURNING id, visits;
INSERT INTO write_users (id, email) VALUES (2, 'z@x') ON CONFLICT (id) DO UPDATE SET email = excluded.email WHERE (write_users.email, write_users.visits) IS DISTINCT FROM (excluded.email, excluded.visits) RETURNING email;
INSERT INTO write_users (id, email) SELECT id, email FROM write_users WHERE id < 4 ON CONFLICT (id) DO UPDATE SET visits = write_users.visits + 1;
-- error: 42P01
INSERT INTO write_users (id, email) VALUES (2, 'z@x') ON CONFLICT (id) DO UPDATE SET visits = 1 RETURNING excluded.id;
-- error: 42703
INSERT INTO write_users (id, email) VALUES (2, 'z@x') ON CONFLICT (missing) DO NOTHING;
-- error: 42P10
INSERT INTO write_users (id, email) VALUES (2, 'z@x') ON CONFLICT (tenant) DO NOTHING;
-- error: 42704
INSERT INTO write_users (id, email) VALUES (2, 'z@x') ON CONFLICT ON CONSTRAINT missing DO NOTHING;
-- error: 42601
INSERT INTO write_users (id, email) VALUES (2, 'z@x') ON CONFLICT DO UPDATE SET visits = 1;
-- parameters: ["2", "k@x", "3"]
INSERT INTO write_users (id, email) VALUES ($1, $2) ON CONFLICT (id) DO UPDATE SET email = $2, visits = write_users.visits + $3 RETURNING *;
SELECT * FROM write_users ORDER BY id;
CREATE TABLE write_counters (amount numeric PRIMARY KEY, code char(3) UNIQUE, hits integer DEFAULT 1);
INSERT INTO write_counters VALUES (1.0, 'a'), (1.00, 'b'), (2, 'a  ') ON CONFLICT DO NOTHING;
INSERT INTO write_counters VALUES (1, 'c') ON CONFLICT (amount) DO UPDATE SET hits = write_counters.hits + 1, amount = excluded.amount RETURNING *;

-- kind: sequence
CREATE SEQUENCE write_sequence START 5 INCREMENT 5 MAXVALUE 100;
CREATE TABLE write_tickets (id integer GENERATED ALWAYS AS IDENTITY, number bigint DEFAULT nextval('write_sequence'), label text);
-- error: 55000
SELECT currval('write_sequence');
INSERT INTO write_tickets (label) VALUES ('c'), ('a'), ('b') RETURNING *;
SELECT label, nextval('write_sequence') FROM write_tickets ORDER BY label LIMIT 2;
SELECT nextval('write_sequence'), nextval('write_sequence'::text), currval('write_sequence'), lastval();
SELECT count(*) FROM (SELECT nextval('write_sequence') FROM write_tickets) unused;
WITH unused AS (SELECT nextval('write_sequence')) SELECT currval('write_sequence');
SELECT n, n FROM (SELECT nextval('write_sequence') AS n UNION ALL SELECT 0) t WHERE n > 0;
SELECT label, (SELECT nextval('write_sequence')) FROM write_tickets ORDER BY id;
SELECT CASE nextval('write_sequence') WHEN 0 THEN 'a' WHEN 65 THEN 'b' END, coalesce(nextval('write_sequence'), 0), nullif(nextval('write_sequence'), 0), nextval('write_sequence') IN (1, 80);
SELECT setval('write_sequence', 95), nextval('write_sequence');
-- error: 2200H
SELECT nextval('write_sequence');
-- error: 22003
SELECT setval('write_sequence', 101);
SELECT setval('write_sequence', 10, false), nextval('write_sequence');
-- error: 42809
SELECT nextval('write_tickets');
-- error: 42P01
SELECT nextval('missing');
UPDATE write_tickets SET number = DEFAULT WHERE label = 'a' RETURNING *;
-- error: 428C9
UPDATE write_tickets SET id = 9;
UPDATE write_tickets SET id = DEFAULT WHERE label = 'a' RETURNING id;
INSERT INTO write_tickets OVERRIDING SYSTEM VALUE VALUES (50, 1, 'x') RETURNING id;
INSERT INTO write_tickets OVERRIDING USER VALUE VALUES (50, 1, 'y') RETURNING id;
INSERT INTO write_tickets VALUES (DEFAULT, 1, 'z'), (DEFAULT, 2, 'z') RETURNING id;
-- error: 428C9
INSERT INTO write_tickets SELECT * FROM write_tickets;
SELECT setval(pg_get_serial_sequence('write_tickets', 'id'), max(id)) FROM write_tickets;

-- kind: modifying_cte
CREATE TABLE write_totals (id integer PRIMARY KEY, balance numeric(10,2) CHECK (balance >= 0));
CREATE TABLE write_moves (id serial PRIMARY KEY, key text UNIQUE, account_id integer REFERENCES write_totals, amount numeric(10,2));
INSERT INTO write_totals VALUES (1, 100), (2, 0);
WITH debit AS (UPDATE write_totals SET balance = balance - 30 WHERE id = 1 AND balance >= 30 RETURNING id), credit AS (UPDATE write_totals SET balance = balance + 30 WHERE id = 2 AND EXISTS (SELECT FROM debit) RETURNING id) INSERT INTO write_moves (account_id, amount) SELECT id, -30 FROM debit UNION ALL SELECT id, 30 FROM credit RETURNING *;
WITH changed AS (UPDATE write_totals SET balance = balance + 1 RETURNING *) SELECT id, changed.balance, write_totals.balance FROM changed JOIN write_totals USING (id) ORDER BY id;
WITH ignored AS (UPDATE write_totals SET balance = balance - 1) SELECT sum(balance) FROM write_totals;
WITH changed AS (UPDATE write_totals SET balance = balance + 1 RETURNING id) SELECT count(*) FROM (SELECT * FROM changed LIMIT 1) one;
-- error: 23514
WITH failing AS (UPDATE write_totals SET balance = balance - 50 RETURNING id) SELECT 1;
WITH inserted AS (INSERT INTO write_moves (key, amount) VALUES ('k', 1) ON CONFLICT (key) DO NOTHING RETURNING id) SELECT id, true FROM inserted UNION ALL SELECT id, false FROM write_moves WHERE key = 'k';
WITH inserted AS (INSERT INTO write_moves (key, amount) VALUES ('k', 1) ON CONFLICT (key) DO NOTHING RETURNING id) SELECT id, true FROM inserted UNION ALL SELECT id, false FROM write_moves WHERE key = 'k';
WITH inserted AS (INSERT INTO write_moves (key) VALUES ('m'), ('m'), ('k') ON CONFLICT DO NOTHING RETURNING key) SELECT * FROM inserted;
-- error: 21000
WITH inserted AS (INSERT INTO write_moves (key) VALUES ('n'), ('n') ON CONFLICT (key) DO UPDATE SET amount = 0 RETURNING key) SELECT * FROM inserted;
-- error: 21000
WITH inserted AS (INSERT INTO write_moves (id, key) VALUES (70, 'k'), (71, 'k') ON CONFLICT (key) DO UPDATE SET amount = 0 RETURNING key) SELECT * FROM inserted;
WITH move AS (INSERT INTO write_moves (id, account_id) VALUES (50, 3) RETURNING account_id) INSERT INTO write_totals SELECT account_id, 0 FROM move RETURNING *;
WITH removed AS (DELETE FROM write_moves WHERE account_id = 3) DELETE FROM write_totals WHERE id = 3;
WITH source AS (SELECT gen_random_uuid()::text AS key), first AS (INSERT INTO write_moves (id, key) SELECT 60, key FROM source RETURNING key) SELECT first.key = source.key FROM first, source;
WITH updated AS (UPDATE write_totals SET balance = 5 WHERE id = 4 RETURNING *) INSERT INTO write_totals SELECT 4, 5 WHERE NOT EXISTS (SELECT FROM updated);
WITH updated AS (UPDATE write_totals SET balance = 6 WHERE id = 4 RETURNING *) INSERT INTO write_totals SELECT 4, 6 WHERE NOT EXISTS (SELECT FROM updated);
WITH removed AS (DELETE FROM write_totals WHERE id = 4 RETURNING *) INSERT INTO write_totals SELECT id, balance * 2 FROM removed RETURNING *;
-- error: 23505
WITH removed AS (DELETE FROM write_totals WHERE id = 4) INSERT INTO write_totals VALUES (4, 0);
WITH once AS (UPDATE write_totals SET balance = 1 WHERE id = 4 RETURNING id) UPDATE write_totals SET balance = 2 WHERE id = 4;
WITH inserted AS (INSERT INTO write_totals VALUES (5, 5) RETURNING id) UPDATE write_totals SET balance = 0 WHERE id IN (SELECT id FROM inserted);
WITH RECURSIVE n (i) AS (SELECT 10 UNION ALL SELECT i + 1 FROM n WHERE i < 12), inserted AS (INSERT INTO write_totals SELECT i, i FROM n RETURNING balance), total AS (SELECT sum(balance) FROM inserted) SELECT * FROM total;
SELECT * FROM write_totals ORDER BY id;

-- kind: locking
CREATE TABLE write_jobs (id integer PRIMARY KEY, state text, priority integer);
CREATE TABLE write_slots (job_id integer, worker text);
INSERT INTO write_jobs SELECT n, 'ready', n % 3 FROM generate_series(1, 6) n;
INSERT INTO write_slots VALUES (1, 'a');
SELECT * FROM write_jobs ORDER BY priority DESC, id LIMIT 2 OFFSET 1 FOR UPDATE SKIP LOCKED;
SELECT id * 2, 'x' FROM write_jobs WHERE id = 1 FOR SHARE NOWAIT;
SELECT j.id, s.worker FROM write_jobs j LEFT JOIN write_slots s ON s.job_id = j.id WHERE j.id < 3 ORDER BY 1 FOR UPDATE OF j;
SELECT * FROM write_jobs j JOIN write_slots s ON s.job_id = j.id FOR KEY SHARE OF s FOR NO KEY UPDATE OF j;
-- error: 42P01
SELECT * FROM write_jobs FOR UPDATE OF missing;
SELECT count(*) FROM (SELECT 1 FROM write_jobs FOR UPDATE) locked;
SELECT 1 FOR UPDATE;
WITH next AS (SELECT id FROM write_jobs WHERE state = 'ready' ORDER BY priority, id LIMIT 2 FOR UPDATE SKIP LOCKED) UPDATE write_jobs SET state = 'running' FROM next WHERE next.id = write_jobs.id RETURNING write_jobs.*;
DELETE FROM write_jobs WHERE id IN (SELECT id FROM write_jobs WHERE state = 'ready' ORDER BY id LIMIT 2 FOR UPDATE SKIP LOCKED) RETURNING id;
BEGIN READ ONLY;
-- error: 25006
SELECT * FROM write_jobs FOR UPDATE;
ROLLBACK;
BEGIN;
LOCK TABLE write_jobs IN EXCLUSIVE MODE;
SELECT pg_advisory_xact_lock(1), pg_try_advisory_lock(1, 2), pg_advisory_unlock(1, 2);
COMMIT;
