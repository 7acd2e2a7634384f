//! Compiles the statements of a function without running it.
//!
//! A function with an error may still work: a table may exist only when it runs, and the fields of a
//! record are those of the last assignment in the text, which need not be the last one at run time.

use std::sync::Arc;

use celldb_sql_parser::ast::procedural::{Block, Command, Embedded, Instruction, LoopKind, Target};
use celldb_sql_types::{SqlResult, Type, Value};

use super::Interpreter;
use crate::ResultColumn;
use crate::environment::Environment;
use celldb_sql_binder::bind::Shape;
use celldb_sql_catalog::{Function, FunctionResult, Trigger};

/// Fails if a statement of `function` does not compile, or has a call whose constant arguments are not
/// supported. A trigger function is checked for the table of each of its triggers.
pub(crate) fn check_function_support(
    function: &Function,
    environment: &Environment,
) -> SqlResult<()> {
    let block = &function.body.tree.block;
    if function.is_polymorphic() {
        return Ok(());
    }
    if function.result != FunctionResult::Trigger {
        return Interpreter::for_function(environment, function).check_block(block);
    }
    let triggers = environment.catalog.get_triggers();
    triggers.filter(|trigger| trigger.function_id == function.id).try_for_each(|trigger| {
        Interpreter::for_trigger(environment, function, trigger).check_block(block)
    })
}

/// Like [`check_function_support`], for the `WHEN` condition of `trigger`.
pub(crate) fn check_trigger_condition(
    trigger: &Trigger,
    environment: &Environment,
) -> SqlResult<()> {
    let Some(condition) = &trigger.condition else { return Ok(()) };
    Interpreter::for_condition(environment, trigger, condition).check_all(condition.find_query())
}

impl Interpreter<'_> {
    fn check_block(&mut self, block: &Block) -> SqlResult<()> {
        self.run_in_scope(|interpreter| {
            interpreter.frame.qualifier = block.label.as_deref().map(Into::into);
            for declaration in &block.declarations {
                let columns = interpreter.check_optional(declaration.default.as_ref())?;
                let default_type =
                    columns.first().map_or(Type::Unknown.into(), ResultColumn::get_type);
                let shape = interpreter.resolve_shape(&declaration.declared_type, default_type)?;
                interpreter.frame.declare(&declaration.name, shape);
            }
            interpreter.check_instructions(&block.instructions)?;
            for name in ["sqlstate", "sqlerrm"] {
                interpreter.frame.declare_value(name, Type::Text, Value::Null);
            }
            let mut handlers = block.handlers.iter();
            handlers.try_for_each(|handler| interpreter.check_instructions(&handler.instructions))
        })
    }

    fn check_instructions(&mut self, instructions: &[Instruction]) -> SqlResult<()> {
        instructions.iter().try_for_each(|instruction| self.check_instruction(instruction))
    }

    fn check_instruction(&mut self, instruction: &Instruction) -> SqlResult<()> {
        match instruction {
            Instruction::Block(block) => self.check_block(block),
            Instruction::Assign { target, value } => {
                let row = self.find_row_variable(value).and_then(|index| self.frame.get_row(index));
                if let Some(columns) = row.map(|(columns, _)| Arc::clone(columns)) {
                    self.assign_columns(std::slice::from_ref(target), &columns);
                    return Ok(());
                }
                self.check_all([value])
            }
            Instruction::AssignElement { subscripts, value, .. } => {
                self.check_all(subscripts.iter().chain([value]))
            }
            Instruction::Branch { branches, otherwise } => {
                for (condition, instructions) in branches {
                    self.check_all([condition])?;
                    self.check_instructions(instructions)?;
                }
                self.check_instructions(otherwise.as_deref().unwrap_or_default())
            }
            Instruction::Loop { label, kind, instructions } => self.run_in_scope(|interpreter| {
                interpreter.check_loop_header(label.as_deref(), kind)?;
                interpreter.check_instructions(instructions)
            }),
            Instruction::Exit { condition, .. } => self.check_all(condition),
            Instruction::Return(value) | Instruction::ReturnNext(value) => {
                self.check_all(value.iter().filter(|value| self.find_row_variable(value).is_none()))
            }
            Instruction::ReturnQuery(command) => self.check_command(command, &[]),
            Instruction::Raise(raise) => self
                .check_all(raise.arguments.iter().chain(raise.options.iter().map(|pair| &pair.1))),
            Instruction::Assert { condition, message } => {
                self.check_all([condition].into_iter().chain(message))
            }
            Instruction::Run { command, targets, .. } => self.check_command(command, targets),
            Instruction::Perform(query) => self.check_all([query]),
            Instruction::GetDiagnostics(_) | Instruction::EndTransaction(_) => Ok(()),
        }
    }

    fn check_loop_header(&mut self, label: Option<&str>, kind: &LoopKind) -> SqlResult<()> {
        match kind {
            LoopKind::Endless => Ok(()),
            LoopKind::While(value) | LoopKind::Elements { array: value, .. } => {
                self.check_all([value])
            }
            LoopKind::Integers { variable, first, last, step, .. } => {
                self.check_all([first, last].into_iter().chain(step))?;
                self.frame.qualifier = label.map(Into::into);
                self.frame.declare_value(variable, Type::Int4, Value::Null);
                Ok(())
            }
            LoopKind::Rows { targets, command } => self.check_command(command, targets),
        }
    }

    fn check_command(&mut self, command: &Command, targets: &[Target]) -> SqlResult<()> {
        let columns = match command {
            Command::Static(embedded) => self.check_optional(Some(embedded))?,
            Command::Dynamic { text, arguments } => {
                self.check_all(arguments.iter().chain([text])).map(|()| Arc::default())?
            }
        };
        self.assign_columns(targets, &columns);
        Ok(())
    }

    /// Gives `columns` to the only one of `targets`, if that is a `record`.
    fn assign_columns(&mut self, targets: &[Target], columns: &Arc<[ResultColumn]>) {
        if let [Target { variable, field: None }] = targets
            && let Some(index) = self.frame.find_variable(variable)
            && let Shape::Row { relation_id: None, .. } = self.frame.variables[index].shape
        {
            self.frame.set_row(index, columns, None);
        }
    }

    fn check_all<'b>(&self, statements: impl IntoIterator<Item = &'b Embedded>) -> SqlResult<()> {
        statements
            .into_iter()
            .try_for_each(|embedded| self.check_optional(Some(embedded)).map(drop))
    }

    /// Returns the columns of the statement, if there is one.
    fn check_optional(&self, embedded: Option<&Embedded>) -> SqlResult<Arc<[ResultColumn]>> {
        let Some(embedded) = embedded else { return Ok(Arc::default()) };
        let columns = self.describe_embedded(embedded)?;
        self.probe_calls(embedded).map(|()| columns)
    }
}
