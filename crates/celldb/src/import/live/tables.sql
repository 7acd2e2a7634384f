SELECT c.oid::bigint AS id, c.oid::regclass::text AS name,
    ARRAY(
        SELECT jsonb_build_object(
            'name', attname,
            -- A cast to a domain would check the value again.
            'type_name', (SELECT CASE typtype WHEN 'd' THEN format_type(typbasetype, typtypmod)
                ELSE format_type(atttypid, atttypmod) END FROM pg_type WHERE oid = atttypid),
            'is_key', coalesce(attnum = ANY (key.numbers), false),
            'is_always_identity', attidentity = 'a')
        FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped AND attgenerated = ''
        ORDER BY attnum
    ) AS columns,
    ARRAY(
        SELECT format('%s.%I', connamespace::regnamespace, conname) FROM pg_constraint
        WHERE conrelid = c.oid AND contype IN ('p', 'u', 'x') AND condeferrable
    ) AS deferrable_keys,
    CASE
        WHEN NOT pg_has_role(relowner, 'USAGE') THEN 'is not owned by the role of the URL'
        WHEN relpersistence = 'u' THEN 'is unlogged'
        WHEN relreplident = 'n' OR relreplident <> 'f' AND key.numbers IS NULL
            THEN 'needs a primary key or a REPLICA IDENTITY'
        WHEN EXISTS (
            SELECT FROM pg_attribute WHERE attrelid = c.oid AND NOT attisdropped AND attgenerated <> ''
                AND (relreplident = 'f' OR attnum = ANY (key.numbers))
        ) THEN 'has a generated column in its replica identity'
    END AS obstacle
FROM pg_class c LEFT JOIN LATERAL (
    SELECT (indkey::int2[])[0:indnkeyatts - 1] AS numbers FROM pg_index
    WHERE indrelid = c.oid AND indisvalid AND indimmediate
        AND CASE relreplident WHEN 'i' THEN indisreplident ELSE indisprimary END
) key ON true
WHERE relkind = 'r'
    AND relnamespace IN (SELECT oid FROM pg_namespace WHERE nspname !~ '^(pg_|information_schema$)')
ORDER BY 2
