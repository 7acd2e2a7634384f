//! Queries of the system catalogs. Each row of their results is one statement of the dump.

/// These queries also return the OID of the object that each statement creates.
pub const OBJECTS: &[&str] =
    &[EXTENSIONS, ENUMS, SEQUENCES, DOMAINS, TABLES, IDENTITIES, FUNCTIONS, VIEWS];

/// Like [`OBJECTS`]. They follow the data if they can, which a `NOT VALID` check may reject.
pub const TABLE_MEMBERS: &[&str] = &[KEYS_AND_CHECKS, DOMAIN_CHECKS, INDEXES];

/// Like [`OBJECTS`], without bodies. They also return the OIDs of the objects that each one needs.
pub const STUBS: &[&str] = &[FUNCTION_STUBS, VIEW_STUBS];

/// Nothing depends on these statements, nor on those of [`AFTER_DATA`].
pub const BEFORE_DATA: &[&str] = &[SEQUENCE_OWNERS, DEFAULTS];

pub const AFTER_DATA: &[&str] = &[FOREIGN_KEYS, TRIGGERS];

pub const COMMENTS: &[&str] =
    &[RELATION_COMMENTS, CONSTRAINT_COMMENTS, TYPE_COMMENTS, CODE_COMMENTS];

const EXTENSIONS: &str = "
    SELECT format('CREATE EXTENSION IF NOT EXISTS %I', extname), oid
    FROM pg_catalog.pg_extension WHERE extname <> 'plpgsql' ORDER BY extname";

/// Pairs the OID of each statement with those of the objects that it needs. The rule of a view has
/// the view's OID.
pub const DEPENDENCIES: &str = "
    SELECT objid, refobjid FROM pg_catalog.pg_depend
    WHERE deptype <> 'a' AND (objid <> refobjid OR classid = 'pg_catalog.pg_proc'::regclass)
    UNION ALL
    SELECT indexrelid, indrelid FROM pg_catalog.pg_index";

/// Returns the OIDs of the enums, domains and relations that define the types that meet `$filter`.
macro_rules! select_type_owners {
    ($filter:literal) => {
        concat!(
            "ARRAY(SELECT coalesce(nullif(typrelid, 0::oid), nullif(typelem, 0::oid), t.oid)
                FROM pg_catalog.pg_type t WHERE ",
            $filter,
            ")"
        )
    };
}

const FUNCTIONS: &str = "
    SELECT rtrim(pg_get_functiondef(oid), chr(10)), oid FROM pg_catalog.pg_proc ORDER BY oid";

/// A parameter's default may be part of the cycle, so it is null in the stub.
const FUNCTION_STUBS: &str = concat!(
    "WITH parameters AS (
        SELECT p.oid, number, format('%s %s %s%s',
            CASE mode WHEN 'o' THEN 'OUT' WHEN 'b' THEN 'INOUT' ELSE 'IN' END,
            quote_ident(nullif(name, '')), format_type(type_oid, NULL),
            CASE WHEN mode IS DISTINCT FROM 'o' AND number > pronargs - pronargdefaults
                + count(*) FILTER (WHERE mode = 'o') OVER (PARTITION BY p.oid ORDER BY number)
                THEN ' DEFAULT NULL' END) AS declaration
        FROM pg_catalog.pg_proc p,
            unnest(coalesce(proallargtypes, proargtypes::oid[]), proargmodes, proargnames)
                WITH ORDINALITY AS parameter (type_oid, mode, name, number)
        WHERE mode IS DISTINCT FROM 't')
    SELECT format('CREATE FUNCTION public.%I(%s) RETURNS %s IMMUTABLE LANGUAGE plpgsql AS %L', proname,
        (SELECT string_agg(declaration, ', ' ORDER BY number) FROM parameters WHERE oid = p.oid),
        pg_get_function_result(p.oid), 'BEGIN END'), p.oid, ",
    select_type_owners!(
        "t.oid = prorettype OR t.oid = ANY (coalesce(proallargtypes, proargtypes::oid[]))"
    ),
    " FROM pg_catalog.pg_proc p ORDER BY p.oid"
);

const DOMAINS: &str = "
    SELECT format('CREATE DOMAIN public.%I AS %s%s%s', typname,
        format_type(typbasetype, typtypmod), ' DEFAULT ' || typdefault,
        CASE WHEN typnotnull THEN ' NOT NULL' END), t.oid
    FROM pg_catalog.pg_type t WHERE typtype = 'd' ORDER BY typname";

const TRIGGERS: &str = r"
    SELECT pg_get_triggerdef(t.oid) || CASE WHEN tgenabled = 'D'
        THEN format(E';\nALTER TABLE public.%I DISABLE TRIGGER %I', relname, tgname) ELSE '' END
    FROM pg_catalog.pg_trigger t JOIN pg_catalog.pg_class c ON c.oid = tgrelid
    ORDER BY relname, tgname";

const CODE_COMMENTS: &str = "
    SELECT format('COMMENT ON FUNCTION public.%I(%s) IS %L',
        proname, pg_get_function_identity_arguments(p.oid), description)
    FROM pg_catalog.pg_description JOIN pg_catalog.pg_proc p ON p.oid = objoid
    UNION ALL
    SELECT format('COMMENT ON TRIGGER %I ON public.%I IS %L', tgname, relname, description)
    FROM pg_catalog.pg_description JOIN pg_catalog.pg_trigger t ON t.oid = objoid
    JOIN pg_catalog.pg_class c ON c.oid = tgrelid
    ORDER BY 1";

const ENUMS: &str = "
    SELECT format('CREATE TYPE public.%I AS ENUM (%s)', typname, (
        SELECT string_agg(quote_literal(enumlabel), ', ' ORDER BY enumsortorder)
        FROM pg_catalog.pg_enum WHERE enumtypid = t.oid)), t.oid
    FROM pg_catalog.pg_type t WHERE typtype = 'e' ORDER BY typname";

const SEQUENCES: &str = "
    SELECT format(
        'CREATE SEQUENCE public.%I AS %s START %s INCREMENT %s MINVALUE %s MAXVALUE %s CACHE %s%s',
        relname, format_type(seqtypid, NULL), seqstart, seqincrement, seqmin, seqmax, seqcache,
        CASE WHEN seqcycle THEN ' CYCLE' END), seqrelid
    FROM pg_catalog.pg_sequence JOIN pg_catalog.pg_class c ON c.oid = seqrelid
    WHERE seqrelid NOT IN (SELECT objid FROM pg_catalog.pg_depend WHERE deptype = 'i')
    ORDER BY relname";

/// Leaves out the defaults, which may use the sequence of an identity column.
const TABLES: &str = r"
    SELECT format(E'CREATE TABLE public.%I (%s\n)', relname, string_agg(
        E'\n    ' || quote_ident(attname) || ' ' || format_type(atttypid, atttypmod)
            || CASE WHEN attgenerated = 's'
                THEN ' GENERATED ALWAYS AS (' || pg_get_expr(adbin, adrelid) || ') STORED'
                ELSE '' END
            || CASE WHEN attnotnull THEN ' NOT NULL' ELSE '' END,
        ',' ORDER BY attnum)), c.oid
    FROM pg_catalog.pg_class c
    LEFT JOIN pg_catalog.pg_attribute ON attrelid = c.oid AND attnum > 0 AND NOT attisdropped
    LEFT JOIN pg_catalog.pg_attrdef ON adrelid = attrelid AND adnum = attnum
    WHERE relkind = 'r' AND relnamespace = 'public'::regnamespace
    GROUP BY c.oid, relname ORDER BY relname";

const SEQUENCE_OWNERS: &str = "
    SELECT format('ALTER SEQUENCE public.%I OWNED BY public.%I.%I', s.relname, t.relname, attname)
    FROM pg_catalog.pg_depend
    JOIN pg_catalog.pg_class s ON s.oid = objid
    JOIN pg_catalog.pg_class t ON t.oid = refobjid
    JOIN pg_catalog.pg_attribute ON attrelid = refobjid AND attnum = refobjsubid
    WHERE deptype = 'a' ORDER BY s.relname";

const IDENTITIES: &str = "
    SELECT format(
        'ALTER TABLE public.%I ALTER %I ADD GENERATED %s AS IDENTITY (SEQUENCE NAME public.%I \
            START %s INCREMENT %s MINVALUE %s MAXVALUE %s CACHE %s%s)',
        t.relname, attname, CASE WHEN attidentity = 'a' THEN 'ALWAYS' ELSE 'BY DEFAULT' END,
        s.relname, seqstart, seqincrement, seqmin, seqmax, seqcache,
        CASE WHEN seqcycle THEN ' CYCLE' END), seqrelid
    FROM pg_catalog.pg_depend
    JOIN pg_catalog.pg_sequence ON seqrelid = objid
    JOIN pg_catalog.pg_class s ON s.oid = objid
    JOIN pg_catalog.pg_class t ON t.oid = refobjid
    JOIN pg_catalog.pg_attribute ON attrelid = refobjid AND attnum = refobjsubid
    WHERE deptype = 'i' AND s.relkind = 'S' ORDER BY s.relname";

const DEFAULTS: &str = "
    SELECT format('ALTER TABLE public.%I ALTER %I SET DEFAULT %s',
        relname, attname, pg_get_expr(adbin, adrelid))
    FROM pg_catalog.pg_attrdef
    JOIN pg_catalog.pg_class c ON c.oid = adrelid
    JOIN pg_catalog.pg_attribute ON attrelid = adrelid AND attnum = adnum
    WHERE attgenerated <> 's' ORDER BY relname, attnum";

/// Each row is a `COPY` statement without its direction.
pub const COPY_PREFIXES: &str = "
    SELECT format('COPY public.%I%s',
        relname, ' (' || string_agg(quote_ident(attname), ', ' ORDER BY attnum) || ')')
    FROM pg_catalog.pg_class c
    LEFT JOIN pg_catalog.pg_attribute
        ON attrelid = c.oid AND attnum > 0 AND NOT attisdropped AND attgenerated <> 's'
    WHERE relkind = 'r' AND relnamespace = 'public'::regnamespace
    GROUP BY relname ORDER BY relname";

/// Each row is another query, whose one row is the statement.
pub const SEQUENCE_POSITIONS: &str = "
    SELECT format('SELECT format(%L, %L::text, last_value, is_called::text) FROM public.%I',
        'SELECT pg_catalog.setval(%L, %s, %s)', 'public.' || quote_ident(relname), relname)
    FROM pg_catalog.pg_class WHERE relkind = 'S' ORDER BY relname";

/// A key has the OID of its index.
const KEYS_AND_CHECKS: &str = "
    SELECT format('ALTER TABLE public.%I ADD CONSTRAINT %I %s',
        relname, conname, pg_get_constraintdef(k.oid)), coalesce(nullif(conindid, 0::oid), k.oid)
    FROM pg_catalog.pg_constraint k JOIN pg_catalog.pg_class c ON c.oid = conrelid
    WHERE contype <> 'f' ORDER BY relname, conname";

const DOMAIN_CHECKS: &str = "
    SELECT format('ALTER DOMAIN public.%I ADD CONSTRAINT %I %s',
        typname, conname, pg_get_constraintdef(k.oid)), k.oid
    FROM pg_catalog.pg_constraint k JOIN pg_catalog.pg_type t ON t.oid = contypid
    ORDER BY typname, conname";

/// Returns queries that find the rows which violate a valid check that calls a user's function,
/// with the OID and the name of that check.
pub const VIOLATION_SEARCHES: &str = "
    SELECT format('SELECT FROM (SELECT %s FROM public.%I) AS checked WHERE NOT (%s) LIMIT 1',
        outputs, relname, pg_get_expr(conbin, conrelid)), k.oid, conname
    FROM pg_catalog.pg_constraint k JOIN (
        SELECT oid, oid, '*' FROM pg_catalog.pg_class
        UNION ALL
        SELECT atttypid, attrelid, format('%I AS value', attname) FROM pg_catalog.pg_attribute
    ) AS input (owner_oid, table_oid, outputs) ON owner_oid = greatest(conrelid, contypid)
    JOIN pg_catalog.pg_class c ON c.oid = table_oid AND relkind = 'r'
    WHERE contype = 'c' AND convalidated AND k.oid IN (
        SELECT objid FROM pg_catalog.pg_depend WHERE refclassid = 'pg_catalog.pg_proc'::regclass)";

const INDEXES: &str = "
    SELECT pg_get_indexdef(indexrelid), indexrelid FROM pg_catalog.pg_index
    WHERE indexrelid NOT IN (SELECT conindid FROM pg_catalog.pg_constraint WHERE contype <> 'f')
    ORDER BY 1";

const FOREIGN_KEYS: &str = "
    SELECT format('ALTER TABLE public.%I ADD CONSTRAINT %I %s',
        relname, conname, pg_get_constraintdef(k.oid))
    FROM pg_catalog.pg_constraint k JOIN pg_catalog.pg_class c ON c.oid = conrelid
    WHERE contype = 'f' ORDER BY relname, conname";

const VIEWS: &str = r"
    SELECT format(E'CREATE OR REPLACE VIEW public.%I%s AS\n%s', relname, (
        SELECT ' (' || string_agg(quote_ident(attname), ', ' ORDER BY attnum) || ')'
        FROM pg_catalog.pg_attribute WHERE attrelid = c.oid),
        rtrim(pg_get_viewdef(c.oid), ';')), c.oid
    FROM pg_catalog.pg_class c
    WHERE relkind = 'v' AND relnamespace = 'public'::regnamespace ORDER BY c.oid";

const VIEW_STUBS: &str = concat!(
    "SELECT format('CREATE VIEW public.%I AS SELECT %s', relname, outputs), c.oid, ",
    select_type_owners!("t.oid = ANY (type_oids)"),
    " FROM pg_catalog.pg_class c JOIN (
        SELECT attrelid, array_agg(atttypid) AS type_oids, string_agg(
            format('NULL::%s AS %I', format_type(atttypid, atttypmod), attname), ', '
            ORDER BY attnum) AS outputs
        FROM pg_catalog.pg_attribute GROUP BY attrelid) a ON attrelid = c.oid
    WHERE relkind = 'v' AND relnamespace = 'public'::regnamespace ORDER BY c.oid"
);

/// Each row is another query, which can be prepared only if its view is valid.
pub const VIEW_SCANS: &str = "
    SELECT format('SELECT FROM public.%I', relname) FROM pg_catalog.pg_class
    WHERE relkind = 'v' AND relnamespace = 'public'::regnamespace";

const RELATION_COMMENTS: &str = "
    SELECT format('COMMENT ON %s public.%I%s IS %L',
        CASE WHEN objsubid > 0 THEN 'COLUMN' WHEN relkind = 'r' THEN 'TABLE'
            WHEN relkind = 'v' THEN 'VIEW' WHEN relkind = 'i' THEN 'INDEX' ELSE 'SEQUENCE' END,
        relname, '.' || quote_ident(attname), description)
    FROM pg_catalog.pg_description
    JOIN pg_catalog.pg_class c ON c.oid = objoid
    LEFT JOIN pg_catalog.pg_attribute ON attrelid = objoid AND attnum = objsubid
    WHERE classoid = 'pg_catalog.pg_class'::regclass ORDER BY relname, objsubid";

const CONSTRAINT_COMMENTS: &str = "
    SELECT format('COMMENT ON CONSTRAINT %I ON public.%I IS %L', conname, relname, description)
    FROM pg_catalog.pg_description
    JOIN pg_catalog.pg_constraint k ON k.oid = objoid
    JOIN pg_catalog.pg_class c ON c.oid = conrelid
    WHERE classoid = 'pg_catalog.pg_constraint'::regclass ORDER BY relname, conname";

const TYPE_COMMENTS: &str = "
    SELECT format('COMMENT ON TYPE public.%I IS %L', typname, description)
    FROM pg_catalog.pg_description JOIN pg_catalog.pg_type t ON t.oid = objoid
    WHERE classoid = 'pg_catalog.pg_type'::regclass ORDER BY typname";
