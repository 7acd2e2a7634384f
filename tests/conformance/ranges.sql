-- kind: setup
CREATE EXTENSION IF NOT EXISTS btree_gist;
DROP TABLE IF EXISTS range_samples, range_plans, range_copies, range_rooms, range_bookings;

-- kind: literals
SELECT '[1,5]'::int4range, '(1,5)'::int8range, '(1,2)'::int4range, '[,]'::int4range, ' EMPTY '::numrange, '[1.50,2.0]'::numrange;
SELECT '[2026-01-01,2026-01-31]'::daterange, '(2026-01-01,infinity]'::daterange, '["2026-01-01 10:00",)'::tsrange, '[2026-01-01, 2026-02-01 03:00+02)'::tstzrange;
SELECT int4range(1, 1), int4range(1, 1, '[]'), numrange(NULL, 2, '[]'), daterange('2026-01-01', NULL), int8range(1, 9, '(]');
SELECT ARRAY['[1,2)'::int4range, 'empty'], ROW('[1,2)'::int4range), to_jsonb(tsrange('2026-01-01', NULL)), '{"[1,3)",empty}'::int4range[];
-- error: 22000
SELECT '[5,1]'::int4range;
-- error: 22P02
SELECT '[1,2'::int4range;
-- error: 22P02
SELECT '[1,2,3]'::int4range;
-- error: 22P02
SELECT '[a,2]'::int4range;
-- error: 22003
SELECT '[1,2147483647]'::int4range;
-- error: 42601
SELECT int4range(1, 2, '[[');
-- error: 22000
SELECT int4range(1, 2, NULL);
-- parameters: ["[1,10)", "3"]
SELECT $1::int4range @> $2::int;

-- kind: operators
CREATE TABLE range_samples (id serial PRIMARY KEY, span numrange);
INSERT INTO range_samples (span) SELECT numrange(low, high, brackets) FROM unnest(ARRAY[NULL, 1, 2]) low, unnest(ARRAY[2, 3, NULL]) high, unnest(ARRAY['[]', '[)', '(]', '()']) brackets ORDER BY low, high, brackets;
CREATE INDEX ON range_samples (span);
SELECT id, span, isempty(span), lower(span), upper(span), lower_inc(span), upper_inc(span), lower_inf(span), upper_inf(span), span @> 2.0, 1.0 <@ span FROM range_samples ORDER BY span, id;
SELECT md5(string_agg(concat_ws(' ', a.span && b.span, a.span @> b.span, a.span <@ b.span, a.span << b.span, a.span >> b.span, a.span &< b.span, a.span &> b.span, a.span -|- b.span, a.span * b.span, range_merge(a.span, b.span), a.span < b.span, a.span = b.span), ',' ORDER BY a.id, b.id)) FROM range_samples a, range_samples b;
SELECT md5(string_agg((a.span + b.span)::text, ',' ORDER BY a.id, b.id)) FROM range_samples a, range_samples b WHERE a.span && b.span OR a.span -|- b.span;
SELECT md5(string_agg((a.span - b.span)::text, ',' ORDER BY a.id, b.id)) FROM range_samples a, range_samples b WHERE NOT a.span @> b.span;
SELECT count(DISTINCT span), count(*) FILTER (WHERE span && '[3,4)') FROM range_samples WHERE span >= '[1,2]';
-- error: 22000
SELECT int4range(1, 2) + int4range(3, 4);
-- error: 22000
SELECT int4range(1, 9) - int4range(3, 4);
-- error: 42883
SELECT int4range(1, 9) && int8range(3, 4);
SELECT int4range(1, 3) -|- '[3,4)', lower('ABC'), 5 <@ '[1,9)'::int4range;

-- kind: exclusion
CREATE TABLE range_plans (id integer PRIMARY KEY, period daterange, customer_id integer, is_active boolean NOT NULL DEFAULT true, EXCLUDE USING gist (period WITH &&, customer_id WITH =) WHERE (is_active));
INSERT INTO range_plans VALUES (1, '[2026-01-01,2026-02-01)', 1), (2, '[2026-02-01,2026-03-01)', 1), (3, '[2026-01-01,)', 2), (4, 'empty', 1), (5, 'empty', 1), (6, NULL, 1), (7, '(,)', NULL), (8, '(,)', NULL);
-- error: 23P01
INSERT INTO range_plans VALUES (9, '[2026-01-31,2026-02-01)', 1);
-- error: 23P01
INSERT INTO range_plans VALUES (9, '(,2026-01-01]', 1);
-- error: 23P01
INSERT INTO range_plans VALUES (9, '[2027-01-01,2027-02-01)', 1), (10, '[2027-01-10,2027-01-11)', 1);
INSERT INTO range_plans VALUES (9, '(,)', 1, false);
-- error: 23P01
UPDATE range_plans SET is_active = true WHERE id = 9;
-- error: 23P01
UPDATE range_plans SET period = '[2026-01-01,2026-02-02)' WHERE id = 1;
UPDATE range_plans SET period = '[2025-01-01,2026-02-01)' WHERE id = 1;
-- error: 23P01
UPDATE range_plans SET customer_id = customer_id + 1 WHERE id = 2;
INSERT INTO range_plans VALUES (10, '[2030-01-01,)', 2), (11, '[2030-01-01,)', 3), (12, '[2031-01-01,)', 3) ON CONFLICT DO NOTHING;
INSERT INTO range_plans VALUES (13, '(,)', 2) ON CONFLICT ON CONSTRAINT range_plans_period_customer_id_excl DO NOTHING;
-- error: 42809
INSERT INTO range_plans VALUES (13, '(,)', 2) ON CONFLICT ON CONSTRAINT range_plans_period_customer_id_excl DO UPDATE SET is_active = false;
-- error: 23P01
INSERT INTO range_plans VALUES (13, '(,)', 2) ON CONFLICT (id) DO NOTHING;
BEGIN;
DELETE FROM range_plans WHERE id = 3;
INSERT INTO range_plans VALUES (14, '[2026-06-01,)', 2);
COMMIT;
SELECT * FROM range_plans ORDER BY id;
SELECT conname, contype, pg_get_constraintdef(oid) FROM pg_constraint WHERE conrelid = 'range_plans'::regclass ORDER BY 1;
-- error: 23P01
ALTER TABLE range_plans ADD CONSTRAINT range_all EXCLUDE USING gist (customer_id WITH =, period WITH &&);
CREATE TABLE range_copies (LIKE range_plans INCLUDING ALL);
-- error: 23P01
INSERT INTO range_copies VALUES (1, '(,)', 1), (2, '(,)', 1);
ALTER TABLE range_plans DROP CONSTRAINT range_plans_period_customer_id_excl;
INSERT INTO range_plans VALUES (15, '(,)', 2);

-- kind: other_exclusions
CREATE TABLE range_rooms (room integer, animal text, EXCLUDE USING gist (room WITH =, animal WITH <>));
INSERT INTO range_rooms VALUES (1, 'zebra'), (1, 'zebra'), (2, 'lion');
-- error: 23P01
INSERT INTO range_rooms VALUES (1, 'lion');
CREATE TABLE range_bookings (starts_at timestamp, ends_at timestamp, EXCLUDE USING gist (tsrange(starts_at, ends_at) WITH &&));
INSERT INTO range_bookings SELECT day, day + '1 day' FROM generate_series(timestamp '2026-01-01', '2026-12-31', '1 day') day;
-- error: 23P01
INSERT INTO range_bookings VALUES ('2026-05-05 10:00', '2026-05-05 11:00');
-- error: 42809
ALTER TABLE range_bookings ADD EXCLUDE USING btree (starts_at WITH <>);
CREATE TABLE ranges_repeated (id integer PRIMARY KEY, period int4range, EXCLUDE USING gist (period WITH &&));
INSERT INTO ranges_repeated VALUES (1, '[1,5)');
-- error: 23505
INSERT INTO ranges_repeated VALUES (1, '[1,5)');
-- error: 23P01
INSERT INTO ranges_repeated VALUES (2, '[1,5)');
DROP TABLE ranges_repeated;
