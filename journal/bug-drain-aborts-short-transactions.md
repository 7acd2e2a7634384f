# The drain of an overloaded owner aborted short transactions

**Found by** an independent tester (a model). With 1,500 connections that flooded one database, a handoff was postponed 11 times and then forced.

**Cause.** A hold for a drain, a move or a change of members waited a fixed 100 ms, which the running requests of an overloaded database outlast. Only a handoff for load waited while transactions kept ending.

**Fix.** All of them use that wait: up to 100 ms after the last transaction that ended, and 1 s in all.

**Cost.** Such a pause can now take 1 s, if transactions end throughout it.

**Test.** `a_hold_for_a_migration_lasts_while_requests_keep_ending` in `celldb-session`.
