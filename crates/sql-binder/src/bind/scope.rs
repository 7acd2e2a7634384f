//! The names that an expression can see, and their resolution.

use std::sync::Arc;

use celldb_sql_catalog::{
    Catalog, ColumnId, Function, Oid, Table, ValueType, get_row_type_oid, get_row_type_owner,
};
use celldb_sql_parser::ast::procedural::NamePriority;
use celldb_sql_parser::ast::{self, Position, QualifiedName};
use celldb_sql_types::{SqlError, SqlResult, Type, Value, sql_error};

use super::call::{create_record, find_built_in_signature};
use super::lookup::list_relations_without_column;
use super::variable::Referent;
use super::{Binder, NameUse, ReferenceKind, row_identifier};
use crate::system_catalog;
use crate::tree::{Expr, ExprKind, Field, SourceId};

const SYSTEM_COLUMNS: [&str; 6] = ["ctid", "xmin", "xmax", "cmin", "cmax", "tableoid"];

/// The part of a statement that an expression is in, which decides what it may contain.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Clause {
    /// The select list, `ORDER BY` and `DISTINCT ON`.
    Projection,
    Where,
    JoinCondition,
    FromFunction,
    GroupBy,
    Having,
    Limit,
    Offset,
    Values,
    Update,
    Returning,
    InsertReturning,
    CopyFilter,
    /// A check constraint or an index predicate.
    Check,
    IndexExpression,
    /// Any other expression in the definition of a table.
    Definition,
}

impl Clause {
    pub(super) fn get_name(self) -> &'static str {
        match self {
            Self::Projection => "SELECT",
            Self::Where => "WHERE",
            Self::JoinCondition => "JOIN conditions",
            Self::FromFunction => "functions in FROM",
            Self::GroupBy => "GROUP BY",
            Self::Having => "HAVING",
            Self::Limit => "LIMIT",
            Self::Offset => "OFFSET",
            Self::Values => "VALUES",
            Self::Update => "UPDATE",
            Self::Returning | Self::InsertReturning => "RETURNING",
            Self::CopyFilter => "COPY FROM WHERE conditions",
            Self::Check => "check constraints or index predicates",
            Self::IndexExpression => "index expressions",
            Self::Definition => "the definition of a table",
        }
    }

    pub(super) fn forbids_subqueries(self) -> bool {
        matches!(self, Self::CopyFilter | Self::Check | Self::IndexExpression | Self::Definition)
    }
}

/// The state of one query level.
pub(super) struct Scope {
    /// One for each `FROM` item that is visible.
    pub namespaces: Vec<Namespace>,
    /// All sources of this level, visible or not.
    pub source_ids: Vec<SourceId>,
    pub clause: Clause,
    pub windows: Vec<(String, ast::Window)>,
    /// Present if the names of this level are the variables of a function.
    pub variable_priority: Option<NamePriority>,
    /// The distinct whole-row references to the tables of this level, if it `has_grouping_sets`.
    pub whole_rows: Vec<(SourceId, Expr)>,
    pub has_grouping_sets: bool,
}

/// The names that one `FROM` item, which may be a join, provides.
#[derive(Clone, Default)]
pub(super) struct Namespace {
    pub ranges: Vec<Range>,
    /// What an unqualified name or `*` can refer to.
    pub columns: Vec<NamedColumn>,
}

/// A table, subquery or function in `FROM`.
#[derive(Clone)]
pub(super) struct Range {
    pub name: String,
    pub source: SourceId,
    pub kind: RangeKind,
    pub columns: Vec<NamedColumn>,
    /// The fields of the whole row, if an alias or a definition's bindings have renamed or hidden
    /// some of them in `columns`.
    pub row_fields: Option<Vec<NamedColumn>>,
    /// The table or view whose columns the whole row starts with.
    pub relation_id: Option<Oid>,
    /// `None` if the type of the whole row is `record`.
    pub row_type_oid: Option<Oid>,
    /// The range is on the nullable side of an outer join.
    pub is_nullable: bool,
    /// `None` if no name can precede the name of the range.
    pub qualifier: Option<Qualifier>,
}

/// What `qualifier` stands for in `qualifier.range.column`.
#[derive(Clone, PartialEq, Eq)]
pub(super) enum Qualifier {
    /// The schema of this relation, which the statement names without an alias.
    Schema(Oid),
    /// The function or the block that declares a row variable.
    Label(Arc<str>),
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum RangeKind {
    Table(Oid),
    /// A subquery or a view.
    Subquery,
    /// A function with one column, for which the name of the range also stands.
    ScalarFunction,
    /// A system relation or a sequence.
    Computed(Oid),
    /// A common table or a function with several columns.
    Derived,
    /// A row variable of a function, with the parameter that says whether it is null.
    Variable(usize),
    /// The scalar variables of a function or of a block with a label.
    Label,
}

#[derive(Clone, Debug)]
pub(super) struct NamedColumn {
    pub name: String,
    pub expr: Expr,
    /// The table column whose values these are.
    pub origin: Option<(Oid, ColumnId)>,
}

impl NamedColumn {
    /// Returns a placeholder for a column that a stored definition knows, but its table has lost.
    pub fn from_dropped(origin: (Oid, ColumnId)) -> Self {
        Self {
            name: String::new(),
            expr: Expr::from_constant(Value::Null, Type::Unknown),
            origin: Some(origin),
        }
    }

    pub fn is_dropped(&self) -> bool {
        self.origin.is_some() && self.expr.data_type == Type::Unknown
    }
}

impl Range {
    pub fn from_table(table: &Table, alias: Option<&str>, source: SourceId) -> Self {
        let columns = table.columns.iter().enumerate().map(|(index, column)| NamedColumn {
            name: column.name.clone(),
            expr: Expr::from_table_column(source, table, index),
            origin: Some((table.id, column.id)),
        });
        let (name, kind) = (alias.unwrap_or(&table.name).to_owned(), RangeKind::Table(table.id));
        Self {
            name,
            source,
            kind,
            columns: columns.collect(),
            row_fields: None,
            relation_id: Some(table.id),
            row_type_oid: Some(get_row_type_oid(table.id)),
            is_nullable: false,
            qualifier: alias.is_none().then_some(Qualifier::Schema(table.id)),
        }
    }

    /// Changes what the text can name. A row type keeps its fields, as in PostgreSQL.
    pub fn replace_columns(&mut self, columns: Vec<NamedColumn>) {
        let keeps_fields = self.row_type_oid.is_some()
            || matches!(self.kind, RangeKind::Computed(_))
            || columns.len() != self.columns.len()
            || columns.iter().any(NamedColumn::is_dropped);
        let old_columns = std::mem::replace(&mut self.columns, columns);
        self.row_fields = keeps_fields.then_some(old_columns);
    }

    pub fn get_row_fields(&self) -> &[NamedColumn] {
        self.row_fields.as_ref().unwrap_or(&self.columns)
    }

    /// Returns the relation of a range that is no `FROM` item.
    fn find_row_relation(&self) -> Option<Oid> {
        let is_row =
            matches!(self.kind, RangeKind::Variable(_)) || self.source < SourceId::FIRST_ALLOCATED;
        self.relation_id.filter(|_| is_row)
    }

    pub fn find_unaliased_relation(&self) -> Option<Oid> {
        match self.qualifier {
            Some(Qualifier::Schema(id)) => Some(id),
            _ => None,
        }
    }

    pub fn get_rowid(&self) -> Expr {
        Expr::from_column(self.source, Field::Rowid, Type::Int8, self.is_nullable)
    }
}

impl From<Range> for Namespace {
    fn from(range: Range) -> Self {
        Self { columns: range.columns.clone(), ranges: vec![range] }
    }
}

impl Namespace {
    pub fn mark_nullable(&mut self) {
        fn mark_columns(expr: &mut Expr) {
            if let ExprKind::Column(column) = &mut expr.kind {
                column.is_nullable = true;
            }
            expr.get_operands_mut().into_iter().for_each(mark_columns);
        }
        self.ranges.iter_mut().for_each(|range| range.is_nullable = true);
        let range_columns = self.ranges.iter_mut().flat_map(|range| {
            range.columns.iter_mut().chain(range.row_fields.iter_mut().flatten())
        });
        range_columns.chain(&mut self.columns).for_each(|column| mark_columns(&mut column.expr));
    }
}

impl Scope {
    pub fn get_ranges(&self) -> impl Iterator<Item = &Range> {
        self.namespaces.iter().flat_map(|namespace| &namespace.ranges)
    }

    pub fn get_columns(&self) -> impl Iterator<Item = &NamedColumn> {
        self.namespaces.iter().flat_map(|namespace| &namespace.columns)
    }
}

/// Returns the only column called `name`.
pub(super) fn find_column<'a>(
    columns: impl Iterator<Item = &'a NamedColumn>,
    name: &str,
) -> SqlResult<Option<&'a NamedColumn>> {
    let mut matches = columns.filter(|column| column.name == name);
    match (matches.next(), matches.next()) {
        (column, None) => Ok(column),
        _ => Err(sql_error!(AMBIGUOUS_COLUMN, "column reference \"{name}\" is ambiguous")),
    }
}

impl Binder<'_> {
    /// Runs `bind` in a new query level.
    pub(super) fn enter_scope<T>(
        &mut self,
        clause: Clause,
        bind: impl FnOnce(&mut Self) -> SqlResult<T>,
    ) -> SqlResult<T> {
        let (namespaces, source_ids, windows) = Default::default();
        self.scopes.push(Scope {
            namespaces,
            source_ids,
            clause,
            windows,
            variable_priority: None,
            whole_rows: Vec::new(),
            has_grouping_sets: false,
        });
        let result = bind(self);
        self.scopes.pop();
        result
    }

    pub(super) fn get_scope(&self) -> &Scope {
        self.scopes.last().expect("expressions are bound inside a scope")
    }

    pub(super) fn get_scope_mut(&mut self) -> &mut Scope {
        self.scopes.last_mut().expect("expressions are bound inside a scope")
    }

    pub(super) fn set_clause(&mut self, clause: Clause) {
        self.get_scope_mut().clause = clause;
    }

    /// Runs `bind` while the current level provides only `namespaces`.
    pub(super) fn restrict_scope<T>(
        &mut self,
        namespaces: Vec<Namespace>,
        bind: impl FnOnce(&mut Self) -> SqlResult<T>,
    ) -> SqlResult<T> {
        let hidden = std::mem::replace(&mut self.get_scope_mut().namespaces, namespaces);
        let result = bind(self);
        self.get_scope_mut().namespaces = hidden;
        result
    }

    pub(super) fn add_namespace(&mut self, namespace: Namespace) -> SqlResult<()> {
        let catalog = self.catalog;
        let scope = self.get_scope_mut();
        check_distinct_names(scope.get_ranges(), &namespace, catalog)?;
        scope.source_ids.extend(namespace.ranges.iter().map(|range| range.source));
        scope.namespaces.push(namespace);
        Ok(())
    }

    /// Returns the levels that belong to the statement, innermost first.
    pub(super) fn list_query_scopes(&self) -> impl Iterator<Item = &Scope> {
        self.scopes.iter().rev().filter(|scope| scope.variable_priority.is_none())
    }

    /// Returns the innermost range of the statement that `name` refers to.
    fn find_query_range(&self, name: &QualifiedName) -> Option<&Range> {
        let list_namesakes = || {
            self.list_query_scopes()
                .flat_map(Scope::get_ranges)
                .filter(|range| range.name == name.name)
        };
        let is_in_schema = |id| match system_catalog::find_relation_by_oid(id) {
            Some(_) => {
                matches!(system_catalog::find_relation(name), Ok(Some(found)) if found.oid == id)
            }
            None => self.catalog.find_search_index(id, name).is_some(),
        };
        let found = list_namesakes().find(|range| {
            name.schema.is_none()
                || matches!(range.qualifier, Some(Qualifier::Schema(id)) if is_in_schema(id))
        });
        // A stored view may qualify an alias, which earlier versions accepted.
        found.or_else(|| list_namesakes().next().filter(|_| !self.bindings.ranges.is_empty()))
    }

    /// Returns the range that `name.*` refers to, or `None` if there is none or it is ambiguous.
    pub(super) fn find_range(&self, name: &QualifiedName) -> Option<&Range> {
        self.resolve_range(name).ok()
    }

    fn resolve_range(&self, name: &QualifiedName) -> SqlResult<&Range> {
        self.resolve_conflict(
            format_args!("{name}.*"),
            self.find_query_range(name),
            self.find_row_variable(name),
        )?
        .ok_or_else(|| create_missing_range_error(name))
    }

    /// Returns what an unqualified name refers to. Within the statement, a column of any level
    /// hides a whole row.
    fn resolve_name(&self, name: &str) -> SqlResult<Option<Referent<'_>>> {
        let find_in_scope = |scope| find_column(Scope::get_columns(scope), name).transpose();
        let in_query = match self.list_query_scopes().find_map(find_in_scope) {
            Some(Err(_))
                if self.get_variable_priority() == Some(NamePriority::Variable)
                    && self.find_variable(name).is_some() =>
            {
                None
            }
            Some(column) => Some(Referent::Column(column?)),
            None => self.find_query_range(&QualifiedName::new(name)).map(Referent::Row),
        };
        self.resolve_conflict(name, in_query, self.find_variable(name))
    }

    /// Returns what `table.name` refers to, or `None` if the range `table` has no such column.
    fn resolve_qualified_name(
        &self,
        table: &QualifiedName,
        name: &str,
    ) -> SqlResult<Option<Referent<'_>>> {
        let range = self.find_query_range(table);
        let column =
            range.map(|range| find_column(range.columns.iter(), name)).transpose()?.flatten();
        let is_system_column = range.is_some() && SYSTEM_COLUMNS.contains(&name);
        if matches!(
            self.get_variable_priority(),
            Some(NamePriority::Column | NamePriority::SqlFunction)
        ) && (column.is_some() || is_system_column)
        {
            return Ok(column.map(Referent::Column));
        }
        let variable = self.find_qualified_variable(table, name)?;
        if range.is_none() && variable.is_none() {
            return Err(create_missing_range_error(table));
        }
        self.resolve_conflict(
            format_args!("{table}.{name}"),
            column.map(Referent::Column),
            variable,
        )
    }

    /// Returns the column or the scalar variable that an unqualified name refers to.
    pub(super) fn find_visible_column(&self, name: &str) -> SqlResult<Option<&NamedColumn>> {
        Ok(match self.resolve_name(name)? {
            Some(Referent::Column(column)) => Some(column),
            Some(Referent::Row(_)) | None => None,
        })
    }

    /// Binds a column reference that is written at `position`.
    pub(super) fn bind_column(
        &mut self,
        table: Option<&QualifiedName>,
        name: &str,
        position: Position,
    ) -> SqlResult<NamedColumn> {
        let range = match table {
            Some(table) => self.find_range(table),
            None => self.get_scope().get_ranges().find(|range| range.source == SourceId::TARGET),
        };
        let name = self.bind_field_name(range.and_then(Range::find_row_relation), name, position);
        let column = self.resolve_column(table, name, position)?;
        match table {
            Some(table) => self.record_relation_reference(table, ReferenceKind::Columns),
            None => {
                self.record_merged_reference(&column, position);
                self.record_name_use(position, |binder| {
                    NameUse::Column(binder.qualify_column(&column))
                });
            }
        }
        Ok(column)
    }

    fn resolve_column(
        &mut self,
        table: Option<&QualifiedName>,
        name: &str,
        position: Position,
    ) -> SqlResult<NamedColumn> {
        match table {
            // `table.name` may also be a variable.
            Some(table) => {
                let ids = list_relations_without_column(self.find_query_range(table), name);
                self.record_missing_column(ids, name);
            }
            None => self.record_column_lookup(name),
        }
        let referent = match table {
            Some(table) => self.resolve_qualified_name(table, name)?,
            None => self.resolve_name(name)?,
        };
        match referent {
            Some(Referent::Column(column)) => {
                let column = column.clone();
                self.record_column_use(&column)?;
                return Ok(column);
            }
            Some(Referent::Row(range)) => {
                let expr = self.create_whole_row(range.clone())?;
                if table.is_none() {
                    let name = QualifiedName { position, ..QualifiedName::new(name) };
                    self.record_relation_reference(&name, ReferenceKind::WholeRow);
                }
                return Ok(NamedColumn { name: name.to_owned(), expr, origin: None });
            }
            None => {}
        }
        match table {
            _ if name == row_identifier::COLUMN_NAME => self.bind_row_identifier(table),
            _ if name == "tableoid"
                && let Some(oid) =
                    self.find_table_oid(table).or_else(|| self.find_stored_table_oid(table)) =>
            {
                Ok(NamedColumn { name: name.to_owned(), expr: oid, origin: None })
            }
            _ if SYSTEM_COLUMNS.contains(&name) => {
                Err(SqlError::unsupported(format!("the system column {name}")))
            }
            None => Err(sql_error!(UNDEFINED_COLUMN, "column \"{name}\" does not exist")),
            Some(table)
                if self
                    .find_query_range(table)
                    .is_some_and(|range| self.is_row_function(name, range)) =>
            {
                Err(SqlError::unsupported("a function call written as a column")
                    .with_hint(format!("Write {name}({}).", table.name)))
            }
            Some(table) => {
                Err(sql_error!(UNDEFINED_COLUMN, "column {}.{name} does not exist", table.name))
            }
        }
    }

    /// Returns whether a function `name` takes the whole row of `range` as its only argument.
    fn is_row_function(&self, name: &str, range: &Range) -> bool {
        let row_type = range.row_type_oid.map(|oid| ValueType::Row(get_row_type_owner(oid)));
        let takes_row = |function: &&Function| {
            function.get_inputs().map(|input| Some(input.value_type)).eq([row_type])
        };
        find_built_in_signature(name, &[Type::Record]).is_some()
            || self.catalog.find_functions(&QualifiedName::new(name)).iter().any(takes_row)
    }

    /// Returns the range `name` with all columns of its whole row, which depends on none of them.
    pub(super) fn use_whole_range(&mut self, name: &QualifiedName) -> SqlResult<Range> {
        self.record_relation_reference(name, ReferenceKind::Columns);
        self.expose_row_fields(self.resolve_range(name)?.clone())
    }

    fn expose_row_fields(&mut self, mut range: Range) -> SqlResult<Range> {
        range.columns = range.row_fields.take().unwrap_or(range.columns);
        self.findings.row_type_oids.extend(range.row_type_oid);
        self.count_nodes(range.columns.len())?;
        Ok(range)
    }

    pub(super) fn bind_whole_row(&mut self, name: &QualifiedName) -> SqlResult<Expr> {
        self.record_relation_reference(name, ReferenceKind::WholeRow);
        self.create_whole_row(self.resolve_range(name)?.clone())
    }

    pub(super) fn create_whole_row(&mut self, range: Range) -> SqlResult<Expr> {
        let range = self.expose_row_fields(range)?;
        range.columns.iter().try_for_each(|column| {
            row_identifier::check_not_row_identifier(column.expr.data_type)
        })?;
        let fields = range.columns.iter().map(|column| (column.name.as_str(), column.expr.clone()));
        let record =
            self.track_record(Expr { nominal_oid: range.row_type_oid, ..create_record(fields) });
        if let RangeKind::Table(_) = range.kind {
            self.record_whole_row(range.source, &record);
        }
        match range.kind {
            RangeKind::ScalarFunction => Ok(range.columns[0].expr.clone()),
            RangeKind::Variable(index) => {
                Ok(record.replace_with_null_if(Expr::from_condition(ExprKind::Parameter(index))))
            }
            _ if !range.is_nullable => Ok(record),
            RangeKind::Table(_) => {
                let is_missing =
                    Expr::from_condition(ExprKind::IsNull(Box::new(range.get_rowid())));
                Ok(record.replace_with_null_if(is_missing))
            }
            RangeKind::Subquery
            | RangeKind::Computed(_)
            | RangeKind::Derived
            | RangeKind::Label => {
                self.marked_sources.push(range.source);
                let marker = Expr::from_column(
                    range.source,
                    Field::Output(range.columns.len()),
                    Type::Int8,
                    true,
                );
                Ok(record
                    .replace_with_null_if(Expr::from_condition(ExprKind::IsNull(Box::new(marker)))))
            }
        }
    }

    fn list_range_columns(
        &mut self,
        name: &QualifiedName,
        position: Position,
    ) -> SqlResult<Vec<NamedColumn>> {
        self.record_relation_reference(name, ReferenceKind::Columns);
        let range = self.resolve_range(name)?;
        let mut columns = range.columns.clone();
        if let Some(relation_id) = range.find_row_relation()
            && let Some(names) = self.bind_field_names(relation_id, None, position)
        {
            columns.retain(|column| names.contains(&column.name.as_str()));
        }
        Ok(columns)
    }

    pub(super) fn expand_star(
        &mut self,
        table: Option<&QualifiedName>,
        position: Position,
    ) -> SqlResult<Vec<NamedColumn>> {
        let scope = self.get_scope();
        let columns: Vec<_> = match table {
            Some(table) => self.list_range_columns(table, position)?,
            None if scope.namespaces.is_empty() => {
                return Err(sql_error!(
                    SYNTAX_ERROR,
                    "SELECT * with no tables specified is not valid"
                ));
            }
            None => scope.get_columns().cloned().collect(),
        };
        columns.iter().try_for_each(|column| self.record_column_use(column))?;
        let relation_ids = columns.iter().filter_map(|column| Some(column.origin?.0));
        self.findings.row_type_oids.extend(relation_ids.map(get_row_type_oid));
        self.count_nodes(columns.len())?;
        if let (Some(uses), None) = (&mut self.findings.usage.citext_uses, table) {
            uses.joins.record_star(&columns);
        }
        self.record_name_use(position, |binder| {
            NameUse::Star(columns.iter().map(|column| binder.qualify_column(column)).collect())
        });
        Ok(columns)
    }
}

fn create_missing_range_error(name: &QualifiedName) -> SqlError {
    sql_error!(UNDEFINED_TABLE, "missing FROM-clause entry for table \"{}\"", name.name)
}

/// Checks that no range of `namespace` has the name of one of `ranges`.
pub(super) fn check_distinct_names<'a>(
    mut ranges: impl Iterator<Item = &'a Range>,
    namespace: &Namespace,
    catalog: &Catalog,
) -> SqlResult<()> {
    let find_duplicate = |range: &'a Range| {
        let other = namespace.ranges.iter().find(|other| other.name == range.name)?;
        let ids = [range.find_unaliased_relation(), other.find_unaliased_relation()];
        (!range.name.is_empty()).then_some((&range.name, ids))
    };
    let Some((name, ids)) = ranges.find_map(find_duplicate) else { return Ok(()) };
    let get_name = |id: Option<Oid>| Some(catalog.find_relation_by_id(id?)?.get_name());
    if ids[0] != ids[1] && ids.map(get_name) == [Some(name.as_str()); 2] {
        return Err(SqlError::unsupported(format!(
            "using two relations called \"{name}\" without aliases"
        )));
    }
    Err(sql_error!(DUPLICATE_ALIAS, "table name \"{name}\" specified more than once"))
}
