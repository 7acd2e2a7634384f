-- Each operation compares the fields of a record by their declared types.
CREATE EXTENSION citext;
CREATE TYPE level AS ENUM ('low', 'medium', 'high');
CREATE TYPE amount AS (value numeric, currency text);
CREATE TYPE contact AS (email citext, code bpchar);
CREATE TYPE risk AS (level level, score int);
CREATE TYPE profile AS (contact contact, risks risk[], levels level[]);
CREATE TABLE payment (id int PRIMARY KEY, total amount);
INSERT INTO payment VALUES (1, (7, 'EUR')), (2, (250, 'EUR')), (3, (7, 'USD'));
CREATE TABLE member (id int PRIMARY KEY, contact contact, risk risk, profile profile);
INSERT INTO member VALUES (1, ('a@example.com', 'x'), ('low', 0)), (2, ('A@EXAMPLE.COM', 'x '), ('medium', 0)), (3, ('b@example.com', 'x'), ('high', 0));
UPDATE member SET profile = (contact, ARRAY[risk], ARRAY[(risk).level]);
CREATE FUNCTION describe_risk(id int, OUT level level, OUT email citext) LANGUAGE plpgsql AS $$ BEGIN SELECT (m.risk).level, (m.contact).email INTO level, email FROM member m WHERE m.id = describe_risk.id; END $$;

-- kind: dissimilar_fields
-- error: 42804
SELECT id FROM payment WHERE total = ROW(7, 'EUR'::text);
-- error: 42804
DELETE FROM payment WHERE total > ROW(7, 'EUR'::text);
-- error: 42804
SELECT id FROM payment WHERE total IN (ROW(7, 'EUR'::text), ROW(8, 'EUR'::text));
-- error: 42804
SELECT id FROM payment WHERE total = ANY (ARRAY[ROW(7, 'EUR'::text)]);
-- error: 42804
SELECT id FROM payment WHERE total > ALL (ARRAY[ROW(7, 'EUR'::text)]);
-- error: 42804
SELECT id FROM payment WHERE total IS DISTINCT FROM (SELECT (ARRAY[ROW(7, 'EUR'::text)])[1]);
-- error: 42804
SELECT nullif(total, ROW(7, 'EUR'::text)) FROM payment;
-- error: 42804
SELECT array_remove(ARRAY[ROW(1.5), ROW(2.5)], ROW(1));
-- error: 42804
SELECT array_position(ARRAY[ROW(1.5), ROW(2.5)], ROW(1));
-- error: 42804
SELECT ARRAY[ROW(1.5)] @> ARRAY[ROW(1)];
-- error: 42804
SELECT ARRAY[ROW(ROW(1.5))] = ARRAY[ROW(ROW(1))];
-- error: 42804
SELECT ARRAY[ROW('A'::citext)] = ARRAY[ROW('A'::text)];
-- error: 42804
SELECT ARRAY[ROW(1)] = ARRAY[ROW(1, 2)];
SELECT id FROM payment WHERE total = ROW(7.0, 'EUR'::text);

-- kind: equality_of_fields
SELECT count(*) FROM (SELECT contact FROM member GROUP BY contact) q;
SELECT count(*) FROM (SELECT contact FROM member UNION SELECT contact FROM member) q;
SELECT count(*) FROM (SELECT contact FROM member WHERE id = 1 EXCEPT SELECT contact FROM member WHERE id = 2) q;
SELECT count(*) FROM (SELECT contact FROM member WHERE id = 1 INTERSECT SELECT contact FROM member WHERE id = 2) q;
SELECT id FROM member WHERE contact IN (SELECT contact FROM member WHERE id = 1) ORDER BY id;
SELECT id FROM member WHERE contact NOT IN (SELECT contact FROM member WHERE id = 1) ORDER BY id;
SELECT id FROM member WHERE contact = ANY (ARRAY(SELECT contact FROM member WHERE id = 1)) ORDER BY id;
SELECT id FROM member WHERE contact IN ('(A@example.com,x)'::contact, '(c,x)'::contact) ORDER BY id;
SELECT nullif(contact, (SELECT contact FROM member WHERE id = 1))::text FROM member ORDER BY id;
SELECT CASE contact WHEN ROW('A@example.COM', 'x')::contact THEN 1 ELSE 0 END FROM member ORDER BY id;
SELECT array_positions(array_agg(contact ORDER BY id), ROW('A@example.COM', 'x')::contact) FROM member;
SELECT a.id, b.id FROM member a JOIN member b USING (contact) ORDER BY 1, 2;
SELECT count(DISTINCT ROW(contact, 1)), count(DISTINCT contact) FROM member;
SELECT id, count(*) OVER (PARTITION BY ROW(ROW(contact))) FROM member ORDER BY id;
SELECT count(*) FROM (SELECT DISTINCT q FROM (SELECT (contact).email FROM member) q) r;
SELECT count(*) FROM (SELECT DISTINCT (profile).contact FROM member) q;
WITH RECURSIVE seen (contact) AS (SELECT contact FROM member WHERE id = 1 UNION SELECT m.contact FROM member m, seen) SELECT count(*) FROM seen;

-- kind: order_of_fields
SELECT id FROM member WHERE risk > ANY (ARRAY(SELECT risk FROM member WHERE id = 2)) ORDER BY id;
SELECT percentile_disc(1) WITHIN GROUP (ORDER BY risk) FROM member;
SELECT max(ARRAY[risk])::text, min(ARRAY[risk])::text FROM member;
SELECT id FROM member ORDER BY profile DESC;
SELECT id FROM member ORDER BY (profile).risks DESC;
SELECT id FROM member ORDER BY ROW(ROW((profile).levels)) DESC;
SELECT id FROM member ORDER BY describe_risk(id) DESC;
SELECT greatest(risk, '(medium,0)'::risk) FROM member ORDER BY id;
SELECT risk FROM member UNION SELECT risk FROM member ORDER BY 1;
SELECT array_agg(DISTINCT risk) FROM member;
SELECT FROM unnest('{high,low}'::level[]) AS level ORDER BY ROW(1, ROW(level));
WITH pairs AS (SELECT ROW('medium'::level) AS low, ROW('high'::level) AS high) SELECT low < high, greatest(low, high) FROM pairs;

-- kind: parameters
-- parameters: ["(10,EUR)"]
SELECT $1::amount::text, to_jsonb($1), pg_typeof($1)::text;
-- parameters: ["(10,EUR)", "(9,EUR)"]
SELECT $1::amount > $2::amount, greatest($1, $2)::text, ($1).value;

-- kind: strings_with_own_equality
SELECT mode() WITHIN GROUP (ORDER BY (contact).email DESC) = 'a@example.com', mode() WITHIN GROUP (ORDER BY (contact).code) = 'x' FROM member;
SELECT array_remove(array_agg((contact).code), 'x'), array_replace(array_agg((contact).code), 'x', 'y') FROM member;

-- kind: indexed_records
CREATE TABLE login (id int PRIMARY KEY, email citext, level level);
INSERT INTO login SELECT i, (ARRAY['user', 'USER'])[i % 2 + 1] || i / 2, (enum_range(NULL::level))[i % 3 + 1] FROM generate_series(1, 3000) i;
CREATE INDEX ON login ((ROW(email, 'x')::contact));
CREATE INDEX ON login ((ROW(level, id)::risk));
SELECT id FROM login WHERE ROW(email, 'x')::contact = ROW('User7', 'x')::contact ORDER BY id;
SELECT id FROM login ORDER BY ROW(level, id)::risk LIMIT 2;

-- kind: printed_object_names
CREATE TABLE audit (subject regclass) PARTITION BY LIST (subject);
CREATE TABLE member_audit PARTITION OF audit FOR VALUES IN ('member', NULL);
SELECT pg_get_expr(relpartbound, oid) FROM pg_class WHERE relname = 'member_audit';
