# Records were compared without the types of their fields

**Found by** an independent tester of queries (a model).

**Symptom.** `DELETE ... WHERE total = ROW(7, 'EUR')` on a column of `(numeric, text)` deleted every EUR row. A `citext` field was case-sensitive in `GROUP BY`, set operations, `IN` and array functions, and an enum field was ordered by its label in `> ANY` and `percentile_disc`.

**Cause.** A record had only names and values. The binder compensated by wrapping some operands in a sort key, and each construct had to ask for that. Below it, the last arm of the comparison called values of different representations equal.

**Fix.** Each field carries its declared type, and `build_record` is the only constructor. The stored form is unchanged, so a scan adds the types from the table's schema. One comparator serves all operations, and fields that it cannot compare give 42804. The sort keys and the four refusals that guarded them are gone.

A sort or a hash table cannot return an error, so there the comparator fails the statement as a cancellation does, and still returns a total order, without which Rust's sort may panic. An unknown enum label and a corrupt `jsonb` value take the same path. Such a failure was lost on a worker thread, and now returns with the job.

**Rejected.** One function in the binder that admits a type to comparison. It knows the fields of a column or a constructor, but not those of an array element, a set operation or a polymorphic result, so it would have had to refuse them. Storing the types with the value would be a new format, and old rows would still lack them.

**Cost.** A field takes 8 more bytes in memory.

**Test.** `tests/conformance/definition/record_comparisons.sql`.

**A bug of the fix.** The sort keys had also kept the planner from matching an index on an expression such as `ROW(email, 1)::contact`, whose stored keys are in byte order. Without them, such an index returned too few rows. The planner now ignores it, and a new unique one is refused. The section `indexed_records` shows it.

**The same mistake elsewhere.** `mode()` compared `citext` and `char` by their bytes, and so did `array_remove` and `array_replace` for a `char` array without a length. They now get their element type.

**A second bug of the fix.** Its independent tester (a model) upgraded a database with a partial index whose predicate compared nested `citext` fields. The entries followed the old comparison, so the index returned a row even after its deletion. The expressions of an index now keep that comparison, which also keeps a downgrade safe. Where it may differ from a query's, the planner does not match the index, and a new unique one is refused. Rebuilding on opening was rejected, because no definition records the release that built it. `keeps_the_record_comparisons_of_indexes` shows it.

**Old unique indexes.** One that an earlier release had built on such records still admitted keys that differ only in case or padding, because its entries are in byte order. A write now also checks it like an exclusion constraint: it locks the leading keys that have exact entries, and compares the rows that share them by their types. With no such leading key, each write of the key scans the index, and those writers queue. A rebuild was rejected, because existing duplicates can fail it and an undo would need the old entries. `ON CONFLICT DO UPDATE` finds only an equal entry, and otherwise gets 23505. A predicate or a key that itself compares records keeps its old result. `enforces_an_old_unique_index_on_records_with_citext` shows the fix.
