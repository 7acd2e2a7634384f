-- Changes to the fields of a composite type.
CREATE TYPE transfer_request AS (account text, amount int, memo text);
CREATE FUNCTION describe_request(request transfer_request) RETURNS jsonb LANGUAGE plpgsql AS $$ BEGIN RETURN to_jsonb(request); END $$;
SELECT describe_request(ROW('a', 1, 'b'));
ALTER TYPE transfer_request ALTER ATTRIBUTE amount TYPE numeric(6, 2), ADD ATTRIBUTE is_urgent boolean CASCADE;
ALTER TYPE transfer_request DROP ATTRIBUTE memo, DROP ATTRIBUTE IF EXISTS missing;
ALTER TYPE transfer_request RENAME ATTRIBUTE account TO source;
SELECT describe_request(ROW('a', 1.005, true));
SELECT * FROM json_populate_record(NULL::transfer_request, '{"source": "a", "amount": 2}');
-- error: 42701
ALTER TYPE transfer_request ADD ATTRIBUTE amount int;
-- error: 42703
ALTER TYPE transfer_request DROP ATTRIBUTE memo;
-- error: 42P16
ALTER TYPE transfer_request ADD ATTRIBUTE children transfer_request[];
CREATE TABLE requests (request transfer_request);
-- error: 0A000
ALTER TYPE transfer_request ALTER ATTRIBUTE amount TYPE bigint;

-- kind: cast_as_call
CREATE TYPE "Review" AS ENUM ('open', 'closed');
CREATE TABLE reviews (id int, status "Review" NOT NULL DEFAULT "Review"('open'));
INSERT INTO reviews VALUES (1) RETURNING status;
SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE adrelid = 'reviews'::regclass;
