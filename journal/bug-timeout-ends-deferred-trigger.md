# `statement_timeout` ended deferred triggers

**Found by** the independent tester of ledgers (a model).

**Symptom.** An autocommit `INSERT` with a slow deferred trigger got 57014. PostgreSQL commits it, as 4ea0cca did in the extended protocol.

**Cause.** [The commit moved before the tag](bug-tag-precedes-failed-commit.md), and so under the statement's timer. PostgreSQL stops its timer before every commit.

**Fix.** The timer stops when a commit begins its deferred checks and triggers, in both protocols, after `COPY` and for `COMMIT`. It still covers the earlier waits of a commit, for log space and for the locks of a replay, which PostgreSQL does not have.

**Cost.** From there on, only `lock_timeout` and a cancellation end the waits of that commit.

**Test.** `statement_timeout_does_not_end_a_deferred_trigger`.
