-- Names that a variable, a label, a table, an alias and a common table share.
CREATE TABLE invoice (id int PRIMARY KEY, status text);
INSERT INTO invoice SELECT id, 'open' FROM generate_series(1, 5) AS id;
CREATE TABLE archived AS SELECT * FROM invoice WHERE id <= 2;

-- kind: variables
-- error: 42702
DO $$ DECLARE invoice invoice%ROWTYPE; BEGIN SELECT * INTO invoice FROM invoice WHERE id = 2; UPDATE invoice SET status = 'paid' WHERE id = invoice.id; END $$;
-- error: 42702
DO $$ DECLARE i record; BEGIN FOR i IN SELECT 0 AS id LOOP DELETE FROM invoice AS i WHERE id = i.id; END LOOP; END $$;
-- error: 42702
DO $$ DECLARE invoice invoice%ROWTYPE; BEGIN INSERT INTO archived SELECT invoice.* FROM invoice; END $$;
-- error: 42702
DO $$ DECLARE status invoice%ROWTYPE; BEGIN PERFORM status FROM invoice; END $$;
DO $$ #variable_conflict use_variable
    DECLARE invoice invoice%ROWTYPE; BEGIN SELECT * INTO invoice FROM invoice WHERE id = 2; UPDATE invoice SET status = 'paid' WHERE id = invoice.id; END $$;
CREATE FUNCTION invoice(status text) RETURNS void LANGUAGE plpgsql AS $$ #variable_conflict use_variable
    BEGIN UPDATE invoice SET status = invoice.status WHERE id = 3; END $$;
SELECT invoice('void'::text);
DO $$ <<settle>> DECLARE entry invoice := ROW(4, 'late'::text); BEGIN UPDATE invoice entry SET status = settle.entry.status WHERE id = settle.entry.id; END $$;
SELECT * FROM invoice ORDER BY id;
CREATE FUNCTION format_invoice(entry text) RETURNS json LANGUAGE sql AS 'SELECT to_json(entry) FROM invoice AS entry WHERE id = 1';
SELECT format_invoice('argument');

-- kind: schemas
SELECT count(*) FROM public.invoice WHERE EXISTS (SELECT FROM archived AS invoice WHERE invoice.id = public.invoice.id);
WITH invoice AS (SELECT 1 AS id) DELETE FROM public.invoice WHERE EXISTS (SELECT FROM invoice WHERE invoice.id = public.invoice.id) RETURNING id;
-- error: 42P01
SELECT public.invoice.id FROM invoice AS invoice;
SELECT pg_catalog.pg_class.relname FROM pg_class WHERE pg_catalog.pg_class.relname = 'invoice';
CREATE VIEW settled AS SELECT public.invoice.id FROM invoice WHERE EXISTS (SELECT FROM archived AS invoice WHERE invoice.id = public.invoice.id);
ALTER TABLE invoice RENAME TO bill;
SELECT * FROM settled ORDER BY id;


-- kind: functions
CREATE SCHEMA tenant;
CREATE FUNCTION tenant.pick(VARIADIC ids int[]) RETURNS text LANGUAGE sql RETURN 'tenant';
CREATE FUNCTION tenant.pick(code text, scale int DEFAULT 2) RETURNS text LANGUAGE sql RETURN 'tenant';
CREATE FUNCTION public.pick(id int) RETURNS text LANGUAGE sql RETURN 'public';
CREATE FUNCTION public.pick(code text) RETURNS text LANGUAGE sql RETURN 'public';
CREATE FUNCTION call_pick() RETURNS text LANGUAGE sql SET search_path = tenant RETURN pick(1);
SET search_path = tenant, public;
SELECT pick(1), pick('a'::text), call_pick();
