-- schema
CREATE TABLE account (id int PRIMARY KEY, balance int);
INSERT INTO account VALUES (1, 100), (2, 100);
CREATE TABLE request (id int PRIMARY KEY, payer int);
INSERT INTO request VALUES (1, 1), (2, 1);
CREATE TABLE entry (payer int, line_number int);
CREATE FUNCTION is_covered(int) RETURNS bool LANGUAGE sql
    AS 'SELECT balance >= 60 FROM account WHERE id = $1';
CREATE FUNCTION debit_account(int) RETURNS int LANGUAGE sql
    AS 'UPDATE account SET balance = balance - 60 WHERE id = $1 RETURNING balance';
CREATE FUNCTION post_entry() RETURNS trigger LANGUAGE plpgsql
    AS 'BEGIN PERFORM debit_account(NEW.payer); RETURN NEW; END';
CREATE TRIGGER post BEFORE INSERT ON entry FOR EACH ROW EXECUTE FUNCTION post_entry();
CREATE VIEW due AS SELECT * FROM request WHERE is_covered(payer);

-- check
SELECT balance FROM account ORDER BY id;

SELECT debit_account(payer), row_number() OVER () FROM due;
-- => 40 100

SELECT debit_account(payer) FROM (SELECT *, row_number() OVER () FROM request WHERE is_covered(payer)) AS numbered;
-- => 40 100

WITH paid AS (SELECT balance FROM due, debit_account(payer) AS balance) TABLE paid;
-- => 40 100

SELECT count(*) FROM (SELECT balance FROM due, debit_account(payer) AS balance) AS paid;
-- => 40 100

SELECT balance FROM due LEFT JOIN LATERAL debit_account(payer) AS balance ON true WHERE id > 0;
-- => 40 100

SELECT balance FROM due, debit_account(payer) AS balance UNION SELECT 1;
-- => 40 100

SELECT debit_account(payer), row_number() OVER () FROM due UNION SELECT 1, 1;
-- => 40 100

(SELECT debit_account(payer), row_number() OVER () FROM due OFFSET 0) UNION ALL SELECT 1, 1;
-- => 40 100

SELECT (SELECT count(balance + step) FROM due, debit_account(payer) AS balance WHERE step > 0) FROM generate_series(1, 1) AS step;
-- => 40 100

SELECT debit_account(payer) FROM (VALUES (1, is_covered(1)), (1, is_covered(1))) AS batch (payer, is_accepted) WHERE is_accepted;
-- => 40 100

INSERT INTO entry SELECT payer, row_number() OVER () FROM request WHERE is_covered(payer);
-- => 40 100

INSERT INTO entry SELECT payer, generate_series(1, 1) FROM due;
-- => 40 100

INSERT INTO entry SELECT payer FROM (VALUES (1, is_covered(1)), (1, is_covered(1))) AS batch (payer, is_accepted) WHERE is_accepted;
-- => 40 100

WITH numbered AS (SELECT *, row_number() OVER () FROM due) SELECT debit_account(payer) FROM numbered;
-- => 40 100

INSERT INTO entry SELECT payer, lag(id) OVER () FROM due;
-- => 40 100

SELECT debit_account(payer), first_value(id) OVER () FROM due;
-- => 40 100

SELECT (SELECT count(debit_account(payer) + number) FROM (SELECT payer, row_number() OVER () AS number FROM due WHERE id >= first_id) AS numbered) FROM generate_series(1, 1) AS first_id;
-- => 40 100

SELECT lag(id) OVER () FROM due;
-- => 100 100

SELECT debit_account(payer), count(*) OVER () FROM due;
-- => -20 100

SELECT debit_account(payer), row_number() OVER ()
    FROM (SELECT payer, is_covered(payer) AS is_accepted FROM request ORDER BY id OFFSET 0) AS sorted
    WHERE is_accepted;
-- => 40 100

WITH sorted AS (SELECT * FROM request ORDER BY id LIMIT 5)
    SELECT debit_account(payer), row_number() OVER () FROM sorted WHERE is_covered(payer);
-- => 40 100

WITH sorted AS (SELECT payer, is_covered(payer) AS is_accepted FROM request ORDER BY id)
    SELECT debit_account(payer), row_number() OVER () FROM sorted WHERE is_accepted;
-- => 40 100

INSERT INTO entry SELECT payer FROM request JOIN account ON account.id = payer FOR UPDATE OF account;
-- => 40 100

INSERT INTO entry SELECT * FROM (SELECT payer FROM request JOIN account ON account.id = payer FOR UPDATE OF account) AS locked;
-- => 40 100

INSERT INTO entry WITH locked AS (SELECT payer FROM request JOIN account ON account.id = payer FOR UPDATE OF account) TABLE locked;
-- => 40 100

WITH locked AS (SELECT payer FROM request JOIN account ON account.id = payer FOR UPDATE OF account) INSERT INTO entry TABLE locked;
-- => 40 100

WITH locked AS (SELECT payer FROM request JOIN account ON account.id = payer FOR UPDATE OF account) INSERT INTO entry SELECT * FROM (TABLE locked) AS nested;
-- => 40 100

WITH locked AS (SELECT id FROM account WHERE id = 1 FOR UPDATE)
    INSERT INTO entry SELECT 1 UNION ALL TABLE locked;
-- => 40 100

WITH locked AS (SELECT payer FROM request JOIN account ON account.id = payer FOR UPDATE OF account) INSERT INTO entry SELECT min(payer) FROM locked;
-- => 40 100

WITH locked AS (SELECT payer FROM request JOIN account ON account.id = payer FOR UPDATE OF account) INSERT INTO entry SELECT DISTINCT payer FROM locked;
-- => 40 100

WITH locked AS (SELECT payer FROM request JOIN account ON account.id = payer FOR UPDATE OF account) INSERT INTO entry SELECT payer FROM locked ORDER BY -payer;
-- => -20 100

WITH locked AS (SELECT payer FROM request JOIN account ON account.id = payer FOR UPDATE OF account) INSERT INTO entry SELECT payer FROM locked WHERE (SELECT count(*) FROM locked) = 2;
-- => -20 100

-- schema
CREATE TABLE account (id int PRIMARY KEY, balance int);
INSERT INTO account VALUES (1, 100), (2, 100);
CREATE TABLE request (id int PRIMARY KEY, payer int);
INSERT INTO request VALUES (1, 1), (2, 2);
CREATE TABLE entry (payer int, line_number int);
CREATE FUNCTION is_covered(int) RETURNS bool LANGUAGE sql
    AS 'SELECT balance >= 60 FROM account WHERE id = $1';
CREATE FUNCTION debit_account(int) RETURNS int LANGUAGE sql
    AS 'UPDATE account SET balance = balance - 60 WHERE id = $1 RETURNING balance';
CREATE FUNCTION post_entry() RETURNS trigger LANGUAGE plpgsql
    AS 'BEGIN PERFORM debit_account(NEW.payer); RETURN NEW; END';
CREATE TRIGGER post BEFORE INSERT ON entry FOR EACH ROW EXECUTE FUNCTION post_entry();
CREATE VIEW due AS SELECT * FROM request WHERE is_covered(payer);

SELECT number FROM (SELECT id, row_number() OVER () AS number FROM due) AS numbered WHERE id = 2;
-- => 2
SELECT number FROM (SELECT id, row_number() OVER () AS number FROM due) AS numbered WHERE id = 2;
-- => 2
SELECT number FROM account JOIN (SELECT id, row_number() OVER () AS number FROM due) AS numbered USING (id) WHERE id = 2;
-- => 2
SELECT number FROM account JOIN (SELECT id, row_number() OVER () AS number FROM due) AS numbered USING (id) WHERE id = 2;
-- => 2
SELECT CASE WHEN id = 2 THEN row_number() OVER () END FROM due OFFSET 1;
-- => 2
SELECT CASE WHEN id = 2 THEN row_number() OVER () END FROM due OFFSET 1;
-- => 2

-- check
SELECT balance FROM account ORDER BY id;

SELECT debit_account(payer), row_number() OVER () FROM due;
-- => 40 40

SELECT debit_account(payer) FROM (SELECT *, row_number() OVER () FROM request WHERE is_covered(payer)) AS numbered;
-- => 40 40

WITH paid AS (SELECT balance FROM due, debit_account(payer) AS balance) TABLE paid;
-- => 40 40

SELECT count(*) FROM (SELECT balance FROM due, debit_account(payer) AS balance) AS paid;
-- => 40 40

SELECT balance FROM due LEFT JOIN LATERAL debit_account(payer) AS balance ON true WHERE id > 0;
-- => 40 40

SELECT balance FROM due, debit_account(payer) AS balance UNION SELECT 1;
-- => 40 40

SELECT debit_account(payer), row_number() OVER () FROM due UNION SELECT 1, 1;
-- => 40 40

(SELECT debit_account(payer), row_number() OVER () FROM due OFFSET 0) UNION ALL SELECT 1, 1;
-- => 40 40

SELECT (SELECT count(balance + step) FROM due, debit_account(payer) AS balance WHERE step > 0) FROM generate_series(1, 1) AS step;
-- => 40 40

SELECT debit_account(payer) FROM (VALUES (1, is_covered(1)), (2, is_covered(2))) AS batch (payer, is_accepted) WHERE is_accepted;
-- => 40 40

INSERT INTO entry SELECT payer, row_number() OVER () FROM request WHERE is_covered(payer);
-- => 40 40

INSERT INTO entry SELECT payer, generate_series(1, 1) FROM due;
-- => 40 40

INSERT INTO entry SELECT payer FROM (VALUES (1, is_covered(1)), (2, is_covered(2))) AS batch (payer, is_accepted) WHERE is_accepted;
-- => 40 40

WITH numbered AS (SELECT *, row_number() OVER () FROM due) SELECT debit_account(payer) FROM numbered;
-- => 40 40

SELECT (SELECT cardinality(ARRAY(SELECT balance FROM debit_account(1) AS balance LIMIT 0))
    FROM request WHERE payer = 2 ORDER BY 1);
-- => 100 100

SELECT (SELECT cardinality(ARRAY(SELECT balance FROM debit_account(1) AS balance LIMIT 1 - 1))
    FROM request WHERE payer = 2 ORDER BY 1);
-- => 100 100

SELECT (SELECT cardinality(ARRAY(SELECT balance FROM debit_account(1) AS balance LIMIT 2 - 1))
    FROM request WHERE payer = 2 ORDER BY 1);
-- => 40 100

SELECT (SELECT cardinality(ARRAY(SELECT balance FROM (SELECT * FROM debit_account(1) AS balance WHERE EXISTS (TABLE request)) AS paid LIMIT 0))
    FROM request WHERE payer = 2 ORDER BY 1);
-- => 100 100

SELECT (SELECT cardinality(ARRAY(SELECT balance FROM (SELECT * FROM debit_account(1) AS balance WHERE EXISTS (TABLE request)) AS paid LIMIT 1 - 1))
    FROM request WHERE payer = 2 ORDER BY 1);
-- => 100 100

SELECT (SELECT cardinality(ARRAY(SELECT balance FROM (SELECT * FROM debit_account(1) AS balance WHERE EXISTS (TABLE request)) AS paid LIMIT 2 - 1))
    FROM request WHERE payer = 2 ORDER BY 1);
-- => 40 100

SELECT 1 FROM request, request AS other WHERE debit_account(request.payer) * CASE WHEN 'USD' = 'USD' THEN 1 ELSE other.id END > 0;
-- => 40 40

SELECT 1 FROM request, request AS other WHERE debit_account(request.payer + 0 * other.id) * CASE WHEN 'USD' = 'USD' THEN 1 ELSE other.id END > 0;
-- => -20 -20

SELECT debit_account(id) * CASE WHEN 'USD' = 'USD' THEN abs(NULL) ELSE 1 END FROM request;
-- => 100 100

UPDATE request SET payer = debit_account(id) * CASE WHEN 'USD' = 'USD' THEN abs(NULL) ELSE 1 END;
-- => 100 100

SELECT debit_account(id) * CASE WHEN 'USD' <> 'USD' THEN 1 END FROM request;
-- => 100 100

UPDATE request SET payer = debit_account(id) * CASE WHEN 'USD' <> 'USD' THEN 1 END;
-- => 100 100

SELECT debit_account(id) * CASE 'USD' WHEN 'EUR' THEN id END FROM request;
-- => 100 100

UPDATE request SET payer = debit_account(id) * CASE 'USD' WHEN 'EUR' THEN id END;
-- => 100 100

SELECT debit_account(id) * coalesce(NULL, CASE WHEN 1 = 2 THEN 1 END) FROM request;
-- => 100 100

UPDATE request SET payer = debit_account(id) * coalesce(NULL, CASE WHEN 1 = 2 THEN 1 END);
-- => 100 100

SELECT debit_account(id) * CASE WHEN 'USD' = 'USD' THEN 1 END FROM request;
-- => 40 40

UPDATE request SET payer = debit_account(id) * CASE WHEN 'USD' = 'USD' THEN 1 END;
-- => 40 40

SELECT debit_account(id) * CASE WHEN id = 3 THEN 1 END FROM request;
-- => 40 40

UPDATE request SET payer = debit_account(id) * CASE WHEN id = 3 THEN 1 END;
-- => 40 40

SELECT debit_account(id) * coalesce(CASE WHEN 1 = 2 THEN 1 END, 2) FROM request;
-- => 40 40

UPDATE request SET payer = debit_account(id) * coalesce(CASE WHEN 1 = 2 THEN 1 END, 2);
-- => 40 40

INSERT INTO entry SELECT payer FROM request JOIN account ON account.id = payer FOR UPDATE OF account;
-- => 40 40

INSERT INTO entry SELECT * FROM (SELECT payer FROM request JOIN account ON account.id = payer FOR UPDATE OF account) AS locked;
-- => 40 40

INSERT INTO entry WITH locked AS (SELECT payer FROM request JOIN account ON account.id = payer FOR UPDATE OF account) TABLE locked;
-- => 40 40

WITH locked AS (SELECT payer FROM request JOIN account ON account.id = payer FOR UPDATE OF account) INSERT INTO entry TABLE locked;
-- => 40 40

WITH locked AS (SELECT payer FROM request JOIN account ON account.id = payer FOR UPDATE OF account) INSERT INTO entry SELECT * FROM (TABLE locked) AS nested;
-- => 40 40

WITH locked AS (SELECT id FROM account WHERE id = 2 FOR UPDATE)
    INSERT INTO entry SELECT 1 UNION ALL TABLE locked;
-- => 40 40

-- schema
CREATE TABLE request (id int PRIMARY KEY, result int);
INSERT INTO request VALUES (1), (2);
CREATE TABLE claim (key int PRIMARY KEY, total int DEFAULT 1);
CREATE FUNCTION claim_key(int) RETURNS bool LANGUAGE plpgsql
    AS 'BEGIN INSERT INTO claim VALUES ($1) ON CONFLICT DO NOTHING; RETURN FOUND; END';
CREATE FUNCTION try_insert(int) RETURNS bool LANGUAGE plpgsql AS 'BEGIN
    INSERT INTO claim VALUES ($1); RETURN true;
    EXCEPTION WHEN unique_violation THEN RETURN false; END';
CREATE FUNCTION release_key(int) RETURNS int LANGUAGE sql
    AS 'DELETE FROM claim WHERE key = $1 RETURNING key';
CREATE FUNCTION add_use(int) RETURNS int LANGUAGE sql AS 'INSERT INTO claim VALUES ($1)
    ON CONFLICT (key) DO UPDATE SET total = claim.total + 1; SELECT 1';
CREATE FUNCTION take_number(int) RETURNS int LANGUAGE sql AS 'INSERT INTO claim VALUES ($1)
    ON CONFLICT (key) DO UPDATE SET total = claim.total + 1 RETURNING total';

-- check
SELECT result FROM request;

UPDATE request SET result = release_key(7) WHERE claim_key(7);
-- => 7 7

UPDATE request SET result = release_key(7) WHERE try_insert(7);
-- => 7 7

UPDATE request SET result = take_number(7) WHERE take_number(7) > 0;
-- => 2 4

UPDATE request SET result = release_key(id) WHERE claim_key(id);
-- => 1 2

UPDATE request SET result = add_use(7) WHERE add_use(7) > 0;
-- => 1 1

-- schema
CREATE TABLE request (id int PRIMARY KEY);
INSERT INTO request VALUES (1), (2), (3);
CREATE TABLE event (label text, context text);
CREATE FUNCTION set_context(int) RETURNS bool LANGUAGE sql
    AS $$ SELECT set_config('app.request', $1::text, true) <> '' $$;
CREATE FUNCTION copy_context() RETURNS trigger LANGUAGE plpgsql
    AS $$ BEGIN NEW.context = current_setting('app.request'); RETURN NEW; END $$;
CREATE TRIGGER context BEFORE INSERT ON event FOR EACH ROW EXECUTE FUNCTION copy_context();

-- check
SELECT context FROM event;

INSERT INTO event SELECT set_config('app.request', id::text, true) FROM request;
-- => 1 2 3

INSERT INTO event SELECT set_config('app.request', id::text, true) FROM request ORDER BY -id LIMIT 2;
-- => 3 2

INSERT INTO event SELECT id FROM request WHERE set_context(id);
-- => 1 2 3

INSERT INTO event SELECT id FROM request WHERE set_context(7);
-- => 7 7 7

INSERT INTO event WITH changed AS (SELECT set_config('app.request', id::text, true) FROM request) TABLE changed;
-- => 1 2 3

INSERT INTO event WITH changed AS (SELECT set_config('app.request', id::text, true) FROM request) SELECT count(*) FROM changed;
-- => 3

INSERT INTO event WITH changed AS (SELECT set_config('app.request', id::text, true) FROM request) SELECT (SELECT count(*) FROM changed);
-- => 3

-- schema
CREATE TABLE audit (event text);
CREATE TABLE request (id int PRIMARY KEY);
INSERT INTO request VALUES (1), (2);
CREATE TABLE entry (amount int);
CREATE FUNCTION log_amount(amount int) RETURNS int LANGUAGE sql
    AS $$ INSERT INTO audit VALUES ('call') RETURNING amount $$;
CREATE FUNCTION log_entry() RETURNS trigger LANGUAGE plpgsql
    AS $$ BEGIN INSERT INTO audit VALUES (NEW.amount); RETURN NEW; END $$;
CREATE TRIGGER log BEFORE INSERT ON entry FOR EACH ROW EXECUTE FUNCTION log_entry();

-- check
TABLE audit;

INSERT INTO entry SELECT log_amount(id) FROM generate_series(1, 2) AS id;
-- => call 1 call 2

INSERT INTO entry SELECT log_amount(id) FROM request;
-- => call 1 call 2

INSERT INTO entry SELECT log_amount(id) FROM request ORDER BY id FOR UPDATE;
-- => call 1 call 2

-- schema
CREATE TABLE account (id int PRIMARY KEY);
INSERT INTO account VALUES (1), (2);
CREATE VIEW token AS SELECT id, gen_random_uuid() AS value FROM account;

SELECT count(DISTINCT (SELECT value FROM (TABLE token) AS nested WHERE id = 1 + step % 2))
    FROM generate_series(1, 6) AS step;
-- => 6
SELECT count(DISTINCT (SELECT value FROM (SELECT id, value::text || id AS value FROM (TABLE token) AS copied) AS nested WHERE id = 1 + step % 2))
    FROM generate_series(1, 6) AS step;
-- => 6
SELECT count(DISTINCT (SELECT value FROM (TABLE token UNION ALL SELECT 9, NULL) AS nested WHERE id = 1 + step % 2))
    FROM generate_series(1, 6) AS step;
-- => 6
SELECT count(DISTINCT (SELECT value FROM (VALUES (1, gen_random_uuid()), (2, gen_random_uuid())) AS nested (id, value) WHERE id = 1 + step % 2))
    FROM generate_series(1, 6) AS step;
-- => 6

-- schema
CREATE FUNCTION get_tenant() RETURNS text STABLE LANGUAGE sql
    AS $$ SELECT current_setting('app.tenant') $$;

SELECT current_setting('app.tenant') FROM generate_series(1, 3) AS id WHERE set_config('app.tenant', id::text, true) <> '';
-- => 1 2 3
SELECT right(set_config('app.tenant', id::text, true) || current_setting('app.tenant'), 1) FROM generate_series(1, 3) AS id;
-- => 1 2 3
WITH changed AS (SELECT set_config('app.tenant', id::text, true) FROM generate_series(1, 3) AS id) SELECT current_setting('app.tenant') FROM changed;
-- => 1 2 3
SELECT get_tenant() FROM generate_series(1, 3) AS id WHERE set_config('app.tenant', id::text, true) <> '';
-- => 1 2 3
SELECT right(set_config('app.tenant', id::text, true) || get_tenant(), 1) FROM generate_series(1, 3) AS id;
-- => 1 2 3
WITH changed AS (SELECT set_config('app.tenant', id::text, true) FROM generate_series(1, 3) AS id) SELECT get_tenant() FROM changed;
-- => 1 2 3

-- schema
CREATE TABLE payment (id serial, amount int);
CREATE TABLE entry (amount int, payment_id bigint DEFAULT currval('payment_id_seq'));

-- check
SELECT payment_id FROM entry;

WITH paid AS (INSERT INTO payment (amount) VALUES (5), (6) RETURNING amount) INSERT INTO entry SELECT amount, currval('payment_id_seq') FROM paid;
-- => 1 2

WITH paid AS (INSERT INTO payment (amount) VALUES (5), (6) RETURNING amount) INSERT INTO entry SELECT sum(amount) FROM paid;
-- => 2

WITH numbered AS (SELECT nextval('payment_id_seq') FROM generate_series(1, 2)) INSERT INTO entry TABLE numbered;
-- => 1 2

-- schema
CREATE TABLE account (id int PRIMARY KEY, balance int);
INSERT INTO account VALUES (1, 100), (2, 100);
CREATE TABLE request (id int PRIMARY KEY, payer int);
INSERT INTO request VALUES (1, 1), (2, 2);
CREATE TABLE entry (payer int, line_number int);
CREATE FUNCTION is_covered(int) RETURNS bool LANGUAGE sql
    AS 'SELECT balance >= 60 FROM account WHERE id = $1';
CREATE FUNCTION debit_account(int) RETURNS int LANGUAGE sql
    AS 'UPDATE account SET balance = balance - 60 WHERE id = $1 RETURNING balance';
CREATE FUNCTION post_entry() RETURNS trigger LANGUAGE plpgsql
    AS 'BEGIN PERFORM debit_account(NEW.payer); RETURN NEW; END';
CREATE TRIGGER post BEFORE INSERT ON entry FOR EACH ROW EXECUTE FUNCTION post_entry();
CREATE VIEW due AS SELECT * FROM request WHERE is_covered(payer);
CREATE VIEW latest AS SELECT * FROM request ORDER BY -id;
CREATE VIEW nested AS SELECT id, payer FROM latest WHERE id > 0;

SELECT id * 10 + row_number() OVER () FROM latest WHERE is_covered(payer);
-- => 21 12
SELECT id * 10 + row_number() OVER () FROM nested WHERE is_covered(payer);
-- => 21 12
SELECT id * 10 + row_number() OVER () FROM (SELECT * FROM due ORDER BY -id) AS sorted;
-- => 21 12
SELECT id * 10 + row_number() OVER () FROM latest JOIN (SELECT id AS payer FROM account) AS payers USING (payer) WHERE is_covered(payer);
-- => 21 12
-- => 11 22
SELECT id * 10 + row_number() OVER () FROM latest LEFT JOIN entry USING (payer) WHERE is_covered(id);
-- => 11 22
-- => 21 12
WITH changed AS (UPDATE request SET payer = payer RETURNING *)
    SELECT id * 10 + row_number() OVER () FROM (SELECT * FROM changed ORDER BY -id) AS sorted LEFT JOIN entry USING (payer);
-- => 11 22
-- => 21 12
WITH changed AS (UPDATE request SET payer = payer RETURNING id)
    SELECT id * 10 + row_number() OVER () FROM (SELECT * FROM changed ORDER BY -id) AS sorted;
-- => 21 12

-- schema
CREATE SEQUENCE ids;
CREATE TABLE item (total int, quantity int);
INSERT INTO item VALUES (10, 2), (0, 0);
CREATE VIEW price AS SELECT quantity, total / quantity AS unit_price FROM item;
CREATE TABLE report (id bigint, label text);

-- check
SELECT label FROM report;

INSERT INTO report SELECT nextval('ids'), CASE WHEN quantity > 0 THEN to_char(unit_price, 'FM9') ELSE '-' END FROM price;
-- => 5 -

INSERT INTO report SELECT nextval('ids'), coalesce(nullif(quantity, 2), unit_price + 0 * nextval('ids')) FROM price;
-- => 5 0

INSERT INTO report SELECT nextval('ids'), quantity > 0 AND to_char(unit_price, 'FM9') = '5' FROM price;
-- => true false

INSERT INTO report SELECT nextval('ids'), CASE WHEN quantity > 0 THEN to_char(unit_price, 'FM9') ELSE '-' END FROM (TABLE price) AS nested;
-- => 5 -

INSERT INTO report SELECT nextval('ids'), coalesce(nullif(quantity, 2), unit_price + 0 * nextval('ids')) FROM (TABLE price) AS nested;
-- => 5 0

INSERT INTO report SELECT nextval('ids'), quantity > 0 AND to_char(unit_price, 'FM9') = '5' FROM (TABLE price) AS nested;
-- => true false

-- schema
CREATE TABLE event (id int, context text);
CREATE FUNCTION get_setting(text) RETURNS text STABLE LANGUAGE sql
    AS 'SELECT current_setting($1, true)';
CREATE FUNCTION set_context() RETURNS trigger LANGUAGE plpgsql
    AS $$ BEGIN PERFORM set_config('app.last', NEW.id::text, true); RETURN NEW; END $$;
CREATE TRIGGER context BEFORE INSERT ON event FOR EACH ROW EXECUTE FUNCTION set_context();

-- check
SELECT context FROM event;

INSERT INTO event SELECT id, current_setting('app.last', true) FROM generate_series(1, 2) AS id;
-- => NULL 1

INSERT INTO event SELECT id, get_setting('app.last') FROM generate_series(1, 2) AS id;
-- => NULL 1

-- check
SELECT id FROM event;

INSERT INTO event SELECT id, get_setting('app.other') FROM generate_series(1, 2) AS id;
-- => 1 2

-- schema
CREATE TABLE event (id int, context text);
CREATE FUNCTION get_setting(text) RETURNS text STABLE LANGUAGE sql
    AS 'SELECT current_setting($1, true)';
CREATE FUNCTION set_context() RETURNS trigger LANGUAGE plpgsql
    AS $$ BEGIN PERFORM set_config('app.last', NEW.id::text, true); RETURN NEW; END $$;
CREATE TRIGGER context BEFORE INSERT ON event FOR EACH ROW EXECUTE FUNCTION set_context();
CREATE TABLE request (id int PRIMARY KEY, priority int);
INSERT INTO request VALUES (1, 1), (2, 2), (3, 3);
CREATE FUNCTION get_context(int) RETURNS text STABLE LANGUAGE plpgsql
    AS $$ BEGIN RETURN coalesce(current_setting('app.last', true), '0'); END $$;
CREATE FUNCTION get_inlined_context(int) RETURNS text STABLE LANGUAGE sql
    AS $$ SELECT coalesce(current_setting('app.last', true), '0') $$;

-- check
SELECT context FROM event;

INSERT INTO event SELECT DISTINCT id, get_context(id) FROM request;
-- => 0 0 0

INSERT INTO event SELECT DISTINCT id, get_context(id) FROM request WHERE id > 0 ORDER BY id LIMIT 3;
-- => 0 0 0

INSERT INTO event SELECT DISTINCT priority, get_inlined_context(id) FROM request;
-- => 0 0 0

INSERT INTO event SELECT id, get_context(id) FROM request ORDER BY priority;
-- => 0 0 0

INSERT INTO event SELECT id, get_context(1) FROM request ORDER BY priority FOR UPDATE;
-- => 0 0 0

INSERT INTO event SELECT id, get_inlined_context(1) FROM request WHERE id > 0 ORDER BY priority, id FOR SHARE;
-- => 0 0 0

INSERT INTO event SELECT id, get_context(id) FROM request ORDER BY id;
-- => 0 1 2
-- => 0 0 0

INSERT INTO event SELECT id, get_context(id) FROM request ORDER BY id, priority;
-- => 0 0 0

INSERT INTO event SELECT DISTINCT id, get_inlined_context(id) FROM request ORDER BY id;
-- => 0 1 2
-- => 0 0 0

INSERT INTO event SELECT id, get_context(1) FROM request ORDER BY id FOR UPDATE;
-- => 0 1 2
-- => 0 0 0

INSERT INTO event SELECT id, get_context(1) FROM request ORDER BY priority LIMIT 3 FOR UPDATE;
-- => 0 1 2

INSERT INTO event SELECT id, get_context(1) FROM (SELECT * FROM request ORDER BY priority) sorted;
-- => 0 1 2

INSERT INTO event SELECT id, get_context(1) FROM (SELECT * FROM request ORDER BY priority) sorted FOR UPDATE;
-- => 0 1 2

INSERT INTO event SELECT id + (random() * 0)::int, get_context(1) FROM request ORDER BY priority FOR UPDATE;
-- => 0 1 2

INSERT INTO event SELECT id, get_context(id) FROM request ORDER BY priority LIMIT 3;
-- => 0 1 2

INSERT INTO event SELECT id, get_context(1) FROM request ORDER BY priority LIMIT 3;
-- => 0 1 2

INSERT INTO event SELECT id, get_context(id) FROM request ORDER BY priority LIMIT ALL;
-- => 0 1 2

INSERT INTO event SELECT id, get_context(id) FROM request ORDER BY priority LIMIT 3 FOR UPDATE;
-- => 0 1 2

INSERT INTO event SELECT id + (random() * 0)::int, get_context(id) FROM request ORDER BY priority;
-- => 0 1 2

INSERT INTO event SELECT id, get_context(id) FROM unnest(ARRAY[1, 2, 3]) WITH ORDINALITY AS item (id, number) ORDER BY number;
-- => 0 1 2

INSERT INTO event SELECT id, get_context(id) || id FROM request ORDER BY -priority LIMIT 1 OFFSET 1;
-- => 02

INSERT INTO event SELECT id, get_context(id) FROM request ORDER BY 2 LIMIT 3;
-- => 0 0 0

INSERT INTO event SELECT id, get_inlined_context(id) FROM request ORDER BY priority LIMIT 3;
-- => 0 0 0

INSERT INTO event SELECT id, get_context(id) FROM unnest(ARRAY[1, 2, 3]) WITH ORDINALITY AS item (id, number) ORDER BY number DESC;
-- => 0 0 0

INSERT INTO event SELECT id, get_context(1) FROM request ORDER BY priority FETCH FIRST 3 ROWS WITH TIES;
-- => 0 1 2

INSERT INTO event SELECT id, get_context(1) FROM request GROUP BY id;
-- => 0 2 3
-- => 0 1 2

INSERT INTO event SELECT id, get_context(1) FROM request FOR UPDATE;
-- => 0 1 2

INSERT INTO event SELECT row_number() OVER (ORDER BY priority), get_context(1) FROM request;
-- => 0 1 2

INSERT INTO event SELECT generate_series(1, 1), get_context(1) FROM request;
-- => 0 1 1

INSERT INTO event SELECT id, get_context(1) FROM (SELECT * FROM request ORDER BY priority) AS sorted;
-- => 0 1 2

INSERT INTO event SELECT id, get_context(1) FROM request WHERE id = 1 UNION ALL SELECT id, get_context(1) FROM request WHERE id > 1;
-- => 0 1 2

-- schema
CREATE TABLE event (id int, context text);
CREATE FUNCTION get_setting(text) RETURNS text STABLE LANGUAGE sql
    AS 'SELECT current_setting($1, true)';
CREATE FUNCTION set_context() RETURNS trigger LANGUAGE plpgsql
    AS $$ BEGIN PERFORM set_config('app.last', NEW.id::text, true); RETURN NEW; END $$;
CREATE TRIGGER context BEFORE INSERT ON event FOR EACH ROW EXECUTE FUNCTION set_context();
CREATE FUNCTION get_label(int) RETURNS text STABLE LANGUAGE plpgsql
    AS $$ BEGIN RETURN concat(current_setting('app.other', true), $1); END $$;

-- check
SELECT context FROM event;

INSERT INTO event SELECT id, get_label(id) FROM generate_series(1, 3) AS id GROUP BY id ORDER BY -id LIMIT 2;
-- => 3 2

-- schema
CREATE TABLE request (id int PRIMARY KEY, result int);
INSERT INTO request VALUES (1), (2);
CREATE TABLE tag (id serial, name text UNIQUE);
CREATE FUNCTION get_tag(text) RETURNS int LANGUAGE sql AS 'INSERT INTO tag (name) VALUES ($1)
    ON CONFLICT (name) DO UPDATE SET name = excluded.name RETURNING id';
CREATE FUNCTION rename_tag(text) RETURNS int LANGUAGE sql
    AS 'UPDATE tag SET name = name || id WHERE name = $1 RETURNING id';

-- check
SELECT result FROM request;

UPDATE request SET result = get_tag('a') WHERE get_tag('a') > 0;
-- => 1 1

UPDATE request SET result = rename_tag('a') WHERE get_tag('a') > 0;
-- => 1 2

-- schema
CREATE SEQUENCE counter;
CREATE SEQUENCE other;
SELECT nextval('counter'), setval('other', 1);
CREATE TABLE event (id int, previous bigint);
CREATE TABLE entry (id int, previous bigint, number bigint DEFAULT nextval('counter'));
CREATE TABLE request (id int PRIMARY KEY, priority int);
INSERT INTO request VALUES (1, 1), (2, 2), (3, 3);
CREATE FUNCTION advance_counter() RETURNS trigger LANGUAGE plpgsql
    AS $$ BEGIN PERFORM nextval('counter'); RETURN NEW; END $$;
CREATE TRIGGER counter BEFORE INSERT ON event FOR EACH ROW EXECUTE FUNCTION advance_counter();
CREATE FUNCTION get_counter(int) RETURNS bigint STABLE LANGUAGE plpgsql
    AS $$ BEGIN RETURN currval('counter'); END $$;
CREATE FUNCTION get_nested() RETURNS bigint STABLE LANGUAGE sql AS 'SELECT get_counter(1)';
CREATE FUNCTION get_other() RETURNS bigint STABLE LANGUAGE sql AS $$ SELECT currval('other') $$;

-- check
SELECT previous FROM event UNION ALL SELECT previous FROM entry;

INSERT INTO event SELECT id, get_counter(1) FROM request;
-- => 1 2 3

INSERT INTO event SELECT id, get_counter(id) FROM request;
-- => 1 2 3

INSERT INTO event SELECT id, get_nested() FROM generate_series(1, 3) AS id;
-- => 1 2 3

INSERT INTO event SELECT id, get_counter(1) FROM (VALUES (1), (2), (3)) AS item (id);
-- => 1 2 3

INSERT INTO event SELECT id, get_counter(1) FROM (SELECT * FROM request) AS item;
-- => 1 2 3

INSERT INTO entry SELECT id, get_counter(1) FROM request;
-- => 1 2 3

INSERT INTO entry SELECT id, get_counter(id) FROM request;
-- => 1 2 3

INSERT INTO entry SELECT id, get_nested() FROM generate_series(1, 3) AS id;
-- => 1 2 3

INSERT INTO entry SELECT id, get_counter(1) FROM (VALUES (1), (2), (3)) AS item (id);
-- => 1 2 3

INSERT INTO entry SELECT id, get_counter(1) FROM (SELECT * FROM request) AS item;
-- => 1 2 3

INSERT INTO event SELECT id, get_other() FROM request;
-- => 1 1 1

INSERT INTO event SELECT id, get_counter(1) FROM request WHERE priority = 1;
-- => 1

INSERT INTO event SELECT id, get_counter(1) FROM request LIMIT 1;
-- => 1

INSERT INTO event SELECT id, get_counter(1) FROM request ORDER BY priority;
-- => 1 1 1

INSERT INTO event SELECT id, get_counter(1) FROM request ORDER BY priority OFFSET 1 FOR UPDATE;
-- => 1 1

INSERT INTO event SELECT DISTINCT priority, get_counter(id) FROM request;
-- => 1 1 1

INSERT INTO event SELECT id, get_counter(1) FROM request ORDER BY id LIMIT 3;
-- => 1 2 3

INSERT INTO event SELECT id, get_counter(id) FROM request ORDER BY priority LIMIT 3;
-- => 1 2 3

INSERT INTO event SELECT id, get_counter(1) FROM request ORDER BY priority LIMIT 3;
-- => 1 2 3

INSERT INTO event SELECT id, get_other() FROM request ORDER BY priority LIMIT 3;
-- => 1 1 1

INSERT INTO entry SELECT id, get_counter(id) FROM request ORDER BY priority LIMIT 3;
-- => 1 2 3

INSERT INTO entry SELECT id, get_counter(1) FROM request ORDER BY priority LIMIT 3;
-- => 1 2 3

INSERT INTO entry SELECT id, get_other() FROM request ORDER BY priority LIMIT 3;
-- => 1 1 1

INSERT INTO event SELECT id, get_counter(id) FROM request ORDER BY priority FETCH FIRST 3 ROWS WITH TIES;
-- => 1 2 3

INSERT INTO event SELECT id, get_counter(1) FROM request ORDER BY priority FETCH FIRST 3 ROWS WITH TIES;
-- => 1 2 3

INSERT INTO event SELECT id, get_other() FROM request ORDER BY priority FETCH FIRST 3 ROWS WITH TIES;
-- => 1 1 1

INSERT INTO entry SELECT id, get_counter(id) FROM request ORDER BY priority FETCH FIRST 3 ROWS WITH TIES;
-- => 1 2 3

INSERT INTO entry SELECT id, get_counter(1) FROM request ORDER BY priority FETCH FIRST 3 ROWS WITH TIES;
-- => 1 2 3

INSERT INTO entry SELECT id, get_other() FROM request ORDER BY priority FETCH FIRST 3 ROWS WITH TIES;
-- => 1 1 1

INSERT INTO event SELECT id, get_counter(id) FROM request GROUP BY id;
-- => 1 2 3

INSERT INTO event SELECT id, get_counter(1) FROM request GROUP BY id;
-- => 1 2 3

INSERT INTO event SELECT id, get_other() FROM request GROUP BY id;
-- => 1 1 1

INSERT INTO entry SELECT id, get_counter(id) FROM request GROUP BY id;
-- => 1 2 3

INSERT INTO entry SELECT id, get_counter(1) FROM request GROUP BY id;
-- => 1 2 3

INSERT INTO entry SELECT id, get_other() FROM request GROUP BY id;
-- => 1 1 1

INSERT INTO event SELECT id, get_counter(id) FROM request FOR UPDATE;
-- => 1 2 3

INSERT INTO event SELECT id, get_counter(1) FROM request FOR UPDATE;
-- => 1 2 3

INSERT INTO event SELECT id, get_other() FROM request FOR UPDATE;
-- => 1 1 1

INSERT INTO entry SELECT id, get_counter(id) FROM request FOR UPDATE;
-- => 1 2 3

INSERT INTO entry SELECT id, get_counter(1) FROM request FOR UPDATE;
-- => 1 2 3

INSERT INTO entry SELECT id, get_other() FROM request FOR UPDATE;
-- => 1 1 1

INSERT INTO event SELECT row_number() OVER (ORDER BY priority), get_counter(id) FROM request;
-- => 1 2 3

INSERT INTO event SELECT row_number() OVER (ORDER BY priority), get_counter(1) FROM request;
-- => 1 2 3

INSERT INTO event SELECT row_number() OVER (ORDER BY priority), get_other() FROM request;
-- => 1 1 1

INSERT INTO entry SELECT row_number() OVER (ORDER BY priority), get_counter(id) FROM request;
-- => 1 2 3

INSERT INTO entry SELECT row_number() OVER (ORDER BY priority), get_counter(1) FROM request;
-- => 1 2 3

INSERT INTO entry SELECT row_number() OVER (ORDER BY priority), get_other() FROM request;
-- => 1 1 1

INSERT INTO event SELECT generate_series(1, 1), get_counter(id) FROM request;
-- => 1 2 3

INSERT INTO event SELECT generate_series(1, 1), get_counter(1) FROM request;
-- => 1 2 3

INSERT INTO event SELECT generate_series(1, 1), get_other() FROM request;
-- => 1 1 1

INSERT INTO entry SELECT generate_series(1, 1), get_counter(id) FROM request;
-- => 1 2 3

INSERT INTO entry SELECT generate_series(1, 1), get_counter(1) FROM request;
-- => 1 2 3

INSERT INTO entry SELECT generate_series(1, 1), get_other() FROM request;
-- => 1 1 1

INSERT INTO event SELECT id, get_counter(id) FROM (SELECT * FROM request ORDER BY priority) AS sorted;
-- => 1 2 3

INSERT INTO event SELECT id, get_counter(1) FROM (SELECT * FROM request ORDER BY priority) AS sorted;
-- => 1 2 3

INSERT INTO event SELECT id, get_other() FROM (SELECT * FROM request ORDER BY priority) AS sorted;
-- => 1 1 1

INSERT INTO entry SELECT id, get_counter(id) FROM (SELECT * FROM request ORDER BY priority) AS sorted;
-- => 1 2 3

INSERT INTO entry SELECT id, get_counter(1) FROM (SELECT * FROM request ORDER BY priority) AS sorted;
-- => 1 2 3

INSERT INTO entry SELECT id, get_other() FROM (SELECT * FROM request ORDER BY priority) AS sorted;
-- => 1 1 1

INSERT INTO event SELECT id, get_counter(id) FROM request WHERE id = 1 UNION ALL SELECT id, get_counter(id) FROM request WHERE id > 1;
-- => 1 2 3

INSERT INTO event SELECT id, get_counter(1) FROM request WHERE id = 1 UNION ALL SELECT id, get_counter(1) FROM request WHERE id > 1;
-- => 1 2 3

INSERT INTO event SELECT id, get_other() FROM request WHERE id = 1 UNION ALL SELECT id, get_other() FROM request WHERE id > 1;
-- => 1 1 1

INSERT INTO entry SELECT id, get_counter(id) FROM request WHERE id = 1 UNION ALL SELECT id, get_counter(id) FROM request WHERE id > 1;
-- => 1 2 3

INSERT INTO entry SELECT id, get_counter(1) FROM request WHERE id = 1 UNION ALL SELECT id, get_counter(1) FROM request WHERE id > 1;
-- => 1 2 3

INSERT INTO entry SELECT id, get_other() FROM request WHERE id = 1 UNION ALL SELECT id, get_other() FROM request WHERE id > 1;
-- => 1 1 1

-- schema
CREATE TABLE account (id int PRIMARY KEY, balance int);
INSERT INTO account VALUES (1, 100), (2, 100);
CREATE TABLE request (id int PRIMARY KEY, payer int);
INSERT INTO request VALUES (1, 1), (2, 1);
CREATE TABLE entry (payer int, line_number int);
CREATE FUNCTION is_covered(int) RETURNS bool LANGUAGE sql
    AS 'SELECT balance >= 60 FROM account WHERE id = $1';
CREATE FUNCTION debit_account(int) RETURNS int LANGUAGE sql
    AS 'UPDATE account SET balance = balance - 60 WHERE id = $1 RETURNING balance';
CREATE FUNCTION post_entry() RETURNS trigger LANGUAGE plpgsql
    AS 'BEGIN PERFORM debit_account(NEW.payer); RETURN NEW; END';
CREATE TRIGGER post BEFORE INSERT ON entry FOR EACH ROW EXECUTE FUNCTION post_entry();
CREATE VIEW due AS SELECT * FROM request WHERE is_covered(payer);
UPDATE account SET balance = 100;
CREATE TABLE job (id int PRIMARY KEY, payer int);
INSERT INTO job VALUES (1), (2);
CREATE TRIGGER post BEFORE UPDATE ON job FOR EACH ROW EXECUTE FUNCTION post_entry();
CREATE FUNCTION get_balance(int) RETURNS int LANGUAGE sql
    AS 'SELECT balance FROM account WHERE id = $1';
CREATE FUNCTION require_cover(int) RETURNS bool LANGUAGE plpgsql
    AS $$ BEGIN IF is_covered($1) THEN RETURN true; END IF; RAISE 'insufficient funds'; END $$;

-- check
SELECT balance FROM account ORDER BY id;

SELECT debit_account(payer) FROM (SELECT * FROM request WHERE is_covered(payer)) AS due ORDER BY id;
-- => 40 100
-- => -20 100

SELECT debit_account(payer) FROM (SELECT * FROM request WHERE get_balance(payer) - 50 >= id) AS due ORDER BY id;
-- => 40 100
-- => -20 100

SELECT debit_account(payer) FROM (SELECT * FROM request WHERE require_cover(payer)) AS due ORDER BY id;
-- => ERROR P0001
-- => -20 100

SELECT debit_account(payer) FROM (SELECT * FROM request WHERE get_balance(payer) >= (SELECT 58 + count(*) FROM request)) AS due ORDER BY id;
-- => 40 100
-- => -20 100

SELECT debit_account(payer) FROM (SELECT * FROM request WHERE get_balance(payer) >= CASE WHEN id > 1 THEN 60 ELSE 61 END) AS due ORDER BY id;
-- => 40 100
-- => -20 100

SELECT debit_account(due.payer) FROM (SELECT * FROM request WHERE is_covered(payer)) AS due, request AS other WHERE other.id = 1;
-- => 40 100

SELECT debit_account(due.payer) FROM (SELECT * FROM request WHERE get_balance(payer) - 50 >= id) AS due, request AS other WHERE other.id = 1;
-- => 40 100

SELECT debit_account(due.payer) FROM (SELECT * FROM request WHERE require_cover(payer)) AS due, request AS other WHERE other.id = 1;
-- => ERROR P0001

SELECT debit_account(due.payer) FROM (SELECT * FROM request WHERE get_balance(payer) >= (SELECT 58 + count(*) FROM request)) AS due, request AS other WHERE other.id = 1;
-- => 40 100

SELECT debit_account(due.payer) FROM (SELECT * FROM request WHERE get_balance(payer) >= CASE WHEN id > 1 THEN 60 ELSE 61 END) AS due, request AS other WHERE other.id = 1;
-- => 40 100

SELECT debit_account(due.payer) FROM request JOIN (SELECT * FROM request WHERE is_covered(payer)) AS due USING (id);
-- => -20 100
-- => 40 100

SELECT debit_account(due.payer) FROM request JOIN (SELECT * FROM request WHERE get_balance(payer) - 50 >= id) AS due USING (id);
-- => -20 100
-- => 40 100

SELECT debit_account(due.payer) FROM request JOIN (SELECT * FROM request WHERE require_cover(payer)) AS due USING (id);
-- => -20 100
-- => ERROR P0001

SELECT debit_account(due.payer) FROM request JOIN (SELECT * FROM request WHERE get_balance(payer) >= (SELECT 58 + count(*) FROM request)) AS due USING (id);
-- => -20 100
-- => 40 100

SELECT debit_account(due.payer) FROM request JOIN (SELECT * FROM request WHERE get_balance(payer) >= CASE WHEN id > 1 THEN 60 ELSE 61 END) AS due USING (id);
-- => -20 100
-- => 40 100

SELECT debit_account(payer) FROM request WHERE id IN (SELECT id FROM (SELECT * FROM request WHERE is_covered(payer)) AS due);
-- => -20 100
-- => 40 100

SELECT debit_account(payer) FROM request WHERE id IN (SELECT id FROM (SELECT * FROM request WHERE get_balance(payer) - 50 >= id) AS due);
-- => -20 100
-- => 40 100

SELECT debit_account(payer) FROM request WHERE id IN (SELECT id FROM (SELECT * FROM request WHERE require_cover(payer)) AS due);
-- => -20 100
-- => ERROR P0001

SELECT debit_account(payer) FROM request WHERE id IN (SELECT id FROM (SELECT * FROM request WHERE get_balance(payer) >= (SELECT 58 + count(*) FROM request)) AS due);
-- => -20 100
-- => 40 100

SELECT debit_account(payer) FROM request WHERE id IN (SELECT id FROM (SELECT * FROM request WHERE get_balance(payer) >= CASE WHEN id > 1 THEN 60 ELSE 61 END) AS due);
-- => -20 100
-- => 40 100

SELECT debit_account(payer) FROM (SELECT DISTINCT ON (id) payer FROM (SELECT * FROM request WHERE is_covered(payer)) AS due) AS chosen;
-- => -20 100
-- => 40 100

SELECT debit_account(payer) FROM (SELECT DISTINCT ON (id) payer FROM (SELECT * FROM request WHERE get_balance(payer) - 50 >= id) AS due) AS chosen;
-- => -20 100
-- => 40 100

SELECT debit_account(payer) FROM (SELECT DISTINCT ON (id) payer FROM (SELECT * FROM request WHERE require_cover(payer)) AS due) AS chosen;
-- => -20 100
-- => ERROR P0001

SELECT debit_account(payer) FROM (SELECT DISTINCT ON (id) payer FROM (SELECT * FROM request WHERE get_balance(payer) >= (SELECT 58 + count(*) FROM request)) AS due) AS chosen;
-- => -20 100
-- => 40 100

SELECT debit_account(payer) FROM (SELECT DISTINCT ON (id) payer FROM (SELECT * FROM request WHERE get_balance(payer) >= CASE WHEN id > 1 THEN 60 ELSE 61 END) AS due) AS chosen;
-- => -20 100
-- => 40 100

SELECT debit_account(payer), rank() OVER (ORDER BY id) FROM (SELECT * FROM request WHERE is_covered(payer)) AS due;
-- => -20 100

SELECT debit_account(payer), rank() OVER (ORDER BY id) FROM (SELECT * FROM request WHERE get_balance(payer) - 50 >= id) AS due;
-- => -20 100

SELECT debit_account(payer), rank() OVER (ORDER BY id) FROM (SELECT * FROM request WHERE require_cover(payer)) AS due;
-- => -20 100

SELECT debit_account(payer), rank() OVER (ORDER BY id) FROM (SELECT * FROM request WHERE get_balance(payer) >= (SELECT 58 + count(*) FROM request)) AS due;
-- => -20 100

SELECT debit_account(payer), rank() OVER (ORDER BY id) FROM (SELECT * FROM request WHERE get_balance(payer) >= CASE WHEN id > 1 THEN 60 ELSE 61 END) AS due;
-- => -20 100

SELECT 1 FROM (SELECT * FROM request WHERE is_covered(payer)) AS due JOIN request USING (id), debit_account(due.payer);
-- => -20 100
-- => 40 100

SELECT 1 FROM (SELECT * FROM request WHERE get_balance(payer) - 50 >= id) AS due JOIN request USING (id), debit_account(due.payer);
-- => -20 100
-- => 40 100

SELECT 1 FROM (SELECT * FROM request WHERE require_cover(payer)) AS due JOIN request USING (id), debit_account(due.payer);
-- => -20 100
-- => ERROR P0001

SELECT 1 FROM (SELECT * FROM request WHERE get_balance(payer) >= (SELECT 58 + count(*) FROM request)) AS due JOIN request USING (id), debit_account(due.payer);
-- => -20 100
-- => 40 100

SELECT 1 FROM (SELECT * FROM request WHERE get_balance(payer) >= CASE WHEN id > 1 THEN 60 ELSE 61 END) AS due JOIN request USING (id), debit_account(due.payer);
-- => -20 100
-- => 40 100

INSERT INTO entry SELECT due.payer FROM (SELECT * FROM request WHERE is_covered(payer)) AS due JOIN request USING (id);
-- => -20 100
-- => 40 100

INSERT INTO entry SELECT due.payer FROM (SELECT * FROM request WHERE get_balance(payer) - 50 >= id) AS due JOIN request USING (id);
-- => -20 100
-- => 40 100

INSERT INTO entry SELECT due.payer FROM (SELECT * FROM request WHERE require_cover(payer)) AS due JOIN request USING (id);
-- => -20 100
-- => ERROR P0001

INSERT INTO entry SELECT due.payer FROM (SELECT * FROM request WHERE get_balance(payer) >= (SELECT 58 + count(*) FROM request)) AS due JOIN request USING (id);
-- => -20 100
-- => 40 100

INSERT INTO entry SELECT due.payer FROM (SELECT * FROM request WHERE get_balance(payer) >= CASE WHEN id > 1 THEN 60 ELSE 61 END) AS due JOIN request USING (id);
-- => -20 100
-- => 40 100

UPDATE job SET payer = due.payer FROM (SELECT * FROM request WHERE is_covered(payer)) AS due WHERE job.id = due.id;
-- => -20 100
-- => 40 100

UPDATE job SET payer = due.payer FROM (SELECT * FROM request WHERE get_balance(payer) - 50 >= id) AS due WHERE job.id = due.id;
-- => -20 100
-- => 40 100

UPDATE job SET payer = due.payer FROM (SELECT * FROM request WHERE require_cover(payer)) AS due WHERE job.id = due.id;
-- => -20 100
-- => ERROR P0001

UPDATE job SET payer = due.payer FROM (SELECT * FROM request WHERE get_balance(payer) >= (SELECT 58 + count(*) FROM request)) AS due WHERE job.id = due.id;
-- => -20 100
-- => 40 100

UPDATE job SET payer = due.payer FROM (SELECT * FROM request WHERE get_balance(payer) >= CASE WHEN id > 1 THEN 60 ELSE 61 END) AS due WHERE job.id = due.id;
-- => -20 100
-- => 40 100

MERGE INTO job USING (SELECT * FROM request WHERE is_covered(payer)) AS due ON job.id = due.id WHEN MATCHED THEN UPDATE SET payer = due.payer;
-- => -20 100
-- => 40 100

MERGE INTO job USING (SELECT * FROM request WHERE get_balance(payer) - 50 >= id) AS due ON job.id = due.id WHEN MATCHED THEN UPDATE SET payer = due.payer;
-- => -20 100
-- => 40 100

MERGE INTO job USING (SELECT * FROM request WHERE require_cover(payer)) AS due ON job.id = due.id WHEN MATCHED THEN UPDATE SET payer = due.payer;
-- => -20 100
-- => ERROR P0001

MERGE INTO job USING (SELECT * FROM request WHERE get_balance(payer) >= (SELECT 58 + count(*) FROM request)) AS due ON job.id = due.id WHEN MATCHED THEN UPDATE SET payer = due.payer;
-- => -20 100
-- => 40 100

MERGE INTO job USING (SELECT * FROM request WHERE get_balance(payer) >= CASE WHEN id > 1 THEN 60 ELSE 61 END) AS due ON job.id = due.id WHEN MATCHED THEN UPDATE SET payer = due.payer;
-- => -20 100
-- => 40 100

SELECT debit_account(due.payer)  FROM (SELECT * FROM (SELECT *, get_balance(payer) AS funds FROM request) AS funded WHERE funds >= 60) AS due JOIN request USING (id);
-- => 40 100
-- => -20 100

SELECT debit_account(due.payer)  FROM (SELECT * FROM (SELECT *, get_balance(payer) AS funds FROM request) AS funded WHERE funds - id > 50) AS due JOIN request USING (id);
-- => 40 100
-- => -20 100

-- schema
CREATE TABLE account (id int PRIMARY KEY, balance int);
INSERT INTO account VALUES (1, 100), (2, 100);
CREATE TABLE request (id int PRIMARY KEY, payer int);
INSERT INTO request VALUES (1, 1), (2, 2);
CREATE TABLE entry (payer int, line_number int);
CREATE FUNCTION is_covered(int) RETURNS bool LANGUAGE sql
    AS 'SELECT balance >= 60 FROM account WHERE id = $1';
CREATE FUNCTION debit_account(int) RETURNS int LANGUAGE sql
    AS 'UPDATE account SET balance = balance - 60 WHERE id = $1 RETURNING balance';
CREATE FUNCTION post_entry() RETURNS trigger LANGUAGE plpgsql
    AS 'BEGIN PERFORM debit_account(NEW.payer); RETURN NEW; END';
CREATE TRIGGER post BEFORE INSERT ON entry FOR EACH ROW EXECUTE FUNCTION post_entry();
CREATE VIEW due AS SELECT * FROM request WHERE is_covered(payer);
UPDATE account SET balance = 100;
CREATE TABLE job (id int PRIMARY KEY, payer int);
INSERT INTO job VALUES (1), (2);
CREATE TRIGGER post BEFORE UPDATE ON job FOR EACH ROW EXECUTE FUNCTION post_entry();
CREATE FUNCTION get_balance(int) RETURNS int LANGUAGE sql
    AS 'SELECT balance FROM account WHERE id = $1';
CREATE FUNCTION require_cover(int) RETURNS bool LANGUAGE plpgsql
    AS $$ BEGIN IF is_covered($1) THEN RETURN true; END IF; RAISE 'insufficient funds'; END $$;

-- check
SELECT balance FROM account ORDER BY id;

SELECT debit_account(payer) FROM (SELECT * FROM request WHERE is_covered(payer)) AS due ORDER BY id;
-- => 40 40

SELECT debit_account(payer) FROM (SELECT * FROM request WHERE get_balance(payer) - 50 >= id) AS due ORDER BY id;
-- => 40 40

SELECT debit_account(payer) FROM (SELECT * FROM request WHERE require_cover(payer)) AS due ORDER BY id;
-- => 40 40

SELECT debit_account(payer) FROM (SELECT * FROM request WHERE get_balance(payer) >= (SELECT 58 + count(*) FROM request)) AS due ORDER BY id;
-- => 40 40

SELECT debit_account(payer) FROM (SELECT * FROM request WHERE get_balance(payer) >= CASE WHEN id > 1 THEN 60 ELSE 61 END) AS due ORDER BY id;
-- => 40 40

SELECT debit_account(due.payer) FROM (SELECT * FROM request WHERE is_covered(payer)) AS due, request AS other WHERE other.id = 1;
-- => 40 40

SELECT debit_account(due.payer) FROM (SELECT * FROM request WHERE get_balance(payer) - 50 >= id) AS due, request AS other WHERE other.id = 1;
-- => 40 40

SELECT debit_account(due.payer) FROM (SELECT * FROM request WHERE require_cover(payer)) AS due, request AS other WHERE other.id = 1;
-- => 40 40

SELECT debit_account(due.payer) FROM (SELECT * FROM request WHERE get_balance(payer) >= (SELECT 58 + count(*) FROM request)) AS due, request AS other WHERE other.id = 1;
-- => 40 40

SELECT debit_account(due.payer) FROM (SELECT * FROM request WHERE get_balance(payer) >= CASE WHEN id > 1 THEN 60 ELSE 61 END) AS due, request AS other WHERE other.id = 1;
-- => 40 40

SELECT debit_account(due.payer) FROM request JOIN (SELECT * FROM request WHERE is_covered(payer)) AS due USING (id);
-- => 40 40

SELECT debit_account(due.payer) FROM request JOIN (SELECT * FROM request WHERE get_balance(payer) - 50 >= id) AS due USING (id);
-- => 40 40

SELECT debit_account(due.payer) FROM request JOIN (SELECT * FROM request WHERE require_cover(payer)) AS due USING (id);
-- => 40 40

SELECT debit_account(due.payer) FROM request JOIN (SELECT * FROM request WHERE get_balance(payer) >= (SELECT 58 + count(*) FROM request)) AS due USING (id);
-- => 40 40

SELECT debit_account(due.payer) FROM request JOIN (SELECT * FROM request WHERE get_balance(payer) >= CASE WHEN id > 1 THEN 60 ELSE 61 END) AS due USING (id);
-- => 40 40

SELECT debit_account(payer) FROM request WHERE id IN (SELECT id FROM (SELECT * FROM request WHERE is_covered(payer)) AS due);
-- => 40 40

SELECT debit_account(payer) FROM request WHERE id IN (SELECT id FROM (SELECT * FROM request WHERE get_balance(payer) - 50 >= id) AS due);
-- => 40 40

SELECT debit_account(payer) FROM request WHERE id IN (SELECT id FROM (SELECT * FROM request WHERE require_cover(payer)) AS due);
-- => 40 40

SELECT debit_account(payer) FROM request WHERE id IN (SELECT id FROM (SELECT * FROM request WHERE get_balance(payer) >= (SELECT 58 + count(*) FROM request)) AS due);
-- => 40 40

SELECT debit_account(payer) FROM request WHERE id IN (SELECT id FROM (SELECT * FROM request WHERE get_balance(payer) >= CASE WHEN id > 1 THEN 60 ELSE 61 END) AS due);
-- => 40 40

SELECT debit_account(payer) FROM (SELECT DISTINCT ON (id) payer FROM (SELECT * FROM request WHERE is_covered(payer)) AS due) AS chosen;
-- => 40 40

SELECT debit_account(payer) FROM (SELECT DISTINCT ON (id) payer FROM (SELECT * FROM request WHERE get_balance(payer) - 50 >= id) AS due) AS chosen;
-- => 40 40

SELECT debit_account(payer) FROM (SELECT DISTINCT ON (id) payer FROM (SELECT * FROM request WHERE require_cover(payer)) AS due) AS chosen;
-- => 40 40

SELECT debit_account(payer) FROM (SELECT DISTINCT ON (id) payer FROM (SELECT * FROM request WHERE get_balance(payer) >= (SELECT 58 + count(*) FROM request)) AS due) AS chosen;
-- => 40 40

SELECT debit_account(payer) FROM (SELECT DISTINCT ON (id) payer FROM (SELECT * FROM request WHERE get_balance(payer) >= CASE WHEN id > 1 THEN 60 ELSE 61 END) AS due) AS chosen;
-- => 40 40

SELECT debit_account(payer), rank() OVER (ORDER BY id) FROM (SELECT * FROM request WHERE is_covered(payer)) AS due;
-- => 40 40

SELECT debit_account(payer), rank() OVER (ORDER BY id) FROM (SELECT * FROM request WHERE get_balance(payer) - 50 >= id) AS due;
-- => 40 40

SELECT debit_account(payer), rank() OVER (ORDER BY id) FROM (SELECT * FROM request WHERE require_cover(payer)) AS due;
-- => 40 40

SELECT debit_account(payer), rank() OVER (ORDER BY id) FROM (SELECT * FROM request WHERE get_balance(payer) >= (SELECT 58 + count(*) FROM request)) AS due;
-- => 40 40

SELECT debit_account(payer), rank() OVER (ORDER BY id) FROM (SELECT * FROM request WHERE get_balance(payer) >= CASE WHEN id > 1 THEN 60 ELSE 61 END) AS due;
-- => 40 40

SELECT 1 FROM (SELECT * FROM request WHERE is_covered(payer)) AS due JOIN request USING (id), debit_account(due.payer);
-- => 40 40

SELECT 1 FROM (SELECT * FROM request WHERE get_balance(payer) - 50 >= id) AS due JOIN request USING (id), debit_account(due.payer);
-- => 40 40

SELECT 1 FROM (SELECT * FROM request WHERE require_cover(payer)) AS due JOIN request USING (id), debit_account(due.payer);
-- => 40 40

SELECT 1 FROM (SELECT * FROM request WHERE get_balance(payer) >= (SELECT 58 + count(*) FROM request)) AS due JOIN request USING (id), debit_account(due.payer);
-- => 40 40

SELECT 1 FROM (SELECT * FROM request WHERE get_balance(payer) >= CASE WHEN id > 1 THEN 60 ELSE 61 END) AS due JOIN request USING (id), debit_account(due.payer);
-- => 40 40

INSERT INTO entry SELECT due.payer FROM (SELECT * FROM request WHERE is_covered(payer)) AS due JOIN request USING (id);
-- => 40 40

INSERT INTO entry SELECT due.payer FROM (SELECT * FROM request WHERE get_balance(payer) - 50 >= id) AS due JOIN request USING (id);
-- => 40 40

INSERT INTO entry SELECT due.payer FROM (SELECT * FROM request WHERE require_cover(payer)) AS due JOIN request USING (id);
-- => 40 40

INSERT INTO entry SELECT due.payer FROM (SELECT * FROM request WHERE get_balance(payer) >= (SELECT 58 + count(*) FROM request)) AS due JOIN request USING (id);
-- => 40 40

INSERT INTO entry SELECT due.payer FROM (SELECT * FROM request WHERE get_balance(payer) >= CASE WHEN id > 1 THEN 60 ELSE 61 END) AS due JOIN request USING (id);
-- => 40 40

UPDATE job SET payer = due.payer FROM (SELECT * FROM request WHERE is_covered(payer)) AS due WHERE job.id = due.id;
-- => 40 40

UPDATE job SET payer = due.payer FROM (SELECT * FROM request WHERE get_balance(payer) - 50 >= id) AS due WHERE job.id = due.id;
-- => 40 40

UPDATE job SET payer = due.payer FROM (SELECT * FROM request WHERE require_cover(payer)) AS due WHERE job.id = due.id;
-- => 40 40

UPDATE job SET payer = due.payer FROM (SELECT * FROM request WHERE get_balance(payer) >= (SELECT 58 + count(*) FROM request)) AS due WHERE job.id = due.id;
-- => 40 40

UPDATE job SET payer = due.payer FROM (SELECT * FROM request WHERE get_balance(payer) >= CASE WHEN id > 1 THEN 60 ELSE 61 END) AS due WHERE job.id = due.id;
-- => 40 40

MERGE INTO job USING (SELECT * FROM request WHERE is_covered(payer)) AS due ON job.id = due.id WHEN MATCHED THEN UPDATE SET payer = due.payer;
-- => 40 40

MERGE INTO job USING (SELECT * FROM request WHERE get_balance(payer) - 50 >= id) AS due ON job.id = due.id WHEN MATCHED THEN UPDATE SET payer = due.payer;
-- => 40 40

MERGE INTO job USING (SELECT * FROM request WHERE require_cover(payer)) AS due ON job.id = due.id WHEN MATCHED THEN UPDATE SET payer = due.payer;
-- => 40 40

MERGE INTO job USING (SELECT * FROM request WHERE get_balance(payer) >= (SELECT 58 + count(*) FROM request)) AS due ON job.id = due.id WHEN MATCHED THEN UPDATE SET payer = due.payer;
-- => 40 40

MERGE INTO job USING (SELECT * FROM request WHERE get_balance(payer) >= CASE WHEN id > 1 THEN 60 ELSE 61 END) AS due ON job.id = due.id WHEN MATCHED THEN UPDATE SET payer = due.payer;
-- => 40 40

SELECT debit_account(payer) FROM (SELECT * FROM (SELECT *, get_balance(payer) AS funds FROM request) AS funded WHERE funds >= 60) AS due ORDER BY id;
-- => 40 40

SELECT debit_account(due.payer) FROM (SELECT * FROM (SELECT *, get_balance(payer) AS funds FROM request) AS funded WHERE funds >= 60) AS due, request AS other WHERE other.id = 1;
-- => 40 40

SELECT debit_account(due.payer) FROM request JOIN (SELECT * FROM (SELECT *, get_balance(payer) AS funds FROM request) AS funded WHERE funds >= 60) AS due USING (id);
-- => 40 40

SELECT debit_account(payer) FROM request WHERE id IN (SELECT id FROM (SELECT * FROM (SELECT *, get_balance(payer) AS funds FROM request) AS funded WHERE funds >= 60) AS due);
-- => 40 40

SELECT debit_account(payer) FROM (SELECT DISTINCT ON (id) payer FROM (SELECT * FROM (SELECT *, get_balance(payer) AS funds FROM request) AS funded WHERE funds >= 60) AS due) AS chosen;
-- => 40 40

SELECT debit_account(payer), rank() OVER (ORDER BY id) FROM (SELECT * FROM (SELECT *, get_balance(payer) AS funds FROM request) AS funded WHERE funds >= 60) AS due;
-- => 40 40

SELECT 1 FROM (SELECT * FROM (SELECT *, get_balance(payer) AS funds FROM request) AS funded WHERE funds >= 60) AS due JOIN request USING (id), debit_account(due.payer);
-- => 40 40

INSERT INTO entry SELECT due.payer FROM (SELECT * FROM (SELECT *, get_balance(payer) AS funds FROM request) AS funded WHERE funds >= 60) AS due JOIN request USING (id);
-- => 40 40

UPDATE job SET payer = due.payer FROM (SELECT * FROM (SELECT *, get_balance(payer) AS funds FROM request) AS funded WHERE funds >= 60) AS due WHERE job.id = due.id;
-- => 40 40

MERGE INTO job USING (SELECT * FROM (SELECT *, get_balance(payer) AS funds FROM request) AS funded WHERE funds >= 60) AS due ON job.id = due.id WHEN MATCHED THEN UPDATE SET payer = due.payer;
-- => 40 40

SELECT debit_account(payer) FROM (SELECT * FROM (SELECT *, get_balance(payer) AS funds FROM request) AS funded WHERE funds - id > 50) AS due ORDER BY id;
-- => 40 40

SELECT debit_account(due.payer) FROM (SELECT * FROM (SELECT *, get_balance(payer) AS funds FROM request) AS funded WHERE funds - id > 50) AS due, request AS other WHERE other.id = 1;
-- => 40 40

SELECT debit_account(due.payer) FROM request JOIN (SELECT * FROM (SELECT *, get_balance(payer) AS funds FROM request) AS funded WHERE funds - id > 50) AS due USING (id);
-- => 40 40

SELECT debit_account(payer) FROM request WHERE id IN (SELECT id FROM (SELECT * FROM (SELECT *, get_balance(payer) AS funds FROM request) AS funded WHERE funds - id > 50) AS due);
-- => 40 40

SELECT debit_account(payer) FROM (SELECT DISTINCT ON (id) payer FROM (SELECT * FROM (SELECT *, get_balance(payer) AS funds FROM request) AS funded WHERE funds - id > 50) AS due) AS chosen;
-- => 40 40

SELECT debit_account(payer), rank() OVER (ORDER BY id) FROM (SELECT * FROM (SELECT *, get_balance(payer) AS funds FROM request) AS funded WHERE funds - id > 50) AS due;
-- => 40 40

SELECT 1 FROM (SELECT * FROM (SELECT *, get_balance(payer) AS funds FROM request) AS funded WHERE funds - id > 50) AS due JOIN request USING (id), debit_account(due.payer);
-- => 40 40

INSERT INTO entry SELECT due.payer FROM (SELECT * FROM (SELECT *, get_balance(payer) AS funds FROM request) AS funded WHERE funds - id > 50) AS due JOIN request USING (id);
-- => 40 40

UPDATE job SET payer = due.payer FROM (SELECT * FROM (SELECT *, get_balance(payer) AS funds FROM request) AS funded WHERE funds - id > 50) AS due WHERE job.id = due.id;
-- => 40 40

MERGE INTO job USING (SELECT * FROM (SELECT *, get_balance(payer) AS funds FROM request) AS funded WHERE funds - id > 50) AS due ON job.id = due.id WHEN MATCHED THEN UPDATE SET payer = due.payer;
-- => 40 40

SELECT debit_account(due.payer), copy
    FROM (SELECT *, get_balance(payer) AS funds FROM request) AS due
    JOIN request USING (id) , LATERAL (SELECT funds AS copy) AS copied;
-- => 40 40

SELECT debit_account(due.payer), copy
    FROM (SELECT *, get_balance(payer) AS funds FROM request) AS due
    JOIN request USING (id) , unnest(ARRAY[funds]) AS copy;
-- => 40 40

SELECT debit_account(due.payer), covered
    FROM (SELECT *, get_balance(payer) AS funds FROM request) AS due
    JOIN request USING (id) , is_covered(funds) AS covered;
-- => 40 40

SELECT debit_account(due.payer), is_covered(funds)::int > 0
    FROM (SELECT *, get_balance(payer) AS funds FROM request) AS due
    JOIN request USING (id);
-- => 40 40

-- schema
CREATE TABLE account (id int PRIMARY KEY, balance int);
INSERT INTO account VALUES (1, 100), (2, 100);
CREATE TABLE request (id int PRIMARY KEY, payer int);
INSERT INTO request VALUES (1, 1), (2, 1);
CREATE TABLE entry (payer int, line_number int);
CREATE FUNCTION is_covered(int) RETURNS bool LANGUAGE sql
    AS 'SELECT balance >= 60 FROM account WHERE id = $1';
CREATE FUNCTION debit_account(int) RETURNS int LANGUAGE sql
    AS 'UPDATE account SET balance = balance - 60 WHERE id = $1 RETURNING balance';
CREATE FUNCTION post_entry() RETURNS trigger LANGUAGE plpgsql
    AS 'BEGIN PERFORM debit_account(NEW.payer); RETURN NEW; END';
CREATE TRIGGER post BEFORE INSERT ON entry FOR EACH ROW EXECUTE FUNCTION post_entry();
CREATE VIEW due AS SELECT * FROM request WHERE is_covered(payer);
UPDATE account SET balance = 120;
CREATE TABLE job (id int PRIMARY KEY, payer int);
INSERT INTO job VALUES (1), (2);
CREATE TRIGGER post BEFORE UPDATE ON job FOR EACH ROW EXECUTE FUNCTION post_entry();
CREATE FUNCTION get_balance(int) RETURNS int LANGUAGE sql
    AS 'SELECT balance FROM account WHERE id = $1';
CREATE FUNCTION require_cover(int) RETURNS bool LANGUAGE plpgsql
    AS $$ BEGIN IF is_covered($1) THEN RETURN true; END IF; RAISE 'insufficient funds'; END $$;

-- check
SELECT balance FROM account ORDER BY id;

SELECT debit_account(payer) FROM (SELECT * FROM request WHERE is_covered(payer)) AS due ORDER BY id;
-- => 0 120

SELECT debit_account(payer) FROM (SELECT * FROM request WHERE get_balance(payer) - 50 >= id) AS due ORDER BY id;
-- => 0 120

SELECT debit_account(payer) FROM (SELECT * FROM request WHERE require_cover(payer)) AS due ORDER BY id;
-- => 0 120

SELECT debit_account(payer) FROM (SELECT * FROM request WHERE get_balance(payer) >= (SELECT 58 + count(*) FROM request)) AS due ORDER BY id;
-- => 0 120

SELECT debit_account(payer) FROM (SELECT * FROM request WHERE get_balance(payer) >= CASE WHEN id > 1 THEN 60 ELSE 61 END) AS due ORDER BY id;
-- => 0 120

SELECT debit_account(due.payer) FROM (SELECT * FROM request WHERE is_covered(payer)) AS due, request AS other WHERE other.id = 1;
-- => 0 120

SELECT debit_account(due.payer) FROM (SELECT * FROM request WHERE get_balance(payer) - 50 >= id) AS due, request AS other WHERE other.id = 1;
-- => 0 120

SELECT debit_account(due.payer) FROM (SELECT * FROM request WHERE require_cover(payer)) AS due, request AS other WHERE other.id = 1;
-- => 0 120

SELECT debit_account(due.payer) FROM (SELECT * FROM request WHERE get_balance(payer) >= (SELECT 58 + count(*) FROM request)) AS due, request AS other WHERE other.id = 1;
-- => 0 120

SELECT debit_account(due.payer) FROM (SELECT * FROM request WHERE get_balance(payer) >= CASE WHEN id > 1 THEN 60 ELSE 61 END) AS due, request AS other WHERE other.id = 1;
-- => 0 120

SELECT debit_account(due.payer) FROM request JOIN (SELECT * FROM request WHERE is_covered(payer)) AS due USING (id);
-- => 0 120

SELECT debit_account(due.payer) FROM request JOIN (SELECT * FROM request WHERE get_balance(payer) - 50 >= id) AS due USING (id);
-- => 0 120

SELECT debit_account(due.payer) FROM request JOIN (SELECT * FROM request WHERE require_cover(payer)) AS due USING (id);
-- => 0 120

SELECT debit_account(due.payer) FROM request JOIN (SELECT * FROM request WHERE get_balance(payer) >= (SELECT 58 + count(*) FROM request)) AS due USING (id);
-- => 0 120

SELECT debit_account(due.payer) FROM request JOIN (SELECT * FROM request WHERE get_balance(payer) >= CASE WHEN id > 1 THEN 60 ELSE 61 END) AS due USING (id);
-- => 0 120

SELECT debit_account(payer) FROM request WHERE id IN (SELECT id FROM (SELECT * FROM request WHERE is_covered(payer)) AS due);
-- => 0 120

SELECT debit_account(payer) FROM request WHERE id IN (SELECT id FROM (SELECT * FROM request WHERE get_balance(payer) - 50 >= id) AS due);
-- => 0 120

SELECT debit_account(payer) FROM request WHERE id IN (SELECT id FROM (SELECT * FROM request WHERE require_cover(payer)) AS due);
-- => 0 120

SELECT debit_account(payer) FROM request WHERE id IN (SELECT id FROM (SELECT * FROM request WHERE get_balance(payer) >= (SELECT 58 + count(*) FROM request)) AS due);
-- => 0 120

SELECT debit_account(payer) FROM request WHERE id IN (SELECT id FROM (SELECT * FROM request WHERE get_balance(payer) >= CASE WHEN id > 1 THEN 60 ELSE 61 END) AS due);
-- => 0 120

SELECT debit_account(payer) FROM (SELECT DISTINCT ON (id) payer FROM (SELECT * FROM request WHERE is_covered(payer)) AS due) AS chosen;
-- => 0 120

SELECT debit_account(payer) FROM (SELECT DISTINCT ON (id) payer FROM (SELECT * FROM request WHERE get_balance(payer) - 50 >= id) AS due) AS chosen;
-- => 0 120

SELECT debit_account(payer) FROM (SELECT DISTINCT ON (id) payer FROM (SELECT * FROM request WHERE require_cover(payer)) AS due) AS chosen;
-- => 0 120

SELECT debit_account(payer) FROM (SELECT DISTINCT ON (id) payer FROM (SELECT * FROM request WHERE get_balance(payer) >= (SELECT 58 + count(*) FROM request)) AS due) AS chosen;
-- => 0 120

SELECT debit_account(payer) FROM (SELECT DISTINCT ON (id) payer FROM (SELECT * FROM request WHERE get_balance(payer) >= CASE WHEN id > 1 THEN 60 ELSE 61 END) AS due) AS chosen;
-- => 0 120

SELECT debit_account(payer), rank() OVER (ORDER BY id) FROM (SELECT * FROM request WHERE is_covered(payer)) AS due;
-- => 0 120

SELECT debit_account(payer), rank() OVER (ORDER BY id) FROM (SELECT * FROM request WHERE get_balance(payer) - 50 >= id) AS due;
-- => 0 120

SELECT debit_account(payer), rank() OVER (ORDER BY id) FROM (SELECT * FROM request WHERE require_cover(payer)) AS due;
-- => 0 120

SELECT debit_account(payer), rank() OVER (ORDER BY id) FROM (SELECT * FROM request WHERE get_balance(payer) >= (SELECT 58 + count(*) FROM request)) AS due;
-- => 0 120

SELECT debit_account(payer), rank() OVER (ORDER BY id) FROM (SELECT * FROM request WHERE get_balance(payer) >= CASE WHEN id > 1 THEN 60 ELSE 61 END) AS due;
-- => 0 120

SELECT 1 FROM (SELECT * FROM request WHERE is_covered(payer)) AS due JOIN request USING (id), debit_account(due.payer);
-- => 0 120

SELECT 1 FROM (SELECT * FROM request WHERE get_balance(payer) - 50 >= id) AS due JOIN request USING (id), debit_account(due.payer);
-- => 0 120

SELECT 1 FROM (SELECT * FROM request WHERE require_cover(payer)) AS due JOIN request USING (id), debit_account(due.payer);
-- => 0 120

SELECT 1 FROM (SELECT * FROM request WHERE get_balance(payer) >= (SELECT 58 + count(*) FROM request)) AS due JOIN request USING (id), debit_account(due.payer);
-- => 0 120

SELECT 1 FROM (SELECT * FROM request WHERE get_balance(payer) >= CASE WHEN id > 1 THEN 60 ELSE 61 END) AS due JOIN request USING (id), debit_account(due.payer);
-- => 0 120

INSERT INTO entry SELECT due.payer FROM (SELECT * FROM request WHERE is_covered(payer)) AS due JOIN request USING (id);
-- => 0 120

INSERT INTO entry SELECT due.payer FROM (SELECT * FROM request WHERE get_balance(payer) - 50 >= id) AS due JOIN request USING (id);
-- => 0 120

INSERT INTO entry SELECT due.payer FROM (SELECT * FROM request WHERE require_cover(payer)) AS due JOIN request USING (id);
-- => 0 120

INSERT INTO entry SELECT due.payer FROM (SELECT * FROM request WHERE get_balance(payer) >= (SELECT 58 + count(*) FROM request)) AS due JOIN request USING (id);
-- => 0 120

INSERT INTO entry SELECT due.payer FROM (SELECT * FROM request WHERE get_balance(payer) >= CASE WHEN id > 1 THEN 60 ELSE 61 END) AS due JOIN request USING (id);
-- => 0 120

UPDATE job SET payer = due.payer FROM (SELECT * FROM request WHERE is_covered(payer)) AS due WHERE job.id = due.id;
-- => 0 120

UPDATE job SET payer = due.payer FROM (SELECT * FROM request WHERE get_balance(payer) - 50 >= id) AS due WHERE job.id = due.id;
-- => 0 120

UPDATE job SET payer = due.payer FROM (SELECT * FROM request WHERE require_cover(payer)) AS due WHERE job.id = due.id;
-- => 0 120

UPDATE job SET payer = due.payer FROM (SELECT * FROM request WHERE get_balance(payer) >= (SELECT 58 + count(*) FROM request)) AS due WHERE job.id = due.id;
-- => 0 120

UPDATE job SET payer = due.payer FROM (SELECT * FROM request WHERE get_balance(payer) >= CASE WHEN id > 1 THEN 60 ELSE 61 END) AS due WHERE job.id = due.id;
-- => 0 120

MERGE INTO job USING (SELECT * FROM request WHERE is_covered(payer)) AS due ON job.id = due.id WHEN MATCHED THEN UPDATE SET payer = due.payer;
-- => 0 120

MERGE INTO job USING (SELECT * FROM request WHERE get_balance(payer) - 50 >= id) AS due ON job.id = due.id WHEN MATCHED THEN UPDATE SET payer = due.payer;
-- => 0 120

MERGE INTO job USING (SELECT * FROM request WHERE require_cover(payer)) AS due ON job.id = due.id WHEN MATCHED THEN UPDATE SET payer = due.payer;
-- => 0 120

MERGE INTO job USING (SELECT * FROM request WHERE get_balance(payer) >= (SELECT 58 + count(*) FROM request)) AS due ON job.id = due.id WHEN MATCHED THEN UPDATE SET payer = due.payer;
-- => 0 120

MERGE INTO job USING (SELECT * FROM request WHERE get_balance(payer) >= CASE WHEN id > 1 THEN 60 ELSE 61 END) AS due ON job.id = due.id WHEN MATCHED THEN UPDATE SET payer = due.payer;
-- => 0 120

SELECT debit_account(payer) FROM (SELECT * FROM (SELECT *, get_balance(payer) AS funds FROM request) AS funded WHERE funds >= 60) AS due ORDER BY id;
-- => 0 120

SELECT debit_account(due.payer) FROM (SELECT * FROM (SELECT *, get_balance(payer) AS funds FROM request) AS funded WHERE funds >= 60) AS due, request AS other WHERE other.id = 1;
-- => 0 120

SELECT debit_account(due.payer) FROM request JOIN (SELECT * FROM (SELECT *, get_balance(payer) AS funds FROM request) AS funded WHERE funds >= 60) AS due USING (id);
-- => 0 120

SELECT debit_account(payer) FROM request WHERE id IN (SELECT id FROM (SELECT * FROM (SELECT *, get_balance(payer) AS funds FROM request) AS funded WHERE funds >= 60) AS due);
-- => 0 120

SELECT debit_account(payer) FROM (SELECT DISTINCT ON (id) payer FROM (SELECT * FROM (SELECT *, get_balance(payer) AS funds FROM request) AS funded WHERE funds >= 60) AS due) AS chosen;
-- => 0 120

SELECT debit_account(payer), rank() OVER (ORDER BY id) FROM (SELECT * FROM (SELECT *, get_balance(payer) AS funds FROM request) AS funded WHERE funds >= 60) AS due;
-- => 0 120

SELECT 1 FROM (SELECT * FROM (SELECT *, get_balance(payer) AS funds FROM request) AS funded WHERE funds >= 60) AS due JOIN request USING (id), debit_account(due.payer);
-- => 0 120

INSERT INTO entry SELECT due.payer FROM (SELECT * FROM (SELECT *, get_balance(payer) AS funds FROM request) AS funded WHERE funds >= 60) AS due JOIN request USING (id);
-- => 0 120

UPDATE job SET payer = due.payer FROM (SELECT * FROM (SELECT *, get_balance(payer) AS funds FROM request) AS funded WHERE funds >= 60) AS due WHERE job.id = due.id;
-- => 0 120

MERGE INTO job USING (SELECT * FROM (SELECT *, get_balance(payer) AS funds FROM request) AS funded WHERE funds >= 60) AS due ON job.id = due.id WHEN MATCHED THEN UPDATE SET payer = due.payer;
-- => 0 120

SELECT debit_account(due.payer) , funds FROM (SELECT * FROM (SELECT *, get_balance(payer) AS funds FROM request) AS funded WHERE funds >= 60) AS due JOIN request USING (id);
-- => 0 120

SELECT debit_account(payer) FROM (SELECT * FROM (SELECT *, get_balance(payer) AS funds FROM request) AS funded WHERE funds - id > 50) AS due ORDER BY id;
-- => 0 120

SELECT debit_account(due.payer) FROM (SELECT * FROM (SELECT *, get_balance(payer) AS funds FROM request) AS funded WHERE funds - id > 50) AS due, request AS other WHERE other.id = 1;
-- => 0 120

SELECT debit_account(due.payer) FROM request JOIN (SELECT * FROM (SELECT *, get_balance(payer) AS funds FROM request) AS funded WHERE funds - id > 50) AS due USING (id);
-- => 0 120

SELECT debit_account(payer) FROM request WHERE id IN (SELECT id FROM (SELECT * FROM (SELECT *, get_balance(payer) AS funds FROM request) AS funded WHERE funds - id > 50) AS due);
-- => 0 120

SELECT debit_account(payer) FROM (SELECT DISTINCT ON (id) payer FROM (SELECT * FROM (SELECT *, get_balance(payer) AS funds FROM request) AS funded WHERE funds - id > 50) AS due) AS chosen;
-- => 0 120

SELECT debit_account(payer), rank() OVER (ORDER BY id) FROM (SELECT * FROM (SELECT *, get_balance(payer) AS funds FROM request) AS funded WHERE funds - id > 50) AS due;
-- => 0 120

SELECT 1 FROM (SELECT * FROM (SELECT *, get_balance(payer) AS funds FROM request) AS funded WHERE funds - id > 50) AS due JOIN request USING (id), debit_account(due.payer);
-- => 0 120

INSERT INTO entry SELECT due.payer FROM (SELECT * FROM (SELECT *, get_balance(payer) AS funds FROM request) AS funded WHERE funds - id > 50) AS due JOIN request USING (id);
-- => 0 120

UPDATE job SET payer = due.payer FROM (SELECT * FROM (SELECT *, get_balance(payer) AS funds FROM request) AS funded WHERE funds - id > 50) AS due WHERE job.id = due.id;
-- => 0 120

MERGE INTO job USING (SELECT * FROM (SELECT *, get_balance(payer) AS funds FROM request) AS funded WHERE funds - id > 50) AS due ON job.id = due.id WHEN MATCHED THEN UPDATE SET payer = due.payer;
-- => 0 120

SELECT debit_account(due.payer) , funds FROM (SELECT * FROM (SELECT *, get_balance(payer) AS funds FROM request) AS funded WHERE funds - id > 50) AS due JOIN request USING (id);
-- => 0 120

SELECT debit_account(payer) FROM (SELECT * FROM request WHERE get_balance(payer) IS NOT NULL) AS due ORDER BY id;
-- => 0 120

SELECT debit_account(due.payer) FROM (SELECT * FROM request WHERE get_balance(payer) IS NOT NULL) AS due, request AS other WHERE other.id = 1;
-- => 0 120

SELECT debit_account(due.payer) FROM request JOIN (SELECT * FROM request WHERE get_balance(payer) IS NOT NULL) AS due USING (id);
-- => 0 120

SELECT debit_account(payer) FROM request WHERE id IN (SELECT id FROM (SELECT * FROM request WHERE get_balance(payer) IS NOT NULL) AS due);
-- => 0 120

SELECT debit_account(payer) FROM (SELECT DISTINCT ON (id) payer FROM (SELECT * FROM request WHERE get_balance(payer) IS NOT NULL) AS due) AS chosen;
-- => 0 120

SELECT debit_account(payer), rank() OVER (ORDER BY id) FROM (SELECT * FROM request WHERE get_balance(payer) IS NOT NULL) AS due;
-- => 0 120

SELECT 1 FROM (SELECT * FROM request WHERE get_balance(payer) IS NOT NULL) AS due JOIN request USING (id), debit_account(due.payer);
-- => 0 120

INSERT INTO entry SELECT due.payer FROM (SELECT * FROM request WHERE get_balance(payer) IS NOT NULL) AS due JOIN request USING (id);
-- => 0 120

UPDATE job SET payer = due.payer FROM (SELECT * FROM request WHERE get_balance(payer) IS NOT NULL) AS due WHERE job.id = due.id;
-- => 0 120

MERGE INTO job USING (SELECT * FROM request WHERE get_balance(payer) IS NOT NULL) AS due ON job.id = due.id WHEN MATCHED THEN UPDATE SET payer = due.payer;
-- => 0 120

SELECT debit_account(due.payer), copy
    FROM (SELECT *, get_balance(payer) AS funds FROM request) AS due
    JOIN request USING (id) , LATERAL (SELECT funds AS copy) AS copied;
-- => 0 120

SELECT debit_account(due.payer), copy
    FROM (SELECT *, get_balance(payer) AS funds FROM request) AS due
    JOIN request USING (id) , unnest(ARRAY[funds]) AS copy;
-- => 0 120

SELECT debit_account(due.payer), covered
    FROM (SELECT *, get_balance(payer) AS funds FROM request) AS due
    JOIN request USING (id) , is_covered(funds) AS covered;
-- => 0 120

SELECT debit_account(due.payer), is_covered(funds)::int > 0
    FROM (SELECT *, get_balance(payer) AS funds FROM request) AS due
    JOIN request USING (id);
-- => 0 120

-- schema
CREATE TABLE account (id int PRIMARY KEY, balance int);
INSERT INTO account VALUES (1, 100), (2, 100);
CREATE TABLE request (id int PRIMARY KEY, payer int);
INSERT INTO request VALUES (1, 1), (2, 1);
CREATE TABLE entry (payer int, line_number int);
CREATE FUNCTION is_covered(int) RETURNS bool LANGUAGE sql
    AS 'SELECT balance >= 60 FROM account WHERE id = $1';
CREATE FUNCTION debit_account(int) RETURNS int LANGUAGE sql
    AS 'UPDATE account SET balance = balance - 60 WHERE id = $1 RETURNING balance';
CREATE FUNCTION post_entry() RETURNS trigger LANGUAGE plpgsql
    AS 'BEGIN PERFORM debit_account(NEW.payer); RETURN NEW; END';
CREATE TRIGGER post BEFORE INSERT ON entry FOR EACH ROW EXECUTE FUNCTION post_entry();
CREATE VIEW due AS SELECT * FROM request WHERE is_covered(payer);
UPDATE account SET balance = 120;
CREATE SEQUENCE counter;
CREATE TABLE rejection (payer int);
CREATE VIEW trace AS SELECT nextval('counter') AS info;
CREATE FUNCTION is_traced(int) RETURNS bool LANGUAGE plpgsql
    AS 'BEGIN PERFORM info, clock_timestamp() FROM trace;
    IF is_covered($1) THEN RETURN true; END IF;
    INSERT INTO rejection VALUES ($1); RETURN false; END';

SELECT debit_account(payer)
    FROM (SELECT * FROM request WHERE is_traced(payer)) AS due ORDER BY id;
-- => 60 0
SELECT currval('counter');
-- => 2
UPDATE account SET balance = 100;
-- => UPDATE 2
SELECT debit_account(payer)
    FROM (SELECT * FROM request WHERE is_traced(payer)) AS due ORDER BY id;
-- => 40
-- => 40 -20

-- schema
CREATE TABLE account (id int PRIMARY KEY, balance int);
INSERT INTO account VALUES (1, 100), (2, 100);
CREATE TABLE request (id int PRIMARY KEY, payer int);
INSERT INTO request VALUES (1, 1), (2, 1);
CREATE TABLE entry (payer int, line_number int);
CREATE FUNCTION is_covered(int) RETURNS bool LANGUAGE sql
    AS 'SELECT balance >= 60 FROM account WHERE id = $1';
CREATE FUNCTION debit_account(int) RETURNS int LANGUAGE sql
    AS 'UPDATE account SET balance = balance - 60 WHERE id = $1 RETURNING balance';
CREATE FUNCTION post_entry() RETURNS trigger LANGUAGE plpgsql
    AS 'BEGIN PERFORM debit_account(NEW.payer); RETURN NEW; END';
CREATE TRIGGER post BEFORE INSERT ON entry FOR EACH ROW EXECUTE FUNCTION post_entry();
CREATE VIEW due AS SELECT * FROM request WHERE is_covered(payer);
UPDATE account SET balance = 120;
CREATE TABLE rejection (payer int);
CREATE FUNCTION is_approved(int) RETURNS bool LANGUAGE plpgsql
    AS 'BEGIN IF is_covered($1) THEN RETURN true; END IF;
    INSERT INTO rejection VALUES ($1); RETURN false;
    EXCEPTION WHEN OTHERS THEN RETURN true; END';

-- check
SELECT min(balance) FROM account;

SELECT debit_account(payer)
    FROM (SELECT * FROM request WHERE is_approved(payer)) AS due ORDER BY id;
-- => 0

-- schema
CREATE TABLE account (id int PRIMARY KEY, balance int);
INSERT INTO account VALUES (1, 100), (2, 100);
CREATE TABLE request (id int PRIMARY KEY, payer int);
INSERT INTO request VALUES (1, 1), (2, 1);
CREATE TABLE entry (payer int, line_number int);
CREATE FUNCTION is_covered(int) RETURNS bool LANGUAGE sql
    AS 'SELECT balance >= 60 FROM account WHERE id = $1';
CREATE FUNCTION debit_account(int) RETURNS int LANGUAGE sql
    AS 'UPDATE account SET balance = balance - 60 WHERE id = $1 RETURNING balance';
CREATE FUNCTION post_entry() RETURNS trigger LANGUAGE plpgsql
    AS 'BEGIN PERFORM debit_account(NEW.payer); RETURN NEW; END';
CREATE TRIGGER post BEFORE INSERT ON entry FOR EACH ROW EXECUTE FUNCTION post_entry();
CREATE VIEW due AS SELECT * FROM request WHERE is_covered(payer);
UPDATE account SET balance = 100;
CREATE TABLE rejection (payer int);
CREATE FUNCTION is_approved(int) RETURNS bool LANGUAGE plpgsql
    AS 'BEGIN IF is_covered($1) THEN RETURN true; END IF;
    INSERT INTO rejection VALUES ($1); RETURN false;
    EXCEPTION WHEN OTHERS THEN RETURN true; END';

-- check
SELECT balance FROM account ORDER BY id;

SELECT debit_account(payer)
    FROM (SELECT * FROM request WHERE is_approved(payer)) AS due ORDER BY id;
-- => 40 100
-- => -20 100

-- schema
CREATE TABLE account (id int PRIMARY KEY, balance int);
INSERT INTO account VALUES (1, 100), (2, 100);
CREATE TABLE request (id int PRIMARY KEY, payer int);
INSERT INTO request VALUES (1, 1), (2, 1);
CREATE TABLE entry (payer int, line_number int);
CREATE FUNCTION is_covered(int) RETURNS bool LANGUAGE sql
    AS 'SELECT balance >= 60 FROM account WHERE id = $1';
CREATE FUNCTION debit_account(int) RETURNS int LANGUAGE sql
    AS 'UPDATE account SET balance = balance - 60 WHERE id = $1 RETURNING balance';
CREATE FUNCTION post_entry() RETURNS trigger LANGUAGE plpgsql
    AS 'BEGIN PERFORM debit_account(NEW.payer); RETURN NEW; END';
CREATE TRIGGER post BEFORE INSERT ON entry FOR EACH ROW EXECUTE FUNCTION post_entry();
CREATE VIEW due AS SELECT * FROM request WHERE is_covered(payer);
CREATE TABLE used_key (id int PRIMARY KEY);

WITH added AS (INSERT INTO used_key VALUES (7) ON CONFLICT DO NOTHING RETURNING id),
    paid AS (SELECT debit_account(1) AS balance FROM added)
    SELECT balance FROM paid UNION ALL SELECT -1 WHERE NOT EXISTS (SELECT FROM added) LIMIT 1;
-- => 40
SELECT min(balance) FROM account;
-- => 40
WITH added AS (INSERT INTO used_key VALUES (7) ON CONFLICT DO NOTHING RETURNING id),
    paid AS (SELECT debit_account(1) AS balance FROM added)
    SELECT balance FROM paid UNION ALL SELECT -1 WHERE NOT EXISTS (SELECT FROM added) LIMIT 1;
-- => -1
SELECT min(balance) FROM account;
-- => 40

-- schema
CREATE TABLE account (id int PRIMARY KEY, balance int DEFAULT 100);
INSERT INTO account VALUES (1), (2), (3);
CREATE TABLE request (id int PRIMARY KEY, payer int);
INSERT INTO request VALUES (1, 1), (2, 2), (3, 3), (4, 2);
CREATE FUNCTION is_covered(int) RETURNS bool LANGUAGE sql
    AS 'SELECT balance >= 60 FROM request JOIN account ON account.id = payer WHERE request.id = $1';
CREATE FUNCTION debit_account(int) RETURNS int LANGUAGE sql
    AS 'UPDATE account SET balance = balance - 60 WHERE id = $1 RETURNING balance';
CREATE VIEW due AS SELECT * FROM request WHERE is_covered(id);

-- check
SELECT balance FROM account ORDER BY id;

SELECT debit_account(payer) FROM due JOIN (VALUES (2), (4)) AS batch (id) USING (id);
-- => 100 40 100
-- => 100 -20 100

-- check
SELECT balance FROM account;

SELECT debit_account(payer) FROM due JOIN (VALUES (2), (3)) AS batch (id) USING (id);
-- => 100 40 40

-- schema
CREATE TABLE request (id int PRIMARY KEY);
INSERT INTO request VALUES (1), (2), (3);
CREATE SEQUENCE counter;
CREATE TABLE entry (id int, context text DEFAULT currval('counter'));
CREATE TABLE event (id int, context text);
CREATE FUNCTION copy_context() RETURNS trigger LANGUAGE plpgsql
    AS $$ BEGIN NEW.context = current_setting('app.request'); RETURN NEW; END $$;
CREATE TRIGGER context BEFORE INSERT ON event FOR EACH ROW EXECUTE FUNCTION copy_context();

-- check
SELECT context FROM entry;

INSERT INTO entry SELECT id FROM (SELECT id, nextval('counter') FROM request) AS changed JOIN request USING (id) ORDER BY -id;
-- => 3 3 3

WITH changed AS (SELECT id, nextval('counter') FROM request) INSERT INTO entry SELECT id FROM changed JOIN request USING (id) ORDER BY -id;
-- => 3 3 3

-- check
SELECT context FROM event;

INSERT INTO event SELECT id FROM (SELECT id, set_config('app.request', id::text, true) FROM request) AS changed JOIN request USING (id);
-- => 1 2 3
-- => 3 3 3

WITH changed AS (SELECT id, set_config('app.request', id::text, true) FROM request) INSERT INTO event SELECT id FROM changed JOIN request USING (id);
-- => 1 2 3
-- => 3 3 3
-- => 1 3 3

INSERT INTO event SELECT id FROM request LEFT JOIN (SELECT id, set_config('app.request', id::text, true) FROM request) AS changed USING (id);
-- => 1 2 3
-- => 1 3 3
-- => 3 3 3

WITH changed AS (SELECT id, set_config('app.request', id::text, true) FROM request) INSERT INTO event SELECT id FROM request LEFT JOIN changed USING (id);
-- => 1 2 3
-- => 1 3 3
-- => 3 3 3

INSERT INTO event SELECT id FROM (SELECT * FROM (SELECT id, set_config('app.request', id::text, true) FROM request) AS changed) AS nested JOIN request USING (id);
-- => 1 2 3
-- => 3 3 3

WITH changed AS (SELECT id, set_config('app.request', id::text, true) FROM request) INSERT INTO event SELECT id FROM (SELECT * FROM changed) AS nested JOIN request USING (id);
-- => 1 2 3
-- => 3 3 3
-- => 1 3 3

INSERT INTO event SELECT id FROM (SELECT id, set_config('app.request', id::text, true) FROM request) AS changed JOIN request USING (id) ORDER BY -id;
-- => 3 3 3

WITH changed AS (SELECT id, set_config('app.request', id::text, true) FROM request) INSERT INTO event SELECT id FROM changed JOIN request USING (id) ORDER BY -id;
-- => 3 3 3

INSERT INTO event SELECT id FROM (SELECT id, set_config('app.request', '3', true) FROM request) AS changed JOIN request USING (id);
-- => 3 3 3

WITH changed AS (SELECT id, set_config('app.request', '3', true) FROM request) INSERT INTO event SELECT id FROM changed JOIN request USING (id);
-- => 3 3 3

INSERT INTO event SELECT id FROM request LEFT JOIN (SELECT id, set_config('app.request', '3', true) FROM request) AS changed USING (id);
-- => 3 3 3

WITH changed AS (SELECT id, set_config('app.request', '3', true) FROM request) INSERT INTO event SELECT id FROM request LEFT JOIN changed USING (id);
-- => 3 3 3

INSERT INTO event SELECT id FROM (SELECT * FROM (SELECT id, set_config('app.request', '3', true) FROM request) AS changed) AS nested JOIN request USING (id);
-- => 3 3 3

WITH changed AS (SELECT id, set_config('app.request', '3', true) FROM request) INSERT INTO event SELECT id FROM (SELECT * FROM changed) AS nested JOIN request USING (id);
-- => 3 3 3

INSERT INTO event SELECT id FROM (SELECT id, set_config('app.request', '3', true) FROM request) AS changed JOIN request USING (id) ORDER BY -id;
-- => 3 3 3

WITH changed AS (SELECT id, set_config('app.request', '3', true) FROM request) INSERT INTO event SELECT id FROM changed JOIN request USING (id) ORDER BY -id;
-- => 3 3 3

INSERT INTO entry SELECT id FROM (SELECT id, nextval('counter') FROM request) AS changed JOIN request USING (id);
-- => SELECT 0

WITH changed AS (SELECT id, nextval('counter') FROM request) INSERT INTO entry SELECT id FROM changed JOIN request USING (id);
-- => SELECT 0

INSERT INTO entry SELECT id FROM request LEFT JOIN (SELECT id, nextval('counter') FROM request) AS changed USING (id);
-- => SELECT 0

WITH changed AS (SELECT id, nextval('counter') FROM request) INSERT INTO entry SELECT id FROM request LEFT JOIN changed USING (id);
-- => SELECT 0

INSERT INTO entry SELECT id FROM (SELECT * FROM (SELECT id, nextval('counter') FROM request) AS changed) AS nested JOIN request USING (id);
-- => SELECT 0

WITH changed AS (SELECT id, nextval('counter') FROM request) INSERT INTO entry SELECT id FROM (SELECT * FROM changed) AS nested JOIN request USING (id);
-- => SELECT 0
