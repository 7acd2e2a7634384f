-- The objects whose state pg_dump leaves out, with the name of the difference.
SELECT DISTINCT 'disabled_constraints' AS name,
    format('%I of %s', conname, conrelid::regclass) AS description
FROM pg_trigger JOIN pg_constraint ON pg_constraint.oid = tgconstraint
WHERE tgisinternal AND tgenabled IN ('D', 'R')
UNION ALL
SELECT 'invalid_indexes', indexrelid::regclass::text
FROM pg_index WHERE indisunique AND indisready AND NOT indisvalid
UNION ALL
SELECT 'public_schema', 'public' WHERE NOT EXISTS (SELECT FROM pg_namespace WHERE nspname = 'public')
ORDER BY 1, 2
