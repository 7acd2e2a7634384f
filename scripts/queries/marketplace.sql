-- A marketplace with enums, a shop column in every key, and analytical queries over several tables.
CREATE TYPE order_state AS ENUM ('cart', 'paid', 'shipped', 'returned');
CREATE TABLE regions (id int PRIMARY KEY, name text NOT NULL);
CREATE TABLE countries (id int PRIMARY KEY, region_id int NOT NULL, name text NOT NULL);
CREATE TABLE sellers (id int PRIMARY KEY, country_id int NOT NULL, name text NOT NULL, balance numeric(12, 2) NOT NULL);
CREATE TABLE buyers (id int PRIMARY KEY, country_id int NOT NULL, segment text NOT NULL, phone text NOT NULL, credit numeric(12, 2) NOT NULL);
CREATE TABLE products (id int PRIMARY KEY, brand text NOT NULL, title text NOT NULL, size int NOT NULL, tags text[] NOT NULL);
CREATE TABLE offers (product_id int, seller_id int, stock int NOT NULL, cost numeric(12, 2) NOT NULL, PRIMARY KEY (product_id, seller_id));
CREATE TABLE orders (shop_id smallint NOT NULL, id int PRIMARY KEY, buyer_id int NOT NULL, state order_state NOT NULL, total numeric(12, 2) NOT NULL, placed_on date NOT NULL, coupon text, note text NOT NULL);
CREATE TABLE items (order_id int, line int, product_id int NOT NULL, seller_id int NOT NULL, quantity int NOT NULL, price numeric(12, 2) NOT NULL, discount numeric(3, 2) NOT NULL, promised_on date NOT NULL, delivered_on date NOT NULL, carrier text NOT NULL, PRIMARY KEY (order_id, line));
CREATE TABLE payouts (id int PRIMARY KEY, seller_id int NOT NULL, starts_on date NOT NULL, ends_on date NOT NULL, amount numeric(12, 2) NOT NULL);
INSERT INTO regions SELECT n, 'region ' || n FROM generate_series(0, 4) n;
INSERT INTO countries SELECT n, n % 5, 'country ' || n FROM generate_series(0, 24) n;
INSERT INTO sellers SELECT n, n % 25, 'seller ' || n, n * 7 % 1000 FROM generate_series(1, 500) n;
INSERT INTO buyers SELECT n, floor(25 * draw(n, 1) ^ 2), 'segment ' || n % 5, 10 + n % 25 || '-' || n * 7919, floor(10000 * draw(n, 2)) FROM generate_series(1, 12000) n;
INSERT INTO products SELECT n, 'brand ' || n % 25, md5(n::text) || CASE WHEN n % 20 = 0 THEN ' green' ELSE ' plain' END, 1 + n % 50, ARRAY['t' || n % 7, 't' || n % 101] FROM generate_series(1, 10000) n;
INSERT INTO offers SELECT n, 1 + (n + k * 125) % 500, floor(1000 * draw(n, k)), floor(500 * draw(n, k + 9)) FROM generate_series(1, 10000) n, generate_series(0, 3) k;
INSERT INTO orders SELECT 1, n, 1 + floor(9000 * draw(n, 3) ^ 2), (CASE WHEN n % 997 = 0 THEN 'cart' WHEN n > 74000 THEN 'paid' WHEN n % 30 = 0 THEN 'returned' ELSE 'shipped' END)::order_state, floor(5000 * draw(n, 4)), date '2024-01-01' + n / 75, CASE WHEN n % 40 = 0 THEN 'SAVE' || n % 3 END, md5(n::text) FROM generate_series(1, 75000) n;
INSERT INTO items SELECT id, line, product, 1 + (product + line % 4 * 125) % 500, 1 + (id * line) % 50, floor(900 * draw(id, line + 20)), id % 11 / 100.0, placed_on + 10, placed_on + floor(14 * draw(id, line + 30))::int, 'carrier ' || (id + line) % 7 FROM orders, generate_series(1, 1 + id % 7) line, LATERAL (SELECT 1 + floor(10000 * draw(id, line + 10) ^ 2)::int AS product) choice ORDER BY id, line;
INSERT INTO payouts SELECT n + 1, 1 + n % 500, date '2024-01-01' + n / 500 * 30, date '2024-01-30' + n / 500 * 30, n % 900 FROM generate_series(0, 16999) n;
CREATE INDEX ON orders (shop_id, buyer_id);
CREATE INDEX ON orders (shop_id, state, placed_on);
CREATE INDEX ON orders (shop_id, coupon);
CREATE INDEX ON items (product_id);
CREATE INDEX ON items (seller_id, delivered_on);
CREATE INDEX ON offers (seller_id);
CREATE INDEX ON payouts (seller_id, starts_on);
CREATE VIEW order_summaries AS SELECT o.*, (SELECT count(*) FROM items WHERE order_id = o.id) AS item_count, EXISTS (SELECT FROM items WHERE order_id = o.id AND delivered_on > promised_on) AS is_late FROM orders o;
CREATE VIEW movements AS SELECT id, buyer_id AS party_id, total AS amount FROM orders UNION ALL SELECT id, seller_id, -amount FROM payouts;
-- query orders_of_buyer [[1], [8000]]
SELECT * FROM order_summaries WHERE buyer_id = $1 ORDER BY placed_on DESC, id DESC LIMIT 10;
-- query summary_page [[0], [3000]]
SELECT * FROM order_summaries ORDER BY id DESC LIMIT 20 OFFSET $1;
-- query late_page
SELECT id FROM order_summaries WHERE is_late ORDER BY id DESC LIMIT 20;
-- query by_state [["cart"], ["shipped"]]
SELECT id, placed_on FROM orders WHERE shop_id = 1 AND state = $1 ORDER BY placed_on DESC, id DESC LIMIT 20;
-- query by_state_range
SELECT count(*) FROM orders WHERE shop_id = 1 AND state < 'shipped';
-- query by_day [["2025-06-01"]]
SELECT count(*) FROM orders WHERE shop_id = 1 AND placed_on = $1;
-- query with_coupon
SELECT coupon, count(*) FROM orders WHERE shop_id = 1 AND coupon IS NOT NULL GROUP BY 1;
-- query by_numeric_id
SELECT id FROM orders WHERE id IN (SELECT generate_series(100, 120)) AND shop_id = 1;
-- query by_values
SELECT i.price FROM items i JOIN (VALUES (5, 1), (77, 1), (9000, 2)) keys (order_id, line) USING (order_id, line);
-- query by_text_list [["5,77,9000"]]
SELECT total FROM orders WHERE shop_id = 1 AND id = ANY (string_to_array($1, ',')::int[]);
-- query by_json_list [["[5, 77, 9000]"]]
SELECT total FROM orders WHERE shop_id = 1 AND id IN (SELECT value::int FROM jsonb_array_elements_text($1));
-- query movement_page
SELECT m.id, m.amount, b.segment FROM movements m JOIN buyers b ON b.id = m.party_id ORDER BY m.id DESC LIMIT 20;
-- query union_of_parties [[77]]
SELECT id FROM orders WHERE shop_id = 1 AND buyer_id = $1 UNION SELECT order_id FROM items WHERE product_id = 9000 + $1 ORDER BY 1 DESC LIMIT 10;
-- query shared_table [[77]]
WITH own AS (SELECT * FROM orders WHERE shop_id = 1 AND buyer_id = $1) SELECT (SELECT count(*) FROM own), (SELECT sum(price) FROM own JOIN items ON order_id = own.id);
-- query page_with_total [[3]]
SELECT order_id, line, count(*) OVER () FROM items WHERE seller_id = $1 ORDER BY delivered_on DESC, order_id, line LIMIT 10;
-- query nested_left_joins [[77]]
SELECT o.id, i.line, s.name FROM orders o LEFT JOIN (items i JOIN sellers s ON s.id = i.seller_id LEFT JOIN countries c ON c.id = s.country_id) ON i.order_id = o.id WHERE o.shop_id = 1 AND o.buyer_id = $1;
-- query payout_items [[7000]]
SELECT sum(price) FROM payouts p JOIN items i ON i.seller_id = p.seller_id AND i.delivered_on BETWEEN p.starts_on AND p.ends_on WHERE p.id = $1;
-- query bought_together [[9000]]
SELECT other.product_id, count(*) FROM items own JOIN items other USING (order_id) WHERE own.product_id = $1 AND other.product_id <> $1 GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 5;
-- query has_bought [[1, 9000], [8000, 1]]
SELECT EXISTS (SELECT FROM orders o JOIN items i ON i.order_id = o.id WHERE o.shop_id = 1 AND o.buyer_id = $1 AND i.product_id = $2);
-- query cheapest_offers
SELECT DISTINCT ON (product_id) product_id, seller_id FROM offers WHERE product_id BETWEEN 500 AND 520 ORDER BY product_id, cost, seller_id;
-- query grouped_page
SELECT order_id, sum(price) FROM items GROUP BY order_id HAVING count(*) > 5 ORDER BY order_id DESC LIMIT 10;
-- query grouped_join_page
SELECT o.id, t.total FROM orders o JOIN (SELECT order_id, sum(price) AS total FROM items GROUP BY 1) t ON t.order_id = o.id ORDER BY o.id LIMIT 10;
-- query neighbours [[40000]]
SELECT (SELECT max(id) FROM orders WHERE shop_id = 1 AND id < $1 AND state = 'shipped'), (SELECT min(id) FROM orders WHERE shop_id = 1 AND id > $1 AND state = 'shipped');
-- query running_page
SELECT id, sum(total) OVER (ORDER BY id), lead(id) OVER (ORDER BY id) FROM orders ORDER BY id LIMIT 20;
-- query dense_page
SELECT order_id, line FROM (SELECT *, dense_rank() OVER (ORDER BY order_id) AS position FROM items) ranked WHERE position <= 5;
-- query full_lookup [[77]]
SELECT b.id, s.id FROM buyers b FULL JOIN sellers s USING (id) WHERE id = $1;
-- query disjoint_sets [[77]]
SELECT product_id FROM offers WHERE seller_id = $1 EXCEPT SELECT product_id FROM items WHERE seller_id = $1;
-- query unsold_offers [[77]]
SELECT count(*) FROM offers f WHERE seller_id = $1 AND NOT EXISTS (SELECT FROM items i WHERE i.product_id = f.product_id AND i.seller_id = f.seller_id);
-- query restock [[500]]
UPDATE offers f SET stock = stock + i.quantity FROM items i WHERE i.order_id = $1 AND (f.product_id, f.seller_id) = (i.product_id, i.seller_id);
-- query merge_stock
MERGE INTO offers f USING (VALUES (5, 6, 1), (5, 7, 2)) changes (product_id, seller_id, stock) ON f.product_id = changes.product_id AND f.seller_id = changes.seller_id WHEN MATCHED THEN UPDATE SET stock = f.stock + changes.stock WHEN NOT MATCHED THEN INSERT VALUES (changes.product_id, changes.seller_id, changes.stock, 0);
-- query delete_carts
DELETE FROM items WHERE order_id IN (SELECT id FROM orders WHERE shop_id = 1 AND state = 'cart' AND placed_on < '2024-03-01');
-- report pricing
SELECT carrier, sum(quantity), sum(price * (1 - discount)), round(avg(price), 4), round(avg(discount), 4), count(*) FROM items WHERE delivered_on <= '2026-08-01' GROUP BY 1 ORDER BY 1;
-- report best_offers
SELECT s.name, p.id FROM products p, sellers s, offers f, countries c, regions r WHERE p.id = f.product_id AND s.id = f.seller_id AND p.size = 15 AND s.country_id = c.id AND c.region_id = r.id AND r.name = 'region 2' AND f.cost = (SELECT min(cost) FROM offers, sellers, countries, regions WHERE product_id = p.id AND sellers.id = seller_id AND country_id = countries.id AND region_id = regions.id AND regions.name = 'region 2');
-- report open_revenue
SELECT o.id, sum(price * (1 - discount)) FROM buyers b, orders o, items i WHERE b.segment = 'segment 1' AND b.id = o.buyer_id AND i.order_id = o.id AND o.placed_on < '2025-03-15' AND i.delivered_on > '2025-03-15' GROUP BY o.id ORDER BY 2 DESC, 1 LIMIT 10;
-- report late_orders
SELECT state, count(*) FROM orders o WHERE placed_on >= '2025-01-01' AND placed_on < '2025-04-01' AND EXISTS (SELECT FROM items WHERE order_id = o.id AND promised_on < delivered_on) GROUP BY 1;
-- report local_volume
SELECT c.name, sum(price) FROM buyers b, orders o, items i, sellers s, countries c, regions r WHERE b.id = o.buyer_id AND i.order_id = o.id AND i.seller_id = s.id AND b.country_id = s.country_id AND s.country_id = c.id AND c.region_id = r.id AND r.name = 'region 1' AND o.placed_on BETWEEN '2025-01-01' AND '2025-12-31' GROUP BY 1;
-- report trade
SELECT a.name, z.name, extract(year FROM delivered_on), sum(price) FROM sellers s, items i, orders o, buyers b, countries a, countries z WHERE s.id = i.seller_id AND o.id = i.order_id AND b.id = o.buyer_id AND s.country_id = a.id AND b.country_id = z.id AND ((a.name = 'country 3' AND z.name = 'country 7') OR (a.name = 'country 7' AND z.name = 'country 3')) GROUP BY 1, 2, 3;
-- report profit
SELECT c.name, extract(year FROM placed_on), sum(price - f.cost * quantity) FROM products p, sellers s, items i, offers f, orders o, countries c WHERE s.id = i.seller_id AND f.seller_id = i.seller_id AND f.product_id = i.product_id AND p.id = i.product_id AND o.id = i.order_id AND s.country_id = c.id AND p.title LIKE '%green%' GROUP BY 1, 2;
-- report order_counts
SELECT order_count, count(*) FROM (SELECT b.id, count(o.id) AS order_count FROM buyers b LEFT JOIN orders o ON o.buyer_id = b.id AND o.note NOT LIKE '%ab%cd%' GROUP BY 1) counts GROUP BY 1;
-- report small_orders
SELECT sum(price) FROM items i, products p WHERE p.id = i.product_id AND p.brand = 'brand 3' AND p.size = 4 AND quantity < (SELECT 0.2 * avg(quantity) FROM items WHERE product_id = p.id);
-- report large_orders
SELECT b.id, o.id, sum(quantity) FROM buyers b, orders o, items i WHERE o.id IN (SELECT order_id FROM items GROUP BY 1 HAVING sum(quantity) > 245) AND b.id = o.buyer_id AND o.id = i.order_id GROUP BY 1, 2;
-- report alternatives
SELECT sum(price) FROM items i, products p WHERE (p.id = i.product_id AND brand = 'brand 1' AND quantity BETWEEN 1 AND 11 AND size < 5) OR (p.id = i.product_id AND brand = 'brand 2' AND quantity BETWEEN 10 AND 20 AND size < 10);
-- report sole_delays
SELECT s.name, count(*) FROM sellers s, items a, orders o, countries c WHERE s.id = a.seller_id AND o.id = a.order_id AND o.state = 'shipped' AND a.delivered_on > a.promised_on AND EXISTS (SELECT FROM items b WHERE b.order_id = a.order_id AND b.seller_id <> a.seller_id) AND NOT EXISTS (SELECT FROM items d WHERE d.order_id = a.order_id AND d.seller_id <> a.seller_id AND d.delivered_on > d.promised_on) AND s.country_id = c.id AND c.name = 'country 4' GROUP BY 1;
-- report idle_buyers
SELECT left(phone, 2), count(*) FROM buyers b WHERE left(phone, 2) IN ('13', '31', '23') AND credit > (SELECT avg(credit) FROM buyers) AND NOT EXISTS (SELECT FROM orders WHERE buyer_id = b.id) GROUP BY 1;
-- report tag_sales
SELECT tag, sum(quantity) FROM products p, unnest(tags) tag, items i WHERE i.product_id = p.id GROUP BY 1;
-- report reconciliation
SELECT count(*) FROM payouts p WHERE amount < (SELECT sum(price) FROM items i WHERE i.seller_id = p.seller_id AND delivered_on BETWEEN starts_on AND ends_on);
-- report carriers
SELECT seller_id, string_agg(DISTINCT carrier, ',' ORDER BY carrier) FROM items GROUP BY 1;
-- report moving_average
SELECT max(average) FROM (SELECT avg(total) OVER (ORDER BY id ROWS 99 PRECEDING) AS average FROM orders) averages;
-- report above_all
SELECT count(*) FROM orders WHERE total > ALL (SELECT amount FROM payouts WHERE seller_id = 1);
