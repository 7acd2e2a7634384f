-- Makes every session's writes fail. `{name}` is the name of the import's objects.
CREATE SCHEMA {name};
-- Its first value is taken when the cutover is confirmed. Unlike a row, that is visible to every snapshot.
CREATE SEQUENCE {name}.confirmation;
-- Without a confirmation, the block ends with this session. The next run takes the import's lock before it
-- removes the triggers, so the block has a lock of its own.
SELECT pg_advisory_lock(hashtextextended('{name}', 1));
-- The order of the checks matters.
CREATE FUNCTION {name}.check_block() RETURNS void LANGUAGE plpgsql AS $$ BEGIN
    PERFORM FROM pg_locks WHERE locktype = 'advisory' AND granted
        AND classid::bigint << 32 | objid::bigint = hashtextextended('{name}', 1)
        AND database = (SELECT oid FROM pg_database WHERE datname = current_database());
    IF NOT FOUND THEN PERFORM FROM {name}.confirmation WHERE is_called; END IF;
    IF FOUND THEN
        RAISE read_only_sql_transaction USING MESSAGE = 'this database has moved to celldb';
    END IF;
END $$;
-- `sequence_block.sql` replaces it.
CREATE FUNCTION {name}.permit_nextval() RETURNS void LANGUAGE plpgsql AS 'BEGIN END';
-- A subscription to the copy may send changes back.
CREATE FUNCTION {name}.refuse_write() RETURNS trigger LANGUAGE plpgsql
SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$ BEGIN
    IF pg_backend_pid() IN (SELECT pid FROM pg_stat_subscription) THEN RETURN NULL; END IF;
    PERFORM {name}.check_block();
    RETURN NULL;
END $$;
-- Refuses all DDL, apart from that of the import, of subscriptions and of temporary objects.
CREATE FUNCTION {name}.refuse_definition() RETURNS event_trigger LANGUAGE plpgsql
SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$ BEGIN
    IF current_setting('celldb.import', true) = '{name}' OR tg_tag LIKE '% SUBSCRIPTION' THEN
        RETURN;
    ELSIF tg_event = 'ddl_command_start' THEN
        -- If the statement drops another schema than the import's, its refusal undoes this.
        PERFORM set_config('celldb.import', '{name}', true);
        PERFORM {name}.permit_nextval();
        PERFORM set_config('celldb.import', '', true);
        RETURN;
    ELSIF tg_event = 'sql_drop' THEN
        PERFORM FROM pg_event_trigger_dropped_objects() WHERE original AND NOT is_temporary;
    ELSE
        PERFORM FROM pg_event_trigger_ddl_commands()
        WHERE coalesce(schema_name, substring(object_identity, ' on (pg_temp)[_.]'), '') <> 'pg_temp';
    END IF;
    IF FOUND OR tg_tag = 'DROP SCHEMA' THEN PERFORM {name}.check_block(); END IF;
END $$;
DO $$ BEGIN
    CREATE EVENT TRIGGER {name}_start ON ddl_command_start WHEN TAG IN ('DROP SCHEMA')
        EXECUTE FUNCTION {name}.refuse_definition();
    CREATE EVENT TRIGGER {name}_drop ON sql_drop EXECUTE FUNCTION {name}.refuse_definition();
    CREATE EVENT TRIGGER {name}_end ON ddl_command_end EXECUTE FUNCTION {name}.refuse_definition();
    ALTER EVENT TRIGGER {name}_start ENABLE ALWAYS;
    ALTER EVENT TRIGGER {name}_drop ENABLE ALWAYS;
    ALTER EVENT TRIGGER {name}_end ENABLE ALWAYS;
EXCEPTION WHEN insufficient_privilege THEN
    RAISE WARNING 'the role of the URL cannot create event triggers, so the source still accepts DDL';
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
