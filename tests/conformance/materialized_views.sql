-- kind: setup
DROP TABLE IF EXISTS materialized_fees CASCADE;
CREATE TABLE materialized_fees (merchant text, amount numeric(10, 2));
INSERT INTO materialized_fees VALUES ('a', 1), ('a', 2), ('b', 5);
CREATE MATERIALIZED VIEW materialized_totals (name) AS SELECT merchant, sum(amount) AS total FROM materialized_fees GROUP BY merchant;

-- kind: refresh
INSERT INTO materialized_fees VALUES ('c', 7);
SELECT * FROM materialized_totals ORDER BY name;
-- error: 55000
REFRESH MATERIALIZED VIEW CONCURRENTLY materialized_totals;
CREATE UNIQUE INDEX ON materialized_totals (name);
REFRESH MATERIALIZED VIEW CONCURRENTLY materialized_totals;
SELECT * FROM materialized_totals ORDER BY name;
BEGIN;
DELETE FROM materialized_fees;
REFRESH MATERIALIZED VIEW materialized_totals;
SELECT count(*) FROM materialized_totals;
ROLLBACK;
SELECT total FROM materialized_totals WHERE name = 'c';
REFRESH MATERIALIZED VIEW materialized_totals WITH NO DATA;
-- error: 55000
SELECT * FROM materialized_totals;
CREATE MATERIALIZED VIEW materialized_counts AS SELECT count(*) FROM materialized_totals WITH NO DATA;
SELECT matviewname, hasindexes, ispopulated FROM pg_matviews WHERE matviewname LIKE 'materialized%' ORDER BY 1;
-- error: 55000
REFRESH MATERIALIZED VIEW materialized_counts;
ALTER TABLE materialized_fees RENAME amount TO fee;
ALTER MATERIALIZED VIEW materialized_totals RENAME COLUMN total TO fee_sum;
REFRESH MATERIALIZED VIEW materialized_totals;
REFRESH MATERIALIZED VIEW materialized_counts;
SELECT * FROM materialized_counts, materialized_totals ORDER BY name;

-- kind: errors
-- error: 42809
INSERT INTO materialized_totals VALUES ('x', 1);
-- error: 42809
DELETE FROM materialized_totals;
-- error: 42809
TRUNCATE materialized_totals;
-- error: 42809
ALTER TABLE materialized_totals ADD COLUMN note text;
-- error: 42809
DROP TABLE materialized_totals;
-- error: 42809
DROP VIEW materialized_totals;
-- error: 2BP01
DROP TABLE materialized_fees;
-- error: 2BP01
ALTER TABLE materialized_fees DROP COLUMN merchant;
-- error: 42P07
CREATE MATERIALIZED VIEW materialized_totals AS SELECT 1;
CREATE MATERIALIZED VIEW IF NOT EXISTS materialized_totals AS SELECT 1;
SELECT relkind FROM pg_class WHERE relname = 'materialized_totals';
SELECT count(*) FROM information_schema.tables WHERE table_name = 'materialized_totals';
DROP MATERIALIZED VIEW materialized_totals CASCADE;
