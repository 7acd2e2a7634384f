-- The statements that copy the roles, owners, privileges and policies of the current database, in
-- their order. It runs on PostgreSQL and on celldb, with `search_path = pg_catalog`.
WITH
-- The user who runs the statements replaces the session's user and the superusers. The read-only
-- user of celldb is named after its database, so a placeholder stands for it.
roles AS (
    SELECT *, CASE WHEN rolsuper OR rolname = session_user THEN 'CURRENT_USER'
        WHEN rolname = current_database() || '_readonly' AND version() ~ 'celldb' THEN 'celldb_read_only_user_5f0c91d7'
        ELSE quote_ident(rolname) END AS name
    FROM pg_roles
),
database AS (SELECT * FROM pg_database WHERE datname = current_database()),
role_names (oid, name) AS (
    SELECT oid, name FROM roles WHERE rolname <> 'pg_database_owner'
    UNION ALL SELECT alias.oid, owner.name FROM roles alias, roles owner, database
    WHERE alias.rolname = 'pg_database_owner' AND owner.oid = datdba
    UNION ALL SELECT 0::oid, 'PUBLIC'
),
schemas AS (SELECT * FROM pg_namespace WHERE nspname !~ '^(pg_|celldb_import_[0-9a-f]{16}$|information_schema$)'),
relations AS (
    SELECT c.*, format('%I.%I', nspname, relname) AS name
    FROM pg_class c JOIN schemas s ON s.oid = relnamespace
),
objects (oid, kind, name, owner_id, acl, default_acl) AS (
    SELECT * FROM (
        SELECT oid, 'SCHEMA' AS kind, quote_ident(nspname), nspowner, nspacl, acldefault('n', nspowner)
        FROM schemas
        UNION ALL SELECT oid, 'TABLE', name, relowner, relacl, acldefault('r', relowner)
        FROM relations WHERE relkind IN ('r', 'p', 'v', 'm')
        UNION ALL SELECT oid, 'SEQUENCE', name, relowner, relacl, acldefault('s', relowner)
        FROM relations WHERE relkind = 'S'
        UNION ALL SELECT oid, 'ROUTINE', oid::regprocedure::text, proowner, proacl, acldefault('f', proowner)
        FROM pg_proc WHERE pronamespace IN (SELECT oid FROM schemas)
        UNION ALL SELECT oid, 'TYPE', format_type(oid, NULL), typowner, typacl, acldefault('T', typowner)
        FROM pg_type WHERE typnamespace IN (SELECT oid FROM schemas)
            AND (typtype IN ('d', 'e') OR typrelid IN (SELECT oid FROM relations WHERE relkind = 'c'))
    ) AS candidates
    WHERE oid NOT IN (SELECT objid FROM pg_depend WHERE deptype = 'e')
),
-- A statement is `prefix`, GRANT or REVOKE, a privilege, and `target`.
acls (prefix, target, acl, default_acl, has_public_usage) AS (
    SELECT '', format('ON %s %s', kind, name), acl, default_acl, (kind, name) = ('SCHEMA', 'public')
    FROM objects WHERE acl IS NOT NULL
    UNION ALL SELECT '', format('(%I) ON %s', attname, name), attacl, NULL, false
    FROM pg_attribute JOIN relations ON oid = attrelid
    WHERE attacl IS NOT NULL AND attnum > 0 AND NOT attisdropped
    UNION ALL SELECT '', 'ON DATABASE', coalesce(datacl, acldefault('d', datdba)), acldefault('d', 10), false
    FROM database
    UNION ALL SELECT
        format('ALTER DEFAULT PRIVILEGES FOR ROLE %s ', r.name)
            || coalesce('IN SCHEMA ' || quote_ident(nspname) || ' ', ''),
        'ON ' || CASE defaclobjtype WHEN 'r' THEN 'TABLES' WHEN 'S' THEN 'SEQUENCES'
            WHEN 'f' THEN 'FUNCTIONS' WHEN 'T' THEN 'TYPES' ELSE 'SCHEMAS' END,
        defaclacl,
        CASE WHEN defaclnamespace = 0
            THEN acldefault(translate(defaclobjtype::text, 'S', 's')::"char", defaclrole) END,
        false
    FROM pg_default_acl JOIN role_names r ON r.oid = defaclrole
    LEFT JOIN schemas s ON s.oid = defaclnamespace
    WHERE defaclobjtype <> 'L' AND (defaclnamespace = 0 OR s.oid IS NOT NULL)
),
actual_grants AS (
    SELECT prefix, target, grantee, privilege_type, is_grantable FROM acls, aclexplode(acl)
),
default_grants AS (
    SELECT prefix, target, grantee, privilege_type, false AS is_grantable
    FROM acls, aclexplode(default_acl)
    UNION ALL SELECT prefix, target, 0::oid, 'USAGE', false FROM acls WHERE has_public_usage
),
grant_changes AS (
    SELECT changes.*, name FROM (
        SELECT false AS is_grant, * FROM (TABLE default_grants EXCEPT TABLE actual_grants) AS removed
        UNION ALL SELECT true, * FROM (TABLE actual_grants EXCEPT TABLE default_grants) AS added
    ) AS changes JOIN role_names ON oid = grantee
    WHERE name <> 'CURRENT_USER' AND privilege_type <> 'MAINTAIN'
),
-- Since PostgreSQL 16, a grant can withhold what a membership would give here.
memberships AS (
    SELECT roleid, member, admin_option FROM pg_auth_members m
    JOIN roles granted ON granted.oid = roleid JOIN roles receiver ON receiver.oid = member
    WHERE 'CURRENT_USER' NOT IN (granted.name, receiver.name) AND receiver.rolname !~ '^pg_'
        AND to_jsonb(m) ->> 'set_option' IS DISTINCT FROM 'false'
        AND (to_jsonb(m) ->> 'inherit_option' IS DISTINCT FROM 'false' OR NOT receiver.rolinherit)
        AND (granted.rolname !~ '^pg_' OR granted.rolname IN ('pg_monitor', 'pg_read_all_data',
            'pg_read_all_settings', 'pg_read_all_stats', 'pg_signal_backend', 'pg_write_all_data'))
),
-- The stored settings that name a role: those of a role or the database (`setrole`), or of a routine.
role_selections AS (
    SELECT setrole, routine_id, key, value, roles.oid AS role_id, name,
        name <> quote_ident(rolname) AS is_renamed
    FROM (
        SELECT DISTINCT ON (1, 2, 3) setrole, routine_id, split_part(assignment, '=', 1) AS key,
            substr(assignment, strpos(assignment, '=') + 1) AS value
        FROM (
            SELECT setrole, NULL::oid AS routine_id, setdatabase, unnest(setconfig) AS assignment
            FROM pg_db_role_setting WHERE setdatabase = 0 OR setdatabase IN (SELECT oid FROM database)
            UNION ALL SELECT NULL, oid, 0::oid, unnest(proconfig) FROM pg_proc
            WHERE oid IN (SELECT oid FROM objects WHERE kind = 'ROUTINE')
        ) AS assignments
        ORDER BY 1, 2, 3, setdatabase DESC
    ) AS settings LEFT JOIN roles ON rolname::text = value
    WHERE key IN ('role', 'session_authorization')
),
-- The roles of a PostgreSQL server are copied if this database names them or a related role.
copied_roles AS (
    WITH RECURSIVE related (oid) AS (
        SELECT * FROM (
            SELECT owner_id FROM objects
            UNION SELECT grantee FROM grant_changes
            UNION SELECT unnest(polroles) FROM pg_policy
            UNION SELECT defaclrole FROM pg_default_acl
            UNION SELECT role_id FROM role_selections WHERE routine_id IS NOT NULL OR setrole = 0
                OR setrole IN (SELECT oid FROM roles WHERE rolname = session_user)
            UNION SELECT oid FROM roles WHERE version() ~ 'celldb'
                AND (oid >= 16384 OR rolbypassrls OR oid IN (SELECT setrole FROM pg_db_role_setting))
        ) AS named
        UNION SELECT CASE oid WHEN roleid THEN member ELSE roleid END
        FROM related, memberships WHERE oid = member OR oid = roleid AND oid >= 16384
    )
    SELECT roles.* FROM roles JOIN related USING (oid) WHERE name <> 'CURRENT_USER' AND rolname !~ '^pg_'
),
statements (position, kind, subject, statement) AS (
    SELECT 1, 'role', rolname::text, concat_ws(' ', 'CREATE ROLE', name,
        CASE WHEN rolcanlogin THEN 'LOGIN' END, CASE WHEN NOT rolinherit THEN 'NOINHERIT' END,
        CASE WHEN rolcreaterole THEN 'CREATEROLE' END, CASE WHEN rolreplication THEN 'REPLICATION' END,
        CASE WHEN rolbypassrls THEN 'BYPASSRLS' END, 'CONNECTION LIMIT ' || nullif(rolconnlimit, -1),
        'VALID UNTIL ' || quote_literal(rolvaliduntil))
    FROM copied_roles
    UNION ALL SELECT 2, 'setting', key, format('ALTER ROLE %s SET %I = %s', name, key,
        CASE WHEN key = 'search_path' AND value <> '""' THEN value
            WHEN key = 'search_path' THEN '''''' ELSE quote_literal(value) END)
    FROM (
        SELECT DISTINCT ON (1, 2) name, split_part(assignment, '=', 1) AS key,
            substr(assignment, strpos(assignment, '=') + 1) AS value
        FROM copied_roles r JOIN pg_db_role_setting ON setrole = r.oid, unnest(setconfig) assignment
        WHERE setdatabase = 0 OR setdatabase IN (SELECT oid FROM database)
        ORDER BY 1, 2, setdatabase DESC
    ) AS settings
    WHERE key NOT IN ('role', 'session_authorization')
    -- These have `%1$I` in place of the session's user, and `%2$I` in place of the database.
    UNION ALL SELECT 3, 'role_selection', '', format('ALTER %s SET %s = %s',
        CASE WHEN routine_id IS NOT NULL THEN 'ROUTINE ' || replace(routine_id::regprocedure::text, '%', '%%')
            WHEN setrole = 0 THEN 'DATABASE %2$I'
            ELSE format('ROLE %s IN DATABASE %%2$I', coalesce(replace(r.name, '%', '%%'), '%1$I')) END,
        key, CASE WHEN s.name = 'CURRENT_USER' THEN '%1$I'
            ELSE replace(coalesce(s.name, quote_literal(value)), '%', '%%') END)
    FROM role_selections s LEFT JOIN copied_roles r ON r.oid = setrole
    WHERE routine_id IS NOT NULL AND is_renamed OR setrole = 0 OR r.oid IS NOT NULL
        OR setrole IN (SELECT oid FROM roles WHERE rolname = session_user)
    UNION ALL SELECT 3, 'membership', '', format('GRANT %s TO %s%s', granted.name, receiver.name,
        CASE WHEN bool_or(admin_option) THEN ' WITH ADMIN OPTION' END)
    FROM memberships JOIN roles granted ON granted.oid = roleid
    JOIN copied_roles receiver ON receiver.oid = member GROUP BY granted.name, receiver.name
    UNION ALL SELECT 3, 'bypass', '', format('ALTER ROLE %s BYPASSRLS', name)
    FROM copied_roles WHERE rolbypassrls AND oid < 16384
    UNION ALL SELECT 3, 'owner_membership', receiver.rolname::text, format('GRANT %%I TO %s%s',
        replace(receiver.name, '%', '%%'), CASE WHEN bool_or(admin_option) THEN ' WITH ADMIN OPTION' END)
    FROM pg_auth_members JOIN roles granted ON granted.oid = roleid AND granted.name = 'CURRENT_USER'
    JOIN copied_roles receiver ON receiver.oid = member GROUP BY receiver.rolname, receiver.name
    -- A sequence of a column follows its table.
    UNION ALL SELECT CASE kind WHEN 'SCHEMA' THEN 4 ELSE 5 END, 'owner', '',
        format('ALTER %s %s OWNER TO %s', kind, o.name, r.name)
    FROM objects o JOIN role_names r ON r.oid = owner_id
    WHERE r.name <> 'CURRENT_USER' AND (kind <> 'SEQUENCE' OR o.oid NOT IN
        (SELECT objid FROM pg_depend WHERE deptype IN ('a', 'i') AND classid = 'pg_class'::regclass))
    -- The statement for the database has `%I` in place of its name.
    UNION ALL SELECT 6 + is_grant::int, CASE target WHEN 'ON DATABASE' THEN 'database' ELSE 'grant' END, '',
        format('%s%s %s %s %s %s%s', prefix, CASE WHEN is_grant THEN 'GRANT' ELSE 'REVOKE' END, privilege_type,
            CASE target WHEN 'ON DATABASE' THEN target || ' %I' ELSE target END,
            CASE WHEN is_grant THEN 'TO' ELSE 'FROM' END,
            CASE target WHEN 'ON DATABASE' THEN replace(name, '%', '%%') ELSE name END,
            CASE WHEN is_grantable THEN ' WITH GRANT OPTION' END)
    FROM grant_changes
    UNION ALL SELECT 8, 'policy', '', concat_ws(' ', format('CREATE POLICY %I ON %s', polname, name),
        CASE WHEN NOT polpermissive THEN 'AS RESTRICTIVE' END,
        'FOR ' || CASE polcmd WHEN 'r' THEN 'SELECT' WHEN 'a' THEN 'INSERT' WHEN 'w' THEN 'UPDATE'
            WHEN 'd' THEN 'DELETE' END,
        'TO ' || (SELECT string_agg(DISTINCT r.name, ', ') FROM role_names r WHERE r.oid = ANY (polroles)),
        'USING (' || pg_get_expr(polqual, polrelid) || ')',
        'WITH CHECK (' || pg_get_expr(polwithcheck, polrelid) || ')')
    FROM pg_policy JOIN relations c ON c.oid = polrelid
    UNION ALL SELECT 9, 'comment', '', format('COMMENT ON POLICY %I ON %s IS %L', polname, name, description)
    FROM pg_policy p JOIN relations c ON c.oid = polrelid
    JOIN pg_description ON objoid = p.oid AND classoid = 'pg_policy'::regclass
    UNION ALL SELECT 9, 'option', '', format('ALTER TABLE %s ENABLE ROW LEVEL SECURITY', name)
    FROM relations WHERE relrowsecurity
    UNION ALL SELECT 9, 'option', '', format('ALTER TABLE %s FORCE ROW LEVEL SECURITY', name)
    FROM relations WHERE relforcerowsecurity
    UNION ALL SELECT 9, 'option', '', format('ALTER VIEW %s SET (%s)', name, option)
    FROM relations, unnest(reloptions) option WHERE relkind = 'v' AND option ~ '^security_'
    UNION ALL SELECT 10, 'bypass', '', 'ALTER ROLE CURRENT_USER BYPASSRLS' FROM roles
    WHERE rolname = session_user AND (rolsuper OR rolbypassrls)
        AND EXISTS (SELECT FROM relations WHERE relforcerowsecurity)
)
SELECT kind, subject, statement FROM statements ORDER BY position, statement
