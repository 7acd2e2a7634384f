# A batch on a cold cache blocked the writers of a table that it only read

**Found by** the independent tester of histories (a model).

**Symptom.** An `INSERT ... SELECT` of 2 s that was retried after a zone loss stopped payments for over a minute.

**Cause.** It was pinned at 20,000 locks, and then fetched the pages of its look-ups one at a time, under a lock on
that table.

**Fix.** While the database misses pages, a run that searches other tables is not pinned for its number of locks.
It is pinned at the next statement or rebase, when those pages are cached.

**What remains.** A run with over 64 MiB of changed pages or a million locks is pinned as before, and so is
a later statement of a pinned transaction. A table that exceeds the cache stays cold.

**Tests.** `large_statement_fetches_the_pages_that_it_searches_before_it_is_pinned`.
