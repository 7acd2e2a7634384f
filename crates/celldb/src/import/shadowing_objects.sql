-- The user's objects that have the name, and the argument types, of a built-in one.
SELECT 'function ' || own.oid::regprocedure AS description
FROM pg_proc own JOIN pg_proc builtin USING (proname, proargtypes)
WHERE own.pronamespace::regnamespace::text NOT IN ('pg_catalog', 'information_schema')
    AND builtin.pronamespace = 'pg_catalog'::regnamespace
UNION ALL
-- Tables and views have a type of their name.
SELECT 'table or type ' || own.oid::regtype
FROM pg_type own JOIN pg_type builtin USING (typname)
WHERE own.typnamespace::regnamespace::text NOT IN ('pg_catalog', 'information_schema')
    AND builtin.typnamespace = 'pg_catalog'::regnamespace
    AND own.typelem = 0
ORDER BY 1
