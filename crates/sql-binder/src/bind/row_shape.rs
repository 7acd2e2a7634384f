//! Keeps a view's literals and constructors of a row type valid when the type's columns change.

use celldb_sql_catalog::{BoundFields, Catalog, Item, Oid};
use celldb_sql_types::{
    SqlResult, TimeZone, Type, Value, build_record, format_text, parse_text, split_record,
};

use super::Binder;
use crate::environment::CompileContext;
use crate::routine::internal;
use crate::tree::{Expr, ExprKind};

/// How the fields of a row type have changed since a definition was created.
pub struct RowShape<'a> {
    /// For each former field, whether it still exists.
    pub are_kept: Vec<bool>,
    /// The number of new fields, which follow the others.
    pub added_count: usize,
    catalog: &'a Catalog,
}

impl<'a> RowShape<'a> {
    pub fn new(former: &BoundFields, catalog: &'a Catalog) -> Self {
        let ids =
            Vec::from_iter(catalog.list_columns(former.relation_id).into_iter().map(|(id, _)| id));
        let are_kept = former.column_ids.iter().map(|id| ids.contains(id)).collect();
        let added_count = ids.iter().filter(|id| !former.column_ids.contains(id)).count();
        Self { are_kept, added_count, catalog }
    }

    /// For a definition that has not recorded its fields. It prevents their removal, so they are the first.
    fn infer(value: &Expr, relation_id: Oid, catalog: &'a Catalog) -> Option<Self> {
        let count = match &value.kind {
            ExprKind::Constant(Value::Text(text)) => match parse_array(text, catalog).ok()? {
                Some(rows) => split_record(rows.iter().find_map(Value::as_str)?)?.len(),
                None => split_record(text)?.len(),
            },
            ExprKind::Call { callee, arguments } if callee.get_name() == internal::ROW.name => {
                arguments.len()
            }
            _ => return None,
        };
        let added_count = catalog.list_columns(relation_id).len().checked_sub(count)?;
        Some(Self { are_kept: vec![true; count], added_count, catalog })
    }

    pub fn is_current(&self) -> bool {
        self.added_count == 0 && !self.are_kept.contains(&false)
    }

    fn adapt_fields<T: Clone>(&self, fields: Vec<T>, null: T) -> Vec<T> {
        let kept = fields
            .into_iter()
            .zip(&self.are_kept)
            .filter_map(|(field, &is_kept)| is_kept.then_some(field));
        kept.chain(std::iter::repeat_n(null, self.added_count)).collect()
    }

    /// Converts the text of a row, or of an array of rows. A malformed row stays as it is.
    pub fn adapt_literal(&self, text: &str) -> SqlResult<String> {
        if self.is_current() {
            return Ok(text.to_owned());
        }
        let adapt_row =
            |row: Value| match row.as_str().and_then(split_record) {
                Some(fields) if fields.len() == self.are_kept.len().max(1) => {
                    let values = self.adapt_fields(fields, None).into_iter();
                    build_record(values.map(|text| {
                        (String::new(), Type::Text, text.map_or(Value::Null, Value::Text))
                    }))
                }
                _ => Ok(row),
            };
        let value = match parse_array(text, self.catalog)? {
            Some(rows) => Value::Array(rows.into_iter().map(adapt_row).collect::<SqlResult<_>>()?),
            None => adapt_row(text.into())?,
        };
        Ok(format_text(&value, &TimeZone::default()))
    }
}

/// Returns `None` if `text` is not that of an array.
fn parse_array(text: &str, catalog: &Catalog) -> SqlResult<Option<Vec<Value>>> {
    let parse = || parse_text(text, Type::TEXT_ARRAY, &CompileContext::new(catalog));
    Ok(match text.trim_start().starts_with('{').then(parse).transpose()? {
        Some(Value::Array(rows)) => Some(rows),
        _ => None,
    })
}

impl Binder<'_> {
    /// Gives `value`, which is cast to the row type of `relation_id`, the current fields of that type.
    pub(super) fn bind_row_shape(&mut self, mut value: Expr, relation_id: Oid) -> SqlResult<Expr> {
        let position = value.position.0;
        let shape = match self.bindings.fields.get(&position) {
            Some(former) => Some(RowShape::new(former, self.catalog)),
            None if self.is_binding_stored_text() => {
                RowShape::infer(&value, relation_id, self.catalog)
            }
            None => None,
        };
        if let Some(shape) = shape {
            match &mut value.kind {
                ExprKind::Constant(Value::Text(text)) => *text = shape.adapt_literal(text)?,
                ExprKind::Call { arguments, .. } if !shape.is_current() => {
                    *arguments = shape.adapt_fields(
                        std::mem::take(arguments),
                        Expr::from_constant(Value::Null, Type::Unknown),
                    );
                }
                _ => {}
            }
        }
        let columns = self.catalog.list_columns(relation_id).into_iter();
        let column_ids = Vec::from_iter(columns.map(|(id, _)| id));
        let columns = column_ids.iter().map(|&id| (relation_id, id));
        if let Some(recording) = self.get_recording()
            && recording.is_view
            && position != 0
        {
            let fields = BoundFields { relation_id, column_ids: column_ids.clone() };
            recording.bindings.fields.insert(position, fields);
            if recording.expanding_rows.contains(&position) {
                recording
                    .expanded_fields
                    .extend(columns.map(|(id, field)| Item::Column(id, field)));
            }
        } else {
            self.findings.usage.table_columns.extend(columns);
        }
        Ok(value)
    }
}
