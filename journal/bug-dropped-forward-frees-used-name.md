# One name in two cells after `--drop-forwards`

**Found by** the independent tester of operations (a model).

**Symptom.** A control process that was cut off from cell2 created `shop` in cell1, after another had moved `shop` to cell2 and dropped its forwards.

**Cause.** For a process with an outdated map of the destination, only the forward reserves the name. The term fenced creations against each other, but not against the removal of a forward.

**Fix.** `--drop-forwards` selects the forwards, then reads every map by quorum and claims the term, and only then removes them. An earlier claim is fenced off, and a later one reads maps that have the database. Claiming before the selection would not do: another claim and a whole move fit in between.

**Cost.** The command needs an answer from every cell.

**Test.** `neither_omits_nor_reuses_name_that_has_moved_to_unreachable_cell` in `crates/celldb/tests/operations/outdated_maps.rs`.
