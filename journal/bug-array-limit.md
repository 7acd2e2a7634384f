# Arrays were refused below their documented limits

**Found by** the audit of the documents (a model).

**Symptom.** `array_agg` of 900,000 texts of 32 bytes failed as over 64 MiB, and so did 1,400,000 integers.

**Cause.** Each element counted with the 48 bytes of its representation in memory.

**Fix.** The number of elements and the bytes of their content have separate limits.

**Test.** `arrays_reach_their_documented_limits` in `crates/engine/tests/large_inputs/statements.rs`.
