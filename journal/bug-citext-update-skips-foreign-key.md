# A change of case skipped a foreign key check

**Found by** an independent tester of queries (a model).

**Symptom.** A `citext` column referred to a `text` key. An update from `eur` to `EUR` committed a row without a parent.

**Cause.** The check is skipped for an unchanged key, and that was decided by the equality of the referencing column.

**Fix.** A `citext` or `char` column whose referenced column has another type is compared by its bytes.

**Test.** The section `reference_to_text` of `tests/conformance/citext.sql`.
