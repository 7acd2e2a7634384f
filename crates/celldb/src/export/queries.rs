//! Queries of the system catalogs. Each row of their results is one statement of the dump.

/// Precedes each query. It lists what is neither built in nor temporary, with qualified names.
pub const COMMON_TABLES: &str = "WITH
    schemas AS (SELECT * FROM pg_catalog.pg_namespace
        WHERE nspname !~ '^(pg_|information_schema$)'),
    relations AS (SELECT c.*, format('%I.%I', nspname, relname) AS relation_name
        FROM pg_catalog.pg_class c JOIN schemas s ON s.oid = relnamespace),
    types AS (SELECT t.*, format('%I.%I', nspname, typname) AS type_name
        FROM pg_catalog.pg_type t JOIN schemas s ON s.oid = typnamespace),
    functions AS (SELECT p.*, format('%I.%I', nspname, proname) AS function_name
        FROM pg_catalog.pg_proc p JOIN schemas s ON s.oid = pronamespace)";

/// These queries also return the OID of the object that each statement creates.
pub const OBJECTS: &[&str] =
    &[SCHEMAS, EXTENSIONS, ENUMS, COMPOSITES, SEQUENCES, DOMAINS, TABLES, IDENTITIES];

/// Like [`OBJECTS`]. They and [`KEYS_AND_INDEXES`] follow the data if they can.
pub const CODE: &[&str] = &[FUNCTIONS, VIEWS, MATERIALIZED_VIEWS];

pub const KEYS_AND_INDEXES: &[&str] = &[KEYS, INDEXES];

/// Like [`OBJECTS`]. They follow the data, which a `NOT VALID` check may reject.
pub const CHECKS: &[&str] = &[DOMAIN_CHECKS, TABLE_CHECKS];

/// Like [`OBJECTS`], without bodies. They also return the OIDs of the objects that each one needs.
pub const STUBS: &[&str] = &[FUNCTION_STUBS, VIEW_STUBS];

/// Nothing depends on these statements.
pub const AFTER_DATA: &[&str] = &[
    SEQUENCE_OWNERS,
    DEFAULTS,
    PARTITIONS,
    INVALID_INDEXES,
    INVALID_INDEX_MEMBERS,
    TRIGGERS,
    INHERITED_TRIGGERS,
    CONNECTION_LIMIT,
];

pub const COMMENTS: &[&str] =
    &[SCHEMA_COMMENTS, RELATION_COMMENTS, CONSTRAINT_COMMENTS, TYPE_COMMENTS, CODE_COMMENTS];

/// Returns whether `"$user"` can name a schema, whether it does for a role that keeps its name in a
/// copy, and whether it does for the read-only user.
pub const USER_SCHEMAS: &str = "
    SELECT EXISTS (SELECT FROM schemas WHERE nspname <> 'public'),
        EXISTS (SELECT FROM schemas JOIN pg_catalog.pg_roles r ON rolname = nspname WHERE r.oid >= 16384),
        EXISTS (SELECT FROM schemas WHERE nspname =
            coalesce(current_setting('celldb.user_schema', true), current_database()) || '_readonly')";

/// Returns an object of the schema `$1`, if another role than the owner can use that schema and the
/// object hides one that a path with `"$user"` finds. `$2` is the owner's path.
pub const SHADOWING_NAME: &str = ", members (schema_oid, name) AS (
        SELECT relnamespace, relname::text FROM relations WHERE relkind NOT IN ('i', 'I')
        UNION SELECT typnamespace, typname::text FROM types
        UNION SELECT pronamespace, proname::text FROM functions),
    paths (path) AS (SELECT $2::text UNION SELECT proconfig::text FROM functions)
    SELECT format('%I.%I', own.nspname, name)
    FROM schemas own JOIN members own_member ON own_member.schema_oid = own.oid
        JOIN members other_member USING (name) JOIN schemas other ON other.oid = other_member.schema_oid
    WHERE own.nspname::text = $1::text AND other.oid <> own.oid
        AND EXISTS (SELECT FROM paths WHERE strpos(path, '$user') > 0 AND strpos(path, other.nspname) > 0)
        AND EXISTS (SELECT FROM pg_catalog.pg_roles r
            WHERE r.oid >= 16384 AND has_schema_privilege(r.oid, own.oid, 'USAGE'))
    ORDER BY length(name), name LIMIT 1";

/// Has a row if a stored value can name a view, a function or an index.
pub const OBJECT_NAME_COLUMNS: &str = "
    SELECT FROM pg_catalog.pg_attribute JOIN relations c ON c.oid = attrelid AND relkind = 'r'
    JOIN pg_catalog.pg_type t ON t.oid = atttypid
    WHERE format_type(coalesce(nullif(typbasetype, 0::oid), t.oid), NULL) ~ '^reg\\w+(\\[\\])?$'
    LIMIT 1";

pub const CODE_NAMES: &str = "
    SELECT proname::text, oid FROM functions
    UNION ALL
    SELECT relname::text, oid FROM relations WHERE relkind IN ('v', 'm')";

const SCHEMAS: &str = "
    SELECT format('CREATE SCHEMA %I', nspname), oid FROM schemas WHERE nspname <> 'public'";

const SCHEMA_COMMENTS: &str = "
    SELECT format('COMMENT ON SCHEMA %I IS %L', nspname, description)
    FROM pg_catalog.pg_description JOIN schemas s ON s.oid = objoid
    WHERE nspname <> 'public' ORDER BY nspname";

const EXTENSIONS: &str = "
    SELECT format('CREATE EXTENSION IF NOT EXISTS %I WITH SCHEMA public', extname), oid
    FROM pg_catalog.pg_extension WHERE extname <> 'plpgsql' ORDER BY extname";

/// Pairs the OID of each statement with those of the objects that it needs. The rule of a view has
/// the view's OID.
pub const DEPENDENCIES: &str = "
    SELECT objid, refobjid FROM pg_catalog.pg_depend
    WHERE deptype IN ('n', 'i', 'e') AND (objid <> refobjid OR classid = 'pg_catalog.pg_proc'::regclass)
    UNION ALL
    SELECT objid, conindid FROM pg_catalog.pg_depend JOIN pg_catalog.pg_constraint k ON k.oid = refobjid
    WHERE classid = 'pg_catalog.pg_rewrite'::regclass
    UNION ALL
    SELECT indexrelid, indrelid FROM pg_catalog.pg_index";

/// Returns the OIDs of the enums, domains and relations that define the types that meet `$filter`.
macro_rules! select_type_owners {
    ($filter:literal) => {
        concat!(
            "ARRAY(SELECT coalesce(nullif(typrelid, 0::oid), nullif(typelem, 0::oid), t.oid)
                FROM types t WHERE ",
            $filter,
            ")"
        )
    };
}

const FUNCTIONS: &str = "
    SELECT CASE WHEN prokind <> 'a' THEN rtrim(pg_get_functiondef(oid), chr(10)) ELSE (
        SELECT format('CREATE OR REPLACE AGGREGATE %s(%s) (SFUNC = %s, STYPE = %s%s%s)',
            function_name, pg_get_function_arguments(p.oid), aggtransfn,
            format_type(aggtranstype, NULL), ', FINALFUNC = ' || nullif(aggfinalfn::text, '-'),
            ', INITCOND = ' || quote_literal(agginitval))
        FROM pg_catalog.pg_aggregate WHERE aggfnoid = p.oid) END, oid
    FROM functions p ORDER BY oid";

/// A parameter's default may be part of the cycle, so it is null in the stub.
const FUNCTION_STUBS: &str = concat!(
    ", parameters AS (
        SELECT p.oid, number, format('%s %s %s%s',
            CASE mode WHEN 'o' THEN 'OUT' WHEN 'b' THEN 'INOUT' ELSE 'IN' END,
            quote_ident(nullif(name, '')), format_type(type_oid, NULL),
            CASE WHEN mode IS DISTINCT FROM 'o' AND number > pronargs - pronargdefaults
                + count(*) FILTER (WHERE mode = 'o') OVER (PARTITION BY p.oid ORDER BY number)
                THEN ' DEFAULT NULL' END) AS declaration
        FROM functions p,
            unnest(coalesce(proallargtypes, proargtypes::oid[]), proargmodes, proargnames)
                WITH ORDINALITY AS parameter (type_oid, mode, name, number)
        WHERE mode IS DISTINCT FROM 't')
    SELECT format('CREATE FUNCTION %s(%s) RETURNS %s IMMUTABLE LANGUAGE plpgsql AS %L',
        function_name,
        (SELECT string_agg(declaration, ', ' ORDER BY number) FROM parameters WHERE oid = p.oid),
        pg_get_function_result(p.oid), 'BEGIN END'), p.oid, ",
    select_type_owners!(
        "t.oid = prorettype OR t.oid = ANY (coalesce(proallargtypes, proargtypes::oid[]))"
    ),
    " FROM functions p WHERE prokind = 'f' ORDER BY p.oid"
);

const DOMAINS: &str = "
    SELECT format('CREATE DOMAIN %s AS %s%s%s', type_name,
        format_type(typbasetype, typtypmod), ' DEFAULT ' || typdefaultbin,
        CASE WHEN typnotnull THEN ' NOT NULL' END), t.oid
    FROM types t WHERE typtype = 'd' ORDER BY type_name";

const TRIGGERS: &str = r"
    SELECT pg_get_triggerdef(t.oid) || CASE WHEN tgenabled = 'D'
        THEN format(E';\nALTER TABLE %s DISABLE TRIGGER %I', relation_name, tgname) ELSE '' END
    FROM pg_catalog.pg_trigger t JOIN relations c ON c.oid = tgrelid
    WHERE tgparentid = 0 ORDER BY relation_name, tgname";

/// A partition has inherited each trigger in the state of its parent's.
const INHERITED_TRIGGERS: &str = "
    SELECT format('ALTER TABLE %s %s TRIGGER %I',
        relation_name, CASE WHEN t.tgenabled = 'D' THEN 'DISABLE' ELSE 'ENABLE' END, t.tgname)
    FROM pg_catalog.pg_trigger t
    JOIN pg_catalog.pg_trigger p ON p.oid = t.tgparentid AND p.tgenabled <> t.tgenabled
    JOIN relations c ON c.oid = t.tgrelid
    ORDER BY (SELECT count(*) FROM pg_partition_ancestors(c.oid)), relation_name, t.tgname";

const CODE_COMMENTS: &str = "
    SELECT format('COMMENT ON %s %s(%s) IS %L',
        CASE prokind WHEN 'p' THEN 'PROCEDURE' WHEN 'a' THEN 'AGGREGATE' ELSE 'FUNCTION' END,
        function_name, pg_get_function_identity_arguments(p.oid), description)
    FROM pg_catalog.pg_description JOIN functions p ON p.oid = objoid
    UNION ALL
    SELECT format('COMMENT ON TRIGGER %I ON %s IS %L', tgname, relation_name, description)
    FROM pg_catalog.pg_description JOIN pg_catalog.pg_trigger t ON t.oid = objoid
    JOIN relations c ON c.oid = tgrelid
    ORDER BY 1";

const ENUMS: &str = "
    SELECT format('CREATE TYPE %s AS ENUM (%s)', type_name, (
        SELECT string_agg(quote_literal(enumlabel), ', ' ORDER BY enumsortorder)
        FROM pg_catalog.pg_enum WHERE enumtypid = t.oid)), t.oid
    FROM types t WHERE typtype = 'e' ORDER BY type_name";

const COMPOSITES: &str = "
    SELECT format('CREATE TYPE %s AS (%s)', relation_name, (
        SELECT string_agg(format('%I %s', attname, format_type(atttypid, atttypmod)), ', '
            ORDER BY attnum)
        FROM pg_catalog.pg_attribute WHERE attrelid = c.oid)), c.oid
    FROM relations c WHERE relkind = 'c' ORDER BY c.oid";

const SEQUENCES: &str = "
    SELECT format(
        'CREATE SEQUENCE %s AS %s START %s INCREMENT %s MINVALUE %s MAXVALUE %s CACHE %s%s',
        relation_name, format_type(seqtypid, NULL), seqstart, seqincrement, seqmin, seqmax,
        seqcache, CASE WHEN seqcycle THEN ' CYCLE' END), seqrelid
    FROM pg_catalog.pg_sequence JOIN relations c ON c.oid = seqrelid
    WHERE seqrelid NOT IN (SELECT objid FROM pg_catalog.pg_depend WHERE deptype = 'i')
    ORDER BY relation_name";

/// Leaves out the defaults, which may use the sequence of an identity column.
const TABLES: &str = r"
    SELECT format(E'CREATE TABLE %s (%s\n)%s', relation_name, string_agg(
        E'\n    ' || quote_ident(attname) || ' ' || format_type(atttypid, atttypmod)
            || CASE WHEN attgenerated = 's'
                THEN ' GENERATED ALWAYS AS (' || pg_get_expr(adbin, adrelid) || ') STORED'
                ELSE '' END
            || CASE WHEN attnotnull THEN ' NOT NULL' ELSE '' END,
        ',' ORDER BY attnum), ' PARTITION BY ' || pg_get_partkeydef(c.oid)), c.oid
    FROM relations c
    LEFT JOIN pg_catalog.pg_attribute ON attrelid = c.oid AND attnum > 0 AND NOT attisdropped
    LEFT JOIN pg_catalog.pg_attrdef ON adrelid = attrelid AND adnum = attnum
    WHERE relkind IN ('r', 'p')
    GROUP BY c.oid, relation_name ORDER BY relation_name";

const SEQUENCE_OWNERS: &str = "
    SELECT format('ALTER SEQUENCE %s OWNED BY %s.%I', s.relation_name, t.relation_name, attname)
    FROM pg_catalog.pg_depend
    JOIN relations s ON s.oid = objid
    JOIN relations t ON t.oid = refobjid
    JOIN pg_catalog.pg_attribute ON attrelid = refobjid AND attnum = refobjsubid
    WHERE deptype = 'a' AND s.relkind = 'S' AND classid = 'pg_catalog.pg_class'::regclass
    ORDER BY s.relation_name";

/// Only `ALTER SEQUENCE` can give the sequence another type than that of its column.
const IDENTITIES: &str = r"
    SELECT format(
        'ALTER TABLE %s ALTER %I ADD GENERATED %s AS IDENTITY (SEQUENCE NAME %s'
            || CASE WHEN seqtypid = atttypid THEN ' %5$s)'
                ELSE E');\nALTER SEQUENCE %4$s AS %6$s %5$s RESTART' END,
        t.relation_name, attname, CASE WHEN attidentity = 'a' THEN 'ALWAYS' ELSE 'BY DEFAULT' END,
        s.relation_name,
        format('START %s INCREMENT %s MINVALUE %s MAXVALUE %s CACHE %s%s', seqstart, seqincrement,
            seqmin, seqmax, seqcache, CASE WHEN seqcycle THEN ' CYCLE' END),
        format_type(seqtypid, NULL)), seqrelid
    FROM pg_catalog.pg_depend
    JOIN pg_catalog.pg_sequence ON seqrelid = objid
    JOIN relations s ON s.oid = objid
    JOIN relations t ON t.oid = refobjid
    JOIN pg_catalog.pg_attribute ON attrelid = refobjid AND attnum = refobjsubid
    WHERE deptype = 'i' AND s.relkind = 'S' ORDER BY s.relation_name";

const DEFAULTS: &str = "
    SELECT format('ALTER TABLE %s ALTER %I SET DEFAULT %s',
        relation_name, attname, pg_get_expr(adbin, adrelid))
    FROM pg_catalog.pg_attrdef
    JOIN relations c ON c.oid = adrelid
    JOIN pg_catalog.pg_attribute ON attrelid = adrelid AND attnum = adnum
    WHERE attgenerated <> 's' ORDER BY relation_name, attnum";

/// A partition is attached with its indexes and checks, which its parent then adopts.
const PARTITIONS: &str = "
    SELECT format('ALTER TABLE %s ATTACH PARTITION %s %s',
        p.relation_name, c.relation_name, pg_get_expr(c.relpartbound, c.oid))
    FROM pg_catalog.pg_inherits
    JOIN relations c ON c.oid = inhrelid
    JOIN relations p ON p.oid = inhparent AND p.relkind = 'p'
    ORDER BY c.relpartbound = 'DEFAULT', c.relation_name";

/// Each row is a `COPY` statement without its direction.
pub const COPY_PREFIXES: &str = "
    SELECT format('COPY %s%s',
        relation_name, ' (' || string_agg(quote_ident(attname), ', ' ORDER BY attnum) || ')')
    FROM relations c
    LEFT JOIN pg_catalog.pg_attribute
        ON attrelid = c.oid AND attnum > 0 AND NOT attisdropped AND attgenerated <> 's'
    WHERE relkind = 'r'
    GROUP BY relation_name ORDER BY relation_name";

/// Each row is another query, whose one row is the statement.
pub const SEQUENCE_POSITIONS: &str = "
    SELECT format('SELECT format(%L, %L::text, last_value, is_called::text) FROM %s',
        'SELECT pg_catalog.setval(%L, %s, %s)', relation_name, relation_name)
    FROM relations WHERE relkind = 'S' ORDER BY relation_name";

/// A key has the OID of its index.
const KEYS: &str = "
    SELECT format('ALTER TABLE %s ADD CONSTRAINT %I %s',
        relation_name, conname, pg_get_constraintdef(k.oid)), conindid
    FROM pg_catalog.pg_constraint k JOIN relations c ON c.oid = conrelid
    WHERE contype IN ('p', 'u', 'x') AND conindid IN (SELECT indexrelid FROM pg_catalog.pg_index WHERE indisvalid)";

const TABLE_CHECKS: &str = "
    SELECT format('ALTER TABLE %s ADD CONSTRAINT %I %s',
        relation_name, conname, pg_get_constraintdef(k.oid)), k.oid
    FROM pg_catalog.pg_constraint k JOIN relations c ON c.oid = conrelid
    WHERE contype = 'c' ORDER BY relation_name, conname";

const DOMAIN_CHECKS: &str = "
    SELECT format('ALTER DOMAIN %s ADD CONSTRAINT %I %s',
        type_name, conname, pg_get_constraintdef(k.oid)), k.oid
    FROM pg_catalog.pg_constraint k JOIN types t ON t.oid = contypid
    ORDER BY type_name, conname";

/// Returns the OID and the name of each validated check, a `FROM` item whose rows must satisfy it, its
/// condition, and whether that calls a user's function or casts to a type with checks. The check of a partitioned table has the rows
/// of its partitions' checks.
pub const CHECK_CONDITIONS: &str = "
    SELECT unnest(k.oid || ARRAY(
            SELECT a.oid FROM pg_partition_ancestors(k.conrelid) JOIN pg_catalog.pg_constraint a
                ON a.conrelid = relid AND a.conname = k.conname AND a.oid <> k.oid
            WHERE relispartition AND a.contype = 'c' AND a.convalidated)),
        conname::text,
        CASE WHEN column_name IS NULL THEN relation_name
            ELSE format('(SELECT %I AS value FROM %s) AS checked', column_name, relation_name) END,
        pg_get_expr(conbin, conrelid),
        k.oid IN (SELECT objid FROM pg_catalog.pg_depend
            WHERE refclassid = 'pg_catalog.pg_proc'::regclass OR refobjid IN (
                SELECT oid FROM types WHERE typtype <> 'e' AND refclassid = 'pg_catalog.pg_type'::regclass))
    FROM pg_catalog.pg_constraint k JOIN (
        SELECT oid, oid, NULL::name FROM relations
        UNION ALL
        SELECT atttypid, attrelid, attname FROM pg_catalog.pg_attribute
    ) AS input (owner_oid, table_oid, column_name) ON owner_oid = greatest(conrelid, contypid)
    JOIN relations c ON c.oid = table_oid AND relkind = 'r'
    WHERE contype = 'c' AND convalidated ORDER BY 3";

const INDEXES: &str = "
    SELECT pg_get_indexdef(indexrelid), indexrelid
    FROM pg_catalog.pg_index JOIN relations c ON c.oid = indrelid
    WHERE indexrelid NOT IN (SELECT conindid FROM pg_catalog.pg_constraint WHERE contype <> 'f')
        AND indisvalid
    ORDER BY 1";

/// Such an index of a partitioned table is missing on some partition, where `ATTACH PARTITION` would
/// build it.
const INVALID_INDEXES: &str = "
    SELECT CASE WHEN k.oid IS NULL THEN pg_get_indexdef(indexrelid) ELSE format(
        'ALTER TABLE ONLY %s ADD CONSTRAINT %I %s', relation_name, conname, pg_get_constraintdef(k.oid)) END
    FROM pg_catalog.pg_index JOIN relations c ON c.oid = indrelid
    LEFT JOIN pg_catalog.pg_constraint k ON conindid = indexrelid AND contype <> 'f'
    WHERE NOT indisvalid AND relkind = 'p' ORDER BY indexrelid";

const INVALID_INDEX_MEMBERS: &str = "
    SELECT format('ALTER INDEX %s ATTACH PARTITION %s', p.relation_name, c.relation_name)
    FROM pg_catalog.pg_inherits JOIN pg_catalog.pg_index ON indexrelid = inhparent AND NOT indisvalid
    JOIN relations c ON c.oid = inhrelid JOIN relations p ON p.oid = inhparent ORDER BY c.oid";

/// The actions of foreign keys run in the order of their creation. A partitioned table adopts the
/// keys of its partitions, which therefore come first. Each row also has the key's name, and whether
/// it is validated.
pub const FOREIGN_KEYS: &str = "
    SELECT format('ALTER TABLE %s ADD CONSTRAINT %I %s',
        relation_name, conname, pg_get_constraintdef(k.oid)), conname::text, convalidated
    FROM pg_catalog.pg_constraint k JOIN relations c ON c.oid = conrelid
    WHERE contype = 'f'
    ORDER BY (SELECT count(*) FROM pg_partition_ancestors(conrelid) WHERE conparentid <> 0) DESC, k.oid";

const CONNECTION_LIMIT: &str = "
    SELECT format('DO %L', format('BEGIN EXECUTE pg_catalog.format(%L, pg_catalog.current_database()); END',
        'ALTER DATABASE %I CONNECTION LIMIT ' || datconnlimit))
    FROM pg_catalog.pg_database WHERE datname = current_database() AND datconnlimit >= 0";

const VIEWS: &str = r"
    SELECT format(E'CREATE OR REPLACE VIEW %s%s AS\n%s', relation_name, (
        SELECT ' (' || string_agg(quote_ident(attname), ', ' ORDER BY attnum) || ')'
        FROM pg_catalog.pg_attribute WHERE attrelid = c.oid),
        rtrim(pg_get_viewdef(c.oid), ';')), c.oid
    FROM relations c
    WHERE relkind = 'v' ORDER BY c.oid";

const MATERIALIZED_VIEWS: &str = r"
    SELECT format(E'CREATE MATERIALIZED VIEW %s%s AS\n%s WITH NO DATA', relation_name, (
        SELECT ' (' || string_agg(quote_ident(attname), ', ' ORDER BY attnum) || ')'
        FROM pg_catalog.pg_attribute WHERE attrelid = c.oid AND attnum > 0),
        rtrim(pg_get_viewdef(c.oid), ';')), c.oid
    FROM relations c
    WHERE relkind = 'm' ORDER BY c.oid";

/// Returns the name and the OID of each materialized view, and whether it is populated.
pub const REFRESH_TARGETS: &str = "
    SELECT relation_name, oid, relispopulated FROM relations WHERE relkind = 'm' ORDER BY oid";

pub const READABLE_MATERIALIZED_VIEWS: &str = "
    SELECT relation_name, oid FROM relations WHERE relkind = 'm' AND relispopulated
        AND has_table_privilege(oid, 'SELECT') AND has_schema_privilege(relnamespace, 'USAGE') ORDER BY oid";

/// The tables with row security, and the views and functions that run as a role to which it applies.
pub const TABLES_WITH_POLICIES: &str = ", role_changes (oid, owner_oid) AS (
        SELECT oid, relowner FROM relations WHERE relkind IN ('v', 'm')
        UNION ALL SELECT oid, proowner FROM functions WHERE prosecdef)
    SELECT relname::text, ARRAY(SELECT c.oid FROM role_changes c WHERE relforcerowsecurity OR owner_oid <> relowner)
    FROM relations WHERE relrowsecurity";

const VIEW_STUBS: &str = concat!(
    "SELECT format('CREATE VIEW %s AS SELECT %s', relation_name, outputs), c.oid, ",
    select_type_owners!("t.oid = ANY (type_oids)"),
    " FROM relations c JOIN (
        SELECT attrelid, array_agg(atttypid) AS type_oids, string_agg(
            format('NULL::%s AS %I', format_type(atttypid, atttypmod), attname), ', '
            ORDER BY attnum) AS outputs
        FROM pg_catalog.pg_attribute GROUP BY attrelid) a ON attrelid = c.oid
    WHERE relkind = 'v' ORDER BY c.oid"
);

/// Each row is another query, which can be prepared only if its view is valid.
pub const VIEW_SCANS: &str = "
    SELECT format('SELECT FROM %s', relation_name) FROM relations
    WHERE relkind = 'v'";

/// An earlier release accepted a view with more than 1,600 columns.
pub const WIDE_VIEWS: &str = "
    SELECT relation_name FROM relations WHERE relkind = 'v' AND relnatts > 1600";

const RELATION_COMMENTS: &str = "
    SELECT format('COMMENT ON %s %s%s IS %L',
        CASE WHEN objsubid > 0 THEN 'COLUMN' WHEN relkind IN ('r', 'p') THEN 'TABLE'
            WHEN relkind = 'v' THEN 'VIEW' WHEN relkind = 'm' THEN 'MATERIALIZED VIEW'
            WHEN relkind IN ('i', 'I') THEN 'INDEX' ELSE 'SEQUENCE' END,
        relation_name, '.' || quote_ident(attname), description)
    FROM pg_catalog.pg_description
    JOIN relations c ON c.oid = objoid
    LEFT JOIN pg_catalog.pg_attribute ON attrelid = objoid AND attnum = objsubid
    WHERE classoid = 'pg_catalog.pg_class'::regclass ORDER BY relation_name, objsubid";

const CONSTRAINT_COMMENTS: &str = "
    SELECT format('COMMENT ON CONSTRAINT %I ON %s IS %L', conname, relation_name, description)
    FROM pg_catalog.pg_description
    JOIN pg_catalog.pg_constraint k ON k.oid = objoid
    JOIN relations c ON c.oid = conrelid
    WHERE classoid = 'pg_catalog.pg_constraint'::regclass ORDER BY relation_name, conname";

const TYPE_COMMENTS: &str = "
    SELECT format('COMMENT ON %s %s IS %L',
        CASE WHEN typtype = 'd' THEN 'DOMAIN' ELSE 'TYPE' END, type_name, description)
    FROM pg_catalog.pg_description JOIN types t ON t.oid = objoid
    WHERE classoid = 'pg_catalog.pg_type'::regclass ORDER BY type_name";
