//! PostgreSQL's data types: codecs, casts, operators and functions.
//!
//! Every operation gives the result or the SQLSTATE of PostgreSQL 15 under the C collation, or
//! fails with 0A000. The crate performs no I/O: the time, the time zone, the case mapping,
//! randomness and enum definitions come from a [`Context`].
//!
//! - [`Type`] and [`Value`] are the data model.
//! - `codec` converts values to and from the wire formats and the stored form.
//! - `cast` and `function` answer the binder's questions and hold the implementations.
//! - `interrupt` and `offload` keep long computations from holding the event loop.
//! - The other modules each implement one family of types and register its functions.

#[macro_use]
mod error;
#[macro_use]
mod function;

mod abbreviated_key;
mod aggregate;
mod array;
mod boolean;
mod bytea;
mod cast;
mod codec;
mod compare;
mod context;
mod data_type;
mod datetime;
mod enumeration;
mod float;
mod id_snapshot;
mod inet;
mod integer;
mod interrupt;
mod json;
mod lsn;
mod no_yield;
mod notice;
mod numeric;
mod offload;
mod range;
mod record;
mod sql_state;
mod terms;
mod text;
mod typmod;
mod uuid;
mod value;
mod vector;

pub use abbreviated_key::AbbreviatedKey;
pub use aggregate::{Accumulator, AccumulatorFactory, SlidingAccumulator, select_mode_accumulator};
pub use cast::{Cast, CastContext, cast_value, find_cast, select_common_type};
pub use codec::binary::{parse_binary, split_binary_array, split_binary_record, write_binary};
pub use codec::collation::Collation;
pub use codec::spill::{read_spilled, write_spilled};
pub use codec::storage::{StoredValue, decode_storage, encode_storage};
pub use codec::text::{decode_utf8, format_text, parse_text, write_text};
pub use compare::{are_equal, compare_for_sort, compare_values, hash_value, test_equality};
pub use context::{Context, FixedTimeContext, TimeContext};
pub use data_type::{Category, ElementOid, FIRST_USER_OID, Type};
pub use datetime::{Date, Interval, IntervalStyle, TimeZone, Timestamp, list_time_zones};
pub use enumeration::{EnumLabel, EnumType, LabelPosition, LabelRenames, is_unknown_label_error};
pub use error::{ErrorFields, SqlError, SqlResult};
pub use function::registry::{
    find_last_member_variant, find_overloads, list_functions, select_char_variant,
};
pub use function::resolve::{ResolvedCall, resolve_function, resolve_operator, select_overload};
pub use function::{
    Function, Implementation, RowIterator, ScalarFunction, SetFunction, Volatility,
};
pub use id_snapshot::IdSnapshot;
pub use inet::Inet;
pub use interrupt::{
    BYTES_PER_STEP, check_interrupt, check_statement_failure, count_infallible_steps, count_steps,
    fail_statement, reset_step_count, set_failure_handler, set_interrupt_handler,
};
pub use json::{Jsonb, JsonbDocument, assign_json_subscripts};
pub use lsn::PgLsn;
pub use no_yield::{NoYieldGuard, SharedBorrow, SharedCell};
pub use notice::NoticeBudget;
pub use numeric::Numeric;
pub use offload::{
    ContextSnapshot, Cost, Workers, drop_in_background, offload, offload_call, run_with_context,
    run_with_cost, set_workers, should_offload,
};
pub use range::Range;
pub use record::{FieldHeader, FieldTypes, Record, build_record, split_record};
pub use sql_state::SqlState;
pub use terms::{Term, TermClass, TermKey};
pub use text::CaseMapping;
pub use text::keyword::{KeywordCategory, get_keyword_category};
pub use text::quote::{quote_identifier, quote_literal};
pub use text::trigram::compute_similarity;
pub use typmod::{NO_TYPMOD, apply_typmod};
pub use value::{MAX_VALUE_BYTES, Value, check_element_count, check_value_size};
