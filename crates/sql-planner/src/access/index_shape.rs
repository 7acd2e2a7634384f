//! The trees of a table, described in the slots of one scan.

use std::rc::Rc;

use celldb_sql_binder::{Binder, Parameters};
use celldb_sql_catalog::physical::list_carried_columns;
use celldb_sql_catalog::{Index, Oid, Table};
use celldb_sql_types::SqlResult;

use crate::logical::Scan;
use crate::plan::{Conditions, Scalar, Slot};
use crate::planner::Planner;
use crate::rewrite::simplify_condition;

pub(crate) struct IndexShape {
    pub(super) scan: Scan,
    /// `None` for the table's own tree.
    pub(super) index_id: Option<Oid>,
    pub(super) keys: Vec<KeyShape>,
    pub(super) predicate: Conditions,
    pub(super) is_unique: bool,
    /// The columns that a new index would store after its keys. They affect only costs.
    pub(super) carried_columns: Vec<usize>,
    /// The column that orders the entries with equal keys, if there is one.
    pub(super) row_id_key: Option<KeyShape>,
}

#[derive(Clone)]
pub(super) struct KeyShape {
    pub value: Scalar,
    pub is_descending: bool,
    pub is_nullable: bool,
}

impl IndexShape {
    pub(super) fn from_keys(scan: Scan, keys: Vec<KeyShape>) -> Self {
        Self {
            scan,
            index_id: None,
            keys,
            predicate: Vec::new(),
            is_unique: false,
            carried_columns: Vec::new(),
            row_id_key: None,
        }
    }
}

impl Planner<'_> {
    /// The first shape is that of the table's own tree.
    pub(super) fn get_index_shapes(
        &self,
        table: &Table,
        scan: &Scan,
    ) -> SqlResult<Rc<[IndexShape]>> {
        if let Some(shapes) = self.index_shapes.borrow().get(&(scan.row_id, table.id)) {
            return Ok(shapes.clone());
        }
        let row_id_column =
            table.rowid_column_id.map(|id| table.get_column_index(id)).transpose()?;
        let value =
            self.read_slot(row_id_column.map_or(scan.row_id, |index| scan.row.get_slot(index)));
        let row_id_key = KeyShape { value, is_descending: false, is_nullable: false };
        let mut shapes = vec![IndexShape {
            is_unique: true,
            ..IndexShape::from_keys(*scan, vec![row_id_key.clone()])
        }];
        for index in table.indexes.iter().filter(|index| {
            index.is_ordered() && !table.is_rowid_index(index) && table.is_valid_index(index)
        }) {
            let (values, predicate) = self.translate_index(table, index, scan)?;
            let keys = values.into_iter().zip(&index.keys).map(|(value, key)| {
                let is_nullable =
                    table.find_key_column(key).is_none_or(|column| !column.is_not_null);
                KeyShape { value, is_descending: key.is_descending, is_nullable }
            });
            // Earlier releases stored the `INCLUDE` columns before the row id.
            let row_id_key = (row_id_column.is_some() && index.included_column_ids.is_empty())
                .then(|| row_id_key.clone());
            shapes.push(IndexShape {
                scan: *scan,
                index_id: Some(index.id),
                keys: keys.collect(),
                predicate,
                is_unique: index.is_unique,
                carried_columns: list_carried_columns(table, index)
                    .iter()
                    .map(|column| column.column_index)
                    .collect(),
                row_id_key,
            });
        }
        let shapes: Rc<[IndexShape]> = shapes.into();
        self.index_shapes.borrow_mut().insert((scan.row_id, table.id), shapes.clone());
        Ok(shapes)
    }

    /// Returns the keys and the predicate.
    pub(super) fn translate_index(
        &self,
        table: &Table,
        index: &Index,
        scan: &Scan,
    ) -> SqlResult<(Vec<Scalar>, Conditions)> {
        if let Some(ids) = index.get_column_ids().filter(|_| index.predicate.is_none()) {
            let read_column =
                |id| Ok(self.read_slot(scan.row.get_slot(table.get_column_index(id)?)));
            return Ok((ids.into_iter().map(read_column).collect::<SqlResult<_>>()?, Vec::new()));
        }
        let bound =
            Binder::new(self.request.catalog, Parameters::default()).bind_index(table, index)?;
        let expressions: Vec<_> = bound.keys.iter().chain(&bound.predicate).collect();
        let mut values =
            crate::plan_expressions(&expressions, Some(table), self.request)?.expressions;
        values.iter_mut().for_each(|value| {
            value.rename_slots(&|Slot(index)| Some(scan.row.get_slot(index as usize)))
        });
        let mut predicate = Vec::new();
        values
            .drain(bound.keys.len()..)
            .for_each(|condition| simplify_condition(condition).append_conjuncts(&mut predicate));
        // No query implies this predicate, so none searches keys that are in another order.
        if !bound.keys.iter().all(|key| self.request.catalog.has_stored_order(key.get_type())) {
            predicate.push(Scalar::from_bool(false));
        }
        Ok((values, predicate))
    }
}
