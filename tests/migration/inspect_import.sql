-- The answers of import_cases.sql.
SELECT name, current_setting(name) FROM unnest(ARRAY['timezone', 'default_transaction_isolation',
    'statement_timeout', 'search_path', 'app.greeting', 'lc_ctype']) name;
SELECT * FROM members WHERE joined_at < '2027-01-01' AND name ILIKE 'müller';
INSERT INTO members (name) VALUES ('JOSÉ'), ('Ångström') ON CONFLICT DO NOTHING RETURNING *;
SELECT * FROM "a ""b""; \q :c
'd" ORDER BY 1;
SELECT count(*), md5(string_agg(line, ',' ORDER BY line)), nextval('unused') FROM lines;

-- Every character that has a case, and a sample of the others.
SELECT code / 4096, md5(string_agg(concat(lower(letter), upper(letter), initcap(letter || 'aA'),
    letter ILIKE upper(letter) ESCAPE '', letter ~ '\w', letter ~ '[\W]', letter ~ '\s', letter ~ '\d',
    letter ~ '[[:upper:]]', letter ~* '[[:lower:]]', letter ~ '[^[:punct:]]', letter ~ '[[:print:]]',
    letter ~ '[[:graph:]]', letter ~ '[[:cntrl:][:blank:][:xdigit:]]', letter ~* '[a-zà-ǅ]',
    letter ~* 'ǅ|ı|ς|ß|k'), '' ORDER BY code))
FROM (SELECT code, chr(code) AS letter FROM generate_series(1, 131071) code
    WHERE code NOT BETWEEN 55296 AND 57343) characters
WHERE code < 1024 OR code % 61 = 0 OR lower(letter) <> upper(letter)
GROUP BY 1 ORDER BY 1;
SELECT regexp_replace('élan Ünal, 東京 x', '\m(\w)', '<\1>', 'g'), 'café' ~ 'caf\y', 'É' SIMILAR TO '\w';
SELECT *, (SELECT last_value FROM audit.events_id_seq) FROM audit.events ORDER BY id;
SELECT tableoid::regclass, id, amount FROM postings ORDER BY id;
SELECT inhrelid::regclass::text, inhparent::regclass::text FROM pg_inherits ORDER BY 1;
SELECT relname, pg_get_partkeydef(oid), pg_get_expr(relpartbound, oid) FROM pg_class WHERE relname ~ '^posting' ORDER BY 1;
SELECT tgrelid::regclass::text, tgenabled FROM pg_trigger WHERE tgname = 'keep' ORDER BY 1;
SELECT count(*) FROM pg_index WHERE NOT indisvalid;
SELECT conrelid::regclass::text, conname FROM pg_constraint WHERE confrelid = 'postings'::regclass ORDER BY 1;
