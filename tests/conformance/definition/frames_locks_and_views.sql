-- RANGE offsets, subscript assignment, locking through subqueries, ctid, settings and views.
CREATE TABLE p (id int PRIMARY KEY, account int, amount numeric, rate float8, at timestamptz, day date, wait interval, data jsonb, tags text[], codes varchar(2)[]);
INSERT INTO p (id, account, amount, rate, at, day, wait) SELECT g, g % 3, nullif(g * 7 % 23, 5) * 0.25, nullif(g * 5 % 11, 3) / 4.0, '2024-03-01 12:00Z'::timestamptz + nullif(g * 13 % 40, 1) * interval '23 hours', date '2024-01-25' + g * 11 % 70, g % 7 * interval '20 minutes' FROM generate_series(1, 30) g;

-- kind: range_offsets
SELECT id, sum(amount) OVER w, count(*) OVER w, count(rate) OVER w, min(day) OVER w, max(amount) OVER w, rank() OVER w FROM p WINDOW w AS (ORDER BY amount RANGE BETWEEN 0.5 PRECEDING AND 1 FOLLOWING) ORDER BY id;
SELECT id, avg(amount) OVER (PARTITION BY account ORDER BY amount DESC RANGE BETWEEN 2 PRECEDING AND 0.25 PRECEDING) FROM p ORDER BY id;
SELECT id, count(*) OVER (ORDER BY amount DESC NULLS LAST RANGE BETWEEN 0.5 FOLLOWING AND UNBOUNDED FOLLOWING), count(*) OVER (ORDER BY amount NULLS FIRST RANGE BETWEEN UNBOUNDED PRECEDING AND 1 PRECEDING) FROM p ORDER BY id;
SELECT id, sum(id) FILTER (WHERE account = 1) OVER (ORDER BY rate RANGE BETWEEN CURRENT ROW AND 0.5 FOLLOWING) FROM p ORDER BY id;
SELECT id, sum(amount) OVER (ORDER BY day RANGE '1 month' PRECEDING), first_value(day) OVER (ORDER BY day RANGE interval '36 hours' PRECEDING), last_value(day) OVER (ORDER BY day RANGE BETWEEN CURRENT ROW AND '7 days' FOLLOWING) FROM p ORDER BY id;
SET TIME ZONE 'America/New_York';
SELECT id, count(*) OVER (ORDER BY at RANGE BETWEEN '7 days' PRECEDING AND CURRENT ROW), count(*) OVER (ORDER BY wait RANGE '30 minutes' PRECEDING) FROM p ORDER BY id;
RESET TIME ZONE;
-- parameters: ["2 days"]
SELECT id, count(*) OVER (PARTITION BY account ORDER BY at RANGE $1 PRECEDING) FROM p ORDER BY id;
SELECT day, sum(sum(amount)) OVER (ORDER BY day RANGE BETWEEN '6 days' PRECEDING AND CURRENT ROW), lag(day) OVER (ORDER BY day RANGE '6 days' PRECEDING) FROM p GROUP BY day ORDER BY day LIMIT 10;
SELECT id, sum(id) OVER (ORDER BY day RANGE '3 days' PRECEDING), sum(id) OVER (ORDER BY day RANGE '9 days' PRECEDING), sum(id) OVER (ORDER BY id RANGE 2 PRECEDING) FROM p ORDER BY id;
-- error: 22013
SELECT sum(id) OVER (ORDER BY amount RANGE -1 PRECEDING) FROM p;
-- error: 22013
SELECT sum(id) OVER (ORDER BY day RANGE '-1 day' PRECEDING) FROM p;
-- error: 0A000
SELECT sum(id) OVER (ORDER BY id RANGE 1.5 PRECEDING) FROM p;
SELECT x, count(*) OVER (ORDER BY x RANGE BETWEEN 1 PRECEDING AND 1 FOLLOWING) FROM (VALUES (1.0), (2), ('NaN'), ('NaN'), ('Infinity'), (NULL)) v (x) ORDER BY x;

-- kind: subscripts
UPDATE p SET data['a']['b'] = '1', tags[1] = 'x', data['c'] = '"t"' WHERE id = 1 RETURNING data, tags;
UPDATE p SET data['l'][2]['k'] = 'true', tags[3] = 'z' WHERE id = 1 RETURNING data, tags;
UPDATE p SET data['l'][-1] = NULL, data['l'][4] = '5' WHERE id = 1 RETURNING data;
UPDATE p SET data[1] = '1' WHERE id = 2 RETURNING data;
UPDATE p SET data['1'] = '1' WHERE id = 3 RETURNING data;
-- error: 22P02
UPDATE p SET data['x'] = '1' WHERE id = 2;
-- error: 22023
UPDATE p SET data[-5] = '1' WHERE id = 2;
-- error: 22023
UPDATE p SET data['c']['d'] = '1' WHERE id = 1;
-- error: 22004
UPDATE p SET data[NULL] = '1' WHERE id = 1;
-- error: 42804
UPDATE p SET data['a'] = 1 WHERE id = 1;
-- error: 42601
UPDATE p SET data['a'] = '1', data = '{}' WHERE id = 1;
-- error: 22001
UPDATE p SET codes[1] = 'toolong' WHERE id = 1;
-- error: 42804
UPDATE p SET amount[1] = 1;
-- parameters: ["k", "{\"z\": 1}"]
UPDATE p SET data[$1] = $2 WHERE id = 1 RETURNING data;
INSERT INTO p (id) VALUES (1) ON CONFLICT (id) DO UPDATE SET data['n'] = to_jsonb(excluded.id), tags[cardinality(p.tags) + 1] = 'e' RETURNING data, tags;

-- kind: locking
CREATE VIEW large AS SELECT id, amount FROM p WHERE amount > 4;
SELECT * FROM large ORDER BY id LIMIT 2 FOR UPDATE SKIP LOCKED;
SELECT s.id, q.id FROM (SELECT a.id, b.account FROM p a JOIN p b ON b.id = a.id + 1) s JOIN p q ON q.id = s.account ORDER BY 1 LIMIT 3 FOR UPDATE OF s;
SELECT p.id FROM p JOIN (VALUES (1), (2)) v (id) USING (id) ORDER BY 1 FOR NO KEY UPDATE;
-- error: 0A000
SELECT * FROM (SELECT DISTINCT account FROM p) s FOR UPDATE;
-- error: 0A000
SELECT p.id FROM p LEFT JOIN large USING (id) FOR UPDATE;
SELECT p.id FROM p LEFT JOIN large USING (id) WHERE p.id = 1 FOR UPDATE OF p;

-- kind: ctid
CREATE TABLE log (k text, n int);
INSERT INTO log SELECT 'k' || g % 10, g FROM generate_series(1, 60) g;
DELETE FROM log WHERE ctid IN (SELECT ctid FROM log ORDER BY n LIMIT 5);
DELETE FROM log WHERE ctid = ANY (ARRAY(SELECT ctid FROM log WHERE n < 20 ORDER BY n LIMIT 5));
UPDATE log SET n = n + 100 WHERE ctid = (SELECT ctid FROM log ORDER BY n DESC LIMIT 1 FOR UPDATE SKIP LOCKED) RETURNING n;
WITH batch AS (SELECT ctid FROM log ORDER BY n LIMIT 3 FOR UPDATE SKIP LOCKED) DELETE FROM log USING batch WHERE log.ctid = batch.ctid;
DELETE FROM log a USING log b WHERE a.k = b.k AND a.k = 'k1' AND a.ctid > b.ctid RETURNING a.n;
DELETE FROM log WHERE ctid IN (SELECT ctid FROM (SELECT ctid, row_number() OVER (PARTITION BY k ORDER BY n) AS r FROM log) s WHERE r > 3);
DELETE FROM log WHERE ctid NOT IN (SELECT min(ctid) FROM log GROUP BY k);
SELECT * FROM log ORDER BY n;
-- error: 42702
SELECT ctid FROM log, p;

-- kind: settings
SET statement_timeout = '90s';
SET work_mem = 8192;
SELECT name, setting, unit, vartype, context FROM pg_settings WHERE name IN ('statement_timeout', 'work_mem', 'TimeZone', 'max_identifier_length', 'standard_conforming_strings', 'client_min_messages') ORDER BY name;
SHOW work_mem;
RESET ALL;
SELECT txid_current() = pg_current_xact_id()::text::bigint, pg_typeof(pg_current_xact_id());
CREATE TABLE outbox (id serial, tx xid8 DEFAULT pg_current_xact_id(), legacy bigint DEFAULT txid_current());
BEGIN;
INSERT INTO outbox DEFAULT VALUES;
INSERT INTO outbox DEFAULT VALUES;
COMMIT;
ALTER TABLE outbox ADD COLUMN note text;
INSERT INTO outbox DEFAULT VALUES;
SELECT id, dense_rank() OVER (ORDER BY tx), tx > '0', lastval() FROM outbox ORDER BY tx, id;

-- kind: views
CREATE TABLE a (id int, x int);
CREATE TABLE b (id int, "Y" int);
INSERT INTO a VALUES (1, 10), (2, 20), (2, 20);
INSERT INTO b VALUES (1, 5), (3, 6);
CREATE VIEW v1 AS SELECT*FROM a NATURAL JOIN b;
CREATE VIEW v2 AS SELECT count(*) FROM (SELECT DISTINCT a.* FROM a) s WHERE EXISTS (TABLE b);
CREATE VIEW v3 AS SELECT x, "Y", id FROM a NATURAL FULL JOIN (SELECT * FROM b) c;
CREATE VIEW v4 AS SELECT to_jsonb(a) AS whole, ROW(a.*)::text AS fields FROM a;
CREATE VIEW v5 AS TABLE v1 UNION TABLE v1;
ALTER TABLE a ADD COLUMN "Y" serial;
ALTER TABLE b ADD COLUMN x int;
TABLE v1;
TABLE v2;
TABLE v3;
TABLE v4;
TABLE v5;
SELECT DISTINCT r.ev_class::regclass::text, d.refobjid::regclass::text, d.refobjsubid, d.deptype FROM pg_depend d JOIN pg_rewrite r ON r.oid = d.objid AND d.classid = 'pg_rewrite'::regclass WHERE r.ev_class IN ('v1'::regclass, 'v5'::regclass) AND d.refobjid <> r.ev_class ORDER BY 1, 2, 3, 4;

-- kind: copy_filter
CREATE TABLE imported (id serial, amount numeric(6, 2) CHECK (amount > 0), state text DEFAULT 'new');
-- stdin: "1.005\n-2\n\\N\n0.001\n7\n"
COPY imported (amount) FROM STDIN WHERE amount > 0 AND state = 'new';
SELECT * FROM imported ORDER BY id;
-- error: 0A000
COPY imported FROM STDIN WHERE id IN (SELECT 1);
-- error: 42601
COPY imported TO STDOUT WHERE id = 1;
