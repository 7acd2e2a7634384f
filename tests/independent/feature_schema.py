"""The SQL of the database that combines partitions, roles, procedures, cursors, DDL and a feed.

Its table `lists` is partitioned by a column that appends change, so rows move between partitions.
Clients append to even keys. Policies forbid updates of odd keys, and hide two thirds of them.

Each migration also appends to the list of SCHEMA_KEY, so that list determines the definitions.
"""

from history import SCHEMA_KEY, StepKind

FEATURE_KEY_COUNT = 1200
SCAN_KEY_COUNT = 6
SHARD_COUNT = 4
WRITER_ROLE = "clerk"
WRITER_PASSWORD = "the password of the clerk"
# Migrations change this role's password, and its privilege on the table `reports`.
PROBE_ROLE = "auditor"
# Stands for the element of the last migration of a kind that has not run yet.
INITIAL_ELEMENT = "0.0"
PUBLICATION = "feed"

ELEMENT = "trim(%(item)s::text)"
CREATE_VERSION_FUNCTION = """CREATE OR REPLACE FUNCTION get_version() RETURNS text
    LANGUAGE plpgsql STABLE AS $$ BEGIN RETURN trim(%(item)s); END $$"""
# Shows the odd keys that `get_visible_remainder` names.
READ_CONDITION = "mod(key, 2) = 0 OR mod(key, 6) = 1 + 2 * mod(floor(%(item)s::numeric)::bigint, 3)"
INITIAL_PARAMETERS = {"item": f"' {INITIAL_ELEMENT}'"}

CREATE_TABLES = f"""
    CREATE TABLE lists (
        key int, items text NOT NULL DEFAULT '', shard int, marker text DEFAULT '{INITIAL_ELEMENT}',
        PRIMARY KEY (key, shard)
    ) PARTITION BY RANGE (shard);
    CREATE TABLE lists_0 PARTITION OF lists FOR VALUES FROM (0) TO (1);
    CREATE TABLE lists_1 PARTITION OF lists FOR VALUES FROM (1) TO (2);
    CREATE TABLE lists_2 PARTITION OF lists DEFAULT PARTITION BY HASH (key);
    CREATE TABLE lists_2a PARTITION OF lists_2 FOR VALUES WITH (MODULUS 2, REMAINDER 0);
    CREATE TABLE lists_2b PARTITION OF lists_2 FOR VALUES WITH (MODULUS 2, REMAINDER 1);
    CREATE INDEX lists_by_key ON lists (key);
    INSERT INTO lists (key, shard) VALUES ({SCHEMA_KEY}, 0);
    INSERT INTO lists (key, shard) SELECT key, mod(key / 2, {SHARD_COUNT})
    FROM generate_series(0, {FEATURE_KEY_COUNT + SCAN_KEY_COUNT}) AS key;
    CREATE TABLE reports AS SELECT 1 AS id;
    CREATE SEQUENCE counter;
    {CREATE_VERSION_FUNCTION % INITIAL_PARAMETERS};
    CREATE PROCEDURE append_items(keys int[], new_items text[], is_locking boolean)
    LANGUAGE plpgsql AS $$
    BEGIN
        FOR i IN 1..cardinality(keys) LOOP
            PERFORM append_item(keys[i], new_items[i], is_locking);
            COMMIT;
            PERFORM append_item(keys[i], ' rolled-back', true);
            ROLLBACK;
            PERFORM pg_sleep(0.02);
        END LOOP;
    END $$;
    CREATE USER {WRITER_ROLE} PASSWORD '{WRITER_PASSWORD}';
    CREATE USER {PROBE_ROLE} PASSWORD ' {INITIAL_ELEMENT}';
    GRANT SELECT, UPDATE ON lists TO {WRITER_ROLE};
    GRANT USAGE ON SEQUENCE counter TO {WRITER_ROLE};
    ALTER TABLE lists ENABLE ROW LEVEL SECURITY;
    CREATE POLICY reads ON lists FOR SELECT USING ({READ_CONDITION % INITIAL_PARAMETERS});
    CREATE POLICY updates ON lists FOR UPDATE USING (mod(key, 2) = 0);
    CREATE PUBLICATION {PUBLICATION} FOR TABLE lists WITH (publish_via_partition_root)"""

SCAN = f"""SELECT key, items, marker, get_version() FROM lists WHERE key = {SCHEMA_KEY}
    OR key BETWEEN %(key)s::int AND %(key)s::int + {SCAN_KEY_COUNT - 1} ORDER BY key"""
APPEND = "UPDATE lists SET items = items || %(item)s WHERE key = %(key)s"
MIGRATION_STATEMENTS: dict[StepKind, list[str]] = {
    "replace_column": [
        "ALTER TABLE lists DROP COLUMN marker",
        APPEND,
        f"ALTER TABLE lists ADD COLUMN marker text DEFAULT {ELEMENT}",
    ],
    "rewrite_column": [f"ALTER TABLE lists ALTER COLUMN marker TYPE text USING {ELEMENT}", APPEND],
    "replace_function": [CREATE_VERSION_FUNCTION, APPEND],
    "replace_policy": [f"ALTER POLICY reads ON lists USING ({READ_CONDITION})", APPEND],
    "replace_partition": [
        "ALTER TABLE lists DETACH PARTITION lists_1",
        "CREATE TABLE replacement (LIKE lists)",
        "INSERT INTO replacement SELECT * FROM lists_1",
        "DROP TABLE lists_1",
        "ALTER TABLE replacement RENAME TO lists_1",
        "ALTER TABLE lists ATTACH PARTITION lists_1 FOR VALUES FROM (1) TO (2)",
        APPEND,
    ],
    "replace_index": ["DROP INDEX lists_by_key", APPEND, "CREATE INDEX lists_by_key ON lists (key)"],
    "grant": [f"GRANT SELECT ON reports TO {PROBE_ROLE}", APPEND],
    "revoke": [f"REVOKE SELECT ON reports FROM {PROBE_ROLE}", APPEND],
    "change_password": [f"ALTER ROLE {PROBE_ROLE} PASSWORD %(item)s", APPEND],
}
FEATURE_STATEMENTS: dict[StepKind, list[str]] = {
    # The policy must keep this from the odd key.
    "move_row": [
        f"""UPDATE lists SET items = items || %(item)s, shard = mod(shard + 1, {SHARD_COUNT})
        WHERE key BETWEEN %(key)s::int AND %(key)s::int + 1"""
    ],
    "scan_range": [SCAN],
    "declare": [f"DECLARE scan CURSOR FOR {SCAN}"],
    "declare_held": [f"DECLARE scan CURSOR WITH HOLD FOR {SCAN}"],
    "fetch": ["FETCH 2 FROM scan"],
    "fetch_all": ["FETCH ALL FROM scan"],
    **MIGRATION_STATEMENTS,
}


def get_visible_remainder(policy_element: str) -> int:
    """Returns `key % 6` for the odd keys that the policy of this migration shows."""
    return 1 + 2 * (int(policy_element.split(".")[0]) % 3)
