-- errors: full

-- schema
CREATE DOMAIN positive AS int CHECK (VALUE > 0);
CREATE TABLE item (id int PRIMARY KEY, name text NOT NULL, price numeric CHECK (price >= 0),
    quantity positive DEFAULT 1, total numeric GENERATED ALWAYS AS (price * quantity) STORED,
    code text, CONSTRAINT limited CHECK (total < 1000), UNIQUE (name, price));
CREATE UNIQUE INDEX active_code ON item (lower(code)) WHERE price > 0;
INSERT INTO item (id, name, price, code) VALUES (1, 'pen', 2, 'A'), (2, 'ink', 0, 'a');

INSERT INTO item (id) VALUES (3);
-- => ERROR 23502 | null value in column "name" of relation "item" violates not-null constraint | Failing row contains (3, null, null, 1, null, null). | item | name
INSERT INTO item VALUES (3, repeat('é', 40), -1);
-- => ERROR 23514 | new row for relation "item" violates check constraint "item_price_check" | Failing row contains (3, éééééééééééééééééééééééééééééééé..., -1, 1, -1, null). | item | item_price_check
INSERT INTO item VALUES (3, 'cap', 500, 2);
-- => ERROR 23514 | new row for relation "item" violates check constraint "limited" | Failing row contains (3, cap, 500, 2, 1000, null). | item | limited
INSERT INTO item VALUES (3, NULL, -1, 0);
-- => ERROR 23514 | value for domain positive violates check constraint "positive_check" | positive_check
INSERT INTO item VALUES (1, 'pen', 2);
-- => ERROR 23505 | duplicate key value violates unique constraint "item_pkey" | Key (id)=(1) already exists. | item | item_pkey
INSERT INTO item VALUES (3, 'pen', 2.00);
-- => ERROR 23505 | duplicate key value violates unique constraint "item_name_price_key" | Key (name, price)=(pen, 2.00) already exists. | item | item_name_price_key
INSERT INTO item VALUES (3, 'cap', 1), (3, 'lid', 1);
-- => ERROR 23505 | duplicate key value violates unique constraint "item_pkey" | Key (id)=(3) already exists. | item | item_pkey

UPDATE item SET name = NULL WHERE id = 1;
-- => ERROR 23502 | null value in column "name" of relation "item" violates not-null constraint | Failing row contains (1, null, 2, 1, 2, A). | item | name
UPDATE item SET price = price - 3 WHERE id = 1;
-- => ERROR 23514 | new row for relation "item" violates check constraint "item_price_check" | Failing row contains (1, pen, -1, 1, -1, A). | item | item_price_check
UPDATE item SET quantity = quantity + 499 WHERE id = 1;
-- => ERROR 23514 | new row for relation "item" violates check constraint "limited" | Failing row contains (1, pen, 2, 500, 1000, A). | item | limited
UPDATE item SET quantity = quantity - 1 WHERE id = 1;
-- => ERROR 23514 | value for domain positive violates check constraint "positive_check" | positive_check
UPDATE item SET price = 1 WHERE id = 2;
-- => ERROR 23505 | duplicate key value violates unique constraint "active_code" | Key (lower(code))=(a) already exists. | item | active_code
UPDATE item SET id = 2 WHERE id = 1;
-- => ERROR 23505 | duplicate key value violates unique constraint "item_pkey" | Key (id)=(2) already exists. | item | item_pkey
UPDATE item SET id = id + 10, quantity = 3, (name, code) = (SELECT code, name) RETURNING *;
-- => 11,A,2,3,6,pen 12,a,0,3,0,ink

INSERT INTO item VALUES (1, 'cap', 5), (3, 'lid', 1) ON CONFLICT (id)
    DO UPDATE SET quantity = item.total + excluded.total RETURNING *, xmax = 0;
-- => 1,pen,2,7,14,A,f 3,lid,1,1,1,NULL,t
INSERT INTO item VALUES (4, 'box', 5), (4, 'bag', 1) ON CONFLICT (id) DO UPDATE SET price = 1;
-- => ERROR 21000 | ON CONFLICT DO UPDATE command cannot affect row a second time
INSERT INTO item VALUES (1, 'box', 5), (1, 'bag', 7) ON CONFLICT (id)
    DO UPDATE SET price = excluded.price WHERE excluded.price > 5 RETURNING *;
-- => 1,pen,7,7,49,A
INSERT INTO item VALUES (4, 'box', 5), (4, 'bag', 1), (5, 'ink', 0) ON CONFLICT DO NOTHING RETURNING id;
-- => 4
INSERT INTO item VALUES (5, 'ink', 0) ON CONFLICT (id) DO NOTHING;
-- => ERROR 23505 | duplicate key value violates unique constraint "item_name_price_key" | Key (name, price)=(ink, 0) already exists. | item | item_name_price_key
INSERT INTO item VALUES (1, NULL, 0) ON CONFLICT (id) DO NOTHING;
-- => ERROR 23502 | null value in column "name" of relation "item" violates not-null constraint | Failing row contains (1, null, 0, 1, 0, null). | item | name
INSERT INTO item (id, name, price, code) VALUES (9, 'nib', 1, 'a') ON CONFLICT (lower(code))
    WHERE price > 0 DO UPDATE SET id = excluded.id RETURNING id, name;
-- => 9,pen

-- A row that a function of the statement has inserted is not visible to it.
CREATE FUNCTION add_item(int) RETURNS int LANGUAGE sql
    AS $$ INSERT INTO item VALUES ($1, 'new', $1) RETURNING id $$;
-- => CREATE FUNCTION
INSERT INTO item VALUES (add_item(3), 'cap', 1) ON CONFLICT (id) DO UPDATE SET price = 1;
-- => ERROR 21000 | ON CONFLICT DO UPDATE command cannot affect row a second time
INSERT INTO item VALUES (add_item(3), 'cap', 1) ON CONFLICT (id) DO NOTHING;
-- => INSERT 0 0

-- Only one part of a statement changes a row.
WITH first AS (UPDATE item SET price = 5 WHERE id = 1 RETURNING id) UPDATE item SET name = 'x' || id;
SELECT name, price FROM item ORDER BY id;
-- => x1,2 x2,0
WITH gone AS (DELETE FROM item WHERE id = 1 RETURNING *)
    INSERT INTO item SELECT id, 'again', price FROM gone ON CONFLICT (id) DO UPDATE SET price = 9
    RETURNING name, price, (SELECT count(*) FROM item WHERE name = 'again');
-- => again,2,0
WITH changed AS (UPDATE item SET price = 3 WHERE id = 1 RETURNING *)
    INSERT INTO item SELECT id, name, price FROM changed ON CONFLICT (id) DO UPDATE SET price = 9;
-- => ERROR 21000 | ON CONFLICT DO UPDATE command cannot affect row a second time
WITH changed AS (UPDATE item SET price = 3 WHERE id = 1 RETURNING *)
    DELETE FROM item WHERE id IN (SELECT id FROM changed);
-- => DELETE 0
WITH added AS (INSERT INTO item VALUES (7, 'cap', 1), (8, 'lid', 1) RETURNING id) TABLE added LIMIT 0;
SELECT count(*) FROM item;
-- => 4

MERGE INTO item USING (VALUES (1), (1)) AS source (id) ON item.id = source.id
    WHEN MATCHED THEN UPDATE SET price = price + 1;
-- => ERROR 21000 | MERGE command cannot affect row a second time
MERGE INTO item USING (VALUES (1, 5), (1, 0), (2, 1), (3, 4), (4, 0)) AS source (id, amount)
    ON item.id = source.id
    WHEN MATCHED AND amount = 0 THEN DO NOTHING
    WHEN MATCHED AND price = 0 THEN DELETE
    WHEN MATCHED THEN UPDATE SET price = price + amount
    WHEN NOT MATCHED AND amount > 0 THEN INSERT VALUES (id, 'new', amount);
SELECT id, total FROM item ORDER BY id;
-- => 1,7 3,4

-- A constraint that is not validated also applies to updates of other columns.
ALTER TABLE item ADD stock int DEFAULT 0, ADD CONSTRAINT priced CHECK (price > 0) NOT VALID;
-- => ALTER TABLE
UPDATE item SET stock = stock + 1 WHERE id = 2;
-- => ERROR 23514 | new row for relation "item" violates check constraint "priced" | Failing row contains (2, ink, 0, 1, 0, a, 1). | item | priced
UPDATE item SET stock = stock + 1 WHERE id = 1 RETURNING id;
-- => 1

-- schema
CREATE TABLE parent (id int PRIMARY KEY, a int, b int, UNIQUE (a, b));
INSERT INTO parent VALUES (1, 1, 1), (2, 2, 2), (3, 3, 3);
CREATE TABLE child (id int PRIMARY KEY, parent_id int REFERENCES parent INITIALLY DEFERRED, note text);
INSERT INTO child VALUES (1, 1);
CREATE TABLE pair (a int, b int, FOREIGN KEY (b, a) REFERENCES parent (b, a) MATCH FULL DEFERRABLE);

-- A deferred check follows its row.
INSERT INTO child VALUES (2, 9);
-- => ERROR 23503 | insert or update on table "child" violates foreign key constraint "child_parent_id_fkey" | Key (parent_id)=(9) is not present in table "parent". | child | child_parent_id_fkey
INSERT INTO child VALUES (2, 9); UPDATE child SET note = 'x';
-- => ERROR 23503 | insert or update on table "child" violates foreign key constraint "child_parent_id_fkey" | Key (parent_id)=(9) is not present in table "parent". | child | child_parent_id_fkey
INSERT INTO child VALUES (2, 9); UPDATE child SET id = 3 WHERE id = 2;
-- => ERROR 23503 | insert or update on table "child" violates foreign key constraint "child_parent_id_fkey" | Key (parent_id)=(9) is not present in table "parent". | child | child_parent_id_fkey
INSERT INTO child VALUES (2, 9); UPDATE child SET id = 3 WHERE id = 2; INSERT INTO child VALUES (2, 1);
-- => ERROR 23503 | insert or update on table "child" violates foreign key constraint "child_parent_id_fkey" | Key (parent_id)=(9) is not present in table "parent". | child | child_parent_id_fkey
INSERT INTO child VALUES (2, 9); UPDATE child SET id = 3 WHERE id = 2; DELETE FROM child WHERE id = 3;
-- => DELETE 1
INSERT INTO child VALUES (2, 9), (3, 9); DELETE FROM child WHERE id = 2;
-- => ERROR 23503 | insert or update on table "child" violates foreign key constraint "child_parent_id_fkey" | Key (parent_id)=(9) is not present in table "parent". | child | child_parent_id_fkey
INSERT INTO child VALUES (2, 9); UPDATE child SET parent_id = 2;
-- => UPDATE 2

DELETE FROM parent WHERE id = 1;
-- => ERROR 23503 | update or delete on table "parent" violates foreign key constraint "child_parent_id_fkey" on table "child" | Key (id)=(1) is still referenced from table "child". | child | child_parent_id_fkey
DELETE FROM parent WHERE id = 1; UPDATE parent SET id = 1 WHERE id = 2;
-- => UPDATE 1
INSERT INTO child VALUES (2, 3), (3, 3); DELETE FROM parent WHERE id = 3;
-- => ERROR 23503 | insert or update on table "child" violates foreign key constraint "child_parent_id_fkey" | Key (parent_id)=(3) is not present in table "parent". | child | child_parent_id_fkey

INSERT INTO pair VALUES (1, NULL);
-- => ERROR 23503 | insert or update on table "pair" violates foreign key constraint "pair_b_a_fkey" | MATCH FULL does not allow mixing of null and nonnull key values. | pair | pair_b_a_fkey
INSERT INTO pair VALUES (1, 2);
-- => ERROR 23503 | insert or update on table "pair" violates foreign key constraint "pair_b_a_fkey" | Key (b, a)=(2, 1) is not present in table "parent". | pair | pair_b_a_fkey
INSERT INTO pair VALUES (NULL, NULL), (1, 1);
-- => INSERT 0 2
UPDATE parent SET b = NULL WHERE id = 1;
-- => ERROR 23503 | update or delete on table "parent" violates foreign key constraint "pair_b_a_fkey" on table "pair" | Key (b, a)=(1, 1) is still referenced from table "pair". | pair | pair_b_a_fkey
SET CONSTRAINTS ALL DEFERRED; UPDATE pair SET a = 2; UPDATE pair SET b = 2;
-- => UPDATE 2

-- A rollback restores the deferred checks and their timing.
BEGIN; INSERT INTO child VALUES (2, 2); SAVEPOINT first; INSERT INTO child VALUES (3, 8);
SAVEPOINT second; INSERT INTO child VALUES (4, 9); ROLLBACK TO second; INSERT INTO child VALUES (4, 7);
ROLLBACK TO first; INSERT INTO child VALUES (3, 3); COMMIT;
-- => COMMIT
BEGIN; INSERT INTO child VALUES (5, 9); SAVEPOINT first; INSERT INTO parent VALUES (9);
SET CONSTRAINTS ALL IMMEDIATE; ROLLBACK TO first; INSERT INTO child VALUES (6, 8);
-- => INSERT 0 1
COMMIT;
-- => ERROR 23503 | insert or update on table "child" violates foreign key constraint "child_parent_id_fkey" | Key (parent_id)=(9) is not present in table "parent". | child | child_parent_id_fkey

-- schema
CREATE TABLE node (id int PRIMARY KEY, parent_id int REFERENCES node ON DELETE CASCADE ON UPDATE CASCADE);
INSERT INTO node SELECT id, nullif(id + 1, 301) FROM generate_series(1, 300) AS id;
CREATE TABLE cleared (node_id bigint REFERENCES node ON DELETE SET NULL ON UPDATE SET NULL);
CREATE TABLE reset (node_id smallint DEFAULT 300 REFERENCES node ON DELETE SET DEFAULT ON UPDATE CASCADE);
CREATE TABLE restricted (node_id int REFERENCES node ON DELETE RESTRICT INITIALLY DEFERRED);
INSERT INTO cleared VALUES (1), (299);
INSERT INTO reset VALUES (2);

-- check
SELECT count(*), max(parent_id), (SELECT count(node_id) FROM cleared), (TABLE reset) FROM node;

DELETE FROM node WHERE id = 298;
-- => 2,300,1,300
DELETE FROM node WHERE id = 300;
-- => ERROR 23503 | update or delete on table "node" violates foreign key constraint "reset_node_id_fkey" on table "reset" | Key (id)=(300) is still referenced from table "reset". | reset | reset_node_id_fkey

UPDATE node SET id = id + 1000;
-- => 300,1300,0,1002
UPDATE node SET id = id + 100000;
-- => ERROR 22003 | smallint out of range

INSERT INTO restricted VALUES (1); DELETE FROM node WHERE id = 1; INSERT INTO node VALUES (1);
-- => ERROR 23503 | update or delete on table "node" violates foreign key constraint "restricted_node_id_fkey" on table "restricted" | Key (id)=(1) is still referenced from table "restricted". | restricted | restricted_node_id_fkey

-- A function moves a row before the end of the statement that has inserted it.
CREATE FUNCTION move_node() RETURNS int LANGUAGE sql AS 'UPDATE node SET id = 501 WHERE id = 500 RETURNING id';
INSERT INTO node VALUES (500, 999) RETURNING move_node();
-- => ERROR 23503 | insert or update on table "node" violates foreign key constraint "node_parent_id_fkey" | Key (parent_id)=(999) is not present in table "node". | node | node_parent_id_fkey

-- schema
CREATE TABLE root (id int PRIMARY KEY);
CREATE TABLE step (id int PRIMARY KEY, root_id int REFERENCES root ON DELETE CASCADE,
    previous_id int REFERENCES step ON DELETE CASCADE);
CREATE TABLE code (id int PRIMARY KEY, step_id int REFERENCES step ON DELETE CASCADE);
CREATE TABLE label (owner_id int REFERENCES step ON DELETE CASCADE, step_id int REFERENCES step ON DELETE SET NULL,
    code_id int GENERATED ALWAYS AS (CASE WHEN step_id IS NULL THEN 1 END) STORED REFERENCES code);
INSERT INTO root VALUES (1);
INSERT INTO step VALUES (1, 1, NULL);
INSERT INTO step SELECT id, NULL, id - 1 FROM generate_series(2, 9) AS id;
INSERT INTO code VALUES (1, 5);
INSERT INTO label VALUES (3, 1), (NULL, 9);

-- One cascade finds a key, deletes it, and then needs it again.
DELETE FROM root;
-- => ERROR 23503 | insert or update on table "label" violates foreign key constraint "label_code_id_fkey" | Key (code_id)=(1) is not present in table "code". | label | label_code_id_fkey

-- schema
CREATE TABLE parent (id int PRIMARY KEY);
CREATE TABLE child (id int PRIMARY KEY, parent_id int);
INSERT INTO child VALUES (1, 9);
ALTER TABLE child ADD FOREIGN KEY (parent_id) REFERENCES parent INITIALLY DEFERRED NOT VALID;

-- An old row that has the missing key is no violation.
INSERT INTO child VALUES (2, 9); DELETE FROM child WHERE id = 2;
-- => DELETE 1
UPDATE child SET id = 5;
-- => UPDATE 1
INSERT INTO child VALUES (2, 9); UPDATE child SET id = 3 WHERE id = 2;
-- => ERROR 23503 | insert or update on table "child" violates foreign key constraint "child_parent_id_fkey" | Key (parent_id)=(9) is not present in table "parent". | child | child_parent_id_fkey
INSERT INTO child VALUES (2, 9); UPDATE child SET id = 3 WHERE id = 2; DELETE FROM child WHERE id = 3;
-- => DELETE 1
