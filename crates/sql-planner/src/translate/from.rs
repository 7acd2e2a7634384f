//! The items of `FROM`.

use celldb_sql_binder::tree::{self, FromItem, SourceId};
use celldb_sql_catalog::Oid;
use celldb_sql_types::{SqlResult, Type};

use super::Translator;
use crate::logical::{Logical, Member, Operator, Scan};
use crate::optimize::MAX_JOIN_MEMBER_COUNT;
use crate::plan::{JoinKind, SetCall};
use crate::planner::check_height;

impl<'a> Translator<'a, '_> {
    /// Returns the cross product of `first` and `items`.
    pub(super) fn translate_from(
        &mut self,
        first: Option<Logical>,
        items: &'a [FromItem],
    ) -> SqlResult<Logical> {
        check_height(items.len())?;
        let mut inputs = Vec::from_iter(first);
        for item in items {
            if inputs.len() == MAX_JOIN_MEMBER_COUNT {
                inputs = vec![create_product(inputs)];
            }
            inputs.push(self.translate_item(item)?);
        }
        Ok(create_product(inputs))
    }

    pub(super) fn translate_item(&mut self, item: &'a FromItem) -> SqlResult<Logical> {
        let (id, (tree, columns)) = match item {
            FromItem::Table { id, table_id } => {
                return Ok(Logical::from_leaf(Operator::Scan(self.create_scan(*id, *table_id)?)));
            }
            FromItem::Join(join) => return self.translate_join(join),
            FromItem::CommonTable { id, common_table_id }
            | FromItem::WorkingTable { id, common_table_id } => {
                (id, self.read_common_table(*common_table_id)?)
            }
            FromItem::Subquery { id, query } => (id, self.translate_query(query)?),
            FromItem::Function { id, arguments, .. }
                if let Some(query) =
                    self.statement.and_then(|statement| statement.function_queries.get(id)) =>
            {
                (id, self.translate_function_query(query, arguments)?)
            }
            FromItem::Function { id, callee, arguments } => {
                let mut columns = self.create_slots(callee.result_types.iter().copied());
                let calls = vec![SetCall {
                    callee: callee.clone(),
                    arguments: self.translate_list(arguments)?,
                    columns: columns.clone(),
                }];
                let ordinality = Some(self.planner.create_slot(Type::Int8));
                columns.extend(ordinality);
                (id, (Logical::from_leaf(Operator::FunctionScan { calls, ordinality }), columns))
            }
        };
        self.define_source(*id, columns);
        Ok(tree)
    }

    pub(super) fn create_scan(&mut self, id: SourceId, table_id: Oid) -> SqlResult<Scan> {
        let (row, row_id) = self.define_row(id, self.planner.request.catalog.get_table(table_id)?);
        let scan = Scan { table_id, row, row_id };
        self.planner.scans.push(scan);
        let alias = self.statement.and_then(|statement| statement.aliases.get(&id));
        self.planner.aliases.extend(alias.map(|alias| (row_id, alias.clone())));
        Ok(scan)
    }

    fn translate_join(&mut self, join: &'a tree::Join) -> SqlResult<Logical> {
        // This is how the binder attaches the policies of a table.
        if let (tree::JoinKind::Inner, FromItem::Subquery { query, .. }) = (join.kind, &join.right)
            && query.common_tables.is_empty()
            && query.as_select() == Some(&tree::Select::default())
        {
            let mut tree = self.translate_item(&join.left)?;
            tree.add_filter(self.translate_conditions(&join.condition)?);
            return Ok(tree);
        }
        let (left, right) = (self.translate_item(&join.left)?, self.translate_item(&join.right)?);
        let conditions = self.translate_conditions(&join.condition)?;
        Ok(match join.kind {
            tree::JoinKind::Inner => {
                Logical::from_join(left, right, Member { kind: JoinKind::Inner, conditions })
            }
            tree::JoinKind::Left => {
                Logical::from_join(left, right, Member { kind: JoinKind::Left, conditions })
            }
            tree::JoinKind::Right => {
                Logical::from_join(right, left, Member { kind: JoinKind::Left, conditions })
            }
            tree::JoinKind::Full => {
                Logical { operator: Operator::FullJoin(conditions), inputs: vec![left, right] }
            }
        })
    }
}

fn create_product(mut inputs: Vec<Logical>) -> Logical {
    if inputs.len() <= 1 {
        return inputs.pop().unwrap_or_else(Logical::create_single_row);
    }
    Logical {
        operator: Operator::Join {
            members: vec![Member::INNER; inputs.len()],
            conditions: Vec::new(),
        },
        inputs,
    }
}
