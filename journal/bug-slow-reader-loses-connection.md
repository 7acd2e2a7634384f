# A pipelining client that paused for 3 s lost its connection

**Found by** the independent tester of clients (a model).

**Cause.** While the gateway was blocked in a write, it read nothing. Its receive window closed, and the client's `tcp_user_timeout` expired.

**Fix.** A blocked write reads ahead at each tick, like a request that waits.

**Test.** `reads_ahead_while_client_reads_nothing`, in `celldb-gateway`.
