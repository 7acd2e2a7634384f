# A prepared statement rounded an argument to a former parameter type

**Found by** an independent tester of clients (a model).

**Symptom.** After a column and a function changed from integers to `numeric`, pooled connections booked 10 for 10.49.

**Cause.** A prepared statement keeps its calls by writing their implicit casts into its text. Unlike a view, it does not keep the column or the function from changing.

**Fix.** Only casts of constants and parameters to exact types are written out. Other calls are resolved again after a schema change, so a better overload can capture them, as it does in PostgreSQL once the plan is invalidated.

**Test.** `a_prepared_call_does_not_convert_an_argument_to_a_former_parameter_type` in `crates/session/tests/simulated_cell/portals.rs`.
