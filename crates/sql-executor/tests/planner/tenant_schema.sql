-- One tenant of a payment service. `organization_id`, `currency` and `deleted_at` are nearly constant,
-- and one merchant has most of the payments. `:count` is the number of payments.
CREATE TABLE merchants (id bigint PRIMARY KEY, organization_id int NOT NULL, name text NOT NULL, country text);
CREATE TABLE customers (id bigint PRIMARY KEY, organization_id int NOT NULL, email text NOT NULL, phone text,
    referrer_id bigint, deleted_at timestamptz);
CREATE TABLE payments (id bigint PRIMARY KEY, organization_id int NOT NULL, merchant_id bigint NOT NULL,
    customer_id bigint NOT NULL, status varchar(20) NOT NULL, currency text NOT NULL, amount bigint NOT NULL,
    reference text NOT NULL, created_at timestamptz NOT NULL);
CREATE TABLE refunds (organization_id int, id bigint, payment_id bigint NOT NULL, amount bigint NOT NULL,
    PRIMARY KEY (organization_id, id));
CREATE TABLE transfers (id bigint PRIMARY KEY, source_id bigint NOT NULL, target_id bigint NOT NULL, amount bigint);
CREATE TABLE jobs (id bigint PRIMARY KEY, state text NOT NULL, priority int NOT NULL, run_at timestamptz,
    finished_at timestamptz);
CREATE INDEX ON customers (deleted_at);
CREATE UNIQUE INDEX ON customers (organization_id, lower(email)) WHERE deleted_at IS NULL;
CREATE INDEX ON customers (organization_id, phone);
CREATE INDEX ON payments (customer_id);
CREATE INDEX ON payments (created_at);
CREATE INDEX ON payments (status);
CREATE INDEX ON payments (merchant_id, created_at, id);
CREATE INDEX ON payments (organization_id, currency);
CREATE UNIQUE INDEX ON payments (organization_id, reference);
CREATE INDEX ON transfers (source_id, id);
CREATE INDEX ON transfers (target_id, id);
CREATE INDEX ON jobs (priority DESC, id) WHERE state = 'queued';
CREATE INDEX ON jobs (priority, run_at) WHERE finished_at IS NULL;
CREATE VIEW customer_totals AS
    SELECT customer_id, sum(amount) AS total, count(*) AS payment_count FROM payments GROUP BY customer_id;
CREATE VIEW movements AS
    SELECT id, source_id AS account_id, -amount AS amount FROM transfers
    UNION ALL SELECT id, target_id, amount FROM transfers;
INSERT INTO merchants SELECT n, 1, 'merchant ' || n, 'c' || n % 7 FROM generate_series(1, 100) n;
INSERT INTO customers
    SELECT n, 1, 'User' || n || '@example.com', '+' || n * 7919, n / 3,
        CASE WHEN n % 500 = 0 THEN timestamptz '2020-01-01Z' END
    FROM generate_series(1, :count / 6) n;
INSERT INTO payments
    SELECT n, 1, CASE WHEN n % 11 > 0 THEN 1 ELSE n % 100 + 1 END, n::bigint * 7919 % (:count / 6) + 1,
        CASE WHEN n % 3000 = 0 THEN 'pending' ELSE 'paid' END, CASE WHEN n % 1999 = 0 THEN 'USD' ELSE 'EUR' END,
        n % 997, md5(n::text), timestamptz '2020-01-01Z' + n * interval '100 s'
    FROM generate_series(1, :count) n;
INSERT INTO refunds SELECT 1, n, n * 20, n % 50 FROM generate_series(1, :count / 20) n;
INSERT INTO transfers
    SELECT n, CASE WHEN n < :count / 10 THEN n % 2 ELSE 2 + n % 101 END, CASE WHEN n < :count / 10 THEN n % 3 ELSE 2 + n % 103 END, n % 89
    FROM generate_series(1, :count / 3) n;
INSERT INTO jobs SELECT n, 'queued', 0, timestamptz '2020-01-01Z' + n * interval '1 s' FROM generate_series(1, :count / 3) n;
CREATE INDEX ON payments (merchant_id);
CREATE FUNCTION list_payments(merchant bigint) RETURNS SETOF payments STABLE LANGUAGE sql
    AS 'SELECT * FROM payments WHERE merchant_id = merchant';
CREATE FUNCTION is_pending(status text) RETURNS bool LANGUAGE sql AS $$SELECT status = 'pending'$$;
CREATE INDEX ON jobs (run_at) WHERE state <> 'queued';
