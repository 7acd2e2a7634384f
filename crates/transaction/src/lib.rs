//! Write sets, read sets, locks and validation, without I/O.
