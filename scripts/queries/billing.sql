-- Subscriptions and invoices with UUID keys, queried as Rails, Django, Prisma and Hibernate do.
CREATE TABLE organizations (id uuid PRIMARY KEY, name text NOT NULL);
CREATE TABLE plans (id uuid PRIMARY KEY, organization_id uuid NOT NULL, code varchar(40) NOT NULL, amount_cents bigint NOT NULL);
CREATE TABLE accounts (id uuid PRIMARY KEY, organization_id uuid NOT NULL, external_id varchar(64) NOT NULL, name varchar(200) NOT NULL, parent_id uuid, created_at timestamp NOT NULL, deleted_at timestamp);
CREATE TABLE subscriptions (id uuid PRIMARY KEY, organization_id uuid NOT NULL, account_id uuid NOT NULL, plan_id uuid NOT NULL, status int NOT NULL, started_at timestamp NOT NULL, ended_at timestamp);
CREATE TABLE invoices (id uuid PRIMARY KEY, organization_id uuid NOT NULL, account_id uuid NOT NULL, number varchar(20) NOT NULL, status varchar(12) NOT NULL, total numeric(14, 2) NOT NULL, issued_on date NOT NULL, due_on date NOT NULL, created_at timestamp NOT NULL, deleted_at timestamp);
CREATE TABLE fees (id uuid PRIMARY KEY, invoice_id uuid NOT NULL, subscription_id uuid NOT NULL, kind varchar(12) NOT NULL, units numeric NOT NULL, amount numeric(14, 2) NOT NULL, deleted_at timestamp);
CREATE TABLE events (organization_id uuid, transaction_id varchar(40), subscription_id uuid NOT NULL, code varchar(40) NOT NULL, occurred_at timestamp NOT NULL, properties jsonb NOT NULL, PRIMARY KEY (organization_id, transaction_id));
CREATE TABLE taggings (tag varchar(20), owner_type varchar(20), owner_id uuid, PRIMARY KEY (owner_type, owner_id, tag));
CREATE FUNCTION make_id(number bigint) RETURNS uuid IMMUTABLE LANGUAGE sql AS 'SELECT md5(number::text)::uuid';
INSERT INTO organizations SELECT make_id(n), 'organization ' || n FROM generate_series(1, 3) n;
INSERT INTO plans SELECT make_id(n), make_id(1), 'plan_' || n, 500 * n FROM generate_series(1, 30) n;
INSERT INTO accounts SELECT make_id(n), make_id(CASE WHEN n > 19990 THEN 2 ELSE 1 END), 'ext_' || n, 'Account ' || md5(n || 'name'), CASE WHEN n > 100 AND n % 4 = 0 THEN make_id(n / 8) END, timestamp '2024-01-01' + n * interval '1 hour', CASE WHEN n % 101 = 0 THEN timestamp '2026-01-01' END FROM generate_series(1, 20000) n;
INSERT INTO subscriptions SELECT make_id(n), make_id(1), make_id(1 + n % 20000), make_id(1 + floor(30 * draw(n, 1) ^ 6)::int), CASE WHEN n % 500 = 0 THEN 0 WHEN n % 7 = 0 THEN 2 ELSE 1 END, timestamp '2024-01-01' + n * interval '40 minutes', CASE WHEN n % 7 = 0 THEN timestamp '2026-06-01' END FROM generate_series(1, 25000) n;
INSERT INTO invoices SELECT make_id(n), make_id(CASE WHEN n % 9001 = 0 THEN 2 ELSE 1 END), make_id(CASE WHEN n % 10 = 0 THEN 1 ELSE 1 + floor(19000 * draw(n, 2))::int END), 'INV-' || lpad(n::text, 7, '0'), CASE WHEN n > 99900 THEN 'draft' WHEN n > 97000 OR n % 400 = 0 THEN 'open' ELSE 'paid' END, floor(100000 * draw(n, 3) ^ 3)::int / 100.0, date '2025-01-01' + n / 150, date '2025-01-31' + n / 150, timestamp '2025-01-01' + n * interval '576 seconds', NULL FROM generate_series(1, 100000) n;
INSERT INTO fees SELECT make_id(n), make_id(1 + n / 2), make_id(1 + floor(25000 * draw(n, 4))::int), CASE WHEN n % 1999 = 0 THEN 'credit' WHEN n % 2 = 0 THEN 'plan' ELSE 'usage' END, n % 40, floor(50000 * draw(n, 5))::int / 100.0, NULL FROM generate_series(1, 199000) n;
INSERT INTO events SELECT make_id(1), 'tx_' || md5(n::text), make_id(CASE WHEN n % 2 = 0 THEN 1 ELSE 1 + floor(25000 * draw(n, 6) ^ 2)::int END), CASE WHEN n % 50 = 1 THEN 'storage' ELSE 'api_call' END, timestamp '2026-09-01' + n * interval '50 seconds', jsonb_build_object('units', n % 13, 'region', 'r' || n % 4) FROM generate_series(1, 150000) n;
INSERT INTO taggings SELECT CASE WHEN n % 300 = 0 THEN 'vip' ELSE 'imported' END, 'Account', make_id(n) FROM generate_series(1, 15000) n;
CREATE UNIQUE INDEX ON accounts (organization_id, external_id) WHERE deleted_at IS NULL;
CREATE INDEX ON accounts (deleted_at);
CREATE INDEX ON accounts (organization_id);
CREATE INDEX ON accounts (parent_id);
CREATE INDEX ON subscriptions (account_id);
CREATE INDEX ON subscriptions (plan_id);
CREATE INDEX ON subscriptions (status);
CREATE INDEX ON invoices (account_id);
CREATE INDEX ON invoices (deleted_at);
CREATE INDEX ON invoices (status);
CREATE INDEX ON invoices (number);
CREATE INDEX ON invoices (organization_id, issued_on DESC, created_at DESC);
CREATE INDEX ON fees (invoice_id);
CREATE INDEX ON fees (subscription_id);
CREATE INDEX ON fees (deleted_at);
CREATE INDEX ON events (organization_id, code, subscription_id, occurred_at);
CREATE INDEX ON taggings (tag);
CREATE VIEW account_balances AS SELECT a.id, a.external_id, a.organization_id, count(i.id) AS invoice_count, coalesce(sum(i.total) FILTER (WHERE i.status = 'open'), 0) AS due FROM accounts a LEFT JOIN invoices i ON i.account_id = a.id WHERE a.deleted_at IS NULL GROUP BY a.id;
CREATE VIEW latest_invoices AS SELECT DISTINCT ON (account_id) * FROM invoices ORDER BY account_id, created_at DESC;
-- query find_account [["ext_77"]]
SELECT accounts.* FROM accounts WHERE accounts.deleted_at IS NULL AND accounts.organization_id = make_id(1) AND accounts.external_id = $1 ORDER BY accounts.id ASC LIMIT 1;
-- query first_invoice [[1], [77], [19999]]
SELECT invoices.* FROM invoices WHERE invoices.deleted_at IS NULL AND invoices.account_id = make_id($1) ORDER BY invoices.id ASC LIMIT 1;
-- query invoice_page [[1, 0], [1, 5000], [2, 0]]
SELECT * FROM invoices WHERE deleted_at IS NULL AND organization_id = make_id($1) ORDER BY issued_on DESC, created_at DESC, id LIMIT 20 OFFSET $2;
-- query invoice_page_by_status [["paid"], ["open"], ["void"]]
SELECT i.id, a.name FROM invoices i JOIN accounts a ON a.id = i.account_id AND a.deleted_at IS NULL WHERE i.organization_id = make_id(1) AND i.status = $1 ORDER BY i.issued_on DESC, i.created_at DESC LIMIT 20;
-- query invoice_page_by_external_id [["ext_1"], ["ext_77"]]
SELECT i.id FROM invoices i JOIN accounts a ON a.id = i.account_id WHERE a.deleted_at IS NULL AND a.organization_id = make_id(1) AND i.organization_id = make_id(1) AND a.external_id = $1 ORDER BY i.issued_on DESC, i.created_at DESC LIMIT 20;
-- query eager_load_ids
SELECT DISTINCT i.id, i.issued_on, i.created_at FROM invoices i LEFT JOIN fees f ON f.invoice_id = i.id AND f.deleted_at IS NULL WHERE i.organization_id = make_id(1) AND f.kind = 'usage' ORDER BY i.issued_on DESC, i.created_at DESC LIMIT 20;
-- query preload_fees
SELECT * FROM fees WHERE deleted_at IS NULL AND invoice_id IN (make_id(5), make_id(6), make_id(7), make_id(800), make_id(900));
-- query prisma_cursor [[50000]]
SELECT id FROM invoices WHERE organization_id = make_id(1) AND issued_on <= (SELECT issued_on FROM invoices WHERE id = make_id($1)) ORDER BY issued_on DESC, created_at DESC LIMIT 20 OFFSET 1;
-- query prisma_relation_filter [["ext_77"]]
SELECT i.id FROM invoices i WHERE (i.id) IN (SELECT t0.id FROM invoices t0 JOIN accounts j0 ON j0.id = t0.account_id WHERE j0.external_id = $1 AND j0.organization_id = make_id(1) AND j0.deleted_at IS NULL AND t0.id IS NOT NULL);
-- query prisma_relation_count [["ext_77"]]
SELECT a.id, coalesce(counts.total, 0) FROM accounts a LEFT JOIN (SELECT account_id, count(*) AS total FROM invoices WHERE 1 = 1 GROUP BY account_id) counts ON a.id = counts.account_id WHERE a.organization_id = make_id(1) AND a.external_id = $1 AND a.deleted_at IS NULL;
-- query nested_json [["INV-0000777"]]
SELECT i.number, lines.list::jsonb FROM invoices i LEFT JOIN LATERAL (SELECT coalesce(json_agg(json_build_object('kind', f.kind, 'plan', p.code) ORDER BY f.id), '[]') AS list FROM fees f JOIN subscriptions s ON s.id = f.subscription_id JOIN plans p ON p.id = s.plan_id WHERE f.invoice_id = i.id AND f.deleted_at IS NULL) lines ON true WHERE i.number = $1;
-- query last_number
SELECT max(number) FROM invoices WHERE organization_id = make_id(1) AND deleted_at IS NULL;
-- query number_prefix [["INV-00007%"]]
SELECT count(*) FROM invoices WHERE number::text LIKE $1;
-- query tagged_accounts [["vip"], ["imported"]]
SELECT a.id FROM accounts a WHERE a.deleted_at IS NULL AND EXISTS (SELECT 1 AS a FROM taggings t WHERE t.owner_type = 'Account' AND t.owner_id = a.id AND t.tag = $1 LIMIT 1) ORDER BY a.id LIMIT 20;
-- query subscribers_of_plan [["plan_1"], ["plan_30"]]
SELECT s.id FROM subscriptions s JOIN plans p ON p.id = s.plan_id WHERE p.code = $1 AND s.status = 1 ORDER BY s.id LIMIT 20;
-- query usage [[1, "2026-11-25"], [1, "2026-09-01"], [7000, "2026-09-01"]]
SELECT count(*), sum((properties ->> 'units')::numeric) FROM events WHERE organization_id = make_id(1) AND subscription_id = make_id($1) AND code = 'api_call' AND occurred_at >= $2;
-- query usage_of_all_codes [[7000]]
SELECT code, count(*) FROM events WHERE organization_id = make_id(1) AND subscription_id = make_id($1) GROUP BY code;
-- query usage_through_join [["ext_2"], ["ext_78"]]
SELECT count(*) FROM accounts a JOIN subscriptions s ON s.account_id = a.id JOIN events e ON e.subscription_id = s.id AND e.organization_id = s.organization_id WHERE a.organization_id = make_id(1) AND a.external_id = $1 AND a.deleted_at IS NULL AND e.code IN ('api_call', 'storage') AND e.occurred_at > '2026-11-20';
-- query balance_view [["ext_77"]]
SELECT * FROM account_balances WHERE organization_id = make_id(1) AND external_id = $1;
-- query balance_view_page
SELECT * FROM account_balances ORDER BY id LIMIT 20;
-- query latest_view_join
SELECT s.id, l.number FROM subscriptions s JOIN latest_invoices l ON l.account_id = s.account_id WHERE s.status = 0;
-- query descendants [[40]]
WITH RECURSIVE tree AS (SELECT id FROM accounts WHERE id = make_id($1) UNION ALL SELECT a.id FROM accounts a JOIN tree ON a.parent_id = tree.id WHERE a.deleted_at IS NULL) SELECT count(*), sum(total) FROM tree JOIN invoices ON account_id = tree.id;
-- query own_or_child_invoices [[40]]
SELECT count(*) FROM invoices i WHERE i.account_id = make_id($1) OR i.account_id IN (SELECT id FROM accounts WHERE parent_id = make_id($1));
-- query wide_join [["INV-0000777"]]
SELECT f.id, o.name, parent.name, p.code FROM fees f JOIN invoices i ON i.id = f.invoice_id JOIN organizations o ON o.id = i.organization_id JOIN accounts a ON a.id = i.account_id LEFT JOIN accounts parent ON parent.id = a.parent_id JOIN subscriptions s ON s.id = f.subscription_id JOIN plans p ON p.id = s.plan_id JOIN organizations owner ON owner.id = p.organization_id JOIN accounts subscriber ON subscriber.id = s.account_id LEFT JOIN taggings t ON t.owner_type = 'Account' AND t.owner_id = a.id WHERE i.number = $1;
-- query not_paid
SELECT count(*) FROM invoices WHERE status IN ('draft', 'open') AND due_on < '2026-01-01' AND deleted_at IS NULL;
-- query finalize_drafts
UPDATE invoices i SET total = sums.total FROM (SELECT invoice_id, sum(amount) AS total FROM fees GROUP BY 1) sums WHERE sums.invoice_id = i.id AND i.status = 'draft';
-- query delete_fees [["INV-0000777"]]
DELETE FROM fees USING invoices WHERE invoices.id = fees.invoice_id AND invoices.number = $1 AND fees.deleted_at IS NULL;
-- query columns_of_table
SELECT a.attname, format_type(a.atttypid, a.atttypmod), pg_get_expr(d.adbin, d.adrelid), a.attnotnull FROM pg_attribute a LEFT JOIN pg_attrdef d ON a.attrelid = d.adrelid AND a.attnum = d.adnum LEFT JOIN pg_type t ON a.atttypid = t.oid WHERE a.attrelid = 'invoices'::regclass AND a.attnum > 0 AND NOT a.attisdropped ORDER BY a.attnum;
-- report count_page
SELECT count(*) FROM (SELECT DISTINCT i.id FROM invoices i JOIN accounts a ON a.id = i.account_id WHERE i.organization_id = make_id(1) AND i.deleted_at IS NULL AND a.deleted_at IS NULL) counted;
-- report aging
SELECT CASE WHEN due_on > '2026-11-01' THEN 'current' WHEN due_on > '2026-08-01' THEN 'late' ELSE 'lost' END, count(*), sum(total) FROM invoices WHERE status = 'open' GROUP BY 1;
-- report revenue_by_plan
SELECT p.code, to_char(i.issued_on, 'YYYY-MM'), sum(f.amount) FROM fees f JOIN invoices i ON i.id = f.invoice_id JOIN subscriptions s ON s.id = f.subscription_id JOIN plans p ON p.id = s.plan_id WHERE f.deleted_at IS NULL AND i.status = 'paid' GROUP BY 1, 2;
-- report recurring_revenue
SELECT month, sum(p.amount_cents) FROM generate_series(timestamp '2025-01-01', '2026-12-01', interval '1 month') month JOIN subscriptions s ON s.started_at < month AND (s.ended_at IS NULL OR s.ended_at > month) JOIN plans p ON p.id = s.plan_id GROUP BY 1;
-- report mismatched_totals
SELECT count(*) FROM invoices i WHERE i.total < (SELECT sum(amount) FROM fees WHERE invoice_id = i.id);
-- report largest_debtors
SELECT external_id, due FROM account_balances ORDER BY due DESC, external_id LIMIT 10;
-- report cohorts
WITH firsts AS (SELECT account_id, date_trunc('month', min(created_at)) AS cohort FROM invoices GROUP BY 1) SELECT cohort, date_trunc('month', i.created_at), count(DISTINCT i.account_id) FROM invoices i JOIN firsts USING (account_id) GROUP BY 1, 2;
-- report usage_by_region
SELECT properties ->> 'region', occurred_at::date, sum((properties ->> 'units')::int) FROM events WHERE organization_id = make_id(1) GROUP BY 1, 2;
-- report growth
SELECT count(*) FROM (SELECT total - lag(total) OVER (PARTITION BY account_id ORDER BY created_at) AS change FROM invoices) changes WHERE change > 100;
-- report uninvoiced
SELECT count(*) FROM subscriptions s LEFT JOIN fees f ON f.subscription_id = s.id AND f.kind = 'plan' WHERE f.id IS NULL;
-- report with_credit
SELECT count(*) FROM accounts a WHERE EXISTS (SELECT FROM invoices i JOIN fees f ON f.invoice_id = i.id WHERE i.account_id = a.id AND f.kind = 'credit');
-- report export
SELECT i.number, i.total, i.created_at, a.name FROM invoices i JOIN accounts a ON a.id = i.account_id WHERE i.issued_on >= '2026-07-01' ORDER BY i.number;
