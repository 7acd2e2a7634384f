# Notices were dropped silently

**Found by** an independent tester of PostgreSQL's suites (a model).

**Symptom.** A statement lost its notices after the 1,000th, including a final warning, and their text after 16 KiB.

**Cause.** Notices wait for the end of their statement, which may restart, and both limits were silent.

**Fix.** One budget counts bytes: 4 MiB for a statement, within its database's memory. A warning follows with the number of dropped notices. No notice is cut.

**Limit.** PostgreSQL sends each notice at once, and has no limit. Sending them early would forbid the statement's restart.

**Tests.** `reports_the_number_of_dropped_notices`, and `notices_are_dropped.py`.

**Hidden notices used the budget.** `client_min_messages` was applied when the statement ended, so 4 MiB of notices that the client had turned off displaced a later warning, and a function's own value of that setting had no effect. It now applies when a notice is raised. `client_min_messages_applies_when_a_notice_is_raised` shows both.
