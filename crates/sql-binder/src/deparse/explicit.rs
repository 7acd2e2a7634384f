//! Prints a stored expression as text that has the same meaning in a new definition.

use std::borrow::Cow;
use std::sync::Arc;

use celldb_sql_catalog::{Catalog, Object, StoredExpr, Table};
use celldb_sql_parser::ast::{self, ExprKind};
use celldb_sql_parser::parse_expression;
use celldb_sql_types::{NO_TYPMOD, SqlResult, select_common_type};

use super::bound_text::BoundText;
use super::canonical::{create_cast, create_type_name};
use super::citext::{are_citext_operators_hidden, format_null_row, qualify_in_expression};
use super::{Style, format_expression};
use crate::bind::Parameters;
use crate::schema_support::bind_table_expression;

/// The printed forms of a stored expression.
pub trait PrintStoredExpr: Sized {
    /// Returns the text with the names that its fields, labels and objects have in `catalog`.
    fn format(&self, catalog: &Catalog) -> SqlResult<String>;

    /// Returns a syntax tree that has the same meaning in `catalog` without the bindings.
    fn create_syntax(&self, catalog: &Catalog) -> SqlResult<ast::Expr>;

    fn format_in_style(&self, catalog: &Catalog, style: Style) -> SqlResult<String>;

    /// Like [`Self::format_explicit`], with the schemas that PostgreSQL needs for operators.
    fn format_for_dump(&self, catalog: &Catalog) -> SqlResult<String>;

    /// `catalog` must have the default search path, so that the number of tokens stays the same.
    fn update_names(&self, catalog: &Catalog) -> SqlResult<Self>;

    /// Like [`Self::format`], with the qualifiers and casts that a new definition needs for
    /// the same meaning. [`Self::has_same_comparisons`] tells whether they are sufficient.
    fn format_explicit(&self, catalog: &Catalog) -> SqlResult<String>;

    /// Returns whether `text`, a printed form of the expression, compares values in a new
    /// definition as the expression does. `scope` has its columns.
    fn has_same_comparisons(&self, text: &str, scope: &Table, catalog: &Catalog)
    -> SqlResult<bool>;
}

impl PrintStoredExpr for StoredExpr {
    fn format(&self, catalog: &Catalog) -> SqlResult<String> {
        let mut text = BoundText::new(&self.text, &self.bindings, catalog)?;
        text.write_names()?;
        Ok(text.editor.apply_edits())
    }

    fn create_syntax(&self, catalog: &Catalog) -> SqlResult<ast::Expr> {
        parse_expression(&BoundText::new(&self.text, &self.bindings, catalog)?.format_expression()?)
    }

    fn format_in_style(&self, catalog: &Catalog, style: Style) -> SqlResult<String> {
        let expr = parse_expression(&self.format_explicit(catalog)?)?;
        qualify_citext_operators(format_expression(&expr, style)?, self, catalog)
    }

    fn format_for_dump(&self, catalog: &Catalog) -> SqlResult<String> {
        qualify_citext_operators(self.format_explicit(catalog)?, self, catalog)
    }

    fn update_names(&self, catalog: &Catalog) -> SqlResult<Self> {
        let text = self.format(catalog)?;
        let bindings = Arc::new(self.bindings.relocate(&self.text, &text));
        Ok(Self { bindings, ..text.try_into()? })
    }

    fn format_explicit(&self, catalog: &Catalog) -> SqlResult<String> {
        let text = BoundText::new(&self.text, &self.bindings, catalog)?.format_expression()?;
        if !self.bindings.has_legacy_comparisons || !text.contains("CASE") {
            return Ok(text);
        }
        let scope = find_scope(self, catalog);
        if self.has_same_comparisons(&text, &scope, catalog) != Ok(false) {
            return Ok(text);
        }
        Ok(match cast_case_values(&text, &scope, catalog) {
            Ok(cast_text) if self.has_same_comparisons(&cast_text, &scope, catalog)? => cast_text,
            _ => text,
        })
    }

    fn has_same_comparisons(
        &self,
        text: &str,
        scope: &Table,
        catalog: &Catalog,
    ) -> SqlResult<bool> {
        if !self.bindings.has_legacy_comparisons {
            return Ok(true);
        }
        let mut printed = StoredExpr::try_from(text.to_owned())?;
        let new_tree = bind_table_expression(&printed, scope, catalog)?;
        Arc::make_mut(&mut printed.bindings).has_legacy_comparisons = true;
        let legacy_tree = bind_table_expression(&printed, scope, catalog)?;
        // A NaN constant is not equal to itself.
        Ok(new_tree == legacy_tree || format!("{new_tree:?}") == format!("{legacy_tree:?}"))
    }
}

/// Returns the table or the domain's scope whose columns the expression reads.
fn find_scope<'a>(stored: &StoredExpr, catalog: &'a Catalog) -> Cow<'a, Table> {
    let mut fields = stored.bindings.fields.values();
    if let Some(table) = fields.find_map(|fields| catalog.get_table(fields.relation_id).ok()) {
        return Cow::Borrowed(table);
    }
    let domain = catalog.get_objects().filter_map(Object::as_domain).find(|domain| {
        domain.checks.iter().any(|check| Arc::ptr_eq(&check.condition.bindings, &stored.bindings))
    });
    Cow::Owned(domain.map(|domain| domain.create_scope()).unwrap_or_default())
}

/// Returns `text`, a printed form of `stored`, with comparisons of `citext` that need no search path.
fn qualify_citext_operators(
    text: String,
    stored: &StoredExpr,
    catalog: &Catalog,
) -> SqlResult<String> {
    if !are_citext_operators_hidden(catalog) {
        return Ok(text);
    }
    let scope = find_scope(stored, catalog);
    let source = match catalog.get_table(scope.id) {
        Ok(_) => catalog.qualify_name(scope.id, &scope.name).quote(),
        Err(_) => {
            let columns = scope.columns.iter().map(|column| {
                (column.name.as_str(), catalog.format_type(column.data_type, NO_TYPMOD))
            });
            format_null_row("scope", columns)
        }
    };
    qualify_in_expression(&text, &source, Parameters::default(), catalog)
}

/// Casts the values of each `CASE operand WHEN value` in `text` to the type that they have in
/// common with the operand, as a legacy comparison does implicitly.
fn cast_case_values(text: &str, scope: &Table, catalog: &Catalog) -> SqlResult<String> {
    let get_type =
        |expr: &ast::Expr| bind_table_expression(expr, scope, catalog).map(|e| e.data_type);
    let cast_values = |node: &mut ast::Expr| -> SqlResult<()> {
        let ExprKind::Case { operand: Some(operand), branches, .. } = &mut node.kind else {
            return Ok(());
        };
        let mut types = vec![get_type(operand)?];
        for branch in branches.iter() {
            types.push(get_type(&branch.condition)?);
        }
        let common_type = select_common_type(&types, "CASE")?;
        for (branch, &value_type) in branches.iter_mut().zip(&types[1..]) {
            if value_type != common_type {
                let type_name = create_type_name(common_type, catalog);
                branch.condition = create_cast(branch.condition.clone(), type_name);
            }
        }
        Ok(())
    };
    let (mut expr, mut result) = (parse_expression(text)?, Ok(()));
    expr.visit_mut(&mut |node| {
        if result.is_ok() {
            result = cast_values(node);
        }
    });
    result.and_then(|()| format_expression(&expr, Style::Full))
}
