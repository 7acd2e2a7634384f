# An exported view over two tables of one name loaded with other rows

**Found by** the independent tester of exports (a model).

**Symptom.** A view compared `archive.invoice.id = public.invoice.id`. After a rename of either table or of one of its columns, `pg_get_viewdef` and the dump had `invoice.id = invoice.id`. The export exited with 0.

**Cause.** A changed relation gets its old name as an alias. A schema cannot qualify an alias, so the printer removed the schemas, also where the bare name refers to another `FROM` item. The export checked only that the printed text binds.

**Fix.** The binder records the references to relations without an alias, and whether each needs its schema. If one does and the printer adds any alias, that relation gets an unused alias (`relation_1`) in all its references. Siblings: a `schema.table.*` that needs its schema is no longer expanded into names that the other item captures, and removing the schemas no longer erases an expanded list.

**Limit.** A bare whole-row name of such a relation, as in `to_json(invoice)`, is not rewritten, because it can also name an output column. Neither is a system relation. `pg_get_viewdef` is then wrong, and the export fails with the name of the view.

**Tests.** `prints_an_equivalent_view_over_two_relations_of_one_name` and `reports_a_view_whose_whole_row_reference_cannot_be_printed` in `crates/sql/tests/compiler/schema.rs`.
