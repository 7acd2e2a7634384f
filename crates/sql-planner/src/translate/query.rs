//! Common tables and set operations.

use celldb_sql_binder::tree::{CommonTable, FromItem, Query, QueryBody, SetOperator, SourceId};
use celldb_sql_types::{SqlError, SqlResult};

use super::{CommonTableUse, Relation, Translator};
use crate::logical::{CombineKind, Logical, Operator, StoredQuery};
use crate::plan::Projection;
use crate::planner::check_height;

/// Beyond this size of a statement, `NOT MATERIALIZED` no longer copies a query.
const MAX_EXPANDED_NODE_COUNT: usize = 50_000;

impl<'a> Translator<'a, '_> {
    pub(super) fn translate_query(&mut self, query: &'a Query) -> SqlResult<Relation> {
        self.node_count += 1;
        let (mut indexes, mut bindings) = (Vec::new(), Vec::new());
        for table in &query.common_tables {
            if let Some((index, table_bindings)) = self.define_common_table(table)? {
                indexes.push(index);
                bindings.extend(table_bindings);
            }
        }
        let (mut tree, columns) = match &query.body {
            QueryBody::Select(select) => self.translate_select(select, query.columns.len())?,
            QueryBody::Values(rows) => {
                let rows =
                    rows.iter().map(|row| self.translate_list(row)).collect::<SqlResult<_>>()?;
                let columns = self.create_slots(query.get_column_types());
                (Logical::from_leaf(Operator::Values { columns: columns.clone(), rows }), columns)
            }
            QueryBody::SetOperation { operator, is_all, operands } => {
                self.translate_set_operation(query, *operator, *is_all, operands)?
            }
            QueryBody::RecursiveUnion { table_id, is_all, initial, recursive } => {
                // The count is unique, even if this query is translated twice.
                let (id, types, level) =
                    (self.node_count, query.get_column_types(), self.closures.len());
                self.common_tables
                    .insert(*table_id, CommonTableUse::WorkTable { id, types, level });
                let inputs = vec![self.translate_query(initial)?, self.translate_query(recursive)?];
                self.combine_relations(
                    query,
                    CombineKind::RecursiveUnion { work_table_id: id, is_all: *is_all },
                    inputs,
                )
            }
        };
        if !indexes.is_empty() {
            tree.add_operator(Operator::ResetCommonTables { indexes, bindings });
        }
        check_height(tree.measure_height())?;
        Ok((tree, columns))
    }

    fn translate_set_operation(
        &mut self,
        query: &Query,
        operator: SetOperator,
        is_all: bool,
        operands: &'a [Query],
    ) -> SqlResult<Relation> {
        let inputs = operands
            .iter()
            .map(|operand| self.translate_query(operand))
            .collect::<SqlResult<Vec<_>>>()?;
        if operator == SetOperator::Union {
            let (mut tree, columns) = self.combine_relations(query, CombineKind::Append, inputs);
            if !is_all {
                tree.add_operator(Operator::Distinct { keys: columns.clone(), is_sorted: false });
            }
            return Ok((tree, columns));
        }
        check_height(inputs.len())?;
        let kind = CombineKind::SetOperation {
            is_intersection: operator == SetOperator::Intersect,
            is_all,
        };
        let result = inputs
            .into_iter()
            .reduce(|left, right| self.combine_relations(query, kind, vec![left, right]));
        result.ok_or_else(|| SqlError::internal("a set operation has no operands"))
    }

    fn combine_relations(
        &self,
        query: &Query,
        kind: CombineKind,
        relations: Vec<Relation>,
    ) -> Relation {
        let (inputs, sources) = relations.into_iter().unzip();
        let columns = self.create_slots(query.get_column_types());
        (
            Logical {
                operator: Operator::Combine { kind, sources, columns: columns.clone() },
                inputs,
            },
            columns,
        )
    }

    /// Returns the index and the bindings of the table if it is correlated.
    pub(super) fn define_common_table(
        &mut self,
        table: &'a CommonTable,
    ) -> SqlResult<Option<(usize, Projection)>> {
        let is_inlining_preferred = match (table.reference_count, table.is_materialized) {
            (0, _) => return Ok(None),
            (1, None | Some(false)) => true,
            (count, Some(false)) => self.reserve_copies(&table.query, count),
            _ => false,
        };
        let is_recursive = matches!(table.query.body, QueryBody::RecursiveUnion { .. });
        if is_inlining_preferred
            && !is_recursive
            && !table.query.is_volatile()
            && !locks_rows(&table.query)
        {
            self.common_tables.insert(table.id, CommonTableUse::Inlined(&table.query));
            return Ok(None);
        }
        self.store_common_table(table.id, &table.name, |translator| {
            translator.translate_query(&table.query)
        })
    }

    /// Returns whether the statement stays small with `count` copies of `query` and of all earlier copies.
    fn reserve_copies(&mut self, query: &Query, count: usize) -> bool {
        let mut node_count = self.copied_node_count + 1;
        query.visit(&mut |_| node_count += 1);
        let is_small = node_count * count <= MAX_EXPANDED_NODE_COUNT;
        if is_small {
            self.copied_node_count = node_count * count;
        }
        is_small
    }

    pub(super) fn store_common_table(
        &mut self,
        id: SourceId,
        name: &str,
        translate: impl FnOnce(&mut Self) -> SqlResult<Relation>,
    ) -> SqlResult<Option<(usize, Projection)>> {
        let ((root, columns), closure) = self.translate_closure(translate)?;
        let index = self.planner.stored_queries.len();
        let types = columns.iter().map(|&slot| self.planner.read_slot(slot).data_type).collect();
        self.planner.stored_queries.push(Some(StoredQuery {
            name: name.to_owned(),
            root,
            columns,
        }));
        let reset_level = closure.is_correlated().then_some(self.closures.len());
        self.common_tables.insert(id, CommonTableUse::Stored { index, types, reset_level });
        Ok(reset_level.map(|_| (index, closure.bindings)))
    }

    pub(super) fn read_common_table(&mut self, id: SourceId) -> SqlResult<Relation> {
        let (operator, columns, reset_level) = match self.common_tables.get(&id).cloned() {
            None => {
                return Err(SqlError::internal(format!(
                    "the statement does not define the common table {id:?}"
                )));
            }
            Some(CommonTableUse::Inlined(query)) => return self.translate_query(query),
            Some(CommonTableUse::Stored { index, types, reset_level }) => {
                let columns = self.create_slots(types);
                (
                    Operator::CommonTableScan {
                        index,
                        columns: columns.clone(),
                        is_correlated: reset_level.is_some(),
                    },
                    columns,
                    reset_level,
                )
            }
            Some(CommonTableUse::WorkTable { id, types, level }) => {
                let columns = self.create_slots(types);
                (
                    Operator::WorkTableScan { work_table_id: id, columns: columns.clone() },
                    columns,
                    Some(level),
                )
            }
        };
        if let Some(level) = reset_level {
            self.closures[level..]
                .iter_mut()
                .for_each(|closure| closure.reads_changing_table = true);
        }
        Ok((Logical::from_leaf(operator), columns))
    }
}

fn locks_rows(query: &Query) -> bool {
    let is_locking =
        |item: &FromItem| matches!(item, FromItem::Subquery { query, .. } if locks_rows(query));
    query.as_select().is_some_and(|select| {
        !select.locks.is_empty()
            || select.from.iter().flat_map(FromItem::get_leaves).any(is_locking)
    })
}
