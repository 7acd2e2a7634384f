# Two exceptions of the fourth rule lost a posting

**Found by** the independent tester of transactions (a model). No release has these exceptions.

**Symptom.** A ledger lost a posting if it stored `least(early_id, nextval(..))` as its position, or if it found its newest
row with `WHERE position = ANY (..) GROUP BY position ORDER BY position DESC LIMIT 1`.

**Cause.** Any immutable expression of `nextval` and constants counted as a new value. A listed group key never counted as
sorted.

**Fix.** Only an unchanged `nextval` counts as new. A listed group key counts as sorted, unless the outermost query returns
all groups in ascending order.

**Cost.** Other orders of such groups get 40001 again if the transaction has an early value and writes that column.

**Tests.** `rejects_posting_that_computes_its_id_from_an_early_one` and
`rejects_posting_that_selects_the_newest_of_listed_groups`.
