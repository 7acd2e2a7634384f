-- A ledger with 24 monthly partitions and 960,000 rows, and a small table with 200 partitions.
CREATE TABLE ledger (id bigint, posted_on date, account_id int NOT NULL, amount bigint NOT NULL, PRIMARY KEY (id, posted_on)) PARTITION BY RANGE (posted_on);
CREATE TABLE jobs (queue int, id int, state int NOT NULL, PRIMARY KEY (queue, id)) PARTITION BY LIST (queue);
DO $$ BEGIN FOR month IN 0..23 LOOP EXECUTE format('CREATE TABLE ledger_%s PARTITION OF ledger FOR VALUES FROM (%L) TO (%L)', month, (date '2025-01-01' + month * interval '1 month')::date, (date '2025-02-01' + month * interval '1 month')::date); END LOOP; END $$;
DO $$ BEGIN FOR queue IN 0..199 LOOP EXECUTE format('CREATE TABLE jobs_%s PARTITION OF jobs FOR VALUES IN (%1$s)', queue); END LOOP; END $$;
INSERT INTO ledger SELECT n, date '2025-01-01' + n / 1316, floor(20000 * draw(n, 1) ^ 2), n % 977 FROM generate_series(1, 960000) n;
INSERT INTO jobs SELECT n % 200, n, n % 3 FROM generate_series(1, 2000) n;
CREATE INDEX ON ledger (account_id, posted_on);

-- query by_key [[500000, "2026-01-15"]]
SELECT amount FROM ledger WHERE id = $1 AND posted_on = $2;
-- query without_partition_key [[500000]]
SELECT amount FROM ledger WHERE id = $1;
-- query latest_of_account [[7], [15000]]
SELECT posted_on FROM ledger WHERE account_id = $1 ORDER BY posted_on DESC LIMIT 20;
-- query month_of_account [[7, "2026-03-01"]]
SELECT sum(amount) FROM ledger WHERE account_id = $1 AND posted_on >= $2 AND posted_on < $2::date + 31;
-- query insert [[2000000, "2026-05-05"]]
INSERT INTO ledger VALUES ($1, $2, 1, 1);
-- query move [[500000, "2026-01-15"]]
UPDATE ledger SET posted_on = posted_on + 40 WHERE id = $1 AND posted_on = $2;
-- report one_month [["2026-03-01", "2026-04-01"]]
SELECT count(*), sum(amount) FROM ledger WHERE posted_on >= $1 AND posted_on < $2;
-- report all_months
SELECT count(*), sum(amount) FROM ledger;
-- query small_by_key [[7, 207]]
SELECT state FROM jobs WHERE queue = $1 AND id = $2;
-- query small_claim [[7]]
UPDATE jobs SET state = 9 WHERE queue = $1 AND id = (SELECT id FROM jobs WHERE queue = $1 AND state = 0 ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED);
-- query small_all_partitions
SELECT count(*) FROM jobs WHERE state = 1;
