-- A double-entry ledger with composite keys, and a job queue with a long backlog.
CREATE TABLE accounts (ledger_id int, id int, path text NOT NULL, kind text NOT NULL, currency char(3) NOT NULL, PRIMARY KEY (ledger_id, id), UNIQUE (ledger_id, path));
CREATE TABLE transfers (ledger_id int, id bigint, debit_id int NOT NULL, credit_id int NOT NULL, amount numeric(18, 2) NOT NULL, reverses_id bigint, posted_at timestamptz NOT NULL, PRIMARY KEY (ledger_id, id));
CREATE TABLE entries (ledger_id int, transfer_id bigint, line smallint, account_id int NOT NULL, amount numeric(18, 2) NOT NULL, booked_on date NOT NULL, is_reconciled bool NOT NULL, PRIMARY KEY (ledger_id, transfer_id, line));
CREATE TABLE snapshots (ledger_id int, account_id int, taken_on date, balance numeric(18, 2) NOT NULL, PRIMARY KEY (ledger_id, account_id, taken_on));
CREATE TABLE jobs (id bigint PRIMARY KEY, queue text NOT NULL, state text NOT NULL, priority int NOT NULL, run_at timestamptz NOT NULL, lock_key text, attempts int NOT NULL, finished_at timestamptz);
CREATE TABLE job_events (id bigint PRIMARY KEY, job_id bigint NOT NULL, kind text NOT NULL, at timestamptz NOT NULL);
INSERT INTO accounts SELECT 1, n, CASE WHEN n <= 5 THEN 'platform:' ELSE 'users:' END || n || ':main', CASE WHEN n <= 5 THEN 'asset' ELSE 'liability' END, 'USD' FROM generate_series(1, 10000) n;
INSERT INTO transfers SELECT 1, n, CASE WHEN n % 2 = 0 THEN 1 ELSE 6 + floor(9000 * draw(n, 1) ^ 2) END, CASE WHEN n < 40 THEN 9999 WHEN n % 2 = 1 THEN 2 ELSE 6 + floor(9000 * draw(n, 2) ^ 2) END, floor(100000 * draw(n, 3))::int / 100.0, CASE WHEN n % 500 = 0 THEN n - 7 END, timestamptz '2026-01-01' + n * interval '200 seconds' FROM generate_series(1, 140000) n;
INSERT INTO entries SELECT 1, id, line, CASE line WHEN 1 THEN debit_id ELSE credit_id END, CASE line WHEN 1 THEN amount ELSE -amount END, posted_at::date, id < 139000 FROM transfers, generate_series(1, 2) line ORDER BY id, line;
INSERT INTO snapshots SELECT 1, account_id, date_trunc('month', booked_on)::date, sum(amount) FROM entries GROUP BY 2, 3;
INSERT INTO jobs SELECT n, CASE WHEN n % 1000 = 0 THEN 'mail' ELSE 'default' END, CASE WHEN n % 7001 = 0 THEN 'failed' WHEN n <= 100000 THEN 'done' WHEN n <= 100020 THEN 'running' ELSE 'ready' END, CASE WHEN n % 100 = 0 THEN 5 ELSE 0 END, timestamptz '2026-01-01' + n * interval '1 second', CASE WHEN n % 3 = 0 THEN 'key' || n % 5000 END, n % 3, CASE WHEN n <= 100000 THEN timestamptz '2026-01-02' + n * interval '1 second' END FROM generate_series(1, 160000) n;
INSERT INTO job_events SELECT n, (n + 1) / 2, CASE WHEN n % 2 = 1 THEN 'started' ELSE 'ended' END, timestamptz '2026-01-01' + n * interval '1 second' FROM generate_series(1, 200030) n;
CREATE INDEX ON transfers (ledger_id, debit_id, id);
CREATE INDEX ON transfers (ledger_id, credit_id, id);
CREATE INDEX ON transfers (ledger_id, posted_at);
CREATE INDEX ON transfers (ledger_id, reverses_id) WHERE reverses_id IS NOT NULL;
CREATE INDEX ON entries (ledger_id, account_id, booked_on);
CREATE INDEX ON entries (ledger_id, is_reconciled);
CREATE INDEX ON jobs (queue, priority DESC, id) WHERE state = 'ready';
CREATE INDEX ON jobs (state, run_at);
CREATE INDEX ON jobs (lock_key) WHERE state IN ('ready', 'running');
CREATE INDEX ON jobs (finished_at);
CREATE INDEX ON job_events (job_id);
CREATE VIEW balances AS SELECT ledger_id, account_id, sum(amount) AS balance FROM entries GROUP BY 1, 2;
CREATE VIEW statements AS SELECT *, sum(amount) OVER (PARTITION BY ledger_id, account_id ORDER BY transfer_id, line) AS balance FROM entries;
CREATE FUNCTION get_balance(account int, day date) RETURNS numeric STABLE LANGUAGE sql AS 'SELECT coalesce(sum(amount), 0) FROM entries WHERE ledger_id = 1 AND account_id = account AND booked_on <= day';
CREATE FUNCTION list_entries(ledger int) RETURNS TABLE (transfer_id bigint, account_id int, amount numeric) STABLE LANGUAGE sql AS 'SELECT e.transfer_id, e.account_id, e.amount FROM entries e WHERE e.ledger_id = ledger';
-- query history [[1], [5000], [9999]]
SELECT * FROM transfers WHERE ledger_id = 1 AND (debit_id = $1 OR credit_id = $1) ORDER BY id DESC LIMIT 20;
-- query history_in_list [[5000]]
SELECT * FROM transfers WHERE ledger_id = 1 AND $1 IN (debit_id, credit_id) ORDER BY id DESC LIMIT 20;
-- query history_by_path [["platform:1:main"], ["users:5000:main"]]
SELECT t.id FROM accounts a JOIN transfers t ON t.ledger_id = a.ledger_id AND (t.debit_id = a.id OR t.credit_id = a.id) WHERE a.ledger_id = 1 AND a.path = $1 ORDER BY t.id DESC LIMIT 20;
-- query without_ledger [[777]]
SELECT * FROM transfers t JOIN entries e ON e.transfer_id = t.id WHERE t.id = $1;
-- query latest_without_ledger
SELECT id FROM transfers ORDER BY id DESC LIMIT 5;
-- query statement_page [[1], [5000]]
SELECT e.transfer_id, e.amount, t.posted_at FROM entries e JOIN transfers t ON (t.ledger_id, t.id) = (e.ledger_id, e.transfer_id) WHERE e.ledger_id = 1 AND e.account_id = $1 ORDER BY e.booked_on DESC, e.transfer_id DESC LIMIT 20;
-- query balance_by_path [["users:5000:main"]]
SELECT balance FROM balances b JOIN accounts a ON a.ledger_id = b.ledger_id AND a.id = b.account_id WHERE a.ledger_id = 1 AND a.path = $1;
-- query balances_by_prefix
SELECT a.path, get_balance(a.id, '2026-06-01') FROM accounts a WHERE ledger_id = 1 AND path LIKE 'users:50%';
-- query running_balance [[5000]]
SELECT transfer_id, balance FROM statements WHERE ledger_id = 1 AND account_id = $1;
-- query balance_from_snapshot [[1], [5000]]
WITH last AS (SELECT * FROM snapshots WHERE ledger_id = 1 AND account_id = $1 ORDER BY taken_on DESC LIMIT 1) SELECT last.balance + coalesce((SELECT sum(amount) FROM entries e WHERE e.ledger_id = 1 AND e.account_id = last.account_id AND e.booked_on > last.taken_on + 18), 0) FROM last;
-- query latest_snapshots
SELECT s.* FROM snapshots s WHERE ledger_id = 1 AND account_id BETWEEN 100 AND 140 AND taken_on = (SELECT max(taken_on) FROM snapshots WHERE ledger_id = s.ledger_id AND account_id = s.account_id);
-- query unreconciled [[1]]
SELECT count(*) FROM entries WHERE ledger_id = 1 AND account_id = $1 AND NOT is_reconciled;
-- query unreversed_page
SELECT id FROM transfers t WHERE ledger_id = 1 AND NOT EXISTS (SELECT FROM transfers r WHERE r.ledger_id = t.ledger_id AND r.reverses_id = t.id) ORDER BY posted_at DESC LIMIT 20;
-- query counterparties [[5000]]
SELECT DISTINCT other.account_id FROM entries own JOIN entries other ON other.ledger_id = own.ledger_id AND other.transfer_id = own.transfer_id AND other.line <> own.line WHERE own.ledger_id = 1 AND own.account_id = $1;
-- query transfers_of_set
SELECT id FROM transfers WHERE ledger_id = 1 AND debit_id = ANY ('{1,50,5000}') ORDER BY id DESC LIMIT 20;
-- query batch_lookup [["{5,50,500,5000}"]]
SELECT t.amount FROM unnest($1::bigint[]) WITH ORDINALITY AS batch (id, position) JOIN transfers t ON t.ledger_id = 1 AND t.id = batch.id ORDER BY position;
-- query function_lookup [[777]]
SELECT * FROM list_entries(1) WHERE transfer_id = $1;
-- query next_id
SELECT coalesce(max(id), 0) + 1 FROM transfers WHERE ledger_id = 1;
-- query next_id_grouped
SELECT ledger_id, max(id) FROM transfers WHERE ledger_id = 1 GROUP BY ledger_id;
-- query numbered_page
SELECT id FROM (SELECT id, row_number() OVER (ORDER BY posted_at DESC) AS position FROM transfers WHERE ledger_id = 1) numbered WHERE position BETWEEN 41 AND 60;
-- query ranked_page
SELECT id FROM (SELECT id, rank() OVER (ORDER BY posted_at DESC) AS position FROM transfers WHERE ledger_id = 1) ranked WHERE position <= 10;
-- query partitioned_top [[1]]
SELECT id FROM (SELECT id, row_number() OVER (PARTITION BY debit_id ORDER BY id DESC) AS position FROM transfers WHERE ledger_id = 1 AND debit_id = $1) numbered WHERE position <= 3;
-- query claim [["default"], ["mail"], ["empty"]]
UPDATE jobs SET state = 'running', attempts = attempts + 1 WHERE id = (SELECT id FROM jobs WHERE state = 'ready' AND queue = $1 AND run_at <= now() ORDER BY priority DESC, id LIMIT 1 FOR UPDATE SKIP LOCKED) RETURNING id;
-- query claim_batch
WITH next AS (SELECT id FROM jobs WHERE state = 'ready' AND run_at <= now() ORDER BY run_at, id LIMIT 10 FOR UPDATE SKIP LOCKED) UPDATE jobs SET state = 'running' FROM next WHERE jobs.id = next.id RETURNING jobs.id;
-- query claim_unlocked
SELECT id FROM jobs j WHERE state = 'ready' AND queue = 'default' AND NOT EXISTS (SELECT FROM jobs other WHERE other.lock_key = j.lock_key AND other.state = 'running') ORDER BY priority DESC, id LIMIT 1;
-- query claim_in_order
SELECT id FROM jobs j WHERE state = 'ready' AND queue = 'default' AND NOT EXISTS (SELECT FROM jobs earlier WHERE j.lock_key IS NOT NULL AND earlier.lock_key = j.lock_key AND earlier.state IN ('ready', 'running') AND earlier.id < j.id) ORDER BY priority DESC, id LIMIT 1;
-- query claim_from_queues [["{default,mail}"]]
SELECT id FROM jobs WHERE state = 'ready' AND queue = ANY ($1) ORDER BY priority DESC, id LIMIT 5;
-- query oldest_ready
SELECT id FROM jobs WHERE state = 'ready' ORDER BY id LIMIT 1;
-- query queue_lag
SELECT min(run_at) FROM jobs WHERE state IN ('ready', 'failed');
-- query stalled
SELECT j.id, max(e.at) FROM jobs j JOIN job_events e ON e.job_id = j.id WHERE j.state = 'running' GROUP BY j.id;
-- query purge
DELETE FROM jobs WHERE id IN (SELECT id FROM jobs WHERE finished_at < '2026-01-03' AND state = 'done' ORDER BY finished_at LIMIT 100);
-- query recently_finished
SELECT id FROM jobs ORDER BY finished_at DESC NULLS LAST LIMIT 10;
-- query recent_events
SELECT e.id, j.queue FROM job_events e JOIN jobs j ON j.id = e.job_id WHERE e.id > (SELECT max(id) - 50 FROM job_events);
-- query events_in_job_order
SELECT j.id, e.id FROM jobs j LEFT JOIN job_events e ON e.job_id = j.id WHERE j.id > 90000 ORDER BY j.id, e.id LIMIT 20;
-- report trial_balance
SELECT a.kind, sum(e.amount) FILTER (WHERE e.amount > 0), sum(e.amount) FILTER (WHERE e.amount < 0) FROM entries e JOIN accounts a ON a.ledger_id = e.ledger_id AND a.id = e.account_id WHERE e.ledger_id = 1 GROUP BY 1;
-- report unbalanced
SELECT transfer_id FROM entries WHERE ledger_id = 1 GROUP BY transfer_id HAVING sum(amount) <> 0;
-- report audit
SELECT count(*) FROM transfers t JOIN entries e ON e.ledger_id = t.ledger_id AND e.transfer_id = t.id WHERE abs(e.amount) <> t.amount;
-- report snapshot_differences
SELECT count(*) FROM balances b FULL JOIN (SELECT account_id, sum(balance) AS balance FROM snapshots GROUP BY 1) s USING (account_id) WHERE b.balance IS DISTINCT FROM s.balance;
-- report lowest_balances
SELECT account_id, min(balance) FROM statements GROUP BY 1 ORDER BY 2, 1 LIMIT 5;
-- report hot_account
SELECT booked_on, sum(sum(amount)) OVER (ORDER BY booked_on) FROM entries WHERE ledger_id = 1 AND account_id = 1 GROUP BY 1;
-- report all_balances
SELECT sum(get_balance(id, '2026-06-01')) FROM accounts;
-- report missing_entries
SELECT id FROM transfers EXCEPT SELECT transfer_id FROM entries;
-- report job_counts
SELECT queue, state, count(*) FROM jobs GROUP BY 1, 2;
-- report job_states
SELECT state, count(*) FROM jobs GROUP BY 1;
-- report job_durations
SELECT j.queue, avg(b.at - a.at) FROM jobs j JOIN job_events a ON a.job_id = j.id AND a.kind = 'started' JOIN job_events b ON b.job_id = j.id AND b.kind = 'ended' GROUP BY 1;
-- report table_size
SELECT count(*) FROM entries;
