//! PL/pgSQL's instructions.

use celldb_sql_types::{SqlResult, sql_error};

use super::{BodyParser, ScopedVariable};
use crate::ast::procedural::{
    Block, Declaration, DeclaredType, Embedded, Instruction, LoopKind, Target, TransactionEnd,
};

/// The variable that holds the operand of `CASE`.
const CASE_OPERAND: &str = "case operand";

impl BodyParser<'_, '_> {
    /// Parses instructions up to the keyword that ends their block or branch.
    pub(super) fn parse_instructions(&mut self) -> SqlResult<Vec<Instruction>> {
        let outer_deepest = std::mem::replace(&mut self.sql.deepest, self.sql.depth);
        self.sql.increase_height()?;
        self.sql.depth += 1;
        let mut instructions = Vec::new();
        while !self.sql.is_at_any(&["end", "exception", "when", "else", "elsif", "elseif"]) {
            if !self.sql.accept("null") {
                instructions.push(self.parse_instruction()?);
            }
            self.sql.expect(";")?;
        }
        (self.sql.depth, self.sql.deepest) = (self.sql.depth - 1, outer_deepest);
        Ok(instructions)
    }

    fn parse_instruction(&mut self) -> SqlResult<Instruction> {
        let label = self.parse_label()?;
        if matches!(self.sql.peek_symbol(1), ":=" | "=" | "." | "[")
            && !self.sql.is_at_any(&["if", "return", "select", "perform", "while"])
        {
            let target = self.parse_target()?;
            return self.parse_assignment(target);
        }
        self.sql.refuse_keywords("PL/pgSQL's", &["open", "fetch", "move", "close"])?;
        match self.sql.peek_symbol(0) {
            "declare" | "begin" => self.parse_block(label).map(Instruction::Block),
            "loop" | "while" | "for" | "foreach" => self.parse_loop(label),
            "if" => self.parse_if(),
            "case" => self.parse_case(),
            "exit" | "continue" => self.parse_exit(),
            "return" => self.parse_return(),
            "raise" => self.parse_raise().map(Instruction::Raise),
            "assert" => self.parse_assert(),
            "get" => self.parse_get_diagnostics(),
            "commit" | "rollback" if matches!(self.sql.peek_symbol(1), ";" | "and") => {
                let is_commit = self.sql.parse_label()? == "commit";
                let is_chained = self.sql.parse_chaining();
                Ok(Instruction::EndTransaction(TransactionEnd { is_commit, is_chained }))
            }
            "perform" => {
                self.sql.advance();
                self.parse_expression(&[";"]).map(Instruction::Perform)
            }
            _ => self.parse_run(),
        }
    }

    fn parse_assignment(&mut self, target: Target) -> SqlResult<Instruction> {
        let mut subscripts = Vec::new();
        while self.sql.accept("[") {
            subscripts.push(self.parse_expression(&["]", ":"])?);
            self.sql.refuse(&[":"], "assignment to a slice")?;
            self.sql.expect("]")?;
        }
        self.sql.refuse(&["."], "assignment to this part of a variable")?;
        self.sql.expect_choice(&[(&[":="], ()), (&["="], ())])?;
        let value = self.parse_expression(&[";"])?;
        Ok(if subscripts.is_empty() {
            Instruction::Assign { target, value }
        } else {
            Instruction::AssignElement { target, subscripts, value }
        })
    }

    /// Parses `condition THEN instructions`, of which `parse_condition` reads the first part.
    fn parse_branches(
        &mut self,
        keywords: &[&str],
        parse_condition: impl Fn(&mut Self) -> SqlResult<Embedded>,
    ) -> SqlResult<Vec<(Embedded, Vec<Instruction>)>> {
        let mut branches = Vec::new();
        while branches.is_empty() || self.sql.accept_any(keywords) {
            let condition = parse_condition(self)?;
            self.sql.expect("then")?;
            branches.push((condition, self.parse_instructions()?));
        }
        Ok(branches)
    }

    fn parse_else(&mut self, construct: &str) -> SqlResult<Option<Vec<Instruction>>> {
        let otherwise = self.sql.accept("else").then(|| self.parse_instructions()).transpose()?;
        self.sql.expect_sequence(&["end", construct]).map(|()| otherwise)
    }

    fn parse_if(&mut self) -> SqlResult<Instruction> {
        self.sql.expect("if")?;
        let branches =
            self.parse_branches(&["elsif", "elseif"], |parser| parser.parse_expression(&["then"]))?;
        Ok(Instruction::Branch {
            branches,
            otherwise: Some(self.parse_else("if")?.unwrap_or_default()),
        })
    }

    fn parse_case(&mut self) -> SqlResult<Instruction> {
        self.sql.expect("case")?;
        let operand =
            (!self.sql.is_at("when")).then(|| self.parse_expression(&["when"])).transpose()?;
        self.sql.expect("when")?;
        let branches = self.parse_branches(&["when"], |parser| match operand {
            Some(_) => parser.parse_membership_test(CASE_OPERAND),
            None => parser.parse_expression(&["then"]),
        })?;
        let instructions =
            vec![Instruction::Branch { branches, otherwise: self.parse_else("case")? }];
        let declare = |operand| Declaration {
            name: CASE_OPERAND.to_owned(),
            declared_type: DeclaredType::Inferred,
            is_constant: true,
            is_not_null: false,
            default: Some(operand),
        };
        Ok(Instruction::Block(Block {
            declarations: operand.into_iter().map(declare).collect(),
            instructions,
            ..Block::default()
        }))
    }

    fn parse_loop(&mut self, label: Option<String>) -> SqlResult<Instruction> {
        let kind = if self.sql.accept("while") {
            LoopKind::While(self.parse_expression(&["loop"])?)
        } else if self.sql.accept("for") {
            self.parse_for()?
        } else if self.sql.accept("foreach") {
            let target = self.parse_target()?;
            self.sql.refuse(&["slice"], "FOREACH with SLICE")?;
            self.sql.expect_sequence(&["in", "array"])?;
            LoopKind::Elements { target, array: self.parse_expression(&["loop"])? }
        } else {
            LoopKind::Endless
        };
        self.sql.expect("loop")?;
        let outer_count = self.variables.len();
        if let LoopKind::Integers { variable, .. } = &kind {
            let (label, name) = (label.clone(), variable.clone());
            self.variables.push(ScopedVariable { label, name, is_constant: false });
        }
        self.constructs.push((label.clone(), true));
        let instructions = self.parse_instructions()?;
        self.variables.truncate(outer_count);
        self.constructs.pop();
        self.sql.expect_sequence(&["end", "loop"])?;
        self.parse_label_name()?;
        Ok(Instruction::Loop { label, kind: Box::new(kind), instructions })
    }

    fn parse_for(&mut self) -> SqlResult<LoopKind> {
        let assigned_constant = self.assigned_constant.clone();
        let targets = self.parse_targets()?;
        self.sql.expect("in")?;
        let is_reverse = self.sql.accept("reverse");
        let has_range = self.sql.peek_symbol(self.find_terminator(&["..", "loop"])) == "..";
        let ([Target { variable, field: None }], true) = (&targets[..], has_range) else {
            return Ok(LoopKind::Rows { targets, command: self.parse_command(&["loop"])? });
        };
        // This loop declares its variable.
        self.assigned_constant = assigned_constant;
        let first = self.parse_expression(&[".."])?;
        self.sql.expect("..")?;
        let last = self.parse_expression(&["by", "loop"])?;
        let step = self.sql.accept("by").then(|| self.parse_expression(&["loop"])).transpose()?;
        Ok(LoopKind::Integers { variable: variable.clone(), is_reverse, first, last, step })
    }

    fn parse_exit(&mut self) -> SqlResult<Instruction> {
        let is_continue = self.sql.expect_choice(&[(&["exit"], false), (&["continue"], true)])?;
        let label = self.parse_label_name()?;
        let target = self
            .constructs
            .iter()
            .rfind(|(name, is_loop)| if label.is_some() { *name == label } else { *is_loop });
        if !target.is_some_and(|&(_, is_loop)| is_loop || !is_continue) {
            return Err(sql_error!(SYNTAX_ERROR, "EXIT or CONTINUE refers to no enclosing loop"));
        }
        let condition =
            self.sql.accept("when").then(|| self.parse_expression(&[";"])).transpose()?;
        Ok(Instruction::Exit { is_continue, label, condition })
    }

    fn parse_return(&mut self) -> SqlResult<Instruction> {
        self.sql.expect("return")?;
        if self.sql.accept("query") {
            return self.parse_command(&[";"]).map(Instruction::ReturnQuery);
        }
        let is_next = self.sql.accept("next");
        let returns_own_row = (0..self.find_terminator(&[";"])).all(|distance| {
            matches!(
                self.sql.peek_symbol(distance),
                "new" | "old" | "null" | "coalesce" | "(" | "," | ")"
            )
        });
        self.assigned_fields.take_if(|_| !returns_own_row);
        let value = (!self.sql.is_at(";")).then(|| self.parse_expression(&[";"])).transpose()?;
        Ok(if is_next { Instruction::ReturnNext(value) } else { Instruction::Return(value) })
    }
}
