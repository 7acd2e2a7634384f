//! Recognizes an `INSERT` that passes each row it reads only to one new row, as a running balance does.

use celldb_sql_types::Volatility;

use super::access_analysis::{is_inequality, list_subqueries};
use super::column_tests::skip_casts;
use super::stored_columns::list_inserted_rows;
use super::table_access::{ColumnMask, ScanKind, TableAccess};
use crate::catalog::Catalog;
use crate::routine::Callee;
use crate::tree::{
    Action, Expr, Field, FromItem, InsertSource, Modification, Query, Statement, Step,
};

/// These are volatile, but pass no argument to the client or to a later statement.
const GENERATOR_NAMES: [&str; 3] = ["nextval", "clock_timestamp", "gen_random_uuid"];

impl TableAccess {
    /// Sets `is_only_inserted` and `position_source` in the scans of `statement`.
    pub(super) fn mark_inserted_reads(&mut self, statement: &Statement, catalog: &Catalog) {
        let (Step::Modification(insert), [write]) = (&statement.main, &self.writes[..]) else {
            return;
        };
        if self.scans.is_empty()
            || statement.calls_user_function
            || !statement.stored_tables.is_empty()
            || !statement.common_tables.is_empty()
            || !statement.subplans.is_empty()
            || catalog.get_triggers().any(|trigger| trigger.table_id == insert.table_id)
            || !hides_read_rows(insert)
        {
            return;
        }
        let other_columns = find_columns_without_next_value(insert, catalog);
        for scan in self.scans.iter_mut().map(|plan| &mut plan.scan) {
            scan.is_only_inserted = scan.returns_single_row;
            if scan.is_only_inserted
                && scan.kind == ScanKind::Search
                && scan.table_id == write.table_id
                && scan.tested_columns.is_empty()
                && !scan.sorted_columns.intersects(other_columns)
            {
                scan.position_source = write.inserted.find_sequence(scan.sorted_columns);
            }
        }
    }
}

/// Returns the columns in which a row of `insert` has anything but an unchanged result of `nextval`.
fn find_columns_without_next_value(insert: &Modification, catalog: &Catalog) -> ColumnMask {
    let (Action::Insert { source, .. }, Ok(table)) =
        (&insert.action, catalog.get_table(insert.table_id))
    else {
        return ColumnMask::ALL;
    };
    let rows = list_inserted_rows(source);
    let is_next_value =
        |value| skip_casts(value).get_callee().is_some_and(|callee| callee.get_name() == "nextval");
    let values = rows.iter().flat_map(|row| row.iter().zip(&table.columns));
    values.filter(|&(value, _)| !is_next_value(value)).map(|(_, column)| column.id).collect()
}

/// Returns whether each new row of `insert` has at most one scan, whose result it neither returns
/// nor compares.
fn hides_read_rows(insert: &Modification) -> bool {
    let Action::Insert { source, on_conflict: None } = &insert.action else { return false };
    let source_query = match source {
        InsertSource::Values(_) => None,
        InsertSource::Query { query, .. } => Some(query),
    };
    let has_effect = |callee: &Callee| {
        callee.volatility == Volatility::Volatile && !GENERATOR_NAMES.contains(&callee.get_name())
    };
    let is_single_scan = |query: &Query| {
        reads_single_table(query)
            && !query.get_expressions().iter().any(|expr| expr.has_subquery())
            && !query.has_callee(&has_effect)
    };
    let hides_row = |row: &Vec<Expr>| {
        let queries = Vec::from_iter(row.iter().flat_map(list_subqueries).chain(source_query));
        let shows_nothing = |output: &Expr| match output.as_column().map(|column| column.field) {
            Some(Field::Table { index, .. }) => {
                insert.rules.generated_columns.is_empty()
                    && !row[index].has_subquery()
                    && !row[index].references(|_| true)
            }
            _ => false,
        };
        queries.len() <= 1
            && queries.into_iter().all(is_single_scan)
            && !row
                .iter()
                .any(|value| value.has_callee(&has_effect) || value.contains(&is_inequality))
            && insert.returning.iter().all(shows_nothing)
    };
    list_inserted_rows(source).iter().all(hides_row)
}

/// Returns whether the only `FROM` item of `query` is a table.
fn reads_single_table(query: &Query) -> bool {
    let Some(select) = query.as_select().filter(|_| query.common_tables.is_empty()) else {
        return false;
    };
    match &select.from[..] {
        [FromItem::Table { .. }] => true,
        // The binder moves the scan and its sort into a subquery if an output is volatile.
        [FromItem::Subquery { query, .. }] => {
            query.as_select().is_some_and(|inner| inner.is_barrier)
                && select.filter.is_none()
                && reads_single_table(query)
        }
        _ => false,
    }
}
