# After `RENAME VALUE`, an earlier enum value equalled no row

**Found by** an independent tester who predicted bugs from the code's structure (a model).

**Symptom.** A block read an array of labels, renamed one, and ran `DELETE ... WHERE status <> ALL (kept)`, which deleted all rows. Sorting that array gave the input order.

**Cause.** An enum value in memory is its label, while rows store a rank and are decoded with the newest catalog. The sort and the search of an array discarded the error for an unknown label, so the other labels were missed too.

**Fix.** Those errors fail the statement. When a call loads a newer catalog, or resumes after a commit, it renames the labels in its variables, and a loop does so for each row. The query of a loop keeps decoding with its own catalog.

What cannot follow is refused. A call that returns the enum gets 55006, and so does a rename beside a running statement or a pending event that has rows of the type. A rename of a label in a definition's row literal gets 0A000.

**Rejected.** Refusing every rename inside a function, because `DO` with `IF EXISTS` is how migrations repeat one safely. Holding ranks in memory would need the catalog wherever a value is printed.

**Test.** `tests/conformance/definition/renamed_labels.sql`, and `refuses_to_rename_a_label_that_a_record_or_a_running_statement_holds`.
