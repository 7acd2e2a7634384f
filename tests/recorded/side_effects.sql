-- schema
CREATE SEQUENCE numbers;

DO $$ DECLARE n numeric; BEGIN
    FOR n IN SELECT random() FROM generate_series(1, 2) LOOP EXIT; END LOOP;
    END $$;
-- => DO
DO $$ DECLARE n numeric; BEGIN
    FOR n IN SELECT nextval('numbers') FROM generate_series(1, 2) LOOP EXIT; END LOOP;
    END $$;
-- => DO

-- schema
CREATE TABLE parent (id int PRIMARY KEY);
CREATE TABLE child (id int REFERENCES parent ON DELETE CASCADE);
CREATE TABLE log (id serial, event text);
INSERT INTO parent VALUES (1), (2), (3);
INSERT INTO child VALUES (1), (2);
CREATE FUNCTION log_event() RETURNS trigger LANGUAGE plpgsql AS
    $$ BEGIN INSERT INTO log (event) VALUES (tg_when || ' ' || tg_op); RETURN NULL; END $$;
CREATE TRIGGER log_before BEFORE INSERT OR UPDATE OR DELETE ON child EXECUTE FUNCTION log_event();
CREATE TRIGGER log_after AFTER INSERT OR UPDATE OR DELETE ON child EXECUTE FUNCTION log_event();

WITH old AS (DELETE FROM child RETURNING id),
    new AS (INSERT INTO child SELECT id FROM old RETURNING id) SELECT * FROM new;
-- => 1 2

-- check
SELECT event FROM log ORDER BY id;

DELETE FROM parent;
-- => BEFORE DELETE AFTER DELETE

WITH old AS (DELETE FROM child RETURNING id) INSERT INTO child SELECT id FROM old;
-- => BEFORE INSERT BEFORE DELETE AFTER DELETE AFTER INSERT

MERGE INTO child USING parent ON child.id = parent.id
    WHEN MATCHED AND parent.id = 1 THEN UPDATE SET id = 1
    WHEN MATCHED AND parent.id = 2 THEN DELETE
    WHEN MATCHED THEN UPDATE SET id = 2
    WHEN NOT MATCHED THEN INSERT VALUES (parent.id);
-- => BEFORE INSERT BEFORE UPDATE BEFORE DELETE AFTER DELETE AFTER UPDATE AFTER INSERT

-- schema
CREATE TABLE item (id int, doubled int GENERATED ALWAYS AS (id * 2) STORED, observed int);
INSERT INTO item (id) VALUES (1);
CREATE FUNCTION copy_doubled() RETURNS trigger LANGUAGE plpgsql AS
    'BEGIN NEW.observed := NEW.doubled; RETURN NEW; END';
CREATE TRIGGER copy_doubled BEFORE UPDATE ON item FOR EACH ROW EXECUTE FUNCTION copy_doubled();

UPDATE item SET observed = 0 RETURNING *;
-- => 1,2,NULL
UPDATE item SET id = 2 RETURNING *;
-- => 2,4,NULL

-- schema
CREATE TABLE item (id int);
CREATE SEQUENCE numbers;

SELECT nextval('numbers') FROM item OFFSET 1;
-- => SELECT 0
VALUES (nextval('numbers')), (nextval('numbers')) LIMIT 1;
-- => 1
SELECT DISTINCT ON (id) nextval('numbers') FROM item;
-- => SELECT 0
SELECT * FROM (SELECT id, nextval('numbers') FROM item) numbered WHERE id = 1;
-- => SELECT 0
SELECT * FROM (SELECT nextval('numbers') FROM item) numbered, item LIMIT 1;
-- => SELECT 0
WITH numbered AS (SELECT nextval('numbers') FROM item) SELECT FROM numbered, item LIMIT 1;
-- => SELECT 0
SELECT nextval('numbers') FROM item LIMIT 1 OFFSET 0;
-- => SELECT 0
SELECT * FROM (SELECT nextval('numbers') FROM item) numbered WHERE nextval = 1;
-- => SELECT 0
SELECT * FROM (SELECT nextval('numbers') FROM item) numbered ORDER BY 1 LIMIT 1;
-- => SELECT 0
SELECT * FROM (SELECT random() FROM item) sample LIMIT 1 OFFSET 1;
-- => SELECT 0

-- schema
CREATE TABLE claim (id int PRIMARY KEY, code text UNIQUE, note text);
INSERT INTO claim SELECT id, md5(id::text) FROM generate_series(1, 5) AS id;
CREATE TABLE payout (id int);
CREATE TABLE archive (id int, code text);
CREATE FUNCTION pay(id int) RETURNS int LANGUAGE sql AS 'INSERT INTO payout VALUES (id) RETURNING id';

SELECT FROM claim WHERE (id > 1 AND pay(id) > 1) OR id > 1;
-- => SELECT 4

SELECT FROM claim WHERE (pay(id), id) > (2, 1) AND pay(id) > 1;
-- => SELECT 4

DELETE FROM claim WHERE (id, (SELECT pay(1))) IS NULL;
-- => DELETE 0

SELECT FROM (SELECT 1 AS one FROM (SELECT pay(id) FROM claim) AS paid) AS ones WHERE one > 1;
-- => SELECT 0

SELECT FROM (SELECT pay(id) FROM claim) AS paid WHERE random() > 2;
-- => SELECT 0

SELECT max(id) FROM (SELECT id FROM claim WHERE pay(id) > 1 ORDER BY id DESC LIMIT 2) AS last;
-- => 5

SELECT FROM claim, pay(id), generate_series(1, id + NULL);
-- => SELECT 0

WITH paid AS (SELECT pay(1)) SELECT FROM (SELECT EXISTS (TABLE paid)) AS unused;
-- => SELECT 1

SELECT 1 >= ANY (SELECT id FROM claim UNION ALL SELECT * FROM pay(1));
-- => t

SELECT FROM claim, (SELECT FROM claim, pay(1)) AS paid;
-- => SELECT 25

SELECT FROM (SELECT sum(pay) FROM (SELECT * FROM pay(1) UNION ALL SELECT id FROM claim) AS paid) AS total;
-- => SELECT 1

SELECT ARRAY(SELECT pay FROM claim, (SELECT * FROM pay(due.id) EXCEPT ALL SELECT 9) AS paid) FROM claim AS due;
-- => {1,1,1,1,1} {2,2,2,2,2} {3,3,3,3,3} {4,4,4,4,4} {5,5,5,5,5}

WITH batch AS (SELECT * FROM claim LIMIT 2),
    removed AS (DELETE FROM claim WHERE code IN (SELECT code FROM batch))
    INSERT INTO archive SELECT id FROM batch;
-- => INSERT 0 2
SELECT id FROM claim UNION ALL SELECT id FROM archive ORDER BY 1;
-- => 1 2 3 4 5

SELECT pay(id) * CASE WHEN 'USD' = 'EUR' THEN id END FROM claim;
-- => NULL NULL NULL NULL NULL

SELECT pay(id) * CASE WHEN 'USD' = 'EUR' THEN 1 ELSE id + nullif(1, 1) END FROM claim;
-- => NULL NULL NULL NULL NULL

SELECT FROM claim AS own, claim AS other
    WHERE pay(own.id) * CASE WHEN 'USD' = 'USD' THEN 1 ELSE other.id + 1 END > 0;
-- => SELECT 25

-- check
SELECT count(*) FROM payout;

WITH paid AS (SELECT pay(id) FROM claim) SELECT EXISTS (SELECT FROM paid WHERE pay > 0);
-- => 1

SELECT FROM (SELECT id FROM claim WHERE pay(id) > 0) AS paid WHERE id > 3;
-- => 2

SELECT FROM claim JOIN (SELECT id, pay(id) FROM claim) AS paid USING (id) WHERE claim.id = 1;
-- => 1

SELECT FROM archive JOIN claim USING (id) WHERE pay(claim.id) > 0;
-- => 0
-- => 5

SELECT FROM claim LEFT JOIN pay(1) ON false;
-- => 0

SELECT FROM claim LEFT JOIN (SELECT DISTINCT pay(id) FROM claim) AS paid ON pay = id;
-- => 0

SELECT FROM claim WHERE pay(id) NOT IN (SELECT id FROM archive);
-- => 0

SELECT FROM claim WHERE (SELECT pay(1)) NOT IN (SELECT id FROM archive);
-- => 0

SELECT FROM claim WHERE (id, pay(id)) IN (SELECT id, id FROM archive);
-- => 0

SELECT FROM claim WHERE pay(id) NOT IN (SELECT id FROM claim WHERE id > 3);
-- => 5

SELECT FROM claim WHERE pay(id) NOT IN (SELECT id FROM archive WHERE archive.code = claim.code);
-- => 0

SELECT FROM claim WHERE pay(id) NOT IN (SELECT -id FROM claim AS other WHERE other.id > claim.id);
-- => 10

SELECT max(id) FROM claim WHERE pay(id) > 0;
-- => 1
-- => 5

SELECT id IN (1, pay(id)) FROM claim;
-- => 4

SELECT id > ANY (SELECT pay(id) FROM claim) FROM claim;
-- => 5
-- => 9

SELECT lag(pay(id)) OVER () FROM claim;
-- => 4

SELECT DISTINCT pay(id) FROM claim LIMIT 1;
-- => 5

SELECT ARRAY(SELECT pay FROM pay(id) GROUP BY ROLLUP (pay)) FROM claim;
-- => 5

SELECT sum(pay(id)) FROM claim GROUP BY id LIMIT 1;
-- => 1
-- => 5

DO $$ DECLARE n int; BEGIN
    SELECT * INTO n FROM (SELECT pay(id) FROM claim WHERE id = 1) AS paid, abs(1);
    END $$;
-- => 1

DO $$ DECLARE n int; BEGIN
    SELECT * INTO n FROM (SELECT pay(id) FROM claim WHERE id > 1) AS paid, abs(1);
    END $$;
-- => 1

-- check
TABLE payout;

SELECT FROM claim, pay(1);
-- => 1

SELECT FROM pay(1) WHERE EXISTS (SELECT FROM claim WHERE id = 9 FOR UPDATE);
-- => SELECT 0

SELECT FROM claim, pay(id), (VALUES (1), (2)) AS side FOR UPDATE OF claim;
-- => 1 2 3 4 5

SELECT count(*) FROM pay(1) HAVING NOT EXISTS (SELECT FROM claim);
-- => SELECT 0

WITH paid AS (SELECT pay(id) FROM claim) SELECT EXISTS (SELECT FROM paid);
-- => 1

SELECT FROM claim, pay(id), (VALUES (1), (2)) AS side;
-- => 1 2 3 4 5

SELECT FROM (SELECT id FROM claim, pay(id)) AS paid WHERE id = 1;
-- => 1

SELECT FROM pay(1) GROUP BY ROLLUP (pay);
-- => 1

SELECT FROM pay(1) WHERE NOT EXISTS (SELECT FROM claim);
-- => SELECT 0

SELECT pay(id) FROM claim ORDER BY random() LIMIT 2;
-- => ?

-- The keys are equal, so the order of the rows is unspecified. The calls must be those rows, in that order.
DO $$ DECLARE ids int[] := ARRAY(SELECT (SELECT pay(id)) FROM claim ORDER BY note LIMIT 2); BEGIN
    ASSERT cardinality(ids) = 2 AND ids = ARRAY(TABLE payout);
    DELETE FROM payout; INSERT INTO payout SELECT unnest(ids) ORDER BY 1; END $$;
-- => 1 2

SELECT (SELECT pay(id)) FROM claim ORDER BY note, -id LIMIT 2;
-- => 5 4

SELECT id > 1 OR pay(id) > 0 FROM claim;
-- => 1

UPDATE claim SET note = pay FROM pay(1);
-- => 1

UPDATE claim SET (id, note) = (SELECT pay, pay FROM pay(id));
-- => 1 2 3 4 5

DELETE FROM claim RETURNING (SELECT pay(1));
-- => 1

SELECT count(*) FROM claim LEFT JOIN (SELECT * FROM pay(1) WHERE now() < '2000-01-01') AS paid ON pay = id;
-- => SELECT 0

UPDATE claim SET note = pay(id) FROM (VALUES (1), (2)) AS side;
-- => 1 1 2 2 3 3 4 4 5 5
-- => 1 2 3 4 5 1 2 3 4 5

SELECT pay(id) > 0 AND 1 = 0 FROM claim;
-- => SELECT 0

SELECT (pay(id) > 4 AND pay(id) > 0) OR id > 9 FROM claim;
-- => 1 2 3 4 5 5

SELECT * FROM (SELECT pay(id) FROM claim) AS paid LIMIT 1;
-- => 1

WITH paid AS (SELECT pay(id) FROM claim) TABLE paid LIMIT 1;
-- => 1

SELECT note::int = (SELECT pay(id)) FROM claim;
-- => 1 2 3 4 5

SELECT FROM claim WHERE (SELECT pay(id)) > 9 OR id > 0;
-- => 1 2 3 4 5

SELECT FROM claim WHERE id = (SELECT pay(1)) + id AND NOT EXISTS (SELECT FROM claim);
-- => SELECT 0

SELECT FROM archive WHERE (SELECT pay(1)) > 0;
-- => 1

SELECT (string_to_array(note, ','))[pay(id)] FROM claim;
-- => SELECT 0

SELECT id FROM archive EXCEPT SELECT pay(id) FROM claim;
-- => 1 2 3 4 5

SELECT 1 UNION ALL (SELECT pay(id) FROM claim ORDER BY 1);
-- => 1 2 3 4 5

SELECT count(*) FROM pay(1) HAVING 9 IN (SELECT id FROM claim);
-- => 1

INSERT INTO claim VALUES (1) ON CONFLICT (id) DO UPDATE SET note = '' WHERE pay(1) > 0 AND claim.id > 1;
-- => 1

DO $$ DECLARE n int := pay(1) + NULL; BEGIN END $$;
-- => SELECT 0

WITH paid AS (SELECT pay(id) FROM claim WHERE id = 1) SELECT EXISTS (SELECT FROM paid WHERE pay > 0);
-- => 1

WITH paid AS (SELECT pay(id) FROM claim), saved AS (INSERT INTO archive TABLE paid) TABLE paid LIMIT 1;
-- => 1 2 3 4 5

WITH paid AS (SELECT pay(id) FROM claim) DELETE FROM claim WHERE id IN (TABLE paid);
-- => 1 2 3 4 5

WITH paid AS (SELECT id, pay(id) FROM claim) SELECT FROM paid JOIN claim USING (id) WHERE id = 1;
-- => 1 2 3 4 5

SELECT pay(id) FROM claim JOIN (VALUES (1), (2)) AS chosen (id) USING (id) ORDER BY id LIMIT 1;
-- => 1

SELECT FROM claim WHERE pay(id) > 1 ORDER BY id LIMIT 1 FOR UPDATE;
-- => 1 2
-- => 1 2 3 4 5

WITH paid AS (SELECT * FROM pay(1)), saved AS (INSERT INTO archive TABLE paid) TABLE paid;
-- => 1

DO $$ DECLARE n int; BEGIN SELECT * INTO n FROM (SELECT pay(id) FROM claim) AS paid; END $$;
-- => 1

WITH paid AS (SELECT * FROM pay(1)) SELECT FROM paid, paid AS copy WHERE 1 = 0;
-- => SELECT 0

SELECT coalesce(nullif(pay(id), 2), (SELECT pay(id))) FROM claim ORDER BY note;
-- => 1 2 2 3 4 5

SELECT CASE WHEN id > 1 THEN pay(10 / (id - 1)) END FROM claim ORDER BY note;
-- => 10 5 3 2

SELECT FROM claim LEFT JOIN pay(id) ON 1 = 1;
-- => 1 2 3 4 5

SELECT FROM claim WHERE pay(2)::bigint::int IS NOT NULL AND pay(2) = id;
-- => 2 2 2 2 2 2

SELECT FROM claim WHERE id > 1 AND pay(id) > 2 ORDER BY id LIMIT 1;
-- => 2 3
-- => 2 3 4 5

SELECT FROM claim JOIN claim AS later ON later.id > claim.id WHERE pay(later.id - claim.id) > 1;
-- => 1 2 3 4 1 2 3 1 2 1

DELETE FROM archive USING claim WHERE claim.id = archive.id AND pay(claim.id + archive.id) > 0;
-- => SELECT 0

SELECT pay(id) * CASE WHEN 'USD' = 'USD' THEN 1 ELSE id END FROM claim;
-- => 1 2 3 4 5

SELECT pay(id) * CASE WHEN 'USD' = 'EUR' THEN 1.5 ELSE id END FROM claim;
-- => 1 2 3 4 5

SELECT pay(id) * coalesce(1, pay(id)) FROM claim;
-- => 1 2 3 4 5

SELECT pay(id) * CASE WHEN 'USD' = 'USD' THEN 1 ELSE id + 1 END FROM claim;
-- => 1 2 3 4 5

SELECT pay(id) * CASE WHEN 'USD' = 'EUR' THEN 1 ELSE round(id * 1.5) END FROM claim;
-- => 1 2 3 4 5

-- schema
CREATE TABLE claim (id int PRIMARY KEY, code text UNIQUE, note text);
INSERT INTO claim SELECT id, md5(id::text) FROM generate_series(1, 5) AS id;
CREATE TABLE payout (id int);
CREATE TABLE archive (id int, code text);
CREATE FUNCTION pay(id int) RETURNS int LANGUAGE sql AS 'INSERT INTO payout VALUES (id) RETURNING id';
CREATE FUNCTION get_one(int) RETURNS int LANGUAGE plpgsql AS $$ DECLARE share int := 1; BEGIN RETURN share; END $$;

SELECT count(*) FROM claim JOIN claim AS other USING (id) WHERE get_one(claim.id) = 1;
-- => 5
SELECT count(*) FROM claim WHERE get_one(id) = 1 AND id IN (SELECT id FROM claim);
-- => 5
WITH RECURSIVE chain (id) AS (SELECT 1 UNION SELECT id + get_one(id) FROM chain WHERE id < 5)
    SELECT count(*) FROM chain;
-- => 5

-- schema
CREATE TABLE claim (id int PRIMARY KEY, code text UNIQUE, note text);
INSERT INTO claim SELECT id, md5(id::text) FROM generate_series(1, 5) AS id;
CREATE TABLE payout (id int);
CREATE TABLE archive (id int, code text);
CREATE FUNCTION pay(id int) RETURNS int LANGUAGE sql AS 'INSERT INTO payout VALUES (id) RETURNING id';
CREATE FUNCTION get_one(int) RETURNS int LANGUAGE plpgsql AS $$ DECLARE pay int := 1; BEGIN RETURN pay; END $$;

SELECT count(*) FROM claim JOIN claim AS other USING (id) WHERE get_one(claim.id) = 1;
-- => 5
SELECT count(*) FROM claim WHERE get_one(id) = 1 AND id IN (SELECT id FROM claim);
-- => 5
WITH RECURSIVE chain (id) AS (SELECT 1 UNION SELECT id + get_one(id) FROM chain WHERE id < 5)
    SELECT count(*) FROM chain;
-- => 5

-- schema
CREATE TABLE claim (id int PRIMARY KEY, code text UNIQUE, note text);
INSERT INTO claim SELECT id, md5(id::text) FROM generate_series(1, 5) AS id;
CREATE TABLE payout (id int);
CREATE TABLE archive (id int, code text);
CREATE FUNCTION pay(id int) RETURNS int LANGUAGE sql AS 'INSERT INTO payout VALUES (id) RETURNING id';
CREATE FUNCTION get_one(int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN RETURN (SELECT 1 AS update); END $$;

SELECT count(*) FROM claim JOIN claim AS other USING (id) WHERE get_one(claim.id) = 1;
-- => 5
SELECT count(*) FROM claim WHERE get_one(id) = 1 AND id IN (SELECT id FROM claim);
-- => 5
WITH RECURSIVE chain (id) AS (SELECT 1 UNION SELECT id + get_one(id) FROM chain WHERE id < 5)
    SELECT count(*) FROM chain;
-- => 5

-- schema
CREATE TABLE claim (id int PRIMARY KEY, code text UNIQUE, note text);
INSERT INTO claim SELECT id, md5(id::text) FROM generate_series(1, 5) AS id;
CREATE TABLE payout (id int);
CREATE TABLE archive (id int, code text);
CREATE FUNCTION pay(id int) RETURNS int LANGUAGE sql AS 'INSERT INTO payout VALUES (id) RETURNING id';
CREATE FUNCTION get_one(int) RETURNS int LANGUAGE plpgsql AS $$ DECLARE n int; BEGIN EXECUTE format('SELECT count(*) + 1 FROM %I', 'payout') INTO n; RETURN n; END $$;

SELECT count(*) FROM claim JOIN claim AS other USING (id) WHERE get_one(claim.id) = 1;
-- => 5
SELECT count(*) FROM claim WHERE get_one(id) = 1 AND id IN (SELECT id FROM claim);
-- => 5
WITH RECURSIVE chain (id) AS (SELECT 1 UNION SELECT id + get_one(id) FROM chain WHERE id < 5)
    SELECT count(*) FROM chain;
-- => 5

-- schema
CREATE TABLE claim (id int PRIMARY KEY, code text UNIQUE, note text);
INSERT INTO claim SELECT id, md5(id::text) FROM generate_series(1, 5) AS id;
CREATE TABLE payout (id int);
CREATE TABLE archive (id int, code text);
CREATE FUNCTION pay(id int) RETURNS int LANGUAGE sql AS 'INSERT INTO payout VALUES (id) RETURNING id';
CREATE FUNCTION negate(int) RETURNS int LANGUAGE sql AS 'SELECT -$1';

SELECT sum((WITH own AS (SELECT negate(id) AS n) SELECT a.n * b.n FROM own a, own b)) FROM claim;
-- => 55
SELECT sum((WITH own AS (SELECT pay(id) AS n) SELECT a.n * b.n FROM own a, own b)) FROM claim;
-- => 55
SELECT sum((WITH own AS (SELECT random() + id AS n) SELECT a.n * b.n FROM own a, own b)) FROM claim;
-- => ?

-- schema
CREATE TABLE claim (id int PRIMARY KEY, code text UNIQUE, note text);
INSERT INTO claim SELECT id, md5(id::text) FROM generate_series(1, 5) AS id;
CREATE TABLE payout (id int);
CREATE TABLE archive (id int, code text);
CREATE FUNCTION pay(id int) RETURNS int LANGUAGE sql AS 'INSERT INTO payout VALUES (id) RETURNING id';
CREATE FUNCTION dispatch(name text, id int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN
    EXECUTE format('SELECT %I($1)', name) INTO id USING id; RETURN id;
    EXCEPTION WHEN OTHERS THEN RETURN 0; END $$;

-- check
SELECT count(*) FROM payout;

SELECT FROM claim JOIN claim AS other USING (id) WHERE dispatch('abs', claim.id) > 0;
-- => 0

SELECT FROM claim JOIN claim AS other USING (id) WHERE dispatch('pay', claim.id) > 0;
-- => 5

DO $$ BEGIN IF 1 IN (2, dispatch('pay', 1)) THEN END IF; END $$;
-- => 1

SELECT dispatch('pay', 1);
-- => 1

TABLE payout;
-- => 0

-- schema
CREATE TABLE claim (id int PRIMARY KEY, code text UNIQUE, note text);
INSERT INTO claim SELECT id, md5(id::text) FROM generate_series(1, 5) AS id;
CREATE TABLE payout (id int);
CREATE TABLE archive (id int, code text);
CREATE FUNCTION pay(id int) RETURNS int LANGUAGE sql AS 'INSERT INTO payout VALUES (id) RETURNING id';
CREATE FUNCTION pay_all() RETURNS SETOF int LANGUAGE sql AS 'SELECT pay(id) FROM claim';
CREATE FUNCTION choose(flag bool, value int, unused int) RETURNS int LANGUAGE sql
    AS 'SELECT CASE WHEN flag THEN value END';

SELECT pay_all() LIMIT 1;
-- => 1

SELECT choose(false, pay(1), 1);
-- => NULL

SELECT choose(true, 1, pay(1));
-- => 1

SELECT * FROM choose(true, 1, pay(1));
-- => 1

SELECT pay(1), generate_series(1, 2);
-- => 1,1 1,2

SELECT pay(1), generate_series(1, 2) LIMIT 5;
-- => 1,1 1,2

SELECT (SELECT pay(one)) FROM (VALUES (1)) AS constants (one), claim;
-- => 1 1 1 1 1

WITH constants AS (SELECT 1 AS id FROM claim) SELECT (SELECT pay(id)) FROM (TABLE constants) AS copy;
-- => 1 1 1 1 1

SELECT (SELECT pay(id)) FROM (SELECT 1 AS id FROM claim) AS constants;
-- => 1 1 1 1 1

SELECT FROM (SELECT 1 AS id FROM claim) AS constants, pay(id);
-- => SELECT 5

DO $$ DECLARE n int; BEGIN
    WITH paid AS (SELECT id FROM claim WHERE pay(id) = 1) SELECT id INTO n FROM paid, abs(1);
    END $$;
-- => DO

-- check
TABLE payout;

SELECT pay_all();
-- => 1 2 3 4 5

SELECT * FROM pay_all() LIMIT 1;
-- => 1 2 3 4 5

SELECT choose(pay(1) > 0, 1, 1);
-- => 1

SELECT pay(generate_series(1, 2));
-- => 1 2

SELECT pay(1), generate_series(1, 2) + 1;
-- => 1 1

SELECT (SELECT pay(id)) FROM (SELECT 1 AS id) AS constants;
-- => 1

SELECT FROM (SELECT 1 AS one) AS constants, claim, pay(one);
-- => 1

-- schema
CREATE TABLE account (id int PRIMARY KEY, balance int);
INSERT INTO account VALUES (1, 100);
CREATE TABLE request (id int PRIMARY KEY, amount int, result int);
INSERT INTO request VALUES (1, 60), (2, 50);
CREATE TABLE entry (amount int);
CREATE FUNCTION get_balance() RETURNS int LANGUAGE sql AS 'SELECT balance FROM account';
CREATE FUNCTION debit(amount int) RETURNS int LANGUAGE sql
    AS 'UPDATE account SET balance = balance - amount WHERE balance >= amount RETURNING balance';
CREATE FUNCTION post_entry() RETURNS trigger LANGUAGE plpgsql
    AS 'BEGIN PERFORM debit(NEW.amount); RETURN NEW; END';
CREATE TRIGGER post BEFORE INSERT ON entry FOR EACH ROW EXECUTE FUNCTION post_entry();

SELECT id, unnest('{1,2}'::int[]) FROM (SELECT id FROM request ORDER BY amount) AS due;
-- => 2,1 2,2 1,1 1,2

SELECT (WITH paid AS (SELECT debit(1) AS value) SELECT value FROM paid),
    (WITH total AS (SELECT sum(amount) AS value FROM request) SELECT value FROM total),
    (WITH RECURSIVE counter (value) AS (SELECT 1 UNION ALL SELECT value + 1 FROM counter WHERE value < 3)
    SELECT max(value) FROM counter);
-- => 99,110,3

-- check
SELECT get_balance();

INSERT INTO entry SELECT amount FROM request WHERE id = 2 AND get_balance() >= amount;
-- => 50

SELECT debit(amount) FROM request WHERE get_balance() >= amount;
-- => 40

WITH added AS (INSERT INTO entry SELECT balance FROM account RETURNING amount) TABLE added;
-- => 0

SELECT FROM (SELECT amount FROM request ORDER BY amount) AS due, debit(amount);
-- => 50

WITH due AS (SELECT amount FROM request ORDER BY amount) SELECT FROM due, debit(amount);
-- => 50

-- check
SELECT result FROM request ORDER BY id;

UPDATE request SET result = debit(amount) WHERE get_balance() >= amount;
-- => 40 NULL

INSERT INTO entry SELECT amount FROM request WHERE get_balance() >= amount;
-- => NULL NULL

UPDATE request SET result = debit(amount) WHERE get_balance() >= amount;
-- => 40 NULL

MERGE INTO entry USING request ON entry.amount = request.amount
    WHEN NOT MATCHED THEN INSERT VALUES (get_balance() - request.amount);
-- => NULL NULL

WITH due AS (SELECT amount FROM request WHERE get_balance() >= amount)
    SELECT debit(amount) FROM due, abs(1);
-- => NULL NULL

WITH added AS (INSERT INTO request VALUES (3))
    UPDATE account SET balance = 0 RETURNING get_balance();
-- => NULL NULL NULL

WITH added AS (INSERT INTO entry VALUES (60) RETURNING amount)
    SELECT balance - amount FROM added, account;
-- => NULL NULL

INSERT INTO account VALUES (1) ON CONFLICT (id) DO UPDATE SET balance = account.balance + 0 * debit(1);
-- => ERROR 27000

-- schema
CREATE TABLE account (id int PRIMARY KEY, code text, balance int);
INSERT INTO account VALUES (1, 'a', 100), (2, 'b', 100), (3, 'c', 100);
CREATE TABLE request (id int PRIMARY KEY, payer int, result int);
CREATE TABLE entry (payer int, amount int);
CREATE FUNCTION is_covered(int) RETURNS bool LANGUAGE sql
    AS 'SELECT balance >= 60 FROM account WHERE id = $1';
CREATE FUNCTION has_code(int) RETURNS bool LANGUAGE sql
    AS 'SELECT code IS NOT NULL FROM account WHERE id = $1';
CREATE FUNCTION debit(int) RETURNS int LANGUAGE sql
    AS 'UPDATE account SET balance = balance - 60 WHERE id = $1 RETURNING balance';
CREATE FUNCTION post_entry() RETURNS trigger LANGUAGE plpgsql
    AS 'BEGIN PERFORM debit(NEW.payer); RETURN NEW; END';
CREATE TRIGGER post BEFORE INSERT ON entry FOR EACH ROW EXECUTE FUNCTION post_entry();

INSERT INTO request VALUES (0, 1);
-- => INSERT 0 1
INSERT INTO request VALUES (1, 2);
-- => INSERT 0 1
INSERT INTO request VALUES (2, 3);
-- => INSERT 0 1
INSERT INTO entry SELECT payer FROM request WHERE is_covered(payer);
-- => INSERT 0 3
SELECT balance FROM account ORDER BY id;
-- => 40 40 40

INSERT INTO request VALUES (0, 1);
-- => INSERT 0 1
INSERT INTO request VALUES (1, 2);
-- => INSERT 0 1
INSERT INTO request VALUES (2, 2);
-- => INSERT 0 1
INSERT INTO entry SELECT payer FROM request WHERE is_covered(payer);
-- => INSERT 0 2

INSERT INTO request VALUES (0, 1);
-- => INSERT 0 1
INSERT INTO request VALUES (1, 2);
-- => INSERT 0 1
INSERT INTO request VALUES (2, 2);
-- => INSERT 0 1
INSERT INTO entry SELECT payer FROM request WHERE has_code(payer);
-- => INSERT 0 3
SELECT balance FROM account ORDER BY id;
-- => 40 -20 100

INSERT INTO request VALUES (0, 1);
-- => INSERT 0 1
INSERT INTO request VALUES (1, 2);
-- => INSERT 0 1
INSERT INTO request VALUES (2, 3);
-- => INSERT 0 1
UPDATE request SET result = debit(payer) WHERE is_covered(payer);
-- => UPDATE 3
SELECT balance FROM account ORDER BY id;
-- => 40 40 40

INSERT INTO request VALUES (0, 1);
-- => INSERT 0 1
INSERT INTO request VALUES (1, 2);
-- => INSERT 0 1
INSERT INTO request VALUES (2, 2);
-- => INSERT 0 1
UPDATE request SET result = debit(payer) WHERE is_covered(payer);
-- => UPDATE 2

INSERT INTO request VALUES (0, 1);
-- => INSERT 0 1
INSERT INTO request VALUES (1, 2);
-- => INSERT 0 1
INSERT INTO request VALUES (2, 2);
-- => INSERT 0 1
UPDATE request SET result = debit(payer) WHERE has_code(payer);
-- => UPDATE 3
SELECT balance FROM account ORDER BY id;
-- => 40 -20 100

INSERT INTO request VALUES (0, 1);
-- => INSERT 0 1
INSERT INTO request VALUES (1, 2);
-- => INSERT 0 1
INSERT INTO request VALUES (2, 3);
-- => INSERT 0 1
DELETE FROM request WHERE is_covered(payer) RETURNING debit(payer);
-- => 40 40 40
SELECT balance FROM account ORDER BY id;
-- => 40 40 40

INSERT INTO request VALUES (0, 1);
-- => INSERT 0 1
INSERT INTO request VALUES (1, 2);
-- => INSERT 0 1
INSERT INTO request VALUES (2, 2);
-- => INSERT 0 1
DELETE FROM request WHERE is_covered(payer) RETURNING debit(payer);
-- => 40 40

INSERT INTO request VALUES (0, 1);
-- => INSERT 0 1
INSERT INTO request VALUES (1, 2);
-- => INSERT 0 1
INSERT INTO request VALUES (2, 2);
-- => INSERT 0 1
DELETE FROM request WHERE has_code(payer) RETURNING debit(payer);
-- => 40 40 -20
SELECT balance FROM account ORDER BY id;
-- => 40 -20 100

INSERT INTO request VALUES (0, 1);
-- => INSERT 0 1
INSERT INTO request VALUES (1, 2);
-- => INSERT 0 1
INSERT INTO request VALUES (2, 3);
-- => INSERT 0 1
WITH due AS (SELECT * FROM request WHERE is_covered(payer)) SELECT debit(payer) FROM due;
-- => 40 40 40
SELECT balance FROM account ORDER BY id;
-- => 40 40 40

INSERT INTO request VALUES (0, 1);
-- => INSERT 0 1
INSERT INTO request VALUES (1, 2);
-- => INSERT 0 1
INSERT INTO request VALUES (2, 2);
-- => INSERT 0 1
WITH due AS (SELECT * FROM request WHERE is_covered(payer)) SELECT debit(payer) FROM due;
-- => 40 40

INSERT INTO request VALUES (0, 1);
-- => INSERT 0 1
INSERT INTO request VALUES (1, 2);
-- => INSERT 0 1
INSERT INTO request VALUES (2, 2);
-- => INSERT 0 1
WITH due AS (SELECT * FROM request WHERE has_code(payer)) SELECT debit(payer) FROM due;
-- => 40 40 -20
SELECT balance FROM account ORDER BY id;
-- => 40 -20 100

INSERT INTO request VALUES (0, 1);
-- => INSERT 0 1
INSERT INTO request VALUES (1, 2);
-- => INSERT 0 1
INSERT INTO request VALUES (2, 3);
-- => INSERT 0 1
WITH due AS (SELECT * FROM request WHERE is_covered(payer)) INSERT INTO entry SELECT payer FROM due;
-- => INSERT 0 3
SELECT balance FROM account ORDER BY id;
-- => 40 40 40

INSERT INTO request VALUES (0, 1);
-- => INSERT 0 1
INSERT INTO request VALUES (1, 2);
-- => INSERT 0 1
INSERT INTO request VALUES (2, 2);
-- => INSERT 0 1
WITH due AS (SELECT * FROM request WHERE is_covered(payer)) INSERT INTO entry SELECT payer FROM due;
-- => INSERT 0 2

INSERT INTO request VALUES (0, 1);
-- => INSERT 0 1
INSERT INTO request VALUES (1, 2);
-- => INSERT 0 1
INSERT INTO request VALUES (2, 2);
-- => INSERT 0 1
WITH due AS (SELECT * FROM request WHERE has_code(payer)) INSERT INTO entry SELECT payer FROM due;
-- => INSERT 0 3
SELECT balance FROM account ORDER BY id;
-- => 40 -20 100

INSERT INTO request VALUES (0, 1);
-- => INSERT 0 1
INSERT INTO request VALUES (1, 2);
-- => INSERT 0 1
INSERT INTO request VALUES (2, 3);
-- => INSERT 0 1
WITH due AS (SELECT *, is_covered(payer) FROM request)
    INSERT INTO entry (amount) SELECT CASE WHEN is_covered THEN debit(payer) END FROM due;
-- => INSERT 0 3
SELECT balance FROM account ORDER BY id;
-- => 40 40 40

INSERT INTO request VALUES (0, 1);
-- => INSERT 0 1
INSERT INTO request VALUES (1, 2);
-- => INSERT 0 1
INSERT INTO request VALUES (2, 2);
-- => INSERT 0 1
WITH due AS (SELECT *, is_covered(payer) FROM request)
    INSERT INTO entry (amount) SELECT CASE WHEN is_covered THEN debit(payer) END FROM due;
-- => INSERT 0 3

INSERT INTO request VALUES (0, 1);
-- => INSERT 0 1
INSERT INTO request VALUES (1, 2);
-- => INSERT 0 1
INSERT INTO request VALUES (2, 2);
-- => INSERT 0 1
WITH due AS (SELECT *, has_code(payer) FROM request)
    INSERT INTO entry (amount) SELECT CASE WHEN has_code THEN debit(payer) END FROM due;
-- => INSERT 0 3
SELECT balance FROM account ORDER BY id;
-- => 40 -20 100

INSERT INTO request VALUES (0, 1);
-- => INSERT 0 1
INSERT INTO request VALUES (1, 2);
-- => INSERT 0 1
INSERT INTO request VALUES (2, 3);
-- => INSERT 0 1
WITH due AS (UPDATE request SET result = is_covered(payer)::int RETURNING *)
    INSERT INTO entry SELECT payer FROM due WHERE result = 1;
-- => INSERT 0 3
SELECT balance FROM account ORDER BY id;
-- => 40 40 40

INSERT INTO request VALUES (0, 1);
-- => INSERT 0 1
INSERT INTO request VALUES (1, 2);
-- => INSERT 0 1
INSERT INTO request VALUES (2, 2);
-- => INSERT 0 1
WITH due AS (UPDATE request SET result = is_covered(payer)::int RETURNING *)
    INSERT INTO entry SELECT payer FROM due WHERE result = 1;
-- => INSERT 0 2

INSERT INTO request VALUES (0, 1);
-- => INSERT 0 1
INSERT INTO request VALUES (1, 2);
-- => INSERT 0 1
INSERT INTO request VALUES (2, 2);
-- => INSERT 0 1
WITH due AS (UPDATE request SET result = has_code(payer)::int RETURNING *)
    INSERT INTO entry SELECT payer FROM due WHERE result = 1;
-- => INSERT 0 3
SELECT balance FROM account ORDER BY id;
-- => 40 -20 100

INSERT INTO request VALUES (0, 1);
-- => INSERT 0 1
INSERT INTO request VALUES (1, 2);
-- => INSERT 0 1
INSERT INTO request VALUES (2, 3);
-- => INSERT 0 1
MERGE INTO entry USING (SELECT payer, is_covered(payer) FROM request) AS due ON entry.amount = due.payer
    WHEN NOT MATCHED AND is_covered THEN INSERT VALUES (due.payer);
-- => MERGE 3
SELECT balance FROM account ORDER BY id;
-- => 40 40 40

INSERT INTO request VALUES (0, 1);
-- => INSERT 0 1
INSERT INTO request VALUES (1, 2);
-- => INSERT 0 1
INSERT INTO request VALUES (2, 2);
-- => INSERT 0 1
MERGE INTO entry USING (SELECT payer, is_covered(payer) FROM request) AS due ON entry.amount = due.payer
    WHEN NOT MATCHED AND is_covered THEN INSERT VALUES (due.payer);
-- => MERGE 3
-- => MERGE 2

INSERT INTO request VALUES (0, 1);
-- => INSERT 0 1
INSERT INTO request VALUES (1, 2);
-- => INSERT 0 1
INSERT INTO request VALUES (2, 2);
-- => INSERT 0 1
MERGE INTO entry USING (SELECT payer, has_code(payer) FROM request) AS due ON entry.amount = due.payer
    WHEN NOT MATCHED AND has_code THEN INSERT VALUES (due.payer);
-- => MERGE 3
SELECT balance FROM account ORDER BY id;
-- => 40 -20 100

INSERT INTO request VALUES (0, 1);
-- => INSERT 0 1
INSERT INTO request VALUES (1, 2);
-- => INSERT 0 1
INSERT INTO request VALUES (2, 3);
-- => INSERT 0 1
UPDATE request SET result = debit(payer + 1) WHERE is_covered(payer);
-- => UPDATE 2

INSERT INTO request VALUES (0, 1);
-- => INSERT 0 1
INSERT INTO request VALUES (1, 2);
-- => INSERT 0 1
INSERT INTO request VALUES (2, 3);
-- => INSERT 0 1
UPDATE request SET result = debit(payer - 1) WHERE is_covered(payer);
-- => UPDATE 3
SELECT balance FROM account ORDER BY id;
-- => 40 40 100

INSERT INTO request VALUES (0, 1);
-- => INSERT 0 1
INSERT INTO request VALUES (1, 2);
-- => INSERT 0 1
INSERT INTO request VALUES (2, 2);
-- => INSERT 0 1
SELECT FROM (SELECT * FROM request WHERE is_covered(payer)) AS due, debit(payer);
-- => SELECT 2
SELECT balance FROM account ORDER BY id;
-- => 40 40 100

INSERT INTO request VALUES (0, 1);
-- => INSERT 0 1
INSERT INTO request VALUES (1, 2);
-- => INSERT 0 1
INSERT INTO request VALUES (2, 2);
-- => INSERT 0 1
SELECT debit(payer), row_number() OVER () FROM request WHERE is_covered(payer);
-- => 40,1 40,2

INSERT INTO request VALUES (0, 1);
-- => INSERT 0 1
INSERT INTO request VALUES (1, 2);
-- => INSERT 0 1
INSERT INTO request VALUES (2, 3);
-- => INSERT 0 1
WITH payer AS (SELECT id FROM account WHERE id = 1 AND balance > 60 FOR UPDATE),
    added AS (INSERT INTO entry SELECT id FROM payer RETURNING *) TABLE added;
-- => 1,NULL
SELECT balance FROM account ORDER BY id;
-- => 40 100 100

INSERT INTO request VALUES (0, 1);
-- => INSERT 0 1
INSERT INTO request VALUES (1, 2);
-- => INSERT 0 1
INSERT INTO request VALUES (2, 3);
-- => INSERT 0 1
WITH added AS (INSERT INTO entry VALUES (1) RETURNING *)
    SELECT code FROM added JOIN account ON id = payer;
-- => a
SELECT balance FROM account ORDER BY id;
-- => 40 100 100

INSERT INTO request VALUES (0, 1);
-- => INSERT 0 1
INSERT INTO request VALUES (1, 2);
-- => INSERT 0 1
INSERT INTO request VALUES (2, 3);
-- => INSERT 0 1
INSERT INTO account VALUES (2) ON CONFLICT (id) DO UPDATE SET code = debit(1);
-- => INSERT 0 1
SELECT balance FROM account ORDER BY id;
-- => 40 100 100

INSERT INTO request VALUES (0, 1);
-- => INSERT 0 1
INSERT INTO request VALUES (1, 2);
-- => INSERT 0 1
INSERT INTO request VALUES (2, 3);
-- => INSERT 0 1
WITH payer AS (TABLE account), added AS (INSERT INTO entry VALUES (1) RETURNING *)
    SELECT balance FROM added, payer;
-- => 100 100 100

-- check
SELECT result FROM request;

WITH payer AS (SELECT * FROM account WHERE id = 1 FOR UPDATE),
    added AS (INSERT INTO entry SELECT id FROM payer WHERE balance > 60 RETURNING *)
    SELECT (SELECT count(*) FROM added), (SELECT sum(balance) FROM payer);
-- => SELECT 0

WITH payer AS (SELECT * FROM account WHERE id = 1 FOR UPDATE),
    added AS (INSERT INTO entry SELECT 1 WHERE (SELECT balance FROM payer) > 60 RETURNING *)
    SELECT (SELECT count(*) FROM added), (SELECT sum(balance) FROM payer);
-- => SELECT 0

WITH payer AS (SELECT * FROM account WHERE id < 3 ORDER BY id FOR UPDATE),
    added AS (INSERT INTO entry SELECT id FROM payer RETURNING *)
    SELECT (SELECT count(*) FROM added), (SELECT sum(balance) FROM payer);
-- => SELECT 0

WITH payer AS (SELECT * FROM account WHERE id < 3),
    added AS (INSERT INTO entry SELECT 3 - id FROM payer RETURNING *)
    SELECT (SELECT count(*) FROM added), (SELECT sum(balance) FROM payer);
-- => SELECT 0

WITH payer AS (SELECT * FROM account WHERE id < 3 FOR UPDATE),
    added AS (INSERT INTO entry SELECT 3 - id FROM payer RETURNING *)
    SELECT (SELECT count(*) FROM added), (SELECT sum(balance) FROM payer);
-- => SELECT 0

WITH payer AS (SELECT * FROM account WHERE id < 3 FOR UPDATE),
    added AS (INSERT INTO entry SELECT 2 FROM payer LIMIT 1 RETURNING *)
    SELECT (SELECT count(*) FROM added), (SELECT sum(balance) FROM payer);
-- => SELECT 0

WITH payer AS (SELECT * FROM account WHERE id = 1 FOR UPDATE),
    added AS (INSERT INTO entry SELECT 1 UNION ALL SELECT id FROM payer RETURNING *)
    SELECT (SELECT count(*) FROM added), (SELECT sum(balance) FROM payer);
-- => SELECT 0

WITH payer AS (SELECT * FROM account WHERE id = 1 FOR UPDATE),
    added AS (INSERT INTO entry VALUES (1) RETURNING *)
    SELECT (SELECT count(*) FROM added), (SELECT sum(balance) FROM payer);
-- => SELECT 0

-- schema
CREATE TABLE claim (id int PRIMARY KEY, code text UNIQUE, note text);
INSERT INTO claim SELECT id, md5(id::text) FROM generate_series(1, 5) AS id;
CREATE TABLE payout (id int);
CREATE TABLE archive (id int, code text);
CREATE FUNCTION pay(id int) RETURNS int LANGUAGE sql AS 'INSERT INTO payout VALUES (id) RETURNING id';
CREATE FUNCTION identify(id int DEFAULT pay(1)) RETURNS int LANGUAGE sql AS 'SELECT id';
CREATE DOMAIN paid AS int CHECK (pay(VALUE) > 0);
CREATE OR REPLACE FUNCTION settle() RETURNS int STABLE LANGUAGE plpgsql AS 'BEGIN RETURN identify(); END';
CREATE OR REPLACE FUNCTION settle() RETURNS int STABLE LANGUAGE plpgsql AS 'DECLARE id paid := 1; BEGIN RETURN id; END';

CREATE OR REPLACE FUNCTION settle() RETURNS int STABLE LANGUAGE plpgsql AS 'BEGIN EXECUTE ''SELECT pay(1)''; RETURN 1; END';
-- => CREATE FUNCTION

-- schema
CREATE TABLE parent (id int PRIMARY KEY);
CREATE TABLE child (id int REFERENCES parent);
CREATE FUNCTION count_parents() RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM parent';
CREATE FUNCTION add_child(id int) RETURNS void LANGUAGE sql AS 'INSERT INTO child VALUES (id)';

WITH new AS (INSERT INTO parent VALUES (1) RETURNING id)
    SELECT count_parents() FROM new WHERE NOT EXISTS (SELECT FROM parent);
-- => 1
WITH new AS (INSERT INTO parent VALUES (1) RETURNING id)
    SELECT add_child(id) FROM new WHERE NOT EXISTS (SELECT FROM parent);
-- => ERROR 23505

-- schema
CREATE TABLE item (id int);
CREATE FUNCTION count_items() RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM item';
CREATE FUNCTION do_nothing() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
CREATE FUNCTION read_items() RETURNS trigger STABLE LANGUAGE plpgsql AS
    'BEGIN PERFORM FROM item; RETURN NEW; END';
CREATE TRIGGER audit AFTER INSERT ON item FOR EACH ROW EXECUTE FUNCTION read_items();

INSERT INTO item VALUES (1);
-- => INSERT 0 1

-- schema
CREATE TABLE item (id int);
CREATE FUNCTION count_items() RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM item';
CREATE FUNCTION do_nothing() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
CREATE FUNCTION read_items() RETURNS trigger STABLE LANGUAGE plpgsql AS
    'BEGIN PERFORM FROM item; RETURN NEW; END';
CREATE TRIGGER audit AFTER INSERT ON item FOR EACH ROW WHEN (count_items() > 0) EXECUTE FUNCTION do_nothing();

INSERT INTO item VALUES (1);
-- => INSERT 0 1

-- schema
CREATE FUNCTION narrow(cents bigint) RETURNS int LANGUAGE plpgsql
    AS 'BEGIN RETURN cents; EXCEPTION WHEN others THEN RETURN -1; END';

SELECT narrow(3);
-- => 3
SELECT narrow(3000000000);
-- => ERROR 22003

-- schema
CREATE TABLE account (id int PRIMARY KEY, balance int);
INSERT INTO account VALUES (1, 100);
CREATE TABLE request (id int PRIMARY KEY, amount int, result int);
INSERT INTO request VALUES (1, 60), (2, 50);
CREATE TABLE entry (amount int);
CREATE FUNCTION get_balance() RETURNS int LANGUAGE sql AS 'SELECT balance FROM account';
CREATE FUNCTION debit(amount int) RETURNS int LANGUAGE sql
    AS 'UPDATE account SET balance = balance - amount WHERE balance >= amount RETURNING balance';
CREATE FUNCTION post_entry() RETURNS trigger LANGUAGE plpgsql
    AS 'BEGIN PERFORM debit(NEW.amount); RETURN NEW; END';
CREATE TRIGGER post BEFORE INSERT ON entry FOR EACH ROW EXECUTE FUNCTION post_entry();
CREATE FUNCTION skip_unchanged() RETURNS trigger LANGUAGE plpgsql
    AS 'BEGIN IF NEW.balance = OLD.balance THEN RETURN NULL; END IF; RETURN NEW; END';
CREATE TRIGGER skip BEFORE UPDATE ON account FOR EACH ROW EXECUTE FUNCTION skip_unchanged();

-- check
SELECT balance FROM account;

MERGE INTO account USING unnest(ARRAY[100, 7]) AS value ON id = 1
    WHEN MATCHED THEN UPDATE SET balance = value;
-- => 7

MERGE INTO account USING unnest(ARRAY[100, 100]) AS value ON id = 1
    WHEN MATCHED THEN UPDATE SET balance = value;
-- => 100

-- check
SELECT result FROM request;

INSERT INTO account VALUES (1, 100), (1, 7) ON CONFLICT (id) DO UPDATE SET balance = excluded.balance RETURNING balance;
-- => NULL NULL

UPDATE account SET balance = value FROM unnest(ARRAY[100, 7]) AS value RETURNING balance;
-- => NULL NULL

MERGE INTO account USING unnest(ARRAY[7, 7]) AS value ON id = 1
    WHEN MATCHED THEN UPDATE SET balance = value;
-- => ERROR 21000

MERGE INTO account USING unnest(ARRAY[100, 7, 8]) AS value ON id = 1
    WHEN MATCHED THEN UPDATE SET balance = value;
-- => ERROR 21000

-- schema
CREATE TABLE item (key int, low int, high int);
CREATE UNIQUE INDEX ON item (key) WHERE low < high;

INSERT INTO item VALUES (1, 1, 2), (1, 1, 2) ON CONFLICT (key) WHERE high > low DO NOTHING RETURNING key;
-- => 1

INSERT INTO item VALUES (1, 1, 2), (1, 1, 2) ON CONFLICT (key) WHERE high < low DO NOTHING RETURNING key;
-- => ERROR 42P10

INSERT INTO item VALUES (1, 1, 2), (1, 1, 2) ON CONFLICT (key) WHERE high >= low DO NOTHING RETURNING key;
-- => ERROR 42P10

-- schema
CREATE TABLE item (key int, low int, high int);
CREATE UNIQUE INDEX ON item (key) WHERE low <> high;

INSERT INTO item VALUES (1, 1, 2), (1, 1, 2) ON CONFLICT (key) WHERE high <> low DO NOTHING RETURNING key;
-- => 1

INSERT INTO item VALUES (1, 1, 2), (1, 1, 2) ON CONFLICT (key) WHERE low = high DO NOTHING RETURNING key;
-- => ERROR 42P10

-- schema
CREATE TABLE item (key int, low int, high int);
CREATE UNIQUE INDEX ON item (key) WHERE low <= high;

INSERT INTO item VALUES (1, 1, 2), (1, 1, 2) ON CONFLICT (key) WHERE high > low DO NOTHING RETURNING key;
-- => 1

-- schema
CREATE TABLE item (key int, low int, high int);
CREATE UNIQUE INDEX ON item (key) WHERE low IS NOT NULL;

INSERT INTO item VALUES (1, 1, 2), (1, 1, 2) ON CONFLICT (key) WHERE low < high DO NOTHING RETURNING key;
-- => 1

-- schema
CREATE TABLE item (key int, long bigint, short smallint);
CREATE UNIQUE INDEX ON item (key) WHERE key IN (long, short);

-- check
INSERT INTO item VALUES (1, 1, 2), (1, 1, 2) ON CONFLICT (key) WHERE key IN (long, short, 9) DO NOTHING RETURNING key;

INSERT INTO item VALUES (1, 1, 2), (1, 1, 2) ON CONFLICT (key) WHERE key IN (long, short) DO NOTHING RETURNING key;
-- => ERROR 42P10

-- schema
CREATE TABLE item (key int, long bigint, short smallint);
CREATE UNIQUE INDEX ON item (key) WHERE key IN (long, 7);

-- check
INSERT INTO item VALUES (1, 1, 2), (1, 1, 2) ON CONFLICT (key) WHERE key IN (long, short, 9) DO NOTHING RETURNING key;

INSERT INTO item VALUES (1, 1, 2), (1, 1, 2) ON CONFLICT (key) WHERE key IN (long, 7) DO NOTHING RETURNING key;
-- => ERROR 42P10

-- schema
CREATE TABLE item (key int, long bigint, short smallint);
CREATE UNIQUE INDEX ON item (key) WHERE key NOT IN (long, short);

-- check
INSERT INTO item VALUES (1, 2, 3), (1, 2, 3) ON CONFLICT (key) WHERE key IN (long, short, 9) DO NOTHING RETURNING key;

INSERT INTO item VALUES (1, 2, 3), (1, 2, 3) ON CONFLICT (key) WHERE key NOT IN (long, short) DO NOTHING RETURNING key;
-- => ERROR 42P10

-- schema
CREATE TABLE claim (id int PRIMARY KEY, code text UNIQUE, note text);
INSERT INTO claim SELECT id, md5(id::text) FROM generate_series(1, 5) AS id;
CREATE TABLE payout (id int);
CREATE TABLE archive (id int, code text);
CREATE FUNCTION pay(id int) RETURNS int LANGUAGE sql AS 'INSERT INTO payout VALUES (id) RETURNING id';
CREATE TABLE account (id int PRIMARY KEY, balance int);
INSERT INTO account VALUES (1, 100);
CREATE TABLE request (id int PRIMARY KEY, amount int, result int);
INSERT INTO request VALUES (1, 60), (2, 50);
CREATE TABLE entry (amount int);
CREATE FUNCTION get_balance() RETURNS int LANGUAGE sql AS 'SELECT balance FROM account';
CREATE FUNCTION debit(amount int) RETURNS int LANGUAGE sql
    AS 'UPDATE account SET balance = balance - amount WHERE balance >= amount RETURNING balance';
CREATE FUNCTION post_entry() RETURNS trigger LANGUAGE plpgsql
    AS 'BEGIN PERFORM debit(NEW.amount); RETURN NEW; END';
CREATE TRIGGER post BEFORE INSERT ON entry FOR EACH ROW EXECUTE FUNCTION post_entry();

SELECT paid FROM request JOIN account ON account.id = request.id, pay(account.id) AS paid
    WHERE request.id = 1 LIMIT 1;
-- => 1
TABLE payout;
-- => 1
SELECT paid FROM request JOIN account ON account.id = request.id, pay(account.id) AS paid
    WHERE request.id > 0 LIMIT 1;
-- => 1

-- schema
CREATE TABLE item (id serial, first int, second int);

INSERT INTO item (second, first) VALUES (nextval('item_id_seq'), nextval('item_id_seq')), (nextval('item_id_seq'), nextval('item_id_seq')) RETURNING *;
-- => 3,2,1 6,5,4
INSERT INTO item (second, first) VALUES (nextval('item_id_seq'), nextval('item_id_seq')) RETURNING *;
-- => 7,8,9

-- schema
CREATE TABLE account (id int PRIMARY KEY, balance int);
INSERT INTO account VALUES (1, 100);
CREATE TABLE request (id int PRIMARY KEY, amount int, result int);
INSERT INTO request VALUES (1, 60), (2, 50);
CREATE TABLE entry (amount int);
CREATE FUNCTION get_balance() RETURNS int LANGUAGE sql AS 'SELECT balance FROM account';
CREATE FUNCTION debit(amount int) RETURNS int LANGUAGE sql
    AS 'UPDATE account SET balance = balance - amount WHERE balance >= amount RETURNING balance';
CREATE FUNCTION post_entry() RETURNS trigger LANGUAGE plpgsql
    AS 'BEGIN PERFORM debit(NEW.amount); RETURN NEW; END';
CREATE TRIGGER post BEFORE INSERT ON entry FOR EACH ROW EXECUTE FUNCTION post_entry();
CREATE VIEW tagged AS SELECT id, gen_random_uuid() AS tag FROM request;

SELECT count(DISTINCT (SELECT tag FROM tagged WHERE id = least(number, 1)))
    FROM generate_series(1, 3) AS number;
-- => 3
SELECT first_value(gen_random_uuid()) OVER () FROM request;
-- => ?

-- schema
CREATE TABLE payout (amount int);
CREATE FUNCTION is_within_limit(int) RETURNS bool LANGUAGE sql
    AS 'SELECT coalesce(sum(amount), 0) + $1 <= 100 FROM payout';

INSERT INTO payout SELECT amount FROM unnest(ARRAY[40, 90]) AS amount
    WHERE amount < 50 OR is_within_limit(amount) RETURNING amount;
-- => 40

INSERT INTO payout SELECT amount FROM unnest(ARRAY[90, 40]) AS amount
    WHERE amount < 50 OR is_within_limit(amount) RETURNING amount;
-- => 90 40

-- schema
CREATE TABLE payout (amount int);
CREATE FUNCTION is_within_limit(int) RETURNS bool STABLE LANGUAGE sql
    AS 'SELECT coalesce(sum(amount), 0) + $1 <= 100 FROM payout';

INSERT INTO payout SELECT amount FROM unnest(ARRAY[40, 90]) AS amount
    WHERE amount < 50 OR is_within_limit(amount) RETURNING amount;
-- => 40 90

-- schema
CREATE SEQUENCE ids;
CREATE TABLE invoice (id int, reference text DEFAULT 'INV-' || currval('ids'));

INSERT INTO invoice SELECT nextval('ids') FROM generate_series(1, 2) RETURNING reference;
-- => INV-1 INV-2
INSERT INTO invoice SELECT nextval('ids') FROM invoice WHERE id = 1 RETURNING reference;
-- => INV-3
INSERT INTO invoice SELECT nextval('ids') FROM invoice RETURNING reference;
-- => INV-4 INV-5 INV-6
INSERT INTO invoice SELECT nextval('ids'), '' FROM invoice WHERE id < 3 RETURNING currval('ids');
-- => 7 8
INSERT INTO invoice SELECT nextval('ids') FROM invoice WHERE nextval('ids') > 0 RETURNING reference;
-- => INV-10 INV-12 INV-14 INV-16 INV-18 INV-20 INV-22 INV-24
INSERT INTO invoice SELECT nextval('ids') FROM invoice OFFSET 1;
-- => INSERT 0 15
INSERT INTO invoice (reference, id) SELECT '', nextval('ids') FROM invoice OFFSET 1 RETURNING currval('ids');
-- => 42 43 44 45 46 47 48 49 50 51 52 53 54 55 56 57 58 59 60 61 62 63 64 65 66 67 68 69 70 71
INSERT INTO invoice SELECT number FROM (SELECT id, nextval('ids') AS number FROM invoice) AS numbered LEFT JOIN invoice USING (id);
-- => INSERT 0 61
INSERT INTO invoice (reference, id) SELECT '', number FROM (SELECT id, nextval('ids') AS number FROM invoice) AS numbered LEFT JOIN invoice USING (id) RETURNING currval('ids');
-- => 254 254 254 254 254 254 254 254 254 254 254 254 254 254 254 254 254 254 254 254 254 254 254 254 254 254 254 254 254 254 254 254 254 254 254 254 254 254 254 254 254 254 254 254 254 254 254 254 254 254 254 254 254 254 254 254 254 254 254 254 254 254 254 254 254 254 254 254 254 254 254 254 254 254 254 254 254 254 254 254 254 254 254 254 254 254 254 254 254 254 254 254 254 254 254 254 254 254 254 254 254 254 254 254 254 254 254 254 254 254 254 254 254 254 254 254 254 254 254 254 254 254
-- => 133 134 135 136 137 138 139 140 141 142 143 144 145 146 147 148 149 150 151 152 153 154 155 156 157 158 159 160 161 162 163 164 165 166 167 168 169 170 171 172 173 174 175 176 177 178 179 180 181 182 183 184 185 186 187 188 189 190 191 192 193 194 195 196 197 198 199 200 201 202 203 204 205 206 207 208 209 210 211 212 213 214 215 216 217 218 219 220 221 222 223 224 225 226 227 228 229 230 231 232 233 234 235 236 237 238 239 240 241 242 243 244 245 246 247 248 249 250 251 252 253 254
INSERT INTO invoice SELECT number FROM (VALUES (nextval('ids')), (nextval('ids'))) AS numbered (number) LEFT JOIN invoice ON id = number;
-- => INSERT 0 2
INSERT INTO invoice (reference, id) SELECT '', number FROM (VALUES (nextval('ids')), (nextval('ids'))) AS numbered (number) LEFT JOIN invoice ON id = number RETURNING currval('ids');
-- => 258 258
-- => 257 258
INSERT INTO invoice SELECT id, '' FROM invoice WHERE nextval('ids') > 0 RETURNING currval('ids');
-- => 259 260 261 262 263 264 265 266 267 268 269 270 271 272 273 274 275 276 277 278 279 280 281 282 283 284 285 286 287 288 289 290 291 292 293 294 295 296 297 298 299 300 301 302 303 304 305 306 307 308 309 310 311 312 313 314 315 316 317 318 319 320 321 322 323 324 325 326 327 328 329 330 331 332 333 334 335 336 337 338 339 340 341 342 343 344 345 346 347 348 349 350 351 352 353 354 355 356 357 358 359 360 361 362 363 364 365 366 367 368 369 370 371 372 373 374 375 376 377 378 379 380 381 382 383 384 385 386 387 388 389 390 391 392 393 394 395 396 397 398 399 400 401 402 403 404 405 406 407 408 409 410 411 412 413 414 415 416 417 418 419 420 421 422 423 424 425 426 427 428 429 430 431 432 433 434 435 436 437 438 439 440 441 442 443 444 445 446 447 448 449 450 451 452 453 454 455 456 457 458 459 460 461 462 463 464 465 466 467 468 469 470 471 472 473 474 475 476 477 478 479 480 481 482 483 484 485 486 487 488 489 490 491 492 493 494 495 496 497 498 499 500 501 502 503 504 505 506

-- schema
CREATE FUNCTION get_first() RETURNS int LANGUAGE sql AS 'SELECT 10 / (3 - n) FROM generate_series(1, 5) n';
CREATE FUNCTION select_into() RETURNS int LANGUAGE plpgsql
    AS 'DECLARE x int; BEGIN SELECT 10 / (3 - n) FROM generate_series(1, 5) n INTO x; RETURN x; END';

SELECT get_first(), select_into();
-- => 5,5
DO 'DECLARE x int; BEGIN SELECT 10 / (3 - n) FROM generate_series(1, 5) n INTO STRICT x; END';
-- => ERROR P0003
DO 'DECLARE x int; BEGIN PERFORM 10 / (3 - n) FROM generate_series(1, 5) n; END';
-- => ERROR 22012

-- schema
CREATE TABLE item (value bigint);
CREATE FUNCTION count_stable() RETURNS bigint STABLE LANGUAGE sql AS 'SELECT count(*) FROM item';
CREATE FUNCTION count_volatile() RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM item';
CREATE FUNCTION add_item() RETURNS int LANGUAGE sql AS 'INSERT INTO item VALUES (0) RETURNING 0';

INSERT INTO item VALUES (count_stable()) RETURNING value;
-- => 0
INSERT INTO item VALUES (0) RETURNING count_volatile();
-- => 2
SELECT count_stable(), add_item(), count_volatile();
-- => 2,0,3
INSERT INTO item VALUES (9) RETURNING count_stable();
-- => 3
SELECT add_item(), count_stable();
-- => 0,4
