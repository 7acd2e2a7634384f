# A load with open savepoints kept its new pages in memory

**Found by** an independent tester (a model).

**Symptom.** A load of only new pages got 53200 if each batch followed a savepoint that stayed open.

**Cause.** Only pages written since the last savepoint could be staged, because a failed staging lost its
pages and relied on the rollback to that savepoint. The search for such pages ran once per MiB, so it
missed most pages of smaller batches.

**Fix.** A page leaves the overlay only after the store has it. Each savepoint records the pages whose
first staged version follows it, so a page of any savepoint can be staged. That also replaces one bitmap of
the whole database per savepoint.

**Cost.** Staging copies each page once more. A savepoint still keeps its version of the few pages that the
next batch changes, such as the right edge of a tree.

**Test.** `stages_the_pages_of_earlier_savepoints_that_stay_open`.
