//! `SELECT DISTINCT` in the recursive term of `UNION ALL`.
//!
//! PostgreSQL applies it to the rows of one iteration. SQLite runs the term for one row at a time,
//! so the table becomes a `UNION` with two more columns: the iteration, and a number that keeps the
//! initial rows apart.

use celldb_sql_types::{SqlResult, Type};

use super::Binder;
use super::rewrite::create_window_call;
use crate::ResultColumn;
use crate::tree::{Expr, Field, FromItem, Query, QueryBody, Select, SourceId};

impl Binder<'_> {
    /// `query` defines the common table `table_id`.
    pub(super) fn rewrite_recursive_distinct(
        &mut self,
        query: &mut Query,
        table_id: SourceId,
    ) -> SqlResult<()> {
        let column_count = query.columns.len();
        let QueryBody::SetOperation { is_all: is_all @ true, operands, .. } = &mut query.body
        else {
            return Ok(());
        };
        let [initial_terms @ .., term] = &mut operands[..] else { return Ok(()) };
        let source = term.get_leaves().find_map(|item| match item {
            FromItem::CommonTable { id, common_table_id } if *common_table_id == table_id => {
                Some(*id)
            }
            _ => None,
        });
        let (Some(source), QueryBody::Select(select)) = (source, &mut term.body) else {
            return Ok(());
        };
        if !std::mem::take(&mut select.is_distinct) {
            return Ok(());
        }
        let iteration = Expr::from_column(source, Field::Output(column_count), Type::Int8, false);
        select.outputs.extend([
            self.apply_operator("+", vec![iteration, Expr::from_integer(1)])?,
            Expr::from_integer(0),
        ]);
        let added_columns = [(); 2].map(|()| ResultColumn::from_type("", Type::Int8));
        term.columns.extend(added_columns.clone());
        for (index, initial_term) in (0..).zip(initial_terms) {
            let mut select = Select::from_subquery(self.allocate_source_id(), initial_term.clone());
            // Rows of different initial terms must differ, but continue in the same iteration.
            let row_number = create_window_call("row_number", Vec::new(), Vec::new());
            let number =
                self.apply_operator("+", vec![row_number, Expr::from_integer(index << 40)])?;
            select.outputs.extend([Expr::from_integer(0), number]);
            *initial_term = Query::from_select(select);
        }
        *is_all = false;
        query.columns.extend(added_columns);
        Ok(())
    }
}
