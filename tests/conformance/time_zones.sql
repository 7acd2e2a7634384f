-- Dates, times, intervals and time zones through the SQL syntax.
DROP TABLE IF EXISTS billing_periods;

-- kind: datetime
CREATE TABLE billing_periods (id integer PRIMARY KEY, starts timestamptz(3), local timestamp(0), due date, term interval UNIQUE, cutoff time);
INSERT INTO billing_periods VALUES (1, '2024-03-10 06:59:59.9996+00', '2024-01-31 23:59:59.5', '2024-01-31', '1 mon', '17:00'), (2, 'infinity', '-infinity', 'infinity', '36 hours', '24:00'), (3, DATE '2024-11-03', TIMESTAMPTZ '2024-06-01 00:30+02', TIMESTAMP '2024-02-29 23:00', '-1 day 1.5 seconds', NULL);
SELECT * FROM billing_periods ORDER BY term;
-- error: 23505
INSERT INTO billing_periods (id, term) VALUES (4, '30 days');
-- error: 42804
INSERT INTO billing_periods (id, due) VALUES (4, 20240101);
-- error: 42804
INSERT INTO billing_periods (id, starts) VALUES (4, '2024-01-01'::text);
SELECT min(starts), max(local), min(due), sum(term), avg(term), max(term), min(cutoff) FROM billing_periods;
SELECT id FROM billing_periods WHERE starts BETWEEN '2024-03-10' AND '2024-11-03' AND due < local + INTERVAL '1 year' ORDER BY id;
SELECT id FROM billing_periods WHERE due = '2024-01-31 10:00' OR due > TIMESTAMP '2024-02-28 10:00' ORDER BY id;
SELECT due + term, due - 1, due + cutoff, due - local, local - term, 2 * term, term / 3, -term, cutoff + term, isfinite(due) FROM billing_periods WHERE id = 1;
-- error: 42725
SELECT due + '1 day' FROM billing_periods;
-- error: 42883
SELECT due + due FROM billing_periods;
-- error: 42883
SELECT due + 1::bigint FROM billing_periods;
-- error: 42883
SELECT starts + 1 FROM billing_periods;
SELECT starts + '1 day', due - '2024-01-01' FROM billing_periods WHERE id = 1;
-- error: 22007
SELECT starts - '1 day' FROM billing_periods WHERE id = 1;
SELECT date(starts), starts::time, local::date, due::timestamp, due::timestamptz, starts::text, date_trunc('week', due), date_trunc('quarter', local) FROM billing_periods WHERE id = 1;
SELECT extract(YEAR FROM starts), extract('doy' FROM due), extract(second FROM starts), extract(epoch FROM term), extract(isodow FROM local), date_part('epoch', starts), extract(hour FROM cutoff) FROM billing_periods ORDER BY id;
-- error: 0A000
SELECT extract(hour FROM due) FROM billing_periods WHERE id = 1;
-- error: 22023
SELECT date_trunc('fortnight', starts) FROM billing_periods WHERE id = 1;
SELECT INTERVAL '1' DAY, INTERVAL '90' MINUTE, INTERVAL '3' MONTH;
SELECT '1.2345 seconds'::interval(2), (5 || ' days')::interval, 5 * INTERVAL '1 day', INTERVAL 'P1DT2H', justify_interval('800 hours');
SELECT make_interval(days => 3), make_interval(hours := 1, secs := 1.5), make_interval(0, 1), make_date(2024, 2, 29), make_timestamptz(2024, 1, 1, 0, 0, 0, 'Asia/Tokyo');
SELECT age(DATE '2024-03-01', DATE '2023-01-31'), age(TIMESTAMP '2024-01-01', '2024-03-15 12:00');
SELECT to_date('31/01/2024', 'DD/MM/YYYY'), to_timestamp('2024-01-31 13:00', 'YYYY-MM-DD HH24:MI'), to_timestamp(1.5), to_char(DATE '2024-01-05', 'FMMonth DD, YYYY'), to_char(INTERVAL '25 hours', 'HH24:MI');
SELECT input, to_timestamp('2024-01-31 10:00:00' || input, 'YYYY-MM-DD HH24:MI:SS TZH') FROM unnest(ARRAY['-05', ' -05', ' - 05', '+05', ' 05']) AS input;
SELECT (DATE '2024-01-01', DATE '2024-02-01') OVERLAPS (DATE '2024-01-31', DATE '2024-03-01'), date_bin('15 minutes', TIMESTAMP '2024-01-01 10:44', '2024-01-01');
SELECT day::date FROM generate_series(DATE '2024-01-31', DATE '2024-04-30', INTERVAL '1 month') AS day ORDER BY 1;
SELECT generate_series(TIMESTAMP '2024-01-01', '2024-01-02', '12 hours');
SELECT TIMESTAMP WITH TIME ZONE '2024-01-01 00:00 EST', TIMESTAMP WITHOUT TIME ZONE '2024-01-01 00:00+05', TIME '04:05:06.5', timestamp(1) '2024-01-01 00:00:00.26', 'epoch'::timestamptz;
SELECT current_date = now()::date, localtimestamp = now()::timestamp, current_timestamp(0) = now()::timestamptz(0), now() = transaction_timestamp(), 'now'::timestamptz = now(), 'today'::date = current_date, clock_timestamp() >= statement_timestamp(), localtime = now()::time;
SELECT pg_typeof(current_date), pg_typeof(now() - now()), pg_typeof(now() AT TIME ZONE 'utc'), pg_typeof(current_date - 1), pg_typeof(localtimestamp(2));
-- error: 42P17
CREATE INDEX ON billing_periods ((starts::date));
CREATE INDEX ON billing_periods (((starts AT TIME ZONE 'UTC')::date), date_trunc('day', local));
SET TIME ZONE 'America/New_York';
SELECT starts, starts::date, starts + INTERVAL '1 day', starts + INTERVAL '24 hours', date_trunc('day', starts), to_char(starts, 'HH12:MI AM TZ'), to_json(starts), extract(timezone FROM starts) FROM billing_periods ORDER BY id;
SELECT TIMESTAMPTZ '2024-03-10 02:30', TIMESTAMPTZ '2024-11-03 01:30', TIMESTAMP '2024-07-01 12:00' AT TIME ZONE 'Europe/Berlin' AT TIME ZONE 'UTC';
SELECT id FROM billing_periods WHERE starts = '2024-03-10 03:00' OR starts = DATE '2024-11-02' ORDER BY id;
SET TIME ZONE 'Asia/Tokyo';
SELECT id FROM billing_periods WHERE starts = '2024-03-10 03:00' OR starts = DATE '2024-11-02' ORDER BY id;
SET TIME ZONE -8;
SELECT current_setting('TimeZone'), TIMESTAMPTZ '2024-01-01 00:00Z';
SET TIME ZONE INTERVAL '+05:30' HOUR TO MINUTE;
SHOW timezone;
SET timezone TO 'europe/london';
SHOW TIME ZONE;
-- error: 22023
SET TIME ZONE 'Mars/Base';
-- error: 22023
SELECT now() AT TIME ZONE 'Mars/Base';
SET TIME ZONE 'UTC';
DROP TABLE billing_periods;
