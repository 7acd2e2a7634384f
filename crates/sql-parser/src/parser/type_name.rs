//! Type names and typed literals.

use celldb_sql_types::{SqlResult, sql_error};

use super::Parser;
use super::name::create_system_name;
use crate::ast::{Expr, ExprKind, Literal, TypeName};

const INTERVAL_FIELDS: [&str; 6] = ["year", "month", "day", "hour", "minute", "second"];

/// The syntax that follows the keywords of a SQL-standard type.
#[derive(Clone, Copy)]
enum Suffix {
    None,
    Modifiers,
    /// A precision in bits, which selects `float4` or `float8`.
    FloatPrecision,
    /// A precision and `WITH TIME ZONE`, which selects the given type.
    TimeZone(&'static str),
}

const STANDARD_TYPES: &[(&[&str], (&str, Suffix))] = &[
    (&["int"], ("int4", Suffix::None)),
    (&["integer"], ("int4", Suffix::None)),
    (&["smallint"], ("int2", Suffix::None)),
    (&["bigint"], ("int8", Suffix::None)),
    (&["real"], ("float4", Suffix::None)),
    (&["double", "precision"], ("float8", Suffix::None)),
    (&["float"], ("float8", Suffix::FloatPrecision)),
    (&["boolean"], ("bool", Suffix::None)),
    (&["numeric"], ("numeric", Suffix::Modifiers)),
    (&["decimal"], ("numeric", Suffix::Modifiers)),
    (&["dec"], ("numeric", Suffix::Modifiers)),
    (&["varchar"], ("varchar", Suffix::Modifiers)),
    (&["character", "varying"], ("varchar", Suffix::Modifiers)),
    (&["char", "varying"], ("varchar", Suffix::Modifiers)),
    (&["nchar", "varying"], ("varchar", Suffix::Modifiers)),
    (&["national", "character", "varying"], ("varchar", Suffix::Modifiers)),
    (&["character"], ("bpchar", Suffix::Modifiers)),
    (&["char"], ("bpchar", Suffix::Modifiers)),
    (&["nchar"], ("bpchar", Suffix::Modifiers)),
    (&["national", "character"], ("bpchar", Suffix::Modifiers)),
    (&["bit", "varying"], ("varbit", Suffix::Modifiers)),
    (&["bit"], ("bit", Suffix::Modifiers)),
    (&["interval"], ("interval", Suffix::Modifiers)),
    (&["timestamp"], ("timestamp", Suffix::TimeZone("timestamptz"))),
    (&["time"], ("time", Suffix::TimeZone("timetz"))),
];

impl Parser<'_> {
    pub(crate) fn parse_type_name(&mut self) -> SqlResult<TypeName> {
        let mut type_name = match self.parse_standard_type()? {
            Some(mut type_name) => {
                if type_name.name.name == "bpchar" && type_name.modifiers.is_empty() {
                    type_name.modifiers.push(1);
                }
                type_name
            }
            None => {
                let name = self.parse_name_from(Self::parse_function_name)?;
                let modifiers = self.parse_optional_list(Self::parse_integer)?;
                TypeName { name, modifiers, is_array: false }
            }
        };
        if type_name.name.name == "interval" {
            self.refuse_keywords("an interval type with the field", &INTERVAL_FIELDS)?;
        }
        // As in PostgreSQL, declared bounds and dimensions are not enforced.
        type_name.is_array = self.accept("array");
        while self.accept("[") {
            self.parse_list_until("]", Self::parse_integer::<i32>)?;
            type_name.is_array = true;
        }
        Ok(type_name)
    }

    fn parse_standard_type(&mut self) -> SqlResult<Option<TypeName>> {
        let position = self.get_position();
        let Some((mut name, suffix)) = self.accept_choice(STANDARD_TYPES) else {
            return Ok(None);
        };
        let mut modifiers = match suffix {
            Suffix::None => Vec::new(),
            _ => self.parse_optional_list(Self::parse_integer)?,
        };
        match suffix {
            Suffix::None | Suffix::Modifiers => {}
            Suffix::FloatPrecision => match std::mem::take(&mut modifiers)[..] {
                [1..=24] => name = "float4",
                [] | [25..=53] => {}
                _ => {
                    let message = "precision for type float must be between 1 and 53 bits";
                    return Err(self.locate_error(sql_error!(INVALID_PARAMETER_VALUE, "{message}")));
                }
            },
            Suffix::TimeZone(name_with_zone) => {
                if self.accept_sequence(&["with", "time", "zone"]) {
                    name = name_with_zone;
                } else {
                    self.accept_sequence(&["without", "time", "zone"]);
                }
            }
        }
        Ok(Some(TypeName { name: create_system_name(name, position), modifiers, is_array: false }))
    }

    /// Parses a literal such as `TIMESTAMP WITH TIME ZONE '...'`. Consumes nothing if the next
    /// tokens are anything else, such as a column that is called `timestamp`.
    pub(super) fn parse_standard_typed_literal(&mut self) -> SqlResult<Option<ExprKind>> {
        let first_index = self.index;
        match self.parse_standard_type()? {
            Some(type_name) if self.is_at_string() => self.parse_typed_literal(type_name).map(Some),
            _ => {
                self.index = first_index;
                Ok(None)
            }
        }
    }

    /// Parses the string that follows `type_name`.
    pub(super) fn parse_typed_literal(&mut self, type_name: TypeName) -> SqlResult<ExprKind> {
        let position = self.get_position();
        let mut text = self.parse_string()?;
        if type_name.name.name == "interval" && self.is_at_any(&INTERVAL_FIELDS) {
            // With an integer, a single field is the same as a unit inside the string.
            if text.trim().parse::<i64>().is_err() || matches!(self.peek_symbol(1), "to" | "(") {
                self.refuse_keywords("this interval literal with the field", &INTERVAL_FIELDS)?;
            }
            text = format!("{text} {}", self.parse_label()?);
        }
        let operand = Box::new(Expr { kind: ExprKind::Literal(Literal::String(text)), position });
        Ok(ExprKind::Cast { operand, type_name: Box::new(type_name) })
    }
}
