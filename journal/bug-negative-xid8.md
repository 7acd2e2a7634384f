# A binary `xid8` of 2^63 or more became negative

**Found by** the independent tester of clients (a model).

**Symptom.** The parameter was stored as a negative number.

**Cause.** The binary input shared the code of `bigint`.

**Fix.** It is 0A000, like the text form.

**Test.** `a_binary_xid8_is_never_negative` in `crates/sql-types/tests/behavior.rs`.
