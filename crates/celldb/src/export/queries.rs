//! Queries of the system catalogs. Each row of their results is one statement of the dump.

pub const BEFORE_DATA: &[&str] = &[
    EXTENSIONS,
    ENUMS,
    SEQUENCES,
    FUNCTIONS_AND_DOMAINS,
    TABLES,
    TABLE_FUNCTIONS,
    SEQUENCE_OWNERS,
    IDENTITIES,
    DEFAULTS,
];

/// Constraints follow the data, which a `NOT VALID` one may reject. A foreign key needs its index.
pub const AFTER_DATA: &[&str] =
    &[KEYS_AND_CHECKS, INDEXES, FOREIGN_KEYS, VIEWS, VIEW_FUNCTIONS, TRIGGERS];

pub const COMMENTS: &[&str] =
    &[RELATION_COMMENTS, CONSTRAINT_COMMENTS, TYPE_COMMENTS, CODE_COMMENTS];

const EXTENSIONS: &str = "
    SELECT format('CREATE EXTENSION IF NOT EXISTS %I', extname)
    FROM pg_catalog.pg_extension WHERE extname <> 'plpgsql' ORDER BY extname";

/// Selects the functions by the last kind of relation whose row type they need: none, `r` or `v`.
macro_rules! select_functions {
    ($kind:literal) => {
        concat!(
            "SELECT rtrim(pg_get_functiondef(p.oid), chr(10)), p.oid FROM pg_catalog.pg_proc p WHERE (
                SELECT coalesce(max(relkind::text), '') FROM pg_catalog.pg_class
                WHERE reltype <> 0 AND (reltype = prorettype OR reltype = ANY (proargtypes))) = '",
            $kind,
            "'"
        )
    };
}

/// Each can use the other, so they keep the order of their creation.
const FUNCTIONS_AND_DOMAINS: &str = concat!(
    select_functions!(""),
    " UNION ALL
    SELECT format('CREATE DOMAIN public.%I AS %s%s%s%s', typname,
        format_type(typbasetype, typtypmod), ' DEFAULT ' || typdefault,
        CASE WHEN typnotnull THEN ' NOT NULL' END, (
            SELECT string_agg(format(' CONSTRAINT %I %s', conname, pg_get_constraintdef(k.oid)), ''
                ORDER BY conname)
            FROM pg_catalog.pg_constraint k WHERE contypid = t.oid)), t.oid
    FROM pg_catalog.pg_type t WHERE typtype = 'd' ORDER BY 2"
);
const TABLE_FUNCTIONS: &str = concat!(select_functions!("r"), " ORDER BY 2");
const VIEW_FUNCTIONS: &str = concat!(select_functions!("v"), " ORDER BY 2");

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
        FROM pg_catalog.pg_enum WHERE enumtypid = t.oid))
    FROM pg_catalog.pg_type t WHERE typtype = 'e' ORDER BY typname";

const SEQUENCES: &str = "
    SELECT format(
        'CREATE SEQUENCE public.%I AS %s START %s INCREMENT %s MINVALUE %s MAXVALUE %s CACHE %s%s',
        relname, format_type(seqtypid, NULL), seqstart, seqincrement, seqmin, seqmax, seqcache,
        CASE WHEN seqcycle THEN ' CYCLE' END)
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
        ',' ORDER BY attnum))
    FROM pg_catalog.pg_class c
    LEFT JOIN pg_catalog.pg_attribute ON attrelid = c.oid AND attnum > 0 AND NOT attisdropped
    LEFT JOIN pg_catalog.pg_attrdef ON adrelid = attrelid AND adnum = attnum
    WHERE relkind = 'r' AND relnamespace = 'public'::regnamespace
    GROUP BY relname ORDER BY relname";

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
        CASE WHEN seqcycle THEN ' CYCLE' END)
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

const KEYS_AND_CHECKS: &str = "
    SELECT format('ALTER TABLE public.%I ADD CONSTRAINT %I %s',
        relname, conname, pg_get_constraintdef(k.oid))
    FROM pg_catalog.pg_constraint k JOIN pg_catalog.pg_class c ON c.oid = conrelid
    WHERE contype <> 'f' ORDER BY relname, conname";

const INDEXES: &str = "
    SELECT pg_get_indexdef(indexrelid) FROM pg_catalog.pg_index
    WHERE indexrelid NOT IN (SELECT conindid FROM pg_catalog.pg_constraint WHERE contype <> 'f')
    ORDER BY 1";

const FOREIGN_KEYS: &str = "
    SELECT format('ALTER TABLE public.%I ADD CONSTRAINT %I %s',
        relname, conname, pg_get_constraintdef(k.oid))
    FROM pg_catalog.pg_constraint k JOIN pg_catalog.pg_class c ON c.oid = conrelid
    WHERE contype = 'f' ORDER BY relname, conname";

/// Orders the views by the longest chain of views below each.
const VIEWS: &str = r"
    WITH RECURSIVE levels (view_id, level) AS (
        SELECT ev_class, 0 FROM pg_catalog.pg_rewrite
        UNION
        SELECT ev_class, level + 1 FROM levels
        JOIN pg_catalog.pg_depend ON refobjid = view_id AND deptype = 'n'
        JOIN pg_catalog.pg_rewrite r ON r.oid = objid)
    SELECT format(E'CREATE VIEW public.%I%s AS\n%s', relname, (
        SELECT ' (' || string_agg(quote_ident(attname), ', ' ORDER BY attnum) || ')'
        FROM pg_catalog.pg_attribute WHERE attrelid = view_id),
        rtrim(pg_get_viewdef(view_id), ';'))
    FROM levels JOIN pg_catalog.pg_class c ON c.oid = view_id
    GROUP BY view_id, relname ORDER BY max(level), relname";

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
