-- Composite columns and results, polymorphic functions and user-defined aggregates.

-- kind: composite_columns
CREATE TYPE money_flow AS (credit numeric, debit numeric);
CREATE TYPE asset_flow AS (asset text, flow money_flow);
CREATE TABLE movements (id int PRIMARY KEY, flow money_flow, detail asset_flow, history money_flow[]);
INSERT INTO movements VALUES (1, ROW(10, 2.5), ROW('USD', ROW(1, 2)), ARRAY[ROW(1, 2)::money_flow]);
INSERT INTO movements VALUES (2, '(3,4)', '("E U","(5,)")', '{"(1,2)","(3,4)"}'), (3, NULL, NULL, NULL);
INSERT INTO movements (id, flow) VALUES (4, (NULL, NULL)), (5, (7, 8));
SELECT * FROM movements ORDER BY id;
SELECT id, (flow).credit - (flow).debit, ((detail).flow).credit, (detail).asset FROM movements ORDER BY id;
SELECT id, (m.flow).* FROM movements m ORDER BY id;
SELECT id, flow IS NULL, flow IS NOT NULL FROM movements ORDER BY id;
SELECT id FROM movements WHERE flow = ROW(3, 4)::money_flow;
SELECT id FROM movements WHERE (flow).credit > 5 ORDER BY flow;
SELECT to_jsonb(detail), row_to_json(m) FROM movements m ORDER BY id;
SELECT (history[2]).debit, cardinality(history) FROM movements ORDER BY id;
SELECT array_agg(flow ORDER BY id), pg_typeof(array_agg(flow)) FROM movements;
SELECT u.* FROM movements, unnest(history) u WHERE id = 2;
UPDATE movements SET flow.credit = (flow).credit + 1, flow.debit = 0 WHERE id IN (1, 3) RETURNING id, flow;
UPDATE movements SET flow = ((flow).debit, (flow).credit) WHERE id = 2 RETURNING flow;
-- error: 42703
UPDATE movements SET flow.missing = 1;
-- error: 42804
UPDATE movements SET id.credit = 1;
-- error: 22P02
INSERT INTO movements (id, flow) VALUES (6, '(1,2,3)');
-- error: 42846
INSERT INTO movements (id, flow) VALUES (6, ROW(1, 2, 3));
ALTER TABLE movements ADD COLUMN fee money_flow NOT NULL DEFAULT (0, 0);
ALTER TABLE movements ADD CHECK ((fee).credit >= 0);
-- error: 23514
UPDATE movements SET fee.credit = -1;
SELECT id, fee FROM movements ORDER BY id;
SELECT attname, format_type(atttypid, atttypmod) FROM pg_attribute WHERE attrelid = 'movements'::regclass AND attnum > 0 ORDER BY attnum;
SELECT column_name, data_type, udt_name FROM information_schema.columns WHERE table_name = 'movements' ORDER BY ordinal_position;
-- error: 2BP01
DROP TYPE money_flow;
-- error: 2BP01
DROP TYPE asset_flow;

-- kind: composite_results
CREATE FUNCTION get_flow(movement_id int) RETURNS money_flow LANGUAGE sql AS $$ SELECT flow FROM movements WHERE id = movement_id $$;
CREATE FUNCTION make_flow(amount numeric) RETURNS money_flow LANGUAGE sql AS $$ SELECT amount, -amount $$;
CREATE FUNCTION list_details() RETURNS SETOF asset_flow LANGUAGE sql AS $$ SELECT detail FROM movements WHERE id < 3 ORDER BY id $$;
CREATE FUNCTION double_flow(flow money_flow, OUT doubled money_flow, OUT total numeric) LANGUAGE plpgsql AS $$ BEGIN doubled.credit = flow.credit * 2; doubled.debit = flow.debit * 2; total = doubled.credit + doubled.debit; END $$;
SELECT get_flow(2), (get_flow(2)).debit, make_flow(3);
SELECT * FROM get_flow(2);
SELECT * FROM list_details();
SELECT * FROM double_flow((1, 2));
CREATE FUNCTION add_fee() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.fee = ((NEW.flow).credit / 10, 0); RETURN NEW; END $$;
CREATE TRIGGER add_fee BEFORE INSERT ON movements FOR EACH ROW EXECUTE FUNCTION add_fee();
INSERT INTO movements (id, flow) VALUES (7, (50, 0)) RETURNING fee;

-- kind: polymorphic_functions
CREATE FUNCTION get_first(anyelement, anyelement) RETURNS anyelement LANGUAGE sql IMMUTABLE STRICT AS 'SELECT $1';
CREATE FUNCTION remove_duplicates(elements anyarray) RETURNS anyarray LANGUAGE sql AS $$ SELECT array_agg(DISTINCT x) FROM unnest(elements) x $$;
CREATE FUNCTION repeat_element(element anyelement, copy_count int) RETURNS anyarray LANGUAGE plpgsql AS $$ BEGIN RETURN ARRAY(SELECT element FROM generate_series(1, copy_count)); END $$;
CREATE FUNCTION list_elements(elements anyarray) RETURNS SETOF anyelement LANGUAGE sql AS $$ SELECT unnest(elements) $$;
CREATE FUNCTION get_larger(a anycompatible, b anycompatible) RETURNS anycompatible LANGUAGE sql AS $$ SELECT greatest(a, b) $$;
SELECT get_first(1, 2), get_first('a'::text, 'b'), get_first(date '2024-01-01', NULL), pg_typeof(get_first(1.5, 2.5));
SELECT get_first(flow, flow) FROM movements ORDER BY id;
SELECT remove_duplicates(ARRAY[3, 1, 3]), remove_duplicates(ARRAY['b', 'a', 'b']), repeat_element(true, 2), repeat_element(2.5, 1);
SELECT * FROM list_elements(ARRAY[1.5, 2]);
SELECT get_larger(1, 2.5), pg_typeof(get_larger(1, 2::bigint)), get_larger('a', 'b');
-- error: 42883
SELECT get_first(1, 2.5);
-- error: 42804
SELECT get_first('a', 'b');
-- error: 42883
SELECT remove_duplicates(1);
-- error: 42P13
CREATE FUNCTION make_anything(int) RETURNS anyelement LANGUAGE sql AS 'SELECT $1';
SELECT proname, pg_get_function_arguments(oid), pg_get_function_result(oid) FROM pg_proc WHERE proname IN ('get_first', 'remove_duplicates', 'list_elements') ORDER BY 1;

-- kind: user_aggregates
CREATE AGGREGATE first_non_null(anyelement) (SFUNC = get_first, STYPE = anyelement, PARALLEL = SAFE);
CREATE AGGREGATE merge_objects(jsonb) (SFUNC = jsonb_concat, STYPE = jsonb, INITCOND = '{}');
CREATE FUNCTION add_flow(total money_flow, flow money_flow) RETURNS money_flow LANGUAGE sql AS $$ SELECT total.credit + coalesce(flow.credit, 0), total.debit + coalesce(flow.debit, 0) $$;
CREATE FUNCTION get_balance(total money_flow) RETURNS numeric LANGUAGE sql AS $$ SELECT total.credit - total.debit $$;
CREATE AGGREGATE sum_balance(money_flow) (SFUNC = add_flow, STYPE = money_flow, FINALFUNC = get_balance, INITCOND = '(0,0)');
SELECT first_non_null(detail ORDER BY id DESC), first_non_null(id ORDER BY id DESC), sum_balance(flow) FROM movements;
SELECT id % 2, sum_balance(flow), sum_balance(flow) FILTER (WHERE id > 2) FROM movements GROUP BY 1 ORDER BY 1;
SELECT first_non_null(id), sum_balance(flow), merge_objects(NULL) FROM movements WHERE false;
SELECT merge_objects(jsonb_build_object(id, (flow).credit) ORDER BY id) FROM movements;
SELECT sum_balance(DISTINCT fee) FROM movements;
SELECT id, sum_balance(flow) OVER (ORDER BY id) FROM movements ORDER BY id;
-- error: 42803
SELECT id FROM movements WHERE first_non_null(id) = 1;
-- error: 42803
SELECT id, first_non_null(id) FROM movements;
-- error: 42883
CREATE AGGREGATE sum_missing(int) (SFUNC = missing_function, STYPE = int);
SELECT aggfnoid::text, aggtransfn::text, aggfinalfn::text, agginitval FROM pg_aggregate WHERE aggfnoid::text IN ('sum_balance', 'merge_objects') ORDER BY 1;
-- error: 2BP01
DROP FUNCTION get_balance;
-- error: 42809
DROP FUNCTION sum_balance(money_flow);
DROP AGGREGATE sum_balance(money_flow);
DROP FUNCTION get_balance;

-- kind: identifier_encoding
SELECT ('x' || 'ff')::bit(8)::int, ('x' || md5('a'))::bit(64)::bigint, ('x' || 'deadbeef')::bit(32)::int, 300::bit(8)::int;
SELECT set_byte('\x0102'::bytea, 1, 255), get_bit('\x02'::bytea, 1), set_bit('\x00'::bytea, 7, 1);
-- error: 2202E
SELECT set_byte('\x01'::bytea, 1, 0);
CREATE TABLE lock_keys (name text, key bigint GENERATED ALWAYS AS (('x' || md5(name))::bit(60)::bigint) STORED);
INSERT INTO lock_keys VALUES ('a') RETURNING key;

-- kind: copied_types
CREATE TABLE movement_copies (LIKE movements INCLUDING DEFAULTS);
DO $$ DECLARE amounts movements.flow%TYPE; BEGIN amounts.credit = 1; INSERT INTO movement_copies (id, flow) VALUES (1, amounts); END $$;
SELECT * FROM movement_copies;
