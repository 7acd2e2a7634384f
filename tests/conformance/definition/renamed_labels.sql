-- A value that a running call holds follows the rename of its label.
CREATE TYPE status AS ENUM ('new', 'paid', 'void');
CREATE TYPE state AS (status status, history status[]);
CREATE TABLE orders (id int PRIMARY KEY, status status);
INSERT INTO orders VALUES (1, 'void'), (2, 'paid'), (3, 'paid'), (4, 'paid'), (5, 'new');
CREATE TABLE results (id serial, value text);
CREATE PROCEDURE swap_labels() LANGUAGE plpgsql AS $$ BEGIN ALTER TYPE status RENAME VALUE 'paid' TO 'other'; ALTER TYPE status RENAME VALUE 'void' TO 'paid'; ALTER TYPE status RENAME VALUE 'other' TO 'void'; END $$;

-- kind: variables
BEGIN;
DO $$ DECLARE kept status[] := ARRAY(SELECT DISTINCT status FROM orders WHERE id > 1); BEGIN ALTER TYPE status RENAME VALUE 'paid' TO 'settled'; DELETE FROM orders WHERE status <> ALL (kept); END $$;
SELECT id FROM orders ORDER BY id;
ROLLBACK;
BEGIN;
DO $$ DECLARE entry orders; saved state := ROW('paid', '{void,paid}'); BEGIN SELECT * INTO entry FROM orders WHERE id = 1; CALL swap_labels(); INSERT INTO results (value) VALUES (entry::text), (saved::text); END $$;
DO $$ DECLARE current status := 'new'; BEGIN BEGIN ALTER TYPE status RENAME VALUE 'new' TO 'open'; current := 'open'; RAISE EXCEPTION 'undo'; EXCEPTION WHEN raise_exception THEN INSERT INTO results (value) SELECT id FROM orders WHERE status = current; END; END $$;
SELECT value FROM results ORDER BY id;
ROLLBACK;
BEGIN;
CREATE FUNCTION rename_paid() RETURNS int LANGUAGE plpgsql AS $$ BEGIN ALTER TYPE status RENAME VALUE 'paid' TO 'settled'; RETURN 0; END $$;
DO $$ BEGIN EXECUTE 'DELETE FROM orders WHERE status <> $1 AND id > $2' USING 'paid'::status, rename_paid(); END $$;
SELECT id FROM orders ORDER BY id;
ROLLBACK;

-- kind: loops
BEGIN;
DO $$ DECLARE entry record; BEGIN FOR entry IN SELECT * FROM orders WHERE status = 'paid' LOOP CALL swap_labels(); INSERT INTO results (value) VALUES (entry::text); END LOOP; END $$;
DO $$ DECLARE current status; BEGIN FOREACH current IN ARRAY enum_range(NULL::status) LOOP EXECUTE format('ALTER TYPE status RENAME VALUE %L TO %L', current, upper(current::text)); INSERT INTO results (value) VALUES (current); END LOOP; END $$;
SELECT value FROM results ORDER BY id;
ROLLBACK;
