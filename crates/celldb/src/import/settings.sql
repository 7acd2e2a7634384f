-- The settings of this PostgreSQL session that can change an answer, including applications' own.
WITH assignments AS (
    SELECT setrole, setdatabase, lower(split_part(assignment, '=', 1)) AS name,
        substr(assignment, strpos(assignment, '=') + 1) AS value
    FROM pg_db_role_setting, unnest(setconfig) assignment
    WHERE setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database()))
), settings AS (
    SELECT lower(name) AS name, source, CASE
        WHEN name IN ('TimeZone', 'default_transaction_isolation') THEN false
        WHEN name IN ('lc_numeric', 'lc_time') THEN setting ~ '^(C|POSIX|en_US)([.]|$)'
        WHEN name = 'lc_monetary' THEN setting ~ '^(C|POSIX)([.]|$)'
        ELSE setting = boot_val OR name = 'timezone_abbreviations' AND setting = 'Default'
    END IS TRUE AS is_default
    FROM pg_settings
    WHERE name IN (
        'array_nulls', 'bytea_output', 'client_min_messages', 'DateStyle',
        'default_transaction_isolation', 'default_transaction_read_only', 'extra_float_digits',
        'idle_in_transaction_session_timeout', 'idle_session_timeout', 'IntervalStyle',
        'lc_monetary', 'lc_numeric', 'lc_time', 'lock_timeout', 'quote_all_identifiers',
        'search_path', 'session_replication_role', 'standard_conforming_strings',
        'statement_timeout', 'TimeZone', 'timezone_abbreviations', 'transaction_timeout',
        'transform_null_equals')
    UNION
    SELECT name, NULL, current_setting(name, true) IS NULL FROM (
        SELECT name FROM assignments WHERE name LIKE '%.%'
        -- These may also come from postgresql.conf.
        UNION VALUES ('plpgsql.check_asserts'), ('plpgsql.extra_errors'), ('plpgsql.variable_conflict')
    ) AS dotted_names
)
SELECT name, coalesce(current_setting(name, true), '') AS value, is_default, ARRAY(
    SELECT jsonb_build_array('role ' || quote_ident(rolname), value)
    FROM assignments JOIN pg_roles ON pg_roles.oid = setrole
    WHERE assignments.name = settings.name AND rolname <> session_user AND rolcanlogin
        AND has_database_privilege(pg_roles.oid, current_database(), 'CONNECT')
    UNION ALL
    -- This role's own value hides the one that the others get.
    SELECT jsonb_build_array('all other roles', '') WHERE source IN ('user', 'database user')
) AS role_values,
    source IS NULL AND name IN (
        SELECT name FROM assignments WHERE setrole = (SELECT oid FROM pg_roles WHERE rolname = session_user)
    ) AS is_for_role,
    (SELECT value FROM assignments WHERE assignments.name = settings.name AND setrole = 0
        ORDER BY setdatabase DESC LIMIT 1) AS database_value
FROM settings ORDER BY name
