//! The schema, the table and the type that a violation names.

use celldb_sql_executor::testing::TestSession;

const SCHEMA: &str = "
    CREATE SCHEMA billing;
    CREATE DOMAIN billing.cents AS int NOT NULL CHECK (VALUE > 0);
    CREATE TABLE billing.charges (
        id int PRIMARY KEY, parent_id int REFERENCES billing.charges, quantity int CHECK (quantity > 0),
        period int4range, EXCLUDE USING gist (period WITH &&));
    CREATE TABLE billing.ledger (id int) PARTITION BY LIST (id);
    CREATE TABLE billing.ledger_1 PARTITION OF billing.ledger FOR VALUES IN (1);
    INSERT INTO billing.charges VALUES (1, NULL, 1, '[1,2)'), (2, 1, 1, NULL)";

#[test]
fn violation_names_the_schema_of_its_table_or_domain() {
    let mut session = TestSession::new(SCHEMA);
    for (statement, table, data_type) in [
        ("INSERT INTO billing.charges VALUES (1)", Some("charges"), None),
        ("INSERT INTO billing.charges VALUES (NULL)", Some("charges"), None),
        ("INSERT INTO billing.charges VALUES (3, 9)", Some("charges"), None),
        ("INSERT INTO billing.charges VALUES (3, 1, 0)", Some("charges"), None),
        ("INSERT INTO billing.charges VALUES (3, 1, 1, '[1,2)')", Some("charges"), None),
        ("DELETE FROM billing.charges WHERE id = 1", Some("charges"), None),
        ("CREATE UNIQUE INDEX ON billing.charges (quantity)", Some("charges"), None),
        ("ALTER TABLE billing.charges ALTER parent_id SET NOT NULL", Some("charges"), None),
        ("INSERT INTO billing.ledger VALUES (2)", Some("ledger"), None),
        ("INSERT INTO billing.ledger_1 VALUES (2)", Some("ledger_1"), None),
        ("SELECT 0::billing.cents", None, Some("cents")),
        ("SELECT NULL::billing.cents", None, Some("cents")),
    ] {
        let Err(error) = session.run_script(statement) else { panic!("{statement} succeeds") };
        let fields = [&error.schema, &error.table, &error.data_type].map(Option::as_deref);
        assert_eq!(fields, [Some("billing"), table, data_type], "{statement}: {error}");
    }
}
