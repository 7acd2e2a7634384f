//! Function calls, including those with special syntax, and window definitions.

use celldb_sql_types::{SqlResult, sql_error};

use super::Parser;
use super::name::create_system_name;
use crate::ast::{
    Expr, ExprKind, Frame, FrameBound, FrameExclusion, FrameUnit, FunctionCall, Literal, Over,
    Position, QualifiedName, Window,
};

const FRAME_UNITS: &[(&[&str], FrameUnit)] = &[
    (&["rows"], FrameUnit::Rows),
    (&["range"], FrameUnit::Range),
    (&["groups"], FrameUnit::Groups),
];

/// Parses what is inside the parentheses of a call that starts at the given position.
type ArgumentParser<'a> = fn(&mut Parser<'a>, Position) -> SqlResult<ExprKind>;

impl<'a> Parser<'a> {
    /// Parses the arguments and clauses that follow the function name `name`.
    pub(super) fn parse_call(&mut self, name: QualifiedName) -> SqlResult<Box<FunctionCall>> {
        let mut call = Box::new(FunctionCall::new(name, Vec::new()));
        self.parse_parenthesized(|parser| parser.parse_arguments(&mut call))?;
        if self.accept_sequence(&["within", "group"]) {
            self.expect_sequence(&["(", "order", "by"])?;
            call.within_group = self.parse_list(Self::parse_order_key)?;
            self.expect(")")?;
        }
        if self.accept("filter") {
            self.expect_sequence(&["(", "where"])?;
            call.filter = Some(self.parse_expression()?);
            self.expect(")")?;
        }
        call.over = self.parse_clause(&["over"], |parser| match parser.is_at("(") {
            true => parser.parse_window().map(Over::Window),
            false => parser.parse_identifier().map(Over::Named),
        })?;
        Ok(call)
    }

    fn parse_arguments(&mut self, call: &mut FunctionCall) -> SqlResult<()> {
        call.is_star = self.accept("*");
        if call.is_star || self.is_at(")") {
            return Ok(());
        }
        call.is_distinct = !self.accept("all") && self.accept("distinct");
        self.parse_list(|parser| parser.parse_argument(call))?;
        call.order_by = self.parse_order_by()?;
        Ok(())
    }

    fn parse_argument(&mut self, call: &mut FunctionCall) -> SqlResult<()> {
        if call.is_variadic {
            return Err(self.create_syntax_error());
        }
        call.is_variadic = self.accept("variadic");
        if matches!(self.peek_symbol(1), "=>" | ":=") && self.is_at_function_name() {
            let name = self.parse_label()?;
            self.advance();
            call.named_arguments.push((name, self.parse_expression()?));
        } else if call.named_arguments.is_empty() {
            call.arguments.push(self.parse_expression()?);
        } else {
            let error =
                sql_error!(SYNTAX_ERROR, "positional argument cannot follow named argument");
            return Err(self.locate_error(error));
        }
        Ok(())
    }

    /// Parses a keyword that is followed by parentheses with their own grammar, if there is one.
    pub(super) fn parse_special_call(&mut self) -> SqlResult<Option<ExprKind>> {
        if self.peek_symbol(1) != "(" {
            return Ok(None);
        }
        let parse_arguments: ArgumentParser<'a> = match self.peek_symbol(0) {
            "exists" => |parser, _| Ok(ExprKind::Exists(Box::new(parser.parse_query()?))),
            "coalesce" => |parser, _| parser.parse_expressions().map(ExprKind::Coalesce),
            "greatest" => |parser, _| parser.parse_expressions().map(ExprKind::Greatest),
            "least" => |parser, _| parser.parse_expressions().map(ExprKind::Least),
            "row" => Self::parse_row_arguments,
            "nullif" => Self::parse_nullif_arguments,
            "cast" => Self::parse_cast_arguments,
            "extract" => Self::parse_extract_arguments,
            "position" => Self::parse_position_arguments,
            "substring" => Self::parse_substring_arguments,
            "overlay" => Self::parse_overlay_arguments,
            "trim" => Self::parse_trim_arguments,
            "grouping" => |parser, _| parser.parse_expressions().map(ExprKind::Grouping),
            name if name.starts_with("xml") || matches!(name, "normalize" | "treat") => {
                return Err(self.create_unsupported_error(name.to_ascii_uppercase()));
            }
            _ => return Ok(None),
        };
        let position = self.get_position();
        self.advance();
        self.parse_parenthesized(|parser| parse_arguments(parser, position)).map(Some)
    }

    pub(super) fn parse_expressions(&mut self) -> SqlResult<Vec<Expr>> {
        self.parse_list(Self::parse_expression)
    }

    fn parse_row_arguments(&mut self, _: Position) -> SqlResult<ExprKind> {
        Ok(ExprKind::Row(if self.is_at(")") { Vec::new() } else { self.parse_expressions()? }))
    }

    fn parse_nullif_arguments(&mut self, _: Position) -> SqlResult<ExprKind> {
        let left = Box::new(self.parse_expression()?);
        self.expect(",")?;
        Ok(ExprKind::NullIf(left, Box::new(self.parse_expression()?)))
    }

    fn parse_cast_arguments(&mut self, _: Position) -> SqlResult<ExprKind> {
        let operand = Box::new(self.parse_expression()?);
        self.expect("as")?;
        Ok(ExprKind::Cast { operand, type_name: Box::new(self.parse_type_name()?) })
    }

    fn parse_extract_arguments(&mut self, position: Position) -> SqlResult<ExprKind> {
        let field =
            if self.is_at_string() { self.parse_string() } else { self.parse_identifier() }?;
        let field = Expr { kind: ExprKind::Literal(Literal::String(field)), position };
        self.expect("from")?;
        Ok(create_system_call("extract", vec![field, self.parse_expression()?], position))
    }

    fn parse_position_arguments(&mut self, position: Position) -> SqlResult<ExprKind> {
        let substring = self.parse_restricted_expression()?;
        self.expect("in")?;
        let string = self.parse_restricted_expression()?;
        Ok(create_system_call("position", vec![string, substring], position))
    }

    fn parse_substring_arguments(&mut self, position: Position) -> SqlResult<ExprKind> {
        let mut arguments = self.parse_expressions()?;
        if arguments.len() > 1 {
            let name = QualifiedName { position, ..QualifiedName::new("substring") };
            return Ok(ExprKind::Function(Box::new(FunctionCall::new(name, arguments))));
        }
        self.refuse(&["similar"], "SUBSTRING with SIMILAR")?;
        let mut start = self.parse_clause(&["from"], Self::parse_expression)?;
        let length = self.parse_clause(&["for"], Self::parse_expression)?;
        if start.is_none() && length.is_some() {
            let first = Expr { kind: ExprKind::Literal(Literal::Integer(1)), position };
            start = self.parse_clause(&["from"], Self::parse_expression)?.or(Some(first));
        }
        arguments.extend(start.into_iter().chain(length));
        Ok(create_system_call("substring", arguments, position))
    }

    fn parse_overlay_arguments(&mut self, position: Position) -> SqlResult<ExprKind> {
        let mut arguments = self.parse_expressions()?;
        if arguments.len() == 1 && self.accept("placing") {
            arguments.push(self.parse_expression()?);
            self.expect("from")?;
            arguments.push(self.parse_expression()?);
            arguments.extend(self.parse_clause(&["for"], Self::parse_expression)?);
        }
        Ok(create_system_call("overlay", arguments, position))
    }

    fn parse_trim_arguments(&mut self, position: Position) -> SqlResult<ExprKind> {
        let name = self
            .accept_choice(&[
                (&["both"], "btrim"),
                (&["leading"], "ltrim"),
                (&["trailing"], "rtrim"),
            ])
            .unwrap_or("btrim");
        let trailing = if self.is_at("from") { Vec::new() } else { self.parse_expressions()? };
        let mut arguments = self.parse_list_clause(&["from"], Self::parse_expression)?;
        arguments.extend(trailing);
        Ok(create_system_call(name, arguments, position))
    }

    pub(super) fn parse_window(&mut self) -> SqlResult<Window> {
        self.expect("(")?;
        let has_base = !self.is_at_any(&["partition", "rows", "range", "groups"]);
        let base = if has_base { self.parse_optional_identifier()? } else { None };
        let partition_by = self.parse_list_clause(&["partition", "by"], Self::parse_expression)?;
        let order_by = self.parse_order_by()?;
        let frame =
            self.accept_choice(FRAME_UNITS).map(|unit| self.parse_frame(unit)).transpose()?;
        self.expect(")")?;
        Ok(Window { base, partition_by, order_by, frame })
    }

    fn parse_frame(&mut self, unit: FrameUnit) -> SqlResult<Frame> {
        use FrameBound::*;
        let position = self.get_position();
        let has_end = self.accept("between");
        let start = self.parse_frame_bound()?;
        let end = match has_end {
            true => self.expect("and").and_then(|()| self.parse_frame_bound())?,
            false => CurrentRow,
        };
        let problem = match (&start, &end) {
            (UnboundedFollowing, _) => Some("frame start cannot be UNBOUNDED FOLLOWING"),
            (_, UnboundedPreceding) => Some("frame end cannot be UNBOUNDED PRECEDING"),
            (CurrentRow, Preceding(_)) | (Following(_), Preceding(_) | CurrentRow) => {
                Some("frame end cannot precede frame start")
            }
            _ => None,
        };
        if let Some(problem) = problem {
            return Err(sql_error!(WINDOWING_ERROR, "{problem}").with_position(position.0));
        }
        let exclusion = self.parse_clause(&["exclude"], |parser| {
            parser.expect_choice(&[
                (&["no", "others"], FrameExclusion::NoOthers),
                (&["current", "row"], FrameExclusion::CurrentRow),
                (&["group"], FrameExclusion::Group),
                (&["ties"], FrameExclusion::Ties),
            ])
        })?;
        Ok(Frame { unit, start, end, exclusion: exclusion.unwrap_or(FrameExclusion::NoOthers) })
    }

    fn parse_frame_bound(&mut self) -> SqlResult<FrameBound> {
        if let Some(bound) = self.accept_choice(&[
            (&["unbounded", "preceding"], FrameBound::UnboundedPreceding),
            (&["unbounded", "following"], FrameBound::UnboundedFollowing),
            (&["current", "row"], FrameBound::CurrentRow),
        ]) {
            return Ok(bound);
        }
        let offset = Box::new(self.parse_expression()?);
        if self.accept("preceding") {
            return Ok(FrameBound::Preceding(offset));
        }
        self.expect("following")?;
        Ok(FrameBound::Following(offset))
    }
}

pub(super) fn create_system_call(name: &str, arguments: Vec<Expr>, position: Position) -> ExprKind {
    ExprKind::Function(Box::new(FunctionCall::new(create_system_name(name, position), arguments)))
}
