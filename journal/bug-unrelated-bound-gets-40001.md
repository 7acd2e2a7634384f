# Raising a maximum got 40001

**Found by** the independent tester of transactions (a model). No release has this bug.

**Symptom.** After an insert with a serial id, `SET maximum = $1 WHERE id = 1 AND maximum < $1` or a last-write-wins upsert
failed if a later transaction had stored a higher value.

**Cause.** Each bound that the statement also assigned counted as [derived from the early value](bug-early-id-guard-skips-credit.md).

**Fix.** A known number, time or date counts only if it is an issued value times a power of ten, or an issued time as an
epoch, as a date or in another time zone.

**Limit.** Other numbers that a client derives are not recognized. Bounds of other types, such as `text`, and those that
a subquery or a join supplies, still count.

**Test.** `accepts_maximum_that_no_source_has_issued`.
