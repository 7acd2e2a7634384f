-- kind: read-only temporary writes
CREATE TEMPORARY TABLE scratch (id serial, amount int);
CREATE TABLE entries (id serial);
CREATE FUNCTION add_scratch() RETURNS int LANGUAGE sql
    AS 'INSERT INTO scratch (amount) VALUES (5) RETURNING id';
BEGIN READ ONLY;
INSERT INTO scratch DEFAULT VALUES;
DO $$ BEGIN UPDATE scratch SET amount = 1; PERFORM FROM scratch FOR UPDATE; END $$;
SELECT add_scratch();
SELECT setval('scratch_id_seq', 10);
SELECT add_scratch();
COMMIT;
SELECT * FROM scratch ORDER BY id;
BEGIN READ ONLY;
-- error: 25006
DO $$ BEGIN DELETE FROM scratch; INSERT INTO entries VALUES (1); END $$;
ROLLBACK;
BEGIN READ ONLY;
-- error: 25006
DO $$ BEGIN WITH removed AS (DELETE FROM scratch RETURNING id) INSERT INTO entries TABLE removed; END $$;
ROLLBACK;
BEGIN READ ONLY;
-- error: 25006
INSERT INTO scratch VALUES (nextval('entries_id_seq'));
ROLLBACK;
BEGIN READ ONLY;
-- error: 25006
SELECT setval('entries_id_seq', 10);
ROLLBACK;
SELECT count(*) FROM scratch;
