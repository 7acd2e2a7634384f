//! Identifiers, log records, messages and their encoding.
