# A `COPY` got XX001 beside a concurrent index build

**Found by** an independent tester (a model).

**Symptom.** With a trigger or a function, its later rows searched an index that their snapshot lacked.

**Cause.** The rows share the first one's command, but each gets the newest plan.

**Fix.** When the catalog changes, the command takes the newest permitted snapshot. It still sees none of the copied rows.

**Rejected.** A new command would show the copied rows to a stable function. One plan for the whole `COPY` would still leave the function's own queries with the new catalog.

**Test.** `function_of_a_copy_uses_an_index_that_is_built_meanwhile`.
