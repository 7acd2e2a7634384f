//! Inference of the types of `$n` parameters.
//!
//! As in PostgreSQL, an undeclared parameter takes the type that it is first cast to, and every
//! later reference has that type from the start.

use celldb_sql_catalog::{
    Catalog, Composite, Object, Oid, TypeDescriptor, ValueType, get_row_type_owner,
};
use celldb_sql_types::{FIRST_USER_OID, SqlError, SqlResult, SqlState, Type, sql_error};

use crate::routine::internal;
use crate::tree::{Expr, ExprKind};

/// The declared type of a parameter that replaces a string literal.
pub const UNTYPED_LITERAL: Type = Type::Any;

/// The default value rejects every parameter.
#[derive(Debug, Default)]
pub struct Parameters {
    is_allowed: bool,
    entries: Vec<Entry>,
}

#[derive(Clone, Copy, Debug)]
struct Entry {
    data_type: Type,
    nominal_oid: Option<Oid>,
    /// The references that were bound before the type was known, and have not been cast.
    untyped_count: usize,
    is_literal: bool,
    /// A row type, or an array of one. The value is text, which each reference parses.
    row_type: Option<TypeDescriptor>,
    /// The declaration, and the references without a cast, that depend on `row_type`. Without any,
    /// the parameter is described as `text`, which drivers can send without knowing the fields.
    row_use_count: usize,
}

impl Entry {
    fn new(declared_type: Type) -> Self {
        let is_literal = declared_type == UNTYPED_LITERAL;
        let data_type = if is_literal { Type::Unknown } else { declared_type };
        Self {
            data_type,
            nominal_oid: None,
            untyped_count: 0,
            is_literal,
            row_type: None,
            row_use_count: 0,
        }
    }

    fn create_reference(&self, index: usize) -> Expr {
        Expr {
            nominal_oid: self.nominal_oid,
            ..Expr::new(ExprKind::Parameter(index), self.data_type)
        }
    }
}

impl Parameters {
    /// `declared_types` may be too short, and [`Type::Unknown`] declares nothing.
    pub fn new(declared_types: &[Type]) -> Self {
        Self { is_allowed: true, entries: declared_types.iter().copied().map(Entry::new).collect() }
    }

    /// Recognizes the declared types that are domains or row types. See [`Parameters::get_described_types`].
    pub fn resolve_domains(mut self, catalog: &Catalog) -> Self {
        for entry in &mut self.entries {
            if let Type::Enum(id) = entry.data_type
                && let Some(Object::Domain(domain)) = catalog.get_object(id)
            {
                (entry.data_type, entry.nominal_oid) = (domain.data_type, Some(id));
            } else if let Some(row_type) = find_row_type(entry.data_type.get_oid(), catalog) {
                (entry.data_type, entry.row_type) = (Type::Text, Some(row_type));
                entry.row_use_count = 1;
            }
        }
        self
    }

    /// Returns the objects that define the types of the parameters, which a client can declare by OID.
    pub fn list_type_ids(&self, catalog: &Catalog) -> impl Iterator<Item = Oid> {
        self.entries.iter().flat_map(|entry| {
            let row_id = entry.row_type.map(|row_type| {
                let composite = catalog.find_element_composite(row_type);
                composite.map_or(get_row_type_owner(row_type.get_oid()), |composite| composite.id)
            });
            let enum_id = ValueType::Scalar(entry.data_type).get_object_id();
            [enum_id, entry.nominal_oid, row_id].into_iter().flatten()
        })
    }

    /// Returns whether `expr` is a parameter of type `text` that replaces no literal.
    pub(super) fn is_text_parameter(&self, expr: &Expr) -> bool {
        matches!(expr.kind, ExprKind::Parameter(index)
            if self.entries.get(index).is_some_and(|entry| !entry.is_literal))
            && expr.data_type == Type::Text
    }

    /// Returns the row type to which a new reference to `parameter` must be cast.
    pub(super) fn use_row_type(&mut self, parameter: &Expr) -> Option<TypeDescriptor> {
        let ExprKind::Parameter(index) = parameter.kind else { return None };
        let entry = &mut self.entries[index];
        entry.row_use_count += usize::from(entry.row_type.is_some());
        entry.row_type
    }

    /// Records that `value` is converted to the row type `target`. The first conversion of an untyped
    /// parameter gives it that type.
    pub(super) fn record_row_cast(&mut self, value: &Expr, target: TypeDescriptor) {
        match &value.kind {
            &ExprKind::Parameter(index) if value.data_type == Type::Unknown => {
                let entry = &mut self.entries[index];
                entry.row_type = entry.row_type.or((!entry.is_literal).then_some(target));
            }
            ExprKind::Call { callee, arguments }
                if callee.get_name() == internal::PARSE_ROWS.name
                    && let ExprKind::Parameter(index) = arguments[0].kind
                    && let Some(entry) = self.entries.get_mut(index)
                    && entry.row_type == Some(target) =>
            {
                entry.row_use_count = entry.row_use_count.saturating_sub(1);
            }
            _ => {}
        }
    }

    pub(super) fn is_void(&self, number: u16) -> bool {
        let entry = usize::from(number).checked_sub(1).and_then(|index| self.entries.get(index));
        entry.is_some_and(|entry| entry.data_type == Type::Void)
    }

    /// Gives the parameter `index` the domain or the row type of the variable that it stands for.
    pub(super) fn set_nominal_oid(&mut self, index: usize, nominal_oid: Option<Oid>) {
        if let Some(entry) = self.entries.get_mut(index) {
            entry.nominal_oid = nominal_oid;
        }
    }

    pub(super) fn bind_reference(&mut self, number: u16) -> SqlResult<Expr> {
        let index = usize::from(number).checked_sub(1).filter(|_| self.is_allowed);
        let index = index
            .ok_or_else(|| sql_error!(UNDEFINED_PARAMETER, "there is no parameter ${number}"))?;
        if index >= self.entries.len() {
            self.entries.resize(index + 1, Entry::new(Type::Unknown));
        }
        let entry = &mut self.entries[index];
        // `BETWEEN` binds its operand twice, and a literal is untyped both times.
        let data_type = if entry.is_literal { Type::Unknown } else { entry.data_type };
        entry.untyped_count += usize::from(data_type == Type::Unknown);
        Ok(Expr { data_type, ..entry.create_reference(index) })
    }

    /// Casts an untyped reference to `data_type`.
    pub(super) fn infer_type(&mut self, index: usize, data_type: Type) -> SqlResult<Expr> {
        let entry = &mut self.entries[index];
        if entry.data_type != Type::Unknown && entry.data_type != data_type {
            return Err(create_inconsistency_error(index)
                .with_detail(format!("{} versus {data_type}", entry.data_type)));
        }
        entry.data_type = data_type;
        entry.untyped_count = entry.untyped_count.saturating_sub(1);
        Ok(Expr::new(ExprKind::Parameter(index), data_type))
    }

    /// Gives `expr` the domain of `target`, if it is a parameter that has no type yet.
    /// Returns whether it is one.
    pub(super) fn infer_domain(&mut self, expr: &Expr, target: TypeDescriptor) -> SqlResult<bool> {
        let (&ExprKind::Parameter(index), Type::Unknown) = (&expr.kind, expr.data_type) else {
            return Ok(false);
        };
        let Some(entry) = self.entries.get_mut(index).filter(|entry| !entry.is_literal) else {
            return Ok(false);
        };
        if entry.data_type != Type::Unknown && entry.nominal_oid != target.nominal_oid {
            return Err(create_inconsistency_error(index));
        }
        entry.nominal_oid = target.nominal_oid;
        Ok(true)
    }

    /// Returns a reference to each parameter of a domain.
    pub(super) fn list_domain_references(&self) -> Vec<Expr> {
        let entries =
            self.entries.iter().enumerate().filter(|(_, entry)| entry.nominal_oid.is_some());
        entries.map(|(index, entry)| entry.create_reference(index)).collect()
    }

    /// Returns the index and the type of each parameter that is described as a row type.
    pub fn list_row_types(&self) -> impl Iterator<Item = (usize, TypeDescriptor)> {
        let entries = self.entries.iter().enumerate().filter(|(_, entry)| entry.row_use_count > 0);
        entries.filter_map(|(index, entry)| Some((index, entry.row_type?)))
    }

    pub fn get_described_types(&self) -> Vec<Type> {
        self.entries
            .iter()
            .map(|entry| match entry.row_type.filter(|_| entry.row_use_count > 0) {
                Some(row_type) => Type::from_oid(row_type.get_oid()).unwrap_or(Type::Text),
                None => entry.nominal_oid.map_or(entry.data_type, Type::Enum),
            })
            .collect()
    }

    /// Checks a reference in a position where an untyped literal becomes `text` but a parameter has
    /// no type.
    pub(super) fn require_literal(&self, index: usize) -> SqlResult<()> {
        if self.entries[index].is_literal {
            Ok(())
        } else {
            Err(create_untyped_error(SqlState::INDETERMINATE_DATATYPE, index))
        }
    }

    /// Checks that the statement uses no parameter beyond the `declared_count` that have values.
    pub fn check_declared(&self, declared_count: usize) -> SqlResult<()> {
        match self.entries.len() {
            number if number > declared_count => {
                Err(sql_error!(UNDEFINED_PARAMETER, "there is no parameter ${number}"))
            }
            _ => Ok(()),
        }
    }

    /// Returns the types of all parameters, once the whole statement is bound.
    pub fn get_types(&self) -> SqlResult<Vec<Type>> {
        let get_type = |(index, entry): (usize, &Entry)| match entry {
            Entry { data_type: Type::Unknown, .. } => {
                Err(create_untyped_error(SqlState::INDETERMINATE_DATATYPE, index))
            }
            Entry { untyped_count: 1.., .. } => {
                Err(create_untyped_error(SqlState::AMBIGUOUS_PARAMETER, index))
            }
            Entry { data_type, .. } => Ok(*data_type),
        };
        self.entries.iter().enumerate().map(get_type).collect()
    }
}

/// Returns the row type, or the array of a composite type, that has `type_oid`.
fn find_row_type(type_oid: Oid, catalog: &Catalog) -> Option<TypeDescriptor> {
    if type_oid < FIRST_USER_OID {
        return None;
    }
    let id = get_row_type_owner(type_oid);
    if let Some(Object::Table(_) | Object::View(_) | Object::Composite(_)) = catalog.get_object(id)
    {
        return Some(TypeDescriptor::from_relation(id));
    }
    let composite = catalog.get_object(type_oid - Composite::ARRAY_OID_OFFSET)?.as_composite()?;
    Some(ValueType::CompositeArray(composite.id).describe(catalog))
}

fn create_untyped_error(state: SqlState, index: usize) -> SqlError {
    SqlError::new(state, format!("could not determine data type of parameter ${}", index + 1))
}

fn create_inconsistency_error(index: usize) -> SqlError {
    sql_error!(AMBIGUOUS_PARAMETER, "inconsistent types deduced for parameter ${}", index + 1)
}
