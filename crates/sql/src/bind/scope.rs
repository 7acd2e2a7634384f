//! The names that an expression can see, and their resolution.

use celldb_sql_parser::ast::procedural::NamePriority;
use celldb_sql_parser::ast::{self, Position, QualifiedName};
use celldb_sql_types::{SqlError, SqlResult, Type, sql_error};

use super::call::create_record;
use super::{Binder, NameUse, row_identifier};
use crate::catalog::{Catalog, ColumnId, Oid, Table, get_row_type_oid};
use crate::tree::{Expr, ExprKind, Field, SourceId};

/// The part of a statement that an expression is in, which decides what it may contain.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Clause {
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
    /// Subqueries in outputs and keys all number their sources from here, so that equal subqueries
    /// give equal trees.
    pub first_subquery_id: Option<SourceId>,
    /// Present if the names of this level are the variables of a function.
    pub variable_priority: Option<NamePriority>,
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
}

#[derive(Clone)]
pub(super) struct NamedColumn {
    pub name: String,
    pub expr: Expr,
    /// The table column whose values these are.
    pub origin: Option<(Oid, ColumnId)>,
}

impl Range {
    pub fn from_table(table: &Table, name: &str, source: SourceId) -> Self {
        let columns = table.columns.iter().enumerate().map(|(index, column)| NamedColumn {
            name: column.name.clone(),
            expr: Expr::from_table_column(source, table, index),
            origin: Some((table.id, column.id)),
        });
        let (name, kind) = (name.to_owned(), RangeKind::Table(table.id));
        Self {
            name,
            source,
            kind,
            columns: columns.collect(),
            row_fields: None,
            relation_id: Some(table.id),
            row_type_oid: Some(get_row_type_oid(table.id)),
            is_nullable: false,
        }
    }

    /// Changes what the text can name. A row type keeps its fields, as in PostgreSQL.
    pub fn replace_columns(&mut self, columns: Vec<NamedColumn>) {
        let keeps_fields = self.row_type_oid.is_some()
            || matches!(self.kind, RangeKind::Computed(_))
            || columns.len() != self.columns.len();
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
            first_subquery_id: None,
            variable_priority: None,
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

    pub(super) fn find_range(&self, name: &QualifiedName) -> Option<&Range> {
        let is_in_schema = |range: &Range| match (name.schema.as_deref(), range.relation_id) {
            (None, _) => true,
            (Some(_), Some(id)) => self.catalog.find_search_index(id, name).is_some(),
            (Some(schema), None) => self.catalog.has_schema(schema),
        };
        let mut ranges = self.scopes.iter().rev().flat_map(Scope::get_ranges);
        ranges.find(|range| range.name == name.name && is_in_schema(range))
    }

    fn resolve_range(&self, name: &QualifiedName) -> SqlResult<&Range> {
        self.find_range(name).ok_or_else(|| {
            sql_error!(UNDEFINED_TABLE, "missing FROM-clause entry for table \"{}\"", name.name)
        })
    }

    /// Returns the column that an unqualified name refers to, in the innermost level that has one.
    pub(super) fn find_visible_column(&self, name: &str) -> SqlResult<Option<&NamedColumn>> {
        let find_in_scope = |scope| find_column(Scope::get_columns(scope), name).transpose();
        let column = self.scopes.iter().rev().find_map(find_in_scope).transpose()?;
        column.map(|column| self.resolve_variable_conflict(name, column)).transpose()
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
        let column = self.resolve_column(table, name)?;
        if table.is_none() {
            self.record_name_use(position, |binder| {
                NameUse::Column(binder.qualify_column(&column))
            });
        }
        Ok(column)
    }

    fn resolve_column(
        &mut self,
        table: Option<&QualifiedName>,
        name: &str,
    ) -> SqlResult<NamedColumn> {
        let column = match table {
            Some(table) => find_column(self.resolve_range(table)?.columns.iter(), name)?,
            None => self.find_visible_column(name)?,
        };
        if let Some(column) = column.cloned() {
            self.findings.usage.table_columns.extend(column.origin);
            return Ok(column);
        }
        let range_name = QualifiedName::new(name);
        match table {
            None if self.find_range(&range_name).is_some() => {
                let expr = self.bind_whole_row(&range_name)?;
                Ok(NamedColumn { name: range_name.name, expr, origin: None })
            }
            _ if name == row_identifier::COLUMN_NAME => self.bind_row_identifier(table),
            _ if name == "tableoid"
                && let Some(oid) = self.find_table_oid(table) =>
            {
                Ok(NamedColumn { name: name.to_owned(), expr: oid, origin: None })
            }
            _ if ["xmin", "xmax", "cmin", "cmax", "tableoid"].contains(&name) => {
                Err(SqlError::unsupported(format!("the system column {name}")))
            }
            None => Err(sql_error!(UNDEFINED_COLUMN, "column \"{name}\" does not exist")),
            Some(table) => {
                Err(sql_error!(UNDEFINED_COLUMN, "column {}.{name} does not exist", table.name))
            }
        }
    }

    /// Returns the range `name` with all columns of its whole row, which depends on none of them.
    pub(super) fn use_whole_range(&mut self, name: &QualifiedName) -> SqlResult<Range> {
        let mut range = self.resolve_range(name)?.clone();
        range.columns = range.row_fields.take().unwrap_or(range.columns);
        self.count_nodes(range.columns.len())?;
        Ok(range)
    }

    pub(super) fn bind_whole_row(&mut self, name: &QualifiedName) -> SqlResult<Expr> {
        let range = self.use_whole_range(name)?;
        range.columns.iter().try_for_each(|column| {
            row_identifier::check_not_row_identifier(column.expr.data_type)
        })?;
        let fields = range.columns.iter().map(|column| (column.name.as_str(), column.expr.clone()));
        let record =
            self.track_record(Expr { nominal_oid: range.row_type_oid, ..create_record(fields) });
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
            RangeKind::Subquery | RangeKind::Computed(_) | RangeKind::Derived => {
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
        self.findings.usage.table_columns.extend(columns.iter().filter_map(|column| column.origin));
        self.count_nodes(columns.len())?;
        self.record_name_use(position, |binder| {
            NameUse::Star(columns.iter().map(|column| binder.qualify_column(column)).collect())
        });
        Ok(columns)
    }
}

/// Checks that no range of `namespace` has the name of one of `ranges`.
pub(super) fn check_distinct_names<'a>(
    mut ranges: impl Iterator<Item = &'a Range>,
    namespace: &Namespace,
    catalog: &Catalog,
) -> SqlResult<()> {
    let find_duplicate = |range: &'a Range| {
        let other = namespace.ranges.iter().find(|other| other.name == range.name)?;
        (!range.name.is_empty()).then_some((&range.name, [range.relation_id, other.relation_id]))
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
