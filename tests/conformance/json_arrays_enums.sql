-- JSON, arrays, enums, uuid and bytea through the SQL syntax.
DROP TABLE IF EXISTS webhooks, refunds;
DROP TYPE IF EXISTS refund_state, other_state;

-- kind: json
CREATE TABLE webhooks (id integer PRIMARY KEY, token uuid UNIQUE, signature bytea, body jsonb, raw json, tags text[], amounts numeric(6,2)[]);
INSERT INTO webhooks VALUES (1, '{A0EEBC99-9C0B-4EF8-BB6D-6BB9BD380A11}', '\xdeadbeef', '{"amount": 10.50, "items": [{"sku": "a", "n": 2}, {"sku": "b", "n": null}], "card": {"last4": "4242"}}', '{"b": 1,"b": [1, 2]}', '{a,"b c",NULL}', '{1.005,2}'), (2, '00000000-0000-0000-0000-000000000000', '', '[1, "a"]', 'null', ARRAY[]::text[], ARRAY[3]), (3, NULL, NULL, 'null', NULL, NULL, NULL);
SELECT * FROM webhooks ORDER BY token DESC;
SELECT (body ->> 'amount')::numeric, (body -> 'amount')::numeric, body -> 'items' -> 0 ->> 'sku', body #> '{items,-1}', body['card']['last4'], body -> 0, raw -> 'b', raw ->> 'b', jsonb_typeof(body), body IS NULL FROM webhooks ORDER BY id;
SELECT id FROM webhooks WHERE body @> '{"items": [{"sku": "b"}]}' AND body ?& ARRAY['card'] AND body ?| '{x,amount}' AND body -> 'card' = '{"last4":"4242"}';
-- error: 42883
SELECT id FROM webhooks WHERE body ->> 'amount' > 5;
-- error: 22P02
SELECT id FROM webhooks WHERE body -> 'card' = 'abc';
-- error: 42883
SELECT id FROM webhooks WHERE raw = '{}';
-- error: 42883
SELECT DISTINCT raw FROM webhooks;
-- error: 42883
SELECT raw FROM webhooks ORDER BY raw;
-- error: 42883
SELECT raw FROM webhooks GROUP BY raw;
-- error: 42883
SELECT raw FROM webhooks UNION SELECT raw FROM webhooks;
-- error: 42704
CREATE INDEX ON webhooks (raw);
CREATE UNIQUE INDEX webhooks_last4 ON webhooks ((body -> 'card' ->> 'last4'));
-- error: 23505
INSERT INTO webhooks (id, body) VALUES (4, '{"card": {"last4": 4242}}');
-- error: 42804
INSERT INTO webhooks (id, body) VALUES (4, '{}'::text);
-- error: 22P05
INSERT INTO webhooks (id, body) VALUES (4, '"\u0000"');
SELECT body - 'items', body #- '{card,last4}', jsonb_set(body, '{card,brand}', '"visa"'), jsonb_set(body, '{amount}', to_jsonb(1.5)), jsonb_strip_nulls(body), jsonb_pretty(body), jsonb_array_length(body -> 'items') FROM webhooks WHERE id = 1;
SELECT item ->> 'sku', position FROM webhooks, jsonb_array_elements(body -> 'items') WITH ORDINALITY AS items (item, position) ORDER BY position;
SELECT key, value FROM webhooks CROSS JOIN LATERAL jsonb_each_text(body) WHERE id = 1 ORDER BY key;
SELECT id, jsonb_object_keys(body) FROM webhooks WHERE id = 1;
SELECT value FROM jsonb_array_elements_text('["a", 1, null]');
SELECT * FROM jsonb_to_recordset('[{"sku": "a", "n": 2}, {"sku": "b"}]') AS items (sku text, n integer);
SELECT * FROM jsonb_to_record('{"amount": "1.505", "meta": {"a": 1}}') AS item (amount numeric(5,2), meta jsonb);
SELECT json_build_object('id', id, 'token', token, 'tags', tags, 'at', TIMESTAMPTZ '2024-01-01Z'), jsonb_build_array(id, signature, NULL), to_jsonb(amounts), raw::jsonb, body::json, body::text FROM webhooks ORDER BY id;
SELECT json_agg(id ORDER BY id DESC), jsonb_agg(token ORDER BY id), jsonb_object_agg(id, signature), json_object_agg(id, id ORDER BY id) FROM webhooks;
SELECT row_to_json(w), to_jsonb(w) - 'body' FROM webhooks AS w WHERE id = 2;
SELECT json_agg(w) FROM (SELECT id, token FROM webhooks ORDER BY id) AS w;
SELECT coalesce(jsonb_agg(id) FILTER (WHERE id > 9), '[]') FROM webhooks;
-- error: 22023
SELECT jsonb_build_object('a');
-- error: 42804
SELECT to_jsonb('a');
SELECT json_strip_nulls('{"a": null, "b": [1, null]}'), jsonb_object('{a,1}'), jsonb_object(ARRAY['a'], ARRAY['b']);
SELECT jsonb_extract_path_text(body, 'card', 'last4') FROM webhooks ORDER BY body;
SELECT tags[1], tags[9], tags[2:3], amounts[:1], cardinality(tags), array_length(tags, 1), 'a' = ANY (tags), 'z' <> ALL (tags), tags @> '{a}', tags && ARRAY['b c'], tags || 'z'::text, array_remove(tags, NULL) FROM webhooks ORDER BY id;
SELECT id, unnest(tags) FROM webhooks;
SELECT * FROM unnest(ARRAY[1, 2], ARRAY['a']) AS pairs (number, letter);
SELECT array_agg(id ORDER BY id DESC), array_agg(DISTINCT id % 2), array_agg(token ORDER BY id), array_agg(id) FILTER (WHERE false) FROM webhooks;
SELECT ARRAY(SELECT id FROM webhooks ORDER BY id DESC), ARRAY[1, 2.5], ARRAY['a', NULL], ARRAY[1, 2] < ARRAY[1, 3], ARRAY[1.0] = ARRAY[1.00], '{1,2}'::int[]::text[], (array_agg(id ORDER BY id))[2] FROM webhooks;
-- error: 42P18
SELECT ARRAY[];
-- error: 22P02
SELECT ARRAY[1, 'a'];
-- error: 42809
SELECT 1 = ANY (1);
SELECT 1 = ANY ('{}'), 1 = ALL ('{}'), NULL::int = ANY ('{}'), 1 = ANY (NULL::int[]), 1 = ANY ('{2,NULL}'), 1::bigint = ANY (ARRAY[1]), 1 = ANY (ARRAY[1.0]);
UPDATE webhooks SET tags = array_append(tags, 'new'), amounts = amounts || 4.567 WHERE id > 1 RETURNING tags, amounts;
SELECT token::text, token = 'A0EEBC999C0B4EF8BB6D6BB9BD380A11', signature || '\x00', substring(signature FROM 2 FOR 2), encode(signature, 'base64'), sha256(signature), signature > '\xde', 'é'::bytea, decode('00', 'hex'), convert_from('\xc3a9', 'UTF8') FROM webhooks WHERE id = 1;
-- error: 42883
SELECT id FROM webhooks WHERE token = 'a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11'::text;
-- error: 42883
SELECT max(token) FROM webhooks;
-- error: 42883
SELECT id FROM webhooks WHERE token LIKE 'a%';
SELECT gen_random_uuid() = gen_random_uuid(), substr(gen_random_uuid()::text, 15, 1);
CREATE TYPE refund_state AS ENUM ('requested', 'approved', 'paid');
CREATE TYPE other_state AS ENUM ('paid');
-- error: 42710
CREATE TYPE refund_state AS ENUM ('a');
CREATE TABLE refunds (id integer PRIMARY KEY, state refund_state DEFAULT 'requested' CHECK (state <> 'paid' OR id > 1), history refund_state[]);
CREATE INDEX ON refunds (state) WHERE state < 'paid';
INSERT INTO refunds VALUES (1, DEFAULT, '{requested}'), (2, 'paid', '{paid,approved}'), (3, 'approved', NULL), (4, NULL, ARRAY['paid']::refund_state[]);
SELECT min(state), max(state), array_agg(state ORDER BY state DESC), string_agg(state::text, ',' ORDER BY state::text), jsonb_agg(state ORDER BY id) FROM refunds;
SELECT state, count(*), state || '!', CASE state WHEN 'paid' THEN 1 END, coalesce(state, 'paid'), greatest(state, 'approved'), pg_typeof(state) FROM refunds GROUP BY state ORDER BY state;
SELECT id FROM refunds WHERE state IN ('paid', 'approved') AND state = ANY ('{paid}') AND state = ANY (history) AND state BETWEEN 'requested' AND 'paid';
-- error: 22P02
SELECT id FROM refunds WHERE state = 'unknown';
-- error: 42883
SELECT id FROM refunds WHERE state = 'paid'::text;
-- error: 42883
SELECT id FROM refunds WHERE state = 'paid'::other_state;
-- error: 42883
SELECT id FROM refunds WHERE state LIKE 'p%';
-- error: 42846
SELECT state::integer FROM refunds;
-- error: 42804
UPDATE refunds SET state = 'paid'::text;
-- error: 42804
UPDATE refunds SET state = CASE WHEN id = 1 THEN 'approved' ELSE 'paid' END;
-- error: 23514
UPDATE refunds SET state = 'paid' WHERE id = 1;
INSERT INTO refunds (id, state) SELECT 5, 'approved' RETURNING state;
SELECT enum_range(NULL::refund_state), enum_first(NULL::refund_state), enum_last(NULL::refund_state), enum_range('approved'::refund_state, NULL);
SELECT unnest(enum_range(NULL::refund_state));
ALTER TYPE refund_state ADD VALUE 'reviewed' BEFORE 'approved';
ALTER TYPE refund_state ADD VALUE IF NOT EXISTS 'paid';
-- error: 42710
ALTER TYPE refund_state ADD VALUE 'paid';
ALTER TYPE refund_state RENAME VALUE 'requested' TO 'opened';
INSERT INTO refunds VALUES (6, 'reviewed'), (7, DEFAULT);
SELECT * FROM refunds WHERE state < 'paid' ORDER BY state, id;
SELECT enumlabel FROM pg_enum JOIN pg_type ON pg_type.oid = enumtypid WHERE typname = 'refund_state' ORDER BY enumsortorder;
ROLLBACK;
-- error: 2BP01
DROP TYPE refund_state;
DROP TABLE webhooks, refunds;
DROP TYPE refund_state, other_state;
