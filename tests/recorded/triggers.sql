-- schema
CREATE TABLE log (id serial, event text);
CREATE FUNCTION log_event() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    INSERT INTO log (event) VALUES (concat(tg_name, ':', left(tg_op, 1), OLD, NEW));
    RETURN coalesce(NEW, OLD); END $$;
CREATE TABLE parent (id int PRIMARY KEY, size int);
CREATE TABLE child (id int REFERENCES parent ON DELETE CASCADE ON UPDATE CASCADE);
INSERT INTO parent VALUES (1, 0), (2, 0);
INSERT INTO child VALUES (1), (2);
CREATE TRIGGER start BEFORE INSERT OR UPDATE OR DELETE OR TRUNCATE ON parent EXECUTE FUNCTION log_event();
CREATE TRIGGER before BEFORE INSERT OR UPDATE OR DELETE ON parent FOR EACH ROW EXECUTE FUNCTION log_event();
CREATE TRIGGER "After" AFTER DELETE ON parent FOR EACH ROW EXECUTE FUNCTION log_event();
CREATE TRIGGER after AFTER INSERT OR UPDATE OR DELETE ON parent FOR EACH ROW EXECUTE FUNCTION log_event();
CREATE TRIGGER resized AFTER UPDATE OF size ON parent FOR EACH ROW WHEN (NEW.id = 2) EXECUTE FUNCTION log_event();
CREATE TRIGGER finish AFTER INSERT OR UPDATE OR DELETE OR TRUNCATE ON parent EXECUTE FUNCTION log_event();
CREATE TRIGGER child_start BEFORE UPDATE OR DELETE OR TRUNCATE ON child EXECUTE FUNCTION log_event();
CREATE TRIGGER child_row AFTER INSERT OR UPDATE OR DELETE ON child FOR EACH ROW EXECUTE FUNCTION log_event();
CREATE TRIGGER child_finish AFTER INSERT OR UPDATE OR DELETE OR TRUNCATE ON child EXECUTE FUNCTION log_event();

-- check
SELECT event FROM log ORDER BY id;

DELETE FROM parent;
-- => start:D before:D(1,0) before:D(2,0) After:D(1,0) child_start:D after:D(1,0) After:D(2,0) after:D(2,0) finish:D child_row:D(1) child_row:D(2) child_finish:D

UPDATE parent SET id = id + 10;
-- => start:U before:U(1,0)(11,0) before:U(2,0)(12,0) child_start:U after:U(1,0)(11,0) after:U(2,0)(12,0) finish:U child_row:U(1)(11) child_row:U(2)(12) child_finish:U

UPDATE parent SET size = size + 1 WHERE id = 2;
-- => start:U before:U(2,0)(2,1) after:U(2,0)(2,1) resized:U(2,0)(2,1) finish:U

UPDATE parent SET size = 1 WHERE false;
-- => start:U finish:U

TRUNCATE parent CASCADE;
-- => start:T child_start:T finish:T child_finish:T

INSERT INTO parent VALUES (3, 0), (2, 0) ON CONFLICT (id) DO UPDATE SET size = 5;
-- => start:I start:U before:I(3,0) before:I(2,0) before:U(2,0)(2,5) after:I(3,0) after:U(2,0)(2,5) resized:U(2,0)(2,5) finish:U finish:I

WITH added AS (INSERT INTO parent VALUES (3, 0), (4, 0) RETURNING id) INSERT INTO child TABLE added;
-- => start:I before:I(3,0) before:I(4,0) after:I(3,0) child_row:I(3) after:I(4,0) child_row:I(4) finish:I child_finish:I

WITH first AS (INSERT INTO parent VALUES (3, 0)), second AS (INSERT INTO parent VALUES (4, 0))
    INSERT INTO child VALUES (3);
-- => start:I before:I(4,0) before:I(3,0) child_row:I(3) child_finish:I after:I(4,0) after:I(3,0) finish:I

MERGE INTO parent USING generate_series(1, 3) AS number ON id = number
    WHEN MATCHED AND id = 1 THEN UPDATE SET size = 1
    WHEN MATCHED AND id = 2 THEN UPDATE SET id = 5
    WHEN MATCHED THEN DELETE
    WHEN NOT MATCHED THEN INSERT VALUES (number, 0);
-- => start:I start:U start:D before:U(1,0)(1,1) before:U(2,0)(5,0) before:I(3,0) after:U(1,0)(1,1) child_start:U after:U(2,0)(5,0) after:I(3,0) finish:D finish:U finish:I child_row:U(2)(5) child_finish:U

-- schema
CREATE TABLE item (id int PRIMARY KEY, size int);
INSERT INTO item VALUES (1, 0), (2, 0);
CREATE TABLE log (id serial, size bigint);
CREATE FUNCTION run_argument() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    IF pg_trigger_depth() = 1 THEN EXECUTE tg_argv[0] USING coalesce(NEW.id, OLD.id); END IF;
    IF tg_nargs > 1 THEN RETURN NULL; END IF;
    RETURN coalesce(NEW, OLD); END $$;
CREATE FUNCTION grow_item(int) RETURNS int LANGUAGE sql
    AS 'UPDATE item SET size = size + 1 WHERE id = $1 RETURNING size';

-- check
SELECT ARRAY(SELECT id || ':' || size FROM item ORDER BY id), ARRAY(SELECT size FROM log ORDER BY id);

-- A statement cannot change a row that its function or trigger has changed.
UPDATE item SET size = grow_item(id);
-- => ERROR 27000
UPDATE item SET size = 5 RETURNING grow_item(2);
-- => ERROR 27000
DELETE FROM item WHERE grow_item(id) > 0;
-- => ERROR 27000
MERGE INTO item USING (VALUES (1)) AS source (id) ON item.id = source.id
    WHEN MATCHED THEN UPDATE SET size = grow_item(1);
-- => ERROR 27000
UPDATE item SET size = 5 FROM generate_series(1, 2) RETURNING grow_item(id);
-- => {1:6,2:6},{}

CREATE TRIGGER run BEFORE DELETE ON item FOR EACH ROW
    EXECUTE FUNCTION run_argument('UPDATE item SET size = -1 WHERE id = $1');
DELETE FROM item;
-- => ERROR 27000

-- A trigger replaces a deletion with an update.
CREATE TRIGGER run BEFORE DELETE ON item FOR EACH ROW
    EXECUTE FUNCTION run_argument('UPDATE item SET size = -1 WHERE id = $1', 'skip');
DELETE FROM item;
-- => {1:-1,2:-1},{}

CREATE TRIGGER run BEFORE UPDATE ON item FOR EACH ROW
    EXECUTE FUNCTION run_argument('INSERT INTO item VALUES ($1 + 10, 0)');
UPDATE item SET size = 1;
-- => {1:1,2:1,11:0,12:0},{}

CREATE TRIGGER run BEFORE UPDATE ON item EXECUTE FUNCTION run_argument('INSERT INTO item VALUES (3, 0)');
UPDATE item SET size = 1;
-- => {1:1,2:1,3:0},{}

CREATE TRIGGER run AFTER UPDATE ON item FOR EACH ROW EXECUTE FUNCTION run_argument('SELECT grow_item(2)');
UPDATE item SET size = 10;
-- => {1:10,2:12},{}

-- A BEFORE trigger sees the earlier rows, and an AFTER trigger all of them.
CREATE TRIGGER first BEFORE INSERT ON item FOR EACH ROW
    EXECUTE FUNCTION run_argument('INSERT INTO log (size) SELECT count(*) FROM item');
CREATE TRIGGER second AFTER INSERT ON item FOR EACH ROW
    EXECUTE FUNCTION run_argument('INSERT INTO log (size) SELECT count(*) FROM item');
INSERT INTO item SELECT id + 2, (SELECT count(*) FROM item AS other WHERE other.id >= item.id) FROM item;
-- => {1:0,2:0,3:2,4:1},{2,3,4,4}

-- A stable trigger function has the snapshot of its statement.
CREATE FUNCTION check_count() RETURNS trigger STABLE LANGUAGE plpgsql AS $$ BEGIN
    ASSERT (SELECT count(*) FROM item) = 2; RETURN NEW; END $$;
CREATE TRIGGER first BEFORE INSERT ON item FOR EACH ROW EXECUTE FUNCTION check_count();
CREATE TRIGGER second AFTER INSERT ON item FOR EACH ROW EXECUTE FUNCTION check_count();
INSERT INTO item VALUES (3, 0), (4, 0);
-- => {1:0,2:0,3:0,4:0},{}

-- A deferred trigger writes rows, whose own deferred triggers also fire before the commit.
CREATE FUNCTION add_successor() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    INSERT INTO log (size) VALUES (NEW.id);
    INSERT INTO item SELECT NEW.id + 1, NEW.size - 1 WHERE NEW.size > 0; RETURN NULL; END $$;
CREATE CONSTRAINT TRIGGER successor AFTER INSERT ON item INITIALLY DEFERRED
    FOR EACH ROW EXECUTE FUNCTION add_successor();
INSERT INTO item VALUES (10, 2), (20, 1);
-- => {1:0,2:0,10:2,20:1},{}
SELECT;
-- => {1:0,2:0,10:2,11:1,12:0,20:1,21:0},{10,20,11,21,12}
INSERT INTO item VALUES (30, 2), (40, 1); SET CONSTRAINTS successor IMMEDIATE;
-- => {1:0,2:0,10:2,11:1,12:0,20:1,21:0,30:2,31:1,32:0,40:1,41:0},{10,20,11,21,12,30,31,32,40,41}

-- The deferred events of a statement precede those of its AFTER triggers.
CREATE CONSTRAINT TRIGGER second AFTER INSERT ON item INITIALLY DEFERRED FOR EACH ROW
    EXECUTE FUNCTION run_argument('INSERT INTO log (size) VALUES ($1)');
CREATE TRIGGER first AFTER INSERT ON item FOR EACH ROW
    EXECUTE FUNCTION run_argument('INSERT INTO item VALUES ($1 + 10, 0)');
INSERT INTO item VALUES (3, 0), (4, 0);
-- => {1:0,2:0,3:0,4:0,13:0,14:0},{}
DO $$ BEGIN FOR id IN 5..7 LOOP BEGIN
    INSERT INTO item VALUES (id, 0); PERFORM 1 / (id - 6);
    EXCEPTION WHEN division_by_zero THEN NULL; END; END LOOP; END $$;
-- => {1:0,2:0,3:0,4:0,5:0,7:0,13:0,14:0,15:0,17:0},{3,4,13,14}
INSERT INTO item VALUES (8, 0); TRUNCATE item;
-- => ERROR 55006
SELECT;
-- => {1:0,2:0,3:0,4:0,5:0,7:0,13:0,14:0,15:0,17:0},{3,4,13,14,5,15,7,17}
