//! The values that indexes carry besides their keys.

use crate::database::Database;

const COLUMNS: &str = "account int, amount numeric, fee numeric(8, 2), note text, details jsonb";

/// Returns the columns of the SQLite index behind the newest index, with `?` for an expression.
fn describe_newest_index(schema: &str) -> String {
    let database = Database::new(schema);
    let (table, index) = database.catalog.get_indexes().max_by_key(|(_, index)| index.id).unwrap();
    let query = format!("SELECT cid FROM pragma_index_info('i{}')", index.id);
    let mut statement = database.connection.get_sqlite().prepare(&query).unwrap();
    let names = statement.raw_query().mapped(|row| {
        Ok(usize::try_from(row.get::<_, i64>(0)?).map_or("?", |index| &table.columns[index].name))
    });
    names.map(Result::unwrap).collect::<Vec<_>>().join(" ")
}

#[test]
fn covers_narrow_table_with_history_index() {
    let keyed = "owner int, at timestamptz, id bigint PRIMARY KEY, note text";
    let unkeyed = "id bigserial, owner int, at timestamptz, code varchar(8)";
    let wide =
        "id serial, owner int, a text, b text, c text, d text, e text, f text, g text, h text";
    for (columns, index, expected) in [
        (keyed, "INDEX ON t (owner, id DESC)", "owner id at ?"),
        (keyed, "INDEX ON t (owner, at)", "owner at id ?"),
        (unkeyed, "INDEX ON t (owner, id)", "owner id at code"),
        (keyed, "INDEX ON t (owner) INCLUDE (at)", "owner id at"),
        (wide, "INDEX ON t (owner, id) INCLUDE (b)", "owner id ?"),
        (wide, "INDEX ON t (owner, id)", "owner id"),
        (unkeyed, "INDEX ON t (owner, at)", "owner at"),
        (keyed, "INDEX ON t (owner)", "owner"),
        (keyed, "INDEX ON t (at, id)", "at id"),
        (keyed, "INDEX ON t (owner, id) WHERE note IS NULL", "owner id"),
        (keyed, "UNIQUE INDEX ON t (owner, at) INCLUDE (note)", "owner at"),
    ] {
        let schema = format!("CREATE TABLE t ({columns}); CREATE {index}");
        assert_eq!(describe_newest_index(&schema), expected, "{schema}");
    }
}

#[test]
fn covers_table_at_most_twice() {
    let schema = "CREATE TABLE t (id serial, a int, b int, c int);
        CREATE INDEX ON t (a, id); CREATE INDEX ON t (b, id)";
    assert_eq!(describe_newest_index(schema), "b id a c");
    assert_eq!(describe_newest_index(&format!("{schema}; CREATE INDEX ON t (c, id)")), "c id");
}

/// Compares a covering index, and the same index as version 0.1 built it, with a scan of the table.
#[test]
fn returns_the_values_of_the_table_through_changes() {
    let table = format!("CREATE TABLE t (id serial, {COLUMNS})");
    let indexed = format!("{table}; CREATE INDEX ON t (account, id)");
    let mut databases = [&table, &indexed, &indexed].map(|schema| Database::new(schema));
    let (table, index) = databases[2].catalog.get_indexes().next().unwrap();
    let downgrade =
        format!("DROP INDEX i{0}; CREATE INDEX i{0} ON t{1} (c2, c1)", index.id, table.id);
    databases[2].connection.get_sqlite().execute_batch(&downgrade).unwrap();

    for change in [
        "INSERT INTO t (account, amount, fee, note, details)
         SELECT n % 3, 7::numeric ^ n, n, nullif(repeat('é', n), 'éééé'), to_jsonb(repeat('x', n))
         FROM generate_series(0, 70) n",
        "UPDATE t SET note = repeat('y', 71 - id), amount = 1.0",
        "UPDATE t SET amount = 1.00, details = NULL WHERE account = 1",
        "DELETE FROM t WHERE account = 1 AND id % 2 = 0 RETURNING note",
        "ALTER TABLE t ADD label text DEFAULT 'none', DROP fee",
        "ALTER TABLE t ALTER note TYPE varchar(20) USING left(note, 20)",
        "ALTER TABLE t ALTER note TYPE text",
        "UPDATE t SET note = repeat('z', 5000) WHERE id % 5 = 0",
    ] {
        for sql in [
            change,
            "SELECT * FROM t WHERE account = 1 ORDER BY id DESC",
            "SELECT note, amount FROM t WHERE account = 2 AND note > 'y' ORDER BY 1, id",
            "SELECT n, note, details FROM generate_series(2, 3) n LEFT JOIN t ON account = n ORDER BY n, id",
            "SELECT 1 IN (SELECT amount FROM t WHERE account = 1)",
            "SELECT note, rank() OVER (ORDER BY id) FROM t WHERE account = 0 ORDER BY id",
        ] {
            let [expected, actual @ ..] =
                databases.each_mut().map(|database| database.run(sql).unwrap());
            assert_eq!(actual, [expected.clone(), expected], "{sql} after {change}");
        }
    }
}
