# A takeover lost a `LISTEN`, or ended a session that had none

**Found by** two independent testers (models).

**Symptom.** After `LISTEN` in a deferred trigger and a takeover within that request, the session stayed open and got no notifications. After a `LISTEN` whose commit had failed, a takeover ended the session with 08006.

**Cause.** The receipt was written from the commands before the deferred triggers. The listener that a commit adds in advance outlived a failure.

**Fix.** The receipt is completed after the triggers with all the transaction's commands, and a rollback removes a listener without channels.

**Test.** `a_takeover_ends_a_session_that_listens_through_a_deferred_trigger` and `a_takeover_keeps_a_session_whose_listen_has_not_committed`.
