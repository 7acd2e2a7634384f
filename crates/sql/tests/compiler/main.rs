//! Tests of what the conformance corpus cannot see from a client: index use, lock requests, limits
//! and the sharing of plans.

mod call_order;
mod database;
mod functions;
mod grouping;
mod hash_joins;
mod index_layout;
mod index_use;
mod limits;
mod locks;
mod nested_calls;
mod plan_cache;
mod schema;
mod side_effects;
mod subquery_joins;
mod upgrade;
