# A failover undid changes to settings

**Found by** the independent tester of clients (a model).

**Symptom.** A value from `set_config` in a deferred trigger reverted silently, and a custom setting from a rolled-back transaction gave 42704.

**Cause.** The change for the gateway was computed once, before the commit ran its deferred triggers, and never at a rollback.

**Fix.** Each reply compares the committed settings with the version that the gateway has. The engine lets the session complete its receipt after the deferred triggers, so a commit in flight keeps their change too.

**Test.** The two tests named `a_takeover_keeps_the_` in `crates/session/tests/simulated_cell/settings.rs`.
