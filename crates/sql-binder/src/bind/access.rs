//! The privileges that a statement needs.
//!
//! A plan belongs to one catalog and one role, so they are checked while binding. As in PostgreSQL,
//! a statement that lacks one can be prepared, so the error is kept in [`Findings::denial`].
//!
//! [`Findings::denial`]: super::Findings::denial

use std::collections::{BTreeMap, BTreeSet};

use celldb_sql_catalog::{Catalog, ColumnId, Object, Oid, Table, View};
use celldb_sql_parser::ast::{Privileges, QualifiedName, SecurityOption};
use celldb_sql_types::{SqlError, SqlResult};

use super::Binder;
use crate::tree::{
    Action, ColumnRef, Expr, Field, FromItem, MergeAction, Modification, Query, Select, SetClause,
    SourceId,
};

pub(super) struct AccessState {
    /// A statement that may be restricted is being bound, as opposed to a new definition.
    pub is_enabled: bool,
    /// The role whose privileges and policies apply to the relations of the text that is being bound.
    /// `None` if they are exempt.
    pub role_id: Option<Oid>,
    /// DDL binds such an expression again with casts of its own, so it checks the user's names itself.
    pub is_table_expression: bool,
    /// The role that reads each `FROM` item that is a relation, and that relation.
    readers: BTreeMap<SourceId, (Oid, Oid)>,
    /// The tables whose policies are being bound, each with its source in the policy.
    pub policy_tables: Vec<(Oid, SourceId)>,
    /// The indexes of the columns for which the last bound `INSERT` lists values.
    pub inserted_columns: BTreeSet<usize>,
}

impl AccessState {
    pub fn new(catalog: &Catalog) -> Self {
        let role_id = (!catalog.has_table_exemption()).then_some(catalog.get_role_id());
        let (readers, policy_tables, inserted_columns) = Default::default();
        Self {
            is_enabled: false,
            role_id,
            is_table_expression: false,
            readers,
            policy_tables,
            inserted_columns,
        }
    }
}

/// The columns that some expressions read, each with its source.
#[derive(Default)]
pub(super) struct ColumnReads(pub Vec<ColumnRef>);

impl ColumnReads {
    fn add_node(&mut self, node: &Expr) {
        self.0.extend(node.as_column());
    }

    pub fn add_exprs<'e>(&mut self, exprs: impl IntoIterator<Item = &'e Expr>) {
        exprs.into_iter().for_each(|expr| expr.visit(&mut |node| self.add_node(node)));
    }

    fn add_set_clause(&mut self, set: &SetClause) {
        self.0.extend(&set.explicit_reads);
    }

    /// Returns the columns of the relation `object` that are read through `sources`.
    fn list_column_ids(&self, sources: &[SourceId], object: Option<&Object>) -> Vec<ColumnId> {
        let find_id = |column: &ColumnRef| match (column.field, object?) {
            (Field::Table { id, .. }, _) => Some(id),
            // `ctid` shows the value of an integer primary key.
            (Field::Rowid, Object::Table(table)) => table.rowid_column_id,
            (Field::Output(index), Object::View(view)) if index >= view.columns.len() => None,
            (Field::Output(index), _) => ColumnId::try_from(index + 1).ok(),
            _ => None,
        };
        let columns = self.0.iter().filter(|column| sources.contains(&column.source));
        BTreeSet::from_iter(columns.filter_map(find_id)).into_iter().collect()
    }
}

impl Binder<'_> {
    pub(super) fn deny_statement(&mut self, error: SqlError) {
        self.findings.denial.get_or_insert(error);
    }

    fn find_checked_role(&self) -> Option<Oid> {
        self.access.role_id.filter(|_| self.access.is_enabled)
    }

    /// Runs `bind` with the privileges and the policies of `role_id`.
    pub(super) fn bind_as_role<T>(&mut self, role_id: Oid, bind: impl FnOnce(&mut Self) -> T) -> T {
        let outer_id = self.access.role_id.replace(role_id);
        let result = bind(self);
        self.access.role_id = outer_id;
        result
    }

    /// Binds the query of `view` through `bind`.
    pub(super) fn bind_view_access(
        &mut self,
        view: &View,
        bind: impl FnOnce(&mut Self) -> SqlResult<Query>,
    ) -> SqlResult<Query> {
        let catalog = self.catalog;
        let role_id = match catalog.has_security_option(view.id, SecurityOption::Invoker) {
            true => catalog.get_role_id(),
            false => catalog.get_owner_id(view.id),
        };
        let query = self.bind_as_role(role_id, bind)?;
        if !self.access.is_enabled || !catalog.has_security_option(view.id, SecurityOption::Barrier)
        {
            return Ok(query);
        }
        // The planner moves no condition below an offset.
        self.findings.hides_rows = true;
        let columns = query.columns.clone();
        let select = Select::from_subquery(self.allocate_source_id(), query);
        Ok(Query {
            columns,
            ..Query::from_select(Select { offset: Some(Expr::from_integer(0)), ..select })
        })
    }

    /// Fails unless the current role may refer to `object_id` by its name.
    pub(super) fn check_name_use(&self, object_id: Oid) -> SqlResult<()> {
        if self.is_printing || self.access.role_id.is_none() {
            return Ok(());
        }
        self.catalog.check_schema_usage(object_id)
    }

    /// Returns whether the current role has written the text, so that it needs `USAGE` on the
    /// schemas of the types and the `regclass` literals in it.
    pub(super) fn checks_qualifiers(&self) -> bool {
        self.access.role_id.is_some()
            && !(self.is_printing
                || self.access.is_table_expression
                || self.is_binding_stored_text())
    }

    /// Fails unless the current role may name the type `name`. The server's own casts have no position.
    pub(super) fn check_type_name(&self, name: &QualifiedName) -> SqlResult<()> {
        let is_new = name.position.0 > 0 && !self.bindings.types.contains_key(&name.position.0);
        if is_new && self.checks_qualifiers() { self.catalog.check_qualifier(name) } else { Ok(()) }
    }

    /// Even in a view, the current role must have `EXECUTE`.
    pub(super) fn require_execution(&mut self, function_id: Oid) {
        if self.access.is_enabled
            && let Err(error) = self.catalog.check_privilege(function_id, Privileges::EXECUTE)
        {
            self.deny_statement(error);
        }
    }

    pub(super) fn record_relation_source(&mut self, source: SourceId, relation_id: Oid) {
        let is_policy_row = self.access.policy_tables.contains(&(relation_id, source));
        if let Some(role_id) = self.find_checked_role().filter(|_| !is_policy_row) {
            self.access.readers.insert(source, (role_id, relation_id));
        }
    }

    /// Requires `privilege` on `column_ids`, or on any column if there are none.
    fn require_privilege(
        &mut self,
        (role_id, relation_id): (Oid, Oid),
        privilege: Privileges,
        column_ids: &[ColumnId],
    ) {
        if !self.catalog.has_column_privilege(role_id, relation_id, privilege, column_ids) {
            self.deny_statement(self.catalog.create_privilege_error(relation_id));
        }
    }

    /// Checks the reads of the relations in the `FROM` of `select`, and adds their policies.
    pub(super) fn restrict_select(&mut self, select: &mut Select) -> SqlResult<()> {
        if self.access.readers.is_empty() {
            return Ok(());
        }
        let is_limited =
            |(_, (role_id, id))| !self.catalog.has_privilege(role_id, id, Privileges::SELECT);
        let (mut reads, leaves) =
            (ColumnReads::default(), select.from.iter().flat_map(FromItem::get_leaves));
        if leaves.filter_map(|item| self.find_reader(item)).any(is_limited) {
            select.visit(&mut |node| reads.add_node(node));
        }
        select.from.iter_mut().try_for_each(|item| self.restrict_item(item, &reads))
    }

    fn restrict_item(&mut self, item: &mut FromItem, reads: &ColumnReads) -> SqlResult<()> {
        if let FromItem::Join(join) = item {
            self.restrict_item(&mut join.left, reads)?;
            return self.restrict_item(&mut join.right, reads);
        }
        let Some((source, reader)) = self.find_reader(item) else { return Ok(()) };
        let column_ids = reads.list_column_ids(&[source], self.catalog.get_object(reader.1));
        self.require_privilege(reader, Privileges::SELECT, &column_ids);
        self.filter_item(item, source, reader, Privileges::SELECT)
    }

    pub(super) fn find_reader(&self, item: &FromItem) -> Option<(SourceId, (Oid, Oid))> {
        let source = item.get_id()?;
        Some((source, *self.access.readers.get(&source)?))
    }

    /// Follows the row lock on `item`, which needs the privilege and the policies of an update.
    pub(super) fn restrict_locked_item(&mut self, item: &mut FromItem) -> SqlResult<()> {
        let Some((source, reader)) = self.find_reader(item) else { return Ok(()) };
        self.require_privilege(reader, Privileges::UPDATE, &[]);
        self.filter_item(item, source, reader, Privileges::UPDATE)
    }

    /// Checks the privileges of `modification`, and adds the policies of its tables.
    pub(super) fn restrict_modification(
        &mut self,
        modification: &mut Modification,
    ) -> SqlResult<()> {
        let inserted_columns = std::mem::take(&mut self.access.inserted_columns);
        let Some(role_id) = self.find_checked_role() else { return Ok(()) };
        let (catalog, reads) = (self.catalog, collect_reads(modification));
        let (table, writer) =
            (catalog.get_table(modification.table_id)?, (role_id, modification.table_id));
        let sources = [SourceId::TARGET, SourceId::EXCLUDED];
        let read_ids = reads.list_column_ids(&sources, catalog.get_object(table.id));
        let reads_target = reads.0.iter().any(|column| sources.contains(&column.source));
        if reads_target {
            self.require_privilege(writer, Privileges::SELECT, &read_ids);
        }
        let (sets, mut inserts, mut deletes) = (&mut Vec::new(), false, false);
        let joined_items = match &mut modification.action {
            Action::Insert { on_conflict, .. } => {
                inserts = true;
                let update = on_conflict.as_ref().and_then(|clause| clause.update.as_ref());
                sets.extend(update.map(|update| &update.set));
                &mut [][..]
            }
            Action::Update { search, set } => {
                sets.push(set);
                &mut search.joined[..]
            }
            Action::Delete { search } => {
                deletes = true;
                &mut search.joined[..]
            }
            Action::Merge { source, clauses, .. } => {
                for clause in &*clauses {
                    match &clause.action {
                        MergeAction::Insert(_) => inserts = true,
                        MergeAction::Update(set) => sets.push(set),
                        MergeAction::Delete => deletes = true,
                        MergeAction::Nothing => {}
                    }
                }
                // The row count of even `DO NOTHING` depends on the target.
                self.require_privilege(writer, Privileges::SELECT, &read_ids);
                std::slice::from_mut(source)
            }
        };
        if inserts {
            self.require_privilege(writer, Privileges::INSERT, &list_ids(table, inserted_columns));
        }
        for set in sets {
            let indexes = set.assignments.iter().map(|assignment| assignment.column_index);
            self.require_privilege(writer, Privileges::UPDATE, &list_ids(table, indexes));
        }
        if deletes {
            self.require_privilege(writer, Privileges::DELETE, &[]);
        }
        joined_items.iter_mut().try_for_each(|item| self.restrict_item(item, &reads))?;
        self.add_write_policies(modification, role_id, reads_target)
    }
}

fn list_ids(table: &Table, indexes: impl IntoIterator<Item = usize>) -> Vec<ColumnId> {
    indexes.into_iter().map(|index| table.columns[index].id).collect()
}

/// Omits the rules of the table, whose reads need no privilege, and the filter of `COPY`.
fn collect_reads(modification: &Modification) -> ColumnReads {
    let mut reads = ColumnReads::default();
    reads.add_exprs(&modification.returning);
    match &modification.action {
        Action::Insert { on_conflict: None, .. } => {}
        Action::Insert { on_conflict: Some(clause), .. } => {
            let is_arbiter = |id| clause.arbiters.iter().any(|arbiter| arbiter.index_id == id);
            let indexes = modification.rules.unique_keys.iter();
            for index in indexes.filter(|index| clause.has_target && is_arbiter(index.index_id)) {
                reads.add_exprs(&index.keys);
            }
            if let Some(update) = &clause.update {
                reads.add_set_clause(&update.set);
                reads.add_exprs(&update.filter);
            }
        }
        Action::Update { search, .. } | Action::Delete { search } => {
            if let Action::Update { set, .. } = &modification.action {
                reads.add_set_clause(set);
            }
            reads.add_exprs(&search.filter);
            search.joined.iter().for_each(|item| item.visit(&mut |node| reads.add_node(node)));
        }
        Action::Merge { source, condition, clauses } => {
            source.visit(&mut |node| reads.add_node(node));
            reads.add_exprs([condition]);
            for clause in clauses {
                reads.add_exprs(&clause.condition);
                match &clause.action {
                    MergeAction::Insert(values) => reads.add_exprs(values),
                    MergeAction::Update(set) => reads.add_set_clause(set),
                    MergeAction::Delete | MergeAction::Nothing => {}
                }
            }
        }
    }
    reads
}
