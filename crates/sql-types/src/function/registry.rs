//! Look-up of overloads by name.

use std::sync::LazyLock;

use rustc_hash::FxHashMap;

use super::native;
use crate::{
    Category, Function, Implementation, Type, Volatility, aggregate, array, bytea, datetime, float,
    integer, json, numeric, range, text, uuid, vector,
};

/// Collects definitions. `Function::name` holds the name and its aliases, separated by spaces.
#[derive(Default)]
pub(crate) struct Registry(Vec<Function>);

impl Registry {
    /// Adds an immutable, strict overload and returns it for further changes.
    pub(crate) fn add(
        &mut self,
        names: &'static str,
        parameter_types: &[Type],
        result_type: Type,
        implementation: Implementation,
    ) -> &mut Function {
        self.0.push_mut(Function {
            name: names,
            parameter_types: parameter_types.to_vec().leak(),
            is_variadic: false,
            result_type,
            volatility: Volatility::Immutable,
            is_strict: true,
            implementation,
            has_fixed_cost: parameter_types.iter().all(|data_type| {
                data_type.get_size() > 0 && data_type.get_category() != Category::Pseudo
            }),
        })
    }
}

static FUNCTIONS: LazyLock<Vec<Function>> = LazyLock::new(|| {
    let mut registry = Registry::default();
    for register_functions in [
        aggregate::register_functions,
        array::register_functions,
        bytea::register_functions,
        datetime::register_functions,
        float::register_functions,
        integer::register_functions,
        json::register_functions,
        crate::lsn::register_functions,
        crate::id_snapshot::register_functions,
        native::register_functions,
        numeric::register_functions,
        range::register_functions,
        text::register_functions,
        uuid::register_functions,
        vector::register_functions,
    ] {
        register_functions(&mut registry);
    }
    let expand_aliases = |function: Function| {
        function.name.split(' ').map(move |name| Function { name, ..function.clone() })
    };
    registry.0.into_iter().flat_map(expand_aliases).collect()
});

static OVERLOADS: LazyLock<FxHashMap<&str, Vec<&Function>>> = LazyLock::new(|| {
    let mut overloads = FxHashMap::<_, Vec<_>>::default();
    for function in list_functions() {
        overloads.entry(function.name).or_default().push(function);
    }
    overloads
});

/// Returns every overload of every function and operator.
pub fn list_functions() -> &'static [Function] {
    &FUNCTIONS
}

/// Returns the overloads of the function or operator `name`.
pub fn find_overloads(name: &str) -> &'static [&'static Function] {
    OVERLOADS.get(name).map_or(&[], Vec::as_slice)
}

/// Returns the variant of `function` for an array of `char(n)`, or `function` itself if it has none.
pub fn select_char_variant(function: &'static Function) -> &'static Function {
    static VARIANTS: LazyLock<Vec<Function>> = LazyLock::new(|| {
        let mut registry = Registry::default();
        array::register_replacements::<true>(&mut registry);
        registry.0
    });
    VARIANTS.iter().find(|variant| variant.name == function.name).unwrap_or(function)
}

/// If `function` follows a path into `json`, returns the variant that ignores all but the last member
/// with a repeated key.
pub fn find_last_member_variant(function: &Function) -> Option<&'static Function> {
    static VARIANTS: LazyLock<Vec<Function>> = LazyLock::new(|| {
        let mut registry = Registry::default();
        json::access::register_last_member_paths(&mut registry);
        registry.0
    });
    VARIANTS.iter().find(|variant| variant.name == function.name)
}
