-- Loans, installments and collections, queried as ORMs, GraphQL layers and reporting tools do.
CREATE TABLE borrowers (id bigint PRIMARY KEY, lender_id int NOT NULL, email text NOT NULL, phone text, profile jsonb NOT NULL, referrer_id bigint);
CREATE TABLE loans (id bigint PRIMARY KEY, lender_id int NOT NULL, borrower_id bigint NOT NULL, guarantor_id bigint, state text NOT NULL, principal numeric(14, 2) NOT NULL, opened_at timestamptz NOT NULL, closed_at timestamptz);
CREATE TABLE installments (lender_id int, loan_id bigint, number int, due_on date NOT NULL, amount bigint NOT NULL, paid_at timestamptz, PRIMARY KEY (lender_id, loan_id, number));
CREATE TABLE postings (id bigint PRIMARY KEY, lender_id int NOT NULL, currency text NOT NULL, loan_id bigint NOT NULL, kind text NOT NULL, amount bigint NOT NULL, posted_at timestamptz NOT NULL);
CREATE TABLE tasks (id bigint PRIMARY KEY, queue text NOT NULL, priority int NOT NULL, run_at timestamptz NOT NULL, state text NOT NULL, payload jsonb NOT NULL);
INSERT INTO borrowers SELECT n, CASE WHEN n % 500 = 0 THEN 2 ELSE 1 END, 'user' || n || '@example.com', CASE WHEN n % 3 > 0 THEN '+1' || n END, jsonb_build_object('tier', n % 7, 'reference', 'r' || n), CASE WHEN n % 5 = 0 THEN n / 5 END FROM generate_series(1, 30000) n;
INSERT INTO loans SELECT n, 1, 1 + floor(30000 * draw(n, 1) ^ 3)::int, CASE WHEN n % 9 = 0 THEN 1 + n % 30000 END, CASE WHEN n % 997 = 0 THEN 'default' WHEN n > 50000 THEN 'open' ELSE 'closed' END, 100 + n % 9000, timestamptz '2024-01-01 00:00+00' + n * interval '20 minutes', CASE WHEN n <= 50000 THEN timestamptz '2024-06-01 00:00+00' + n * interval '20 minutes' END FROM generate_series(1, 60000) n;
INSERT INTO installments SELECT 1, 1 + n / 3, n % 3, date '2024-02-01' + n / 216 + 30 * (n % 3), 50 + n % 700, CASE WHEN n < 170000 AND n % 1009 > 0 THEN timestamptz '2024-02-01 00:00+00' + n * interval '7 minutes' END FROM generate_series(0, 179999) n;
INSERT INTO postings SELECT n, 1, CASE WHEN n % 4001 = 0 THEN 'EUR' ELSE 'USD' END, 1 + floor(60000 * draw(n, 2) ^ 4)::int, (ARRAY['principal', 'interest', 'fee'])[1 + n % 3], n % 1000 - 400, timestamptz '2024-01-01 00:00+00' + n * interval '5 minutes' FROM generate_series(1, 240000) n;
INSERT INTO tasks SELECT n, 'queue' || floor(8 * draw(n, 3) ^ 3), n % 4, timestamptz '2026-01-01 00:00+00' + n * interval '1 second', CASE WHEN n > 40000 THEN 'ready' ELSE 'done' END, jsonb_build_object('loan_id', n % 60000) FROM generate_series(1, 80000) n;
CREATE UNIQUE INDEX ON borrowers (lender_id, lower(email));
CREATE INDEX ON borrowers (phone);
CREATE INDEX ON borrowers ((profile ->> 'reference'));
CREATE INDEX ON loans (borrower_id);
CREATE INDEX ON loans (guarantor_id);
CREATE INDEX ON loans (lender_id, state, opened_at);
CREATE INDEX ON installments (due_on) WHERE paid_at IS NULL;
CREATE INDEX ON postings (lender_id, currency, loan_id, posted_at);
CREATE INDEX ON postings (posted_at);
CREATE INDEX ON tasks (state, queue, priority DESC, run_at);
CREATE VIEW loan_balances AS SELECT lender_id, loan_id, currency, sum(amount) AS balance, max(posted_at) AS last_at FROM postings GROUP BY 1, 2, 3;
CREATE VIEW loan_events AS SELECT id AS loan_id, 'opened' AS kind, opened_at AS at FROM loans UNION ALL SELECT loan_id, kind, posted_at FROM postings WHERE lender_id = 1 UNION ALL SELECT loan_id, 'paid', paid_at FROM installments WHERE lender_id = 1 AND paid_at IS NOT NULL;
CREATE VIEW next_installments AS SELECT DISTINCT ON (lender_id, loan_id) lender_id, loan_id, number, amount FROM installments WHERE paid_at IS NULL ORDER BY lender_id, loan_id, number;

-- query two_skipped_keys [[30000], [45001]]
SELECT id, amount FROM postings WHERE loan_id = $1 ORDER BY id;
-- query by_email_without_lender [["user77@example.com"]]
SELECT id FROM borrowers WHERE lower(email) = lower($1);
-- query email_or_phone [["user77@example.com", "+1502", "r9"]]
SELECT id FROM borrowers WHERE lender_id = 1 AND (lower(email) = $1 OR phone = $2 OR profile ->> 'reference' = $3) ORDER BY id LIMIT 10;
-- query either_party [[20000]]
SELECT l.id FROM borrowers b JOIN loans l ON l.borrower_id = b.id OR l.guarantor_id = b.id WHERE b.id = $1 ORDER BY 1;
-- query exists_either_party
SELECT b.id FROM borrowers b WHERE b.lender_id = 2 AND EXISTS (SELECT FROM loans l WHERE l.borrower_id = b.id OR l.guarantor_id = b.id) ORDER BY 1;
-- query or_array_subquery [["+1502"]]
SELECT id FROM loans WHERE guarantor_id = 10 OR borrower_id = ANY (ARRAY(SELECT id FROM borrowers WHERE phone = $1)) ORDER BY 1;
-- query balance_page
SELECT l.id, b.balance FROM (SELECT * FROM loans ORDER BY id DESC LIMIT 20) l LEFT JOIN loan_balances b ON (b.lender_id, b.loan_id) = (l.lender_id, l.id) AND b.currency = 'USD' ORDER BY 1;
-- query events_of_loan [[30000]]
SELECT kind, at FROM loan_events WHERE loan_id = $1 ORDER BY at DESC, kind LIMIT 20;
-- query events_of_borrower [[20000]]
SELECT e.kind, e.at FROM loans l JOIN loan_events e ON e.loan_id = l.id WHERE l.borrower_id = $1 ORDER BY 2, 1;
-- query next_installment [[59000]]
SELECT * FROM next_installments WHERE lender_id = 1 AND loan_id = $1;
-- query next_installment_page
SELECT * FROM next_installments ORDER BY lender_id DESC, loan_id DESC LIMIT 10;
-- query graphql_nested [[20000]]
SELECT coalesce(json_agg(r ORDER BY r.id), '[]')::jsonb FROM (SELECT b.id, l.loans FROM (SELECT * FROM borrowers WHERE id > $1 ORDER BY id LIMIT 10) b LEFT JOIN LATERAL (SELECT json_agg(json_build_object('id', x.id, 'due', (SELECT sum(amount) FROM installments i WHERE i.lender_id = x.lender_id AND i.loan_id = x.id)) ORDER BY x.id) AS loans FROM (SELECT * FROM loans WHERE borrower_id = b.id ORDER BY opened_at DESC LIMIT 3) x) l ON true) r;
-- query django_annotation
SELECT l.id, (SELECT p.amount FROM postings p WHERE p.lender_id = l.lender_id AND p.currency = 'USD' AND p.loan_id = l.id ORDER BY p.posted_at DESC LIMIT 1) FROM loans l WHERE l.lender_id = 1 AND l.state = 'default' ORDER BY l.opened_at DESC LIMIT 25;
-- query django_group_page
SELECT b.id, b.email, count(l.id) FROM borrowers b LEFT JOIN loans l ON l.borrower_id = b.id GROUP BY b.id ORDER BY b.id DESC LIMIT 20;
-- query typeorm_distinct_page
SELECT DISTINCT d.id FROM (SELECT l.id, i.number FROM loans l LEFT JOIN installments i ON i.lender_id = l.lender_id AND i.loan_id = l.id LEFT JOIN borrowers b ON b.id = l.borrower_id WHERE l.state <> 'default') d ORDER BY d.id DESC LIMIT 20;
-- query entity_framework_window [[20000]]
SELECT b.id, t.id FROM borrowers b LEFT JOIN (SELECT * FROM (SELECT id, borrower_id, row_number() OVER (PARTITION BY borrower_id ORDER BY opened_at DESC) AS n FROM loans) x WHERE n <= 1) t ON t.borrower_id = b.id WHERE b.id = $1;
-- query states_page [["{open,default}"]]
SELECT id FROM loans WHERE lender_id = 1 AND state = ANY ($1) ORDER BY opened_at DESC LIMIT 20;
-- query prisma_scalar_cursor [[40000]]
SELECT id FROM postings WHERE posted_at <= (SELECT posted_at FROM postings WHERE id = $1) ORDER BY posted_at DESC, id DESC LIMIT 20 OFFSET 1;
-- query row_subquery_cursor [[40000]]
SELECT id FROM postings WHERE (posted_at, id) < (SELECT posted_at, id FROM postings WHERE id = $1) ORDER BY posted_at DESC, id DESC LIMIT 20;
-- query overdue
SELECT loan_id, number FROM installments WHERE paid_at IS NULL AND due_on < date '2024-09-01' ORDER BY due_on, loan_id, number LIMIT 50;
-- query rare_currency
SELECT id FROM postings WHERE lender_id = 1 AND currency = 'EUR' ORDER BY posted_at DESC LIMIT 10;
-- query other_currency
SELECT id FROM postings WHERE lender_id = 1 AND currency NOT IN ('USD') ORDER BY id LIMIT 10;
-- query loose_scan
WITH RECURSIVE q AS (SELECT min(queue) AS queue FROM tasks WHERE state = 'ready' UNION ALL SELECT (SELECT min(queue) FROM tasks WHERE state = 'ready' AND queue > q.queue) FROM q WHERE q.queue IS NOT NULL) SELECT * FROM q ORDER BY 1;
-- query claim_fairly
UPDATE tasks SET state = 'running' WHERE id IN (SELECT t.id FROM unnest(ARRAY['queue0', 'queue3']) q (name), LATERAL (SELECT id FROM tasks WHERE state = 'ready' AND queue = q.name ORDER BY priority DESC, run_at LIMIT 2 FOR UPDATE SKIP LOCKED) t);
-- query claim_through_cte
WITH next AS MATERIALIZED (SELECT id FROM tasks WHERE state = 'ready' AND queue = 'queue1' AND run_at <= now() ORDER BY priority DESC, run_at LIMIT 5 FOR UPDATE SKIP LOCKED), moved AS (DELETE FROM tasks t USING next WHERE t.id = next.id RETURNING t.payload) SELECT l.id FROM moved JOIN loans l ON l.id = (payload ->> 'loan_id')::bigint ORDER BY 1;
-- query statement_with_opening [[3]]
WITH bounds AS (SELECT max(posted_at) - interval '2 days' AS start FROM postings) SELECT count(*), sum(amount) FROM postings, bounds WHERE posted_at >= start AND loan_id > $1;
-- query latest_by_anti_join [[30000]]
SELECT a.id FROM postings a LEFT JOIN postings b ON (b.lender_id, b.currency, b.loan_id) = (a.lender_id, a.currency, a.loan_id) AND b.posted_at > a.posted_at WHERE a.lender_id = 1 AND a.currency = 'USD' AND a.loan_id = $1 AND b.id IS NULL;
-- query in_grouped_subquery [[20000]]
SELECT id FROM loans WHERE (borrower_id, opened_at) IN (SELECT borrower_id, max(opened_at) FROM loans GROUP BY 1) AND borrower_id = $1;
-- query unused_joins
SELECT count(*) FROM loans l LEFT JOIN loan_balances b ON (b.lender_id, b.loan_id, b.currency) = (l.lender_id, l.id, 'USD') LEFT JOIN next_installments n ON (n.lender_id, n.loan_id) = (l.lender_id, l.id) WHERE l.lender_id = 1 AND l.state = 'default';
-- query nulls_last_page
SELECT id FROM postings ORDER BY posted_at DESC NULLS LAST LIMIT 10;
-- query boolean_comparison [[20000]]
SELECT id FROM loans l WHERE (borrower_id = $1) = true AND (EXISTS (SELECT FROM borrowers b WHERE b.id = l.borrower_id)) IS TRUE ORDER BY 1;
-- query negated_conditions [[239990]]
SELECT id FROM postings WHERE NOT (id < $1 OR kind = 'fee') ORDER BY amount, id;
-- query common_conjunct
SELECT number FROM installments WHERE (lender_id = 1 AND loan_id = 7 AND number = 1) OR (lender_id = 1 AND loan_id = 9000 AND number = 2) ORDER BY 1;
-- query day_series
SELECT day, count(p.id) FROM generate_series(timestamptz '2025-01-01 00:00+00', '2025-01-07 00:00+00', '1 day') day LEFT JOIN postings p ON p.posted_at >= day AND p.posted_at < day + interval '1 day' GROUP BY 1 ORDER BY 1;
-- query right_join_page
SELECT l.id, b.email FROM borrowers b RIGHT JOIN loans l ON b.id = l.guarantor_id ORDER BY l.id DESC LIMIT 10;
-- query order_by_joined
SELECT l.id FROM loans l JOIN borrowers b ON b.id = l.borrower_id ORDER BY b.phone, l.id LIMIT 10;
-- query any_overdue
SELECT bool_or(true), EXISTS (SELECT FROM loans l JOIN installments i ON (i.lender_id, i.loan_id) = (l.lender_id, l.id) WHERE l.state = 'default' AND i.paid_at IS NULL);
-- query min_of_expression_index
SELECT min(lower(email)), max(lower(email)) FROM borrowers WHERE lender_id = 1;
-- query coalesced_parameter [[20000]]
SELECT id FROM loans WHERE borrower_id = coalesce($1, borrower_id) ORDER BY 1;
-- query case_parameter [[20000]]
SELECT id FROM loans WHERE CASE WHEN 'borrower' = 'borrower' THEN borrower_id = $1 ELSE true END ORDER BY 1;
-- query cursor_from_cte [[40000]]
WITH c AS (SELECT posted_at, id FROM postings WHERE id = $1) SELECT p.id FROM postings p, c WHERE (p.posted_at, p.id) < (c.posted_at, c.id) ORDER BY p.posted_at DESC, p.id DESC LIMIT 20;
-- query parameters_in_cte [[30000]]
WITH args AS (SELECT $1::bigint AS loan_id, 'USD'::text AS currency) SELECT sum(amount) FROM postings p JOIN args a USING (loan_id, currency);
-- query since_watermark
SELECT count(*) FROM postings WHERE id > (SELECT max(id) - 50 FROM postings);
-- query since_time_watermark
SELECT sum(amount) FROM postings WHERE posted_at > (SELECT max(posted_at) - interval '1 day' FROM postings);
-- query in_two_subqueries [[20000]]
SELECT id FROM loans WHERE id IN (SELECT id FROM loans WHERE borrower_id = $1 UNION SELECT id FROM loans WHERE guarantor_id = $1) ORDER BY 1;
-- query pairs_from_arrays [["{7,9000}", "{1,2}"]]
SELECT amount FROM installments WHERE (loan_id, number) IN (SELECT * FROM unnest($1::bigint[], $2::int[])) ORDER BY 1;
-- query extreme_through_join
SELECT max(p.posted_at) FROM postings p JOIN loans l ON l.id = p.loan_id WHERE l.state = 'closed';
-- query count_with_page
SELECT id, count(*) OVER () FROM loans WHERE lender_id = 1 AND state = 'default' ORDER BY opened_at DESC LIMIT 10;
-- query previous_and_next [[40000]]
(SELECT id FROM postings WHERE id < $1 AND kind = 'fee' ORDER BY id DESC LIMIT 1) UNION ALL (SELECT id FROM postings WHERE id > $1 AND kind = 'fee' ORDER BY id LIMIT 1) ORDER BY 1;
-- query having_on_key [[30000]]
SELECT loan_id, sum(amount) FROM postings WHERE lender_id = 1 GROUP BY loan_id HAVING loan_id = $1;
-- query last_group_page
SELECT loan_id, sum(amount) FROM installments WHERE lender_id = 1 GROUP BY loan_id HAVING count(paid_at) = 0 ORDER BY loan_id DESC LIMIT 10;
-- query ordered_exists_page
SELECT id FROM borrowers b WHERE EXISTS (SELECT FROM loans l WHERE l.borrower_id = b.id AND NOT EXISTS (SELECT FROM installments i WHERE i.lender_id = l.lender_id AND i.loan_id = l.id AND paid_at IS NULL)) ORDER BY id LIMIT 10;
-- query update_from_values
UPDATE installments i SET amount = v.amount FROM (VALUES (7, 1, 5), (9000, 2, 6)) v (loan_id, number, amount) WHERE i.lender_id = 1 AND i.loan_id = v.loan_id AND i.number = v.number;
-- query referral_tree [[5]]
WITH RECURSIVE up AS (SELECT id, referrer_id FROM borrowers WHERE id = $1 * 3125 UNION SELECT b.id, b.referrer_id FROM up JOIN borrowers b ON b.id = up.referrer_id) SELECT count(*) FROM up JOIN loans ON borrower_id = up.id WHERE up.id > 1000;
-- query as_of_join
SELECT l.id, p.id FROM loans l, LATERAL (SELECT id FROM postings WHERE posted_at <= l.opened_at ORDER BY posted_at DESC LIMIT 1) p WHERE l.id > 59950 ORDER BY 1;
-- query band_join
SELECT count(*) FROM loans l JOIN postings p ON p.posted_at BETWEEN l.opened_at AND l.opened_at + interval '1 hour' WHERE l.lender_id = 1 AND l.state = 'default';
-- query symmetric_between
SELECT count(*) FROM postings WHERE id BETWEEN SYMMETRIC 90 AND 50;
-- query null_or_list
SELECT count(*) FROM borrowers WHERE phone IN ('+11', '+12') OR id IN (5, 6) OR profile ->> 'reference' = ANY (ARRAY['r7']);
-- query or_across_join [["+1502"]]
SELECT l.id FROM loans l JOIN borrowers b ON b.id = l.borrower_id WHERE (b.phone = $1 AND l.state = 'open') OR (b.id = 20000 AND l.state = 'closed') ORDER BY 1;
-- query equality_through_left_join [[30000]]
SELECT b.balance FROM loans l LEFT JOIN (SELECT loan_id, sum(amount) AS balance FROM installments WHERE lender_id = 1 GROUP BY 1) b ON b.loan_id = l.id WHERE l.id = $1;
-- query using_full_join [[30000]]
SELECT count(*) FROM (SELECT id AS loan_id FROM loans) l FULL JOIN (SELECT loan_id FROM installments WHERE lender_id = 1) i USING (loan_id) WHERE loan_id = $1;
-- query sorted_union
SELECT * FROM (SELECT id, 1 AS source FROM loans UNION ALL SELECT id, 2 FROM postings) u ORDER BY id DESC, source LIMIT 10 OFFSET 20;
-- query intersect_small [[20000]]
SELECT id FROM loans WHERE borrower_id = $1 INTERSECT SELECT id FROM loans WHERE lender_id = 1 AND state = 'default';
-- query any_subquery_bound
SELECT count(*) FROM loans WHERE id > ALL (SELECT loan_id FROM installments WHERE lender_id = 1 AND loan_id BETWEEN 59990 AND 59995);
-- query partial_index_join
SELECT l.id FROM installments i JOIN loans l ON l.id = i.loan_id WHERE i.paid_at IS NULL AND i.due_on BETWEEN '2024-03-01' AND '2024-05-01' ORDER BY l.id LIMIT 5;
-- query array_after_offset [[20000]]
SELECT ARRAY(SELECT id FROM loans WHERE borrower_id = b.id ORDER BY id) FROM borrowers b ORDER BY lower(email) LIMIT 5 OFFSET $1;
-- query not_exists_page
SELECT l.id FROM loans l WHERE NOT EXISTS (SELECT FROM postings p WHERE p.loan_id = l.id) ORDER BY l.id DESC LIMIT 20;
-- query latest_of_each_by_skipping
SELECT l.id, (SELECT max(posted_at) FROM postings p WHERE p.loan_id = l.id) FROM loans l ORDER BY l.id DESC LIMIT 20;
-- query key_through_text [["20000"]]
SELECT id FROM borrowers WHERE id = CAST(CAST($1 AS text) AS bigint) AND lender_id IS NOT DISTINCT FROM 2;
-- query row_number_page
SELECT id FROM (SELECT id, row_number() OVER (ORDER BY posted_at DESC) AS n FROM postings) r WHERE n BETWEEN 21 AND 40 ORDER BY n;
-- query rare_state_of_large_borrower [[1]]
SELECT id FROM loans WHERE borrower_id = $1 AND lender_id = 1 AND state = 'default' ORDER BY id DESC LIMIT 1;
-- report delinquency
SELECT l.state, width_bucket(date '2026-06-01' - i.due_on, 0, 900, 6), count(*), sum(i.amount) FROM installments i JOIN loans l ON (l.lender_id, l.id) = (i.lender_id, i.loan_id) GROUP BY 1, 2 ORDER BY 1, 2;
-- report pivot
SELECT date_trunc('month', posted_at), sum(amount) FILTER (WHERE kind = 'fee'), sum(CASE WHEN kind = 'interest' THEN amount ELSE 0 END), count(DISTINCT loan_id) FROM postings GROUP BY 1 ORDER BY 1;
-- report exposure
SELECT b.id, b.email, b.profile, sum(l.principal) FROM borrowers b JOIN loans l ON l.borrower_id = b.id GROUP BY b.id ORDER BY 4 DESC, 1 LIMIT 20;
-- report small_side_exists
SELECT count(*) FROM borrowers b WHERE lender_id = 2 AND EXISTS (SELECT FROM postings p WHERE p.amount = b.id);
-- report not_in
SELECT count(*) FROM loans WHERE id NOT IN (SELECT loan_id FROM postings WHERE kind = 'fee');
-- report overdrawn
SELECT count(*) FROM (SELECT sum(amount) OVER (PARTITION BY loan_id ORDER BY posted_at, id) AS balance FROM postings) r WHERE balance < 0;
-- report moving_extreme
SELECT sum(m) FROM (SELECT avg(amount) OVER (ORDER BY id ROWS BETWEEN 500 PRECEDING AND CURRENT ROW) AS m FROM postings WHERE id < 50000) r;
-- report bushy
SELECT count(*) FROM (loans l JOIN borrowers b ON b.id = l.borrower_id AND b.profile @> '{"tier": 3}') LEFT JOIN (postings p JOIN installments i ON (i.lender_id, i.loan_id, i.number) = (p.lender_id, p.loan_id, 0)) ON p.loan_id = l.id;
-- report above_average
SELECT count(*) FROM loans l WHERE l.id > 59000 AND principal > (SELECT avg(principal) FROM loans x WHERE x.borrower_id = l.borrower_id);
-- report set_difference
SELECT count(*) FROM (SELECT id FROM loans EXCEPT SELECT loan_id FROM postings) d;
