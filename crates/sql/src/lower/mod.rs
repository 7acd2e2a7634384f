//! Lowering of typed trees to SQLite text.
//!
//! The text holds only generated names (`t12`, `c3`, `s4`, `column1`), so no identifier of the
//! client reaches SQLite. Every operator is parenthesized, every comparison of text has the
//! collation of its type, and everything whose semantics differ in SQLite is a call of a [`Callee`].
//!
//! [`Callee`]: crate::routine::Callee

mod condition;
mod expression;
mod extremes;
mod flattening;
mod from;
mod hash_join;
pub(crate) mod index_layout;
mod index_use;
mod nested_call;
mod optional_filter;
mod outer_loop;
mod query;
mod selectivity;
mod settings;
mod source_order;
mod stored_join;
mod subquery;
mod view_outputs;
mod window;

pub(crate) use settings::repeat_reads_for_triggers;

use std::fmt::{self, Write};

use celldb_sql_types::{SqlResult, Type, sql_error};
use rustc_hash::{FxHashMap, FxHashSet};

pub(crate) use self::condition::{MAX_ORDERED_DEPTH, MAX_ORDERED_OPERAND_COUNT};
use self::optional_filter::OptionalFilter;
use self::query::Role;
use crate::catalog::{Catalog, Table};
use crate::sqlite::StatementText;
use crate::tree::{ColumnRef, CommonTable, Expr, Query, Select, SourceId};

const MAX_TEXT_BYTES: usize = 128 << 20;

/// A SQLite statement that returns rows.
#[derive(Debug)]
pub(crate) struct SqliteQuery {
    pub text: StatementText,
    /// The parameter or input column that each SQLite parameter stands for.
    pub bindings: Vec<Expr>,
    pub column_types: Vec<Type>,
    /// In the order of their offsets.
    optional_filters: Vec<OptionalFilter>,
}

/// What the SQLite statements of one plan have in common.
#[derive(Clone, Copy)]
pub(crate) struct Lowering<'a> {
    pub catalog: &'a Catalog,
    pub common_tables: &'a [CommonTable],
}

impl Lowering<'_> {
    pub fn lower_query(self, query: &Query) -> SqlResult<SqliteQuery> {
        self.lower_with_inputs(query, &|_| false)
    }

    /// Lowers `query`, in which the columns that satisfy `is_input` become parameters.
    pub fn lower_with_inputs(
        self,
        query: &Query,
        is_input: &dyn Fn(ColumnRef) -> bool,
    ) -> SqlResult<SqliteQuery> {
        let mut writer = Writer::new(self.catalog, is_input);
        writer.changes_setting =
            (self.common_tables.iter().map(|table| &table.query).chain([query])).any(|query| {
                query.has_callee(&|callee| settings::may_change_setting(callee, self.catalog))
            });
        writer.write_common_tables(self.common_tables.iter().chain(&query.common_tables))?;
        writer.write_body(query, Role::Result)?;
        let Writer { text, bindings, optional_filters, aggregate_count, .. } = writer;
        Ok(SqliteQuery {
            text: StatementText::new(text).with_aggregate_count(aggregate_count),
            bindings,
            column_types: query.get_column_types(),
            optional_filters,
        })
    }
}

/// Lowers an expression over the columns of one table, which it writes without a qualifier. As a
/// `condition` it gets the form that it has in `WHERE`, so that SQLite matches a partial index.
pub(crate) fn lower_table_expression(
    expr: &Expr,
    is_condition: bool,
    catalog: &Catalog,
) -> SqlResult<String> {
    let mut writer = Writer { qualifies_columns: false, ..Writer::new(catalog, &|_| false) };
    if is_condition {
        writer.write_condition(expr)?
    } else {
        writer.write_expr(expr)?
    }
    Ok(writer.text)
}

struct Writer<'a> {
    catalog: &'a Catalog,
    is_input: &'a dyn Fn(ColumnRef) -> bool,
    qualifies_columns: bool,
    /// The statement being written may call `set_config`.
    changes_setting: bool,
    /// The operands being written already appear twice, so they must not double again.
    is_repeating: bool,
    /// The number of enclosing operands that [`Writer::write_in_order`] repeats.
    ordered_depth: usize,
    /// The table of each source that has been in scope most recently.
    tables: FxHashMap<SourceId, &'a Table>,

    /// For each common table. See [`Writer::find_unindexed_outputs`].
    unindexed_outputs: FxHashMap<SourceId, Option<Vec<bool>>>,
    /// The common tables that may be merged into a query that reads them. See [`flattening`].
    views: FxHashMap<SourceId, Select>,
    /// The common tables whose definitions are being written.
    open_common_tables: Vec<SourceId>,
    /// See [`stored_join`].
    added_source_count: u32,
    /// The common tables that have `ORDER BY`.
    sorted_tables: Vec<SourceId>,
    /// The common tables for which [`Writer::is_sorted_query`] holds.
    transitively_sorted_tables: Vec<SourceId>,
    /// Those of them that a reader may copy in order to add conditions. See [`source_order`].
    sorted_views: FxHashMap<SourceId, Query>,
    /// The common tables for which [`Writer::has_sort`] holds.
    tables_with_sort: Vec<SourceId>,
    /// The common tables that only read a subplan, and of which each reference is a copy. SQLite
    /// would take two such copies for a self-join, and fill them before it tests a guard.
    subplan_tables: FxHashMap<SourceId, crate::routine::Callee>,
    /// The common tables that only read a subplan, copied or not.
    reader_tables: FxHashMap<SourceId, crate::routine::Callee>,
    /// The common tables that reach a volatile call.
    volatile_tables: Vec<SourceId>,
    /// The number of enclosing queries that are not items of `FROM`.
    subquery_depth: usize,
    /// The number of those that are operands of a set operation.
    set_operand_depth: usize,
    full_join_count: usize,
    aggregate_count: usize,
    /// See [`Writer::record_compared_constant`].
    compared_constants: FxHashSet<Box<str>>,
    /// The number of enclosing `OR` conditions.
    disjunction_depth: usize,
    text: String,
    bindings: Vec<Expr>,
    /// The index in `bindings` of each statement parameter that is in use.
    parameter_bindings: FxHashMap<usize, usize>,
    optional_filters: Vec<OptionalFilter>,
}

impl<'a> Writer<'a> {
    fn new(catalog: &'a Catalog, is_input: &'a dyn Fn(ColumnRef) -> bool) -> Self {
        let (tables, text, bindings, parameter_bindings) = Default::default();
        Self {
            catalog,
            is_input,
            qualifies_columns: true,
            changes_setting: false,
            is_repeating: false,
            ordered_depth: 0,
            tables,

            text,
            bindings,
            parameter_bindings,
            optional_filters: Vec::new(),
            unindexed_outputs: FxHashMap::default(),
            views: FxHashMap::default(),
            open_common_tables: Vec::new(),
            added_source_count: 0,
            sorted_tables: Vec::new(),
            transitively_sorted_tables: Vec::new(),
            sorted_views: FxHashMap::default(),
            tables_with_sort: Vec::new(),
            volatile_tables: Vec::new(),
            subplan_tables: FxHashMap::default(),
            reader_tables: FxHashMap::default(),
            subquery_depth: 0,
            set_operand_depth: 0,
            full_join_count: 0,
            aggregate_count: 0,
            compared_constants: FxHashSet::default(),
            disjunction_depth: 0,
        }
    }

    fn push(&mut self, text: &str) -> SqlResult<()> {
        self.write_fmt(format_args!("{text}"))
    }

    /// The target of `write!`.
    fn write_fmt(&mut self, arguments: fmt::Arguments) -> SqlResult<()> {
        if self.text.write_fmt(arguments).is_err() || self.text.len() > MAX_TEXT_BYTES {
            return Err(sql_error!(
                STATEMENT_TOO_COMPLEX,
                "the compiled statement exceeds {MAX_TEXT_BYTES} bytes"
            ));
        }
        Ok(())
    }

    /// Writes `items` with commas between them, and `prefix` before the first.
    fn write_list<T>(
        &mut self,
        prefix: &str,
        items: impl IntoIterator<Item = T>,
        mut write_item: impl FnMut(&mut Self, T) -> SqlResult<()>,
    ) -> SqlResult<()> {
        for (index, item) in items.into_iter().enumerate() {
            self.push(if index == 0 { prefix } else { ", " })?;
            write_item(self, item)?;
        }
        Ok(())
    }

    fn write_between(
        &mut self,
        prefix: &str,
        write: impl FnOnce(&mut Self) -> SqlResult<()>,
        suffix: &str,
    ) -> SqlResult<()> {
        self.push(prefix)?;
        write(self)?;
        self.push(suffix)
    }
}
