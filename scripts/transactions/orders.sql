-- An order of three products, a few of which are far more popular than the others.
\set customer random(1, 100000)
\set first random_exponential(1, 3000, 8)
\set second random_exponential(3001, 6000, 8)
\set third random(6001, 10000)
\set quantity random(1, 5)
BEGIN;
SELECT branch_id AS branch, name FROM customers JOIN branches ON branches.id = branch_id WHERE customers.id = :customer \gset
SELECT orders.id, count(*), sum(quantity * price) FROM orders JOIN order_lines ON order_id = orders.id WHERE customer_id = :customer GROUP BY orders.id ORDER BY orders.id DESC LIMIT 5;
SELECT products.id, price, quantity FROM stock JOIN products ON products.id = product_id WHERE branch_id = :branch AND product_id IN (:first, :second, :third) ORDER BY product_id FOR NO KEY UPDATE OF stock;
INSERT INTO orders (customer_id) VALUES (:customer) RETURNING id AS order_id \gset
INSERT INTO order_lines SELECT :order_id, id, :quantity, price FROM products WHERE id = :first;
UPDATE stock SET quantity = quantity - :quantity WHERE branch_id = :branch AND product_id = :first;
INSERT INTO order_lines SELECT :order_id, id, :quantity, price FROM products WHERE id = :second;
UPDATE stock SET quantity = quantity - :quantity WHERE branch_id = :branch AND product_id = :second;
INSERT INTO order_lines SELECT :order_id, id, :quantity, price FROM products WHERE id = :third;
UPDATE stock SET quantity = quantity - :quantity WHERE branch_id = :branch AND product_id = :third;
UPDATE orders SET total = (SELECT sum(quantity * price) FROM order_lines WHERE order_id = :order_id) WHERE id = :order_id;
COMMIT;
