//! The name-based and time-based functions of the extension `uuid-ossp`.

use celldb_sql_catalog::Catalog;
use celldb_sql_types::{Context, Cost, SqlResult, Value, run_with_cost};
use uuid::{Builder, Uuid};

use super::Callee;

/// The time from the start of the Gregorian calendar to 2000, in units of 100 ns.
const GREGORIAN_OFFSET: i64 = 0x01d3_bfde_63b0_0000;

/// The clock sequence and the node are random, and the node has the multicast bit.
pub(super) fn generate_from_time(
    _: &Callee,
    _: &[Value],
    _: &Catalog,
    context: &dyn Context,
) -> SqlResult<Value> {
    let (mut sequence, mut node) = ([0; 2], [0; 6]);
    context.fill_random_bytes(&mut sequence);
    context.fill_random_bytes(&mut node);
    node[0] |= 1;
    let ticks = (context.get_clock_time().0 * 10 + GREGORIAN_OFFSET) as u64;
    let builder = Builder::from_gregorian_timestamp(ticks, u16::from_be_bytes(sequence), &node);
    Ok(Value::Uuid(builder.into_uuid().into_bytes()))
}

pub(super) fn generate_from_name(
    callee: &Callee,
    arguments: &[Value],
    _: &Catalog,
    _: &dyn Context,
) -> SqlResult<Value> {
    let [Value::Uuid(namespace), Value::Text(name)] = arguments else {
        return Err(callee.create_misuse_error());
    };
    let generate =
        if callee.get_name() == "uuid_generate_v3" { Uuid::new_v3 } else { Uuid::new_v5 };
    let uuid = run_with_cost(Cost::of_bytes(name.len()), || {
        generate(&Uuid::from_bytes(*namespace), name.as_bytes())
    });
    Ok(Value::Uuid(uuid.into_bytes()))
}

pub(super) fn get_namespace(
    callee: &Callee,
    _: &[Value],
    _: &Catalog,
    _: &dyn Context,
) -> SqlResult<Value> {
    let namespace = match callee.get_name() {
        "uuid_ns_dns" => Uuid::NAMESPACE_DNS,
        "uuid_ns_oid" => Uuid::NAMESPACE_OID,
        "uuid_ns_url" => Uuid::NAMESPACE_URL,
        _ => Uuid::NAMESPACE_X500,
    };
    Ok(Value::Uuid(namespace.into_bytes()))
}
