CREATE TABLE log (id serial PRIMARY KEY, entry text);
CREATE FUNCTION log_event() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO log (entry) VALUES (concat_ws(' ', TG_NAME, TG_WHEN, TG_LEVEL, TG_OP, TG_TABLE_NAME)); RETURN CASE WHEN TG_OP = 'DELETE' THEN OLD ELSE NEW END; END $$;
CREATE FUNCTION create_ledger() RETURNS void LANGUAGE plpgsql AS $$ BEGIN --
    DROP TABLE IF EXISTS ledger, ledger_01, ledger_03, note CASCADE; --
    TRUNCATE log; --
    CREATE TABLE ledger (id bigint, posted_on date, account int NOT NULL DEFAULT 7, amount numeric CHECK (amount <> 0), doubled numeric GENERATED ALWAYS AS (amount * 2) STORED, PRIMARY KEY (id, posted_on)) PARTITION BY RANGE (posted_on); --
    CREATE TABLE ledger_02 PARTITION OF ledger FOR VALUES FROM ('2026-02-01') TO ('2026-03-01'); --
    CREATE TABLE ledger_01 PARTITION OF ledger FOR VALUES FROM ('2026-01-01') TO ('2026-02-01'); --
    CREATE TABLE ledger_03 PARTITION OF ledger (account WITH OPTIONS DEFAULT 9, CONSTRAINT small CHECK (amount < 1000)) FOR VALUES FROM ('2026-03-01') TO ('2026-04-01') PARTITION BY HASH (id); --
    CREATE TABLE ledger_03_a PARTITION OF ledger_03 FOR VALUES WITH (MODULUS 2, REMAINDER 0); --
    CREATE TABLE ledger_03_b PARTITION OF ledger_03 FOR VALUES WITH (MODULUS 4, REMAINDER 1); --
    CREATE TABLE ledger_03_c PARTITION OF ledger_03 FOR VALUES WITH (REMAINDER 3, MODULUS 4); --
    CREATE TABLE ledger_other PARTITION OF ledger DEFAULT; --
    CREATE INDEX ON ledger (account, posted_on DESC); --
    INSERT INTO ledger (id, posted_on, account, amount) SELECT n, date '2025-12-20' + n * 3, n % 5, n FROM generate_series(1, 40) n; --
END $$;

-- kind: routing
SELECT create_ledger();
SELECT tableoid::regclass, array_agg(id ORDER BY id) FROM ledger GROUP BY 1 ORDER BY 2;
INSERT INTO ledger (id, posted_on, amount) VALUES (100, '2026-03-05', 1), (101, '2026-01-31', 2) RETURNING tableoid::regclass, *;
INSERT INTO ledger_03 (id, posted_on, amount) VALUES (102, '2026-03-05', 1) RETURNING tableoid::regclass, *;
-- error: 23514
INSERT INTO ledger_03 (id, posted_on, amount) VALUES (103, '2026-04-05', 1);
-- error: 23514
INSERT INTO ledger_01 (id, posted_on, amount) VALUES (103, '2026-02-01', 1);
-- error: 23514
INSERT INTO ledger_other (id, posted_on, amount) VALUES (103, '2026-02-01', 1);
INSERT INTO ledger_other (id, posted_on, amount) VALUES (103, '2026-04-01', 1) RETURNING tableoid::regclass;
-- error: 23514
INSERT INTO ledger (id, posted_on, amount) VALUES (104, '2026-03-05', 1000);
-- error: 23514
INSERT INTO ledger (id, posted_on, amount) VALUES (104, '2026-02-05', 0);
-- error: 23505
INSERT INTO ledger (id, posted_on, amount) VALUES (101, '2026-01-31', 5);
-- error: 23502
INSERT INTO ledger (id, posted_on, amount) VALUES (105, NULL, 5);
-- stdin: "200\t2026-01-02\t1\n201\t2026-03-02\t2\n202\t2030-01-01\t3\n"
COPY ledger (id, posted_on, amount) FROM STDIN;
-- stdin: "201\t2026-03-02\t2\n"
-- error: 23505
COPY ledger_03 (id, posted_on, amount) FROM STDIN;
DO $$ BEGIN DELETE FROM ledger WHERE id >= 200; END $$;
-- error: 42809
COPY ledger TO STDOUT;
SELECT count(*) FROM ONLY ledger;
UPDATE ONLY ledger SET amount = 1;
DELETE FROM ONLY ledger;
SELECT count(*) FROM ONLY ledger_01;
SELECT l.id, m.tableoid::regclass FROM ledger l LEFT JOIN ledger m ON m.id = l.id + 30 WHERE l.id IN (1, 20) ORDER BY 1;
SELECT count(*) FROM ledger WHERE tableoid = 'ledger_02'::regclass;
WITH deleted AS (DELETE FROM ledger WHERE (tableoid, ctid) IN (SELECT tableoid, ctid FROM ledger ORDER BY id LIMIT 7) RETURNING id) TABLE deleted ORDER BY id;
UPDATE log SET entry = tableoid::regclass WHERE id = 1 RETURNING tableoid;
CREATE TABLE bare (a int, b text) PARTITION BY LIST (a);
-- error: 23514
INSERT INTO bare VALUES (1, 'x');
SELECT * FROM bare FOR UPDATE;
UPDATE bare SET a = 2;

-- kind: queries
SELECT create_ledger();
SELECT id FROM ledger WHERE posted_on >= '2026-01-28' AND posted_on < '2026-03-04' ORDER BY id;
SELECT id FROM ledger WHERE posted_on > '2026-02-28' AND posted_on <= '2026-04-01' ORDER BY id;
SELECT id FROM ledger WHERE posted_on < '2026-01-05' OR posted_on > '2026-04-10' ORDER BY id;
SELECT id FROM ledger WHERE posted_on IN ('2025-12-23', '2026-02-03', NULL) ORDER BY id;
SELECT id FROM ledger WHERE posted_on > timestamptz '2026-03-28 12:00+00' ORDER BY id;
-- parameters: ["2026-02-03", "15"]
SELECT * FROM ledger WHERE posted_on = $1 AND id = $2;
-- parameters: ["{2026-03-05,2026-01-01}"]
SELECT id FROM ledger WHERE posted_on = ANY ($1) ORDER BY id;
SELECT id FROM ledger WHERE posted_on = (SELECT max(posted_on) FROM ledger_02);
SELECT d::date, (SELECT count(*) FROM ledger WHERE posted_on >= d::date AND posted_on < d::date + 20) FROM generate_series(timestamp '2025-12-01', '2026-05-01', '17 days') d ORDER BY 1;
SELECT id, posted_on FROM ledger WHERE account = 2 ORDER BY posted_on DESC LIMIT 5;
SELECT id, amount FROM ledger ORDER BY id DESC LIMIT 9 OFFSET 3;
SELECT id FROM ledger ORDER BY id, posted_on;
SELECT id FROM ledger WHERE id = 3 OR id = 33 OR account = 4 ORDER BY id LIMIT 6;
SELECT min(id), max(id), min(posted_on), count(*), count(DISTINCT account) FROM ledger;
SELECT account, sum(amount) FROM ledger GROUP BY account ORDER BY account;
SELECT DISTINCT ON (account) account, id FROM ledger ORDER BY account, posted_on DESC;
SELECT a.id, b.id FROM ledger a JOIN ledger b ON b.id = a.id + 10 AND b.posted_on = a.posted_on + 30 ORDER BY 1;
SELECT id FROM ledger WHERE account = 1 ORDER BY id LIMIT 4 FOR UPDATE SKIP LOCKED;
CREATE INDEX ON ledger_02 (amount);
SELECT id FROM ledger WHERE amount BETWEEN 12 AND 26 ORDER BY amount;
CREATE TABLE grid (a int, b text, c int) PARTITION BY RANGE (a, b);
CREATE TABLE grid_1 PARTITION OF grid FOR VALUES FROM (MINVALUE, MINVALUE) TO (1, 'm');
CREATE TABLE grid_2 PARTITION OF grid FOR VALUES FROM (1, 'm') TO (2, MAXVALUE);
CREATE TABLE grid_3 PARTITION OF grid FOR VALUES FROM (4, MINVALUE) TO (MAXVALUE, MAXVALUE);
CREATE TABLE grid_0 PARTITION OF grid DEFAULT;
INSERT INTO grid SELECT a, b FROM unnest(ARRAY[0, 1, 2, 3, 4, NULL]) a, unnest(ARRAY['a', 'm', 'z', NULL]) b;
SELECT tableoid::regclass, a, b FROM grid ORDER BY a, b;
SELECT x, y, (SELECT count(*) FROM grid WHERE a = x), (SELECT count(*) FROM grid WHERE a = x AND b < y), (SELECT count(*) FROM grid WHERE a = x AND b >= y), (SELECT count(*) FROM grid WHERE a > x), (SELECT count(*) FROM grid WHERE a <= x), (SELECT count(*) FROM grid WHERE (a, b) > (x, y)), (SELECT count(*) FROM grid WHERE a IS NOT DISTINCT FROM x AND b IS NOT DISTINCT FROM y), (SELECT count(*) FROM grid WHERE a = x AND (b <= y OR b IS NULL)) FROM unnest(ARRAY[0, 1, 2, 3, 4, NULL]) x, unnest(ARRAY['a', 'm', 'n', NULL]) y ORDER BY 1, 2;
SELECT relname, pg_get_expr(relpartbound, oid) FROM pg_class WHERE relname ~ '^grid_' ORDER BY 1;
SELECT pg_get_partition_constraintdef('grid_2'::regclass), pg_get_partition_constraintdef('ledger_01'::regclass);
CREATE TYPE state AS ENUM ('open', 'paid', 'void', 'lost');
CREATE TABLE invoice (state state, code varchar(5)) PARTITION BY LIST (state);
CREATE TABLE invoice_open PARTITION OF invoice FOR VALUES IN ('open', NULL);
CREATE TABLE invoice_closed PARTITION OF invoice FOR VALUES IN ('void', 'paid') PARTITION BY LIST (lower(left(code, 1)));
CREATE TABLE invoice_a PARTITION OF invoice_closed FOR VALUES IN ('a');
CREATE TABLE invoice_b PARTITION OF invoice_closed DEFAULT;
INSERT INTO invoice VALUES ('open', 'A1'), (NULL, 'x'), ('paid', 'A2'), ('void', 'b'), ('void', NULL) RETURNING tableoid::regclass;
-- error: 23514
INSERT INTO invoice VALUES ('lost', 'x');
ALTER TYPE state RENAME VALUE 'paid' TO 'settled';
ALTER TABLE invoice RENAME code TO reference;
SELECT * FROM invoice WHERE state > 'open' AND lower(left(reference, 1)) = 'a';
SELECT * FROM invoice WHERE state IS NULL;
SELECT count(*) FROM invoice WHERE state < 'void' OR state IS NULL;
SELECT relname, pg_get_expr(relpartbound, oid), pg_get_partkeydef(oid) FROM pg_class WHERE relname IN ('invoice', 'invoice_open', 'invoice_a', 'invoice_b') ORDER BY 1;
SELECT pg_get_expr(relpartbound, oid) FROM pg_class WHERE relname = 'invoice_closed';

-- kind: hash values
CREATE TABLE hashed (a int2, b int8, c text, d uuid, e numeric, f date, g timestamptz, h bool, i float8, j char(5), k bytea, l time) PARTITION BY HASH (a, b, c, d, e, f, g, h, i, j, k, l);
CREATE TABLE hashed_0 PARTITION OF hashed FOR VALUES WITH (MODULUS 5, REMAINDER 0);
CREATE TABLE hashed_1 PARTITION OF hashed FOR VALUES WITH (MODULUS 5, REMAINDER 1);
CREATE TABLE hashed_2 PARTITION OF hashed FOR VALUES WITH (MODULUS 5, REMAINDER 2);
CREATE TABLE hashed_3 PARTITION OF hashed FOR VALUES WITH (MODULUS 5, REMAINDER 3);
CREATE TABLE hashed_4 PARTITION OF hashed FOR VALUES WITH (MODULUS 5, REMAINDER 4);
INSERT INTO hashed (a) SELECT n FROM generate_series(-6, 6) n RETURNING a, tableoid::regclass;
INSERT INTO hashed (b) SELECT n * 3000000007 FROM generate_series(-6, 6) n RETURNING b, tableoid::regclass;
INSERT INTO hashed (c) SELECT left('The quick brown fox jumps over', n) FROM generate_series(0, 27) n RETURNING c, tableoid::regclass;
INSERT INTO hashed (d, k) SELECT md5(n::text)::uuid, decode(md5(n::text), 'hex') FROM generate_series(1, 9) n RETURNING d, tableoid::regclass;
INSERT INTO hashed (e) SELECT unnest('{0,1,-1,1.000,10000,12345678.9,0.00001,0.000000012,1e20,NaN,Infinity}'::numeric[]) RETURNING e, tableoid::regclass;
INSERT INTO hashed (f, g, l) SELECT date '1999-12-28' + n, timestamptz '1999-12-28 00:00+00' + n * interval '20 hours', time '01:00' + n * interval '1 hour' FROM generate_series(1, 9) n RETURNING f, tableoid::regclass;
INSERT INTO hashed (h, i, j) SELECT n % 2 = 0, n / 4.0, n FROM generate_series(-4, 4) n RETURNING i, tableoid::regclass;
INSERT INTO hashed DEFAULT VALUES RETURNING tableoid::regclass;
-- error: 42P17
CREATE TABLE hashed_5 PARTITION OF hashed FOR VALUES WITH (MODULUS 7, REMAINDER 5);
-- error: 42P17
CREATE TABLE hashed_5 PARTITION OF hashed FOR VALUES WITH (MODULUS 10, REMAINDER 5);
-- error: 42P16
CREATE TABLE hashed_5 PARTITION OF hashed FOR VALUES WITH (MODULUS 5, REMAINDER 5);
-- error: 42P16
CREATE TABLE hashed_5 PARTITION OF hashed DEFAULT;

-- kind: updates
SELECT create_ledger();
UPDATE ledger SET amount = amount + 1 WHERE id = 15 AND posted_on = '2026-02-03' RETURNING tableoid::regclass, *;
UPDATE ledger SET posted_on = posted_on + 31 WHERE id % 4 = 0 RETURNING tableoid::regclass, *;
-- error: 23514
UPDATE ledger_01 SET posted_on = posted_on + 31;
-- error: 23514
UPDATE ledger_03 SET posted_on = posted_on + 31;
UPDATE ledger_03 SET id = id + 1000 RETURNING id, tableoid::regclass;
-- error: 23514
UPDATE ledger SET posted_on = '2026-03-09', amount = 5000 WHERE id = 5;
UPDATE ledger SET posted_on = '2026-01-09', amount = 5000 WHERE id = 1025 RETURNING *;
-- error: 23505
UPDATE ledger SET posted_on = '2026-02-03', id = 15 WHERE id = 5;
UPDATE ledger l SET account = m.account + 10 FROM ledger m WHERE m.id = l.id - 1 AND l.id < 20 RETURNING l.id, l.account;
INSERT INTO ledger (id, posted_on, amount) VALUES (15, '2026-02-03', 1), (15, '2026-01-03', 1) ON CONFLICT (id, posted_on) DO UPDATE SET amount = ledger.amount + excluded.amount RETURNING tableoid::regclass, *;
-- error: 0A000
INSERT INTO ledger (id, posted_on, amount) VALUES (15, '2026-02-03', 1) ON CONFLICT ON CONSTRAINT ledger_pkey DO UPDATE SET posted_on = '2026-01-20';
CREATE UNIQUE INDEX ledger_01_amount ON ledger_01 (amount);
INSERT INTO ledger (id, posted_on, amount) VALUES (77, '2026-01-03', 1) ON CONFLICT DO NOTHING;
-- error: 23505
INSERT INTO ledger (id, posted_on, amount) VALUES (77, '2026-01-03', 1) ON CONFLICT (id, posted_on) DO NOTHING;
MERGE INTO ledger USING (VALUES (1, 1), (2, 2), (3, 3), (500, 4)) AS source (id, number) ON ledger.id = source.id WHEN MATCHED AND number = 1 THEN DELETE WHEN MATCHED THEN UPDATE SET posted_on = date '2026-02-26' + number WHEN NOT MATCHED THEN INSERT (id, posted_on, amount) VALUES (source.id, '2026-02-02', 8);
WITH removed AS (DELETE FROM ledger WHERE account = 3 RETURNING *) INSERT INTO ledger (id, posted_on, amount) SELECT id, posted_on + 365, amount FROM removed;
SELECT tableoid::regclass, * FROM ledger ORDER BY id, posted_on;
-- error: 42809
TRUNCATE ONLY ledger;
TRUNCATE ledger_03;
SELECT count(*) FROM ledger;
TRUNCATE ledger;
SELECT count(*) FROM ledger_01;

-- kind: triggers
SELECT create_ledger();
CREATE TRIGGER before_row BEFORE INSERT OR UPDATE OR DELETE ON ledger FOR EACH ROW EXECUTE FUNCTION log_event();
CREATE TRIGGER after_row AFTER INSERT OR UPDATE OR DELETE ON ledger FOR EACH ROW EXECUTE FUNCTION log_event();
CREATE TRIGGER large AFTER UPDATE OF amount ON ledger FOR EACH ROW WHEN (NEW.id > 99) EXECUTE FUNCTION log_event();
CREATE TRIGGER whole AFTER INSERT OR UPDATE OR DELETE ON ledger EXECUTE FUNCTION log_event();
CREATE TRIGGER own AFTER INSERT OR UPDATE OR DELETE ON ledger_02 EXECUTE FUNCTION log_event();
CREATE TABLE ledger_09 PARTITION OF ledger FOR VALUES FROM ('2026-09-01') TO ('2026-10-01');
INSERT INTO ledger (id, posted_on, amount) VALUES (100, '2026-02-05', 1);
UPDATE ledger SET amount = 200 WHERE id = 100;
UPDATE ledger SET posted_on = '2026-09-05' WHERE id = 100;
ALTER TABLE ledger DISABLE TRIGGER before_row;
DELETE FROM ledger_09;
SELECT entry FROM log ORDER BY id;
-- error: 2BP01
DROP TRIGGER after_row ON ledger_09;
SELECT tgrelid::regclass::text, tgname, tgenabled, tgparentid <> 0, tgattr::text FROM pg_trigger WHERE tgrelid IN ('ledger_09'::regclass, 'ledger_03_a'::regclass) ORDER BY 1, 2;
ALTER TABLE ledger DETACH PARTITION ledger_03;
DROP TRIGGER large ON ledger;
CREATE FUNCTION add_month() RETURNS int LANGUAGE plpgsql AS $$ BEGIN CREATE TABLE ledger_10 PARTITION OF ledger FOR VALUES FROM ('2026-10-01') TO ('2026-11-01'); RETURN 1; END $$;
-- error: 55006
INSERT INTO ledger (id, posted_on, amount) VALUES (add_month(), '2026-10-02', 1);
CREATE FUNCTION log_changes() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO log (entry) SELECT concat(TG_OP, ' ', string_agg(id || ' ' || posted_on, ',' ORDER BY id)) FROM changes; RETURN NULL; END $$;
CREATE TRIGGER inserts AFTER INSERT ON ledger REFERENCING NEW TABLE AS changes EXECUTE FUNCTION log_changes();
CREATE TRIGGER updates AFTER UPDATE ON ledger REFERENCING NEW TABLE AS changes EXECUTE FUNCTION log_changes();
CREATE TRIGGER deletions AFTER DELETE ON ledger REFERENCING OLD TABLE AS changes EXECUTE FUNCTION log_changes();
INSERT INTO ledger (id, posted_on, amount) VALUES (300, '2026-01-05', 1), (301, '2026-02-05', 1);
UPDATE ledger SET posted_on = '2026-02-07' WHERE id >= 300;
DELETE FROM ledger WHERE id IN (1, 300);
SELECT entry FROM log WHERE entry ~ '^[A-Z]' ORDER BY id;
SELECT tgrelid::regclass::text, tgname FROM pg_trigger ORDER BY 1, 2;

-- kind: foreign keys
SELECT create_ledger();
CREATE TABLE account (id int PRIMARY KEY);
INSERT INTO account SELECT generate_series(0, 3);
-- error: 23503
ALTER TABLE ledger ADD FOREIGN KEY (account) REFERENCES account ON DELETE CASCADE;
INSERT INTO account VALUES (4);
-- error: 42809
ALTER TABLE ledger ADD FOREIGN KEY (account) REFERENCES account NOT VALID;
ALTER TABLE ledger ADD FOREIGN KEY (account) REFERENCES account ON DELETE CASCADE;
-- error: 23503
INSERT INTO ledger (id, posted_on, account, amount) VALUES (100, '2026-03-05', 8, 1);
DELETE FROM account WHERE id = 4;
SELECT count(*) FROM ledger;
-- error: 42P16
ALTER TABLE ledger_01 DROP CONSTRAINT ledger_account_fkey;
CREATE TABLE note (id bigint, posted_on date, CONSTRAINT entry FOREIGN KEY (id, posted_on) REFERENCES ledger ON UPDATE CASCADE);
INSERT INTO note SELECT id, posted_on FROM ledger WHERE id IN (5, 15);
-- error: 23503
INSERT INTO note VALUES (5, '2026-02-03');
UPDATE ledger SET posted_on = '2026-02-20' WHERE id = 5;
SELECT * FROM note ORDER BY id;
DO $$ BEGIN DELETE FROM ledger_02; EXCEPTION WHEN foreign_key_violation THEN INSERT INTO log (entry) VALUES ('delete'); END $$;
DO $$ BEGIN ALTER TABLE ledger DETACH PARTITION ledger_02; EXCEPTION WHEN foreign_key_violation THEN INSERT INTO log (entry) VALUES ('detach'); END $$;
SELECT entry FROM log ORDER BY id;
-- error: 0A000
TRUNCATE ledger_01;
-- error: 2BP01
DROP TABLE ledger_01;
ALTER TABLE ledger DETACH PARTITION ledger_01;
SELECT conname, conparentid, conislocal FROM pg_constraint WHERE conrelid = 'ledger_01'::regclass ORDER BY 1;
DELETE FROM account WHERE id = 1;
SELECT count(*) FROM ledger_01;
ALTER TABLE ledger ATTACH PARTITION ledger_01 FOR VALUES FROM ('2026-01-01') TO ('2026-02-01');
SELECT conname, conparentid <> 0, conislocal FROM pg_constraint WHERE conrelid = 'ledger_01'::regclass ORDER BY 1;
DROP TABLE ledger_01 CASCADE;
INSERT INTO note VALUES (5, '2026-02-03');

-- kind: attach and detach
SELECT create_ledger();
-- error: 23514
CREATE TABLE ledger_04 PARTITION OF ledger FOR VALUES FROM ('2026-04-01') TO ('2026-05-01');
-- error: 42P17
CREATE TABLE ledger_04 PARTITION OF ledger FOR VALUES FROM ('2026-03-31') TO ('2026-05-01');
-- error: 42P17
CREATE TABLE ledger_04 PARTITION OF ledger FOR VALUES FROM ('2026-06-01') TO ('2026-06-01');
-- error: 42P17
CREATE TABLE ledger_04 PARTITION OF ledger FOR VALUES FROM (NULL) TO ('2026-06-01');
-- error: 42P16
CREATE TABLE ledger_04 PARTITION OF ledger FOR VALUES IN ('2026-06-01');
-- error: 42P17
CREATE TABLE ledger_04 PARTITION OF ledger DEFAULT;
-- error: 42P17
CREATE TABLE ledger_04 PARTITION OF log DEFAULT;
-- error: 42809
CREATE TEMP TABLE ledger_04 PARTITION OF ledger FOR VALUES FROM ('2027-01-01') TO (MAXVALUE);
CREATE TABLE ledger_04 (LIKE ledger INCLUDING GENERATED);
-- error: 42804
ALTER TABLE ledger ATTACH PARTITION ledger_04 FOR VALUES FROM ('2027-04-01') TO ('2027-05-01');
ALTER TABLE ledger_04 ADD CONSTRAINT ledger_amount_check CHECK (amount <> 0);
WITH moved AS (DELETE FROM ledger WHERE posted_on >= '2026-04-01' RETURNING *) INSERT INTO ledger_04 SELECT id, posted_on, account, amount FROM moved;
-- error: 23514
ALTER TABLE ledger ATTACH PARTITION ledger_04 FOR VALUES FROM ('2026-04-01') TO ('2026-04-10');
ALTER TABLE ledger ATTACH PARTITION ledger_04 FOR VALUES FROM ('2026-04-01') TO (date '2026-04-01' + 30);
-- error: 42809
ALTER TABLE ledger ATTACH PARTITION ledger_04 FOR VALUES FROM ('2027-04-01') TO ('2027-05-01');
-- error: 42P07
ALTER TABLE ledger_03 ATTACH PARTITION ledger FOR VALUES WITH (MODULUS 4, REMAINDER 1);
-- error: 42804
ALTER TABLE ledger ATTACH PARTITION log FOR VALUES FROM ('2027-04-01') TO ('2027-05-01');
SELECT indexdef FROM pg_indexes WHERE tablename IN ('ledger', 'ledger_04') ORDER BY 1;
SELECT count(*) FROM ledger WHERE posted_on > '2026-04-01';
-- error: 42P01
ALTER TABLE ledger DETACH PARTITION ledger_03_a;
ALTER TABLE ledger DETACH PARTITION ledger_01;
INSERT INTO ledger_01 (id, posted_on, amount) VALUES (1, '2030-01-01', 1);
INSERT INTO ledger (id, posted_on, amount) VALUES (1, '2026-01-05', 1) RETURNING tableoid::regclass;
DROP TABLE ledger_03;
SELECT count(*) FROM ledger;
CREATE TABLE numbered (id int PRIMARY KEY, name text) PARTITION BY RANGE (id);
CREATE TABLE numbered_low (id int PRIMARY KEY, name text);
INSERT INTO numbered_low VALUES (-5, 'a'), (3, 'b');
ALTER TABLE numbered ATTACH PARTITION numbered_low FOR VALUES FROM (-10) TO (10);
UPDATE numbered SET name = 'c' WHERE id = -5 RETURNING *;
-- error: 23514
UPDATE numbered_low SET id = id + 7 WHERE id = 3;
-- error: 23505
INSERT INTO numbered VALUES (3, 'x');
SELECT pg_get_expr(relpartbound, oid) FROM pg_class WHERE relname = 'numbered_low';
DROP TABLE ledger;
SELECT relname FROM pg_class WHERE relname ~ '^ledger' ORDER BY 1;

-- kind: alter table
SELECT create_ledger();
ALTER TABLE ledger ADD COLUMN memo text DEFAULT 'none' CHECK (memo <> ''), ADD COLUMN number serial;
SELECT count(DISTINCT number), min(memo) FROM ledger;
ALTER TABLE ledger DROP COLUMN doubled, ALTER memo TYPE varchar(9) USING memo || id;
CREATE TABLE ledger_09 PARTITION OF ledger FOR VALUES FROM ('2026-09-01') TO ('2026-10-01');
ALTER TABLE ledger RENAME memo TO remark;
ALTER TABLE ledger ALTER remark SET NOT NULL, ALTER amount SET DEFAULT 3, ALTER account TYPE bigint;
ALTER TABLE ONLY ledger ALTER remark SET DEFAULT 'parent';
INSERT INTO ledger_09 (id, posted_on) VALUES (100, '2026-09-09');
INSERT INTO ledger (id, posted_on) VALUES (101, '2026-09-09');
SELECT * FROM ledger WHERE id IN (100, 101) ORDER BY id;
SELECT remark FROM ledger WHERE account = 2 ORDER BY id;
-- error: 23514
ALTER TABLE ledger ADD CONSTRAINT low CHECK (amount < 30);
ALTER TABLE ledger ALTER account DROP DEFAULT, ALTER account TYPE text, ALTER account SET DEFAULT 'none';
ALTER TABLE ledger_01 ALTER account SET DEFAULT 'own';
ALTER TABLE ledger ALTER account SET DEFAULT 'none';
SELECT DISTINCT pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE adrelid IN (SELECT relid FROM pg_partition_tree('ledger')) AND adnum = 3;
ALTER TABLE ledger ADD CONSTRAINT low CHECK (amount < 30) NOT VALID;
DO $$ BEGIN ALTER TABLE ledger VALIDATE CONSTRAINT low; EXCEPTION WHEN check_violation THEN DELETE FROM ledger WHERE amount >= 30; END $$;
ALTER TABLE ledger VALIDATE CONSTRAINT low;
ALTER TABLE ledger RENAME CONSTRAINT low TO lower;
SELECT conname, convalidated, conislocal, coninhcount FROM pg_constraint WHERE conrelid = 'ledger_03_b'::regclass ORDER BY 1;
-- error: 42P16
ALTER TABLE ledger_01 DROP CONSTRAINT lower;
-- error: 42P16
ALTER TABLE ledger_01 DROP CONSTRAINT ledger_01_pkey;
-- error: 42P16
ALTER TABLE ledger_01 RENAME CONSTRAINT lower TO other;
ALTER TABLE ledger DROP CONSTRAINT lower;
-- error: 42809
ALTER TABLE ledger_01 ADD COLUMN extra int;
-- error: 42P16
ALTER TABLE ledger_01 DROP COLUMN remark;
-- error: 42P16
ALTER TABLE ledger_01 RENAME remark TO other;
-- error: 42P16
ALTER TABLE ledger_01 ALTER amount TYPE int;
-- error: 42P16
ALTER TABLE ledger_01 ALTER remark DROP NOT NULL;
-- error: 42P16
ALTER TABLE ledger DROP COLUMN posted_on;
-- error: 42P16
ALTER TABLE ledger DROP COLUMN id;
-- error: 42P16
ALTER TABLE ledger ALTER posted_on TYPE timestamp;
-- error: 42P16
ALTER TABLE ONLY ledger ADD COLUMN extra int;
-- error: 42P16
ALTER TABLE ONLY ledger ADD CHECK (id > 0);
-- error: 42P16
ALTER TABLE ONLY ledger DROP COLUMN remark;
-- error: 42P16
ALTER TABLE ONLY ledger ALTER amount SET NOT NULL;
-- error: 0A000
ALTER TABLE ledger ADD UNIQUE (id);
-- error: 0A000
ALTER TABLE ledger ADD UNIQUE (posted_on, number);
ALTER TABLE ledger ADD UNIQUE (posted_on, id, account);
-- error: 2BP01
DROP INDEX ledger_01_account_posted_on_idx;
DROP INDEX ledger_account_posted_on_idx;
SELECT indexname FROM pg_indexes WHERE tablename = 'ledger_03_a' ORDER BY 1;
CREATE TABLE ranked (kind int, position int, tags text[], UNIQUE (kind, position) DEFERRABLE) PARTITION BY LIST (kind);
CREATE TABLE ranked_1 PARTITION OF ranked FOR VALUES IN (1);
CREATE INDEX ON ranked USING gin (tags);
CREATE TABLE ranked_2 PARTITION OF ranked DEFAULT;
INSERT INTO ranked SELECT n % 2, n / 2, ARRAY[n::text] FROM generate_series(0, 5) n;
UPDATE ranked SET position = position + 1;
-- error: 23505
UPDATE ranked SET kind = 1 WHERE position = 1;
SELECT * FROM ranked WHERE tags && '{2,3}' ORDER BY kind;
-- error: 42P17
CREATE TABLE wrong (a int, b int) PARTITION BY LIST (a, b);
-- error: 42703
CREATE TABLE wrong (a int) PARTITION BY RANGE (b);
-- error: 42P17
CREATE TABLE wrong (a int) PARTITION BY RANGE ((random()));
-- error: 42704
CREATE TABLE wrong (a json) PARTITION BY RANGE (a);

-- kind: dump forms and catalogs
SELECT create_ledger();
CREATE TABLE event (id int NOT NULL, at timestamp NOT NULL, kind text) PARTITION BY RANGE (at);
CREATE TABLE event_1 (id int NOT NULL, at timestamp NOT NULL, kind text);
CREATE TABLE event_2 (id int NOT NULL, at timestamp NOT NULL, kind text);
ALTER TABLE ONLY event ATTACH PARTITION event_1 FOR VALUES FROM (MINVALUE) TO ('2026-01-01 00:00:00');
ALTER TABLE ONLY event ATTACH PARTITION event_2 DEFAULT;
INSERT INTO event VALUES (1, '2025-01-01', 'a'), (2, '2027-01-01', 'b'), (2, '2027-01-01', 'c');
ALTER TABLE ONLY event ADD CONSTRAINT event_pkey PRIMARY KEY (id, at);
SELECT kind FROM event WHERE id = 2 AND at = '2027-01-01' ORDER BY kind;
-- error: 42P10
INSERT INTO event VALUES (1, '2025-01-01', 'a') ON CONFLICT (id, at) DO NOTHING;
DELETE FROM event WHERE kind = 'c';
ALTER TABLE ONLY event_1 ADD CONSTRAINT event_1_pkey PRIMARY KEY (id, at);
ALTER TABLE ONLY event_2 ADD CONSTRAINT event_2_pkey PRIMARY KEY (id, at);
CREATE INDEX event_kind ON ONLY event USING btree (lower(kind)) WHERE id > 0;
CREATE INDEX event_1_kind ON event_1 USING btree (lower(kind)) WHERE id > 0;
-- error: 42P17
ALTER INDEX event_kind ATTACH PARTITION event_1_pkey;
ALTER INDEX event_kind ATTACH PARTITION event_1_kind;
ALTER INDEX event_pkey ATTACH PARTITION event_1_pkey;
ALTER INDEX event_pkey ATTACH PARTITION event_2_pkey;
SELECT indexrelid::regclass::text, indisvalid FROM pg_index WHERE indrelid = 'event'::regclass ORDER BY 1;
SELECT id FROM event WHERE lower(kind) = 'b' AND id > 0;
INSERT INTO event VALUES (1, '2025-01-01', 'a') ON CONFLICT (id, at) DO NOTHING;
SELECT relname, relkind, relispartition, relhassubclass, pg_get_expr(relpartbound, oid, true), pg_get_partkeydef(oid) FROM pg_class WHERE relname ~ '^(event|ledger)' ORDER BY 1;
SELECT inhrelid::regclass::text, inhparent::regclass::text, inhseqno FROM pg_inherits ORDER BY 1;
SELECT partrelid::regclass::text, partstrat, partnatts, partdefid::regclass::text, partattrs::text FROM pg_partitioned_table ORDER BY 1;
SELECT * FROM pg_partition_tree('ledger') ORDER BY level, relid::text;
SELECT * FROM pg_partition_tree('ledger_03_pkey') ORDER BY level, relid::text;
SELECT * FROM pg_partition_tree('log');
SELECT * FROM pg_partition_ancestors('ledger_03_a');
SELECT pg_partition_root('ledger_03_a'), pg_partition_root('log');
SELECT attname, attislocal, attinhcount FROM pg_attribute WHERE attrelid = 'event_1'::regclass AND attnum > 0 ORDER BY attnum;
SELECT table_name::text, table_type::text FROM information_schema.tables WHERE table_name ~ '^event' ORDER BY 1;
SELECT tablename FROM pg_tables WHERE tablename ~ '^event' ORDER BY 1;

-- kind: lock keys of a job queue
SELECT ('x' || encode(sha224('jobs'::bytea), 'hex'))::bit(64)::bigint, ('x' || md5('b'))::bit(32)::int, ('x' || md5('b'))::bit(32)::bigint, ('x' || 'f')::bit(6)::int, ('b' || '101')::bit(2)::int;
-- error: 22P02
SELECT ('x' || 'fg')::bit(4)::int;

-- kind: row security
SELECT create_ledger();
CREATE ROLE partition_clerk;
GRANT ALL ON ledger TO partition_clerk;
ALTER TABLE ledger ENABLE ROW LEVEL SECURITY;
CREATE POLICY reads ON ledger FOR SELECT USING (account < 3);
CREATE POLICY updates ON ledger FOR UPDATE USING (true) WITH CHECK (amount < 100);
CREATE POLICY inserts ON ledger FOR INSERT WITH CHECK (amount > 100);
SET ROLE partition_clerk;
SELECT count(*) FROM ledger;
-- error: 42501
SELECT count(*) FROM ledger_01;
-- error: 42501
UPDATE ledger SET posted_on = '2026-02-09', amount = 200 WHERE id = 5;
-- error: 42501
UPDATE ledger SET posted_on = '2026-02-09', account = 4 WHERE id = 5;
UPDATE ledger SET posted_on = '2026-02-09' WHERE id = 5 RETURNING tableoid::regclass;
-- error: 42501
INSERT INTO ledger (id, posted_on, amount) VALUES (100, '2026-01-09', 1);
-- error: 42501
MERGE INTO ledger USING (VALUES (6)) AS source (id) ON ledger.id = source.id WHEN MATCHED THEN UPDATE SET posted_on = '2026-02-09', amount = 200 WHEN NOT MATCHED THEN INSERT (id, posted_on, amount) VALUES (source.id, '2026-02-02', 200);
MERGE INTO ledger USING (VALUES (6), (600)) AS source (id) ON ledger.id = source.id WHEN MATCHED THEN UPDATE SET posted_on = '2026-02-09' WHEN NOT MATCHED THEN INSERT (id, posted_on, amount) VALUES (source.id, '2026-02-02', 200);
RESET ROLE;
DROP TABLE ledger;
DROP ROLE partition_clerk;
