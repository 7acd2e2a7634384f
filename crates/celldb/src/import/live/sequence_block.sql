-- Makes `nextval` fail. No trigger can do that, so each sequence gets an increment that exceeds its range.
-- Dropping the schema `{name}` restores the increments, which needs an event trigger.
DO $$ DECLARE definition record; last_value bigint; reversal text := ''; BEGIN
    FOR definition IN SELECT seqrelid::regclass AS name, seqincrement, seqcycle
        FROM pg_sequence JOIN pg_class ON oid = seqrelid
        WHERE relpersistence <> 't' AND relnamespace <> '{name}'::regnamespace
            AND pg_has_role(relowner, 'USAGE')
            AND EXISTS (SELECT FROM pg_event_trigger WHERE evtname = '{name}_start')
    LOOP
        -- This takes the lock, after which the value is final.
        EXECUTE format('ALTER SEQUENCE %s NO CYCLE', definition.name);
        EXECUTE format('SELECT last_value FROM %s', definition.name) INTO last_value;
        EXECUTE format('ALTER SEQUENCE %s INCREMENT %s', definition.name,
            CASE WHEN last_value > 0 THEN 9223372036854775807 ELSE -9223372036854775808 END);
        reversal := reversal || format('ALTER SEQUENCE IF EXISTS %s INCREMENT %s %s CYCLE; ',
            definition.name, definition.seqincrement, CASE WHEN NOT definition.seqcycle THEN 'NO' END);
    END LOOP;
    EXECUTE format('CREATE OR REPLACE FUNCTION {name}.permit_nextval() RETURNS void LANGUAGE plpgsql AS %L',
        'BEGIN ' || reversal || 'END');
END $$
