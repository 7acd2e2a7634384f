-- The statements of pgbench's default script, with 4 branches.
\set customer random(1, 100000)
\set branch random(1, 4)
\set teller random(1, 40)
\set amount random(1, 5000)
BEGIN;
UPDATE customers SET balance = balance + :amount WHERE id = :customer;
SELECT balance FROM customers WHERE id = :customer;
UPDATE tellers SET balance = balance + :amount WHERE id = :teller;
UPDATE branches SET balance = balance + :amount WHERE id = :branch;
INSERT INTO history VALUES (:teller, :branch, :customer, :amount, CURRENT_TIMESTAMP);
COMMIT;
