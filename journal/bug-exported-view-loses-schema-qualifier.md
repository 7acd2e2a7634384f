# An exported view over two tables of one name loaded with other rows

**Found by** the independent tester of exports (a model).

**Symptom.** A view compared `archive.invoice.id = public.invoice.id`. After a rename of either table or of one of its columns, `pg_get_viewdef` and the dump had `invoice.id = invoice.id`. The export exited with 0.

**Cause.** A changed relation gets its old name as an alias. A schema cannot qualify an alias, so the printer removed the schemas, also where the bare name refers to another `FROM` item. The export checked only that the printed text binds.

**Fix.** The binder records the references to relations without an alias, and whether each needs its schema. If one does and the printer adds any alias, that relation gets an unused alias (`relation_1`) in all its references. Siblings: a `schema.table.*` that needs its schema is no longer expanded into names that the other item captures, and removing the schemas no longer erases an expanded list.

**Regression.** The independent tester of SQL (a model) found that `FOR UPDATE OF invoice` kept the old name, so the printed view was invalid and the export exited with 1. So did whole rows, as in `to_json(invoice)` and `(invoice).note`. All now get the alias, which is no column's name. A whole row that gives an output its name was printed as `(SELECT relation_1 AS invoice)`.

**Second regression.** The independent tester of recent fixes (a model) found that this subquery no longer matched the same expression in `GROUP BY`, `DISTINCT ON` or the `ORDER BY` of a `DISTINCT`. Of 580 cases, 60 failed instead of 359, and 12 of those were new. The parser now records the last token of each output, and the printer writes the plain alias and appends `AS invoice` there.

**Limit.** A system relation gets no alias. If a view needs `pg_catalog.` to tell one from another `FROM` item, `pg_get_viewdef` may be wrong after a rename, and the export fails with the name of the view.

**Tests.** In `crates/sql/tests/compiler/schema.rs`: `prints_an_equivalent_view_over_two_relations_of_one_name`, `prints_the_fresh_alias_in_a_locking_clause`, `prints_the_fresh_alias_in_a_whole_row_reference`, `keeps_the_output_name_of_a_whole_row_with_a_fresh_alias`, `prints_a_whole_row_output_that_is_also_a_group_key`, `prints_a_whole_row_output_that_another_clause_repeats` and `reports_a_view_whose_system_relation_reference_cannot_be_printed`.
