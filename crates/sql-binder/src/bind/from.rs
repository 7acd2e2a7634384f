//! Binding of `FROM` items.

use std::sync::Arc;

use celldb_sql_catalog::ResultColumn;
use celldb_sql_catalog::{
    Oid, Relation, Sequence, Table, TypeDescriptor, ValueType, View, get_row_type_oid,
    get_row_type_owner,
};
use celldb_sql_parser::ast::{self, Alias, JoinCondition, JoinKind, QualifiedName};
use celldb_sql_types::{SqlError, SqlResult, Type, Value, Volatility, resolve_function, sql_error};

use super::call::{check_plain_call, create_undefined_error, get_types};
use super::expression::check_no_set_call;
use super::limits::check_list_length;
use super::lookup::list_relations_without_column;
use super::object_name::has_records;
use super::scope::{
    NamedColumn, Namespace, Qualifier, Range, RangeKind, check_distinct_names, find_column,
};
use super::{Binder, Clause, Locate, NameUse};
use crate::routine::{Callee, Routine, internal};
use crate::system_catalog::{self, SystemRelation};
use crate::tree::{Expr, ExprKind, Field, FromItem, Join, Query, QueryBody, Select, SourceId};

/// Returns a range whose columns are `columns`, in the order of its source's outputs.
pub(super) fn create_range(
    name: &str,
    source: SourceId,
    kind: RangeKind,
    columns: &[ResultColumn],
) -> Range {
    let columns = columns.iter().enumerate().map(|(index, column)| NamedColumn {
        name: column.name.clone(),
        expr: Expr::from_column(source, Field::Output(index), column.data_type, true)
            .with_type(column.get_type()),
        origin: (column.table_oid != 0).then_some((column.table_oid, column.column_number)),
    });
    Range {
        name: name.to_owned(),
        source,
        kind,
        columns: columns.collect(),
        row_fields: None,
        relation_id: None,
        row_type_oid: None,
        is_nullable: false,
        qualifier: None,
    }
}

/// Replaces the first of `names`, the column names of the table `table_name`, with `aliases`.
pub(super) fn rename_columns<'a>(
    names: impl ExactSizeIterator<Item = &'a mut String>,
    aliases: &[String],
    table_name: &str,
) -> SqlResult<()> {
    let (column_count, alias_count) = (names.len(), aliases.len());
    if alias_count > column_count {
        return Err(sql_error!(
            INVALID_COLUMN_REFERENCE,
            "table \"{table_name}\" has {column_count} columns available but {alias_count} columns specified"
        ));
    }
    names.zip(aliases).for_each(|(name, alias)| name.clone_from(alias));
    Ok(())
}

impl Binder<'_> {
    /// Binds `items`, and makes their names visible in the current scope.
    pub(super) fn bind_from(&mut self, items: &[ast::FromItem]) -> SqlResult<Vec<FromItem>> {
        check_list_length(items.len(), "FROM")?;
        let bind_item = |item| {
            let (item, namespace) = self.bind_from_item(item)?;
            self.add_namespace(namespace)?;
            Ok(item)
        };
        items.iter().map(bind_item).collect()
    }

    pub(super) fn bind_from_item(
        &mut self,
        item: &ast::FromItem,
    ) -> SqlResult<(FromItem, Namespace)> {
        let ((item, mut range), alias, position) = match item {
            ast::FromItem::Join(join) => return self.descend(|binder| binder.bind_join(join)),
            ast::FromItem::Table { name, alias } => {
                (self.bind_relation(name).locate(name.position)?, alias, name.position)
            }
            ast::FromItem::Subquery { query, alias, is_lateral } => {
                (self.bind_derived_table(query, *is_lateral)?, alias, ast::Position::default())
            }
            ast::FromItem::Function { call, alias, has_ordinality, column_types } => {
                self.set_clause(Clause::FromFunction);
                let result = match alias {
                    Some(alias) if !column_types.is_empty() && !has_ordinality => self
                        .bind_column_definitions(&alias.column_names, column_types)
                        .and_then(|columns| self.bind_json_records(call, &columns)),
                    Some(_) if !column_types.is_empty() => {
                        Err(SqlError::unsupported("WITH ORDINALITY with a column definition list"))
                    }
                    _ if !has_ordinality && call.name.name.contains("_populate_record") => {
                        self.bind_json_population(call)
                    }
                    _ => self.bind_from_function(call, alias.as_ref(), *has_ordinality),
                };
                (result.locate(call.name.position)?, alias, call.name.position)
            }
        };
        self.name_range(&mut range, alias.as_ref(), position)?;
        self.count_nodes(range.columns.len())?;
        Ok((item, range.into()))
    }

    fn bind_relation(&mut self, name: &QualifiedName) -> SqlResult<(FromItem, Range)> {
        if let Some(relation) = self.find_bound_relation(name.position) {
            return self.bind_user_relation(relation, name);
        }
        if let Some(reference) = self.bind_common_table_reference(name)? {
            return Ok(reference);
        }
        if let Some(table) = self.bind_transition_table(name) {
            return Ok(table);
        }
        if let Some(relation) = system_catalog::find_relation(name)? {
            let SystemRelation { oid, name, columns, .. } = *relation;
            return Ok(self.bind_computed_relation(
                Routine::SystemRelation(relation),
                oid,
                name,
                columns,
            ));
        }
        let relation = self.catalog.resolve_relation(name)?;
        self.check_name_use(relation.get_object_id())?;
        self.bind_user_relation(relation, name)
    }

    /// `name` is what the text calls `relation`.
    fn bind_user_relation(
        &mut self,
        relation: Relation,
        name: &QualifiedName,
    ) -> SqlResult<(FromItem, Range)> {
        self.findings.usage.object_ids.insert(relation.get_id());
        let (item, range) = match relation {
            Relation::Table(table) => {
                let id = self.allocate_source_id();
                self.record_table_scan(table);
                (FromItem::Table { id, table_id: table.id }, Range::from_table(table, None, id))
            }
            Relation::View(view) => self.bind_view(view)?,
            Relation::Sequence(sequence) => {
                let routine = Routine::Builtin(&internal::SEQUENCE_STATE);
                self.bind_computed_relation(routine, sequence.id, "", Sequence::COLUMNS)
            }
            Relation::Index(..) => {
                return Err(sql_error!(WRONG_OBJECT_TYPE, "\"{name}\" is an index"));
            }
        };
        self.record_relation_source(range.source, relation.get_id());
        let is_empty =
            name.is_only && matches!(relation, Relation::Table(table) if table.is_partitioned());
        Ok((
            if is_empty { self.exclude_partitions(item) } else { item },
            Range {
                name: name.name.clone(),
                relation_id: Some(relation.get_id()),
                qualifier: Some(Qualifier::Schema(relation.get_id())),
                ..range
            },
        ))
    }

    pub(super) fn record_table_scan(&mut self, table: &Table) {
        self.findings.tables.scanned.insert(table.id);
        self.findings.needs_literals |= table
            .indexes
            .iter()
            .any(|index| index.predicate.is_some() || index.get_column_ids().is_none());
    }

    /// Binds the relation `oid`, whose rows `routine` computes.
    fn bind_computed_relation(
        &mut self,
        routine: Routine,
        oid: Oid,
        name: &str,
        columns: &[(&str, Type)],
    ) -> (FromItem, Range) {
        let columns: Vec<_> = columns
            .iter()
            .map(|&(name, data_type)| ResultColumn::from_type(name, data_type))
            .collect();
        let callee = Callee {
            routine,
            argument_types: Vec::new(),
            result_types: columns.iter().map(|column| column.data_type).collect(),
            options: vec![oid.into()],
            volatility: Volatility::Stable,
        };
        let id = self.allocate_source_id();
        (
            create_function_item(id, callee, Vec::new()),
            Range {
                qualifier: Some(Qualifier::Schema(oid)),
                ..create_range(name, id, RangeKind::Computed(oid), &columns)
            },
        )
    }

    fn bind_view(&mut self, view: &View) -> SqlResult<(FromItem, Range)> {
        self.findings.reads_view = true;
        let mut query = self.bind_view_access(view, |binder| {
            binder.bind_definition(&view.query.bindings, |binder| {
                binder.bind_typed_query(&view.query.query)
            })
        })?;
        for (number, (column, view_column)) in
            (1..).zip(query.columns.iter_mut().zip(&view.columns))
        {
            column.name.clone_from(&view_column.name);
            (column.table_oid, column.column_number) = (view.id, number);
        }
        let (item, range) = self.create_subquery_item(&view.name, query);
        Ok((item, Range { row_type_oid: Some(get_row_type_oid(view.id)), ..range }))
    }

    fn create_subquery_item(&mut self, name: &str, query: Query) -> (FromItem, Range) {
        let id = self.allocate_source_id();
        let mut range = create_range(name, id, RangeKind::Subquery, &query.columns);
        for (column, reference) in range.columns.iter_mut().zip(query.get_column_references(id)) {
            column.expr = reference;
        }
        self.record_row_arrays(&range, &self.list_element_relations(&query));
        if let QueryBody::Select(select) = &query.body {
            for (column, output) in range
                .columns
                .iter()
                .zip(&select.outputs)
                .filter(|(_, output)| output.data_type == Type::Record)
            {
                let fields = self.find_record_fields(output);
                self.record_outputs.extend(column.expr.as_column().map(|output| (output, fields)));
            }
        }
        (FromItem::Subquery { id, query: Box::new(query) }, range)
    }

    fn bind_derived_table(
        &mut self,
        query: &ast::Query,
        is_lateral: bool,
    ) -> SqlResult<(FromItem, Range)> {
        let query = match is_lateral {
            true => self.bind_typed_query(query)?,
            false => self.restrict_scope(Vec::new(), |binder| binder.bind_typed_query(query))?,
        };
        Ok(self.create_subquery_item("", query))
    }

    fn bind_from_function(
        &mut self,
        call: &ast::FunctionCall,
        alias: Option<&Alias>,
        has_ordinality: bool,
    ) -> SqlResult<(FromItem, Range)> {
        let function_name = &call.name.name;
        let expr = if function_name == "unnest" && call.arguments.len() > 1 {
            self.bind_parallel_unnest(call)?
        } else {
            self.bind_call(call)?
        };
        check_no_set_call(expr.get_operands().into_iter(), "the arguments of a function in FROM")?;
        // Earlier releases returned the rows of a table in one column, and so bound no range.
        let is_unexpanded = self.is_binding_stored_text()
            && !self.bindings.ranges.contains_key(&call.name.position.0);
        let element_relation_id = match &expr.kind {
            ExprKind::Call { callee, arguments } if callee.get_name() == "unnest" => self
                .find_element_relation(&arguments[0])
                .filter(|&id| !is_unexpanded || self.catalog.find_relation_by_id(id).is_none()),
            _ => None,
        };
        if let Some(array) = expr.get_operands().first() {
            self.record_element_relation(array, element_relation_id);
        }
        // Its fields would be the columns.
        let may_have_fields = function_name == "unnest"
            && expr.get_operands().iter().any(|array| array.data_type == Type::RECORD_ARRAY)
            && (self.catalog.get_composites().next().is_some() || self.has_nominal_array)
            && !is_unexpanded;
        if may_have_fields && element_relation_id.is_none() {
            return Err(SqlError::unsupported("this unnest of an array of rows")
                .with_hint("Pass one array, and cast it to an array of its composite type."));
        }
        let result_type =
            element_relation_id.map_or(expr.get_type(), TypeDescriptor::from_relation);
        let scalar_name = alias.map_or(function_name, |alias| &alias.name);
        let user_function =
            expr.get_callee().and_then(|callee| callee.find_user_function(self.catalog));
        let has_row_argument = expr.get_operands().iter().any(|value| has_records(value.data_type));
        let result_element_relation_id = self.find_element_relation(&expr);

        let (callee, arguments) = match expr.kind {
            ExprKind::Call { callee, arguments } if let Some(function) = &user_function => {
                let table_callee = Callee::from_user_function(
                    function,
                    callee.get_type_arguments(),
                    true,
                    self.catalog,
                );
                (table_callee, arguments)
            }
            ExprKind::Call { arguments, .. } if let Some(id) = element_relation_id => {
                let fields = self.catalog.get_row_columns(id);
                let types = fields.iter().map(|field| field.data_type).collect();
                (
                    Callee::from_builtin(&internal::UNNEST_RECORDS, get_types(&arguments), types),
                    arguments,
                )
            }
            ExprKind::Call { callee, arguments } if callee.returns_set() => {
                (Arc::unwrap_or_clone(callee), arguments)
            }
            _ if has_ordinality => {
                return Err(SqlError::unsupported("WITH ORDINALITY on a scalar function"));
            }
            _ => {
                let mut query =
                    Query::from_select(Select { outputs: vec![expr], ..Select::default() });
                query.columns[0].name.clone_from(scalar_name);
                let (item, range) = self.create_subquery_item(function_name, query);
                return Ok((item, Range { kind: RangeKind::ScalarFunction, ..range }));
            }
        };
        let mut columns: Vec<_> =
            match (&callee.get_result_fields(self.catalog)[..], &callee.result_types[..]) {
                _ if let Some(id) = element_relation_id => self.catalog.get_row_columns(id),
                ([], [_]) => vec![ResultColumn::from_type(scalar_name, result_type)],
                ([], types) => types
                    .iter()
                    .map(|&data_type| ResultColumn::from_type(function_name, data_type))
                    .collect(),
                (columns, _) => columns
                    .iter()
                    .map(|(name, data_type)| ResultColumn::from_type(name, *data_type))
                    .collect(),
            };
        if let [column] = &columns[..]
            && is_unexpanded
            && has_row_argument
            && (column.data_type, result_type.nominal_oid) == (Type::Record, None)
        {
            let (column_name, has_alias) = (column.name.clone(), alias.is_some());
            self.record_name_use(call.name.position, |_| NameUse::UnexpandedCall {
                column_name,
                has_alias,
            });
        }
        columns.extend(has_ordinality.then(|| ResultColumn::from_type("ordinality", Type::Int8)));
        let result_oid = result_type.nominal_oid.filter(|_| result_type.data_type == Type::Record);
        let relation_id = result_oid.map(get_row_type_owner);
        let row_type_oid = result_oid.filter(|_| !has_ordinality);
        let kind = if columns.len() == 1 && row_type_oid.is_none() {
            RangeKind::ScalarFunction
        } else {
            RangeKind::Derived
        };
        let id = self.allocate_source_id();
        if let Some(function) = user_function.filter(|_| !has_ordinality) {
            self.record_function_query(id, &function, &callee, &arguments);
        }
        let item = create_function_item(id, callee, arguments);
        let range = create_range(function_name, id, kind, &columns);
        self.record_row_arrays(&range, &[result_element_relation_id]);
        Ok((item, Range { relation_id, row_type_oid, ..range }))
    }

    fn bind_column_definitions(
        &mut self,
        names: &[String],
        type_names: &[ast::TypeName],
    ) -> SqlResult<Vec<ResultColumn>> {
        let bind_definition = |(name, type_name): (&String, &ast::TypeName)| {
            self.check_type_name(&type_name.name)?;
            let type_name = self.bind_type_name(type_name);
            let (data_type, type_modifier) = self.catalog.resolve_type(&type_name)?;
            Ok(ResultColumn { type_modifier, ..ResultColumn::from_type(name, data_type) })
        };
        names.iter().zip(type_names).map(bind_definition).collect()
    }

    /// Binds a call with a column definition list.
    fn bind_json_records(
        &mut self,
        call: &ast::FunctionCall,
        columns: &[ResultColumn],
    ) -> SqlResult<(FromItem, Range)> {
        let (document_type, is_array) = match call.name.name.as_str() {
            "json_to_record" => (Type::Json, false),
            "json_to_recordset" => (Type::Json, true),
            "jsonb_to_record" => (Type::Jsonb, false),
            "jsonb_to_recordset" => (Type::Jsonb, true),
            name => {
                return Err(SqlError::unsupported(format!("a column definition list for {name}")));
            }
        };
        check_plain_call(call)?;
        let arguments = self.bind_arguments(call)?;
        if !matches!(get_types(&arguments)[..], [given] if given == document_type || given == Type::Unknown)
        {
            return Err(create_undefined_error(&call.name.name, &get_types(&arguments)));
        }
        let mut arguments = self.coerce_all(arguments, &[document_type])?;
        check_no_set_call(arguments.iter(), "the arguments of a function in FROM")?;
        let mut options = vec![is_array.into()];
        for column in columns {
            arguments.push(Expr::from_constant(Value::Text(column.name.clone()), Type::Text));
            options.push(column.type_modifier.into());
        }
        let column_types = columns.iter().map(|column| column.data_type).collect();
        let callee =
            Callee::from_builtin(&internal::JSON_RECORDS, get_types(&arguments), column_types);
        let id = self.allocate_source_id();
        let item = create_function_item(id, callee.with_options(options), arguments);
        Ok((item, create_range(&call.name.name, id, RangeKind::Derived, columns)))
    }

    /// Binds `json_populate_record(NULL::table, document)` or a sibling, as `json_to_record` with
    /// the columns of the table.
    fn bind_json_population(&mut self, call: &ast::FunctionCall) -> SqlResult<(FromItem, Range)> {
        let name = &call.name.name;
        let relation = match &call.arguments[..] {
            [ast::Expr { kind: ast::ExprKind::Cast { operand, type_name }, .. }, _]
                if operand.kind == ast::ExprKind::Literal(ast::Literal::Null) =>
            {
                self.check_type_name(&type_name.name)?;
                Some(self.catalog.resolve_value_type(&self.bind_type_name(type_name))?.0)
            }
            _ => None,
        };
        let Some(ValueType::Row(id)) = relation else {
            return Err(SqlError::unsupported(format!("{name} with another row than NULL::table")));
        };
        let mut columns = self.catalog.get_row_columns(id);
        columns.iter_mut().for_each(|column| column.nominal_oid = None);
        let equivalent_call = ast::FunctionCall {
            name: QualifiedName::new(name.replace("_populate_", "_to_")),
            arguments: call.arguments[1..].to_vec(),
            ..call.clone()
        };
        let (item, mut range) = self.bind_json_records(&equivalent_call, &columns)?;
        let row_number =
            Expr::from_column(range.source, Field::Output(columns.len()), Type::Int8, true);
        for (column, field) in range.columns.iter_mut().zip(self.catalog.get_row_columns(id)) {
            if let Some(domain) = self
                .catalog
                .find_type_domain(field.get_type())
                .filter(|domain| domain.has_constraints())
            {
                // An outer join adds rows that have no number.
                let is_missing =
                    Expr::from_condition(ExprKind::IsNull(Box::new(row_number.clone())));
                column.expr = self
                    .check_domain_value(column.expr.take(), domain)?
                    .replace_with_null_if(is_missing);
            }
        }
        Ok((item, Range { name: name.clone(), relation_id: Some(id), ..range }))
    }

    fn bind_parallel_unnest(&mut self, call: &ast::FunctionCall) -> SqlResult<Expr> {
        check_plain_call(call)?;
        let arrays = self.bind_arguments(call)?.into_iter().map(|array| self.convert_vector(array));
        let arrays = arrays.collect::<SqlResult<Vec<_>>>()?;
        let get_element_type = |array: &Expr| {
            resolve_function("unnest", &[array.data_type]).map(|resolved| resolved.result_type)
        };
        let element_types = arrays.iter().map(get_element_type).collect::<SqlResult<_>>()?;
        let callee =
            Callee::from_builtin(&internal::UNNEST_ARRAYS, get_types(&arrays), element_types);
        Ok(Expr::from_call(callee, arrays))
    }

    fn bind_join(&mut self, join: &ast::Join) -> SqlResult<(FromItem, Namespace)> {
        let (left, left_names) = self.bind_from_item(&join.left)?;
        // A lateral item on the right can see the left.
        self.get_scope_mut().namespaces.push(left_names);
        let (right, mut right_names) = self.bind_from_item(&join.right)?;
        let mut left_names = self.get_scope_mut().namespaces.pop().unwrap_or_default();
        check_distinct_names(left_names.ranges.iter(), &right_names, self.catalog)?;
        let ranges = left_names.ranges.iter().chain(&right_names.ranges);
        let merged_names = match &join.condition {
            JoinCondition::Using(names, _) => {
                for name in names {
                    let ids = list_relations_without_column(ranges.clone(), name);
                    self.record_missing_column(ids, name);
                }
                names.clone()
            }
            &JoinCondition::Natural { keyword, end } => {
                // A new column of either input may become a join column.
                let relation_ids = ranges.filter_map(|range| range.relation_id);
                self.findings.row_type_oids.extend(relation_ids.map(get_row_type_oid));
                let names = left_names.columns.iter().map(|column| column.name.clone());
                let names: Vec<_> = names
                    .filter(|name| right_names.columns.iter().any(|column| column.name == *name))
                    .collect();
                self.record_name_use(keyword, |_| NameUse::NaturalJoin {
                    end,
                    column_names: names.clone(),
                });
                names
            }
            JoinCondition::None | JoinCondition::On(_) => Vec::new(),
        };
        let mut conditions = Vec::new();
        if let JoinCondition::On(condition) = &join.condition {
            self.set_clause(Clause::JoinCondition);
            let namespaces = vec![left_names.clone(), right_names.clone()];
            conditions.push(self.restrict_scope(namespaces, |binder| {
                binder.bind_condition(condition, "JOIN/ON")
            })?);
        }
        if matches!(join.kind, JoinKind::Right | JoinKind::Full) {
            check_no_lateral_reference(&right, &left_names)?;
            self.check_not_recursive(&left, "an outer join")?;
            left_names.mark_nullable();
        }
        if matches!(join.kind, JoinKind::Left | JoinKind::Full) {
            self.check_not_recursive(&right, "an outer join")?;
            right_names.mark_nullable();
        }
        let mut columns = Vec::new();
        for name in &merged_names {
            let left = take_join_column(&mut left_names, name, "left")?;
            let right = take_join_column(&mut right_names, name, "right")?;
            [&left, &right].into_iter().try_for_each(|column| self.record_column_use(column))?;
            let merged = self.merge_columns(join.kind, left.clone(), right.clone())?;
            if let Some(uses) = &mut self.findings.usage.citext_uses {
                let ranges = Vec::from_iter(left_names.ranges.iter().chain(&right_names.ranges));
                uses.joins.record_pair(join, [&left, &right, &merged], &ranges, self.catalog);
            }
            columns.push(merged);
            conditions.push(self.apply_operator("=", vec![left.expr, right.expr])?);
        }
        columns.extend(left_names.columns.into_iter().chain(right_names.columns));
        left_names.ranges.extend(right_names.ranges);
        let join =
            Join { kind: join.kind, left, right, condition: Expr::from_conjuncts(conditions) };
        Ok((FromItem::Join(Box::new(join)), Namespace { ranges: left_names.ranges, columns }))
    }

    /// Gives each of the `marked_sources` in `item` a last output that is never null. A function
    /// already has one: its row number.
    pub(super) fn add_row_markers(&mut self, item: &mut FromItem) {
        let (id, inner_id) = match item {
            FromItem::Join(join) => {
                self.add_row_markers(&mut join.left);
                return self.add_row_markers(&mut join.right);
            }
            FromItem::Subquery { id, .. } | FromItem::CommonTable { id, .. }
                if self.marked_sources.contains(id) =>
            {
                (std::mem::replace(id, self.allocate_source_id()), *id)
            }
            _ => return,
        };
        let range = self.get_scope().get_ranges().find(|range| range.source == id);
        let fields = range.into_iter().flat_map(Range::get_row_fields).enumerate();
        let outputs = fields.map(|(index, NamedColumn { expr, .. })| {
            Expr::from_column(inner_id, Field::Output(index), expr.data_type, true)
                .with_type(expr.get_type())
        });
        let outputs = outputs.chain([Expr::from_integer(1)]).collect();
        let select = Select { outputs, from: vec![item.clone()], ..Select::default() };
        *item = FromItem::Subquery { id, query: Box::new(Query::from_select(select)) };
    }

    /// Returns the column that replaces a pair of columns in `USING`.
    fn merge_columns(
        &mut self,
        kind: JoinKind,
        mut left: NamedColumn,
        mut right: NamedColumn,
    ) -> SqlResult<NamedColumn> {
        let [left_type, right_type] = [&left.expr, &right.expr].map(Expr::get_type);
        let merged_type = self.unify(&mut [&mut left.expr, &mut right.expr], "JOIN/USING")?;
        Ok(match kind {
            // PostgreSQL prefers the side that needs no conversion, not even of its type modifier.
            JoinKind::Inner if left_type != merged_type && right_type == merged_type => right,
            JoinKind::Inner | JoinKind::Left => left,
            JoinKind::Right => right,
            JoinKind::Full => {
                let kind = ExprKind::Coalesce(vec![left.expr, right.expr]);
                NamedColumn {
                    name: left.name,
                    expr: Expr::from_descriptor(kind, merged_type),
                    origin: None,
                }
            }
        })
    }
}

fn take_join_column(namespace: &mut Namespace, name: &str, side: &str) -> SqlResult<NamedColumn> {
    let column = find_column(namespace.columns.iter(), name)?.cloned().ok_or_else(|| {
        sql_error!(
            UNDEFINED_COLUMN,
            "column \"{name}\" specified in USING clause does not exist in {side} table"
        )
    })?;
    namespace.columns.retain(|candidate| candidate.name != name);
    Ok(column)
}

fn create_function_item(id: SourceId, callee: Callee, arguments: Vec<Expr>) -> FromItem {
    FromItem::Function { id, callee: Arc::new(callee), arguments }
}

/// The right side of a `RIGHT` or `FULL` join has rows for which the left side has none.
fn check_no_lateral_reference(right: &FromItem, left_names: &Namespace) -> SqlResult<()> {
    let mut referenced = None;
    right.visit(&mut |node| {
        if let Some(column) = node.as_column() {
            referenced = referenced
                .or_else(|| left_names.ranges.iter().find(|range| range.source == column.source));
        }
    });
    let Some(Range { name, .. }) = referenced else { return Ok(()) };
    Err(sql_error!(
        INVALID_COLUMN_REFERENCE,
        "invalid reference to FROM-clause entry for table \"{name}\""
    )
    .with_detail("The combining JOIN type must be INNER or LEFT for a LATERAL reference."))
}
