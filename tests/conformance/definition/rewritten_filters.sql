-- A filter above a subquery changes neither the order nor the groups of that subquery.
CREATE EXTENSION citext;
CREATE TABLE account (id int PRIMARY KEY, is_flagged boolean);
INSERT INTO account SELECT i, i IN (3, 77, 401) FROM generate_series(0, 499) i;
CREATE TABLE payment (id int PRIMARY KEY, account_id int, created int, email citext);
INSERT INTO payment SELECT i, i % 500, i * 7919 % 20011, (ARRAY['user', 'USER'])[i % 2 + 1] || i / 10 FROM generate_series(1, 5000) i;
CREATE INDEX ON payment (account_id);
CREATE INDEX ON payment ((email::text));
CREATE VIEW newest_payment AS SELECT * FROM payment ORDER BY created DESC;
CREATE TABLE request (email text);
INSERT INTO request VALUES ('user5'), ('USER5');
CREATE TABLE member (email citext, fee numeric, terms jsonb, period interval, ratio float8);
INSERT INTO member VALUES ('Ann', 1.0, '{"rate": 1.0}', '1 month', 0);
CREATE TABLE blocked (LIKE member);
INSERT INTO blocked VALUES ('ann', 1.00, '{"rate": 1}', '30 days', '-0');
ANALYZE;

-- kind: order_of_subquery
SELECT ARRAY(SELECT id FROM newest_payment WHERE account_id IN (SELECT id FROM account WHERE is_flagged) LIMIT 5);
SELECT ARRAY(SELECT id FROM newest_payment WHERE EXISTS (SELECT FROM account a WHERE a.id = account_id AND is_flagged) LIMIT 5);
SELECT ARRAY(SELECT id FROM newest_payment WHERE NOT EXISTS (SELECT FROM account a WHERE a.id = account_id AND NOT is_flagged) LIMIT 5);
SELECT array_agg(id) FROM newest_payment WHERE account_id IN (SELECT id FROM account WHERE is_flagged);
SELECT array_agg(id) FROM (SELECT id, account_id + 0 AS owner FROM newest_payment WHERE id > 2000) q WHERE owner IN (SELECT id FROM account WHERE is_flagged);
SELECT array_agg(id) FROM (TABLE newest_payment LIMIT 2000) q WHERE account_id IN (SELECT id FROM account WHERE is_flagged);
WITH newest AS MATERIALIZED (TABLE newest_payment) SELECT array_agg(id) FROM newest WHERE account_id IN (SELECT id FROM account WHERE is_flagged);
SELECT account_id, count(*) FROM newest_payment GROUP BY account_id HAVING account_id IN (SELECT id FROM account WHERE is_flagged);
SELECT * FROM (SELECT account_id, (array_agg(id))[1] FROM newest_payment GROUP BY account_id) q WHERE EXISTS (SELECT FROM account a WHERE a.id = account_id AND is_flagged);
CREATE FUNCTION list_newest_payments() RETURNS SETOF payment LANGUAGE plpgsql AS $$ BEGIN RETURN QUERY TABLE newest_payment; END $$;
SELECT array_agg(id) FROM list_newest_payments() WHERE account_id IN (SELECT id FROM account WHERE is_flagged);
SELECT array_agg(id) FROM (TABLE newest_payment UNION ALL SELECT * FROM payment WHERE id < 0) q WHERE account_id IN (SELECT id FROM account WHERE is_flagged);

-- kind: equal_values
SELECT DISTINCT total FROM (SELECT email, count(*) AS total FROM payment GROUP BY email) q JOIN request r ON q.email = r.email;
SELECT DISTINCT total FROM (SELECT email, count(*) OVER (PARTITION BY email) AS total FROM payment) q JOIN request r ON q.email = r.email;
SELECT count(*) FROM (SELECT email FROM member EXCEPT SELECT email FROM blocked) q WHERE email = 'Ann'::text;
SELECT count(*) FROM (SELECT fee FROM member EXCEPT SELECT fee FROM blocked) q WHERE scale(fee) = 1;
SELECT count(*) FROM (SELECT terms FROM member EXCEPT SELECT terms FROM blocked) q WHERE terms ->> 'rate' = '1.0';
SELECT count(*) FROM (SELECT period FROM member EXCEPT ALL SELECT period FROM blocked) q WHERE extract(month FROM period) = 1;
SELECT count(*) FROM (SELECT ratio FROM member EXCEPT SELECT ratio FROM blocked) q WHERE ratio::text = '0';
SELECT count(*) FROM (SELECT ARRAY[email] AS emails FROM member EXCEPT SELECT ARRAY[email] FROM blocked) q WHERE emails::text[] = '{Ann}';
SELECT code FROM (SELECT fee::text AS code FROM member EXCEPT SELECT email FROM request) q WHERE code::numeric > 0;
SELECT code FROM (SELECT unnest('{1,user5}'::text[]) AS code EXCEPT SELECT email FROM request) q WHERE code::numeric > 0;
SELECT total FROM (SELECT email, count(*) AS total FROM (TABLE member UNION ALL TABLE blocked) u GROUP BY email, ROLLUP (fee)) q WHERE email = 'Ann'::text;
