# A role made another role's routine `SECURITY DEFINER`

**Found by** an independent tester (a model).

**Symptom.** `CREATE OR REPLACE` with the same body changed that option without ownership. A view's `security_invoker` and `security_barrier` could be changed in the same way.

**Cause.** Only the final comparison of catalogs checked a replacement, and it ignored the separate object that stores these options.

**Fix.** A replacement checks the ownership first. The final check maps a changed `Security` to its object, and exempts an `ALTER` only if it drops or renames something.

**Test.** The section `privileges` of `tests/conformance/definition/opened_tables.sql`.
