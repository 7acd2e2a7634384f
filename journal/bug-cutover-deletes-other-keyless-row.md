# A cutover deleted another row of a table without a key

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** After the source had deleted `'a  '` from a `bpchar` column, the copy had it instead of `'a'`. By the code, a repeated command also reported a cutover for any later database of that name, and `DISABLE TRIGGER ALL` lifted the write block.

**Cause.** Rows were matched by a cast to `text`, which trims. The source recorded only that some cutover had begun.

**Fix.** Such values are compared by their output, and a delete must match a row. The cutover checks its triggers last, and records the copy's transaction id offset in the source. An event trigger keeps the triggers enabled.

**Rejected.** Comparing the output of every type: the test's cutover under load then did not finish in 300 s, in one run on a busy machine.

**Test.** `check_delete_finds_exact_row_without_key` and `check_cutover_blocks_every_write` in `tests/migration/check_live_import.py`.
