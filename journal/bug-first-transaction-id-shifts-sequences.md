# The first transaction id shifted the positions of sequences

**Found by** an independent tester (a model) of failovers.

**Symptom.** In a database with over 1,000 sequences, a takeover after the first `txid_current()` repeated the values of some sequences. Others failed with 40001 for ever.

**Cause.** Extension pages hold 250 positions each, in the order of their ids. The state of transaction ids was inserted at the front on first use, but only one page was logged. Each boundary between a page in the old layout and one in the new then had one position twice, or not at all.

**Fix.** `SequenceStates` can no longer insert in place. `log_state` adds a state, and logs all extension pages with it.

**What `84ff84c6` has stored.** Loading compares the pages with the layout that they should have, and the next append rewrites all of them if they differ. Otherwise it would lose further positions. Of two positions, the one that is further in the sequence's direction is kept. A sequence without a position fails with 55000 until `setval` gives it one.

**Rejected.** The LSNs of the pages do not tell which duplicate is newer, because a move or a restore stamps them again. Restarting a lost sequence after the maximum of its column would repeat the ids of deleted rows.

**Test.** `first_transaction_id_keeps_positions_in_extension_pages`, `repairs_shifted_extension_pages`.
