//! Runs blocks and instructions.

use std::sync::Arc;

use celldb_sql_catalog::ValueType;
use celldb_sql_parser::ast::procedural::{Block, Command, Embedded, Instruction, Target};
use celldb_sql_types::{
    SqlError, SqlResult, Type, Value, check_value_size, count_steps, sql_error,
};

use super::call::{ResumePoint, is_nested_call};
use super::compilation::is_data_statement;
use super::statement::{Outcome, RowLimit};
use super::{Interpreter, ResultKind};

use celldb_sql_binder::routine::Callee;
use celldb_sql_binder::routine::internal::{self, into_field_values};

/// An instruction costs about as much as this many of the steps that `count_steps` counts.
const STEPS_PER_INSTRUCTION: usize = 16;

/// Assigning a larger element copies the array, and checks its total size.
const MAX_UNMEASURED_ELEMENT_BYTES: usize = 128;

/// Where execution goes after an instruction.
#[derive(Clone, Copy)]
pub(super) enum Flow<'b> {
    Next,
    Exit {
        label: Option<&'b str>,
        is_continue: bool,
    },
    Return,
    /// The call waits for the end of its transaction.
    Suspend,
}

impl Interpreter<'_> {
    pub(super) fn run_block<'b>(&mut self, block: &'b Block) -> SqlResult<Flow<'b>> {
        let flow = self.run_in_scope(|interpreter| {
            if !interpreter.is_resuming() {
                interpreter.frame.qualifier = block.label.as_deref().map(Into::into);
                for declaration in &block.declarations {
                    interpreter.declare_variable(declaration)?;
                }
            }
            match block.handlers.is_empty() {
                true => interpreter.run_instructions(&block.instructions),
                false => interpreter.run_with_handlers(block),
            }
        })?;
        Ok(match flow {
            Flow::Exit { label: label @ Some(_), is_continue: false }
                if label == block.label.as_deref() =>
            {
                Flow::Next
            }
            flow => flow,
        })
    }

    /// Runs `run`, and then removes the variables that it has declared.
    pub(super) fn run_in_scope<T>(&mut self, run: impl FnOnce(&mut Self) -> T) -> T {
        let variable_count = match self.resume_points.pop() {
            Some(ResumePoint::Scope(variable_count)) => variable_count,
            _ => self.frame.variables.len(),
        };
        self.frame.qualifier = None;
        let result = run(self);
        match self.transaction_end {
            Some(_) => self.resume_points.push(ResumePoint::Scope(variable_count)),
            None => self.frame.truncate(variable_count),
        }
        result
    }

    pub(super) fn run_instructions<'b>(
        &mut self,
        instructions: &'b [Instruction],
    ) -> SqlResult<Flow<'b>> {
        count_steps(STEPS_PER_INSTRUCTION)?;
        let first_index = match self.resume_points.pop() {
            Some(ResumePoint::Instruction(index)) => index,
            _ => 0,
        };
        for (index, instruction) in instructions.iter().enumerate().skip(first_index) {
            count_steps(STEPS_PER_INSTRUCTION)?;
            match self.run_instruction(instruction)? {
                Flow::Next => {}
                flow => return Ok(self.pass_flow(flow, || ResumePoint::Instruction(index))),
            }
        }
        Ok(Flow::Next)
    }

    fn run_instruction<'b>(&mut self, instruction: &'b Instruction) -> SqlResult<Flow<'b>> {
        let result = match instruction {
            Instruction::Block(block) => return self.run_block(block),
            Instruction::Branch { branches, otherwise } => {
                return self.run_branch(branches, otherwise.as_deref());
            }
            Instruction::Loop { label, kind, instructions } => {
                return self.run_in_scope(|interpreter| {
                    interpreter.run_loop(label.as_deref(), kind, instructions)
                });
            }
            Instruction::Exit { is_continue, label, condition } => {
                let should_exit =
                    condition.as_ref().map_or(Ok(true), |condition| self.test(condition))?;
                return Ok(if should_exit {
                    Flow::Exit { label: label.as_deref(), is_continue: *is_continue }
                } else {
                    Flow::Next
                });
            }
            Instruction::Return(value) => {
                return self.run_return(value.as_ref()).map(|()| Flow::Return);
            }
            Instruction::Assign { target, value } => self.run_assignment(target, value),
            Instruction::AssignElement { target, subscripts, value } => {
                self.run_element_assignment(target, subscripts, value)
            }
            Instruction::ReturnNext(value) => {
                self.check_returns_set().and_then(|()| self.add_result(value.as_ref()))
            }
            Instruction::ReturnQuery(command) => self.run_return_query(command),
            Instruction::Raise(raise) => self.run_raise(raise),
            Instruction::Assert { condition, message } => {
                self.run_assert(condition, message.as_ref())
            }
            Instruction::EndTransaction(end) => return self.run_transaction_end(*end),
            Instruction::Run { command: Command::Static(embedded), targets, .. }
                if targets.is_empty() && is_nested_call(&embedded.statement) =>
            {
                return self.run_nested_call(embedded);
            }
            Instruction::Run { command, targets, is_strict } => {
                self.run_statement(command, targets, *is_strict)
            }
            Instruction::Perform(query) => self
                .run_embedded(query, RowLimit::Keep(0))
                .map(|outcome| self.record_row_count(outcome.row_count)),
            Instruction::GetDiagnostics(items) => self.run_get_diagnostics(items),
        };
        result.map(|()| Flow::Next)
    }

    fn record_row_count(&mut self, row_count: u64) {
        self.row_count = row_count;
        self.frame.set_found(row_count > 0);
    }

    fn run_assignment(&mut self, target: &Target, value: &Embedded) -> SqlResult<()> {
        let expression = &self.prepare_statement(value)?.compiled.expression;
        if expression.as_ref().is_some_and(|expression| expression.find_append().is_some())
            && self.try_append_element(target, value)?
        {
            return Ok(());
        }
        match self.evaluate(value)? {
            (record @ Value::Record(_), source) => {
                let fields = Arc::clone(&self.prepare_statement(value)?.compiled.fields);
                self.assign_result(target, (record, source, fields))
            }
            (value, source) => self.assign_target(target, value, source),
        }
    }

    /// Runs `target := target || element` without a copy of the array. Returns `false` for another form.
    #[inline(never)]
    fn try_append_element(&mut self, target: &Target, value: &Embedded) -> SqlResult<bool> {
        let Ok((value_index, descriptor)) = self.locate_target(target) else { return Ok(false) };
        let data_type = descriptor.data_type;
        if descriptor != data_type.into()
            || data_type == Type::RECORD_ARRAY
            || self.prepare_statement(value)?.compiled.columns[0].get_type() != descriptor
        {
            return Ok(false);
        }
        let Some((callee, element)) = self.evaluate_appended_element(value, value_index)? else {
            return Ok(false);
        };
        match &mut self.frame.values[value_index] {
            // The size of the whole array is checked and charged a few times for each doubling.
            Value::Array(elements)
                if element.get_size() <= MAX_UNMEASURED_ELEMENT_BYTES
                    && !elements.len().is_multiple_of((elements.len() / 8).next_power_of_two()) =>
            {
                elements.push(element)
            }
            array => {
                let arguments = [array.copy(), element];
                let appended = callee.call(&arguments, &self.create_environment())?;
                self.assign_target(target, appended, descriptor)?;
            }
        }
        Ok(true)
    }

    fn run_element_assignment(
        &mut self,
        target: &Target,
        subscripts: &[Embedded],
        value: &Embedded,
    ) -> SqlResult<()> {
        let (value_index, descriptor) = self.locate_target(target)?;
        let data_type = descriptor.data_type;
        let (builtin, element_type) = match (data_type.get_element_type(), subscripts) {
            (Some(element_type), [_]) => (&internal::ASSIGN_ELEMENT, element_type),
            (None, _) if data_type == Type::Jsonb => (&internal::ASSIGN_JSON_ELEMENT, data_type),
            _ => return Err(SqlError::unsupported(format!("this subscript of type {data_type}"))),
        };
        let (mut arguments, mut types) = (vec![Value::Null; 2], vec![data_type, element_type]);
        for subscript in subscripts {
            let (key, source) = self.evaluate(subscript)?;
            let is_name = data_type == Type::Jsonb && !source.data_type.is_integer();
            let key_type = if is_name { Type::Text } else { Type::Int4 };
            arguments.push(self.convert(key, source, key_type.into())?);
            types.push(key_type);
        }
        arguments[1] = self.evaluate_as(value, element_type)?;
        if let (Value::Array(elements), [_, element, Value::Int(subscript)]) =
            (&mut self.frame.values[value_index], &mut arguments[..])
            && descriptor == data_type.into()
            && element.get_size() <= MAX_UNMEASURED_ELEMENT_BYTES
            && (1..=elements.len() as i64 + 1).contains(subscript)
        {
            check_value_size(*subscript as usize * size_of::<Value>())?;
            elements.resize(elements.len().max(*subscript as usize), Value::Null);
            std::mem::swap(&mut elements[*subscript as usize - 1], element);
            return Ok(());
        }
        arguments[0] = self.frame.values[value_index].copy();
        let changed = Callee::from_builtin(builtin, types, vec![data_type])
            .call(&arguments, &self.create_environment())?;
        self.assign_target(target, changed, data_type.into())
    }

    fn run_branch<'b>(
        &mut self,
        branches: &'b [(Embedded, Vec<Instruction>)],
        otherwise: Option<&'b [Instruction]>,
    ) -> SqlResult<Flow<'b>> {
        let index = match self.resume_points.pop() {
            Some(ResumePoint::Branch(index)) => index,
            _ => {
                let mut index = 0;
                while index < branches.len() && !self.test(&branches[index].0)? {
                    index += 1;
                }
                index
            }
        };
        let instructions =
            branches.get(index).map(|(_, instructions)| &instructions[..]).or(otherwise);
        let instructions =
            instructions.ok_or_else(|| sql_error!(CASE_NOT_FOUND, "case not found"))?;
        let flow = self.run_instructions(instructions)?;
        Ok(self.pass_flow(flow, || ResumePoint::Branch(index)))
    }

    fn run_statement(
        &mut self,
        command: &Command,
        targets: &[Target],
        is_strict: bool,
    ) -> SqlResult<()> {
        let is_static = matches!(command, Command::Static(_));
        let row_limit = match is_static {
            true => RowLimit::Fetch(1 + usize::from(is_strict)),
            false => RowLimit::Keep(1),
        };
        let Outcome { columns, mut rows, mut row_count, is_query, .. } =
            self.run_command(command, row_limit)?;
        match (targets.is_empty(), columns.is_empty()) {
            (true, false) if is_static => {
                return Err(sql_error!(SYNTAX_ERROR, "query has no destination for result data")
                    .with_hint(
                        "If you want to discard the results of a SELECT, use PERFORM instead.",
                    ));
            }
            (true, _) => {}
            (false, true) => {
                return Err(sql_error!(
                    SYNTAX_ERROR,
                    "INTO used with a command that cannot return data"
                ));
            }
            (false, false) if row_count == 0 && is_strict => {
                return Err(sql_error!(NO_DATA_FOUND, "query returned no rows"));
            }
            (false, false) if row_count > 1 && (is_strict || (is_static && !is_query)) => {
                return Err(sql_error!(TOO_MANY_ROWS, "query returned more than one row"));
            }
            (false, false) => {
                self.assign_row(targets, &columns, rows.pop().unwrap_or_default())?;
                row_count = if is_static { row_count.min(1) } else { row_count };
            }
        }
        self.row_count = row_count;
        if matches!(command, Command::Static(embedded) if is_data_statement(&embedded.statement)) {
            self.frame.set_found(row_count > 0);
        }
        Ok(())
    }

    fn check_returns_set(&self) -> SqlResult<()> {
        if self.returns_set || self.is_sql {
            return Ok(());
        }
        Err(sql_error!(
            DATATYPE_MISMATCH,
            "cannot use RETURN NEXT or RETURN QUERY in a non-SETOF function"
        ))
    }

    fn run_return(&mut self, value: Option<&Embedded>) -> SqlResult<()> {
        let takes_value =
            !self.returns_set && matches!(self.result_kind, ResultKind::Value | ResultKind::Row);
        match value {
            Some(value) if takes_value && matches!(self.result_kind, ResultKind::Value) => {
                self.returned_value = Some(self.evaluate(value)?);
                Ok(())
            }
            _ if takes_value => self.add_result(value),
            Some(_) => Err(sql_error!(
                DATATYPE_MISMATCH,
                "RETURN cannot have a parameter in this function"
            )),
            None => Ok(()),
        }
    }

    pub(super) fn add_result(&mut self, value: Option<&Embedded>) -> SqlResult<()> {
        let row = match (self.result_kind, value) {
            (ResultKind::Outputs, None) if let Some(ValueType::Row(_)) = self.result_type => {
                match self.frame.get_row(self.output_indexes[0]).and_then(|(_, fields)| fields) {
                    Some(fields) => fields.to_vec(),
                    None if self.returns_set => vec![Value::Null; self.result_columns.len()],
                    None => return Ok(()),
                }
            }
            (ResultKind::Outputs, None) => {
                let indexes = self.output_indexes.iter();
                indexes.map(|&index| self.frame.copy_value(index)).collect::<SqlResult<_>>()?
            }
            (ResultKind::Value, Some(value)) => {
                vec![self.evaluate_as(value, self.result_columns[0].get_type())?]
            }
            (ResultKind::Row, Some(value)) => match self.evaluate_row(value)? {
                Some(row) => row,
                None if self.returns_set => vec![Value::Null; self.result_columns.len()],
                None => return Ok(()),
            },
            _ => {
                return Err(sql_error!(
                    SYNTAX_ERROR,
                    "RETURN does not match the result of the function"
                ));
            }
        };
        self.result_rows.push(row)
    }

    /// Returns the fields of a row of the result's type, unless it is null.
    fn evaluate_row(&mut self, value: &Embedded) -> SqlResult<Option<Vec<Value>>> {
        if let Some((columns, fields)) =
            self.find_row_variable(value).and_then(|index| self.frame.get_row(index))
        {
            return fields
                .map(|fields| self.check_result_columns(columns).map(|()| fields.to_vec()))
                .transpose();
        }
        let (value, _, sources) = self.evaluate_with_fields(value)?;
        match value {
            Value::Null => Ok(None),
            Value::Record(fields) if fields.len() == self.result_columns.len() => {
                if !sources.is_empty() {
                    self.check_result_columns(&sources)?;
                }
                self.convert_row(
                    into_field_values(Value::Record(fields)),
                    &sources,
                    &self.result_columns,
                )
                .map(Some)
            }
            _ => Err(sql_error!(
                DATATYPE_MISMATCH,
                "the returned value does not match the function's row type"
            )),
        }
    }

    fn run_return_query(&mut self, command: &Command) -> SqlResult<()> {
        self.check_returns_set()?;
        let row_limit = match self.result_kind {
            ResultKind::Nothing => RowLimit::Keep(0),
            _ if self.returns_set => RowLimit::Keep(usize::MAX),
            _ => RowLimit::Fetch(1),
        };
        let Outcome { columns, rows, row_count, .. } = self.run_command(command, row_limit)?;
        if self.result_kind != ResultKind::Nothing {
            self.check_result_columns(&columns)?;
            let row_type = self.find_whole_row_type(&columns);
            for mut row in rows {
                if let Some(row_type) = row_type {
                    match self.convert(row.swap_remove(0), columns[0].get_type(), row_type)? {
                        Value::Null if !self.returns_set => {}
                        Value::Null => self.activation.result_rows.push(vec![
                            Value::Null;
                            self.activation
                                .result_columns
                                .len()
                        ])?,
                        record => self.result_rows.push(into_field_values(record))?,
                    }
                    continue;
                }
                let row = self.convert_row(row, &columns, &self.result_columns)?;
                self.result_rows.push(row)?;
            }
        }
        self.record_row_count(row_count);
        Ok(())
    }
}
