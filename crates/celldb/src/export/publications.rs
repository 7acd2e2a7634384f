//! The statements of a dump that restore replica identities and publications. Slots are not exported.

pub const QUERIES: &[&str] = &[REPLICA_IDENTITIES, PUBLICATIONS, TABLES, SCHEMAS, COMMENTS];

/// An identity whose index has been dropped equals `NOTHING`.
const REPLICA_IDENTITIES: &str = "
    SELECT format('ALTER TABLE %s REPLICA IDENTITY %s', c.relation_name, CASE
        WHEN c.relreplident = 'f' THEN 'FULL'
        ELSE coalesce('USING INDEX ' || quote_ident(i.relname), 'NOTHING') END)
    FROM relations c
        LEFT JOIN pg_catalog.pg_index ON indrelid = c.oid AND indisreplident
        LEFT JOIN relations i ON i.oid = indexrelid
    WHERE c.relkind IN ('r', 'p') AND c.relreplident <> 'd' ORDER BY 1";

const PUBLICATIONS: &str = "
    SELECT format('CREATE PUBLICATION %I%s WITH (publish = %L, publish_via_partition_root = %s)',
        pubname, CASE WHEN puballtables THEN ' FOR ALL TABLES' END,
        concat_ws(', ', CASE WHEN pubinsert THEN 'insert' END, CASE WHEN pubupdate THEN 'update' END,
            CASE WHEN pubdelete THEN 'delete' END, CASE WHEN pubtruncate THEN 'truncate' END),
        pubviaroot::text)
    FROM pg_catalog.pg_publication ORDER BY 1";

const TABLES: &str = "
    SELECT format('ALTER PUBLICATION %I ADD TABLE %s%s', pubname, relation_name,
        (SELECT ' (' || string_agg(quote_ident(attname), ', ' ORDER BY attnum) || ')'
            FROM pg_catalog.pg_attribute WHERE attrelid = prrelid AND attnum = ANY (prattrs)))
    FROM pg_catalog.pg_publication_rel JOIN pg_catalog.pg_publication p ON p.oid = prpubid
        JOIN relations c ON c.oid = prrelid
    ORDER BY 1";

const SCHEMAS: &str = "
    SELECT format('ALTER PUBLICATION %I ADD TABLES IN SCHEMA %I', pubname, nspname)
    FROM pg_catalog.pg_publication_namespace JOIN pg_catalog.pg_publication p ON p.oid = pnpubid
        JOIN schemas s ON s.oid = pnnspid
    ORDER BY 1";

const COMMENTS: &str = "
    SELECT format('COMMENT ON PUBLICATION %I IS %L', pubname, description)
    FROM pg_catalog.pg_publication p JOIN pg_catalog.pg_description ON objoid = p.oid
    WHERE classoid = 'pg_catalog.pg_publication'::regclass ORDER BY 1";
