# Notices were dropped silently

**Found by** an independent tester of PostgreSQL's suites (a model).

**Symptom.** A statement lost its notices after the 1,000th, including a final warning, and their text after 16 KiB.

**Cause.** Notices wait for the end of their statement, which may restart, and both limits were silent.

**Fix.** One budget counts bytes: 4 MiB for a statement, within its database's memory. A warning follows with the number of dropped notices. No notice is cut.

**Limit.** PostgreSQL sends each notice at once, and has no limit. Sending them early would forbid the statement's restart.

**Tests.** `reports_the_number_of_dropped_notices`, and `notices_are_dropped.py`.
