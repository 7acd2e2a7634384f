-- kind: setup
DROP TABLE IF EXISTS implicit_prices;
CREATE TABLE implicit_prices (id integer, amount numeric(12,2), currency char(3));
INSERT INTO implicit_prices VALUES (1, 9, 'EU'), (2, 9, 'USD'), (3, 1, 'EU ');

-- kind: query
-- An inner join takes a merged column from the side that needs no conversion.
SELECT amount FROM implicit_prices JOIN (SELECT 9.0 AS amount) AS other USING (amount);
SELECT amount FROM (SELECT 9.0 AS amount) AS other JOIN implicit_prices USING (amount);
SELECT amount FROM implicit_prices JOIN (SELECT 9.0::numeric(3,1) AS amount) AS other USING (amount);
SELECT amount FROM implicit_prices LEFT JOIN (SELECT 9.0 AS amount) AS other USING (amount);
SELECT id FROM implicit_prices JOIN (SELECT 1.0 AS id) AS other USING (id);
-- A sort key matches an argument that has an implicit cast, but not one with an explicit cast.
SELECT string_agg(DISTINCT currency, ',' ORDER BY currency DESC) FROM implicit_prices;
-- error: 42P10
SELECT string_agg(DISTINCT id::text, ',' ORDER BY id) FROM implicit_prices;

-- kind: setting
-- A custom setting stays defined after the transaction that created it rolls back.
BEGIN; SET LOCAL implicit.tenant = '7'; ROLLBACK;
SELECT current_setting('implicit.tenant');
