-- Domains and row types in queries, parameters and functions, and names under an empty search_path.
CREATE DOMAIN positive AS bigint CHECK (VALUE > 0);
CREATE DOMAIN currency AS varchar(3) NOT NULL CHECK (VALUE = upper(VALUE));
CREATE TABLE payment (id int PRIMARY KEY, amount positive, code currency DEFAULT 'EUR');
INSERT INTO payment VALUES (1, 5), (2, 7);
CREATE VIEW payment_view AS SELECT id, amount, amount::bigint AS plain, coalesce(amount, amount) AS merged FROM payment;
CREATE FUNCTION find_payment(key int) RETURNS payment LANGUAGE plpgsql AS
    $$ DECLARE found_row payment; BEGIN SELECT * INTO found_row FROM payment WHERE id = key; RETURN found_row; END $$;

-- kind: types
SELECT pg_typeof(amount), pg_typeof(amount + 0), pg_typeof(amount::bigint), pg_typeof(1::positive), pg_typeof(code) FROM payment WHERE id = 1;
SELECT pg_typeof(coalesce(amount, amount)), pg_typeof(coalesce(amount, 1)), pg_typeof(greatest(amount, amount)), pg_typeof(nullif(amount, 1)),
    pg_typeof(CASE WHEN id = 1 THEN amount END), pg_typeof(CASE WHEN id = 1 THEN amount ELSE amount END), pg_typeof((SELECT amount)),
    pg_typeof(lag(amount) OVER ()), pg_typeof(lag(amount, 1, 1) OVER ()), pg_typeof(first_value(code) OVER ()) FROM payment WHERE id = 1;
SELECT pg_typeof(min(amount)), pg_typeof(mode() WITHIN GROUP (ORDER BY amount)), pg_typeof(percentile_disc(0.5) WITHIN GROUP (ORDER BY amount)) FROM payment;
SELECT pg_typeof(amount), pg_typeof(plain), pg_typeof(merged) FROM payment_view WHERE id = 1;
SELECT DISTINCT pg_typeof(a), pg_typeof(b) FROM (SELECT amount, amount FROM payment UNION SELECT amount, 1 FROM payment) AS combined (a, b);
WITH amounts AS (SELECT amount FROM payment) SELECT DISTINCT pg_typeof(amount) FROM amounts JOIN payment USING (amount);
SELECT amount::bigint, count(*) FROM payment GROUP BY amount ORDER BY 1;
CREATE TABLE payment_copy AS SELECT amount, amount + 1 AS next FROM payment;
SELECT attrelid::regclass::text, attname, format_type(atttypid, atttypmod) FROM pg_attribute
    WHERE attrelid IN ('payment_view'::regclass, 'payment_copy'::regclass) AND attnum > 0 ORDER BY 1, 2;
-- error: 23514
INSERT INTO payment_copy VALUES (-1, 1);

-- kind: parameters
-- parameters: ["3", "9", "USD"]
INSERT INTO payment VALUES ($1, $2, $3) RETURNING *;
-- parameters: ["9"]
SELECT id FROM payment WHERE amount = $1;
-- parameters: ["9"]
SELECT $1::positive, pg_typeof($1);
-- error: 23514
-- parameters: ["-1"]
UPDATE payment SET amount = $1 WHERE false;
PREPARE set_amount AS UPDATE payment SET amount = $1 WHERE id = 3 RETURNING amount;
EXECUTE set_amount(4);
-- error: 23514
EXECUTE set_amount(-4);

-- kind: variables
-- error: 23514
DO $$ DECLARE entry payment; BEGIN entry.amount := -1; END $$;
-- error: 23514
DO $$ DECLARE entry payment%ROWTYPE; BEGIN SELECT 1, -1, 'EUR' INTO entry; END $$;
-- error: 23502
DO $$ DECLARE entry payment; BEGIN entry := ROW(1, 1, NULL); END $$;
-- error: 23514
DO $$ DECLARE entry record; BEGIN SELECT * INTO entry FROM payment; entry.amount := 0; END $$;
DO $$ DECLARE entry payment_view; BEGIN entry.plain := -1; entry.amount := 1; END $$;
-- error: 23514
DO $$ DECLARE entry payment_view; BEGIN entry.merged := -1; END $$;
-- error: 23514
DO $$ DECLARE total payment_view.amount%TYPE := -1; BEGIN END $$;
-- error: 23514
DO $$ DECLARE total payment.amount%TYPE := 1; BEGIN total := total - 1; END $$;
-- error: 23502
DO $$ DECLARE code currency; BEGIN END $$;
-- error: 22001
DO $$ DECLARE code currency := 'EURO'; BEGIN END $$;
-- error: 23502
DO $$ DECLARE code currency := 'EUR'; BEGIN SELECT payment.code INTO code FROM payment WHERE false; END $$;
DO $$ DECLARE entry payment; BEGIN SELECT * INTO entry FROM payment WHERE false; entry := find_payment(9); ASSERT entry IS NULL; END $$;

-- kind: functions
CREATE FUNCTION subtract(total positive, part positive DEFAULT 1) RETURNS positive LANGUAGE plpgsql AS 'BEGIN RETURN total - part; END';
CREATE FUNCTION halve(total positive) RETURNS positive LANGUAGE sql AS 'SELECT total / 2';
CREATE FUNCTION list_amounts() RETURNS TABLE (total positive) LANGUAGE plpgsql AS 'BEGIN RETURN QUERY SELECT amount FROM payment; END';
CREATE FUNCTION list_integers() RETURNS SETOF bigint LANGUAGE plpgsql AS 'BEGIN RETURN QUERY SELECT amount FROM payment; END';
SELECT subtract(amount), pg_typeof(subtract(3, 2)), halve(amount) FROM payment ORDER BY id;
-- error: 23514
SELECT subtract(1, 1);
-- error: 23514
SELECT subtract(1, -1);
-- error: 23514
SELECT halve(1);
SELECT total, pg_typeof(total) FROM list_amounts() ORDER BY 1;
-- error: 42804
SELECT list_integers();
-- parameters: ["4"]
SELECT halve($1);
SELECT pg_get_function_arguments(oid), pg_get_function_result(oid) FROM pg_proc WHERE proname = 'halve';
-- error: 2BP01
DROP DOMAIN positive;

-- kind: row_types
SELECT find_payment(1), pg_typeof(find_payment(1)), (find_payment(1)).amount, pg_typeof((find_payment(1)).amount);
SELECT payment, pg_typeof(payment) FROM payment WHERE id = 1;
SELECT entry, pg_typeof(entry) FROM find_payment(2) AS entry;
SELECT entry, pg_typeof(entry) FROM payment_view AS entry WHERE id = 1;
SELECT entry, pg_typeof(entry) FROM (SELECT * FROM payment WHERE id = 1) AS entry;
SELECT entry, (entry).id FROM (SELECT other AS entry FROM payment LEFT JOIN payment AS other ON other.id = payment.id + 2) AS joined ORDER BY 2;
DO $$ DECLARE entry record := find_payment(1); BEGIN ASSERT entry.amount = 5; END $$;
SELECT entry, entry IS NULL, entry IS NOT NULL, entry.* IS NULL, row_to_json(entry) FROM (SELECT 1 AS a, NULL::int AS a) AS entry;
SELECT ROW(entry.*) IS NULL FROM (SELECT NULL::int AS a, NULL::int AS a) AS entry;
CREATE TABLE note (id int);
INSERT INTO note VALUES (NULL);
CREATE VIEW note_document AS SELECT to_jsonb(note), note IS NULL AS is_empty FROM note;
ALTER TABLE note ADD COLUMN body text DEFAULT 'new';
SELECT * FROM note_document;

-- kind: search_path
CREATE TYPE status AS ENUM ('open');
CREATE FUNCTION count_pinned() RETURNS bigint LANGUAGE sql SET search_path = public, pg_temp AS 'SELECT count(*) FROM payment';
CREATE FUNCTION count_unpinned() RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM payment';
CREATE FUNCTION count_hidden() RETURNS bigint LANGUAGE plpgsql SET search_path = '' AS 'BEGIN RETURN (SELECT count(*) FROM payment); END';
SELECT pg_get_functiondef(oid) FROM pg_proc WHERE proname IN ('count_pinned', 'count_hidden') ORDER BY proname;
SET search_path = '';
SELECT public.count_pinned(), 'open'::public.status, 1::public.positive, current_schema, current_schemas(true), 'public.payment'::regclass IS NULL;
CREATE TABLE public.refund (id serial PRIMARY KEY, key int GENERATED ALWAYS AS IDENTITY, payment_id int REFERENCES public.payment, state public.status DEFAULT 'open'::public.status, total public.positive CHECK (total < public.count_pinned()));
INSERT INTO public.refund (payment_id, total) VALUES (1, 1) RETURNING *;
ALTER TABLE public.refund ADD COLUMN fee public.positive DEFAULT 1;
ALTER TABLE public.refund ADD CHECK (state = 'open');
CREATE INDEX ON public.refund (id) WHERE state = 'open';
ALTER TABLE public.refund ALTER COLUMN payment_id TYPE bigint;
RESET search_path;

-- kind: base_type_casts
CREATE TABLE quota (amount positive);
CREATE UNIQUE INDEX ON quota ((amount::bigint + 1));
INSERT INTO quota VALUES (1), (1) ON CONFLICT ((amount::bigint + 1)) DO NOTHING;
SELECT CASE WHEN true THEN find_payment(1) END;
-- error: 42804
WITH RECURSIVE steps (step) AS (SELECT amount FROM quota UNION ALL SELECT step + 1 FROM steps WHERE step < 3) SELECT * FROM steps;

-- kind: added_domain_checks
CREATE DOMAIN quantity AS int;
CREATE TABLE order_lines (value text, ordered quantity);
INSERT INTO order_lines VALUES ('a', 0), ('b', NULL), ('c', 5);
-- error: 23514
ALTER DOMAIN quantity ADD CHECK (VALUE > 0);
ALTER DOMAIN quantity ADD CHECK (VALUE > 0) NOT VALID;
ALTER DOMAIN quantity ADD CONSTRAINT small CHECK (VALUE < 10);
-- error: 23514
INSERT INTO order_lines VALUES ('d', 0);
SELECT conname, pg_get_constraintdef(oid) FROM pg_constraint WHERE contypid = 'quantity'::regtype ORDER BY 1;
