# Two kinds of command tag did not wait at the output gate

**Found by** an independent review (a model) of the manual against the promises.

**Symptom.** The tag of a shared increment could depend on a commit that was not durable, because only that commit kept it from overflowing. At `READ COMMITTED`, a replaced owner could send `UPDATE 1` for a row that its successor had deleted. Neither transaction could commit.

**Cause.** Both were [exempted for speed](interactive-transactions.md).

**Fix.** An increment depends on the columns that it computes and checks. Each statement at `READ COMMITTED` needs its own round.

**Cost.** The tag of an increment of a busy row waits for the previous commit of that row, with its lock still shared. The exemption from the round had raised interactive transactions at `READ COMMITTED` from 1,417 to 1,797 commits/s (`orders`), 3,136 to 4,232 (`tpcb`) and 3,642 to 4,708 (`hot_account`), as means of the two runs in that entry. That rule also exempted a transaction's first statement, and included a change that was not kept. Transactions in one round trip are unaffected.

**Test.** `a_replaced_owner_sends_no_tag_at_read_committed` and `statement_depends_only_on_the_commits_that_have_changed_its_rows_and_columns`.
