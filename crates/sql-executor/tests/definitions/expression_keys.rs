//! The entries that a release has stored for expression and partial indexes must be those that this
//! one computes, or a write could not find them.

use celldb_sql_executor::create_table_schema;
use celldb_sql_types::SqlResult;

use crate::{check_index_entries, load_catalog, open_fixture};

#[test]
fn computes_the_stored_entries() -> SqlResult<()> {
    let mut session = open_fixture("expression_keys");
    let catalog = load_catalog(&mut session);
    let schema = create_table_schema(catalog.get_tables().next().unwrap(), &catalog)?;
    let definitions = include_str!("fixtures/expression_keys.sql").lines();
    let definitions = Vec::from_iter(definitions.filter(|line| line.starts_with("CREATE INDEX")));
    assert_eq!(schema.indexes.len(), definitions.len());
    for (index_number, definition) in definitions.into_iter().enumerate() {
        let entry_count = check_index_entries(&mut session, &schema, index_number, definition)?;
        assert!(entry_count == 12 || definition.contains("WHERE"), "{definition}");
    }
    assert_eq!(session.query_rows("DELETE FROM typed RETURNING id").len(), 12);
    Ok(())
}
