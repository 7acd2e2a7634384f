//! A volatile subquery that reads only the rows of enclosing queries runs once for each start of its
//! `SELECT`, and not for each row of that. Its result is kept in a common table.

use celldb_sql_types::Volatility;

use super::Translator;
use crate::logical::{Logical, Operator, StoredQuery, Subquery};
use crate::plan::{Scalar, ScalarKind, SubplanKind};

impl Translator<'_, '_> {
    /// Returns the expression that replaces `call`, which calls a subplan.
    pub(super) fn store_outer_subquery(&mut self, mut call: Scalar) -> Scalar {
        let (planner, data_type) = (&mut *self.planner, call.data_type);
        let Some(scope) =
            self.select_scope.as_mut().filter(|scope| scope.level == self.closures.len())
        else {
            return call;
        };
        let is_local = |slot| slot >= scope.first_slot && !self.parameter_slots.contains(&slot);
        if !call.is_volatile() || !call.reads_slot(|_| true) || call.reads_slot(is_local) {
            return call;
        }
        call.visit_operands_mut(&mut |argument| {
            let parameter = planner.create_slot(argument.data_type);
            scope
                .bindings
                .push((parameter, std::mem::replace(argument, planner.read_slot(parameter))));
        });
        let [value, column] = [(); 2].map(|()| planner.create_slot(data_type));
        let mut root = Logical::create_single_row();
        root.add_projection(vec![(value, call)]);
        let index = planner.stored_queries.len();
        let name = "subquery".to_owned();
        planner.stored_queries.push(Some(StoredQuery { name, root, columns: vec![value] }));
        scope.indexes.push(index);
        let scan = Operator::CommonTableScan { index, columns: vec![column], is_correlated: true };
        planner.subqueries.push(Some(Subquery {
            parameters: Vec::new(),
            root: Logical::from_leaf(scan),
            kind: SubplanKind::Value(column),
            is_correlated: true,
            has_effects: true,
            is_shared: false,
            is_recheck: self.recheck_level.is_some(),
        }));
        let (index, volatility) = (planner.subqueries.len() - 1, Volatility::Volatile);
        Scalar { kind: ScalarKind::Subplan { index, arguments: Vec::new(), volatility }, data_type }
    }
}
