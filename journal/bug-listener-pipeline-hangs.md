# A listener's pipeline hung with its row locks

**Found by** the independent tester of clients (a model).

**Symptom.** A session with `LISTEN` pipelined a large query and an update while notifications arrived. It never got its results, and no timeout ended it.

**Cause.** The gateway acknowledged a part of a reply only if the connection's mailbox was then empty. With a notification queued behind it, the acknowledgement was never sent, and the next commit waited for it.

**Fix.** Only a queued reply defers the acknowledgement. Acknowledging whenever the mailbox becomes empty was rejected, because a steady stream of notifications can keep it from ever doing so.

**Test.** `listener_finishes_pipelines_while_notifications_arrive`, in the `operations` suite.
