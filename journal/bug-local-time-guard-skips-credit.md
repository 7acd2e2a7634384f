# A guard with `localtimestamp` skipped a credit outside UTC

**Found by** a script of the independent tester of clients (a model).

**Symptom.** In `America/New_York`, a transaction obtained its time, waited behind a later one, and ran
`UPDATE .. SET n = n + 1, v = localtimestamp WHERE id = 1 AND v <= localtimestamp`. It changed no row and committed.
In UTC it got 40001, as [intended](bug-early-id-guard-skips-credit.md).

**Cause.** The column's `timestamp` was compared with the times that the clock had issued, which are in UTC.

**Fix.** `report_row` also reports such operands as converted from the session's zone. Near a daylight saving
transition it uses both offsets; no test covers that hour.

**Rejected.** Trying the offsets of all zones. An expiry of `localtimestamp + interval '15 minutes'` would cause 40001.

**Test.** `rejects_guard_only_if_the_row_has_a_later_local_time` in `celldb-session`.
