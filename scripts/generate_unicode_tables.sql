-- Prints crates/sql-types/src/text/unicode_tables.txt. Run it with `psql -XAtq` in a UTF-8 database
-- with the locale C.UTF-8 of glibc 2.36 (Unicode 14). Other versions give other tables.
CREATE TEMPORARY TABLE characters AS
SELECT code, chr(code) AS text FROM generate_series(128, 1114111) code
WHERE code NOT BETWEEN 55296 AND 57343;

SELECT name || ' ' || string_agg(to_hex(code) || '-' || to_hex(ascii(mapped)), ' ' ORDER BY code)
FROM characters, LATERAL (VALUES ('tolower', lower(text)), ('toupper', upper(text))) mappings (name, mapped)
WHERE mapped <> text GROUP BY name ORDER BY name;

WITH members AS (
    SELECT name, code, code - row_number() OVER (PARTITION BY name ORDER BY code) AS range_id
    FROM characters, unnest('{alpha,cntrl,graph,lower,print,punct,space,upper}'::text[]) name
    WHERE text ~ ('[[:' || name || ':]]')
), ranges AS (
    SELECT name, min(code) AS first, max(code) AS last FROM members GROUP BY name, range_id
)
SELECT name || ' ' || string_agg(to_hex(first) || '-' || to_hex(last), ' ' ORDER BY first)
FROM ranges GROUP BY name ORDER BY name;
