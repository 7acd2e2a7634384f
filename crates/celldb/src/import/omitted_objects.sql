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
SELECT 'system_schema_objects', pg_describe_object(classid, objid, 0) FROM (
    SELECT tableoid, oid, relnamespace FROM pg_class WHERE relkind NOT IN ('i', 'I')
    UNION ALL SELECT tableoid, oid, pronamespace FROM pg_proc
    UNION ALL SELECT tableoid, oid, oprnamespace FROM pg_operator
    UNION ALL SELECT tableoid, oid, typnamespace FROM pg_type WHERE typtype IN ('d', 'e', 'r')
) AS objects (classid, objid, namespace)
-- initdb assigns the OIDs below 16384.
WHERE objid >= 16384 AND namespace::regnamespace::text IN ('pg_catalog', 'information_schema')
    AND (classid, objid) NOT IN (SELECT classid, objid FROM pg_depend WHERE deptype = 'e')
UNION ALL
SELECT DISTINCT 'omitted_settings', assignment FROM pg_db_role_setting, unnest(setconfig) assignment
WHERE setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database()))
    AND setrole IN (0, (SELECT oid FROM pg_roles WHERE rolname = session_user))
    AND assignment !~* '^client_encoding=(utf-?8|unicode)$'
    AND (split_part(assignment, '=', 1) IN ('application_name', 'backslash_quote', 'check_function_bodies',
            'client_encoding', 'default_transaction_deferrable', 'gin_fuzzy_search_limit', 'row_security')
        OR setrole = 0 AND starts_with(assignment, 'role='))
UNION ALL
-- pg_dump refreshes no materialized view that reads an unpopulated one.
SELECT 'unpopulated_views', oid::regclass::text FROM pg_class WHERE relkind = 'm' AND relispopulated AND oid IN (
    WITH RECURSIVE readers (oid) AS (
        SELECT oid FROM pg_class WHERE relkind = 'm' AND NOT relispopulated
        UNION SELECT ev_class FROM readers, pg_depend JOIN pg_rewrite r ON r.oid = objid
        WHERE (classid, refclassid, refobjid) = ('pg_rewrite'::regclass, 'pg_class'::regclass, readers.oid)
    ) TABLE readers)
UNION ALL
SELECT 'publications', quote_ident(pubname) FROM pg_publication WHERE pubname !~ '^celldb_import_'
UNION ALL
SELECT 'subscriptions', quote_ident(subname) FROM pg_subscription
WHERE subdbid = (SELECT oid FROM pg_database WHERE datname = current_database())
UNION ALL
SELECT CASE
        WHEN NOT indisvalid THEN 'unfinished_indexes'
        WHEN amname <> 'btree' THEN 'index_methods'
        ELSE 'included_columns'
    END, indexrelid::regclass::text
FROM pg_index JOIN pg_class ON pg_class.oid = indexrelid JOIN pg_am ON pg_am.oid = relam
WHERE NOT indisvalid OR amname NOT IN ('btree', 'gin') AND NOT indisexclusion
    OR indisunique AND indnkeyatts < indnatts
ORDER BY 1, 2
