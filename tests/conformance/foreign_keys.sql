-- kind: setup
DROP TABLE IF EXISTS key_children, key_parents, key_grandchildren, key_nodes, key_pairs, key_pair_users, key_left, key_right CASCADE;

-- kind: foreign_key
CREATE TABLE key_parents (id bigint PRIMARY KEY, code varchar(5) UNIQUE, amount numeric UNIQUE);
CREATE TABLE key_children (id integer PRIMARY KEY, cascading integer REFERENCES key_parents ON DELETE CASCADE ON UPDATE CASCADE, nulling text REFERENCES key_parents (code) ON DELETE SET NULL ON UPDATE SET NULL, defaulting bigint DEFAULT 1 REFERENCES key_parents ON DELETE SET DEFAULT, restricting integer REFERENCES key_parents (amount) ON DELETE RESTRICT ON UPDATE RESTRICT);
CREATE TABLE key_grandchildren (child_id integer NOT NULL REFERENCES key_children ON DELETE CASCADE, guard_id integer REFERENCES key_children);
INSERT INTO key_parents VALUES (1, 'a', 1.0), (2, 'b', 2.00), (3, 'c', 3.5), (4, 'd', NULL), (5, 'e', 5);
INSERT INTO key_children VALUES (1, 2, 'c', 4, NULL), (2, 2, NULL, NULL, NULL), (3, 3, 'b', 1, 5);
INSERT INTO key_grandchildren VALUES (1, NULL), (2, NULL), (3, 2);
-- error: 23503
INSERT INTO key_children VALUES (4, 9, 'z', 9, 9);
-- error: 23503
INSERT INTO key_children VALUES (4, 1, 'z', 9, 9);
-- error: 23503
INSERT INTO key_children VALUES (4, 1, 'a', 1, 3);
-- error: 23505
INSERT INTO key_children VALUES (4, 9, NULL, NULL, NULL), (1, NULL, NULL, NULL, NULL);
-- error: 23503
UPDATE key_children SET cascading = 9 WHERE id = 1;
UPDATE key_children SET cascading = cascading, nulling = 'c' WHERE id = 1;
UPDATE key_parents SET id = 20 WHERE id = 2;
-- error: 22003
UPDATE key_parents SET id = 3000000000 WHERE id = 20;
UPDATE key_parents SET code = 'cc' WHERE id = 3;
-- error: 23503
UPDATE key_parents SET id = 40 WHERE id = 4;
-- error: 23503
UPDATE key_parents SET amount = 6 WHERE id = 5;
UPDATE key_parents SET amount = 5, code = code WHERE id = 5;
-- error: 23503
UPDATE key_parents SET amount = 5.0 WHERE id = 5;
SELECT * FROM key_children ORDER BY id;
-- error: 23503
DELETE FROM key_parents WHERE id = 5;
-- error: 23503
DELETE FROM key_parents WHERE id = 20;
-- error: 23503
DELETE FROM key_parents WHERE id = 1;
DELETE FROM key_parents WHERE id = 4 RETURNING *;
UPDATE key_grandchildren SET guard_id = NULL;
DELETE FROM key_parents WHERE id = 20;
SELECT * FROM key_children ORDER BY id;
SELECT * FROM key_grandchildren;
-- error: 0A000
TRUNCATE key_parents;

-- kind: foreign_key
CREATE TABLE key_nodes (id integer PRIMARY KEY, parent_id integer REFERENCES key_nodes ON DELETE CASCADE ON UPDATE CASCADE, peer_id integer REFERENCES key_nodes);
INSERT INTO key_nodes VALUES (2, 1, 2), (1, NULL, 2);
INSERT INTO key_nodes SELECT n, n - 1 FROM generate_series(3, 1500) n;
DELETE FROM key_nodes WHERE id = 5;
UPDATE key_nodes SET id = id + 10, peer_id = peer_id + 10;
SELECT * FROM key_nodes ORDER BY id;
-- error: 23503
DELETE FROM key_nodes WHERE id = 12;
DELETE FROM key_nodes;

-- kind: foreign_key
CREATE TABLE key_pairs (a integer, b text, PRIMARY KEY (a, b));
CREATE TABLE key_pair_users (a integer, b text, c integer, d text, CONSTRAINT simple_key FOREIGN KEY (b, a) REFERENCES key_pairs (b, a) ON UPDATE CASCADE, CONSTRAINT full_key FOREIGN KEY (c, d) REFERENCES key_pairs MATCH FULL);
INSERT INTO key_pairs VALUES (1, 'x'), (2, 'y');
INSERT INTO key_pair_users VALUES (1, 'x', 2, 'y'), (9, NULL, NULL, NULL);
-- error: 23503
INSERT INTO key_pair_users VALUES (1, 'y', NULL, NULL);
-- error: 23503
INSERT INTO key_pair_users VALUES (NULL, NULL, 1, NULL);
UPDATE key_pairs SET b = 'z' WHERE a = 1;
-- error: 23502
UPDATE key_pairs SET b = NULL WHERE a = 1;
SELECT * FROM key_pair_users ORDER BY a;
WITH removed AS (DELETE FROM key_pairs WHERE a = 2 RETURNING *) INSERT INTO key_pairs SELECT * FROM removed;

-- kind: foreign_key
CREATE TABLE key_left (id integer PRIMARY KEY, right_id integer);
CREATE TABLE key_right (id integer PRIMARY KEY, left_id integer CONSTRAINT to_left REFERENCES key_left DEFERRABLE);
ALTER TABLE key_left ADD CONSTRAINT to_right FOREIGN KEY (right_id) REFERENCES key_right DEFERRABLE INITIALLY DEFERRED;
-- error: 23503
INSERT INTO key_left VALUES (1, 1);
BEGIN;
INSERT INTO key_left VALUES (1, 1);
INSERT INTO key_right VALUES (1, 1);
COMMIT;
BEGIN;
DELETE FROM key_right;
INSERT INTO key_right VALUES (1, 1);
INSERT INTO key_left VALUES (2, 7), (3, 8);
DELETE FROM key_left WHERE id = 2;
UPDATE key_left SET right_id = 1 WHERE id = 3;
SAVEPOINT attempt;
INSERT INTO key_left VALUES (4, 9);
ROLLBACK TO attempt;
COMMIT;
BEGIN;
DELETE FROM key_right;
-- error: 23503
COMMIT;
BEGIN;
-- error: 23503
INSERT INTO key_right VALUES (2, 9);
ROLLBACK;
BEGIN;
SET CONSTRAINTS to_left DEFERRED;
INSERT INTO key_right VALUES (2, 9);
SET CONSTRAINTS to_right IMMEDIATE;
-- error: 23503
SET CONSTRAINTS ALL IMMEDIATE;
ROLLBACK;
BEGIN;
SET CONSTRAINTS ALL IMMEDIATE;
-- error: 23503
INSERT INTO key_left VALUES (5, 9);
ROLLBACK;
BEGIN;
SAVEPOINT before_set;
SET CONSTRAINTS ALL IMMEDIATE;
ROLLBACK TO before_set;
INSERT INTO key_left VALUES (5, 9);
ROLLBACK;
-- error: 42704
SET CONSTRAINTS missing DEFERRED;
-- error: 42809
SET CONSTRAINTS key_left_pkey DEFERRED;
SELECT * FROM key_left ORDER BY id;

-- kind: replica_session
DROP TABLE IF EXISTS replica_children, replica_parents CASCADE;
CREATE TABLE replica_parents (id integer PRIMARY KEY);
CREATE TABLE replica_children (id integer REFERENCES replica_parents ON DELETE CASCADE, amount integer CHECK (amount > 0));
CREATE OR REPLACE FUNCTION replica_refuse() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RAISE 'fired'; END $$;
CREATE TRIGGER before_row BEFORE UPDATE ON replica_children FOR EACH ROW EXECUTE FUNCTION replica_refuse();
CREATE TRIGGER after_row AFTER UPDATE ON replica_children FOR EACH ROW EXECUTE FUNCTION replica_refuse();
CREATE TRIGGER per_statement AFTER UPDATE OR TRUNCATE ON replica_children EXECUTE FUNCTION replica_refuse();
INSERT INTO replica_parents VALUES (1);
SET session_replication_role = replica;
INSERT INTO replica_children VALUES (1, 1), (2, 2);
UPDATE replica_children SET amount = amount + 1;
DELETE FROM replica_parents;
SELECT * FROM replica_children ORDER BY id;
-- error: 23514
INSERT INTO replica_children VALUES (3, 0);
TRUNCATE replica_children;
SET session_replication_role = local;
-- error: 23503
INSERT INTO replica_children VALUES (1, 1);
-- error: P0001
UPDATE replica_children SET amount = 1;
RESET session_replication_role;
DROP TABLE replica_children, replica_parents;
DROP FUNCTION replica_refuse;
