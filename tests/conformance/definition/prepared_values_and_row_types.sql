-- What a prepared statement keeps, mixed row types, and expressions that are split around a sort.
CREATE TYPE priority AS ENUM ('low', 'high');
CREATE TABLE task (id int, level priority DEFAULT 'low');
INSERT INTO task VALUES (1);
PREPARE count_tasks AS SELECT count(*) FROM task WHERE level = 'low';
ALTER TYPE priority RENAME VALUE 'low' TO 'minor';
EXECUTE count_tasks;
ALTER TYPE priority ADD VALUE 'low';
EXECUTE count_tasks;
ALTER TABLE task ADD note text;
EXECUTE count_tasks;

CREATE DOMAIN amount AS numeric(12, 2);
CREATE FUNCTION subtract(value amount) RETURNS numeric LANGUAGE sql AS 'SELECT 100 - value';
-- parameters: ["1.239"]
SELECT subtract($1);
PREPARE debit AS SELECT 100 - $1::amount;
ALTER TABLE task ADD owner text;
EXECUTE debit(1.239);

CREATE TYPE number_first AS (number int, name text);
CREATE TYPE name_first AS (name text, number int);
-- error: 42846
SELECT ROW(1, 'a')::number_first UNION SELECT ROW('a', 1)::name_first;
-- error: 42846
SELECT CASE WHEN id = 1 THEN ROW(1, 'a')::number_first ELSE ROW('a', 1)::name_first END FROM task;
-- error: 42804
SELECT coalesce(NULL::number_first, ROW(1.7, 7));
-- error: 42804
SELECT first = second FROM (SELECT ROW(id, 'a')::number_first, ROW('a', id)::name_first FROM task) AS pair (first, second);

CREATE TABLE code (value bpchar);
INSERT INTO code VALUES ('a'), ('a ');
SELECT count(*) OVER (PARTITION BY (value, 1)) FROM code;
SELECT count(*) FROM code, code AS other WHERE code IS NOT DISTINCT FROM other;

SELECT generate_series(1, 3) GROUP BY generate_series(1, 3) / 2;
SELECT generate_series(1, 3) / 2 GROUP BY generate_series(1, 3) / 2;
SELECT CASE WHEN id <> 1 THEN random() * (10 / (id - 1)) END FROM task ORDER BY note;

CREATE TABLE line (cents int, doubled int GENERATED ALWAYS AS (cents * 2) STORED);
CREATE FUNCTION keep_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
-- error: 42P17
CREATE TRIGGER check_new BEFORE INSERT ON line FOR EACH ROW WHEN (NEW.doubled > 0) EXECUTE FUNCTION keep_row();
CREATE TRIGGER check_old BEFORE UPDATE ON line FOR EACH ROW WHEN (OLD.doubled > 0) EXECUTE FUNCTION keep_row();

BEGIN READ ONLY DEFERRABLE;
SHOW transaction_deferrable;
COMMIT;
SHOW transaction_deferrable;
SET SESSION CHARACTERISTICS AS TRANSACTION DEFERRABLE;
SHOW transaction_deferrable;
