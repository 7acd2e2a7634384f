//! The entries that a release has stored for expression and partial indexes must be those that this
//! one computes, or a write could not find them.

use std::collections::BTreeMap;
use std::sync::Arc;

use celldb_sql_binder::CompileContext;
use celldb_sql_executor::create_table_schema;
use celldb_sql_types::SqlResult;
use celldb_transaction::{AccessPath, Direction, KeyRange, ScanSpec, Snapshot};

use crate::{load_catalog, open_fixture};

#[test]
fn computes_the_stored_entries() -> SqlResult<()> {
    let mut session = open_fixture("expression_keys");
    let (catalog, trees) = (load_catalog(&mut session), session.get_trees());
    let (table, context) = (catalog.get_tables().next().unwrap(), CompileContext::new(&catalog));
    let schema = create_table_schema(table, &catalog)?;
    let definitions = include_str!("fixtures/expression_keys.sql").lines();
    let definitions = Vec::from_iter(definitions.filter(|line| line.starts_with("CREATE INDEX")));
    assert_eq!(schema.indexes.len(), definitions.len());
    for (index_number, definition) in definitions.into_iter().enumerate() {
        let (mut stored_keys, mut computed_keys) = (BTreeMap::new(), BTreeMap::new());
        let scan = ScanSpec {
            table: schema.clone(),
            path: AccessPath::Index(index_number),
            columns: Vec::new(),
        };
        let mut cursor = trees.clone().open_cursor(&Arc::new(scan))?;
        let mut next_row_id = cursor.seek(&KeyRange::ALL, Direction::Forward)?;
        while let Some(row_id) = next_row_id {
            stored_keys.insert(row_id, cursor.read_key()?);
            next_row_id = cursor.advance(&KeyRange::ALL)?;
        }
        for row_id in 1..=12 {
            let row = trees.read_row(&schema, row_id, &context)?.unwrap();
            let key = schema.indexes[index_number].compute_key(&row, &context)?;
            computed_keys.extend(key.map(|key| (row_id, key)));
        }
        assert!(stored_keys.len() == 12 || definition.contains("WHERE"), "{definition}");
        assert_eq!(computed_keys, stored_keys, "{definition}");
    }
    assert_eq!(session.query_rows("DELETE FROM typed RETURNING id").len(), 12);
    Ok(())
}
