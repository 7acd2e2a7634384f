# Commands failed with another authority's certificates

**Found by** the independent tester of applications (a model).

**Symptom.** With certificates that had only the documented name `NAME.celldb.internal`, `db export`, `db connections` and `db disconnect` failed the TLS handshake.

**Cause.** Their SQL connection verified the host of the URL.

**Fix.** It dials that host and verifies the gateway's internal name. `db import` shares the code.

**Test.** `keeps_authority_and_needs_only_internal_names` in `crates/celldb/tests/operations/certificates.rs`.
