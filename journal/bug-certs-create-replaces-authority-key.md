# `certs create` replaced the authority's key

**Found by** the independent tester of the operator's tools (a model).

**Symptom.** With `ca.crt` moved away, the command overwrote the only copy of `ca.key`, and exited with 0.

**Cause.** It took a missing `ca.crt` for a missing authority.

**Fix.** It signs a new `ca.crt` with the existing key. It refuses to start a new authority beside certificates of an earlier one.

**Test.** `keeps_authority_and_needs_only_internal_names` in `crates/celldb/tests/operations/certificates.rs`.
