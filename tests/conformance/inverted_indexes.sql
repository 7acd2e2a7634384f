-- kind: setup
CREATE EXTENSION IF NOT EXISTS pg_trgm;
CREATE EXTENSION IF NOT EXISTS btree_gin;
DROP TABLE IF EXISTS inverted_payments;
CREATE TABLE inverted_payments (id integer PRIMARY KEY, tenant_id bigint, metadata jsonb, tags text[], amounts numeric[], payee varchar(40));
INSERT INTO inverted_payments SELECT n, n % 7, jsonb_build_object('order', 'o' || n, 'rate', n % 50 / 10.0, 'k' || n % 90, jsonb_build_array(n % 3, jsonb_build_object('live', n % 2 = 0))), ARRAY['t' || n % 40, 't' || n % 63, NULL], ARRAY[n % 100 * 1.00], 'Payee ' || md5(n::text) FROM generate_series(1, 1500) n;
INSERT INTO inverted_payments (id, metadata, tags, payee) VALUES (-1, '["a", 1.0, ["b"]]', '{}', '50%_É'), (-2, '"a"', NULL, 'ab'), (-3, '{}', '{t1}', NULL);
CREATE INDEX ON inverted_payments USING gin (metadata);
CREATE INDEX ON inverted_payments USING gin (tenant_id, tags);
CREATE INDEX ON inverted_payments USING gin (amounts) WHERE tenant_id = 1;
CREATE INDEX ON inverted_payments USING gin (payee gin_trgm_ops);
CREATE INDEX ON inverted_payments USING gist (lower(payee) gist_trgm_ops);
CREATE INDEX ON inverted_payments USING gin ((metadata -> 'k5') jsonb_path_ops);

-- kind: searches
SELECT id FROM inverted_payments WHERE metadata @> '{"order": "o77"}';
SELECT count(*), sum(id) FROM inverted_payments WHERE metadata @> '{"rate": 1.50, "k15": [{"live": false}]}';
SELECT id FROM inverted_payments WHERE metadata @> '"a"';
SELECT id FROM inverted_payments WHERE '[1]' <@ metadata;
SELECT count(*) FROM inverted_payments WHERE metadata @> '{}';
SELECT id FROM inverted_payments WHERE metadata ? 'a' OR metadata ? 'b';
SELECT count(*) FROM inverted_payments WHERE metadata ?| ARRAY['k1', 'k2', NULL];
SELECT count(*) FROM inverted_payments WHERE metadata ?& ARRAY['k1', 'order', NULL];
SELECT count(*) FROM inverted_payments WHERE metadata ?| '{}';
SELECT count(*) FROM inverted_payments WHERE metadata -> 'k5' @> '[2]';
SELECT id FROM inverted_payments WHERE tags @> '{t1,t2}';
SELECT count(*) FROM inverted_payments WHERE tags && '{t62,t61}' AND tenant_id = 6;
SELECT count(*) FROM inverted_payments WHERE tags @> '{}';
SELECT count(*) FROM inverted_payments WHERE tags @> '{NULL}';
SELECT id FROM inverted_payments WHERE amounts @> '{8}' AND tenant_id = 1;
SELECT id FROM inverted_payments WHERE payee ILIKE '%PAYEE C4C%';
SELECT id FROM inverted_payments WHERE lower(payee) LIKE '%a_b2%' ORDER BY id LIMIT 3;
SELECT id FROM inverted_payments WHERE payee LIKE '50\%\_É' OR payee LIKE '%ab';
SELECT probe, (SELECT max(id) FROM inverted_payments WHERE metadata @> jsonb_build_object('order', probe)) FROM unnest(ARRAY['o5', NULL, 'o9', 'x']) probe;
-- parameters: ["{\"order\": \"o1200\"}"]
SELECT id FROM inverted_payments WHERE metadata @> $1;
SELECT similarity('Acme Payments', 'acme paymnts ltd'), similarity('', 'a'), similarity('a-b', 'B A');
SELECT indexdef FROM pg_indexes WHERE tablename = 'inverted_payments' AND indexdef NOT LIKE '%((%';

-- kind: changes
BEGIN;
UPDATE inverted_payments SET metadata = '{"order": "moved"}' WHERE metadata @> '{"order": "o10"}';
INSERT INTO inverted_payments (id, metadata) VALUES (2000, '{"order": "moved"}');
DELETE FROM inverted_payments WHERE tags @> '{t11}';
SELECT id FROM inverted_payments WHERE metadata @> '{"order": "moved"}';
SELECT id FROM inverted_payments WHERE metadata @> '{"order": "o10"}' OR metadata @> '{"order": "o11"}';
COMMIT;
UPDATE inverted_payments SET id = 3000, tenant_id = 1 WHERE id = 10;
SELECT id FROM inverted_payments WHERE metadata @> '{"order": "moved"}';
ALTER TABLE inverted_payments ALTER tenant_id TYPE integer;
SELECT id FROM inverted_payments WHERE amounts @> '{10}' AND tenant_id = 1;
TRUNCATE inverted_payments;
SELECT id FROM inverted_payments WHERE metadata ? 'order';
-- error: 0A000
CREATE UNIQUE INDEX ON inverted_payments USING gin (tags);
