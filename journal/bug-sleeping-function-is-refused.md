# A function was refused after a sleep beside any commit

**Found by** a tester of the fix for stable functions after lock waits (a model).

**Symptom.** At `READ COMMITTED`, a function that slept and then read a table got 0A000 if anything had
committed meanwhile, even in another table.

**Cause.** The run only knew that the head had moved.

**Fix.** It is refused only if the schema has changed, or a table that it has opened or goes on to open.

**Test.** `function_reads_after_a_sleep_unless_its_table_has_changed`.
