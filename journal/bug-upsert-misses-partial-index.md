# `ON CONFLICT ... WHERE` missed partial indexes

**Found by** the independent tester of applications (a model).

**Symptom.** 42P10 for a condition that implies the index's predicate without repeating it, and for a time literal or a parameter. With a second index, 23505.

**Cause.** Conjuncts were compared structurally.

**Fix.** `bind/implication.rs` proves implication over `AND`, `OR`, lists and bounds. Plans are shared between values and time zones, so the proof is a condition that each execution tests.

**Test.** `tests/conformance/definition/row_types_and_arbiters.sql`.
