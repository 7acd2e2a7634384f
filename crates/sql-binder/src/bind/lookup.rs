//! Records the relations in which a new column would change the meaning of a name.

use celldb_sql_catalog::{Oid, get_column_lookup_id, get_row_type_oid};

use super::Binder;
use super::scope::Range;

/// Each execution copies the ids. Beyond this count, a look-up conflicts with any new column.
const MAX_LOOKUP_ID_COUNT: usize = 64;

/// Returns the relations of those `ranges` that have no column `name`.
pub(super) fn list_relations_without_column<'r>(
    ranges: impl IntoIterator<Item = &'r Range>,
    name: &str,
) -> Vec<Oid> {
    // An alias list can give `name` to a column that has another name in its relation.
    let lacks_column =
        |range: &&Range| range.get_row_fields().iter().all(|field| field.name != name);
    let ranges = ranges.into_iter().filter(lacks_column);
    ranges.filter_map(|range| range.relation_id).collect()
}

impl Binder<'_> {
    /// Follows the look-up of the unqualified `name`. A new column would capture it from an outer
    /// query, a variable, a whole row or an output, or make it ambiguous.
    pub(super) fn record_column_lookup(&mut self, name: &str) {
        let mut ids = Vec::new();
        for scope in self.list_query_scopes() {
            ids.extend(list_relations_without_column(scope.get_ranges(), name));
            if scope.get_columns().any(|column| column.name == name) {
                break;
            }
        }
        self.record_missing_column(ids, name);
    }

    /// Records that the statement depends on the absence of the column `name` from `relation_ids`.
    pub(super) fn record_missing_column(&mut self, relation_ids: Vec<Oid>, name: &str) {
        for relation_id in relation_ids {
            if self.findings.lookup_ids.len() < MAX_LOOKUP_ID_COUNT {
                self.findings.lookup_ids.insert(get_column_lookup_id(relation_id, name));
            } else {
                self.findings.row_type_oids.insert(get_row_type_oid(relation_id));
            }
        }
    }
}
