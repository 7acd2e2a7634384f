//! Conversions between values and bytes. Each codec dispatches to the module of the type.

pub(crate) mod binary;
pub(crate) mod collation;
mod composite;
pub(crate) mod spill;
pub(crate) mod storage;
pub(crate) mod text;

pub(crate) use composite::infer_type;
