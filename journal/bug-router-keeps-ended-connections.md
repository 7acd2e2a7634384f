# Ended connections kept a router's share

**Found by** the independent tester of clients (a model).

**Symptom.** Clients that never authenticated, and left their sockets open, used up a cell's connections on a router.

**Cause.** After the gateway's end of stream, the relay waited for the client's without a limit.

**Fix.** It waits for at most 10 s.

**Test.** `router_frees_connection_that_its_gateway_has_ended`, in the `operations` suite.
