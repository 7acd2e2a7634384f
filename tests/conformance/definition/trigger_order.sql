-- The order of triggers, foreign keys, domain checks and the clauses of MERGE.
CREATE TABLE log (id serial, event text);
CREATE FUNCTION log_event() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    INSERT INTO log (event) VALUES (concat_ws(' ', tg_name, tg_table_name, tg_op, OLD, NEW, (SELECT count(*) FROM child))); RETURN coalesce(NEW, OLD); END $$;
CREATE FUNCTION take_log() RETURNS SETOF text LANGUAGE sql AS
    'WITH events AS (DELETE FROM log RETURNING *) SELECT event FROM events ORDER BY id';
CREATE TABLE parent (id int PRIMARY KEY);
CREATE TABLE child (id int PRIMARY KEY, parent_id int REFERENCES parent ON DELETE CASCADE ON UPDATE CASCADE, previous_id int REFERENCES child ON DELETE CASCADE);

-- kind: cascades
INSERT INTO parent VALUES (1), (2), (3), (4);
INSERT INTO child VALUES (1, 1, NULL), (2, 2, NULL), (3, 3, 1), (4, 3, 3), (5, 3, 2), (6, 4, NULL);
CREATE TRIGGER "Early" AFTER UPDATE OR DELETE ON parent FOR EACH ROW EXECUTE FUNCTION log_event();
CREATE TRIGGER late AFTER UPDATE OR DELETE ON parent FOR EACH ROW EXECUTE FUNCTION log_event();
CREATE TRIGGER after_statement AFTER UPDATE OR DELETE ON parent EXECUTE FUNCTION log_event();
CREATE TRIGGER late AFTER UPDATE OR DELETE ON child FOR EACH ROW EXECUTE FUNCTION log_event();
CREATE TRIGGER after_statement AFTER UPDATE OR DELETE ON child EXECUTE FUNCTION log_event();
UPDATE parent SET id = id + 10 WHERE id <= 2;
SELECT * FROM take_log() WITH ORDINALITY ORDER BY 2;
DELETE FROM parent WHERE id > 10;
SELECT * FROM take_log() WITH ORDINALITY ORDER BY 2;
INSERT INTO child VALUES (7, 3, 6), (8, 3, 7);
DELETE FROM child WHERE id = 6;
SELECT * FROM take_log() WITH ORDINALITY ORDER BY 2;
CREATE TABLE grandchild (id int, child_id int REFERENCES child ON DELETE CASCADE, parent_id int REFERENCES parent ON DELETE CASCADE);
CREATE TRIGGER after_statement AFTER DELETE ON grandchild EXECUTE FUNCTION log_event();
CREATE TABLE detail (id int PRIMARY KEY, child_id int REFERENCES child ON DELETE CASCADE);
ALTER TABLE grandchild ADD detail_id int REFERENCES detail ON DELETE CASCADE;
INSERT INTO child VALUES (1, 3, NULL);
INSERT INTO detail VALUES (1, 1);
INSERT INTO grandchild VALUES (1, 1, NULL, NULL), (2, NULL, 3, NULL), (3, NULL, NULL, 1);
DELETE FROM parent;
SELECT * FROM take_log() WITH ORDINALITY ORDER BY 2;

-- kind: key_checks
CREATE TABLE account (id int PRIMARY KEY);
CREATE TABLE entry (account_id int REFERENCES account);
CREATE FUNCTION open_account() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO account VALUES (NEW.account_id); RETURN NULL; END';
CREATE TRIGGER open_account AFTER INSERT ON entry FOR EACH ROW EXECUTE FUNCTION open_account();
-- error: 23503
INSERT INTO entry VALUES (1);
CREATE TRIGGER "Open account" AFTER INSERT ON entry FOR EACH ROW EXECUTE FUNCTION open_account();
DROP TRIGGER open_account ON entry;
INSERT INTO entry VALUES (1), (2);

-- kind: domains
CREATE DOMAIN positive AS int CHECK (VALUE > 0);
CREATE DOMAIN required AS int NOT NULL;
CREATE TABLE fee (amount positive, doubled required GENERATED ALWAYS AS (amount * 2) STORED);
CREATE FUNCTION set_amount() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.amount := 1; RETURN NEW; END';
CREATE TRIGGER set_amount BEFORE INSERT OR UPDATE ON fee FOR EACH ROW EXECUTE FUNCTION set_amount();
INSERT INTO fee VALUES (5) RETURNING *;
-- error: 23514
INSERT INTO fee VALUES (-5);
-- error: 23514
UPDATE fee SET amount = -5;

-- kind: merge
CREATE TABLE seat (id int PRIMARY KEY, number int UNIQUE, ticket serial);
INSERT INTO seat VALUES (1, 1), (3, 3), (5, 5);
MERGE INTO seat USING (VALUES (1, 0), (2, 1), (3, 9), (4, 3), (6, 6), (8, 8)) AS source (id, number) ON seat.id = source.id
    WHEN NOT MATCHED AND source.id = 6 THEN INSERT VALUES (source.id, -source.number)
    WHEN NOT MATCHED THEN INSERT VALUES (source.id, source.number)
    WHEN MATCHED AND source.number = 0 THEN DELETE
    WHEN MATCHED THEN UPDATE SET number = source.number;
SELECT * FROM seat ORDER BY id;
CREATE TRIGGER late AFTER INSERT OR UPDATE ON seat FOR EACH ROW EXECUTE FUNCTION log_event();
MERGE INTO seat USING generate_series(1, 3) AS source (id) ON seat.id = source.id
    WHEN MATCHED THEN UPDATE SET ticket = 0 WHEN NOT MATCHED THEN INSERT VALUES (source.id);
SELECT * FROM take_log() WITH ORDINALITY ORDER BY 2;
CREATE TABLE request (id int);
INSERT INTO request VALUES (20), (21), (22);
WITH taken AS (DELETE FROM request RETURNING id) MERGE INTO seat USING taken ON seat.id = taken.id
    WHEN NOT MATCHED AND taken.id > 20 THEN INSERT VALUES (taken.id);
SELECT * FROM seat ORDER BY id;
