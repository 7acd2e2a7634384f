//! `pg_proc`, which lists only the user's functions, and the relations of triggers and extensions.

use celldb_sql_catalog::{
    Aggregate, AggregateStep, Catalog, Composite, Function, FunctionResult, OWNER_ROLE_ID, Oid,
    Parameter, Trigger, ValueType, get_row_type_oid,
};
use celldb_sql_parser::ast::{Deferral, Language, ParameterMode, SecurityOption, TriggerOperation};
use celldb_sql_types::{Type, Value, Volatility};

use super::definition::{define_relation, format_vector};
use super::{Namespace, OWNER_OID, SystemRelation};
use crate::SessionHost;
use crate::deparse::{format_trigger_action, format_trigger_condition};
use crate::routine::extension::{find_extension, list_extensions};
use crate::settings::get_display_name;

pub(super) const PG_PROC_OID: Oid = 1255;
pub(super) const PG_TRIGGER_OID: Oid = 2620;
pub(super) const PG_EXTENSION_OID: Oid = 3079;
const PLPGSQL_EXTENSION_OID: Oid = 13559;

fn get_language_oid(language: Language) -> Oid {
    match language {
        Language::Sql => 14,
        Language::PlPgSql => 13563,
    }
}

fn get_type_oid(value_type: ValueType) -> Oid {
    match value_type {
        ValueType::Scalar(data_type) => data_type.get_oid(),
        ValueType::Row(id) => get_row_type_oid(id),
        ValueType::Domain(id, _) => id,
        ValueType::CompositeArray(id) => id + Composite::ARRAY_OID_OFFSET,
    }
}

fn get_result_oid(function: &Function) -> Oid {
    let other_type =
        if function.result == FunctionResult::Trigger { Type::Trigger } else { Type::Record };
    function.get_result_type().map_or(other_type.get_oid(), get_type_oid)
}

/// Returns an array with `get_value` of each parameter, or null unless one of them `is_notable`.
fn list_parameters<'a, T>(
    function: &'a Function,
    is_notable: fn(&Parameter) -> bool,
    get_value: fn(&'a Parameter) -> T,
) -> Option<Vec<T>> {
    function
        .parameters
        .iter()
        .any(is_notable)
        .then(|| function.parameters.iter().map(get_value).collect())
}

fn get_aggregates(catalog: &Catalog) -> impl Iterator<Item = (&Function, &Aggregate)> {
    catalog.get_functions().filter_map(|function| Some((function, function.aggregate.as_ref()?)))
}

fn format_step(step: Option<&AggregateStep>, catalog: &Catalog) -> String {
    match step {
        Some(AggregateStep::User(id)) => super::format_object_name(*id, Type::Regproc, catalog),
        Some(AggregateStep::BuiltIn(name)) => name.clone(),
        None => "-".to_owned(),
    }
}

/// Returns `proconfig`, from which `pg_dump` copies a search path without the database's settings.
fn list_settings(
    function: &Function,
    catalog: &Catalog,
    host: &dyn SessionHost,
) -> Option<Vec<String>> {
    let can_run_as_owner = || {
        !catalog.has_security_option(function.id, SecurityOption::Definer)
            || catalog.get_security(function.id).owner_id == OWNER_ROLE_ID
    };
    let format = |(name, value): &(String, String)| {
        let path = (name == "search_path" && can_run_as_owner())
            .then(|| catalog.expand_user_schema(value, &host.get_database_name()));
        format!("{}={}", get_display_name(name), path.flatten().as_ref().unwrap_or(value))
    };
    (!function.settings.is_empty()).then(|| function.settings.iter().map(format).collect())
}

fn find_variadic_type(function: &Function) -> Option<Type> {
    let input = function.get_inputs().find(|input| input.mode == ParameterMode::Variadic)?;
    match input.value_type.get_type() {
        Type::AnyArray => Some(Type::AnyElement),
        Type::AnyCompatibleArray => Some(Type::AnyCompatible),
        data_type => data_type.get_element_type(),
    }
}

fn has_mode(parameter: &Parameter) -> bool {
    parameter.mode != ParameterMode::In
}

fn get_mode_code(parameter: &Parameter) -> &'static str {
    match parameter.mode {
        ParameterMode::In => "i",
        ParameterMode::Out => "o",
        ParameterMode::InOut => "b",
        ParameterMode::Table => "t",
        ParameterMode::Variadic => "v",
    }
}

/// Returns `tgtype`.
fn get_trigger_flags(trigger: &Trigger) -> i16 {
    let operation_flags = trigger.operations.iter().map(|&operation| 4 << operation as i16);
    i16::from(trigger.is_per_row) | i16::from(trigger.is_before) << 1 | operation_flags.sum::<i16>()
}

fn get_trigger_operations(catalog: &Catalog) -> impl Iterator<Item = (&Trigger, TriggerOperation)> {
    let operations = catalog
        .get_triggers()
        .flat_map(|trigger| trigger.operations.iter().map(move |&operation| (trigger, operation)));
    operations.filter(|(_, operation)| *operation != TriggerOperation::Truncate)
}

/// Returns the position of `trigger` among those that fire together with it.
fn get_firing_order(trigger: &Trigger, operation: TriggerOperation, catalog: &Catalog) -> usize {
    let get_kind = |trigger: &Trigger| (trigger.table_id, trigger.is_before, trigger.is_per_row);
    get_trigger_operations(catalog)
        .filter(|&(other, other_operation)| {
            other_operation == operation
                && get_kind(other) == get_kind(trigger)
                && other.name <= trigger.name
        })
        .count()
}

/// Returns the OID, the name, the schema and the version of each extension.
fn get_extensions(catalog: &Catalog) -> impl Iterator<Item = (Oid, &str, Namespace<'_>, &str)> {
    let installed = catalog.get_extensions().filter_map(|extension| {
        Some((
            extension.id,
            &*extension.name,
            Namespace::PUBLIC,
            find_extension(&extension.name)?.version,
        ))
    });
    [(PLPGSQL_EXTENSION_OID, Language::PlPgSql.get_name(), Namespace::SYSTEM, "1.0")]
        .into_iter()
        .chain(installed)
}

pub(super) const RELATIONS: &[SystemRelation] = &[
    define_relation!(System "pg_available_extensions" 12082 |catalog, _|
    for (name, version) in list_extensions().iter().map(|extension| (extension.name, extension.version))
        .chain([(Language::PlPgSql.get_name(), "1.0")]) => {
        name: Name = name,
        default_version: Text = version,
        installed_version: Text = get_extensions(catalog).any(|installed| installed.1 == name).then_some(version),
        comment: Text,
    }),
    define_relation!(System "pg_proc" 1255 |catalog, host| @selection by (oid, proname)
        for function in selection.objects.get_functions() => {
        oid: Oid = function.id,
        proname: Name = &function.name,
        pronamespace: Oid = Namespace::from_object(function.id, catalog).oid,
        proowner: Oid = catalog.get_owner_id(function.id),
        prolang: Oid = get_language_oid(function.body.language),
        procost: Float4 = 100.0,
        prorows: Float4 = if function.returns_set { 1000.0 } else { 0.0 },
        provariadic: Oid = find_variadic_type(function).map_or(0, Type::get_oid),
        prosupport: Regproc = 0,
        prokind: Char = &function.get_kind().get_name()[..1],
        prosecdef: Bool = catalog.has_security_option(function.id, SecurityOption::Definer),
        proleakproof: Bool = false,
        proisstrict: Bool = function.is_strict,
        proretset: Bool = function.returns_set,
        provolatile: Char = match function.volatility {
            Volatility::Immutable => "i",
            Volatility::Stable => "s",
            Volatility::Volatile => "v",
        },
        proparallel: Char = "u",
        pronargs: Int2 = function.get_inputs().count(),
        pronargdefaults: Int2 = function.get_inputs().flat_map(|input| &input.default).count(),
        prorettype: Oid = get_result_oid(function),
        proargtypes: OidVector =
            format_vector(function.get_input_types().into_iter().map(get_type_oid)),
        proallargtypes: [Oid] =
            list_parameters(function, has_mode, |p| get_type_oid(p.value_type)),
        proargmodes: [Char] = list_parameters(function, has_mode, get_mode_code),
        proargnames: [Text] = list_parameters(function, |p| !p.name.is_empty(), |p| &p.name),
        proargdefaults: Text,
        protrftypes: [Oid],
        prosrc: Text = if function.body.bindings.is_some() { "" } else { &function.body.text },
        probin: Text,
        prosqlbody: Text,
        proconfig: [Text] =
            list_settings(function, catalog, host),
        proacl: [Text] = super::roles::format_object_acl(function.id, catalog, host),
    }),
    // The built-in functions have no OIDs, so the columns of type `regproc` have names as text.
    define_relation!(System "pg_aggregate" 2600
        |catalog, _| for (function, aggregate) in get_aggregates(catalog) => {
        aggfnoid: Regproc = function.id,
        aggkind: Char = "n",
        aggnumdirectargs: Int2 = 0,
        aggtransfn: Text = format_step(Some(&aggregate.transition_function), catalog),
        aggfinalfn: Text = format_step(aggregate.final_function.as_ref(), catalog),
        aggcombinefn: Regproc = 0,
        aggserialfn: Regproc = 0,
        aggdeserialfn: Regproc = 0,
        aggmtransfn: Regproc = 0,
        aggminvtransfn: Regproc = 0,
        aggmfinalfn: Regproc = 0,
        aggfinalextra: Bool = false,
        aggmfinalextra: Bool = false,
        aggfinalmodify: Char = "r",
        aggmfinalmodify: Char = "r",
        aggsortop: Oid = 0,
        aggtranstype: Oid = get_type_oid(aggregate.state_type),
        aggtransspace: Int4 = 0,
        aggmtranstype: Oid = 0,
        aggmtransspace: Int4 = 0,
        agginitval: Text = aggregate.initial_state.as_ref(),
        aggminitval: Text,
    }),
    define_relation!(System "pg_language" 2612
        |_, _| for language in [Language::Sql, Language::PlPgSql] => {
        oid: Oid = get_language_oid(language),
        lanname: Name = language.get_name(),
        lanowner: Oid = OWNER_OID,
        lanispl: Bool = language == Language::PlPgSql,
        lanpltrusted: Bool = true,
        lanplcallfoid: Oid = 0,
        laninline: Oid = 0,
        lanvalidator: Oid = 0,
        lanacl: [Text],
    }),
    define_relation!(System "pg_trigger" 2620 |catalog, _| for trigger in catalog.get_triggers() => {
        oid: Oid = trigger.id,
        tgrelid: Oid = trigger.table_id,
        tgparentid: Oid = super::partitions::find_parent_trigger(trigger, catalog).unwrap_or(0),
        tgname: Name = &trigger.name,
        tgfoid: Oid = trigger.function_id,
        tgtype: Int2 = get_trigger_flags(trigger),
        tgenabled: Char = if trigger.is_enabled { "O" } else { "D" },
        tgisinternal: Bool = false,
        tgconstrrelid: Oid = 0,
        tgconstrindid: Oid = 0,
        tgconstraint: Oid = 0,
        tgdeferrable: Bool = trigger.deferral.is_some_and(|kind| kind != Deferral::NotDeferrable),
        tginitdeferred: Bool = trigger.deferral == Some(Deferral::InitiallyDeferred),
        tgnargs: Int2 = trigger.arguments.len(),
        tgattr: Int2Vector = format_vector(&trigger.column_ids),
        tgargs: Bytea =
            Value::Bytea(trigger.arguments.iter().flat_map(|text| text.bytes().chain([0])).collect()),
        tgqual: Text = format_trigger_condition(trigger, catalog)?,
        tgoldtable: Name = trigger.transition_tables.old_name.as_ref(),
        tgnewtable: Name = trigger.transition_tables.new_name.as_ref(),
    }),
    define_relation!(System "pg_extension" 3079
        |catalog, _| for (oid, name, schema, version) in get_extensions(catalog) => {
        oid: Oid = oid,
        extname: Name = name,
        extowner: Oid = OWNER_OID,
        extnamespace: Oid = schema.oid,
        extrelocatable: Bool = schema == Namespace::PUBLIC,
        extversion: Text = version,
        extconfig: [Oid],
        extcondition: [Text],
    }),
    define_relation!(Information "triggers" 13448
        |catalog, host| for (trigger, operation) in get_trigger_operations(catalog) => {
        trigger_catalog: Name = host.get_database_name(),
        trigger_schema: Name = catalog.get_schema_name(trigger.id),
        trigger_name: Name = &trigger.name,
        event_manipulation: Varchar = operation.get_keyword(),
        event_object_catalog: Name = host.get_database_name(),
        event_object_schema: Name = catalog.get_schema_name(trigger.id),
        event_object_table: Name = &catalog.get_table(trigger.table_id)?.name,
        action_order: Int4 = get_firing_order(trigger, operation, catalog),
        action_condition: Varchar = format_trigger_condition(trigger, catalog)?,
        action_statement: Varchar = format_trigger_action(trigger, catalog)?,
        action_orientation: Varchar = if trigger.is_per_row { "ROW" } else { "STATEMENT" },
        action_timing: Varchar = if trigger.is_before { "BEFORE" } else { "AFTER" },
        action_reference_old_table: Name = trigger.transition_tables.old_name.as_ref(),
        action_reference_new_table: Name = trigger.transition_tables.new_name.as_ref(),
        action_reference_old_row: Name,
        action_reference_new_row: Name,
        created: Timestamptz,
    }),
];
