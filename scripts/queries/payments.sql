-- A payment service with integer keys. Merchant 1 has most payments, and organization 1 nearly all.
CREATE TABLE merchants (id bigint PRIMARY KEY, organization_id int NOT NULL, name text NOT NULL, country text NOT NULL, tier text NOT NULL, deleted_at timestamptz);
CREATE TABLE customers (id bigint PRIMARY KEY, organization_id int NOT NULL, email text NOT NULL, name text NOT NULL, country text, created_at timestamptz NOT NULL, deleted_at timestamptz);
CREATE TABLE payments (id bigint PRIMARY KEY, organization_id int NOT NULL, merchant_id bigint NOT NULL, customer_id bigint, amount bigint NOT NULL, currency text NOT NULL, status text NOT NULL, reference text NOT NULL, metadata jsonb NOT NULL, created_at timestamptz NOT NULL, settled_at timestamptz);
CREATE TABLE refunds (id bigint PRIMARY KEY, payment_id bigint NOT NULL, amount bigint NOT NULL, reason text, created_at timestamptz NOT NULL);
CREATE TABLE disputes (id bigint PRIMARY KEY, payment_id bigint NOT NULL, state text NOT NULL, due_on date NOT NULL);
CREATE TABLE rates (currency text, valid_on date, rate numeric(12, 6) NOT NULL, PRIMARY KEY (currency, valid_on));
INSERT INTO merchants SELECT n, CASE WHEN n > 1990 THEN 2 ELSE 1 END, 'merchant ' || n, (ARRAY['US', 'DE', 'GB', 'FR', 'JP'])[1 + floor(5 * draw(n, 1) ^ 3)::int], CASE WHEN n <= 5 THEN 'enterprise' ELSE 'standard' END, CASE WHEN n % 97 = 0 THEN timestamptz '2026-03-01' END FROM generate_series(1, 2000) n;
INSERT INTO customers SELECT n, 1, 'User' || n || '@example.com', 'Customer ' || md5(n::text), (ARRAY['US', 'DE', 'GB', 'FR', NULL])[1 + floor(5 * draw(n, 2) ^ 2)::int], timestamptz '2025-01-01' + n * interval '10 minutes', CASE WHEN n % 211 = 0 THEN timestamptz '2026-03-01' END FROM generate_series(1, 50000) n;
INSERT INTO payments SELECT n, CASE WHEN n % 5003 = 0 THEN 2 ELSE 1 END, CASE WHEN draw(n, 3) < 0.7 THEN 1 ELSE 2 + floor(1998 * draw(n, 4) ^ 3) END, CASE WHEN draw(n, 5) < 0.1 THEN NULL WHEN draw(n, 5) < 0.15 THEN 7 ELSE 1 + floor(49000 * draw(n, 6)) END, 100 + floor(100000 * draw(n, 7) ^ 4), CASE WHEN draw(n, 8) < 0.97 THEN 'USD' WHEN draw(n, 8) < 0.999 THEN 'EUR' ELSE 'JPY' END, CASE WHEN n > 299800 THEN 'pending' WHEN draw(n, 9) < 0.02 THEN 'failed' ELSE 'succeeded' END, 'ref_' || md5(n::text), jsonb_build_object('order', 'o' || n, 'channel', CASE WHEN n % 9 = 0 THEN 'pos' ELSE 'web' END), timestamptz '2026-01-01' + n * interval '100 seconds', CASE WHEN n < 298000 THEN timestamptz '2026-01-03' + n * interval '100 seconds' END FROM generate_series(1, 300000) n;
INSERT INTO refunds SELECT n, 1 + floor(299000 * draw(n, 10)), 50 + n % 50, (ARRAY['duplicate', 'fraud', NULL])[1 + n % 3], timestamptz '2026-01-01' + n * interval '30 minutes' FROM generate_series(1, 15000) n;
INSERT INTO disputes SELECT n, n * 331, CASE WHEN n > 880 THEN 'open' ELSE 'closed' END, date '2026-01-01' + n / 3 FROM generate_series(1, 900) n;
INSERT INTO rates SELECT currency, date '2026-01-01' + n, 1 + n % 17 / 100.0 FROM unnest(ARRAY['USD', 'EUR', 'JPY']) currency, generate_series(0, 400) n;
CREATE UNIQUE INDEX ON customers (organization_id, lower(email)) WHERE deleted_at IS NULL;
CREATE INDEX ON customers (organization_id, created_at);
CREATE INDEX ON payments (merchant_id);
CREATE INDEX ON payments (customer_id);
CREATE INDEX ON payments (organization_id, status);
CREATE INDEX ON payments (organization_id, created_at);
CREATE UNIQUE INDEX ON payments (organization_id, reference);
CREATE INDEX ON payments ((metadata ->> 'order'));
CREATE INDEX ON payments (created_at) WHERE settled_at IS NULL;
CREATE INDEX ON refunds (payment_id);
CREATE INDEX ON disputes (payment_id);
CREATE VIEW payment_details AS SELECT p.*, m.name AS merchant_name, c.email, coalesce(r.total, 0) AS refunded FROM payments p JOIN merchants m ON m.id = p.merchant_id LEFT JOIN customers c ON c.id = p.customer_id LEFT JOIN (SELECT payment_id, sum(amount) AS total FROM refunds GROUP BY payment_id) r ON r.payment_id = p.id;
CREATE VIEW activity AS SELECT id, 'payment' AS kind, amount, created_at, id AS payment_id FROM payments UNION ALL SELECT id, 'refund', -amount, created_at, payment_id FROM refunds;
CREATE FUNCTION get_fee(amount bigint) RETURNS bigint IMMUTABLE LANGUAGE sql AS 'SELECT 30 + amount * 29 / 1000';
CREATE FUNCTION is_final(status text) RETURNS bool IMMUTABLE LANGUAGE sql AS $$SELECT status = 'succeeded' OR status = 'failed'$$;
CREATE FUNCTION list_payments(merchant bigint) RETURNS SETOF payments STABLE LANGUAGE sql AS 'SELECT * FROM payments WHERE merchant_id = merchant';
CREATE FUNCTION get_organization() RETURNS int STABLE LANGUAGE sql AS $$SELECT coalesce(nullif(current_setting('app.organization', true), ''), '1')::int$$;
-- query by_id [[1234]]
SELECT * FROM payments WHERE id = $1;
-- query keyset_of_merchant [[1, 1000], [1, 290000], [1500, 290000]]
SELECT * FROM payments WHERE merchant_id = $1 AND id < $2 ORDER BY id DESC LIMIT 20;
-- query keyset_of_status [["succeeded", 280000], ["failed", 280000], ["pending", 0]]
SELECT id FROM payments WHERE organization_id = 1 AND status = $1 AND id > $2 ORDER BY id LIMIT 50;
-- query keyset_by_time [["2026-06-01", 130000]]
SELECT id, amount FROM payments WHERE organization_id = 1 AND (created_at, id) < ($1, $2) ORDER BY created_at DESC, id DESC LIMIT 25;
-- query latest_of_merchant [[1], [3], [1900]]
SELECT * FROM payments WHERE organization_id = 1 AND merchant_id = $1 ORDER BY created_at DESC LIMIT 10;
-- query latest_by_merchant_name [["merchant 1"], ["merchant 1700"]]
SELECT p.id, p.amount FROM payments p JOIN merchants m ON m.id = p.merchant_id WHERE m.name = $1 ORDER BY p.id DESC LIMIT 10;
-- query latest_by_tier [["enterprise"], ["none"]]
SELECT p.id FROM payments p WHERE p.merchant_id IN (SELECT id FROM merchants WHERE tier = $1) ORDER BY p.id DESC LIMIT 10;
-- query latest_by_email [["user7@example.com"], ["user4242@example.com"]]
SELECT p.id FROM payments p JOIN customers c ON c.id = p.customer_id WHERE c.organization_id = 1 AND lower(c.email) = $1 AND c.deleted_at IS NULL ORDER BY p.id DESC LIMIT 10;
-- query merchant_and_customer [[1, 4242], [1900, 7]]
SELECT count(*), sum(amount) FROM payments WHERE organization_id = 1 AND merchant_id = $1 AND customer_id = $2;
-- query recent_of_named_merchant [["merchant 1"], ["merchant 900"]]
SELECT count(*) FROM merchants m JOIN payments p ON p.merchant_id = m.id AND p.organization_id = m.organization_id WHERE m.name = $1 AND p.created_at > '2026-12-13';
-- query by_reference_only [["ref_c4ca4238a0b923820dcc509a6f75849b"]]
SELECT id FROM payments WHERE reference = $1;
-- query by_reference_prefix [["ref\\_c4ca%"]]
SELECT id FROM payments WHERE organization_id = 1 AND reference LIKE $1;
-- query by_setting_function
SELECT id FROM payments WHERE organization_id = get_organization() AND status = 'pending' ORDER BY id LIMIT 5;
-- query by_order [["o777"]]
SELECT id FROM payments WHERE organization_id = 1 AND metadata ->> 'order' = $1;
-- query search_any [["o777", 4242]]
SELECT id FROM payments WHERE organization_id = 1 AND (metadata ->> 'order' = $1 OR reference = $1 OR customer_id = $2) ORDER BY id DESC LIMIT 20;
-- query optional_filters [[null, 4242, null], [1900, null, "succeeded"], [null, null, "pending"], [null, null, null]]
SELECT id FROM payments WHERE organization_id = 1 AND ($1::bigint IS NULL OR merchant_id = $1) AND ($2::bigint IS NULL OR customer_id = $2) AND ($3::text IS NULL OR status = $3) ORDER BY id DESC LIMIT 20;
-- query offset_page [[0], [2000], [100000]]
SELECT * FROM payments WHERE organization_id = 1 ORDER BY created_at DESC LIMIT 25 OFFSET $1;
-- query view_by_id [[331]]
SELECT * FROM payment_details WHERE id = $1;
-- query view_page [[1], [1900]]
SELECT * FROM payment_details WHERE merchant_id = $1 ORDER BY id DESC LIMIT 20;
-- query union_page [[0], [500]]
SELECT id, kind FROM activity ORDER BY id DESC, kind LIMIT 20 OFFSET $1;
-- query union_of_customer [[4242]]
SELECT a.kind, a.amount FROM activity a JOIN payments p ON p.id = a.payment_id WHERE p.customer_id = $1;
-- query function_page [[1], [1900]]
SELECT id FROM list_payments($1) ORDER BY id DESC LIMIT 10;
-- query function_filter [[1]]
SELECT id FROM list_payments($1) WHERE customer_id = 4242;
-- query unsettled
SELECT id FROM payments WHERE settled_at IS NULL AND status = 'succeeded' ORDER BY created_at LIMIT 100;
-- query distinct_statuses
SELECT DISTINCT status FROM payments WHERE organization_id = 1;
-- query extremes_of_merchant [[1], [1900]]
SELECT min(id), max(id) FROM payments WHERE merchant_id = $1;
-- query extremes_of_view
SELECT max(created_at) FROM (SELECT id, created_at FROM payments WHERE organization_id = 1) own;
-- query extremes_of_union
SELECT max(id) FROM activity;
-- query open_disputes
SELECT d.id, p.amount, m.name, c.email FROM disputes d JOIN payments p ON p.id = d.payment_id JOIN merchants m ON m.id = p.merchant_id LEFT JOIN customers c ON c.id = p.customer_id WHERE d.state = 'open' AND p.organization_id = 1 ORDER BY d.due_on, d.id;
-- query last_payment_of_merchants
SELECT m.id, last.id FROM merchants m LEFT JOIN LATERAL (SELECT id FROM payments WHERE merchant_id = m.id ORDER BY id DESC LIMIT 1) last ON true WHERE m.id <= 50;
-- query merchants_with_pending
SELECT m.id FROM merchants m WHERE m.tier = 'enterprise' AND EXISTS (SELECT FROM payments p WHERE p.merchant_id = m.id AND p.organization_id = 1 AND p.status = 'pending');
-- query customers_with_counts
SELECT c.id, (SELECT count(*) FROM payments WHERE customer_id = c.id AND organization_id = 1 AND status = 'succeeded') FROM customers c WHERE organization_id = 1 ORDER BY created_at DESC LIMIT 50;
-- query grouped_customer_page
SELECT c.id, c.name, count(p.id), sum(p.amount) FROM customers c LEFT JOIN payments p ON p.customer_id = c.id GROUP BY c.id ORDER BY c.id DESC LIMIT 20;
-- query distinct_join_page
SELECT DISTINCT c.id, c.email, c.name FROM customers c JOIN payments p ON p.customer_id = c.id WHERE p.currency = 'USD' ORDER BY c.id DESC LIMIT 20;
-- query by_array [["{5,77,1000,250000}"]]
SELECT p.id, r.amount FROM payments p LEFT JOIN refunds r ON r.payment_id = p.id WHERE p.organization_id = 1 AND p.id = ANY ($1);
-- query by_pairs
SELECT id FROM payments WHERE (merchant_id, customer_id) IN ((1, 4242), (1, 4243), (2, 99));
-- query has_payment [[1], [1999]]
SELECT 1 FROM payments WHERE merchant_id = $1 AND status = 'pending' AND organization_id = 1 LIMIT 1;
-- query settle_batch
UPDATE payments SET settled_at = '2027-01-01' WHERE id IN (SELECT id FROM payments WHERE settled_at IS NULL ORDER BY created_at LIMIT 20) RETURNING id;
-- query converted_page
SELECT p.id, p.amount * (SELECT rate FROM rates WHERE currency = p.currency AND valid_on <= p.created_at::date ORDER BY valid_on DESC LIMIT 1) FROM payments p ORDER BY id DESC LIMIT 50;
-- report count_all
SELECT count(*) FROM payments WHERE organization_id = 1;
-- report daily_volume
SELECT date_trunc('day', created_at), currency, count(*), sum(amount), round(avg(amount), 2) FROM payments WHERE organization_id = 1 AND status = 'succeeded' GROUP BY 1, 2 ORDER BY 1, 2;
-- report one_month
SELECT merchant_id, sum(amount) FROM payments WHERE organization_id = 1 AND created_at >= '2026-05-01' AND created_at < '2026-06-01' GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10;
-- report by_country
SELECT m.country, c.country, count(*), sum(p.amount) FILTER (WHERE p.status = 'failed') FROM payments p JOIN merchants m ON m.id = p.merchant_id LEFT JOIN customers c ON c.id = p.customer_id GROUP BY 1, 2;
-- report refund_rates
SELECT merchant_name, sum(refunded), sum(amount) FROM payment_details GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10;
-- report fees
SELECT sum(get_fee(amount)) FROM payments WHERE is_final(status);
-- report unique_customers
SELECT date_trunc('month', created_at), count(DISTINCT customer_id) FROM payments GROUP BY 1;
-- report without_payments
SELECT count(*) FROM customers c WHERE NOT EXISTS (SELECT FROM payments WHERE customer_id = c.id);
-- report unrefunded
SELECT count(*) FROM payments WHERE id NOT IN (SELECT payment_id FROM refunds);
-- report top_of_each_merchant
SELECT count(*), sum(amount) FROM (SELECT amount, row_number() OVER (PARTITION BY merchant_id ORDER BY amount DESC, id) AS position FROM payments) ranked WHERE position <= 3;
-- report latest_of_each_customer
SELECT sum(amount) FROM (SELECT DISTINCT ON (customer_id) amount FROM payments ORDER BY customer_id, created_at DESC) latest;
-- report channels
SELECT metadata ->> 'channel', count(*) FROM payments GROUP BY 1;
-- report containment
SELECT count(*) FROM payments WHERE metadata @> '{"channel": "pos"}';
-- report converted_total
SELECT sum(p.amount * r.rate) FROM payments p JOIN rates r ON r.currency = p.currency AND r.valid_on = p.created_at::date;
-- report calendar
SELECT day, count(p.id) FROM generate_series(timestamptz '2026-03-01', '2026-03-31', interval '1 day') day LEFT JOIN payments p ON p.organization_id = 1 AND p.created_at >= day AND p.created_at < day + interval '1 day' GROUP BY 1 ORDER BY 1;
-- report percentiles
SELECT currency, percentile_disc(0.95) WITHIN GROUP (ORDER BY amount) FROM payments GROUP BY 1;
-- report name_search
SELECT id FROM customers WHERE name ILIKE '%abc1%' OR email ILIKE '%abc1%' ORDER BY id LIMIT 100;
-- report rollup_totals
SELECT status, currency, sum(amount) FROM payments GROUP BY ROLLUP (status, currency);
-- report duplicates
SELECT count(*) FROM payments a JOIN payments b ON a.customer_id = b.customer_id AND a.amount = b.amount AND a.id < b.id AND b.created_at < a.created_at + interval '1 day' WHERE a.created_at > '2026-12-12';
