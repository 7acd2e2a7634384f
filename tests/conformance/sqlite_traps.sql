-- Behavior in which SQLite and PostgreSQL differ, and idioms of payment applications.
DROP TABLE IF EXISTS trap_orders, trap_lines, trap_keys, trap_jobs, trap_rates, trap_empty CASCADE;

-- kind: dml
CREATE TABLE trap_orders (id bigserial PRIMARY KEY, number text UNIQUE NOT NULL, total numeric(14,4), minor bigint, currency char(3) CHECK (currency ~ '^[A-Z]{3}$'), placed timestamptz, meta jsonb DEFAULT '{}'::jsonb, is_test bool DEFAULT 'f');
CREATE TABLE trap_lines (order_id bigint REFERENCES trap_orders (id) DEFERRABLE INITIALLY DEFERRED, line int, price numeric, quantity smallint CHECK (quantity BETWEEN 1 AND 99), PRIMARY KEY (order_id, line));
CREATE TABLE trap_empty (id integer PRIMARY KEY, amount numeric);
INSERT INTO trap_orders (number, total, minor, currency, placed) VALUES ('007', 10, 1000, 'EUR', '2024-01-31 12:00Z'), ('7', 9.99995, -1, 'USD', '2024-02-01 00:00Z'), ('1e3', NULL, 9223372036854775807, NULL, NULL);
INSERT INTO trap_lines VALUES (1, 1, 3.330, 3), (1, 2, 0.01, 1), (2, 1, 3.33, 3);
-- error: 23514
INSERT INTO trap_orders (number, currency) VALUES ('x', 'eu');
SELECT number FROM trap_orders WHERE number > '10' ORDER BY number DESC;
-- error: 22003
SELECT sum(minor), sum(minor)::bigint FROM trap_orders;
SELECT sum(minor) / 100, avg(minor), sum(minor) FILTER (WHERE minor < 0) FROM trap_orders;
SELECT price, count(*) FROM trap_lines GROUP BY price ORDER BY price;
SELECT DISTINCT price FROM trap_lines ORDER BY 1;
SELECT min(price), max(price) FROM trap_lines;
SELECT line, sum(price * quantity) OVER (PARTITION BY price), dense_rank() OVER (ORDER BY price) FROM trap_lines ORDER BY order_id, line;
SELECT count(*) FROM trap_lines a JOIN trap_lines b ON a.price = b.price;
SELECT CASE price WHEN 3.33 THEN 'match' END, price IN (SELECT 3.33000), nullif(price, 3.33) FROM trap_lines ORDER BY order_id, line;
SELECT o.id, o.total - coalesce(sum(l.price * l.quantity), 0) AS difference FROM trap_orders o LEFT JOIN trap_lines l ON l.order_id = o.id GROUP BY o.id HAVING o.total <> coalesce(sum(l.price * l.quantity), 0) ORDER BY 1;
-- error: 42803
SELECT o.*, count(*) FROM trap_orders o GROUP BY o.number;
-- error: 42803
SELECT l.price FROM trap_lines l GROUP BY l.order_id;
-- error: 42803
SELECT id, max(total) FROM trap_orders;
SELECT sum(amount), avg(amount), count(amount), array_agg(id), string_agg('a', ','), bool_or(true), jsonb_agg(id) FROM trap_empty;
-- error: 22012
SELECT 1 / 0 FROM trap_empty;
-- error: 22P02
SELECT id FROM trap_empty WHERE id = 'x';
-- error: 22012
SELECT CASE WHEN id > 5 THEN 1 / 0 ELSE 0 END FROM trap_orders;
SELECT id FROM trap_orders WHERE false AND 1 / 0 = 1;
-- error: 42883
SELECT total(minor) FROM trap_orders;
-- error: 42883
SELECT group_concat(number) FROM trap_orders;
-- error: 42883
SELECT max(1, 2);
-- error: 42883
SELECT iif(true, 1, 2);
-- error: 42883
SELECT datetime('now');
-- error: 42883
SELECT typeof(1);
-- error: 42883
SELECT 1 == 1;
-- error: 42601
SELECT 1 IS 1;
-- error: 42601
SELECT 'a' GLOB 'a';
SELECT 1 != 2, 5 / 2, 5 % -2, -5 / 2, 5.0 / 2, '5' + 1, '5' * 1.5;
-- error: 42725
SELECT '5' + '1';
-- error: 22P02
SELECT 'abc' + 1;
-- error: 42883
SELECT true + 1;
-- error: 42883
SELECT number + 1 FROM trap_orders;
-- error: 42883
SELECT - number FROM trap_orders;
-- error: 22P02
SELECT '1e3'::integer;
-- error: 22P02
SELECT ''::integer;
-- error: 22P02
SELECT ''::numeric;
-- error: 22P02
SELECT '1,000.00'::numeric;
-- error: 22P02
SELECT '$5'::numeric;
SELECT '1e3'::numeric, ' 1.50 '::numeric, '+1'::int, '1e3'::float8, 1e3::int;
-- error: 22P02
SELECT '0x10'::integer;
-- error: 22003
SELECT 1e400::float8;
-- error: 22003
SELECT 1e308::float8 * 10;
-- error: 2201F
SELECT sqrt(-1);
-- error: 2201E
SELECT ln(0);
-- error: 2201F
SELECT 0 ^ -1;
-- error: 22003
SELECT 9223372036854775807 + 1;
-- error: 22003
SELECT 9223372036854775807::float8::bigint;
-- error: 22003
SELECT 2147483647 * 2;
SELECT 2147483647::bigint * 2, 46341 * 46341::bigint, (-9223372036854775807 - 1) % -1;
SELECT round(2.5), round(-2.5), round(2.5::float8), round(5), round(1234.5, -2), ceil(-0.5), floor(-0.5::float8), ceil(-0.5::float8), trunc(-1.99), round(0.5, 3);
SELECT 100 / 3.0 * 3, 1.00 * 1.00, 1 / 3::numeric(10,2), 10::numeric / 4, 0::numeric / 5, 1e-20 / 3, 123456789012345678 / 7.0;
-- error: 42601
INSERT OR REPLACE INTO trap_empty VALUES (1, 1);
-- error: 42601
REPLACE INTO trap_empty VALUES (1, 1);
-- error: 23502
INSERT INTO trap_empty (amount) VALUES (1);
-- error: 42601
SELECT * FROM trap_orders WHERE id = ?;
-- error: 42703
SELECT * FROM trap_orders WHERE number = "007";
-- error: 42601
SELECT [id] FROM trap_orders;
-- error: 42601
SELECT id FROM trap_orders JOIN trap_lines;
-- error: 42804
SELECT id FROM trap_orders ORDER BY id COLLATE "C";
SELECT to_char(placed, 'YYYY-MM') AS month, currency, sum(total) FROM trap_orders GROUP BY month, currency ORDER BY month, currency;
SELECT date_trunc('month', placed) + INTERVAL '1 month - 1 day', placed::date - extract(dow FROM placed)::int FROM trap_orders ORDER BY id;
SELECT id FROM trap_orders WHERE placed >= date_trunc('month', DATE '2024-02-15') AND placed < DATE '2024-02-01' + INTERVAL '1 month';
SELECT id, placed < now() - INTERVAL '30 days', placed IS NULL, (total IS NULL)::int FROM trap_orders ORDER BY placed DESC NULLS LAST;
SELECT id, minor / 100 || '.' || lpad((abs(minor) % 100)::text, 2, '0'), to_char(minor / 100.0, 'FM999G999D00'), (minor / 100.0)::numeric(30,2) FROM trap_orders ORDER BY id;
SELECT id FROM trap_orders WHERE NOT is_test AND currency IS NOT NULL AND currency NOT IN ('USD') AND meta = '{}' AND NOT meta ? 'a';
UPDATE trap_orders SET meta = meta || jsonb_build_object('attempts', coalesce((meta ->> 'attempts')::int, 0) + 1) RETURNING meta;
UPDATE trap_orders SET total = total + 1, minor = total WHERE id = 1 RETURNING total, minor, id AS "Id", 'x';
-- error: 22003
UPDATE trap_orders SET minor = minor + 1;
SELECT minor FROM trap_orders ORDER BY id;
-- error: 23505
UPDATE trap_orders SET number = '7' WHERE id = 1;
UPDATE trap_orders SET id = DEFAULT WHERE id = 3 RETURNING id;
UPDATE trap_orders o SET total = s.total FROM (SELECT order_id, sum(price) AS total FROM trap_lines GROUP BY 1) s WHERE s.order_id = o.id RETURNING *;
-- error: 23505
UPDATE trap_lines SET line = line + 1 WHERE order_id = 1;
UPDATE trap_lines SET line = line - 1 WHERE order_id = 1 RETURNING line;
DELETE FROM trap_lines a USING trap_lines b WHERE a.price = b.price AND a.order_id > b.order_id RETURNING a.order_id, b.order_id;
BEGIN; DELETE FROM trap_orders WHERE id = 1; INSERT INTO trap_orders (id, number) VALUES (1, 'again'); COMMIT;
-- error: 23503
INSERT INTO trap_lines VALUES (99, 1) RETURNING line;
BEGIN; INSERT INTO trap_lines VALUES (99, 1); SAVEPOINT a; DELETE FROM trap_lines WHERE order_id = 99; ROLLBACK TO a;
-- error: 23503
COMMIT;
BEGIN; INSERT INTO trap_lines VALUES (99, 1);
-- error: 55006
ALTER TABLE trap_lines ADD extra int;
ROLLBACK;
CREATE TABLE trap_keys (tenant uuid, key text, amount numeric, ratio float8, term interval, body jsonb, code char(4), UNIQUE (tenant, key), UNIQUE (amount), UNIQUE (ratio), UNIQUE (term), UNIQUE (body), UNIQUE (code));
INSERT INTO trap_keys VALUES (NULL, 'a', 'NaN', 'NaN', '1 day', '{"a": 1.0}', 'a'), (NULL, 'a', 0, 0, NULL, NULL, NULL);
-- error: 23505
INSERT INTO trap_keys (amount) VALUES ('nan');
-- error: 23505
INSERT INTO trap_keys (amount) VALUES (-0.000);
-- error: 23505
INSERT INTO trap_keys (ratio) VALUES ('-0');
-- error: 23505
INSERT INTO trap_keys (ratio) VALUES ('NaN');
-- error: 23505
INSERT INTO trap_keys (term) VALUES ('1440 minutes');
-- error: 23505
INSERT INTO trap_keys (body) VALUES ('{"a":1}');
-- error: 23505
INSERT INTO trap_keys (code) VALUES ('a  ');
INSERT INTO trap_keys (amount, key) VALUES (0.00, 'b') ON CONFLICT (amount) DO UPDATE SET amount = excluded.amount, key = trap_keys.key || excluded.key RETURNING amount, key;
-- error: 21000
INSERT INTO trap_keys (amount) VALUES (5), (5.0) ON CONFLICT (amount) DO UPDATE SET key = 'c';
INSERT INTO trap_keys (amount) SELECT n % 2 + 7 FROM generate_series(1, 4) n ON CONFLICT DO NOTHING RETURNING amount;
CREATE TABLE trap_jobs (id int GENERATED ALWAYS AS IDENTITY (INCREMENT BY 5 MAXVALUE 20), run_at timestamp DEFAULT CURRENT_TIMESTAMP, day date DEFAULT CURRENT_DATE, label text DEFAULT 'a' || 1, attempts int2 DEFAULT 1.5);
INSERT INTO trap_jobs (id, label) VALUES (DEFAULT, DEFAULT), (DEFAULT, NULL) RETURNING id, label, attempts, run_at = localtimestamp, day = current_date;
INSERT INTO trap_jobs (id) OVERRIDING SYSTEM VALUE VALUES (3) RETURNING id;
-- error: 428C9
INSERT INTO trap_jobs (id) VALUES (NULL);
-- error: 428C9
UPDATE trap_jobs SET id = 4;
-- error: 2200H
INSERT INTO trap_jobs (label) SELECT 'x' FROM generate_series(1, 3);
ALTER TABLE trap_jobs ALTER id RESTART WITH 2;
INSERT INTO trap_jobs DEFAULT VALUES RETURNING id, currval(pg_get_serial_sequence('trap_jobs', 'id')), lastval();
WITH next AS (SELECT id FROM trap_jobs ORDER BY id LIMIT 2 FOR UPDATE SKIP LOCKED) UPDATE trap_jobs j SET attempts = attempts + 1 FROM next WHERE j.id = next.id RETURNING j.id, attempts;
DELETE FROM trap_jobs WHERE id IN (SELECT id FROM trap_jobs ORDER BY id DESC LIMIT 1) RETURNING id;
-- error: 42601
DELETE FROM ONLY trap_jobs * ;
CREATE TABLE trap_rates (pair text, day date, rate numeric(18,8), PRIMARY KEY (pair, day));
INSERT INTO trap_rates VALUES ('EURUSD', '2024-01-01', 1.1), ('EURUSD', '2024-02-01', 1.08), ('GBPUSD', '2024-01-15', 1.27);
SELECT DISTINCT ON (pair) pair, rate FROM trap_rates WHERE day <= '2024-01-31' ORDER BY pair, day DESC;
SELECT pair, rate / lag(rate) OVER (PARTITION BY pair ORDER BY day) - 1, day - lag(day) OVER (PARTITION BY pair ORDER BY day), avg(rate) OVER (ORDER BY day ROWS 1 PRECEDING), count(*) FILTER (WHERE rate > 1.09) OVER () FROM trap_rates ORDER BY pair, day;
SELECT last_value(rate) OVER (ORDER BY day), last_value(rate) OVER (ORDER BY day RANGE BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING), array_agg(pair) OVER (ORDER BY day) FROM trap_rates ORDER BY day;
SELECT percentile_cont(ARRAY[0.5, 0.9]) WITHIN GROUP (ORDER BY rate) FROM trap_rates;
SELECT exp(sum(ln(rate))) FROM trap_rates;
SELECT (r).pair, count(r) FROM trap_rates r GROUP BY 1 ORDER BY 1;
SELECT count(r.*) FROM trap_orders LEFT JOIN trap_rates r ON false;
SELECT TIMESTAMP '2024-01-01' AT TIME ZONE INTERVAL '-08:00', TIMESTAMPTZ '2024-01-01Z' AT TIME ZONE '+02', timezone('utc', TIMESTAMPTZ '2024-01-01 00:00+02');
SELECT (DATE '2024-01-01', INTERVAL '1 month') OVERLAPS (DATE '2024-01-31', INTERVAL '1 day');
SELECT to_number('12,454.8-', '99G999D9S'), to_number('$1,234.56', 'L9,999.99');
SELECT current_user = session_user, current_database() = current_catalog, version() LIKE 'PostgreSQL%', current_schemas(false);
SELECT pg_sleep(0);
SELECT /* a /* nested */ comment */ 1;
DROP TABLE trap_orders, trap_lines, trap_keys, trap_jobs, trap_rates, trap_empty;
