# An unreadable key file hid the outage of a cell

**Found by** the independent tester of the operator's tools (a model).

**Symptom.** After a bad copy of one observer's key, its `celldb_cell_*` gauges kept their last values, and `CellUnavailable` never fired.

**Cause.** Each observation read the certificate files anew, and only logged the error. So did the first forward to a cell, and each move.

**Fix.** All networks of a process share one TLS context, which keeps the previous certificates while the files are unusable.

**Test.** `reports_outage_while_key_file_of_observer_is_unreadable` in `crates/celldb/tests/operations/certificates.rs`.
