-- Follows export_cases.sql, and adds the other objects that a dump creates after the rows.

CREATE TABLE ledger (id int PRIMARY KEY, parent_id int REFERENCES no_rows, amount int) PARTITION BY RANGE (id);
CREATE TABLE ledger_low PARTITION OF ledger FOR VALUES FROM (0) TO (100) PARTITION BY RANGE (id);
CREATE TABLE ledger_leaf PARTITION OF ledger_low DEFAULT;
CREATE INDEX ON ledger (amount);
CREATE INDEX ON narrow ((1));
CREATE TABLE postings (ledger_id int REFERENCES ledger, period int4range, EXCLUDE USING gist (period WITH &&));
CREATE TRIGGER set_code AFTER INSERT ON ledger FOR EACH ROW EXECUTE FUNCTION set_code();
CREATE CONSTRAINT TRIGGER later AFTER INSERT ON postings FOR EACH ROW EXECUTE FUNCTION set_code();
ALTER TABLE postings ENABLE ROW LEVEL SECURITY, ADD CONSTRAINT never CHECK (false) NOT VALID;
CREATE POLICY everything ON postings USING (true);
CREATE POLICY known ON postings USING (EXISTS (SELECT FROM narrow));
CREATE MATERIALIZED VIEW fee_copy AS TABLE open_fees;
CREATE MATERIALIZED VIEW fee_sum AS SELECT sum(amount) FROM fee_copy;
CREATE UNIQUE INDEX ON fee_sum (sum);
CREATE PUBLICATION changes FOR TABLE ledger, no_rows;
