# Under overload, a request with a `statement_timeout` of 300 ms waited for over 12 s

**Found by** an independent tester (a model), in the unreleased [budget of refusals](overload.md).

**Symptom.** With 3,000 connections to one database, 53000 came after 4.4-5.0 s at the median and up to 13.7 s. Without the budget it took 0.8 s and 1.4 s.

**Cause.** The budget delayed a refusal by up to 5 s, and `statement_timeout` starts only with the execution. Each handoff of the overloaded database began those 5 s again.

**Fix.** The budget delays a request only until it has waited for its session's `statement_timeout`. It does not delay a session's first request on a new owner, which may have waited before.

**Cost.** A large pool with a short timeout causes as many refusals as without the budget, and loses the goodput that the budget saves.

**Test.** `refusal_is_not_delayed_beyond_the_statement_timeout` in `celldb-session`. The rule for a new owner has no test of its own.
