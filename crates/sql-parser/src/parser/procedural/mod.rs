//! The bodies of functions. This file has PL/pgSQL's blocks and declarations.

mod control;
mod diagnostics;
mod embedded;

use celldb_sql_types::{SqlError, SqlResult, SqlState, sql_error};

use super::Parser;
use crate::ast::procedural::{
    Block, Body, Command, Declaration, DeclaredType, Embedded, Handler, Instruction, NamePriority,
    Target,
};
use crate::lexer::TokenKind;

/// Bounds the names that each embedded statement can see.
const MAX_DECLARATION_COUNT: usize = 1000;

struct BodyParser<'p, 'a> {
    sql: &'p mut Parser<'a>,
    embedded_count: usize,
    declaration_count: usize,
    /// The enclosing blocks and loops, innermost last: the label of each, and whether it is a loop.
    constructs: Vec<(Option<String>, bool)>,
    /// See [`Body::assigned_fields`].
    assigned_fields: Option<Vec<String>>,
    has_dynamic_statement: bool,
    /// The declared variables that are in scope, innermost last.
    variables: Vec<ScopedVariable>,
    /// See [`Body::assigned_constant`].
    assigned_constant: Option<String>,
}

/// The words that both SQL and PL/pgSQL reserve.
const RESERVED_WORDS: [&str; 15] = [
    "all", "case", "else", "end", "for", "from", "in", "into", "not", "null", "or", "then", "to",
    "using", "when",
];

struct ScopedVariable {
    label: Option<String>,
    name: String,
    is_constant: bool,
}

impl Parser<'_> {
    pub(crate) fn parse_sql_body(&mut self) -> SqlResult<Body> {
        let statements = self.parse_statements()?.into_iter().enumerate();
        let mut statements: Vec<_> =
            statements.map(|(id, parsed)| Embedded { id, statement: parsed.statement }).collect();
        statements.iter().try_for_each(|embedded| embedded.statement.check_embeddable())?;
        let result = statements.pop().map(|last| Instruction::ReturnQuery(Command::Static(last)));
        let instructions = statements.into_iter().map(Instruction::Perform).chain(result).collect();
        Ok(Body {
            block: Block { instructions, ..Block::default() },
            name_priority: NamePriority::SqlFunction,
            assigned_fields: None,
            writes_rows: self.writes_rows,
            has_dynamic_statement: false,
            assigned_constant: None,
            new_syntax: self.new_syntax,
            byte_count: self.estimate_tree_bytes(),
        })
    }

    /// `TG_ARGV` starts at index 0, unlike every other array, so its bounds must stay invisible.
    fn check_trigger_arguments(&self) -> SqlResult<()> {
        const FUNCTIONS: [&str; 6] =
            ["any", "all", "unnest", "array_length", "cardinality", "array_to_string"];
        for index in (2..self.tokens.len()).filter(|&index| self.peek_symbol(index) == "tg_argv") {
            let [function, before, after] =
                [index - 2, index - 1, index + 1].map(|index| self.peek_symbol(index));
            if !(matches!(after, "[" | "is")
                || matches!(before, "array" | "-" | "?|" | "?&")
                || (before == "(" && FUNCTIONS.contains(&function)))
            {
                return Err(SqlError::unsupported("this use of TG_ARGV without a subscript"));
            }
        }
        Ok(())
    }

    pub(crate) fn parse_procedural_body(&mut self) -> SqlResult<Body> {
        self.check_trigger_arguments()?;
        let name_priority = self.parse_clause(&["#", "variable_conflict"], |parser| {
            parser.expect_choice(&[
                (&["error"], NamePriority::Ambiguous),
                (&["use_column"], NamePriority::Column),
                (&["use_variable"], NamePriority::Variable),
            ])
        })?;
        self.refuse(&["#", "print_strict_params"], "#print_strict_params")?;
        self.refuse(&["#", "option"], "#option")?;
        let mut parser = BodyParser {
            sql: self,
            embedded_count: 0,
            declaration_count: 0,
            constructs: Vec::new(),
            assigned_fields: Some(Vec::new()),
            has_dynamic_statement: false,
            variables: Vec::new(),
            assigned_constant: None,
        };
        let label = parser.parse_label()?;
        let block = parser.parse_block(label)?;
        parser.sql.accept(";");
        Ok(Body {
            block,
            name_priority: name_priority.unwrap_or_default(),
            assigned_fields: parser.assigned_fields,
            has_dynamic_statement: parser.has_dynamic_statement,
            assigned_constant: parser.assigned_constant,
            new_syntax: self.new_syntax,
            writes_rows: self.writes_rows,
            byte_count: self.estimate_tree_bytes(),
        })
    }
}

impl BodyParser<'_, '_> {
    fn parse_label(&mut self) -> SqlResult<Option<String>> {
        if !self.sql.accept("<<") {
            return Ok(None);
        }
        let label = self.parse_label_name()?.ok_or_else(|| self.sql.create_syntax_error())?;
        self.sql.expect(">>").map(|()| Some(label))
    }

    /// A label can be a keyword of SQL, unless PL/pgSQL reserves it too.
    fn parse_label_name(&mut self) -> SqlResult<Option<String>> {
        if self.sql.is_at_identifier() {
            return self.sql.parse_optional_identifier();
        }
        if self.sql.peek_category(0).is_none() || self.sql.is_at_any(&RESERVED_WORDS) {
            return Ok(None);
        }
        self.sql.new_syntax = Some("a label that is a keyword of SQL");
        self.sql.parse_label().map(Some)
    }

    fn parse_block(&mut self, label: Option<String>) -> SqlResult<Block> {
        let mut declarations = Vec::new();
        if self.sql.accept("declare") {
            while !self.sql.is_at("begin") {
                if !self.sql.accept("declare") {
                    let declaration = self.parse_declaration()?;
                    if declarations.iter().any(|other: &Declaration| other.name == declaration.name)
                    {
                        return Err(sql_error!(
                            SYNTAX_ERROR,
                            "duplicate declaration of \"{}\"",
                            declaration.name
                        ));
                    }
                    declarations.push(declaration);
                }
            }
        }
        self.sql.expect("begin")?;
        let outer_count = self.variables.len();
        self.variables.extend(declarations.iter().map(
            |Declaration { name, is_constant, .. }| ScopedVariable {
                label: label.clone(),
                name: name.clone(),
                is_constant: *is_constant,
            },
        ));
        self.constructs.push((label.clone(), false));
        let instructions = self.parse_instructions()?;
        let mut handlers = Vec::new();
        if self.sql.accept("exception") {
            while handlers.is_empty() || self.sql.is_at("when") {
                handlers.push(self.parse_handler()?);
            }
        }
        self.constructs.pop();
        self.variables.truncate(outer_count);
        self.sql.expect("end")?;
        self.parse_label_name()?;
        Ok(Block { label, declarations, instructions, handlers })
    }

    fn parse_declaration(&mut self) -> SqlResult<Declaration> {
        self.declaration_count += 1;
        if self.declaration_count > MAX_DECLARATION_COUNT {
            return Err(sql_error!(
                PROGRAM_LIMIT_EXCEEDED,
                "a function can declare at most {MAX_DECLARATION_COUNT} variables"
            ));
        }
        let name = self.sql.parse_label()?;
        self.record_assignment(&Target { variable: name.clone(), field: None });
        self.sql.refuse_keywords("a variable declared as", &["alias", "cursor", "no", "scroll"])?;
        let is_constant = self.sql.accept("constant");
        let declared_type = self.parse_declared_type()?;
        self.sql.refuse(&["collate"], "a variable with COLLATE")?;
        let is_not_null = self.sql.accept_sequence(&["not", "null"]);
        let default = self
            .sql
            .accept_any(&[":=", "=", "default"])
            .then(|| self.parse_expression(&[";"]))
            .transpose()?;
        self.sql.expect(";")?;
        Ok(Declaration { name, declared_type, is_constant, is_not_null, default })
    }

    fn parse_declared_type(&mut self) -> SqlResult<DeclaredType> {
        let distance =
            (1..).step_by(2).find(|&distance| self.sql.peek_symbol(distance) != ".").unwrap_or(1);
        if self.sql.peek_symbol(distance) != "%" {
            return self.sql.parse_type_name().map(DeclaredType::Named);
        }
        let position = self.sql.get_position();
        let mut parts = self.sql.parse_name_parts(Parser::parse_label)?;
        if self.sql.accept_sequence(&["%", "rowtype"]) {
            return self.sql.create_name(parts, position).map(DeclaredType::Row);
        }
        self.sql.expect_sequence(&["%", "type"])?;
        let name = parts.pop().unwrap_or_default();
        let table =
            (!parts.is_empty()).then(|| self.sql.create_name(parts, position)).transpose()?;
        Ok(DeclaredType::Copied { table, name })
    }

    fn parse_handler(&mut self) -> SqlResult<Handler> {
        self.sql.expect("when")?;
        let mut conditions = Vec::new();
        while conditions.is_empty() || self.sql.accept("or") {
            conditions.push(self.parse_condition_name()?);
        }
        self.sql.expect("then")?;
        let catches_others =
            conditions.extract_if(.., |condition| condition == "others").count() > 0;
        let states = conditions
            .iter()
            .map(|condition| SqlState::from_condition(condition))
            .collect::<SqlResult<_>>()?;
        Ok(Handler { states, catches_others, instructions: self.parse_instructions()? })
    }

    fn parse_condition_name(&mut self) -> SqlResult<String> {
        if self.sql.accept("sqlstate") {
            self.sql.parse_string()
        } else {
            self.sql.parse_identifier()
        }
    }

    fn parse_target(&mut self) -> SqlResult<Target> {
        if matches!(self.sql.peek(0), Some(TokenKind::Parameter(_))) {
            return Err(self
                .sql
                .create_unsupported_error("assignment to a parameter by its number"));
        }
        let variable = self.sql.parse_label()?;
        let target =
            Target { variable, field: self.sql.parse_clause(&["."], Parser::parse_label)? };

        self.record_assignment(&target);
        let variables = || self.variables.iter().rev();
        let variable =
            variables().find(|variable| variable.name == target.variable).or_else(|| {
                variables().find(|ScopedVariable { label, name, .. }| {
                    label.as_ref() == Some(&target.variable) && Some(name) == target.field.as_ref()
                })
            });
        if let Some(ScopedVariable { name, is_constant: true, .. }) = variable {
            self.assigned_constant.get_or_insert_with(|| name.clone());
        }
        Ok(target)
    }

    fn parse_targets(&mut self) -> SqlResult<Vec<Target>> {
        let mut targets = vec![self.parse_target()?];
        while self.sql.accept(",") {
            targets.push(self.parse_target()?);
        }
        Ok(targets)
    }

    fn record_assignment(&mut self, target: &Target) {
        match (target.variable.as_str(), &target.field, &mut self.assigned_fields) {
            ("new" | "old", Some(field), Some(fields)) => fields.push(field.clone()),
            ("new" | "old", None, fields) => *fields = None,
            _ => {}
        }
    }
}
