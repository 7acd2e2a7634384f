-- kind: setup
CREATE TYPE priority AS ENUM ('low', 'medium', 'high');
CREATE TABLE tasks (level priority, code bpchar);
INSERT INTO tasks VALUES ('high', 'a'), ('low', 'a '), ('medium', 'b'), ('low', 'b');
CREATE TYPE event AS (id int, created_at timestamptz, note text);
CREATE TYPE pair AS (first_value int, second_value int);

-- kind: records
SELECT array_agg(DISTINCT ROW(level, 1)) FROM tasks;
SELECT array_agg(DISTINCT ROW(level, 1) ORDER BY ROW(level, 1) DESC) FROM tasks;
SELECT count(DISTINCT (code, 1)) FROM tasks;
SELECT level FROM tasks ORDER BY ROW(level, random());
SELECT count(*) FROM tasks WHERE ROW(1, ROW(level, 1)) = ROW(1, ROW('low'::priority, 1));

-- kind: literals
CREATE VIEW first_event AS SELECT ('(1,2020-01-01 00:00,"a, ""b""")'::event).created_at,
    ('(1,2020-01-01 00:00,"a, ""b""")'::event).note,
    (('{"(1,2020-01-01 00:00,)",NULL}'::event[])[1]).created_at AS element_time;
PREPARE read_event AS SELECT ('(1,2020-01-01 00:00,)'::event).created_at;
SET TIME ZONE 'Asia/Tokyo';
TABLE first_event;
EXECUTE read_event;
SET TIME ZONE 'UTC';

-- kind: comparisons
SELECT CASE rate WHEN 0.1 THEN 1 END, rate IN (0.1, fee), rate IN (0.1, 0.2), rate IN (0.1, 0.2, fee)
    FROM (VALUES (0.1::real, 5.0)) AS rates (rate, fee);

-- kind: overloads
CREATE FUNCTION describe(value pair) RETURNS text LANGUAGE sql AS $$ SELECT 'pair' $$;
SELECT describe('(1,2)'), describe(NULL);
CREATE FUNCTION describe(value event) RETURNS text LANGUAGE sql AS $$ SELECT 'event' $$;
SELECT describe(ROW(1, 2)::pair), describe(ROW(1, NULL, NULL)::event);
-- parameters: ["1", "2"]
SELECT (ROW($1, $2)::pair).second_value;

-- kind: quotients
CREATE TABLE ratios (id int, divisor int);
INSERT INTO ratios VALUES (1, 0), (2, 5);
CREATE VIEW quotients AS SELECT id, 10 / divisor AS quotient FROM ratios UNION ALL SELECT 3, 3;
SELECT quotient FROM quotients WHERE id = 2 AND quotient > 0;

-- kind: modes
BEGIN;
SET TRANSACTION READ ONLY;
-- error: 22012
SELECT 1 / 0;
ROLLBACK AND CHAIN;
SHOW transaction_read_only;
SET TRANSACTION READ ONLY;
COMMIT AND CHAIN;
-- error: 22012
SELECT 1 / 0;
ROLLBACK AND CHAIN;
SHOW transaction_read_only;
ROLLBACK;
BEGIN ISOLATION LEVEL READ COMMITTED;
DEALLOCATE ALL;
-- error: 25001
SET TRANSACTION ISOLATION LEVEL REPEATABLE READ;
ROLLBACK;
CREATE TEMPORARY TABLE scratch (id int);
BEGIN READ ONLY;
INSERT INTO scratch VALUES (1);
-- stdin: "2\n"
COPY scratch FROM STDIN;
UPDATE scratch SET id = id + 1;
COMMIT;
TABLE scratch;
BEGIN READ ONLY;
-- error: 25006
WITH removed AS (DELETE FROM scratch RETURNING id) INSERT INTO ratios TABLE removed;
ROLLBACK;
