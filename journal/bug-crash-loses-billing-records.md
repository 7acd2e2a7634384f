# A crash lost a minute of billing records

**Found by** reading; the README listed it.

**Cause.** Each database was logged once a minute, whatever it had used.

**Fix.** Every 2 s, a node also logs the 32 databases with the most unreported CPU time. A node with up to 32 active databases therefore loses 2 s, and a full one loses more only of its least active tenants.

**Cost.** Up to 16 more lines a second on each compute node. Logging all 4,000 databases of a cell every 2 s would take 2,000.

**What remains.** An exact sum needs a [commit for each record](usage.md), also of read-only tenants.

**Test.** `logs_the_busiest_databases_before_their_turn`.
