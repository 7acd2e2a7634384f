-- Each payment credits the same branch.
\set customer random(1, 100000)
\set amount random(1, 5000)
BEGIN;
SELECT balance FROM customers WHERE id = :customer FOR NO KEY UPDATE;
INSERT INTO payments (customer_id, amount) VALUES (:customer, :amount);
UPDATE customers SET balance = balance + :amount WHERE id = :customer;
UPDATE branches SET balance = balance + :amount WHERE id = 1;
COMMIT;
