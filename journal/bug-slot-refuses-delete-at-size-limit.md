# With a slot, a database at its size limit could not delete

**Found by** an independent tester (a model) of limits.

**Symptom.** Every `DELETE` got 53100, although the slot's consumer kept up.

**Cause.** The feed's entries for the deleted rows need new pages.

**Fix.** Entries that record a deletion may take the file to three times the limit. Rows may use its free pages only while the used pages are within the limit. Without that check, each cycle of deleting and inserting would move the limit further.

**Rejected.** Losing the slot would make the consumer copy the database again. Exempting all entries would let an insert fill the database with them, and then lose the slot.

**Cost.** A database whose limit was lowered below its used size can no longer grow into its free pages.

**Test.** `slot_refuses_delete_at_size_limit.py`.

## Deletions that split index pages

Another independent tester (a model) found that a database at its limit refused scattered deletions from a table with a text index. With the check of the used pages, one above a lowered limit did too, which was a regression. Removing a key of varying length can split an interior page.

A commit without new rows now has no limit for its tables and indexes. Three times the limit would not do, since an operator can lower it further. A large transaction's deletions may reuse any free page, and extend the file as the feed's entries do. `database_at_its_size_limit_deletes_scattered_rows` shows it.
