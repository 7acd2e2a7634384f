//! Adds the policies of row security to a statement.
//!
//! POLICY-1: no expression of a statement is evaluated for a row that a policy hides, apart from the
//! comparisons with which an index is searched. The whole filter is therefore the argument of one
//! [`POLICY_FILTER`] call, which no rewrite takes apart, and which a scan tests first.

use celldb_sql_catalog::{Oid, Policy, PolicyMode, StoredQuery};
use celldb_sql_parser::ast::{JoinKind, Privileges, TriggerOperation};
use celldb_sql_types::{SqlError, SqlResult, Type, Value, sql_error};

use super::Binder;
use super::call::create_internal_call;
use crate::routine::access::{POLICY_CHECK, POLICY_FILTER};
use crate::tree::{
    Action, Expr, ExprKind, Field, FromItem, Join, MergeAction, Modification, Query, QueryBody,
    Select, SourceId,
};

/// The row for which policies are bound, and the role to which they apply.
#[derive(Clone, Copy)]
struct Subject {
    role_id: Oid,
    table_id: Oid,
    source: SourceId,
}

/// Which condition of each policy is meant.
#[derive(Clone, Copy, PartialEq, Eq)]
enum PolicyClause {
    Using,
    /// `WITH CHECK`, or else `USING`.
    Check,
}

fn create_bool(value: bool) -> Expr {
    Expr::from_constant(Value::Bool(value), Type::Bool)
}

fn is_true(condition: &Expr) -> bool {
    condition.as_constant() == Some(&Value::Bool(true))
}

/// Returns a condition that evaluates `second` only if `first` is true.
fn create_sequence(first: Expr, second: Expr) -> Expr {
    let (branches, otherwise) = (vec![(first, second)], Box::new(create_bool(false)));
    Expr::from_condition(ExprKind::Case { operand: None, branches, otherwise })
}

impl Binder<'_> {
    /// Returns whether policies must be added. With `row_security` off, they are an error instead.
    fn should_add_policies(&mut self, role_id: Oid, table_id: Oid) -> SqlResult<bool> {
        let catalog = self.catalog;
        if !catalog.is_row_security_active(role_id, table_id) {
            return Ok(false);
        }
        let name = &catalog.get_table(table_id)?.name;
        match catalog.get_policy_mode() {
            PolicyMode::Apply => {}
            PolicyMode::Bypass => return Ok(false),
            PolicyMode::Refuse => {
                self.deny_statement(sql_error!(
                    INSUFFICIENT_PRIVILEGE,
                    "query would be affected by row-level security policy for table \"{name}\""
                ));
                return Ok(false);
            }
        }
        self.findings.hides_rows = true;
        Ok(true)
    }

    fn bind_policy_condition(&mut self, stored: &StoredQuery, subject: Subject) -> SqlResult<Expr> {
        // The table is the first source of the stored query.
        let own_source = self.next_source_id;
        self.access.policy_tables.push((subject.table_id, own_source));
        let query = self.bind_as_role(subject.role_id, |binder| {
            binder
                .bind_definition(&stored.bindings, |binder| binder.bind_typed_query(&stored.query))
        });
        self.access.policy_tables.pop();
        let QueryBody::Select(select) = query?.body else {
            return Err(SqlError::internal("a policy is not stored as SELECT"));
        };
        match (select.filter, &select.from[..]) {
            (Some(condition), [item]) if item.get_id() == Some(own_source) => {
                Ok(condition.replace_source(own_source, subject.source))
            }
            _ => Err(SqlError::internal("a policy is not stored as a filter of its table")),
        }
    }

    /// Returns the disjunction of the permissive policies, and then each restrictive one with its name.
    fn bind_policies(
        &mut self,
        subject: Subject,
        command: Privileges,
        clause: PolicyClause,
    ) -> SqlResult<Vec<(Option<String>, Expr)>> {
        let (mut alternatives, mut conditions) = (Vec::new(), Vec::new());
        for policy in
            self.catalog.list_applicable_policies(subject.role_id, subject.table_id, command)
        {
            let Policy { name, filter, check, is_permissive, .. } = policy;
            let stored =
                check.as_ref().filter(|_| clause == PolicyClause::Check).or(filter.as_ref());
            let Some(stored) = stored else { continue };
            // As in PostgreSQL, a policy can read its table if those for the read have no subquery.
            if self.access.policy_tables.iter().any(|&(id, _)| id == subject.table_id)
                && stored.bindings.ranges.len() > 1
            {
                return Err(sql_error!(
                    INVALID_OBJECT_DEFINITION,
                    "infinite recursion detected in policy for relation \"{}\"",
                    self.catalog.get_table(subject.table_id)?.name
                ));
            }
            let condition = self.bind_policy_condition(stored, subject)?;
            match is_permissive {
                true => alternatives.push(condition),
                false => conditions.push((Some(name.clone()), condition)),
            }
        }
        let permission = match alternatives.len() {
            0 => return Ok(vec![(None, create_bool(false))]),
            1 => alternatives.swap_remove(0),
            _ => Expr::from_condition(ExprKind::Or(alternatives)),
        };
        conditions.insert(0, (None, permission));
        conditions.retain(|(_, condition)| !is_true(condition));
        Ok(conditions)
    }

    /// Returns the conditions that hide the rows for which the policies of `commands` fail.
    fn bind_policy_filter(
        &mut self,
        subject: Subject,
        commands: &[Privileges],
    ) -> SqlResult<Vec<Expr>> {
        let mut conditions = Vec::new();
        for &command in commands {
            for (_, condition) in self.bind_policies(subject, command, PolicyClause::Using)? {
                if !conditions.contains(&condition) {
                    conditions.push(condition);
                }
            }
        }
        let Some(condition) = Expr::from_conjuncts(conditions) else { return Ok(Vec::new()) };
        // The row id ties the call to the scan, even if the condition reads no column.
        let rowid = Expr::from_column(subject.source, Field::Rowid, Type::Int8, false);
        let mut filter =
            vec![create_internal_call(&POLICY_FILTER, vec![condition.clone(), rowid], Type::Bool)];
        // The planner can search an index with these copies.
        for term in condition.get_conjuncts() {
            let is_opaque = matches!(term.kind, ExprKind::Call { .. } | ExprKind::Exists(_));
            if !is_opaque && !term.is_volatile() {
                filter.push(self.copy_expr(term)?);
            }
        }
        Ok(filter)
    }

    /// Returns the calls that fail unless a row passes the policies of `command`.
    fn bind_policy_checks(
        &mut self,
        subject: Subject,
        command: Privileges,
        clause: PolicyClause,
        (row_kind, condition_kind): (&str, &str),
    ) -> SqlResult<Vec<Expr>> {
        let table_name = &self.catalog.get_table(subject.table_id)?.name;
        let create_check = |(name, condition): (Option<String>, Expr)| {
            let name = name.map(|name| format!(" \"{name}\"")).unwrap_or_default();
            let message = format!(
                "{row_kind} row violates row-level security policy{name}{condition_kind} for table \"{table_name}\""
            );
            let message = Expr::from_constant(Value::Text(message), Type::Text);
            create_internal_call(&POLICY_CHECK, vec![condition, message], Type::Bool)
        };
        Ok(self.bind_policies(subject, command, clause)?.into_iter().map(create_check).collect())
    }

    /// Joins `item`, if it is a table with policies for `command`, to a row without columns. Every
    /// consumer of the tree then sees the filter as an ordinary join condition.
    pub(super) fn filter_item(
        &mut self,
        item: &mut FromItem,
        source: SourceId,
        (role_id, table_id): (Oid, Oid),
        command: Privileges,
    ) -> SqlResult<()> {
        if !self.should_add_policies(role_id, table_id)? {
            return Ok(());
        }
        let filter = self.bind_policy_filter(Subject { role_id, table_id, source }, &[command])?;
        if let condition @ Some(_) = Expr::from_conjuncts(filter) {
            let query = Box::new(Query::from_select(Select::default()));
            let right = FromItem::Subquery { id: self.allocate_source_id(), query };
            let join = Join { kind: JoinKind::Inner, left: item.clone(), right, condition };
            *item = FromItem::Join(Box::new(join));
        }
        Ok(())
    }

    /// Adds the policies of the target. Those for `SELECT` apply too if `reads_target`.
    pub(super) fn add_write_policies(
        &mut self,
        modification: &mut Modification,
        role_id: Oid,
        reads_target: bool,
    ) -> SqlResult<()> {
        use PolicyClause::{Check, Using};
        use Privileges as Command;
        const NEW_ROW: (&str, &str) = ("new", "");
        let Modification { table_id, action, rules, .. } = modification;
        if !self.should_add_policies(role_id, *table_id)? {
            return Ok(());
        }
        let subject = Subject { role_id, table_id: *table_id, source: SourceId::TARGET };
        let list_commands = |command| {
            Vec::from_iter([command].into_iter().chain(reads_target.then_some(Command::SELECT)))
        };
        let mut add_new_row_checks = |binder: &mut Self, command, operation, is_read: bool| {
            let mut checks = binder.bind_policy_checks(subject, command, Check, NEW_ROW)?;
            if is_read {
                checks.extend(binder.bind_policy_checks(
                    subject,
                    Command::SELECT,
                    Using,
                    NEW_ROW,
                )?);
            }
            rules.policy_checks.extend(checks.into_iter().map(|check| (operation, check)));
            SqlResult::Ok(())
        };
        let is_update = matches!(action, Action::Update { .. });
        match action {
            Action::Insert { on_conflict, .. } => {
                let operation = Some(TriggerOperation::Insert);
                add_new_row_checks(self, Command::INSERT, operation, reads_target)?;
                let Some(update) = on_conflict.as_mut().and_then(|clause| clause.update.as_mut())
                else {
                    return Ok(());
                };
                let operation = Some(TriggerOperation::Update);
                add_new_row_checks(self, Command::UPDATE, operation, reads_target)?;
                // Unlike in PostgreSQL, the check precedes the filter, which must not see a hidden row.
                for command in list_commands(Command::UPDATE) {
                    let kinds = ("new", " (USING expression)");
                    for check in self.bind_policy_checks(subject, command, Using, kinds)? {
                        let filter = update.filter.take().unwrap_or_else(|| create_bool(true));
                        update.filter = Some(create_sequence(check, filter));
                    }
                }
            }
            Action::Update { search, .. } | Action::Delete { search } => {
                let command = if is_update { Command::UPDATE } else { Command::DELETE };
                let mut filter = self.bind_policy_filter(subject, &list_commands(command))?;
                filter.extend(search.filter.take());
                search.filter = Expr::from_conjuncts(filter);
                if is_update {
                    add_new_row_checks(self, command, None, reads_target)?;
                }
            }
            Action::Merge { condition, clauses, .. } => {
                let mut filter = self.bind_policy_filter(subject, &[Command::SELECT])?;
                filter.push(condition.take());
                *condition = Expr::from_conjuncts(filter).unwrap_or_else(|| create_bool(true));
                let mut checked_commands = Vec::new();
                for clause in clauses {
                    let (command, operation) = match clause.action {
                        MergeAction::Nothing => continue,
                        MergeAction::Insert(_) => (Command::INSERT, TriggerOperation::Insert),
                        MergeAction::Update(_) => (Command::UPDATE, TriggerOperation::Update),
                        MergeAction::Delete => (Command::DELETE, TriggerOperation::Delete),
                    };
                    if command != Command::DELETE && !checked_commands.contains(&command) {
                        checked_commands.push(command);
                        add_new_row_checks(self, command, Some(operation), clause.is_matched)?;
                    }
                    if clause.is_matched {
                        let kinds = ("target", " (USING expression)");
                        for check in self.bind_policy_checks(subject, command, Using, kinds)? {
                            let test = clause.condition.take().unwrap_or_else(|| create_bool(true));
                            clause.condition = Some(create_sequence(test, check));
                        }
                    }
                }
            }
        }
        Ok(())
    }
}
