# A reconnect storm closed a shared router for good

**Found by** the independent tester of overload (a model).

**Symptom.** Of 15,000 clients with `connect_timeout=2`, about 9,500 connected, and then none.

**Cause.** The queue in front of the rate limit had no bound. Once its delay exceeded the clients' timeout, every turn went to a client that had left.

**Fix.** A client that has waited for over 1 s gets 53300, and uses no turn.

**Test.** `gives_no_turn_to_clients_that_have_waited_too_long`, in `celldb-router`.
