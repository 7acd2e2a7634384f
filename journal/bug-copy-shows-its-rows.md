# `COPY` showed that it runs row by row, and accepted malformed input

**Found by** an independent tester of clients (a model).

**Symptom.** A `STABLE` function in a default, a filter or a trigger saw the earlier rows of the same `COPY`, so rows were dropped or got wrong values. `statement_timestamp()` changed per row. `HEADER MATCH` accepted an empty file, and `\.` inside a text line lost its backslash.

**Cause.** Each row is a statement, and the checks for calls that could notice their statement's writes started anew for each. The decoder knew the end marker only as a whole line.

**Fix.** The transaction's state carries what the `COPY` and its calls have used, so those cases get 0A000, as in an `INSERT`. The rows share one statement time. The malformed inputs get 22P04, and a last CSV line `\.` without a terminator is a value.

**Test.** `no_function_shows_that_a_copy_runs_row_by_row` and `a_missing_header_or_a_misplaced_end_marker_is_an_error` in `crates/session/tests/simulated_cell/copy.rs`.
