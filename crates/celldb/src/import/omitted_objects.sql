-- The objects whose state pg_dump or celldb leaves out, with the name of the difference.
SELECT DISTINCT 'disabled_constraints' AS name,
    format('%I of %s', conname, conrelid::regclass) AS description
FROM pg_trigger JOIN pg_constraint ON pg_constraint.oid = tgconstraint
WHERE tgisinternal AND tgenabled IN ('D', 'R')
UNION ALL
SELECT 'invalid_indexes', indexrelid::regclass::text
FROM pg_index WHERE indisunique AND indisready AND NOT indisvalid
UNION ALL
SELECT 'public_schema', 'public' WHERE NOT EXISTS (SELECT FROM pg_namespace WHERE nspname = 'public')
UNION ALL
SELECT 'large_objects', count(*) || ' in pg_largeobject_metadata'
FROM pg_largeobject_metadata HAVING count(*) > 0
UNION ALL
SELECT 'publications', quote_ident(pubname) FROM pg_publication
UNION ALL
SELECT 'subscriptions', quote_ident(subname) FROM pg_subscription
WHERE subdbid = (SELECT oid FROM pg_database WHERE datname = current_database())
UNION ALL
SELECT 'security_definer', oid::regprocedure::text FROM pg_proc WHERE prosecdef
UNION ALL
SELECT CASE
        WHEN NOT indisvalid THEN 'unfinished_indexes'
        WHEN amname = 'gin' THEN 'gin_indexes'
        WHEN amname <> 'btree' THEN 'index_methods'
        ELSE 'included_columns'
    END, indexrelid::regclass::text
FROM pg_index JOIN pg_class ON pg_class.oid = indexrelid JOIN pg_am ON pg_am.oid = relam
WHERE NOT indisvalid OR amname <> 'btree' OR indisunique AND indnkeyatts < indnatts
ORDER BY 1, 2
