-- The privileges that a role of this database lacks, and that the copy's owner has.
WITH schemas AS (
    SELECT oid, nspname, nspowner FROM pg_namespace
    WHERE nspname !~ '^(pg_|celldb_import_|information_schema$)'
), relations AS (
    SELECT oid, relkind, relowner, relacl FROM pg_class
    WHERE relkind IN ('r', 'v', 'S') AND relnamespace IN (SELECT oid FROM schemas)
        AND (tableoid, oid) NOT IN (SELECT classid, objid FROM pg_depend WHERE deptype = 'e')
), functions AS (
    SELECT oid, proowner FROM pg_proc WHERE pronamespace IN (SELECT oid FROM schemas)
        AND (tableoid, oid) NOT IN (SELECT classid, objid FROM pg_depend WHERE deptype = 'e')
), types AS (
    SELECT oid, typowner FROM pg_type
    WHERE typtype IN ('d', 'e') AND typnamespace IN (SELECT oid FROM schemas)
), roles (role) AS (
    SELECT rolname FROM pg_roles WHERE rolname !~ '^pg_' AND (
        rolname = current_user
        -- It owns something here, or has a grant.
        OR oid IN (
            SELECT refobjid FROM pg_shdepend, pg_database d
            WHERE refclassid = 'pg_authid'::regclass AND datname = current_database()
                AND (dbid = d.oid OR (classid, objid) = (d.tableoid, d.oid)))
        OR oid IN (
            SELECT member FROM pg_auth_members WHERE roleid::regrole::text ~ '^pg_.*_all_data$'))
    UNION ALL
    SELECT 'public' WHERE EXISTS (SELECT FROM relations, aclexplode(relacl) WHERE grantee = 0)
), privileges (role, privilege, object, is_granted) AS (
    SELECT role, privilege, oid::regclass::text, has_table_privilege(role, oid, privilege)
    FROM roles, relations, unnest('{SELECT,INSERT,UPDATE,DELETE,TRUNCATE,REFERENCES,TRIGGER}'::text[]) privilege
    WHERE relkind = 'r' OR (relkind, privilege) = ('v', 'SELECT')
    UNION ALL
    SELECT role, privilege, oid::regclass::text,
        CASE relkind WHEN 'S' THEN has_sequence_privilege(role, oid, privilege) END
    FROM roles, relations, unnest('{SELECT,UPDATE,USAGE}'::text[]) privilege
    UNION ALL
    SELECT role, 'EXECUTE', oid::regprocedure::text, has_function_privilege(role, oid, 'EXECUTE')
    FROM roles, pg_proc
    -- That includes built-in functions and those of extensions, unless they were never public.
    WHERE proacl IS NOT NULL AND (tableoid, oid) NOT IN (SELECT classoid, objoid FROM pg_init_privs)
        AND pronamespace::regnamespace::text !~ '^celldb_import_'
    UNION ALL
    SELECT role, 'SELECT', objoid::regclass::text, has_table_privilege(role, objoid, 'SELECT')
    FROM roles, pg_init_privs, aclexplode(initprivs)
    WHERE (classoid, objsubid, grantee, privilege_type) = ('pg_class'::regclass, 0, 0, 'SELECT')
    UNION ALL
    SELECT role, 'USAGE', format('type %s', oid::regtype), has_type_privilege(role, oid, 'USAGE')
    FROM roles, types
    UNION ALL
    SELECT role, privilege, format('schema %I', nspname), has_schema_privilege(role, oid, privilege)
    FROM roles, schemas, unnest('{CREATE,USAGE}'::text[]) privilege
    UNION ALL
    SELECT role, privilege, 'the database',
        has_database_privilege(role, current_database(), privilege)
    FROM roles, unnest('{CREATE,TEMPORARY}'::text[]) privilege
    UNION ALL
    SELECT role, 'ALTER and DROP', object,
        CASE role WHEN 'public' THEN false ELSE pg_has_role(role, owner, 'MEMBER') END
    FROM roles, (
        SELECT oid::regclass::text, relowner FROM relations
        UNION ALL
        SELECT oid::regprocedure::text, proowner FROM functions
        UNION ALL
        SELECT oid::regtype::text, typowner FROM types
        UNION ALL
        -- celldb can neither drop nor rename the schema public.
        SELECT format('schema %I', nspname), nspowner FROM schemas WHERE nspname <> 'public'
        UNION ALL
        SELECT 'the database', datdba FROM pg_database WHERE datname = current_database()
    ) AS objects (object, owner)
)
SELECT 'privileges' AS name,
    format('%I lacks %s on %s', role, privilege, string_agg(object, ', ' ORDER BY object)) AS description
FROM privileges WHERE NOT is_granted GROUP BY role, privilege ORDER BY role, privilege
