# A takeover forgot the freed pages

**Found by** a test of a returning page replica, whose repair sometimes started an epoch just after its `DROP TABLE`.

**Symptom.** After a takeover or a repair within seconds of a `DROP`, `TRUNCATE` or `DELETE`, the rows stayed on disk until the database used those pages again. So did the pages of a load that a takeover had ended.

**Cause.** Only the owner's memory counted the pages that were still to be zeroed. That count was also wrong if pages were used and freed again during a pass, which subtracted them all at its end.

**Fix.** The first page stores how many pages at the end of the free list are zeroed, in a word that SQLite reserves. Earlier releases left zero there, so their free pages are zeroed once. A pass adds only the part of the list that has not changed since its snapshot. Loading a database resumes the work. A compute node fetches the first page of each database once per epoch, and loads those that have work, because a database that was emptied may get no further request.

Storing the opposite count, of the pages still to be zeroed, would have left the space of earlier releases unreclaimed. Loading every database would have divided the page cache among idle ones.

**Cost.** One fetch per database and epoch, from 5 s after the takeover, at up to 100 a second. One more small commit per pass.

**Tests.** `successor_returns_space_of_table_that_was_dropped_in_idle_database` in the `operations` suite. In the engine's `transactions` suite: `zeroes_pages_that_earlier_epoch_has_freed_exactly_once`, `zeroes_pages_of_load_that_takeover_has_ended` and `zeroes_pages_that_are_used_and_freed_again_during_pass`.
