-- kind: catalog
CREATE TYPE mood AS ENUM ('ok', 'bad');
CREATE TABLE d (a int DEFAULT -1, b bigint DEFAULT 5, c bigint DEFAULT 5000000000, d numeric(5,2) DEFAULT 0, e numeric DEFAULT 1.50, f numeric DEFAULT -1.5, g numeric DEFAULT '7', h text DEFAULT 'it''s', i varchar(3) DEFAULT 'a', j char(3) DEFAULT 'EUR', k bool DEFAULT 'yes', l date DEFAULT '2024-1-2', m timestamptz DEFAULT '2024-01-01 10:00+02', n timestamp DEFAULT CURRENT_TIMESTAMP, o timestamptz DEFAULT now() + interval '1 hour', p jsonb DEFAULT '{"a":1}', q int[] DEFAULT '{1, 2}', r text[] DEFAULT ARRAY[]::text[], s uuid DEFAULT gen_random_uuid(), t mood DEFAULT 'ok', u int DEFAULT '5', v float8 DEFAULT 1e3, w text DEFAULT NULL, x timestamp DEFAULT (now() AT TIME ZONE 'utc'), y interval DEFAULT '36 hours', z bytea DEFAULT 'a', aa smallint DEFAULT '1', ab int DEFAULT 1 + 2 * 3, ac numeric DEFAULT 1.5::numeric(5,2), ad varchar DEFAULT 'abc'::varchar(2), ae mood[] DEFAULT ARRAY['ok']::mood[], af date DEFAULT CURRENT_DATE + 1, ag bigint DEFAULT extract(epoch FROM now()), ah float8 DEFAULT '0.5', ai text DEFAULT md5(random()::text), aj timestamptz(3) DEFAULT CURRENT_TIMESTAMP(3), ak text DEFAULT current_setting('TimeZone'), al jsonb DEFAULT jsonb_build_object('a', 1));
SELECT attname, pg_get_expr(adbin, adrelid), pg_get_expr(adbin, adrelid, true) FROM pg_attrdef JOIN pg_attribute ON attrelid = adrelid AND attnum = adnum WHERE adrelid = 'd'::regclass ORDER BY adnum;
INSERT INTO d DEFAULT VALUES RETURNING a, b, c, d, e, f, g, h, i, j, k, l, m, p, q, r, t, u, v, w, y, z, aa, ab, ac, ad, ae, ah, al;
CREATE TABLE c (i int, s smallint, b bigint, n numeric(9,2), f float8, t text, v varchar(9), c char(3), d date, ts timestamptz, j jsonb, m mood, a int[], flag bool);
ALTER TABLE c ADD CONSTRAINT c01 CHECK (i >= 0 AND b <> 0 AND s < i AND n > 0 AND f <= 1.5 AND n <> -1);
ALTER TABLE c ADD CONSTRAINT c02 CHECK (flag OR NOT (i = 1 OR i = 2) AND t IS NOT NULL);
ALTER TABLE c ADD CONSTRAINT c03 CHECK (t IN ('a', 'b') AND v IN ('a', 'b') AND c NOT IN ('a', 'b') AND m IN ('ok', 'bad'));
ALTER TABLE c ADD CONSTRAINT c04 CHECK (i IN (1, 2) AND n IN (1, 2.5) AND t IN ('a') AND i IN (s, b));
ALTER TABLE c ADD CONSTRAINT c05 CHECK (i NOT BETWEEN 1 AND 2 AND n BETWEEN 0 AND 100);
ALTER TABLE c ADD CONSTRAINT c06 CHECK (t LIKE 'a%' AND v NOT ILIKE '%b' AND c ~ '^[A-Z]{3}$' AND v <> '');
ALTER TABLE c ADD CONSTRAINT c07 CHECK (length(v) > 0 AND char_length(c) = 3 AND upper(c) = c AND trim(t) <> '' AND left(t, 1) = 'a');
ALTER TABLE c ADD CONSTRAINT c08 CHECK ((i + 1) * 2 - (b - s) / 3 = n + 1 AND i % 2 = 0 AND -i < 0);
ALTER TABLE c ADD CONSTRAINT c09 CHECK ((t IS NULL) = (v IS NULL) AND flag IS NOT TRUE AND i IS DISTINCT FROM 1 AND t IS NOT DISTINCT FROM 'a');
ALTER TABLE c ADD CONSTRAINT c10 CHECK (coalesce(n, 0) >= greatest(i, 1) AND nullif(t, '') IS NOT NULL);
ALTER TABLE c ADD CONSTRAINT c11 CHECK (d > '2020-01-01' AND ts >= d AND ts < '2030-01-01' AND extract(day FROM d) = 1 AND d + 1 > d);
ALTER TABLE c ADD CONSTRAINT c12 CHECK (j ->> 'a' = 'x' AND j ? 'b' AND jsonb_typeof(j) = 'object' AND (j ->> 'n')::int > 0);
ALTER TABLE c ADD CONSTRAINT c13 CHECK (CASE WHEN flag THEN n > 0 ELSE n = 0 END);
ALTER TABLE c ADD CONSTRAINT c14 CHECK (i = ANY (a) AND a[1] > 0 AND t = ANY ('{a,b}') AND cardinality(a) < 5);
ALTER TABLE c ADD CONSTRAINT c15 CHECK (position('@' IN t) > 1 AND substring(t FROM 1 FOR 2) <> substring(v, 1, 2) AND t || v <> 'x');
ALTER TABLE c ADD CONSTRAINT c16 CHECK (round(n, 2) = n AND abs(i) < 10 AND n::int = i AND c.i > 0);
ALTER TABLE c ADD CONSTRAINT c17 CHECK (CASE m WHEN 'ok' THEN 1 END = 1);
ALTER TABLE c ADD CONSTRAINT c18 CHECK (b IN (1, 2) AND s IN (1, 2));
ALTER TABLE c ADD CONSTRAINT c20 CHECK (flag AND (i > 0 AND b > 0) AND NOT flag);
SELECT conname, conkey, pg_get_constraintdef(oid), pg_get_constraintdef(oid, true) FROM pg_constraint WHERE conrelid = 'c'::regclass ORDER BY 1;
-- error: 23514
INSERT INTO c DEFAULT VALUES;
