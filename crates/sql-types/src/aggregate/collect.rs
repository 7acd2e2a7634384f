//! Aggregates that concatenate their inputs into a string, an array or JSON.

use super::{Accumulator, get_arguments};
use crate::function::registry::Registry;
use crate::json::build::{format_json, format_member};
use crate::json::check_text_depth;
use crate::value::{check_element_count, check_value_size};
use crate::{Context, Cost, JsonbDocument, SqlResult, Type, Value};

struct StringAggregate(Value);

impl Accumulator for StringAggregate {
    fn estimate_cost(&self) -> Cost {
        Cost::of_value(&self.0)
    }

    fn add_row(&mut self, arguments: &[Value], _: &dyn Context) -> SqlResult<()> {
        let [input, separator] = get_arguments(arguments)?;
        match (&mut self.0, input) {
            (_, Value::Null) => {}
            (Value::Null, _) => self.0 = input.clone(),
            (Value::Text(output), Value::Text(text)) => {
                output.extend([separator.as_str().unwrap_or(""), text]);
                check_value_size(output.len())?;
            }
            (Value::Bytea(output), Value::Bytea(bytes)) => {
                if let Value::Bytea(separator) = separator {
                    output.extend(separator);
                }
                output.extend(bytes);
                check_value_size(output.len())?;
            }
            _ => return Err(input.create_mismatch_error()),
        }
        Ok(())
    }

    fn get_result(&self, _: &dyn Context) -> SqlResult<Value> {
        Ok(self.0.clone())
    }
}

#[derive(Default)]
struct ArrayAggregate {
    elements: Vec<Value>,
    byte_count: usize,
}

impl Accumulator for ArrayAggregate {
    fn estimate_cost(&self) -> Cost {
        Cost::of_bytes(self.byte_count)
    }

    fn add_row(&mut self, arguments: &[Value], _: &dyn Context) -> SqlResult<()> {
        let [input] = get_arguments(arguments)?;
        self.byte_count += input.get_size();
        self.elements.push(input.clone());
        check_element_count(self.elements.len())?;
        check_value_size(self.byte_count - self.elements.len() * size_of::<Value>())
    }

    fn get_result(&self, _: &dyn Context) -> SqlResult<Value> {
        Ok(if self.elements.is_empty() { Value::Null } else { Value::Array(self.elements.clone()) })
    }
}

/// Builds an array from rows of one argument, or an object from rows of two.
struct JsonAggregate {
    /// The text between the brackets.
    body: String,
    is_object: bool,
    is_jsonb: bool,
}

impl Accumulator for JsonAggregate {
    fn estimate_cost(&self) -> Cost {
        Cost::of_parsing(self.body.len(), Type::Jsonb)
    }

    fn add_row(&mut self, arguments: &[Value], context: &dyn Context) -> SqlResult<()> {
        let time_zone = context.get_time_zone();
        let (separator, item) = if self.is_object {
            let [key, value] = get_arguments(arguments)?;

            (", ", format_member(key, value, &time_zone)?)
        } else {
            let [value] = get_arguments(arguments)?;
            let is_composite = matches!(value, Value::Array(_) | Value::Record(_));
            (if is_composite { ", \n " } else { ", " }, format_json(value, &time_zone)?)
        };
        self.body.extend([if self.body.is_empty() { "" } else { separator }, &item]);
        check_value_size(self.body.len())
    }

    fn get_result(&self, _: &dyn Context) -> SqlResult<Value> {
        let text = match &self.body {
            body if body.is_empty() => return Ok(Value::Null),
            body if self.is_object => format!("{{ {body} }}"),
            body => format!("[{body}]"),
        };
        Ok(if self.is_jsonb {
            Value::Jsonb(JsonbDocument::parse(&text)?)
        } else {
            Value::Json(check_text_depth(text)?)
        })
    }
}

fn create_json(is_object: bool, is_jsonb: bool) -> Box<dyn Accumulator> {
    Box::new(JsonAggregate { body: String::new(), is_object, is_jsonb })
}

pub(super) fn register_functions(registry: &mut Registry) {
    use Type::*;
    for data_type in [Text, Bytea] {
        let create = || Box::new(StringAggregate(Value::Null)) as _;
        registry.add_aggregate("string_agg", &[data_type, data_type], data_type, create);
    }
    registry
        .add_aggregate("array_agg", &[AnyNonArray], AnyArray, || Box::<ArrayAggregate>::default());
    registry.add_aggregate("json_agg", &[AnyElement], Json, || create_json(false, false));
    registry.add_aggregate("jsonb_agg", &[AnyElement], Jsonb, || create_json(false, true));
    registry.add_aggregate("json_object_agg", &[Any, Any], Json, || create_json(true, false));
    registry.add_aggregate("jsonb_object_agg", &[Any, Any], Jsonb, || create_json(true, true));
}
