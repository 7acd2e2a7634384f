-- schema
CREATE TABLE audit (id serial, event text);
CREATE TABLE entries (amount int);
CREATE FUNCTION log_amount(amount int) RETURNS int LANGUAGE sql
    AS $$ INSERT INTO audit (event) VALUES ('call') RETURNING amount $$;
CREATE FUNCTION log_entry() RETURNS trigger LANGUAGE plpgsql
    AS $$ BEGIN INSERT INTO audit (event) VALUES ('trigger'); RETURN NEW; END $$;
CREATE TRIGGER log BEFORE INSERT ON entries FOR EACH ROW EXECUTE FUNCTION log_entry();
CREATE TABLE accounts (id int PRIMARY KEY, balance int);
INSERT INTO accounts VALUES (1, 100), (2, 100);
CREATE TABLE requests (id int PRIMARY KEY, payer int);
INSERT INTO requests VALUES (1, 1), (2, 1);
CREATE TABLE approvals (id int PRIMARY KEY);
INSERT INTO approvals VALUES (1), (2);
CREATE TABLE fees (amount int PRIMARY KEY);
INSERT INTO fees VALUES (60);
CREATE FUNCTION is_covered(int) RETURNS bool LANGUAGE plpgsql
    AS 'BEGIN RETURN (SELECT balance >= 60 FROM accounts WHERE id = $1); END';
CREATE FUNCTION debit_account(int) RETURNS int LANGUAGE sql
    AS 'UPDATE accounts SET balance = balance - 60 WHERE id = $1 RETURNING balance';
CREATE FUNCTION get_balance(int) RETURNS int LANGUAGE sql
    AS 'SELECT balance FROM accounts WHERE id = $1';
CREATE FUNCTION set_balance(int, int) RETURNS int LANGUAGE sql
    AS 'UPDATE accounts SET balance = $2 WHERE id = $1 RETURNING balance';
CREATE VIEW due AS SELECT * FROM requests WHERE is_covered(payer);
CREATE TABLE payments (payer int, line_number int);
CREATE FUNCTION post_payment() RETURNS trigger LANGUAGE plpgsql
    AS 'BEGIN PERFORM debit_account(NEW.payer); RETURN NEW; END';
CREATE TRIGGER post BEFORE INSERT ON payments FOR EACH ROW EXECUTE FUNCTION post_payment();
CREATE SEQUENCE counter;
CREATE TABLE numbers (id int, value text DEFAULT currval('counter'));
CREATE TABLE steps (id int, value text);
CREATE FUNCTION get_step() RETURNS text STABLE LANGUAGE plpgsql
    AS $$ BEGIN RETURN current_setting('app.step'); END $$;
CREATE FUNCTION get_step(int) RETURNS text STABLE LANGUAGE plpgsql
    AS $$ BEGIN RETURN current_setting('app.step'); END $$;
CREATE FUNCTION set_step() RETURNS trigger LANGUAGE plpgsql
    AS $$ BEGIN PERFORM set_config('app.step', NEW.id::text, true); RETURN NEW; END $$;
CREATE TRIGGER step BEFORE INSERT ON steps FOR EACH ROW EXECUTE FUNCTION set_step();
CREATE VIEW latest AS SELECT * FROM requests ORDER BY id DESC;
CREATE VIEW tokens AS SELECT id, gen_random_uuid() AS value FROM generate_series(1, 2) id;
CREATE TABLE items (id int PRIMARY KEY);
INSERT INTO items SELECT generate_series(1, 4);
CREATE FUNCTION log_call(int) RETURNS int LANGUAGE plpgsql
    AS $$ BEGIN INSERT INTO audit (event) VALUES ('call'); RETURN $1; END $$;
CREATE TABLE tags (id serial, name int UNIQUE);
CREATE FUNCTION upsert_tag(int) RETURNS int LANGUAGE sql AS 'INSERT INTO tags (name)
    VALUES ($1) ON CONFLICT (name) DO UPDATE SET name = excluded.name RETURNING id';
CREATE TABLE shares (id int PRIMARY KEY, total int);
INSERT INTO shares VALUES (1, 0), (2, 1);
CREATE TABLE parents (a int, b int, UNIQUE (a, b));
INSERT INTO parents VALUES (1, 2);
CREATE TABLE children (a int, b int,
    FOREIGN KEY (a, b) REFERENCES parents (a, b) MATCH FULL INITIALLY DEFERRED);
CREATE DOMAIN cents AS numeric(12, 2);
CREATE TABLE pairs (first int, second int);
CREATE VIEW constants AS SELECT ('(1,2)'::pairs).second;
SELECT set_config('app.step', '0', false);

-- Joined balance
UPDATE accounts SET balance = 120;
SELECT set_balance(payer, funds - 60) FROM (SELECT *, get_balance(payer) AS funds FROM requests) funded JOIN approvals USING (id);
SELECT balance FROM accounts WHERE id = 1;
-- => 0
-- => 60

-- A check is also an output
SELECT debit_account(payer), is_covered(payer) FROM due, fees WHERE amount = 60;
SELECT balance FROM accounts WHERE id = 1;
-- => 40

-- Positive minimum
UPDATE accounts SET balance = 130;
SELECT debit_account(payer) FROM (SELECT *, get_balance(payer) AS funds FROM requests) funded, fees WHERE amount = 60 AND funds >= 100;
SELECT balance FROM accounts WHERE id = 1;
-- => 70

-- Sum
DO $$ DECLARE total int; BEGIN
    SELECT sum(funds) + 0 * count(debit_account(payer)) INTO total
    FROM (SELECT *, get_balance(payer) AS funds FROM requests) funded, fees WHERE amount = 60;
    INSERT INTO audit (event) VALUES (total); END $$;
SELECT coalesce(string_agg(event, ' ' ORDER BY id), 'none') FROM audit;
-- => 140

-- Equijoin
SELECT debit_account(payer), is_covered(payer) FROM due JOIN approvals USING (id);
SELECT balance FROM accounts WHERE id = 1;
-- => -20
-- => 40

-- Sort
SELECT debit_account(payer), is_covered(payer) FROM due ORDER BY id;
SELECT balance FROM accounts WHERE id = 1;
-- => 40
-- => -20

-- Loop in a block
DO $$ DECLARE funds int; BEGIN FOR funds IN SELECT get_balance(payer) FROM requests LOOP
    INSERT INTO audit (event) VALUES (funds); UPDATE accounts SET balance = 40;
    END LOOP; END $$;
SELECT coalesce(string_agg(event, ' ' ORDER BY id), 'none') FROM audit;
-- => 100 100

-- Locked join
WITH locked AS (SELECT payer FROM requests JOIN accounts ON accounts.id = payer
    WHERE requests.id <= 2 FOR UPDATE OF accounts)
    INSERT INTO payments SELECT payer FROM locked
    UNION ALL SELECT payer FROM locked WHERE payer = 2;
SELECT balance FROM accounts WHERE id = 1;
-- => 40

-- Window
INSERT INTO numbers SELECT row_number() OVER ()
    FROM (SELECT id, nextval('counter') FROM requests) source;
SELECT string_agg(value, ' ' ORDER BY id) FROM numbers;
-- => 1 2

-- Group key
INSERT INTO steps SELECT id, get_step() FROM (TABLE requests ORDER BY id) source
    GROUP BY 1, 2 ORDER BY 1;
SELECT string_agg(value, ' ' ORDER BY id) FROM steps;
-- => 0 1

-- Where
INSERT INTO steps SELECT id, id - 1 FROM requests WHERE get_step()::int = id - 1;
SELECT string_agg(value, ' ' ORDER BY id) FROM steps;
-- => 0 1

-- Case
INSERT INTO steps SELECT id, CASE WHEN id > 0 THEN get_step() END FROM requests ORDER BY id;
SELECT string_agg(value, ' ' ORDER BY id) FROM steps;
-- => 0 1
-- => 0 0

-- Beside nextval
INSERT INTO steps SELECT id + 0 * nextval('counter'), current_setting('app.step')
    FROM requests ORDER BY id + 0;
SELECT string_agg(value, ' ' ORDER BY id) FROM steps;
-- => 0 0

-- Constant null
SELECT log_amount(1), debit_account(1) * nullif(1, 1);
SELECT balance FROM accounts WHERE id = 1;
-- => 100

-- Empty join
SELECT * FROM (SELECT log_amount(1)) logged, fees WHERE amount = 7;
SELECT count(*) || ' calls' FROM audit;
-- => 1 calls

-- Equijoin
SELECT FROM (SELECT log_amount(1) AS id) logged JOIN fees ON id = amount AND amount + 0 = 7;
SELECT count(*) || ' calls' FROM audit;
-- => 1 calls
-- => 0 calls

-- Reversed
SELECT * FROM fees, (SELECT log_amount(1)) logged WHERE amount = 7;
SELECT count(*) || ' calls' FROM audit;
-- => 0 calls

-- Unread output
SELECT id FROM (SELECT id, (SELECT item.id
    WHERE item.id IN (SELECT value FROM items, log_call(id) AS value) OR item.id < 4) result
    FROM items item) results WHERE id > 1;
SELECT count(*) || ' calls' FROM audit;
-- => 4 calls

-- Audit order
INSERT INTO entries SELECT amount FROM generate_series(1, 2) amount
    WHERE log_amount(amount) > 0;
SELECT coalesce(string_agg(event, ' ' ORDER BY id), 'none') FROM audit;
-- => call trigger call trigger

-- Random view
INSERT INTO audit (event) SELECT count(DISTINCT (SELECT value
    FROM tokens JOIN generate_series(1, 2) id USING (id) WHERE id = 1 + step % 2))
    FROM generate_series(1, 6) step;
SELECT coalesce(string_agg(event, ' ' ORDER BY id), 'none') FROM audit;
-- => 6

-- Ordered view
INSERT INTO audit (event) SELECT id FROM latest LEFT JOIN fees ON amount = id LIMIT 1;
SELECT coalesce(string_agg(event, ' ' ORDER BY id), 'none') FROM audit;
-- => 2

-- Inner join
INSERT INTO audit (event) SELECT id FROM latest JOIN approvals USING (id) LIMIT 1;
SELECT coalesce(string_agg(event, ' ' ORDER BY id), 'none') FROM audit;
-- => 2
-- => 1

-- Lag
INSERT INTO payments SELECT payer, lag(id) OVER () FROM due;
SELECT balance FROM accounts WHERE id = 1;
-- => 40

-- First_value
SELECT debit_account(payer), first_value(id) OVER () FROM due;
SELECT balance FROM accounts WHERE id = 1;
-- => 40

-- Sorted source
WITH sorted AS (SELECT * FROM requests ORDER BY id LIMIT 5)
    SELECT debit_account(payer), row_number() OVER () FROM sorted WHERE is_covered(payer);
SELECT balance FROM accounts WHERE id = 1;
-- => 40

-- Row comparison
UPDATE accounts SET balance = 1000;
SELECT debit_account(payer) FROM (SELECT * FROM requests WHERE (get_balance(payer), id) >= (60, 0)) batch ORDER BY id;
SELECT balance FROM accounts WHERE id = 1;
-- => 880

-- Any
UPDATE accounts SET balance = 1000;
SELECT debit_account(payer) FROM (SELECT * FROM requests WHERE get_balance(payer) >= ANY (ARRAY[60, 70])) batch ORDER BY id;
SELECT balance FROM accounts WHERE id = 1;
-- => 880

-- Sum
UPDATE accounts SET balance = 1000;
SELECT debit_account(payer) FROM (SELECT * FROM requests WHERE get_balance(payer) + get_balance(payer) >= 120) batch ORDER BY id;
SELECT balance FROM accounts WHERE id = 1;
-- => 880

-- Limited subquery
SELECT debit_account(id) FROM (SELECT id FROM accounts LIMIT 2) batch;
SELECT balance FROM accounts WHERE id = 1;
-- => 40

-- Currval
CREATE TRIGGER log BEFORE INSERT ON numbers FOR EACH ROW EXECUTE FUNCTION log_entry();
INSERT INTO numbers SELECT nextval('counter') FROM requests WHERE nextval('counter') > 0;
SELECT string_agg(value, ' ' ORDER BY id) FROM numbers;
-- => 2 4

-- Upsert
WITH first_tags AS (SELECT id, upsert_tag(id) FROM requests)
    INSERT INTO entries SELECT upsert_tag(id + 1) FROM first_tags;
SELECT string_agg(name::text, ' ' ORDER BY id) FROM tags;
-- => 1 2 3

-- Constant case
SELECT FROM requests own, requests other
    WHERE log_call(own.id) * CASE WHEN 'USD' = 'USD' THEN 1 ELSE other.id + 1 END > 0;
SELECT count(*) || ' calls' FROM audit;
-- => 2 calls

-- Indexed sort
INSERT INTO steps SELECT id, get_step(id) FROM requests ORDER BY id;
SELECT string_agg(value, ' ' ORDER BY id) FROM steps;
-- => 0 1
-- => 0 0

-- Drop column
ALTER TABLE pairs DROP first;
TABLE constants;
SET CONSTRAINTS ALL IMMEDIATE;
SELECT 'ok';
-- => ok

-- Add column
ALTER TABLE pairs ADD third int;
TABLE constants;
SET CONSTRAINTS ALL IMMEDIATE;
SELECT 'ok';
-- => ok

-- All
SELECT true = ALL (SELECT log_call(id) > 0 FROM shares);
SELECT count(*) FROM audit;
-- => 2

-- Limit
WITH batch AS (SELECT id FROM shares WHERE get_balance(id) > 0)
    SELECT FROM (TABLE batch LIMIT 2) first_due, debit_account(id);
SELECT balance FROM accounts WHERE id = 1;
-- => 40

-- Condition order
SELECT FROM shares WHERE 1 / total + 1 > 0 AND total <> 0;
SET CONSTRAINTS ALL IMMEDIATE;
SELECT 'ok';
-- => ok

-- Unused aggregate
SELECT total FROM (SELECT total, sum(1 / total) FROM shares GROUP BY total) sums;
SET CONSTRAINTS ALL IMMEDIATE;
SELECT 'ok';
-- => ok

-- Match full
INSERT INTO children VALUES (1, NULL);
UPDATE children SET b = 2;
SET CONSTRAINTS ALL IMMEDIATE;
SELECT 'ok';
-- => ok

-- Do nothing
WITH added AS (INSERT INTO shares VALUES (7, 1) RETURNING *)
    INSERT INTO shares TABLE added ON CONFLICT DO NOTHING;
SET CONSTRAINTS ALL IMMEDIATE;
SELECT 'ok';
-- => ok
