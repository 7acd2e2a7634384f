# PgBouncer could not log in through a router with TLS

**Found by** an independent tester (a model). Every login of PgBouncer 1.18 ended with `partial pkt in login phase`.

**Cause.** The router relayed what each read returned. Its buffer began with 64 bytes, so a SCRAM message left in two TLS records, which that PgBouncer rejects.

**Fix.** Until the session's key has passed, each write has whole messages. A larger buffer alone would still split a message that arrives in parts.

**Test.** `relays_only_whole_messages_of_login` in `celldb-router`.
