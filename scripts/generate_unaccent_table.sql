-- Prints crates/sql-binder/src/routine/unaccent_table.txt. Run it with `psql -XAtq` in a UTF-8 database
-- of PostgreSQL 15. Each line has a code point and its replacement.
CREATE EXTENSION IF NOT EXISTS unaccent;

SELECT to_hex(code) || ':' || unaccent(chr(code)) || ';' FROM generate_series(128, 1114111) code
WHERE code NOT BETWEEN 55296 AND 57343 AND unaccent(chr(code)) <> chr(code) ORDER BY code;
