-- Metering and pricing by time, with hierarchies, wide JSON documents and generated SQL.
CREATE TABLE sites (id int PRIMARY KEY, parent_id int, path varchar(200) NOT NULL, code char(8) NOT NULL, settings jsonb NOT NULL);
CREATE TABLE meters (id bigint PRIMARY KEY, site_id int NOT NULL, serial_number numeric(12) NOT NULL, address inet NOT NULL, is_active bool NOT NULL, attributes jsonb NOT NULL);
CREATE TABLE readings (meter_id bigint, taken_at timestamp, energy float8 NOT NULL, quality smallint NOT NULL, PRIMARY KEY (meter_id, taken_at));
CREATE TABLE tariffs (id int PRIMARY KEY, site_id int, valid_from timestamp NOT NULL, valid_to timestamp, price numeric(8, 4) NOT NULL);
CREATE TABLE charges (id bigint PRIMARY KEY, tenant_id int NOT NULL, meter_id bigint NOT NULL, period date NOT NULL, version int NOT NULL, amount numeric(12, 2) NOT NULL, exported_at timestamp, external_id text);
CREATE TABLE outbox (id bigint PRIMARY KEY, topic text NOT NULL, partition_key int NOT NULL, payload jsonb NOT NULL);
CREATE TABLE offsets (consumer text PRIMARY KEY, last_id bigint NOT NULL);
INSERT INTO sites SELECT n, nullif(n / 5, 0), '/' || n / 125 || '/' || n / 25 || '/' || n, 'S' || n, jsonb_build_object('zone', 'Europe/Paris', 'limit', n % 10) FROM generate_series(1, 3000) n;
INSERT INTO meters SELECT n, CASE WHEN n % 3 = 0 THEN 7 ELSE 1 + n % 3000 END, 100000 + n, ('10.0.' || n / 250 || '.' || n % 250)::inet, n % 20 > 0, (SELECT jsonb_object_agg('field_' || k, md5((n * k)::text)) FROM generate_series(1, 25) k) || jsonb_build_object('model', 'm' || n % 6, 'phases', 1 + n % 3) FROM generate_series(1, 12000) n;
INSERT INTO readings SELECT meter, timestamp '2026-01-01' + hour * interval '1 hour', floor(1000 * draw(meter * 1000 + hour, 1)), CASE WHEN draw(meter, hour) < 0.001 THEN 0 ELSE 1 END FROM generate_series(0, 499) hour, generate_series(1, 400) meter ORDER BY hour, meter;
INSERT INTO tariffs SELECT n + 1, 1 + n % 3000, timestamp '2026-01-01' + n / 3000 * interval '7 days', CASE WHEN n < 9000 THEN timestamp '2026-01-08' + n / 3000 * interval '7 days' END, n % 50 / 100.0 FROM generate_series(0, 11999) n;
INSERT INTO charges SELECT n + 1, 1, 1 + n % 12000, date '2026-01-01' + n / 24000 * 31, 1 + n / 12000 % 2, n % 977, CASE WHEN n < 119500 THEN timestamp '2026-06-01' END, CASE WHEN n % 2 = 0 THEN 'x' || n END FROM generate_series(0, 119999) n;
INSERT INTO outbox SELECT n, CASE WHEN n % 5000 = 0 THEN 'alerts' ELSE 'readings' END, n % 16, jsonb_build_object('meter', n % 400) FROM generate_series(1, 100000) n;
INSERT INTO offsets VALUES ('current', 99950), ('behind', 100);
CREATE INDEX ON sites (parent_id);
CREATE INDEX ON sites (path);
CREATE UNIQUE INDEX ON sites (code);
CREATE INDEX ON meters (site_id, is_active);
CREATE UNIQUE INDEX ON meters (serial_number);
CREATE INDEX ON meters (address);
CREATE INDEX ON readings (taken_at);
CREATE INDEX ON readings (meter_id) WHERE quality = 0;
CREATE INDEX ON tariffs (site_id, valid_from);
CREATE UNIQUE INDEX ON charges (tenant_id, meter_id, period, version);
CREATE INDEX ON charges (tenant_id, exported_at);
CREATE INDEX ON charges (tenant_id, external_id);
CREATE INDEX ON charges (tenant_id, (amount * version));
CREATE INDEX ON outbox (topic);
CREATE VIEW current_charges AS SELECT * FROM charges c WHERE version = (SELECT max(version) FROM charges WHERE tenant_id = c.tenant_id AND meter_id = c.meter_id AND period = c.period);
CREATE VIEW daily_energy AS SELECT meter_id, taken_at::date AS day, sum(energy) AS energy FROM readings GROUP BY 1, 2;
CREATE VIEW meter_totals AS WITH totals AS (SELECT meter_id, sum(amount) AS total FROM charges GROUP BY 1) SELECT m.id, m.site_id, total FROM meters m JOIN totals ON meter_id = m.id;
-- query by_code [["S77"]]
SELECT id FROM sites WHERE code = $1;
-- query by_serial_integer
SELECT id FROM meters WHERE serial_number = 100077 OR serial_number IN (100078, 100079);
-- query by_path_start [["/3/17/"]]
SELECT id FROM sites WHERE starts_with(path, $1);
-- query by_external_prefix
SELECT id FROM charges WHERE tenant_id = 1 AND starts_with(external_id, 'x7770');
-- query by_external_pattern
SELECT id FROM charges WHERE tenant_id = 1 AND external_id ~ '^x7770';
-- query by_external_digits
SELECT id FROM charges WHERE tenant_id = 1 AND external_id SIMILAR TO 'x7770%';
-- query ancestors [[2999]]
WITH RECURSIVE chain AS (SELECT * FROM sites WHERE id = $1 UNION SELECT s.* FROM sites s, chain WHERE s.id = chain.parent_id) SELECT count(m.id) FROM chain LEFT JOIN meters m ON m.site_id = chain.id;
-- query meter_documents
SELECT * FROM meters ORDER BY id LIMIT 200;
-- query latest_readings
SELECT m.id, r.energy FROM meters m JOIN readings r ON r.meter_id = m.id AND r.taken_at = (SELECT max(taken_at) FROM readings WHERE meter_id = m.id) WHERE m.id <= 20;
-- query latest_by_pairs
SELECT energy FROM readings WHERE (meter_id, taken_at) IN (SELECT meter_id, max(taken_at) FROM readings WHERE meter_id IN (5, 6) GROUP BY 1);
-- query last_hours
SELECT sum(energy) FROM readings WHERE taken_at > (SELECT max(taken_at) FROM readings) - interval '2 hours';
-- query last_hours_of_bounds
WITH bounds AS (SELECT timestamp '2026-01-10' AS low, timestamp '2026-01-10 02:00' AS high) SELECT sum(energy) FROM readings, bounds WHERE taken_at BETWEEN low AND high;
-- query by_date_bounds [[5]]
SELECT count(*) FROM readings WHERE meter_id = $1 AND taken_at >= date '2026-01-10' AND taken_at < date '2026-01-11';
-- query daily_view [[5]]
SELECT day, energy FROM daily_energy WHERE meter_id = $1;
-- query daily_view_of_site [[6]]
SELECT day, sum(energy) FROM daily_energy WHERE meter_id IN (SELECT id FROM meters WHERE site_id = $1) GROUP BY 1;
-- query priced_readings [[5]]
SELECT sum(r.energy::numeric * t.price) FROM meters m JOIN readings r ON r.meter_id = m.id JOIN tariffs t ON t.site_id = m.site_id AND r.taken_at >= t.valid_from AND r.taken_at < coalesce(t.valid_to, 'infinity') WHERE m.id = $1;
-- query gaps [[5]]
SELECT hour FROM generate_series(timestamp '2026-01-21', '2026-01-23', interval '1 hour') hour WHERE NOT EXISTS (SELECT FROM readings WHERE meter_id = $1 AND taken_at = hour);
-- query faulty_meters
SELECT DISTINCT meter_id FROM readings WHERE quality = 0;
-- query row_range
SELECT energy FROM readings WHERE (meter_id, taken_at) BETWEEN (5, '2026-01-21') AND (6, '2026-01-02');
-- query current_of_meter [[77]]
SELECT period, amount FROM current_charges WHERE meter_id = $1;
-- query unexported
SELECT id FROM current_charges WHERE tenant_id = 1 AND exported_at IS NULL ORDER BY id LIMIT 50;
-- query unexported_or_stale
SELECT count(*) FROM charges WHERE tenant_id = 1 AND (exported_at IS NULL OR exported_at < '2026-01-01');
-- query largest
SELECT amount * version FROM charges WHERE tenant_id = 1 ORDER BY amount * version DESC LIMIT 10;
-- query totals_of_site [[6]]
SELECT id, total FROM meter_totals WHERE site_id = $1;
-- query consume [["current"], ["behind"]]
SELECT o.id FROM outbox o JOIN offsets f ON o.id > f.last_id WHERE f.consumer = $1 ORDER BY o.id LIMIT 100;
-- query consume_topic [["current", "readings"], ["behind", "alerts"]]
SELECT id FROM outbox WHERE topic = $2 AND id > (SELECT last_id FROM offsets WHERE consumer = $1) ORDER BY id LIMIT 100;
-- query consumer_lag
SELECT consumer, EXISTS (SELECT FROM outbox WHERE id > last_id AND topic = 'alerts') FROM offsets;
-- query exists_by_count [[7]]
SELECT count(*) > 0 FROM (SELECT 1 FROM meters WHERE site_id = $1 AND is_active IS TRUE LIMIT 1) one;
-- query constant_order [["id"]]
SELECT id FROM charges WHERE tenant_id = 1 ORDER BY CASE WHEN $1 = 'amount' THEN amount END, CASE WHEN $1 = 'id' THEN id END DESC LIMIT 10;
-- query selected_order [["amount"], ["id"], [null]]
SELECT id FROM charges WHERE tenant_id = 1 ORDER BY CASE $1::text WHEN 'id' THEN id WHEN 'meter' THEN meter_id END DESC, id LIMIT 10;
-- query switched_union [[true], [false]]
SELECT id FROM charges WHERE $1 AND id < 10 UNION ALL SELECT id FROM outbox WHERE NOT $1 AND id < 10;
-- query empty_array [["{}"], ["{5,6}"]]
SELECT id FROM charges WHERE tenant_id = 1 AND (cardinality($1::bigint[]) = 0 OR meter_id = ANY ($1)) ORDER BY id LIMIT 10;
-- query case_filter [[77]]
SELECT id FROM charges WHERE tenant_id = 1 AND CASE WHEN $1::bigint > 0 THEN meter_id = $1 ELSE true END;
-- query wrapped_page
SELECT * FROM (SELECT * FROM (SELECT c.id, m.serial_number FROM charges c JOIN meters m ON m.id = c.meter_id ORDER BY c.id DESC) sorted) page LIMIT 10;
-- query distinct_page
SELECT DISTINCT meter_id FROM charges WHERE tenant_id = 1 ORDER BY meter_id LIMIT 10;
-- query union_page
SELECT id FROM charges UNION SELECT id FROM outbox ORDER BY id LIMIT 10;
-- query self_lookup [[77]]
SELECT a.amount FROM charges a JOIN charges b ON b.id = a.id WHERE b.tenant_id = 1 AND b.meter_id = $1;
-- query in_correlated [[77]]
SELECT id FROM meters m WHERE id = $1 AND 2 IN (SELECT version FROM charges WHERE meter_id = m.id);
-- query flagged_page
SELECT id, id IN (SELECT meter_id FROM readings WHERE quality = 0), id IN (SELECT meter_id FROM readings) FROM meters ORDER BY id LIMIT 5;
-- query excluded [[77]]
SELECT id FROM meters WHERE id = $1 AND id NOT IN (SELECT meter_id FROM charges WHERE amount > 970);
-- query trim_outbox
DELETE FROM outbox WHERE id <= (SELECT min(last_id) FROM offsets);
-- query upsert_readings
INSERT INTO readings SELECT meter_id, taken_at, energy + 1, quality FROM readings WHERE meter_id = 5 AND taken_at > '2026-01-21' ON CONFLICT (meter_id, taken_at) DO UPDATE SET energy = excluded.energy;
-- query indexes_of_table
SELECT i.relname, x.indisunique FROM pg_class t JOIN pg_index x ON t.oid = x.indrelid JOIN pg_class i ON i.oid = x.indexrelid JOIN pg_namespace n ON n.oid = t.relnamespace WHERE t.relname = 'sites' AND n.nspname = ANY (current_schemas(false));
-- report models
SELECT attributes ->> 'model', sum((attributes ->> 'phases')::int) FROM meters GROUP BY 1;
-- report model_search
SELECT count(*) FROM meters WHERE attributes @> '{"model": "m3"}' AND attributes ? 'field_25';
-- report local_days
SELECT (taken_at AT TIME ZONE 'UTC' AT TIME ZONE 'Europe/Paris')::date, sum(energy) FROM readings GROUP BY 1;
-- report hourly_profile
SELECT extract(hour FROM taken_at), avg(energy), max(energy) FROM readings GROUP BY 1;
-- report jumps
SELECT count(*) FROM (SELECT energy - lag(energy) OVER (PARTITION BY meter_id ORDER BY taken_at) AS step FROM readings) steps WHERE step > 900;
-- report current_total
SELECT period, sum(amount) FROM current_charges GROUP BY 1;
-- report formatted
SELECT to_char(period, 'YYYY-MM'), to_char(sum(amount), 'FM999999990.00') FROM charges GROUP BY 1;
-- report subtree_counts
SELECT count(*) FROM sites a JOIN sites b ON b.path LIKE a.path || '%' WHERE a.id < 200;
