//! Binding of the constraints of a domain, as a call that returns the value or fails.

use celldb_sql_catalog::{Domain, Oid, TypeDescriptor};
use celldb_sql_types::{CastContext, NO_TYPMOD, ResolvedCall, SqlError, SqlResult, Type};

use super::call::get_types;
use super::scope::{NamedColumn, Namespace};
use super::{Binder, Clause};
use crate::routine::{Callee, internal};
use crate::tree::{Expr, ExprKind};

impl<'a> Binder<'a> {
    /// Casts `value` to the base type of `domain`, and checks it unless it has that domain already.
    pub(super) fn cast_to_domain(
        &mut self,
        value: Expr,
        domain: &Domain,
        context: CastContext,
    ) -> SqlResult<Expr> {
        if value.nominal_oid == Some(domain.id) {
            return Ok(value);
        }
        if self.parameters.infer_domain(&value, domain.get_type())? {
            // This reference must equal the later ones, and all are checked before the statement runs.
            let parameter = self.coerce(value, domain.data_type)?;
            return self.apply_domain_modifier(Expr { nominal_oid: Some(domain.id), ..parameter });
        }
        let value = self.cast(value, domain.data_type, domain.type_modifier, context)?;
        self.check_domain_value(value, domain)
    }

    /// Returns whether a value of the type `descriptor` may be an array of a domain or a row type.
    pub fn may_be_nominal_array(&self, descriptor: TypeDescriptor) -> bool {
        self.has_nominal_array
            && descriptor.nominal_oid.is_none()
            && matches!(descriptor.data_type, Type::Array(_))
    }

    /// Rounds or pads the untyped `arguments` of the polymorphic call `resolved`, if an array of a domain
    /// determines their type. The expressions of tables keep the values with which rows were stored.
    pub(super) fn apply_element_modifier(
        &mut self,
        mut arguments: Vec<Expr>,
        resolved: &ResolvedCall,
    ) -> SqlResult<Vec<Expr>> {
        use Type::{AnyArray, AnyCompatible, AnyCompatibleArray, AnyElement, Unknown};
        let may_have_domain = self.has_nominal_array || !self.row_array_parameters.is_empty();
        if !may_have_domain || self.is_in_table_expression() {
            return Ok(arguments);
        }
        let declared_types = resolved.function.parameter_types.iter();
        let (untyped, typed): (Vec<_>, Vec<_>) = (declared_types.zip(0..arguments.len()))
            .filter(|(declared, _)| {
                matches!(declared, AnyArray | AnyCompatible | AnyCompatibleArray | AnyElement)
            })
            .map(|(_, index)| index)
            .partition(|&index| arguments[index].data_type == Unknown);
        let typed = Vec::from_iter(typed.into_iter().map(|index| &arguments[index]));
        let has_array = typed.iter().any(|value| matches!(value.data_type, Type::Array(_)));
        let domain = self.find_common_domain(typed).filter(|_| has_array);
        if let Some(domain) = domain.filter(|domain| domain.type_modifier != NO_TYPMOD) {
            for index in untyped {
                let (value, target) = (arguments[index].take(), resolved.argument_types[index]);
                arguments[index] =
                    self.cast(value, target, domain.type_modifier, CastContext::Assignment)?;
            }
        }
        Ok(arguments)
    }

    /// Hides from [`Self::find_common_domain`] what builds `value`, if that is an array of a domain. A cast
    /// to the array of the base type would otherwise leave no trace.
    pub(super) fn erase_element_domain(&self, value: Expr) -> Expr {
        let data_type = value.data_type;
        let is_rounded = matches!(data_type, Type::Array(_))
            && self.find_rounding_domain_id(vec![&value]).is_some();
        if is_rounded { Expr::new(ExprKind::Coalesce(vec![value]), data_type) } else { value }
    }

    /// Returns the domain of the elements of all `arrays`, if it rounds or pads them.
    pub(super) fn find_rounding_domain_id(&self, arrays: Vec<&Expr>) -> Option<Oid> {
        let domain = self.find_common_domain(arrays)?;
        (domain.type_modifier != NO_TYPMOD).then_some(domain.id)
    }

    /// Returns the domain of all `values`, or of their elements. An array of a domain has no type of
    /// its own, so the expression that builds it determines this.
    fn find_common_domain(&self, values: Vec<&Expr>) -> Option<&'a Domain> {
        let find_domain = |value: &Expr| match &value.kind {
            _ if !matches!(value.data_type, Type::Array(_)) => {
                self.catalog.find_type_domain(value.get_type())
            }
            ExprKind::Column(_) | ExprKind::Parameter(_) => {
                self.catalog.get_object(self.find_recorded_element_id(value)?)?.as_domain()
            }
            ExprKind::ArrayQuery(query) => {
                self.catalog.find_type_domain(query.columns[0].get_type())
            }
            ExprKind::Subquery(query) => self.find_common_domain(query.list_outputs(0)),
            ExprKind::Aggregate(call) if call.callee.get_name() == "array_agg" => {
                self.find_common_domain(call.arguments.iter().collect())
            }
            ExprKind::Call { callee, arguments } if callee.get_name() == internal::ARRAY.name => {
                self.find_common_domain(arguments.iter().collect())
            }
            _ => None,
        };
        let mut domains = values.into_iter().map(find_domain);
        let first = domains.next()??;
        domains.all(|domain| domain.is_some_and(|domain| domain.id == first.id)).then_some(first)
    }

    /// Rounds or pads a statement's `parameter` of a domain, whose value was decoded as the base type.
    pub(super) fn apply_domain_modifier(&mut self, parameter: Expr) -> SqlResult<Expr> {
        match self.catalog.find_type_domain(parameter.get_type()) {
            Some(domain)
                if domain.type_modifier != NO_TYPMOD && self.get_variable_priority().is_none() =>
            {
                let Domain { data_type, type_modifier, .. } = *domain;
                let value =
                    self.cast(parameter, data_type, type_modifier, CastContext::Assignment)?;
                Ok(value.with_type(domain.get_type()))
            }
            _ => Ok(parameter),
        }
    }

    /// PostgreSQL checks the parameters of a domain before it runs the statement.
    pub fn check_parameter_domains(&mut self) -> SqlResult<()> {
        let catalog = self.catalog;
        for parameter in self.parameters.list_domain_references() {
            if let Some(domain) = catalog.find_type_domain(parameter.get_type()) {
                let check = self.enter_scope(Clause::Values, |binder| {
                    binder.cast_to_domain(
                        Expr { nominal_oid: None, ..parameter },
                        domain,
                        CastContext::Assignment,
                    )
                })?;
                self.findings.eager_calls.push(check);
            }
        }
        Ok(())
    }

    /// `value` must have the base type. Each check computes it again.
    pub(super) fn check_domain_value(&mut self, value: Expr, domain: &Domain) -> SqlResult<Expr> {
        if !domain.checks.is_empty() && value.is_volatile() {
            return Err(SqlError::unsupported("casting a volatile expression to a domain"));
        }

        let mut arguments = vec![value];
        for check in &domain.checks {
            let column = NamedColumn {
                name: Domain::VALUE_NAME.to_owned(),
                expr: self.copy_expr(&arguments[0])?,
                origin: None,
            };
            let (condition, size) = self.measure(|binder| {
                binder.bind_definition(&check.condition.bindings, |binder| {
                    binder.enter_scope(Clause::Check, |binder| {
                        binder.add_namespace(Namespace {
                            ranges: Vec::new(),
                            columns: vec![column],
                        })?;
                        binder.bind_condition(&check.condition.expr, "CHECK")
                    })
                })
            })?;
            // The condition holds a copy of the value for each mention of it.
            self.count_subtree(size)?;
            arguments.push(self.copy_expr(&condition)?);
        }
        let callee = Callee::from_builtin(
            &internal::CHECK_DOMAIN,
            get_types(&arguments),
            vec![domain.data_type],
        );
        Ok(Expr::from_call(callee.with_options(vec![domain.id.into()]), arguments)
            .with_type(domain.get_type()))
    }
}
