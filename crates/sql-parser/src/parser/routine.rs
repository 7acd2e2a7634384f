//! The definitions of functions, procedures, aggregates and extensions, the statements that name
//! such objects, `CALL` and `DO`.

use celldb_sql_types::{KeywordCategory, SqlResult, Volatility, sql_error};

use super::Parser;
use crate::ast::{
    CodeObject, CreateAggregate, CreateFunction, Definition, FunctionCall, FunctionOption,
    Language, ParameterDefinition, ParameterMode, RoutineKind,
};
use crate::parse_body;

const PARAMETER_MODES: &[(&[&str], ParameterMode)] = &[
    (&["in", "out"], ParameterMode::InOut),
    (&["inout"], ParameterMode::InOut),
    (&["in"], ParameterMode::In),
    (&["out"], ParameterMode::Out),
    (&["variadic"], ParameterMode::Variadic),
];

const VOLATILITIES: &[(&[&str], Volatility)] = &[
    (&["immutable"], Volatility::Immutable),
    (&["stable"], Volatility::Stable),
    (&["volatile"], Volatility::Volatile),
];

const STRICTNESSES: &[(&[&str], bool)] = &[
    (&["strict"], true),
    (&["returns", "null", "on", "null", "input"], true),
    (&["called", "on", "null", "input"], false),
];

const ROUTINE_KINDS: [RoutineKind; 3] =
    [RoutineKind::Function, RoutineKind::Procedure, RoutineKind::Aggregate];

/// The options of an aggregate that change no result.
#[rustfmt::skip]
const IGNORED_AGGREGATE_OPTIONS: &[&str] = &[
    "combinefunc", "finalfunc_modify", "mfinalfunc", "mfinalfunc_modify", "minitcond", "minvfunc",
    "msfunc", "msspace", "mstype", "parallel", "sspace",
];

impl Parser<'_> {
    pub(super) fn parse_create_function(
        &mut self,
        is_replacing: bool,
    ) -> SqlResult<CreateFunction> {
        let kind = self.expect_choice(&[
            (&["function"], RoutineKind::Function),
            (&["procedure"], RoutineKind::Procedure),
        ])?;
        let name = self.parse_name_from(Self::parse_function_name)?;
        self.expect("(")?;
        let mut function = CreateFunction {
            kind,
            name,
            is_replacing,
            parameters: self.parse_list_until(")", Self::parse_parameter)?,
            result: None,
            returns_set: false,
            options: Vec::new(),
            language: Language::Sql,
            body: String::new(),
            has_return_clause: false,
        };
        if kind == RoutineKind::Procedure {
            // Its result is its output parameters.
        } else if self.accept_sequence(&["returns", "table"]) {
            let columns = self.parse_parenthesized_list(Self::parse_parameter)?.into_iter();
            function.parameters.extend(
                columns.map(|column| ParameterDefinition { mode: ParameterMode::Table, ..column }),
            );
            function.returns_set = true;
        } else if self.peek_symbol(1) != "null" && self.accept("returns") {
            function.returns_set = self.accept("setof");
            function.result = Some(self.parse_type_name()?);
        }
        self.parse_function_options(&mut function).map(|()| function)
    }

    fn parse_parameter(&mut self) -> SqlResult<ParameterDefinition> {
        let mode = self.accept_choice(PARAMETER_MODES);
        let has_name = self.is_at_function_name()
            && !self.is_at_sequence(&["double", "precision"])
            && self.peek_category(1).is_some_and(|category| {
                category != KeywordCategory::Reserved
                    || matches!(self.peek_symbol(1), "in" | "variadic")
            });
        let name = if has_name { self.parse_label()? } else { String::new() };
        let mode =
            mode.or_else(|| self.accept_choice(PARAMETER_MODES)).unwrap_or(ParameterMode::In);
        let type_name = self.parse_type_name()?;
        self.refuse(&["%"], "%TYPE in the parameters of a function")?;
        let default =
            self.accept_any(&["default", "="]).then(|| self.parse_expression()).transpose()?;
        Ok(ParameterDefinition { name, mode, type_name, default })
    }

    fn parse_function_options(&mut self, function: &mut CreateFunction) -> SqlResult<()> {
        let (mut language, mut body) = (None, None);
        while !self.is_at_statement_end() {
            if self.accept("language") {
                language = Some(self.parse_language()?);
            } else if self.accept("as") {
                body = Some(self.parse_string()?);
            } else if self.accept("return") {
                // Only the printer of views can follow a change of the tables in a query.
                if (0..)
                    .map(|distance| self.peek_symbol(distance))
                    .take(self.tokens.len() - self.index)
                    .take_while(|&symbol| symbol != ";")
                    .any(|symbol| symbol == "select")
                {
                    return Err(self
                        .create_unsupported_error("a subquery in the RETURN clause of a function")
                        .with_hint("Write the body as a string after AS."));
                }
                body = Some(format!("SELECT {}", self.parse_with_text(Self::parse_expression)?.1));
                function.has_return_clause = true;
                language = language.or(Some(Language::Sql));
            } else {
                function.options.push(self.parse_function_option()?);
            }
        }
        (function.language, function.body) = language.zip(body).ok_or_else(|| {
            self.locate_error(sql_error!(
                INVALID_FUNCTION_DEFINITION,
                "a function needs a language and a body"
            ))
        })?;
        Ok(())
    }

    fn parse_function_option(&mut self) -> SqlResult<FunctionOption> {
        if let Some(volatility) = self.accept_choice(VOLATILITIES) {
            return Ok(FunctionOption::Volatility(volatility));
        }
        if let Some(is_strict) = self.accept_choice(STRICTNESSES) {
            return Ok(FunctionOption::Strict(is_strict));
        }
        if self.is_at_any(&["set", "reset"]) {
            return self.parse_setting_change().map(FunctionOption::Setting);
        }
        if let Some(is_definer) = self.parse_function_security() {
            return Ok(FunctionOption::SecurityDefiner(is_definer));
        }
        if self.accept_any(&["parallel", "cost", "rows", "not"]) {
            return self.parse_option_value().map(|_| FunctionOption::Ignored);
        }
        self.refuse_keywords(
            "a function with",
            &["begin", "depends", "no", "support", "transform", "window"],
        )?;
        self.expect("leakproof").map(|()| FunctionOption::Ignored)
    }

    pub(super) fn parse_create_aggregate(
        &mut self,
        is_replacing: bool,
    ) -> SqlResult<CreateAggregate> {
        self.expect("aggregate")?;
        let name = self.parse_name_from(Self::parse_function_name)?;
        self.expect("(")?;
        if self.peek_symbol(1) == "=" {
            return Err(self.create_unsupported_error("CREATE AGGREGATE with BASETYPE"));
        }
        self.refuse(&["*"], "an aggregate without arguments")?;
        self.refuse(&["order"], "an ordered-set aggregate")?;
        let parameters = self.parse_list(Self::parse_parameter)?;
        self.refuse(&["order"], "an ordered-set aggregate")?;
        self.expect(")")?;
        let (mut transition_function, mut final_function) = (None, None);
        let (mut state_type, mut initial_state) = (None, None);
        self.parse_parenthesized_list(|parser| {
            let option = parser.parse_label()?;
            parser.accept("=");
            match option.as_str() {
                "sfunc" | "finalfunc" => {
                    let function = if option == "sfunc" {
                        &mut transition_function
                    } else {
                        &mut final_function
                    };
                    *function = Some(parser.parse_name_from(Self::parse_label)?);
                    parser.refuse(&["("], "a list of arguments after an aggregate's function")?;
                }
                "stype" => state_type = Some(parser.parse_type_name()?),
                "initcond" => initial_state = Some(parser.parse_option_value()?),
                "mstype" | "combinefunc" | "mfinalfunc" | "minvfunc" | "msfunc" => {
                    parser.parse_type_name()?;
                }
                _ if IGNORED_AGGREGATE_OPTIONS.contains(&option.as_str()) => {
                    parser.parse_option_value()?;
                }
                _ => {
                    let option = option.to_ascii_uppercase();
                    return Err(
                        parser.create_unsupported_error(format!("an aggregate with {option}"))
                    );
                }
            }
            Ok(())
        })?;
        let (transition_function, state_type) =
            transition_function.zip(state_type).ok_or_else(|| {
                sql_error!(INVALID_FUNCTION_DEFINITION, "an aggregate needs SFUNC and STYPE")
            })?;
        Ok(CreateAggregate {
            name,
            is_replacing,
            parameters,
            transition_function,
            state_type,
            final_function,
            initial_state,
        })
    }

    pub(super) fn parse_procedure_call(&mut self) -> SqlResult<Box<FunctionCall>> {
        self.expect("call")?;
        let name = self.parse_name_from(Self::parse_function_name)?;
        self.parse_call(name)
    }

    fn parse_language(&mut self) -> SqlResult<Language> {
        let name = self.parse_option_value()?;
        let language = [Language::Sql, Language::PlPgSql]
            .into_iter()
            .find(|language| language.get_name() == name);
        language.ok_or_else(|| self.create_unsupported_error(format!("the language \"{name}\"")))
    }

    pub(super) fn parse_do(&mut self) -> SqlResult<Definition> {
        let language = self.parse_clause(&["language"], Self::parse_language)?;
        let (position, text) = (self.get_position(), self.parse_string()?);
        if language.or(self.parse_clause(&["language"], Self::parse_language)?)
            == Some(Language::Sql)
        {
            return Err(self.create_unsupported_error("DO in the language sql"));
        }
        parse_body(&text, Language::PlPgSql)
            .map(|body| Definition::Do(body.into()))
            .map_err(|error| error.with_position(position.0))
    }

    pub(super) fn parse_create_extension(&mut self) -> SqlResult<Definition> {
        self.expect("extension")?;
        let (if_not_exists, name) = (self.parse_if_not_exists(), self.parse_identifier()?);
        self.accept("with");
        if self.accept("schema") && !matches!(&*self.parse_identifier()?, "public" | "pg_catalog") {
            return Err(self.create_unsupported_error("a schema other than public"));
        }
        self.refuse(&["version"], "CREATE EXTENSION with VERSION")?;
        self.accept("cascade");
        Ok(Definition::CreateExtension { name, if_not_exists })
    }

    pub(super) fn is_at_code_object(&self) -> bool {
        self.is_at_routine() || self.is_at_any(&["trigger", "extension", "domain"])
    }

    pub(super) fn is_at_routine(&self) -> bool {
        self.is_at_any(&["function", "procedure", "aggregate", "routine"])
    }

    /// Parses the name that follows the keyword `kind`.
    pub(super) fn parse_code_object(&mut self, kind: &str) -> SqlResult<CodeObject> {
        if kind == "extension" {
            return self.parse_identifier().map(CodeObject::Extension);
        }
        if kind == "domain" {
            return self.parse_name().map(CodeObject::Domain);
        }
        if kind == "trigger" {
            let name = self.parse_identifier()?;
            self.expect("on")?;
            return Ok(CodeObject::Trigger { name, table: self.parse_name()? });
        }
        let name = self.parse_name_from(Self::parse_function_name)?;
        if kind == "aggregate" {
            self.refuse(&["(", "*"], "an aggregate without arguments")?;
        }
        let mut has_modes = false;
        let input_types = self.parse_clause(&["("], |parser| {
            let parameters = parser.parse_list_until(")", |parser| {
                // A mode precedes or follows the name.
                let is_mode = |symbol| PARAMETER_MODES.iter().any(|(words, _)| words[0] == symbol);
                has_modes |= is_mode(parser.peek_symbol(0)) || is_mode(parser.peek_symbol(1));
                parser.parse_parameter()
            })?;
            Ok((parameters.into_iter())
                .filter(|parameter| parameter.mode.is_input())
                .map(|parameter| parameter.type_name)
                .collect())
        })?;
        let kind = ROUTINE_KINDS.into_iter().find(|candidate| candidate.get_name() == kind);
        Ok(CodeObject::Function { kind, name, input_types, has_modes })
    }

    pub(super) fn parse_drop_code(&mut self) -> SqlResult<Definition> {
        let (kind, if_exists) = (self.parse_label()?, self.parse_if_exists());
        let objects = self.parse_list(|parser| parser.parse_code_object(&kind))?;
        Ok(Definition::DropCode { objects, if_exists, is_cascade: self.parse_cascade() })
    }

    pub(super) fn parse_alter_code(&mut self) -> SqlResult<Definition> {
        let kind = self.parse_label()?;
        let object = self.parse_code_object(&kind)?;
        if let CodeObject::Domain(name) = &object
            && self.accept("add")
        {
            let constraint = self.parse_table_constraint()?;
            return Ok(Definition::AddDomainCheck { name: name.clone(), constraint });
        }
        if matches!(object, CodeObject::Function { .. }) && !self.is_at("owner") {
            self.refuse(&["set", "schema"], "SET SCHEMA for a function")?;
            let mut options = Vec::new();
            if self.accept_sequence(&["rename", "to"]) {
                options.push(FunctionOption::Rename(self.parse_identifier()?));
            }
            while options.is_empty() || !(self.accept("restrict") || self.is_at_statement_end()) {
                options.push(self.parse_function_option()?);
            }
            return Ok(Definition::AlterFunction { function: object, options });
        }
        if !self.accept_sequence(&["owner", "to"]) {
            return Err(self.create_unsupported_error(format!(
                "this form of ALTER {}",
                kind.to_ascii_uppercase()
            )));
        }
        self.parse_role_name().map(|owner| Definition::SetCodeOwner(object, owner))
    }
}
