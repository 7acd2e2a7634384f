# A bulk load used the log space that was planned for an outage

**Found by** an audit of the journal (a model).

**Symptom.** Without a zone and without room for second copies, a load ran at full speed until the log was three quarters full. By calculation, the rest lasts a third of the planned outage at the planned peak.

**Cause.** Nothing distinguished a load from the planned traffic before that mark.

**Fix.** While a group's log cannot be truncated and is over 5/16 full, a database's commits of 256 KiB or more have a budget of a 1,024th of the capacity per hour. Its balance may be negative, so an occasional large commit succeeds. The plan leaves a quarter free. The further 16th lets a load continue until the second copies are assigned, after which it has no limit.

Lowering the threshold of the existing throttle was rejected by reasoning: the debt of one large commit would then refuse that database's payments.

**Cost.** A load that used to succeed between 5/16 and 3/4 of the capacity gets 53100.

**What remains.** Small commits keep 11/16 of the capacity instead of the planned 12/16, less about a 40th per day for each database that keeps loading. A load in smaller commits is only slowed from three quarters on. A takeover refills the budget.

A limit for smaller commits was considered, and not built. A lower size threshold only moves the gap, and refuses planned traffic with larger rows. A budget for all commits of a database refuses a busy tenant within the planned peak, because the plan bounds the sum over a log node's databases, and gives none of them a share. A correct limit needs each log node to compare its growth with the plan since the start of the outage, and to store that start across restarts, which changes a stored format.

**Tests.** `load_leaves_space_of_planned_outage` in the `operations` suite, and `admits_hourly_bytes_and_ends_with_the_limit` in `crates/compute`. `small_commits_use_outage_space.py` shows the load in smaller commits.
