-- kind: constraint
CREATE TABLE p (id int PRIMARY KEY, code text UNIQUE, a int, b int, n numeric UNIQUE, c char(3) UNIQUE, UNIQUE (a, b));
CREATE TABLE keyless (id int);
-- error: 42P01
CREATE TABLE c (x int REFERENCES missing);
-- error: 42704
CREATE TABLE c (x int REFERENCES keyless);
-- error: 42830
CREATE TABLE c (x int REFERENCES p (a));
-- error: 42703
CREATE TABLE c (x int REFERENCES p (missing));
-- error: 42703
CREATE TABLE c (x int, FOREIGN KEY (missing) REFERENCES p);
-- error: 42804
CREATE TABLE c (x text REFERENCES p);
-- error: 42804
CREATE TABLE c (x numeric REFERENCES p);
-- error: 42830
CREATE TABLE c (x int REFERENCES p (a, b));
-- error: 42830
CREATE TABLE c (x int, y int, FOREIGN KEY (x, y) REFERENCES p (a, a));
-- error: 42809
CREATE TABLE c (x int REFERENCES p_pkey);
-- error: 42601
CREATE TABLE c (x int REFERENCES p NOT DEFERRABLE INITIALLY DEFERRED);
INSERT INTO p VALUES (1, 'a', 1, 2, 1.0, 'ab'), (2, 'b', 3, 4, 2.5, 'cd');
CREATE TABLE c (x bigint, code varchar(3), a int, b int, n int, t text);
INSERT INTO c VALUES (1, 'a', 1, NULL, 1, 'ab '), (9, NULL, 2, 1, NULL, NULL);
-- error: 23503
ALTER TABLE c ADD FOREIGN KEY (x) REFERENCES p;
ALTER TABLE c ADD FOREIGN KEY (x) REFERENCES p NOT VALID;
-- error: 23503
INSERT INTO c (x) VALUES (8);
UPDATE c SET t = NULL WHERE x = 9;
-- error: 23503
ALTER TABLE c VALIDATE CONSTRAINT c_x_fkey;
ALTER TABLE c ADD FOREIGN KEY (code) REFERENCES p (code) ON UPDATE CASCADE ON DELETE SET NULL, ADD FOREIGN KEY (n) REFERENCES p (n), ADD FOREIGN KEY (t) REFERENCES p (c);
-- error: 23503
ALTER TABLE c ADD FOREIGN KEY (a, b) REFERENCES p (b, a) MATCH FULL;
ALTER TABLE c ADD FOREIGN KEY (a, b) REFERENCES p (b, a);
-- error: 23503
INSERT INTO c (a, b) VALUES (1, 2);
INSERT INTO c (a, b, n, t) VALUES (4, 3, 1, 'cd');
-- error: 23503
INSERT INTO c (n) VALUES (2);
-- error: 22001
UPDATE p SET code = 'long code' WHERE id = 1;
UPDATE p SET code = 'z' WHERE id = 1;
SELECT * FROM c ORDER BY x;
SELECT conname, confupdtype, confdeltype, confmatchtype, confrelid::regclass, conindid::regclass, pg_get_constraintdef(oid) FROM pg_constraint WHERE conrelid = 'c'::regclass ORDER BY 1;
-- error: 42804
ALTER TABLE c ALTER x TYPE text;
-- error: 42804
ALTER TABLE p ALTER code TYPE int USING length(code) + id;
-- error: 23503
ALTER TABLE p ALTER code TYPE text USING code || '!';
ALTER TABLE p ALTER id TYPE bigint;
-- error: 2BP01
ALTER TABLE p DROP CONSTRAINT p_pkey;
-- error: 2BP01
ALTER TABLE p DROP code;
-- error: 2BP01
DROP INDEX p_code_key;
-- error: 0A000
TRUNCATE p;
ALTER TABLE p DROP code CASCADE;
ALTER TABLE p DROP CONSTRAINT p_pkey CASCADE;
INSERT INTO c (x, code) VALUES (77, 'new');
TRUNCATE p CASCADE;
SELECT count(*) FROM c;
TRUNCATE p, c;
-- error: 2BP01
DROP TABLE p;
DROP TABLE p CASCADE;
SELECT count(*) FROM pg_constraint WHERE conrelid = 'c'::regclass;
CREATE TABLE p (id int);
CREATE UNIQUE INDEX p_partial ON p (id) WHERE id > 0;
-- error: 42830
CREATE TABLE d (id int REFERENCES p (id));
CREATE UNIQUE INDEX p_index ON p (id);
CREATE TABLE d (id int REFERENCES p (id));
-- error: 2BP01
DROP INDEX p_index;
ALTER TABLE d ALTER CONSTRAINT d_id_fkey DEFERRABLE INITIALLY DEFERRED;
BEGIN;
INSERT INTO d VALUES (1);
-- error: 55006
ALTER TABLE d ADD b int;
ROLLBACK;
BEGIN;
INSERT INTO d VALUES (1);
ALTER TABLE d RENAME id TO parent_id;
ALTER TABLE d RENAME CONSTRAINT d_id_fkey TO renamed;
-- error: 23503
SET CONSTRAINTS renamed IMMEDIATE;
ROLLBACK;
BEGIN;
INSERT INTO d VALUES (1);
-- error: 55006
DROP TABLE d;
ROLLBACK;
BEGIN;
INSERT INTO d VALUES (1);
ALTER TABLE p ADD b int;
INSERT INTO p VALUES (1);
COMMIT;
BEGIN;
DELETE FROM p;
-- error: 55006
TRUNCATE p, d;
ROLLBACK;
BEGIN;
INSERT INTO d VALUES (1);
SET CONSTRAINTS d_id_fkey IMMEDIATE;
ALTER TABLE d DROP CONSTRAINT d_id_fkey;
ROLLBACK;
ALTER TABLE p RENAME TO parent;
ALTER TABLE parent RENAME id TO key;
SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conname = 'd_id_fkey';
-- error: 23503
DELETE FROM parent;
DROP TABLE parent, d;
CREATE TABLE tree (id int PRIMARY KEY, parent_id int REFERENCES tree ON DELETE CASCADE);
INSERT INTO tree VALUES (2, 1), (1, NULL), (3, 2);
TRUNCATE tree;
DROP TABLE tree;
