DROP TABLE IF EXISTS payments, accounts CASCADE;
CREATE TABLE accounts (id integer PRIMARY KEY, name text, region text, updated_at timestamptz);
CREATE TABLE payments (id bigint PRIMARY KEY, account_id integer, amount numeric(12, 2), status text, created_at timestamptz);
INSERT INTO accounts SELECT i, 'account ' || i, 'region ' || i % 20 FROM generate_series(1, 50000) i;
INSERT INTO payments
SELECT i, 1 + i * i % 49999, i * 7919 % 100000 / 100.0, (ARRAY['paid', 'paid', 'open', 'refunded'])[1 + i % 4],
    timestamptz '2024-01-01 00:00+00' + i * interval '1 minute'
FROM generate_series(1::bigint, 500000) i;
CREATE OR REPLACE FUNCTION add_fee(amount numeric) RETURNS numeric IMMUTABLE LANGUAGE sql AS 'SELECT amount * 1.02 + 0.3';
CREATE OR REPLACE FUNCTION get_name(account_id integer) RETURNS text STABLE LANGUAGE plpgsql AS $$
DECLARE result text; BEGIN SELECT name INTO result FROM accounts WHERE id = account_id; RETURN result; END $$;
CREATE OR REPLACE FUNCTION sum_multiples(last integer) RETURNS bigint LANGUAGE plpgsql AS $$
DECLARE total bigint := 0;
BEGIN FOR i IN 1..last LOOP IF i % 3 = 0 THEN total := total + i; END IF; END LOOP; RETURN total; END $$;
CREATE OR REPLACE FUNCTION sum_elements(items integer[]) RETURNS bigint LANGUAGE plpgsql AS $$
DECLARE total bigint := 0;
BEGIN FOR i IN 1..cardinality(items) LOOP total := total + items[i]; END LOOP; RETURN total; END $$;
CREATE OR REPLACE FUNCTION set_update_time() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.updated_at := now(); RETURN NEW; END $$;
CREATE TRIGGER set_update_time BEFORE UPDATE ON accounts FOR EACH ROW EXECUTE FUNCTION set_update_time();
ANALYZE;
\echo scan
SELECT count(*) FROM payments WHERE status = 'open' AND amount > 500;
\echo arithmetic
SELECT sum(amount * (1 - 0.03) + account_id), sum(CASE WHEN id % 3 = 0 THEN account_id * 2 ELSE 1 END) FROM payments;
\echo few_groups
SELECT count(*), max(total) FROM (SELECT sum(amount) total FROM payments GROUP BY status, date_trunc('day', created_at)) g;
\echo many_groups
SELECT count(*), max(total) FROM (SELECT sum(amount) total FROM payments GROUP BY account_id, status) g;
\echo numeric_groups
SELECT count(*) FROM (SELECT DISTINCT amount FROM payments) g;
\echo count_distinct
SELECT count(DISTINCT account_id) FROM payments;
\echo hash_join
SELECT max(total) FROM (SELECT sum(amount) total FROM payments JOIN accounts a ON a.id + 0 = account_id GROUP BY region) g;
\echo sort
SELECT id FROM payments ORDER BY amount, id OFFSET 499999;
\echo top_n
SELECT id FROM payments ORDER BY amount DESC, id LIMIT 3;
\echo top_n_reversed
SELECT id FROM payments ORDER BY created_at DESC LIMIT 3;
\echo window
SELECT max(balance) FROM (SELECT sum(amount) OVER (PARTITION BY account_id ORDER BY id) balance FROM payments) w;
\echo subplan
SELECT max((SELECT name FROM accounts WHERE id = account_id)) FROM payments;
\echo series
SELECT sum(i) FROM generate_series(1, 2000000) i;
\echo recursion
WITH RECURSIVE r (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM r WHERE i < 500000) SELECT sum(i) FROM r;
\echo function_sql
SELECT sum(add_fee(amount)) FROM payments;
\echo function_query
SELECT max(get_name(id)) FROM accounts;
\echo function_loop
SELECT sum_multiples(1000000);
\echo function_array
SELECT sum_elements(array_agg(i)) FROM generate_series(1, 5000) i;
\echo function_trigger
UPDATE accounts SET region = region;
