//! Compiles the SQL statements of a body.

use std::sync::Arc;

use celldb_sql_binder::bind::{Recording, Variable};
use celldb_sql_binder::tree::{self, Expr, ExprKind, QueryBody, Select, Step};
use celldb_sql_binder::{Binder, Parameters, TableUse};
use celldb_sql_catalog::{Bindings, Catalog, Oid, ResultColumn, TypeDescriptor, ValueType};
use celldb_sql_parser::ast::Statement;
use celldb_sql_parser::ast::procedural::{Body, Command, Embedded, Instruction};
use celldb_sql_types::{CastContext, NO_TYPMOD, SqlError, SqlResult, Type, find_cast, sql_error};

use super::BodyKey;
use super::frame::Frame;
use super::{Interpreter, ResultKind};
use crate::registers::RegisterFile;
use crate::statement::{CacheEntry, CompiledExpressions, DataStatement, StatementCache};

/// A body or a domain, and the id of a statement within it.
type StatementKey = (Option<BodyKey>, usize);

pub(crate) type FunctionStatementCache = StatementCache<StatementKey, Compiled>;

pub(crate) struct Compiled {
    /// The statement is valid while the frame has these.
    variables: Vec<Variable>,
    search_path: Arc<[String]>,
    pub statement: DataStatement,
    /// The only output of a query that needs no operator and no command.
    pub expression: Option<CompiledExpressions>,
    /// The [reads](Catalog::list_read_ids) behind `expression`.
    read_ids: Vec<Oid>,
    pub columns: Arc<[ResultColumn]>,
    pub tables: TableUse,
    pub locks_rows: bool,
    pub has_nominal_array: bool,
    /// Present for `CALL`. `statement` then computes the inputs of this procedure.
    pub procedure_id: Option<Oid>,
    /// The fields of the only output, if that is a record and they are known.
    pub fields: Arc<[ResultColumn]>,
}

impl CacheEntry for Compiled {
    fn estimate_bytes(&self) -> usize {
        self.statement.estimate_bytes() + size_of_val(&*self.variables)
    }

    fn find_catalog(&self) -> Option<&Catalog> {
        self.statement.find_catalog()
    }

    fn find_statement(&self) -> Option<&DataStatement> {
        Some(&self.statement)
    }
}

/// Bounds the memory of an activation with a long body.
pub(super) const MAX_PREPARED_COUNT: usize = 256;

/// A statement as one activation has last run it.
pub(super) struct Prepared {
    pub compiled: Arc<Compiled>,
    statement_id: usize,
    shape_version: u64,
    /// For [`Compiled::expression`].
    pub registers: Option<RegisterFile>,
}

pub(super) fn is_data_statement(statement: &Statement) -> bool {
    matches!(
        statement,
        Statement::Query(_)
            | Statement::Insert(_)
            | Statement::Update(_)
            | Statement::Delete(_)
            | Statement::Merge(_)
            | Statement::Call(_)
    )
}

fn find_expression(statement: &tree::Statement) -> Option<&[Expr]> {
    let Step::Query(tree::Query { body: QueryBody::Select(select), .. }) = &statement.main else {
        return None;
    };
    let [output] = &select.outputs[..] else { return None };
    let is_bare = **select == Select { outputs: select.outputs.clone(), ..Select::default() };
    let needs_operator = |part: &Expr| match &part.kind {
        ExprKind::Call { callee, .. } => {
            callee.returns_set() || callee.get_user_function_id().is_some()
        }
        kind => matches!(kind, ExprKind::Aggregate(_)) || part.is_window_call(),
    };
    let is_simple = !output.has_subquery() && !output.contains(&needs_operator);
    (is_bare && is_simple && statement.table_locks.is_empty()).then_some(&select.outputs)
}

fn find_output_fields(binder: &Binder, statement: &tree::Statement) -> Arc<[ResultColumn]> {
    let Step::Query(tree::Query { body: QueryBody::Select(select), .. }) = &statement.main else {
        return Arc::default();
    };
    let [output @ Expr { data_type: Type::Record, .. }] = &select.outputs[..] else {
        return Arc::default();
    };
    binder
        .find_record_fields(output)
        .iter()
        .map(|(name, descriptor)| ResultColumn::from_type(name, *descriptor))
        .collect()
}

/// Errors in a body have no position in the client's statement.
pub(super) fn remove_position(mut error: SqlError) -> SqlError {
    error.position = None;
    error
}

impl Interpreter<'_> {
    pub(super) fn compile(
        &self,
        statement: &Statement,
        parameter_types: &[Type],
        variables: &[Variable],
        bindings: Option<&Arc<Bindings>>,
    ) -> SqlResult<Compiled> {
        let catalog = &Arc::new(self.get_catalog().track_reads());
        let mut binder = Binder::new(catalog, Parameters::new(parameter_types));
        binder.bindings = bindings.cloned().unwrap_or_default();
        binder.trigger_id = self.trigger_id;
        let bound = binder
            .bind_with_variables(statement, variables, self.name_priority)
            .inspect_err(|_| self.caller.store.record_failed_binding())
            .map_err(remove_position)?;
        binder.parameters.check_declared(parameter_types.len())?;
        if !self.is_volatile
            && (binder.findings.locks_rows || !binder.findings.tables.written.is_empty())
        {
            return Err(sql_error!(
                FEATURE_NOT_SUPPORTED,
                "writing or locking rows is not allowed in a non-volatile function"
            ));
        }
        // A variable is no constant, so a call on it fails only when it is reached.
        binder.findings.eager_calls.clear();
        // If folding its constants fails, running the statement reports that.
        let compile_expression = |outputs| CompiledExpressions::new(outputs, None, catalog).ok();
        Ok(Compiled {
            variables: variables.to_vec(),
            expression: find_expression(&bound)
                .filter(|_| binder.findings.procedure_id.is_none())
                .and_then(compile_expression),
            fields: find_output_fields(&binder, &bound),
            locks_rows: binder.findings.locks_rows,
            has_nominal_array: (bound.main.get_columns().iter())
                .any(|column| binder.may_be_nominal_array(column.get_type())),
            procedure_id: binder.findings.procedure_id,
            columns: binder.describe_outputs(&bound.main).into(),
            statement: DataStatement::new(bound, &binder, catalog)?,
            read_ids: catalog.list_read_ids(),
            tables: binder.findings.tables,
            search_path: Arc::clone(catalog.get_search_path()),
        })
    }

    /// Compiles a statement that runs once, and sees the variables of `frame`.
    pub(super) fn compile_in_frame(
        &self,
        statement: &Statement,
        frame: &Frame,
    ) -> SqlResult<Compiled> {
        self.compile(statement, &frame.list_input_types(), &frame.variables, None)
    }

    pub(super) fn replace_catalog(&mut self, catalog: Option<Arc<Catalog>>) {
        self.new_catalog = catalog;
        self.prepared.clear();
        self.declared_shapes.clear();
    }

    #[inline]
    pub(super) fn prepare_statement(&mut self, embedded: &Embedded) -> SqlResult<&mut Prepared> {
        self.refresh_catalog()?;
        let index = embedded.id % MAX_PREPARED_COUNT;
        let is_current = |prepared: &Prepared| {
            prepared.statement_id == embedded.id
                && prepared.shape_version == self.frame.shape_version
        };
        if !self.prepared.get(index).and_then(Option::as_ref).is_some_and(is_current) {
            self.replace_prepared(index, embedded)?;
        }
        Ok(self.prepared[index].as_mut().expect("the statement has been prepared"))
    }

    #[inline(never)]
    fn replace_prepared(&mut self, index: usize, embedded: &Embedded) -> SqlResult<()> {
        let shape_version = self.frame.shape_version;
        if self.prepared.len() <= index {
            self.prepared.resize_with(index + 1, || None);
        }
        let prepared = match self.prepared[index]
            .take()
            .filter(|prepared| prepared.statement_id == embedded.id)
        {
            Some(prepared) if prepared.compiled.variables == self.frame.variables => {
                Prepared { shape_version, ..prepared }
            }
            _ => Prepared {
                compiled: self.find_or_compile(embedded)?,
                shape_version,
                statement_id: embedded.id,
                registers: None,
            },
        };
        if prepared.compiled.expression.is_some() {
            self.record_read_ids(&prepared.compiled.read_ids);
        }
        self.prepared[index] = Some(prepared);
        Ok(())
    }

    fn find_or_compile(&self, embedded: &Embedded) -> SqlResult<Arc<Compiled>> {
        let variables = &self.frame.variables;
        self.find_or_insert((self.cache_key, embedded.id), variables, || {
            let bindings = self.bindings.as_ref();
            self.compile(&embedded.statement, &self.frame.list_input_types(), variables, bindings)
        })
    }

    /// Fails if a call in `embedded` has a constant argument that is not supported.
    pub(super) fn probe_calls(&self, embedded: &Embedded) -> SqlResult<()> {
        if !is_data_statement(&embedded.statement) {
            return Ok(());
        }
        let mut binder =
            Binder::new(self.get_catalog(), Parameters::new(&self.frame.list_input_types()));
        (binder.bindings, binder.probes_calls) = (self.bindings.clone().unwrap_or_default(), true);
        binder.trigger_id = self.trigger_id;
        binder.bind_with_variables(
            &embedded.statement,
            &self.frame.variables,
            self.name_priority,
        )?;
        binder.findings.refused_call.map_or(Ok(()), Err)
    }

    pub(super) fn record_bindings(&self, query: &Embedded) -> SqlResult<Recording> {
        let parameters = Parameters::new(&self.frame.list_input_types());
        Recording::create(self.get_catalog(), parameters, |binder| {
            binder.bind_with_variables(&query.statement, &self.frame.variables, self.name_priority)
        })
    }

    pub(super) fn find_or_insert(
        &self,
        key: StatementKey,
        variables: &[Variable],
        compile: impl FnOnce() -> SqlResult<Compiled>,
    ) -> SqlResult<Arc<Compiled>> {
        let catalog = self.get_catalog();
        if key.0.is_none() || catalog.is_edited() {
            return compile().map(Arc::new);
        }
        let cache = &self.caller.host.get_plan_cache().function_statements;
        if let Some(compiled) = cache.find(catalog.get_plan_key(), key)
            && compiled.variables == *variables
            && compiled.search_path == *catalog.get_search_path()
        {
            return Ok(compiled);
        }
        let compiled = Arc::new(compile()?);
        cache.insert(catalog.get_plan_key(), key, Arc::clone(&compiled));
        Ok(compiled)
    }

    /// Returns the row type of the result, if the only one of `columns` is a whole row of it. The
    /// language `sql` accepts that in place of the fields. So does PL/pgSQL in a function with an array
    /// of a table's rows, whose elements have no type by which `unnest` could expand them.
    pub(super) fn find_whole_row_type(&self, columns: &[ResultColumn]) -> Option<TypeDescriptor> {
        let (Some(ValueType::Row(id)), [column]) = (self.result_type, columns) else { return None };
        let may_be_element = || {
            column.nominal_oid.is_none()
                && self.get_catalog().find_relation_by_id(id).is_some()
                && self.result_columns.first().is_none_or(|first| first.data_type != Type::Record)
                && self.frame.list_input_types().contains(&Type::RECORD_ARRAY)
        };
        let row_type = TypeDescriptor::from_relation(id);
        let is_whole_row = column.data_type == Type::Record
            && column.nominal_oid.is_none_or(|oid| Some(oid) == row_type.nominal_oid)
            && (self.is_sql || may_be_element());
        is_whole_row.then_some(row_type)
    }

    /// Checks that rows with `columns` can be the result. PL/pgSQL converts none of their values.
    pub(super) fn check_result_columns(&self, columns: &[ResultColumn]) -> SqlResult<()> {
        let is_accepted = |(actual, expected): (&ResultColumn, &ResultColumn)| match self.is_sql {
            true => {
                actual.data_type == expected.data_type
                    || find_cast(actual.data_type, expected.data_type)
                        .is_some_and(|cast| cast.context <= CastContext::Assignment)
            }
            false => {
                actual.get_type().get_oid() == expected.get_type().get_oid()
                    && [NO_TYPMOD, actual.type_modifier].contains(&expected.type_modifier)
            }
        };
        match (columns, self.is_sql) {
            _ if self.find_whole_row_type(columns).is_some() => Ok(()),
            _ if columns.len() == self.result_columns.len()
                && columns.iter().zip(&*self.result_columns).all(is_accepted) =>
            {
                Ok(())
            }
            ([ResultColumn { data_type: Type::Record, .. }], true)
                if self.result_type.is_none() =>
            {
                Err(SqlError::unsupported("a row as the only output of a function's last query"))
            }
            (_, true) => Err(sql_error!(
                INVALID_FUNCTION_DEFINITION,
                "the function's last statement does not match its return type"
            )),
            (_, false) => Err(sql_error!(
                DATATYPE_MISMATCH,
                "structure of query does not match function result type"
            )),
        }
    }

    /// Returns the columns of a statement of a function, without running it.
    pub(super) fn describe_embedded(&self, embedded: &Embedded) -> SqlResult<Arc<[ResultColumn]>> {
        if !is_data_statement(&embedded.statement) {
            return Ok(Arc::default());
        }
        let compiled = self.find_or_compile(embedded)?;
        Ok(if compiled.procedure_id.is_some() {
            Arc::default()
        } else {
            Arc::clone(&compiled.columns)
        })
    }

    pub(super) fn check_sql_body(&self, body: &Body) -> SqlResult<()> {
        let mut columns = Arc::default();
        for instruction in &body.block.instructions {
            if let Instruction::Perform(embedded)
            | Instruction::ReturnQuery(Command::Static(embedded)) = instruction
            {
                columns = self.describe_embedded(embedded)?;
            }
        }
        if self.result_kind == ResultKind::Nothing {
            Ok(())
        } else {
            self.check_result_columns(&columns)
        }
    }
}
