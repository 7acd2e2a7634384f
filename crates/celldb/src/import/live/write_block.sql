-- Makes every session's writes fail. `{name}` is the name of the import's objects.
CREATE SCHEMA {name};
-- A subscription to the copy may send changes back.
CREATE FUNCTION {name}.refuse_write() RETURNS trigger LANGUAGE plpgsql
SET search_path = pg_catalog AS $$ BEGIN
    IF pg_backend_pid() IN (SELECT pid FROM pg_stat_subscription) THEN RETURN NULL; END IF;
    RAISE read_only_sql_transaction USING MESSAGE = 'this database has moved to celldb';
END $$;
CREATE FUNCTION {name}.refuse_definition() RETURNS event_trigger LANGUAGE plpgsql
SET search_path = pg_catalog AS $$ BEGIN
    IF tg_event = 'table_rewrite' THEN
        PERFORM FROM pg_class WHERE oid = pg_event_trigger_table_rewrite_oid() AND relpersistence <> 't';
    ELSIF tg_tag = 'ALTER TABLE' THEN
        PERFORM FROM pg_trigger WHERE tgname = '{name}' AND tgenabled <> 'A';
    ELSE
        PERFORM FROM pg_event_trigger_ddl_commands() WHERE schema_name <> 'pg_temp';
    END IF;
    IF FOUND THEN
        RAISE read_only_sql_transaction USING MESSAGE = 'this database has moved to celldb';
    END IF;
END $$;
-- A new table would have no trigger, a rewrite fires none, and `DISABLE TRIGGER ALL` switches it off.
DO $$ BEGIN
    CREATE EVENT TRIGGER {name}_create ON ddl_command_end
        WHEN TAG IN ('ALTER TABLE', 'CREATE TABLE', 'CREATE TABLE AS', 'SELECT INTO')
        EXECUTE FUNCTION {name}.refuse_definition();
    ALTER EVENT TRIGGER {name}_create ENABLE ALWAYS;
    CREATE EVENT TRIGGER {name}_rewrite ON table_rewrite EXECUTE FUNCTION {name}.refuse_definition();
    ALTER EVENT TRIGGER {name}_rewrite ENABLE ALWAYS;
EXCEPTION WHEN insufficient_privilege THEN
    RAISE WARNING 'the role of the URL cannot create event triggers, so the source still accepts CREATE TABLE and ALTER TABLE';
END $$;
-- A statement fires only the statement triggers of the table that it names, which may be partitioned.
-- Each table has a transaction of its own, which therefore takes part in no deadlock.
SELECT format('BEGIN; {lock_timeout};
        CREATE TRIGGER {name} BEFORE INSERT OR UPDATE OR DELETE OR TRUNCATE ON %1$s
            EXECUTE FUNCTION {name}.refuse_write();
        ALTER TABLE ONLY %1$s ENABLE ALWAYS TRIGGER {name}; COMMIT', oid::regclass)
FROM pg_class WHERE relkind IN ('r', 'p')
    AND relnamespace IN (SELECT oid FROM pg_namespace WHERE nspname !~ '^(pg_|information_schema$)')
ORDER BY relkind, oid \gexec
-- An open transaction that has created a table holds a lock on its schema.
DO $$ BEGIN
    FOR attempt IN 1..60 LOOP
        PERFORM FROM pg_locks WHERE classid = 'pg_namespace'::regclass AND locktype = 'object'
            AND database = (SELECT oid FROM pg_database WHERE datname = current_database())
            AND objid NOT IN (SELECT oid FROM pg_namespace WHERE nspname ~ '^pg_');
        IF NOT FOUND THEN RETURN; END IF;
        PERFORM pg_sleep(0.05);
    END LOOP;
    RAISE 'a transaction that has created an object is still open after 3 s';
END $$
