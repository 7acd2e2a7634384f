# Notifications described a run that did not commit

**Found by** the independent testers of transactions and clients (models).

**Symptom.** A committed transaction sent no notification, or one with the payload of its outdated run.

**Cause.** The session listed the channel commands before the engine committed, and a rebase builds them anew.

**Fix.** `Transaction::commit` returns the state of the runs that have committed, and the session sends from
that. The lost notifications came from the serializable prefix, which
[no longer exists](bug-pinned-commit-writes-unlocked-rows.md).

**Tests.** `notifications_are_those_of_the_run_that_commits`.
